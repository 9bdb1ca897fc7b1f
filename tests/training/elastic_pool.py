"""A simulated pool whose workers join, leave or disconnect during a retrain."""

import math

from detnewton.training.retrain.instructions import Allocate
from tests.training.simulated_worker import FULL_SHARE_BYTES, READ_SECONDS
from tests.training.simulation import Faults, Simulation
from tests.training.sized_files import assert_complete, create_files, create_workers

WORKER_COUNT, SHARE_BYTES, BYTES_PER_SECOND = 10, 2e9, 1e8
FILES = create_files([SHARE_BYTES / 4] * 4 * WORKER_COUNT)
WORKERS = create_workers(FILES, WORKER_COUNT)
NAMES = [worker.name for worker in WORKERS]


class PoolEvents(Faults):
    """`names` start at `start`, get SIGTERM at `notice`, exit at `end`, and have no connection during `outage`."""

    def __init__(self, names=(), start=0, notice=math.inf, end=math.inf, outage=(0, 0), speed=1):
        self.allocations = []
        self._names, self._start, self._notice, self._end = set(names), start, notice, end
        self._outage, self._speed = outage, speed

    def get_slowness(self, worker, now):
        return FULL_SHARE_BYTES / READ_SECONDS / BYTES_PER_SECOND / (self._speed if worker in self._names else 1), 0.1

    def is_alive(self, worker, now):
        return worker not in self._names or self._start <= now < self._end

    def is_connected(self, worker, now):
        return worker not in self._names or not self._outage[0] <= now < self._outage[1]

    def is_leaving(self, worker, now):
        return worker in self._names and now >= self._notice

    def observe_instruction(self, instruction, now):
        self.allocations += instruction.allocations if isinstance(instruction, Allocate) else []


def run_pool_retrain(events, workers=WORKERS):
    simulation = Simulation(should_verify=False, has_slow_new_pages=False)
    assert_complete(result := simulation.run_retrain(FILES, workers=workers, faults=events), FILES)
    assert not any(summary.reopen_count for summary in result.summaries)
    return result
