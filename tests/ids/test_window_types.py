"""A window whose snapshots store a column of ids in different types has one id for each value."""

import uuid

import numpy as np
import pyarrow as pa
import pytest

from testing.known_issues import check_expectation, expect_known_issue
from tests.datasets.rows import encode_table, train_model, write_files

UUIDS = [uuid.UUID(int=value << 100) for value in (0xABC, 0xDEF)]


@pytest.mark.parametrize(
    ("older", "newest"),
    [
        (pa.array([True, False]), pa.array([1, 0])),
        (pa.array([value.bytes for value in UUIDS], pa.binary(16)), pa.array([value.hex.upper() for value in UUIDS])),
        (pa.array([b"\x01a", b"\x02a"]), pa.array(["\x01a", "\x02a"])),
        pytest.param(
            pa.array([b"\x01\x00", b"\x00\x01"]),
            pa.array(["\x01\x00", "\x00\x01"]),
            marks=expect_known_issue("the newest snapshot's text type strips the padding bytes of older binary ids"),
        ),
        pytest.param(
            pa.array([True, False]),
            pa.array(["1", "0"]),
            marks=expect_known_issue("the newest snapshot's text type applies to older booleans"),
        ),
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
    check_expectation((id_count := len(model.get_id_arrays()["ad"][0])) == 2, id_count)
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
