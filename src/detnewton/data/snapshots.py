"""The layout of a data root: `<root>/<snapshot>/<shard>`, where a shard is one file or a directory of files."""

import os
import re
from dataclasses import dataclass
from urllib.parse import quote

import pyarrow as pa
from pyarrow import fs

from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.names import FileFormat, is_hidden, parse_file_name, validate_name
from detnewton.errors import InputError

_URI_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")


@dataclass(frozen=True)
class DataFile:
    filesystem: fs.FileSystem
    path: str
    size: int
    modification_time_ns: int | None
    format: FileFormat

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, fs.LocalFileSystem)

    def open_input(self) -> pa.NativeFile:
        return self.filesystem.open_input_file(self.path)


def resolve_uri(uri: str) -> tuple[fs.FileSystem, str]:
    """Return the file system and the path that a local path or an object store URI names."""
    if not _URI_SCHEME.match(uri):
        return fs.LocalFileSystem(), os.path.abspath(uri)
    # Messages omit the URI, which may contain credentials.
    scheme = uri.partition(":")[0]
    try:
        filesystem, path = fs.FileSystem.from_uri(uri)
    except (ValueError, NotImplementedError) as error:
        cause = str(error).replace(uri, f"{scheme}://...")
        raise InputError(f"invalid or unsupported {scheme} URI: {cause}") from None
    except OSError as error:
        raise DataUnavailableError(f"cannot open the {scheme} file system: {error}") from error
    return filesystem, path.rstrip("/")


def get_snapshot_uri(root_uri: str, snapshot: str) -> str:
    validate_name("snapshot", snapshot)
    if not _URI_SCHEME.match(root_uri):
        return os.path.join(root_uri, snapshot)
    location, separator, query = root_uri.partition("?")
    return f"{location.rstrip('/')}/{quote(snapshot, safe='')}{separator}{query}"


def list_snapshots(root_uri: str) -> list[str]:
    """Return the sorted names of the visible directories in the data root."""
    entries = _list_directory(*resolve_uri(root_uri))
    return [entry.base_name for entry in entries if entry.type == fs.FileType.Directory]


def list_shards(snapshot_uri: str) -> list[str]:
    """Return the snapshot's sorted shard names."""
    return list(list_shard_files(snapshot_uri))


def list_shard_files(snapshot_uri: str) -> dict[str, list[DataFile]]:
    """Return each shard's files, sorted by shard name. A directory without data files is not a shard."""
    filesystem, path = resolve_uri(snapshot_uri)
    shards: dict[str, list[DataFile]] = {}
    for entry in _list_directory(filesystem, path):
        if files := _collect_files(filesystem, entry):
            shard = _get_shard_name(entry)
            if shard in shards:
                raise InputError(f"{shards[shard][0].path} and {entry.path} both belong to a shard named {shard!r}")
            shards[shard] = files
    return dict(sorted(shards.items()))


def find_shard_files(snapshot_uri: str, shard: str) -> list[DataFile]:
    """Return one shard's files in row order."""
    validate_name("shard", shard)
    filesystem, path = resolve_uri(snapshot_uri)
    # The usual name is tried first, because N workers that each list N files would do quadratic work.
    entry = _get_entry(filesystem, f"{path}/{shard}.parquet")
    entries = [entry] if entry.is_file else _list_directory(filesystem, path)
    for entry in entries:
        if _get_shard_name(entry) == shard and (files := _collect_files(filesystem, entry)):
            return files
    raise DataUnavailableError(f"shard {shard!r} has no data file in {path}")


def find_files(uri: str) -> list[DataFile]:
    """Return the file at `uri`, or the data files below it if it is a directory."""
    filesystem, path = resolve_uri(uri)
    entry = _get_entry(filesystem, path)
    if entry.type == fs.FileType.NotFound:
        raise DataUnavailableError(f"{path} does not exist")
    if not (files := _collect_files(filesystem, entry)):
        raise InputError(f"{path} is not a .parquet, .arrow, .feather, .csv or .tsv file, or a directory of them")
    return files


def list_ignored_files(snapshot_uri: str) -> list[str]:
    """Return the paths of files that may hold rows but are in no shard: by their suffix, or by a leading `_`."""
    filesystem, path = resolve_uri(snapshot_uri)
    visible = _walk_files(filesystem, fs.FileInfo(path, fs.FileType.Directory))
    hidden = [entry for entry in _list_all_entries(filesystem, path) if entry.base_name.startswith("_")]
    unknown_paths = [entry.path for entry in visible if not parse_file_name(entry.base_name)[1]]
    return unknown_paths + [entry.path for entry in hidden if parse_file_name(entry.base_name)[1]]


def _collect_files(filesystem: fs.FileSystem, entry: fs.FileInfo) -> list[DataFile]:
    return [
        DataFile(filesystem, file.path, file.size or 0, file.mtime_ns, file_format)
        for file in _walk_files(filesystem, entry)
        if (file_format := parse_file_name(file.base_name)[1])
    ]


def _walk_files(filesystem: fs.FileSystem, entry: fs.FileInfo) -> list[fs.FileInfo]:
    if entry.type != fs.FileType.Directory:
        return [entry]
    return [file for child in _list_directory(filesystem, entry.path) for file in _walk_files(filesystem, child)]


def _get_shard_name(entry: fs.FileInfo) -> str:
    return parse_file_name(entry.base_name)[0]


def _get_entry(filesystem: fs.FileSystem, path: str) -> fs.FileInfo:
    with translate_read_errors(path):
        return filesystem.get_file_info(path)


def _list_directory(filesystem: fs.FileSystem, path: str) -> list[fs.FileInfo]:
    return [entry for entry in _list_all_entries(filesystem, path) if not is_hidden(entry.base_name)]


def _list_all_entries(filesystem: fs.FileSystem, path: str) -> list[fs.FileInfo]:
    try:
        entries = {entry.base_name: entry for entry in filesystem.get_file_info(fs.FileSelector(path))}
        if isinstance(filesystem, fs.LocalFileSystem):
            # Arrow omits dangling symbolic links, whose rows would then be left out of the snapshot unnoticed.
            omitted_names = set(os.listdir(path)) - entries.keys()
            entries |= {name: filesystem.get_file_info(f"{path}/{name}") for name in omitted_names}
    except OSError as error:
        raise DataUnavailableError(f"cannot list {path}: {error}") from error
    except (UnicodeDecodeError, UnicodeEncodeError) as error:
        raise InputError(f"cannot list {path!r}: the name {error.object!r} is not UTF-8") from error
    return [entries[name] for name in sorted(entries)]
