"""A column's type follows from its training cells, and decides which cells are one category."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.objective.profile import merge_profiles
from testing.models import build_encoded_model
from tests.model.feature_names import get_feature_names
from tests.model.profiling import build_encoding, profile_file

LONG_DECIMALS = "0.12345678901234567891", "0.12345678901234567892"
INEXACT_FLOATS = [
    np.float64([7, 1048576.125]),
    np.float64([7, 2**53]),
    np.float64([7, np.inf]),
    np.float32([7, 123456792]),
    np.float32([7, -(2**24)]),
    np.float16([7, 0.1]),
    np.float16([7, 4112]),
]


def write_cells(path, cells):
    table = pa.table({"c": cells, "label": [0] * len(cells)})
    if path.suffix == ".csv":
        table.to_pandas().to_csv(path, index=False)
    else:
        pq.write_table(table, path)
    return path


def build_model(directory, *columns, suffixes=("parquet",), name="c"):
    """Return a model with the encoding of one file for each column, in which each cell has 5 rows."""
    profiles = []
    for index, cells in enumerate(columns):
        path = write_cells(directory / f"{index}.{suffixes[index % len(suffixes)]}", pa.chunked_array([cells] * 5))
        profiles.append(profile_file(path, [name], categorical=(name,)))
    encoding = build_encoding(profiles, [name])
    assert encoding == build_encoding([merge_profiles(profiles[::-1])], [name])
    return build_encoded_model(encoding)


@pytest.mark.parametrize("suffixes", [["csv"], ["parquet"], ["csv", "parquet"], ["parquet", "csv"]], ids="+".join)
@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ([["07", "+7", "7.00", "70e-1"], [7, 10, None]], ("integer", ("10", "7"), True)),
        ([["NA", "1e+05"], np.float32([100_000])], ("integer", ("100000",), True)),
        ([[Decimal("0E-18"), Decimal(2)], [2]], ("integer", ("0", "2"), False)),
        ([[10**17 + 1], [10**17 + 2]], ("integer", (str(10**17 + 1), str(10**17 + 2)), False)),
        ([[True, False, True, False], ["t", "f"]], ("boolean", ("false", "true"), False)),
        ([["Yes", "No"], ["Yes", "YES"]], ("boolean", ("No", "Yes"), False)),
        ([[0, 1], [1.0, None]], ("boolean", ("0", "1"), True)),
        ([["F", "N"], ["0"]], ("text", ("0", "F", "N"), False)),
        ([["1.1"], ["1.10"]], ("text", ("1.1", "1.10"), False)),
        ([["007", "7", "12e45"]], ("text", ("007", "12e45", "7"), False)),
        ([[7, None], ["7", "news"]], ("text", ("7", "news"), True)),
        ([["NA", "EU", "\\N"]], ("text", ("EU", "NA"), True)),
        ([["Zürich"], ["Zürich", "\tZu\u0308rich "]], ("text", ("Zürich",), False)),
        ([list(map(Decimal, LONG_DECIMALS))], ("text", LONG_DECIMALS, False)),
    ],
)
def test_encoding_does_not_depend_on_the_file_formats(tmp_path, columns, suffixes, expected):
    model = build_model(tmp_path, *columns, suffixes=suffixes)
    (column,) = model.encoding.columns
    assert (column.category_type, column.categories, column.has_indicator) == expected
    assert model.format_version == 4
    assert not any("c=other" in get_feature_names(model, cells) for cells in columns)
    assert score_file(model, str(tmp_path), None) == 5 * sum(map(len, columns))


def test_rare_text_does_not_change_the_type(tmp_path):
    path = write_cells(tmp_path / "rows.csv", ["07"] * 5 + ["7", "unknown"])
    (column,) = build_encoding([profile_file(path, ["c"], categorical=("c",))], ["c"]).columns
    assert (column.category_type, column.categories) == ("integer", ("7",))


@pytest.mark.parametrize(
    ("trained", "cells", "expected"),
    [
        ([7], [7, 7.0, np.float16(7), Decimal("7.000"), "007", " +7.0", "7,0", "7.000e+00", b"7"], 'c="7"'),
        ([7], [-7, "7.5", Decimal("7.5"), "news", "7e0", "7,000", None], "c=other"),
        (["Yes", "No"], [True, np.True_, 1, 1.0, "TRUE", "y", "1.0"], 'c="Yes"'),
        (["7", "news"], [7, 7.0, "7.0", " 7"], 'c="7"'),
        (["7", "a b"], ["07", "a  b", "A B", 8, False], "c=other"),
        (["NA", "EU"], ["NA", None], 'c="NA"'),
    ],
)
def test_cells_with_one_identity_set_one_feature(tmp_path, trained, cells, expected):
    model = build_model(tmp_path, trained)
    assert get_feature_names(model, cells) == [expected] * len(cells)
    assert [get_feature_names(model, cell) for cell in cells] == [[expected]] * len(cells)


@pytest.mark.parametrize("values", INEXACT_FLOATS, ids=lambda values: f"{values.dtype}-{values[1]}")
def test_inexact_float_is_refused_in_training_and_in_scoring(tmp_path, values):
    expected = "column 'c'.*floating-point value.*cast the column to integers or to text"
    with pytest.raises(InputError, match=expected):
        build_model(tmp_path, values)
    model, long_values = build_model(tmp_path, [7]), np.tile(values, 1000)
    with pytest.raises(InputError, match=f"row 2: {expected}"):
        score_file(model, str(write_cells(tmp_path / "rows.parquet", values)), None)
    columns = [values, values[1], list(values), pa.array(values), pa.chunked_array([long_values]), pd.Series(values)]
    if values.dtype != np.float16:  # pandas has few operations for it.
        types = None, "category", str(values.dtype).title(), f"{values.dtype}[pyarrow]"
        columns += [pd.Series(cells, dtype=data_type) for cells in (values, long_values) for data_type in types]
    for column in columns:
        with pytest.raises(InputError, match=expected):
            model.predict_proba({"c": column})


@pytest.mark.parametrize("text", ["1.2345679e+08", "1.2021e+17", "1.202100000000000000e+17"])
def test_text_of_a_rounded_identifier_is_refused(tmp_path, text):
    model = build_model(tmp_path, [text], suffixes=["csv"])
    with pytest.raises(InputError, match=r"row 1: column 'c'.*may be a rounded integer: cast"):
        score_file(model, str(tmp_path), None)


@pytest.mark.parametrize(
    ("trained", "cell"),
    [
        (["007", "7", "news"], 7),
        (["007", "news"], 7.0),
        (["2.50"], Decimal("2.5")),
        (["12e3", "ab12"], 12000),
        (["Yes", "No", "Unknown"], True),
        ([1, 2], True),
    ],
)
def test_number_that_may_stand_for_another_category_is_refused(tmp_path, trained, cell):
    with pytest.raises(InputError, match=r"column 'c'.*may stand for its .* cast the column"):
        build_model(tmp_path, trained).predict_proba({"c": [cell]})


def test_dictionary_value_without_a_row_is_not_refused(tmp_path):
    column = pa.DictionaryArray.from_arrays([1] * 2000, [0.5, 7.0, 1.5])
    assert set(get_feature_names(build_model(tmp_path, [7]), column)) == {'c="7"'}


def test_element_of_a_decimal_vector_is_no_category(tmp_path):
    vectors, expected = [[Decimal("7.00")]], "column 'c'.*hold decimals: cast them to integers"
    with pytest.raises(InputError, match=expected):
        build_model(tmp_path, vectors, name="c[0]")
    model = build_model(tmp_path, [[7]], name="c[0]")
    assert get_feature_names(model, [[7], np.float16([7])]) == ['c[0]="7"'] * 2
    with pytest.raises(InputError, match=expected):
        model.predict_proba({"c": vectors})
    with pytest.raises(InputError, match=expected):
        score_file(model, str(write_cells(tmp_path / "rows.parquet", vectors)), None)


def test_model_is_a_warm_start_after_its_column_changes_type(tmp_path):
    changed = build_model(tmp_path, [7]).change_encoding(build_model(tmp_path, ["07", "1e+20", "news"]).encoding)
    seven, other = build_model(tmp_path, [7]).coefficients
    assert changed.coefficients == [seven, other, other, other]
