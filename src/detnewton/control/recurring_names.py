"""Under a name that recurs, a file belongs to one logical time: the first for which a retrain has listed it."""

from collections.abc import Mapping

from detnewton.control.draft import StateDraft
from detnewton.control.state import FileSet, ModelRecord, Retrain, SnapshotRecord
from detnewton.formats.file_summaries import FileSummary


def describe_earlier_files(record: SnapshotRecord, retrain: Retrain, files: FileSet) -> str | None:
    """Return why `retrain` waits, if its snapshot has a file of an earlier time. `record` has the retrain's time."""
    name = retrain.request.snapshot.name
    summaries = files.file_summaries.get(name, {})
    sites = set(_list_earlier_sites(record, summaries))
    if record.previous_key:
        compared_sites = files.site_keys.keys() & record.previous_site_keys.keys()
        same_sites = {site for site in compared_sites if files.site_keys[site] == record.previous_site_keys[site]}
        # An object that is rewritten with the same bytes keeps its site's key, so a summary takes precedence.
        summarized_sites = summaries.keys() & record.file_summaries.keys()
        sites |= same_sites if same_sites == compared_sites else same_sites - summarized_sites
        # Without listed files or a manifest, the key does not depend on the content.
        if files.snapshot_key == record.previous_key and (files.file_count or retrain.request.manifest):
            sites.add("")
    if not sites:
        return None
    return (
        f"{name!r} still has the files of an earlier due time or logical_time{_format_sites(sites)}: every file must "
        "be rewritten or deleted, unless the request has allow_older (--allow-older)"
    )


def describe_other_cycle(
    model: ModelRecord, name: str, logical_time: int, key: str, summaries: Mapping[str, FileSummary]
) -> str | None:
    """Return why a window skips the older snapshot `name` of `logical_time`, whose snapshot key is `key`."""
    record = model.snapshots.get(name, SnapshotRecord())
    sites = {site for site, other in _find_overlaps(record, summaries).items() if other.logical_time != logical_time}
    if not record.file_summaries and record.time:  # Release 0.5.0 has recorded only the keys.
        is_current = key == record.key and record.time.value == logical_time
        sites = {""} if key in (record.key, record.previous_key) and not is_current else set()
    return f"snapshot {name!r} has files of another cycle of its name{_format_sites(sites)}" if sites else None


def record_new_sites(draft: StateDraft, retrain: Retrain, files: FileSet) -> None:
    """Record the sites that a waiting `retrain` finds rewritten, so that a later time does not take them for its own.

    Their first listing stands, because the next rewrite may already be that of the later time.
    """
    model_name, name = retrain.request.model, retrain.request.snapshot.name
    record, summaries = draft.state.get_model(model_name).snapshots[name], files.file_summaries.get(name, {})
    excluded_sites = set(_list_earlier_sites(record, summaries))
    for site, recorded in record.file_summaries.items():
        if site in summaries and recorded.logical_time == summaries[site].logical_time:
            excluded_sites.add(site)
    if record.file_summaries:  # Otherwise nothing shows which files are new.
        _put_summaries(draft, model_name, name, {s: item for s, item in summaries.items() if s not in excluded_sites})


def record_window(draft: StateDraft, retrain: Retrain, files: FileSet) -> None:
    """An older snapshot's files may be of the next cycle, unless they were written before those of the newest."""
    newest_name = retrain.request.snapshot.name
    newest = files.file_summaries.get(newest_name, {})
    for name, summaries in files.file_summaries.items():
        certain = {
            site: item
            for site, item in summaries.items()
            if name == newest_name or (site in newest and item.newest_time_ns < newest[site].oldest_time_ns)
        }
        _put_summaries(draft, retrain.request.model, name, certain)


def _put_summaries(draft: StateDraft, model_name: str, name: str, summaries: dict[str, FileSummary]) -> None:
    """A site that is suspended or has no file keeps its summary."""
    recorded = draft.state.get_model(model_name).snapshots.get(name, SnapshotRecord()).file_summaries
    if recorded | summaries != recorded:
        draft.update_snapshot(model_name, name, file_summaries=recorded | summaries)


def _find_overlaps(record: SnapshotRecord, summaries: Mapping[str, FileSummary]) -> dict[str, FileSummary]:
    """Return the recorded summaries that may share a file with the same site's of `summaries`."""
    recorded = record.file_summaries.items()
    return {site: other for site, other in recorded if site in summaries and other.may_share_file(summaries[site])}


def _list_earlier_sites(record: SnapshotRecord, summaries: Mapping[str, FileSummary]) -> list[str]:
    overlaps = _find_overlaps(record, summaries).items()
    return [site for site, other in overlaps if other.logical_time < summaries[site].logical_time]


def _format_sites(sites: set[str]) -> str:
    return f" ({', '.join(names)})" if (names := sorted(sites - {""})) else ""
