"""The check for default values in the hour after a publication with `gate = false`."""

import numpy as np
from msgspec.structs import replace
from scipy.special import expit

from tests.validation.trainer import Hour, Trainer

ROW_COUNT = 20_000


def build_hour(number, has_default_value):
    generator = np.random.default_rng(number)
    values, other_values = generator.normal(size=(2, ROW_COUNT))
    labels = generator.random(ROW_COUNT) < expit(0.6 * values + other_values - 2)
    if has_default_value:
        values[::25] = -30
    return Hour(number, {"a": {"x": values, "y": other_values, "label": labels}})


def find_violations_after_ungated_hour(has_ungated_default_value):
    trainer = Trainer(window=1)
    for number, gate in enumerate([True, True, False]):
        trainer.settings = replace(trainer.settings, gate=gate)
        assert trainer.run_retrain([build_hour(number, has_ungated_default_value and not gate)]).violations == []
    trainer.settings = replace(trainer.settings, gate=True)
    return trainer.run_retrain([build_hour(3, True)]).violations


def test_value_that_the_ungated_hour_has_introduced_is_accepted():
    assert find_violations_after_ungated_hour(True) == []


def test_new_default_value_is_rejected_after_an_ungated_hour():
    assert "'x' is outside its accepted range" in str(find_violations_after_ungated_hour(False))
