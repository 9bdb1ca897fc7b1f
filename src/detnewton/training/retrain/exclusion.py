"""Which splits the objective omits. Only this retrain's evidence excludes one, and coverage (P3) overrides it."""

import math
from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.formats.settings import TimingSettings
from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.retrain.conventions import ConventionCheck
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.retrain.incomplete_snapshots import IncompleteSnapshotTimer
from detnewton.training.scheduler.scheduler import Scheduler

_LISTED_ERROR_COUNT = 5
_MAX_EXPLAINED_COUNT = 100
"""The causes are stored with the retrain in the replicated store, whose values must stay small."""
_MINOR_SHARE = 0.02
"""More of a site's data than this may be unusual, and is awaited for longer."""
_RESUMED_SILENCE_SECONDS = 10.0
"""After a yield, a split must be silent again for this long before its earlier silence counts. A turn is longer."""
_RESTART_LOOP_COUNT = 3
"""A split that has lost its readers this often, without an answer, counts as silent since the first time."""
_WHOLE_SNAPSHOT = "/"
"""In `SilenceTimes`, the name for a time of `IncompleteSnapshotTimer`. No path or shard has it."""

SilenceTimes = Mapping[tuple[str, str], float]
"""By snapshot, and by path or shard name: the monotonic time since which the readers have been silent."""


class InvalidDataError(InputError):
    """Invalid splits end the retrain."""

    def __init__(self, message: str, shard_errors: dict[str, str], damaged_snapshots: dict[str, str]) -> None:
        super().__init__(message)
        self.outcome = Outcome(
            state=RetrainState.FAILED,
            reason=message,
            is_input_error=True,
            shard_errors=shard_errors,
            damaged_snapshots=damaged_snapshots,
        )


class ExclusionPolicy:
    """A file is excluded whole, and so is a shard that has workers of its own."""

    def __init__(self, scheduler: Scheduler, timing: TimingSettings) -> None:
        self.split_errors: dict[int, str] = {}
        """Splits that are invalid whoever reads them."""
        self.conventions = ConventionCheck(scheduler.table)
        self.invalid_splits: dict[int, str] = {}
        self.lost_splits: set[int] = set()
        self.shortage_time = math.inf
        """Since then, the splits that have a usable worker cannot reach the minimum coverage."""
        self._scheduler = scheduler
        self._readers = scheduler.readers
        self._table = scheduler.table
        self._timing = timing
        self._disconnect_grace = timing.disconnect_grace_seconds
        self._overdue_splits: set[int] = set()
        self._readmitted_splits: set[int] = set()
        self._unavailable_since, self._silent_since = np.full((2, len(self._table)), math.inf)
        self._earlier_silent_since = np.full(len(self._table), math.inf)
        self._loss_counts, self._first_loss_times = np.zeros(len(self._table), int), np.zeros(len(self._table))
        """By split, since its last answer: the times that it has become unavailable, and when it first did."""
        self._snapshot_timer = IncompleteSnapshotTimer(
            scheduler, timing.straggler_timeout_seconds, _RESUMED_SILENCE_SECONDS
        )

    def resume_silence(self, earlier_silence: SilenceTimes) -> None:
        for index in range(len(self._table)) if earlier_silence else ():
            times = (earlier_silence.get(key, math.inf) for key in self._list_silence_keys(index))
            self._earlier_silent_since[index] = max(times, default=math.inf)
        self._snapshot_timer.earlier_times = {
            snapshot: time for (snapshot, name), time in earlier_silence.items() if name == _WHOLE_SNAPSHOT
        }

    def get_silence_times(self) -> SilenceTimes:
        """Return the `earlier_silence` for the retrain's next turn, so that a yield does not reset the timeout."""
        times = np.minimum(self._silent_since, self._earlier_silent_since)
        indices = np.flatnonzero(times < math.inf).tolist()
        split_times = {key: float(times[index]) for index in indices for key in self._list_silence_keys(index)}
        return split_times | {(name, _WHOLE_SNAPSHOT): time for name, time in self._snapshot_timer.get_times().items()}

    def _list_silence_keys(self, index: int) -> list[tuple[str, str]]:
        """Unlike the splits, they do not depend on the plan."""
        table, split = self._table, self._table.records[index].split
        names = [file.path for file in split.files] if split else table.shards[table.shard_indices[index]].names
        return [(table.snapshots[table.get_age(index)], name) for name in names]

    def find_included(self) -> np.ndarray:
        return ~self._expand_mask(self._table.build_mask(self.lost_splits | self.invalid_splits.keys()))

    def update_invalid_splits(self) -> None:
        errors = {i: error.message for i, error in self._table.find_shard_errors().items() if error.is_input_error}
        errors |= self.conventions.find_errors()
        self.invalid_splits = errors | self._readers.find_invalid_splits() | self.split_errors

    def check_invalid_splits(self, coverage: Coverage, is_unmeasured: np.ndarray) -> None:
        """Raise `InvalidDataError`, unless a measurement may still show that the invalid splits are few enough."""
        table, is_invalid = self._table, self._expand_mask(self._table.build_mask(self.invalid_splits))
        damaged = {table.snapshots[age]: cause for i, cause in self.invalid_splits.items() if (age := table.get_age(i))}
        may_continue = table.settings.minimum_coverage < 1 and not (damaged or is_invalid.all())
        is_unbounded = (coverage.find_unbounded_shards() & table.find_shards(is_invalid)).any()
        if may_continue and coverage.compute_attainable_share(is_invalid) >= table.settings.minimum_coverage:
            return
        if may_continue and is_unbounded and (is_invalid & is_unmeasured).any():
            return
        errors = self.explain_splits(is_invalid)
        message = "; ".join(list(dict.fromkeys(errors.values()))[:_LISTED_ERROR_COUNT])
        if may_continue and is_unbounded:
            message += "; its size is unknown, so the coverage without it is too (see snapshots.max_shard_rows)"
        raise InvalidDataError(message, errors, damaged)

    def exclude_unavailable(self, statuses: np.ndarray, coverage: Coverage, now: float) -> None:
        is_unavailable = statuses == SplitStatus.UNAVAILABLE
        is_lost, had_shortage = is_unavailable | ~self.find_included(), self.shortage_time < math.inf
        self._count_losses(statuses, now)
        if not is_lost.any():
            self._unavailable_since[:] = self.shortage_time = math.inf
            self._snapshot_timer.reset_times(is_round_complete=bool((statuses == SplitStatus.COVERED).all()))
            return
        has_shortage = not self._is_dispensable(is_lost, coverage)
        if had_shortage and not has_shortage:
            self._unavailable_since[:] = math.inf  # Workers often return together, so the others get a new grace.
        self._unavailable_since = np.where(is_unavailable, np.minimum(self._unavailable_since, now), math.inf)
        loss_time = self._unavailable_since[is_unavailable].max() if is_unavailable.any() else now
        self.shortage_time = min(self.shortage_time, loss_time) if has_shortage else math.inf
        evidence_times = np.full(len(statuses), now)
        for index, failures in self._readers.failures.items():
            if any(self._readers.iterate_readers(index)):  # It is tried again, so only a further failure is evidence.
                evidence_times[index] = failures.last_time
        is_due = evidence_times >= self._unavailable_since + self._disconnect_grace
        if not has_shortage:
            self._snapshot_timer.reset_times(is_round_complete=bool((statuses == SplitStatus.COVERED).all()))
            self.lost_splits.update(np.flatnonzero(is_due).tolist())
            return
        self.lost_splits, self._loss_counts[:] = set(), 0
        is_due[self._readers.list_awaited_splits()] = False
        newest, *older = np.split(is_due, self._table.offsets[1:-1])
        causes = self._snapshot_timer.find_expired_snapshots(self._expand_mask(is_lost), coverage, now) if older else {}
        has_newest = not is_unavailable[: len(newest)].any()
        for age, flags in enumerate(older, 1):
            if flags.all():
                causes[self._table.snapshots[age]] = "no worker has any of its files"
            elif has_newest and flags.any() and (site := self._find_closed_site(age, flags)):
                cause = f"no worker has its files of site {site!r}, which has none in the newest snapshot"
                causes[self._table.snapshots[age]] = cause
        if causes and not newest.all():
            name, cause = next(iter(causes.items()))
            raise InvalidDataError(f"snapshot {name!r}: {cause}", {}, causes)

    def _count_losses(self, statuses: np.ndarray, now: float) -> None:
        is_new_loss = (statuses == SplitStatus.UNAVAILABLE) & (self._unavailable_since == math.inf)
        is_new_loss[list(self._readers.failures)] = False
        self._first_loss_times[is_new_loss & (self._loss_counts == 0)] = now
        self._loss_counts[is_new_loss] += 1
        self._loss_counts[statuses == SplitStatus.COVERED] = 0

    def _find_closed_site(self, age: int, is_due: np.ndarray) -> str | None:
        """Return a site that the newest snapshot lacks, and whose splits of snapshot `age` are all in `is_due`.

        If the paths state no site, a split has the one that loaded it, and a site with a connected worker is open.
        """
        newest, older = self._table.tables[0], self._table.tables[age]
        open_sites, site_splits = set(newest.site_splits), older.site_splits
        if not any(open_sites):
            open_sites = {worker.site for worker in self._scheduler.workers.values() if worker.is_connected}
            open_sites.update(record.site for record in newest.records)
            site_splits = defaultdict(list)
            for index, record in enumerate(older.records):
                site_splits[record.site].append(index)
        closed_sites = sorted(site_splits.keys() - open_sites - {""})
        return next((site for site in closed_sites if is_due[site_splits[site]].all()), None)

    def exclude_silent(self, statuses: np.ndarray, coverage: Coverage, now: float) -> None:
        clock, is_silent = self._scheduler.clock, statuses == SplitStatus.SILENT
        self._earlier_silent_since[statuses == SplitStatus.COVERED] = math.inf
        is_looping = (statuses == SplitStatus.UNAVAILABLE) & (self._loss_counts >= _RESTART_LOOP_COUNT)
        is_silent |= is_looping
        if not is_silent.any():
            self._silent_since[:] = math.inf
            return
        since = np.minimum(self._silent_since, max(now - clock.timeout, clock.start_time))
        since[is_looping] = np.minimum(since, self._first_loss_times)[is_looping]
        self._silent_since = np.where(is_silent, since, math.inf)
        is_due = now >= self._silent_since + self._timing.straggler_timeout_seconds
        is_silent_again = now >= self._silent_since + _RESUMED_SILENCE_SECONDS
        is_due |= is_silent_again & (now >= self._earlier_silent_since + self._timing.straggler_timeout_seconds)
        if (is_minor_due := now >= self._silent_since + self._timing.minor_timeout_seconds).any():
            # Speculative tasks that verify a large file report no progress either, so a hang gets the full timeout.
            hung_splits = self._scheduler.find_hung_splits() | self._readers.find_stalled_copy_splits()
            is_minor_due &= ~self._table.build_mask(hung_splits)
            is_due |= is_minor_due & self._find_minor_splits(is_silent | ~self.find_included(), coverage)
        self.exclude_overdue(is_due, coverage)

    def exclude_overdue(self, is_overdue: np.ndarray, coverage: Coverage) -> None:
        if is_overdue.any() and self._is_dispensable(is_overdue | ~self.find_included(), coverage):
            self._overdue_splits.update(indices := np.flatnonzero(is_overdue).tolist())
            self.lost_splits.update(indices)

    def readmit_splits(self, is_needed: bool) -> None:
        """Include the lost splits that have a sound reader again: once each, or whenever the coverage `is_needed`."""
        ineligible = set() if is_needed else self._readmitted_splits | self._scheduler.find_hung_splits()
        candidates = self.lost_splits - ineligible
        returned = {
            index
            for index in candidates - self._table.find_shard_errors().keys()
            if (is_needed or not self._readers.is_suspected(index))
            and any(w.is_responsive and (is_needed or not w.is_slow) for w in self._readers.iterate_readers(index))
        }
        self.lost_splits -= returned
        self._readmitted_splits |= returned
        if returned and 2 * self._disconnect_grace <= self._timing.straggler_timeout_seconds:
            # The grace period was too short, and each change of the included splits may restart the optimizer.
            self._disconnect_grace *= 2

    def compute_max_wait(self) -> float:
        """Return how long a round with the minimum coverage stays open for workers that keep reconnecting."""
        return 2 * self._disconnect_grace

    def explain_splits(self, mask: np.ndarray, only_errors: bool = False) -> dict[str, str]:
        """Return a cause for each name that `SplitTable.group_by_name` gives to `mask`, up to a limit."""
        causes = {}
        for name, indices in list(self._table.group_by_name(mask, _MAX_EXPLAINED_COUNT).items())[:_MAX_EXPLAINED_COUNT]:
            default = "no connected worker could read it"
            if not self._overdue_splits.isdisjoint(indices):
                default = "its readers were silent beyond the timeout, or could not meet the deadline"
            if (error := next(filter(None, map(self._find_error, indices)), "")) or not only_errors:
                causes[name] = error or f"shard {name!r}: {default}"
        return causes

    def _find_error(self, index: int) -> str | None:
        table = self._table
        shard_error = table.tables[table.get_age(index)].shard_errors.get(table.records[index].shard_index)
        return self.invalid_splits.get(index) or (
            shard_error.message if shard_error else self._readers.find_error(index)
        )

    def _is_dispensable(self, is_lost: np.ndarray, coverage: Coverage) -> bool:
        minimum = self._table.settings.minimum_coverage
        return minimum < 1 and coverage.compute_attainable_share(self._expand_mask(is_lost)) >= minimum

    def _find_minor_splits(self, is_lost: np.ndarray, coverage: Coverage) -> np.ndarray:
        """Return those of `is_lost` that are, in all, a minor share of their snapshot in each possible site."""
        table, is_minor = self._table, is_lost.copy()
        unlisted = [worker for worker in self._scheduler.workers.values() if worker.inventory is None]
        groups = defaultdict(list)
        for index in np.flatnonzero(is_lost).tolist():
            readers = [worker for volume in self._readers.get_volumes(index) for worker in volume.workers]
            for site in {worker.site for worker in readers or unlisted}:
                groups[table.get_age(index), site].append(index)
        sites, ages = np.array([record.site for record in table.records], object), table.split_ages
        for (age, site), indices in groups.items():
            others = np.nansum(table.selected_sizes[:, (sites == site) & (ages == age) & ~is_lost], axis=1)
            is_minor[indices] &= all(coverage.bound_size(table.build_mask(indices)) * (1 / _MINOR_SHARE - 1) <= others)
        return is_minor

    def _expand_mask(self, mask: np.ndarray) -> np.ndarray:
        table, expanded, is_whole = self._table, mask.copy(), np.zeros(len(self._table.shards), bool)
        for index in np.flatnonzero(mask & ~table.is_placeholder).tolist():
            split = table.get_split(index)
            if split.part_count > 1:
                expanded[index - split.part : index - split.part + split.part_count] = True
            if any(volume.workers[0].shard for volume in self._readers.get_volumes(index) if not volume.is_shared):
                is_whole[table.shard_indices[index]] = True
        return np.asarray(expanded | is_whole[table.shard_indices] if is_whole.any() else expanded)
