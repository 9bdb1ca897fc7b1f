"""Delta Lake tables."""

import base64
import json
import struct
import uuid
import zlib
from collections.abc import Collection, Iterator
from functools import cached_property
from typing import Any
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyroaring import BitMap64

from detnewton.datasets.table_logs.base import (
    LoggedFile,
    PartitionSelection,
    TableLog,
    convert_decimal,
    resolve_logged_path,
)
from detnewton.datasets.table_logs.delta_actions import DeltaDirectory, Replacements, load_state
from detnewton.errors import InputError
from detnewton.formats.splits import PartitionValue
from detnewton.readers.column_mapping import MappedColumn, encode_column_mapping, map_elements
from detnewton.readers.deleted_rows import encode_deleted_rows
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.locations import resolve_uri
from detnewton.row_filter.values import convert_to_datetime

_MAX_READER_VERSION = 3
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
        self._log = DeltaDirectory(store, f"{path}/_delta_log")
        self._state = state = load_state(self._log, None if version is None else int(version))
        if state.protocol is None or state.metadata is None or not state.metadata.schema_string:
            raise DataUnavailableError(f"{self._log.path} has no protocol or no schema at version {state.version}")
        if (reader_version := state.protocol.min_reader_version) > _MAX_READER_VERSION:
            raise InputError(f"the Delta table needs the unsupported reader version {reader_version}")
        if features := set(state.protocol.reader_features or ()) - _READER_FEATURES:
            raise InputError(f"the Delta table needs the unsupported reader features {sorted(features)}")
        schema = json.loads(state.metadata.schema_string)
        self.version, self.partition_keys = str(state.version), state.metadata.partition_columns or []
        mode = (state.metadata.configuration or {}).get("delta.columnMapping.mode") or "none"
        columns = list(_map_columns(schema, mode.lower(), self.partition_keys))
        self._root, self._mapping = root, encode_column_mapping(columns)
        stored_names = {column.name: column.stored_names[0] for column in columns}
        self._stored_keys = {key: stored_names.get(key, key) for key in self.partition_keys}
        self._types = {field["name"]: field["type"] for field in schema["fields"]}
        self.temporal_keys = tuple(
            key for key in self.partition_keys if self._types[key].startswith(("date", "timestamp"))
        )
        self.numeric_keys = tuple(key for key in self.partition_keys if self._types[key].startswith(_NUMERIC_TYPES))

    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]:
        files = []
        for file in self._select_files(selection).to_pylist():
            values = {key: self._parse_value(key, file[f"partition.{key}"]) for key in self.partition_keys}
            rows = self._read_deletion_vector(file["deletion_vector"]) if file["deletion_vector"] else np.empty(0)
            metadata = self._build_metadata(values, self._mapping, encode_deleted_rows(rows))
            row_count = file["row_count"] and file["row_count"] - len(rows)
            files.append(LoggedFile(file["path"], file["size"], row_count, metadata, file["write_time_ms"] / 1000))
        return files

    def iterate_value_batches(self, keys: list[str]) -> Iterator[set[tuple[PartitionValue, ...]]]:
        rows = self._files.group_by([f"partition.{key}" for key in keys]).aggregate([]).to_pylist()
        yield {tuple(self._parse_value(key, row[f"partition.{key}"]) for key in keys) for row in rows}

    def list_original_paths(self, selection: PartitionSelection) -> dict[str, float]:
        files, original = self._select_files(selection).to_pylist(), dict[str, float]()
        pending = {
            _identify_file(file["path"], file["deletion_vector"]): file["write_time_ms"] / 1000 for file in files
        }
        for version in range(int(self.version), -1, -1):
            if not pending or (commit := self._load_replacements(version)) is None:
                break
            for name in pending.keys() & commit.keys():
                write_time, replaced_names = commit[name]
                del pending[name]
                pending.update(dict.fromkeys(replaced_names, write_time))
                original.update({} if replaced_names else {name: write_time})
        return original | pending

    def _load_replacements(self, version: int) -> Replacements | None:
        if version not in (replacements := self._state.replacements):
            replacements[version] = _read_replacements(self._log, version)
        return replacements[version]

    @cached_property
    def _files(self) -> pa.Table:
        """The live files, with the text of each partition key in the column `partition.KEY`."""
        files = self._state.files
        for key, stored_key in self._stored_keys.items():
            texts = pc.map_lookup(files["partition_values"], stored_key, "first")
            texts = _unify_times(texts, files["write_time_ms"]) if key in self.temporal_keys else texts
            files = files.append_column(f"partition.{key}", texts)
        return files.drop_columns("partition_values")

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
        """Return the deleted rows."""
        text = vector["pathOrInlineDv"]
        if vector["storageType"] == "i":
            content = _decode_z85(text)
        else:
            if vector["storageType"] == "u":
                text = f"{text[:-20]}/deletion_vector_{uuid.UUID(bytes=_decode_z85(text[-20:]))}.bin".lstrip("/")
            store, path = resolve_logged_path(self._root, unquote(text))
            if (file := store.find_file(path)) is None:
                raise FileNotFoundError(f"the deletion vector {path} does not exist")
            with file.open_metadata_input() as source:
                source.seek(vector["offset"] or 1)
                content = source.read(int.from_bytes(source.read(4)))
                if int.from_bytes(source.read(4)) != zlib.crc32(content):
                    raise InputError(f"the deletion vector {path} does not match its checksum")
        if not content.startswith(_BITMAP_MAGIC):
            raise InputError(f"the deletion vector {text[:200]!r} is no portable Roaring bitmap")
        return np.array(BitMap64.deserialize(content[4:]).to_array(), np.int64)


def _decode_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(_Z85_TO_BASE85))


def _map_columns(data_type: Any, mode: str, partition_keys: Collection[str] = ()) -> Iterator[MappedColumn]:
    """Only the mode `id` matches by field id. In `none`, the schema still decides which columns belong to the table."""
    if isinstance(data_type, dict) and "sqlType" in data_type:
        data_type, mode = data_type["sqlType"], "none"  # The fields of Spark's user-defined types are not mapped.
    for field in data_type.get("fields", ()) if isinstance(data_type, dict) else ():
        if _has_only_variants(field["type"]):
            continue
        field_id = field["metadata"]["delta.columnMapping.id"] if mode == "id" else None
        stored_name = field["name"] if mode == "none" else field["metadata"]["delta.columnMapping.physicalName"]
        type_changes = (field.get("metadata") or {}).get("delta.typeChanges") or ()
        earlier_types = [change.get("fromType") for change in type_changes]
        is_promoted_float = field["type"] == "double" and "float" in earlier_types
        children = tuple(_map_columns(field["type"], mode))
        elements = _map_elements(field["type"], mode)
        needs_scale = (field["name"] in partition_keys or type_changes) and str(field["type"]).startswith("decimal(")
        scale = int(field["type"].rstrip(")").partition(",")[2] or 0) if needs_scale else 0
        yield MappedColumn(field["name"], field_id, (stored_name,), children, is_promoted_float, elements, scale)


def _has_only_variants(data_type: Any) -> bool:
    """The reader omits a variant's stored struct, so `where` would read a mapped one as an added column of nulls."""
    if isinstance(data_type, dict) and data_type.get("fields"):
        return all(_has_only_variants(field["type"]) for field in data_type["fields"])
    return bool(data_type == "variant")


def _map_elements(data_type: Any, mode: str) -> tuple[MappedColumn, ...]:
    keys = ("elementType", "keyType", "valueType") if isinstance(data_type, dict) else ()
    types = (data_type[key] for key in keys if key in data_type)
    return map_elements(*((tuple(_map_columns(item, mode)), _map_elements(item, mode)) for item in types))


def _identify_file(path: str, deletion_vector: dict[str, Any] | None) -> str:
    """The protocol identifies a deletion vector by its location. Two of equal cardinality can delete other rows."""
    vector = deletion_vector or {}
    return " ".join([path, *(str(vector.get(key)) for key in ("storageType", "pathOrInlineDv", "offset") if vector)])


def _read_replacements(log: DeltaDirectory, version: int) -> Replacements | None:
    """Return None if the commit has expired."""
    if (actions := log.read_commit(version)) is None:
        return None
    added: Replacements = {}
    removed: dict[frozenset[object], list[str]] = {}
    for action in actions:
        if file := action.add or action.remove:
            name = _identify_file(unquote(file.path), file.deletion_vector)
            replaced = removed.setdefault(frozenset((file.partition_values or {}).items()), [])
            if action.add:
                added[name] = (file.modification_time or 0) / 1000, [] if file.data_change else replaced
            elif not file.data_change:
                replaced.append(name)
    return added


def _unify_times(texts: pa.ChunkedArray, write_times: pa.ChunkedArray) -> pa.ChunkedArray:
    """Writers spell one time differently. Give all its files the text of the one that was written first."""
    groups = pa.table({"text": texts, "time": write_times}).group_by("text").aggregate([("time", "min")])
    distinct = groups.sort_by([("time_min", "ascending"), ("text", "ascending")])["text"]
    first_texts, unified = dict[object, str](), []
    for text in distinct.to_pylist():
        try:
            unified.append(first_texts.setdefault(convert_to_datetime(text), text))
        except ValueError:
            unified.append(text)
    if unified == distinct.to_pylist():
        return texts
    return pa.chunked_array([pa.array(unified, texts.type)]).take(pc.index_in(texts, distinct.combine_chunks()))
