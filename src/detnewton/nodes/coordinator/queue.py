"""The retrain queue: submission, priority, superseding and bounded retention. No I/O; time is an argument."""

from msgspec.structs import replace

from detnewton.api import ErrorCode, RoundOverview
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.admission import Admission, PublishedModel, require_revision
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    INPUT_PREFIX,
    RECORD_PREFIX,
    ControlState,
    ModelRecord,
    RetrainInput,
    RetrainRecord,
    compute_content_digest,
    encode_stored,
)
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.verdicts import update_newest_verdict
from detnewton.verdicts.ledger import compute_settings_digest

# One transaction can supersede every unfinished publishing retrain of a model. These limits keep it within etcd's 128
# operations and 1.5 MiB. Retrains with priority are counted apart, so that a sweep cannot use up their limit.
MAX_RUNNABLE_COUNT = 32
MAX_WAITING_COUNT = 8
MAX_INPUT_BYTES = 1_000_000
MAX_RECORDED_SETTINGS_BYTES = 4096
MAX_RECORDED_ROUND_COUNT = 100
MAX_REASON_LENGTH = 4000
RETAINED_RECORD_COUNT = 100
MAX_MODEL_COUNT = 100
"""Every archive entry holds the state of every model."""


class RetrainQueue:
    """The leader's copy of the stored state. Methods change it in place; `take_writes` returns what must be saved.

    If saving fails, discard the queue. A method that raises `ApiError` has changed nothing.
    """

    def __init__(self, control: ControlState, records: dict[str, RetrainRecord]) -> None:
        self.control = control
        self.records = records
        self.submitted_inputs: dict[str, RetrainInput] = {}
        """Of the unfinished retrains that this copy has queued, which can start without reading the store."""
        self._saved_control = encode_stored(control)
        self._writes: dict[str, bytes | None] = {}
        self._newly_finished: list[RetrainRecord] = []
        if not control.models:  # Format version 1.
            for retrain_id in control.finished_ids:
                self._update_model(records[retrain_id])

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

    def list_queued(self, model_name: str) -> list[RetrainRecord]:
        """Return the model's runnable publishing retrains."""
        return self._list_publishing(self.control.runnable_ids, model_name)

    def submit(
        self,
        retrain: RetrainInput,
        now: float,
        head_version: int,
        waiting_reason: str = "",
        published: PublishedModel | None = None,
        expired: RetrainRecord | None = None,
    ) -> str:
        """Queue a retrain, unless it is a repetition that needs no new attempt, and return its id.

        `published` is its model in service. `expired` is the record of its id, if only the version log has one.
        """
        spec = retrain.spec
        retrain_id = spec.compute_id()
        previous = self.records.get(retrain_id, expired)
        if previous and not previous.is_finished and previous.resolved_id is None:
            return retrain_id
        record = RetrainRecord(
            id=retrain_id,
            snapshot=spec.snapshot,
            settings=spec.settings if len(encode_value(spec.settings)) <= MAX_RECORDED_SETTINGS_BYTES else None,
            submitted_at=now,
            content_digest=compute_content_digest(spec.manifest, spec.listing_digest),
            attempt=previous.attempt + 1 if previous else 1,
            after_version=head_version,
            reason=waiting_reason[:MAX_REASON_LENGTH] or "queued",
            model=spec.model,
            publish=spec.publish,
            label=spec.settings.label,
            allows_older=retrain.allows_older,
            skipped_snapshots=retrain.skipped_snapshots,
            is_resubmitted=previous is not None,
            submitted_revision=self.control.revision + 1,
            snapshot_key=retrain.snapshot_key,
            settings_digest=compute_settings_digest(spec.settings),
        )
        admission = Admission(
            retrain=retrain,
            record=record,
            previous=previous if previous and previous.is_finished else None,
            published=published,
            model=self.control.get_model(spec.model),
            queued=self.list_queued(spec.model),
            current_revision=self.control.revision,
        )
        if not admission.is_new_attempt_needed():
            return retrain_id
        same_model = self._list_publishing(self.control.finished_ids, spec.model)
        admission.check({other.superseding_snapshot for other in same_model if other.snapshot == spec.snapshot})
        self._enqueue(record, retrain, now, is_runnable=not waiting_reason)
        return retrain_id

    def _enqueue(self, record: RetrainRecord, retrain: RetrainInput, now: float, *, is_runnable: bool) -> None:
        control = self.control
        superseded = [other for other in self.list_unfinished() if is_runnable and self._supersedes(record, other)]
        encoded_input = encode_stored(retrain)
        self._check_limits(record, is_runnable, len(encoded_input), {other.id for other in superseded})
        control.advance_revision()
        control.models.setdefault(record.model, ModelRecord())
        if record.id in control.finished_ids:
            control.finished_ids.remove(record.id)
        self._put_record(record)
        self._writes[INPUT_PREFIX + record.id], self.submitted_inputs[record.id] = encoded_input, retrain
        if is_runnable:
            self._append_runnable(record.id)
        else:
            control.waiting_ids.append(record.id)
        for other in superseded:
            self._put_record(replace(other, superseding_snapshot=record.snapshot))
            self.fail(other.id, f"superseded by retrain {record.id} of snapshot {record.snapshot!r}", now)
        if len(waiting := self._list_publishing(control.waiting_ids, record.model)) > MAX_WAITING_COUNT:
            self.fail(waiting[0].id, f"{MAX_WAITING_COUNT} later retrains also wait for a snapshot", now)
        schedule = control.schedule
        if is_runnable and record.has_priority and not is_older(record.snapshot, schedule.preloaded_snapshot or ""):
            schedule.preloaded_snapshot = None

    def _append_runnable(self, retrain_id: str) -> None:
        """A retrain with priority precedes the others, which keep their order and their saved rounds."""
        self.control.runnable_ids.append(retrain_id)
        self.control.runnable_ids.sort(key=lambda other_id: not self.records[other_id].has_priority)

    def _list_publishing(self, retrain_ids: list[str], model_name: str) -> list[RetrainRecord]:
        records = (self.records[retrain_id] for retrain_id in retrain_ids)
        return [record for record in records if record.publish and record.model == model_name]

    def _supersedes(self, record: RetrainRecord, other: RetrainRecord) -> bool:
        if (record.model, record.publish) != (other.model, other.publish):
            return False
        if record.snapshot != other.snapshot:
            return record.publish and not is_older(record.snapshot, other.snapshot)
        return other.id in self.control.runnable_ids and record.content_digest != other.content_digest

    def _check_limits(
        self, record: RetrainRecord, is_runnable: bool, input_byte_count: int, superseded_ids: set[str]
    ) -> None:
        if input_byte_count > MAX_INPUT_BYTES:
            raise ApiError(
                ErrorCode.TOO_LARGE,
                f"the manifest, the settings and the initial model compress to {input_byte_count} bytes; "
                f"the limit is {MAX_INPUT_BYTES}",
            )
        self.check_model_count(record.model)
        ahead_ids = set(self.control.runnable_ids if is_runnable else self.control.waiting_ids) - superseded_ids
        ahead_count = sum(self.records[other_id].has_priority == record.has_priority for other_id in ahead_ids)
        if ahead_count >= MAX_RUNNABLE_COUNT:
            raise ApiError(ErrorCode.CONFLICT, f"{ahead_count} retrains are queued; wait or cancel one")

    def check_model_count(self, model_name: str) -> None:
        names = {DEFAULT_MODEL, model_name, *self.control.models, *self.control.named_schedules}
        if len(names) > MAX_MODEL_COUNT:
            raise ApiError(
                ErrorCode.CONFLICT, f"model {model_name!r} would exceed the limit of {MAX_MODEL_COUNT} models"
            )

    def cancel(self, retrain_id: str, revision: int | None, now: float) -> None:
        record = self.records[retrain_id]
        if record.is_resubmitted:
            change = f"retrain {retrain_id} has been submitted again"
            require_revision(revision, record.submitted_revision, self.control.revision, change)
        self._put_record(replace(record, cancelled_revision=self.control.advance_revision()))
        self.fail(retrain_id, "cancelled by an operator", now)

    def resolve(self, retrain_id: str, resolved_id: str) -> None:
        """Make `retrain_id` an alias of `resolved_id`, which names the files that the snapshot has now."""
        self._store_finished_record(replace(self.records[retrain_id], resolved_id=resolved_id))

    def set_reason(self, retrain_id: str, reason: str) -> bool:
        """Return whether the reason has changed."""
        if self.records[retrain_id].reason == reason[:MAX_REASON_LENGTH]:
            return False
        self._put_record(replace(self.records[retrain_id], reason=reason[:MAX_REASON_LENGTH]))
        return True

    def has_successor(self) -> bool:
        """Return whether `requeue_active` would let another retrain run."""
        first_records = [self.records[retrain_id] for retrain_id in self.control.runnable_ids[:2]]
        return len(first_records) == 2 and first_records[0].has_priority == first_records[1].has_priority

    def requeue_active(self, reason: str, head_version: int) -> None:
        """Move the active retrain behind the others of its priority. It will start again from its first round."""
        retrain_id = self.control.runnable_ids.pop(0)
        self._append_runnable(retrain_id)
        self._restart(self.records[retrain_id], reason, head_version)

    def _restart(self, record: RetrainRecord, reason: str, head_version: int) -> None:
        record = replace(record, attempt=record.attempt + 1, after_version=head_version)
        self._put_record(replace(record, round_count=0, rounds=[], version=None, reason=reason[:MAX_REASON_LENGTH]))

    def add_round(self, summary: RoundSummary, now: float) -> None:
        record = self.records[summary.retrain_id]
        # A retrain that could not read its checkpoint has started again from round 1.
        earlier_rounds = [item for item in record.rounds if item.round_number < summary.round_number]
        rounds = [*earlier_rounds, summarize_round(summary, now)][-MAX_RECORDED_ROUND_COUNT:]
        self._put_record(replace(record, rounds=rounds, round_count=summary.round_number, version=summary.version))

    def finish(self, retrain_id: str, outcome: Outcome, now: float) -> None:
        record = replace(apply_outcome(self.records[retrain_id], outcome, now), resolved_id=None)
        self._newly_finished.append(record)
        self._store_finished_record(record)
        self._update_model(record)
        if record.state == RetrainState.PUBLISHED:
            self.control.models[record.model].publication_revision = self.control.advance_revision()

    def _update_model(self, finished: RetrainRecord) -> None:
        model = self.control.models.setdefault(finished.model, ModelRecord())
        update_newest_verdict(self.control, finished)
        if finished.publish and finished.is_finished:
            model.last_outcome, model.last_retrain_id = finished.state, finished.id
        if finished.state == RetrainState.PUBLISHED:
            model.label, model.content_digest = finished.get_label(), finished.content_digest

    def fail(self, retrain_id: str, reason: str, now: float) -> None:
        self.finish(retrain_id, Outcome(state=RetrainState.FAILED, reason=reason), now)

    def republish(self, source: RetrainRecord, version: int, now: float) -> None:
        """Record that an operator has published the model of the retrain `source` as `version`."""
        if source.state in (RetrainState.REJECTED, RetrainState.CANDIDATE):
            self._store_finished_record(apply_publication(source, version))
            if source.publish:
                self._update_model(self.records[source.id])
        model = self.control.models.setdefault(source.model, ModelRecord())
        model.label = source.get_label() or model.label
        model.verdicts.pop(source.snapshot, None)
        model.publication_revision = self.control.advance_revision()
        for record in self.list_queued(source.model):
            if is_older(record.snapshot, source.snapshot) and not record.allows_older:
                self.fail(record.id, f"superseded by version {version} of snapshot {source.snapshot!r}", now)
            elif record.round_count > 0 or record.id == self.control.runnable_ids[0]:
                # Its warm start and its gate's baseline are those of the withdrawn model.
                self._restart(record, f"restarted, because version {version} was published", version)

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
        self.submitted_inputs.pop(record.id, None)
        while len(self.control.finished_ids) > RETAINED_RECORD_COUNT:
            expired_id = self.control.finished_ids.pop(0)
            del self.records[expired_id]
            self._writes[RECORD_PREFIX + expired_id] = None


def apply_outcome(record: RetrainRecord, outcome: Outcome, now: float) -> RetrainRecord:
    return replace(
        record,
        state=outcome.state,
        reason=outcome.reason[:MAX_REASON_LENGTH],
        is_input_error=outcome.is_input_error,
        gate=outcome.gate,
        shard_errors=outcome.shard_errors,
        finished_at=now,
    )


def apply_publication(record: RetrainRecord, version: int) -> RetrainRecord:
    """Return the rejected retrain or the candidate `record` as published in `version`."""
    reason = f"published by an operator, although the release gate rejected it: {record.reason}"
    if record.state == RetrainState.CANDIDATE:
        reason = f"promoted by an operator from version {record.version}: {record.reason}"
    return replace(record, state=RetrainState.PUBLISHED, version=version, reason=reason)


def convert_to_candidate(outcome: Outcome) -> Outcome:
    """Return the outcome of a retrain that does not publish. The gate reports on it, and decides nothing."""
    if outcome.state == RetrainState.REJECTED:
        outcome = replace(outcome, reason=f"converged, but the release gate would reject it: {outcome.reason}")
    return outcome if outcome.state == RetrainState.FAILED else replace(outcome, state=RetrainState.CANDIDATE)


def summarize_round(summary: RoundSummary, committed_at: float) -> RoundOverview:
    return RoundOverview(
        version=summary.version,
        round_number=summary.round_number,
        kind=summary.kind,
        uses_reference=summary.uses_reference,
        shard_count=len(summary.shards) + summary.unlisted_shard_count,
        absent_shard_count=len(summary.absent_shards) + summary.unlisted_absent_count,
        coverage=summary.coverage,
        loss=summary.loss,
        gap_estimate=summary.gap_estimate,
        weights=summary.weights,
        rejections=summary.rejections,
        contribution_bytes=summary.contribution_bytes,
        timings=summary.timings,
        committed_at=committed_at,
        worker_count=summary.worker_count,
        moved_split_count=summary.moved_split_count,
    )
