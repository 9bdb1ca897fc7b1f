"""Runs one request after another on one split table, and decides when each has enough.

`Scheduler` distributes the work, `Collector` admits the parts, and `ExclusionPolicy` says what the objective includes.
"""

import math
import re
from typing import NamedTuple

import numpy as np

from detnewton.formats.conventions import ConventionKind
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import Split, SplitSize, SplitSummary
from detnewton.training.retrain.availability import SplitStatus, classify_splits
from detnewton.training.retrain.collector import Claim, Collector
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.retrain.exclusion import ExclusionPolicy
from detnewton.training.retrain.messages import (
    AnnouncedPart,
    Part,
    Rejection,
    RejectionReason,
    Submission,
    TransferStatus,
)
from detnewton.training.scheduler.scheduler import Scheduler
from detnewton.training.scheduler.transit import ComputedPart

_MEASUREMENT_RETRY_SECONDS = 5.0
_MAX_MEASUREMENT_COUNT = 256
"""At one time, so that a brief doubt about many splits does not make the leader open all their files."""
_AWAITED_DEADLINE_SHARE = 0.95
"""The rest of `deadline_seconds` is for the rounds that follow the arrival or the exclusion of slow data."""


class Assessment(NamedTuple):
    statuses: np.ndarray
    """Each split's `SplitStatus`. An excluded one counts as COVERED."""
    share: float
    """The coverage so far."""

    def has_status(self, *statuses: SplitStatus) -> bool:
        return any((self.statuses == status).any() for status in statuses)


class Supervisor:
    def __init__(self, scheduler: Scheduler, layout_id: str, timing: TimingSettings, submit_time: float) -> None:
        self.scheduler = scheduler
        self.table = scheduler.table
        self.layout_id = layout_id
        self.exclusion = ExclusionPolicy(scheduler, timing)
        self.collector: Collector | None = None
        self.is_included = np.ones(len(self.table), bool)
        self.is_counted = np.zeros(len(self.table), bool)
        """By split: its summary is this retrain's. The others may be those of files that have since been replaced."""
        self.outdated_snapshots: set[str] = set()
        self.measured_sizes: dict[int, SplitSize] = {}
        self.quorum_time = math.inf
        self.is_awaiting_class = False
        """The open request has the minimum coverage, but only missing splits can supply one of the two labels."""
        self._timing = timing
        self._submit_time, self._deadline = submit_time, submit_time + _AWAITED_DEADLINE_SHARE * timing.deadline_seconds
        self._coverage = Coverage(self.table)
        self._is_settled = np.zeros(len(self.table), bool)
        self._activity_time = -math.inf
        self._measurement_times = np.full(len(self.table), -math.inf)
        self._unmeasured_splits: list[int] = []

    def get_coverage(self) -> Coverage:
        if self._coverage.revision != self.table.revision:
            self._coverage = Coverage(self.table)
        return self._coverage

    def resume_exclusions(self, excluded_splits: list[int], split_errors: dict[int, str]) -> None:
        self.exclusion.lost_splits, self.exclusion.split_errors = set(excluded_splits), dict(split_errors)
        self.exclusion.update_invalid_splits()
        self.is_counted[:] = True

    def open_request(
        self, collector: Collector, is_included: np.ndarray, settled_splits: list[int], now: float
    ) -> None:
        """`settled_splits` count as covered without any part."""
        self.collector, self.quorum_time, self._activity_time = collector, math.inf, now
        self._is_settled = self.table.build_mask(settled_splits)
        self.set_included(is_included, now)
        self.scheduler.has_long_parts = bool(collector.request.id_task)
        self.scheduler.start_request(now)

    def set_included(self, is_included: np.ndarray, now: float) -> None:
        self.is_included = is_included
        self.scheduler.set_included(is_included & ~self._is_settled, now)

    def add_submission(self, submission: Submission, now: float) -> list[RejectionReason | None]:
        assert self.collector is not None
        reasons = self.collector.add_submission(submission, self._find_claim)
        for contribution, part, reason in zip(submission.contributions, submission.parts, reasons, strict=True):
            if (worker := self.scheduler.workers.get(contribution.worker)) is None:
                continue
            if reason is None:
                self.scheduler.add_part(worker, part.indices, part.is_speculative, part.is_kept, now)
                self.is_counted[part.indices] = True
                if self.collector.request.task:
                    self.exclusion.conventions.add_splits(part.indices)
                worker.read_byte_count, self._activity_time = max(worker.read_byte_count, part.read_byte_count), now
            elif reason is RejectionReason.STALE_ALLOCATION:
                self.scheduler.repeat_allocation(worker)
            elif reason in (RejectionReason.NON_FINITE, RejectionReason.MALFORMED):
                worker.error = f"worker {worker.name!r} sent a contribution that was rejected as {reason}"
        return reasons

    def add_transfer_status(self, status: TransferStatus, now: float) -> list[Rejection]:
        """Return the rejections of the parts in transit that could not be admitted, which spares their transfers."""
        collector, scheduler = self.collector, self.scheduler
        if collector is None or collector.is_closed or status.tag != collector.request.tag:
            return []
        parts = {part.key: part for part in status.announced}
        for key, item in scheduler.transit.moving_parts.items():
            if item.is_speculative:  # Another part may have covered its splits since.
                parts[key] = AnnouncedPart(*key, item.indices.tolist(), True)
        rejections = []
        for key, part in parts.items():
            if key in collector.tags or (worker := scheduler.workers.get(part.worker)) is None:
                continue
            indices = np.array(part.splits, np.intp)
            is_allocated = scheduler.is_allocated(worker, indices, part.is_speculative)
            if reason := collector.check_announcement(part) if is_allocated else RejectionReason.STALE_ALLOCATION:
                rejections.append(part.build_rejection(status.tag, reason))
                scheduler.transit.announced_parts.pop(key, None)
                if reason is RejectionReason.STALE_ALLOCATION:
                    scheduler.repeat_allocation(worker)
            else:
                scheduler.transit.announced_parts[key] = ComputedPart(worker, indices, part.is_speculative)
        scheduler.set_parts_in_transit((key for key in status.in_transit if key not in collector.tags), now)
        return rejections

    def assess_request(self, now: float) -> Assessment:
        """Raise `InvalidDataError` if invalid splits end the retrain."""
        while self.measured_sizes:
            key, size = self.measured_sizes.popitem()
            for index in self.table.find_indices([key]).tolist():
                self._measurement_times[index] = now
                self.table.set_size(index, size)
        table, coverage = self.table, self.get_coverage()
        is_open = self.scheduler.is_uncovered | table.build_mask(table.find_shard_errors())
        is_open = (is_open | table.is_placeholder) & self.is_included
        min_progress_time = now - self._timing.straggler_timeout_seconds
        statuses = classify_splits(self.scheduler, is_open, self._deadline - now, min_progress_time)
        is_doubtful = (statuses < SplitStatus.EXPECTED) | ~self.exclusion.find_included()
        is_unknown = np.isnan(table.sizes).any(axis=0) & ~table.is_exact[table.shard_indices] & ~table.is_placeholder
        is_due = is_doubtful & is_unknown & (now >= self._measurement_times + _MEASUREMENT_RETRY_SECONDS)
        pending_count = np.count_nonzero(self._measurement_times == math.inf)
        due_splits = np.flatnonzero(is_due)[: _MAX_MEASUREMENT_COUNT - pending_count]
        self._unmeasured_splits += due_splits.tolist()
        self._measurement_times[due_splits] = math.inf
        # A damaged older snapshot waits for the other older ones to load, so that one restart skips all damaged ones.
        is_loading = ((statuses == SplitStatus.EXPECTED) & np.isnan(table.training_weights))[table.offsets[1] :].any()
        if (invalid := self.exclusion.invalid_splits) and not (is_loading and max(invalid) >= table.offsets[1]):
            self.exclusion.check_invalid_splits(coverage, is_unknown & np.isinf(self._measurement_times))
        share = coverage.compute_share(self.is_included & ~is_open)
        has_coverage = share >= table.settings.minimum_coverage
        self.is_awaiting_class = has_coverage and now < self._deadline and self._may_miss_class(is_open)
        self.quorum_time = min(self.quorum_time, now) if has_coverage and not self.is_awaiting_class else math.inf
        return Assessment(statuses, share)

    def update_exclusions(self, assessment: Assessment, is_awaited: bool, now: float) -> np.ndarray:
        """Return the splits that should be included from now on."""
        exclusion, statuses, coverage = self.exclusion, assessment.statuses, self.get_coverage()
        exclusion.exclude_unavailable(statuses, coverage, now)
        exclusion.exclude_silent(statuses, coverage, now)
        if assessment.has_status(SplitStatus.EXPECTED):
            self._activity_time = now
        if self.quorum_time == math.inf and now > self._activity_time + self._timing.minor_timeout_seconds:
            exclusion.readmit_splits(is_needed=True)
        elif is_awaited and self._is_grace_over(now):
            is_overdue = statuses <= SplitStatus.OVERDUE if now > self._deadline else statuses == SplitStatus.OVERDUE
            exclusion.exclude_overdue(is_overdue, coverage)
        return exclusion.find_included()

    def may_close(self, assessment: Assessment, is_awaited: bool, is_start: bool, now: float) -> bool:
        """Coverage (P3) overrides every timeout."""
        if (assessment.statuses == SplitStatus.COVERED).all():
            return self.quorum_time < math.inf
        if is_awaited or assessment.has_status(SplitStatus.EXPECTED) or not self._is_grace_over(now):
            return False
        if not is_start and self._is_worth_waiting(assessment, now):  # The first step loses little without a split.
            return False
        # Unavailable splits are about to return or to be excluded, and steps without them would be wasted.
        is_timed_out = now >= self.quorum_time + self.exclusion.compute_max_wait()
        return is_timed_out or not assessment.has_status(SplitStatus.UNAVAILABLE)

    def take_unmeasured_splits(self) -> dict[int, tuple[str, Split]]:
        """Return, by key, the splits whose unknown size may keep a round from its coverage, with their snapshots."""
        table, indices, self._unmeasured_splits = self.table, self._unmeasured_splits, []
        splits = ((table.snapshots[table.get_age(index)], table.get_split(index)) for index in indices)
        return dict(zip(table.get_keys(indices).tolist(), splits, strict=True)) if indices else {}

    def _may_miss_class(self, is_open: np.ndarray) -> bool:
        """Return whether the covered splits are known to lack a label, while another split may still report.

        The release gate needs the labels in the newest snapshot too.
        """
        if self._may_miss_class_before(is_open, len(is_open)):
            return True
        return self.table.settings.gate and self._may_miss_class_before(is_open, self.table.offsets[1])

    def _may_miss_class_before(self, is_open: np.ndarray, end_index: int) -> bool:
        lost_splits = self.exclusion.lost_splits.difference(self.exclusion.invalid_splits)
        if not (is_open[:end_index].any() or any(index < end_index for index in lost_splits)):
            return False
        has_clicks = has_non_clicks = False
        for index in np.flatnonzero((self.is_included & ~is_open & self.table.is_active)[:end_index]):
            if (summary := self.table.records[index].summary) is None:
                return False
            has_clicks |= summary.click_weight_sum > 0
            has_non_clicks |= summary.click_weight_sum < summary.training_weight_sum * (1 - 1e-12)
            if has_clicks and has_non_clicks:
                return False
        return True

    def _is_worth_waiting(self, assessment: Assessment, now: float) -> bool:
        """A slow reader, or one whose inventory is on its way, is awaited until the retrain's age has doubled."""
        wait_seconds = min(self._activity_time - self._submit_time, self._timing.minor_timeout_seconds)
        workers = [w for w in self.scheduler.workers.values() if w.is_connected and not (w.is_silent or w.is_stalled)]
        # A worker that has finished its splits is also slow if its part does not arrive, but waiting does not help it.
        is_loading = any(w.is_slow and (w.outstanding_byte_count >= 1 or w.speculative_tasks) for w in workers)
        is_coming = (is_loading and assessment.has_status(SplitStatus.SLOW)) or not all(w.inventory for w in workers)
        return is_coming and now < self._activity_time + wait_seconds

    def _is_grace_over(self, now: float) -> bool:
        """Late workers get a grace period after the last one that was on schedule has answered."""
        return now >= max(self.quorum_time, self._activity_time) + self._timing.straggler_grace_seconds

    def _find_claim(self, name: str, part: Part) -> Claim | RejectionReason:
        table, worker = self.table, self.scheduler.workers.get(name)
        if worker is None or not self.scheduler.is_allocated(worker, part.indices, part.is_speculative):
            return RejectionReason.STALE_ALLOCATION
        indices, records = part.summaries.keys() & part.splits if part.summaries else (), table.records
        summaries = {index: item for index in indices if (item := part.summaries[index]) != records[index].summary}
        if not all(map(_is_plausible, summaries.values())):
            return RejectionReason.MALFORMED
        if new_indices := [index for index in summaries if not records[index].summary]:
            table.set_summaries({index: summaries.pop(index) for index in new_indices}, name, worker.site)
        for index, summary in summaries.items():
            if (record := table.records[index]).summary and not _has_same_rows(record.summary, summary):
                if self.is_counted[index]:
                    cause = f"workers {record.worker!r} and {name!r} loaded different rows"
                    self.exclusion.split_errors[index] = f"file {table.get_split(index).file.path}: {cause}"
                else:
                    self.outdated_snapshots.add(table.snapshots[table.get_age(index)])
                return RejectionReason.STALE_ALLOCATION
        if self.collector and not self.collector.request.task:
            return (worker.site, 0.0) if part.profiles.keys() == set(part.splits) else RejectionReason.MALFORMED
        weight_sum = float(table.training_weights[part.indices].sum())
        return RejectionReason.NOT_ANNOUNCED if math.isnan(weight_sum) else (worker.site, weight_sum)


def _has_same_rows(known: SplitSummary, reported: SplitSummary) -> bool:
    """The hash does not tell a label of 0 from one of -1, and omits the elements of a vector that are not selected."""
    return known.content_hash == reported.content_hash and known.conventions in ((), reported.conventions)


def _is_plausible(summary: SplitSummary) -> bool:
    sums = (summary.weight_sum, summary.training_weight_sum, summary.squared_weight_sum, summary.click_weight_sum)
    for item in summary.conventions:
        if item.kind is ConventionKind.VECTOR_LENGTH and not re.fullmatch("[0-9]{1,9}", item.value):
            return False
    has_ordered_counts = 0 <= summary.training_row_count <= summary.selected_row_count <= summary.row_count
    has_ordered_sums = 0 <= summary.selected_weight_sum <= summary.weight_sum
    return min(sums) >= 0 and sum(sums) < math.inf and has_ordered_counts and has_ordered_sums
