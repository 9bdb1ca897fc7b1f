"""The worker's side of a round, in plain NumPy. `detnewton.formats.v1.messages` defines the mathematics."""

import zlib
from dataclasses import dataclass

import numpy as np
from scipy.special import expit

from detnewton.formats.v1.linear_solver import CholeskySolver, factor_reference, unpack_symmetric
from detnewton.formats.v1.messages import (
    RETAINED_SHARE,
    CandidateScalar,
    Contribution,
    Reference,
    RoundKind,
    RoundRequest,
    RoundTask,
    Scalar,
    Submission,
)

MINIMUM_SAMPLING_RATE = 0.25
MINIMUM_RELATIVE_EIGENVALUE = 0.2
MAX_FLOAT32_ENTRY = 1e30


@dataclass(frozen=True)
class Shard:
    features: np.ndarray
    """(row_count, feature_count)"""
    labels: np.ndarray
    """0 or 1"""
    site: str = ""
    """Recorded in the shard table. The step of release 0.1.0 does not depend on it."""
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None

    def get_weights(self) -> np.ndarray:
        return np.ones(len(self.labels)) if self.weights is None else np.asarray(self.weights, float)

    def get_offsets(self) -> np.ndarray:
        return np.zeros(len(self.labels)) if self.offsets is None else np.asarray(self.offsets, float)


class Worker:
    """One shard in one hour. `own_parts` holds its pooled Hessian sums by pooling id, and outlives the hour."""

    def __init__(self, name: str, shard: Shard, own_parts: dict[str, np.ndarray]) -> None:
        self._name = name
        self._shard = shard
        self._own_parts = own_parts
        self._weight_sum = float(shard.get_weights().sum())
        self._row_shares = shard.get_weights() / self._weight_sum

    def answer_request(self, request: RoundRequest, task: RoundTask, reference: Reference | None) -> Submission:
        features, penalty = self._shard.features, task.basis.compute_penalty(task.l2)
        design = np.column_stack([(features - task.basis.centers) / task.basis.scales, np.ones(len(features))])
        candidates, count = np.array(task.candidates), len(task.candidates)
        losses, gradients = self._compute_gradients(design, np.array([*task.candidates, *task.base_points]))
        sampling_rate = min(1.0, max(MINIMUM_SAMPLING_RATE, (task.hessian_row_count or np.inf) / len(design)))
        scalars = np.zeros(len(Scalar))
        scalars[[Scalar.WEIGHT_SUM, Scalar.SAMPLING_RATE]] = self._weight_sum, sampling_rate

        solver = factor_reference(reference, penalty) if request.reference_digest else None
        packed_part = self._own_parts.get(reference.pooling_id) if solver else None
        own_sum = None if packed_part is None else unpack_symmetric(packed_part, len(penalty))
        own_part = None if own_sum is None else own_sum * (task.reference_scale / self._weight_sum)
        if task.base_gradient is None:
            targets = gradients[:count] + penalty * candidates
        elif not task.base_points:
            targets = np.tile(task.base_gradient, (count, 1))
        else:
            other_curvature = np.diag(penalty) if own_part is None else solver.matrix - own_part
            targets = task.base_gradient + gradients[:count] - task.base_weights @ gradients[count:]
            targets += (candidates - task.base_weights @ task.base_points) @ other_curvature

        steps, hessian_sum = np.zeros((0, len(penalty))), None
        if task.kind is RoundKind.POOLED:
            packed = self._compute_hessian(design, task, sampling_rate)[np.triu_indices(len(penalty))]
            fits_float32 = not task.use_float64 and 1e-10 < self._weight_sum < 1e20
            hessian_sum = (self._weight_sum * packed).astype(np.float32 if fits_float32 else np.float64)
            self._own_parts[request.tag.request_digest] = hessian_sum
        elif own_part is not None:
            hessian, whitening = self._compute_hessian(design, task, sampling_rate), solver.inverse_factor
            steps = _solve_with_reference(hessian, own_part, whitening, targets, scalars)
            scalars[Scalar.LEVERAGE] = np.linalg.eigvalsh(whitening @ own_sum @ whitening.T)[-1] / reference.weight_sum
        elif solver:
            steps = solver.solve(targets)
        elif task.kind is RoundKind.DETERMINANTAL:
            local_solver = CholeskySolver(self._compute_hessian(design, task, sampling_rate), penalty)
            steps = _solve_locally(local_solver, task, targets, scalars)

        by_candidate = np.zeros((count, len(CandidateScalar)))
        by_candidate[:, CandidateScalar.LOSS_SUM] = self._weight_sum * losses[:count]
        if task.base_points:
            linear_losses = losses[-1] + (candidates - task.base_points[-1]) @ gradients[-1]
            by_candidate[:, CandidateScalar.REMAINDER_SUM] = self._weight_sum * (losses[:count] - linear_losses)
        if len(steps):
            by_candidate[:, CandidateScalar.DECREMENT] = np.abs((targets * steps).sum(axis=1))
        contribution = Contribution(
            shard=self._name,
            worker=self._name,
            scalars=np.append(scalars, by_candidate),
            gradients=self._weight_sum * gradients[:count].ravel(),
            steps=np.clip(np.append(targets, steps), -MAX_FLOAT32_ENTRY, MAX_FLOAT32_ENTRY).astype(np.float32),
            scores=np.zeros(0, np.float32),
        )
        return Submission(tag=request.tag, contributions=[contribution], hessian=hessian_sum)

    def _compute_gradients(self, design: np.ndarray, points: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the mean log-loss and its gradient at each of `points`."""
        signs = np.where(self._shard.labels > 0, -1.0, 1.0)
        signed_margins = signs * (points @ design.T + self._shard.get_offsets())
        losses = np.logaddexp(0, signed_margins) @ self._row_shares
        return losses, (signs * expit(signed_margins) * self._row_shares) @ design

    def _compute_hessian(self, design: np.ndarray, task: RoundTask, sampling_rate: float) -> np.ndarray:
        point = task.candidates[0]
        generator = np.random.default_rng(zlib.crc32(self._name.encode() + point.tobytes()))
        is_sampled = generator.random(len(design)) < sampling_rate
        margins = design @ point + self._shard.get_offsets()
        roots = np.sqrt(expit(margins) * expit(-margins) * self._row_shares / sampling_rate)
        rows = design[is_sampled] * roots[is_sampled, None]
        return rows.T @ rows


def _solve_locally(solver: CholeskySolver, task: RoundTask, targets: np.ndarray, scalars: np.ndarray) -> np.ndarray:
    inverse_diagonal = np.square(solver.inverse_factor).sum(axis=0)
    is_used = np.diag(solver.matrix) > 1e-29  # An all-zero column without a penalty has only the solver's damping.
    scalars[Scalar.LOG_DETERMINANT] = -2 * np.log(np.diag(solver.inverse_factor)).sum()
    scalars[Scalar.TOLERANCE] = solver.compute_tolerances().min()
    scalars[Scalar.EIGENVALUE_BOUND] = 1 / inverse_diagonal.sum(where=is_used, initial=1.0)
    scalars[Scalar.MARGIN_SENSITIVITY] = solver.compute_sensitivities(task.column_ranges).max()
    return solver.solve(targets)


def _solve_with_reference(
    hessian: np.ndarray, own_part: np.ndarray, whitening: np.ndarray, targets: np.ndarray, scalars: np.ndarray
) -> np.ndarray:
    """Solve in the coordinates in which the penalized reference is the identity."""
    hessian, own_part = whitening @ hessian @ whitening.T, whitening @ own_part @ whitening.T
    eigenvalues, eigenvectors = np.linalg.eigh(np.eye(len(hessian)) + hessian - own_part)
    eigenvalues = np.maximum(eigenvalues, MINIMUM_RELATIVE_EIGENVALUE)
    scalars[Scalar.LOG_DETERMINANT] = np.log(eigenvalues).sum()
    scalars[Scalar.SMALLEST_EIGENVALUE] = np.linalg.eigvalsh(hessian - RETAINED_SHARE * own_part)[0]
    scalars[Scalar.HAS_OWN_PART] = 1
    return (targets @ whitening.T @ eigenvectors / eigenvalues) @ eigenvectors.T @ whitening
