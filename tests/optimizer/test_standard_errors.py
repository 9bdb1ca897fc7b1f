"""The standard errors of dependent indicators are those of the pseudo-inverse of the Fisher information."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.estimator import LogisticRegression


@pytest.mark.parametrize("l2", [1e-6, 1e-8, 1e-11])
def test_errors_of_nested_categories_follow_the_data(l2):
    generator = np.random.default_rng(0)
    campaigns = generator.choice(6, 100_000, p=[0.4, 0.3, 0.15, 0.1, 0.04, 0.01])
    prices = generator.normal(50, 2, len(campaigns))
    features = np.column_stack([np.eye(6)[campaigns], np.eye(3)[campaigns // 2], prices])
    labels = generator.random(len(campaigns)) < expit(0.2 * campaigns + 0.1 * prices - 6)
    rows = np.column_stack([features, np.zeros(len(labels))])
    model = LogisticRegression(l2, standard_errors=True).fit(rows, labels).model_

    probabilities = model.predict_proba(rows)
    weights = probabilities * (1 - probabilities)
    means = np.average(features, axis=0, weights=weights)
    covariance = np.linalg.pinv((features - means).T * weights @ (features - means), rcond=1e-10)
    assert model.standard_errors[:-1] == pytest.approx(np.sqrt(np.diag(covariance)), rel=2e-3)
    assert model.standard_errors[-1] is None
    expected = np.sqrt(1 / weights.sum() + means @ covariance @ means)
    assert model.intercept_standard_error == pytest.approx(expected, rel=2e-3)


@pytest.mark.parametrize("l2", [1e-6, 1e-8])
def test_category_without_clicks_does_not_affect_the_others(l2):
    sites = np.repeat([0, 1, 2], [10_000, 10_000, 20])
    labels = (np.arange(len(sites)) % 10 == 0) & (sites < 2)
    errors = LogisticRegression(l2, standard_errors=True).fit(np.eye(3)[sites], labels).model_.standard_errors
    expected = pytest.approx(np.sqrt(2 / (10_000 * 0.1 * 0.9)) / 2, rel=1e-3)
    assert errors == [expected, expected, None]
