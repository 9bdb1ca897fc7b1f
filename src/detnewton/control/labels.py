"""A column that was ever requested as a label stays reserved, because it may reveal another model's label."""

from collections.abc import Iterable

from msgspec.structs import replace

from detnewton.config.deployment import DeploymentConfig
from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, TrainingRequest
from detnewton.formats.reports import RESERVED_FEATURES_PREFIX, Outcome
from detnewton.model import Model
from detnewton.model.encoding import list_id_columns
from detnewton.model.scoring import fold_column_name


def reserve_labels(draft: StateDraft, labels: Iterable[str | None]) -> None:
    stored = draft.state.reserved_labels
    if added := {key: label for label in labels if label and (key := f"/{label}") not in stored}:
        draft.update_cluster(reserved_labels=stored | added)


def list_reserved_columns(state: ClusterState, config: DeploymentConfig, request: TrainingRequest) -> tuple[str, ...]:
    label = request.settings.label
    configured = config.list_implied_columns(request.model, label)
    return tuple(sorted(configured.union(state.reserved_labels.values()) - {label}))


def report_omitted_columns(outcome: Outcome, served: Model, implied_columns: Iterable[str]) -> Outcome:
    """Extend the reason of `outcome` by the `implied_columns` of its attempt that are features of `served`."""
    numeric_names, categorical_names = served.list_input_columns()
    names = {*numeric_names, *categorical_names, *(column.name for column in list_id_columns(served.id_fields))}
    folded_names = set(map(fold_column_name, names - {served.offset_column}))
    if not (omitted := [name for name in implied_columns if fold_column_name(name) in folded_names]):
        return outcome
    cause, remedy = describe_reserved_features(omitted)
    return replace(outcome, reason=f"{outcome.reason}; {cause}; {remedy}", reserved_features=omitted)


def describe_reserved_features(names: list[str]) -> tuple[str, str]:
    """Return why a retrain has omitted the columns `names` of the model in service, and the remedy."""
    return (
        f"{RESERVED_FEATURES_PREFIX}{names}, because they are reserved as a requested label or an offset",
        "to keep one, name it exactly in features (--features), beside any pattern such as '*'",
    )
