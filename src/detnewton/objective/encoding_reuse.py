"""Whether the previous model's encoding fits new rows, so that they need no profile.

Every load reports `EncodingEvidence`. The encoding is confirmed if, on the training rows:

- no cell needs a feature that the encoding lacks,
- each category has `MIN_CATEGORY_ROW_COUNT` rows, and each indicator has one row, and
- each origin is in the middle third of a sample of its column's cells.

The first two give the features that a profile would. A profile also keeps an origin that is near the cells.
See journal/decisions/encoding-reuse.md.
"""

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
from detnewton.objective.id_fields import divide_columns
from detnewton.objective.profile import MIN_CATEGORY_ROW_COUNT

_SHARE_UNIT = 255
"""The byte that stands for a share of 1 in `EncodingEvidence.origin_shares`."""
_MIN_SIDE_SHARE = 1 / 3


def reuse_encoding(model: Model, selected_names: list[str], settings: DataSettings) -> Encoding | None:
    """Return the encoding of `model` for the columns `selected_names`, or None if loading is unlikely to confirm it."""
    encoding = model.encoding
    if encoding is None or not encoding.matches_values or settings.bucket:
        return None
    column_names, id_fields = divide_columns(selected_names, settings)
    if (
        [column.name for column in encoding.columns] != column_names
        or set(encoding.list_categorical_names()) != match_patterns(column_names, settings.categorical, "categorical")
        or encoding.allows_missing != (settings.missing is not None)
        or not all(_reveals_missing_cells(column) for column in encoding.columns if column.categories is not None)
    ):
        return None
    # A feature without a row has the coefficient 0. Rare categories recur, and only a profile counts each of them.
    coefficients = dict(zip(model.feature_names, model.coefficients, strict=True))
    if any(coefficients[feature.name] for feature in encoding.list_features() if feature.kind is FeatureKind.OTHER):
        return None
    return replace(encoding, id_fields=id_fields or UNSET)


def _reveals_missing_cells(column: InputColumn) -> bool:
    """Return whether a categorical column has a type, and loads a missing cell as none of its categories."""
    if column.category_type is None:
        return False
    encoder = CategoryEncoder(column, matches_values=True)
    return encoder.find_offset(None) >= encoder.other_offset


def build_evidence(has_unencoded_cells: bool, row_counts: np.ndarray, cell_weights: np.ndarray) -> EncodingEvidence:
    """`row_counts` are those of the categories and indicators.

    `cell_weights` has the shape (3, origin count): the share of the rows that have a value, that have one up to the
    origin, and that have one from the origin on.
    """
    present_shares = cell_weights[0]
    side_shares = cell_weights[1:] / np.where(present_shares > 0, present_shares, 1)
    shares = np.vstack([np.ceil(_SHARE_UNIT * present_shares.clip(0, 1)), np.rint(_SHARE_UNIT * side_shares)])
    counts = np.minimum(row_counts, MIN_CATEGORY_ROW_COUNT)
    return EncodingEvidence(has_unencoded_cells, counts.astype(np.uint8).tobytes(), shares.astype(np.uint8).tobytes())


def merge_evidence(items: Sequence[EncodingEvidence | None], row_counts: Sequence[int]) -> EncodingEvidence | None:
    """Return the evidence of the union of rows that were loaded with one encoding, or None if some have none."""
    known_items = [item for item in items if item is not None]
    if not items or len(known_items) < len(items):
        return None
    counts = _stack_bytes([item.row_counts for item in known_items])
    shares = _stack_bytes([item.origin_shares for item in known_items]).astype(np.float32) / _SHARE_UNIT
    shares = shares.reshape(len(items), 3, shares.shape[1] // 3)
    shares[:, 1:] *= shares[:, :1]
    cell_weights = np.einsum("i,ijk->jk", np.divide(row_counts, max(sum(row_counts), 1)), shares)
    return build_evidence(any(item.has_unencoded_cells for item in known_items), counts.sum(axis=0), cell_weights)


def is_encoding_confirmed(evidence: EncodingEvidence | None) -> bool:
    if evidence is None or evidence.has_unencoded_cells:
        return False
    has_all_features = min(evidence.row_counts, default=MIN_CATEGORY_ROW_COUNT) >= MIN_CATEGORY_ROW_COUNT
    side_shares = evidence.origin_shares[len(evidence.origin_shares) // 3 :]
    return has_all_features and min(side_shares, default=_SHARE_UNIT) >= _MIN_SIDE_SHARE * _SHARE_UNIT


def _stack_bytes(rows: list[bytes]) -> np.ndarray:
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), len(rows[0]))
