"""List columns and Spark ML vector columns give the features `NAME[i]`, in training and in scoring."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.readers import cells, tables
from detnewton.readers.columns import select_features
from detnewton.readers.tables import open_table
from testing.models import build_encoded_model, build_model

SPARK_TYPE = pa.struct(
    [("type", pa.int8()), ("size", pa.int32()), ("indices", pa.list_(pa.int32())), ("values", pa.list_(pa.float64()))]
)
MATRIX = np.random.default_rng(0).integers(-9, 9, (50, 12)) * (np.random.default_rng(1).random((50, 12)) < 0.2) / 4
NAMES = [f"v[{index}]" for index in range(12)]
MODEL = build_model(feature_names=NAMES[::-2], coefficients=np.linspace(-1, 1, 6).tolist())
PROBABILITIES = MODEL.predict_proba(MATRIX[:, ::-2])


def encode_dense(row):
    return {"type": 1, "values": list(row)}


def encode_sparse(row):
    return {"type": 0, "size": len(row), "indices": np.flatnonzero(row).tolist(), "values": row[row != 0].tolist()}


COLUMNS = {
    "dense": pa.array(map(encode_dense, MATRIX), SPARK_TYPE),
    "sparse": pa.array(map(encode_sparse, MATRIX), SPARK_TYPE),
    "mixed": pa.array([(encode_dense if i % 3 else encode_sparse)(row) for i, row in enumerate(MATRIX)], SPARK_TYPE),
    "list": pa.array(MATRIX.tolist()),
    "large list": pa.array(MATRIX.tolist(), pa.large_list(pa.float32())),
    "fixed size list": pa.array(MATRIX.tolist(), pa.list_(pa.float32(), 12)),
}


def write_table(path, **columns):
    table = pa.table(columns | {"label": np.zeros(len(next(iter(columns.values()))))})
    if path.suffix == ".parquet":
        pq.write_table(table, path, row_group_size=17)
    else:
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table, max_chunksize=17)
    return path


def read_features(path, **settings):
    table = open_table(find_files(str(path))[0], DETECTED_DIALECT)
    names = select_features(table, DataSettings(**settings))
    spans = [np.column_stack(list(cells.read_values(span, names))) for span in table.read_spans(names)]
    return names, np.concatenate([np.empty((0, len(names))), *spans])


@pytest.mark.parametrize("name", ["rows.parquet", "rows.arrow"])
@pytest.mark.parametrize("kind", COLUMNS)
def test_vectors_are_expanded_between_the_other_columns(tmp_path, kind, name):
    names, features = read_features(write_table(tmp_path / name, a=MATRIX[:, 1], v=COLUMNS[kind], b=MATRIX[:, 2]))
    assert names == ["a", *NAMES, "b"]
    assert_array_equal(features, MATRIX[:, [1, *range(12), 2]])


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"features": ("v",)}, NAMES),
        ({"features": ("v[*]",), "exclude": ("v[1?]", "v[0]")}, NAMES[1:10]),
        ({"features": ("v[1]", "?1")}, ["v1", "v[1]"]),
        ({"exclude": ("?",)}, ["v1"]),
    ],
)
def test_elements_are_selected_by_column_index_or_pattern(tmp_path, settings, expected):
    path = write_table(tmp_path / "rows.parquet", v1=MATRIX[:, 0], v=COLUMNS["mixed"])
    assert read_features(path, **settings)[0] == expected


def test_file_without_rows_has_the_features_of_the_files_beside_it(tmp_path):
    write_table(tmp_path / "part-1.parquet", v=COLUMNS["mixed"])
    assert read_features(write_table(tmp_path / "part-0.parquet", v=COLUMNS["mixed"][:0]))[0] == NAMES


@pytest.mark.parametrize(
    ("vectors", "expected"),
    [
        (pa.array([[1, 2], [1, 2, 3], [1]]), "'v', row 2: the vector has 3 elements, but the first one has 2"),
        (pa.array([None, [1, 2]]), r"'v\[0\]', row 1: the cell is null"),
        (pa.array([encode_dense([1]), None], SPARK_TYPE), r"'v\[0\]', row 2: the cell is null"),
        (pa.array([[], [1]]), "must hold vectors of 1 to 4096 elements"),
        (pa.array([[0.5] * 4097]), "1 to 4096 elements"),
        (pa.array([{"type": 0, "size": 2, "indices": [2], "values": [1]}], SPARK_TYPE), "between 0 and 1"),
        (pa.array([{"type": 0, "size": 2, "indices": [1, 1], "values": [1, 2]}], SPARK_TYPE), "increase strictly"),
        (pa.array([{"type": 0, "size": 2, "indices": [1], "values": [1, 2]}], SPARK_TYPE), "does not match"),
    ],
)
def test_invalid_vector_is_an_error_only_if_it_is_selected(tmp_path, vectors, expected):
    path = write_table(tmp_path / "rows.parquet", v=vectors, x=np.ones(len(vectors)))
    assert read_features(path, exclude=("v",))[0] == ["x"]
    with pytest.raises(InputError, match=expected):
        read_features(path)


@pytest.mark.parametrize("kind", COLUMNS)
def test_files_tables_and_frames_get_equal_probabilities(tmp_path, kind):
    path = write_table(tmp_path / "rows.parquet", v=COLUMNS[kind])
    score_file(MODEL, str(path), tmp_path / "scores.parquet", ["v"])
    scores, table, frame = pq.read_table(tmp_path / "scores.parquet"), pq.read_table(path), pd.read_parquet(path)
    assert scores["v"].to_pylist() == COLUMNS[kind].to_pylist()
    assert_allclose(scores["probability"], PROBABILITIES, rtol=1e-14)
    for rows in slice(None), slice(20, 40), slice(0, 1), slice(0, 0):
        assert_allclose(MODEL.predict_proba(table[rows]), PROBABILITIES[rows], rtol=1e-14)
        assert_allclose(MODEL.predict_proba(frame[rows]), PROBABILITIES[rows], rtol=1e-14)
    for index, row in enumerate(table.to_pylist()):
        assert_allclose(MODEL.predict_proba(row), PROBABILITIES[index : index + 1], rtol=1e-14)


def test_scalar_boolean_column_is_no_vector():
    with pytest.raises(InputError, match="got type bool"):
        MODEL.predict_proba(pd.DataFrame({"v": MATRIX[0] > 0}))


@pytest.mark.parametrize("data_type", [np.float32, np.int64])
@pytest.mark.parametrize("convert", [lambda matrix: matrix, list, lambda matrix: matrix[0]])
def test_masked_element_is_missing(convert, data_type):
    matrix = np.ma.array(4 * MATRIX[:2], data_type, mask=False)
    assert_allclose(MODEL.predict_proba({"v": convert(matrix)})[0], MODEL.predict_proba({"v": 4 * MATRIX})[0])
    matrix[0, 11] = np.ma.masked
    with pytest.raises(InputError, match=r"v\[11\]"):
        MODEL.predict_proba({"v": convert(matrix)})


def test_float16_vector_beside_integers_keeps_its_fractions():
    vector = np.linspace(0, 0.9, 12, dtype=np.float16)
    scores = MODEL.predict_proba({"v": [vector, [0] * 12]})
    assert_allclose(scores[:1], MODEL.predict_proba({"v": vector.astype(float)}), rtol=1e-14)


def test_single_row_of_missing_elements_has_one_score():
    model = build_encoded_model(
        Encoding(
            columns=(InputColumn("v[0]", has_indicator=True), InputColumn("v[1]", has_indicator=True)),
            allows_missing=True,
        )
    )
    frame = pd.DataFrame({"v": [[np.nan, np.nan]]})
    assert model.predict_proba(frame.iloc[0]).tolist() == model.predict_proba(frame).tolist()
    assert len(model.predict_proba(pd.DataFrame({"v": [np.nan, np.nan]}))) == 2
    with pytest.raises(InputError, match="either one vector or 2 rows; pass a data frame"):
        model.predict_proba({"v": [np.nan, np.nan]})


def test_scalar_column_of_a_mapping_shows_its_row_count():
    columns = InputColumn("x"), InputColumn("v[1]", has_indicator=True)
    model = build_encoded_model(Encoding(columns=columns, allows_missing=True), vector_lengths={"v": 2})
    (score,) = model.predict_proba({"x": 1, "v": [None, None]})
    assert model.predict_proba({"x": [1, 1], "v": [None, None]}).tolist() == [score, score]


@pytest.mark.parametrize("vector", [[Decimal("1.25")] * 12, [True, False] * 6], ids=["decimals", "booleans"])
def test_single_row_is_scored_with_any_element_type(vector):
    expected = MODEL.predict_proba({"v": np.array([vector], float)})
    for row in {"v": vector}, pd.DataFrame({"v": [vector]}).iloc[0]:
        assert_allclose(MODEL.predict_proba(row), expected, rtol=1e-14, strict=True)


def test_score_of_a_decimal_vector_is_independent_of_other_rows():
    rows = [[Decimal("4.1")] * 12, [Decimal("0.125")] * 12]
    assert_allclose(MODEL.predict_proba({"v": rows[:1]}), MODEL.predict_proba({"v": rows})[:1], rtol=1e-12)


def test_mapping_may_hold_a_matrix():
    assert_allclose(MODEL.predict_proba({"v": MATRIX}), PROBABILITIES, rtol=1e-14)


@pytest.mark.parametrize(
    ("vectors", "expected"),
    [
        ([[0] * 12, [0] * 11], "at row index 1: the vector has 11 elements"),
        ([[0] * 11], r"needs 'v\[11\]', but the vectors in 'v' are shorter"),
        ([[0] * 12, None], "NaN or null at row index 1"),
        ([[0] * 11 + [None]], r"'v\[11\]' is NaN or null at row index 0"),
        (["text"], "must hold numeric vectors"),
    ],
)
def test_invalid_vectors_are_not_scored(vectors, expected):
    with pytest.raises(InputError, match=expected):
        MODEL.predict_proba({"v": vectors})


@pytest.mark.parametrize("length", [3, 5])
def test_vectors_of_another_length_than_in_training_are_not_scored(tmp_path, length):
    model = build_model(feature_names=["V[1]"], coefficients=[1.0], vector_lengths={"v": 4})
    assert score_file(model, str(write_table(tmp_path / "a.parquet", V=MATRIX[:, :4].tolist())), None) == len(MATRIX)
    expected = f"'V' has vectors of {length} elements, but the model was trained on 4"
    with pytest.raises(InputError, match=expected):
        score_file(model, str(write_table(tmp_path / "b.parquet", V=MATRIX[:, :length].tolist())), None)
    for vectors in MATRIX[:, :length], MATRIX[0, :length].tolist(), pa.array(MATRIX[:, :length].tolist()):
        with pytest.raises(InputError, match=expected):
            model.predict_proba({"V": vectors})


def test_null_vectors_are_missing_cells_also_without_another_vector(tmp_path):
    encoding = Encoding(columns=(InputColumn("v[1]", has_indicator=True),), allows_missing=True)
    model = build_encoded_model(encoding, vector_lengths={"v": 2})
    expected = model.predict_proba({"v": [[1, 2], None]})[1]
    path = write_table(tmp_path / "rows.parquet", v=pa.nulls(2, pa.list_(pa.float64())))
    score_file(model, str(path), tmp_path / "scores.parquet")
    assert_allclose(pq.read_table(tmp_path / "scores.parquet")["probability"], [expected] * 2)
    for rows in pq.read_table(path), pd.read_parquet(path), {"v": None}:
        assert_allclose(model.predict_proba(rows)[0], expected)


@pytest.mark.parametrize("settings", [DataSettings(exclude=("tags",)), DataSettings(features=("x*",))])
def test_unused_column_of_null_vectors_opens_no_other_file(tmp_path, monkeypatch, settings):
    path = write_table(tmp_path / "rows.parquet", x=[1.0], tags=pa.nulls(1, pa.list_(pa.int32())))
    monkeypatch.setattr(tables, "list_directory_files", lambda *_: pytest.fail("the directory was listed"))
    assert select_features(open_table(find_files(str(path))[0], settings), settings) == ["x"]


def test_vectors_whose_names_differ_in_case_have_their_own_lengths(tmp_path):
    write_table(path := tmp_path / "rows.parquet", V=[[1.0, 2.0]], v=[[1.0, 2.0, 3.0]])
    (span,) = open_table(*find_files(str(path)), DETECTED_DIALECT).read_spans(["V[0]", "v[0]"])
    lengths = {item.column: int(item.value) for item in span.get_context().conventions}
    assert lengths == {"V": 2, "v": 3}
    model = build_model(feature_names=["V[0]", "v[0]"], coefficients=[1.0, 1.0], vector_lengths=lengths)
    assert score_file(model, str(path), None) == 1


def test_masked_text_element_is_missing():
    model = build_encoded_model(Encoding(columns=(InputColumn("v[1]", has_indicator=True),), allows_missing=True))
    matrix = np.ma.masked_equal(np.array([["1", "NA"], ["1", "2.5"]]), "NA")
    assert_array_equal(model.predict_proba({"v": matrix}), model.predict_proba({"v[1]": [np.nan, 2.5]}))


def test_masked_boolean_rows_are_scored():
    model = build_encoded_model(Encoding(columns=(InputColumn("v[1]", has_indicator=True),), allows_missing=True))
    matrix = np.ma.array([[True, False], [True, True]], mask=[[False, True], [False, False]])
    scores = model.predict_proba({"v": list(matrix)})
    assert_array_equal(scores, model.predict_proba({"v": matrix}))


@pytest.mark.parametrize("null", [pd.NA, np.float32("nan"), np.ma.masked, pa.scalar(None), None], ids=repr)
@pytest.mark.parametrize("form", ["list", "dense", "sparse"])
def test_one_row_may_have_a_null_vector_or_arrow_scalars(form, null):
    columns = (InputColumn("x"), *(InputColumn(name, has_indicator=True) for name in NAMES))
    model = build_encoded_model(Encoding(columns=columns, allows_missing=True))
    column = pa.array(MATRIX.tolist()) if form == "list" else COLUMNS[form]
    table = pa.table({"x": [1.0, 2.0], "v": pa.concat_arrays([pa.nulls(1, column.type), column[:1]])})
    expected, frame = model.compute_margins(table), table.to_pandas(types_mapper=pd.ArrowDtype)
    assert_allclose(model.compute_margins({"x": 1.0, "v": null}), expected[:1])
    assert_allclose(model.compute_margins({"x": [1.0, 2.0], "v": list(table["v"])}), expected)
    for index in range(2):
        for row in frame.iloc[index], {name: table[name][index] for name in table.column_names}:
            assert_allclose(model.compute_margins(row), expected[index])
