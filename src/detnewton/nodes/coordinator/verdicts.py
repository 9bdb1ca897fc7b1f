"""Keeps each model's stored verdicts in step with its retrains, and applies them to a window.

A stored verdict excludes a snapshot in advance only if it was judged on all rows, and its key covers those rows.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from detnewton.formats.catalog import Catalog
from detnewton.formats.reports import GateMeasure, RetrainState
from detnewton.nodes.coordinator.records import ControlState, RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.window import WindowListing
from detnewton.verdicts.ledger import Verdict, has_content_key, store_verdicts

_MODEL_MEASURES = GateMeasure.EXPECTED_LOG_LOSS, GateMeasure.BASELINE
"""A failure of these says nothing about the newest snapshot."""


def create_verdict_finder(
    control: ControlState, retrain: RetrainInput, is_independent: bool = False
) -> Callable[[Catalog], Verdict | None]:
    """The result may be called in any thread. If `is_independent`, only this submission's verdicts apply."""
    ledger = {} if is_independent else control.get_model(retrain.spec.model).verdicts
    stored = {name: verdict for name, verdict in ledger.items() if not verdict.is_failure}

    def find_verdict(catalog: Catalog) -> Verdict | None:
        name = catalog.snapshot
        verdicts = stored[name] if name in stored and has_content_key(catalog) else None, retrain.verdicts.get(name)
        return next((item for item in verdicts if item and item.applies_to(catalog, retrain.spec.settings)), None)

    return find_verdict


def find_failed_snapshots(control: ControlState, listing: WindowListing) -> dict[str, Verdict]:
    """Return the verdicts of the older snapshots whose own retrains failed on the same files and settings."""
    ledger, catalogs = control.get_model(listing.spec.model).verdicts, [item.catalog for item in listing.snapshots[1:]]
    return {
        catalog.snapshot: verdict
        for catalog in catalogs
        if (verdict := ledger.get(catalog.snapshot)) and verdict.is_failure
        if verdict.applies_to(catalog, listing.spec.settings)
    }


def discard_outdated_verdicts(control: ControlState, retrain: RetrainInput) -> RetrainInput:
    """An override, a revert or a promotion replaces the baseline against which the submission has been judged."""
    revision = control.get_model(retrain.spec.model).decision_revision
    if retrain.decision_revision == revision:
        return retrain
    return replace(retrain, verdicts={}, failed_check=None, decision_revision=revision)


def remove_verdict(control: ControlState, published: RetrainRecord) -> None:
    """Keep a verdict on other files than those of `published`, which have been written under its snapshot's name."""
    verdicts = control.models[published.model].verdicts
    if (verdict := verdicts.get(published.snapshot)) and published.snapshot_key in ("", verdict.key):
        del verdicts[published.snapshot]


def add_verdicts(control: ControlState, model_name: str, verdicts: Mapping[str, Verdict]) -> None:
    store_verdicts(control.models[model_name].verdicts, verdicts, (item.verdicts for item in control.models.values()))


def update_newest_verdict(control: ControlState, finished: RetrainRecord) -> None:
    """Call this before the model's record notes the retrain."""
    model, snapshot, key = control.models[finished.model], finished.snapshot, finished.snapshot_key
    checks = finished.gate.failed_checks if finished.gate else []
    causes = [check.message for check in checks if check.measure not in _MODEL_MEASURES]
    if finished.state == RetrainState.PUBLISHED:
        remove_verdict(control, finished)
    elif finished.state == RetrainState.REJECTED and causes and key and not finished.shard_errors:
        # Before the first publication, the older snapshots are the baseline. They may be wrong, and must age out.
        is_replaced = bool(model.publication_revision or model.label)
        add_verdicts(control, finished.model, {snapshot: Verdict(key, "; ".join(causes), is_replaced)})
    elif finished.publish and finished.is_input_error and key:
        verdict = Verdict(key, finished.reason, True, finished.settings_digest)
        if (stored := model.verdicts.get(snapshot)) is None or stored.key != key or stored.settings_digest:
            add_verdicts(control, finished.model, {snapshot: verdict})
