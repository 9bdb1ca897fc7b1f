"""The snapshots of a first window that contradict each other."""

import numpy as np
import pytest

from tests.validation.site_hours import build_hour
from tests.validation.trainer import Trainer


def build_window(inversions, intercept, inverted_row_count=3000):
    hours = [build_hour(n, inverted_row_count if item else 3000, intercept) for n, item in enumerate(inversions)]
    for hour, is_inverted in zip(hours, inversions, strict=True):
        for columns in hour.sites.values():
            columns["label"] ^= bool(is_inverted)
    return hours


@pytest.mark.parametrize("intercept", [-3.5, -1.5, -0.5, 0.0])
@pytest.mark.parametrize("inversions", [(0, 1), (1, 0), (0, 1, 1, 0), (0, 0, 1, 1)], ids=str)
def test_a_tie_is_rejected_and_the_next_hour_decides(inversions, intercept):
    trainer, hours = Trainer(window=5), build_window([*inversions, 0], intercept)
    [violation] = trainer.run_retrain(hours[:-1]).violations
    assert "contradict each other" in violation
    result = trainer.run_retrain(hours)
    assert (result.violations, sorted(result.skipped)) == ([], [f"hour-{n}" for n in np.flatnonzero(inversions)])


@pytest.mark.parametrize("intercept", [-3.5, 0.0])
@pytest.mark.parametrize("inverted_row_count", [3000, 20_000])
def test_a_majority_decides_whatever_the_sizes_are(intercept, inverted_row_count):
    result = Trainer(window=3).run_retrain(build_window((0, 0, 1), intercept, inverted_row_count))
    assert "its labels are inverted" in result.violations[-1] and result.skipped == {}
    result = Trainer(window=3).run_retrain(build_window((0, 1, 0), intercept, inverted_row_count))
    assert (result.violations, list(result.skipped)) == ([], ["hour-1"])


def test_inflated_clicks_do_not_get_the_healthy_hour_skipped():
    hours = [build_hour(0, intercept=-4.0), build_hour(1, intercept=-1.0)]
    [violation] = Trainer(window=2).run_retrain(hours).violations
    assert "contradict each other" in violation


def test_many_uninformative_flags_do_not_hide_a_contradiction():
    generator, hours = np.random.default_rng(0), [build_hour(n, 1000, 0.0, 0.5) for n in range(2)]
    for hour in hours:
        for columns in hour.sites.values():
            columns |= {f"flag_{index}": generator.random(1000) < 0.01 for index in range(400)}
            columns["label"] ^= bool(hour.number)
    assert "contradict each other" in Trainer(window=2, l2=1e-3).run_retrain(hours).violations[0]
