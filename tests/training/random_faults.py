"""Seeded random fault schedules for the simulation."""

import random

from detnewton.training.scheduler.messages import SplitFailure
from tests.training.simulation import Faults

FAULT_SECONDS = 60


class RandomFaults(Faults):
    """Faults stop after FAULT_SECONDS, so that the retrain can finish."""

    def __init__(self, seed):
        self._seed, self._generator, self._now = seed, random.Random(seed), 0.0
        choices = dict.fromkeys(("delay", "death", "partition", "slowness", "load"), (0, 0.03, 0.2))
        self._rates = {kind: self._generator.choice(rates) for kind, rates in choices.items()}
        self._failover_rate = self._generator.choice([0, 0.002])

    def _has_fault(self, kind, subject, now):
        if now > FAULT_SECONDS or not self._rates[kind]:
            return False
        return random.Random(f"{self._seed} {kind} {subject} {now // 3}").random() < self._rates[kind]

    def get_delays(self, worker, round_number):
        is_late = self._now < FAULT_SECONDS and self._generator.random() < self._rates["delay"]
        return [self._generator.uniform(0, 20 if is_late else 0.3) for _ in range(self._generator.choice([1, 1, 2, 3]))]

    def is_alive(self, worker, now):
        self._now = now
        return not self._has_fault("death", worker, now)

    def is_reachable(self, worker, now):
        return not self._has_fault("partition", worker, now)

    def get_slowness(self, worker, now):
        return (6.0, 20.0) if self._has_fault("slowness", worker, 0) else (1.0, 1.0)

    def get_load_failure(self, worker, path, now):
        is_failing = self._has_fault("load", (worker, path), now)
        return SplitFailure(message="storage is unavailable", is_input_error=False) if is_failing else None

    def should_fail_over(self, now):
        return now < FAULT_SECONDS and self._generator.random() < self._failover_rate


class RandomFaultsWithHangs(RandomFaults):
    """Reads also hang, and workers restart within a round. Slowness ends with the other faults."""

    def get_slowness(self, worker, now):
        return super().get_slowness(worker, now) if now < FAULT_SECONDS else (1.0, 1.0)

    def is_hung(self, worker, path, now):
        return now < 40 and random.Random(f"{self._seed} {path} {now // 20}").random() < 0.01

    def is_alive(self, worker, now):
        is_restarting = now < 20 and random.Random(f"{self._seed} {worker} {now // 0.1}").random() < 0.01
        return super().is_alive(worker, now) and not is_restarting
