"""A plain damped Newton solver in extended precision: the reference of the differential tests.

A small Newton decrement does not prove optimality: one row with a sentinel can supply nearly all the curvature of a
column and none of the loss. The solver stops on a duality certificate instead. Let q be a row's probability of the
opposite label, and c the change of its signed margin under the Newton step. The values q - q (1 - q) c satisfy the
dual's equality constraints. If they all lie in [0, 1], the duality gap is at most the squared decrement. Losses are
nonnegative, so the lower bound also holds when some rows are omitted, and the gap bound then grows by their loss.
This certifies the infimum of quasi-separated data with l2 = 0.
"""

from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from tests.differential.factorization import factorize_gram_matrix, factorize_vectors, solve_lower, solve_upper
from tests.differential.objective import EXTENDED, Objective, compute_distinct_median, compute_probabilities

GAP_TOLERANCE = 1e-8
CERTIFIED_GAP = 1e-13
ARMIJO_FRACTION = 1e-4
MAX_ITERATION_COUNT = 300
MAX_HALVING_COUNT = 400


@dataclass(frozen=True)
class Solution:
    coefficients: tuple[Fraction, ...]
    intercept: Fraction
    # Attained by this model, so an upper bound on the optimum even if `converged` is false.
    objective_value: EXTENDED
    # The relative gap is certified to be at most CERTIFIED_GAP.
    converged: bool
    # Loss evaluations, the start and the line search included, up to the first iterate within GAP_TOLERANCE, plus one
    # if half that iterate's squared decrement exceeds GAP_TOLERANCE. None unless `converged`.
    evaluation_count: int | None


@dataclass(frozen=True)
class NewtonStep:
    direction: np.ndarray
    squared_decrement: EXTENDED
    # Rows whose dual value leaves [0, 1], with a factor of 2 to spare for rounding errors.
    infeasible_rows: np.ndarray
    rank: int


def build_hessian_factor(objective, curvatures):
    """Return the matrix F for which the Hessian is F @ F.T."""
    return np.hstack([objective.design * np.sqrt(curvatures), objective.penalty_factor])


def compute_newton_step(objective, point, margins, weights, parameters):
    """Return the Newton step that changes only the `parameters` indices."""
    opposite, observed = compute_probabilities(margins)
    gradient = objective.penalty_factor @ (point @ objective.penalty_factor)
    gradient -= (objective.design * (weights * objective.signs * opposite)).sum(axis=1)
    hessian_factor = build_hessian_factor(objective, weights * opposite * observed)
    upper, factorized = factorize_gram_matrix(hessian_factor[parameters])
    independent = parameters[factorized]
    whitened_gradient = solve_lower(upper.T, gradient[independent])
    direction = np.zeros_like(point)
    direction[independent] = -solve_upper(upper, whitened_gradient)
    changes = objective.signs * np.dot(direction, objective.design)
    infeasible_rows = (weights * opposite > 0) & ((observed * changes > 0.5) | (opposite * changes < -0.5))
    return NewtonStep(direction, whitened_gradient @ whitened_gradient, infeasible_rows, len(independent))


def select_independent_parameters(objective, rows):
    """Return a largest set of parameters that `rows` determine. Equilibration removes the scale of sentinels."""
    if objective.l2 > 0:
        return np.arange(len(objective.design))
    scales = [compute_distinct_median(row[row > 0]) if row.any() else 1 for row in objective.design_magnitudes]
    scaled = objective.design[:, rows] / np.array(scales)[:, None]
    return factorize_gram_matrix(scaled / np.abs(scaled).max(axis=0))[1]


def certify_optimum(objective, point, margins, value, step):
    """Return whether the duality certificate bounds the gap at `point` by CERTIFIED_GAP."""
    losses = objective.compute_row_losses(margins)
    omitted = losses == 0
    while step.squared_decrement + losses[omitted].sum() <= CERTIFIED_GAP * value:
        if not step.infeasible_rows.any():
            return step.rank == len(point) or step.rank >= len(select_independent_parameters(objective, ~omitted))
        omitted |= step.infeasible_rows
        parameters = select_independent_parameters(objective, ~omitted)
        step = compute_newton_step(objective, point, margins, np.where(omitted, 0, objective.weights), parameters)
    return False


def search_line(objective, point, margins, value, step):
    """Return (point, margins, value, evaluation count) at the first halving that meets Armijo's condition, or None."""
    # While a sentinel row saturates, the true decrease is below the rounding error, and the step must still be taken.
    magnitudes = np.dot(np.abs(point), objective.design_magnitudes)
    rounding_error = 1e-18 * (value + (objective.weights * compute_probabilities(margins)[0]) @ magnitudes)
    for halving_count in range(MAX_HALVING_COUNT):
        step_size = EXTENDED(0.5) ** halving_count
        trial_point = point + step_size * step.direction
        trial_margins = objective.compute_margins(trial_point)
        trial_value = objective.compute_value(trial_point, trial_margins)
        if trial_value <= value - ARMIJO_FRACTION * step_size * step.squared_decrement + rounding_error:
            return trial_point, trial_margins, trial_value, halving_count + 1
    return None


def compute_cold_start(objective):
    """Return zero coefficients, and as intercept the weighted log-odds minus the weighted mean offset."""
    positive, negative = objective.weights[objective.signs > 0].sum(), objective.weights[objective.signs < 0].sum()
    if not (positive and negative):
        raise ValueError(f"both labels need positive weight: label 1 has {positive}, label 0 has {negative}")
    point = np.zeros(len(objective.design), EXTENDED)
    point[-1] = np.log(positive / negative) - objective.weights @ objective.offsets
    return point


def solve_newton(shards, l2, start=None):
    """Minimize the objective on `shards` from `start`, a pair (coefficients, intercept), or from the cold start."""
    objective = Objective(shards, l2)
    point = compute_cold_start(objective) if start is None else objective.convert_to_point(*start)
    margins = objective.compute_margins(point)
    value = objective.compute_value(point, margins)
    parameters = select_independent_parameters(objective, objective.weights > 0)
    evaluation_count, iterates, converged = 1, [], False
    for _ in range(MAX_ITERATION_COUNT):
        if l2 == 0 and (margins > objective.signs * objective.offsets).all():
            break  # The data are separable: the infimum is 0, and no relative gap exists.
        step = compute_newton_step(objective, point, margins, objective.weights, parameters)
        iterates.append((value, evaluation_count + int(step.squared_decrement / 2 > GAP_TOLERANCE * value)))
        if converged := bool(certify_optimum(objective, point, margins, value, step)):
            break
        accepted = search_line(objective, point, margins, value, step)
        if accepted is None or np.array_equal(accepted[0], point) or np.abs(accepted[0]).max() > 1e100:
            break
        point, margins, value, trial_count = accepted
        evaluation_count += trial_count
    counts = [count for iterate_value, count in iterates if iterate_value <= value * (1 + EXTENDED(GAP_TOLERANCE))]
    model = objective.convert_to_model(point)
    return Solution(*model, objective.evaluate_model(*model), converged, counts[0] if converged else None)


def compute_objective(shards, l2, coefficients, intercept):
    return Objective(shards, l2).evaluate_model(coefficients, intercept)


def compute_gap(shards, l2, coefficients, intercept, optimum=None):
    """Return (objective - optimum) / optimum for a model, taking its numbers as exact.

    `optimum` is the `Solution` for the same `shards` and `l2`, computed if omitted. If it has not converged, the
    result is a lower bound on the gap.
    """
    optimum = optimum or solve_newton(shards, l2)
    return float(compute_objective(shards, l2, coefficients, intercept) / optimum.objective_value - 1)


def compute_shard_influences(shards, l2):
    """Return each shard's Cook's distance at the optimum, plus the variance that omitting the shard would add."""
    objective, optimum = Objective(shards, l2), solve_newton(shards, l2)
    margins = objective.compute_margins(objective.convert_to_point(optimum.coefficients, optimum.intercept))
    opposite, observed = compute_probabilities(margins)
    curvatures = objective.weights * opposite * observed
    orthonormal, upper, independent = factorize_vectors(build_hessian_factor(objective, curvatures))
    row_gradients = objective.design[independent] * (objective.weights * objective.signs * opposite)
    influences = []
    for shard_index in range(len(shards)):
        rows = np.flatnonzero(objective.shard_indices == shard_index)
        whitened_rows = orthonormal[:, rows].astype(float)
        leverages, axes = np.linalg.eigh(whitened_rows @ whitened_rows.T)
        remaining = np.maximum(1 - leverages, 1e-12)
        displacement = solve_lower(upper.T, row_gradients[:, rows].sum(axis=1)) @ axes / remaining
        influences.append(displacement @ displacement + (leverages / remaining).sum() / len(margins))
    return np.array(influences)
