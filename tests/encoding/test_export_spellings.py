"""An export scores a category's text as `Model` does, or as NaN. It never takes it for an unseen category."""

import re
import sys
import unicodedata
from decimal import Context, Decimal

import numpy as np
import pandas as pd
import pytest

from detnewton.cell_text import normalize_category
from detnewton.objective.encoder import convert_to_category
from detnewton.objective.encoding import Encoding, InputColumn
from tests.support.exports import load_onnx, load_skops
from tests.support.models import build_encoded_model

NUMBER_FORMATS = ["", "+", "025", "e", "E", ".0e", ".18e", ".17g", ".16g", ".3f", ".45f", "+012.2f"]
TEXTS = "New York", "Zürich", "Việt Nam", "한국", "5 K", "a.b*(c", "हिंदी", "true", "NA", "it's", "a\\b"
CATEGORIES = {
    "integers": ("0", "1", "7", "007", "-30", "1200", "123456789012"),
    "fractions": ("0.1", "-2.5", "1e-07", "3", "1048576.1", "0.123456789012345", "4.99861376298039e+17"),
    "texts": TEXTS,
    "mixed": (*TEXTS, "7", "0.1"),
}

pytestmark = pytest.mark.parametrize("load_export", [load_onnx, load_skops])


def build_model(categories):
    return build_encoded_model(
        Encoding(columns=(InputColumn("x", categories, has_indicator=True),), matches_values=True)
    )


def check_scores(model, load_export, directory, cells):
    frame = pd.DataFrame({"x": cells}, dtype=object)
    np.testing.assert_allclose(load_export(model, directory)(frame), model.predict_proba(frame), rtol=1e-12)


def list_spellings(category):
    spellings = [category, category.upper(), category.swapcase(), category.replace(" ", " \t ")]
    spellings += [unicodedata.normalize("NFD", category[:3]) + category[3:], category.replace("K", "\N{KELVIN SIGN}")]
    spellings.append(category.replace("ệ", "ê\N{COMBINING DOT BELOW}"))
    if re.fullmatch(r"[-0-9.e]+", category):
        for number in Decimal(category), float(category), float(np.float32(category)):
            spellings += [format(number, specification) for specification in NUMBER_FORMATS]
        spellings += [f"{float(category) * 10}e-1", f"{float(category) / 10}e1", f"{Decimal(category):.1f}{'0' * 30}1"]
        spellings += [text.replace(".", ",") for text in spellings] + [re.sub("^0[.]", ".", category)]
    return spellings


@pytest.mark.parametrize("name", CATEGORIES)
def test_spelling_of_a_category_is_never_scored_as_unseen(tmp_path, load_export, name):
    model = build_model(CATEGORIES[name])
    texts = [text for category in (*CATEGORIES[name], "", "Null", "yEs", "nO") for text in list_spellings(category)]
    paddings = "{}", "   {}", "{}\r\n", "\0{}", "\N{NO-BREAK SPACE}{}"
    is_ascii = load_export is load_skops and name == "fractions"  # That pipeline raises an error for other text.
    cells = [cell for text in texts for item in paddings if (cell := item.format(text)).isascii() or not is_ascii]
    predict_frame = load_export(model, tmp_path)
    for column in [cells, [cell.encode() for cell in cells if cell.isascii()]][: 1 + (load_export is load_skops)]:
        frame = pd.DataFrame({"x": column}, dtype=object)
        scores, expected = predict_frame(frame), model.predict_proba(frame)
        is_correct = np.isclose(scores, expected, rtol=1e-12, atol=0)
        assert frame["x"][~is_correct & ~np.isnan(scores)].tolist() == []
        assert is_correct.sum() > len(CATEGORIES[name])


@pytest.mark.parametrize("name", CATEGORIES)
def test_unseen_category_is_scored(tmp_path, load_export, name):
    numbers = "8", "70", "0000000008", "-7", "7.5", "1,000", "7e0", "0.2", "0.20000000298023224", "1e-06", "1.5e-07"
    texts = "New  Haven", "New York City", "NewYork", "new york", "Zurich", '7"', "axb*(c", " other ", "123456789013"
    model, frame = build_model(CATEGORIES[name]), pd.DataFrame({"x": [*numbers, *texts, None]})
    np.testing.assert_allclose(load_export(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)


@pytest.mark.parametrize("name", CATEGORIES)
def test_padded_spelling_is_scored(tmp_path, load_export, name):
    words = "", "Null", "nONe", "yEs", "nO", "n/A"
    numbers = "+7", "7.000", "07", "0" * 30 + "1200", "+003.0", "0.10", "-2.500", "+0.00000010", "00", "-30.0"
    unseen = "70", "0.1.0", "+-30", "0-30", "7 7", "New", "York", "New York New York", "x New York", "1 200"
    texts = [*CATEGORIES[name], *(unicodedata.normalize("NFD", text) for text in CATEGORIES[name])]
    texts += [*words, *numbers[1 if name == "integers" else 0 :], *unseen]
    cells = [item.format(text.replace(" ", " \t")) for text in texts for item in ("{}", "\t{}", "   {}\r\n")]
    check_scores(build_model(CATEGORIES[name]), load_export, tmp_path, cells)


def test_boolean_and_integer_are_scored_as_two_categories(tmp_path, load_export):
    cells = [True, False, 1, 0, 1.0, 0.0, Decimal("1.00"), "true", "1"]
    check_scores(build_model(("0", "1", "false", "true")), load_export, tmp_path, cells)


def test_integer_of_any_fixed_width_is_scored(tmp_path, load_export):
    model, frame = build_model(("7", "New York")), pd.DataFrame({"x": ["7".zfill(width) for width in range(1, 21)]})
    np.testing.assert_allclose(load_export(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)


def test_every_whitespace_character_is_padding(tmp_path, load_export):
    characters = [item for item in map(chr, range(sys.maxunicode + 1)) if item.isspace() or item == "\0"]
    cells = [f"{item}a{item}{item}b" for item in characters]
    assert set(map(normalize_category, cells)) == {"a b"}
    check_scores(build_model(("a b",)), load_export, tmp_path, cells)


@pytest.mark.parametrize("template", ["{}", "é " * 8 + "{}"])
def test_many_categories_are_matched_without_log_output(tmp_path, capfd, load_export, template):
    categories = tuple(map(template.format, np.random.default_rng(0).choice(10**7, 600, replace=False)))
    check_scores(build_model(categories), load_export, tmp_path, [*categories, *(f"\t{text}" for text in categories)])
    assert not capfd.readouterr().err


def test_float_near_a_category_is_scored_as_the_model_scores_it(tmp_path, load_export):
    generator = np.random.default_rng(0)
    numbers = [0.3, 0.1 * 7, 1.0, 7.0, -2.5, 1e-7, 0.123456789012345, 1e14, 123456789012345.5, 2.0**51, 1e16, 1e22]
    numbers += (generator.normal(size=30) * 10.0 ** generator.integers(-20, 15, 30)).tolist()
    model = build_model(tuple(map(convert_to_category, numbers)))
    centers = np.concatenate([numbers, np.float32(numbers)])
    frame = pd.DataFrame({"x": (centers.view(np.int64)[:, None] + np.arange(-100, 101)).view(float).ravel()})
    np.testing.assert_allclose(load_export(model, tmp_path)(frame), model.predict_proba(frame), rtol=1e-12)


def test_text_that_rounds_to_a_category_is_never_scored_as_unseen(tmp_path, load_export):
    generator = np.random.default_rng(1)
    numbers = [0.3, 1.0, 1e14, 123456789012345.5, 2.0**51 + 1, 1e16, 1e22]
    numbers += (generator.normal(size=20) * 10.0 ** generator.integers(-20, 18, 20)).tolist()
    values = (Decimal(number) + Decimal(np.spacing(number)) * step / 16 for number in numbers for step in range(-9, 10))
    values = [Context(digit_count).plus(value) for value in values for digit_count in range(15, 21)]
    model = build_model(tuple(map(convert_to_category, numbers)))
    frame = pd.DataFrame({"x": [format(value, notation) for value in values for notation in "fe"]})
    scores = load_export(model, tmp_path)(frame)
    is_correct = np.isclose(scores, model.predict_proba(frame), rtol=1e-12, atol=0)
    assert frame["x"][~is_correct & ~np.isnan(scores)].tolist() == []
