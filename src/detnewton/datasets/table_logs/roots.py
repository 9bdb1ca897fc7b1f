"""Recognizes a root that is a table, and resolves its snapshots into entries. Every function blocks."""

from contextlib import suppress
from operator import attrgetter
from urllib.parse import unquote

import xxhash
from msgspec.structs import astuple

from detnewton.datasets.partitions import PartitionFilter
from detnewton.datasets.snapshots import check_remote_ancestors, find_files
from detnewton.datasets.table_formats import list_if_readable
from detnewton.datasets.table_logs.base import (
    WHOLE_TABLE,
    LoggedFile,
    TableLog,
    resolve_logged_path,
    translate_log_errors,
)
from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.splits import FileEntry
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import FileFormat
from detnewton.readers.stores.data_file import DataFile, FileStore
from detnewton.readers.stores.locations import URI_SCHEME, resolve_uri

CATALOG_PREFIX = "iceberg://"


def is_metadata_uri(root: str) -> bool:
    """Return whether `root` names an Iceberg table by its catalog or its metadata file, and not by its directory."""
    return root.startswith(CATALOG_PREFIX) or root.partition("?")[0].endswith(".metadata.json")


def detect_table_format(root: str | None) -> str | None:
    if root is None:
        return None
    if is_metadata_uri(root):
        return "iceberg"
    store, path = resolve_uri(root)
    with translate_read_errors(f"cannot list {path}"), suppress(UnicodeError):
        with suppress(PermissionError):
            return _probe_table_format(store, path)
        # The response to HEAD has no body, so only a listing tells an expired token from limited credentials.
        if list_if_readable(store.list_directory, f"{path}/_delta_log"):
            return "delta"
        # Credentials may be limited to the snapshots. The listing of a directory still refuses a table's files.
        with suppress(PermissionError):
            return _probe_table_format(store, path)
    return None


def _probe_table_format(store: FileStore, path: str) -> str | None:
    if any(store.find_file(f"{path}/_delta_log/{name}") for name in ("_last_checkpoint", f"{0:020d}.json")):
        return "delta"
    return "iceberg" if store.find_file(f"{path}/metadata/version-hint.text") else None


def open_table_log(root: str | None, version: str | None = None) -> TableLog | None:
    """Return the table at `version`, by default its latest, or None if `root` is no table."""
    if root is None or (table_format := detect_table_format(root)) is None:
        return None
    with translate_log_errors():
        if table_format == "delta":
            from detnewton.datasets.table_logs.delta import DeltaLog

            return DeltaLog(root, version)
        from detnewton.datasets.table_logs.iceberg import IcebergLog

        return IcebergLog(root, version)


def split_table_uri(uri: str) -> tuple[str, str] | None:
    """Return the root and the snapshot if `uri` is a table, optionally followed by `/KEY=VALUE` components."""
    address, separator, query = uri.partition("?") if URI_SCHEME.match(uri) else (resolve_uri(uri)[1], "", "")
    address, components = address.rstrip("/"), list[str]()
    while True:
        parent, _, name = address.rpartition("/")
        name, root = unquote(name) if URI_SCHEME.match(uri) else name, address + separator + query
        if not (uri.startswith(CATALOG_PREFIX) and "=" in name) and detect_table_format(root or "/"):
            return root, "/".join(components) or WHOLE_TABLE
        if "=" not in name:
            return None
        address, components = parent, [name, *components]


def build_table_entries(files: list[LoggedFile], site_key: str | None = None) -> dict[FileEntry, int | None]:
    """Return the sorted entries, each of which is a shard, with their row counts."""
    entries = {}
    for path, size, row_count, metadata, _ in sorted(files, key=attrgetter("path")):
        value = dict(metadata.partition_values).get(site_key or "")
        # Versions are stored, so an empty `decimal_keys` must not contribute.
        fields = astuple(metadata) if metadata.decimal_keys else astuple(metadata)[:-1]
        site, version = "" if value is None else str(value), xxhash.xxh3_64_hexdigest(encode_value(fields))
        entries[FileEntry(0, path, path, size, True, version, site, metadata=metadata)] = row_count
    return entries


def locate_table_file(root: str, entry: FileEntry) -> DataFile:
    store, path = resolve_logged_path(root, entry.path)
    return DataFile(store, path, entry.byte_count, None, FileFormat.PARQUET, entry.version, metadata=entry.metadata)


def find_current_files(uri: str, can_match: PartitionFilter | None = None) -> list[DataFile]:
    """Return the files of a table's latest version, or `find_files` of any other `uri`."""
    if not (parts := split_table_uri(uri)) or not (log := open_table_log(parts[0])):
        if (files := find_files(uri))[0].path != resolve_uri(uri)[1]:
            check_remote_ancestors(uri)
        return files
    if not (entries := build_table_entries(log.select_files(parts[1], can_match)[1])):
        raise InputError(f"snapshot {parts[1]!r} has no rows in version {log.version} of the table")
    return [locate_table_file(parts[0], entry) for entry in entries]
