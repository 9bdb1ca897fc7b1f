"""Derives the `SnapshotRecord.file_summaries` of recurring names, which release 0.5.0 did not store."""

from collections.abc import Sequence

from msgspec.structs import replace

from detnewton.control.draft import StateDraft
from detnewton.control.order import parse_snapshot
from detnewton.control.state import Attempt, ClusterState, Origin, Retrain
from detnewton.formats.file_summaries import FileSummary, summarize_files
from detnewton.formats.reports import RetrainState
from detnewton.formats.splits import FileEntry

_MIN_TIME_NS = 946_684_800 * 10**9
"""An earlier modification time is a placeholder."""


def list_unsummarized_attempts(state: ClusterState) -> list[tuple[Retrain, Attempt]]:
    """For each model's recurring name without summaries, return the last attempt to which its files belong."""
    attempts: dict[tuple[str, str], tuple[Retrain, Attempt]] = {}
    pairs = [(item, attempt) for item in state.retrains.values() if (attempt := item.converged_attempt)]
    for retrain, attempt in sorted(pairs, key=lambda pair: pair[1].rounds[-1].version if pair[1].rounds else 0):
        request, files, name = retrain.request, attempt.files, retrain.request.snapshot.name
        record = state.get_model(request.model).snapshots.get(name)
        is_recurring = request.snapshot.time and parse_snapshot(request.pattern, name).time is None
        is_owner = request.publish and (attempt.state is RetrainState.PUBLISHED or attempt.origin is Origin.SCHEDULE)
        is_listed = files and files.file_count and not files.table_version and not request.files
        if is_recurring and is_owner and is_listed and attempt.rounds and record and not record.file_summaries:
            attempts[request.model, name] = retrain, attempt
    return list(attempts.values())


def record_summaries(draft: StateDraft, retrain: Retrain, attempt: Attempt, entries: Sequence[FileEntry]) -> None:
    """`entries` are the files of `attempt`, if its checkpoint still has them."""
    request = retrain.request
    assert request.snapshot.time and attempt.files
    summaries = _summarize_entries(request.snapshot.time.value, attempt, entries)
    draft.update_snapshot(request.model, request.snapshot.name, file_summaries=summaries)


def _summarize_entries(logical_time: int, attempt: Attempt, entries: Sequence[FileEntry]) -> dict[str, FileSummary]:
    """Whatever was written before the last round is of this time or an earlier one.

    That bound is used only where nothing is more exact, because the next time's files may have been staged by then.
    """
    assert attempt.files
    end_time_ns = int(attempt.rounds[-1].committed_at * 1e9)
    bound = FileSummary(logical_time, _MIN_TIME_NS, end_time_ns, ())
    if entries and all(entry.version.isdecimal() for entry in entries):  # Unlike an ETag, it is the modification time.
        summaries = summarize_files(logical_time, ((entry, int(entry.version)) for entry in entries))
    else:
        summaries = dict.fromkeys(attempt.files.site_keys or [""], bound)
    # This time has not listed a suspended site's files, so they may be of an earlier one.
    summaries = dict.fromkeys(attempt.files.suspended_sites, replace(bound, logical_time=logical_time - 1)) | summaries
    return {site: replace(item, marker_time_ns=end_time_ns) for site, item in summaries.items()}
