"""Presents the input of `train` as a snapshot under a data root, which is what workers read."""

import contextlib
import math
import os
import re
import shutil
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from detnewton.concurrency.resources import count_cores
from detnewton.datasets.listing import measure_row_group
from detnewton.datasets.partitions import create_partition_filter
from detnewton.datasets.snapshots import DataFile, find_files, get_snapshot_uri, resolve_uri
from detnewton.datasets.table_logs.roots import detect_table_format, find_current_files, split_table_uri
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.pattern_derivation import derive_pattern, has_time_label
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.snapshot_pattern import list_prefix_patterns, matches_pattern
from detnewton.loading.split_reader import read_feature_names
from detnewton.objective.id_fields import divide_columns
from detnewton.readers.errors import AmbiguousEscapeError, translate_path_errors
from detnewton.readers.names import FileFormat, validate_name
from detnewton.readers.stores.locations import URI_SCHEME

THREADS_PER_WORKER = 2
MINIMUM_BYTES_PER_WORKER = 32 * 2**20
MINIMUM_ROWS_PER_FEATURE = 100
"""Of a worker, at 4 bytes for a cell. With fewer, its Hessian is so noisy that more rounds need one."""
FALLBACK_SNAPSHOT_NAME = "data"


class Source(NamedTuple):
    root: str
    snapshot: str
    files: list[DataFile]


def prepare_source(
    location: str,
    worker_count: int | None,
    scratch_directory: Path,
    settings: TrainingSettings,
    snapshot_pattern: str | None = None,
) -> Source:
    """Use a directory or a file in place. Only a single CSV file is rewritten, if several workers are to share it.

    Messages name the path and not `location`, which may be a URI with credentials.
    """
    with translate_path_errors():
        if table := split_table_uri(location):
            return Source(*table, find_current_files(location, create_partition_filter(settings)))
        files = find_files(location)
    store, path = resolve_uri(location)
    name = os.path.basename(path)
    snapshot = name
    if snapshot_pattern is not None:
        snapshot = _match_trailing_components(path, snapshot_pattern)
    elif settings.window > 1:
        snapshot = _select_trailing_components(path if store.is_local else path.partition("/")[2])
    if settings.window > 1 and store.is_local and _is_valid_name(snapshot):
        return Source(os.path.dirname(path.removesuffix(snapshot)), snapshot, files)
    # The suffix of a file states its format and compression.
    scratch_name = name if _is_valid_name(name) else FALLBACK_SNAPSHOT_NAME + "".join(Path(name).suffixes[-2:])
    scratch_path = scratch_directory / scratch_name
    if files[0].path == path and files[0].format is FileFormat.CSV and (worker_count or 1) > 1 and settings.window == 1:
        from detnewton.readers.csv.splitting import split_file

        try:
            split_file(files[0], scratch_path, worker_count or 1, settings)
            return Source(str(scratch_directory), scratch_name, find_files(str(scratch_path)))
        except AmbiguousEscapeError:  # The parts have every column, whereas a worker reads only those in use.
            shutil.rmtree(scratch_path)
    # The directory of one file of a table cannot be the root, whose snapshots would be the table's partitions.
    if not store.is_local:
        root, snapshot = _split_uri(location, path, component_count := snapshot.count("/") + 1)
        if detect_table_format(root) and path.count("/") > component_count:
            root, snapshot = _split_uri(location, path, component_count + 1)
        return Source(root, snapshot, files)
    if scratch_name == name and not detect_table_format(os.path.dirname(path)):
        return Source(os.path.dirname(path), name, files)
    scratch_path.symlink_to(path)
    return Source(str(scratch_directory), scratch_name, files)


def describe_source(root: str, snapshot: str) -> Source:
    """Return a snapshot that is already under a data root."""
    with translate_path_errors():
        files = find_current_files(get_snapshot_uri(root, snapshot))
    return Source(root if URI_SCHEME.match(root) else resolve_uri(root)[1], snapshot, files)


def choose_worker_count(files: list[DataFile], settings: TrainingSettings) -> int:
    """Threads start sooner than processes, but contend for the GIL while they load. They also share id vectors."""
    feature_count = 0
    with contextlib.suppress(DetnewtonError):  # The retrain reports an invalid file.
        names, id_fields = divide_columns(read_feature_names(files[0], settings)[0], settings)
        if id_fields:
            return 1
        feature_count = len(names)
    minimum_bytes = max(MINIMUM_BYTES_PER_WORKER, 4 * MINIMUM_ROWS_PER_FEATURE * feature_count**2)
    worker_count = min(count_cores() // THREADS_PER_WORKER, sum(file.size for file in files) // minimum_bytes)
    # Each worker that has a part of a remote row group downloads all of it.
    if worker_count > len(files) and not files[0].is_local:
        worker_count = min(worker_count, _estimate_row_group_count(files, settings))
    return max(1, worker_count)


def _estimate_row_group_count(files: list[DataFile], settings: TrainingSettings) -> int:
    """A file that is not Parquet counts as one row group."""
    largest = max((file for file in files if file.is_splittable), key=lambda file: file.size, default=None)
    group_bytes = measure_row_group(largest, settings) if largest else 0
    return sum(math.ceil(file.size / group_bytes) if group_bytes and file.is_splittable else 1 for file in files)


def _match_trailing_components(path: str, pattern: str) -> str:
    name = "/".join(path.split("/")[-len(list_prefix_patterns(pattern)) :])
    if not matches_pattern(pattern, name):
        raise InputError(f"--snapshot-pattern {pattern!r} does not match {name!r}, the end of the input's path")
    return name


def _select_trailing_components(path: str) -> str:
    """Return the end of `path` that is the snapshot's name. If its order is ambiguous, the window refuses it."""
    name = _find_ordered_suffix(path) or os.path.basename(path)
    parent = _find_ordered_suffix(path.removesuffix(name).rstrip("/"))
    # Below a time or a plain number, another number may be an id or a year: `dt=3/advertiser_id=7`, `08/01/2027`.
    if not _is_time(name) and (_is_time(parent) or parent.isdigit()):
        return f"{parent}/{name}"
    return name


def _find_ordered_suffix(path: str) -> str:
    """Return the longest end of `path` that has a pattern, and whose components with numbers are consecutive.

    A single counter qualifies only in the last component: the siblings of `customer=7/clicks` are no older snapshots.
    """
    components, longest, has_number = path.split("/"), "", False
    for index in reversed(range(len(components))):
        name = "/".join(components[index:])
        if re.search("[0-9]", components[index]):
            has_number = True
            pattern = derive_pattern(name) if _is_valid_name(name) else None
            if pattern and ("/" not in name or pattern.count("%") > 1):
                longest = name
        elif has_number:
            break
    return longest


def _is_time(name: str) -> bool:
    pattern = derive_pattern(name)
    return pattern is not None and (pattern.count("%") > 1 or has_time_label(name))


def _is_valid_name(name: str) -> bool:
    try:
        validate_name("snapshot", name)
    except InputError:
        return False
    return True


def _split_uri(uri: str, path: str, component_count: int) -> tuple[str, str]:
    if "/" not in path:
        raise InputError(f"expected a directory inside the bucket {path}, not the bucket itself")
    address, separator, query = uri.partition("?")
    root, *components = address.rstrip("/").rsplit("/", component_count)
    return root + separator + query, unquote("/".join(components))
