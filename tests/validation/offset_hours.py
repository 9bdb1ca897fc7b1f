"""Seeded hours with an offset column, and transforms that corrupt it."""

import math

import numpy as np
import pytest
from scipy.special import expit

from tests.validation.trainer import Hour, Trainer

FAULTS = pytest.mark.parametrize(
    "transform",
    [
        pytest.param(lambda offsets: 10 * offsets, id="times 10"),
        pytest.param(lambda offsets: 3 * (offsets + 2.5) - 2.5, id="spread times 3"),
        pytest.param(lambda offsets: offsets / math.log(10), id="decimal logarithm"),
        pytest.param(lambda offsets: np.full_like(offsets, -2.5), id="constant"),
        pytest.param(lambda offsets: offsets + 2, id="plus 2"),
        pytest.param(lambda offsets: offsets - 2, id="minus 2"),
        pytest.param(expit, id="probabilities"),
    ],
)


def build_hour(number, transform=lambda offsets: offsets, shift=0.0, spread=1.0, lift=0.0, sampling_rates=(1.0, 1.0)):
    """The clicks follow `shift` and `spread`, but not `transform`. `sampling_rates` are of each half of the rows."""
    generator, row_count = np.random.default_rng(number), 20_000
    relevance, position = generator.normal(size=(2, row_count))
    offsets = shift - 2.5 + spread * (0.7 * generator.normal(size=row_count) + 0.7 * relevance)
    labels = generator.random(row_count) < expit(offsets + 0.3 * relevance - 0.5 * position + lift)
    rates = np.repeat(sampling_rates, row_count // 2)
    columns = {"relevance": relevance, "position": position, "label": labels}
    columns["offset"] = transform(offsets - np.log(rates))
    is_kept = labels | (generator.random(row_count) < rates)
    return Hour(number, {"site": {name: values[is_kept] for name, values in columns.items()}})


def start_trainer(window):
    trainer, hours = Trainer(window=window, offset="offset"), [build_hour(number) for number in range(3)]
    assert [trainer.run_retrain(hours[:count]).violations for count in (2, 3)] == [[], []]
    return trainer, hours
