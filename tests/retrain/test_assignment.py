"""The first assignment of a pool: balance, division, capacity and cache affinity."""

from collections import defaultdict

import numpy as np
import pytest
from detnewton.retrain.assignment import Pool, plan_assignment
from msgspec.structs import replace

from detnewton.formats.splits import FileEntry

GIGABYTE = 10**9


def create_files(byte_counts, hour=0, is_splittable=True):
    paths = (f"part-{hour}-{index}" for index in range(len(byte_counts)))
    return [FileEntry(0, path, path, int(size), is_splittable) for path, size in zip(paths, byte_counts, strict=True)]


def plan_pool(files, worker_count, *, cached=None, thread_counts=None, memory_limits=None, readers=None):
    holders = {split: [worker] for split, worker in (cached or {}).items()}
    pool = Pool(
        names=[f"worker-{index}" for index in range(worker_count)],
        thread_counts=np.array(thread_counts or [2] * worker_count, float),
        memory_limits=np.array(memory_limits or [0] * worker_count, float),
        holders=holders,
    )
    owners = plan_assignment(readers or dict.fromkeys(files, np.arange(worker_count)), pool)
    parts = defaultdict(list)
    for split in owners:
        parts[split.file].append((split.part, split.part_count))
    assert set(parts) == set(files)
    assert all(sorted(found) == [(part, len(found)) for part in range(len(found))] for found in parts.values())
    return owners


def sum_bytes(owners, worker_count):
    return np.bincount(list(owners.values()), [split.byte_count for split in owners], worker_count)


@pytest.mark.parametrize(("worker_count", "file_count"), [(3, 1), (8, 12), (24, 200), (800, 20_000)])
@pytest.mark.parametrize("largest_bytes", [5e6, 100 * GIGABYTE])
def test_zipf_sized_files_leave_the_busiest_worker_near_the_mean(worker_count, file_count, largest_bytes):
    files = create_files(largest_bytes * max(1, worker_count / 8) / np.arange(1, file_count + 1))
    loads = sum_bytes(plan_pool(files, worker_count), worker_count)
    assert loads.max() <= 1.2 * loads.mean()


def test_files_are_not_divided_if_that_gains_nothing():
    assert len(plan_pool(create_files([20e6] * 16), 8)) == 16
    assert len(plan_pool(create_files([160e6] * 2500), 100)) == 2500
    assert len(plan_pool(create_files([4 * GIGABYTE], is_splittable=False), 8)) == 1


def test_shares_follow_the_threads_until_memory_limits_them():
    options = {"thread_counts": [2, 2, 4, 8], "memory_limits": [4 * GIGABYTE] * 4}
    small = sum_bytes(plan_pool(create_files([4e6] * 160), 4, **options), 4)
    large = sum_bytes(plan_pool(create_files([100e6] * 160), 4, **options), 4)
    assert small / small.sum() == pytest.approx([1 / 8, 1 / 8, 1 / 4, 1 / 2], rel=0.05)
    assert large / large.sum() == pytest.approx([1 / 4] * 4, rel=0.05)


def test_each_split_goes_to_one_of_its_two_readers():
    files = create_files([4 * GIGABYTE] * 24)
    readers = {file: np.array(sorted({index, (index + 1) % 24})) for index, file in enumerate(files)}
    owners = plan_pool(files, 24, readers=readers)
    assert all(worker in readers[split.file] for split, worker in owners.items())
    assert sum_bytes(owners, 24).max() <= 1.15 * 4 * GIGABYTE


def test_a_lost_worker_changes_few_owners_even_without_caches():
    files = create_files([160e6] * 1000)
    before, after = plan_pool(files, 40), plan_pool(files, 39)
    assert sum(before[split] != after[split] for split in before) < 0.15 * len(before)


def shift_window(owners, window):
    """Return what the workers have cached an hour later."""
    shifted = {replace(s, file=replace(s.file, age=s.file.age + 1)): worker for s, worker in owners.items()}
    return {split: worker for split, worker in shifted.items() if split.file.age < window}


@pytest.mark.parametrize("file_count", [1, 24, 37, 150])
def test_a_window_reads_only_each_workers_share_of_the_new_hour(file_count):
    worker_count, window, generator = 24, 24, np.random.default_rng(0)

    def create_hour(hour):
        shares = generator.uniform(0.5, 1.5, file_count)
        return create_files(4 * GIGABYTE * shares / shares.sum(), hour)

    files = [replace(file, age=age) for age in range(window) for file in create_hour(-age)]
    owners = plan_pool(files, worker_count)
    for hour in range(1, 27):
        cached = shift_window(owners, window)
        owners = plan_pool([*create_hour(hour), *{split.file: None for split in cached}], worker_count, cached=cached)
        read = sum_bytes(
            {split: worker for split, worker in owners.items() if cached.get(split) != worker}, worker_count
        )
        assert read.max() <= 1.2 * 4 * GIGABYTE / worker_count
        assert sum_bytes(owners, worker_count).max() <= 1.2 * 4 * GIGABYTE


def test_a_doubled_pool_is_used_although_the_old_workers_have_everything_cached():
    files = create_files([4 * GIGABYTE] * 8)
    cached = plan_pool(files, 8)
    owners = plan_pool(files, 16, cached=cached)
    assert sum_bytes(owners, 16).max() <= 1.2 * 2 * GIGABYTE
    assert all(cached[split] == worker for split, worker in owners.items() if worker < 8)


@pytest.mark.parametrize("hour", range(3))
def test_few_files_with_two_readers_are_spread_evenly(hour):
    files = create_files([GIGABYTE] * 96, hour, is_splittable=False)
    readers = {file: np.array([index // 4, (index // 4 + 1 + index % 4) % 24]) for index, file in enumerate(files)}
    assert sum_bytes(plan_pool(files, 24, readers=readers), 24).max() == 4 * GIGABYTE


def test_a_worker_keeps_the_splits_that_it_stole():
    files = create_files([GIGABYTE] * 80, is_splittable=False)
    cached = {split: 0 if index < 25 else 1 + index % 3 for index, split in enumerate(plan_pool(files, 4))}
    assert plan_pool(files, 4, cached=cached) == cached
