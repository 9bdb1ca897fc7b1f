"""The retrain queue: submission, priority, superseding and bounded retention. No I/O; time is an argument."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from detnewton.api import ErrorCode, RoundOverview
from detnewton.formats.codec import encode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.admission import (
    Admission,
    PublishedModel,
    SupersededError,
    check_order,
    check_publication,
    has_same_files,
    is_new_write,
    is_uncorrected_repetition,
    require_revision,
)
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    INPUT_PREFIX,
    RECORD_PREFIX,
    ControlState,
    ModelRecord,
    RetrainInput,
    RetrainRecord,
    Sampling,
    compute_content_digest,
    encode_stored,
    get_alias_key,
)
from detnewton.nodes.coordinator.snapshot_order import get_form, is_older
from detnewton.nodes.coordinator.stated_rates import store_finished_rate, store_rate
from detnewton.nodes.coordinator.verdicts import remove_verdict, update_newest_verdict
from detnewton.verdicts.ledger import compute_settings_digest

# One transaction can supersede every unfinished publishing retrain of a model. These limits keep it within etcd's 128
# operations and 1.5 MiB. Retrains with priority are counted apart, so that a sweep cannot use up their limit.
MAX_RUNNABLE_COUNT = 32
MAX_WAITING_COUNT = 8
MAX_INPUT_BYTES = 1_000_000
MAX_RECORDED_SETTINGS_BYTES = 4096
MAX_RECORDED_ROUND_COUNT = 100
MAX_REASON_LENGTH = 4000
MAX_COPIED_REASON_LENGTH = 500
"""In `ModelRecord.last_failure`, which each change of the queue rewrites."""
RETAINED_RECORD_COUNT = 100
MAX_ALIAS_COUNT = 100
"""In each of 256 keys."""
MAX_MODEL_COUNT = 100
"""Every archive entry holds the state of every model."""


class QueueFullError(ApiError):
    """The same retrain can be queued once another has finished."""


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
            for retrain_id in control.finished_ids + control.runnable_ids + control.waiting_ids:
                control.ensure_model(records[retrain_id].model).published_version = None
            for retrain_id in control.finished_ids:
                self._update_model(records[retrain_id])
        if not any(model.stated_rates for model in control.models.values()):  # They were only in the records.
            finished = (records[retrain_id] for retrain_id in control.finished_ids)
            for record in sorted((item for item in finished if item.is_finished), key=lambda item: item.submitted_at):
                store_finished_rate(control, record)

    def has_writes(self) -> bool:
        return bool(self._writes) or encode_stored(self.control) != self._saved_control

    def take_writes(self) -> dict[str, bytes | None]:
        """Return the keys changed since the last call. None deletes a key."""
        writes, self._writes = self._writes, {}
        if encode_stored(self.control) != self._saved_control:
            self.control.save_count += 1
            writes[CONTROL_KEY] = self._saved_control = encode_stored(self.control)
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

    def list_unfinished_publishing(self, model_name: str) -> list[RetrainRecord]:
        return self._list_publishing(self.control.runnable_ids + self.control.waiting_ids, model_name)

    def list_other_labels(self, model_name: str) -> set[str]:
        """Return the labels of the other models, including models that have not published yet."""
        labels = [(name, model.label or model.unpublished_label) for name, model in self.control.models.items()]
        labels += [(r.model, r.get_label()) for r in self.records.values() if r.state != RetrainState.FAILED]
        return {label for name, label in labels if label is not None and name != model_name}

    def submit(
        self,
        retrain: RetrainInput,
        now: float,
        head_version: int,
        waiting_reason: str = "",
        published: PublishedModel | None = None,
        expired: RetrainRecord | None = None,
        origin: RetrainRecord | None = None,
        withdrawn: Sequence[RetrainRecord] = (),
        follow_ups: Sequence[RetrainRecord] = (),
    ) -> str:
        """Queue a retrain, unless it is a repetition that needs no new attempt, and return its id.

        `published` is its model in service. `expired` is the record of its id, if only the version log has one.
        `origin` is the record under which the request was accepted, if its files have appeared or changed since.
        For `withdrawn`, see `Admission`. The repetition of a retrain that has follow-ups is that of the newest one.
        `follow_ups` must include those that only the version log has.
        """
        if origin is not None:
            retrain = replace(
                retrain,
                allows_older=origin.allows_older,
                allows_label_change=origin.allows_label_change,
                is_scheduled=origin.is_scheduled,
                is_automatic_follow_up=origin.is_automatic_follow_up,
                revision=origin.request_revision,
                # Under another id, a requested follow-up is equivalent to a new request for its current files.
                keeps_coverage=retrain.keeps_coverage and (origin.is_automatic_follow_up or retrain.is_reread),
            )
        records = {item.id: item for item in (expired, *follow_ups) if item} | self.records
        predecessor_ids = []
        while (follow_up := _find_follow_up(records, retrain)) and follow_up.state != RetrainState.FAILED:
            predecessor_ids.append(retrain.spec.compute_id())
            retrain = derive_follow_up(retrain)
        spec = retrain.spec
        retrain_id = spec.compute_id()
        previous = records.get(retrain_id)
        record = self._create_record(retrain, now, head_version, waiting_reason or "queued", previous, origin)
        admission = Admission(
            retrain=retrain,
            record=record,
            previous=previous if previous and previous.is_finished else None,
            published=published,
            model=self.control.get_model(spec.model),
            queued=self.list_queued(spec.model),
            history=[r for r in self.records.values() if _get_target(r) == _get_target(record) and not r.resolved_id],
            withdrawn=withdrawn,
            predecessor_ids=predecessor_ids,
            is_accepted=origin is not None,
            current_revision=self.control.revision,
        )
        if previous and not previous.is_finished and previous.resolved_id is None:
            self._merge_request(previous, admission)
            return retrain_id
        if previous and admission.is_follow_up_needed():
            return self.submit_follow_up(previous, replace(retrain, keeps_coverage=True), now, head_version, origin)
        if not admission.is_new_attempt_needed():
            # A schedule does not repeat a failed or cancelled retrain.
            if previous and admission.has_other_change_times() and not (retrain.is_scheduled and follow_up):
                retrain = replace(retrain, is_reread=admission.is_reread_safe(), keeps_coverage=True)
                if retrain.is_reread or (retrain.allows_older and not retrain.is_scheduled):
                    admission.check()
                    return self.submit_follow_up(previous, retrain, now, head_version, origin)
            if previous and published and published.retrain_id == retrain_id and admission.is_operator_request():
                self.confirm_publication(previous, retrain.revision)
            return retrain_id
        if not waiting_reason and (replaced := admission.find_replaced_retrain()):
            return replaced.id
        if retrain.is_scheduled and (cancelled := admission.find_cancelled_files()):
            return cancelled.id
        if retrain.is_scheduled and origin is None and (cancelled := admission.find_cancelled_retrain()):
            # A schedule with `allows_older` reuses its names for new snapshots.
            cycle, named_at = retrain.name_cycle, cancelled.name_cycle.named_at if cancelled.name_cycle else None
            if not retrain.allows_older or (cycle and cycle.is_same_cycle(named_at or cancelled.submitted_at)):
                return cancelled.id
        admission.check()
        if previous and previous.is_unpublished_partial and not waiting_reason:  # Its id keeps naming its own model.
            return self.submit_follow_up(previous, retrain, now, head_version, origin)
        self._enqueue(record, retrain, now, is_runnable=not waiting_reason)
        return retrain_id

    def _merge_request(self, unfinished: RetrainRecord, admission: Admission) -> None:
        """Give `unfinished` the permissions of another request for the same retrain."""
        record = admission.record
        merged = replace(
            unfinished,
            allows_older=unfinished.allows_older or record.allows_older,
            allows_label_change=unfinished.allows_label_change or record.allows_label_change,
        )
        if admission.is_accepted:
            merged = replace(
                merged,
                request_revision=max(unfinished.request_revision, record.request_revision),
                confirmation_revision=max(unfinished.confirmation_revision, record.confirmation_revision),
                is_resubmitted=unfinished.is_resubmitted or record.request_revision > unfinished.request_revision,
            )
        elif merged != unfinished:
            admission.check_revision()
            merged = replace(merged, request_revision=self.control.advance_revision())
        elif admission.is_confirmation(merged):
            merged = replace(merged, confirmation_revision=self.control.advance_revision())
        is_scheduled = unfinished.is_scheduled and record.is_scheduled
        merged = replace(merged, is_scheduled=is_scheduled, name_cycle=record.name_cycle or unfinished.name_cycle)
        if admission.is_operator_request() and not record.has_content(admission.model.content_digest):
            merged = replace(merged, is_automatic_follow_up=False)  # It now stands for a requested correction.
        if merged != unfinished:
            self._put_record(merged)

    def confirm_publication(self, source: RetrainRecord, revision: int | None, *, is_decision: bool = False) -> None:
        """Record a write that asks for the model in service, whose retrain is `source`. See `is_new_write`."""
        model = self.control.ensure_model(source.model)
        if is_new_write(revision, model.service_revision):
            model.confirmation_revision = self.control.advance_revision()
            if is_decision:
                model.decision_revision = model.confirmation_revision
                for record in self._list_publishing(self.control.waiting_ids, source.model):
                    if is_new_write(revision, record.last_request_revision) and may_repeat_publication(record, model):
                        self._put_record(replace(record, allows_older=False))
            remove_verdict(self.control, source)
            store_rate(self.control, source)

    def check_publication(self, retrain_id: str, published: PublishedModel | None) -> None:
        """Raise `ApiError` unless the unfinished retrain may replace `published`, its model in service."""
        record = self.records[retrain_id]
        if record.publish:
            record = _inherit_label_permission(record, self.list_queued(record.model))
            check_publication(record, published, self.control.get_model(record.model))

    def submit_follow_up(
        self,
        partial: RetrainRecord,
        retrain: RetrainInput,
        now: float,
        head_version: int,
        origin: RetrainRecord | None = None,
    ) -> str:
        """Queue `retrain`, the input of the finished retrain `partial`, under a new id, and return that."""
        failed, retrain = _find_follow_up(self.records, retrain), derive_follow_up(retrain)
        if retrain.is_automatic_follow_up:
            origin = replace(partial, is_resubmitted=False)
        elif retrain.is_reread and failed is None:  # It keeps the position of `partial` in the order of requests.
            request_revision = max(partial.request_revision, self.control.get_model(partial.model).request_revision)
            origin = replace(partial, is_resubmitted=False, request_revision=request_revision)
        elif failed and failed.cancelled_revision:
            change = f"retrain {failed.id} was cancelled"
            require_revision(retrain.revision, failed.cancelled_revision, self.control.revision, change)
        reason = f"queued as a follow-up of {partial.id}"
        record = self._create_record(retrain, now, head_version, reason, failed, origin)
        self._enqueue(record, retrain, now, is_runnable=True)
        if partial.id in self.records:
            repeated_at = partial.repeated_at if retrain.is_automatic_follow_up else now
            self._put_record(replace(partial, follow_up_id=record.id, repeated_at=repeated_at))
        return record.id

    def _create_record(
        self,
        retrain: RetrainInput,
        now: float,
        head_version: int,
        reason: str,
        previous: RetrainRecord | None,
        origin: RetrainRecord | None,
    ) -> RetrainRecord:
        spec = retrain.spec
        return RetrainRecord(
            id=spec.compute_id(),
            snapshot=spec.snapshot,
            settings=spec.settings if len(encode_value(spec.settings)) <= MAX_RECORDED_SETTINGS_BYTES else None,
            submitted_at=now,
            content_digest=compute_content_digest(spec.manifest, spec.listing_digest),
            content_digest_without_manifest=compute_content_digest(
                spec.manifest, retrain.listing_digest_without_manifest or spec.listing_digest
            ),
            attempt=previous.attempt + 1 if previous else 1,
            after_version=head_version,
            reason=reason[:MAX_REASON_LENGTH],
            model=spec.model,
            publish=spec.publish,
            label=spec.settings.label,
            allows_older=retrain.allows_older,
            skipped_snapshots=retrain.skipped_snapshots,
            snapshot_key=retrain.snapshot_key,
            window_keys=retrain.window_keys,
            settings_digest=compute_settings_digest(spec.settings),
            sampling=Sampling.from_settings(spec.settings),
            is_resubmitted=previous is not None or (origin is not None and origin.is_resubmitted),
            submitted_revision=self.control.revision + 1,
            is_automatic_follow_up=retrain.is_automatic_follow_up,
            change_digest=retrain.change_digest,
            is_reread=retrain.is_reread,
            confirmation_revision=origin.confirmation_revision if origin else 0,
            name_cycle=retrain.name_cycle or (origin.name_cycle if origin else None),
            request_id=spec.compute_request_id(),
            request_revision=origin.request_revision if origin else self.control.revision + 1,
            allows_label_change=retrain.allows_label_change,
            is_scheduled=retrain.is_scheduled and not retrain.is_automatic_follow_up,
        )

    def _enqueue(self, record: RetrainRecord, retrain: RetrainInput, now: float, *, is_runnable: bool) -> None:
        control = self.control
        superseded = [other for other in self.list_unfinished() if is_runnable and self._supersedes(record, other)]
        encoded_input = encode_stored(retrain)
        self._check_limits(record, is_runnable, len(encoded_input), {other.id for other in superseded})
        control.advance_revision()
        control.ensure_model(record.model)
        if record.id in control.finished_ids:
            control.finished_ids.remove(record.id)
            self._expire_cancellation(self.records[record.id])
        self._put_record(_inherit_label_permission(record, superseded))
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
        """A retrain with priority preempts one without, which keeps its saved rounds."""
        active, record = self.get_active(), self.records[retrain_id]
        self.control.runnable_ids.append(retrain_id)
        self._activate_retrain(active.id if active and active.has_priority >= record.has_priority else retrain_id)

    def _activate_retrain(self, retrain_id: str) -> None:
        """The others follow by priority. Within one priority, those that have yielded after a delay are last."""
        records = sorted(
            (self.records[other_id] for other_id in self.control.runnable_ids),
            key=lambda record: (record.id != retrain_id, not record.has_priority, record.yielded_at or 0.0),
        )
        self.control.runnable_ids = [record.id for record in records]

    def _list_publishing(self, retrain_ids: list[str], model_name: str) -> list[RetrainRecord]:
        records = (self.records[retrain_id] for retrain_id in retrain_ids)
        return [record for record in records if record.publish and record.model == model_name]

    def _supersedes(self, record: RetrainRecord, other: RetrainRecord) -> bool:
        if record.is_automatic_follow_up or record.is_reread or _get_target(record) != _get_target(other):
            return False
        is_later = record.request_revision >= other.request_revision
        if record.snapshot != other.snapshot:
            is_cyclic = record.allows_older and other.allows_older
            if record.is_scheduled and (is_cyclic or (other.is_scheduled and (record.name_cycle or other.name_cycle))):
                return record.publish and is_later  # The names of a schedule with `allows_older` wrap around.
            if (cycle := other.name_cycle) and (
                cycle.has_name(record.snapshot) or get_form(record.snapshot) == get_form(other.snapshot)
            ):
                return record.publish and cycle.is_later(record.snapshot, record.submitted_at)
            if (cycle := record.name_cycle) and cycle.has_name(other.snapshot):
                return cycle.is_earlier(other.snapshot)
            is_newer = is_older(other.snapshot, record.snapshot)
            return record.publish and (is_newer or (is_later and not is_older(record.snapshot, other.snapshot)))
        return is_later and other.id in self.control.runnable_ids and not record.has_content(other.content_digest)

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
            raise QueueFullError(ErrorCode.CONFLICT, f"{ahead_count} retrains are queued; wait or cancel one")

    def is_full(self, record: RetrainRecord) -> bool:
        """Return whether the waiting `record` would exceed the limit of runnable retrains."""
        runnable = [self.records[retrain_id] for retrain_id in self.control.runnable_ids]
        ahead = [r for r in runnable if r.has_priority == record.has_priority and not self._supersedes(record, r)]
        return len(ahead) >= MAX_RUNNABLE_COUNT

    def check_model_count(self, model_name: str) -> None:
        names = {DEFAULT_MODEL, model_name, *self.control.models, *self.control.named_schedules}
        if len(names) > MAX_MODEL_COUNT:
            raise ApiError(
                ErrorCode.CONFLICT, f"model {model_name!r} would exceed the limit of {MAX_MODEL_COUNT} models"
            )

    def cancel(self, retrain_id: str, revision: int | None, now: float) -> None:
        """The request's other unfinished retrains end too, since each would continue with the same current files.

        A later request for other files continues. If it still waits for them, `Admission.check_revision` compares them.
        """
        record = self.records[retrain_id]
        copies = [r for r in self.list_unfinished() if r.id != retrain_id and r.request_id == record.request_id]
        waiting_copies = [r for r in copies if r.id in self.control.waiting_ids]
        if retrain_id not in self.control.waiting_ids:  # A waiting retrain stands for any files.
            last_revision = record.last_request_revision
            copies = [r for r in copies if r.last_request_revision <= last_revision or has_same_files(r, record)]
        request_revision = max(item.last_request_revision for item in (*copies, *waiting_copies, record))
        if record.is_resubmitted or revision is not None or request_revision > record.last_request_revision:
            change = f"retrain {retrain_id} has been submitted again"
            require_revision(revision, request_revision, self.control.revision, change)
        for item in (*copies, record):
            self._put_record(replace(item, cancelled_revision=self.control.advance_revision()))
            self.fail(item.id, "cancelled by an operator", now)

    def confirm_cancellation(self, failed: RetrainRecord, revision: int | None) -> None:
        """Record the cancellation of a retrain that has already failed. See `is_new_write`."""
        waiting = (self.records[retrain_id] for retrain_id in self.control.waiting_ids)
        requests = [failed, *(record for record in waiting if record.request_id == failed.request_id)]
        request_revision = max(record.last_request_revision for record in requests)
        if not is_new_write(revision, max(request_revision, failed.last_cancellation_revision)):
            return
        stored = self.records.get(failed.id)
        if stored and stored.is_scheduled and stored.is_withdrawn and stored.superseding_snapshot is None:
            # The schedule would submit it again when it resumes, so this cancellation is the one that ends it.
            self._put_record(replace(stored, is_withdrawn=False, cancelled_revision=self.control.advance_revision()))
        elif stored:
            self._put_record(replace(stored, late_cancellation_revision=self.control.advance_revision()))
        elif is_new_write(revision, self.control.get_model(failed.model).expired_cancellation_revision):
            self.control.ensure_model(failed.model).expired_cancellation_revision = self.control.advance_revision()

    def refuse(self, retrain_id: str, error: ApiError, now: float) -> None:
        """Fail an accepted retrain that may no longer publish."""
        if isinstance(error, SupersededError):
            self.withdraw(retrain_id, str(error), now, error.snapshot)
        else:
            self.fail(retrain_id, str(error), now)

    def withdraw(self, retrain_id: str, reason: str, now: float, superseding_snapshot: str | None = None) -> None:
        """Fail a retrain for a `reason` that needs no operator."""
        record = replace(self.records[retrain_id], is_withdrawn=True, superseding_snapshot=superseding_snapshot)
        self._put_record(record)
        self.fail(retrain_id, reason, now)

    def withdraw_scheduled(self, model_name: str, now: float) -> None:
        """End the retrains of a paused schedule. If it resumes within their interval, it submits them again."""
        state = self.control.get_schedule(model_name)
        for record in self.list_unfinished_publishing(model_name):
            if record.is_scheduled:
                self.withdraw(record.id, "cancelled, because its schedule was paused", now)
                if record.snapshot == state.last_snapshot:
                    state.fired_due_times, state.last_snapshot = state.fired_due_times[:-1], None

    def migrate_record(self, retrain_id: str, retrain: RetrainInput) -> None:
        """Fill in the fields that an unfinished record of format version 3 or below has only in its input."""
        record = self.records[retrain_id]
        migrated = replace(
            record,
            request_id=retrain.spec.compute_request_id(),
            request_revision=record.submitted_revision,
            allows_older=retrain.allows_older,
            # A retrain of format version 1 was accepted without a check of its label, and has no revision.
            allows_label_change=retrain.allows_label_change or not record.submitted_revision,
            is_scheduled=retrain.is_scheduled and not retrain.is_automatic_follow_up,
        )
        self._put_record(migrated)

    def adopt_outcome(self, finished: RetrainRecord) -> None:
        """Replace an unfinished record by `finished`, which was rebuilt from the version log."""
        self._store_finished_record(finished)
        self._writes[INPUT_PREFIX + finished.id] = None

    def resolve(self, retrain_id: str, resolved_id: str, aliases: Mapping[str, str]) -> None:
        """Make `retrain_id` an alias of `resolved_id`, which names the files that the snapshot has now.

        `aliases` is the stored value of `get_alias_key(retrain_id)`.
        """
        pairs = [*(pair for pair in aliases.items() if pair[0] != retrain_id), (retrain_id, resolved_id)]
        self._writes[get_alias_key(retrain_id)] = encode_stored(pairs[-MAX_ALIAS_COUNT:])
        schedule = self.control.get_schedule(self.records[retrain_id].model)
        if schedule.resolved_retrain_id in (retrain_id, self.records[retrain_id].resolved_id or retrain_id):
            schedule.resolved_retrain_id = resolved_id
        self._store_finished_record(replace(self.records[retrain_id], resolved_id=resolved_id))
        self._writes[INPUT_PREFIX + retrain_id] = None

    def set_reason(self, retrain_id: str, reason: str) -> bool:
        """Return whether the reason has changed."""
        if self.records[retrain_id].reason == reason[:MAX_REASON_LENGTH]:
            return False
        self._put_record(replace(self.records[retrain_id], reason=reason[:MAX_REASON_LENGTH]))
        return True

    def find_successor(self) -> RetrainRecord | None:
        """Return the retrain that runs if the active one yields. One with priority runs again after each other one."""
        if len(self.control.runnable_ids) < 2:
            return None
        active, *others = (self.records[retrain_id] for retrain_id in self.control.runnable_ids)
        return min(others, key=lambda record: record.yielded_at or 0.0) if active.has_priority else others[0]

    def yield_active(self, delay: str | None, now: float) -> None:
        """Activate the successor. `delay` is the reason if the active retrain is delayed. It keeps its saved rounds."""
        active, successor = self.get_active(), self.find_successor()
        if active is None or successor is None:
            return
        reason = (delay or f"preempted by retrain {successor.id}")[:MAX_REASON_LENGTH]
        self._put_record(replace(active, reason=reason, yielded_at=None if delay is None else now))
        self._activate_retrain(successor.id)

    def _restart(self, record: RetrainRecord, reason: str, head_version: int) -> None:
        record = replace(record, attempt=record.attempt + 1, after_version=head_version)
        self._put_record(replace(record, round_count=0, rounds=[], version=None, reason=reason[:MAX_REASON_LENGTH]))

    def restart_after_error(self, retrain_id: str, reason: str, head_version: int) -> None:
        record = self.records[retrain_id]
        self._restart(replace(record, error_count=record.error_count + 1), f"restarted after an {reason}", head_version)

    def add_round(self, summary: RoundSummary, now: float) -> None:
        record = self.records[summary.retrain_id]
        # A retrain that could not read its checkpoint has started again from round 1.
        earlier_rounds = [item for item in record.rounds if item.round_number < summary.round_number]
        rounds = [*earlier_rounds, summarize_round(summary, now)][-MAX_RECORDED_ROUND_COUNT:]
        record = replace(record, rounds=rounds, round_count=summary.round_number, version=summary.version)
        self._put_record(replace(record, reason="queued", yielded_at=None))
        for other in (self.records[other_id] for other_id in self.control.runnable_ids):
            if other.id != record.id and other.round_count > 0 and _get_target(other) == _get_target(record):
                # The version log holds one checkpoint for each target.
                self._restart(other, other.reason, summary.version)

    def finish(self, retrain_id: str, outcome: Outcome, now: float) -> None:
        record = replace(apply_outcome(self.records[retrain_id], outcome, now), resolved_id=None)
        self._newly_finished.append(record)
        last = self.records.get(self.control.get_model(record.model).last_retrain_id, record)
        self._store_outcome(record, is_last=_replaces_outcome(record, last))
        store_finished_rate(self.control, record)
        if record.state != RetrainState.PUBLISHED:
            return
        model = self.control.models[record.model]
        if (record.allows_older or record.allows_label_change) and not record.is_scheduled:
            model.decision_revision = max(model.decision_revision, record.request_revision)
        self._record_publication(record, record.version, now)
        published = PublishedModel(retrain_id=record.id, snapshot=record.snapshot)
        for other in self.list_unfinished_publishing(record.model):
            try:
                check_order(other, published, model)
            except SupersededError as error:
                self.refuse(other.id, error, now)

    def _store_outcome(self, record: RetrainRecord, *, is_last: bool = True) -> None:
        """A model keeps the inputs of its last retrain and of its last published one, which may be submitted again."""
        model = self.control.ensure_model(record.model)
        input_ids = {record.id, model.last_retrain_id, model.published_retrain_id}
        self._store_finished_record(record)
        if record.publish or record.state != RetrainState.PUBLISHED:
            self._update_model(record, is_last=is_last)
        for retrain_id in input_ids - {"", model.last_retrain_id, model.published_retrain_id}:
            if retrain_id not in self.control.runnable_ids + self.control.waiting_ids:
                self._writes[INPUT_PREFIX + retrain_id] = None

    def _record_publication(self, source: RetrainRecord, version: int | None, now: float) -> None:
        model = self.control.models[source.model]
        if model.published_version == 0 or is_older(model.newest_snapshot, source.snapshot):
            model.newest_snapshot = source.snapshot
        model.name_cycle = source.name_cycle or model.name_cycle
        model.publication_revision, model.published_version = self.control.advance_revision(), version
        for record in self.list_queued(source.model):
            if record.is_automatic_follow_up:
                self.fail(record.id, "the partial model that it would replace is no longer in service", now)
            elif record.is_reread:
                self.withdraw(record.id, f"superseded by version {version}", now)

    def _update_model(self, finished: RetrainRecord, *, is_last: bool = True) -> None:
        model = self.control.ensure_model(finished.model)
        update_newest_verdict(self.control, finished)
        # The partial model or its replacement is in service, so a failed automatic follow-up needs no operator.
        is_ignored = finished.is_automatic_follow_up and finished.state == RetrainState.FAILED
        if is_last and finished.publish and finished.is_finished and not (is_ignored or finished.is_withdrawn):
            model.last_outcome, model.last_retrain_id = finished.state, finished.id
            is_failure = finished.state != RetrainState.PUBLISHED and finished.superseding_snapshot is None
            model.last_failure = shorten_record(finished) if is_failure else None
        if finished.state == RetrainState.PUBLISHED:
            model.label, model.content_digest = finished.get_label(), finished.content_digest
            model.published_retrain_id = finished.id
            model.request_id, model.request_revision = finished.request_id, finished.request_revision
        elif finished.state in (RetrainState.REJECTED, RetrainState.CANDIDATE):
            model.unpublished_label = finished.get_label()

    def fail(self, retrain_id: str, reason: str, now: float) -> None:
        self.finish(retrain_id, Outcome(state=RetrainState.FAILED, reason=reason), now)

    def republish(self, source: RetrainRecord, version: int, now: float, replaced_id: str = "") -> None:
        """Record that an operator has published the model of the retrain `source` as `version`.

        `replaced_id` is the retrain that was in service. After a revert, that is not `published_retrain_id`.
        """
        is_withheld = source.state in (RetrainState.REJECTED, RetrainState.CANDIDATE)
        replaced_records = [  # Without those whose repetitions are those of `source`.
            other
            for retrain_id in (replaced_id, self.control.get_model(source.model).published_retrain_id)
            if (other := self.records.get(retrain_id)) and other.id != source.id
            if not (is_withheld and other.request_id == source.request_id != "")
        ]
        if is_withheld and self.records.get(source.id, source) == source:  # Otherwise a later attempt has the id.
            last = self.records.get(self.control.get_model(source.model).last_retrain_id)
            is_last = last is None or not is_older(source.snapshot, last.snapshot)
            self._store_outcome(apply_publication(source, version), is_last=is_last)
        model = self.control.ensure_model(source.model)
        model.label = source.get_label() or model.label
        remove_verdict(self.control, source)
        self._record_publication(source, version, now)
        model.decision_revision = model.publication_revision
        store_rate(self.control, source)
        if (last := self.records.get(model.last_retrain_id)) and (
            is_older(last.snapshot, source.snapshot) or (is_withheld and not is_older(source.snapshot, last.snapshot))
        ):
            model.last_outcome = RetrainState.PUBLISHED  # Repeating or overriding `last` would undo this publication.
        restart_reason = f"restarted, because version {version} was published"
        for record in self.list_unfinished_publishing(source.model):
            if _has_older_snapshot(record, source):
                reason = f"superseded by version {version} of snapshot {source.snapshot!r}"
                self.withdraw(record.id, reason, now, source.snapshot)
            elif replaced := next((r for r in replaced_records if is_uncorrected_repetition(record, r)), None):
                self.withdraw(record.id, f"it repeats retrain {replaced.id}, which version {version} has replaced", now)
            elif record.round_count > 0 or record is self.get_active():
                # Its warm start and its gate's baseline are those of the withdrawn model.
                self._restart(record, restart_reason, version)
            elif record.id in self.control.waiting_ids and may_repeat_publication(record, model):
                self._put_record(replace(record, allows_older=False))  # Its files may be those of a replaced model.
        active = self.get_active()
        if active and not active.publish and active.model == source.model and active.round_count == 0:
            self._restart(active, restart_reason, version)  # No checkpoint retains the Hessian that it has loaded.

    def _put_record(self, record: RetrainRecord) -> None:
        self.records[record.id] = record
        self._writes[RECORD_PREFIX + record.id] = encode_stored(record)

    def _store_finished_record(self, record: RetrainRecord) -> None:
        """Store `record` as the newest finished one, and delete the records beyond the retained count."""
        for ids in (self.control.runnable_ids, self.control.waiting_ids, self.control.finished_ids):
            if record.id in ids:
                ids.remove(record.id)
        self.control.finished_ids.append(record.id)
        self._put_record(record)
        self.submitted_inputs.pop(record.id, None)
        while len(self.control.finished_ids) > RETAINED_RECORD_COUNT:
            self.control.finished_ids.remove(expired_id := self._choose_expired_id())
            self._expire_cancellation(self.records.pop(expired_id))
            self._writes[RECORD_PREFIX + expired_id] = None

    def _expire_cancellation(self, record: RetrainRecord) -> None:
        """Call it when `record` is deleted or overwritten."""
        if revision := record.last_cancellation_revision:
            model = self.control.ensure_model(record.model)
            model.expired_cancellation_revision = max(model.expired_cancellation_revision, revision)

    def _choose_expired_id(self) -> str:
        """Return the oldest record of the target that has the most, so that no target evicts another's share."""
        ids_by_target = defaultdict(list)
        for retrain_id in self.control.finished_ids:
            ids_by_target[_get_target(self.records[retrain_id])].append(retrain_id)
        return max(ids_by_target.values(), key=len)[0]


def _get_target(record: RetrainRecord) -> tuple[str, bool]:
    """A model's publishing retrains are one target, and its candidates are another."""
    return record.model, record.publish


def _replaces_outcome(finished: RetrainRecord, last: RetrainRecord) -> bool:
    """An automatic follow-up must not hide the outcome of a later request, `last`, that still needs an operator."""
    has_later_request = last.request_revision > finished.request_revision and last.request_id != finished.request_id
    if not (finished.is_automatic_follow_up and has_later_request):
        return True
    if finished.state == RetrainState.REJECTED and (last.cancelled_revision or last.superseding_snapshot):
        return True
    return finished.snapshot == last.snapshot and not has_same_files(finished, last)


def _has_older_snapshot(unfinished: RetrainRecord, source: RetrainRecord) -> bool:
    """The names of a schedule with `allows_older` wrap around, so only its `name_cycle` orders them."""
    if unfinished.name_cycle:
        return unfinished.name_cycle.is_later(source.snapshot, source.submitted_at)
    return is_older(unfinished.snapshot, source.snapshot) and not (unfinished.allows_older and unfinished.is_scheduled)


def may_repeat_publication(unfinished: RetrainRecord, model: ModelRecord) -> bool:
    """The `allows_older` of a due retrain only orders wrapping names, also once a request has merged into it."""
    is_due = unfinished.is_scheduled or unfinished.name_cycle is not None
    return unfinished.allows_older and not is_due and not is_older(model.newest_snapshot, unfinished.snapshot)


def _inherit_label_permission(record: RetrainRecord, others: list[RetrainRecord]) -> RetrainRecord:
    """`record` may change the label if it runs in place of one of `others` that may make the same change."""
    is_allowed = any(other.allows_label_change and other.get_label() == record.get_label() for other in others)
    return replace(record, allows_label_change=True) if is_allowed else record


def shorten_record(record: RetrainRecord) -> RetrainRecord:
    """Keep what `status` shows and what identifies the request."""
    return RetrainRecord(
        id=record.id,
        snapshot=record.snapshot,
        settings=None,
        submitted_at=record.submitted_at,
        content_digest=record.content_digest,
        state=record.state,
        reason=record.reason[:MAX_COPIED_REASON_LENGTH],
        finished_at=record.finished_at,
        version=record.version,
        is_input_error=record.is_input_error,
        model=record.model,
        label=record.get_label(),
        cancelled_revision=record.cancelled_revision,
        request_id=record.request_id,
        name_cycle=record.name_cycle,
    )


def _find_follow_up(records: Mapping[str, RetrainRecord], retrain: RetrainInput) -> RetrainRecord | None:
    return records.get(derive_follow_up(retrain).spec.compute_id())


def derive_follow_up(retrain: RetrainInput) -> RetrainInput:
    return replace(retrain, spec=replace(retrain.spec, follow_up_number=retrain.spec.follow_up_number + 1))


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
    slowest = max(summary.slowest_shards.items(), key=lambda item: item[1], default=(None, None))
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
        slowest_worker=slowest[0],
        slowest_worker_seconds=slowest[1],
    )
