"""Hangs, restarts and failovers on every kind of input. `DETNEWTON_TEST_SEEDS=N` runs N seeds."""

import itertools
import os
import random

import pytest

from detnewton.formats.splits import SplitSize
from tests.training.bad_files import add_missing_cells, create_workers, generate_files
from tests.training.datasets import assert_optimal
from tests.training.random_faults import RandomFaultsWithHangs
from tests.training.records import check_record
from tests.training.simulation import Faults, Simulation, WorkerSpec

WORKLOADS = list(itertools.product([False, True], [False, True], ["fingerprints", "sizes"]))
"""Whether the model is encoded, whether files are packed, and what the manifest has. With sizes, there is no root."""


def create_holders(files, generator):
    """Return four workers with disks of their own, on one or two of which each file is."""
    paths, copy_count = list(files), generator.choice([1, 2])
    groups = [paths[len(paths) * index // 4 : len(paths) * (index + 1) // 4] for index in range(4)]
    return [
        WorkerSpec(f"worker-{index}", paths=frozenset().union(*(groups[index - copy] for copy in range(copy_count))))
        for index in range(4)
    ]


@pytest.mark.parametrize("seed", range(int(os.environ.get("DETNEWTON_TEST_SEEDS", len(WORKLOADS)))))
def test_retrain_ends_after_random_faults_and_the_next_hour_is_complete(seed):
    simulation, generator = Simulation(), random.Random(seed)
    is_encoded, is_packed, manifest = WORKLOADS[seed % len(WORKLOADS)]
    for hour, faults in enumerate([RandomFaultsWithHangs(1000 + seed), Faults()]):
        files = generate_files(*((400, 2_000_000) if is_packed else (36, 200_000_000)), seed=2 * seed + hour)
        options = {"gate": False, "timeout": 900}
        if is_encoded:
            add_missing_cells(files, generator.choice(list(files)))
            options["missing"] = "indicator"
        if manifest == "sizes":
            sizes = {path: SplitSize(len(rows.labels), len(rows.labels)) for path, rows in files.items()}
            options |= {"is_listed": False, "sizes": sizes}
        if hour == 0:
            has_disks = manifest == "sizes" or generator.random() < 0.5
            workers = create_holders(files, generator) if has_disks else create_workers(4)
        result = simulation.run_retrain(files, workers=workers, faults=faults, **options)
        assert result.outcome is not None, result.progress.reason
        assert_optimal(result, files)
        for commit in result.commits:
            check_record(simulation, commit, files)
    assert (result.model.coverage, "x0=missing" in result.model.feature_names) == (1, is_encoded)
