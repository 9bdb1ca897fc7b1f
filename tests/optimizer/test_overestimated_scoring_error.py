"""An open bug: a retrain ends unconverged although the sampled readers score its model within the tolerance."""

import numpy as np
from scipy.special import expit

from tests.optimizer.datasets import split_rows
from tests.optimizer.driver import Driver
from tests.optimizer.test_scoring_error import compute_largest_error
from tests.support.known_issues import check_expectation, expect_known_issue

ROW_COUNT, RATE_COLUMN_COUNT, LEVEL_COUNT = 3000, 23, 4


def generate_rate_rows():
    """Return columns of `LEVEL_COUNT` click rates each, then two millisecond timestamps with terms of about 1e9."""
    generator = np.random.default_rng(1)
    rates = generator.beta(2, 30, (LEVEL_COUNT, RATE_COLUMN_COUNT))
    levels = generator.integers(0, LEVEL_COUNT, (ROW_COUNT, RATE_COLUMN_COUNT))
    effects = generator.normal(size=rates.shape) / 5
    starts, delays = generator.integers(1.7e12, 1.7001e12, ROW_COUNT), generator.exponential(size=ROW_COUNT)
    features = np.column_stack([np.take_along_axis(rates, levels, 0), starts, starts + np.rint(1700 * delays)])
    margins = np.take_along_axis(effects, levels, 0).sum(axis=1) - delays - 1
    return features, generator.random(ROW_COUNT) < expit(margins)


@expect_known_issue("the estimate of the scoring error is a few times that of the sampled readers")
def test_model_that_readers_score_within_the_tolerance_converges_beside_timestamps():
    features, labels = generate_rate_rows()
    result = Driver().run_retrain(split_rows(features, labels, 2))
    assert compute_largest_error(result.model, features, labels) < 1e-8
    assert result.model.converged or "subtract its offset" in result.updates[-1].failure
    check_expectation(result.model.converged, result.updates[-1].failure)
