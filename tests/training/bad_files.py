"""Simulated snapshots in which some files are unreadable or have missing cells."""

from dataclasses import replace

import numpy as np
import pytest

from detnewton.training.scheduler.messages import SplitFailure
from tests.training.datasets import assert_optimal, generate_rows
from tests.training.simulation import WorkerSpec, split_rows

UNREADABLE = SplitFailure(message="permission denied", is_input_error=False)
ENCODINGS = pytest.mark.parametrize("settings", [{}, {"missing": "indicator"}], ids=["plain", "encoded"])


def generate_files(file_count, byte_count=None, seed=0):
    files = split_rows(*generate_rows(12_000, 3, seed, intercept=-1), file_count)
    return {path: replace(rows, byte_count=byte_count) for path, rows in files.items()}


def add_missing_cells(files, path, column=0):
    features = files[path].features.copy()
    features[::3, column] = np.nan
    files[path] = replace(files[path], features=features)


def create_workers(count):
    return [WorkerSpec(f"worker-{index}") for index in range(count)]


def assert_published_without(result, files, paths):
    assert result.outcome is not None, result.progress.reason
    assert_optimal(result, files)
    assert result.model.missing_shards == sorted(paths)
