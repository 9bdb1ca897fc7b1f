"""The worker's side of round 0: the keys in its rows, and a sample of those rows."""

import math
from collections import defaultdict
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.key_sample import NULL_KEY, KeySample, choose_sample_size
from detnewton.id_optimizer.sums import IdSums
from detnewton.numerics.ids.dictionary import NULL_SLOT
from detnewton.numerics.ids.key_counts import KeyCounts, merge_key_counts
from detnewton.numerics.ids.products import add_id_products
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import RowSlice
from detnewton.optimizer.worker_step import WeightedRows

_NO_KEYS = KeyCounts(b"", np.zeros(0, np.float32), np.zeros(0, np.float32), 0.0, 0, False)


class _CountedSlice(NamedTuple):
    part: RowSlice
    is_training: np.ndarray
    """1.0 for each row of positive weight."""
    weights: np.ndarray
    """After decay."""
    weight_sum: float


def count_keys(splits: list[WeightedRows], field_count: int, feature_count: int, thread_count: int) -> IdSums:
    def prepare_slice(item: tuple[RowSlice, float]) -> _CountedSlice:
        part, decay = item
        is_training, weights = np.sign(part.block.weights), part.block.weights
        if decay == 1 and np.array_equal(is_training, weights):
            return _CountedSlice(part, weights, weights, part.weight_sum)
        return _CountedSlice(part, is_training, decay * weights, decay * part.weight_sum)

    parts = [(part, split.decay) for split in splits for part in split.rows.slices]
    groups, totals = defaultdict(list), [_NO_KEYS] * field_count
    for part, decay in parts:
        groups[tuple(block.dictionary for block in part.id_blocks)].append((part, decay))
    for group in groups.values():
        count_field = partial(_add_field_counts, list(map_in_threads(prepare_slice, group, thread_count)), totals)
        totals = list(map_in_threads(count_field, range(field_count), thread_count))
    sample = _sample_rows([part for part, _ in parts], field_count, feature_count, splits[0].index if splits else 0)
    return IdSums(key_counts=totals, sample=sample)


def _add_field_counts(slices: list[_CountedSlice], totals: list[KeyCounts], field: int) -> KeyCounts:
    """Return `totals[field]` plus the counts of `slices`, which share a dictionary."""
    blocks, weight_sum = [item.part.id_blocks[field] for item in slices], math.fsum(s.weight_sum for s in slices)
    dictionary = blocks[0].dictionary
    slot_keys = dictionary.get_keys()
    counts = squares = np.zeros(len(slot_keys))
    unvalued = [block if block.values is None else replace(block, values=None) for block in blocks]
    add_id_products(unvalued, [item.is_training for item in slices], counts)
    if unvalued != blocks or any(item.weights is not item.is_training for item in slices):
        squares = np.zeros(len(slot_keys))
        add_id_products(blocks, [item.weights for item in slices], squares, squares_values=True)
    squares = squares / (weight_sum or 1.0)
    lengths = [int(np.diff(block.offsets).max()) for block in blocks if block.offsets is not None]
    counts[NULL_SLOT] = 0
    keys = np.sort(slot_keys[counts > 0])
    slots = dictionary.find_slots(keys)
    key_counts, key_squares = (values.astype(np.float32).take(slots) for values in (counts, squares))
    added = KeyCounts(keys.tobytes(), key_counts, key_squares, weight_sum, max([1, *lengths]), bool(lengths))
    return merge_key_counts([totals[field], added])


def _sample_rows(slices: list[RowSlice], field_count: int, feature_count: int, seed: int) -> KeySample:
    generator, bounds = np.random.default_rng(seed), np.cumsum([0, *(part.block.row_count for part in slices)])
    size = min(choose_sample_size(field_count, feature_count), bounds[-1])
    sampled = np.sort(generator.choice(bounds[-1], size, replace=False))
    keys, features = np.full((size, field_count), NULL_KEY, np.uint64), np.empty((size, feature_count))
    is_training, positions = np.zeros(size, bool), np.searchsorted(sampled, bounds)
    for index, part in enumerate(slices):
        block, selection = part.block, slice(positions[index], positions[index + 1])
        rows = sampled[selection] - bounds[index]
        features[selection] = block.shifts + block.units * block.get_cells(rows)
        is_training[selection] = block.weights[rows] > 0
        for field, ids in enumerate(part.id_blocks):
            if ids.offsets is None:
                # The complement keeps the integer key 0 apart from NULL_KEY.
                slots = ids.slots[rows]
                keys[selection, field] = np.where(slots == NULL_SLOT, NULL_KEY, ~ids.dictionary.get_keys()[slots])
    priorities = generator.random(int(is_training.sum())) * size / max(bounds[-1], 1)
    return KeySample(priorities, keys[is_training].tobytes(), features[is_training].ravel(), field_count, feature_count)
