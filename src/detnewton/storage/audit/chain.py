"""The audit's checks of each entry against its predecessors. They need no record, so they cover expired rounds."""

from collections.abc import Callable

import msgspec

from detnewton.errors import AuditError
from detnewton.formats.reports import RetrainState, RoundKind, RoundSummary
from detnewton.formats.settings import MINIMUM_COVERAGE
from detnewton.storage.log.entry import Entry, ModelState


def check_equal(version: int, description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AuditError(f"version {version}: {description} is {actual!r}, expected {expected!r}")


def check_entry(entry: Entry, parent: Entry | None, read_entry: Callable[[int], Entry]) -> None:
    try:
        model, summary = entry.decode_model(), entry.decode_summary()
    except msgspec.DecodeError as error:
        raise AuditError(f"version {entry.version}: the model or the summary is malformed: {error}") from error
    check_equal(entry.version, "the model's version", model.version, entry.version)
    if not entry.is_placeholder:
        check_equal(entry.version, "is_checkpoint", entry.is_checkpoint, bool(model.id_fields and not model.ids))
        expected_digest = model.ids.sha256 if model.ids else None
        check_equal(entry.version, "the coefficient file", entry.coefficient_digest, expected_digest)
    if entry.source_version is None and summary is not None and entry.record_digest is not None:
        _check_summary(entry.version, summary)
        check_equal(entry.version, "is_renewal", entry.is_renewal, summary.kind is RoundKind.RENEWAL)
        _check_round(entry, parent)
        if entry.is_renewal:
            _check_renewal(entry, read_entry)
    elif entry.source_version is not None and parent is not None and 1 <= entry.source_version < entry.version:
        _check_republish(entry, parent, read_entry(entry.source_version))
    elif entry.is_renewal and not (entry.source_version or entry.record_digest or entry.outcome or model.converged):
        _check_placeholder(entry, parent)
    else:
        raise AuditError(f"version {entry.version} is neither a recorded round nor a republished earlier version")


def _check_summary(version: int, summary: RoundSummary) -> None:
    check_equal(version, "the summary's version", summary.version, version)
    if len(set(summary.shards)) != len(summary.shards):
        raise AuditError(f"version {version} violates P1: its summary counts a shard twice")
    if not summary.coverage >= MINIMUM_COVERAGE:
        raise AuditError(f"version {version} violates P3: coverage {summary.coverage} is below {MINIMUM_COVERAGE}")


def _check_round(entry: Entry, parent: Entry | None) -> None:
    check_equal(entry.version, "the checkpoint's version", entry.checkpoint and entry.checkpoint.version, entry.version)
    outcome_state = entry.outcome.state if entry.outcome else None
    if entry.is_checkpoint:
        check_equal(entry.version, "the outcome of a checkpoint", outcome_state, None)
    if outcome_state not in (None, RetrainState.FAILED):
        check_equal(entry.version, "is_candidate", entry.is_candidate, outcome_state is RetrainState.CANDIDATE)
    if entry.is_renewal:
        _check_models(entry, parent, published_checkpoint=entry.checkpoint)
    elif entry.is_candidate:
        _check_models(entry, parent, candidate_checkpoint=entry.checkpoint)
    elif entry.is_checkpoint:
        _check_models(entry, parent, checkpoint=entry.checkpoint)
    elif outcome_state is RetrainState.PUBLISHED:
        _check_publication(entry, parent, checkpoint=entry.checkpoint, published_checkpoint=entry.checkpoint)
    else:
        _check_models(entry, parent, latest_version=entry.version, checkpoint=entry.checkpoint)


def _check_renewal(entry: Entry, read_entry: Callable[[int], Entry]) -> None:
    published_version = entry.get_state(entry.model_name).published_version
    published = read_entry(published_version) if published_version else None
    if published is None or published.retrain_id != entry.retrain_id or entry.outcome is not None:
        raise AuditError(f"version {entry.version}: a renewal must follow the publication of its own retrain")
    if entry.decode_model() != msgspec.structs.replace(published.decode_model(), version=entry.version):
        raise AuditError(f"version {entry.version}: a renewal's model differs from version {published_version}")


def _check_placeholder(entry: Entry, parent: Entry | None) -> None:
    """It may only remove its model, or mark blobs as lost."""
    if parent is not None and entry.is_removal:
        parent = msgspec.structs.replace(parent, models=parent.models | {entry.model_name: ModelState()})
    elif parent is not None:
        lost_digests = parent.get_blob_digests() - entry.get_blob_digests()
        models = {name: state.mark_lost_blobs(lost_digests) for name, state in parent.models.items()}
        parent = msgspec.structs.replace(parent, models=models)
    _check_models(entry, parent)


def _check_republish(entry: Entry, parent: Entry, source: Entry) -> None:
    _check_publication(entry, parent, published_checkpoint=entry.get_state(entry.model_name).published_checkpoint)
    if source.is_lost:
        return
    check_equal(entry.version, "the model's name", entry.model_name, source.model_name)
    if entry.decode_model() != msgspec.structs.replace(source.decode_model(), version=entry.version):
        raise AuditError(f"version {entry.version}: the model differs from its source, version {source.version}")


def _check_publication(entry: Entry, parent: Entry | None, **changes: object) -> None:
    _check_models(entry, parent, latest_version=entry.version, published_version=entry.version, **changes)


def _check_models(entry: Entry, parent: Entry | None, **changes: object) -> None:
    """Check that the entry changes only the fields `changes`, and only those of its own model."""
    for name in sorted({entry.model_name, *entry.models, *(parent.models if parent else ())}):
        expected = parent.get_state(name) if parent else ModelState()
        if name == entry.model_name:
            expected = msgspec.structs.replace(expected, **changes)
        check_equal(entry.version, f"the state of model {name!r}", entry.get_state(name), expected)
