"""Apache Iceberg tables, through `pyiceberg`."""

import re
from collections.abc import Iterator
from typing import Any

import numpy as np
from pyiceberg.catalog import load_catalog
from pyiceberg.conversions import from_bytes
from pyiceberg.io.pyarrow import _read_deletes
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry, ManifestFile
from pyiceberg.partitioning import PartitionField
from pyiceberg.table import StaticTable, Table
from pyiceberg.table.delete_file_index import DeleteFileIndex
from pyiceberg.table.snapshots import Operation, Snapshot, ancestors_of
from pyiceberg.transforms import VoidTransform

from detnewton.data.column_mapping import MappedColumn, encode_column_mapping
from detnewton.data.deleted_rows import encode_deleted_rows
from detnewton.data.stores import resolve_uri
from detnewton.data.table_logs.base import LoggedFile, Partition, PartitionSelection, TableLog
from detnewton.errors import InputError
from detnewton.formats.splits import FileMetadata, PartitionValue


def load_table(root: str) -> Table:
    """`root` is `iceberg://CATALOG/NAMESPACE.TABLE`, a metadata file, or a directory with a version hint."""
    if match := re.fullmatch(r"iceberg://([^/]+)/([^/]+)/?", root):
        return load_catalog(match[1]).load_table(match[2])
    store, path = resolve_uri(root)
    if not (store.is_local or root.startswith("s3://")):
        raise InputError("an Iceberg table that is neither local nor in S3 needs iceberg://CATALOG/NAMESPACE.TABLE")
    properties = {f"s3.{key.replace('_', '-')}": value for key, value in store.get_client_options().items()}
    return StaticTable.from_metadata(path if store.is_local else f"s3://{path}", properties)


class IcebergLog(TableLog):
    def __init__(self, root: str, version: str | None) -> None:
        self._table = table = load_table(root)
        self._snapshot = table.snapshot_by_id(int(version)) if version else table.current_snapshot()
        if version and self._snapshot is None:
            raise InputError(f"snapshot id {version} of the Iceberg table has expired")
        self.version = str(self._snapshot.snapshot_id) if self._snapshot else ""
        self._schema, self._specs = table.schema(), table.specs()
        self.partition_keys = [field.name for field in table.spec().fields]
        self._mapping = encode_column_mapping(_map_columns(self._schema, table.name_mapping() or ()))
        self._temporal_keys = tuple(
            field.name for field in self._schema.fields if str(field.field_type).startswith(("date", "timestamp"))
        )
        self._manifests: dict[int, list[ManifestFile]] = {}

    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]:
        entries, index, files = self._list_entries(self._snapshot, selection), DeleteFileIndex(), []
        positions = {}
        for entry in entries:
            if (file := entry.data_file).content == DataFileContent.EQUALITY_DELETES:
                raise InputError(f"{file.file_path} has equality deletes, which are unsupported: compact its partition")
            if file.content == DataFileContent.POSITION_DELETES:
                index.add_delete_file(entry, file.partition)
                positions[file.file_path] = _read_deletes(self._table.io, file)
        for entry in (entry for entry in entries if entry.data_file.content == DataFileContent.DATA):
            values = self._get_partition(file := entry.data_file)
            if file.file_format != FileFormat.PARQUET:
                raise InputError(f"{file.file_path} has the format {file.file_format.name}, expected Parquet")
            if keys := sorted(selection.values.keys() - values.keys()):
                raise InputError(f"{file.file_path} has an earlier partition spec, without {keys}: rewrite it")
            deletes = index.for_data_file(entry.sequence_number or 0, file, file.partition)
            parts = [np.asarray(positions[item.file_path].get(file.file_path, ()), np.int64) for item in deletes]
            rows = np.unique(np.concatenate([np.empty(0, np.int64), *parts]))
            metadata = FileMetadata(
                tuple(values.items()), self._mapping, encode_deleted_rows(rows), self._temporal_keys
            )
            files.append(LoggedFile(file.file_path, file.file_size_in_bytes, file.record_count - len(rows), metadata))
        return files

    def list_values(self, key: str, selection: PartitionSelection) -> set[PartitionValue]:
        values: set[PartitionValue] = set()
        for manifest, constants in self._select_manifests(self._snapshot, selection):
            if constants.keys() >= {key, *selection.values}:
                values.add(constants[key])
            else:
                entries = self._read_entries(manifest, selection)
                values.update(self._get_partition(entry.data_file).get(key) for entry in entries)
        return values

    def list_original_paths(self, selection: PartitionSelection) -> set[str]:
        def list_paths(snapshot: Snapshot | None) -> dict[str, int | None]:
            return {entry.data_file.file_path: entry.snapshot_id for entry in self._list_entries(snapshot, selection)}

        paths = list_paths(self._snapshot)
        for snapshot in ancestors_of(self._snapshot, self._table.metadata):
            is_compaction = snapshot.summary is not None and snapshot.summary.operation == Operation.REPLACE
            is_relevant = is_compaction and snapshot.snapshot_id in paths.values()
            if is_relevant and (parent := self._table.snapshot_by_id(snapshot.parent_snapshot_id or 0)):
                before, after = list_paths(parent), list_paths(snapshot)
                paths = {path: item for path, item in paths.items() if path in before or path not in after}
                paths |= {path: item for path, item in before.items() if path not in after}
        return set(paths)

    def _list_entries(self, snapshot: Snapshot | None, selection: PartitionSelection) -> list[ManifestEntry]:
        manifests = self._select_manifests(snapshot, selection)
        return [entry for manifest, _ in manifests for entry in self._read_entries(manifest, selection)]

    def _read_entries(self, manifest: ManifestFile, selection: PartitionSelection) -> list[ManifestEntry]:
        entries = manifest.fetch_manifest_entry(self._table.io)
        return [
            entry
            for entry in entries
            if selection.may_contain(self._get_partition(entry.data_file), self._temporal_keys)
        ]

    def _select_manifests(
        self, snapshot: Snapshot | None, selection: PartitionSelection
    ) -> Iterator[tuple[ManifestFile, Partition]]:
        """Yield each manifest that may have selected files, with the partition values that all its files share."""
        if snapshot is None:
            return
        if snapshot.snapshot_id not in self._manifests:
            self._manifests[snapshot.snapshot_id] = snapshot.manifests(self._table.io)
        for manifest in self._manifests[snapshot.snapshot_id]:
            constants, is_selected = {}, manifest.has_added_files() or manifest.has_existing_files()
            fields = self._specs[manifest.partition_spec_id].fields
            for field, summary in zip(fields, manifest.partitions or (), strict=False):
                if summary.contains_null or summary.contains_nan or not (summary.lower_bound and summary.upper_bound):
                    continue
                data_type: Any = field.transform.result_type(self._schema.find_type(field.source_id))
                bounds = summary.lower_bound, summary.upper_bound
                lower, upper = (self._convert_value(field, from_bytes(data_type, bound)) for bound in bounds)
                if lower == upper:
                    constants[field.name] = lower
                elif isinstance(text := selection.values.get(field.name), str):
                    if isinstance(lower, str) and isinstance(upper, str):
                        is_selected &= lower <= text <= upper
                    elif isinstance(lower, int) and isinstance(upper, int) and text.isdecimal():
                        is_selected &= lower <= int(text) <= upper
            if is_selected and selection.may_contain(constants, self._temporal_keys):
                yield manifest, constants

    def _get_partition(self, file: DataFile) -> Partition:
        return {
            field.name: self._convert_value(field, file.partition[index])
            for index, field in enumerate(self._specs[file.spec_id].fields)
            if not isinstance(field.transform, VoidTransform)
        }

    def _convert_value(self, field: PartitionField, value: Any) -> PartitionValue:
        source_type = self._schema.find_type(field.source_id)
        is_number = str(source_type) in ("boolean", "int", "long", "float", "double")
        converted: PartitionValue = value
        return converted if value is None or is_number else field.transform.to_human_string(source_type, value)


def _map_columns(parent: Any, name_mapping: Any) -> Iterator[MappedColumn]:
    mapped_fields = {item.field_id: (tuple(item.names), item.fields) for item in name_mapping}
    for field in getattr(parent, "fields", ()):
        if field.initial_default is not None:
            raise InputError(f"column {field.name!r} has an initial-default, which is unsupported")
        names, child_mapping = mapped_fields.get(field.field_id, ((), ()))
        yield MappedColumn(field.name, field.field_id, names, tuple(_map_columns(field.field_type, child_mapping)))
