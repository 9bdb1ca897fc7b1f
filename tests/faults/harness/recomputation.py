"""A naive recomputation of a round's step (P5), in 60-digit decimal arithmetic. It uses none of the product's code.

Every number is derived from the parent checkpoint and the contributions. Only discrete decisions are read from the
record: the accepted point, the tempering exponent, the damping, convergence, and a return to the start.
"""

import decimal
import itertools
from decimal import Decimal

import numpy as np

from tests.faults.harness.decimal_algebra import (
    compute_relative_error,
    convert_vector,
    is_positive_definite,
    solve_system,
    unpack_matrix,
)
from tests.faults.harness.recorded_points import RecordedPoints


def compute_errors(stored):
    """Return the relative errors of the recorded step and of the recorded model, for a `StoredRound`."""
    with decimal.localcontext(prec=60):
        record, basis = stored.record, stored.parent["basis"]
        step = Recomputation(stored).compute_step()
        point = convert_vector(record["origin"]) - step
        coefficients = point[:-1] / convert_vector(basis["scales"])
        expected_model = np.append(coefficients, point[-1] - coefficients @ convert_vector(basis["centers"]))
        terms = sorted(zip(record["model"]["feature_names"], record["model"]["coefficients"], strict=True))
        model = convert_vector([*(value for _, value in terms), record["model"]["intercept"]])
        return compute_relative_error(convert_vector(record["step"]), step), compute_relative_error(
            model, expected_model
        )


class Recomputation:
    def __init__(self, stored):
        self._stored = stored
        self._parent = stored.parent
        self._points = RecordedPoints(stored.parent, stored.record["inputs"])
        self._kind = self._points.task["kind"]
        self._curvature = stored.parent["settings"]["curvature"]
        self._origin = convert_vector(stored.record["origin"])
        self._click_variance = Decimal(stored.parent["click_rate"]) * (1 - Decimal(stored.parent["click_rate"]))
        self._matrix = self._build_matrix()

    def compute_step(self):
        points, result, origin = self._points, self._stored.result, self._origin
        is_base = bool(points.history) and _is_equal(points.history[-1].coordinates, origin)
        index = next((index for index, point in enumerate(points.candidates) if _is_equal(point, origin)), None)
        if index is not None and not is_base:
            points.accept_candidate(index, self._matrix if self._kind == "determinantal" else None)
        if result["gap_bound"] is not None or result["plan"]["reason"].startswith("standard errors"):
            anchors = [point.coordinates for point in points.history if not point.missing_shards]
            assert any(_is_equal(anchor, origin) for anchor in anchors), "the optimum lacks some shard's gradient"
            return 0 * origin
        assert _is_equal(points.history[-1].coordinates, origin), "the origin is not the newest accepted point"
        if not result["history"]:
            return origin - convert_vector(self._parent["cold_start"])
        if result["plan"]["is_awaited"] and result["plan"]["candidates"] == [self._parent["warm_start"]]:
            return origin - convert_vector(self._parent["warm_start"])
        if index is None and not (self._kind == "pooled" and self._is_awaited()):
            return self._compute_backtracking_step()
        if self._kind == "determinantal" and self._matrix is None and self._is_held():
            return 0 * origin
        return self._scale_step(self._compute_direction(index or 0))

    def _is_awaited(self):
        """A round that was planned to wait does not, once every slow shard is excluded."""
        parent, excluded_shards = self._parent, self._stored.record["inputs"]["excluded_shards"]
        has_slow_shard = bool(parent["stragglers"]["miss_counts"].keys() - set(excluded_shards))
        return parent["plan"]["is_awaited"] and (has_slow_shard or excluded_shards == parent["excluded_shards"])

    def _build_matrix(self):
        """Return the penalized, damped mean Hessian: this round's if it pools, else the parent's reference, or None."""
        if self._kind == "pooled":
            hessian_sum = sum(
                convert_vector(batch["hessian"]) for batch in self._stored.record["inputs"]["submissions"]
            )
            packed, reference = hessian_sum / self._points.weight_sum, self._stored.result_reference
        elif reference := self._stored.parent_reference:
            packed = convert_vector(reference["hessian_sum"]) / Decimal(reference["weight_sum"])
        else:
            return None
        matrix, damping = unpack_matrix(packed, len(self._origin)), Decimal(reference["damping"] if reference else 0)
        for index, penalty in enumerate(self._points.penalty):
            matrix[index, index] = max(matrix[index, index] + penalty, Decimal("1e-30")) * (1 + damping)
        return matrix

    def _compute_backtracking_step(self):
        """Go to the minimum of the parabola through the base, its slope, and the least bad candidate."""
        points = self._points
        loss_change, index = min((points.estimate_loss_change(i), i) for i in range(len(points.candidates)))
        assert loss_change > 0, "a candidate that lowers the loss was rejected"
        step = self._origin - points.candidates[index]
        slope = points.history[-1].gradient @ step
        return step * (slope / (2 * (loss_change + slope)) if slope > 0 else 0)

    def _is_held(self):
        """Without a reference, the model stays if the workers' Hessians disagree, or to verify a likely optimum."""
        points, point = self._points, self._points.history[-1]
        log_determinants = np.array([reply.log_determinant for reply in points.replies])
        if (
            self._curvature == "auto"
            and points.shares @ (log_determinants - points.shares @ log_determinants) ** 2 > 100
        ):
            return True
        is_small = point.gradient @ point.gradient < Decimal("1e-6") * self._click_variance * point.loss
        return points.task["base_gradient"] is None and is_small

    def _compute_direction(self, index):
        history = self._points.history
        gradient, pairs = history[-1].gradient, _list_secant_pairs(history)
        if self._curvature == "lbfgs":
            scale = 1 / (self._click_variance * len(gradient))
            if pairs:
                scale = pairs[-1][0] @ pairs[-1][1] / (pairs[-1][1] @ pairs[-1][1])
            return _apply_two_loop_recursion(gradient, pairs, lambda target: scale * target)
        if self._kind == "pooled":
            return _correct_in_span(self._solve_system(gradient), gradient, pairs[-1:] if index else [])
        if self._curvature == "reference-bfgs":
            is_unchanged = self._parent["excluded_shards"] == self._stored.record["inputs"]["excluded_shards"]
            pair_count = len(self._parent["gap_estimates"]) * is_unchanged
            return _apply_two_loop_recursion(gradient, pairs[max(0, len(pairs) - pair_count) :], self._solve_system)
        weights = self._compute_weights()
        step = self._average_steps(index, weights)
        if self._matrix is not None:
            target = weights @ np.array([reply.targets[index] for reply in self._points.replies])
            step = self._blend_with_reference(step, target, gradient, pairs)
        limit = Decimal("0.005") * history[-1].loss
        local_pairs = list(itertools.takewhile(lambda pair: pair[0] @ pair[1] < limit, pairs[::-1][:3]))[::-1]
        return _correct_in_span(step, gradient, local_pairs)

    def _solve_system(self, target):
        return solve_system(self._matrix, target)

    def _compute_weights(self):
        """Decimal's exponent range holds the determinants themselves, so no logarithms are needed."""
        exponent = Decimal(self._stored.record["summary"]["weights"]["exponent"])
        weights = np.array([item.weight_sum * (exponent * item.log_determinant).exp() for item in self._points.replies])
        return weights / weights.sum()

    def _average_steps(self, index, weights):
        points = self._points
        steps = [reply.steps[index] for reply in points.replies]
        if self._curvature == "corrected-mean" and points.task["base_points"]:
            row_counts = {info["shard"]: info["training_row_count"] for info in self._stored.record["inputs"]["shards"]}
            displacement = points.compute_base_displacement(index)
            for position, reply in enumerate(points.replies):
                factor = max(Decimal("0.1"), 1 - Decimal(len(displacement)) / row_counts[reply.shard])
                steps[position] = displacement + factor * (steps[position] - displacement)
        late_sum = sum(reply.weight_sum * reply.late_steps[0] for reply in points.replies if len(reply.late_steps))
        return weights @ np.array(steps) + late_sum / points.declared_weight

    def _blend_with_reference(self, average, target, gradient, pairs):
        reference_step, target_step = self._solve_system(gradient), self._solve_system(target)
        correction = average - target_step
        explained, observed = max(0, gradient @ target_step), target @ target_step
        if pairs:
            displacement, change = pairs[-1]
            error = self._solve_system(change) - displacement
            explained = error @ self._matrix @ error / (displacement @ change) * (gradient @ reference_step)
            observed = correction @ self._matrix @ correction
        return reference_step + (explained / observed if observed > explained else 1) * correction

    def _scale_step(self, step):
        """Return the first step of the next round's ladder."""
        point = self._points.history[-1]
        decrement = point.gradient @ step
        if point.missing_shards and abs(decrement) < Decimal("1e-13") * point.loss:
            return 0 * step
        if decrement > 2 * point.loss:
            step, decrement = step * 2 * point.loss / decrement, 2 * point.loss
        if decrement <= point.loss / 100:
            return step
        if not _is_equal(point.coordinates, convert_vector(self._parent["cold_start"])):
            return Decimal("1.05") * step
        size, step = Decimal("0.8"), Decimal("0.8") * step
        asymmetry = 1 - 2 * Decimal(self._parent["click_rate"])
        step[-1] += size**2 * min(2, decrement / (2 * self._click_variance)) * asymmetry
        return step


def _is_equal(left, right):
    return list(left) == list(right)


def _list_secant_pairs(history):
    """Return (displacement, gradient change) for the newest run of usable consecutive points, oldest first."""
    pairs = []
    for newer, older in itertools.pairwise(reversed(history)):
        displacement, change = newer.coordinates - older.coordinates, newer.gradient - older.gradient
        is_mixed = older.missing_shards and not newer.missing_shards
        if is_mixed or displacement @ change <= Decimal("1e-24") * newer.loss:
            break
        pairs.insert(0, (displacement, change))
    return pairs


def _correct_in_span(step, gradient, pairs):
    """Minimize the quadratic model along the displacements. The oldest is dropped while the fit is unreliable."""
    if not pairs:
        return step
    displacements, changes = map(np.array, zip(*pairs, strict=True))
    gram = displacements @ changes.T
    norms = np.array([value.sqrt() for value in np.diag(gram)])
    asymmetry = np.abs((gram - gram.T) / np.outer(norms, norms)).max()
    if not is_positive_definite((gram + gram.T) / 2 - (Decimal("1e-3") + 10 * asymmetry) * np.diag(np.diag(gram))):
        return _correct_in_span(step, gradient, pairs[1:])
    return step + solve_system(gram, displacements @ gradient - changes @ step) @ displacements


def _apply_two_loop_recursion(gradient, pairs, solve):
    """Nocedal and Wright, Numerical Optimization, algorithm 7.4."""
    coefficients = []
    for displacement, change in reversed(pairs):
        coefficients.insert(0, displacement @ gradient / (displacement @ change))
        gradient = gradient - coefficients[0] * change
    step = solve(gradient)
    for (displacement, change), coefficient in zip(pairs, coefficients, strict=True):
        step = step + (coefficient - change @ step / (displacement @ change)) * displacement
    return step
