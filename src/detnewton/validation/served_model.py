"""Divides the model in service into coefficients of a retrain's features, and corrections from the files' columns."""

import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import NamedTuple

import msgspec

from detnewton.formats.codec import compute_digest
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.model import ENCODED_FORMAT_VERSION, MODEL_FORMAT_VERSION, Model
from detnewton.model.encoding import Encoding, InputColumn, group_feature_names, list_id_columns
from detnewton.model.ids.table import encode_table
from detnewton.model.scoring import fold_column_name
from detnewton.model.terms import CategoryTerm, NumericTerm, Term, match_coefficients
from detnewton.objective.corrections import ColumnTerm, Correction, IdTerm
from detnewton.validation.baseline import ServedFit


class InputChange(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """How a retrain's inputs differ from those of the model in service."""

    omitted_columns: list[str] = []
    """The files have them, but the settings do not select them, or select them as another type."""
    changed_roles: dict[str, str] = {}
    """What each of `omitted_columns` that the settings select as another type has become."""
    absent_columns: list[str] = []
    """They have left the files, so their training means replace them."""
    has_unknown_mean: bool = False
    """One of `absent_columns` has no stored mean."""
    lacks_coefficients: bool = False
    """No replica has the coefficient file of the model in service."""
    adds_offset: bool = False
    changes_penalties: bool = False
    parameter_share: float = 0.0
    """The share of the features of the model in service that the retrain lacks."""


class ServedModel(NamedTuple):
    """Its margin is that of `model`, of the retrain's offset, of the id fields that both have, and `corrections`."""

    model: Model | None = None
    corrections: tuple[Correction, ...] = ()
    change: InputChange = InputChange()
    id_files: Mapping[str, bytes] = {}
    """Those that `corrections` name, by digest."""


def build_served_model(
    model: Model,
    fit: ServedFit,
    spec: RetrainSpec,
    feature_names: list[str],
    encoding: Encoding | None,
    unselected_names: Collection[str] | None,
) -> ServedModel:
    """`unselected_names` are the newest snapshot's columns that are no features, or None if they are unknown."""
    template = _change_features(model, feature_names, encoding)
    encoding = encoding or Encoding(columns=tuple(map(InputColumn, feature_names)))
    columns, offset = {column.name: column for column in encoding.columns}, spec.settings.offset
    means, terms = _compute_mean_terms(model, fit), list(model.scorer.feature_terms)
    if model.offset_column is not None and model.offset_column != offset:
        terms.append(NumericTerm(model.offset_column, 1.0))
    file_names = {*map(fold_column_name, columns), *(unselected_names or ())}
    file_names.update(fold_column_name(column.name) for column in list_id_columns(encoding.id_fields or ()))
    matched, corrections, omitted, absent = list[Term](), [], [], []
    for term in filter(_has_coefficients, terms):
        column, mean = columns.get(term.name), means.get(term.name, 0.0)
        if isinstance(term, NumericTerm) and not term.allows_missing:
            term = replace(term, missing_margin=mean)
        is_in_files = unselected_names is None or fold_column_name(term.name) in file_names
        if column and (column.categories is None) == isinstance(term, NumericTerm):
            matched.append(term)
            corrections += _correct_categories(term, column, encoding.matches_values)
        # A column that has become another model's label or offset is no longer an input.
        elif is_in_files and (term.name == model.offset_column or term.name not in spec.implied_columns):
            omitted.append(term.name)
            corrections.append(Correction((_convert_term(term),), mean))
        else:
            absent.append(term.name)
    intercept = math.fsum([model.intercept, *(means.get(name, 0.0) for name in omitted + absent)])
    has_unknown_mean, id_files = not means.keys() >= set(absent), {}
    for field, arrays in zip(model.id_fields, model.get_id_arrays().values(), strict=False):
        names = {column.name for column in field.columns}
        if any(map(field.has_same_keys, encoding.id_fields or ())):
            continue
        is_in_files = unselected_names is None or file_names.issuperset(map(fold_column_name, names))
        if is_in_files and names.isdisjoint(spec.implied_columns):
            digest = compute_digest(content := encode_table([arrays]))
            id_files[digest] = content
            omitted.append(field.name)
            corrections.append(Correction((), id_term=IdTerm(field, len(arrays[0]), digest)))
        else:
            absent.append(field.name)
    if offset is not None and offset != model.offset_column:
        corrections.append(Correction((_convert_term(NumericTerm(offset, -1.0, 0.0)),)))
    projected = msgspec.structs.replace(
        template, coefficients=match_coefficients(matched, encoding), intercept=intercept
    )
    roles = {field.name: "an id field" for field in encoding.id_fields or ()}
    roles |= {name: "numeric" if column.categories is None else "categorical" for name, column in columns.items()}
    change = InputChange(
        changed_roles={name: roles[name] for name in sorted(omitted) if name in roles},
        omitted_columns=sorted(set(omitted) - {offset}),
        absent_columns=sorted(absent),
        has_unknown_mean=has_unknown_mean,
        lacks_coefficients=bool(model.id_fields and not model.ids),
        adds_offset=offset not in (None, model.offset_column),
        changes_penalties=not _has_same_penalties(model, spec.settings),
        parameter_share=len(set(model.feature_names).difference(feature_names)) / (len(model.feature_names) + 1),
    )
    return ServedModel(projected, tuple(corrections), change, id_files)


def _has_same_penalties(model: Model, settings: TrainingSettings) -> bool:
    """The default `id_l2` follows from the rows, so it is no change of the settings."""
    has_same_id_l2 = not model.ids or settings.id_l2 in (None, model.ids.l2)
    return has_same_id_l2 and (model.l2, model.l1, model.standardize) == (
        settings.l2,
        settings.l1,
        settings.standardize,
    )


def _change_features(model: Model, feature_names: list[str], encoding: Encoding | None) -> Model:
    """Return a model of these features whose coefficients are 0."""
    return msgspec.structs.replace(
        model,
        feature_names=feature_names,
        coefficients=[0.0] * len(feature_names),
        offset_column=None,
        standard_errors=None,
        ids=msgspec.UNSET,
        encoding=encoding,
        format_version=ENCODED_FORMAT_VERSION if encoding else MODEL_FORMAT_VERSION,
    )


def _compute_mean_terms(model: Model, fit: ServedFit) -> dict[str, float]:
    """Return what each input column adds to the mean margin of the training rows, or nothing if that is unknown."""
    if fit.mean_terms is None:
        return {}
    values = dict(zip(sorted(model.feature_names), fit.mean_terms.tolist(), strict=True))
    groups = group_feature_names(model.feature_names, model.encoding)
    means = {column: math.fsum(values[name] for name in names) for column, names in groups.items()}
    if model.offset_column is not None and fit.mean_offset is not None:
        means[model.offset_column] = fit.mean_offset
    return means


def _has_coefficients(term: Term) -> bool:
    if isinstance(term, CategoryTerm):
        return bool(term.coefficients.any())
    return bool(term.coefficient or (term.allows_missing and term.missing_margin))


def _convert_term(term: Term) -> ColumnTerm:
    if isinstance(term, CategoryTerm):
        return ColumnTerm(term.column, tuple(term.coefficients.tolist()), term.encoder.matches_values)
    return ColumnTerm(InputColumn(term.name), (term.coefficient, term.missing_margin))


def _correct_categories(term: Term, column: InputColumn, matches_values: bool) -> list[Correction]:
    """Return the difference between `term` and its coefficients for `column`, unless both have the same categories."""
    if isinstance(term, NumericTerm) or (term.column, term.encoder.matches_values) == (column, matches_values):
        return []
    coefficients = match_coefficients([term], Encoding(columns=(column,), matches_values=matches_values))
    matched = ColumnTerm(column, tuple(-value for value in coefficients), matches_values)
    return [Correction((_convert_term(term), matched))]
