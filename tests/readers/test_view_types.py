"""Rows can be selected and deleted in columns that hold string or binary views at any depth."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton.datasets.snapshots import find_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileMetadata
from detnewton.model.arrow_arrays import mask_column
from detnewton.readers.deleted_rows import encode_deleted_rows
from detnewton.readers.tables import open_table
from testing.models import build_model

VIEW, TEXTS = pa.string_view(), ["a", "a text of over 12 bytes", None]
COLUMNS = {
    "string": pa.array(TEXTS, VIEW),
    "binary": pa.array(TEXTS, pa.binary_view()),
    "list": pa.array([TEXTS, None, ["b"]], pa.list_(VIEW)),
    "large list": pa.array([TEXTS, None, ["b"]], pa.large_list(VIEW)),
    "fixed-size list": pa.array([[text] for text in TEXTS], pa.list_(VIEW, 1)),
    "struct": pa.array([{"tags": TEXTS}, None, {"tags": []}], pa.struct([("tags", pa.list_(VIEW))])),
    "map": pa.array([[("key", text)] for text in TEXTS], pa.map_(VIEW, VIEW)),
}


@pytest.mark.parametrize("name", COLUMNS)
def test_unselected_row_becomes_null(name):
    masked = mask_column(pa.chunked_array([COLUMNS[name]]), np.array([False, True, True]))
    assert masked.to_pylist() == [None, *COLUMNS[name].to_pylist()[1:]]


@pytest.mark.parametrize("name", ["string", "binary", "list", "large list", "struct"])
def test_deleted_row_is_omitted_and_the_column_can_be_kept(tmp_path, name):
    pq.write_table(pa.table({"cell": COLUMNS[name], "x": [0.0] * 3}), path := tmp_path / "rows.parquet")
    file = replace(find_files(str(path))[0], metadata=FileMetadata(deleted_rows=encode_deleted_rows(np.array([0]))))
    (span,) = open_table(file, DataSettings()).read_spans(["cell"])
    assert next(span.read_columns(["cell"])).to_pylist() == COLUMNS[name].to_pylist()[1:]
    score_file(build_model(feature_names=["x"], coefficients=[1.0]), str(path), tmp_path / "scores.parquet", ["cell"])
    assert pq.read_table(tmp_path / "scores.parquet")["cell"].to_pylist() == COLUMNS[name].to_pylist()
