"""The step as a function of the parent state, the round's sums and an `IdDecision`. It makes no decision itself.

Every operation has the same bits on any machine, so a replay reproduces the float32 point exactly (P5).
"""

from functools import cached_property
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from detnewton.id_optimizer.hierarchy import build_hierarchy
from detnewton.id_optimizer.preconditioner import Direction, apply_preconditioner, build_preconditioner
from detnewton.id_optimizer.start import build_starting_point, establish_layout
from detnewton.id_optimizer.state import AcceptedPoint, IdDecision, IdState, IdVector, StepKind
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids import long_vectors
from detnewton.numerics.ids.cholesky import factorize_semidefinite, solve_factored
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.summation import compute_dot
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Responses, RoundInputs, add_terms
from detnewton.optimizer.task import Term

_PAIR_DAMPING = 1e-3


class IdStep:
    """Call `accept_point` if the round's point is accepted, and then `take_step`. Both replace `state`."""

    def __init__(
        self, state: IdState, store: VectorStore, inputs: RoundInputs, sums: IdSums, thread_count: int
    ) -> None:
        if inputs.absent_splits:
            raise ValueError(f"an id round needs every included split, but {inputs.absent_splits} are absent")
        self.responses = Responses(build_task(state.dense), inputs)
        if state.layout is None:
            state = establish_layout(state, self.responses, sums, store, thread_count)
        assert state.layout and state.dense.frame
        self.state, self._layout, self._frame = state, state.layout, state.dense.frame
        self._store, self._sums, self._thread_count = store, sums, thread_count
        self._heads = np.array(state.layout.heads, np.int64)

    @cached_property
    def mean_terms(self) -> np.ndarray:
        """The dense `Term` values at the round's point, divided by the weight."""
        return np.asarray(add_terms(self.responses.stack_terms(self._frame, 0)) / self._layout.weight_sum)

    @cached_property
    def gradient(self) -> IdVector:
        """Of the penalized objective at the round's point."""
        point, id_l2 = self.state.point, np.float64(self.state.id_l2)
        assert point
        coefficients, rounded = self._store.get_array(point.ids_digest), np.empty(self.state.id_count, np.float32)

        def add_penalty(field: int) -> None:
            ids = self._layout.get_range(field)
            rounded[ids] = self._sums.gradients[field].add_to_array(id_l2 * coefficients[ids])

        list(map_in_threads(add_penalty, range(len(self._sums.gradients)), self._thread_count))
        head_gradient = self._sums.head_gradient + id_l2 * (coefficients[self._heads] + point.head_remainders)
        rounded[self._heads] = head_gradient
        dense = self.mean_terms[Term.GRADIENT :] + self._frame.penalty.l2 * point.dense
        return IdVector(dense, self._store.add_arrays(rounded), head_gradient - rounded[self._heads])

    @cached_property
    def candidate(self) -> AcceptedPoint:
        """The round's point, as the history would have it."""
        history, point = self.state.history, self.state.point
        assert point
        if not history:
            return AcceptedPoint(point, self.gradient, np.zeros(0), np.zeros(0))
        points = [*(item.point for item in history), point]
        slopes = self._compute_slopes(points, self.gradient)
        last_slope = self._compute_slopes(points[-2:], history[-1].gradient)
        old_slopes = np.append(history[-1].slopes, last_slope)[-len(slopes) :]
        return AcceptedPoint(point, self.gradient, slopes, slopes - old_slopes)

    def accept_point(self) -> None:
        state, arguments = self.state, (self._store, self._thread_count)
        self.state = replace(
            state,
            history=[*state.history, self.candidate],
            preconditioner=(
                build_preconditioner(state, self._sums, *arguments)
                if state.needs_coarse_hessian
                else state.preconditioner
            ),
            hierarchy=(
                state.hierarchy if state.history else build_hierarchy(self._layout, self._sums, state.id_l2, *arguments)
            ),
        )

    def compute_direction(self, kind: StepKind, pair_count: int) -> Direction:
        """Return the step that `take_step` scales and subtracts from the accepted point."""
        state, history = self.state, self.state.history[-1 - pair_count :]
        assert state.point
        if kind is StepKind.BACKTRACK:
            zero = Direction(np.zeros(len(state.point.dense)), np.zeros(state.id_count))
            return self._add_differences([state.point, history[-1].point], np.ones(1), zero, are_points=True)
        # Block BFGS. `products` has each move times each gradient change, the newest first.
        points, gradients = [item.point for item in history], [item.gradient for item in history]
        products, is_coarse = np.zeros((pair_count, pair_count)), kind is StepKind.COARSE
        for age, item in enumerate(history[:0:-1]):
            products[age, age:] = item.curvatures[::-1][: pair_count - age]
        factor = factorize_semidefinite(products, np.full(pair_count, _PAIR_DAMPING), 1)
        weights = solve_factored(factor, history[-1].slopes[::-1][:pair_count])[::-1].copy()
        gradient = self._add_differences(gradients, -weights, self._expand_vector(gradients[-1]), are_points=False)
        step = apply_preconditioner(state, gradient, self._store, self._thread_count, is_coarse_only=is_coarse)
        if not is_coarse:
            weights -= solve_factored(factor, self._dot_differences(gradients, step, are_points=False)[::-1])[::-1]
        return self._add_differences(points, weights, step, are_points=True)

    def compute_slope(self, step: Direction) -> float:
        """Return the product of `step` and the gradient at the accepted point."""
        gradient, zeros = self.state.history[-1].gradient, np.zeros(len(step.ids), np.float32)
        arrays = [zeros, self._store.get_array(gradient.ids_digest)]
        (product,) = long_vectors.dot_differences(arrays, step.ids, self._thread_count)
        return float(product + gradient.dense @ step.dense + gradient.head_remainders @ step.ids[self._heads])

    def take_step(self, decision: IdDecision, step: Direction | None = None) -> None:
        """`step` is the result of `compute_direction`, if the caller has it."""
        state = self.state
        if decision.kind is StepKind.START:
            point = build_starting_point(state, decision.intercept_shift, self._store, self._thread_count)
        elif decision.kind is StepKind.NONE:
            point = state.history[-1].point
        else:
            step = step or self.compute_direction(decision.kind, decision.pair_count)
            point = self._move_point(state.history[-1].point, step, decision)
        history = state.history[-1 - decision.pair_count :]
        self.state = replace(state, initial=None, point=point, history=history, decision=decision)

    def _move_point(self, origin: IdVector, step: Direction, decision: IdDecision) -> IdVector:
        length, limit, heads = decision.length, decision.max_change, self._heads
        old, new = self._store.get_array(origin.ids_digest), np.empty(len(step.ids), np.float32)

        def move_chunk(chunk: slice) -> None:
            call_kernel("move_point", old[chunk], step.ids[chunk], length, limit, new[chunk])

        long_vectors.map_chunks(move_chunk, len(new), self._thread_count)
        head_values = old[heads] + origin.head_remainders - np.clip(length * step.ids[heads], -limit, limit)
        new[heads], dense_step = head_values, -length * step.dense
        dense_step[-1] += decision.intercept_shift
        dense = self._frame.basis.add_step(origin.dense, dense_step)
        return IdVector(dense, self._store.add_arrays(new), head_values - new[heads])

    def _compute_slopes(self, points: list[IdVector], gradient: IdVector) -> np.ndarray:
        """Return the products of `gradient` and the moves between `points`."""
        rounded = Direction(gradient.dense, self._store.get_array(gradient.ids_digest))
        heads = [self._store.get_array(point.ids_digest)[self._heads] + point.head_remainders for point in points]
        products = [compute_dot(new - old, gradient.head_remainders) for old, new in pairwise(heads)]
        return np.asarray(self._dot_differences(points, rounded, are_points=True) + products)

    def _expand_vector(self, vector: IdVector) -> Direction:
        ids = long_vectors.convert_to_float64(self._store.get_array(vector.ids_digest), self._thread_count)
        ids[self._heads] += vector.head_remainders
        return Direction(vector.dense, ids)

    def _subtract_short_parts(self, vectors: list[IdVector], are_points: bool) -> list[np.ndarray]:
        """Return the differences of consecutive vectors: the dense entries, then the heads' remainders."""
        subtract_dense = self._frame.basis.subtract_points if are_points else np.subtract
        return [
            np.append(subtract_dense(new.dense, old.dense), new.head_remainders - old.head_remainders)
            for old, new in pairwise(vectors)
        ]

    def _dot_differences(self, vectors: list[IdVector], other: Direction, *, are_points: bool) -> np.ndarray:
        arrays = [self._store.get_array(vector.ids_digest) for vector in vectors]
        short_part = np.append(other.dense, other.ids[self._heads])
        products = [compute_dot(change, short_part) for change in self._subtract_short_parts(vectors, are_points)]
        return np.asarray(long_vectors.dot_differences(arrays, other.ids, self._thread_count) + products)

    def _add_differences(
        self, vectors: list[IdVector], factors: np.ndarray, total: Direction, *, are_points: bool
    ) -> Direction:
        """`total.ids` is updated in place."""
        arrays = [self._store.get_array(vector.ids_digest) for vector in vectors]
        long_vectors.add_differences(arrays, factors, total.ids, self._thread_count)
        short_part = np.append(total.dense, total.ids[self._heads])
        for factor, change in zip(factors, self._subtract_short_parts(vectors, are_points), strict=True):
            short_part += factor * change
        total.ids[self._heads] = short_part[len(total.dense) :]
        return Direction(short_part[: len(total.dense)], total.ids)
