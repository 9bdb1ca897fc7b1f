"""A simulated pool's second retrain, which starts from the first one's model."""

import copy
from functools import cache

from tests.training.datasets import assert_optimal, create_pool, generate_large_hour
from tests.training.simulation import Simulation

HOURS = [generate_large_hour(hour) for hour in range(2)]
PATHS = list(HOURS[0])
NAMES = [worker.name for worker in create_pool(HOURS[0])]
VICTIM = NAMES[3]


@cache
def run_first_hour():
    simulation = Simulation(should_verify=False)
    simulation.run_retrain(HOURS[0], workers=create_pool(HOURS[0]))
    return simulation


def run_warm(faults=None, reader_count=None, files=HOURS[1], has_slow_new_pages=False, **options):
    simulation, first = Simulation(has_slow_new_pages=has_slow_new_pages), run_first_hour()
    simulation.blobs, simulation.published = copy.copy(first.blobs), first.published
    options.setdefault("workers", create_pool(files, reader_count))
    return simulation.run_retrain(files, faults=faults, **options)


@cache
def run_undisturbed(reader_count=None, has_slow_new_pages=False):
    return run_warm(reader_count=reader_count, has_slow_new_pages=has_slow_new_pages)


def assert_complete(result, files=HOURS[1]):
    assert_optimal(result, files)
    assert (result.model.coverage, result.model.missing_shards) == (1.0, [])
