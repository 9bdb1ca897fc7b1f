"""An export scores a documented spelling as `Model` does. Any other is scored so too, or as NaN."""

import unicodedata
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest

from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from testing.exports import load_onnx, load_skops
from testing.models import build_encoded_model

TEXTS = "New York", "Zürich", "Việt Nam", "한국", "a.b*(c", "हिंदी", "true", "NA", "None", "it's", "a\\b", "a  c "
INTEGERS = "0", "1", "7", "-30", "1200"
COLUMNS = {
    "text": InputColumn(
        "x", (*TEXTS, "007", "8", "01.1", "1.1", "1.10", "7.50"), True, category_type=CategoryType.TEXT
    ),
    "padded text": InputColumn("x", (" news ", " sport "), category_type=CategoryType.TEXT),
    "integer": InputColumn("x", INTEGERS, True, category_type=CategoryType.INTEGER),
    "boolean": InputColumn("x", ("No", "Yes"), category_type=CategoryType.BOOLEAN),
    "no category": InputColumn("x", (), category_type=CategoryType.TEXT),
    "untyped text": InputColumn("x", TEXTS, True),
    "untyped numbers": InputColumn("x", (*INTEGERS, "0.1", "-2.5", "1e-07"), True),
    "untyped spellings": InputColumn("x", ("007", "7", "1.1", "1.10")),
}
NUMBER_FORMATS = ["+", "025", "e", "E", ".0e", ".18e", ".17g", ".3f", ".45f", "+012.2f", "05.1f", "+03.0f"]

pytestmark = pytest.mark.parametrize("load_export", [load_onnx, load_skops])


def build_model(name):
    return build_encoded_model(Encoding(columns=(COLUMNS[name],), matches_values=True))


@pytest.mark.parametrize("name", COLUMNS)
def test_documented_spelling_is_scored_as_the_model_does(tmp_path, load_export, name):
    texts = [*COLUMNS[name].categories, *(unicodedata.normalize("NFD", text) for text in COLUMNS[name].categories)]
    texts += ["", "NULL", "Null", "nONe", "yEs", "nO", "TRUE", "f", "?", "New Haven", "Genève", "7e0", "7.5", "0.1.0"]
    for number in 0, 1, 7, 8, 99, -30, -31:
        texts += [f"{number:+}", *(f"{number:0{width}}" for width in range(21))]
        texts += [f"{number:.{scale}f}" for scale in range(39)]
    model = build_model(name)
    predict_frame = load_export(model, tmp_path)
    padded_texts = [padding.format(text) for text in texts for padding in ("{}", "   {}", " {}     ")]
    for cells in [*padded_texts, None, np.nan], [None], [" "], [8, 99], [8.0, np.nan]:
        frame = pd.DataFrame({"x": cells}, dtype=object)
        is_correct = np.isclose(predict_frame(frame), model.predict_proba(frame), rtol=1e-12, atol=0)
        assert frame["x"][~is_correct].tolist() == []


@pytest.mark.parametrize("name", COLUMNS)
def test_other_spelling_is_never_scored_as_another_category(tmp_path, load_export, name):
    texts = [*TEXTS, "70e-1", ".1", "-00", "-0.00", "Viê\N{COMBINING DOT BELOW}t Nam"]
    texts += [unicodedata.normalize("NFD", text[:1]) + text[1:].replace(" ", " \t ") for text in TEXTS]
    for text in *INTEGERS, "8", "0.1", "-2.5", "1.1":
        texts += [format(number, item) for number in (Decimal(text), float(text)) for item in NUMBER_FORMATS]
    texts += [text.replace(".", ",") for text in texts]
    paddings = "{}", "{}\r\n", "\0{}", "\N{NO-BREAK SPACE}{} "
    model, frame = build_model(name), pd.DataFrame({"x": [item.format(text) for text in texts for item in paddings]})
    scores = load_export(model, tmp_path)(frame)
    is_correct = np.isclose(scores, model.predict_proba(frame), rtol=1e-12, atol=0)
    assert frame["x"][~is_correct & ~np.isnan(scores)].tolist() == []
    assert is_correct.sum() >= len(TEXTS)


@pytest.mark.parametrize("category_type", [CategoryType.INTEGER, CategoryType.TEXT])
def test_many_categories_are_matched_without_log_output(tmp_path, capfd, load_export, category_type):
    prefix = "é " * 8 if category_type is CategoryType.TEXT else ""
    categories = tuple(f"{prefix}{number}" for number in np.random.default_rng(0).choice(10**7, 600, replace=False))
    column = InputColumn("x", categories, category_type=category_type)
    model = build_encoded_model(Encoding(columns=(column,), matches_values=True))
    frame = pd.DataFrame({"x": [*categories, *(f" {text}" for text in categories)]})
    np.testing.assert_allclose(load_export(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)
    assert not capfd.readouterr().err
