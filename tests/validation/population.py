"""Hours that are drawn from a finite population of impressions, on which a model's true log-loss is known."""

import math

import numpy as np
from scipy.optimize import brentq
from scipy.special import expit

from tests.validation.trainer import Hour


class Population:
    """Of every four features, two are normal, one is log-normal, and one is a flag that 1% to 30% of the rows have."""

    def __init__(self, seed, feature_count, click_rate, size=50_000):
        self._generator = generator = np.random.default_rng(seed)
        features = generator.standard_normal((feature_count, size), np.float32)
        features[2::4] = np.exp(0.5 * features[2::4])
        flag_rates = np.exp(generator.uniform(math.log(0.01), math.log(0.3), (len(features[3::4]), 1)))
        features[3::4] = generator.random(features[3::4].shape) < flag_rates
        margins = generator.normal(size=feature_count) @ features
        margins = 0.9 * (margins - margins.mean()) / margins.std()
        intercept = brentq(lambda value: expit(margins + value).mean() - click_rate, -30, 30)
        self._features, self._probabilities, self._click_rate = features, expit(margins + intercept), click_rate
        self._hour_count = 0

    def draw_hour(self, impression_count, sampling_rate=1.0, is_weighted=False, holdout_fraction=0.0):
        """The non-clicks are sampled. Weights correct for that if `is_weighted`, and otherwise offsets do."""
        generator, probabilities = self._generator, self._probabilities
        click_count = max(2, generator.binomial(impression_count, self._click_rate))
        counts = generator.binomial(impression_count - click_count, sampling_rate), click_count
        rows = [
            generator.choice(len(shares), count, p=shares / shares.sum())
            for count, shares in zip(counts, (1 - probabilities, probabilities), strict=True)
        ]
        order = generator.permutation(sum(counts))
        rows, labels = np.concatenate(rows)[order], np.repeat([False, True], counts)[order]
        columns = {f"x{index:03}": values[rows] for index, values in enumerate(self._features)} | {"label": labels}
        columns["is_held_out"] = generator.random(len(rows)) < holdout_fraction
        if is_weighted:
            columns["weight"] = np.where(labels, 1.0, 1 / sampling_rate)
        else:
            columns["offset"] = np.full(len(rows), -math.log(sampling_rate))
        self._hour_count += 1
        return Hour(self._hour_count, {"site": columns})

    def compute_log_loss(self, model):
        margins = np.array(model.coefficients) @ self._features + model.intercept
        return float(np.mean(np.logaddexp(0, margins) - self._probabilities * margins))
