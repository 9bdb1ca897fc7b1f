"""Healthy hours whose correct offset changes its spread while the features' coefficients drift."""

import numpy as np
import pytest
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.trainer import Hour, Trainer, compute_log_loss


def build_drifting_hour(number, deviation, compute_margins):
    """The offset's true coefficient is 1. `compute_margins` takes the three features."""
    generator, row_count = np.random.default_rng(number), 40_000
    *features, noise = generator.normal(size=(4, row_count))
    offsets = deviation * noise - 3
    labels = generator.random(row_count) < expit(offsets + compute_margins(*features))
    columns = {f"x{index}": values for index, values in enumerate(features)}
    return Hour(number, {"site": columns | {"offset": offsets, "label": labels}})


def check_last_hour_is_published(trainer, hours):
    for hour_count in range(1, len(hours)):
        assert trainer.run_retrain(hours[:hour_count]).violations == []
    served, result = trainer.model, trainer.run_retrain(hours)
    assert compute_log_loss(result.model, hours[-1]) < 0.97 * compute_log_loss(served, hours[-1])
    assert all("the clicks do not follow it" in violation for violation in result.violations), result.violations
    check_expectation(not result.violations, result.violations)


@pytest.mark.parametrize(
    "deviation", [1.0, pytest.param(0.4, marks=expect_known_issue("a window's candidate lags the drift of its hours"))]
)
def test_a_correct_offset_may_narrow_in_a_window(deviation):
    hours = [build_drifting_hour(number, 1.0, lambda x0, x1, x2: 0.7 * x0 - 0.3 * x1 + 0.7 * x2) for number in range(4)]
    hours.append(build_drifting_hour(4, deviation, lambda x0, x1, x2: 1.4 * x0 - 0.6 * x1 + 1.4 * x2))
    check_last_hour_is_published(Trainer(window=4, offset="offset"), hours)


@pytest.mark.parametrize(
    "factor", [1.0, pytest.param(1.7, marks=expect_known_issue("the candidate lacks part of the features' signal"))]
)
def test_a_correct_offset_may_widen_with_a_strong_l2(factor):
    def compute_margins(x0, x1, x2):
        return 1.5 * x0 - 0.3 * x1 + 0.7 * x2 + 0.5 * (x0**2 - 1)

    hours = [build_drifting_hour(number, 1.2, compute_margins) for number in range(2)]
    hours.append(build_drifting_hour(2, 1.2 * factor, lambda *features: 0.7 + 2.5 * compute_margins(*features)))
    check_last_hour_is_published(Trainer(window=1, offset="offset", l2=0.2), hours)
