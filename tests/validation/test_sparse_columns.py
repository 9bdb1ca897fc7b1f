"""The loss check on heavy-tailed columns, each of whose coefficients depends on a few rows."""

import numpy as np
import pytest
from scipy.special import expit

from tests.validation.trainer import Hour, Trainer


def draw_columns(generator, row_count):
    columns = {f"spend{index:02}": generator.lognormal(0, 2, row_count) for index in range(24)}
    columns = {name: values * (generator.random(row_count) < 0.01) for name, values in columns.items()}
    columns["x"] = generator.normal(size=row_count)
    return columns | {"label": generator.random(row_count) < expit(columns["x"] - 3.3)}


def compute_log_loss(model, columns):
    margins = np.array(model.coefficients) @ [columns[name] for name in model.feature_names] + model.intercept
    return np.mean(np.logaddexp(0, margins) - expit(columns["x"] - 3.3) * margins)


@pytest.mark.parametrize("seed", range(3))
def test_a_small_hour_is_rejected_and_a_large_one_is_published(seed):
    generator, trainer = np.random.default_rng(seed), Trainer()
    served = trainer.run_retrain([Hour(0, {"site": draw_columns(generator, 200_000)})]).model
    new_rows = draw_columns(generator, 200_000)
    result = trainer.run_retrain([Hour(1, {"site": draw_columns(generator, 12_000)})])
    assert compute_log_loss(result.model, new_rows) > 1.03 * compute_log_loss(served, new_rows)
    assert result.violations
    assert trainer.run_retrain([Hour(2, {"site": draw_columns(generator, 150_000)})]).violations == []


@pytest.mark.parametrize(
    ("segment_share", "served_row_count", "hour_count"), [(0.04, 200_000, 1), (0.12, 200_000, 1), (0.04, 250_000, 6)]
)
def test_a_small_hour_with_a_clickless_segment_passes_the_loss_check(segment_share, served_row_count, hour_count):
    generator, trainer = np.random.default_rng(0), Trainer()

    def run_retrain(number, row_count):
        columns = {f"x{index:02}": generator.normal(size=row_count) for index in range(40)}
        is_in_segment = generator.random(row_count) < segment_share
        labels = (generator.random(row_count) < expit(columns["x00"] - 3.3)) & ~(is_in_segment & (number > 0))
        return trainer.run_retrain(
            [Hour(number, {"site": columns | {"segment": 1.0 * is_in_segment, "label": labels}})]
        )

    served = run_retrain(0, served_row_count)
    for number in range(1, hour_count + 1):
        trainer.publish_result(served)
        violations = run_retrain(number, 25_000).violations
        assert ["the segment segment=1" in item for item in violations] == [True] * (segment_share > 0.05)


def test_a_segment_whose_clicks_have_stopped_is_no_extrapolation():
    generator, trainer = np.random.default_rng(0), Trainer()
    for number in range(2):
        values, is_in_segment = generator.normal(size=50_000), generator.random(50_000) < 0.03
        labels = (generator.random(50_000) < expit(values - 3)) & ~(is_in_segment & (number == 1))
        hour = Hour(number, {"site": {"x": values, "segment": 1.0 * is_in_segment, "label": labels}})
        assert trainer.run_retrain([hour]).violations == []
