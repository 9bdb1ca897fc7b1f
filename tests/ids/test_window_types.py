"""A window whose snapshots store a column of ids in different types has one id for each value."""

import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain
from tests.datasets.rows import encode_table, train_model, write_files
from tests.model.training import run_single_replica, write_frames

UUIDS = [uuid.UUID(int=value << 100) for value in (0xABC, 0xDEF)]


@pytest.mark.parametrize(
    ("older", "newest"),
    [
        (pa.array([True, False]), pa.array([1, 0])),
        (pa.array([value.bytes for value in UUIDS], pa.binary(16)), pa.array([value.hex.upper() for value in UUIDS])),
        (pa.array([b"\x01a", b"\x02a"]), pa.array(["\x01a", "\x02a"])),
        (pa.array([b"\x01\x00", b"\x00\x01"]), pa.array(["\x01\x00", "\x00\x01"])),
        (pa.array([True, False]), pa.array(["1", "0"])),
    ],
    ids=["boolean", "uuid", "binary", "binary_with_padding", "boolean_and_text"],
)
def test_type_of_an_older_snapshot_applies_to_the_window(tmp_path, older, newest):
    for hour, cells in enumerate([older, newest]):
        generator = np.random.default_rng(hour)
        indices, values = generator.integers(2, size=2000), generator.normal(size=2000)
        rows = pa.table(
            {"x": values, "ad": cells.take(indices), "label": generator.logistic(size=2000) < values + indices}
        )
        write_files(tmp_path / f"hour-{hour}", {"0.parquet": encode_table(rows), "_SUCCESS": b""})
    model = train_model(tmp_path, tmp_path / "hour-1", "--window", 2, "--ids", "ad")
    assert model.row_count == 4000
    assert len(model.get_id_arrays()["ad"][0]) == 2
    margins = [model.compute_margins(pa.table({"x": [0.0, 0.0], "ad": cells})) for cells in (older, newest)]
    np.testing.assert_array_equal(*margins)
    assert margins[0][1] - margins[0][0] > 0.5


@pytest.mark.parametrize("null_type", [pa.bool_(), pa.binary(), pa.binary(16)], ids=str)
@pytest.mark.parametrize("null_path", ["hour-0/0.parquet", "hour-1/0.parquet", "hour-1/1.parquet"])
def test_column_of_only_nulls_does_not_change_the_text_ids_of_other_files(tmp_path, null_type, null_path):
    for path in {"hour-0/0.parquet", "hour-1/0.parquet", null_path}:
        cells = pa.nulls(400, null_type) if path == null_path else pa.array(["7", "7.0", "007", "a"] * 100)
        rows = pa.table({"x": np.arange(400.0) % 7, "ad": cells, "label": [0, 0, 1, 1] * 100})
        write_files((tmp_path / path).parent, {(tmp_path / path).name: encode_table(rows), "_SUCCESS": b""})
    model = train_model(tmp_path, tmp_path / "hour-1", "--window", 2, "--ids", "ad")
    margins = model.compute_margins({"x": [0.0] * 3, "ad": ["7", "7.0", "007"]})
    assert (model.format_version, margins[0] == margins[1] < margins[2]) == (5, True)


UUID_BYTES = pa.array([value.bytes for value in UUIDS], pa.binary(16))
# Equivalent columns of distinct values: that of most files, and those of one file each.
MIXED_FORMS = {
    "integer_and_boolean": [pa.array([1, 0]), pa.array([True, False])],
    "integer_boolean_and_text": [pa.array([1, 0]), pa.array([True, False]), pa.array(["t", "f"])],
    "binary_and_integer": [pa.array([b"1 ", b"2.0"]), pa.array([1, 2])],
    "boolean_and_text": [pa.array([True, False, None, None]), pa.array(["1", "False", "007", "7"])],
    "text_and_uuid": [pa.array([value.hex.upper() for value in UUIDS]), UUID_BYTES],
    "text_and_fixed_text": [pa.array(["a", "b"]), pa.array([b"a".ljust(16), b"b".ljust(16)], pa.binary(16))],
    "text_and_binary": [pa.array([None, None, "US"]), pa.array([b"\x01\x00", b"\x00\x01", b"US "])],
    "binary_and_text": [pa.array([b"\x01\x00", b"\x00\x01", b"US "]), pa.array([None, None, "US"])],
    "uuid_and_binary": [
        pa.concat_arrays([UUID_BYTES, pa.nulls(2, UUID_BYTES.type)]),
        pa.array([*UUID_BYTES.to_pylist(), b"\x01\x00", b"\x00\x01"]),
    ],
}


@pytest.mark.parametrize(
    ("name", "hour", "options"),
    [*((name, 1, []) for name in MIXED_FORMS), ("text_and_binary", 0, ["--missing", "indicator"])],
)
def test_file_outside_the_sampled_schemas_has_the_ids_of_the_others(tmp_path, name, hour, options):
    (usual, *others), generator = MIXED_FORMS[name], np.random.default_rng(0)

    def write_file(path, cells, row_count):
        indices = np.arange(row_count) % len(cells)
        labels = generator.logistic(size=row_count) < indices - 1
        rows = pa.table({"x": generator.normal(size=row_count), "ad": cells.take(indices), "label": labels})
        write_files(path.parent, {path.name: encode_table(rows), "_SUCCESS": b""})

    for index in range(10):
        write_file(tmp_path / f"hour-{index % 2}/a{index}.parquet", usual, 500)
    for index, cells in enumerate(others):
        write_file(tmp_path / f"hour-{hour}/b{index}.parquet", cells, 200)
    model = train_model(tmp_path, tmp_path / "hour-1", "--window", 2, "--ids", "ad", "--workers", 2, *options)
    assert (model.row_count, len(model.get_id_arrays()["ad"][0])) == (5000 + 200 * len(others), len(usual))
    margins = {
        (index, model.compute_margins(pa.table({"x": [0.0], "ad": cells[index : index + 1]})).item())
        for cells in MIXED_FORMS[name]
        for index in range(len(cells))
        if cells[index].is_valid
    }
    assert len(margins) == len({margin for _, margin in margins}) == len(usual)


@pytest.mark.parametrize("null_type", [pa.bool_(), pa.binary(), pa.binary(16)], ids=str)
def test_unsampled_file_of_only_nulls_does_not_change_the_type(tmp_path, null_type):
    columns = [*[pa.array(["y", "t", "1", "a"] * 500)] * 4, pa.nulls(20, null_type)]
    tables = (
        pa.table({"x": np.sqrt(np.arange(len(cells))), "ad": cells, "label": [0, 0, 1, 1, 0] * (len(cells) // 5)})
        for cells in columns
    )
    write_files(tmp_path / "data", {f"{index}.parquet": encode_table(rows) for index, rows in enumerate(tables)})
    model = train_model(tmp_path, tmp_path / "data", "--ids", "ad")
    assert (model.format_version, model.row_count, len(model.get_id_arrays()["ad"][0])) == (5, 8020, 4)


def test_each_retrain_of_a_window_finds_the_type_of_its_unsampled_file(tmp_path):
    for hour in range(4):
        generator, frames = np.random.default_rng(hour), []
        for row_count in 900, 900, 900, 900, 100:
            flags, values = generator.integers(2, size=row_count), generator.normal(size=row_count)
            labels = generator.logistic(size=row_count) < values + flags
            cells = flags.astype(bool) if (hour, row_count) == (1, 100) else flags
            frames.append(pd.DataFrame({"x": values, "ad": cells, "label": labels}))
        write_frames(tmp_path / f"data/hour-{hour}", frames)
    results = []
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        for hour in range(4):
            publish_retrain(cluster.client, f"hour-{hour}", ids=["ad"], window=2)
            model = cluster.client.get_model()
            results.append((model.id_fields[0].columns[0].id_type, len(model.get_id_arrays()["ad"][0])))
    assert results == [("text", 2), ("number", 2), ("number", 2), ("text", 2)]
    audit = run_command("audit", "--state-directory", tmp_path / "state")
    assert audit.returncode == 0, audit.stderr


@expect_known_issue("the cells equal those of padded text without an annotation")
def test_text_file_does_not_merge_packed_ids_that_spell_padded_text(tmp_path):
    columns = pa.array([b"A ", b" A", b"\x01\x02"] * 100, pa.binary(2)), pa.array(["ab"] * 30)
    tables = (pa.table({"ad": cells, "label": np.arange(len(cells)) % 2}) for cells in columns)
    write_files(tmp_path / "data", {f"{index}.parquet": encode_table(rows) for index, rows in enumerate(tables)})
    id_count = len(train_model(tmp_path, tmp_path / "data", "--ids", "ad").get_id_arrays()["ad"][0])
    check_expectation(id_count == 4, id_count)


@expect_known_issue("the files equal those of several writers of one flag")
def test_file_of_booleans_does_not_merge_text_ids_that_spell_a_boolean(tmp_path):
    columns = pa.array(["y", "t", "ab"] * 100), pa.array([False] * 30)
    tables = (pa.table({"ad": cells, "label": np.arange(len(cells)) % 2}) for cells in columns)
    write_files(tmp_path / "data", {f"{index}.parquet": encode_table(rows) for index, rows in enumerate(tables)})
    id_count = len(train_model(tmp_path, tmp_path / "data", "--ids", "ad").get_id_arrays()["ad"][0])
    check_expectation(id_count == 4, id_count)
