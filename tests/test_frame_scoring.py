"""`Model` reads a pandas frame's internal arrays. Its results and errors are those of the frame's Series."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec.structs import replace

from detnewton.errors import InputError
from testing.frames import LAYOUTS, build_layout


def compute_outcome(model, rows):
    try:
        return model.compute_margins(rows).tolist()
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_margins_do_not_depend_on_the_batch_or_the_container(layout):
    model, frame = build_layout(layout, 1200, 45)
    expected = model.compute_margins(dict(frame.items()))
    for selection in slice(None), slice(0), slice(7, 8), slice(2), slice(5, 205), slice(300, 0, -3):
        for rows in frame[selection], pa.Table.from_pandas(frame[selection]):
            np.testing.assert_array_equal(model.compute_margins(rows), expected[selection])


@pytest.mark.parametrize(
    "column",
    [
        *(pd.Series([1, None, 0], dtype=name) for name in ("Int64", "boolean", "int8[pyarrow]", "bool[pyarrow]")),
        *(pd.Series([1, np.nan, 2.0**25], dtype=name) for name in ("float32", "Float32", "float[pyarrow]", "category")),
        *(
            pd.Series(["1", None, "a"], dtype=name)
            for name in (object, "string[python]", "string[pyarrow]", "category")
        ),
        pd.Series([1, np.inf, 0]),
        pd.Series([1, 0, 0], dtype="Sparse[int]"),
        pd.Series([True, 1, 1.5], dtype=object),
        pd.Series([2**60 + 1, None, 3], dtype="Int64").astype("category"),
        pd.Series(pd.to_datetime([1, 2, 3])),
    ],
    ids=lambda column: str(column.dtype),
)
@pytest.mark.parametrize("row_count", [3, 1200])
def test_column_type_gives_the_outcome_of_its_series(column, row_count):
    for layout, name in ("one block", "x1"), ("text", "x1"), ("text", "x0"):
        model, frame = build_layout(layout, row_count, 3)
        frame[name] = column.repeat(row_count // 3).reset_index(drop=True)
        assert compute_outcome(model, frame) == compute_outcome(model, dict(frame.items()))


def test_infinite_cell_with_a_zero_coefficient_is_refused():
    model, frame = build_layout("missing cells", 3, 2)
    frame.loc[1, "x1"] = np.inf
    assert compute_outcome(replace(model, coefficients=[0.0] * 4), frame) == "column 'x1' is infinite at row index 1"
