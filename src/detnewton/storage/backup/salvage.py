"""Builds a valid chain from one with damaged entries, for a backup of the last disk.

A damaged entry becomes a lost version that changes no model's state. Each later entry keeps its number and its model,
and its own change is applied to the new parent. So the digests differ from the original ones after the first loss.
A copy of a lost version gets an outcome, so that it stands for its retrain's last round. No other copy has one.
"""

from collections.abc import Iterable, Iterator, Set
from functools import partial

import msgspec
from msgspec.structs import replace

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.entry import (
    CheckpointReference,
    EncodedEntry,
    Entry,
    ModelState,
    build_empty_entry,
    build_removal_entry,
)

_FIRST_UNMIGRATED_FORMAT_VERSION = 2


def salvage_chain(chain: Iterable[EncodedEntry | None]) -> Iterator[EncodedEntry]:
    """Yield a resolved entry for each of `chain`, which starts at version 1 and has None for a damaged entry."""
    parent: EncodedEntry | None = None
    lost_count, lost_versions = 0, set[int]()
    for version, encoded in enumerate(chain, start=1):
        if encoded is None:
            lost_count += 1
            lost_versions.add(version)
            continue
        for _ in range(lost_count):
            yield (parent := _build_lost_entry(parent or encoded, parent))
        lost_count = 0
        if lost_versions and parent is not None:
            encoded = EncodedEntry.encode_entry(_rebase_entry(encoded.entry, parent, lost_versions))
        yield (parent := encoded.merge_parent(parent.entry) if parent else encoded)
    if parent is None:
        raise CorruptFileError("every entry in history/versions is missing or altered")
    for _ in range(lost_count):
        yield (parent := _build_lost_entry(parent, parent))


def _build_lost_entry(template: EncodedEntry, parent: EncodedEntry | None) -> EncodedEntry:
    return EncodedEntry.encode_entry(replace(build_empty_entry(template.entry, parent), is_lost=True))


def _rebase_entry(entry: Entry, parent: EncodedEntry, lost_versions: Set[int]) -> Entry:
    if entry.is_removal:
        return build_removal_entry(entry.model_name, parent, entry.committed_at).entry
    previous = parent.entry.get_state(entry.model_name)
    state = _apply_change(entry, previous)
    published_version = entry.get_state(entry.model_name).published_version
    if entry.is_renewal and entry.record_digest is not None and published_version != previous.published_version:
        # The publication is lost, but its renewal has the same model, and takes its place.
        state = replace(state, latest_version=entry.version, published_version=entry.version)
        entry = replace(
            entry,
            is_renewal=False,
            is_restored=True,
            source_version=published_version,
            record_digest=None,
            dependency_digests=[],
            summary=msgspec.Raw(b"null"),
        )
    if entry.source_version in lost_versions:
        reason = f"the entry of version {entry.source_version} is lost, and version {entry.version} has its model"
        entry = replace(entry, outcome=Outcome(state=RetrainState.PUBLISHED, reason=reason))
    return replace(
        entry,
        format_version=max(entry.format_version, _FIRST_UNMIGRATED_FORMAT_VERSION),
        parent_digest=parent.digest,
        models=({} if entry.is_partial else parent.entry.models) | {entry.model_name: state},
    )


def _apply_change(entry: Entry, previous: ModelState) -> ModelState:
    """Return `previous` with those fields of the entry's own model that the entry has set."""
    stored = entry.get_state(entry.model_name)
    select_checkpoint = partial(_select_checkpoint, entry.version)
    published_checkpoint = select_checkpoint(stored.published_checkpoint, previous.published_checkpoint)
    return ModelState(
        latest_version=entry.version if stored.latest_version == entry.version else previous.latest_version,
        published_version=entry.version if entry.is_published else previous.published_version,
        checkpoint=select_checkpoint(stored.checkpoint, previous.checkpoint),
        published_checkpoint=stored.published_checkpoint if entry.is_published else published_checkpoint,
        candidate_checkpoint=select_checkpoint(stored.candidate_checkpoint, previous.candidate_checkpoint),
    )


def _select_checkpoint(
    version: int, stored: CheckpointReference | None, previous: CheckpointReference | None
) -> CheckpointReference | None:
    return stored if stored is not None and stored.version == version else previous
