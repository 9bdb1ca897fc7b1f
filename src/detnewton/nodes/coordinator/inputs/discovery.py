"""Finding the next snapshot of a schedule whose due times do not name it. Every function blocks."""

from collections.abc import Container, Iterator

from detnewton.datasets.listing import DataLocation, has_marker
from detnewton.datasets.table_logs.roots import detect_table_format, open_table_log
from detnewton.errors import DetnewtonError
from detnewton.formats.pattern_derivation import derive_pattern, has_time_label
from detnewton.formats.snapshot_pattern import get_time_scale, matches_pattern
from detnewton.nodes.coordinator.inputs.series import iterate_snapshots, list_child_paths, mask_numbers, sort_by_numbers
from detnewton.nodes.coordinator.inputs.table_window import (
    PartitionCompletion,
    has_partition_marker,
    iterate_partitions,
)


def find_newest_snapshot(
    location: DataLocation,
    marker: str,
    pattern: str,
    above: int | None,
    excluded_names: Container[str] = (),
    *,
    is_label_marker: bool = False,
) -> tuple[str, int] | None:
    """Return the name and logical time of the newest snapshot that has `marker`, if that time exceeds `above`."""
    log = open_table_log(location.root)
    completion = PartitionCompletion(log, location, pattern, marker) if log else None

    def is_complete(name: str) -> bool:
        if log and is_label_marker and not has_partition_marker(log, location, name, marker):
            return False
        return completion.is_complete(name) if completion else has_marker(location, name, marker)

    for name, logical_time in iterate_partitions(log, pattern) if log else iterate_snapshots(location, pattern):
        if above is not None and logical_time <= above:
            break
        if name not in excluded_names and is_complete(name):
            return name, logical_time
    return None


def discover_pattern(location: DataLocation, marker: str) -> str | None:
    """Return the pattern of the only series at `location`, or None while no directory has `marker`.

    Beside a series, names without a number are ignored, and so are its names with a suffix that states no time.
    """
    if detect_table_format(location.root):
        raise DetnewtonError("the schedule of a table needs snapshot_pattern, such as 'dt=%Y-%m-%d/hour=%H'")
    if location.completion != "marker":
        raise DetnewtonError(
            f"with snapshots.completion={location.completion!r}, no marker shows which directories are the snapshots; "
            "set snapshot_pattern"
        )
    patterns = {name: derive_snapshot_pattern(name) for name in iterate_marked_examples(location, marker, "")}
    if not patterns:
        return None
    if pattern := select_series_pattern(patterns):
        return pattern
    raise DetnewtonError(
        f"the names of the directories with a {marker} file, such as {', '.join(map(repr, sorted(patterns)[:3]))}, "
        "do not identify one series of snapshots and its order; set snapshot_pattern"
    )


def select_series_pattern(patterns: dict[str, str | None]) -> str | None:
    """`patterns` has each directory's own. Return None unless they form one series."""
    for pattern in filter(None, patterns.values()):
        if all(other == pattern or _is_ignored(name, other, pattern) for name, other in patterns.items()):
            return pattern
    return None


def derive_snapshot_pattern(name: str) -> str | None:
    """A nested directory may be a shard with its own marker, unless its name is a time."""
    pattern = derive_pattern(name)
    if pattern is None or "/" not in name:
        return pattern
    is_time_field = not get_time_scale(pattern) and "%" in pattern.rpartition("/")[2]
    return pattern if is_time_field or has_time_label(name.rpartition("/")[2]) else None


def _is_ignored(name: str, own_pattern: str | None, series_pattern: str) -> bool:
    if own_pattern and own_pattern.count("%") > series_pattern.count("%"):
        return False
    return "%N" not in mask_numbers(name.rpartition("/")[2]) or any(
        matches_pattern(series_pattern, name[:end]) for end in range(len(name))
    )


def iterate_marked_examples(location: DataLocation, marker: str, parent: str) -> Iterator[str]:
    """Yield the last of the names that differ only in their numbers. Only directories with a number are entered."""
    found_masks: set[str] = set()
    shard_masks: set[str] = set()
    for path in sort_by_numbers(list_child_paths(location, parent)):
        if (mask := mask_numbers(path.rpartition("/")[2])) in found_masks:
            continue
        if has_marker(location, path, marker):
            examples = [path]
        else:
            examples = list(iterate_marked_examples(location, marker, path)) if "%N" in mask else []
        yield from examples
        # The marker of a shard says nothing about the level of the snapshots, which an older directory may show.
        if examples and (mask in shard_masks or examples == [path] or any(map(derive_snapshot_pattern, examples))):
            found_masks.add(mask)
        elif examples:
            shard_masks.add(mask)
