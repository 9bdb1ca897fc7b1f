"""Finds the coefficient of a decimal that was trained in another scale, such as 0.5 for 0.50.

A key is the hash of a decimal's digits, and a model does not store the scale. So each scale is looked up.
"""

from collections.abc import Callable, Iterator, Sequence
from decimal import Decimal
from typing import Any

import numpy as np

from detnewton.model.ids.cells import IdCells, KeyHasher, hash_identities
from detnewton.model.ids.fields import FieldEntries, expand_items, find_pair_indices, iterate_row_blocks
from detnewton.model.ids.keys import cross_keys

_MAX_SCALE = 38
"""Of Delta Lake, Iceberg, Spark and BigQuery."""
_BLOCK_ENTRY_COUNT = 2**11

FindCoefficients = Callable[[np.ndarray], np.ndarray]
"""Maps a vector of one field's keys to their coefficients, and an absent key to 0."""


def build_scored_entries(cells: IdCells, item_keys: np.ndarray) -> FieldEntries:
    """Return the entries of `cells` with their `fractions`."""
    keys = expand_items(cells, item_keys)
    if not any(fractions := list(map(_format_fraction, cells.decimal_items))):
        return FieldEntries(keys, cells.offsets)
    return FieldEntries(keys, cells.offsets, fractions=expand_items(cells, np.array(fractions, object)))


def _format_fraction(cell: Any) -> str | None:
    """An integer has one key in every scale."""
    if not (isinstance(cell, Decimal) and cell.is_finite() and cell != cell.to_integral_value()):
        return None
    text = f"{cell:f}".rstrip("0")
    return text if len(text.partition(".")[2]) <= _MAX_SCALE else None


def compute_rescaled_margins(
    parts: Sequence[FieldEntries], find_coefficients: FindCoefficients, hasher: KeyHasher
) -> np.ndarray:
    """Return each row's sum over the ids that are unseen in their own scale. `parts` are the field's columns."""
    margins = np.zeros(parts[0].row_count)
    if all(part.fractions is None for part in parts):
        return margins
    for row_indices, columns in _iterate_aligned_entries(parts):
        keys = cross_keys(columns[0].keys, columns[1].keys) if len(columns) > 1 else columns[0].keys
        has_fraction = np.any([item.fractions.astype(bool) for item in columns if item.fractions is not None], axis=0)
        unseen = np.flatnonzero(has_fraction & (find_coefficients(keys) == 0))
        for start in range(0, len(unseen), _BLOCK_ENTRY_COUNT):
            indices = unseen[start : start + _BLOCK_ENTRY_COUNT]
            scale_keys = [_hash_scales(_take_entries(item, indices), hasher) for item in columns]
            np.add.at(margins, row_indices[indices], _search_scales(scale_keys, find_coefficients))
    return margins


def _iterate_aligned_entries(parts: Sequence[FieldEntries]) -> Iterator[tuple[np.ndarray, Sequence[FieldEntries]]]:
    """Yield blocks of the field's ids: the row of each, and its entry in each column."""
    if len(parts) == 1:
        yield parts[0].find_row_indices(), parts
        return
    for start, left, right in iterate_row_blocks(*parts):
        _, row_indices, left_indices, right_indices = find_pair_indices(left, right)
        yield start + row_indices, [_take_entries(left, left_indices), _take_entries(right, right_indices)]


def _take_entries(entries: FieldEntries, indices: np.ndarray) -> FieldEntries:
    fractions = None if entries.fractions is None else entries.fractions[indices]
    return FieldEntries(entries.keys[indices], fractions=fractions)


def _hash_scales(entries: FieldEntries, hasher: KeyHasher) -> np.ndarray:
    """Return a row of keys for each scale, from the largest. A scale that is too small repeats the shortest text."""
    if entries.fractions is None:
        return entries.keys[None]
    keys, indices = np.tile(entries.keys, (_MAX_SCALE, 1)), np.flatnonzero(entries.fractions)
    if len(indices):
        distinct = dict[str, int]()
        inverse = [distinct.setdefault(text, len(distinct)) for text in entries.fractions[indices]]
        bounds = [(text, text.index(".") + 1) for text in distinct]
        texts = [text.ljust(start + scale, "0") for scale in range(_MAX_SCALE, 0, -1) for text, start in bounds]
        keys[:, indices] = hash_identities(texts, hasher).reshape(_MAX_SCALE, -1)[:, inverse]
    return keys


def _search_scales(scale_keys: Sequence[np.ndarray], find_coefficients: FindCoefficients) -> np.ndarray:
    """Return the first coefficient of each id. Scales only grow, so the largest is that of the newest rows."""
    left, *right = scale_keys
    coefficients = np.zeros(left.shape[1])
    for block in left[:, None] if right and len(right[0]) > 1 else [left]:
        keys = cross_keys(block, right[0]) if right else block
        values = find_coefficients(keys.ravel()).reshape(keys.shape)
        found = values[(values != 0).argmax(axis=0), np.arange(len(coefficients))]
        coefficients = np.where(coefficients != 0, coefficients, found)
    return coefficients
