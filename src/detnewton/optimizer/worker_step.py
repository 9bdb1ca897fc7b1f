"""The worker's side of a round: one task in, one contribution out.

In a determinantal round, a worker solves `estimate @ step = target` at each candidate. Its estimate is the reference,
with its own Hessian in place of its group's. Its target is the gradient at the candidate as far as it can tell: the
leader's prediction, with its own change since the base in place of its group's. With one group, the reference cancels
from both, and the mean of the workers' targets is the exact gradient.
"""

import dataclasses
import itertools
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from xxhash import xxh3_128_digest

from detnewton.formats.codec import decode_value
from detnewton.formats.reports import RoundKind
from detnewton.numerics.hessian import SliceHessian
from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric
from detnewton.numerics.moments import ColumnMoments, combine_moments
from detnewton.numerics.parallel import map_in_executor, map_in_threads
from detnewton.numerics.split_rows import Section, SplitRows
from detnewton.objective.basis import choose_origins
from detnewton.optimizer.accuracy.precision import choose_raw_damping
from detnewton.optimizer.accuracy.quantization import RowReservoir, search_shifts
from detnewton.optimizer.accuracy.scoring_error import measure_changes
from detnewton.optimizer.local_hessian import LocalHessian, LocalHessianSum, needs_bound
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.statistics.outlier_rows import plan_range_check
from detnewton.optimizer.statistics.served_sums import ServedSumsCache, count_slice_rows
from detnewton.optimizer.statistics.snapshot_sums import SnapshotAccumulator
from detnewton.optimizer.statistics.validation import SliceScores, compute_scores, correct_margins, score_slice
from detnewton.optimizer.summaries.gate_noise import ClassSums
from detnewton.optimizer.summaries.rows import SummarizedRows
from detnewton.optimizer.summaries.sample import SampleSlice
from detnewton.optimizer.summaries.sampling_error import SamplingErrorSum
from detnewton.optimizer.task import Contribution, CurvatureField, Frame, RoundTask, RowSource, Term, encode_moments


@dataclasses.dataclass(frozen=True)
class WeightedRows:
    index: int
    rows: SplitRows
    decay: float
    age: int = 0
    has_corrections: bool = False
    """The request has corrections. Otherwise cached `rows` may have those of an earlier model in service."""


class _Margins(NamedTuple):
    """Of the rows of a slice or a section."""

    base: np.ndarray
    candidates: list[np.ndarray]
    current: list[np.ndarray]
    """Those at `RoundTask.current_point`, if it is set."""
    corrected: list[np.ndarray]
    """`current` with `corrections`."""
    corrections: np.ndarray | None


class _SectionMargins:
    """Collects the margins of a section's slices, from any thread."""

    def __init__(self, section: Section) -> None:
        self.section, self._lock = section, threading.Lock()
        self._parts: dict[int, _Margins] = {}

    def add_slice(self, position: int, margins: _Margins) -> _Margins | None:
        """Return the margins of the whole section if the slice at `position` was the last missing one."""
        with self._lock:
            self._parts[position] = margins
            if len(self._parts) < len(self.section.positions):
                return None
        if len(self._parts) == 1:
            return margins
        bases, *lists, corrections = zip(*map(self._parts.pop, self.section.positions), strict=True)
        candidates, current, corrected = (list(map(np.concatenate, zip(*items, strict=True))) for items in lists)
        joined_corrections = None if margins.corrections is None else np.concatenate(corrections)
        return _Margins(np.concatenate(bases), candidates, current, corrected, joined_corrections)


class _SliceJob(NamedTuple):
    item: WeightedRows
    position: int
    """Of the slice in `item.rows`."""
    section_margins: _SectionMargins
    sent_pending_indices: list[int]
    """Of the pending points that lack its split."""


class _Accumulators(NamedTuple):
    """What the slices of one part add to, from any thread."""

    snapshots: SnapshotAccumulator
    reservoir: RowReservoir
    hessian_sum: LocalHessianSum | None
    error_sum: SamplingErrorSum | None
    class_sums: ClassSums
    served_cache: ServedSumsCache


class _SliceResult(NamedTuple):
    terms: np.ndarray
    """For the task's points and pending points, with gradients centred at `shifts`.

    Zeros for a point that lacks no split.
    """
    shifts: np.ndarray
    hessian: SliceHessian | None
    validation: SliceScores | None
    """Of the slice's section, if it was the last of its slices to finish."""
    decay: float
    scoring_sums: np.ndarray | float


class _CurvatureCache:
    """The last request's `CurvatureModel`. Concurrent parts share it, because it has several matrices."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._model: CurvatureModel | None = None
        self._reference_blob: bytes | None = None

    def update_model(self, frame: Frame, reference_blob: bytes | None) -> CurvatureModel:
        with self._lock:
            if self._model is not None and reference_blob == self._reference_blob:
                self._model = self._model.change_frame(frame)
            else:
                self._model = CurvatureModel(frame, decode_value(reference_blob, Reference) if reference_blob else None)
            self._reference_blob = reference_blob
            return self._model


class WorkerStep:
    """Answers the requests of one retrain. Its caches save time only; a new instance answers correctly."""

    def __init__(
        self, worker: str, site: str, thread_count: int, get_executor: Callable[[], Executor] | None = None
    ) -> None:
        """Without `get_executor`, each evaluation starts threads of its own."""
        self._get_executor = get_executor
        self._worker = worker
        self._site = site
        self._thread_count = thread_count
        self._hessian: LocalHessian | None = None
        self._hessian_row_count = 0
        self._hessian_key: tuple[object, ...] = ()
        self._hessian_source: tuple[object, ...] = ()
        self._model: CurvatureModel | None = None
        self._model_cache = _CurvatureCache()
        self._solvers: dict[int, CholeskySolver] = {}
        """Of the estimate from `_model` and `_hessian`, for the last row count."""
        self._served_cache = ServedSumsCache()

    def create_supplement_step(self) -> "WorkerStep":
        """Return an instance for a part that runs beside those of this one."""
        step = WorkerStep(self._worker, self._site, self._thread_count, self._get_executor)
        step._model_cache = self._model_cache
        return step

    def evaluate(
        self,
        task: RoundTask,
        reference_blob: bytes | None,
        source_id: int,
        row_count: int,
        splits: Iterable[WeightedRows],
        is_supplement: bool = False,
    ) -> tuple[Contribution, np.ndarray | None]:
        """Return the contribution, and the packed Hessian sum if the task asks for it. `splits` is iterated once.

        `source_id` becomes the part number, and is equal only for equal `splits`. A supplement needs its own instance.
        """
        model = hessian_sum = error_sum = None
        is_check = task.row_source is RowSource.CHECK_SAMPLES
        has_hessian = task.kind is not RoundKind.GRADIENT or task.is_hessian_new
        if task.frame and has_hessian and task.needs_curvature(is_supplement):
            model = self._update_model(task.frame, reference_blob)
            assert task.hessian_point is not None
            digest = xxh3_128_digest(model.transform.data)
            key = (task.hessian_point.tobytes(), task.is_sampled, task.is_coarse, is_check, digest)
            # Any recent Hessian serves as an estimate, but a bound must come from exactly these splits.
            source = (source_id, reference_blob, task.kind, task.row_source, task.frame.penalty.l2.tobytes())
            is_usable = key == self._hessian_key and row_count <= 2 * self._hessian_row_count
            if is_check or not is_usable or (task.is_hessian_new and source != self._hessian_source):
                self._hessian, self._hessian_key, self._solvers = None, (), {}
                hessian_sum = LocalHessianSum(model, task, row_count)
                error_sum = SamplingErrorSum(model, hessian_sum.builder, task.candidates[0]) if is_check else None
        window_row_count = row_count * (task.frame.worker_count if task.frame else 1)
        snapshots = SnapshotAccumulator(task.snapshot_query or None, window_row_count, task.score_center)
        class_sums = ClassSums(task.score_ages if is_check else [])
        accumulators = _Accumulators(snapshots, RowReservoir(), hessian_sum, error_sum, class_sums, self._served_cache)
        terms, moments, validation, curvature = self._sum_splits(task, splits, row_count, accumulators)
        if hessian_sum is not None:
            self._hessian, self._hessian_row_count = hessian_sum.finish(terms[0, Term.WEIGHT]), row_count
            self._hessian_key, self._hessian_source, self._solvers = key, source, {}
        steps = np.zeros(0)
        if model is not None and self._hessian is not None:
            if task.is_hessian_new:
                group = None if task.kind is RoundKind.POOLED else model.frame.get_group(self._site)
                curvature = np.zeros(len(CurvatureField))
                if needs_bound(task):
                    curvature = self._hessian.describe_curvature(model, group)
            if task.kind is RoundKind.DETERMINANTAL:
                steps = self._solve_locally(task, model, terms, row_count)
        contribution = Contribution(
            self._worker,
            source_id,
            terms.ravel(),
            encode_moments(moments) if moments else np.zeros(0),
            np.hstack([curvature, error_sum.compute_fields(), class_sums.get_fields()]) if error_sum else curvature,
            steps,
            compute_scores(task, validation),
            is_supplement,
            snapshots.build_sums(),
        )
        if model is None or not task.expects_hessian(self._worker):
            return contribution, None
        return contribution, self._pack_hessian(model, terms[0, Term.WEIGHT])

    def _update_model(self, frame: Frame, reference_blob: bytes | None) -> CurvatureModel:
        if (model := self._model_cache.update_model(frame, reference_blob)) is not self._model:
            self._model, self._solvers = model, {}
        return model

    def _sum_splits(
        self,
        task: RoundTask,
        splits: Iterable[WeightedRows],
        row_count: int,
        accumulators: _Accumulators,
    ) -> tuple[np.ndarray, ColumnMoments | None, list[SliceScores], np.ndarray]:
        """The last result has the answer to `task.scoring_query`, or is empty."""
        missing_splits = [frozenset(point.missing_splits) for point in task.pending]
        sent_pending_indices: set[int] = set()
        moment_parts: list[tuple[int, ColumnMoments]] = []
        slice_indices: list[int] = []
        snapshots, reservoir, hessian_sum, *_ = accumulators
        get_executor, thread_count = self._get_executor, self._thread_count

        def describe_columns(item: WeightedRows) -> None:
            moment_parts.append((item.index, _apply_decay(item.rows.moments, item.decay)))
            column_sample = item.rows.column_sample if isinstance(item.rows, SummarizedRows) else None
            snapshots.add_columns(item.age, item.index, item.rows, column_sample)

        def list_jobs(item: WeightedRows) -> list[_SliceJob]:
            index, rows = item.index, item.rows
            if isinstance(rows, SummarizedRows) and task.row_source in (None, RowSource.FILES):
                raise ValueError(f"split {index} is summarized, but the request needs every row")
            pending_indices = [position for position, missing in enumerate(missing_splits) if index in missing]
            sent_pending_indices.update(pending_indices)
            if task.base is None or any(task.pending[position].is_start for position in pending_indices):
                if get_executor and not rows.has_moments:  # They take a pass over the tiles.
                    get_executor().submit(describe_columns, item).result()
                else:
                    describe_columns(item)
            slice_indices.extend([index] * len(rows.slices))
            return [
                _SliceJob(item, position, margins, pending_indices)
                for margins in map(_SectionMargins, rows.sections)
                for position in margins.section.positions
            ]

        def evaluate_slice(job: _SliceJob) -> _SliceResult:
            return _evaluate_slice(task, job, row_count, accumulators)

        # No variable refers to a finished chunk, whose memory the next one may need.
        jobs, results = itertools.chain.from_iterable(map(list_jobs, splits)), []
        arguments = evaluate_slice, jobs, thread_count
        for result in map_in_executor(*arguments, get_executor) if get_executor else map_in_threads(*arguments):
            if hessian_sum is not None and result.hessian is not None:
                hessian_sum.add_slice(result.hessian, result.decay)
            results.append(result._replace(hessian=None))
        # Splits arrive in the order in which they finish loading, on which the rounding of the sums must not depend.
        results = [result for _, result in sorted(zip(slice_indices, results, strict=True), key=itemgetter(0))]
        parts = [part for _, part in sorted(moment_parts, key=itemgetter(0))]
        moments = combine_moments(parts, task.dimension - 1) if parts or task.base is None else None
        origins = choose_origins(moments) if moments and not task.frame else task.frame and task.frame.basis.origins
        terms = np.zeros((len(task.points) + len(task.pending), Term.GRADIENT + task.dimension))
        scoring_sums = np.zeros(task.scoring_query.sum_count if task.scoring_query else 0)
        for result in results:
            scoring_sums += result.scoring_sums
            movements = np.maximum(terms[:, Term.MOVEMENT], result.terms[:, Term.MOVEMENT])
            result.terms[:, Term.GRADIENT : -1] += result.terms[:, -1:] * (result.shifts - origins)
            terms += result.decay * result.terms
            terms[:, Term.MOVEMENT] = movements
        if task.scoring_query and (shift_query := task.scoring_query.shift_query):
            samples = reservoir.get_samples()
            scoring_sums = np.append(scoring_sums, search_shifts(shift_query, task.candidates[0], samples))
        sent_rows = [*range(len(task.points)), *(len(task.points) + index for index in sorted(sent_pending_indices))]
        return terms[sent_rows], moments, [result.validation for result in results if result.validation], scoring_sums

    def _solve_locally(self, task: RoundTask, model: CurvatureModel, terms: np.ndarray, row_count: int) -> np.ndarray:
        """Return the step at each candidate, in the basis, then the log-determinant of the estimate."""
        assert self._hessian is not None and task.base is not None
        group, count = model.frame.get_group(self._site), len(task.candidates)
        if (solver := self._solvers.get(row_count)) is None:
            damping = model.build_damping(choose_raw_damping(model, max(1, row_count * model.frame.worker_count)))
            solver = CholeskySolver(model.sum_hessians({group: self._hessian.mean}, damping))
            self._solvers = {row_count: solver}
        changes = (terms[:count, Term.GRADIENT :] - terms[count, Term.GRADIENT :]) / (terms[0, Term.WEIGHT] or 1.0)
        steps = solver.solve((task.targets[group] + model.frame.group_shares[group] * changes) @ model.transform.T)
        if task.corrects_bias:
            # A step is the displacement from the base plus the solution for the base's gradient; only that is biased.
            moves = [model.convert_step(model.frame.basis.subtract_points(c, task.base)) for c in task.candidates]
            steps = moves + max(0.1, 1 - task.dimension / max(row_count, 1)) * (steps - moves)
        return np.append(steps, solver.compute_log_determinant())

    def _pack_hessian(self, model: CurvatureModel, weight_sum: float) -> np.ndarray:
        assert self._hessian is not None
        # Sample weights can be in any unit, so float32 is safe only within its exponent range.
        fits_float32 = not model.is_precise and 1e-6 < weight_sum < 1e18
        packed: np.ndarray = weight_sum * pack_symmetric(self._hessian.mean)
        return packed.astype(np.float32) if fits_float32 else packed


def _apply_decay(moments: ColumnMoments, decay: float) -> ColumnMoments:
    return dataclasses.replace(
        moments, weight_sum=decay * moments.weight_sum, click_weight_sum=decay * moments.click_weight_sum
    )


def _evaluate_slice(task: RoundTask, job: _SliceJob, row_count: int, accumulators: _Accumulators) -> _SliceResult:
    item, position, section_margins, sent_pending_indices = job
    snapshots, reservoir, hessian_sum, error_sum, class_sums, served_cache = accumulators
    rows, decay, seed = item.rows, item.decay, (item.index, position)
    part = scored_part = rows.slices[position]
    if position == 0:
        class_sums.add_rows(item.age, rows)
    if error_sum and isinstance(rows, SummarizedRows):
        part = rows.check_slice
        error_sum.add_summary(rows, part.evaluate_points(task.candidates)[0].margins, decay)
    requests = {index: (point, task.hessian_point) for index, point in enumerate(task.points)}
    for index in sent_pending_indices:
        requests[len(task.points) + index] = task.pending[index].coefficients, task.pending[index].hessian_point
    points = [point for pair in requests.values() for point in (*pair, task.current_point) if point is not None]
    evaluations = dict(zip(map(id, points), part.evaluate_points(points), strict=True))
    terms = np.zeros((len(task.points) + len(task.pending), Term.GRADIENT + task.dimension))
    for row, (point, hessian_point) in requests.items():
        evaluation = evaluations[id(point)]
        movement = part.measure_movement(evaluation, evaluations.get(id(hessian_point), evaluation))
        terms[row, : Term.GRADIENT] = part.weight_sum, evaluation.loss, movement
        terms[row, Term.GRADIENT : -1], terms[row, -1] = evaluation.products, evaluation.residual
    hessian = validation = None
    if hessian_sum is not None:
        margins = evaluations[id(task.hessian_point)].margins
        hessian = hessian_sum.builder.compute_hessian(part.block, margins, rows.moments)
    if task.score_center is not None:
        scored = dict(zip(map(id, points), scored_part.evaluate_points(points), strict=True))
        block, corrections = scored_part.block, scored_part.corrections if item.has_corrections else None
        candidates = [scored[id(point)].margins for point in task.candidates]
        current = corrected = [] if task.current_point is None else [scored[id(task.current_point)].margins]
        if task.current_point is not None and corrections is not None:
            corrected = [correct_margins(block, current[0], task.current_point, corrections)]
        models = [scored[id(point)] for point in (task.base, task.current_point) if point is not None]
        if task.current_point is not None and isinstance(scored_part, SampleSlice):
            models[-1] = scored_part.estimate_served_sums(task.current_point, models[-1])
        slice_margins = _Margins(models[0].margins, candidates, current, corrected, corrections)
        if joined := section_margins.add_slice(position, slice_margins):
            validation = _score_section(task, item, section_margins.section, joined, row_count, snapshots)
        snapshots.add_segments(item.age, item.index, rows, scored_part, models)
        if current and item.age == 0 and task.snapshot_query:
            served = served_cache.sum_slice(rows, scored_part, models[-1], corrected[0], task.score_center)
            snapshots.add_served_sums(item.index, block, served, count_slice_rows(rows, scored_part))
    scoring_sums: np.ndarray | float = 0.0
    if task.scoring_query:
        margins = evaluations[id(task.candidates[0])].margins
        scoring_sums = measure_changes(task.scoring_query, task.candidates[0], part.block, margins, decay, seed)
        reservoir.add_block(part.block, seed)
    return _SliceResult(terms, part.block.shifts, hessian, validation, decay, scoring_sums)


def _score_section(
    task: RoundTask,
    item: WeightedRows,
    section: Section,
    margins: _Margins,
    row_count: int,
    snapshots: SnapshotAccumulator,
) -> SliceScores:
    base, candidates, current, corrected, corrections = margins
    range_check = None
    if task.accepted_ranges is not UNSET and task.current_point is not None:
        range_check = plan_range_check(task.accepted_ranges, item.rows.moments, task.candidates, task.current_point)
    snapshots.add_margins(
        item.age, item.decay, item.index, section.block, base, candidates, corrected, corrections, range_check
    )
    return score_slice(task, section.block, [*candidates, *current], corrections, item.decay, row_count)
