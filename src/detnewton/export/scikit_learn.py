"""A model as a fitted scikit-learn estimator. A model with an encoding is a pipeline that takes a data frame."""

import math
import re
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any

import numpy as np
from sklearn.compose import ColumnTransformer
from sklearn.decomposition import TruncatedSVD
from sklearn.feature_extraction.text import CountVectorizer
from sklearn.impute import KNNImputer, MissingIndicator
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import Pipeline, make_pipeline, make_union
from sklearn.preprocessing import Binarizer, FunctionTransformer, OneHotEncoder, PolynomialFeatures, StandardScaler

from detnewton.cell_text import normalize_category
from detnewton.errors import InputError
from detnewton.export.spelling_patterns import build_spelling_patterns
from detnewton.export.spellings import build_lookup_table, list_categories
from detnewton.export.variants import NUMBER_KEY, WORD_PATTERN, Variants, build_variants
from detnewton.export.verification import verify_scores
from detnewton.model import Model
from detnewton.objective.encoder import find_category_value
from detnewton.terms import CategoryTerm

_ESCAPED_BYTE = re.compile(rb"\\x([89a-f][0-9a-f])")
"""How a category shows a byte that is not UTF-8."""
_ESCAPED_BYTES_PATTERN = r"""b['"].*\\(?:[^x]|x[017c-e]|xf[0-4]).*['"]"""
"""The `repr` of bytes that hides a character behind an escape sequence."""
_MAX_SHORT_BYTE_COUNT = 8
"""`OneHotEncoder` casts the cells to the type of a wider array of keys, which fails for text that is not ASCII."""
_INFINITIES = {"inf": math.inf, "-inf": -math.inf}
_PRODUCT_COEFFICIENTS = 0.0, 1.0, -1.0
"""Of the outputs `is_listed`, `margin` and their product: a variant's margin counts only if the cell is not listed."""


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
    """An unseen category sets no output of `OneHotEncoder`, so its coefficient moves to the intercept."""
    numeric_terms, category_terms = model.scorer.numeric_terms, model.scorer.category_terms
    optional = [term for term in numeric_terms if term.allows_missing]
    required = [term for term in numeric_terms if not term.allows_missing]
    text_tables = [build_lookup_table(term) for term in category_terms]
    text_flags = list(map(_needs_text, category_terms, text_tables))
    tables = [
        (_list_cell_bytes if needs_text else _list_cell_values)(term, text_table)
        for term, text_table, needs_text in zip(category_terms, text_tables, text_flags, strict=True)
    ]
    variants = list(map(_list_variants, category_terms, text_tables))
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
    for index, (term, table) in enumerate(zip(category_terms, tables, strict=True)):
        # Fitting would reset the real steps. The placeholder's output has a zero, which makes the result sparse.
        transformers.append((f"categories{index}", make_pipeline(OneHotEncoder(categories=[["0", "1"]])), [term.name]))
        coefficients += [table.get(None, 0.0), *(table[key] for keys in _group_keys(table) for key in keys)]
        coefficients += [0.0] * (1 + sum(map(len, variants[index]))) + [math.nan, *_PRODUCT_COEFFICIENTS]
    # In a sparse product, the NaN coefficient of a refused cell affects only its own rows.
    transformer = ColumnTransformer(transformers, sparse_threshold=1.0)
    transformer.fit(_build_frame(model, np.zeros((1, len(numeric_terms))), np.full((1, len(tables)), "0", object)))
    for index, arguments in enumerate(zip(category_terms, tables, variants, text_flags, strict=True)):
        transformer.named_transformers_[f"categories{index}"].steps = _build_category_pipeline(*arguments).steps
    intercept = model.intercept + sum(term.other_coefficient for term in category_terms)
    return make_pipeline(transformer, _build_classifier(model, coefficients, intercept))


def _build_category_pipeline(
    term: CategoryTerm, table: dict[Any, float], variants: Variants, needs_text: bool
) -> Pipeline:
    """Return a fitted pipeline with the outputs of `_PRODUCT_COEFFICIENTS` after some indicators.

    Those are of NaN, each key of `table`, any spelling, each key of `variants`, and a spelling that has no key.
    """
    import pandas as pd

    # Fitting would sort the categories, which have mixed types, so they are set afterwards.
    placeholders = [list(map(str, range(len(keys)))) for keys in _group_keys(table)]
    encoders = [OneHotEncoder(categories=[keys], handle_unknown="ignore") for keys in placeholders]
    conversions = _build_text_conversions() if needs_text else []
    steps = *conversions, FunctionTransformer(np.object_), make_union(MissingIndicator(features="all"), *encoders)
    lookup = "lookup", make_pipeline(*steps), [term.name]
    matcher = CountVectorizer(lowercase=False, token_pattern=_build_token_pattern(term, table), vocabulary=[""])
    vectorizers = [(*item, term.name) for item in (("matcher", matcher), *_build_variant_vectorizers(variants))]
    transformer = ColumnTransformer([lookup, *vectorizers], sparse_threshold=1.0)
    transformer.fit(pd.DataFrame({term.name: ["0"]}, dtype=object))
    fitted_encoders = [encoder for _, encoder in transformer.named_transformers_["lookup"][-1].transformer_list[1:]]
    for encoder, keys in zip(fitted_encoders, _group_keys(table), strict=True):
        encoder.categories_ = [np.array(keys, None if _is_short_text(keys[0]) else object)]
    for encoder in *encoders, *fitted_encoders:
        encoder.categories = "auto"  # Otherwise the placeholders would be saved.
    if needs_text:  # A series keeps the integers of a nullable column exact. Its `pd.NA` can be compared only as text.
        transformer.transformers_[0] = *transformer.transformers_[0][:2], term.name
    for name, vectorizer, _ in vectorizers:
        fitted = transformer.named_transformers_[name]
        vectorizer.token_pattern = vectorizer.vocabulary = fitted.vocabulary = None  # Otherwise they are saved again.
        fitted.decode = str  # The method of this name refuses every cell that is not text.
    # The match less the indicators is positive only for an unlisted spelling.
    difference = TruncatedSVD(1)
    margins = [*variants.texts.values(), *variants.numbers.values()]
    is_listed = [*[1.0] * (1 + len(table)), *[0.0] * (1 + len(margins))]
    difference.components_ = np.array([[*[-1.0] * (1 + len(table)), 1.0, *[-1.0] * len(margins)]])
    factors = TruncatedSVD(2)
    factors.components_ = np.array([is_listed, [*[0.0] * (2 + len(table)), *margins]])
    product = PolynomialFeatures(interaction_only=True, include_bias=False).fit(np.zeros((1, 2)))
    outputs = FunctionTransformer(), make_pipeline(difference, Binarizer()), make_pipeline(factors, product)
    return make_pipeline(transformer, make_union(*outputs))


def _list_variants(term: CategoryTerm, text_table: dict[str, float]) -> Variants:
    """Return `build_variants` less an unseen category's coefficient, without keys that may be the `repr` of bytes."""
    texts, numbers = (
        {key: value - term.other_coefficient for key, value in table.items() if not key.startswith(("b'", 'b"'))}
        for table in build_variants(term, text_table)
    )
    return Variants(texts, numbers)


def _build_variant_vectorizers(variants: Variants) -> Iterator[tuple[str, CountVectorizer]]:
    """An n-gram joins words with single spaces. It is the whole cell if it has the empty tokens of both ends."""
    if vocabulary := [" ".join(["", *text.split(), ""]) for text in variants.texts]:
        token_counts = [text.count(" ") + 1 for text in vocabulary]
        pattern, lengths = rf"\A|{WORD_PATTERN}|\Z", (min(token_counts), max(token_counts))
        yield (
            "texts",
            CountVectorizer(lowercase=False, token_pattern=pattern, ngram_range=lengths, vocabulary=vocabulary),
        )
    if variants.numbers:
        yield "numbers", CountVectorizer(token_pattern=NUMBER_KEY.pattern, vocabulary=list(variants.numbers))


def _build_token_pattern(term: CategoryTerm, table: dict[Any, float]) -> str:
    """Return a pattern that finds the empty token in `str(cell)` if the cell may be a spelling of a category."""
    if not (patterns := build_spelling_patterns(term)):
        return "(?!)"
    # A refused float equals an unseen integer, so only its text identifies it.
    refused = "".join(f"{re.escape(key)}|" for key in table if isinstance(key, str) and math.isnan(table[key]))
    return rf"""\A(?:{refused}(?:b['"]())?{patterns[0]}(?(1)['"])|{_ESCAPED_BYTES_PATTERN})\Z"""


def _build_text_conversions() -> list[FunctionTransformer]:
    """Python floats keep all digits of a narrow float in their text. `np.bytes_` converts a frame, but not an array."""
    to_objects = FunctionTransformer(np.object_, feature_names_out="one-to-one").set_output(transform="pandas")
    return [to_objects, FunctionTransformer(np.bytes_)]


def _group_keys(table: dict[Any, float]) -> list[list[Any]]:
    """Separate the keys that fit an array of text. skops writes 2 kB of JSON for each item of an object array."""
    groups: dict[type, list[Any]] = {}
    for key in table:
        groups.setdefault(type(key) if _is_short_text(key) else object, []).append(key)
    return list(groups.values())


def _is_short_text(key: object) -> bool:
    """NumPy pads every item to the longest, and drops trailing NUL characters."""
    if type(key) is bytes:
        return len(key) <= _MAX_SHORT_BYTE_COUNT and not key.endswith(b"\0")
    return isinstance(key, np.bytes_) or (isinstance(key, str) and len(key) <= 32 and not key.endswith("\0"))


def _list_cell_values(term: CategoryTerm, text_table: dict[str, float]) -> dict[Any, float]:
    """Return each value that a data frame may hold for a category, with its coefficient less an unseen one's."""
    values: dict[Any, float] = {None: term.find_coefficient(None)}
    # A number matches by value, so the long text of a decimal needs no key.
    spellings = {*list_categories(term), *term.column.aliases}
    for text, coefficient in text_table.items():
        if _is_short_text(text) or text in spellings or isinstance(find_category_value(text), str):
            values[text] = coefficient
    values |= {text.encode(): coefficient for text, coefficient in text_table.items() if _is_short_text(text.encode())}
    for text in sorted(spellings):
        for cell in text.encode(), _ESCAPED_BYTE.sub(lambda match: bytes([int(match[1], 16)]), text.encode()):
            values[cell] = term.find_coefficient(cell)
    for number in _list_category_values(list_categories(term)):
        if isinstance(number, int | float):
            with np.errstate(over="ignore"):
                other_type = float(np.float32(number)) if isinstance(number, float) else bool(number)
            for value in number, other_type:
                with suppress(InputError):
                    if term.encoder.find_offset(value) != term.encoder.other_offset:
                        values.setdefault(value, term.find_coefficient(value))
    for bit in 0, 1:  # A boolean equals an integer. If they are two categories, `Variants` has their texts.
        if term.encoder.matches_values and term.find_coefficient(bit) != term.find_coefficient(bool(bit)):
            values.pop(bit, None)
    return {value: coefficient - term.other_coefficient for value, coefficient in values.items()}


def _list_category_values(spellings: Iterable[str]) -> list[int | float | str | None]:
    categories = map(normalize_category, spellings)
    return [_INFINITIES.get(category, find_category_value(category)) for category in categories]


def _needs_text(term: CategoryTerm, text_table: dict[str, float]) -> bool:
    """Return whether the categories are numbers that equality cannot match.

    No `Decimal` equals a float such as 0.1, and a float that has rounded one identifier equals another.
    """
    values = _list_category_values(term.column.categories or ())
    types = set(map(type, values))
    if str in types or "None" in (term.column.categories or ()):  # As text, that would equal a missing cell.
        return False
    if not all(map(str.isascii, text_table)):  # `np.bytes_` cannot convert such a cell.
        return False
    is_large = any(isinstance(value, int) and abs(value) >= 2**53 for value in values)
    return float in types or is_large


def _list_cell_bytes(term: CategoryTerm, text_table: dict[str, float]) -> dict[Any, float]:
    """Return the text to which NumPy converts each cell, with its coefficient less an unseen one's."""
    table = text_table | dict.fromkeys(("None", "nan", "<NA>"), term.find_coefficient(None))
    return {np.bytes_(text.encode()): coefficient - term.other_coefficient for text, coefficient in table.items()}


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
