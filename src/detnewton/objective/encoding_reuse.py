"""Whether the previous model's encoding fits new rows, so that they need no profile.

Every load reports `EncodingEvidence`. The encoding is confirmed if, on the training rows:

- no cell needs a feature that the encoding lacks,
- each category has `MIN_CATEGORY_ROW_COUNT` rows, and each indicator has one row, and
- each origin is near the quantiles of a sample of its column, by the rule with which a profile keeps it.

The first two give the features that a profile would.
See journal/decisions/encoding-reuse.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import EncodingEvidence
from detnewton.model import Model
from detnewton.model.encoder import CategoryEncoder
from detnewton.model.encoding import Encoding, FeatureKind, InputColumn
from detnewton.objective.column_patterns import match_patterns
from detnewton.objective.column_sketch import RANK_SHARES, Quantiles
from detnewton.objective.id_fields import divide_columns
from detnewton.objective.profile import MIN_CATEGORY_ROW_COUNT

_SHARE_UNIT = 255
_SAMPLING_SLACK = 1.25
"""Times the distance at which a profile replaces an origin. Sampling error then causes no profile that keeps it."""
_MAX_MERGED_COUNT = 1024
"""Above this many splits, only evenly spaced splits count towards the quantiles."""


def explain_unusable_encoding(model: Model | None, selected_names: list[str], settings: DataSettings) -> str:
    """Return why loading the columns `selected_names` is unlikely to confirm the encoding of `model`, or else ""."""
    if model is None or (encoding := model.encoding) is None or not encoding.matches_values:
        return "no earlier model has an encoding"
    if settings.bucket:
        return "the edges of buckets need a sample"
    column_names, _ = divide_columns(selected_names, settings)
    if (
        [column.name for column in encoding.columns] != column_names
        or set(encoding.list_categorical_names()) != match_patterns(column_names, settings.categorical, "categorical")
        or encoding.allows_missing != (settings.missing is not None)
    ):
        return "the previous model has other columns or settings"
    coefficients = dict(zip(model.feature_names, model.coefficients, strict=True))
    for name, kind, column, _ in encoding.list_features():
        # A feature without a row has the coefficient 0. Rare categories recur, and only a profile counts each of them.
        if kind is FeatureKind.OTHER and coefficients[name]:
            return f"column {column.name!r} had rare categories"
        if kind is FeatureKind.OTHER and not _reveals_missing_cells(column):
            return f"loading column {column.name!r} would not reveal a missing cell"
    return ""


def reuse_encoding(encoding: Encoding, selected_names: list[str], settings: DataSettings) -> Encoding:
    """Return `encoding` with the id fields of `selected_names`, which have no types yet."""
    return replace(encoding, id_fields=divide_columns(selected_names, settings)[1] or UNSET)


def _reveals_missing_cells(column: InputColumn) -> bool:
    """Return whether a categorical column has a type, and loads a missing cell as none of its categories."""
    if column.category_type is None:
        return False
    encoder = CategoryEncoder(column, matches_values=True)
    return encoder.find_offset(None) >= encoder.other_offset


def list_origin_columns(encoding: Encoding) -> list[InputColumn]:
    return [column for column in encoding.columns if column.has_indicator and column.categories is None]


def compute_quantiles(values: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """Return the weighted quantiles at `RANK_SHARES` of each row of `values`. Both arrays have the same shape."""
    order = values.argsort(axis=1)
    cumulative_weights = np.take_along_axis(weights, order, 1).cumsum(axis=1)[:, None]
    ranks = np.count_nonzero(cumulative_weights < RANK_SHARES[:, None] * cumulative_weights[:, :, -1:], axis=2)
    return np.take_along_axis(values, np.take_along_axis(order, ranks, 1), 1)


def build_evidence(
    has_unencoded_cells: bool, row_counts: np.ndarray, value_shares: np.ndarray, distances: np.ndarray
) -> EncodingEvidence:
    """The arrays are the fields of `EncodingEvidence`, as numbers. `distances` has the shape (origin count, 3)."""
    limits = np.finfo(np.float32)
    magnitudes = np.abs(distances).clip(limits.tiny, limits.max) * (distances != 0)
    return EncodingEvidence(
        has_unencoded_cells,
        np.minimum(row_counts, MIN_CATEGORY_ROW_COUNT).astype(np.uint8).tobytes(),
        np.ceil(_SHARE_UNIT * value_shares.clip(0, 1)).astype(np.uint8).tobytes(),
        (np.copysign(magnitudes, distances).astype(np.float32).view(np.uint32) >> 16).astype("<u2").tobytes(),
    )


def _decode_distances(content: bytes) -> np.ndarray:
    return (np.frombuffer(content, "<u2").astype(np.uint32) << 16).view(np.float32).reshape(-1, len(RANK_SHARES))


def merge_evidence(items: Sequence[EncodingEvidence | None], row_counts: Sequence[int]) -> EncodingEvidence | None:
    """Return the evidence of the union of rows that were loaded with one encoding, or None if some have none.

    Each quantile of an item stands for a third of its values.
    """
    known_items = [item for item in items if item is not None]
    if not items or len(known_items) < len(items):
        return None
    if len(items) == 1:
        return items[0]
    counts = _stack_bytes([item.row_counts for item in known_items]).sum(axis=0)
    step = math.ceil(len(items) / _MAX_MERGED_COUNT)
    sampled_items, sampled_counts = known_items[::step], np.array(row_counts[::step], float)
    weights = _stack_bytes([item.value_shares for item in sampled_items]).T * (sampled_counts / _SHARE_UNIT)
    distances = np.hstack([_decode_distances(item.origin_distances) for item in sampled_items])
    return build_evidence(
        any(item.has_unencoded_cells for item in known_items),
        counts,
        weights.sum(axis=1) / max(sampled_counts.sum(), 1),
        compute_quantiles(distances, weights.repeat(len(RANK_SHARES), axis=1)),
    )


def explain_contradiction(encoding: Encoding, evidence: EncodingEvidence | None) -> str:
    """Return why `evidence` does not confirm `encoding`, or else ""."""
    if evidence is None:
        return "some splits were loaded without a check of the encoding"
    if evidence.has_unencoded_cells:
        return "a category is new, or a file lacks a column that has no indicator"
    features = encoding.list_features()
    counted = [item for kind in (FeatureKind.CATEGORY, FeatureKind.MISSING) for item in features if item.kind is kind]
    for feature, row_count in zip(counted, evidence.row_counts, strict=True):
        if row_count < MIN_CATEGORY_ROW_COUNT:
            return f"feature {feature.name!r} may have too few rows"
    distances = _decode_distances(evidence.origin_distances).tolist()
    # A column with no value in the samples keeps its origin, as one without any does in a profile.
    for column, share, values in zip(list_origin_columns(encoding), evidence.value_shares, distances, strict=True):
        quantiles = Quantiles(*values)
        # In a column with few distinct values, a profile takes the exact quantiles, and excludes no outliers.
        is_discrete = quantiles.median in (quantiles.low, quantiles.high)
        if share and not (quantiles if is_discrete else quantiles.exclude_outliers()).is_near(0.0, _SAMPLING_SLACK):
            return f"the median of column {column.name!r} is {quantiles.median:.3g} from its origin"
    return ""


def _stack_bytes(rows: list[bytes]) -> np.ndarray:
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), len(rows[0]))
