"""The `EncodingEvidence` of a loaded chunk, from its moments and a sample of its rows. No file is read for it."""

from collections import defaultdict
from collections.abc import Collection
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from detnewton.formats.splits import EncodingEvidence
from detnewton.model.encoding import Encoding, FeatureKind
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.split_rows import SplitRows
from detnewton.objective.encoding_reuse import build_evidence, compute_quantiles, list_origin_columns
from detnewton.objective.profile import MIN_CATEGORY_ROW_COUNT

_SAMPLED_ROW_COUNT = 1024
_COUNT_TOLERANCE = 0.01
"""For the rounding error of a row count that is computed from a mean."""
_VALUE_TOLERANCE = 1e-12
"""Relative, for the rounding error of a stored cell that equals the origin."""


class _FeatureIndices(NamedTuple):
    """Indices into the loaded features, in the order of the encoding."""

    by_kind: dict[FeatureKind, list[int]]
    without_indicator: frozenset[int]
    origin_features: list[int]
    """The value of each numeric column that has an indicator, and then each of those indicators."""
    origins: np.ndarray


@lru_cache(maxsize=128)
def _index_features(encoding: Encoding, feature_names: tuple[str, ...]) -> _FeatureIndices:
    indices, features = {name: index for index, name in enumerate(feature_names)}, encoding.list_features()
    by_kind = defaultdict(list)
    for feature in features:
        by_kind[feature.kind].append(indices[feature.name])
    origin_columns = list_origin_columns(encoding)
    return _FeatureIndices(
        by_kind={kind: by_kind[kind] for kind in FeatureKind},
        without_indicator=frozenset(indices[item.name] for item in features if not item.column.has_indicator),
        origin_features=[indices[item.list_features()[offset].name] for offset in (0, 1) for item in origin_columns],
        origins=np.array([column.origin or 0.0 for column in origin_columns]),
    )


def collect_evidence(
    rows: SplitRows, encoding: Encoding, feature_names: tuple[str, ...], absent_indexes: Collection[int]
) -> EncodingEvidence:
    """`absent_indexes` are the features of the columns that a file of the chunk lacks."""
    indices, moments = _index_features(encoding, feature_names), rows.moments
    blocks = [part.block for part in rows.slices]
    has_rare_categories = bool(moments.maxima[indices.by_kind[FeatureKind.OTHER]].any())
    has_unencoded_cells = has_rare_categories or not indices.without_indicator.isdisjoint(absent_indexes)
    max_weight = max((block.weights.max(initial=0) for block in blocks), default=0)
    category_weights = moments.weight_sum * moments.means[indices.by_kind[FeatureKind.CATEGORY]]
    category_row_counts = np.ceil(category_weights / (max_weight or 1) - _COUNT_TOLERANCE)
    indicator_row_counts = MIN_CATEGORY_ROW_COUNT * (moments.maxima[indices.by_kind[FeatureKind.MISSING]] > 0.5)
    row_counts = np.append(category_row_counts, indicator_row_counts)
    distances, has_value = _sample_distances(blocks, rows.training_row_count, indices)
    value_shares = has_value.mean(axis=1)
    return build_evidence(has_unencoded_cells, row_counts, value_shares, compute_quantiles(distances, has_value))


def _sample_distances(
    blocks: list[RowBlock], training_row_count: int, indices: _FeatureIndices
) -> tuple[np.ndarray, np.ndarray]:
    """Return the cells of a random sample of the training rows less their origins, and which are not missing.

    Both are by column and row. Without a training row, the sample is one row of missing cells.
    """
    origins, count = indices.origins[:, None], len(indices.origins)
    distances, has_value = [], []
    for block in blocks if count else ():
        training_rows = np.flatnonzero(block.weights)
        if not len(training_rows):
            continue
        size = min(len(training_rows), 1 + _SAMPLED_ROW_COUNT * len(training_rows) // max(training_row_count, 1))
        sampled_rows = np.sort(np.random.default_rng(block.first_row).choice(training_rows, size, replace=False))
        view = block.select_columns(np.array(indices.origin_features))
        panel = view.gather_panel(sampled_rows, np.ones(size), (view.units, view.shifts))
        differences = panel[:count] - origins
        tolerances = _VALUE_TOLERANCE * (np.abs(origins) + np.abs(view.shifts[:count, None]))
        distances.append(np.where(np.abs(differences) <= tolerances, 0, differences))
        has_value.append(panel[count:-1] < 0.5)
    return np.hstack(distances or [np.zeros((count, 1))]), np.hstack(has_value or [np.zeros((count, 1), bool)])
