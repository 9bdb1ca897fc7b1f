"""The layout of a data root: `<root>/<snapshot>/<shard>`, where a shard is one file or a directory of files."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from typing import NamedTuple
from urllib.parse import quote

import msgspec

from detnewton.datasets import table_formats
from detnewton.datasets.completion import check_orphaned_checksums, list_orphaned_checksums
from detnewton.datasets.documents import is_document
from detnewton.datasets.file_lists import FileList, check_file_list, find_file_lists
from detnewton.errors import InputError
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.content_formats import MAGIC_FORMATS, resolve_part_formats
from detnewton.readers.errors import DataUnavailableError, EmptyShardError, translate_read_errors
from detnewton.readers.names import (
    MANIFEST_FILE_NAME,
    FileFormat,
    get_format,
    is_auxiliary,
    is_hidden,
    is_listed_directory,
    is_part_name,
    parse_file_name,
    sort_names,
    validate_name,
)
from detnewton.readers.stores.data_file import DataFile as DataFile
from detnewton.readers.stores.data_file import Directory, FileStore
from detnewton.readers.stores.locations import URI_SCHEME
from detnewton.readers.stores.locations import resolve_uri as resolve_uri

_MAX_EMPTY_STREAM_BYTES = 32
_EMPTY_CHECKSUM_BYTES = 8
"""The size of Hadoop's `.NAME.crc` for an empty file."""
_SPARK_PART_NAME = re.compile(r"part-([mr]-[0-9]{5}|[0-9]{5,}-)")
"""Hadoop writes `part-r-00007`, and Spark `part-00007-JOB-c000.csv`. Neither writes `part-00007.csv`."""
_REMOTE_THREAD_COUNT = 32


class _DirectoryContent(NamedTuple):
    data_entries: Directory
    """Those that may hold current rows, sorted by name."""
    file_lists: list[FileList]
    orphaned_checksums: list[DataFile]


@lru_cache(maxsize=256)
def get_snapshot_uri(root_uri: str, snapshot: str) -> str:
    validate_name("snapshot", snapshot)
    if not URI_SCHEME.match(root_uri):
        return os.path.join(root_uri, snapshot)
    location, separator, query = root_uri.partition("?")
    return f"{location.rstrip('/')}/{quote(snapshot)}{separator}{query}"


def list_snapshots(root_uri: str) -> list[str]:
    """Return the sorted names of the visible directories in the data root."""
    store, path = resolve_uri(root_uri)
    with _translate_listing_errors(path):
        directory = store.list_directory(path)
    return sorted(name for name, file in directory.items() if file is None and not is_hidden(name))


def list_shards(snapshot_uri: str) -> list[str]:
    """Return the snapshot's sorted shard names."""
    return list(list_shard_files(snapshot_uri))


def list_shard_files(snapshot_uri: str) -> dict[str, list[DataFile]]:
    """Return each shard's files, sorted by shard name. A directory without data files is not a shard.

    A snapshot that is one file, as the input of `train` may be, is also its only shard.
    """
    store, path = resolve_uri(snapshot_uri)
    tree = _list_path(store, path)
    if isinstance(tree, DataFile):
        return {parse_file_name(os.path.basename(path))[0]: [tree]}
    shards: dict[str, list[DataFile]] = {}
    for name, file in tree[path].items():
        if files := [file] if file else _collect_files(tree, f"{path}/{name}"):
            shard = parse_file_name(name)[0]
            if file is None and is_hidden(shard):
                raise _describe_hidden_data(f"{path}/{name}")
            if shard in shards:
                raise InputError(f"{shards[shard][0].path} and {path}/{name} both belong to a shard named {shard!r}")
            shards[shard] = files
    names = list(sort_names(list(shards)))
    return shards if names == list(shards) else {shard: shards[shard] for shard in names}


def find_shard_files(snapshot_uri: str, shard: str) -> list[DataFile]:
    """Return one shard's files in row order."""
    validate_name("shard", shard)
    store, path = resolve_uri(snapshot_uri)
    content = _classify_entries(store.list_directory, path, shard)
    for name, file in content.data_entries.items():
        child = f"{path}/{name}"
        with _translate_listing_errors(child):
            if (
                files := [file]
                if file
                else _collect_files(_list_tree(store, child, store.list_tree(child), path), child)
            ):
                table_formats.check_parents(store, path, files, name)
                for file_list in content.file_lists:
                    check_file_list(file_list, child, {item.path: item for item in files})
                return files
    raise EmptyShardError(f"shard {shard!r} has no data file in {path}")


def find_files(uri: str) -> list[DataFile]:
    """Return the file at `uri`, whatever its name, or the data files below it if it is a directory."""
    store, path = resolve_uri(uri)
    tree = _list_path(store, path)
    if not (files := [tree] if isinstance(tree, DataFile) else _collect_files(tree, path)):
        raise InputError(f"{path} has no .parquet, .arrow, .feather, .csv or .tsv file")
    return files


def check_remote_ancestors(uri: str) -> None:
    """Raise `InputError` if the directory `uri` of an object store is inside a table. A local listing checks that."""
    store, path = resolve_uri(uri)
    if not store.is_local:
        with _translate_listing_errors(path):
            table_formats.check_ancestors(store, path)


def describe_file(directory_uri: str, path: str, size: int, version: str, is_splittable: bool = True) -> DataFile:
    """Return a file that was listed elsewhere. An empty `path` is `directory_uri` itself.

    No request is sent, unless `path` is empty and only the content states the format.
    """
    store, directory = resolve_uri(directory_uri)
    full_path = f"{directory}/{path}" if path else directory
    time_ns = None if version.endswith('"') else int(version or 0)
    file_format = get_format(name := full_path.rpartition("/")[2])
    if is_part_name(name):
        file_format = FileFormat.PARQUET if is_splittable else FileFormat.CSV
    file = DataFile(store, full_path, size, time_ns, file_format, version)
    return file if path or file.is_splittable else _detect_format(file)


def list_directory_files(store: FileStore, path: str) -> list[DataFile]:
    """Return the data files directly in the directory `path`."""
    return list(filter(None, _classify_entries(store.list_directory, path).data_entries.values()))


@contextmanager
def _translate_listing_errors(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise DataUnavailableError(f"cannot list {path}: {error}") from error
    except (UnicodeDecodeError, UnicodeEncodeError) as error:
        name = os.fsencode(error.object)
        raise InputError(f"cannot list {path!r}: the name {name!r} is not UTF-8") from error


def _list_path(store: FileStore, path: str) -> dict[str, Directory] | DataFile:
    """Return the result of `_list_tree` if `path` is a directory, or else the file at `path`."""
    with _translate_listing_errors(path):
        try:
            list_directory = store.list_tree(path)
        except (FileNotFoundError, NotADirectoryError):
            if file := store.find_file(path):
                return _detect_format(file)
            raise FileNotFoundError(f"{os.path.basename(path)} does not exist") from None
        except PermissionError:
            with suppress(PermissionError):  # The credentials may be limited to one object.
                if file := store.find_file(path):
                    return _detect_format(file)
            raise
        tree = _list_tree(store, path, list_directory, path)
        table_formats.check_parents(store, path, _collect_files(tree, path))
    return tree


def _list_tree(
    store: FileStore, path: str, list_directory: Callable[[str], Directory], snapshot_path: str
) -> dict[str, Directory]:
    """Return the data entries of `path` and of each directory below it. Threads overlap the reads of commit markers."""
    orphaned_checksums: list[DataFile] = []
    tree: dict[str, Directory] = {}
    file_lists: list[tuple[str, FileList]] = []
    paths = [path]
    while paths:
        thread_count = 1 if store.is_local else min(len(paths), _REMOTE_THREAD_COUNT)
        contents = map_in_threads(partial(_classify_entries, list_directory), paths, thread_count)
        for parent, content in zip(paths, contents, strict=True):
            tree[parent] = content.data_entries
            orphaned_checksums += content.orphaned_checksums
            file_lists += [(parent, file) for file in content.file_lists]
        paths = [f"{parent}/{name}" for parent in paths for name, file in tree[parent].items() if file is None]
    for parent, file_list in file_lists:
        check_file_list(file_list, parent, {file.path: file for file in _collect_files(tree, parent)})
    # A manifest counts an absent file's rows as missing, so that a partial model can be published.
    if orphaned_checksums and not store.find_file(f"{snapshot_path}/{MANIFEST_FILE_NAME}"):
        check_orphaned_checksums(orphaned_checksums, _collect_files(tree, path))
    return tree


def _collect_files(tree: dict[str, Directory], path: str) -> list[DataFile]:
    files: list[DataFile] = []
    for name, file in tree[path].items():
        files += [file] if file else _collect_files(tree, f"{path}/{name}")
    return files


def _classify_entries(
    list_directory: Callable[[str], Directory], path: str, shard: str | None = None
) -> _DirectoryContent:
    """With `shard`, the data entries are only those that belong to it."""
    with _translate_listing_errors(path):
        directory = list_directory(path)
        dated_shards = table_formats.find_dated_shards(path, directory, list_directory)
        table_formats.check_entry_names(path, [name for name in directory if name not in dated_shards])
        table_formats.check_metadata_directories(list_directory, path, directory)
    file_lists = find_file_lists(directory)
    uncommitted_names = table_formats.find_uncommitted_names(directory)
    entries: Directory = {}
    for name in sort_names([name for name in directory if shard is None or parse_file_name(name)[0] == shard]):
        file = directory[name]
        if name in uncommitted_names or name in file_lists:
            continue
        if not is_hidden(name) or (file is None and is_listed_directory(name)):
            if file is None or (file.size and name.endswith(".parquet")) or _may_hold_rows(file, name, directory):
                entries[name] = file
        elif name[0] == "_" and (not file or file.size) and parse_file_name(name)[1] and not is_auxiliary(name[1:]):
            raise _describe_hidden_data(f"{path}/{name}")
        elif file is None:
            _check_hidden_directory(list_directory, f"{path}/{name}")
    return _DirectoryContent(
        entries | resolve_part_formats(entries), list(file_lists.values()), list_orphaned_checksums(directory)
    )


def _check_hidden_directory(list_directory: Callable[[str], Directory], path: str) -> None:
    """Raise `InputError` if skipping `path` may omit rows, or the metadata that decides which rows are current."""
    with _translate_listing_errors(path):
        file = next(table_formats.iterate_unexplained_files(list_directory, path), None)
    if file:
        raise (table_formats.describe_metadata if file.format is FileFormat.UNKNOWN else _describe_hidden_data)(path)


def _may_hold_rows(file: DataFile, name: str, directory: Directory) -> bool:
    if is_auxiliary(name):
        return False
    is_dangling_link = file.modification_time_ns is None
    if is_dangling_link or (file.size > _MAX_EMPTY_STREAM_BYTES and file.format is not FileFormat.UNKNOWN):
        return True
    with translate_read_errors(f"file {file.path}"):
        if file.format is FileFormat.UNKNOWN:
            is_json = name.endswith(".json") and not name.startswith("part-")
            return file.size > 0 and not (is_json and is_document(file))
        is_part = file.format is FileFormat.CSV and name.startswith("part-")
        return not (is_part and _is_empty_partition(file, directory.get(f".{name}.crc")))


def _is_empty_partition(file: DataFile, checksums: DataFile | None) -> bool:
    """Return whether a CSV file was written without even a header, as by Spark 2, and was not truncated to that."""
    if not file.size:
        # An upload is atomic, and Hadoop writes `.crc` files only to a local file system.
        is_spark_upload = not file.is_local and bool(_SPARK_PART_NAME.match(os.path.basename(file.path)))
        return is_spark_upload if checksums is None else checksums.size == _EMPTY_CHECKSUM_BYTES
    with file.open_stream() as source:
        return not source.read(1)


def _detect_format(file: DataFile) -> DataFile:
    if file.format is not FileFormat.UNKNOWN and not is_part_name(os.path.basename(file.path)):
        return file
    with translate_read_errors(f"file {file.path}"), file.buffer_ends().open_stream() as source:
        return msgspec.structs.replace(file, format=MAGIC_FORMATS.get(source.read(4), FileFormat.CSV))


def _describe_hidden_data(path: str) -> InputError:
    return InputError(
        f"{path} may hold rows, but a leading '_' marks metadata: rename it, with a leading '.' if it is not data"
    )
