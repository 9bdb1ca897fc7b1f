"""Spellings that must stay distinct, cells that training never met, and models of release 0.2.0."""

import copy
import json
import pickle

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.loading.encoding_advice import explain_error
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.readers import cells
from detnewton.readers.encoded_columns import encode_span
from detnewton.readers.tables import open_table
from testing.commands import run_command
from testing.models import build_encoded_model
from tests.model.feature_names import get_feature_names


def build_category_model(*categories, matches_values=True):
    return build_encoded_model(Encoding(columns=(InputColumn("c", categories, True),), matches_values=matches_values))


def test_own_spelling_precedes_the_value():
    names = get_feature_names(build_category_model("007", "7", "NA"), ["007", 7, "07", "NA", None, "7e00"])
    assert names == ['c="007"', 'c="7"', 'c="7"', 'c="NA"', "c=missing", "c=other"]


def test_model_of_release_0_2_matches_exact_spellings(tmp_path):
    model = build_category_model(" a", "7", "a", "caf\\xe9", matches_values=False)
    names = get_feature_names(model, [" a", "a", "a ", "7.0", "007", "NULL"])
    assert names == ['c=" a"', 'c="a"', "c=other", 'c="7"', "c=other", "c=other"]
    (tmp_path / "rows.csv").write_bytes(b"c\ncaf\xe9\n")
    score_file(model, str(tmp_path / "rows.csv"), tmp_path / "scores.csv")
    expected = expit(model.coefficients[3] + model.intercept)
    assert pd.read_csv(tmp_path / "scores.csv")["probability"].item() == pytest.approx(expected)


def test_identifier_that_a_float_has_rounded_is_refused():
    with pytest.raises(InputError, match=r"column 'c'.*store the column as integers or text"):
        build_category_model("120210000000000001").predict_proba(pd.DataFrame({"c": [120210000000000001, None]}))


def test_model_can_be_copied_after_scoring():
    model = build_category_model("a")
    expected = model.predict_proba({" C": "a"})
    for other in pickle.loads(pickle.dumps(model)), copy.deepcopy(model):
        assert other.predict_proba({"c": "a"}) == expected


def test_changed_encoding_scores_as_before():
    columns = InputColumn("x"), InputColumn("c", ("07",))
    encoding = Encoding(columns=columns, allows_missing=True, matches_values=True)
    model, rows = build_encoded_model(encoding, fill_values={"x": 3.0}), {"x": [None, 1, 2], "c": [7, 8, None]}
    columns = InputColumn("x", None, True), InputColumn("c", ("7", "8"), True)
    changed = model.change_encoding(Encoding(columns=columns, allows_missing=True, matches_values=True))
    np.testing.assert_allclose(changed.predict_proba(rows), model.predict_proba(rows), rtol=1e-14)


def test_training_refuses_a_missing_cell_that_has_no_indicator(tmp_path):
    (tmp_path / "rows.csv").write_text("x,label\n1980,0\n,1\n")
    (span,) = open_table(*find_files(str(tmp_path)), DETECTED_DIALECT).read_spans(["x"])
    with pytest.raises(InputError, match="column 'x' has missing cells, but no indicator"):
        list(cells.read_values(encode_span(span, Encoding(columns=(InputColumn("x"),), allows_missing=True)), ["x"]))


def test_numbers_with_an_unknown_marker_are_not_called_categories(tmp_path):
    pd.DataFrame({"x": [*range(50), "unknown"], "site": "news", "label": 0}).to_csv(tmp_path / "rows.csv")
    error = explain_error(InputError("invalid"), *find_files(str(tmp_path)), DataSettings())
    assert str(error).endswith("add --categorical site")


def test_model_file_holds_what_scoring_and_evaluation_need(tmp_path):
    generator, path = np.random.default_rng(0), tmp_path / "data" / "rows.csv"
    years, cities = generator.integers(1950, 2005, 2000), generator.choice(["Zürich", "Genève"], 2000)
    labels = generator.random(2000) < expit(0.04 * (years - 1980))
    frame = pd.DataFrame({"year": [f"{year / 1000:.3f}" for year in years], "city": cities, "label": labels})
    path.parent.mkdir()
    frame.assign(w=1 + labels).to_csv(path, sep="^", encoding="cp1252", index=False)
    dialect = "--delimiter", "^", "--decimal", ",", "--encoding", "cp1252"
    options = "--missing=indicator", "--categorical=city", "--weight=w", "--negative-sampling-rate=0.1", "--workers=2"
    assert run_command("train", path, *dialect, *options, cwd=tmp_path).returncode == 0

    model = Model.load(tmp_path / "model.json")
    assert model.feature_names == ["year", 'city="Genève"', 'city="Zürich"', "city=other"]
    assert model.fill_values == {"year": pytest.approx(np.average(years, weights=1 + labels))}
    evaluation = run_command("evaluate", "model.json", path, *dialect, "--json", cwd=tmp_path)
    assert json.loads(evaluation.stdout)["calibration"] == pytest.approx(1, abs=1e-3)
    assert len(run_command("predict", "model.json", path, *dialect, cwd=tmp_path).stdout.split()) == 2001
    manifest = run_command("manifest", path.parent, "--weight=w", *dialect, "--json")
    assert json.loads(manifest.stdout)[0]["weight_sum"] == 2000 + labels.sum()
