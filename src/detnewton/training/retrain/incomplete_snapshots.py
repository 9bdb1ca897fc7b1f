"""Ends a window's wait for older snapshots that lack too much of their data, while its newest snapshot has enough."""

import math

import numpy as np

from detnewton.training.retrain.coverage import Coverage
from detnewton.training.scheduler.scheduler import Scheduler


class IncompleteSnapshotTimer:
    """An older snapshot is incomplete while it cannot reach the minimum coverage on its own, and the newest one can.

    A window that is below the minimum has a snapshot that is. Times are monotonic, and by snapshot.
    """

    def __init__(self, scheduler: Scheduler, timeout_seconds: float, minimum_seconds: float) -> None:
        self.earlier_times: dict[str, float] = {}
        """The `get_times` of the retrain's previous turn. Each counts after another `minimum_seconds`."""
        self._table = scheduler.table
        self._readers = scheduler.readers
        self._timeout_seconds = timeout_seconds
        self._minimum_seconds = min(minimum_seconds, timeout_seconds)
        self._times: dict[str, float] = {}

    def get_times(self) -> dict[str, float]:
        """Return since when each snapshot has been incomplete, in this turn and the earlier ones."""
        return {name: min(time, self.earlier_times.get(name, math.inf)) for name, time in self._times.items()}

    def reset_times(self, is_round_complete: bool) -> None:
        """Call it while the window can reach the minimum coverage."""
        self._times = {}
        if is_round_complete:
            self.earlier_times = {}

    def find_expired_snapshots(self, is_lost: np.ndarray, coverage: Coverage, now: float) -> dict[str, str]:
        """Call it while the window cannot. Once one snapshot's timeout has expired, return the cause for each.

        That includes those that have been incomplete for `minimum_seconds`, so that one restart skips all of them.
        """
        self._times = {name: self._times.get(name, now) for name in self._find_incomplete_snapshots(is_lost, coverage)}
        times = {
            name: time for name, time in self.get_times().items() if now >= self._times[name] + self._minimum_seconds
        }
        if now < min(times.values(), default=math.inf) + self._timeout_seconds:
            return {}
        # A split that has been reported in this round is not in `is_lost`, even if its worker has left since.
        is_readerless = self._table.build_mask(
            index for index in range(self._table.offsets[1]) if not any(self._readers.iterate_readers(index))
        )
        causes = self._find_incomplete_snapshots(is_lost | is_readerless, coverage)
        self._times = {name: time for name, time in self._times.items() if name in causes}
        return {name: cause for name, cause in causes.items() if name in times}

    def _find_incomplete_snapshots(self, is_lost: np.ndarray, coverage: Coverage) -> dict[str, str]:
        table, minimum = self._table, self._table.settings.minimum_coverage
        if is_lost[is_newest := table.split_ages == 0].any():
            # One absent worker may explain both losses, but not a shard that the leader's listing of the root lacks.
            is_listed = np.array([bool(item.site_splits) for item in table.tables])[table.split_ages]
            is_lost = is_lost & (is_newest | (table.is_placeholder & is_listed))
        shares = coverage.compute_snapshot_shares(is_lost)
        if shares[0] < minimum:
            return {}
        causes = {}
        for age in np.flatnonzero(shares < minimum).tolist():
            first_index = table.offsets[age] + int(is_lost[table.offsets[age] : table.offsets[age + 1]].argmax())
            name = table.shards[table.shard_indices[first_index]].shard
            causes[table.snapshots[age]] = (
                f"its coverage has stayed below {minimum:.0%}, "
                f"because no worker can read some of its shards (first: {name!r})"
            )
        return causes
