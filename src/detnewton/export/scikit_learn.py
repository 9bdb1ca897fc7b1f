"""A model as a fitted scikit-learn estimator."""

import warnings

import numpy as np
from sklearn.linear_model import LogisticRegression

from detnewton.export.verification import verify_scores
from detnewton.model import Model


def _verify_estimator(model: Model, estimator: LogisticRegression) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "X does not have valid feature names")
        verify_scores(model, lambda rows: estimator.predict_proba(rows)[:, 1], "scikit-learn")


def convert_to_estimator(model: Model) -> LogisticRegression:
    """Return a verified estimator for prediction, whose input columns are those of `model.list_terms()`."""
    terms = model.list_terms()
    estimator = LogisticRegression()
    estimator.classes_ = np.array([0, 1])
    estimator.coef_ = np.array([[coefficient for _, coefficient in terms]], np.float64)
    estimator.intercept_ = np.array([model.intercept], np.float64)
    estimator.feature_names_in_ = np.array([name for name, _ in terms], object)
    estimator.n_features_in_ = len(terms)
    estimator.n_iter_ = np.array([model.round_count])
    _verify_estimator(model, estimator)
    return estimator


def encode_skops(model: Model) -> bytes:
    """Return the estimator in the skops format. It loads with no type marked as trusted."""
    import skops.io  # Its import enumerates every scikit-learn estimator, which `convert_to_estimator` does not need.

    content: bytes = skops.io.dumps(convert_to_estimator(model))
    _verify_estimator(model, skops.io.loads(content))
    return content
