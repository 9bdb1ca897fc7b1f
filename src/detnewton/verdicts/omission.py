"""Which inputs of the model in service a retrain lacks, what stands in for them, and what they are worth."""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model
from detnewton.objective.encoding import Encoding, group_feature_names
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.request import compute_score_center
from detnewton.optimizer.state import OptimizerState
from detnewton.scoring import fold_column_name
from detnewton.verdicts.baseline import ConstantOffset, Omission, ServedFit
from detnewton.verdicts.substitute import Reduction, StoredFit


def build_substitute(
    model: Model,
    state: OptimizerState | None,
    reference: Reference | None,
    served: ServedFit,
    settings: TrainingSettings,
    feature_names: list[str],
    encoding: Encoding | None,
    category_shares: Mapping[str, Mapping[str, float]],
    unselected_names: Collection[str] | None,
) -> tuple[Model, Omission | None]:
    """Return the nearest model to `model` on the retrain's features, and what it omits.

    `state`, `reference` and `served` are those that `model` was published with. `settings` are as requested: a column
    that is reserved only as another model's label is no omission. Nor is one that has left the files:
    `unselected_names` are the newest snapshot's columns that are no features, or None if they are unknown.
    """
    fit = StoredFit(state, reference) if state and state.frame else None
    added_offset = None if settings.offset == model.offset_column else settings.offset
    served_settings = state.settings if state else TrainingSettings()
    input_features = group_feature_names(feature_names, encoding)
    absent, omitted = _find_lost_features(model, served_settings, settings, input_features, unselected_names)
    substitute, reductions, is_known = model, [], True
    # The model in service cannot use a column that has left the files either, so only an omitted one is charged.
    if lost_names := {name for names in (*absent.values(), *omitted.values()) for name in names}:
        reduction = fit.remove_features(model, lost_names) if fit else None
        substitute, is_known = reduction.model if reduction else model, reduction is not None
        if fit and reduction and omitted:
            omitted_names = {name for names in omitted.values() for name in names}
            reductions.append((absent and fit.remove_features(model, omitted_names)) or reduction)
    coefficients = dict(zip(model.feature_names, substitute.coefficients, strict=True))
    has_offset = model.offset_column not in (None, settings.offset)
    mean_offset = ConstantOffset(state.moments.offset_mean, 0.0) if state and state.moments else None
    constant_offset, is_offset_unmeasured = served.constant_offset or mean_offset, not served.constant_offset
    if has_offset and constant_offset:
        shift = constant_offset.value + math.log(served_settings.negative_sampling_rate)
        substitute = replace(substitute, intercept=substitute.intercept + shift)
        # The mean offset predicts too few clicks, so only a fitted constant can stand in without a charge.
        has_offset = is_offset_unmeasured or _may_have_column(
            model.offset_column or "", input_features, unselected_names
        )
        if has_offset:
            reductions.append(Reduction(substitute, constant_offset.loss_increase))
    if fit and encoding:
        reductions.append(fit.merge_categories(substitute, encoding, category_shares))
        substitute = reductions[-1].model
    elif encoding:
        substitute = substitute.change_encoding(encoding)
    increase = math.fsum(item.loss_increase for item in reductions)
    columns = sorted({*omitted, *[model.offset_column or ""] * has_offset})
    if is_known and not (columns or added_offset or increase):
        return substitute, None
    click_logit = None
    if added_offset and state and state.moments:
        odds_ratio = served_settings.negative_sampling_rate / settings.negative_sampling_rate
        click_logit = compute_score_center(state.moments) + math.log(odds_ratio)
    is_unknown = not is_known or (has_offset and not constant_offset)
    return substitute, Omission(
        columns,
        None if is_unknown else increase,
        has_offset=has_offset and is_offset_unmeasured,
        added_offset_coefficient=coefficients.get(added_offset, 0.0) if added_offset else None,
        parameter_share=min(1.0, math.fsum(item.parameter_share for item in reductions)),
        is_bounded=is_known
        and not (added_offset and click_logit is None)
        and not (has_offset and is_offset_unmeasured),
        click_logit=click_logit,
    )


def _find_lost_features(
    model: Model,
    served_settings: TrainingSettings,
    settings: TrainingSettings,
    input_features: Mapping[str, list[str]],
    unselected_names: Collection[str] | None,
) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    """Return the features of `model`, by column, that the files lack, and those that `settings` omit."""
    is_selection_changed = _get_selection(settings) != _get_selection(served_settings)
    used_names = {name for name, value in zip(model.feature_names, model.coefficients, strict=True) if value}
    absent, omitted = {}, {}
    for column, names in group_feature_names(model.feature_names, model.encoding).items():
        is_offset = column == settings.offset and column in names  # Workers load it, and score `model` with it.
        if is_offset or used_names.isdisjoint(names):
            continue
        if column in input_features:
            if _is_categorical(column, names) != _is_categorical(column, input_features[column]):
                omitted[column] = names
        elif unselected_names is not None and fold_column_name(column) not in unselected_names:
            absent[column] = names
        elif is_selection_changed or column in (settings.reserved_columns or ()):
            omitted[column] = names
        else:
            absent[column] = names
    return absent, omitted


def _may_have_column(column: str, input_names: Collection[str], unselected_names: Collection[str] | None) -> bool:
    return unselected_names is None or fold_column_name(column) in {
        *unselected_names,
        *map(fold_column_name, input_names),
    }


def _is_categorical(column: str, feature_names: list[str]) -> bool:
    return any(name != column and name.endswith("=other") for name in feature_names)


def _get_selection(settings: TrainingSettings) -> tuple[object, ...]:
    return settings.features, settings.exclude, settings.weight, settings.offset
