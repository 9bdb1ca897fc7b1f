"""A fault schedule that interrupts a retrain at the end of each turn."""

from detnewton.training.retrain.silence import SilenceHistory
from tests.training.datasets import generate_hour
from tests.training.simulation import Faults

TURN_SECONDS = 18
HOUR = generate_hour(0, shard_count=20, rows_per_shard=500, feature_count=4)
SILENT_SHARD = next(iter(HOUR))


class AlternatingTurns(Faults):
    def __init__(self, simulation, recovery_time):
        self._simulation, self._recovery_time = simulation, recovery_time
        self._history, self._turn_end_time = SilenceHistory(), TURN_SECONDS

    def is_reachable(self, worker, now):
        return worker != SILENT_SHARD or now >= self._recovery_time

    def should_fail_over(self, now):
        self._history.resume_times(members := self._simulation._machine.members)
        if now < self._turn_end_time:
            return False
        self._history.save_times(members)
        self._turn_end_time += TURN_SECONDS
        return True
