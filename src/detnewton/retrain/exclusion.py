"""Which splits the objective omits. Only this retrain's evidence excludes one, and coverage (P3) overrides it."""

import math

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.settings import TimingSettings
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.liveness import SplitStatus
from detnewton.retrain.measuring import MeasurementQueue
from detnewton.retrain.readers import Readers

_LISTED_ERROR_COUNT = 5
_MAX_EXPLAINED_COUNT = 100
"""The causes are stored with the retrain in the replicated store, whose values must stay small."""


class InvalidDataError(InputError):
    """Invalid splits put the minimum coverage out of reach."""

    def __init__(self, message: str, shard_errors: dict[str, str]) -> None:
        super().__init__(message)
        self.shard_errors = shard_errors


class ExclusionPolicy:
    """A file is excluded whole, and so is a shard that has workers of its own or lacks files."""

    def __init__(self, readers: Readers, timing: TimingSettings, excluded_splits: set[int]) -> None:
        self.invalid_splits: dict[int, str] = {}
        self.has_shortage = False
        """The splits that have a usable worker cannot reach the minimum coverage."""
        self._readers = readers
        self._table = readers.table
        self._timing = timing
        self._disconnect_grace = timing.disconnect_grace_seconds
        self._lost_splits = excluded_splits
        self._overdue_splits: set[int] = set()
        self._readmitted_splits: set[int] = set()
        self._unavailable_since = np.zeros(0)

    def find_included(self) -> np.ndarray:
        if not (excluded := self._lost_splits | self._overdue_splits | self.invalid_splits.keys()):
            return self._table.columns.is_active.copy()
        return np.asarray(self._table.columns.is_active & ~self._expand_mask(self._table.build_mask(excluded)))

    def check_invalid_splits(self, coverage: Coverage, measurements: MeasurementQueue, now: float) -> None:
        """Raise `InvalidDataError`, unless a measurement may still show that the invalid splits are few enough."""
        self.invalid_splits = self._readers.find_invalid_splits()
        if not self.invalid_splits:
            return
        is_invalid = self._expand_mask(self._table.build_mask(self.invalid_splits))
        measurements.add_splits(is_invalid, now)
        minimum, is_unbounded = self._table.settings.minimum_coverage, coverage.find_unbounded_shards()
        has_valid_splits = (self._table.columns.is_active & ~is_invalid).any()
        if minimum < 1 and has_valid_splits:
            if coverage.compute_attainable_share(is_invalid) >= minimum:
                return
            if measurements.has_unattempted(is_invalid) and (is_unbounded & self._table.find_shards(is_invalid)).any():
                return
        errors = self.explain_splits(is_invalid)
        message = "; ".join(list(dict.fromkeys(errors.values()))[:_LISTED_ERROR_COUNT])
        if minimum < 1 and has_valid_splits and (is_unbounded & self._table.find_shards(is_invalid)).any():
            message += "; its size is unknown, so the coverage without it is too (see snapshots.max_shard_rows)"
        raise InvalidDataError(message, errors)

    def exclude_unavailable(self, statuses: np.ndarray, coverage: Coverage, now: float) -> None:
        is_included, is_active = self.find_included(), self._table.columns.is_active
        is_unavailable = is_included & (statuses == SplitStatus.UNAVAILABLE)
        since = np.pad(self._unavailable_since, (0, len(statuses) - len(self._unavailable_since)), constant_values=now)
        self._unavailable_since = np.where(is_unavailable, np.minimum(since, now), math.inf)
        is_lost = is_unavailable | (is_active & ~is_included)
        minimum = self._table.settings.minimum_coverage
        self.has_shortage = (
            bool(is_lost.any()) and coverage.compute_attainable_share(self._expand_mask(is_lost)) < minimum
        )
        if self.has_shortage:
            # Every split is needed. Workers often return together, so the grace period starts when the shortage ends.
            self._lost_splits, self._overdue_splits = set(), set()
            self._unavailable_since[:] = math.inf
        else:
            self._lost_splits.update(np.flatnonzero(now >= self._unavailable_since + self._disconnect_grace).tolist())

    def exclude_overdue(self, is_overdue: np.ndarray, coverage: Coverage) -> None:
        is_lost = self._expand_mask(is_overdue | ~self.find_included())
        if coverage.compute_attainable_share(is_lost) >= self._table.settings.minimum_coverage:
            self._overdue_splits.update(np.flatnonzero(is_overdue).tolist())

    def readmit_splits(self, is_needed: bool) -> None:
        """Include the lost splits that have a reader again: once each, or whenever the coverage `is_needed`."""
        candidates = self._lost_splits if is_needed else self._lost_splits - self._readmitted_splits
        returned = {index for index in candidates if self._has_returned(index)}
        self._lost_splits -= returned
        self._readmitted_splits |= returned
        if is_needed:
            self._overdue_splits = set()
        if returned and 2 * self._disconnect_grace <= self._timing.straggler_timeout_seconds:
            # The grace period was too short, and each change of the included splits may restart the optimizer.
            self._disconnect_grace *= 2

    def compute_max_wait(self) -> float:
        """Return how long a round with the minimum coverage stays open for workers that keep reconnecting."""
        return 2 * self._disconnect_grace

    def explain_splits(self, mask: np.ndarray) -> dict[str, str]:
        """Return a cause for each name that `SplitTable.group_by_name` gives to `mask`, up to a limit."""
        causes = {}
        for name, indices in list(self._table.group_by_name(mask).items())[:_MAX_EXPLAINED_COUNT]:
            errors = (self.invalid_splits.get(index) or self._readers.find_error(index) for index in indices)
            default = "no connected worker could read it"
            if not self._overdue_splits.isdisjoint(indices):
                default = "its only worker was silent for straggler_timeout_seconds, or could not meet the deadline"
            causes[name] = next(filter(None, errors), f"shard {name!r}: {default}")
        return causes

    def _has_returned(self, index: int) -> bool:
        record = self._table.records[index]
        if record.split is not None:
            return self._readers.has_reader(index)
        siblings = (i for i in self._table.shard_splits[record.shard_index] if self._table.records[i].split)
        return any(self._table.records[i].summary is None and self._readers.has_reader(i) for i in siblings)

    def _expand_mask(self, mask: np.ndarray) -> np.ndarray:
        table, columns = self._table, self._table.columns
        mask = mask & columns.is_active
        is_whole = table.find_shards(mask & columns.is_placeholder)
        is_whole[list(self._readers.shard_workers)] = True
        has_excluded_split = np.bincount(columns.file_indices[mask], minlength=len(mask)) > 0
        is_excluded = (
            has_excluded_split[columns.file_indices] | (is_whole & table.find_shards(mask))[columns.shard_indices]
        )
        return np.asarray(is_excluded & columns.is_active)
