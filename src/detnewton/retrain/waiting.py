"""When to stop waiting for absent shards, and which to declare missing. Coverage (P3) overrides every timeout."""

import math

import numpy as np

from detnewton.formats.settings import TimingSettings
from detnewton.retrain.optimizer.checkpoint import Checkpoint
from detnewton.retrain.roster import Roster

_ROUND_EXTENSION = 0.5
_LOADING_EXTENSION = 1.0
"""Time allowed to absent shards after the minimum coverage, as a multiple of the time taken to reach it."""


class WaitPolicy:
    """Times one phase after another: the loading, then each round."""

    def __init__(self, roster: Roster, timing: TimingSettings, minimum_coverage: float, now: float, age: float) -> None:
        self._roster = roster
        self._timing = timing
        self._minimum_coverage = minimum_coverage
        self._deadline = now - age + timing.deadline_seconds
        self._last_shortage_time = now
        self._readmitted = roster.build_mask([])
        self._disconnect_grace = timing.disconnect_grace_seconds
        self.start_phase(now, self._readmitted.copy(), is_loading=True)

    def start_phase(
        self, now: float, excluded: np.ndarray, *, is_loading: bool = False, is_awaited: bool = False
    ) -> None:
        self.start_time = now
        self.quorum_time: float | None = None
        self.excluded = excluded
        self._extension = _LOADING_EXTENSION if is_loading else _ROUND_EXTENSION
        self._is_awaited = np.full(len(excluded), is_awaited)

    def stop_awaiting(self, shard: str) -> None:
        """The shard's answer was invalid, and another is unlikely, so it gets only the ordinary grace period."""
        self._is_awaited[self._roster.indices[shard]] = False

    def has_coverage(self, mask: np.ndarray) -> bool:
        return self._roster.compute_coverage(mask) >= self._minimum_coverage

    def has_shortage(self) -> bool:
        """Return whether the shards that have a usable worker cannot reach the minimum coverage."""
        return not self.has_coverage(self._roster.is_available & ~self.excluded)

    def is_phase_complete(self, reported: np.ndarray, now: float) -> bool:
        if not self.has_coverage(reported):
            self.quorum_time = None
            if self.has_shortage():
                self._last_shortage_time = now
            return False
        if self.quorum_time is None:
            self.quorum_time = now
        roster = self._roster
        absent = ~(reported | self.excluded | roster.is_invalid)
        if (absent & ~roster.is_available & ~self._find_dead(now)).any():
            # A worker that keeps reconnecting must not hold the phase open.
            return now >= self.quorum_time + 2 * self._disconnect_grace
        slow = absent & roster.is_available
        return not slow.any() or now >= self.quorum_time + self._compute_grace(reported, slow, self.quorum_time)

    def choose_excluded(self, checkpoint: Checkpoint, now: float) -> np.ndarray:
        """Return the shards to declare missing from the next round on. One that returns is readmitted once."""
        roster = self._roster
        excluded = roster.build_mask(checkpoint.excluded_shards)
        abandoned = roster.build_mask(checkpoint.stragglers.abandoned_shards)
        returned = excluded & self._find_ready() & ~abandoned & ~self._readmitted
        self._readmitted |= returned
        if returned.any() and 2 * self._disconnect_grace <= self._timing.straggler_timeout_seconds:
            # The grace period was too short, and each change of the excluded set restarts the convergence check.
            self._disconnect_grace *= 2
        chosen: np.ndarray = (excluded & ~returned) | abandoned | roster.is_invalid | self._find_dead(now)
        if not self.has_coverage(roster.is_available & ~chosen):
            chosen = (excluded & ~self._find_ready()) | roster.is_invalid
        return chosen

    def find_needed(self, now: float) -> np.ndarray:
        """Return the excluded shards that are ready again, if the open round cannot reach its coverage without them."""
        is_overdue = now > self.start_time + self._timing.straggler_timeout_seconds
        is_stalled = self.quorum_time is None and (is_overdue or self.has_shortage())
        needed: np.ndarray = self.excluded & self._find_ready() & is_stalled
        return needed

    def _find_ready(self) -> np.ndarray:
        ready: np.ndarray = self._roster.is_available & self._roster.is_announced
        return ready

    def _find_dead(self, now: float) -> np.ndarray:
        """Workers often return together, so the grace period starts again when a shortage ends."""
        since = np.maximum(self._roster.unavailable_since, self._last_shortage_time)
        dead: np.ndarray = now >= since + self._disconnect_grace
        return dead

    def _compute_grace(self, reported: np.ndarray, slow: np.ndarray, quorum_time: float) -> float:
        timing, row_counts = self._timing, self._roster.row_counts
        # A shard larger than every reporter is expected to take longer in proportion.
        size_ratio = max(1.0, row_counts[slow].max() / row_counts[reported].max(initial=1))
        elapsed = quorum_time - max(self.start_time, self._last_shortage_time)
        grace = math.inf if self._is_awaited[slow].any() else elapsed * ((1 + self._extension) * size_ratio - 1)
        limit = min(timing.straggler_timeout_seconds, self._deadline - quorum_time)
        return float(max(timing.straggler_grace_seconds, min(grace, limit)))
