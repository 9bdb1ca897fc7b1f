"""The worker's side of a round: one request in, one submission out. `protocol.task` defines the mathematics."""

import zlib

import numpy as np

from detnewton.formats.codec import decode_value
from detnewton.formats.reports import RoundKind
from detnewton.numerics.incremental_hessian import IncrementalHessian
from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric, solve_with_floor
from detnewton.numerics.metrics import compute_statistics
from detnewton.numerics.shard import ShardData
from detnewton.retrain.messages import Contribution, RoundRequest, Submission
from detnewton.retrain.task import (
    RETAINED_SHARE,
    CandidateScalar,
    Reference,
    RoundTask,
    Scalar,
    compute_expected_layout,
)
from detnewton.retrain.worker_reference import LocalReference, OwnParts, WorkerState

_MINIMUM_SAMPLING_RATE = 0.25
_MINIMUM_INCREMENTAL_FLOP_COUNT = 1e9
"""A Hessian that takes fewer operations, about 10 ms, is always computed anew."""
_MINIMUM_RELATIVE_EIGENVALUE = 0.2
_CACHED_POINT_COUNT = 16
_MAX_FLOAT32_ENTRY = 1e30


class _SortedShard:
    """A shard in one basis, with its features sorted by name, as on the wire. Recent results are cached."""

    def __init__(self, shard: str, data: ShardData, feature_names: list[str], task: RoundTask) -> None:
        self._shard = shard
        self._data = data
        self._to_sorted = np.array(
            [*sorted(range(len(feature_names)), key=feature_names.__getitem__), len(feature_names)]
        )
        self._to_file = np.argsort(self._to_sorted)
        self._centers = task.basis.centers[self._to_file[:-1]]
        self._scales = task.basis.scales[self._to_file[:-1]]
        self._gradients: dict[bytes, tuple[float, np.ndarray]] = {}
        self._hessian: tuple[tuple[bytes, float, bool], np.ndarray] | None = None
        self._incremental_hessian = IncrementalHessian(data, self._centers, self._scales)

    def compute_gradients(self, points: list[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
        keys = [point.tobytes() for point in points]
        new_points = {key: point for key, point in zip(keys, points, strict=True) if key not in self._gradients}
        if new_points:
            stacked = self._stack_points(list(new_points.values()))
            losses, gradients = self._data.compute_gradients(self._centers, self._scales, stacked)
            self._gradients.update(
                zip(new_points, zip(losses, gradients[:, self._to_sorted], strict=True), strict=True)
            )
        results = [self._gradients[key] for key in keys]
        self._gradients = dict(list(self._gradients.items())[-_CACHED_POINT_COUNT:])
        return np.array([loss for loss, _ in results]), np.array([gradient for _, gradient in results])

    def compute_hessian(self, point: np.ndarray, sampling_rate: float, use_float64: bool) -> np.ndarray:
        key = (point.tobytes(), sampling_rate, use_float64)
        if self._hessian is None or self._hessian[0] != key:
            # The seed excludes the worker id, so that a standby computes the same part of the reference.
            hessian = self._data.compute_hessian(
                self._centers,
                self._scales,
                point[self._to_file],
                sampling_rate=sampling_rate,
                seed=zlib.crc32(self._shard.encode() + key[0]),
                use_float64=use_float64,
            )
            self._hessian = key, hessian[np.ix_(self._to_sorted, self._to_sorted)]
        return self._hessian[1]

    def update_hessian(self, point: np.ndarray) -> tuple[np.ndarray, float]:
        hessian, lower_bound_factor = self._incremental_hessian.compute_hessian(point[self._to_file])
        return hessian[np.ix_(self._to_sorted, self._to_sorted)], lower_bound_factor

    def compute_scores(self, task: RoundTask, weight_sum: float) -> np.ndarray:
        """Return validation statistics, with the validation rows' weights scaled to sum to 1 for this shard."""
        points = self._stack_points(task.scored_points)
        margins, labels, weights = self._data.compute_validation_margins(self._centers, self._scales, points)
        weights = weights / (weights.sum(dtype=np.float64) or weight_sum)
        return np.concatenate([compute_statistics(row, labels, weights, task.score_center) for row in margins])

    def _stack_points(self, points: list[np.ndarray]) -> np.ndarray:
        return np.array([point[self._to_file] for point in points])


class Evaluator:
    """Answers requests for one loaded shard. Its caches save time only; a new instance answers correctly."""

    def __init__(
        self,
        shard: str,
        worker: str,
        data: ShardData,
        feature_names: list[str],
        training_row_count: int,
        training_weight_sum: float,
        state: WorkerState,
    ) -> None:
        self._shard = shard
        self._worker = worker
        self._data = data
        self._feature_names = feature_names
        self._row_count = training_row_count
        self._weight_sum = training_weight_sum
        self._own_parts = OwnParts(shard, state)
        self._sorted_shard: tuple[bytes, _SortedShard] | None = None
        self._reference: tuple[tuple[str, float], LocalReference] | None = None

    def evaluate(self, request: RoundRequest, reference_blob: bytes | None) -> Submission:
        task = decode_value(request.task, RoundTask)
        arrays = [np.zeros(length, f"f{size}") for length, size in compute_expected_layout(task, self._shard)]
        contribution = Contribution(self._shard, self._worker, *arrays)
        contribution.scalars[[Scalar.WEIGHT_SUM, Scalar.SAMPLING_RATE]] = (
            self._weight_sum,
            self._get_sampling_rate(task),
        )
        if self._weight_sum > 0:
            self._fill_contribution(contribution, task, self._get_reference(request, task, reference_blob))
        hessian_sum = self._compute_own_part(request, task) if request.is_pooled else None
        return Submission(tag=request.tag, contributions=[contribution], hessian=hessian_sum)

    def _fill_contribution(self, contribution: Contribution, task: RoundTask, reference: LocalReference | None) -> None:
        shard, count = self._get_sorted_shard(task), len(task.candidates)
        owed = [task.pending[index] for index in task.get_pending_indices(self._shard)]
        points = [*task.candidates, *(point.coordinates for point in owed)]
        losses, gradients = shard.compute_gradients([*points, *task.base_points])
        contribution.gradients[:] = self._weight_sum * gradients[: len(points)].ravel()

        targets = self._predict_gradients(task, gradients[:count], gradients[len(points) :], reference)
        steps = np.zeros((0, task.basis.dimension))
        if reference is not None:
            steps = self._solve_with_reference(task, targets, contribution.scalars, reference)
        elif task.kind is RoundKind.DETERMINANTAL:
            deviations = [
                gradient + task.basis.compute_penalty(task.l2) * point.coordinates - point.mean_gradient
                for point, gradient in zip(owed, gradients[count:], strict=False)
                if point.mean_gradient is not None
            ]
            steps = self._solve_locally(task, np.vstack([targets, *deviations]), contribution.scalars)
        contribution.steps[:] = np.clip(np.vstack([targets, steps]), -_MAX_FLOAT32_ENTRY, _MAX_FLOAT32_ENTRY).ravel()

        by_candidate = np.zeros((count, len(CandidateScalar)))
        by_candidate[:, CandidateScalar.LOSS_SUM] = self._weight_sum * losses[:count]
        if task.base_points:
            linear_losses = losses[-1] + (np.array(task.candidates) - task.base_points[-1]) @ gradients[-1]
            by_candidate[:, CandidateScalar.REMAINDER_SUM] = self._weight_sum * (losses[:count] - linear_losses)
        if len(steps):
            by_candidate[:, CandidateScalar.DECREMENT] = np.abs((targets * steps[:count]).sum(axis=1))
        contribution.scalars[len(Scalar) :] = [*by_candidate.ravel(), *self._weight_sum * losses[count : len(points)]]
        if task.scored_points:
            contribution.scores[:] = np.minimum(shard.compute_scores(task, self._weight_sum), _MAX_FLOAT32_ENTRY)

    def _predict_gradients(
        self, task: RoundTask, gradients: np.ndarray, base_gradients: np.ndarray, reference: LocalReference | None
    ) -> np.ndarray:
        """Return the target for each candidate, given the shard's own gradients there and at the base points."""
        candidates, penalty = np.array(task.candidates), task.basis.compute_penalty(task.l2)
        if task.base_gradient is None:
            return np.asarray(gradients + penalty * candidates)
        if not task.base_points:
            return np.tile(task.base_gradient, (len(candidates), 1))
        displacements = candidates - task.base_weights @ task.base_points
        targets: np.ndarray = task.base_gradient + (gradients - task.base_weights @ base_gradients)
        if reference is None or reference.own_part is None:
            targets += penalty * displacements
        else:
            targets += displacements @ reference.matrix
            targets -= displacements @ reference.own_part * (task.reference_scale / self._weight_sum)
        return targets

    def _solve_locally(self, task: RoundTask, targets: np.ndarray, scalars: np.ndarray) -> np.ndarray:
        solver = CholeskySolver(self._estimate_hessian(task, scalars), task.basis.compute_penalty(task.l2))
        scalars[Scalar.LOG_DETERMINANT] = solver.compute_log_determinant()
        scalars[Scalar.TOLERANCE] = solver.compute_tolerances().min()
        # Absent shards make this bound matter, and then it is worth the cost of computing it exactly.
        scalars[Scalar.EIGENVALUE_BOUND] = solver.bound_smallest_eigenvalue(is_exact=bool(task.pending))
        scalars[Scalar.MARGIN_SENSITIVITY] = solver.compute_sensitivities(task.column_ranges).max()
        return solver.solve(targets)

    def _solve_with_reference(
        self, task: RoundTask, targets: np.ndarray, scalars: np.ndarray, reference: LocalReference
    ) -> np.ndarray:
        """The log-determinant is relative to the reference's, which leaves the weights unchanged."""
        if reference.own_part is None:
            return np.asarray(targets @ reference.whitening.T @ reference.whitening)
        hessian = reference.whiten(self._estimate_hessian(task, scalars))
        own_part = reference.whitened_own_part * (task.reference_scale / self._weight_sum)
        estimate, whitened_targets = np.eye(len(hessian)) + hessian - own_part, targets @ reference.whitening.T
        steps, log_determinant = solve_with_floor(estimate, whitened_targets, _MINIMUM_RELATIVE_EIGENVALUE)
        scalars[Scalar.LOG_DETERMINANT] = log_determinant
        scalars[Scalar.SMALLEST_EIGENVALUE] = np.linalg.eigvalsh(hessian - RETAINED_SHARE * own_part)[0]
        scalars[Scalar.HAS_OWN_PART] = 1
        scalars[Scalar.LEVERAGE] = reference.leverage
        return np.asarray(steps @ reference.whitening)

    def _compute_own_part(self, request: RoundRequest, task: RoundTask) -> np.ndarray:
        hessian = self._compute_hessian(task) if self._weight_sum > 0 else np.zeros((request.dimension,) * 2)
        # Sample weights can be in any unit, so float32 is safe only within its exponent range.
        fits_float32 = not task.use_float64 and 1e-10 < self._weight_sum < 1e20
        part: np.ndarray = (self._weight_sum * pack_symmetric(hessian)).astype(
            np.float32 if fits_float32 else np.float64
        )
        self._own_parts.add_part(request.tag.request_digest, part)
        return part

    def _estimate_hessian(self, task: RoundTask, scalars: np.ndarray) -> np.ndarray:
        """Return the Hessian for this shard's own step. A part of the reference never depends on earlier rounds."""
        is_small = self._row_count * task.basis.dimension**2 < _MINIMUM_INCREMENTAL_FLOP_COUNT
        if is_small or task.use_float64 or self._get_sampling_rate(task) < 1:
            return self._compute_hessian(task)
        hessian, scalars[Scalar.SAMPLING_RATE] = self._get_sorted_shard(task).update_hessian(task.candidates[0])
        return hessian

    def _compute_hessian(self, task: RoundTask) -> np.ndarray:
        shard = self._get_sorted_shard(task)
        return shard.compute_hessian(task.candidates[0], self._get_sampling_rate(task), task.use_float64)

    def _get_sampling_rate(self, task: RoundTask) -> float:
        if task.hessian_row_count is None or self._row_count <= task.hessian_row_count:
            return 1.0
        return max(_MINIMUM_SAMPLING_RATE, task.hessian_row_count / self._row_count)

    def _get_sorted_shard(self, task: RoundTask) -> _SortedShard:
        key = task.basis.centers.tobytes() + task.basis.scales.tobytes()
        if self._sorted_shard is None or self._sorted_shard[0] != key:
            self._sorted_shard = key, _SortedShard(self._shard, self._data, self._feature_names, task)
        return self._sorted_shard[1]

    def _get_reference(self, request: RoundRequest, task: RoundTask, blob: bytes | None) -> LocalReference | None:
        if request.reference_digest is None:
            return None
        key = (request.reference_digest, task.l2)
        if self._reference is None or self._reference[0] != key:
            if blob is None:
                raise ValueError(f"the request needs reference {request.reference_digest}, but reference_blob is None")
            reference = decode_value(blob, Reference)
            penalty = task.basis.compute_penalty(task.l2)
            self._reference = key, LocalReference(reference, penalty, self._own_parts.get_part(reference))
        return self._reference[1]
