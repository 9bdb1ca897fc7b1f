"""The step from the newest accepted point. The next model is that point minus the step."""

import itertools

import numpy as np

from detnewton.formats.v1.checkpoint import Checkpoint, Point
from detnewton.formats.v1.linear_solver import CholeskySolver
from detnewton.formats.v1.messages import RoundKind, Scalar
from detnewton.formats.v1.quasi_newton import SecantPair, apply_inverse_bfgs, correct_step
from detnewton.formats.v1.responses import Responses
from detnewton.formats.v1.settings import Curvature
from detnewton.formats.v1.weights import WeightDiagnostics, compute_effective_share, compute_weights, find_exponent
from detnewton.numerics.summation import average_rows, compute_dot

_LOCAL_PAIR_COUNT = 3
_MAX_LOCAL_CURVATURE = 0.005
_FIXED_EXPONENTS = {Curvature.MEAN: 0.0, Curvature.CORRECTED_MEAN: 0.0, Curvature.RAW_DETERMINANT: 1.0}


def compute_determinant_weights(responses: Responses, curvature: Curvature) -> tuple[np.ndarray, WeightDiagnostics]:
    shares, log_determinants = responses.shares, responses.get_scalar(Scalar.LOG_DETERMINANT)
    exponent = _FIXED_EXPONENTS[curvature] if curvature in _FIXED_EXPONENTS else find_exponent(shares, log_determinants)
    weights = compute_weights(shares, log_determinants, exponent)
    return weights, WeightDiagnostics(
        exponent=exponent,
        effective_sample_size=float(1 / np.sum(weights**2)),
        effective_share=compute_effective_share(shares, weights),
        largest_weight=float(weights.max()),
        log_determinant_range=float(np.ptp(log_determinants)),
        log_determinant_deviation=float(np.sqrt(shares @ (log_determinants - shares @ log_determinants) ** 2)),
    )


def compute_step(
    checkpoint: Checkpoint,
    responses: Responses,
    index: int,
    weights: np.ndarray | None,
    reference_solver: CholeskySolver | None,
) -> tuple[np.ndarray, float]:
    """Return the step, and the share of it that the determinantal average supplies.

    `index` is the accepted candidate, and `reference_solver` includes this round's Hessians if it pooled.
    """
    gradient, pairs = checkpoint.history[-1].gradient, _get_secant_pairs(checkpoint.history)
    curvature = checkpoint.settings.curvature
    if curvature is Curvature.LBFGS:
        initial_scale = 1 / (checkpoint.click_rate * (1 - checkpoint.click_rate) * len(gradient))
        if pairs:
            initial_scale = compute_dot(*pairs[-1]) / compute_dot(pairs[-1][1], pairs[-1][1])
        return apply_inverse_bfgs(gradient, pairs, lambda target: initial_scale * target), 0.0
    if responses.task.kind is RoundKind.POOLED:
        assert reference_solver is not None
        # The Hessian belongs to the first candidate, so at another one the secant rescales the step.
        return correct_step(reference_solver.solve_refined(gradient), gradient, pairs[-1:] if index else []), 0.0
    if curvature is Curvature.REFERENCE_BFGS:
        assert reference_solver is not None
        recent_pairs = pairs[max(0, len(pairs) - len(checkpoint.gap_estimates)) :]
        return apply_inverse_bfgs(gradient, recent_pairs, reference_solver.solve_refined), 0.0
    assert weights is not None
    step, blend = _average_steps(checkpoint, responses, index, weights), 1.0
    if reference_solver is not None:
        target = average_rows(weights, responses.stack_targets(index))
        step, blend = _apply_control_variate(step, target, gradient, pairs, reference_solver)
    return correct_step(step, gradient, get_local_pairs(checkpoint.history)), blend


def get_local_pairs(history: list[Point]) -> list[SecantPair]:
    """Return the newest secant pairs, as long as they are short enough for one quadratic model to fit them all."""
    limit = _MAX_LOCAL_CURVATURE * history[-1].loss
    newest_first = reversed(_get_secant_pairs(history)[-_LOCAL_PAIR_COUNT:])
    return list(itertools.takewhile(lambda pair: compute_dot(*pair) < limit, newest_first))[::-1]


def _apply_control_variate(
    average: np.ndarray, target: np.ndarray, gradient: np.ndarray, pairs: list[SecantPair], solver: CholeskySolver
) -> tuple[np.ndarray, float]:
    """The workers solved against predictions, and the gradient itself arrived with their steps.

    So the reference solves for the gradient, and the workers' average corrects that solution. The correction also
    holds the predictions' noise, and is shrunk to the size that the reference's measured error can explain.
    """
    reference_step, target_step = solver.solve_refined(gradient), solver.solve_refined(target)
    correction = average - target_step
    if pairs:
        displacement, change = pairs[-1]
        error = solver.solve_refined(change) - displacement
        relative_error = compute_dot(error, solver.multiply(error)) / compute_dot(displacement, change)
        explained = relative_error * compute_dot(gradient, reference_step)
        observed = compute_dot(correction, solver.multiply(correction))
    else:
        explained, observed = max(0.0, compute_dot(gradient, target_step)), compute_dot(target, target_step)
    blend = explained / observed if observed > explained else 1.0
    return reference_step + blend * correction, blend


def _average_steps(checkpoint: Checkpoint, responses: Responses, index: int, weights: np.ndarray) -> np.ndarray:
    steps, task = responses.stack_steps(index), responses.task
    if checkpoint.settings.curvature is Curvature.CORRECTED_MEAN and task.base_points:
        # A step is the displacement from the base plus the solution for the base's gradient; only that is biased.
        row_counts = {info.shard: info.training_row_count for info in checkpoint.shards}
        factors = np.maximum(0.1, [1 - task.basis.dimension / row_counts[shard] for shard in responses.shards])[:, None]
        steps = factors * steps + (1 - factors) * (task.candidates[index] - task.base_weights @ task.base_points)
    step = average_rows(weights, steps)
    if (late_step_sum := responses.sum_late_steps()) is not None:
        # The late shards moved the base's gradient after the targets were formed.
        step += late_step_sum / checkpoint.compute_declared_weight()
    return step


def _get_secant_pairs(history: list[Point]) -> list[SecantPair]:
    """Return the pairs since the last unusable one. An estimated gradient cannot be subtracted from an exact one."""
    pairs: list[SecantPair] = []
    for older, newer in itertools.pairwise(history):
        pair = newer.coordinates - older.coordinates, newer.gradient - older.gradient
        is_usable = (older.is_anchor or not newer.is_anchor) and compute_dot(*pair) > 1e-24 * newer.loss
        pairs = [*pairs, pair] if is_usable else []
    return pairs
