"""How a retrain with `missing`, `categorical` or `bucket` gets its encoding.

It loads with the previous model's encoding if it can. Otherwise, or if the rows contradict that encoding, workers
profile the splits that are new in round 0.
"""

import enum
import math
from collections import Counter
from collections.abc import Collection, Iterable

import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DataSettings, TimingSettings
from detnewton.model import Model
from detnewton.model.encoding import Encoding
from detnewton.objective.buckets import assign_edges
from detnewton.objective.column_patterns import merge_columns
from detnewton.objective.encoding_reuse import (
    explain_contradiction,
    explain_unusable_encoding,
    merge_evidence,
    reuse_encoding,
)
from detnewton.objective.id_fields import divide_columns
from detnewton.objective.origins import assign_origins
from detnewton.objective.profile import ProfileSum, SplitProfile
from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.messages import Assignment, Columns, Part, RoundRequest, RoundTag
from detnewton.training.retrain.supervisor import Assessment, Supervisor
from detnewton.training.scheduler.messages import SplitFailure
from detnewton.training.scheduler.split_table import SplitTable

_MAX_REPETITION_COUNT = 3
"""For one file. It ends the alternation if rounds can read a file that the profile round never can."""


class EncodingSource(enum.Enum):
    """A retrain only moves down this list, when its rows contradict its encoding."""

    PREVIOUS_MODEL = enum.auto()
    PARTIAL_PROFILE = enum.auto()
    """It reads the numeric columns that had an indicator, and those in which a footer counts a null."""
    FULL_PROFILE = enum.auto()
    """It reads every numeric column, and so finds NaN too."""


class EncodingCheck:
    """Chooses the `EncodingSource`, and compares what the workers load with the encoding that it has given."""

    def __init__(self, previous_model: Model | None) -> None:
        self.is_profile_due = False
        """The rows contradict the encoding. The machine clears it once a profile round has given another."""
        self.profile_reason = ""
        self._previous_model = previous_model
        self._previous_encoding = previous_model.encoding if previous_model else None
        self._source = EncodingSource.PREVIOUS_MODEL
        self.is_reused = False
        """False also for an earlier leader's encoding, which that leader has checked on the splits that it counted."""
        self._checked_splits: tuple[str, int] | None = None
        """The layout id and the number of loaded splits at the last `check_evidence`."""

    def reuse_encoding(self, selected_names: list[str], settings: DataSettings, has_late_file: bool) -> Encoding | None:
        """Return the previous model's encoding, without id types, or None if a profile round must follow."""
        if has_late_file:
            self.profile_reason = "the encoding was chosen without a file that has now been read"
        elif self._source is EncodingSource.PREVIOUS_MODEL:
            self.profile_reason = explain_unusable_encoding(self._previous_model, selected_names, settings)
        self.is_reused = not self.profile_reason
        if self.is_reused:
            assert self._previous_encoding is not None
            return reuse_encoding(self._previous_encoding, selected_names, settings)
        if self._source is EncodingSource.PREVIOUS_MODEL:
            self._source = EncodingSource.PARTIAL_PROFILE
        return None

    def list_sketched_names(self, selected_names: list[str]) -> Collection[str]:
        """Return the columns that a profile must read, whatever the footers count."""
        if self._source is EncodingSource.FULL_PROFILE:
            return selected_names
        columns = self._previous_encoding.columns if self._previous_encoding else ()
        return [column.name for column in columns if column.has_indicator]

    def check_failures(self, supervisor: Supervisor) -> bool:
        """Return whether a profile is due because a worker has refused a split that another encoding may fit."""
        failures = supervisor.scheduler.readers.failures.values()
        causes = [cause for item in failures for cause in item.causes.values() if _refuses_content(cause)]
        if messages := [cause.message for cause in causes if self.is_reused or cause.lacks_indicator]:
            self._require_profile(messages[0])
        return self.is_profile_due

    def check_evidence(self, supervisor: Supervisor) -> bool:
        """Return whether a profile is due because the loaded splits do not confirm a reused encoding."""
        if not (self.is_reused and self._previous_encoding):
            return False
        table = supervisor.table
        indices = np.flatnonzero(table.is_active & (table.training_row_counts > 0)).tolist()
        if self._checked_splits != (checked_splits := (supervisor.layout_id, len(indices))):
            self._checked_splits = checked_splits
            summaries = [summary for index in indices if (summary := table.records[index].summary)]
            items = [summary.encoding_evidence for summary in summaries]
            evidence = merge_evidence(items, [summary.training_row_count for summary in summaries])
            if reason := explain_contradiction(self._previous_encoding, evidence):
                self._require_profile(reason)
        return self.is_profile_due

    def _require_profile(self, reason: str) -> None:
        if self._source is not EncodingSource.FULL_PROFILE:
            self._source = EncodingSource(self._source.value + 1)
            self.is_profile_due, self.profile_reason = True, reason


class LateFiles:
    """The files that the encoding was chosen without. Once a round has read one, the profile round is repeated."""

    def __init__(self) -> None:
        self.is_due = False
        self.splits: list[int] = []
        """Their splits in the current table."""
        self._keys: set[tuple[str, str]] = set()
        self._invalid_keys: set[tuple[str, str]] = set()
        """The profile round has refused their content, so another refusal is no return."""
        self._repetition_counts: Counter[tuple[str, str]] = Counter()
        self._returned_keys: set[tuple[str, str]] = set()

    def set_splits(self, table: SplitTable, is_late: np.ndarray, invalid_splits: Iterable[int] = ()) -> None:
        self._invalid_keys = {key for index in invalid_splits for key in _list_keys(table, index)}
        keys = {key for index in np.flatnonzero(is_late).tolist() for key in _list_keys(table, index)}
        self._keys = {key for key in keys if self._repetition_counts[key] < _MAX_REPETITION_COUNT}
        self.is_due, self._returned_keys = False, set()

    def set_table(self, table: SplitTable, old_table: SplitTable | None) -> None:
        """A file that a worker has listed since `old_table` was planned is late too."""
        if old_table and old_table is not table:
            self._keys |= _collect_keys(table) - _collect_keys(old_table)
        self.splits = _find_splits(table, self._keys)

    def check_return(self, supervisor: Supervisor) -> bool:
        """Return whether the open round has counted one of the files, or has refused its content."""
        assert supervisor.collector is not None
        is_covered, readers = supervisor.collector.is_covered, supervisor.scheduler.readers
        refused = (index for index in self.splits if _is_refused(supervisor, index))
        returned = [index for index in refused if self._invalid_keys.isdisjoint(_list_keys(readers.table, index))]
        if returned := returned + [index for index in self.splits if is_covered[index]]:
            self._returned_keys = {key for index in returned for key in _list_keys(readers.table, index)}
            self._repetition_counts.update(self._returned_keys)
            self.is_due = True
        return self.is_due

    def find_returned_splits(self, table: SplitTable) -> list[int]:
        return _find_splits(table, self._returned_keys)


class ProfileRound:
    """It has the exclusions, timeouts and readmission of every round, from its `Supervisor`."""

    def __init__(
        self,
        supervisor: Supervisor,
        assignment: Assignment,
        column_names: list[str],
        sketched_names: Collection[str],
        awaited_splits: list[int],
        now: float,
    ) -> None:
        """Open the request in `supervisor`. It stays open until `awaited_splits` are profiled or excluded."""
        extra_columns = supervisor.table.tables[0].profile_sum.extra_columns
        self._selected_names = merge_columns(column_names, [sorted(extra_columns)])
        column_names, self._id_fields = divide_columns(self._selected_names, supervisor.table.settings)
        self.column_names = column_names
        self._supervisor = supervisor
        self._assignment = assignment
        self._awaited_splits = awaited_splits
        self._table = supervisor.table
        self._start_time, self._reopen_count = now, 0
        self._speculative_profiles: dict[int, SplitProfile] = {}
        """They count only once no primary part can arrive, because its profiles have been summed."""
        required_names = self._find_missing_columns().union(sketched_names)
        self._sketched_names = tuple(name for name in column_names if name in required_names)
        for item in self._table.tables:
            if item.profiled_columns != column_names or not item.profile_sum.has_complete_columns(self._sketched_names):
                item.profiled_columns, item.profiled_splits, item.profile_sum = column_names, set(), ProfileSum()
        self._table.tables[0].profile_sum.extra_columns = extra_columns
        self._open_request(supervisor.is_included, now)

    def add_part(self, part: Part) -> None:
        for index, profile in part.profiles.items():
            self._table.set_size(index, profile.size)
        if part.is_speculative:
            self._speculative_profiles |= part.profiles
        else:
            self._add_profiles(part.profiles)

    def _add_profiles(self, profiles: dict[int, SplitProfile]) -> None:
        for index, profile in profiles.items():
            age = self._table.get_age(index)
            item, offset = self._table.tables[age], self._table.offsets[age]
            if index - offset not in item.profiled_splits:
                item.profiled_splits.add(index - offset)
                item.profile_sum.add_profile(profile)

    def change_splits(self, is_included: np.ndarray, now: float) -> bool:
        """Adopt `is_included`, and return whether `request` remains valid. No profile is discarded."""
        if not (self._collector.is_covered & is_included & ~self._supervisor.is_included).any():
            self._supervisor.set_included(is_included, now)
            return True
        self._reopen_count += 1  # A request accepts each split once, so it would await a readmitted one forever.
        self._open_request(is_included, now)
        return False

    def may_close(self, assessment: Assessment, timing: TimingSettings, now: float) -> bool:
        """A late file costs a repetition, so it gets the disconnect grace, or as long as the quorum has taken."""
        quorum_time = self._supervisor.quorum_time
        grace = max(timing.disconnect_grace_seconds, quorum_time - self._start_time)
        has_late = assessment.has_status(SplitStatus.SILENT, SplitStatus.OVERDUE, SplitStatus.SLOW)
        if quorum_time == math.inf or (has_late and now < quorum_time + grace):
            return False
        has_awaited = (assessment.statuses[self._awaited_splits] != SplitStatus.COVERED).any()
        return self._supervisor.may_close(assessment, is_awaited=bool(has_awaited), is_start=True, now=now)

    def close_request(self) -> bool:
        """Return whether the profiles determine the encoding. Otherwise the next profile round reads what they lack.

        A file of the newest snapshot may have a further column, or some splits may have skipped a column that has
        missing cells in others.
        """
        self._add_profiles(self._speculative_profiles)
        tables, missing_columns = self._table.tables, self._find_missing_columns()
        if merge_columns(self._selected_names, [sorted(tables[0].profile_sum.extra_columns)]) != self._selected_names:
            return False
        return all(item.profile_sum.has_complete_columns(missing_columns) for item in tables)

    def _find_missing_columns(self) -> set[str]:
        sums = (item.profile_sum for item in self._table.tables)
        return set[str]().union(*map(ProfileSum.get_missing_columns, sums)).intersection(self.column_names)

    def build_encoding(self, previous_encoding: Encoding | None) -> Encoding:
        total, allows_missing = self.sum_profiles(), self._table.settings.missing is not None
        encoding = total.build_encoding(self.column_names, allows_missing)
        if id_fields := assign_edges(self._id_fields, total.sample_sum.samples, previous_encoding):
            encoding = replace(encoding, id_fields=id_fields)
        return assign_origins(encoding, total.sketches, previous_encoding)

    def sum_profiles(self) -> ProfileSum:
        total = ProfileSum()
        for table in self._table.tables:
            total.add_sum(table.profile_sum)
        return total

    def record_late_files(self, late_files: LateFiles) -> None:
        """An invalid file is late too, because another worker or another copy may yet supply it."""
        failures, is_late = (
            self._supervisor.scheduler.readers.failures,
            ~self._table.build_mask(self._list_profiled_splits()),
        )
        too_large = {index for index, item in failures.items() if item.required_memory_limit}
        late_files.set_splits(self._table, is_late, self._supervisor.exclusion.invalid_splits.keys() - too_large)

    def _list_profiled_splits(self) -> list[int]:
        pairs = zip(self._table.tables, self._table.offsets, strict=False)
        return [offset + index for item, offset in pairs for index in item.profiled_splits]

    def _open_request(self, is_included: np.ndarray, now: float) -> None:
        self._add_profiles(self._speculative_profiles)
        supervisor = self._supervisor
        columns = encode_value(Columns(tuple(self.column_names), sketched_names=self._sketched_names))
        digest = compute_digest(encode_value((columns, supervisor.layout_id, self._reopen_count)))[:32]
        self.request = RoundRequest(
            tag=RoundTag(self._assignment.retrain_id, 0, self._assignment.epoch, digest),
            dimension=1,
            reference_digest=None,
            task=b"",
            layout_id=supervisor.layout_id,
            columns=columns,
        )
        self._collector = Collector(self.request, None, len(self._table))
        supervisor.open_request(self._collector, is_included, self._list_profiled_splits(), now)


def _is_refused(supervisor: Supervisor, index: int) -> bool:
    failures = supervisor.scheduler.readers.failures.get(index)
    causes = failures.causes.values() if failures else ()
    return any(map(_refuses_content, causes))


def _refuses_content(failure: SplitFailure) -> bool:
    return failure.is_input_error and not failure.required_memory_limit


def _list_keys(table: SplitTable, index: int) -> list[tuple[str, str]]:
    """Return the snapshot with each path of the split, or with each shard name of a placeholder."""
    split = table.records[index].split
    names = [file.path for file in split.files] if split else table.shards[table.shard_indices[index]].names
    return [(table.snapshots[table.get_age(index)], name) for name in names]


def _collect_keys(table: SplitTable) -> set[tuple[str, str]]:
    return {key for index in range(len(table)) if table.records[index].split for key in _list_keys(table, index)}


def _find_splits(table: SplitTable, keys: set[tuple[str, str]]) -> list[int]:
    snapshots = {snapshot for snapshot, _ in keys}
    return [
        index
        for age, snapshot in enumerate(table.snapshots)
        if snapshot in snapshots
        for index in range(table.offsets[age], table.offsets[age + 1])
        if (split := table.records[index].split)
        and any((snapshot, file.path) in keys or (snapshot, file.shard) in keys for file in split.files)
    ]
