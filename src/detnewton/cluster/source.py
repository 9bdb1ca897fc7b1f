"""Presents the input of `train` as a snapshot under a data root, which is what workers read."""

import os
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from pyarrow import fs

from detnewton.data.errors import DataUnavailableError
from detnewton.data.names import validate_name
from detnewton.data.snapshots import get_entry, get_snapshot_uri, resolve_uri
from detnewton.errors import InputError

FALLBACK_SNAPSHOT_NAME = "data"


class Source(NamedTuple):
    root: str
    snapshot: str

    def get_uri(self) -> str:
        return get_snapshot_uri(self.root, self.snapshot)


def prepare_source(location: str, worker_count: int | None, scratch_directory: Path) -> Source:
    """Use a directory in place, and divide a single file into `worker_count` shards in `scratch_directory`.

    Messages name the path and not `location`, which may be a URI with credentials.
    """
    filesystem, path = resolve_uri(location)
    try:
        file_type = get_entry(filesystem, path).type
    except DataUnavailableError as error:
        raise InputError(str(error)) from error
    if file_type == fs.FileType.NotFound:
        raise InputError(f"{path} does not exist")
    name = os.path.basename(path)
    local_source = Source(str(scratch_directory), name if _is_valid_name(name) else FALLBACK_SNAPSHOT_NAME)
    if file_type != fs.FileType.Directory:
        from detnewton.data.splitting import split_file

        split_file(location, Path(local_source.get_uri()), worker_count or 1)
        return local_source
    if worker_count is not None:
        raise InputError(f"{path} is a directory, which has one worker for each shard: --workers divides a file")
    if not isinstance(filesystem, fs.LocalFileSystem):
        return _split_uri(location, path)
    if local_source.snapshot == name:
        return Source(os.path.dirname(path), name)
    os.symlink(path, local_source.get_uri())
    return local_source


def _is_valid_name(name: str) -> bool:
    try:
        validate_name("snapshot", name)
    except InputError:
        return False
    return True


def _split_uri(uri: str, path: str) -> Source:
    if "/" not in path:
        raise InputError(f"expected a directory inside the bucket {path}, not the bucket itself")
    address, separator, query = uri.partition("?")
    parent, _, name = address.rstrip("/").rpartition("/")
    return Source(parent + separator + query, unquote(name))
