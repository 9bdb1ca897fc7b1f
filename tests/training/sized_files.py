"""Simulated files of given sizes, and a pool of workers that trains on all of them."""

from dataclasses import replace

from tests.training.datasets import assert_optimal, generate_hour
from tests.training.simulation import WorkerSpec


def create_files(byte_counts, hour=0, site_count=1):
    options = {"rows_per_shard": 20_000 // len(byte_counts), "feature_count": 3, "click_rate": 0.2}
    files = generate_hour(hour, shard_count=len(byte_counts), site_count=site_count, **options)
    return {path: replace(files[path], byte_count=int(size)) for path, size in zip(files, byte_counts, strict=True)}


def create_workers(files, count):
    [site] = {rows.site for rows in files.values()}
    return [WorkerSpec(f"worker-{index}", site) for index in range(count)]


def assert_complete(result, files):
    assert_optimal(result, files)
    assert (result.model.coverage, result.model.missing_shards) == (1.0, [])
