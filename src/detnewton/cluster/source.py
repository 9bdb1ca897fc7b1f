"""Presents the input of `train` as a snapshot under a data root, which is what workers read."""

import os
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from pyarrow import fs

from detnewton.data.errors import DataUnavailableError
from detnewton.data.names import FileFormat, validate_name
from detnewton.data.snapshots import DataFile, find_files, get_entry, resolve_uri
from detnewton.errors import InputError
from detnewton.formats.settings import CsvDialect

FALLBACK_SNAPSHOT_NAME = "data"


class Source(NamedTuple):
    root: str
    snapshot: str
    files: list[DataFile]


def prepare_source(location: str, worker_count: int | None, scratch_directory: Path, dialect: CsvDialect) -> Source:
    """Use a directory or a file in place. Only a single CSV file is rewritten, if several workers are to share it.

    Messages name the path and not `location`, which may be a URI with credentials.
    """
    filesystem, path = resolve_uri(location)
    try:
        if (entry := get_entry(filesystem, path)).type == fs.FileType.NotFound:
            raise InputError(f"{path} does not exist")
        files = find_files(location)
    except DataUnavailableError as error:
        raise InputError(str(error)) from error
    name = os.path.basename(path)
    # The suffix of a file states its format and compression.
    scratch_name = name if _is_valid_name(name) else FALLBACK_SNAPSHOT_NAME + "".join(Path(name).suffixes[-2:])
    scratch_path = scratch_directory / scratch_name
    if entry.is_file and files[0].format is FileFormat.CSV and (worker_count or 1) > 1:
        from detnewton.data.splitting import split_file

        split_file(files[0], scratch_path, worker_count or 1, dialect)
        return Source(str(scratch_directory), scratch_name, find_files(str(scratch_path)))
    if not isinstance(filesystem, fs.LocalFileSystem):
        return Source(*_split_uri(location, path), files)
    if scratch_name == name:
        return Source(os.path.dirname(path), name, files)
    scratch_path.symlink_to(path)
    return Source(str(scratch_directory), scratch_name, files)


def _is_valid_name(name: str) -> bool:
    try:
        validate_name("snapshot", name)
    except InputError:
        return False
    return True


def _split_uri(uri: str, path: str) -> tuple[str, str]:
    if "/" not in path:
        raise InputError(f"expected a directory inside the bucket {path}, not the bucket itself")
    address, separator, query = uri.partition("?")
    parent, _, name = address.rstrip("/").rpartition("/")
    return parent + separator + query, unquote(name)
