"""Straggler schedules for the simulation: 3 s rounds and 60 s delays."""

import random
from dataclasses import replace

import numpy as np

from tests.protocol.simulation import ROUND_SECONDS, Network

DELAY_SECONDS = 60.0


class RandomStragglers(Network):
    """A different random `share` of the workers is delayed in each round."""

    def __init__(self, workers, share, seed):
        self._workers, self._count, self._seed = sorted(workers), max(1, round(share * len(workers))), seed

    def get_delays(self, worker, round_number):
        delayed = random.Random(f"{self._seed}-{round_number}").sample(self._workers, self._count)
        return [DELAY_SECONDS if worker in delayed else ROUND_SECONDS]


class SlowWorkers(Network):
    def __init__(self, workers, delay_seconds=DELAY_SECONDS):
        self._workers, self._delay_seconds = set(workers), delay_seconds

    def get_delays(self, worker, round_number):
        return [self._delay_seconds if worker in self._workers else ROUND_SECONDS]


class DeadWorkers(Network):
    def __init__(self, workers, start=0.0, end=float("inf")):
        self._workers, self._start, self._end = set(workers), start, end

    def is_alive(self, worker, now):
        return worker not in self._workers or not self._start <= now < self._end


def make_unusual(shards, names):
    """Return a copy in which the first feature causes many more clicks in the named shards."""
    changed, generator = dict(shards), np.random.default_rng(0)
    for name in names:
        rows = shards[name]
        is_high = rows.features[:, 0] > np.quantile(rows.features[:, 0], 0.7)
        changed[name] = replace(rows, labels=rows.labels | (is_high & (generator.random(len(is_high)) < 0.3)))
    return changed
