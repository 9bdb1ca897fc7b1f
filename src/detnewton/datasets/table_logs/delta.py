"""Delta Lake tables. `deltalake` gives the version, the protocol and the schema."""

import base64
import json
import struct
import uuid
import zlib
from collections.abc import Iterator
from functools import cached_property
from typing import Any
from urllib.parse import parse_qsl, unquote, urlencode, urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable
from pyroaring import BitMap64

from detnewton.datasets.table_logs.base import (
    LoggedFile,
    PartitionSelection,
    TableLog,
    convert_decimal,
    resolve_logged_path,
)
from detnewton.datasets.table_logs.delta_actions import DeltaDirectory, DeltaState, load_state
from detnewton.errors import InputError
from detnewton.formats.splits import FileMetadata, PartitionValue
from detnewton.readers.column_mapping import MappedColumn, encode_column_mapping
from detnewton.readers.deleted_rows import encode_deleted_rows
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.data_file import FileStore
from detnewton.readers.stores.locations import resolve_uri

_READER_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "typeWidening"),
    *("v2Checkpoint", "vacuumProtocolCheck", "variantType"),
}
_NUMERIC_TYPES = "byte", "short", "integer", "long", "float", "double", "decimal"
_VALUE_PARSERS: dict[str, Any] = {
    **dict.fromkeys(("byte", "short", "integer", "long"), int),
    **dict.fromkeys(("float", "double"), float),
    "boolean": "true".__eq__,
    "decimal": convert_decimal,
}
_Z85_TO_BASE85 = str.maketrans(
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
)
_BITMAP_MAGIC = struct.pack("<i", 1681511377)


class DeltaLog(TableLog):
    def __init__(self, root: str, version: str | None) -> None:
        store, path = resolve_uri(root)
        uri, options = (path, None) if store.is_local else _translate_uri(root, store, path)
        table = DeltaTable(uri, None if version is None else int(version), options)
        if features := set(table.protocol().reader_features or ()) - _READER_FEATURES:
            raise InputError(f"the Delta table needs the unsupported reader features {sorted(features)}")
        metadata, schema = table.metadata(), json.loads(table.schema().to_json())
        self.version, self.partition_keys = str(table.version()), metadata.partition_columns
        columns = list(_map_columns(schema, metadata.configuration.get("delta.columnMapping.mode", "none").lower()))
        self._root, self._mapping = root, encode_column_mapping(columns)
        stored_names = {column.name: column.stored_names[0] for column in columns}
        stored_keys = tuple(stored_names.get(key, key) for key in self.partition_keys)
        self._types = {field["name"]: field["type"] for field in schema["fields"]}
        self.temporal_keys = tuple(
            key for key in self.partition_keys if self._types[key].startswith(("date", "timestamp"))
        )
        self.numeric_keys = tuple(key for key in self.partition_keys if self._types[key].startswith(_NUMERIC_TYPES))
        self._log = DeltaDirectory(store, f"{path}/_delta_log", stored_keys)

    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]:
        files = []
        for file in self._select_files(selection).to_pylist():
            values = tuple((key, self._parse_value(key, file[f"partition.{key}"])) for key in self.partition_keys)
            rows = self._read_deletion_vector(file["deletion_vector"]) if file["deletion_vector"] else np.empty(0)
            metadata = FileMetadata(values, self._mapping, encode_deleted_rows(rows), self.temporal_keys)
            row_count = file["row_count"] and file["row_count"] - len(rows)
            files.append(LoggedFile(file["path"], file["size"], row_count, metadata, file["write_time_ms"] / 1000))
        return files

    def iterate_value_batches(self, keys: list[str]) -> Iterator[set[tuple[PartitionValue, ...]]]:
        rows = self._files.group_by([f"partition.{key}" for key in keys]).aggregate([]).to_pylist()
        yield {tuple(self._parse_value(key, row[f"partition.{key}"]) for key in keys) for row in rows}

    def list_original_paths(self, selection: PartitionSelection) -> set[str]:
        files = self._select_files(selection).to_pylist()
        pending, original = {_identify_file(file["path"], file["deletion_vector"]) for file in files}, set[str]()
        for version in range(int(self.version), -1, -1):
            if not pending or (commit := self._load_replacements(version)) is None:
                break
            for name in pending & commit.keys():
                pending.remove(name)
                pending.update(commit[name])
                original.update(() if commit[name] else [name])
        return original | pending

    def _load_replacements(self, version: int) -> dict[str, list[str]] | None:
        if version not in (replacements := self._state.replacements):
            replacements[version] = _read_replacements(self._log, version)
        return replacements[version]

    @cached_property
    def _state(self) -> DeltaState:
        return load_state(self._log, int(self.version))

    @cached_property
    def _files(self) -> pa.Table:
        files = self._state.files
        names = zip(self._log.stored_keys, self.partition_keys, strict=True)
        return files.rename_columns({f"partition.{stored}": f"partition.{key}" for stored, key in names})

    def _select_files(self, selection: PartitionSelection) -> pa.Table:
        files = self._files
        # One key at a time is faster than their combinations, but only `where` relates several keys.
        for keys in [*([key] for key in selection.values), *([self.partition_keys] if selection.can_match else [])]:
            if names := [f"partition.{key}" for key in keys]:
                indexes = pa.table({"index": np.arange(len(files)), **{name: files[name] for name in names}})
                groups = indexes.group_by(names, use_threads=False).aggregate([("index", "list")])
                is_selected = [
                    selection.may_contain(
                        {key: self._parse_value(key, row[f"partition.{key}"]) for key in keys}, self.temporal_keys
                    )
                    for row in groups.select(names).to_pylist()
                ]
                files = files.take(pc.list_flatten(groups["index_list"].filter(pa.array(is_selected, pa.bool_()))))
        return files

    def _parse_value(self, key: str, text: str | None) -> PartitionValue:
        return _VALUE_PARSERS.get(self._types[key].partition("(")[0], str)(text) if text else None

    def _read_deletion_vector(self, vector: dict[str, Any]) -> np.ndarray:
        """Return the deleted rows. `deltalake` can only read the vectors of the whole table at once."""
        text = vector["pathOrInlineDv"]
        if vector["storageType"] == "i":
            content = _decode_z85(text)
        else:
            if vector["storageType"] == "u":
                text = f"{text[:-20]}/deletion_vector_{uuid.UUID(bytes=_decode_z85(text[-20:]))}.bin".lstrip("/")
            store, path = resolve_logged_path(self._root, unquote(text))
            if (file := store.find_file(path)) is None:
                raise DataUnavailableError(f"the deletion vector {path} does not exist")
            with file.open_metadata_input() as source:
                source.seek(vector["offset"] or 1)
                content = source.read(int.from_bytes(source.read(4)))
                if int.from_bytes(source.read(4)) != zlib.crc32(content):
                    raise InputError(f"the deletion vector {path} does not match its checksum")
        if not content.startswith(_BITMAP_MAGIC):
            raise InputError(f"the deletion vector {text[:200]!r} is no portable Roaring bitmap")
        return np.array(BitMap64.deserialize(content[4:]).to_array(), np.int64)


def _translate_uri(root: str, store: FileStore, path: str) -> tuple[str, dict[str, str]]:
    """Return the URI and the options with which `deltalake` reaches the table that Arrow's URI `root` names."""
    uri = urlsplit(root)
    if uri.scheme == "s3":
        return f"s3://{path}", store.get_client_options()
    if uri.scheme in ("gs", "gcs") and not (uri.query or uri.username):
        return f"gs://{path}", {}
    if uri.scheme not in ("abfs", "abfss"):
        raise InputError(
            f"a Delta table needs a path, an s3 or abfs URI, or a gs URI without options, got {uri.scheme}"
        )
    query, host = dict(parse_qsl(uri.query)), uri.netloc.rpartition("@")[2]
    options = {"account_name": host.partition(".")[0]}
    if not host.endswith(".core.windows.net"):
        scheme = "http" if query.pop("enable_tls", "") == "false" else "https"
        options = {
            "account_name": str(uri.username),
            "endpoint": f"{scheme}://{host}/{uri.username}",
            "allow_http": "true",
        }
    return f"az://{path}", options | ({"sas_token": urlencode(query)} if "sig" in query else {})


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(_Z85_TO_BASE85))


def _map_columns(data_type: Any, mode: str) -> Iterator[MappedColumn]:
    """Only the mode `id` matches by field id. In `none`, the schema still decides which columns belong to the table."""
    for field in data_type.get("fields", ()) if isinstance(data_type, dict) else ():
        field_id = field["metadata"]["delta.columnMapping.id"] if mode == "id" else None
        stored_name = field["name"] if mode == "none" else field["metadata"]["delta.columnMapping.physicalName"]
        yield MappedColumn(field["name"], field_id, (stored_name,), tuple(_map_columns(field["type"], mode)))


def _identify_file(path: str, deletion_vector: dict[str, Any] | None) -> str:
    """The protocol identifies a deletion vector by its location. Two of equal cardinality can delete other rows."""
    vector = deletion_vector or {}
    return " ".join([path, *(str(vector.get(key)) for key in ("storageType", "pathOrInlineDv", "offset") if vector)])


def _read_replacements(log: DeltaDirectory, version: int) -> dict[str, list[str]] | None:
    """Return each added file, with those of its partition that a compaction replaced. None if the commit expired."""
    if (actions := log.read_commit(version)) is None:
        return None
    added: dict[str, list[str]] = {}
    removed: dict[frozenset[object], list[str]] = {}
    for action in actions:
        if file := action.add or action.remove:
            name = _identify_file(unquote(file.path), file.deletion_vector)
            replaced = removed.setdefault(frozenset((file.partition_values or {}).items()), [])
            if action.add:
                added[name] = [] if file.data_change else replaced
            elif not file.data_change:
                replaced.append(name)
    return added
