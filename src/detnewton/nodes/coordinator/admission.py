"""Whether a submission may replace what is in service or queued. These rules apply inside one model.

A request can be delivered long after its client has repeated it elsewhere. One that would undo a later change is
therefore accepted only with a `revision` that shows that its client knew of the change. See journal/delayed-writes.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from detnewton.api import ErrorCode
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import ModelRecord, RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.snapshot_order import is_older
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


def describe_published_model(log: VersionLog, model_name: str) -> PublishedModel | None:
    """Return the model in service as of the last confirmed head."""
    if (entry := log.get_channel(Channel.PUBLISHED, model_name)) is None:
        return None
    model = entry.decode_model()
    return PublishedModel(
        retrain_id=entry.retrain_id,
        snapshot=model.snapshot,
        label=model.label,
        is_republished=entry.source_version is not None,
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
    current_revision: int

    def is_new_attempt_needed(self) -> bool:
        """Return whether to run the retrain although `previous` has finished."""
        previous, published = self.previous, self.published
        if previous is None or previous.state == RetrainState.FAILED:
            return True
        if previous.state != RetrainState.PUBLISHED or not self.record.publish or published is None:
            return False
        if published.retrain_id == previous.id:
            return any(self._has_other_files(other.snapshot, other.content_digest) for other in self.queued)
        if self.retrain.is_scheduled:
            return self._is_published_model_outdated()
        # Repeating a request must not undo a revert or a later hour.
        return self.retrain.allows_older or (published.snapshot == previous.snapshot and not published.is_republished)

    def is_follow_up_needed(self) -> bool:
        """Return whether an operator repeats the partial retrain that is in service."""
        published, revision = self.published, self.retrain.revision
        if published is None or not published.is_partial or published.retrain_id != self.record.id:
            return False
        if self.retrain.is_scheduled or self.queued or not self.record.publish:
            return False
        return not published.is_republished if revision is None else revision >= self.model.publication_revision

    def check(self, superseding_snapshots: set[str | None]) -> None:
        """Raise `ApiError` unless the retrain may run. `superseding_snapshots` have superseded its snapshot before."""
        if self.record.publish and not self.retrain.allows_older:
            self._check_order(superseding_snapshots)
        if self.retrain.is_scheduled:
            return
        if self.record.publish and not self.retrain.allows_label_change:
            self._check_label()
        if self.previous is not None:
            self._check_later_changes(self.previous)

    def _check_order(self, superseding_snapshots: set[str | None]) -> None:
        snapshot = self.record.snapshot
        for other in (item.snapshot for item in (*self.queued, self.published) if item is not None):
            if other != snapshot and (is_older(snapshot, other) or other in superseding_snapshots):
                raise ApiError(
                    ErrorCode.CONFLICT,
                    f"snapshot {snapshot!r} is older than {other!r}, which is published or queued; "
                    "to replace the newer model anyway, set allow_older (--allow-older)",
                )

    def _check_label(self) -> None:
        published_label = (self.published and self.published.label) or self.model.label
        other_label = self.queued[-1].get_label() if self.queued else published_label
        if other_label not in (None, self.record.label):
            raise ApiError(
                ErrorCode.CONFLICT,
                f"model {self.record.model!r} predicts the label {other_label!r}, not {self.record.label!r}; train "
                "another model (--model NAME), or set allow_label_change (--allow-label-change) to replace this one",
            )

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
        return self.retrain.is_manifest_current and self._has_other_files(snapshot, content_digest)

    def _has_other_files(self, snapshot: str, content_digest: str) -> bool:
        return snapshot == self.record.snapshot and content_digest not in ("", self.record.content_digest)
