"""The entries of each kind of id field, from the keys or the numbers of its columns."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from detnewton.errors import CellError
from detnewton.model.encoding import IdColumn
from detnewton.model.ids.cells import IdCells, convert_cells
from detnewton.model.ids.keys import cross_keys, hash_integers

_BLOCK_PAIR_COUNT = 2**17


class FieldEntries(NamedTuple):
    """The ids of consecutive rows. `offsets` and `values` are those of `IdBlock`."""

    keys: np.ndarray
    offsets: np.ndarray | None = None
    values: np.ndarray | None = None
    number_texts: np.ndarray | None = None
    """Only for scoring: the shortest text of each entry's number if that has other spellings, or else a false value."""

    @property
    def row_count(self) -> int:
        return len(self.keys) if self.offsets is None else len(self.offsets) - 1

    def get_offsets(self) -> np.ndarray:
        return np.arange(len(self.keys) + 1) if self.offsets is None else self.offsets

    def select_rows(self, start: int, stop: int) -> "FieldEntries":
        entries = slice(start, stop) if self.offsets is None else slice(self.offsets[start], self.offsets[stop])
        offsets = None if self.offsets is None else self.offsets[start : stop + 1] - self.offsets[start]
        values, number_texts = (None if item is None else item[entries] for item in (self.values, self.number_texts))
        return FieldEntries(self.keys[entries], offsets, values, number_texts)

    def find_row_indices(self) -> np.ndarray:
        return np.arange(self.row_count).repeat(np.diff(self.get_offsets()))


def expand_items(cells: IdCells, item_values: np.ndarray) -> np.ndarray:
    """Return the key or the slot of each entry, from that of each item. Both are 0 for a null."""
    return (
        item_values if cells.indices is None else np.append(item_values, item_values.dtype.type(0)).take(cells.indices)
    )


def find_buckets(values: np.ndarray, edges: Sequence[float]) -> FieldEntries:
    """The id of a number is the count of the `edges` that do not exceed it. NaN is missing."""
    if (is_infinite := np.isinf(values)).any():
        raise CellError(int(is_infinite.argmax()), "a value must be finite")
    keys = hash_integers(np.arange(len(edges) + 1)).take(np.array(edges, np.float64).searchsorted(values, "right"))
    return FieldEntries(keys * ~np.isnan(values))


def cross_entries(left: FieldEntries, right: FieldEntries) -> FieldEntries:
    """Return every pair of a row's entries."""
    if left.offsets is None and right.offsets is None:
        return FieldEntries(cross_keys(left.keys, right.keys))
    offsets, _, left_indices, right_indices = find_pair_indices(left, right)
    return FieldEntries(cross_keys(left.keys[left_indices], right.keys[right_indices]), offsets)


def find_pair_indices(left: FieldEntries, right: FieldEntries) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Return the offsets of the rows among the pairs, and each pair's row, left entry and right entry."""
    left_offsets, right_offsets = left.get_offsets(), right.get_offsets()
    counts = np.diff(left_offsets) * (right_counts := np.diff(right_offsets))
    offsets, rows = np.append(0, counts.cumsum()), np.arange(len(counts)).repeat(counts)
    left_indices, right_indices = np.divmod(np.arange(len(rows)) - offsets[rows], right_counts[rows])
    left_indices += left_offsets[rows]
    right_indices += right_offsets[rows]
    return offsets, rows, left_indices, right_indices


def iterate_cross_blocks(left: FieldEntries, right: FieldEntries) -> Iterator[tuple[int, FieldEntries]]:
    """Yield the first row and `cross_entries` of each of `iterate_row_blocks`."""
    return ((start, cross_entries(*parts)) for start, *parts in iterate_row_blocks(left, right))


def iterate_row_blocks(left: FieldEntries, right: FieldEntries) -> Iterator[tuple[int, FieldEntries, FieldEntries]]:
    """Yield the first row and the entries of consecutive blocks: one row, or at most `_BLOCK_PAIR_COUNT` pairs."""
    bounds, start = np.append(0, (np.diff(left.get_offsets()) * np.diff(right.get_offsets())).cumsum()), 0
    while start < left.row_count:
        stop = max(int(bounds.searchsorted(bounds[start] + _BLOCK_PAIR_COUNT, "right")) - 1, start + 1)
        yield start, left.select_rows(start, stop), right.select_rows(start, stop)
        start = stop


def join_entries(parts: Sequence[FieldEntries]) -> FieldEntries:
    if len(parts) == 1:
        return parts[0]
    keys = np.concatenate([part.keys for part in parts])
    number_texts = None
    if any(part.number_texts is not None for part in parts):
        arrays = [np.full(len(part.keys), None) if part.number_texts is None else part.number_texts for part in parts]
        number_texts = np.concatenate(arrays)
    if all(part.offsets is None for part in parts):
        return FieldEntries(keys, number_texts=number_texts)
    offsets = np.concatenate([[0], *(np.diff(part.get_offsets()) for part in parts)]).cumsum()
    if all(part.values is None for part in parts):
        return FieldEntries(keys, offsets, number_texts=number_texts)
    values = [np.ones(len(part.keys), np.float32) if part.values is None else part.values for part in parts]
    return FieldEntries(keys, offsets, np.concatenate(values))


def convert_id_column(column: IdColumn, values: Any) -> IdCells | FieldEntries:
    """Return the entries, or the cells if those are still to be hashed."""
    if column.edges is not None:
        return find_buckets(values, column.edges)
    if column.vector_length:
        from detnewton.model.ids.sparse_vectors import convert_vectors

        return convert_vectors(values, column.vector_length)
    return convert_cells(values, column.id_type)
