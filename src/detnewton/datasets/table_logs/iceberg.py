"""Apache Iceberg tables, through `pyiceberg`."""

import json
import math
import re
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, cached_property
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from pyiceberg.avro.file import AvroFile
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.conversions import from_bytes
from pyiceberg.io import FileIO
from pyiceberg.io.pyarrow import _read_deletes
from pyiceberg.manifest import (
    DATA_FILE_TYPE,
    MANIFEST_ENTRY_SCHEMAS,
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    _inherit_from_manifest,
)
from pyiceberg.partitioning import PartitionField
from pyiceberg.schema import index_by_id
from pyiceberg.serializers import Compressor
from pyiceberg.table import StaticTable, Table
from pyiceberg.table.delete_file_index import DeleteFileIndex
from pyiceberg.table.deletion_vector import DeletionVector, deletion_vectors_from_puffin_file
from pyiceberg.table.metadata import TableMetadataUtil
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.table.snapshots import Operation, Snapshot, ancestors_of
from pyiceberg.transforms import BucketTransform, IdentityTransform, VoidTransform, YearTransform
from pyiceberg.types import BinaryType, DecimalType, DoubleType, FixedType, FloatType, UUIDType

from detnewton.datasets.table_logs.base import LoggedFile, Partition, PartitionSelection, TableLog, convert_decimal
from detnewton.datasets.table_logs.iceberg_io import StoreFileIO
from detnewton.errors import InputError
from detnewton.formats.splits import PartitionValue
from detnewton.readers.column_mapping import MappedColumn, encode_column_mapping, map_elements
from detnewton.readers.deleted_rows import encode_deleted_rows
from detnewton.readers.stores.data_file import FileStore
from detnewton.readers.stores.locations import resolve_uri

_EntryGroups = dict[tuple[tuple[str, PartitionValue], ...], list[ManifestEntry]]
"""A manifest's entries, by their partition values."""
_UNORDERED_TYPES = BinaryType, DecimalType, FixedType, UUIDType
"""`_convert_value` does not preserve the order of their values, so a manifest's bounds do not apply."""
_METADATA_SUFFIXES = ".metadata.json", ".gz.metadata.json", ".metadata.json.gz"
_VERSION_NAME = re.compile(rf"v?(\d+)(?:{'|'.join(map(re.escape, _METADATA_SUFFIXES))})?")
_FILE_FIELD_INDEXES = {field.name: index for index, field in enumerate(DATA_FILE_TYPE[3].fields)}


class _Manifest(NamedTuple):
    file: ManifestFile
    bounds: dict[str, tuple[Any, ...]]
    """The lowest and the highest value of each partition key that has no null."""
    constants: Partition


def load_table(root: str) -> Table:
    """`root` is `iceberg://CATALOG/NAMESPACE.TABLE`, a metadata file, or a directory with a version hint."""
    if match := re.fullmatch(r"iceberg://([^/]+)/([^/]+)/?", root):
        return load_catalog(match[1]).load_table(match[2])
    store, path = resolve_uri(root)
    if not (store.is_local or root.startswith("s3://")):
        raise InputError("an Iceberg table that is neither local nor in S3 needs iceberg://CATALOG/NAMESPACE.TABLE")
    if not path.endswith(".metadata.json"):
        path = _find_current_metadata(store, f"{path}/metadata")
    io = StoreFileIO(root)
    location = path if store.is_local else f"s3://{path}"
    with io.new_input(location).open() as file, Compressor.get_compressor(location).stream_decompressor(file) as source:
        content = source.read().decode()
    if '"variant"' in content:
        content = json.dumps(json.loads(content, object_hook=_omit_variant_fields))
    metadata = TableMetadataUtil.parse_raw(content)
    return StaticTable(("static-table", location), metadata, location, io, NoopCatalog("static-table"))


def _omit_variant_fields(item: dict[str, Any]) -> dict[str, Any]:
    """PyIceberg cannot parse the type `variant`. `item` is any object of the metadata, and inner ones come first."""

    def is_variant(data_type: Any) -> bool:
        if not isinstance(data_type, dict):
            return bool(data_type == "variant")
        is_empty_struct = data_type.get("fields") == []
        return is_empty_struct or any(is_variant(data_type.get(key)) for key in ("element", "key", "value"))

    if item.get("type") == "struct" and isinstance(fields := item.get("fields"), list):
        return item | {"fields": [field for field in fields if not is_variant(field["type"])]}
    return item


def _find_current_metadata(store: FileStore, directory: str) -> str:
    """A file system table commits by creating `vN.metadata.json`. Its hint is written later, and may be stale."""

    def find_version(number: int) -> str | None:
        return next(filter(store.find_file, (f"{directory}/v{number}{suffix}" for suffix in _METADATA_SUFFIXES)), None)

    hint = ""
    if file := store.find_file(f"{directory}/version-hint.text"):
        with file.open_input() as source:
            hint = source.read().decode("utf-8-sig", "replace").strip()
    # A catalog names its files `N-UUID`, and creates them before it commits, so only the hint identifies one.
    named_path = f"{directory}/{hint.removesuffix('.metadata.json')}.metadata.json"
    if not (match := _VERSION_NAME.fullmatch(hint)) and hint.isprintable() and store.find_file(named_path):
        return named_path
    if not (match and (path := find_version(number := int(match[1])))):
        matches = filter(None, map(_VERSION_NAME.fullmatch, store.list_directory(directory)))
        path = find_version(number := max((int(item[1]) for item in matches), default=0))
    if path is None:
        raise InputError(f"{directory} has no metadata file for the version hint {hint[:200]!r}")
    while next_path := find_version(number := number + 1):
        path = next_path
    if path.endswith(".gz"):
        raise InputError(f"{path} is compressed, and must be named v{number - 1}.gz.metadata.json")
    return path


def _fetch_entries(manifest: ManifestFile, io: FileIO) -> list[ManifestEntry]:
    """PyIceberg omits the fields of format version 3, which identify a deletion vector."""
    entries = manifest.fetch_manifest_entry(io)
    if all(entry.data_file.file_format != FileFormat.PUFFIN for entry in entries):
        return entries
    with AvroFile[ManifestEntry](
        io.new_input(manifest.manifest_path),
        MANIFEST_ENTRY_SCHEMAS[3],
        read_types={-1: ManifestEntry, 2: DataFile},
        read_enums={0: ManifestEntryStatus, 101: FileFormat, 134: DataFileContent},
    ) as reader:
        return [_inherit_from_manifest(item, manifest) for item in reader if item.status != ManifestEntryStatus.DELETED]


def _select_vector(file: DataFile, vectors: dict[int, DeletionVector]) -> dict[str, pa.ChunkedArray]:
    """Return the deleted rows of one manifest entry by data file. A Puffin footer has no checksum."""
    offset, data_path = (file[_FILE_FIELD_INDEXES[name]] for name in ("content_offset", "referenced_data_file"))
    vector = vectors.get(offset)
    if vector and vector.referenced_data_file == data_path and len(rows := vector.to_vector()) == file.record_count:
        return {data_path: rows}
    raise InputError(
        f"{file.file_path} has no deletion vector that matches its manifest entry: "
        f"content_offset={offset}, referenced_data_file={data_path!r}, record_count={file.record_count}"
    )


class IcebergLog(TableLog):
    def __init__(self, root: str, version: str | None) -> None:
        self._table = table = load_table(root)
        self._snapshot = table.snapshot_by_id(int(version)) if version else table.current_snapshot()
        if version and self._snapshot is None:
            raise InputError(f"snapshot id {version} of the Iceberg table has expired")
        self.version = str(self._snapshot.snapshot_id) if self._snapshot else ""
        self._schema, self.directory = table.schema(), table.location()
        specs = [*(spec for _, spec in sorted(table.specs().items())), table.spec()]
        self._latest_fields = {field.name: field for spec in specs for field in spec.fields}
        self._spec_fields = {
            spec_id: [(index, key) for index, field in enumerate(spec.fields) for key in self._list_keys(field)]
            for spec_id, spec in table.specs().items()
        }
        self.partition_keys = [field.name for field in table.spec().fields]
        columns = (column for schema in table.schemas().values() for column in index_by_id(schema).values())
        float_ids = {column.field_id for column in columns if isinstance(column.field_type, FloatType)}
        self._mapping = encode_column_mapping(_map_columns(self._schema, table.name_mapping() or (), float_ids))
        fields = [field for spec in self._spec_fields.values() for _, field in spec]
        self.numeric_keys = tuple({field.name for field in fields if self._is_numeric(field)})
        self._commit_times = {snapshot.snapshot_id: snapshot.timestamp_ms / 1000 for snapshot in table.snapshots()}
        self.temporal_keys = tuple(sorted({field.name for field in fields if self._is_temporal(field)}))
        self._manifests: dict[int, list[_Manifest]] = {}
        self._entries: dict[str, _EntryGroups] = {}

    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]:
        entries, index, files = self._list_entries(self._snapshot, selection), DeleteFileIndex(), []
        data_entries = [entry for entry in entries if entry.data_file.content == DataFileContent.DATA]
        positions: dict[str, dict[str, pa.ChunkedArray]] = defaultdict(dict)
        read_vectors = cache(self._read_vectors)  # A Puffin file has an entry for each of its vectors.
        for entry in entries:
            file = entry.data_file
            if file.content == DataFileContent.EQUALITY_DELETES and self._may_delete_rows(entry, data_entries):
                raise InputError(f"{file.file_path} has equality deletes, which are unsupported: compact its partition")
            if file.content == DataFileContent.POSITION_DELETES:
                index.add_delete_file(entry, file.partition)
                if file.file_format == FileFormat.PUFFIN:
                    positions[file.file_path] |= _select_vector(file, read_vectors(file.file_path))
                elif file.file_path not in positions:
                    positions[file.file_path] = _read_deletes(self._table.io, file)
        for entry in data_entries:
            values = self._get_partition(file := entry.data_file)
            if file.file_format != FileFormat.PARQUET:
                raise InputError(f"{file.file_path} has the format {file.file_format.name}, expected Parquet")
            if keys := sorted(selection.values.keys() - values.keys()):
                raise InputError(f"{file.file_path} has an earlier partition spec, without {keys}: rewrite it")
            deletes = index.for_data_file(entry.sequence_number or 0, file, file.partition)
            parts = [np.asarray(positions[item.file_path].get(file.file_path, ()), np.int64) for item in deletes]
            rows = np.unique(np.concatenate([np.empty(0, np.int64), *parts]))
            metadata = self._build_metadata(values, self._mapping, encode_deleted_rows(rows))
            row_count, write_time = file.record_count - len(rows), self._get_write_time(entry)
            files.append(LoggedFile(file.file_path, file.file_size_in_bytes, row_count, metadata, write_time))
        return files

    def _may_delete_rows(self, deletes: ManifestEntry, data_entries: list[ManifestEntry]) -> bool:
        """Equality deletes apply to the files of earlier commits, and only to their own partition if they have one."""
        file = deletes.data_file
        is_global = self._table.specs()[file.spec_id].is_unpartitioned()
        return any(
            (entry.sequence_number or 0) < (deletes.sequence_number or math.inf)
            and (is_global or entry.data_file.spec_id != file.spec_id or entry.data_file.partition == file.partition)
            for entry in data_entries
        )

    def _read_vectors(self, path: str) -> dict[int, DeletionVector]:
        """Return the vectors of a Puffin file by offset. PyIceberg ignores their checksums."""
        with self._table.io.new_input(path).open() as source:
            puffin = PuffinFile(source.read())
        for blob in puffin.footer.blobs:
            payload = puffin.get_blob_payload(blob)
            if payload != struct.pack(">I", len(body := payload[4:-4])) + body + struct.pack(">I", zlib.crc32(body)):
                raise InputError(f"the deletion vector at offset {blob.offset} of {path} fails its checksum")
        offsets = (blob.offset for blob in puffin.footer.blobs)
        return dict(zip(offsets, deletion_vectors_from_puffin_file(puffin), strict=True))

    def _get_write_time(self, entry: ManifestEntry) -> float:
        return self._commit_times.get(entry.snapshot_id or 0) or self._expired_time_bound

    @cached_property
    def _expired_time_bound(self) -> float:
        """An expired snapshot precedes the current one's ancestors up to it. A tag can retain an even older one."""
        return min(item.timestamp_ms for item in ancestors_of(self._snapshot, self._table.metadata)) / 1000

    def iterate_value_batches(self, keys: list[str]) -> Iterator[set[tuple[PartitionValue, ...]]]:
        """A manifest that spans several partitions is read only when the caller has reached its upper bound.

        Text is ordered with padded numbers. An unpadded bound is none in that order: `3-9` sorts after `3-10`.
        """
        groups: dict[Any, list[_Manifest]] = defaultdict(list)
        for manifest in self._list_manifests(self._snapshot):
            upper = manifest.bounds.get(keys[0], (None, None))[1]
            groups[upper if _pad_numbers(upper) == upper else None].append(manifest)
        pending: set[tuple[Any, ...]] = set()
        for upper in [None, *sorted(groups.keys() - {None}, reverse=True)]:
            batch = {values for values in pending if upper is not None and _pad_numbers(values[0]) > upper}
            yield batch
            pending -= batch
            for manifest in groups[upper]:
                partitions = [manifest.constants]
                if not manifest.constants.keys() >= set(keys):
                    partitions = [dict(items) for items in self._read_entries(manifest.file)]
                pending.update(tuple(map(item.get, keys)) for item in partitions if item.get(keys[0]) is not None)
        yield pending

    def list_original_paths(self, selection: PartitionSelection) -> dict[str, float]:
        def list_paths(snapshot: Snapshot | None) -> dict[str, ManifestEntry]:
            return {entry.data_file.file_path: entry for entry in self._list_entries(snapshot, selection)}

        paths = list_paths(self._snapshot)
        for snapshot in ancestors_of(self._snapshot, self._table.metadata):
            is_compaction = snapshot.summary is not None and snapshot.summary.operation == Operation.REPLACE
            is_relevant = is_compaction and any(item.snapshot_id == snapshot.snapshot_id for item in paths.values())
            if is_relevant and (parent := self._table.snapshot_by_id(snapshot.parent_snapshot_id or 0)):
                before, after = list_paths(parent), list_paths(snapshot)
                paths = {path: item for path, item in paths.items() if path in before or path not in after}
                paths |= {path: item for path, item in before.items() if path not in after}
        return {
            path: self._get_write_time(entry) if entry.data_file.content == DataFileContent.DATA else 0.0
            for path, entry in paths.items()
        }

    def _list_entries(self, snapshot: Snapshot | None, selection: PartitionSelection) -> list[ManifestEntry]:
        return [
            entry
            for manifest in self._list_manifests(snapshot)
            if selection.may_overlap(manifest.bounds, self.temporal_keys)
            if selection.may_contain(manifest.constants, self.temporal_keys)
            for items, entries in self._read_entries(manifest.file).items()
            if selection.may_contain(dict(items), self.temporal_keys)
            for entry in entries
        ]

    def _read_entries(self, manifest: ManifestFile) -> _EntryGroups:
        if (groups := self._entries.get(manifest.manifest_path)) is None:
            groups = defaultdict(list)
            for entry in _fetch_entries(manifest, self._table.io):
                groups[tuple(self._get_partition(entry.data_file).items())].append(entry)
            self._entries[manifest.manifest_path] = groups
        return groups

    def _list_manifests(self, snapshot: Snapshot | None) -> list[_Manifest]:
        if snapshot is None:
            return []
        if snapshot.snapshot_id not in self._manifests:
            files = (
                file
                for file in snapshot.manifests(self._table.io)
                if file.has_added_files() or file.has_existing_files()
            )
            self._manifests[snapshot.snapshot_id] = list(map(self._decode_bounds, files))
        return self._manifests[snapshot.snapshot_id]

    def _decode_bounds(self, file: ManifestFile) -> _Manifest:
        bounds = {}
        summaries = dict(enumerate(file.partitions or ()))
        for index, field in self._spec_fields[file.partition_spec_id]:
            if (summary := summaries.get(index)) is None or summary.contains_null or summary.contains_nan:
                continue
            data_type: Any = field.transform.result_type(self._schema.find_type(field.source_id))
            if summary.lower_bound and summary.upper_bound and not isinstance(data_type, _UNORDERED_TYPES):
                pair = summary.lower_bound, summary.upper_bound
                bounds[field.name] = tuple(self._convert_value(field, from_bytes(data_type, bound)) for bound in pair)
        return _Manifest(file, bounds, {key: lower for key, (lower, upper) in bounds.items() if lower == upper})

    def _get_partition(self, file: DataFile) -> Partition:
        return {
            field.name: self._convert_value(field, file.partition[index])
            for index, field in self._spec_fields[file.spec_id]
        }

    def _list_keys(self, field: PartitionField) -> list[PartitionField]:
        """Return `field` under each name that now denotes its values. For an identity, its column's name is one.

        An earlier spec keeps a field after it is renamed, its source column is dropped, or another one takes its name.
        """
        column_name = self._schema.find_column_name(field.source_id)
        if column_name is None or isinstance(field.transform, VoidTransform):
            return []
        column_ids = {column.name: column.field_id for column in self._schema.fields}
        names = [
            name
            for name, latest in self._latest_fields.items()
            if (field.source_id, field.transform) == (latest.source_id, latest.transform)
            and column_ids.get(name, field.source_id) == field.source_id
        ]
        names += [column_name] if isinstance(field.transform, IdentityTransform) else []
        return [field.model_copy(update={"name": name}) for name in dict.fromkeys(names)]

    def _is_temporal(self, field: PartitionField) -> bool:
        is_time = str(self._schema.find_type(field.source_id)).startswith(("date", "timestamp"))
        return is_time and not self._is_numeric(field)

    def _is_numeric(self, field: PartitionField) -> bool:
        is_number = str(self._schema.find_type(field.source_id)).startswith(("int", "long", "float", "double", "dec"))
        return is_number or isinstance(field.transform, BucketTransform | YearTransform)

    def _convert_value(self, field: PartitionField, value: Any) -> PartitionValue:
        source_type = self._schema.find_type(field.source_id)
        is_number = str(source_type) in ("boolean", "int", "long", "float", "double")
        converted: PartitionValue = value
        if value is None or is_number or isinstance(field.transform, BucketTransform):
            return converted
        if isinstance(source_type, DecimalType):
            return convert_decimal(value)
        if isinstance(source_type, BinaryType):  # `where` compares the stored column as text.
            return bytes(value).decode(errors="backslashreplace")
        text = field.transform.to_human_string(source_type, value)
        return int(text) if isinstance(field.transform, YearTransform) else text


def _pad_numbers(value: Any) -> Any:
    return re.sub("(?<![0-9])([0-9])(?![0-9])", r"0\1", value) if isinstance(value, str) else value


def _map_columns(parent: Any, name_mapping: Any, float_ids: set[int]) -> Iterator[MappedColumn]:
    """`float_ids` are the fields that are floats in any of the table's schemas."""
    mapped_fields = {item.field_id: (tuple(item.names), item.fields) for item in name_mapping}
    for field in getattr(parent, "fields", ()):
        if field.initial_default is not None:
            raise InputError(f"column {field.name!r} has an initial-default, which is unsupported")
        names, child_mapping = mapped_fields.get(field.field_id, ((), ()))
        children = tuple(_map_columns(field.field_type, child_mapping, float_ids))
        is_promoted_float = field.field_id in float_ids and isinstance(field.field_type, DoubleType)
        elements = _map_elements(field.field_type, child_mapping)
        yield MappedColumn(field.name, field.field_id, names, children, is_promoted_float, elements)


def _map_elements(parent: Any, name_mapping: Any) -> tuple[MappedColumn, ...]:
    mappings = {item.field_id: item.fields for item in name_mapping}
    fields = (getattr(parent, name) for name in ("element_field", "key_field", "value_field") if hasattr(parent, name))
    pairs = ((field.field_type, mappings.get(field.field_id, ())) for field in fields)
    return map_elements(*((tuple(_map_columns(*pair, set())), _map_elements(*pair)) for pair in pairs))
