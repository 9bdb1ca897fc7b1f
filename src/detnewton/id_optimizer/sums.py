"""The id part of an answer. Relays and the leader add these in any grouping."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from itertools import islice, zip_longest
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.id_optimizer.field_sums import FieldSums, combine_field_sums
from detnewton.id_optimizer.key_sample import KeySample, merge_key_samples
from detnewton.id_optimizer.task import IdTask
from detnewton.numerics.ids.key_counts import KeyCounts, merge_key_counts
from detnewton.numerics.ids.sparse_vectors import (
    ParentVotes,
    PartialSparseSum,
    SparseRemainder,
    SparseSum,
    add_partial_sum,
    add_sparse_sums,
    merge_parent_votes,
    round_sparse_total,
)
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.summation import sum_with_remainder
from detnewton.optimizer.task import count_hessian_values, is_bounded

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_MAX_PENDING_BYTES = 16 << 20
"""Up to this size an accumulator keeps its parts, and adds them at the end in the order of their keys."""


class SumRemainders(msgspec.Struct, frozen=True, eq=False):
    """What rounding has dropped from `IdSums.list_sparse_sums` and `IdSums.list_dense_sums`."""

    sparse: list[SparseRemainder]
    dense: list[np.ndarray]


class IdSums(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Round 0 sets the first two fields. The others are divided by `IdLayout.weight_sum`, and have no penalty."""

    key_counts: list[KeyCounts] = []
    sample: KeySample | None = None
    gradients: list[SparseSum] = []
    """For each field, without the heads."""
    head_gradient: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(0))
    curvatures: list[SparseSum] = []
    """The Hessian's diagonal, for each field."""
    votes: list[ParentVotes] = []
    regression_sums: list[SparseSum] = []
    coarse_hessian: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(0))
    """The packed upper triangle: the dense columns in the basis, the intercept, then the coarse columns."""
    dense_hessian: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(0))
    """The same without the coarse columns, but of every row."""
    extremes: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(0))
    """Not a sum: each dense column's largest magnitude in the basis, among the rows that add to `dense_hessian`."""
    trace: float = 0.0
    """Of the ids' Hessian, if there is a `dense_hessian`."""
    dropped_row_count: int = 0
    field_sums: dict[int, FieldSums] = {}
    """For those of `IdTask.list_profiled_ages` that have rows. Weights are those in the files."""
    remainders: SumRemainders | msgspec.UnsetType = msgspec.UNSET
    """Only of a partial sum, so no record has them."""

    def list_sparse_sums(self) -> list[SparseSum]:
        return [*self.gradients, *self.curvatures, *self.regression_sums]

    def list_dense_sums(self) -> list[np.ndarray]:
        return [self.head_gradient, self.coarse_hessian, self.dense_hessian]

    def count_bytes(self) -> int:
        """Return the size of the arrays."""
        remainders = self.remainders or SumRemainders([], [])
        sums = [*self.list_sparse_sums(), *(item.surpluses for item in self.votes)]
        sums += [item.residual for item in remainders.sparse]
        return (
            sum(len(item.bitmap) + item.values.nbytes for item in sums)
            + sum(len(item.parents) for item in self.votes)
            + sum(len(item.keys) + item.counts.nbytes + item.mean_squares.nbytes for item in self.key_counts)
            + (len(self.sample.keys) + self.sample.features.nbytes if self.sample else 0)
            + sum(item.modes.entries.nbytes + item.term_sums.nbytes for item in self.field_sums.values())
            + self.coarse_hessian.nbytes
            + self.dense_hessian.nbytes
            + sum(len(item.codes) for item in remainders.sparse)
            + sum(array.nbytes for array in remainders.dense)
        )

    def is_well_formed(self, task: IdTask) -> bool:
        sizes, head_count = (task.layout.field_sizes, len(task.layout.heads)) if task.layout else ([], 0)
        links, regression_sizes = task.list_links(), [sizes[item.field] for item in task.list_regressions()]
        expected_sums = [
            (self.gradients, sizes),
            (self.curvatures, sizes if task.hierarchy else []),
            (self.regression_sums, regression_sizes),
        ]
        coarse_dimension = task.dense.dimension + task.hierarchy.column_count if task.hierarchy else 0
        expected_arrays = [
            (self.head_gradient, head_count),
            (self.extremes, (task.dense.dimension - 1) * task.needs_dense_hessian),
            (self.coarse_hessian, count_hessian_values(coarse_dimension)),
            (self.dense_hessian, count_hessian_values(task.dense.dimension) * task.needs_dense_hessian),
        ]
        if self.remainders:
            if len(self.remainders.dense) != len(dense_sums := self.list_dense_sums()):
                return False
            if len(self.remainders.sparse) != len(sparse_sums := self.list_sparse_sums()):
                return False
            if not all(map(SparseRemainder.is_well_formed, self.remainders.sparse, sparse_sums)):
                return False
            expected_arrays += zip(self.remainders.dense, map(len, dense_sums), strict=True)
        return (
            len(self.key_counts) == (0 if task.layout else task.field_count)
            and all(counts.is_well_formed() for counts in self.key_counts)
            and (self.sample is None) == (task.layout is not None)
            and (self.sample is None or self.sample.is_well_formed(task.field_count, task.dense.dimension - 1))
            and all(
                len(items) == len(lengths) and all(map(SparseSum.is_well_formed, items, lengths))
                for items, lengths in expected_sums
            )
            and len(self.votes) == len(links)
            and all(
                v.is_well_formed(sizes[child], sizes[parent])
                for v, (child, parent) in zip(self.votes, links, strict=True)
            )
            and all(array.itemsize == 8 and len(array) == size and is_bounded(array) for array, size in expected_arrays)
            and 0 <= self.trace < math.inf
            and self.field_sums.keys() <= set(task.list_profiled_ages())
            and all(item.is_well_formed(task.field_count) for item in self.field_sums.values())
        )


def add_id_sums(parts: Sequence[IdSums], thread_count: int = 1, *, is_partial: bool = False) -> IdSums:
    """Return the sum of well-formed answers to one task. `parts` are not modified.

    A sum that `is_partial` keeps its remainders, so that the total is rounded once, whatever the grouping (P5).
    """
    if len(parts) == 1 and (is_partial or not parts[0].remainders):
        return parts[0]

    def add_lists(add_items: Callable[[Sequence[_Item]], _Result], lists: list[list[_Item]]) -> list[_Result]:
        return list(map_in_threads(add_items, zip(*lists, strict=True), min(thread_count, len(lists[0]))))

    samples = [part.sample for part in parts if part.sample]
    sparse_sums = add_lists(partial(add_sparse_sums, keeps_remainder=is_partial), list(map(_list_sparse_terms, parts)))
    dense_terms = [part.list_dense_sums() for part in parts] + [p.remainders.dense for p in parts if p.remainders]
    dense_sums = list(map(sum_with_remainder, zip(*dense_terms, strict=True)))
    remainders = SumRemainders([item for _, item in sparse_sums if item], [terms[-1] for terms in dense_sums])
    head_gradient, coarse_hessian, dense_hessian = (terms[0] for terms in dense_sums)
    rounded_sums = (terms[0] for terms in sparse_sums)
    gradients, curvatures = (list(islice(rounded_sums, len(s))) for s in (parts[0].gradients, parts[0].curvatures))
    return IdSums(
        key_counts=add_lists(merge_key_counts, [part.key_counts for part in parts]),
        sample=merge_key_samples(samples) if samples else None,
        gradients=gradients,
        head_gradient=head_gradient,
        curvatures=curvatures,
        votes=add_lists(merge_parent_votes, [part.votes for part in parts]),
        regression_sums=list(rounded_sums),
        coarse_hessian=coarse_hessian,
        dense_hessian=dense_hessian,
        extremes=np.max([part.extremes for part in parts], axis=0),
        trace=math.fsum(part.trace for part in parts),
        dropped_row_count=sum(part.dropped_row_count for part in parts),
        field_sums={
            age: combine_field_sums([part.field_sums[age] for part in parts if age in part.field_sums])
            for age in sorted({age for part in parts for age in part.field_sums})
        },
        remainders=remainders if is_partial else msgspec.UNSET,
    )


class IdSumAccumulator:
    """Adds the answers to one task as they arrive, so that its memory does not grow with their number. Not thread-safe.

    Each sparse sum has a float64 total, so the result is rounded once, as that of `add_id_sums` is.
    """

    def __init__(self, thread_count: int = 1) -> None:
        self._thread_count = thread_count
        self._pending_parts: dict[tuple[str, int], IdSums] = {}
        self._totals: list[np.ndarray] = []
        self._errors: list[float] = []
        """`_totals` and `_errors` are in the order of `IdSums.list_sparse_sums`."""
        self._gradient_count = 0
        self._curvature_count = 0
        self._other_sums: IdSums | None = None
        """The partial sum of the added parts, without their sparse sums."""

    def add_part(self, key: tuple[str, int], sums: IdSums) -> None:
        """`key` is a worker and a part number. `sums` must be well formed, and is not modified."""
        self._pending_parts[key] = sums
        is_only_part = self._other_sums is None and len(self._pending_parts) == 1  # It may be the total.
        if not is_only_part and sum(map(IdSums.count_bytes, self._pending_parts.values())) > _MAX_PENDING_BYTES:
            self._add_pending_parts()

    def take_total(self, *, is_partial: bool = False) -> IdSums | None:
        """Return the sum, or None if there is no part, and empty the accumulator. See `add_id_sums`."""
        if self._other_sums is None:
            parts = self._take_pending_parts()
            return add_id_sums(parts, self._thread_count, is_partial=is_partial) if parts else None
        self._add_pending_parts()

        def round_total(index: int) -> PartialSparseSum:
            total, self._totals[index] = self._totals[index], np.zeros(0)
            return round_sparse_total(total, self._errors[index], keeps_remainder=is_partial)

        sparse_sums = self._map_sparse_sums(round_total)
        other_sums, self._other_sums = add_id_sums([self._other_sums], is_partial=is_partial), None
        rounded_sums = (terms[0] for terms in sparse_sums)
        total = replace(
            other_sums,
            gradients=list(islice(rounded_sums, self._gradient_count)),
            curvatures=list(islice(rounded_sums, self._curvature_count)),
            regression_sums=list(rounded_sums),
        )
        if not total.remainders:
            return total
        return replace(
            total, remainders=SumRemainders([item for _, item in sparse_sums if item], total.remainders.dense)
        )

    def _take_pending_parts(self) -> list[IdSums]:
        return [self._pending_parts.pop(key) for key in sorted(self._pending_parts)]

    def _map_sparse_sums(self, function: Callable[[int], _Result]) -> list[_Result]:
        return list(map_in_threads(function, range(len(self._totals)), min(self._thread_count, len(self._totals))))

    def _add_pending_parts(self) -> None:
        if not (parts := self._take_pending_parts()):
            return
        if self._other_sums is None:
            self._totals = [np.zeros(item.length) for item in parts[0].list_sparse_sums()]
            self._errors = [0.0] * len(self._totals)
            self._gradient_count, self._curvature_count = len(parts[0].gradients), len(parts[0].curvatures)
        part_terms = list(map(_list_sparse_terms, parts))

        def add_terms(index: int) -> None:
            for terms in part_terms:
                self._errors[index] += add_partial_sum(terms[index], self._totals[index])

        self._map_sparse_sums(add_terms)
        other_sums = [*([self._other_sums] if self._other_sums else []), *map(_remove_sparse_sums, parts)]
        self._other_sums = add_id_sums(other_sums, self._thread_count, is_partial=True)


def _remove_sparse_sums(sums: IdSums) -> IdSums:
    remainders = SumRemainders([], sums.remainders.dense) if sums.remainders else msgspec.UNSET
    return replace(sums, gradients=[], curvatures=[], regression_sums=[], remainders=remainders)


def _list_sparse_terms(sums: IdSums) -> list[PartialSparseSum]:
    """Return each of `sums.list_sparse_sums`, with its remainder if it has one."""
    return list(zip_longest(sums.list_sparse_sums(), sums.remainders.sparse if sums.remainders else []))
