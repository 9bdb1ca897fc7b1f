"""`predict` and `evaluate` on Parquet files that are long enough for the page decoder."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.evaluation import span_margins
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.numerics.native import load_kernels
from testing.models import build_model

ROW_COUNT = 5000
TYPES = [pa.bool_(), pa.int8(), pa.uint32(), pa.decimal128(24, 2), pa.int64(), pa.float32(), pa.string(), pa.float64()]
NAMES = [f"x{index}" for index in range(3 * len(TYPES))]
COEFFICIENTS = np.random.default_rng(0).normal(size=len(NAMES)) / 10
MODEL = build_model(feature_names=NAMES, coefficients=COEFFICIENTS.tolist())


@pytest.fixture(autouse=True)
def use_kernels():
    load_kernels()
    span_margins._has_kernels.cache_clear()


def build_rows():
    """Return the features, and a table that stores them in reverse order and in upper case."""
    matrix = np.random.default_rng(1).integers(0, 9, (len(NAMES), ROW_COUNT))
    matrix[:: len(TYPES)] %= 2
    columns = {name.upper(): pa.array(matrix[i]).cast(TYPES[i % len(TYPES)]) for i, name in enumerate(NAMES)}
    return matrix.T, pa.table(dict(reversed(columns.items())) | {"label": np.arange(ROW_COUNT) % 2})


def score_table(directory, table, **options):
    pq.write_table(table, directory / "rows.parquet", **options)
    score_file(MODEL, str(directory / "rows.parquet"), directory / "scores.parquet")
    return pq.read_table(directory / "scores.parquet")["probability"].to_numpy()


@pytest.mark.parametrize("options", [{}, {"compression": "zstd", "row_group_size": 700}, {"compression": "gzip"}])
def test_scores_are_right_and_have_the_same_bits_as_from_arrow(tmp_path, monkeypatch, options):
    matrix, table = build_rows()
    scores = score_table(tmp_path, table, **options)
    assert_allclose(scores, expit(MODEL.intercept + matrix @ COEFFICIENTS), rtol=1e-13)
    monkeypatch.setattr(span_margins, "_MIN_DECODED_ROW_COUNT", ROW_COUNT + 1)
    assert_array_equal(score_table(tmp_path, table, **options), scores)


@pytest.mark.parametrize(("value", "cause"), [(None, "the cell is null"), (float("nan"), "a value must be finite")])
def test_invalid_cell_is_named_unless_its_row_is_not_selected(tmp_path, value, cause):
    table = build_rows()[1]
    cells = table["X7"].to_pylist()
    cells[4321] = value
    table = table.drop_columns("X7").append_column("X7", [cells]).append_column("row", [np.arange(ROW_COUNT)])
    with pytest.raises(InputError, match=f"column 'x7', row 4322: {cause}"):
        score_table(tmp_path, table)
    report = evaluate_files(MODEL, str(tmp_path / "rows.parquet"), DataSettings(where="row != 4321"))
    assert report.row_count == ROW_COUNT - 1
