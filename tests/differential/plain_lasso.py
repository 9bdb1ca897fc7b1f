"""A check of an elastic net model: Newton's method in extended precision, on an ever less smoothed L1 penalty."""

import numpy as np

from tests.differential.factorization import factorize_gram_matrix, solve_lower, solve_upper
from tests.differential.objective import EXTENDED, Objective, compute_probabilities


def compute_lasso_gap(shards, l1, l2, coefficients, intercept):
    """Return the relative decrease of the objective that the solver finds, starting from the model."""
    objective = Objective(shards, 1.0)
    conversion, point = objective.penalty_factor, objective.convert_to_point(coefficients, intercept)

    def compute_value(point, smoothing):
        raw = point @ conversion
        penalty = l2 / 2 * (raw @ raw) + np.hypot(l1 * raw, smoothing).sum()
        return objective.compute_row_losses(objective.compute_margins(point)).sum() + penalty

    start_value = compute_value(point, 0)
    for smoothing in start_value * np.logspace(-5, -12, 8, dtype=EXTENDED):
        for _ in range(30):
            raw, (opposite, observed) = point @ conversion, compute_probabilities(objective.compute_margins(point))
            roots = np.hypot(l1 * raw, smoothing)
            gradient = conversion @ (raw * (l2 + l1**2 / roots))
            gradient -= (objective.design * (objective.weights * objective.signs * opposite)).sum(axis=1)
            loss_factor = objective.design * np.sqrt(objective.weights * opposite * observed)
            penalty_factor = conversion * np.sqrt(l2 + (l1 * smoothing) ** 2 / roots**3)
            upper, independent = factorize_gram_matrix(np.hstack([loss_factor, penalty_factor]))
            step, value = np.zeros_like(point), compute_value(point, smoothing)
            step[independent] = solve_upper(upper, solve_lower(upper.T, gradient[independent]))
            if gradient @ step < smoothing / 10:
                break
            trials = (point - step * EXTENDED(0.5) ** power for power in range(40))
            if (trial := next((item for item in trials if compute_value(item, smoothing) < value), None)) is None:
                break
            point = trial
    return float(start_value / compute_value(point, 0) - 1)
