"""Carries the evidence of silent readers from one turn of a retrain to the next, each of which has its own machine."""

import weakref

from detnewton.training.retrain.exclusion import ExclusionPolicy, SilenceTimes
from detnewton.training.retrain.members import Members


class SilenceHistory:
    """Call its methods in the machine's thread."""

    def __init__(self) -> None:
        self.times: SilenceTimes = {}
        self.memory_wait_seconds: dict[int, float] = {}
        """See `Members.memory_wait_seconds`."""
        self._resumed_policies: weakref.WeakSet[ExclusionPolicy] = weakref.WeakSet()

    def resume_times(self, members: Members) -> None:
        """Call it periodically, because each new plan has a new policy."""
        members.memory_wait_seconds = self.memory_wait_seconds or members.memory_wait_seconds
        if members.supervisor and (policy := members.supervisor.exclusion) not in self._resumed_policies:
            self._resumed_policies.add(policy)
            policy.resume_silence(self.times)

    def save_times(self, members: Members) -> None:
        """Call it when the retrain has yielded."""
        if members.supervisor:
            self.resume_times(members)
            self.times = members.supervisor.exclusion.get_silence_times()
            self.memory_wait_seconds = members.memory_wait_seconds
