"""The retrains whose models have left service, from the version log, which outlasts their records."""

from contextlib import suppress
from itertools import product

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import RetrainSpec
from detnewton.model import Model
from detnewton.nodes.coordinator.admission import build_repetition_error, describe_published_model
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.identity import adopt_issued_id
from detnewton.nodes.coordinator.publications import Publication
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord, compute_content_digest
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key, is_older
from detnewton.nodes.coordinator.snapshots import compute_snapshots_digest, remove_manifest
from detnewton.nodes.coordinator.stored_state import rebuild_record
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.versions import read_trained_entry
from detnewton.storage.archive.entry import Channel, Entry
from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.log import MAX_PAGE_LENGTH


async def read_earlier_publications(term: LeaderTerm, retrain: RetrainInput) -> list[Publication]:
    """Return the publications of `retrain`'s snapshot, newest first, unless a repetition could undo nothing.

    The first search of a term reads every publication of the model, so call this before taking the queue's lock too.
    An unreadable entry ends the search if that or the queue's records have reached a snapshot that is not newer.
    """
    await term.read_head_version()
    spec, published = retrain.spec, describe_published_model(term.log, retrain.spec.model)
    if published is None or not spec.publish or (retrain.allows_older and not retrain.is_scheduled):
        return []
    if published.snapshot == spec.snapshot and not published.is_republished:
        return []
    model = term.queue.control.get_model(spec.model)
    if is_older(model.newest_snapshot, spec.snapshot):
        return []
    publications = []
    try:
        async for publication in term.publications.iterate_publications(spec.model):
            publications.append(publication)
    except HistoryUnavailableError:
        if not _has_passed_snapshot(term, spec, publications):
            raise
    else:
        names = [item.snapshot for item in publications if get_form(item.snapshot) == get_form(spec.snapshot)]
        if names and model.published_version == publications[0].version:
            model.newest_snapshot = max(names, key=get_sort_key)  # It is saved with the queue's next change.
    return [item for item in publications if item.snapshot == spec.snapshot]


def _has_passed_snapshot(term: LeaderTerm, spec: RetrainSpec, publications: list[Publication]) -> bool:
    names = [item.snapshot for item in publications if not item.is_copy and item.snapshot != spec.snapshot]
    records = term.queue.records.values()
    names += [
        record.snapshot for record in records if (record.model, record.state) == (spec.model, RetrainState.PUBLISHED)
    ]
    return any(not is_older(spec.snapshot, name) for name in names)


async def read_withdrawn_retrains(term: LeaderTerm, retrain: RetrainInput) -> list[RetrainRecord]:
    """Return the published retrains of `retrain`'s snapshot that it may repeat.

    Raise `ApiError` if it cannot be decided whether `retrain` repeats one.
    """
    spec, published = retrain.spec, describe_published_model(term.log, retrain.spec.model)
    content_digest = compute_content_digest(spec.manifest, spec.listing_digest)
    # A name that has been reused for other files makes the entries before format version 4 irrelevant.
    is_name_reused = retrain.allows_older and not (published and published.is_republished)
    records = []
    publications = await read_earlier_publications(term, retrain)
    listing_digests = _list_equivalent_digests(term, retrain) if publications else []
    content_digests = ["", *(compute_content_digest(spec.manifest, digest) for digest in listing_digests)]
    for publication in publications:
        if publication.content_digest not in content_digests:
            is_name_reused = True
            continue
        entry = await term.log.read_version(publication.version)
        if entry is None or (entry := await read_trained_entry(term.log, entry)).is_candidate:
            continue
        stored, record = term.queue.records.get(entry.retrain_id), await rebuild_record(term.log, entry)
        if record is None or (stored is not None and (stored.state != record.state or stored.resolved_id)):
            continue  # A later attempt has the id.
        if not record.request_id:
            record = None if is_name_reused else await _compare_legacy_record(term, retrain, entry, record, stored)
        elif record.content_digest in content_digests:
            record = replace(record, content_digest=content_digest)
        if record is not None:
            records.append(record)
    if all(record.request_id != spec.compute_request_id() for record in records):
        await _check_lost_entries(term, retrain)
    return records


def _list_equivalent_digests(term: LeaderTerm, retrain: RetrainInput) -> list[str]:
    """Return `listing_digest`, and that from before the snapshot had a manifest: a first one corrects no file."""
    spec = retrain.spec
    snapshot = term.catalogs.get_snapshots(spec, retrain.marker).get(spec.snapshot)
    if snapshot is None or compute_snapshots_digest([snapshot.identity]) != spec.listing_digest:
        return [spec.listing_digest]
    return list(dict.fromkeys([spec.listing_digest, compute_snapshots_digest([remove_manifest(snapshot)])]))


async def _check_lost_entries(term: LeaderTerm, retrain: RetrainInput) -> None:
    """Raise `ApiError` if an operator may have replaced a retrain of `retrain` whose entries are lost.

    It examines at most `MAX_PAGE_LENGTH` versions before the one in service: those after a republication's source,
    and those since the gate accepted the files of `retrain`.
    """
    spec, entry = retrain.spec, term.log.get_channel(Channel.PUBLISHED, retrain.spec.model)
    if entry is None or not spec.publish or not spec.listing_digest:
        return
    if (retrain.allows_older and not retrain.is_scheduled) or retrain.modified_at > entry.committed_at:
        return
    with suppress(HistoryUnavailableError):  # A damaged entry is repaired. Only a backup marks one as lost.
        original = await term.log.read_version(entry.copied_version or entry.version) or entry
        if retrain.modified_at > original.committed_at:
            return
        first_version = original.version
        if entry.is_operator_choice:
            first_version = min(first_version, (original.source_version or 0) + 1)
        count = min(original.version - first_version, MAX_PAGE_LENGTH)
        page = await term.log.read_page(original.version, count) if count > 0 else []
        copied_versions = {item.source_version for item in page}  # A copy stands for its lost source.
        if lost := next((item for item in page if item.is_lost and item.version not in copied_versions), None):
            raise ApiError(
                ErrorCode.CONFLICT,
                f"this request may repeat a retrain that version {original.version} has replaced, because the entry of "
                f"version {lost.version} is lost; to replace the model in service anyway, set allow_older "
                "(--allow-older)",
            )


async def _compare_legacy_record(
    term: LeaderTerm, retrain: RetrainInput, entry: Entry, record: RetrainRecord, stored: RetrainRecord | None
) -> RetrainRecord | None:
    """Return `record`, with the keys of `retrain` if that repeats it, or None if the two cannot be compared.

    Before format version 4, an entry has only the retrain's id, so that is computed again for its own window.
    """
    spec, model = retrain.spec, entry.decode_model()
    content_digest = compute_content_digest(spec.manifest, spec.listing_digest)
    snapshots = term.catalogs.get_snapshots(spec, retrain.marker)
    listing_digests = _list_equivalent_digests(term, retrain)
    if not all(name in snapshots and name in retrain.window_keys for name in model.older_snapshots):
        content_digests = [compute_content_digest(spec.manifest, digest) for digest in listing_digests]
        is_possible_copy = stored is None or (stored.content_digest in content_digests and not retrain.is_scheduled)
        if stored is None and retrain.modified_at > entry.committed_at:  # The name may have been reused.
            is_possible_copy = await _has_later_choice(term, entry)
        if is_possible_copy and _has_same_settings(model, retrain):
            raise build_repetition_error(entry.retrain_id, "whose window cannot be compared")
        return None
    older = [snapshots[name] for name in model.older_snapshots]
    windows = [item.identity for item in older], [remove_manifest(item) for item in older]
    window_digests = {compute_snapshots_digest(identities) if identities else "" for identities in windows}
    settings = stored.settings if stored else None
    reserved_names = (settings.reserved_columns if settings else None) or ()
    added_names = set(spec.get_requested_settings().reserved_columns or ()).difference(reserved_names)
    removed_names = set(reserved_names).difference(spec.settings.reserved_columns or ())
    for listing_digest, window_digest in product(listing_digests, window_digests):
        issued = replace(spec, listing_digest=listing_digest, window_digest=window_digest, snapshot_ages=())
        if (await adopt_issued_id(term, replace(retrain, spec=issued))).spec.compute_id() == entry.retrain_id:
            break
        issued = replace(issued, settings=replace(spec.settings, reserved_columns=reserved_names), implied_columns=())
        if removed_names and not added_names and issued.compute_id() == entry.retrain_id:
            if retrain.is_scheduled:
                break
            cause = f"in which a removed model may have reserved {min(removed_names)!r}"
            raise build_repetition_error(entry.retrain_id, cause)
    else:
        # An upgrade rewrites the manifests, whose former content is part of the id.
        has_manifest = any(remove_manifest(item) != item.identity for item in snapshots.values())
        modified_at = max([retrain.modified_at, *(item.files.end_time_ns / 1e9 for item in older)])
        has_same_settings = _has_same_settings(model, retrain)
        if settings:  # Other models imply some of the `reserved_columns`.
            settings = replace(settings, reserved_columns=spec.settings.reserved_columns)
            has_same_settings = settings == spec.settings and not added_names
        if has_manifest and has_same_settings and modified_at <= entry.committed_at and not retrain.is_scheduled:
            raise build_repetition_error(entry.retrain_id, "whose manifest may only have been rewritten")
        return record
    added_names = retrain.window_keys.keys() - {*model.older_snapshots, *retrain.skipped_snapshots}
    if added_names and not retrain.is_scheduled:
        raise build_repetition_error(entry.retrain_id, f"whose window has since gained snapshot {min(added_names)!r}")
    request_id = spec.compute_request_id()
    return replace(record, request_id=request_id, content_digest=content_digest, window_keys=retrain.window_keys)


async def _has_later_choice(term: LeaderTerm, entry: Entry) -> bool:
    """Return whether a revert, an override or a promotion has followed `entry`."""
    async for publication in term.publications.iterate_publications(entry.model_name):
        if publication.is_copy or publication.version <= entry.version:
            return publication.version > entry.version
    return False


def _has_same_settings(model: Model, retrain: RetrainInput) -> bool:
    """Compare those that a model of release 0.3.0 states."""
    names = "label", "l1", "l2", "standardize", "window", "half_life"
    return all(getattr(model, name) == getattr(retrain.spec.settings, name) for name in names)
