"""The origin of a numeric column: the value that replaces its missing cells in training. See
journal/decisions/column-origins.md.

A model's indicator coefficient includes the term of the origin, so a reader replaces a missing cell by 0.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from detnewton.model.encoding import Encoding, InputColumn
from detnewton.objective.column_sketch import Quantiles, SketchSum, estimate_quantiles


def assign_origins(encoding: Encoding, total: SketchSum, previous_encoding: Encoding | None) -> Encoding:
    """Return `encoding` with an origin for each numeric column that has an indicator."""
    previous_columns = previous_encoding.columns if previous_encoding else ()
    previous_origins = {column.name: column.origin or 0.0 for column in previous_columns if _needs_origin(column)}
    ranked = total.order_statistics.merge_columns()
    quantiles = {name: estimate_quantiles(item, ranked[name]) for name, item in total.merge_columns().items()}
    columns = (
        replace(column, origin=_choose_origin(quantiles.get(column.name), previous_origins.get(column.name)) or None)
        if _needs_origin(column)
        else column
        for column in encoding.columns
    )
    return replace(encoding, columns=tuple(columns))


def _needs_origin(column: InputColumn) -> bool:
    return column.has_indicator and column.categories is None


def _choose_origin(quantiles: Quantiles | None, previous_origin: float | None) -> float | None:
    """Return the median, or `previous_origin` while it is near the cells, because a change reloads cached rows."""
    if quantiles is None or (previous_origin is not None and quantiles.is_near(previous_origin)):
        return previous_origin
    return quantiles.median


def compute_origin_terms(point: np.ndarray, feature_names: Sequence[str], encoding: Encoding | None) -> np.ndarray:
    """Return a model's coefficients less the optimizer's. `point` is either one, in the order of `feature_names`."""
    indices, terms = {name: index for index, name in enumerate(feature_names)}, np.zeros(len(point))
    for column in encoding.columns if encoding else ():
        if column.origin:
            value_index, indicator_index = (indices.get(feature.name) for feature in column.list_features())
            if value_index is not None and indicator_index is not None:
                terms[indicator_index] = point[value_index] * column.origin
    return terms
