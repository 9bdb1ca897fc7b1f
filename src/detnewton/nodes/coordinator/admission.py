"""Whether a retrain may replace what is in service or queued. These rules apply inside one model.

`check_publication` holds for every writer, at admission and again in the transaction that publishes.

A request can be delivered long after its client has repeated it elsewhere. One that would undo a later change is
therefore accepted only with a `revision` that shows that its client knew of the change. See journal/delayed-writes.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import ModelRecord, RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.window_changes import WindowChange, classify_window_change
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.log import VersionLog


@dataclass(frozen=True, kw_only=True)
class PublishedModel:
    retrain_id: str
    snapshot: str
    label: str | None = None
    """None in a model of release 0.1.0."""
    is_republished: bool = False
    """An operator chose it: by a revert, an override or a promotion."""
    is_partial: bool = False
    """Its retrain left data out."""


class SupersededError(ApiError):
    """A newer snapshot or a later request is in service or queued."""

    def __init__(self, message: str, snapshot: str) -> None:
        super().__init__(ErrorCode.CONFLICT, message)
        self.snapshot = snapshot


def describe_published_model(log: VersionLog, model_name: str) -> PublishedModel | None:
    """Return the model in service as of the last confirmed head."""
    if (entry := log.get_channel(Channel.PUBLISHED, model_name)) is None:
        return None
    model = entry.decode_model()
    return PublishedModel(
        retrain_id=entry.retrain_id,
        snapshot=model.snapshot,
        label=model.label,
        is_republished=entry.is_operator_choice,
        is_partial=model.coverage < 1,
    )


def require_revision(revision: int | None, change_revision: int, current_revision: int, change: str) -> None:
    """Refuse a write that would undo `change`, unless its `revision` is at least `change_revision`."""
    if revision is None or not change_revision <= revision <= current_revision:
        raise ApiError(
            ErrorCode.CONFLICT,
            f"{change}, and this request may be a delayed copy of an earlier one; "
            f"to apply it now, send it with ?revision={current_revision}",
        )


def is_new_write(revision: int | None, change_revision: int) -> bool:
    """Return whether a write that finds its effect in place is known to have been sent after that change.

    It then counts as a change itself, so that no write that was sent before it can undo what it has confirmed.
    """
    return revision is not None and revision >= change_revision


def check_publication(record: RetrainRecord, published: PublishedModel | None, model: ModelRecord) -> None:
    """Raise `ApiError` unless the model of `record` may replace `published`."""
    check_order(record, published, model)
    if not record.allows_label_change:
        _check_label(record, get_label_in_service(published, model))


def get_label_in_service(published: PublishedModel | None, model: ModelRecord) -> str | None:
    return (published and published.label) or model.label


def get_pending_label(records: Iterable[RetrainRecord]) -> str | None:
    """Return the label of the last request among the unfinished `records`."""
    unfinished = (record for record in records if not record.is_finished)
    last = max(unfinished, key=lambda record: record.request_revision, default=None)
    return last.get_label() if last else None


def check_order(record: RetrainRecord, published: PublishedModel | None, model: ModelRecord) -> None:
    """Snapshots are ordered by their names. Equal names, and names without an order, are ordered by their requests."""
    must_be_newer = record.is_finished if record.is_scheduled else not record.allows_older
    if published is not None and must_be_newer and precedes_in_cycle(record, published, model):
        raise _build_order_error(record.snapshot, published.snapshot)
    if published is None or is_older(published.snapshot, record.snapshot):
        return
    if record.name_cycle and not record.is_finished and record.snapshot != published.snapshot:
        return  # The retrain of a later snapshot would have superseded it when that was queued.
    if is_older(record.snapshot, published.snapshot) and not record.allows_older:
        raise _build_order_error(record.snapshot, published.snapshot)
    # An unfinished retrain confirms its files before it publishes, so other files than those in service are newer.
    is_correction = not record.is_finished and _has_other_files(record, published.snapshot, model.content_digest)
    if model.request_revision > record.request_revision and not (published.is_republished or is_correction):
        raise SupersededError(
            f"superseded by retrain {published.retrain_id} of snapshot {published.snapshot!r}, "
            "which was requested later and is in service",
            published.snapshot,
        )


def precedes_in_cycle(record: RetrainRecord, published: PublishedModel, model: ModelRecord) -> bool:
    """Return whether a schedule chose the wrapping name in service, and `record` can only be of an earlier time."""
    cycle = model.name_cycle
    if cycle is None or cycle.get_snapshot() != published.snapshot:
        return False
    # An unlisted request may wait for a future snapshot, and `named_at` may be from a clock that was ahead.
    is_comparable = record.is_finished or (record.is_listed and cycle.named_at <= record.submitted_at)
    return is_comparable and cycle.is_previous_name(record.snapshot, record.submitted_at)


def _build_order_error(snapshot: str, newer_snapshot: str) -> SupersededError:
    return SupersededError(
        f"snapshot {snapshot!r} is older than {newer_snapshot!r}, which is published or queued; "
        "to replace the newer model anyway, set allow_older (--allow-older)",
        newer_snapshot,
    )


def build_repetition_error(retrain_id: str, difference: str) -> ApiError:
    return ApiError(
        ErrorCode.CONFLICT,
        f"this request may repeat retrain {retrain_id}, {difference}, and whose model has been replaced; "
        "to replace the model in service anyway, set allow_older (--allow-older)",
    )


def _check_label(record: RetrainRecord, expected_label: str | None) -> None:
    if expected_label is not None and record.get_label() not in (None, expected_label):
        raise ApiError(
            ErrorCode.CONFLICT,
            f"model {record.model!r} predicts the label {expected_label!r}, not {record.get_label()!r}; train "
            "another model (--model NAME), or set allow_label_change (--allow-label-change) to replace this one",
        )


def _has_other_files(record: RetrainRecord, snapshot: str, content_digest: str) -> bool:
    return snapshot == record.snapshot and content_digest not in ("", record.content_digest)


def _is_repetition(record: RetrainRecord, earlier: RetrainRecord) -> bool:
    """Return whether both have the same request, and the same files in each snapshot that both have listed.

    Verdicts, retention and late snapshots change which older snapshots a window has, and with them the retrain's id.
    """
    # A finished record of format version 3 or below has no `request_id`.
    if earlier.request_id:
        is_same_request = earlier.request_id == record.request_id
    elif earlier.settings is None:  # They were too long for the record.
        is_same_request = earlier.settings_digest == record.settings_digest
    else:
        is_same_request = earlier.settings == record.settings
    return is_same_request and has_same_files(record, earlier)


def has_same_files(record: RetrainRecord, earlier: RetrainRecord) -> bool:
    """Return whether both have the same newest snapshot, and the same files in each snapshot that both have listed."""
    return (
        record.snapshot == earlier.snapshot
        and record.has_content(earlier.content_digest)
        and all(earlier.window_keys.get(name, key) == key for name, key in record.window_keys.items())
    )


def is_uncorrected_repetition(record: RetrainRecord, published: RetrainRecord) -> bool:
    """Return whether the unfinished `record` would put the data of the retrain `published` in service again."""
    if published.state != RetrainState.PUBLISHED:
        return False
    window_size = record.settings.window if record.settings else len(published.window_keys) + 1
    change = classify_window_change(record, published, window_size)
    return _is_repetition(record, published) and change is not WindowChange.DELIBERATE


@dataclass(frozen=True, kw_only=True)
class Admission:
    """One submission, and the state of its model."""

    retrain: RetrainInput
    record: RetrainRecord
    """What the submission would add to the queue."""
    previous: RetrainRecord | None
    """The finished retrain of the same id."""
    published: PublishedModel | None
    model: ModelRecord
    queued: Sequence[RetrainRecord]
    """The model's runnable publishing retrains."""
    history: Sequence[RetrainRecord]
    """Every stored record of the model's publishing retrains, or for a candidate, of its candidates. No aliases."""
    withdrawn: Sequence[RetrainRecord] = ()
    """The snapshot's retrains that have been in service, as the version log has them."""
    predecessor_ids: Sequence[str] = ()
    """The retrains of which `record` is a follow-up, directly or through others."""
    is_accepted: bool
    """The request was accepted earlier under another id, because its snapshot was incomplete or has changed."""
    current_revision: int

    def find_cancelled_retrain(self) -> RetrainRecord | None:
        """Return the request's last retrain if that was cancelled, unless it is known to have had other files."""
        record = self.record
        copies = [
            other
            for other in self.history
            if other.request_id == record.request_id or other.id == record.id or _is_repetition(record, other)
        ]
        last = max(copies, key=lambda other: max(other.request_revision, other.cancelled_revision), default=None)
        if last is None or not last.cancelled_revision:
            return None
        is_unlisted = record.request_id in (last.id, record.id)
        return last if last.id == record.id or is_unlisted or _is_repetition(record, last) else None

    def find_cancelled_files(self) -> RetrainRecord | None:
        """Return the request's last retrain of the same listed files, if that was cancelled."""
        record = self.record
        copies = [r for r in self.history if r.is_listed and (r.id == record.id or _is_repetition(record, r))]
        last = max(copies, key=lambda other: max(other.request_revision, other.cancelled_revision), default=None)
        return last if last is not None and last.cancelled_revision else None

    def find_replaced_retrain(self) -> RetrainRecord | None:
        """Return the request's published retrain, under any id, if a new one would undo a revert or a later hour.

        Raise `ApiError` if the window's snapshots have changed, and the request may still be a repetition.
        """
        record, published = self.record, self.published
        if published is None or not record.publish or (record.allows_older and not record.is_scheduled):
            return None
        if published.snapshot == record.snapshot and not published.is_republished:
            return None
        # A stored record without `request_id` has no `window_keys`, so the version log's copy has precedence.
        withdrawn_ids = {other.id for other in self.withdrawn}
        records = {other.id: other for other in self.withdrawn}
        records |= {other.id: other for other in self.history if other.request_id or other.id not in withdrawn_ids}
        for other in self.withdrawn:  # Its digest is that of `record` if its snapshot has only gained a manifest.
            if other.content_digest:
                records[other.id] = replace(records[other.id], content_digest=other.content_digest)
        copies = [r for r in records.values() if r.state == RetrainState.PUBLISHED and _is_repetition(record, r)]
        copies.sort(key=lambda other: other.submitted_revision, reverse=True)
        if record.is_scheduled or not (published.is_republished or is_older(published.snapshot, record.snapshot)):
            return next(iter(copies), None)
        changes = [classify_window_change(record, other, self.retrain.spec.settings.window) for other in copies]
        if WindowChange.NONE in changes:
            return copies[changes.index(WindowChange.NONE)]
        revision = self.retrain.revision
        for other, change in zip(copies, changes, strict=True):
            if change is not WindowChange.DELIBERATE or revision is None or revision < self.model.decision_revision:
                if not published.is_republished and change is not WindowChange.GAP:
                    return other
                lost_names = other.window_keys.keys() - record.window_keys.keys()
                name = min(lost_names or record.window_keys.keys() - other.window_keys.keys())
                verb = "gained" if name in record.window_keys else "lost"
                raise build_repetition_error(other.id, f"whose window has since {verb} snapshot {name!r}")
        return None

    def is_new_attempt_needed(self) -> bool:
        """Return whether to run the retrain although `previous` has finished."""
        previous, published = self.previous, self.published
        if previous is None:
            return True
        if previous.request_revision > self.record.request_revision:  # A later copy of the request has already run.
            return False
        if previous.state == RetrainState.FAILED:
            was_paused = previous.is_withdrawn and previous.superseding_snapshot is None
            return not self.retrain.is_scheduled or self.is_accepted or was_paused or previous.id == previous.request_id
        if previous.is_unpublished_partial:
            return not self.retrain.is_scheduled
        if previous.state != RetrainState.PUBLISHED or not self.record.publish or published is None:
            return False
        if published.retrain_id == previous.id:
            return any(_has_other_files(self.record, other.snapshot, other.content_digest) for other in self.queued)
        if self.retrain.is_scheduled:
            return self._is_published_model_outdated()
        # Repeating a request must not undo a revert or a later hour.
        return self.retrain.allows_older or (published.snapshot == previous.snapshot and not published.is_republished)

    def is_follow_up_needed(self) -> bool:
        """Return whether an operator repeats the partial retrain in service, or its rejected partial follow-up."""
        published, revision = self.published, self.retrain.revision
        is_retry = self.previous is not None and self.previous.is_unpublished_partial
        retrain_ids = [self.record.id, *(self.predecessor_ids if is_retry else ())]
        if published is None or not published.is_partial or published.retrain_id not in retrain_ids:
            return False
        if self.retrain.is_scheduled or self.queued or not self.record.publish:
            return False
        change_revision = max(self.model.publication_revision, self.model.decision_revision)
        return not published.is_republished if revision is None else revision >= change_revision

    def is_operator_request(self) -> bool:
        """Return whether a client has just sent it, as opposed to the schedule or a change of its files."""
        return not (self.retrain.is_scheduled or self.is_accepted)

    def is_confirmation(self, unfinished: RetrainRecord) -> bool:
        """Return whether a client repeats `unfinished`, and knew of its last submission and cancellation."""
        cancelled = self.find_cancelled_retrain()
        revisions = [unfinished.last_request_revision, cancelled.cancelled_revision if cancelled else 0]
        revisions += [r.late_cancellation_revision for r in self.history if r.request_id == unfinished.request_id]
        return self.is_operator_request() and is_new_write(self.retrain.revision, max(revisions))

    def has_other_change_times(self) -> bool:
        """Return whether a file of `previous` may have been replaced by one of equal size and modification time."""
        previous = self.previous
        if previous is None or previous.state == RetrainState.FAILED:
            return False
        return previous.change_digest not in ("", self.record.change_digest)

    def is_reread_safe(self) -> bool:
        """Return whether running `previous` again undoes nothing, even if its files have the same content."""
        previous, published = self.previous, self.published
        if previous is None or not self.record.publish:
            return True
        if self.queued:
            return False
        if published is not None and previous.state == RetrainState.PUBLISHED:
            return published.retrain_id == previous.id and not published.is_republished
        return (self.model.published_version or 0) <= (previous.version or previous.after_version)

    def check(self) -> None:
        """Raise `ApiError` unless the retrain may run."""
        record = self.record
        if record.publish:
            check_order(record, self.published, self.model)
            if not record.allows_older:
                self._check_order()
            if record.is_scheduled and self.published and self._is_superseded_by(self.published):
                raise _build_order_error(record.snapshot, self.published.snapshot)
            if not record.allows_label_change:
                label = get_pending_label(self.queued) or get_label_in_service(self.published, self.model)
                _check_label(record, label or (get_pending_label(self.history) if record.is_scheduled else None))
        self.check_revision()

    def check_revision(self) -> None:
        """Raise `ApiError` if the request may undo a change that came after it was sent."""
        if self.is_accepted:
            cancelled = self.find_cancelled_retrain()
            if cancelled and cancelled.cancelled_revision > self.record.last_request_revision:
                raise ApiError(ErrorCode.CONFLICT, f"the same request was cancelled as retrain {cancelled.id}")
            if self.previous and self.previous.late_cancellation_revision > self.record.last_request_revision:
                raise ApiError(ErrorCode.CONFLICT, f"the same request was cancelled as retrain {self.previous.id}")
        elif self.retrain.revision is not None:
            change_revision, change = max(self._list_undone_changes())
            require_revision(self.retrain.revision, change_revision, self.current_revision, change)
        elif not self.retrain.is_scheduled:
            if possible_change := self._find_possibly_later_change():
                require_revision(None, 0, self.current_revision, possible_change)
            if self.previous is not None:
                self._check_later_changes(self.previous)

    def _is_superseded_by(self, published: PublishedModel) -> bool:
        """Return whether `published` has superseded an earlier due time's retrain of the same name and cycle."""
        cycle = self.record.name_cycle
        if cycle is None or any(other.id == published.retrain_id and other.allows_older for other in self.history):
            return False
        return any(
            other.superseding_snapshot == published.snapshot != other.snapshot == self.record.snapshot
            and other.name_cycle is not None
            and cycle.is_same_cycle(other.name_cycle.named_at)
            for other in self.history
        )

    def _check_order(self) -> None:
        snapshot = self.record.snapshot
        superseding_snapshots = {other.superseding_snapshot for other in self.history if other.snapshot == snapshot}
        for other in (item.snapshot for item in (*self.queued, self.published) if item is not None):
            if other != snapshot and (is_older(snapshot, other) or other in superseding_snapshots):
                raise _build_order_error(snapshot, other)
        for queued in self.queued:
            if queued.name_cycle and queued.name_cycle.is_earlier(snapshot):
                raise _build_order_error(snapshot, queued.snapshot)

    def _list_undone_changes(self) -> Iterator[tuple[int, str]]:
        """Yield the revision and the description of each change that the retrain would undo."""
        record, model, published = self.record, self.model, self.published
        yield 0, f"the current revision is {self.current_revision}"
        yield model.expired_cancellation_revision, f"a retrain of model {record.model!r} was cancelled"
        for other in self.history:
            is_copy = other.request_id == record.request_id or other.id == record.id
            if other.last_cancellation_revision and (is_copy or (record.publish and other.snapshot == record.snapshot)):
                yield other.last_cancellation_revision, f"retrain {other.id} was cancelled"
            if record.publish and not other.is_finished and not is_copy and self._would_undo(other):
                yield other.last_request_revision, f"retrain {other.id} has been submitted"
        if not record.publish or published is None:
            return
        change = f"the published version of model {record.model!r} has changed"
        yield model.decision_revision, change
        if is_older(record.snapshot, published.snapshot) or precedes_in_cycle(record, published, model):
            yield model.service_revision, change
        elif not is_older(published.snapshot, record.snapshot) and model.request_id != record.request_id:
            yield max(model.request_revision, model.confirmation_revision), change

    def _would_undo(self, unfinished: RetrainRecord) -> bool:
        """A newer snapshot ordinarily follows an older one, whichever request arrives first."""
        if is_older(unfinished.snapshot, self.record.snapshot):
            return unfinished.allows_older or unfinished.allows_label_change
        return unfinished in self.queued or not is_older(self.record.snapshot, unfinished.snapshot)

    def _find_possibly_later_change(self) -> str | None:
        """Without a revision, a first copy cannot be told from a new request, so it may only move the model forward."""
        if cancelled := self.find_cancelled_retrain():
            return f"retrain {cancelled.id} was cancelled"
        if not self.record.publish:
            return None
        snapshot, published = self.record.snapshot, self.published
        for other in (*self.queued, published):
            if other is not None and is_older(snapshot, other.snapshot):
                return f"the newer snapshot {other.snapshot!r} is published or queued"
        if published is not None and precedes_in_cycle(self.record, published, self.model):
            return f"the newer snapshot {published.snapshot!r} is published or queued"
        if published is not None and published.is_republished:
            snapshots = [other.snapshot for other in self.history if other.state == RetrainState.PUBLISHED]
            snapshots += [published.snapshot, self.model.newest_snapshot]
            if any(snapshot == other or is_older(snapshot, other) for other in snapshots):
                return "an operator has chosen the model in service"
        return None

    def _check_later_changes(self, previous: RetrainRecord) -> None:
        changes = [(previous.cancelled_revision, "was cancelled")]
        if self.record.publish:
            changes += [
                (other.submitted_revision, f"is followed by retrain {other.id}")
                for other in self.queued
                if not self._is_outdated(other.snapshot, other.content_digest)
            ]
            is_in_service = self.published is not None and self.published.retrain_id == previous.id
            if not is_in_service and not self._is_published_model_outdated():
                changes.append((self.model.publication_revision, "was submitted before the model in service"))
        change_revision, change = max(changes)
        if change_revision > previous.submitted_revision:
            description = f"retrain {previous.id} {change}"
            require_revision(self.retrain.revision, change_revision, self.current_revision, description)

    def _is_published_model_outdated(self) -> bool:
        published = self.published
        if published is None or published.is_republished:
            return False
        return self._is_outdated(published.snapshot, self.model.content_digest)

    def _is_outdated(self, snapshot: str, content_digest: str) -> bool:
        """Return whether the files have just been found to differ, which holds however late the request arrives."""
        return self.retrain.is_manifest_current and _has_other_files(self.record, snapshot, content_digest)
