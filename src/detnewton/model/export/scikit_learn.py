"""A model as a fitted scikit-learn estimator. A model with an encoding is a pipeline that takes a data frame."""

import math
import re
import warnings
from typing import Any

import numpy as np
from sklearn.compose import ColumnTransformer
from sklearn.decomposition import TruncatedSVD
from sklearn.feature_extraction.text import CountVectorizer
from sklearn.impute import KNNImputer, MissingIndicator
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import Pipeline, make_pipeline, make_union
from sklearn.preprocessing import Binarizer, FunctionTransformer, OneHotEncoder, StandardScaler

from detnewton.model import Model
from detnewton.model.categories import EXACT_INTEGER_LIMITS, TEXT_CELL
from detnewton.model.encoding import CategoryType
from detnewton.model.export.lookup_table import build_lookup_table, build_unlisted_pattern, matches_numbers
from detnewton.model.export.verification import verify_scores
from detnewton.model.terms import CategoryTerm

_ESCAPED_BYTE = re.compile(rb"\\x([89a-f][0-9a-f])")
"""How a category shows a byte that is not UTF-8."""
_START, _END = r"(?s)\A[\s\0]*+", r"[\s\0]*\Z"
_EXACT_TOKEN = r"(?s)\A.*"
_UNPADDED_TEXT = rf"(?:0|-?[1-9][0-9]*)(?=\.0+{_END})|.*[^\s\0]|"
_TEXT_TOKEN = rf"{_START}({_UNPADDED_TEXT})"
"""A cell without its padding, and an integer without a fraction of zeros."""
_BINARY_TOKEN = rf"(?s)\A(?:(?={TEXT_CELL.pattern}\Z)[\s\0]*+)?+((?!{TEXT_CELL.pattern}\Z).*|{_UNPADDED_TEXT})"
"""The same, but the whole of a cell that is not text."""
_NUMBER_TOKEN = (
    rf"{_START}(?:\+?0*(?=[0-9]+(?:\.[0-9]+)?{_END}))?(-?[0-9]+(?:\.[0-9]*[1-9](?=0+{_END})|(?=\.0+{_END}))|.*[^\s\0]|)"
)
"""Also a number without its plus sign and redundant zeros."""


def _build_rounded_pattern(float_type: type[np.floating]) -> str:
    """Return the pattern of the `repr` of a `float_type` whose magnitude is at least its `EXACT_INTEGER_LIMITS`."""
    length = len(digits := str(EXACT_INTEGER_LIMITS[float_type]))
    prefixes = [
        *(f"{digits[:index]}[{int(digit) + 1}-9]" for index, digit in enumerate(digits) if digit != "9"),
        digits,
    ]
    leading_digits = "|".join(re.sub("^([0-9])", r"\1\\.?", prefix) for prefix in prefixes)
    same_length = rf"(?=[0-9]{{{length}}}\.|[0-9.]+e\+0{length - 1})(?:{leading_digits})"
    return rf"{float_type.__name__}\(-?(?:{same_length}|[0-9]{{{length + 1}}}|[0-9.]+e\+(?:0[{length}-9]|[1-9]))"


_ROUNDED_TOKEN = rf"\A\[np\.(?:{_build_rounded_pattern(np.float16)}|{_build_rounded_pattern(np.float32)})()"


def convert_to_estimator(model: Model) -> LogisticRegression | Pipeline:
    """Return a verified estimator for prediction, whose input columns are those of `model.list_input_columns()`."""
    if model.encoding is None:
        estimator = _build_classifier(model, [value for _, value in model.list_terms()], model.intercept)
        estimator.feature_names_in_ = np.array(model.list_input_columns()[0], object)
    else:
        estimator = _build_pipeline(model)
    _verify_estimator(model, estimator)
    return estimator


def encode_skops(model: Model) -> bytes:
    """Return the estimator in the skops format. It loads with no type marked as trusted."""
    import skops.io  # Its import enumerates every scikit-learn estimator, which `convert_to_estimator` does not need.

    content: bytes = skops.io.dumps(convert_to_estimator(model))
    _verify_estimator(model, skops.io.loads(content))
    return content


def _build_classifier(model: Model, coefficients: list[float], intercept: float) -> LogisticRegression:
    estimator = LogisticRegression()
    estimator.classes_ = np.array([0, 1])
    estimator.coef_ = np.array([coefficients], np.float64)
    estimator.intercept_ = np.array([intercept], np.float64)
    estimator.n_features_in_ = len(coefficients)
    estimator.n_iter_ = np.array([model.round_count])
    return estimator


def _build_pipeline(model: Model) -> Pipeline:
    """An unseen category sets no output, so its coefficient moves to the intercept."""
    numeric_terms, category_terms = model.scorer.numeric_terms, model.scorer.category_terms
    optional = [term for term in numeric_terms if term.allows_missing]
    required = [term for term in numeric_terms if not term.allows_missing]
    vocabularies = list(map(_build_vocabulary, category_terms))
    # The scaler only converts to floating point: `MissingIndicator` does not count None, and refuses booleans.
    indicators = make_pipeline(StandardScaler(with_mean=False, with_std=False), MissingIndicator(features="all"))
    transformers = [
        ("indicators", indicators, [term.name for term in optional]),
        # The only neighbour is a row of zeros. skops does not trust the attributes of `SimpleImputer`.
        ("optional", KNNImputer(n_neighbors=1), [term.name for term in optional]),
        ("required", "passthrough", [term.name for term in required]),
    ]
    coefficients = [*(term.missing_margin for term in optional), *(term.coefficient for term in optional + required)]
    # Each column is converted by itself: beside a floating-point column, large integers would be rounded.
    for index, (term, (_, table)) in enumerate(zip(category_terms, vocabularies, strict=True)):
        # Fitting would reset the real steps. The placeholder's output has a zero, which makes the result sparse.
        transformers.append((f"categories{index}", make_pipeline(OneHotEncoder(categories=[["0", "1"]])), [term.name]))
        coefficients += [coefficient - term.other_coefficient for coefficient in table.values()]
        coefficients += [0.0, *_compute_null_corrections(term).values()]
        coefficients += [math.nan] * (2 if term.column.category_type else 1)
    # In a sparse product, the NaN coefficient of a refused cell affects only its own rows.
    transformer = ColumnTransformer(transformers, sparse_threshold=1.0)
    placeholders = np.full((1, len(category_terms)), "0", object)
    transformer.fit(_build_frame(model, np.zeros((1, len(numeric_terms))), placeholders))
    for index, (term, vocabulary) in enumerate(zip(category_terms, vocabularies, strict=True)):
        transformer.named_transformers_[f"categories{index}"].steps = _build_category_pipeline(term, *vocabulary).steps
    intercept = model.intercept + sum(term.other_coefficient for term in category_terms)
    return make_pipeline(transformer, _build_classifier(model, coefficients, intercept))


def _build_vocabulary(term: CategoryTerm) -> tuple[str, dict[str, float]]:
    """Return a pattern that finds one token in `str(cell)`, and the lookup table by token.

    skops writes 2 kB of JSON for each key, so the pattern merges as many spellings as the column allows.
    """
    table = build_lookup_table(term) or {"": term.other_coefficient}
    for text in "", *(term.column.categories or ()), *term.column.aliases:
        for cell in text.encode(), _ESCAPED_BYTE.sub(lambda match: bytes([int(match[1], 16)]), text.encode()):
            table.setdefault(str(cell), term.find_coefficient(cell))
    text_token = _BINARY_TOKEN if term.column.category_type is CategoryType.BINARY else _TEXT_TOKEN
    for pattern in [_NUMBER_TOKEN] * matches_numbers(term) + [text_token] * term.encoder.matches_values:
        tokens = {text: re.findall(pattern, text)[0] for text in table}
        merged = {tokens[text]: coefficient for text, coefficient in table.items()}
        if np.array_equal([merged[tokens[text]] for text in table], list(table.values()), equal_nan=True):
            return pattern, merged
    return _EXACT_TOKEN, table


def _compute_null_corrections(term: CategoryTerm) -> dict[float | None, float]:
    """Return what to add to the margin of each null whose token is a text, such as "None", that is no missing cell."""
    corrections = {null: term.find_coefficient(null) - term.find_coefficient(str(null)) for null in (None, math.nan)}
    return {null: correction for null, correction in corrections.items() if correction}


def _build_category_pipeline(term: CategoryTerm, token_pattern: str, table: dict[str, float]) -> Pipeline:
    """Return a fitted pipeline of indicators.

    They are of each key of `table`, of `build_unlisted_pattern`, of each null with a correction, of a float that
    may be a rounded integer if the column has a type, and of a cell that matches that pattern but no key.
    """
    import pandas as pd

    unlisted_pattern = rf"{_START}(?:{build_unlisted_pattern(term)}){_END}()"
    unlisted_pattern = unlisted_pattern if term.encoder.matches_values else "(?!)"
    vectorizers = {
        "lookup": CountVectorizer(lowercase=False, token_pattern=token_pattern, vocabulary=list(table)),
        "unlisted": CountVectorizer(lowercase=False, token_pattern=unlisted_pattern, vocabulary=[""]),
    }
    parts: list[tuple[str, Any, Any]] = [(*item, term.name) for item in vectorizers.items()]
    if nulls := list(_compute_null_corrections(term)):
        encoder = OneHotEncoder(categories=[nulls], handle_unknown="ignore")
        parts.append(("nulls", make_pipeline(FunctionTransformer(np.object_), encoder), [term.name]))
    if term.column.category_type:
        parts.append(("rounded", make_pipeline(OneHotEncoder()), [term.name]))
    transformer = ColumnTransformer(parts, sparse_threshold=1.0).fit(pd.DataFrame({term.name: ["0"]}, dtype=object))
    if term.column.category_type:
        transformer.named_transformers_["rounded"].steps = _build_rounded_pipeline(term.name).steps
    for name, vectorizer in vectorizers.items():
        fitted = transformer.named_transformers_[name]
        vectorizer.token_pattern = vectorizer.vocabulary = fitted.vocabulary = None  # Otherwise they are saved again.
        fitted.decode = str  # The method of this name refuses every cell that is not text.
    difference = TruncatedSVD(1)
    difference.components_ = np.array(
        [[*[-1.0] * len(table), 1.0, *[0.0] * (len(nulls) + bool(term.column.category_type))]]
    )
    return make_pipeline(transformer, make_union(FunctionTransformer(), make_pipeline(difference, Binarizer())))


def _build_rounded_pipeline(name: str) -> Pipeline:
    """Return a fitted pipeline with one indicator, of a float16 or float32 that may be a rounded integer.

    A series yields Python floats. The union returns an array instead, whose rows show their type as lists.
    A transformer that validates its input would widen the nullable float types of pandas.
    """
    import pandas as pd

    union = make_union(FunctionTransformer()).fit(pd.DataFrame({name: [0.0, 1.0]}))
    vectorizer = CountVectorizer(preprocessor=str, token_pattern=_ROUNDED_TOKEN, vocabulary=[""]).fit([""])
    vectorizer.decode = list
    return make_pipeline(union, vectorizer)


def _build_frame(model: Model, numbers: np.ndarray, categories: np.ndarray) -> Any:
    import pandas as pd

    numeric_names, categorical_names = model.list_input_columns()
    frames = pd.DataFrame(numbers, columns=numeric_names), pd.DataFrame(categories, None, categorical_names, object)
    return pd.concat(frames, axis=1)


def _verify_estimator(model: Model, estimator: LogisticRegression | Pipeline) -> None:
    def predict(numbers: np.ndarray, categories: np.ndarray) -> np.ndarray:
        rows = numbers if model.encoding is None else _build_frame(model, numbers, categories)
        probabilities: np.ndarray = estimator.predict_proba(rows)[:, 1]
        return probabilities

    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "X does not have valid feature names")
        verify_scores(model, predict, "scikit-learn")
