"""A worker that waits for the request rate of a store, which all workers share."""

from dataclasses import replace

import pytest

from tests.training.faults import SlowMachines
from tests.training.simulation import Simulation
from tests.training.sized_files import assert_complete, create_files, create_workers


@pytest.mark.parametrize("is_throttled", [False, True])
def test_splits_of_a_slow_worker_are_read_again_unless_it_is_throttled(is_throttled):
    files = create_files([10**8] * 16)
    slow, *others = create_workers(files, 4)
    workers = [replace(slow, is_throttled=is_throttled), *others]
    result = Simulation().run_retrain(files, workers=workers, faults=SlowMachines([slow.name], disk=8))
    assert_complete(result, files)
    assert bool(result.summaries[0].moves) != is_throttled
