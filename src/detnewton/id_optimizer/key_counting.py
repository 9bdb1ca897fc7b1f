"""The worker's side of round 0: the keys in its rows, and a sample of those rows."""

import math
from collections import defaultdict
from functools import partial

import numpy as np

from detnewton.id_optimizer.key_sample import NULL_KEY, KeySample, choose_sample_size
from detnewton.id_optimizer.sums import IdSums
from detnewton.numerics.ids.dictionary import NULL_SLOT, IdDictionary
from detnewton.numerics.ids.key_counts import KeyCounts, merge_key_counts
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import RowSlice
from detnewton.optimizer.worker_step import WeightedRows

_NO_KEYS = KeyCounts(b"", np.zeros(0, np.float32), np.zeros(0, np.float32), 0.0, 0, False)


def count_keys(splits: list[WeightedRows], field_count: int, feature_count: int, thread_count: int) -> IdSums:
    slices = [(part, split.decay) for split in splits for part in split.rows.slices]
    key_counts = list(map_in_threads(partial(_count_field, slices), range(field_count), thread_count))
    seed = splits[0].index if splits else 0
    sample = _sample_rows([part for part, _ in slices], field_count, feature_count, seed)
    return IdSums(key_counts=key_counts, sample=sample)


def _count_field(slices: list[tuple[RowSlice, float]], field: int) -> KeyCounts:
    groups = defaultdict(list)
    for part, decay in slices:
        groups[part.id_blocks[field].dictionary].append((part, decay))
    return merge_key_counts([_count_slots(*group, field) for group in groups.items()] or [_NO_KEYS])


def _count_slots(dictionary: IdDictionary, slices: list[tuple[RowSlice, float]], field: int) -> KeyCounts:
    slot_keys, weight_sum = dictionary.get_keys(), math.fsum(decay * part.weight_sum for part, decay in slices)
    (counts, squares), max_row_length, has_lists = np.zeros((2, len(slot_keys))), 1, False
    for part, decay in slices:
        block, weights = part.id_blocks[field], part.block.weights
        shares = weights * (decay / (weight_sum or 1.0))
        slots, offsets, values = block.get_arrays()
        call_kernel("add_id_products", slots, offsets, values[:0], np.sign(weights), False, counts, np.zeros(1))
        call_kernel("add_id_products", slots, offsets, values, shares, True, squares, np.zeros(1))
        if block.offsets is not None:
            max_row_length, has_lists = max(max_row_length, int(np.diff(offsets).max())), True
    counts[NULL_SLOT] = 0
    keys = np.sort(slot_keys[counts > 0])
    slots = dictionary.find_slots(keys)
    key_counts, key_squares = (values.astype(np.float32).take(slots) for values in (counts, squares))
    return KeyCounts(keys.tobytes(), key_counts, key_squares, weight_sum, max_row_length, has_lists)


def _sample_rows(slices: list[RowSlice], field_count: int, feature_count: int, seed: int) -> KeySample:
    generator, bounds = np.random.default_rng(seed), np.cumsum([0, *(part.block.row_count for part in slices)])
    size = min(choose_sample_size(field_count, feature_count), bounds[-1])
    sampled = np.sort(generator.choice(bounds[-1], size, replace=False))
    keys, features = np.full((size, field_count), NULL_KEY, np.uint64), np.empty((size, feature_count))
    is_training, positions = np.zeros(size, bool), np.searchsorted(sampled, bounds)
    for index, part in enumerate(slices):
        block, selection = part.block, slice(positions[index], positions[index + 1])
        rows = sampled[selection] - bounds[index]
        tile_indices, tile_rows = np.divmod(rows, block.tiles.shape[2])
        features[selection] = block.shifts + block.units * block.tiles[tile_indices, :feature_count, tile_rows]
        is_training[selection] = block.weights[rows] > 0
        for field, ids in enumerate(part.id_blocks):
            if ids.offsets is None:
                # The complement keeps the integer key 0 apart from NULL_KEY.
                slots = ids.slots[rows]
                keys[selection, field] = np.where(slots == NULL_SLOT, NULL_KEY, ~ids.dictionary.get_keys()[slots])
    priorities = generator.random(int(is_training.sum())) * size / max(bounds[-1], 1)
    return KeySample(priorities, keys[is_training].tobytes(), features[is_training].ravel(), field_count, feature_count)
