"""The layout of a data root: `<root>/<snapshot>/<shard>`, where a shard is one file or a directory of files."""

import os
import re
from dataclasses import dataclass, field, replace
from urllib.parse import quote

import msgspec
import pyarrow as pa
from pyarrow import fs

from detnewton.data import table_formats
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.names import FileFormat, get_codec, is_auxiliary, is_hidden, parse_file_name, validate_name
from detnewton.errors import InputError

_URI_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")
_S3_TIMEOUT_SECONDS = 5
"""For a connection, and for a response that makes no progress."""
_S3_ATTEMPT_COUNT = 4
_MAX_EMPTY_STREAM_BYTES = 32
_MAX_DOCUMENT_BYTES = 2**20
_MAGIC_BYTES = {b"PAR1": FileFormat.PARQUET, b"ARRO": FileFormat.ARROW, b"\xff\xff\xff\xff": FileFormat.ARROW}


@dataclass(frozen=True)
class DataFile:
    filesystem: fs.FileSystem = field(compare=False)
    """Not compared, because two clients of one object store differ if their temporary credentials do."""
    path: str
    size: int
    modification_time_ns: int | None
    format: FileFormat

    @property
    def version(self) -> str:
        """Changes whenever the file is written."""
        return str(self.modification_time_ns or 0)

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, fs.LocalFileSystem)

    @property
    def is_splittable(self) -> bool:
        """A range of its rows can be read without reading the rows before it."""
        return self.format is FileFormat.PARQUET

    @property
    def has_read_ahead(self) -> bool:
        """Whether many small reads cost no more than one large read."""
        return self.is_local

    def open_input(self) -> pa.NativeFile:
        return self.filesystem.open_input_file(self.path)

    def open_stream(self) -> pa.NativeFile:
        """Return the content, decompressed if the name ends in a codec's suffix."""
        return self.filesystem.open_input_stream(self.path, compression=get_codec(self.path))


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
    if isinstance(filesystem, fs.S3FileSystem):
        # A URI cannot state timeouts or retries, and only the pickle protocol exposes the options that it did state.
        options = filesystem.__reduce__()[1][0] | {
            "connect_timeout": _S3_TIMEOUT_SECONDS,
            "request_timeout": _S3_TIMEOUT_SECONDS,
            "retry_strategy": fs.AwsStandardS3RetryStrategy(max_attempts=_S3_ATTEMPT_COUNT),
        }
        filesystem = fs.S3FileSystem(**options)
    return filesystem, path.rstrip("/")


def get_snapshot_uri(root_uri: str, snapshot: str) -> str:
    validate_name("snapshot", snapshot)
    if not _URI_SCHEME.match(root_uri):
        return os.path.join(root_uri, snapshot)
    location, separator, query = root_uri.partition("?")
    return f"{location.rstrip('/')}/{quote(snapshot)}{separator}{query}"


def list_snapshots(root_uri: str) -> list[str]:
    """Return the sorted names of the visible directories in the data root."""
    entries = _list_entries(*resolve_uri(root_uri))
    return [entry.base_name for entry in entries if _is_directory(entry) and not is_hidden(entry.base_name)]


def list_shards(snapshot_uri: str) -> list[str]:
    """Return the snapshot's sorted shard names."""
    return list(list_shard_files(snapshot_uri))


def list_shard_files(snapshot_uri: str) -> dict[str, list[DataFile]]:
    """Return each shard's files, sorted by shard name. A directory without data files is not a shard.

    A snapshot that is one file, as the input of `train` may be, is also its only shard.
    """
    filesystem, path = resolve_uri(snapshot_uri)
    if (entry := get_entry(filesystem, path)).is_file:
        return {_get_shard_name(entry): find_files(snapshot_uri)}
    _check_parents(filesystem, path)
    shards: dict[str, list[DataFile]] = {}
    for entry in _list_directory(filesystem, path):
        if files := _collect_files(filesystem, entry):
            shard = _get_shard_name(entry)
            if is_hidden(shard):
                raise _describe_hidden_data(entry)
            if shard in shards:
                raise InputError(f"{shards[shard][0].path} and {entry.path} both belong to a shard named {shard!r}")
            shards[shard] = files
    return dict(sorted(shards.items()))


def find_shard_files(snapshot_uri: str, shard: str) -> list[DataFile]:
    """Return one shard's files in row order."""
    validate_name("shard", shard)
    filesystem, path = resolve_uri(snapshot_uri)
    # The usual name is tried first, because N workers that each list N files would do quadratic work.
    entry = get_entry(filesystem, f"{path}/{shard}.parquet")
    entries = [entry] if entry.is_file else _list_directory(filesystem, path)
    for entry in entries:
        if _get_shard_name(entry) == shard and (files := _collect_files(filesystem, entry)):
            return files
    raise DataUnavailableError(f"shard {shard!r} has no data file in {path}")


def find_files(uri: str) -> list[DataFile]:
    """Return the file at `uri`, whatever its name, or the data files below it if it is a directory."""
    filesystem, path = resolve_uri(uri)
    entry = get_entry(filesystem, path)
    if entry.type == fs.FileType.NotFound:
        raise DataUnavailableError(f"{path} does not exist")
    if not _is_directory(entry):
        file = _create_file(filesystem, entry)
        if file.format is FileFormat.UNKNOWN:
            with translate_read_errors(f"file {path}"), file.open_stream() as source:
                file = replace(file, format=_MAGIC_BYTES.get(source.read(4), FileFormat.CSV))
        return [file]
    _check_parents(filesystem, path)
    if not (files := _collect_files(filesystem, entry)):
        raise InputError(f"{path} has no .parquet, .arrow, .feather, .csv or .tsv file")
    return files


def describe_file(directory_uri: str, path: str, size: int, version: str) -> DataFile:
    """Return a file that was listed elsewhere, without any request. An empty `path` is `directory_uri` itself."""
    if not path:
        return find_files(directory_uri)[0]
    filesystem, directory = resolve_uri(directory_uri)
    file_format = parse_file_name(path.rpartition("/")[2])[1] or FileFormat.UNKNOWN
    return DataFile(filesystem, f"{directory}/{path}", size, int(version), file_format)


def list_directory_files(filesystem: fs.FileSystem, path: str) -> list[DataFile]:
    """Return the visible files directly in the directory `path`."""
    entries = _list_entries(filesystem, path)
    return [_create_file(filesystem, entry) for entry in entries if entry.is_file and not is_hidden(entry.base_name)]


def get_entry(filesystem: fs.FileSystem, path: str) -> fs.FileInfo:
    """Return what is at `path`. In an object store, an empty object may be the marker of a directory of its name."""
    with translate_read_errors(path):
        entry = filesystem.get_file_info(path)
        may_be_marker = entry.size == 0 and not isinstance(filesystem, fs.LocalFileSystem)
        if may_be_marker and filesystem.get_file_info(fs.FileSelector(path, allow_not_found=True)):
            return fs.FileInfo(path, fs.FileType.Directory)
        return entry


def _check_parents(filesystem: fs.FileSystem, path: str) -> None:
    with translate_read_errors(f"directory {path}"):
        table_formats.check_parents(filesystem, path)


def _collect_files(filesystem: fs.FileSystem, entry: fs.FileInfo) -> list[DataFile]:
    """Return every file at or below `entry` that may hold rows."""
    if _is_directory(entry):
        children = _list_directory(filesystem, entry.path)
        return [file for child in children for file in _collect_files(filesystem, child)]
    file = _create_file(filesystem, entry)
    with translate_read_errors(f"file {file.path}"):
        return [file] if _may_hold_rows(file, entry) else []


def _create_file(filesystem: fs.FileSystem, entry: fs.FileInfo) -> DataFile:
    file_format = parse_file_name(entry.base_name)[1] or FileFormat.UNKNOWN
    return DataFile(filesystem, entry.path, entry.size or 0, entry.mtime_ns, file_format)


def _may_hold_rows(file: DataFile, entry: fs.FileInfo) -> bool:
    name = entry.base_name
    if is_auxiliary(name):
        return False
    if not entry.is_file:
        return True  # A dangling symbolic link.
    if file.format is FileFormat.CSV and name.startswith("part-") and file.size <= _MAX_EMPTY_STREAM_BYTES:
        # Spark and Hadoop write an empty partition without a header. Any other empty data file is incomplete.
        with file.open_stream() as source:
            return bool(file.size and source.read(1))
    if file.format is not FileFormat.UNKNOWN:
        return True
    return file.size > 0 and not (name.endswith(".json") and not name.startswith("part-") and _is_document(file))


def _is_document(file: DataFile) -> bool:
    """Return whether `file` is one small JSON object, such as a model or a schema, and not a sequence of records."""
    with file.open_stream() as source:
        try:
            return isinstance(msgspec.json.decode(source.read(_MAX_DOCUMENT_BYTES)), dict)
        except ValueError:
            return False


def _get_shard_name(entry: fs.FileInfo) -> str:
    return parse_file_name(entry.base_name)[0]


def _is_directory(entry: fs.FileInfo) -> bool:
    return bool(entry.type == fs.FileType.Directory)


def _describe_hidden_data(entry: fs.FileInfo) -> InputError:
    return InputError(
        f"{entry.path} may hold rows, but a leading '_' marks metadata: rename it, with a leading '.' if it is not data"
    )


def _list_directory(filesystem: fs.FileSystem, path: str) -> list[fs.FileInfo]:
    """Return the entries of a directory of data, without markers and temporary entries."""
    entries = _list_entries(filesystem, path)
    table_formats.check_entry_names(path, [entry.base_name for entry in entries])
    visible = []
    for entry in entries:
        name = entry.base_name
        is_partition = name.startswith("_") and "=" in name and _is_directory(entry)
        if is_partition or not is_hidden(name):
            visible.append(entry)
        elif name.startswith("_") and entry.size != 0 and parse_file_name(name)[1] and not is_auxiliary(name[1:]):
            raise _describe_hidden_data(entry)
    return visible


def _list_entries(filesystem: fs.FileSystem, path: str) -> list[fs.FileInfo]:
    try:
        entries = filesystem.get_file_info(fs.FileSelector(path))
        if isinstance(filesystem, fs.LocalFileSystem):
            # Arrow omits dangling symbolic links, whose rows would then be left out of the snapshot unnoticed.
            omitted_names = set(os.listdir(path)) - {entry.base_name for entry in entries}
            entries += [filesystem.get_file_info(f"{path}/{name}") for name in omitted_names]
    except OSError as error:
        raise DataUnavailableError(f"cannot list {path}: {error}") from error
    except (UnicodeDecodeError, UnicodeEncodeError) as error:
        raise InputError(f"cannot list {path!r}: the name {error.object!r} is not UTF-8") from error
    directories = {entry.path for entry in entries if _is_directory(entry)}
    without_markers = (entry for entry in entries if entry.size != 0 or entry.path not in directories)
    return sorted(without_markers, key=lambda entry: entry.base_name)
