"""P5: a round's step and model, recomputed in 60-digit decimal arithmetic.

This module and `replayed_points` were written from docs/method.md alone, and use its symbols in their docstrings.
"""

import decimal
import math
from decimal import Decimal
from functools import cached_property

import numpy as np

from tests.faults.harness.decimal_algebra import (
    compute_relative_error,
    convert_vector,
    is_positive_definite,
    solve_system,
    unpack_matrix,
)
from tests.faults.harness.replayed_points import Pair, Point, ReplayedPoints, get_gradient_sum
from tests.faults.harness.training_data import restore_coefficients

_DIGIT_COUNT = 60
_SMALLEST_SCALE = Decimal("1e-300")
_FLOAT64_TOLERANCE = Decimal("1e-14")
"""Relative: what a few float64 operations may lose."""


def compute_errors(stored):
    """Return the relative errors of the step, of the model, and of the reference and the checkpoint that follow."""
    with decimal.localcontext(prec=_DIGIT_COUNT):
        replay = _Replay(stored)
        return {
            "step": replay.compute_step_error(),
            "model": replay.compute_model_error(),
            "reference": replay.compute_reference_error(),
            "checkpoint": replay.compute_checkpoint_error(),
        }


class _Replay:
    def __init__(self, stored):
        self._stored = stored
        self._points = points = ReplayedPoints(stored)
        self._decision, self._task, self._shares = points.decision, points.task, points.shares
        self._origin, loss_gradient = points.find_origin()
        self._dimension = len(self._origin)
        self._l2, self._l1 = (convert_vector(points.frame["penalty"][name]) for name in ("l2", "l1"))
        self._gradient = loss_gradient + self._l2 * self._origin
        self._recorded_step = convert_vector(stored.record["step"]["step"])
        self._reference = stored.parent_reference if self._decision["uses_reference"] else None
        self._has_stored_transform = bool(self._reference) and self._reference["transform"] is not None
        self._transform = self._build_transform()
        self._penalty = (self._transform * self._l2) @ self._transform.T
        self._matrices = {group: self._build_matrix(group) for group in self._shares}

    def compute_step_error(self):
        expected = self._compute_step() if self._decision["length"] else 0 * self._origin
        return compute_relative_error(self._convert_move(self._recorded_step), self._convert_move(expected))

    def compute_model_error(self):
        """Section 4. Each entry is compared by itself, because the intercept may dwarf the coefficients."""
        model = self._stored.record["model"]
        ordered = [value for _, value in sorted(zip(model["feature_names"], restore_coefficients(model), strict=True))]
        actual = convert_vector([*ordered, model["intercept"]])
        origin = 0 * self._origin if self._decision["restarts_cold"] else self._origin
        move = -Decimal(self._decision["length"]) * self._recorded_step
        move[-1] += Decimal(self._decision["intercept_shift"])
        expected = origin + move
        expected[-1] -= (actual - origin)[:-1] @ self._points.origins
        scales = np.maximum(abs(expected), np.maximum(abs(origin), abs(move)))
        return float(max(abs(actual - expected) / np.maximum(scales, _SMALLEST_SCALE)))

    def compute_reference_error(self):
        if (reference := self._get_new_reference()) is None:
            return 0.0
        return max(
            compute_relative_error(
                unpack_matrix(convert_vector(reference[group]), self._dimension).ravel(), matrix.ravel()
            )
            for group, matrix in self._matrices.items()
        )

    def compute_checkpoint_error(self):
        """The next round reads its points and pairs from the checkpoint, so each must be one that was replayed."""
        state, errors = self._stored.result["optimizer"], [0.0]
        parent = self._points.state
        chain = [*map(Point.decode, filter(None, [parent["accepted"]])), *self._points.chain]
        known_points = {point.round_number: point for point in chain}
        if self._returns_to_exact_point():
            exact_points = map(Point.decode, filter(None, [parent["summary_phase"].get("exact_point")]))
            known_points = {point.round_number: point for point in exact_points}
        for point in map(Point.decode, filter(None, [state["accepted"], *state["points"]])):
            expected = known_points.get(point.round_number)
            errors.append(_compare_points(point, expected) if expected else math.inf)
        for pair, expected in zip(map(Pair.decode, state["pairs"][::-1]), self._points.pairs[::-1], strict=False):
            errors.append(compute_relative_error(pair.step, expected.step))
            errors += [
                compute_relative_error(change, expected.changes[group]) for group, change in pair.changes.items()
            ]
        return max(errors)

    def _returns_to_exact_point(self):
        """Return whether a round on sampled rows plans other rows, with which only the last exact sums compare."""
        state, source = self._stored.result["optimizer"], self._task.get("summary_query", {}).get("source", "files")
        return source != "files" and not state["points"] and state.get("summary_phase", {}).get("source") != source

    def _build_transform(self):
        """Return F."""
        if self._has_stored_transform:
            return np.triu(unpack_matrix(convert_vector(self._reference["transform"]), self._dimension))
        basis = {name: convert_vector(values) for name, values in self._points.frame["basis"].items()}
        transform = np.diag(np.append(1 / basis["scales"], Decimal(1)))
        transform[:-1, -1] = (basis["origins"] - basis["centers"]) / basis["scales"]
        return transform

    def _convert_move(self, move):
        return solve_system(self._transform.T, move)

    def _get_new_reference(self):
        is_new = self._decision["adopts_hessians"] and not self._decision["changes_basis"]
        return self._stored.result_reference["hessians"] if is_new else None

    def _build_matrix(self, group):
        """Return R[group]."""
        if self._reference:
            matrix = unpack_matrix(convert_vector(self._reference["hessians"][group]), self._dimension)
            packed = self._reset_columns(matrix)[np.triu_indices(self._dimension)]
        else:
            identity = np.eye(self._dimension)[np.triu_indices(self._dimension)]
            packed = convert_vector(self._points.frame["mean_curvature"] * identity)
        sums = self._stored.record["inputs"]["hessian_sums"]
        senders = [item for item in self._points.responses if item.group == group and self._is_sender(item)]
        if self._decision["adopts_hessians"] and senders:
            total = sum(convert_vector(sums[site]) for site in {response.site for response in senders})
            packed = total / sum(response.weight for response in senders)
        is_exact = self._has_stored_transform or (self._reference and not self._decision["adopts_hessians"])
        return unpack_matrix(packed if is_exact else self._round_to_float32(packed, group), self._dimension)

    def _is_sender(self, response):
        kind = self._task["kind"]
        is_asked = kind == "renewal" or response.worker in self._task["hessian_senders"]
        return kind == "pooled" or (is_asked and not response.is_supplement)

    @cached_property
    def _inverse(self):
        """The inverse of F."""
        return np.array([self._convert_move(column) for column in np.eye(self._dimension, dtype=int) * Decimal(1)])

    def _reset_columns(self, matrix):
        old, new = (
            {name: convert_vector(values) for name, values in item["basis"].items()}
            for item in (self._reference, self._points.frame)
        )
        is_constant = new["centers"] == new["origins"]
        is_reset = (old["centers"] != new["centers"]) & (is_constant | (old["centers"] == old["origins"]))
        if not is_reset.any():
            return matrix
        raw = self._inverse @ matrix @ self._inverse.T
        variances = abs(new["scales"] ** 2 - self._l2[:-1] / Decimal(self._points.frame["mean_curvature"]))
        for column in np.flatnonzero(is_reset):
            raw[column] = (new["centers"] - new["origins"])[column] * raw[-1]
            raw[:, column] = (new["centers"] - new["origins"])[column] * raw[:, -1]
            raw[column, column] += 0 if is_constant[column] else variances[column] * raw[-1, -1]
        return self._transform @ raw @ self._transform.T

    @cached_property
    def _raw_damping(self):
        """D."""
        if not (factor := Decimal(self._decision.get("raw_damping", 0))):
            return 0
        total = sum(share * self._matrices[group] for group, share in self._shares.items())
        diagonal, columns = abs((self._inverse @ total @ self._inverse.T).diagonal()), self._transform[:, :-1]
        magnitudes = diagonal[:-1] + diagonal[-1] * self._points.origins**2
        return columns * np.minimum(factor * magnitudes, Decimal("1e-6") * diagonal[:-1]) @ columns.T

    def _round_to_float32(self, values, group):
        """A value within float64's error of a tie may round either way. The new reference shows which way it did."""
        lower, upper = ((values * (1 + sign * _FLOAT64_TOLERANCE)).astype(np.float32) for sign in (-1, 1))
        reference = self._get_new_reference()
        return convert_vector(
            np.where(upper == reference[group], upper, lower).tolist() if reference else lower.tolist()
        )

    def _convert_pairs(self):
        """Return (s, y by group, ȳ) for each pair in use."""
        pairs = []
        for pair in self._points.pairs[len(self._points.pairs) - self._decision["pair_count"] :]:
            step, changes = self._convert_move(pair.step), {g: self._transform @ y for g, y in pair.changes.items()}
            total_change = sum(self._shares[group] * change for group, change in changes.items()) + self._penalty @ step
            pairs.append((step, changes, total_change))
        assert len(pairs) == self._decision["pair_count"], "the chain has too few pairs"
        return pairs

    def _combine_matrices(self, matrices):
        """Return damp(Λ + D + Σ share[g] matrices[g])."""
        total = (
            self._penalty + self._raw_damping + sum(share * matrices[group] for group, share in self._shares.items())
        )
        damping = Decimal(self._decision["damping"])
        while not is_positive_definite(damped := total + damping * np.diag(total.diagonal())):
            assert 0 < damping < 1e30, "no damping makes the matrix positive definite"
            damping *= 10
        return damped

    def _compute_step(self):
        """Sections 2 and 3."""
        pairs, updated = self._convert_pairs(), dict(self._matrices)
        residual = self._transform @ self._gradient
        if self._decision["initial_scale"] is not None:
            return self._transform.T @ _apply_lbfgs(pairs, Decimal(self._decision["initial_scale"]), residual)
        for step, changes, _ in pairs:
            for group, change in changes.items():
                product = updated[group] @ step
                if step @ change > 0 and step @ product > 0:
                    updated[group] = updated[group] + _square_vector(change, step) - _square_vector(product, step)
        matrix = self._combine_matrices(updated)
        if any(self._l1):
            return self._solve_lasso(matrix)
        direction = solve_system(matrix, residual)
        for group, exponent in self._decision["exponents"].items():
            average, target = self._average_steps(group, Decimal(exponent))
            direction += average - solve_system(
                self._combine_matrices(self._matrices | {group: updated[group]}), target
            )
        if self._decision["corrects_secant"]:
            step, _, total_change = pairs[-1]
            direction += step * ((step @ residual - total_change @ direction) / (step @ total_change))
        return self._transform.T @ direction

    def _average_steps(self, group, exponent):
        """Return `average` and `target`."""
        index = self._decision["candidate"]
        responses = [item for item in self._points.responses if item.group == group and not item.is_supplement]
        largest = max(response.steps[-1] for response in responses)
        weights = [response.weight * (exponent * (response.steps[-1] - largest)).exp() for response in responses]
        average = difference = 0
        for weight, response in zip(weights, responses, strict=True):
            share = weight / sum(weights)
            average += share * response.steps[:-1].reshape(-1, self._dimension)[index]
            difference += share * self._points.compute_base_difference(response, index) / response.weight
        target = convert_vector(self._task["targets"][group][index])
        return average, self._transform @ (target + Decimal(self._task["frame"]["group_shares"][group]) * difference)

    def _solve_lasso(self, matrix):
        """Change one sign or zero at a time until the optimality conditions hold. The recorded signs are the start."""
        hessian, origin, l1 = self._inverse @ matrix @ self._inverse.T, self._origin, self._l1
        signs = np.sign(origin - self._recorded_step)
        for _ in range(10 * self._dimension):
            is_free, step = (signs != 0) | (l1 == 0), origin.copy()
            target = self._gradient + l1 * signs - hessian @ np.where(is_free, Decimal(0), origin)
            step[is_free] = solve_system(hessian[is_free][:, is_free], target[is_free])
            slopes = hessian @ step - self._gradient
            is_violated = np.where(is_free, l1 * signs * (origin - step) < 0, abs(slopes) > l1)
            if not is_violated.any():
                return step
            index = np.flatnonzero(is_violated)[0]
            signs[index] = 0 if is_free[index] else np.sign(slopes[index])
        raise AssertionError("the signs of the l1 step did not settle")


def _drop_maximum(term):
    return np.append(term[:2], get_gradient_sum(term))


def _square_vector(vector, step):
    return np.outer(vector, vector) / (step @ vector)


def _apply_lbfgs(pairs, initial_scale, vector):
    """The two-loop recursion, written recursively."""
    if not pairs:
        return initial_scale * vector
    step, _, change = pairs[-1]
    projection = step @ vector / (step @ change)
    result = _apply_lbfgs(pairs[:-1], initial_scale, vector - projection * change)
    return result + step * (projection - change @ result / (step @ change))


def _compare_points(point, expected):
    if point.sums.keys() != expected.sums.keys():
        return math.inf
    pairs = [(_drop_maximum(point.sums[group]), _drop_maximum(expected.sums[group])) for group in point.sums]
    pairs += [(point.coefficients, expected.coefficients)] + [(point.change, expected.change)] * (
        point.change is not None
    )
    return max(compute_relative_error(*pair) for pair in pairs)
