"""A row that is a sequence with names, or a mapping in a sequence, is scored by those names."""

import sqlite3
from collections import UserDict, deque, namedtuple
from contextlib import closing
from types import MappingProxyType

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import sqlalchemy

from detnewton import InputError
from testing.models import build_model
from testing.tables import train_model

MODEL = build_model(feature_names=["x", "y"], coefficients=[1.0, -2.0], intercept=0.0)
CELLS = [(1.0, 5.0), (3.0, 0.5)]
"""Of `y` and `x`."""
EXPECTED = 1 / (1 + np.exp(-np.array([5.0 - 2.0, 0.5 - 6.0])))


def create_named_tuples():
    return list(map(namedtuple("Row", ["y", "x"])._make, CELLS))


def create_database_rows():
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.row_factory = sqlite3.Row
        return [connection.execute("SELECT ? AS y, ? AS x", cells).fetchone() for cells in CELLS]


def create_series():
    return [row for _, row in pd.DataFrame(CELLS, columns=["y", "x"]).iterrows()]


def create_deque():
    return deque(create_named_tuples())


def select_rows(query):
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.row_factory = sqlite3.Row
        return connection.execute(query).fetchall()


def select_mappings(query):
    with sqlalchemy.create_engine("sqlite://", poolclass=sqlalchemy.NullPool).connect() as connection:
        return connection.execute(sqlalchemy.text(query)).mappings().all()


def create_mappings():
    return select_mappings(" UNION ALL ".join(f"SELECT {y} AS y, {x} AS x" for y, x in CELLS))


def create_dictionaries():
    """The order of their keys differs."""
    return [{"y": CELLS[0][0], "x": CELLS[0][1]}, {"x": CELLS[1][1], "y": CELLS[1][0]}]


@pytest.mark.parametrize(
    "create_rows",
    [create_named_tuples, create_database_rows, create_series, create_deque, create_mappings, create_dictionaries],
)
def test_rows_are_matched_by_name(create_rows):
    rows = create_rows()
    np.testing.assert_allclose(MODEL.predict_proba(rows), EXPECTED)
    np.testing.assert_allclose(MODEL.predict_proba(rows[1]), EXPECTED[1:])


def test_plain_tuples_are_matched_by_index():
    np.testing.assert_allclose(MODEL.predict_proba([(x, y) for y, x in CELLS]), EXPECTED)
    np.testing.assert_allclose(MODEL.predict_proba([pd.Series([x, y]) for y, x in CELLS]), EXPECTED)


def test_rows_with_different_names_are_refused():
    with pytest.raises(InputError, match="first row's columns"):
        MODEL.predict_proba([create_named_tuples()[0], namedtuple("Row", ["x", "y"])(1.0, 2.0)])


@pytest.mark.parametrize("name", ["x", "X"])
def test_duplicate_name_is_refused_only_if_the_model_reads_it(name):
    with pytest.raises(InputError, match="occurs 2 times"):
        MODEL.predict_proba(select_rows(f"SELECT 5.0 AS {name}, 1.0 AS y, -3.0 AS {name}"))
    rows = select_rows("SELECT 1 AS id, 5.0 AS x, 1.0 AS y, 2 AS id")
    np.testing.assert_allclose(MODEL.predict_proba(rows), EXPECTED[:1])


def test_id_model_scores_named_rows_as_their_table(tmp_path):
    columns = {"ad": ["a", "b"] * 30, "tags": [["c"], ["c", "d"], []] * 20, "x": np.arange(60) % 7}
    pq.write_table(table := pa.table({**columns, "label": [1, 0] * 30}), tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", ids=("ad", "tags"), id_l2=1e-3)
    expected = model.compute_margins(table)
    rows = [namedtuple("Row", table.column_names)(**row) for row in table.to_pylist()]
    np.testing.assert_allclose(model.compute_margins(rows), expected)
    np.testing.assert_allclose([model.compute_margins(row).item() for row in rows[:3]], expected[:3])
    np.testing.assert_allclose(model.compute_margins(mappings := table.to_pylist()), expected)
    np.testing.assert_allclose([model.compute_margins([row]).item() for row in mappings[:3]], expected[:3])


@pytest.mark.parametrize("names", [["0", "1"], [0, 1]])
def test_mappings_whose_keys_are_numbers_are_scored_by_their_values(names):
    model = build_model(feature_names=["1", "0"], coefficients=[1.0, -2.0], intercept=0.0)
    rows = [MappingProxyType(dict(zip(names, cells, strict=True))) for cells in CELLS]
    np.testing.assert_allclose(model.predict_proba(rows), EXPECTED)
    np.testing.assert_allclose(model.predict_proba([UserDict(row) for row in rows]), EXPECTED)


@pytest.mark.parametrize("row", [{"x": 1.0}, {"x": 1.0, "z": 2.0}, {"x": 1.0, "y": 2.0, "z": 3.0}, {}, [1.0, 2.0]])
def test_mappings_with_different_keys_are_refused(row):
    with pytest.raises(InputError, match="first row's columns"):
        MODEL.predict_proba([create_dictionaries()[0], row])


def test_duplicate_key_of_a_mapping_is_refused_only_if_the_model_reads_it():
    rows = select_mappings("SELECT 1 AS id, 5.0 AS x, 1.0 AS y, 2 AS id")
    np.testing.assert_allclose(MODEL.predict_proba(rows), EXPECTED[:1])
    with pytest.raises(InputError, match="occurs 2 times"):
        MODEL.predict_proba(select_mappings("SELECT 5.0 AS x, 1.0 AS y, -3.0 AS x"))
