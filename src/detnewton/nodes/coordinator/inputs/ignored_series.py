"""Detecting that a pipeline may have renamed the snapshots of a schedule without a pattern. Every function blocks."""

from collections.abc import Container, Iterable
from itertools import islice, pairwise

from detnewton.datasets.listing import DataLocation
from detnewton.formats.snapshot_pattern import matches_pattern
from detnewton.nodes.coordinator.inputs.discovery import derive_snapshot_pattern, iterate_marked_examples
from detnewton.nodes.coordinator.inputs.series import iterate_snapshots, mask_numbers
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.stores.locations import resolve_uri

EXAMINED_SNAPSHOT_COUNT = 48


def find_ignored_snapshot(
    location: DataLocation, marker: str, pattern: str, other_patterns: Container[str]
) -> str | None:
    """Return the newest snapshot of a series that may continue that of `pattern` under other names.

    That series has begun after the last marker of `pattern`, and has outlasted it by twice its longest interval. A
    single directory is no series, and those of `other_patterns` belong to other models.
    """
    own_times = _read_marker_times(location, marker, (name for name, _ in iterate_snapshots(location, pattern)))
    if not own_times:
        return None
    overdue_time = own_times[-1] + 2 * max((later - earlier for earlier, later in pairwise(own_times)), default=0)
    for newest in iterate_marked_examples(location, marker, ""):
        series_pattern = derive_snapshot_pattern(newest) or mask_numbers(newest)
        is_shard = matches_pattern(pattern, newest.rpartition("/")[0])
        if series_pattern == pattern or series_pattern in other_patterns or is_shard:
            continue
        if max(_read_marker_times(location, marker, [newest]), default=0) <= overdue_time:
            continue
        names = [name for name, _ in iterate_snapshots(location, series_pattern)]
        oldest_times = _read_marker_times(location, marker, reversed(names))
        if len(oldest_times) > 1 and oldest_times[0] > own_times[-1]:
            return newest
    return None


def _read_marker_times(location: DataLocation, marker: str, names: Iterable[str]) -> list[int]:
    """Return the sorted times, in nanoseconds, at which the first of `names` became complete."""
    times = []
    for name in islice(names, EXAMINED_SNAPSHOT_COUNT):
        with translate_read_errors(f"marker {name}/{marker}"):
            directories = map(resolve_uri, location.get_snapshot_uris(name).values())
            files = [store.find_file(f"{directory}/{marker}") for store, directory in directories]
        if all(files):
            times.append(max(file.modification_time_ns or 0 for file in files if file))
    return sorted(times)
