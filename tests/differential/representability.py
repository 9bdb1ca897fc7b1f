"""Whether a model with float64 parameters can be within GAP_TOLERANCE of the optimum.

Near the optimum, float64 models form a lattice. Rounding each parameter separately can miss a close lattice point: for
a column of 4e15 + [0, 20), moving the coefficient by thousands of ulps can cancel the intercept's rounding error.
"""

from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from tests.differential.factorization import factorize_vectors
from tests.differential.objective import EXTENDED, Objective, compute_probabilities
from tests.differential.plain_newton import GAP_TOLERANCE, solve_newton


@dataclass(frozen=True)
class Representability:
    # The gap of the optimum with each parameter rounded to the nearest float64.
    rounded_gap: float
    # The best float64 (coefficients, intercept) that the search found, and its gap.
    best_model: tuple[list[float], float]
    best_gap: float
    # If `rounded_gap` exceeds GAP_TOLERANCE, the features for which an error of one ulp in the coefficient costs at
    # least 1% of it, the most expensive first. Otherwise empty.
    limiting_columns: tuple[int, ...]

    @property
    def is_representable(self):
        """True is proven by `best_model`. False relies on an approximate closest-vector search."""
        return self.best_gap <= GAP_TOLERANCE


def find_close_lattice_point(basis, coordinates):
    """Return integers z with a small norm of (z - coordinates) @ basis, by LLL reduction and Babai's rounding."""
    transform = np.eye(len(basis), dtype=EXTENDED)
    index = 1
    while index < len(basis):
        _, upper, _ = factorize_vectors(transform @ basis)
        for earlier in reversed(range(index)):
            multiple = np.rint(upper[earlier, index] / upper[earlier, earlier])
            transform[index] -= multiple * transform[earlier]
            upper[:, index] -= multiple * upper[:, earlier]
        if np.hypot(upper[index, index], upper[index - 1, index]) < 0.85 * upper[index - 1, index - 1]:
            transform[[index - 1, index]] = transform[[index, index - 1]]
            index = max(index - 1, 1)
        else:
            index += 1
    orthonormal, upper, _ = factorize_vectors(transform @ basis)
    integers = np.zeros_like(coordinates)
    for index in reversed(range(len(basis))):
        integers += (
            np.rint(orthonormal[index] @ ((coordinates - integers) @ basis) / upper[index, index]) * transform[index]
        )
    return integers


def round_jointly(objective, optimum, ulps):
    """Return float64 parameters near the optimum in the Hessian's norm. The intercept is last."""
    exact = [*optimum.coefficients, optimum.intercept]
    parameters = np.array([float(value) for value in exact])
    margins = objective.compute_margins(objective.convert_to_point(optimum.coefficients, optimum.intercept))
    opposite, observed = compute_probabilities(margins)
    # The squared norm of a combination of these vectors is the second-order gap of that many ulps.
    row_scales = np.sqrt(objective.weights * opposite * observed / (2 * optimum.objective_value))
    vectors = objective.raw_design * ulps[:, None] * row_scales
    norms = np.sqrt(np.square(vectors).sum(axis=1))
    coarse = np.flatnonzero(norms**2 >= GAP_TOLERANCE / 100)
    # The ridge makes the lattice nonsingular, and bounds the integers so that the quadratic model stays valid.
    ridge = 1e-14 * np.diag(np.maximum(norms[coarse], 1))
    basis = factorize_vectors(np.hstack([vectors[coarse], ridge]))[1].T
    errors = [float((exact[index] - Fraction(parameters[index])) / Fraction(ulps[index])) for index in coarse]
    parameters[coarse] += find_close_lattice_point(basis, np.array(errors, EXTENDED)) * ulps[coarse]
    return parameters


def check_representability(shards, l2, optimum=None):
    """Return the `Representability` of `optimum`, the `Solution` for `shards` and `l2`, computed if omitted."""
    objective, optimum = Objective(shards, l2), optimum or solve_newton(shards, l2)
    exact = [*optimum.coefficients, optimum.intercept]
    rounded = np.array([float(value) for value in exact])
    ulps = np.spacing(np.abs(rounded))

    def compute_parameter_gap(parameters):
        return float(objective.evaluate_model(parameters[:-1], parameters[-1]) / optimum.objective_value - 1)

    def list_neighbours(parameters, index):
        return [
            [*parameters[:index], parameters[index] + sign * Fraction(ulps[index]), *parameters[index + 1 :]]
            for sign in (-1, 1)
        ]

    best, rounded_gap, columns = rounded, compute_parameter_gap(rounded), []
    if rounded_gap > GAP_TOLERANCE:
        costs = [max(map(compute_parameter_gap, list_neighbours(exact, index))) for index in range(len(exact) - 1)]
        columns = [int(index) for index in np.argsort(costs)[::-1] if costs[index] >= GAP_TOLERANCE / 100]
        best = min(rounded, round_jointly(objective, optimum, ulps), key=compute_parameter_gap)
        # A saturated sentinel row has no curvature: it only needs the rounding error to have the right sign.
        for index in columns:
            best = min(best, *list_neighbours(best, index), key=compute_parameter_gap)
    *coefficients, intercept = map(float, best)
    best_gap = compute_parameter_gap([*coefficients, intercept])
    return Representability(rounded_gap, (coefficients, intercept), best_gap, tuple(columns))
