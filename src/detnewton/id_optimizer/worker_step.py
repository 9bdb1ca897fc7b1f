"""The worker's side of an id round: one task in, the dense contribution and the id sums out."""

import copy
import dataclasses
import math
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from itertools import chain
from typing import cast
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace

from detnewton.id_optimizer.field_sums import FieldSums, sample_fields
from detnewton.id_optimizer.key_counting import count_keys
from detnewton.id_optimizer.row_pass import RowPass, SliceGroup
from detnewton.id_optimizer.sums import IdSums, add_id_sums
from detnewton.id_optimizer.task import IdTask
from detnewton.id_optimizer.term_sums import TERM_SAMPLE_ROW_COUNT, sum_terms
from detnewton.id_optimizer.vectors import Vectors, VectorStore
from detnewton.id_optimizer.vocabulary import Vocabulary
from detnewton.numerics.ids.dictionary import NULL_SLOT, IdDictionary
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import RowSlice, SliceSums
from detnewton.optimizer.task import Contribution
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep

_MIN_BATCH_BYTES, _BATCH_BYTES_PER_ID = 256 << 20, 128
"""Of rows, for each thread. A batch costs a pass over the vocabulary, and the leader sees no progress during one."""


class IdWorkerStep:
    """Answers the requests of one retrain. Its caches save time only; a new instance answers correctly."""

    def __init__(self, worker: str, site: str, thread_count: int) -> None:
        self._dense_step, self._thread_count = WorkerStep(worker, site, thread_count), thread_count
        self._cache_key: tuple[object, ...] = ()
        self._slot_indices = WeakKeyDictionary[IdDictionary, np.ndarray]()
        self._current_sums = WeakKeyDictionary[RowSlice, tuple[SliceSums, np.ndarray]]()
        self._term_stride = 1

    def evaluate(
        self,
        task: IdTask,
        vectors: Vectors,
        source_id: int,
        row_count: int,
        splits: Iterable[WeightedRows | None],
        is_supplement: bool = False,
    ) -> tuple[Contribution, IdSums]:
        """`splits` are evaluated in batches. At a None, the batch is released before the next item is taken."""
        chunks, store, totals = iter(splits), VectorStore(vectors), list[IdSums]()
        max_batch_bytes = self._thread_count * max(_MIN_BATCH_BYTES, _BATCH_BYTES_PER_ID * task.id_count)
        snapshot_count = task.dense.snapshot_query.snapshot_count if task.dense.snapshot_query else 1
        self._term_stride = math.ceil(row_count / snapshot_count / TERM_SAMPLE_ROW_COUNT)

        def take_batch() -> list[WeightedRows]:
            batch, byte_count = [], 0
            for chunk in chunks:
                if chunk is not None:
                    batch.append(chunk)
                    byte_count += chunk.rows.byte_count
                if batch and (chunk is None or (task.layout and byte_count >= max_batch_bytes)):
                    break
            return sorted(batch, key=lambda split: split.index)

        def evaluate_batch(batch: list[WeightedRows]) -> list[WeightedRows]:
            if task.layout is None:
                sums = count_keys(batch, task.field_count, task.dense.dimension - 1, self._thread_count)
            else:
                groups, batch = self._evaluate_splits(task, store, batch)
                sums = RowPass(task, store, groups, self._thread_count).compute_sums()
                sums = replace(sums, field_sums=_sample_snapshots(batch, task.list_profiled_ages(), self._term_stride))
            totals[:] = [add_id_sums([*totals, sums], self._thread_count)]
            return batch

        views = chain.from_iterable(map(evaluate_batch, iter(take_batch, [])))
        contribution, _ = self._dense_step.evaluate(task.dense, None, source_id, row_count, views, is_supplement)
        if not totals:
            evaluate_batch([])
        return contribution, totals[0]

    def _evaluate_splits(
        self, task: IdTask, store: VectorStore, splits: list[WeightedRows]
    ) -> tuple[list[SliceGroup], list[WeightedRows]]:
        """Return the evaluated slices by group, and views of `splits` that consist of them."""
        assert task.layout and task.point
        current_point = task.dense.current_point
        key = task.layout.vocabulary_digest, task.current, None if current_point is None else current_point.tobytes()
        if key != self._cache_key:
            self._cache_key, self._slot_indices, self._current_sums = key, WeakKeyDictionary(), WeakKeyDictionary()
        members, groups, views = defaultdict(list), [], dict[RowSlice, EvaluatedSlice]()
        for split in splits:
            for part in split.rows.slices:
                members[split.decay, tuple(block.dictionary for block in part.id_blocks)].append(part)
        for (decay, dictionaries), parts in members.items():
            fields = map_in_threads(partial(self._load_field, task, store), enumerate(dictionaries), self._thread_count)
            slot_indices, coefficients = zip(*fields, strict=True)
            evaluate_slice = partial(EvaluatedSlice, point=task.point.dense, slot_coefficients=coefficients)
            slices = list(map_in_threads(evaluate_slice, parts, self._thread_count))
            groups.append(SliceGroup(slices, list(slot_indices), decay / task.layout.weight_sum))
            views.update(zip(parts, slices, strict=True))
            if current_point is not None:
                self._evaluate_current(task, store, dictionaries, [p for p in parts if p not in self._current_sums])
                for part in parts:
                    sums, views[part].current_terms = self._current_sums[part]
                    views[part].current = current_point, sums
        splits = [dataclasses.replace(split, rows=copy.copy(split.rows)) for split in splits]
        for split in splits:
            split.rows.slices = [views[part] for part in split.rows.slices]
        return groups, splits

    def _load_field(
        self, task: IdTask, store: VectorStore, item: tuple[int, IdDictionary]
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the index and the coefficient of each slot."""
        assert task.layout and task.point
        field, dictionary = item
        ids, (positions, heads) = task.layout.get_range(field), task.layout.find_heads(field)
        keys = Vocabulary.from_bytes(store.get_bytes(task.layout.vocabulary_digest)).keys[ids]
        indices = self._slot_indices.get(dictionary)
        if indices is None or len(indices) < dictionary.slot_count:
            indices = self._slot_indices[dictionary] = _index_slots(dictionary, keys)
        coefficients = _gather_slots(store.get_array(task.point.ids_digest)[ids], indices)
        slots = dictionary.find_slots(keys[heads])
        coefficients[np.where(slots < len(indices), slots, NULL_SLOT)] += task.point.head_remainders[positions]
        coefficients[NULL_SLOT] = 0
        return indices, coefficients

    def _evaluate_current(
        self, task: IdTask, store: VectorStore, dictionaries: tuple[IdDictionary, ...], parts: list[RowSlice]
    ) -> None:
        """Cache the sums of `parts` under the model in service."""

        def load_field(field: int) -> np.ndarray:
            assert task.current
            vocabulary = Vocabulary.from_bytes(store.get_bytes(task.current.vocabulary_digest))
            ids = vocabulary.get_range(field)
            indices = _index_slots(dictionaries[field], vocabulary.keys[ids])
            return _gather_slots(store.get_array(task.current.coefficients_digest)[ids], indices)

        def evaluate_slice(part: RowSlice) -> tuple[SliceSums, np.ndarray]:
            assert task.dense.current_point is not None
            evaluated = EvaluatedSlice(part, task.dense.current_point, coefficients)
            return evaluated.sums, sum_terms(evaluated, self._term_stride)

        fields = range(task.field_count if task.current and parts else 0)
        coefficients = list(map_in_threads(load_field, fields, self._thread_count))
        self._current_sums.update(zip(parts, map_in_threads(evaluate_slice, parts, self._thread_count), strict=True))


def _sample_snapshots(evaluated_splits: list[WeightedRows], ages: list[int], term_stride: int) -> dict[int, FieldSums]:
    slices = defaultdict[int, list[EvaluatedSlice]](list)
    for split in evaluated_splits:
        slices[split.age] += (cast(EvaluatedSlice, part) for part in split.rows.slices if part.weight_sum > 0)
    return {age: sample_fields(slices[age], term_stride) for age in ages if slices[age]}


def _index_slots(dictionary: IdDictionary, keys: np.ndarray) -> np.ndarray:
    """Return each slot's index in `keys`, or -1. Slots that a loader appends meanwhile are left out."""
    indices = np.full(dictionary.slot_count, -1, np.int32)
    slots = dictionary.find_slots(keys)
    slots[slots >= len(indices)] = NULL_SLOT
    indices[slots] = np.arange(len(keys), dtype=np.int32)
    indices[NULL_SLOT] = -1
    return indices


def _gather_slots(coefficients: np.ndarray, slot_indices: np.ndarray) -> np.ndarray:
    slot_coefficients = np.empty(len(slot_indices))
    call_kernel("gather_slots", coefficients, slot_indices, slot_coefficients)
    return slot_coefficients
