"""A model as a fitted scikit-learn estimator. A model with an encoding is a pipeline that takes a data frame."""

import warnings
from contextlib import suppress
from typing import Any

import numpy as np
from sklearn.compose import ColumnTransformer
from sklearn.impute import KNNImputer, MissingIndicator
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import Pipeline, make_pipeline, make_union
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder

from detnewton.export.coefficients import CategoryTable, group_coefficients
from detnewton.export.verification import verify_scores
from detnewton.model import Model
from detnewton.objective.encoder import MISSING_CATEGORY, convert_to_category


def convert_to_estimator(model: Model) -> LogisticRegression | Pipeline:
    """Return a verified estimator for prediction, whose input columns are those of `model.list_input_columns()`."""
    if model.encoding is None:
        estimator = _build_classifier(model, group_coefficients(model).numeric, model.intercept)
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
    grouped, (numeric_names, categorical_names) = group_coefficients(model), model.list_input_columns()
    optional_names, required_names = numeric_names[: len(grouped.missing)], numeric_names[len(grouped.missing) :]
    tables = [_list_cell_values(table) for table in grouped.categorical]
    # Fitting would sort the categories, which have mixed types, so they are set afterwards.
    encoder = OneHotEncoder(categories=[list(map(str, range(len(table)))) for table in tables], handle_unknown="ignore")
    categories = make_pipeline(FunctionTransformer(np.object_), make_union(MissingIndicator(features="all"), encoder))
    transformer = ColumnTransformer(
        [
            ("indicators", MissingIndicator(features="all"), optional_names),
            # The only neighbour is a row of zeros. skops does not trust the attributes of `SimpleImputer`.
            ("optional", KNNImputer(n_neighbors=1), optional_names),
            ("required", "passthrough", required_names),
            ("categories", categories, categorical_names),
        ]
    )
    transformer.fit(_build_frame(model, np.zeros((1, len(numeric_names))), np.full((1, len(tables)), "0", object)))
    if tables:
        fitted_encoder = transformer.named_transformers_["categories"][-1].named_transformers["onehotencoder"]
        fitted_encoder.categories_ = [np.array(list(table), object) for table in tables]
    coefficients = [*grouped.missing, *grouped.numeric, *(table[MISSING_CATEGORY] for table in tables)]
    coefficients += [value for table in tables for value in table.values()]
    intercept = model.intercept + sum(table.other_coefficient for table in grouped.categorical)
    return make_pipeline(transformer, _build_classifier(model, coefficients, intercept))


def _list_cell_values(table: CategoryTable) -> dict[Any, float]:
    """Return each value that a data frame may hold for a category, with its coefficient less an unseen one's."""
    values: dict[Any, float] = {}
    for text, coefficient in ({MISSING_CATEGORY: table.other_coefficient} | table.coefficients).items():
        equivalents: list[Any] = [text, None, True, False]
        for parse_number in (int, float, lambda text: float(np.float32(text))):
            with suppress(ValueError), np.errstate(over="ignore"):
                equivalents.append(parse_number(text))
        for value in equivalents:
            if convert_to_category(value) == convert_to_category(text):
                values.setdefault(value, coefficient - table.other_coefficient)
    return values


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
