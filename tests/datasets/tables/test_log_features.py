"""Deleted rows, renamed columns and object stores. The libraries cannot write some of these, so the tests do."""

import json
import string
import struct
import uuid
import zlib
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import patch
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from moto.server import ThreadedMotoServer
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestWriter
from pyiceberg.typedef import Record
from pyiceberg.types import StringType
from pyroaring import BitMap64

from detnewton.datasets.partitions import create_partition_filter
from detnewton.datasets.table_logs.delta_actions import _recent_versions
from detnewton.datasets.table_logs.iceberg_io import StoreFileIO
from detnewton.datasets.table_logs.roots import find_current_files, open_table_log
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import TrainingSettings
from detnewton.nodes.coordinator.inputs.table_window import iterate_partitions
from detnewton.readers.deleted_rows import encode_deleted_rows
from testing.emulators import run_azure_emulator
from testing.known_issues import check_expectation, expect_known_issue
from testing.object_store import BUCKET, HOST, create_client, format_uri
from testing.tables import (
    append_hours,
    assert_optimum,
    create_iceberg_table,
    create_rows,
    list_files,
    train_model,
)

ROWS = create_rows(1, 0)
DELETED_ROWS = np.flatnonzero(ROWS["label"].to_numpy())[::2]
REMAINING_ROWS = ROWS.take(np.delete(np.arange(len(ROWS)), DELETED_ROWS))


def write_delta_table(path, configuration):
    """Return the actions of the first commit, by kind."""
    write_deltalake(path, ROWS, partition_by=["hour"], configuration=configuration)
    lines = (path / f"_delta_log/{0:020d}.json").read_text().splitlines()
    return {kind: action for line in lines for kind, action in json.loads(line).items()}


def write_second_commit(path, *actions):
    (path / f"_delta_log/{1:020d}.json").write_text("\n".join(map(json.dumps, actions)))


def encode_z85(content):
    digits = string.digits + string.ascii_letters + ".-:+=^!/*?&<>()[]{}@%$#"
    words = np.frombuffer(content + bytes(-len(content) % 4), ">u4").tolist()
    return "".join(digits[word // 85**power % 85] for word in words for power in range(4, -1, -1))


@pytest.mark.parametrize("storage_type", ["p", "u", "i"])
def test_delta_deletion_vector(tmp_path, storage_type):
    added = write_delta_table(path := tmp_path / "table", {"delta.enableDeletionVectors": "true"})["add"]
    bitmap = struct.pack("<i", 1681511377) + BitMap64(DELETED_ROWS.tolist()).serialize()
    (path / "ab").mkdir()
    vector_path = path / f"ab/deletion_vector_{(vector_id := uuid.UUID(int=3**80))}.bin"
    vector_path.write_bytes(struct.pack(">bi", 1, len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap)))
    text = {"p": vector_path.as_uri(), "u": "ab" + encode_z85(vector_id.bytes), "i": encode_z85(bitmap)}[storage_type]
    vector = {"storageType": storage_type, "pathOrInlineDv": text, "sizeInBytes": len(bitmap)}
    vector |= {"cardinality": len(DELETED_ROWS), "offset": None if storage_type == "i" else 1}
    original = list_files(path, "hour=1")
    removed = {"path": added["path"], "dataChange": True}
    write_second_commit(path, {"remove": removed}, {"add": added | {"deletionVector": vector}})
    assert list_files(path, "hour=1").snapshot_key != original.snapshot_key
    [mask] = pa.table(DeltaTable(path).deletion_vectors())["selection_vector"].to_pylist()
    assert ROWS.filter(mask) == REMAINING_ROWS
    if storage_type == "u":
        DeltaTable(path).create_checkpoint()
        _recent_versions.clear()
    assert_optimum(train_model(path), REMAINING_ROWS)


def test_another_deletion_vector_of_equal_cardinality_is_a_correction(tmp_path):
    added = write_delta_table(path := tmp_path / "table", {"delta.enableDeletionVectors": "true"})["add"]
    vector, snapshot_keys = None, set()
    for version in 1, 2:
        bitmap = struct.pack("<i", 1681511377) + BitMap64([version]).serialize()
        removed = {"path": added["path"], "dataChange": True, "deletionVector": vector}
        vector = {
            "storageType": "i",
            "pathOrInlineDv": encode_z85(bitmap),
            "sizeInBytes": len(bitmap),
            "cardinality": 1,
        }
        actions = {"remove": removed}, {"add": added | {"deletionVector": vector}}
        (path / f"_delta_log/{version:020d}.json").write_text("\n".join(map(json.dumps, actions)))
        snapshot_keys.add(list_files(path, "hour=1").snapshot_key)
    assert len(snapshot_keys) == 2


@pytest.mark.parametrize("mode", ["name", "id"])
def test_delta_columns_exchange_their_names(tmp_path, mode):
    metadata = write_delta_table(path := tmp_path / "table", {"delta.columnMapping.mode": mode})["metaData"]
    schema, original = json.loads(metadata["schemaString"]), list_files(path, "hour=1")
    schema["fields"][0]["name"], schema["fields"][1]["name"] = "y", "x"
    write_second_commit(path, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    assert list_files(path, "hour=1").digest != original.digest
    assert_optimum(train_model(path / "hour=1"), ROWS.rename_columns(["y", "x", "label", "hour"]))


def test_delta_mode_name_ignores_the_field_ids_of_a_file(tmp_path):
    actions = write_delta_table(path := tmp_path / "table", {"delta.columnMapping.mode": "name"})
    rows = pq.ParquetFile(path / unquote(actions["add"]["path"])).read()
    field_ids = ({"PARQUET:field_id": field_id} for field_id in "213")
    schema = pa.schema(map(pa.Field.with_metadata, rows.schema, field_ids))
    pq.write_table(rows.cast(schema), rewritten := path / "rewritten.parquet")
    added = actions["add"] | {"path": rewritten.name, "size": rewritten.stat().st_size}
    write_second_commit(path, {"remove": {"path": actions["add"]["path"], "dataChange": True}}, {"add": added})
    assert_optimum(train_model(path), ROWS)


def add_delete_file(table, path, content, entry_count=1, **overrides):
    """PyIceberg writes no manifest of format version 3, whose fields a deletion vector needs."""
    [task] = table.scan().plan_files()
    if path.suffix == ".parquet":
        pq.write_table(pa.table({"file_path": [task.file.file_path] * len(DELETED_ROWS), "pos": DELETED_ROWS}), path)
    fields = {"record_count": len(DELETED_ROWS)}
    if (version := 3 if path.suffix == ".puffin" else 2) == 3:
        fields |= {"referenced_data_file": task.file.file_path, "content_offset": 4}
    file = DataFile.from_args(
        version,
        content=content,
        file_path=path.as_uri(),
        file_format=FileFormat[path.suffix[1:].upper()],
        partition=Record(1),
        file_size_in_bytes=path.stat().st_size,
        **fields | overrides,
    )
    file.spec_id = table.spec().spec_id
    build_schema = ManifestWriter._with_partition
    with (
        patch.object(ManifestWriter, "_with_partition", lambda writer, _: build_schema(writer, version)),
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as snapshot,
    ):
        for _ in range(entry_count):
            snapshot.append_data_file(file)


def test_iceberg_position_deletes_apply_and_equality_deletes_are_refused(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    add_delete_file(table, tmp_path / "positions.parquet", DataFileContent.POSITION_DELETES)
    assert_optimum(train_model(table.metadata_location, exclude=("hour",)), REMAINING_ROWS)
    add_delete_file(table, tmp_path / "values.parquet", DataFileContent.EQUALITY_DELETES)
    with pytest.raises(InputError, match=r"values\.parquet has equality deletes"):
        train_model(table.metadata_location)


def test_absent_delete_file_skips_only_its_hour(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    add_delete_file(table, path := tmp_path / "positions.parquet", DataFileContent.POSITION_DELETES)
    table.append(create_rows(2, 1))
    path.unlink()
    assert list_files(table.metadata_location, "hour=2", window=2).file_count == 1


def test_deleted_row_does_not_define_a_vectors_length(tmp_path):
    vectors = [[row["x"], row["y"]] for row in ROWS.to_pylist()]
    rows = pa.table({"v": [[0.0], *vectors[1:]], "label": ROWS["label"]})
    write_deltalake(tmp_path, rows, configuration={"delta.enableDeletionVectors": "true"})
    added = json.loads((tmp_path / f"_delta_log/{0:020d}.json").read_text().splitlines()[-1])["add"]
    bitmap = struct.pack("<i", 1681511377) + BitMap64([0]).serialize()
    vector = {"storageType": "i", "pathOrInlineDv": encode_z85(bitmap), "cardinality": 1}
    write_second_commit(tmp_path, {"add": added | {"deletionVector": vector}})
    assert_optimum(train_model(tmp_path), ROWS[1:].rename_columns({"x": "v[0]", "y": "v[1]"}))


def test_only_an_iceberg_replace_operation_is_a_compaction(tmp_path):
    table = create_iceberg_table(tmp_path)
    for rows in ROWS[:1000], ROWS[1000:]:
        table.append(rows)
    original = list_files(table.metadata_location, "hour=1")
    files = [task.file for task in table.scan().plan_files()]
    table.append(ROWS)
    [merged] = (task.file for task in table.scan().plan_files() if task.file.record_count == len(ROWS))
    table.manage_snapshots().rollback_to_snapshot(int(original.table_version)).commit()
    with table.transaction() as transaction, transaction.update_snapshot().overwrite() as snapshot:
        snapshot.append_data_file(merged)
        for file in files:
            snapshot.delete_data_file(file)
    assert list_files(table.metadata_location, "hour=1").snapshot_key != original.snapshot_key
    path = Path(table.metadata_location.removeprefix("file://"))
    path.write_text(path.read_text().replace('"overwrite"', '"replace"'))
    compacted = list_files(table.metadata_location, "hour=1")
    assert (compacted.file_count, compacted.digest) == (1, original.digest)


def test_delta_table_in_an_object_store(tmp_path):
    (server := ThreadedMotoServer(HOST, 0, verbose=False)).start()
    try:
        client = create_client(port := server.get_host_and_port()[1])
        client.create_bucket(Bucket=BUCKET)
        for path in filter(Path.is_file, append_hours(tmp_path / "table", [1, 2]).rglob("*")):
            client.upload_file(str(path), BUCKET, str(path.relative_to(tmp_path)))
        assert_optimum(train_model(format_uri(port, "table/hour=2")), create_rows(2, 1))
        assert list_files(format_uri(port, "table"), "hour=1").table_version == "1"
    finally:
        server.stop()


@pytest.mark.parametrize("layout", ["single", "parts", "sidecars"])
def test_delta_checkpoints_give_the_files_of_the_library(tmp_path, layout):
    path, log = tmp_path / "table", tmp_path / "table/_delta_log"
    for seed, name in enumerate(["a b", "50%/c=d", None, "a b"]):
        rows = create_rows(seed, seed, 10 + seed).append_column("name", pa.array([name] * (10 + seed), pa.string()))
        write_deltalake(path, rows, partition_by=["name", "hour"], mode="append")
    DeltaTable(path).delete("hour = 0")
    DeltaTable(path).create_checkpoint()
    DeltaTable(path).delete("hour = 1 and x > 0")
    expected = pa.table(DeltaTable(path).get_add_actions(flatten=True)).to_pylist()
    actions = pq.read_table(checkpoint := log / f"{4:020d}.checkpoint.parquet")
    (log / "_last_checkpoint").write_text(json.dumps({"version": 4, "size": len(actions)}))
    for version in range(4):
        (log / f"{version:020d}.json").unlink()
    if layout == "parts":
        for index, part in (1, actions[:2]), (2, actions[2:]):
            pq.write_table(part, log / f"{4:020d}.checkpoint.{index:010d}.{2:010d}.parquet")
        pq.write_table(actions[:0], log / f"{5:020d}.checkpoint.{1:010d}.{2:010d}.parquet")  # Incomplete.
        checkpoint.unlink()
    elif layout == "sidecars":
        (log / "_sidecars").mkdir()
        checkpoint.rename(log / "_sidecars/a.parquet")
        (log / f"{4:020d}.checkpoint.{uuid.UUID(int=1)}.json").write_text('{"sidecar": {"path": "a.parquet"}}\n')
    files = sorted(open_table_log(str(path)).select_files("all", None)[1])
    assert [(*file[:3], dict(file.metadata.partition_values)["name"]) for file in files] == sorted(
        (unquote(item["path"]), item["size_bytes"], item["num_records"], item["partition.name"]) for item in expected
    )
    assert [(path / file.path).exists() for file in files] == [True] * 3


def test_one_file_of_a_table_is_a_plain_file(tmp_path):
    write_deltalake(tmp_path / "table", rows := ROWS.drop_columns("hour"))
    [path] = (tmp_path / "table").glob("*.parquet")
    assert_optimum(train_model(path), rows)
    with run_azure_emulator() as bucket:
        for file in filter(Path.is_file, (tmp_path / "table").rglob("*")):
            bucket.put_object(str(file.relative_to(tmp_path)), file.read_bytes())
        assert_optimum(train_model(bucket.format_uri(f"table/{path.name}")), rows)


def test_remote_directory_without_a_key_inside_a_table_is_refused():
    with run_azure_emulator() as bucket:
        for name in "table/_delta_log/0.json", "table/2027/03/a.csv", "table/2027/03/_SUCCESS":
            bucket.put_object(name, b"x,label\n1,0\n")
        with pytest.raises(InputError, match="belongs to a Delta Lake table"):
            find_current_files(bucket.format_uri("table/2027/03"))
        with pytest.raises(InputError, match="belongs to a Delta Lake table"):
            list_files(bucket.format_uri("table/2027"), "03")


@pytest.mark.parametrize("mode", ["none", "name"])
def test_delta_column_of_spark_vectors(tmp_path, mode):
    element_types = {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32())}
    vector_type = pa.struct(element_types | {"values": pa.list_(pa.float64())})
    vectors = pa.array([{"type": 1, "values": [row["x"], row["y"]]} for row in ROWS.to_pylist()], vector_type)
    write_deltalake(tmp_path, pa.table({"features": vectors, "label": ROWS["label"]}))
    metadata = DeltaTable(tmp_path).metadata()
    schema = json.loads(DeltaTable(tmp_path).schema().to_json())
    schema["fields"][0]["type"] = {"type": "udt", "class": "VectorUDT", "sqlType": schema["fields"][0]["type"]}
    for field in schema["fields"]:
        field["metadata"] = {"delta.columnMapping.physicalName": field["name"]}
    configuration = {"delta.columnMapping.mode": mode}
    action = {"id": metadata.id, "schemaString": json.dumps(schema), "configuration": configuration}
    write_second_commit(tmp_path, {"metaData": action | {"partitionColumns": []}})
    assert_optimum(train_model(tmp_path), ROWS.rename_columns({"x": "features[0]", "y": "features[1]"}))


def test_delta_log_with_a_gap_is_not_read_at_the_version_before_it(tmp_path):
    assert len(find_current_files(str(append_hours(tmp_path, [1])))) == 1
    append_hours(tmp_path, [2, 3])
    (tmp_path / f"_delta_log/{1:020d}.json").unlink()
    with pytest.raises(DetnewtonError, match="lacks commit 1 of version 2"):
        find_current_files(str(tmp_path))


@pytest.mark.parametrize("mode", ["name", "id"])
def test_delta_protocol_and_metadata_come_from_a_checkpoint(tmp_path, mode):
    write_delta_table(tmp_path, {"delta.columnMapping.mode": mode})
    DeltaTable(tmp_path).create_checkpoint()
    (tmp_path / f"_delta_log/{0:020d}.json").unlink()
    assert_optimum(train_model(tmp_path / "hour=1"), ROWS)


def test_delta_table_may_be_created_without_a_schema(tmp_path):
    actions = write_delta_table(tmp_path, {})
    write_second_commit(tmp_path, *({kind: actions[kind]} for kind in ("metaData", "add")))
    first_actions = {"protocol": actions["protocol"]}, {"metaData": {"id": actions["metaData"]["id"]}}
    (tmp_path / f"_delta_log/{0:020d}.json").write_text("\n".join(map(json.dumps, first_actions)))
    assert_optimum(train_model(tmp_path), ROWS)


def test_delta_table_in_azure(tmp_path):
    with run_azure_emulator() as bucket:
        for path in filter(Path.is_file, append_hours(tmp_path / "table", [1, 2]).rglob("*")):
            bucket.put_object(str(path.relative_to(tmp_path)), path.read_bytes())
        assert_optimum(train_model(bucket.format_uri("table/hour=2")), create_rows(2, 1))


def write_puffin_file(path, table, data_path=None, rows=DELETED_ROWS):
    [task] = table.scan().plan_files()
    bitmap = struct.pack("<i", 1681511377) + BitMap64(rows.tolist()).serialize()
    content = struct.pack(">i", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))
    blob = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1, "offset": 4}
    blob |= {"length": len(content), "properties": {"referenced-data-file": data_path or task.file.file_path}}
    footer = json.dumps({"blobs": [blob]}).encode()
    path.write_bytes(b"PFA1".join([b"", content, footer + struct.pack("<q", len(footer)), b""]))
    return len(content)


def test_iceberg_deletion_vector(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    write_puffin_file(path := tmp_path / "a.puffin", table)
    add_delete_file(table, path, DataFileContent.POSITION_DELETES)
    [file] = find_current_files(table.metadata_location)
    assert file.metadata.deleted_rows == encode_deleted_rows(DELETED_ROWS)


@pytest.mark.xfail(reason="PyIceberg cannot convert an empty vector", raises=DetnewtonError, strict=True)
def test_empty_iceberg_deletion_vector_deletes_no_row(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    write_puffin_file(path := tmp_path / "a.puffin", table, rows=DELETED_ROWS[:0])
    add_delete_file(table, path, DataFileContent.POSITION_DELETES, record_count=0)
    [file] = find_current_files(table.metadata_location)
    assert file.metadata.deleted_rows == encode_deleted_rows(DELETED_ROWS[:0])


def test_flipped_bit_in_an_iceberg_deletion_vector_is_refused(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    byte_count = write_puffin_file(path := tmp_path / "a.puffin", table)
    add_delete_file(table, path, DataFileContent.POSITION_DELETES)
    intact = path.read_bytes()
    for offset in {*range(4, 44), *range(byte_count - 4, byte_count + 4)}:
        path.write_bytes(intact[:offset] + bytes([intact[offset] ^ 1]) + intact[offset + 1 :])
        with pytest.raises(InputError, match=r"a\.puffin fails its checksum"):
            find_current_files(table.metadata_location)


def test_flipped_bit_in_a_puffin_footer_restores_no_deleted_row(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    byte_count = write_puffin_file(path := tmp_path / "a.puffin", table)
    add_delete_file(table, path, DataFileContent.POSITION_DELETES)
    intact = path.read_bytes()
    for offset in range(4 + byte_count, len(intact)):
        path.write_bytes(intact[:offset] + bytes([intact[offset] ^ 1]) + intact[offset + 1 :])
        with suppress(DetnewtonError):
            [file] = find_current_files(table.metadata_location)
            assert file.metadata.deleted_rows == encode_deleted_rows(DELETED_ROWS), offset


@pytest.mark.parametrize("field", [{"record_count": 1}, {"content_offset": 5}, {"referenced_data_file": "other"}])
def test_deletion_vector_that_differs_from_its_manifest_entry_is_refused(tmp_path, field):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    write_puffin_file(path := tmp_path / "a.puffin", table)
    add_delete_file(table, path, DataFileContent.POSITION_DELETES, **field)
    with pytest.raises(InputError, match="no deletion vector that matches its manifest entry"):
        find_current_files(table.metadata_location)


def test_dangling_deletion_vector_of_a_removed_data_file_is_ignored(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    write_puffin_file(path := tmp_path / "a.puffin", table, data_path := (tmp_path / "removed.parquet").as_uri())
    add_delete_file(table, path, DataFileContent.POSITION_DELETES, referenced_data_file=data_path)
    assert_optimum(train_model(table.metadata_location, exclude=("hour",)), ROWS)


def test_puffin_file_is_read_once_for_all_its_entries(tmp_path, monkeypatch):
    (table := create_iceberg_table(tmp_path)).append(ROWS)
    write_puffin_file(path := tmp_path / "a.puffin", table)
    add_delete_file(table, path, DataFileContent.POSITION_DELETES, entry_count=3)
    locations, new_input = [], StoreFileIO.new_input
    monkeypatch.setattr(StoreFileIO, "new_input", lambda io, name: locations.append(name) or new_input(io, name))
    find_current_files(table.metadata_location)
    assert locations.count(path.as_uri()) == 1


def test_equality_deletes_that_precede_every_data_file_are_ignored(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(create_rows(2, 1))
    add_delete_file(table, tmp_path / "values.parquet", DataFileContent.EQUALITY_DELETES)
    table.append(ROWS)
    assert list_files(table.metadata_location, "hour=1").file_count == 1
    assert len(find_current_files(table.metadata_location)) == 2


def test_where_selects_the_partitions_of_both_formats(tmp_path):
    (table := create_iceberg_table(tmp_path)).append(pa.concat_tables([ROWS, create_rows(2, 1)]))
    table.append(create_rows(3, 2))
    for root in table.metadata_location, str(append_hours(tmp_path / "table", [1, 2, 3])):
        for where, expected in ("hour >= 2 and x > 0", [2, 3]), ("hour = 1", [1]), ("hour = 1 or x > 0", [1, 2, 3]):
            files = find_current_files(root, create_partition_filter(TrainingSettings(where=where)))
            assert sorted(file.metadata.partition_values[0][1] for file in files) == expected
    original = list_files(root, "all", where="hour = 2")
    append_hours(tmp_path / "table", [3])
    assert list_files(root, "all", where="hour = 2").digest == original.digest


@pytest.mark.parametrize("day_format", ["%Y-%m-%d", "%d-%m-%Y", "%Y-%-m-%-d"])
def test_iceberg_partitions_are_ordered_across_overlapping_manifests(tmp_path, day_format):
    table, pattern = create_iceberg_table(tmp_path), f"dt={day_format}/hour=%H"
    table.update_schema().add_column("dt", StringType()).commit()
    table.update_spec().add_identity("dt").commit()
    times = [datetime(2027, 1, 30, tzinfo=UTC) + timedelta(hours=9 * index) for index in range(10)]
    for indexes in [0, 9], [1, 2, 6], [7], [3, 8], [4, 5, 6]:
        rows = [
            {"x": 0.0, "y": 0.0, "label": 0, "hour": times[i].hour, "dt": f"{times[i]:{day_format}}"} for i in indexes
        ]
        table.append(pa.Table.from_pylist(rows))
    names = [name for name, _ in iterate_partitions(open_table_log(table.metadata_location), pattern)]
    assert names == [f"{time:{pattern}}" for time in reversed(times)]
    assert [list_files(table.metadata_location, name).file_count for name in names] == [1, 1, 1, 2, *[1] * 6]


def test_an_unknown_delta_reader_feature_is_named(tmp_path):
    write_delta_table(path := tmp_path / "table", {})
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ("futureFeature",))
    write_second_commit(path, {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}})
    with pytest.raises(DetnewtonError, match="futureFeature"):
        list_files(path, "hour=1")


@pytest.mark.parametrize(
    "drops_commits", [False, pytest.param(True, marks=expect_known_issue("a checkpoint does not show a compaction"))]
)
def test_delta_compaction_is_no_correction(tmp_path, drops_commits):
    original = list_files(append_hours(tmp_path, [1, 1]), "hour=1")
    DeltaTable(tmp_path).optimize.compact()
    DeltaTable(append_hours(tmp_path, [2])).create_checkpoint()
    for version in range(3 * drops_commits):
        (tmp_path / f"_delta_log/{version:020d}.json").unlink()
    _recent_versions.clear()
    compacted = list_files(tmp_path, "hour=1")
    assert compacted.file_count == 1
    check_expectation(compacted.digest == original.digest, compacted)
