"""Open bugs of scoring and of the identity of categories."""

from contextlib import suppress
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from testing.exports import load_onnx, load_skops
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_encoded_model
from testing.tables import train_model
from tests.ids import write_stored_models


def build_integer_model(*categories):
    column = InputColumn("x", categories, category_type=CategoryType.INTEGER)
    return build_encoded_model(Encoding(columns=(column,), matches_values=True))


@expect_known_issue("a stored model keeps the keys of its release")
def test_id_model_of_release_0_5_scores_a_uuid_as_text_or_refuses_it():
    model = Model.load(write_stored_models.OUTPUT_DIRECTORY / "binary_ids.json")
    row = {name: column[0].as_py() for name, column in write_stored_models.COLUMNS.items()}
    value = write_stored_models.UUIDS[2]
    expected = model.compute_margins(row | {"uuid": value.bytes})
    with suppress(InputError):
        margins = model.compute_margins(row | {"uuid": str(value)})
        check_expectation(margins == expected, (margins, expected))


@expect_known_issue("training has added the rows of both ids to one coefficient")
def test_id_model_of_release_0_5_distinguishes_binary_ids_or_refuses_them():
    model = Model.load(write_stored_models.OUTPUT_DIRECTORY / "binary_ids.json")
    with suppress(InputError):
        coefficients = [model.find_id_coefficient("packed", value.to_bytes(8, "big")) for value in (1, 256)]
        check_expectation(coefficients[0] != coefficients[1], coefficients)


@expect_known_issue("a stored model keeps the keys of its release")
def test_id_model_of_release_0_5_scores_a_crossed_boolean_as_an_integer_or_refuses_it():
    model = Model.load(write_stored_models.OUTPUT_DIRECTORY / "crosses.json")
    row = {name: column[0].as_py() for name, column in write_stored_models.COLUMNS.items()}
    expected = model.compute_margins(row | {"flag": True})
    with suppress(InputError):
        margins = model.compute_margins(row | {"flag": 1})
        check_expectation(margins == expected, (margins, expected))


@expect_known_issue("a stored model keeps the keys of its release")
def test_id_model_of_release_0_5_scores_a_list_in_csv_text_or_refuses_it(tmp_path):
    model = Model.load(write_stored_models.OUTPUT_DIRECTORY / "crosses.json")
    rows = write_stored_models.build_training_table().select(["text", "flag", "count", "ad", "tags", "label"])
    pq.write_table(rows, tmp_path / "rows.parquet")
    rows.to_pandas().to_csv(tmp_path / "rows.csv", index=False)
    expected_loss = evaluate_files(model, str(tmp_path / "rows.parquet"), DataSettings()).log_loss
    with suppress(InputError):
        loss = evaluate_files(model, str(tmp_path / "rows.csv"), DataSettings()).log_loss
        check_expectation(loss == pytest.approx(expected_loss), (loss, expected_loss))


@expect_known_issue("the file equals one with the single id 123456792")
def test_ids_that_their_writer_rounded_stay_distinct_or_are_refused(tmp_path):
    ads = np.float32([123456789, 123456792] * 30)
    lines = (f"{ad:.0f},{index % 7},{index % 2}\n" for index, ad in enumerate(ads))
    (tmp_path / "rows.csv").write_text("ad,x,label\n" + "".join(lines))
    with suppress(InputError):
        id_count = len(train_model(tmp_path, ids=("ad",)).get_id_arrays()["ad"][0])
        check_expectation(id_count == 2, id_count)


@expect_known_issue("a model of release 0.4.0 does not state the type of its categories")
def test_untyped_model_matches_a_widened_float16_or_refuses_it():
    model = build_encoded_model(Encoding(columns=(InputColumn("x", ("0.1", "0.7")),), matches_values=True))
    expected = model.compute_margins({"x": ["0.1", "0.7"]})
    with suppress(InputError):
        margins = model.compute_margins({"x": np.float16([0.1, 0.7]).astype(np.float64)})
        check_expectation((margins == expected).all(), (margins, expected))


@expect_known_issue("the graph sees only the cell's text")
def test_onnx_graph_gives_no_score_to_a_rounded_float32_id(tmp_path):
    model, frame = build_integer_model("16777216", "16777217"), pd.DataFrame({"x": np.float32([16777217])})
    with pytest.raises(InputError):
        model.predict_proba(frame)
    scores = load_onnx(model, tmp_path, applies_float_limits=False)(frame)
    check_expectation(np.isnan(scores).all(), scores)


@expect_known_issue("the pipeline has a finite table of spellings")
def test_skops_scores_an_integer_with_an_exponent_as_the_model_does(tmp_path):
    model, frame = build_integer_model("1", "7"), pd.DataFrame({"x": ["7", "70e-1"]})
    scores = load_skops(model, tmp_path)(frame)
    assert scores[0] == pytest.approx(model.predict_proba(frame)[0])
    check_expectation(np.allclose(scores, model.predict_proba(frame)), scores)


@expect_known_issue("ids have no profile, which would show that the column has both spellings")
def test_ids_that_differ_in_zero_decimals_stay_distinct(tmp_path):
    pq.write_table(pa.table({"ad": ["1", "1.000"] * 30, "x": range(60), "label": [0, 1] * 30}), tmp_path / "a.parquet")
    margins = train_model(tmp_path, ids=("ad",)).compute_margins({"ad": ["1", "1.000"], "x": [0, 0]})
    check_expectation(margins[0] < margins[1], margins)


def test_boolean_ids_of_one_small_file_equal_the_integers_of_the_others(tmp_path):
    for index in range(40):
        ads = [False, True] * 5 if index == 17 else [0, 1] * 20
        rows = pa.table({"ad": ads, "x": np.arange(len(ads)) % 5, "label": np.arange(len(ads)) % 3 == 0})
        pq.write_table(rows, tmp_path / f"{index:02}.parquet")
    model = train_model(tmp_path, ids=("ad",))
    assert model.row_count == 1570
    assert len(model.get_id_arrays()["ad"][0]) == 2


@expect_known_issue("text is matched by its digits")
def test_decimal_id_of_another_scale_scores_as_text_as_in_training(tmp_path):
    columns = {"x": np.arange(200) % 7, "bid": [Decimal("0.5"), Decimal("1.5")] * 100, "label": [0, 1] * 100}
    pq.write_table(pa.table(columns), tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", ids=("bid",), id_l2=1e-3)
    margins = [model.compute_margins({"x": 0, "bid": cell}).item() for cell in (Decimal("0.5"), "0.50")]
    check_expectation(margins[0] == margins[1], margins)
