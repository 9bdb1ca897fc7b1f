"""Delta Lake tables, through `deltalake`."""

import json
import re
from collections.abc import Iterator
from datetime import date
from functools import cached_property, lru_cache
from typing import Any
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable

from detnewton.data.column_mapping import MappedColumn, encode_column_mapping
from detnewton.data.data_file import FileStore
from detnewton.data.deleted_rows import encode_deleted_rows
from detnewton.data.stores import resolve_uri
from detnewton.data.table_logs.base import LoggedFile, Partition, TableLog, matches_partition
from detnewton.errors import InputError
from detnewton.formats.splits import FileMetadata, PartitionValue

_READER_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "typeWidening"),
    *("v2Checkpoint", "vacuumProtocolCheck", "variantType"),
}
_FILE_ACTION = re.compile(rb'\s*\{\s*"(add|remove)"')


class DeltaLog(TableLog):
    def __init__(self, root: str, version: str | None) -> None:
        self._store, self._path = resolve_uri(root)
        uri = self._path if self._store.is_local else f"{root.partition(':')[0]}://{self._path}"
        options = self._store.get_client_options()
        self._table = DeltaTable(uri, None if version is None else int(version), options or None)
        if features := set(self._table.protocol().reader_features or ()) - _READER_FEATURES:
            raise InputError(f"the Delta table needs the unsupported reader features {sorted(features)}")
        metadata = self._table.metadata()
        self.version, self.partition_keys, self._id = (
            str(self._table.version()),
            metadata.partition_columns,
            metadata.id,
        )
        self._mapping = b""
        if metadata.configuration.get("delta.columnMapping.mode", "none") != "none":
            self._mapping = encode_column_mapping(_map_columns(json.loads(self._table.schema().to_json())))
        actions = pa.table(self._table.get_add_actions(flatten=True))
        names = {"path", "size_bytes", "num_records", "deletion_vector.cardinality"}
        names.update(f"partition.{key}" for key in self.partition_keys)
        self._actions = actions.select([name for name in actions.column_names if name in names])

    def list_files(self, selection: Partition) -> list[LoggedFile]:
        files = []
        for action in self._select_actions(selection).to_pylist():
            path, row_count = unquote(action["path"]), action.get("num_records")
            values = tuple((key, _convert_value(action[f"partition.{key}"])) for key in self.partition_keys)
            deleted_count = action.get("deletion_vector.cardinality") or 0
            deleted_rows = self._find_deleted_rows(path) if deleted_count else b""
            temporal_keys = tuple(key for key in self.partition_keys if isinstance(action[f"partition.{key}"], date))
            metadata = FileMetadata(values, self._mapping, deleted_rows, temporal_keys)
            files.append(LoggedFile(path, action["size_bytes"], row_count and row_count - deleted_count, metadata))
        return files

    def list_values(self, key: str, selection: Partition) -> set[PartitionValue]:
        actions = self._select_actions(selection)
        return set(map(_convert_value, actions[f"partition.{key}"].unique().to_pylist() if len(actions) else ()))

    def list_original_paths(self, selection: Partition) -> set[str]:
        actions = self._select_actions(selection).to_pylist()
        pending = {_identify_file(item["path"], item.get("deletion_vector.cardinality")) for item in actions}
        original: set[str] = set()
        for version in range(int(self.version), -1, -1):
            if not pending or (commit := _read_commit(self._store, self._path, self._id, version)) is None:
                break
            for name in pending & commit.keys():
                pending.remove(name)
                pending.update(commit[name])
                original.update(() if commit[name] else [name])
        return original | pending

    def _select_actions(self, selection: Partition) -> pa.Table:
        import pyarrow.compute as pc

        actions = self._actions
        for key, text in selection.items() if len(actions) else ():
            values = (column := actions[f"partition.{key}"]).unique()
            matches = [matches_partition({key: _convert_value(value)}, {key: text}) for value in values.to_pylist()]
            selected = values.slice(matches.index(True), 1) if any(matches) else values.slice(0, 0)
            actions = actions.filter(pc.is_in(column, selected))
        return actions

    def _find_deleted_rows(self, path: str) -> bytes:
        [content] = (item for uri, item in self._deletion_vectors[path.rpartition("/")[2]] if uri.endswith(path))
        return content

    @cached_property
    def _deletion_vectors(self) -> dict[str, list[tuple[str, bytes]]]:
        """By file name: the URI and the deleted rows."""
        vectors: dict[str, list[tuple[str, bytes]]] = {}
        for batch in pa.RecordBatchReader.from_stream(self._table.deletion_vectors()):
            for uri, mask in zip(map(unquote, batch["filepath"].to_pylist()), batch["selection_vector"], strict=True):
                content = encode_deleted_rows(np.flatnonzero(~mask.values.to_numpy(zero_copy_only=False)))
                vectors.setdefault(uri.rpartition("/")[2], []).append((uri, content))
        return vectors


def _convert_value(value: object) -> PartitionValue:
    return value if isinstance(value, bool | int | float | None) else str(value)


def _map_columns(data_type: Any) -> Iterator[MappedColumn]:
    for field in data_type.get("fields", ()) if isinstance(data_type, dict) else ():
        field_id, stored_name = (field["metadata"][f"delta.columnMapping.{key}"] for key in ("id", "physicalName"))
        yield MappedColumn(field["name"], field_id, (stored_name,), tuple(_map_columns(field["type"])))


def _identify_file(path: str, deleted_count: int | None) -> str:
    return f"{unquote(path)} {deleted_count or 0}"


@lru_cache(maxsize=4096)
def _read_commit(store: FileStore, root: str, _table_id: str, version: int) -> dict[str, list[str]] | None:
    """Return each added file, with those of its partition that a compaction replaced. None if the commit expired."""
    if (file := store.find_file(f"{root}/_delta_log/{version:020d}.json")) is None:
        return None
    added: dict[str, list[str]] = {}
    removed: dict[str, list[str]] = {}
    with file.open_input() as source:
        lines = source.read().splitlines()
    for line in filter(_FILE_ACTION.match, lines):
        kind, action = next(iter(json.loads(line).items()))
        name = _identify_file(action["path"], (action.get("deletionVector") or {}).get("cardinality"))
        replaced = removed.setdefault(json.dumps(action.get("partitionValues") or {}, sort_keys=True), [])
        if kind == "add":
            added[name] = [] if action["dataChange"] else replaced
        elif not action["dataChange"]:
            replaced.append(name)
    return added
