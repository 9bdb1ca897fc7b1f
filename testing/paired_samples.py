"""Samples of rows that two models have scored, from populations whose metrics are known."""

import numpy as np
from scipy.special import expit

from detnewton.formats.reports import Metrics
from detnewton.numerics.grouped_metrics import GroupedMetrics, GroupedRows
from testing.metrics import compute_expected_metrics

SCENARIOS = "similar", "better", "miscalibrated", "tied", "weighted", "click rates"


def compute_rate_metrics(labels, probabilities, weights):
    """Return scikit-learn's metrics, for which a row with a click rate becomes a click and a non-click."""
    labels, weights = np.asarray(labels, float), np.asarray(weights, float)
    class_weights = np.concatenate([weights * (1 - labels), weights * labels])
    metrics = compute_expected_metrics(np.repeat([0, 1], len(labels)), np.tile(probabilities, 2), class_weights)
    return metrics | {"row_count": len(labels)}


def compute_differences(labels, weights, margins):
    first, second = (compute_rate_metrics(labels, expit(item), weights) for item in margins)
    return np.array([first[name] - second[name] for name in Metrics.__struct_fields__])


def draw_population(scenario, row_count, generator):
    """Return the labels, the weights and both models' margins."""
    true_margins, weights = generator.normal(-3.3, 1, row_count), np.ones(row_count)
    margins = true_margins + generator.normal(0, [[0.2], [0.8 if scenario == "better" else 0.25]], (2, row_count))
    labels = (generator.random(row_count) < expit(true_margins)).astype(float)
    if scenario == "miscalibrated":
        margins[1] += 0.5
    elif scenario == "tied":
        margins = margins.round()
    elif scenario == "weighted":
        weights = generator.lognormal(0, 1, row_count)
    elif scenario == "click rates":
        impression_counts = generator.geometric(0.1, row_count)
        labels, weights = (
            generator.binomial(impression_counts, expit(true_margins)) / impression_counts,
            impression_counts,
        )
    return labels, weights.astype(float), margins


def measure_coverage(scenario, row_count, sample_count, population_size):
    """Return the share of the samples that have intervals, and for each metric the share of those that cover it."""
    generator = np.random.default_rng(0)
    labels, weights, margins = draw_population(scenario, population_size, generator)
    bins = np.array([np.unique(item, return_inverse=True)[1] for item in margins])
    expected, ratios = compute_differences(labels, weights, margins), []
    for batch in np.array_split(np.arange(sample_count), 1 + row_count * sample_count // 10**6):
        groups = np.arange(len(batch)).repeat(row_count)
        indices = generator.integers(population_size, size=len(groups))
        blocks = [GroupedRows(groups, labels[indices], weights[indices], margins[:, indices], bins[:, indices])]
        metrics = GroupedMetrics(blocks.copy, len(batch), 2)
        ratios.append(np.abs(metrics.values[0] - metrics.values[1] - expected[:, None]) / metrics.compute_half_widths())
    ratios = np.hstack(ratios)
    has_interval = ~np.isnan(ratios[0])
    return has_interval.mean(), (ratios <= 1).sum(axis=1) / max(1, has_interval.sum())
