"""Whether workers and relays of release 0.5.0 can take part in a retrain."""

import math
from collections.abc import Iterator
from functools import partial

import pyarrow as pa

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.datasets.partitions import parse_path_metadata
from detnewton.datasets.snapshots import DataFile
from detnewton.formats.settings import RetrainSpec
from detnewton.legacy.mixed_releases import (
    describe_column_conflict,
    describe_settings_conflict,
    list_differing_times,
    list_misread_columns,
)
from detnewton.loading.schema_search import search_schemas
from detnewton.model.cell_text import fold_name
from detnewton.nodes.coordinator.retrains.file_watcher import SCHEMA_TIMEOUT_SECONDS, FileWatcher
from detnewton.readers.csv.table import read_text_format
from detnewton.readers.names import FileFormat
from detnewton.readers.tables import open_table


async def find_release_conflict(spec: RetrainSpec, files: FileWatcher, has_old_workers: bool = False) -> str | None:
    """Return why they cannot, if so.

    Without `has_old_workers`, the result matters only if one connects later, so a search of the files is short.
    """
    timeout_seconds = math.inf if has_old_workers else SCHEMA_TIMEOUT_SECONDS
    if spec.settings.escapes == "all" and await _may_have_tsv_file(spec, files, timeout_seconds):
        return "keeps escapes such as \\t in a TSV file with escapes = 'all'; state the delimiter if it is not a tab"
    return await _find_condition_conflict(spec, files, timeout_seconds)


def _iterate_window_files(files: FileWatcher) -> Iterator[DataFile]:
    for item in files.listing.snapshots if files.listing else ():
        yield from (files.locate_file(item.catalog.snapshot, entry) for entry in item.files.entries)


async def _may_have_tsv_file(spec: RetrainSpec, files: FileWatcher, timeout_seconds: float) -> bool:
    if spec.settings.delimiter and spec.settings.delimiter != "\t":
        return False
    if not (files.listing and files.listing.snapshots[0].files.entries):
        return True

    def read_delimiters(file: DataFile) -> Iterator[str]:
        if text_format := read_text_format(open_table(file, spec.settings).schema):
            yield text_format.delimiter

    csv_files = (file for file in _iterate_window_files(files) if file.format is FileFormat.CSV)
    result = await run_in_daemon_thread(search_schemas, csv_files, read_delimiters, {"\t"}, timeout_seconds)
    return bool(result.found_names) or not result.is_complete


async def _find_condition_conflict(spec: RetrainSpec, files: FileWatcher, timeout_seconds: float) -> str | None:
    """A quoted literal is a time only if its column holds times."""
    settings = spec.settings
    if (conflict := describe_settings_conflict(settings)) or not (pairs := list_differing_times(settings)):
        return conflict
    if not ((listing := files.listing) and (entries := listing.snapshots[0].files.entries)):
        return describe_column_conflict(settings, (), is_complete=False)
    names, misread_names = {name for name, _ in pairs}, list_misread_columns(settings)

    def read_time_columns(file: DataFile) -> Iterator[str]:
        table = open_table(file, settings)
        keys = set(map(fold_name, file.metadata.temporal_keys if file.metadata else ()))
        for name in names:
            stored_name = table.resolve_name(name)
            data_type = table.schema.field(stored_name).type if stored_name in table.schema.names else pa.null()
            if fold_name(name) in keys or pa.types.is_temporal(getattr(data_type, "value_type", data_type)):
                yield name

    def may_store_times(file: DataFile) -> bool:
        """CSV has only text, and a partition key has one type in all files."""
        keys = {fold_name(key) for key, _ in (file.metadata or parse_path_metadata(file.path)).partition_values}
        return file.format is not FileFormat.CSV and not keys.issuperset(map(fold_name, misread_names))

    search = partial(run_in_daemon_thread, search_schemas)
    largest_files = map(partial(files.locate_file, spec.snapshot), [max(entries, key=lambda entry: entry.byte_count)])
    result = await search(largest_files, read_time_columns, names, SCHEMA_TIMEOUT_SECONDS)
    if misread_names and result.is_complete and not result.found_names:
        typed_files = filter(may_store_times, _iterate_window_files(files))
        result = await search(typed_files, read_time_columns, misread_names, timeout_seconds)
    return describe_column_conflict(settings, result.found_names, result.is_complete)
