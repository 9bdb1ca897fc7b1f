"""The model of a round's update."""

import math
from collections.abc import Sequence
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.model import Model
from detnewton.model.encoding import FeatureKind
from detnewton.objective.origins import compute_origin_terms
from detnewton.optimizer.update import Update


def build_model(update: Update, feature_names: Sequence[str], **data_fields: Any) -> Model:
    """List the features in the order of `feature_names`. `data_fields` are those that the optimizer does not know."""
    state, settings = update.state, update.state.settings
    indices_by_name = {name: index for index, name in enumerate(state.feature_names)}
    order = [indices_by_name[name] for name in feature_names]
    origin_terms = compute_origin_terms(update.coefficients, state.feature_names, data_fields.get("encoding"))
    model = Model(
        feature_names=list(feature_names),
        coefficients=(update.coefficients + origin_terms)[order].tolist(),
        intercept=update.intercept,
        l2=settings.l2,
        converged=update.gap_bound is not None,
        round_count=state.round_count,
        pooled_round_count=state.pooled_round_count,
        offset_column=settings.offset,
        gap_bound=convert_scalar(update.gap_bound),
        convergence_check=UNSET if update.gap_bound is None else "sampled" if update.is_sampled else "exact",
        label=settings.label,
        where=settings.where,
        l1=settings.l1,
        standardize=settings.standardize,
        window=settings.window,
        half_life=settings.half_life,
        weight_column=settings.weight,
        negative_sampling_rate=settings.negative_sampling_rate,
        **data_fields,
    )
    if model.encoding is not None and model.encoding.allows_missing and state.moments is not None:
        fill_values = {
            feature.column.name: float(state.moments.means[indices_by_name[feature.name]])
            for feature in model.encoding.list_features()
            if feature.column.categories is None and not feature.column.has_indicator
        }
        model = replace(model, fill_values=fill_values)
    if model.encoding is not None and state.moments is not None:
        others = (feature for feature in model.encoding.list_features() if feature.kind is FeatureKind.OTHER)
        shares = {item.column.name: float(state.moments.means[indices_by_name[item.name]]) for item in others}
        model = replace(
            model, other_shares={name: round(share, 9) for name, share in shares.items() if share > 1e-9} or UNSET
        )
    if update.standard_errors is None:
        return model
    errors = list(map(convert_scalar, update.standard_errors.tolist()))
    return replace(model, standard_errors=[errors[index] for index in order], intercept_standard_error=errors[-1])


def convert_scalar(value: float | None) -> float | None:
    """JSON can encode neither a NumPy scalar nor an infinite value."""
    return float(value) if value is not None and math.isfinite(value) else None
