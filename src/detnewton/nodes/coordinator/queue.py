"""The retrain queue: idempotent submission, superseding and bounded retention. No I/O; time is an argument."""

from msgspec.structs import replace

from detnewton.api import ErrorCode, RoundOverview
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import RetrainSpec
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    INPUT_PREFIX,
    RECORD_PREFIX,
    ControlState,
    RetrainInput,
    RetrainRecord,
    encode_stored,
)
from detnewton.nodes.coordinator.snapshot_order import is_older

# One transaction can supersede every unfinished retrain. These limits keep it within etcd's 128 operations and 1.5 MiB.
MAX_RUNNABLE_COUNT = 32
MAX_WAITING_COUNT = 8
MAX_INPUT_BYTES = 1_000_000
MAX_RECORDED_SETTINGS_BYTES = 4096
MAX_RECORDED_ROUND_COUNT = 100
MAX_REASON_LENGTH = 4000
RETAINED_RECORD_COUNT = 100


class RetrainQueue:
    """The leader's copy of the stored state. Methods change it in place; `take_writes` returns what must be saved.

    If saving fails, discard the queue. A method that raises `ApiError` has changed nothing.
    """

    def __init__(self, control: ControlState, records: dict[str, RetrainRecord]) -> None:
        self.control = control
        self.records = records
        self._saved_control = encode_stored(control)
        self._writes: dict[str, bytes | None] = {}
        self._newly_finished: list[RetrainRecord] = []

    def take_writes(self) -> dict[str, bytes | None]:
        """Return the keys changed since the last call. None deletes a key."""
        writes, self._writes = self._writes, {}
        if (encoded_control := encode_stored(self.control)) != self._saved_control:
            writes[CONTROL_KEY] = self._saved_control = encoded_control
        return writes

    def take_finished(self) -> list[RetrainRecord]:
        """Return the retrains that have finished since the last call."""
        records, self._newly_finished = self._newly_finished, []
        return records

    def get_active(self) -> RetrainRecord | None:
        return self.records[self.control.runnable_ids[0]] if self.control.runnable_ids else None

    def list_unfinished(self) -> list[RetrainRecord]:
        return [self.records[retrain_id] for retrain_id in self.control.runnable_ids + self.control.waiting_ids]

    def submit(
        self,
        retrain: RetrainInput,
        now: float,
        head_version: int,
        waiting_reason: str = "",
        published_snapshot: str | None = None,
    ) -> str:
        """Queue a retrain, unless one with its id exists and has not failed, and return the id."""
        spec = retrain.spec
        retrain_id = spec.compute_id()
        previous = self.records.get(retrain_id)
        if previous and previous.state != RetrainState.FAILED and previous.resolved_id is None:
            return retrain_id
        if not retrain.allows_older:
            self._check_order(spec, published_snapshot)
        record = RetrainRecord(
            id=retrain_id,
            snapshot=spec.snapshot,
            settings=spec.settings if len(encode_value(spec.settings)) <= MAX_RECORDED_SETTINGS_BYTES else None,
            submitted_at=now,
            content_digest=_compute_content_digest(spec),
            attempt=previous.attempt + 1 if previous else 1,
            after_version=head_version,
            reason=waiting_reason[:MAX_REASON_LENGTH] or "queued",
        )
        superseded = [other for other in self.list_unfinished() if spec.manifest and self._supersedes(record, other)]
        encoded_input = encode_stored(retrain)
        ahead_ids = set(self.control.runnable_ids) - {other.id for other in superseded} if spec.manifest else set()
        self._check_limits(len(encoded_input), len(ahead_ids))
        if previous:
            self.control.finished_ids.remove(retrain_id)
        (self.control.runnable_ids if spec.manifest else self.control.waiting_ids).append(retrain_id)
        self._put_record(record)
        self._writes[INPUT_PREFIX + retrain_id] = encoded_input
        for other in superseded:
            self._put_record(replace(other, superseding_snapshot=spec.snapshot))
            self.fail(other.id, f"superseded by retrain {retrain_id} of snapshot {spec.snapshot!r}", now)
        if len(self.control.waiting_ids) > MAX_WAITING_COUNT:
            self.fail(self.control.waiting_ids[0], f"{MAX_WAITING_COUNT} later retrains also wait for a snapshot", now)
        schedule = self.control.schedule
        if spec.manifest and not is_older(spec.snapshot, schedule.preloaded_snapshot or ""):
            schedule.preloaded_snapshot = None
        return retrain_id

    def _check_order(self, spec: RetrainSpec, published_snapshot: str | None) -> None:
        """Refuse a scheduler's late retry: an older snapshot, with the settings that a newer one was trained with."""
        snapshot = spec.snapshot
        successors = {record.superseding_snapshot for record in self.records.values() if record.snapshot == snapshot}
        queued_snapshots = [self.records[retrain_id].snapshot for retrain_id in self.control.runnable_ids]
        for other in filter(None, [*queued_snapshots, published_snapshot]):
            other_settings = [record.settings for record in self.records.values() if record.snapshot == other]
            is_distinct = bool(other_settings) and all(value not in (None, spec.settings) for value in other_settings)
            if other != snapshot and not is_distinct and (is_older(snapshot, other) or other in successors):
                raise ApiError(
                    ErrorCode.CONFLICT,
                    f"snapshot {snapshot!r} is older than {other!r}, which is published or queued; "
                    "to replace the newer model anyway, set allow_older (--allow-older)",
                )

    def _supersedes(self, record: RetrainRecord, other: RetrainRecord) -> bool:
        if record.snapshot != other.snapshot:
            return not is_older(record.snapshot, other.snapshot)
        return other.id in self.control.runnable_ids and record.content_digest != other.content_digest

    @staticmethod
    def _check_limits(input_byte_count: int, runnable_count: int) -> None:
        if input_byte_count > MAX_INPUT_BYTES:
            raise ApiError(
                ErrorCode.TOO_LARGE,
                f"the manifest, the settings and the initial model compress to {input_byte_count} bytes; "
                f"the limit is {MAX_INPUT_BYTES}",
            )
        if runnable_count >= MAX_RUNNABLE_COUNT:
            raise ApiError(ErrorCode.CONFLICT, f"{runnable_count} retrains are queued; wait or cancel one")

    def resolve(self, waiting_id: str, resolved_id: str) -> None:
        """Make `waiting_id`, whose manifest is now known, an alias of `resolved_id`."""
        self._store_finished_record(replace(self.records[waiting_id], resolved_id=resolved_id))

    def set_reason(self, retrain_id: str, reason: str) -> bool:
        """Return whether the reason has changed."""
        if self.records[retrain_id].reason == reason[:MAX_REASON_LENGTH]:
            return False
        self._put_record(replace(self.records[retrain_id], reason=reason[:MAX_REASON_LENGTH]))
        return True

    def requeue_active(self, reason: str, head_version: int) -> None:
        """Move the active retrain to the end of the queue. It will start again from its first round."""
        retrain_id = self.control.runnable_ids.pop(0)
        self.control.runnable_ids.append(retrain_id)
        record = self.records[retrain_id]
        record = replace(record, attempt=record.attempt + 1, after_version=head_version)
        self._put_record(replace(record, round_count=0, rounds=[], version=None))
        self.set_reason(retrain_id, reason)

    def add_round(self, summary: RoundSummary, now: float) -> None:
        record = self.records[summary.retrain_id]
        rounds = [*record.rounds, summarize_round(summary, now)][-MAX_RECORDED_ROUND_COUNT:]
        self._put_record(replace(record, rounds=rounds, round_count=summary.round_number, version=summary.version))

    def finish(self, retrain_id: str, outcome: Outcome, now: float) -> None:
        self._newly_finished.append(apply_outcome(self.records[retrain_id], outcome, now))
        self._store_finished_record(self._newly_finished[-1])

    def fail(self, retrain_id: str, reason: str, now: float) -> None:
        self.finish(retrain_id, Outcome(state=RetrainState.FAILED, reason=reason), now)

    def override(self, record: RetrainRecord, version: int) -> None:
        """Mark the rejected retrain `record` as published in `version`."""
        self._store_finished_record(apply_override(record, version))

    def _put_record(self, record: RetrainRecord) -> None:
        self.records[record.id] = record
        self._writes[RECORD_PREFIX + record.id] = encode_stored(record)

    def _store_finished_record(self, record: RetrainRecord) -> None:
        """Store `record` as the newest finished one, and delete the oldest beyond the retained count."""
        for ids in (self.control.runnable_ids, self.control.waiting_ids, self.control.finished_ids):
            if record.id in ids:
                ids.remove(record.id)
        self.control.finished_ids.append(record.id)
        self._put_record(record)
        self._writes[INPUT_PREFIX + record.id] = None
        while len(self.control.finished_ids) > RETAINED_RECORD_COUNT:
            expired_id = self.control.finished_ids.pop(0)
            del self.records[expired_id]
            self._writes[RECORD_PREFIX + expired_id] = None


def _compute_content_digest(spec: RetrainSpec) -> str:
    return compute_digest(encode_value(sorted((e.shard, e.row_count, e.fingerprint) for e in spec.manifest)))[:24]


def apply_outcome(record: RetrainRecord, outcome: Outcome, now: float) -> RetrainRecord:
    return replace(
        record,
        state=outcome.state,
        reason=outcome.reason[:MAX_REASON_LENGTH],
        is_input_error=outcome.is_input_error,
        gate=outcome.gate,
        finished_at=now,
    )


def apply_override(record: RetrainRecord, version: int) -> RetrainRecord:
    reason = f"published by an operator, although the release gate rejected it: {record.reason}"
    return replace(record, state=RetrainState.PUBLISHED, version=version, reason=reason)


def summarize_round(summary: RoundSummary, committed_at: float) -> RoundOverview:
    return RoundOverview(
        version=summary.version,
        round_number=summary.round_number,
        kind=summary.kind,
        uses_reference=summary.uses_reference,
        shard_count=len(summary.shards),
        absent_shard_count=len(summary.absent_shards),
        coverage=summary.coverage,
        loss=summary.loss,
        gap_estimate=summary.gap_estimate,
        weights=summary.weights,
        rejections=summary.rejections,
        contribution_bytes=summary.contribution_bytes,
        timings=summary.timings,
        committed_at=committed_at,
    )
