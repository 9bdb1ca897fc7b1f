"""Integers whose differences float64 rounds have the same verdict in every column type."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.cli.training import try_train_model

ROW_COUNT = 300
INDEXES = np.arange(ROW_COUNT)
NARROW = (10**18 + INDEXES % 5).tolist()
LONG_FRACTIONS = ["0", "0.100000000000000001", "0.100000000000000002", "1"] * (ROW_COUNT // 4)
CONSTANT = [10**18 + 1] * ROW_COUNT
TIMESTAMPS = (1_790_000_000 * 10**9 + INDEXES * 12_000_000_007).tolist()
SPARK_TYPE = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.int64())}
)


def insert_nulls(values):
    return [None if index % 7 == 0 else value for index, value in enumerate(values)]


def build_spark_vector(value, index):
    if index % 2:
        return {"type": 0, "size": 2, "indices": [1], "values": [value]}
    return {"type": 1, "values": [index % 4, value]}


ENCODERS = {
    "csv": lambda values: list(map(str, values)),
    "csv_grouped": lambda values: [f'"{value:,}.00"' for value in values],
    "csv_missing": lambda values: [str(value or "None") for value in insert_nulls(values)],
    "nullable": lambda values: pa.array(insert_nulls(values)),
    "nullable_negative": lambda values: pa.array(insert_nulls([-value for value in values])),
    "decimal": lambda values: pa.array(map(Decimal, values), pa.decimal128(30, 2)),
    "dictionary": lambda values: pa.array(values, pa.uint64()).dictionary_encode(),
    "list": lambda values: pa.array([[index % 4, value] for index, value in enumerate(values)]),
    "list_nullable": lambda values: pa.array(insert_nulls([[Decimal(value)] for value in values])),
    "spark_vector": lambda values: pa.array(map(build_spark_vector, values, INDEXES.tolist()), SPARK_TYPE),
}


def train_column(directory, cells, name="id"):
    """The last file has 3 rows, so its range is narrow whatever that of the column."""
    (directory := directory / "data").mkdir()
    labels = INDEXES % 3 == 0
    for part, rows in enumerate([slice(0, -3), slice(-3, None)]):
        if isinstance(cells, list):
            lines = (f"{cell},{label:d}\n" for cell, label in zip(cells[rows], labels[rows].tolist(), strict=True))
            (directory / f"{part}.csv").write_text(f"{name},label\n" + "".join(lines))
        else:
            table = pa.table({name: cells[rows], "label": labels[rows]})
            if pa.types.is_dictionary(cells.type):  # Parquet restores only dictionaries of text.
                with pa.ipc.new_file(directory / f"{part}.arrow", table.schema) as writer:
                    writer.write_table(table)
            else:
                pq.write_table(table, directory / f"{part}.parquet")
    return try_train_model(directory, "--standardize", "--missing=indicator", "--workers=1")


@pytest.mark.parametrize("encoder", ENCODERS)
def test_rounded_differences_are_refused(tmp_path, encoder):
    model, errors = train_column(tmp_path, ENCODERS[encoder](NARROW))
    assert model is None and "whose differences float64 cannot represent" in errors


def test_rounded_differences_are_refused_if_the_feature_name_is_quoted(tmp_path):
    model, errors = train_column(tmp_path, ENCODERS["nullable"](NARROW), "a=b")
    assert model is None and "column 'a=b' has integers" in errors


def test_rounded_differences_are_refused_in_a_list_of_64_bit_decimals(tmp_path):
    cells = pa.array([[Decimal(value - 10**17)] for value in NARROW], pa.list_(pa.decimal64(18)))
    table = pa.table({"id": cells, "label": INDEXES % 3 == 0})
    with pa.ipc.new_file(path := tmp_path / "rows.arrow", table.schema) as writer:
        writer.write_table(table)
    model, errors = try_train_model(path)
    assert model is None and "column 'id[0]' has integers" in errors


@pytest.mark.parametrize("encoder", ["csv_grouped", "csv_missing", "nullable", "decimal", "list", "spark_vector"])
def test_constant_is_trained_on(tmp_path, encoder):
    model, errors = train_column(tmp_path, ENCODERS[encoder](CONSTANT))
    assert model, errors


@pytest.mark.parametrize("encoder", ["csv_missing", "nullable", "nullable_negative", "decimal", "list"])
def test_timestamps_of_an_hour_are_trained_on(tmp_path, encoder):
    values = [*TIMESTAMPS[:-3], *(TIMESTAMPS[-1] + index for index in range(3))]
    model, errors = train_column(tmp_path, ENCODERS[encoder](values))
    assert model, errors


@pytest.mark.parametrize(
    "encode_floats", [pa.array, lambda values: pa.array([[value] for value in values]), ENCODERS["csv"]]
)
def test_floats_with_a_narrow_range_are_not_taken_for_integers(tmp_path, encode_floats):
    _, errors = train_column(tmp_path, encode_floats((1e18 + 2.0**22 * (INDEXES % 5)).tolist()))
    assert "has integers" not in errors


def train_categorical_element(directory, cells, name):
    pq.write_table(pa.table({"id": cells, "label": INDEXES % 3 == 0}), directory / "a.parquet")
    return try_train_model(directory / "a.parquet", f"--categorical={name}", "--standardize", "--workers=1")


@pytest.mark.parametrize(
    ("cells", "name"),
    [
        pytest.param([[value] for value in NARROW], "id[0]", id="list"),
        pytest.param([[Decimal(-value)] for value in NARROW], "id[0]", id="negative decimals"),
        pytest.param([[value] for value in (0, 2**53, 2**53 + 1) * (ROW_COUNT // 3)], "id[0]", id="wide range"),
        pytest.param(ENCODERS["spark_vector"](NARROW), "id[1]", id="spark vector"),
        pytest.param([[Decimal(f"1234567890123456.0{index % 2}")] for index in INDEXES], "id[0]", id="large fractions"),
        pytest.param([[Decimal(1), Decimal(value)] for value in LONG_FRACTIONS], "id[1]", id="within short bounds"),
    ],
)
def test_identifiers_in_a_categorical_element_are_not_merged(tmp_path, cells, name):
    model, errors = train_categorical_element(tmp_path, cells, name)
    assert model is None and "categorical" in errors and ": cast the" in errors


@pytest.mark.parametrize(
    "identifiers", [2**53 - 1 - INDEXES % 5, 2.0**53 - 1 - INDEXES % 5], ids=["integers", "floats"]
)
def test_categorical_element_that_float64_represents_is_trained_on(tmp_path, identifiers):
    """The other element is above 2^53, but numeric."""
    cells = pa.array(np.column_stack([identifiers, TIMESTAMPS]).tolist())
    model, errors = train_categorical_element(tmp_path, cells, "id[0]")
    assert model and len(model.encoding.columns[0].categories) == 5, errors


def test_scalar_decimals_that_share_a_float64_are_distinct_categories(tmp_path):
    model, errors = train_categorical_element(tmp_path, list(map(Decimal, LONG_FRACTIONS)), "id")
    assert model, errors
    assert len(model.encoding.columns[0].categories) == 4
    (term,) = model.scorer.category_terms
    assert term.encoder.encode_cells(map(Decimal, LONG_FRACTIONS[1:3])).tolist() == [1, 2]
