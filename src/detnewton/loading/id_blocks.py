"""Loads the id fields of a chunk, as slots of the dictionaries of its snapshot."""

import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise

import numpy as np

from detnewton.loading.chunks import Chunk, Segment
from detnewton.loading.id_pages import DecodedIds, decode_id_columns
from detnewton.model.encoding import IdColumn, IdField, list_id_columns
from detnewton.model.id_types import IdType, StoredIdColumn
from detnewton.model.ids.cells import IdCells, compute_item_keys
from detnewton.model.ids.fields import FieldEntries, cross_entries, expand_items, join_entries
from detnewton.model.ids.keys import mix_bits
from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.ids.dictionary import IdDictionary
from detnewton.numerics.ids.hashing import COMPILED_HASHER
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.id_columns import read_id_parts


class _CountedDictionary(IdDictionary):
    def __init__(self, count_bytes: Callable[[int], object]) -> None:
        super().__init__()
        self._count_bytes, self._count_lock = count_bytes, threading.Lock()
        self._counted_sizes = sizes = [0]
        weakref.finalize(self, lambda: count_bytes(-sizes[0])).atexit = False

    def assign_slots(self, keys: np.ndarray) -> np.ndarray:
        """Like `insert_keys`, but `NULL_KEY` gets `NULL_SLOT`."""
        if np.count_nonzero(keys) == len(keys):
            slots = self.insert_keys(keys)
        else:
            slots, indices = np.zeros(len(keys), np.uint32), np.flatnonzero(keys != 0)
            slots[indices] = self.insert_keys(keys.take(indices))
        with self._count_lock:
            growth = self.byte_count - self._counted_sizes[0]
            self._counted_sizes[0] += growth
        if growth:
            self._count_bytes(growth)
        return slots


class SnapshotDictionaries:
    """A dictionary for each snapshot and field, which lives as long as rows refer to it."""

    def __init__(self, count_bytes: Callable[[int], object] = int) -> None:
        """`count_bytes` receives each change of the dictionaries' memory, in any thread."""
        self._count_bytes, self._lock = count_bytes, threading.Lock()
        self._dictionaries = weakref.WeakValueDictionary[tuple[str, IdField], _CountedDictionary]()

    def get_dictionary(self, snapshot: str, field: IdField) -> _CountedDictionary:
        created = _CountedDictionary(self._count_bytes)
        with self._lock:
            return self._dictionaries.setdefault((snapshot, field), created)


def load_id_blocks(
    chunk: Chunk,
    fields: Sequence[IdField],
    snapshot: str,
    registry: SnapshotDictionaries,
    thread_count: int,
    report_progress: Callable[[float], None],
) -> tuple[list[IdBlock], bytes, frozenset[StoredIdColumn]]:
    """Return a block and a uint64 hash for each field, and `SplitSummary.uncovered_id_columns`.

    The hashes of a split's chunks add up to that of the split.
    """
    uncovered_columns = set[StoredIdColumn]()
    dictionaries = {field.columns: registry.get_dictionary(snapshot, field) for field in fields}
    columns, crosses = list_id_columns(fields), [field for field in fields if len(field.columns) > 1]
    crossed_columns, crossed_entries = list_id_columns(crosses), dict[IdColumn, FieldEntries]()
    row_factors = mix_bits(np.arange(1, chunk.row_count + 1, dtype=np.uint64) + chunk.first_row) | 1
    if chunk.segments[0].span.selection:  # The page decoder keeps the ids of unselected rows, and Arrow does not.
        row_factors *= np.concatenate([segment.is_selected for segment in chunk.segments])
    blocks, hashes = dict[tuple[IdColumn, ...], IdBlock](), dict[tuple[IdColumn, ...], object]()

    def store_field(key: tuple[IdColumn, ...], entries: FieldEntries, slots: np.ndarray) -> None:
        blocks[key] = IdBlock(dictionaries[key], slots, entries.offsets, entries.values)
        words = entries.keys if entries.values is None else mix_bits(entries.keys + entries.values.view(np.uint32))
        hashes[key] = words @ (row_factors if entries.offsets is None else row_factors.repeat(np.diff(entries.offsets)))

    def store_from_arrow(column: IdColumn) -> None:
        dictionary, parts, slots = dictionaries.get((column,)), [], []
        for segment, part in _read_parts(chunk, column):
            if isinstance(part, IdCells):
                (keys,) = compute_item_keys([part], COMPILED_HASHER)
                parts.append(FieldEntries(expand_items(part, keys), part.offsets))
                slots += [expand_items(part, dictionary.assign_slots(keys))] if dictionary else []
                if part.has_non_integers:
                    uncovered_columns.add(StoredIdColumn(column.name, IdType.TEXT, is_list=False))
            else:
                parts.append(part)
                slots += [dictionary.assign_slots(part.keys)] if dictionary else []
            if (stored := segment.plan.uncovered_id_columns.get(column)) and parts[-1].keys.any():
                uncovered_columns.add(stored)
        entries = join_entries(parts)
        if dictionary:
            store_field((column,), entries, slots[0] if len(slots) == 1 else np.concatenate(slots))
        if column in crossed_columns:
            crossed_entries[column] = entries

    def store_from_pages(column: IdColumn, ids: DecodedIds) -> None:
        if column in crossed_columns:
            crossed_entries[column] = FieldEntries(ids.keys.take(ids.indices))
        if dictionary := dictionaries.get(key := (column,)):
            slots, column_hash = np.zeros(len(ids.keys), np.uint32), np.empty(1, np.uint64)
            slots[1:] = dictionary.assign_slots(ids.keys[1:])
            call_kernel("expand_slots", ids.keys, slots, row_factors, ids.indices, column_hash)
            blocks[key], hashes[key] = IdBlock(dictionary, ids.indices), column_hash[0]

    def load_columns(task_columns: Sequence[IdColumn]) -> None:
        for column, ids in decode_id_columns(chunk, task_columns):
            if ids is None:
                store_from_arrow(column)
            else:
                store_from_pages(column, ids)
            report_progress(1 / len(columns))

    def load_cross(field: IdField) -> None:
        entries = cross_entries(*(crossed_entries[column] for column in field.columns))
        store_field(field.columns, entries, dictionaries[field.columns].assign_slots(entries.keys))

    for segment in chunk.segments:
        segment.span.retain_rows(segment.rows)
    task_count = min(thread_count, len(columns))
    bounds = pairwise(len(columns) * index // task_count for index in range(task_count + 1))
    list(map_in_threads(load_columns, (columns[start:stop] for start, stop in bounds), task_count))
    list(map_in_threads(load_cross, crosses, min(thread_count, len(crosses) or 1)))
    field_hashes = np.array([hashes[field.columns] for field in fields], np.uint64)
    return [blocks[field.columns] for field in fields], field_hashes.tobytes(), frozenset(uncovered_columns)


def _read_parts(chunk: Chunk, column: IdColumn) -> Iterator[tuple[Segment, IdCells | FieldEntries]]:
    """A column that a file of an older snapshot lacks is null."""
    for segment in chunk.segments:
        if column.name in segment.plan.id_names:
            with translate_read_errors(segment.context):
                yield from ((segment, part) for part in read_id_parts(segment.span, column))
        else:
            yield segment, FieldEntries(np.zeros(segment.span.row_count, np.uint64))
