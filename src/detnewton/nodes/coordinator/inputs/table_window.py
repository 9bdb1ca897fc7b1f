"""The snapshots of a table: its partitions at one version, and the evidence that one is complete. All calls block."""

import re
from collections.abc import Iterator
from datetime import UTC
from functools import cache
from urllib.parse import quote

from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests, has_marker
from detnewton.datasets.partitions import create_partition_filter
from detnewton.datasets.table_logs.base import TableLog, translate_log_errors
from detnewton.datasets.table_logs.roots import build_table_entries, is_metadata_uri
from detnewton.errors import InputError
from detnewton.formats.catalog import Catalog
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_pattern import list_prefix_patterns, matches_pattern, parse_logical_time
from detnewton.formats.splits import PartitionValue, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.inputs.snapshots import FileListing, IncompleteSnapshotError, Snapshot
from detnewton.row_filter.values import convert_to_datetime


def iterate_partitions(log: TableLog, pattern: str) -> Iterator[tuple[str, int]]:
    """Yield the name and the logical time of each partition that matches `pattern`, newest first."""
    prefixes = list_prefix_patterns(pattern)
    keys = [prefix.rpartition("/")[2].partition("=")[0] for prefix in prefixes]
    if not set(keys) <= set(log.partition_keys):
        raise InputError(f"snapshot_pattern {pattern!r} must consist of the partition keys {log.partition_keys}")

    @cache
    def format_name(values: tuple[PartitionValue, ...]) -> str | None:
        """Return None unless the pattern matches. An integer has two digits where the pattern accepts that."""
        index, value = len(values) - 1, values[-1]
        if value is None or (parent := format_name(values[:-1]) if index else "") is None:
            return None
        spellings = _list_time_spellings(str(value)) if keys[index] in log.temporal_keys else []
        texts = [quote(text, " :+") for text in (str(value), *spellings)]
        if type(value) is int:
            texts.insert(prefixes[index].endswith("%N"), f"{value:02d}")
        candidates = (f"{parent}/{keys[index]}={text}".lstrip("/") for text in texts)
        return next((name for name in candidates if matches_pattern(prefixes[index], name)), None)

    directives = "".join(re.findall("%(.)", prefixes[0])).replace("F", "Ymd")
    with translate_log_errors():
        batches = log.iterate_value_batches(keys)
        is_chronological = directives and "YmdHMS".startswith(
            directives
        )  # The first key's values then sort as its times.
        for batch in batches if is_chronological else [set().union(*batches)]:
            names = filter(None, map(format_name, batch))
            times = {name: time for name in names if (time := parse_logical_time(pattern, name)) is not None}
            yield from sorted(times.items(), key=lambda item: item[1], reverse=True)


def _list_time_spellings(text: str) -> list[str]:
    """Return a timestamp as Spark, earlier releases of `deltalake` and later ones log it. One table can have all."""
    if ":" not in text:
        return []
    time = convert_to_datetime(text).astimezone(UTC).replace(tzinfo=None)
    return [time.isoformat(" "), time.isoformat(" ", "microseconds"), f"{time.isoformat('T', 'microseconds')}Z"]


def has_partition_marker(location: DataLocation, name: str, marker: str) -> bool:
    """Only a root that is the table's directory can have one."""
    root = str(location.root)
    return not is_metadata_uri(root) and has_marker(DataLocation(root), name, marker)


def is_partition_complete(log: TableLog, location: DataLocation, name: str, pattern: str, marker: str) -> bool:
    """A commit is atomic, but a stream adds to an hour in many commits, until it has begun the next hour."""
    if not marker or location.completion == "job-commit":
        return True
    if has_partition_marker(location, name, marker):
        return True
    logical_time = parse_logical_time(pattern, name)
    return logical_time is not None and any(other > logical_time for _, other in iterate_partitions(log, pattern))


def resolve_partition(
    log: TableLog, location: DataLocation, name: str, settings: DataSettings, *, traces_compactions: bool
) -> Snapshot:
    """With `traces_compactions`, the catalog's `site_digests` are the same before and after a compaction."""
    if (site_key := location.site_partition) is not None and site_key not in log.partition_keys:
        raise InputError(f"snapshots.site_partition is {site_key!r}, but the table's keys are {log.partition_keys}")
    selection, files = log.select_files(name, create_partition_filter(settings))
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
    catalog = Catalog(
        snapshot=name,
        shards=shards,
        digest=compute_digest(
            encode_value(
                (name, sorted(site_digests.items()), entries[0].metadata and entries[0].metadata.column_mapping)
            )
        )[:32],
        site_digests=site_digests,
        change_digests=change_digests,
        table_version=log.version,
        has_declared_files=True,
    )
    return Snapshot(catalog, FileListing(entries), b"", True, "")
