"""Fault schedules for the simulation."""

import math
import random
from dataclasses import replace

import numpy as np

from detnewton.training.retrain.instructions import Broadcast
from tests.training.simulation import Faults

DELAY_SECONDS = 60.0


class RandomStragglers(Faults):
    """A different random `share` of the workers has its reply delayed in each round."""

    def __init__(self, workers, share, seed):
        self._workers, self._count, self._seed = sorted(workers), max(1, round(share * len(workers))), seed

    def get_delays(self, worker, round_number):
        delayed = random.Random(f"{self._seed}-{round_number}").sample(self._workers, self._count)
        return [DELAY_SECONDS * (worker in delayed)]


class LateReplies(Faults):
    def __init__(self, workers, delay_seconds=DELAY_SECONDS):
        self._workers, self._delay_seconds = set(workers), delay_seconds

    def get_delays(self, worker, round_number):
        return [self._delay_seconds if worker in self._workers else 0.0]


class SlowMachines(Faults):
    def __init__(self, workers, disk=1.0, cpu=1.0):
        self._workers, self._slowness = set(workers), (disk, cpu)

    def get_slowness(self, worker, now):
        return self._slowness if worker in self._workers else (1.0, 1.0)


class UnevenMachines(Faults):
    """Sound machines: each has its own speed, which also changes every 0.5 s."""

    def __init__(self, seed):
        self._seed = seed

    def get_slowness(self, worker, now):
        keys = f"{self._seed}-{worker}", f"{self._seed}-{worker}-{int(2 * now)}"
        slowness = math.prod(random.Random(key).uniform(0.5, 1.5) for key in keys)
        return slowness, slowness


class _Outage(Faults):
    """It lasts from `start` to `end`. With `round_number`, `start` counts from that round's request."""

    def __init__(self, workers, start=0.0, end=math.inf, round_number=None):
        self._workers, self._end, self._round_number = set(workers), end, round_number
        self._offset, self._start = start, start if round_number is None else math.inf

    def observe_instruction(self, instruction, now):
        if isinstance(instruction, Broadcast) and instruction.request.tag.round_number == self._round_number:
            self._start = min(self._start, now + self._offset)

    def _is_spared(self, worker, now):
        return worker not in self._workers or not self._start <= now < self._end


class DeadWorkers(_Outage):
    is_alive = _Outage._is_spared


class UnreachableWorkers(_Outage):
    is_reachable = _Outage._is_spared


class LoadFailures(Faults):
    """`paths` fail to load on `workers`, or on every worker, until `end`."""

    def __init__(self, paths, failure, workers=None, end=math.inf):
        self._paths, self._failure, self._workers, self._end = set(paths), failure, workers, end

    def get_load_failure(self, worker, path, now):
        is_failing = path in self._paths and now < self._end and (self._workers is None or worker in self._workers)
        return self._failure if is_failing else None


class HungReads(Faults):
    """Reads of `paths` make no progress on any worker."""

    def __init__(self, paths):
        self._paths = set(paths)

    def is_hung(self, worker, path, now):
        return path in self._paths


def make_unusual(shards, names):
    """Return a copy in which the first feature causes many more clicks in the named shards."""
    changed, generator = dict(shards), np.random.default_rng(0)
    for name in names:
        rows = shards[name]
        is_high = rows.features[:, 0] > np.quantile(rows.features[:, 0], 0.7)
        changed[name] = replace(rows, labels=rows.labels | (is_high & (generator.random(len(is_high)) < 0.3)))
    return changed
