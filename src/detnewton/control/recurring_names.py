"""Under a name that recurs, a file belongs to one logical time: the first for which a retrain has listed it."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, FileSet, ModelRecord, Origin, Retrain, SnapshotRecord
from detnewton.formats.file_summaries import (
    FileSummary,
    compute_earliest_write_time,
    has_period,
    is_rewritten_in_later_cycle,
    is_written_before,
    recurs_by,
)


def describe_earlier_files(record: SnapshotRecord, retrain: Retrain, files: FileSet, now: float) -> str | None:
    """Return why `retrain` waits, if its snapshot has a file of an earlier time. `record` has the retrain's time."""
    name = retrain.request.snapshot.name
    summaries = files.file_summaries.get(name, {})
    # A request that follows the rewrite declares it a correction. A copy or a rename can keep earlier modification
    # times, so the request's first listing must also have had files that are as new.
    unrequested = {
        site: item
        for site, item in summaries.items()
        if item.newest_time_ns / 1e9 > min(retrain.requested_at, retrain.requested_write_times.get(site, math.inf))
    }
    if cause := _describe_later_cycle(record, name, retrain.request.pattern, unrequested):
        return f"{cause}; if that is a correction, submit the retrain again"
    sites = set(_list_earlier_sites(record, summaries))
    if sites and not has_period(retrain.request.pattern) and _is_rewritten_across_times(record, summaries):
        sites.clear()
    if record.previous_key:
        compared_sites = files.site_keys.keys() & record.previous_site_keys.keys()
        same_sites = {site for site in compared_sites if files.site_keys[site] == record.previous_site_keys[site]}
        # An object that is rewritten with the same bytes keeps its site's key, so a summary takes precedence.
        summarized_sites = summaries.keys() & record.file_summaries.keys()
        sites |= same_sites if same_sites == compared_sites else same_sites - summarized_sites
        # Without listed files, a request's manifest or the root's hashes, the key does not depend on the content.
        has_content_key = files.file_count or retrain.request.manifest or not files.is_unidentified
        if files.snapshot_key == record.previous_key and has_content_key:
            sites.add("")
    if not sites:
        if cause := _describe_early_writes(name, retrain.request.pattern, summaries, now):
            return f"{cause}: they must be rewritten or deleted, unless the request has allow_older (--allow-older)"
        return None
    return (
        f"{name!r} still has the files of an earlier due time or logical_time{_format_sites(sites)}: every file must "
        "be rewritten or deleted, including the marker, unless the request has allow_older (--allow-older)"
    )


def find_next_cycle(state: ClusterState, retrain: Retrain, files: FileSet) -> Retrain | None:
    """Return the retrain of a later time of the same name, if `files` replace those of `retrain` while it waits.

    A follow-up that nobody requested declares no correction, even with `allows_older` or if that retrain has finished.
    """
    old = retrain.attempt.files
    is_requested = retrain.attempt.origin is not Origin.RETURNED_DATA
    if not (old and retrain.request.publish) or (retrain.allows_older and is_requested):
        return None
    if old.snapshot_key == files.snapshot_key or old.suspended_sites != files.suspended_sites:
        return None
    others = state.list_publishing(retrain.request.model) if is_requested else state.retrains.values()
    return find_later_time(retrain, others)


def find_later_time(retrain: Retrain, others: Iterable[Retrain]) -> Retrain | None:
    """Return one of `others` that was requested after `retrain`, for a later time of the same name and target."""
    snapshot = retrain.request.snapshot
    for other in others:
        is_later_time = other.request.snapshot.name == snapshot.name and other.request.snapshot.is_newer_than(snapshot)
        if is_later_time and other.target == retrain.target and other.request_revision > retrain.request_revision:
            return other
    return None


def describe_other_cycle(
    model: ModelRecord,
    pattern: str,
    now: float,
    name: str,
    logical_time: int,
    key: str,
    summaries: Mapping[str, FileSummary],
) -> str | None:
    """Return why a window skips the older snapshot `name` of `logical_time`, whose snapshot key is `key`."""
    record = model.snapshots.get(name, SnapshotRecord())
    sites = {site for site, other in _find_overlaps(record, summaries).items() if other.logical_time != logical_time}
    if not record.file_summaries and record.time:  # Release 0.5.0 has recorded only the keys.
        is_current = key == record.key and record.time.value == logical_time
        sites = {""} if key in (record.key, record.previous_key) and not is_current else set()
    if sites:
        return f"snapshot {name!r} has files of another cycle of its name{_format_sites(sites)}"
    return _describe_later_cycle(record, name, pattern, summaries) or _describe_early_writes(
        name, pattern, summaries, now
    )


def _describe_later_cycle(
    record: SnapshotRecord, name: str, pattern: str, summaries: Mapping[str, FileSummary]
) -> str | None:
    sites = {
        site
        for site, item in summaries.items()
        if (recorded := record.file_summaries.get(site)) and recorded.logical_time == item.logical_time
        if is_rewritten_in_later_cycle(pattern, name, item.logical_time, recorded.newest_time_ns, item.newest_time_ns)
    }
    return (
        f"snapshot {name!r} was rewritten{_format_sites(sites)} after its name's next period began" if sites else None
    )


def _describe_early_writes(name: str, pattern: str, summaries: Mapping[str, FileSummary], now: float) -> str | None:
    """No retrain need have listed an earlier cycle's files, as on a schedule's first day or after an outage."""
    if sites := _list_early_sites(pattern, summaries, now):
        return (
            f"{name!r} has files or a marker of an earlier cycle{_format_sites(sites)}, modified over 12 hours before "
            "its period (logical_time selects another period, and snapshot_pattern can declare a time zone)"
        )
    return None


def _list_early_sites(pattern: str, summaries: Mapping[str, FileSummary], now: float) -> set[str]:
    return {
        site
        for site, item in summaries.items()
        for time_ns in (item.oldest_time_ns, item.marker_time_ns)
        if is_written_before(time_ns, compute_earliest_write_time(pattern, item.logical_time, now))
    }


def record_requested_write_times(draft: StateDraft, retrain_id: str, files: FileSet) -> None:
    """Add the sites of `files` that `Retrain.requested_write_times` lacks."""
    retrain = draft.state.retrains[retrain_id]
    summaries = files.file_summaries.get(retrain.request.snapshot.name, {})
    times = {site: item.newest_time_ns / 1e9 for site, item in summaries.items()} | retrain.requested_write_times
    if times != retrain.requested_write_times:
        draft.update_retrain(retrain_id, requested_write_times=times)


def record_new_sites(draft: StateDraft, retrain: Retrain, files: FileSet) -> None:
    """Record the sites that a waiting `retrain` finds rewritten, so that a later time does not take them for its own.

    Their first listing stands, because the next rewrite may already be that of the later time. Only a correction,
    which keeps some of the files and has a new marker, replaces it.
    """
    model_name, name = retrain.request.model, retrain.request.snapshot.name
    record, summaries = draft.state.get_model(model_name).snapshots[name], files.file_summaries.get(name, {})
    excluded_sites = _list_early_sites(retrain.request.pattern, summaries, draft.now)
    excluded_sites.update(_list_earlier_sites(record, summaries))
    for site, recorded in record.file_summaries.items():
        if (item := summaries.get(site)) and recorded.logical_time == item.logical_time:
            is_correction = recorded.may_share_file(item) and recorded.marker_key != item.marker_key
            if recorded.is_accepted or not is_correction:
                excluded_sites.add(site)
    if record.file_summaries:  # Otherwise nothing shows which files are new.
        new_sites = sorted(summaries.keys() - excluded_sites)
        _put_summaries(draft, model_name, name, {s: replace(summaries[s], is_accepted=False) for s in new_sites})


def record_window(draft: StateDraft, retrain: Retrain, files: FileSet) -> None:
    """An older snapshot's files may be of the next cycle, unless they were written before those of the newest.

    If the name's next time is nearer than its last, they must precede those of every later snapshot in the window.
    """
    request = retrain.request
    certain: dict[str, dict[str, FileSummary]] = defaultdict(dict)
    for site, newest in files.file_summaries.get(request.snapshot.name, {}).items():
        certain[request.snapshot.name][site] = newest
        items = {name: summaries[site] for name, summaries in files.file_summaries.items() if site in summaries}
        earliest_time_ns = newest.oldest_time_ns
        for name, item in sorted(items.items(), key=lambda pair: -pair[1].logical_time):
            if item.newest_time_ns < earliest_time_ns or (
                item.newest_time_ns < newest.oldest_time_ns
                and not recurs_by(request.pattern, name, item.logical_time, 2 * newest.logical_time - item.logical_time)
            ):
                certain[name][site] = item
            earliest_time_ns = min(earliest_time_ns, item.oldest_time_ns)
    for name, summaries in certain.items():
        _put_summaries(draft, request.model, name, summaries)


def release_files(draft: StateDraft, retrain: Retrain) -> None:
    """Let a later time take the files of a request that has ended, unless a schedule or a publication has them too."""
    model_name, snapshot = retrain.request.model, retrain.request.snapshot
    record = draft.state.get_model(model_name).snapshots.get(snapshot.name)
    if record and snapshot.time and record.time == snapshot.time and not record.key:
        listed = {
            site: item for site, item in record.file_summaries.items() if item.logical_time == snapshot.time.value
        }
        released = {site: replace(item, is_accepted=False) for site, item in listed.items()}
        _put_summaries(draft, model_name, snapshot.name, released)


def _is_rewritten_across_times(record: SnapshotRecord, summaries: Mapping[str, FileSummary]) -> bool:
    """Return whether every site has been rewritten since the last accepted listing, and has then stayed unchanged.

    A name such as `latest` does not state its writers' period, so a due time may fall between two sites' rewrites.
    The retrain that saw the last of them has waited in vain for the others to be rewritten again. If the sites'
    last rewrites were at different times, one may since have replaced all its files once more.
    """
    has_alternated = len({item.logical_time for site, item in record.file_summaries.items() if site in summaries}) > 1
    return all(
        (recorded := record.file_summaries.get(site))
        and not recorded.is_accepted
        and recorded.logical_time < item.logical_time
        and (recorded.has_same_files(item) or (has_alternated and not _find_overlaps(record, {site: item})))
        for site, item in summaries.items()
    )


def _put_summaries(draft: StateDraft, model_name: str, name: str, summaries: dict[str, FileSummary]) -> None:
    """A site that is suspended or has no file keeps its summary."""
    recorded = draft.state.get_model(model_name).snapshots.get(name, SnapshotRecord()).file_summaries
    if recorded | summaries != recorded:
        draft.update_snapshot(model_name, name, file_summaries=recorded | summaries)


def _find_overlaps(record: SnapshotRecord, summaries: Mapping[str, FileSummary]) -> dict[str, FileSummary]:
    """Return the recorded summaries that may share a file or the marker with the same site's of `summaries`."""
    return {
        site: other
        for site, other in record.file_summaries.items()
        if site in summaries and (other.may_share_file(summaries[site]) or _may_share_marker(other, summaries[site]))
    }


def _may_share_marker(recorded: FileSummary, listed: FileSummary) -> bool:
    """A summary that was derived from the state of release 0.5.0 has only an upper bound on its marker's time."""
    if recorded.marker_key is None:
        return is_written_before(listed.marker_time_ns, recorded.marker_time_ns / 1e9)
    return recorded.has_same_marker(listed)


def _list_earlier_sites(record: SnapshotRecord, summaries: Mapping[str, FileSummary]) -> list[str]:
    overlaps = _find_overlaps(record, summaries).items()
    return [site for site, other in overlaps if other.logical_time < summaries[site].logical_time]


def _format_sites(sites: set[str]) -> str:
    return f" ({', '.join(names)})" if (names := sorted(sites - {""})) else ""
