"""The snapshots of a table: its partitions at one version, and the evidence that one is complete. All calls block."""

import math
import re
import time
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import cache, cached_property
from itertools import islice, takewhile
from urllib.parse import quote, unquote

from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests
from detnewton.datasets.partitions import create_partition_filter, parse_partition_values
from detnewton.datasets.table_formats import list_if_readable
from detnewton.datasets.table_logs.base import LoggedFile, TableLog, resolve_logged_path, translate_log_errors
from detnewton.datasets.table_logs.roots import build_table_entries, is_metadata_uri
from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.pattern_derivation import count_labelled_seconds
from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.snapshot_pattern import (
    format_snapshot_name,
    get_time_scale,
    list_prefix_patterns,
    matches_pattern,
    parse_logical_time,
)
from detnewton.formats.splits import PartitionValue, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.inputs.series import NameRange, is_persistent_error
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.stores.locations import resolve_uri

_REFERENCE_PARTITION_COUNT = 24
"""The past partitions whose write times show whether a table's names are ahead of the clock."""


def iterate_partitions(log: TableLog, pattern: str, needed: NameRange | None = None) -> Iterator[tuple[str, int]]:
    """Yield the name and the logical time of each partition that matches `pattern`, newest first.

    Raise `InputError` on reaching one in `needed` that only its UTC offset keeps from matching.
    """
    offset_siblings: dict[str, int] = {}
    prefixes = list_prefix_patterns(pattern)
    components = [prefix[len(parent) :].lstrip("/") for parent, prefix in zip(["", *prefixes], prefixes, strict=False)]
    keys = [component.partition("=")[0] for component in components]
    if not set(keys) <= set(log.partition_keys):
        raise InputError(f"snapshot_pattern {pattern!r} must consist of the partition keys {log.partition_keys}")

    @cache
    def format_name(values: tuple[PartitionValue, ...]) -> str | None:
        """Return None unless the pattern matches. An integer has two digits where the pattern accepts that."""
        index, value = len(values) - 1, values[-1]
        if value is None or (parent := format_name(values[:-1]) if index else "") is None:
            return None
        texts = [quote(str(value), " :+")]
        if type(value) is int or (type(value) is float and value.is_integer()):
            numbers = [f"{int(value):02d}", str(int(value))]
            texts = [*numbers[:: -1 if prefixes[index].endswith("%N") else 1], *texts]
        elif isinstance(instant := log.parse_value(keys[index], value), datetime):
            # One table can spell a time in several ways, and each must give the same name.
            text = format_snapshot_name(components[index].partition("=")[2], int(instant.timestamp()))
            texts = [text] if text and log.parse_value(keys[index], unquote(text)) == instant else texts
        candidates = [f"{parent}/{keys[index]}={text}".lstrip("/") for text in texts]
        name = next((name for name in candidates if matches_pattern(prefixes[index], name)), None)
        if needed and name is None and (estimate := needed.estimate_time(prefixes[index], candidates[0])):
            offset_siblings[candidates[0]] = estimate
        return name

    # With these directives, the first key's values sort as its times.
    directives = "".join(re.findall("%(.)", prefixes[0])).replace("F", "Ymd")
    is_chronological = bool(directives) and "YmdHMS".startswith(directives)
    with translate_log_errors():
        batches = log.iterate_value_batches(keys)
        for batch in batches if is_chronological else [set().union(*batches)]:
            names = filter(None, map(format_name, batch))
            times = {name: seconds for name in names if (seconds := parse_logical_time(pattern, name)) is not None}
            for name, seconds in sorted((offset_siblings | times).items(), key=lambda item: item[1], reverse=True):
                if needed and name in offset_siblings:
                    raise needed.describe_offset(name, pattern)
                yield name, seconds


def select_recorded_name(log: TableLog, name: str, recorded_names: Iterable[str]) -> str:
    """Return the spelling under which the partition `name` was submitted, and has its verdict and its sampling rate."""

    def parse_values(text: str) -> dict[str, object]:
        return {key: log.parse_value(key, value) for key, value in parse_partition_values(f"{text}/").items()}

    values = parse_values(name)
    return min((other for other in recorded_names if other != name and parse_values(other) == values), default=name)


def has_partition_marker(log: TableLog, location: DataLocation, name: str, marker: str) -> bool:
    """Search the directories with the partition's values, below the table's directory or Iceberg's `data`."""
    root = str(location.root)
    store, path = resolve_logged_path(root, log.directory.rstrip("/")) if is_metadata_uri(root) else resolve_uri(root)

    def has_marker(directory: str, values: dict[str, object]) -> bool:
        if not values:
            return store.find_file(f"{directory}/{marker}") is not None
        return any(
            has_marker(f"{directory}/{child}", {other: value for other, value in values.items() if other != key})
            for child, file in list_if_readable(store.list_directory, directory).items()
            for key, text in parse_partition_values(f"{child}/").items()
            if file is None and key in values and log.parse_value(key, text) == values[key]
        )

    values = {key: log.parse_value(key, text) for key, text in log.parse_snapshot(name).values.items()}
    with translate_read_errors(f"marker {marker} of partition {name!r}"):
        return has_marker(f"{path}/{name}", {}) or has_marker(path, values) or has_marker(f"{path}/data", values)


class PartitionCompletion:
    """A commit is atomic, but a stream adds to an hour in many commits, until it has begun the next hour."""

    def __init__(self, log: TableLog, location: DataLocation, pattern: str, marker: str) -> None:
        self._log, self._location, self._pattern, self._marker = log, location, pattern, marker
        self._list_files = cache(self._read_files)

    def is_complete(self, name: str) -> bool:
        if self._list_files(name) == []:
            return False
        if not self._marker or self._location.completion == "job-commit":
            return True
        if (logical_time := parse_logical_time(self._pattern, name)) is not None:
            later = takewhile(lambda item: item[1] > logical_time, iterate_partitions(self._log, self._pattern))
            if any(self._has_begun(other) for other, _ in later):
                return True
        return has_partition_marker(self._log, self._location, name, self._marker)

    def _has_begun(self, name: str) -> bool:
        """A row that was written before its partition's time is misdated, and shows no progress of the stream."""
        if not self._list_files(name):
            return False
        return not all(is_early for _, is_early in self._classify_files(name)) or self._is_ahead_of_clock

    def _classify_files(self, name: str) -> list[tuple[LoggedFile, bool]]:
        """Return each file, and whether its rows were written before the partition's time."""
        files, start_time = self._list_files(name) or [], self._parse_start_time(name)
        last_time = math.inf
        if start_time and any(file.write_time >= start_time for file in files):
            with translate_log_errors():  # A compaction gives rows a later time.
                last_time = max(self._log.list_original_paths(self._log.parse_snapshot(name)).values())
        return [(file, min(file.write_time, last_time) < start_time) for file in files]

    @cached_property
    def _is_ahead_of_clock(self) -> bool:
        """Whether rows are usually written before their partition's time, as with keys in an undeclared time zone."""
        now, partitions = time.time(), iterate_partitions(self._log, self._pattern)
        past_names = (name for name, _ in partitions if self._parse_start_time(name) <= now)
        early_row_excess = sum(
            (file.row_count or file.byte_count) * (1 if is_early else -1)
            for name in islice(past_names, _REFERENCE_PARTITION_COUNT)
            for file, is_early in self._classify_files(name)
        )
        return early_row_excess >= 0

    def _parse_start_time(self, name: str) -> int:
        """Return the Unix time that `name` states, or else 0. Counters such as `hour=5` add to the preceding date."""
        prefixes = [prefix for prefix in list_prefix_patterns(self._pattern) if not get_time_scale(prefix)]
        components = name.split("/")
        if not (date_time := prefixes and parse_logical_time(prefixes[-1], "/".join(components[: len(prefixes)]))):
            return 0
        return date_time + sum(map(count_labelled_seconds, components[len(prefixes) :]))

    def _read_files(self, name: str) -> list[LoggedFile] | None:
        """Return the files that have rows, or None if they cannot be read, which a retrain reports."""
        try:
            return self._log.select_files(name, None)[1]
        except (InputError, DataUnavailableError) as error:
            if isinstance(error, InputError) or is_persistent_error(error):
                return None
            raise


def resolve_partition(
    log: TableLog, location: DataLocation, name: str, settings: DataSettings, *, traces_compactions: bool
) -> SnapshotManifest:
    """With `traces_compactions`, the catalog's `site_digests` are the same before and after a compaction."""
    if (site_key := location.site_partition) is not None and site_key not in log.partition_keys:
        raise InputError(f"snapshots.site_partition is {site_key!r}, but the table's keys are {log.partition_keys}")
    selection, files = log.select_files(name, create_partition_filter(settings))
    for file in files if site_key is not None else ():
        if site_key not in dict(file.metadata.partition_values):
            raise InputError(
                f"{file.path} has an earlier partition spec, without the site's key {site_key!r}: rewrite it"
            )
    row_counts = build_table_entries(files, site_key)
    if not row_counts:
        raise IncompleteSnapshotError(f"snapshot {name!r} has no rows in version {log.version} of the table")
    entries = [entry for entry in row_counts if entry.site not in location.suspended_sites]
    if not entries:
        raise InputError(f"every file of snapshot {name!r} belongs to a suspended site")
    shards = []
    for entry in entries:
        count = row_counts[entry]
        size = SplitSize(count, None if settings.weight or count is None else float(count))
        shards.append(
            ShardExpectation(age=0, shard=entry.shard, files=(entry,), size=size, is_upper_bound=count is None)
        )
    site_digests = change_digests = compute_site_digests(entries, compute_change_digest)
    if traces_compactions:
        with translate_log_errors():
            paths = sorted(log.list_original_paths(selection))
        # The outputs of a compaction share its inputs, so only the row count shows that one of them was removed.
        content = paths, sum(count or entry.byte_count for entry, count in row_counts.items())
        site_digests = dict.fromkeys(change_digests, compute_digest(encode_value(content))[:32])
    return SnapshotManifest.from_shards(
        name,
        shards,
        digest=compute_digest(
            encode_value(
                (name, sorted(site_digests.items()), entries[0].metadata and entries[0].metadata.column_mapping)
            )
        )[:32],
        site_digests=site_digests,
        change_digests=change_digests,
        table_version=log.version,
        has_declared_files=True,
        is_marked=True,
    )
