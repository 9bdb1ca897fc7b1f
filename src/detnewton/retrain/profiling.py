"""Round 0 of a retrain with `missing` or `categorical`: workers profile the splits that no earlier retrain has."""

import math

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import TimingSettings
from detnewton.objective.encoding import Encoding
from detnewton.objective.profile import ProfileSum
from detnewton.retrain.availability import SplitStatus
from detnewton.retrain.collector import Collector
from detnewton.retrain.messages import Assignment, Columns, Part, RoundRequest, RoundTag
from detnewton.retrain.supervisor import Assessment, Supervisor
from detnewton.scheduler.snapshot_table import WEIGHT_TOLERANCE


class ProfileRound:
    def __init__(self, supervisor: Supervisor, assignment: Assignment, column_names: list[str], now: float) -> None:
        """Open the request in `supervisor`."""
        self.column_names = column_names
        self._table = table = supervisor.table
        self._start_time, self._quorum_time = now, math.inf
        profiled_splits = []
        for item, offset in zip(table.tables, table.offsets, strict=False):
            if item.profiled_columns != column_names:
                item.profiled_columns, item.profiled_splits, item.profile_sum = column_names, set(), ProfileSum()
            profiled_splits += [offset + index for index in item.profiled_splits]
        columns = encode_value(Columns(tuple(column_names)))
        digest = compute_digest(columns + supervisor.layout_id.encode())[:32]
        self.request = RoundRequest(
            tag=RoundTag(assignment.retrain_id, 0, assignment.epoch, digest),
            dimension=1,
            reference_digest=None,
            task=b"",
            layout_id=supervisor.layout_id,
            columns=columns,
        )
        collector = Collector(self.request, None, len(supervisor.table))
        supervisor.open_request(collector, supervisor.is_included, profiled_splits, now)

    def add_part(self, part: Part) -> None:
        table = self._table
        for index, profile in part.profiles.items():
            item, offset = table.tables[age := table.get_age(index)], table.offsets[age]
            if index - offset not in item.profiled_splits:
                item.profiled_splits.add(index - offset)
                item.profile_sum.add_profile(profile)
                table.set_size(index, profile.size)

    def collect_encoding(self, assessment: Assessment, timing: TimingSettings, now: float) -> Encoding | None:
        """Return the encoding once the profiles are complete, or enough (P3) and the rest is overdue."""
        settings, is_complete = self._table.settings, (assessment.statuses == SplitStatus.COVERED).all()
        # A manifest's weight sums match the profiles' only to this tolerance.
        if assessment.share < settings.minimum_coverage * (1 - WEIGHT_TOLERANCE * is_complete):
            return None
        self._quorum_time = min(self._quorum_time, now)
        grace = 0.0 if is_complete else timing.straggler_grace_seconds
        if assessment.has_status(SplitStatus.SILENT, SplitStatus.OVERDUE, SplitStatus.SLOW):
            grace = max(grace, timing.disconnect_grace_seconds, self._quorum_time - self._start_time)
        if assessment.has_status(SplitStatus.EXPECTED) or now < self._quorum_time + grace:
            return None
        total = ProfileSum()
        for table in self._table.tables:
            total.add_sum(table.profile_sum)
        return total.build_encoding(self.column_names, allows_missing=settings.missing is not None)
