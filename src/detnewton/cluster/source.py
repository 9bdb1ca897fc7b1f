"""Presents the input of `train` as a snapshot under a data root, which is what workers read."""

import contextlib
import os
import re
import shutil
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from detnewton.concurrency.resources import count_cores
from detnewton.data.errors import AmbiguousEscapeError, translate_path_errors
from detnewton.data.loading import read_feature_names
from detnewton.data.names import RUN_KEY, FileFormat, is_time_partition, validate_name
from detnewton.data.snapshots import DataFile, find_files, resolve_uri
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import TrainingSettings

THREADS_PER_WORKER = 2
MINIMUM_BYTES_PER_WORKER = 32 * 2**20
MINIMUM_ROWS_PER_FEATURE = 100
"""Of a worker, at 4 bytes for a cell. With fewer, its Hessian is so noisy that more rounds need one."""
FALLBACK_SNAPSHOT_NAME = "data"
_DATE_DIRECTORIES = re.compile(
    r"/((year=)?(19|20)\d\d|(\w+=)?(19|20)\d\d([-_]?[0-3]\d|/(\w+=)?[0-3]?\d){1,2})$", re.IGNORECASE
)
"""The end of a path such as `dt=2027-03-01` or `2027/03/01`. The siblings of `customer=7` are not older snapshots."""
_CALENDAR_DATE = re.compile(r"\d{4}(?P<separator>[-_]?)(0[1-9]|1[0-2])(?P<day>[-_]?(0[1-9]|[12]\d|3[01]))?")

_CALENDAR_WEEK = re.compile(r"20[23]\d[0-3]\d")
"""The range of years is narrow, because ids have this form too."""
_POSITIONAL_KEY = re.compile(r"^(partition_?|dir)\d+=", re.IGNORECASE)
"""A catalog generates these for directories without a key."""


class Source(NamedTuple):
    root: str
    snapshot: str
    files: list[DataFile]


def prepare_source(
    location: str, worker_count: int | None, scratch_directory: Path, settings: TrainingSettings
) -> Source:
    """Use a directory or a file in place. Only a single CSV file is rewritten, if several workers are to share it.

    Messages name the path and not `location`, which may be a URI with credentials.
    """
    store, path = resolve_uri(location)
    with translate_path_errors():
        files = find_files(location)
    name = os.path.basename(path)
    # The suffix of a file states its format and compression.
    scratch_name = name if _is_valid_name(name) else FALLBACK_SNAPSHOT_NAME + "".join(Path(name).suffixes[-2:])
    scratch_path = scratch_directory / scratch_name
    if files[0].path == path and files[0].format is FileFormat.CSV and (worker_count or 1) > 1:
        from detnewton.data.splitting import split_file

        try:
            split_file(files[0], scratch_path, worker_count or 1, settings)
            return Source(str(scratch_directory), scratch_name, find_files(str(scratch_path)))
        except AmbiguousEscapeError:  # The parts have every column, whereas a worker reads only those in use.
            shutil.rmtree(scratch_path)
    snapshot = name
    if settings.window > 1 and (date := _find_date_directories(os.path.dirname(path))):
        snapshot = f"{date}/{name}"  # The window then continues in the previous date's directory.
    if not store.is_local:
        return Source(*_split_uri(location, path, snapshot.count("/") + 1), files)
    if scratch_name == name:
        return Source(os.path.dirname(path.removesuffix(snapshot)), snapshot, files)
    scratch_path.symlink_to(path)
    return Source(str(scratch_directory), scratch_name, files)


def choose_worker_count(files: list[DataFile], settings: TrainingSettings) -> int:
    """Threads start sooner than processes, but contend for the GIL while they load."""
    feature_count = 0
    with contextlib.suppress(DetnewtonError):  # The retrain reports an invalid file.
        feature_count = len(read_feature_names(files[0], settings)[0])
    minimum_bytes = max(MINIMUM_BYTES_PER_WORKER, 4 * MINIMUM_ROWS_PER_FEATURE * feature_count**2)
    return max(1, min(count_cores() // THREADS_PER_WORKER, sum(file.size for file in files) // minimum_bytes))


def _find_date_directories(path: str) -> str:
    """Return the last components of `path` if they state a date, and otherwise an empty string."""
    match = _DATE_DIRECTORIES.search(path)
    return match[1] if match and _is_valid_name(match[1]) and all(map(_is_date_component, match[1].split("/"))) else ""


def _is_date_component(name: str) -> bool:
    """Unless the key is a unit of time, the value must show that it is a date and not an id."""
    key, _, value = _POSITIONAL_KEY.sub("", name).rpartition("=")
    if is_time_partition(name) or (not key and (len(value) <= len("2027") or not value.isdigit())):
        return True
    date = _CALENDAR_DATE.fullmatch(value)
    if not key or RUN_KEY.fullmatch(key):
        return bool(date or _CALENDAR_WEEK.fullmatch(value))
    return bool(date and (date["separator"] or (date["day"] and not key.lower().endswith("id"))))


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
