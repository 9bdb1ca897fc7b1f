"""Finds the coefficient of a decimal that was trained in another scale, such as 0.5 for 0.50.

A key is the hash of a decimal's digits, and a model does not store the scale. So each scale is looked up.
An integer that a CSV file spells as a float has one scale.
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
_MAX_MIXED_SCALE = 6
"""In a cross of two decimals, all pairs of scales up to this one are looked up. Up to `_MAX_SCALE`, they are 1,444."""
_BLOCK_ENTRY_COUNT = 2**13

FindCoefficients = Callable[[np.ndarray], np.ndarray]
"""Maps a vector of one field's keys to their coefficients, and an absent key to 0."""


def build_scored_entries(cells: IdCells, item_keys: np.ndarray) -> FieldEntries:
    """Return the entries of `cells` with their `number_texts`."""
    keys = expand_items(cells, item_keys)
    if not any(number_texts := list(map(_format_number, cells.number_items))):
        return FieldEntries(keys, cells.offsets)
    return FieldEntries(keys, cells.offsets, number_texts=expand_items(cells, np.array(number_texts, object)))


def _format_number(cell: Any) -> str | None:
    """A decimal that is an integer has one key in every scale."""
    if type(cell) is int:
        return str(cell)
    if not (isinstance(cell, Decimal) and cell.is_finite() and cell != cell.to_integral_value()):
        return None
    text = f"{cell:f}".rstrip("0")
    return text if len(text.partition(".")[2]) <= _MAX_SCALE else None


def compute_rescaled_margins(
    parts: Sequence[FieldEntries], find_coefficients: FindCoefficients, hasher: KeyHasher
) -> np.ndarray:
    """Return each row's sum over the ids that are unseen in their own scale. `parts` are the field's columns."""
    margins = np.zeros(parts[0].row_count)
    if all(part.number_texts is None for part in parts):
        return margins
    for row_indices, columns in _iterate_aligned_entries(parts):
        keys = cross_keys(columns[0].keys, columns[1].keys) if len(columns) > 1 else columns[0].keys
        has_number = np.any(
            [item.number_texts.astype(bool) for item in columns if item.number_texts is not None], axis=0
        )
        unseen = np.flatnonzero(has_number & (find_coefficients(keys) == 0))
        for start in range(0, len(unseen), _BLOCK_ENTRY_COUNT):
            indices = unseen[start : start + _BLOCK_ENTRY_COUNT]
            blocks = _iterate_candidate_keys([_take_entries(item, indices) for item in columns], hasher)
            np.add.at(margins, row_indices[indices], _search_scales(blocks, len(indices), find_coefficients))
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
    number_texts = None if entries.number_texts is None else entries.number_texts[indices]
    return FieldEntries(entries.keys[indices], number_texts=number_texts)


def _hash_scales(entries: FieldEntries, hasher: KeyHasher) -> np.ndarray:
    """Return a row of keys for each scale, from the largest. A scale that is too small repeats the shortest text."""
    if entries.number_texts is None:
        return entries.keys[None]
    distinct, indices = dict[str, int](), np.flatnonzero(entries.number_texts)
    inverse = [distinct.setdefault(text, len(distinct)) for text in entries.number_texts[indices]]
    points = [(text, text.find(".") + 1) for text in distinct]
    scales = range(_MAX_SCALE if any(start for _, start in points) else 1, 0, -1)
    keys = np.tile(entries.keys, (len(scales), 1))
    if distinct:
        texts = [text.ljust(start and start + scale, "0") for scale in scales for text, start in points]
        keys[:, indices] = hash_identities(texts, hasher).reshape(len(scales), -1)[:, inverse]
    return keys


def _iterate_candidate_keys(columns: Sequence[FieldEntries], hasher: KeyHasher) -> Iterator[np.ndarray]:
    """Yield matrices with a row for each scale of a column, or for each pair of scales of a cross."""
    left, *others = (_hash_scales(item, hasher) for item in columns)
    if not others:
        yield left
        return
    right = others[0]
    yield cross_keys(left, right)
    if len(left) > 1 and len(right) > 1:
        yield cross_keys(left, columns[1].keys[None])
        yield cross_keys(columns[0].keys[None], right)
        yield cross_keys(left[-_MAX_MIXED_SCALE:, None], right[-_MAX_MIXED_SCALE:]).reshape(-1, left.shape[1])


def _search_scales(blocks: Iterator[np.ndarray], id_count: int, find_coefficients: FindCoefficients) -> np.ndarray:
    """Return the first coefficient of each id. Scales only grow, so the largest is that of the newest rows."""
    coefficients = np.zeros(id_count)
    for keys in blocks:
        values = find_coefficients(keys.ravel()).reshape(keys.shape)
        found = values[(values != 0).argmax(axis=0), np.arange(len(coefficients))]
        coefficients = np.where(coefficients != 0, coefficients, found)
    return coefficients
