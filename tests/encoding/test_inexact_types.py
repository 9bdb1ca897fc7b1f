"""A category that is spelled with other digits than its cell's usual text matches that text, and no other number."""

import math
from decimal import Decimal

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.data.profiling import profile_split
from detnewton.data.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.encoder import CategoryEncoder
from detnewton.objective.encoding import InputColumn
from detnewton.objective.inexact_types import InexactType, find_alias
from detnewton.objective.profile import ProfileSum, SplitProfile, merge_profiles
from tests.encoding.test_float32_categories import predict_file
from tests.support.exports import load_onnx, load_skops
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.models import build_encoded_model

FLOAT16 = np.array([0.1, -19.99, 0.5, 7, 4112, 6e-8, 65504], np.float16)


def train_model(directory, name, *columns):
    """Write each column to a file as `x`. `name` is the categorical column, `x` or an element of it."""
    profiles = []
    for index, column in enumerate(columns):
        values, path = pa.concat_arrays([pa.array(column)] * 5), directory / f"{index}.parquet"
        pq.write_table(pa.table({"x": values, "label": np.arange(len(values)) % 2}), path)
        (file,) = find_files(str(path))
        split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
        profile = profile_split(file, split, DataSettings(categorical=(name,)), [name])
        profiles.append(decode_value(encode_value(profile), SplitProfile))
    merged, total = ProfileSum(), ProfileSum()
    merged.add_profile(merge_profiles(profiles))
    for profile in reversed(profiles):
        (part := ProfileSum()).add_profile(profile)
        total.add_sum(part)
    encoding = total.build_encoding([name], allows_missing=False)
    assert encoding == merged.build_encoding([name], allows_missing=False)
    return build_encoded_model(encoding)


def check_scores(model, directory, cases):
    """`cases` has pairs of a column and its expected scores, for `Model` and both exports."""
    (term,) = model.scorer.category_terms
    for predict_frame in model.predict_proba, load_onnx(model, directory), load_skops(model, directory):
        for column, expected in cases:
            np.testing.assert_allclose(predict_frame(pd.DataFrame({term.name: column})), expected, rtol=1e-12)


@pytest.mark.parametrize(
    "values", [FLOAT16, FLOAT16[3:5], np.float16([0.1, np.inf])], ids=["mixed", "integers", "infinity"]
)
def test_float16_category_matches_its_shortest_text(tmp_path, values):
    model = train_model(tmp_path, "x", values, pa.nulls(1, pa.float64()))
    expected = predict_file(model, tmp_path / "0.parquet")[: len(values)]
    (unseen,) = model.predict_proba({"x": ["unseen"]})
    assert len({*expected, unseen}) == len(values) + 1
    pd.DataFrame({"x": values}).to_csv(tmp_path / "rows.csv", index=False)
    texts = [np.format_float_scientific(value, trim="-") if value > 2048 else str(value) for value in values]
    is_small = np.abs(values) <= 2048
    np.testing.assert_array_equal(predict_file(model, tmp_path / "rows.csv")[is_small], expected[is_small])
    numbers = np.array(texts, float)[is_small]
    cases = [(column, expected) for column in (values, texts, [f"  {text}\t" for text in texts])]
    cases += [(pd.Series(list(values[is_small]), dtype=object), expected[is_small])]
    cases += [(column, expected[is_small]) for column in (numbers, numbers.astype(np.float32))]
    cases += [(column, unseen) for column in ([4110, 65500], [4110.0, 0.09998, -19.99], ["4110", "0.10001"])]
    cases += [([Decimal("4110"), Decimal("-19.99")], unseen)]
    check_scores(model, tmp_path, cases)


def test_exports_match_the_exact_scientific_text_of_a_float16(tmp_path):
    values = np.float16([1000, 1001, -1080, 1920, 20000])
    model = train_model(tmp_path, "x", values)
    expected = predict_file(model, tmp_path / "0.parquet")[: len(values)]
    (unseen,) = model.predict_proba({"x": ["unseen"]})
    texts = ["1e+03", "1.001e+03", "-1.08e+03", "1.92e+03", "2e+04"]
    cases = [(column, expected) for column in (texts, pd.Series(list(values), dtype=object))]
    check_scores(model, tmp_path, [*cases, (["1.08e+03", "1.44e+03"], unseen)])


def test_exports_do_not_score_a_float16_as_the_integer_of_its_text(tmp_path):
    model = train_model(tmp_path, "x", [4110])
    frame = pd.DataFrame({"x": pd.Series([np.float16(4112)], dtype=object)})
    for predict_frame in load_onnx(model, tmp_path), load_skops(model, tmp_path):
        assert not np.isclose(predict_frame(frame), model.predict_proba({"x": [4110]})).any()


def test_float16_element_matches_its_shortest_text(tmp_path):
    model = train_model(tmp_path, "x[0]", pa.FixedSizeListArray.from_arrays(pa.array(FLOAT16[:2]), 1))
    check_scores(model, tmp_path, [(["0.1", "-19.98"], predict_file(model, tmp_path / "0.parquet")[:2])])


@pytest.mark.parametrize("columns", [[FLOAT16.astype(np.float32)], [FLOAT16.astype(float)], [FLOAT16, [-19.99]]])
def test_column_with_a_wider_type_has_no_float16_alias(tmp_path, columns):
    encoder = train_model(tmp_path, "x", *columns).scorer.category_terms[0].encoder
    assert set(encoder.encode_cells([0.1, "-19.98", "4.11e+03"])) == {encoder.other_offset}


def build_decimal_vectors(texts, value_type):
    return pa.array([[Decimal(text)] for text in texts], pa.list_(value_type))


@pytest.mark.parametrize("value_type", [pa.decimal128(10, 2), pa.decimal128(15, 11), pa.decimal256(50, 18)], ids=str)
def test_decimal_element_matches_its_decimal_in_every_scorer(tmp_path, value_type):
    texts = ["19.99", "4.95", "0.35", "-0.57", "0.10", "1", "7"]
    vectors, numbers = build_decimal_vectors(texts, value_type), np.array(texts, float)
    model = train_model(tmp_path, "x[0]", vectors)
    expected = predict_file(model, tmp_path / "0.parquet")[: len(texts)]
    (unseen,) = model.predict_proba({"x[0]": ["unseen"]})
    assert len({*expected, unseen}) == len(texts) + 1
    for column in vectors, pa.array(numbers[:, None].tolist()):
        pq.write_table(table := pa.table({"x": column}), tmp_path / "rows.parquet")
        np.testing.assert_allclose(predict_file(model, tmp_path / "rows.parquet"), expected, rtol=1e-12)
        np.testing.assert_allclose(model.predict_proba(table), expected, rtol=1e-12)
    cases = [(column, expected) for column in (texts, numbers, vectors.flatten().to_pylist())]
    check_scores(model, tmp_path, [*cases, (numbers * (1 + 1e-14), unseen), (["19.98", "2"], unseen)])


def test_decimal_element_has_an_alias_if_its_float32_has_15_digits(tmp_path):
    texts = ["0.70", "0.95", "69.10", "4096.19", "-4099.23"]
    model = train_model(tmp_path, "x[0]", build_decimal_vectors(texts, pa.decimal128(10, 2)))
    expected = predict_file(model, tmp_path / "0.parquet")[: len(texts)]
    (unseen,) = model.predict_proba({"x[0]": ["unseen"]})
    assert len({*expected, unseen}) == len(texts) + 1
    cases = [(column, expected) for column in (texts, np.array(texts, float), list(map(Decimal, texts)))]
    check_scores(model, tmp_path, [*cases, (["0.71", "4096.1899", "4096.2"], unseen)])


@pytest.mark.parametrize("columns", [[], [build_decimal_vectors(["19.99"], pa.decimal128(10, 2))]], ids=len)
def test_float_element_does_not_match_an_adjacent_decimal(tmp_path, columns):
    encoder = train_model(tmp_path, "x[0]", [[0.1 + 0.2]], *columns).scorer.category_terms[0].encoder
    assert encoder.encode_cells([0.1 + 0.2, 0.3]).tolist() == [0, encoder.other_offset]


@pytest.mark.parametrize("decimal", [1048576.125, 1048576.1, 1234567890123456.0])
def test_decimal_has_no_alias_that_matches_another_decimal(decimal):
    for value in decimal, math.nextafter(decimal, math.inf):
        assert find_alias(value, InexactType.DECIMAL_ELEMENT) is None


def test_decimal_alias_is_not_linked_to_the_digits_of_a_float16():
    column = InputColumn("x[0]", ("0.099975586", "0.10000000000000002"), aliases=("0.1",))
    assert CategoryEncoder(column, matches_values=True).find_offset(0.1) == 1


def test_alias_of_a_stored_model_keeps_its_category():
    column = InputColumn("x", ("0.099975586", "0.10", "4110", "4112"), aliases=("0.1", "4.11e+03"))
    assert CategoryEncoder(column, matches_values=True).encode_cells(column.aliases).tolist() == [1, 2]


@expect_known_issue("stored models need Arrow's inexact cast, and its result depends on the decimal type")
@pytest.mark.parametrize(
    "column", [[[19.99]], build_decimal_vectors(["19.99"], pa.decimal128(38, 18))], ids=["float64", "other scale"]
)
def test_decimal_element_matches_the_category_of_another_type(tmp_path, column):
    model = train_model(tmp_path, "x[0]", column)
    scores = model.predict_proba(pa.table({"x": build_decimal_vectors(["19.99"], pa.decimal128(10, 2))}))
    check_expectation(np.allclose(scores, model.predict_proba({"x[0]": [19.99]}), rtol=1e-12), scores)


@expect_known_issue("a column of several types has no float16 aliases")
def test_float16_beside_another_type_matches_its_shortest_text(tmp_path):
    encoder = train_model(tmp_path, "x", FLOAT16, [3.5]).scorer.category_terms[0].encoder
    check_expectation(encoder.find_offset("0.1") == encoder.find_offset(FLOAT16[0]), encoder.find_offset("0.1"))


@expect_known_issue("131124.11 has no alias, because that would also match its float32, 131124.109375")
def test_large_decimal_element_matches_its_text(tmp_path):
    vectors = build_decimal_vectors(["131124.11"], pa.decimal128(10, 2))
    model = train_model(tmp_path, "x[0]", vectors)
    scores = model.predict_proba({"x[0]": ["131124.11"]})
    check_expectation(np.allclose(scores, model.predict_proba(pa.table({"x": vectors})), rtol=1e-12), scores)


@expect_known_issue("a single decimal vector is refused, because the inexact cast could score it as unseen")
def test_single_row_with_a_decimal_vector_is_scored(tmp_path):
    model = train_model(tmp_path, "x[0]", build_decimal_vectors(["1.5", "2.25"], pa.decimal128(10, 2)))
    frame = pd.read_parquet(tmp_path / "0.parquet")
    try:
        scores = model.predict_proba(frame.iloc[0])
    except InputError as error:
        check_expectation(False, error)
    np.testing.assert_array_equal(scores, model.predict_proba(frame[:1]))


@expect_known_issue("Arrow infers the scale of Python decimals from all rows, and its cast depends on the scale")
def test_score_of_a_decimal_vector_is_independent_of_other_rows(tmp_path):
    model = train_model(tmp_path, "x[0]", build_decimal_vectors(["4.1", "0.125"], pa.decimal128(10, 3)))
    rows = [[Decimal("4.1")], [Decimal("0.125")]]
    scores = model.predict_proba({"x": rows[:1]})
    check_expectation(np.allclose(scores, model.predict_proba({"x": rows})[:1], rtol=1e-12), scores)


@expect_known_issue("earlier readers of format_version 3 ignore the aliases of find_alias")
def test_model_of_format_version_3_does_not_depend_on_inexact_aliases(tmp_path):
    model, rows = train_model(tmp_path, "x", FLOAT16), {"x": ["0.1"]}
    columns = tuple(msgspec.structs.replace(column, aliases=()) for column in model.encoding.columns)
    stripped_model = build_encoded_model(msgspec.structs.replace(model.encoding, columns=columns))
    is_equal = np.array_equal(model.predict_proba(rows), stripped_model.predict_proba(rows))
    check_expectation(is_equal or model.format_version > 3, model.format_version)


@expect_known_issue("the alias 0.8 also matches its float32, which is another decimal of the column")
def test_decimal_alias_does_not_take_another_category(tmp_path):
    vectors = build_decimal_vectors(["0.8", "0.800000011920929"], pa.decimal128(38, 20))
    model = train_model(tmp_path, "x[0]", vectors)
    scores = model.predict_proba({"x": [[0.8], [0.800000011920929]]})
    check_expectation(scores[0] != scores[1], scores)
