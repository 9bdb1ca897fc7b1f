"""Tables whose log decides which files hold the current rows. Their directories keep removed files too.

The markers of Databricks' commit protocol are applied, and a listing refuses every other log.
`table_logs` reads Delta Lake and Iceberg. See journal/decisions/table-metadata.md.
"""

import os
import posixpath
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress

import msgspec

from detnewton.datasets.file_lists import check_file_list, find_file_lists
from detnewton.errors import InputError
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import FileFormat, is_auxiliary, is_hidden, is_tool_directory
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore

_MARKERS = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "an Apache Hudi table",
    ".hoodie_partition_metadata": "an Apache Hudi table",
    ".hoodie_partition_metadata.parquet": "an Apache Hudi table",
    "_spark_metadata": "the output of a Spark streaming query",
}
_LOG_DIRECTORIES = "_delta_log", ".hoodie", "_spark_metadata"
_TABLE_ADVICE = {
    "a Delta Lake table": ", or name the table itself as the input or snapshots.root",
    "an Apache Iceberg table": ", or name its current metadata file or iceberg://CATALOG/NAMESPACE.TABLE",
}
_ICEBERG_SUFFIXES = (".metadata.json", ".metadata.json.gz")
_ICEBERG_VERSION = re.compile(r"(v\d+|\d+-[0-9a-f-]+)(\.gz)?\.metadata\.json(\.gz)?")
_METADATA_DIRECTORY = re.compile(
    r"metadata|manifests?|_(.*[-_.])?(metadata|manifests?|log|versions|transactions|commits|snapshots)", re.IGNORECASE
)
_TABLE_SUBDIRECTORY = re.compile(r".*=.*|bucket-\d+|data")
_DUCKLAKE_FILE = re.compile(r"ducklake-[0-9a-f-]{36}(-delete)?\.parquet")
"""DuckLake's log is in a database, as Hive's is, so only names show it."""
_DATE = r"20\d\d(0[1-9]|1[0-2])[0-3]\d(\d\d){0,3}"
_HIVE_DIRECTORY = re.compile(rf"(base|(delete_)?delta_(?P<first>\d+))_(?!{_DATE}(_|$))(?P<last>\d+)(_\d+)?(_v\d+)?")
"""Hive pads a write id to 7 digits, and Impala does not."""
_LOG_PREFIXES = ("base_", "delta_", "delete_delta_", "ducklake-")
"""Every match of `_HIVE_DIRECTORY` or `_DUCKLAKE_FILE` has one."""
_ORIGINAL_FILE = re.compile(r"\d{6}_\d+.*|.*_data\.\d+.*|part-.*")
"""Written by Hive, Impala or Spark before their table became transactional."""
_YEAR_DIRECTORY = re.compile(r"(base|delta)(_(19|20)\d\d(0[1-9]|1[0-2])?){1,2}")
_TRANSACTIONAL_FILE = re.compile(r"\d{6}_\d+.*|.*_data\.\d+.*|bucket_\d+.*|_empty|_.*acid.*")
"""What Hive and Impala write into a base or a delta."""
_STARTED_PREFIX, _COMMITTED_PREFIX = "_started_", "_committed_"
TRANSACTION_ID = re.compile(r"-tid-(\d+)-")
"""In the name of a file that Databricks wrote."""


class _CommitMarker(msgspec.Struct):
    added: set[str]
    removed: set[str]


def check_entry_names(directory: str, names: Collection[str]) -> None:
    """Raise `InputError` if one of the `names` in `directory` belongs to a table's log."""
    candidates = [n for n in names if n.startswith(_LOG_PREFIXES) or n.endswith(_ICEBERG_SUFFIXES) or n in _MARKERS]
    for name in candidates:
        kind = "an Apache Iceberg table" if name.endswith(_ICEBERG_SUFFIXES) else _MARKERS.get(name)
        if _needs_hive_log(name, names):
            kind = "a transactional Hive table"
        elif _DUCKLAKE_FILE.fullmatch(name):
            kind = "a DuckLake table"
        if kind:
            raise InputError(
                f"{directory}/{name} belongs to {kind}, whose files may include removed or uncommitted rows: "
                "export its current rows to a directory of plain Parquet files" + _TABLE_ADVICE.get(kind, "")
            )


def check_metadata_directories(list_directory: Callable[[str], Directory], path: str, directory: Directory) -> None:
    """Raise `InputError` if a subdirectory of `path` has the name and the content of a table's log."""
    for name in (name for name, file in directory.items() if file is None and _METADATA_DIRECTORY.fullmatch(name)):
        for file in iterate_unexplained_files(list_directory, f"{path}/{name}"):
            # A visible directory may be the user's, so it needs the numbered binary files of a log.
            file_name = posixpath.basename(file.path)
            is_log_file = is_hidden(name) or (re.search(r"(^v?|-)\d", file_name) and not file_name.endswith(".json"))
            if file.format is FileFormat.UNKNOWN and is_log_file:
                raise describe_metadata(f"{path}/{name}")


def describe_metadata(path: str) -> InputError:
    return InputError(
        f"{path} may list the current files of a table, whose other files hold removed or uncommitted rows: export "
        "the current rows to plain Parquet files, or rename that directory with a leading '.' if it is no such list"
    )


def iterate_unexplained_files(list_directory: Callable[[str], Directory], path: str) -> Iterator[DataFile]:
    """Yield the files below `path` that may be rows or metadata, outside temporary and unreadable directories."""
    directory = {} if is_tool_directory(posixpath.basename(path)) else list_if_readable(list_directory, path)
    check_entry_names(path, directory)
    for name, file in directory.items():
        if file is None:
            yield from iterate_unexplained_files(list_directory, f"{path}/{name}")
        elif file.size and not (is_hidden(name) or is_auxiliary(name)):
            yield file


def find_dated_shards(path: str, directory: Directory, list_directory: Callable[[str], Directory]) -> set[str]:
    """Return the names in `directory` that look like Hive's, if they all hold years and no file of Hive or Impala."""
    names = set(filter(_is_hive_directory, filter(_HIVE_DIRECTORY.fullmatch, directory)))
    if not all(map(_YEAR_DIRECTORY.fullmatch, names)):
        return set()
    children = (child for name in names if directory[name] is None for child in list_directory(f"{path}/{name}"))
    return set() if any(map(_TRANSACTIONAL_FILE.fullmatch, children)) else names


def _is_hive_directory(name: str) -> bool:
    """A delta's write ids ascend, unlike the year and the month of `delta_2027_01`."""
    match = _HIVE_DIRECTORY.fullmatch(name)
    return match is not None and int(match["first"] or 0) <= int(match["last"])


def _needs_hive_log(name: str, names: Collection[str]) -> bool:
    """Hive's log is in its metastore. A base replaces every older entry, so only a sole one is certainly current."""
    if not _is_hive_directory(name):
        return False
    others = (other for other in names if other != name and not is_hidden(other))
    is_padded = bool(re.match(r"base_\d{7}", name))  # A user's shard may be named `base_1`.
    return not name.startswith("base") or any(
        is_padded or _is_hive_directory(other) or _ORIGINAL_FILE.fullmatch(other) for other in others
    )


def check_parents(store: FileStore, directory: str, files: Collection[DataFile], child: str = "") -> None:
    """Raise `InputError` if `directory` is inside a table whose metadata may exclude some of its `files`.

    With `child`, they are only the files of that entry of `directory`.
    """
    root = resolved = os.path.realpath(directory) if store.is_local else directory
    while _TABLE_SUBDIRECTORY.fullmatch(posixpath.basename(root)) and (root := root.rpartition("/")[0]):
        entries = list_if_readable(store.list_directory, root)
        check_entry_names(root, entries.keys() & _MARKERS)
        check_metadata_directories(store.list_directory, root, entries)
        for file_list in find_file_lists(entries).values():
            paths = {resolved + file.path.removeprefix(directory): file for file in files}
            check_file_list(file_list, f"{resolved}/{child}".rstrip("/"), paths)
    if store.is_local:  # For an object store, the commands and the leader do it once, instead of in every listing.
        check_ancestors(store, root)


def check_ancestors(store: FileStore, directory: str) -> None:
    """Probe for known logs, because a distant ancestor may have any other content. Tables ignore hidden directories."""

    def check_log(path: str) -> None:
        parent, _, name = path.rpartition("/")
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            entries = store.list_directory(path)
            check_entry_names(parent, [name])
            check_entry_names(path, list(filter(_ICEBERG_VERSION.fullmatch, entries)))

    paths = []
    while (parts := directory.rpartition("/"))[0] and not is_hidden(parts[2]):
        directory = parts[0]
        paths += [f"{directory}/{name}" for name in (*_LOG_DIRECTORIES, *["metadata"] * (parts[2] == "data"))]
    list(map_in_threads(check_log, paths, 1 if store.is_local else max(len(paths), 1)))


def find_uncommitted_names(directory: Directory) -> set[str]:
    """Return the files that a Databricks transaction removed, or wrote without committing them.

    A transaction with neither marker counts as committed, because VACUUM deletes the markers of old ones.
    """
    added_names: dict[str, set[str]] = {}
    excluded_names: set[str] = set()
    for name, file in directory.items():
        if file is None or not name.startswith((_STARTED_PREFIX, _COMMITTED_PREFIX)):
            continue
        added = added_names.setdefault(name.rpartition("_")[2], set())
        if name.startswith(_COMMITTED_PREFIX):
            with translate_read_errors(f"Databricks commit marker {file.path}"), file.open_input() as source:
                commit = msgspec.json.decode(source.read(), type=_CommitMarker)
            added |= commit.added
            excluded_names |= commit.removed
    for name in directory if added_names else ():
        if (match := TRANSACTION_ID.search(name)) and match[1] in added_names and name not in added_names[match[1]]:
            excluded_names.add(name)
    return excluded_names


def list_if_readable(list_directory: Callable[[str], Directory], path: str) -> Directory:
    try:
        return list_directory(path)
    except (FileNotFoundError, NotADirectoryError, PermissionError):  # Credentials may be limited to the snapshot.
        return {}
