"""The first assignment of a pool's files: how they are divided, and who owns each part.

See journal/decisions/assignment.md.
"""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from detnewton.retrain.balancing import Balancer, equalize_loads

from detnewton.formats.splits import FileEntry, Split

_SPLITS_PER_WORKER = 16
"""Enough for a lost worker's share to be spread over its peers."""
_SPLIT_BUDGET = 25_000
"""A larger pool gets fewer splits for each worker, since the leader's work grows with their number."""
_ROW_GROUP_BYTES = 64 * 2**20
"""Smaller parts are cut only for balance, because each decodes every row group that it overlaps."""
_LARGE_ROW_GROUP_BYTES = 16 * 2**20
"""Decoding such a row group twice costs more than the imbalance that dividing it removes."""
_MIN_SPLIT_BYTES = 64 * 2**10
_MAX_LOAD_RATIO = 1.15
"""Of a worker's bytes to its fair share."""
_MAX_CACHED_LOAD_RATIO = 1.35
"""The same for cached splits, unless another reader is new. What a worker once stole is not to be read again."""
_MEMORY_PER_FILE_BYTE = 2.0
_HASHED_SPLIT_COUNT = 256


@dataclass(frozen=True)
class Pool:
    """Arrays are indexed by worker."""

    names: list[str]
    thread_counts: np.ndarray
    memory_limits: np.ndarray
    """0 if unknown."""
    holders: dict[Split, list[int]]
    """The workers that have each split in their cache."""
    row_group_byte_count: int = 0
    """0 if unknown."""


def plan_assignment(
    readers: dict[FileEntry, np.ndarray], pool: Pool, fixed_splits: list[Split] | None = None
) -> dict[Split, int]:
    """Return every file's splits with their owners. Equal sets of `readers` should be one object, and none is empty.

    Without `fixed_splits`, files are divided no more finely than the balance needs.
    """
    planner = _Planner(readers, pool)
    if fixed_splits is not None:
        return planner.assign_splits(fixed_splits)[1]
    plans: list[tuple[float, dict[Split, int]]] = []
    for fineness in (1, 2, 4, 8):
        splits = planner.divide_files(fineness)
        if plans and len(splits) == len(plans[-1][1]):
            continue
        plans.append(planner.assign_splits(splits))
        if plans[-1][0] <= _MAX_LOAD_RATIO:
            break
    lowest_ratio = min(ratio for ratio, _ in plans)
    return next(owners for ratio, owners in plans if ratio <= max(_MAX_LOAD_RATIO, 1.05 * lowest_ratio))


def compute_capacities(pool: Pool, workers: np.ndarray, byte_count: float) -> np.ndarray:
    """Return shares of `byte_count` in proportion to the threads, as far as that lets every share stay in memory."""
    threads, memory = pool.thread_counts[workers], pool.memory_limits[workers]
    if not memory.all() or byte_count == 0:
        return np.asarray(threads / threads.sum())
    limits = memory * max(1 / (_MEMORY_PER_FILE_BYTE * byte_count), 1 / memory.sum())
    order = np.argsort(limits / threads)
    limited_sums = np.cumsum(limits[order]) - limits[order]
    level = ((1 - limited_sums) / np.cumsum(threads[order][::-1])[::-1]).max()
    return np.asarray(np.minimum(limits, level * threads))


class _Planner:
    def __init__(self, readers: dict[FileEntry, np.ndarray], pool: Pool) -> None:
        self._readers, self._pool = readers, pool
        self._groups = {id(group): group for group in readers.values()}
        members = np.unique(np.concatenate(list(self._groups.values())))
        self._splits_per_worker = min(_SPLITS_PER_WORKER, max(4, _SPLIT_BUDGET // len(members)))
        self._capacities = np.zeros(len(pool.names))
        self._capacities[members] = compute_capacities(pool, members, sum(file.byte_count for file in readers))
        self._worker_hashes = _hash_texts(pool.names)
        files_by_age = defaultdict(list)
        for file in readers:
            files_by_age[file.age].append(Split(file))
        self._age_shares = {age: self._compute_shares(splits) for age, splits in files_by_age.items()}
        self._shares = np.sum(list(self._age_shares.values()), axis=0)
        cached_byte_counts: dict[FileEntry, Counter[int]] = defaultdict(Counter)
        for split in pool.holders:
            cached_byte_counts[split.file][split.part_count] += round(split.byte_count)
        self._cached_part_counts = {file: counts.most_common(1)[0][0] for file, counts in cached_byte_counts.items()}

    def divide_files(self, fineness: int) -> list[Split]:
        """Cut splits of at most 1 / `fineness` of a reader's share of their snapshot."""
        limits: dict[tuple[int, int], tuple[float, float]] = {}
        splits = []
        for file, readers in self._readers.items():
            if (key := (file.age, id(readers))) not in limits:
                share = self._shares[readers].mean()
                limit = max(share / self._splits_per_worker, _ROW_GROUP_BYTES)
                if len(readers) > 1:
                    limit = min(limit, _MAX_LOAD_RATIO * self._age_shares[file.age][readers].mean() / fineness)
                limits[key] = max(limit, _MIN_SPLIT_BYTES), share
            limit, share = limits[key]
            part_count = max(1, math.ceil(file.byte_count / limit)) if file.is_splittable else 1
            if part_count > 1 and self._pool.row_group_byte_count >= _LARGE_ROW_GROUP_BYTES:
                part_count = self._align_part_count(file, part_count, self._age_shares[file.age][readers].mean())
            cached_count = self._cached_part_counts.get(file)
            if cached_count and file.byte_count / cached_count <= _MAX_LOAD_RATIO * share:
                part_count = cached_count
            splits += [Split(file, part, part_count) for part in range(part_count)]
        return splits

    def _align_part_count(self, file: FileEntry, part_count: int, share: float) -> int:
        """Prefer one row group for each part to parts that overlap two, unless a row group exceeds a worker's share."""
        group_count = math.ceil(file.byte_count / self._pool.row_group_byte_count)
        if group_count >= 2 * part_count:
            return part_count
        return max(group_count, math.ceil(file.byte_count / (_MAX_LOAD_RATIO * share)))

    def assign_splits(self, splits: list[Split]) -> tuple[float, dict[Split, int]]:
        """Return the highest ratio of load to fair share, and the owners."""
        splits = sorted(splits, key=lambda split: -split.byte_count)
        owners, loads = self._keep_cached_splits(splits)
        unassigned = defaultdict(list)
        for split in splits:
            if split not in owners:
                unassigned[split.file.age].append(split)
        highest_ratio, is_newest_cached = 0.0, any(split.file.age == 0 for split in owners)
        # Each snapshot is spread by itself, so that the window stays balanced when the oldest one leaves it.
        for age, age_splits in sorted(unassigned.items()):
            deficits = np.maximum(self._shares - loads, 1e-3 * self._shares)
            shares = self._compute_shares(age_splits, deficits if age or is_newest_cached else None)
            new_loads = self._hash_splits(age_splits, shares, owners)
            loads += new_loads
            if age == 0 and len(self._age_shares) > 1:
                highest_ratio = _find_highest_ratio(new_loads, self._age_shares[0])
        return max(highest_ratio, _find_highest_ratio(loads, self._shares)), owners

    def _compute_shares(self, splits: list[Split], weights: np.ndarray | None = None) -> np.ndarray:
        """Return each worker's bytes if every split were spread over its readers in proportion to `weights`."""
        weights = self._capacities if weights is None else weights
        byte_counts: dict[int, float] = defaultdict(float)
        for split in splits:
            byte_counts[id(self._readers[split.file])] += max(split.byte_count, 1.0)
        shares = np.zeros(len(weights))
        for key, byte_count in byte_counts.items():
            readers = self._groups[key]
            shares[readers] += byte_count * weights[readers] / weights[readers].sum()
        return shares

    def _keep_cached_splits(self, splits: list[Split]) -> tuple[dict[Split, int], np.ndarray]:
        """Leave cached splits with a holder, newest first, as far as the bound on its load allows."""
        owners: dict[Split, int] = {}
        holders, loads = self._pool.holders, [0.0] * len(self._shares)
        is_newest_cached = any(split.file.age == 0 and split in holders for split in splits)
        reserved = self._age_shares.get(0, np.zeros(len(loads))) * (not is_newest_cached)
        cached = [split for split in splits if split in holders]
        cached_loads = np.zeros(len(loads))
        for split in cached:
            cached_loads[holders[split]] += split.byte_count
        is_mostly_uncached = cached_loads < (self._shares - reserved) / 2
        free_capacities: dict[int, dict[int, float]] = {}
        for key, group in self._groups.items() if cached else ():
            ratio = _MAX_LOAD_RATIO if is_mostly_uncached[group].any() else _MAX_CACHED_LOAD_RATIO
            free_capacities[key] = dict(
                zip(group.tolist(), (ratio * self._shares[group] - reserved[group]).tolist(), strict=True)
            )
        for split in sorted(cached, key=lambda split: (len(holders[split]), split.file.age)):
            readers = free_capacities[id(self._readers[split.file])]
            options = [(readers[worker] - loads[worker], worker) for worker in holders[split] if worker in readers]
            if options and max(options)[0] >= split.byte_count:
                owners[split] = max(options)[1]
                loads[owners[split]] += split.byte_count
        return owners, np.array(loads)

    def _hash_splits(self, splits: list[Split], shares: np.ndarray, owners: dict[Split, int]) -> np.ndarray:
        """Weighted rendezvous hashing with the load bounded by `shares`, then a local search. Return the loads."""
        byte_counts = np.array([max(split.byte_count, 1.0) for split in splits])
        groups = [self._readers[split.file] for split in splits]
        slowness, free_capacities = 1 / np.maximum(shares, 1e-9), shares * (1 + 1e-9)
        worker_splits = defaultdict(list)
        for index, distances in enumerate(self._compute_distances(splits, slowness)):
            readers, byte_count = groups[index], byte_counts[index]
            worker = readers[distances[readers].argmin()]
            if free_capacities[worker] < byte_count:
                options = readers[free_capacities[readers] >= byte_count]
                if len(options):
                    worker = options[distances[options].argmin()]
                else:
                    worker = readers[((byte_count - free_capacities[readers]) * slowness[readers]).argmin()]
            free_capacities[worker] -= byte_count
            worker_splits[int(worker)].append(index)
        ratios = (shares - free_capacities) * slowness
        balancer = Balancer(
            ratios, slowness, groups.__getitem__, lambda _: (), worker_splits.__getitem__, byte_counts, 0, 1
        )
        balancer.offload_workers(list(worker_splits), target_time=1.02)
        chosen = {index: worker for worker, indices in worker_splits.items() for index in indices} | balancer.owners
        equalize_loads(chosen, groups, byte_counts, slowness, _MAX_LOAD_RATIO)
        owners.update((split, chosen[index]) for index, split in enumerate(splits))
        return np.bincount([chosen[index] for index in range(len(splits))], byte_counts, len(shares))

    def _compute_distances(self, splits: list[Split], slowness: np.ndarray) -> Iterator[np.ndarray]:
        """Yield for each split an exponential variate for each worker, whose rate is the worker's share."""
        split_hashes = _hash_texts([f"{split.file.path}/{split.part}" for split in splits])
        scales = -slowness.astype(np.float32)
        for start in range(0, len(splits), _HASHED_SPLIT_COUNT):
            hashes = _mix_bits(split_hashes[start : start + _HASHED_SPLIT_COUNT, None] ^ self._worker_hashes)
            yield from np.log((hashes.astype(np.float32) + 1) * 2.0**-32) * scales


def _find_highest_ratio(loads: np.ndarray, shares: np.ndarray) -> float:
    return float((loads / np.maximum(shares, 1.0)).max())


def _hash_texts(texts: list[str]) -> np.ndarray:
    return _mix_bits(np.array([zlib.crc32(text.encode(errors="replace")) for text in texts], np.uint32))


def _mix_bits(values: np.ndarray) -> np.ndarray:
    mixed: np.ndarray = values * np.uint32(0x9E3779B1)
    mixed ^= mixed >> 15
    mixed *= np.uint32(0x85EBCA6B)
    return mixed
