"""A row that is a sequence with names is scored by those names."""

import sqlite3
from collections import namedtuple
from contextlib import closing

import numpy as np
import pytest

from detnewton import InputError
from testing.models import build_model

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


@pytest.mark.parametrize("create_rows", [create_named_tuples, create_database_rows])
def test_rows_are_matched_by_name(create_rows):
    rows = create_rows()
    np.testing.assert_allclose(MODEL.predict_proba(rows), EXPECTED)
    np.testing.assert_allclose(MODEL.predict_proba(rows[1]), EXPECTED[1:])


def test_plain_tuples_are_matched_by_index():
    np.testing.assert_allclose(MODEL.predict_proba([(x, y) for y, x in CELLS]), EXPECTED)


def test_rows_with_different_names_are_refused():
    with pytest.raises(InputError, match="first row's columns"):
        MODEL.predict_proba([create_named_tuples()[0], namedtuple("Row", ["x", "y"])(1.0, 2.0)])
