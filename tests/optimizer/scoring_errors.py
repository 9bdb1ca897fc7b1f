"""Rows whose margins cancel large terms, and the rounding error of scoring them."""

from fractions import Fraction

import numpy as np
from scipy.special import expit

from detnewton.optimizer.request import build_task

ROW_COUNT = 4000


def generate_timestamp_rows(kind, feature_count, term_size, seed=0):
    """Return `feature_count` columns that the model fits badly, then two timestamps with terms of about `term_size`."""
    generator = np.random.default_rng(seed)
    delays, counts = generator.exponential(size=ROW_COUNT), generator.poisson(1.5, (ROW_COUNT, feature_count))
    starts = generator.integers(1.7e12, 1.7001e12, ROW_COUNT)
    columns, margins = counts, 2 * np.sin(2 * counts[:, 0]) + 0.3 * counts[:, 0]
    if kind == "fractions":
        columns = np.log1p(counts)
    elif kind == "interaction":
        columns = counts > 1
        margins = 4 * (columns[:, 0] != columns[:, 1]) + 0.5 * columns[:, 0] - 1
    features = np.column_stack([columns, starts, starts + np.rint(1.7e12 / term_size * delays)])
    return features, generator.random(ROW_COUNT) < expit(margins - delays)


def compute_largest_error(model, features, labels, offsets=None):
    """Return the largest relative change of the loss over several readers and orders."""
    offsets = np.zeros(len(labels)) if offsets is None else offsets
    factors = np.array([*model.coefficients, model.intercept, 1.0])
    cells = np.column_stack([features, np.ones(len(labels)), offsets])
    is_large = np.abs(cells * factors).max(axis=0) > 1e3
    large_factors = list(map(Fraction, factors[is_large]))
    exact = cells[:, ~is_large] @ factors[~is_large]
    exact += [float(np.dot(large_factors, list(map(Fraction, row)))) for row in cells[:, is_large]]
    terms, generator = (cells * factors).T, np.random.default_rng(0)
    scored = [model.compute_margins(features, offsets), sum(terms), sum(terms[::-1])]
    scored += [sum(terms[generator.permutation(len(terms))]) for _ in range(50)]
    scored += [sum(terms[-3:1:-1], terms[0] + terms[1]) + terms[-2] + terms[-1]]
    exact_loss, *losses = np.logaddexp(0, (1 - 2.0 * labels) * np.array([exact, *scored])).mean(axis=1)
    return np.abs(np.array(losses) / exact_loss - 1).max()


def count_scoring_rounds(result):
    return sum(bool(build_task(entry.state).scoring_query) for entry in result.rounds)
