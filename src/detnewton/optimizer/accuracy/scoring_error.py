"""The share of the objective by which a reader's float64 margins can change it. docs/method.md has the argument.

A worst-case bound needs only the columns' ranges. Where it is too large, the workers score their rows as readers do.
"""

import enum
import math
import threading
from collections.abc import Sequence

import msgspec
import numpy as np

from detnewton.numerics.layout import MAX_MARGIN
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.summation import add_with_error, multiply_with_error
from detnewton.numerics.summation_orders import SummationOrder, is_enumerable, list_column_orders, list_orders
from detnewton.optimizer.accuracy.quantization import ShiftQuery, find_frequent_values

_UNIT_ROUNDOFF = 2.0**-53
_LARGE_TERM_SHARE = 1e-3
_DEVIATION_COUNT = 4.0
_NEGLIGIBLE_LOSS_SHARE = 1e-9
_MAX_MEASURED_ERROR = 1e-3
"""Up to this error of a margin, the second-order expansion of a row's loss is accurate."""
_CHUNK_VALUE_COUNT, _MAX_CHUNK_ROW_COUNT = 2**21, 2**14
_PAIR_BUCKET_COUNT = 4096
_MIN_SAMPLE_ROW_COUNT = 2**14
_FIRST_SAMPLING_DEVIATION, _RETRY_SAMPLING_DEVIATION = 6e-10, 2.5e-10
"""The first retry keeps the smaller sample, since the allowance for groups is what usually causes it."""
_NEGLIGIBLE_REMAINDER = 1e-6
"""In units of the last bit. A cell of 0 is restored only to within the precision of its column."""
_MEASUREMENT_LOCK = threading.Lock()
"""Threads that make many short NumPy calls contend for the interpreter, and take several times as long as one."""


class ScoringField(enum.IntEnum):
    """Changes of the weighted loss sum, except the count and the variance."""

    WORST_CASE = 0
    ALLOWANCE = 1
    """The worst case of the rows that were not scored and, unless pairs are measured, of any one group of terms."""
    INEXACT_CHUNK_COUNT = 2
    SAMPLING_VARIANCE = 3
    """Of an order's change on the sampled rows, times `rows_per_loss`, which gives it the unit of the weights."""
    ORDERS = 4
    """The first of one entry for each order, over the rows that were scored. The buckets of pairs follow."""


class ScoringQuery(msgspec.Struct, frozen=True, eq=False):
    """Asks for the change of the first candidate's loss sum in each of `orders`."""

    term_indices: list[int]
    """The nonzero terms, largest first, as indices of the point. The index after the intercept's is the offset."""
    large_count: int
    column_positions: tuple[int, ...]
    """The positions in `term_indices` of the model's terms, in the model's order."""
    measures_pairs: bool
    """The rounding of each sum of two small terms is measured, and replaces the worst case of any group of them."""
    rows_per_loss: float | None
    """A row is sampled with this probability for each unit of its weighted loss. None samples every row."""
    shift_query: ShiftQuery | msgspec.UnsetType = msgspec.UNSET
    """Its answer follows the sums. Checkpoints of earlier releases have none."""

    @property
    def orders(self) -> list[SummationOrder]:
        column_orders = [] if self.has_every_order else list_column_orders(self.column_positions)
        return list_orders(len(self.term_indices), self.large_count) + column_orders

    @property
    def sum_count(self) -> int:
        return ScoringField.ORDERS + len(self.orders) + _PAIR_BUCKET_COUNT * self.measures_pairs

    @property
    def value_count(self) -> int:
        return self.sum_count + (self.shift_query.value_count if self.shift_query else 0)

    @property
    def has_every_order(self) -> bool:
        return is_enumerable(len(self.term_indices), self.large_count)


def bound_worst_case(coefficients: np.ndarray, moments: ColumnMoments, has_offset: bool) -> float:
    """A row's loss is at least its slope, so an error `e` of the margin changes it by a factor of at most `exp(e)`."""
    extremes = coefficients * np.array([np.append(moments.minima, 1.0), np.append(moments.maxima, 1.0)])
    # No partial sum exceeds the sum of the positive terms, or that of the negative ones.
    positive, negative = extremes.max(axis=0, initial=0.0).sum(), -extremes.min(axis=0, initial=0.0).sum()
    if has_offset:  # It is the margin less the other terms.
        positive = negative = positive + negative + MAX_MARGIN
    addition_error = np.spacing(max(positive, negative) * (1 + 1e-9)) / 2
    error = (np.count_nonzero(coefficients) + has_offset) * addition_error + 2 * _UNIT_ROUNDOFF * (positive + negative)
    return float(np.expm1(error))


def _bound_margin_error(term_count: np.ndarray, magnitude: np.ndarray) -> np.ndarray:
    """`magnitude` sums the absolute terms. Each is rounded on conversion, on multiplication and in each addition."""
    return np.asarray((term_count + 2) * _UNIT_ROUNDOFF * magnitude)


def estimate_term_sizes(coefficients: np.ndarray, squares: np.ndarray, offset_mean: float | None) -> np.ndarray:
    """Return the typical size of each term, then the offset's if there is one. `squares` are the mean squared cells."""
    sizes = np.abs(coefficients) * np.sqrt(squares)
    return sizes if offset_mean is None else np.append(sizes, abs(offset_mean))


def build_query(
    coefficients: np.ndarray,
    sizes: np.ndarray,
    column_ranks: Sequence[int],
    worst_case: float,
    objective_sum: float,
    retry_count: int,
) -> ScoringQuery:
    """`worst_case` sets only the sample size, and so the time. The workers measure the sample's variance."""
    is_term = np.append(coefficients[:-1] != 0, [True, True])
    indices = [index for index in np.argsort(-sizes, kind="stable").tolist() if is_term[index]]
    rows_per_loss = None
    if worst_case < _MAX_MEASURED_ERROR:
        row_deviation = 0.4 * worst_case / math.sqrt(len(indices))  # The additions' errors are about independent.
        deviation = _RETRY_SAMPLING_DEVIATION if retry_count > 1 else _FIRST_SAMPLING_DEVIATION
        rows_per_loss = max(_MIN_SAMPLE_ROW_COUNT, (row_deviation / deviation) ** 2) / objective_sum
    large_count = int((sizes[indices] >= _LARGE_TERM_SHARE * sizes.max()).sum())
    ranks = [*column_ranks, len(coefficients), len(coefficients) - 1]  # Readers add the offset, then the intercept.
    column_positions = tuple(sorted(range(len(indices)), key=lambda position: ranks[indices[position]]))
    return ScoringQuery(indices, large_count, column_positions, retry_count > 0, rows_per_loss)


def bound_measured_change(query: ScoringQuery, sums: np.ndarray) -> float:
    """Return the bound on the change of the loss sum, from the total of `measure_changes` over all rows."""
    changes, pair_changes = np.split(sums[ScoringField.ORDERS : query.sum_count], [len(query.orders)])
    largest = np.abs(changes).max()
    if not query.has_every_order or sums[ScoringField.INEXACT_CHUNK_COUNT]:
        largest = max(largest, abs(changes.mean()) + _DEVIATION_COUNT * changes.std())
    largest += np.abs(pair_changes).max(initial=0.0)
    if query.rows_per_loss is not None:
        largest += _DEVIATION_COUNT * np.sqrt(sums[ScoringField.SAMPLING_VARIANCE]) / np.sqrt(query.rows_per_loss)
    return float(min(sums[ScoringField.WORST_CASE], sums[ScoringField.ALLOWANCE] + largest))


def measure_changes(
    query: ScoringQuery, point: np.ndarray, block: RowBlock, margins: np.ndarray, decay: float, seed: tuple[int, int]
) -> np.ndarray:
    """Return unbiased estimates of the `ScoringField` sums over the training rows of `block`, times `decay`."""
    weights, probabilities = decay * block.weights, (block.weights > 0).astype(float)
    if query.rows_per_loss is not None:
        losses = _compute_losses(margins.astype(np.float64), block.labels)
        probabilities = np.minimum(probabilities, query.rows_per_loss * weights * losses)
    sampled_rows = np.flatnonzero(np.random.default_rng(seed).random(len(weights)) < probabilities)
    chunk_size = min(_CHUNK_VALUE_COUNT // len(query.term_indices), _MAX_CHUNK_ROW_COUNT)
    sums = np.zeros(query.sum_count)
    if len(sampled_rows):
        for rows in np.array_split(sampled_rows, math.ceil(len(sampled_rows) / chunk_size)):
            with _MEASUREMENT_LOCK:
                chunk = block.take_rows(rows, weights[rows] / probabilities[rows])
                sums += _measure_chunk(query, point, chunk, probabilities[rows])
    return sums


def _compute_losses(margins: np.ndarray, labels: np.ndarray) -> np.ndarray:
    return np.asarray(np.log1p(np.exp(-np.abs(margins))) + (1.0 * (margins > 0) - labels) * margins)


def _compute_residuals(margins: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Return the probabilities less the labels, with full relative precision in both tails."""
    odds, complements = np.exp(-np.abs(margins)), 1.0 - labels
    return np.asarray(np.where(margins > 0, complements - labels * odds, complements * odds - labels) / (1 + odds))


def _read_cells(block: RowBlock, index: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the cells of a `ScoringQuery` term, and the width of the range of raw values that each stands for."""
    if index < len(block.shifts):
        return block.restore_column(index)
    return np.ones_like(block.offsets) if index == len(block.shifts) else block.offsets, np.zeros_like(block.offsets)


def _measure_chunk(query: ScoringQuery, point: np.ndarray, block: RowBlock, probabilities: np.ndarray) -> np.ndarray:
    factors = np.append(point, 1.0)[query.term_indices]
    margins = block.offsets * (len(point) not in query.term_indices)
    exact_offsets, terms = margins, []
    corrections, magnitudes, counts = np.zeros((3, len(margins)))
    for factor, index in zip(factors, query.term_indices, strict=True):
        term, product_error = multiply_with_error(factor, _read_cells(block, index)[0])
        margins, sum_error = add_with_error(margins, term)
        corrections += product_error + sum_error
        magnitudes += np.abs(term)
        counts += term != 0
        terms.append(term)
    margins = margins + corrections
    losses, error_bounds = _compute_losses(margins, block.labels), _bound_margin_error(counts, magnitudes)
    # The loss is convex, so its largest slope within the error is at an end.
    end_slopes = _compute_residuals(np.array([margins - error_bounds, margins + error_bounds]), block.labels)
    worst_cases = block.weights * error_bounds * np.abs(end_slopes).max(axis=0)
    is_scored = (worst_cases > _NEGLIGIBLE_LOSS_SHARE * block.weights * losses) & (error_bounds < _MAX_MEASURED_ERROR)
    sums = np.zeros(query.sum_count)
    sums[ScoringField.WORST_CASE], sums[ScoringField.ALLOWANCE] = worst_cases.sum(), worst_cases[~is_scored].sum()
    if not len(rows := np.flatnonzero(is_scored)):
        return sums
    odds, terms = np.exp(-np.abs(margins[rows])), [term[rows] for term in terms]
    slopes = block.weights[rows] * _compute_residuals(margins[rows], block.labels[rows])
    half_curvatures = block.weights[rows] * odds / (1 + odds) ** 2 / 2
    large_cells = [[a[rows] for a in _read_cells(block, i)] for i in query.term_indices[: query.large_count]]
    scorer, exact_margins = _ChunkScorer(factors, terms, large_cells), (margins - exact_offsets)[rows]
    variance_factors, variances = (1 - probabilities[rows]) * (query.rows_per_loss or 0.0) * slopes * slopes, []
    for index, order in enumerate(query.orders):
        errors = scorer.compute_margins(order, index) - exact_margins
        sums[ScoringField.ORDERS + index] = errors @ (slopes + half_curvatures * errors)
        variances.append(variance_factors @ errors**2)
    sums[ScoringField.INEXACT_CHUNK_COUNT], sums[ScoringField.SAMPLING_VARIANCE] = scorer.is_inexact, max(variances)
    if not query.has_every_order:
        # No partial sum exceeds the sum of the positive terms, or that of the negative ones.
        spacings = np.spacing((magnitudes[rows] + np.abs(exact_margins)) / 2)
        repeating_terms, other_terms = _select_group_terms(terms[query.large_count :], spacings)
        group_terms = repeating_terms | other_terms
        if repeating_terms and len(group_terms) > 1:
            if query.measures_pairs:
                sums[-_PAIR_BUCKET_COUNT:] = _measure_pair_changes(group_terms, len(repeating_terms), slopes, spacings)
            else:
                sums[ScoringField.ALLOWANCE] += _bound_group_change(list(group_terms.values()), slopes * spacings / 2)
    return sums


def _select_group_terms(
    terms: list[np.ndarray], spacings: np.ndarray
) -> tuple[dict[int, np.ndarray], dict[int, np.ndarray]]:
    """Return, by index, the terms with a frequent value that is rounded, then those whose frequent values are exact.

    The latter, such as sparse columns, repeat no error among themselves, but decide which rows repeat the former's.
    """
    repeating_terms, other_terms = {}, {}
    for index, term in enumerate(terms):
        is_rounded = np.abs(np.rint(term / spacings) - term / spacings) > _NEGLIGIBLE_REMAINDER
        if is_rounded.any() and (codes := find_frequent_values(term)).any():
            if codes[is_rounded].any():
                repeating_terms[index] = term
            else:
                other_terms[index] = term
    return repeating_terms, other_terms


def _bound_group_change(terms: list[np.ndarray], largest_changes: np.ndarray) -> float:
    """Bound the effect of rounding a sum of two or more `terms`. Rows with equal frequent values have equal errors."""
    keys = np.zeros(len(largest_changes), np.int64)
    for term in terms:
        keys = np.unique(keys * (len(term) + 1) + find_frequent_values(term), return_inverse=True)[1]
    return float(np.abs(np.bincount(keys, largest_changes)).sum())


def _measure_pair_changes(
    terms: dict[int, np.ndarray], repeating_count: int, slopes: np.ndarray, spacings: np.ndarray
) -> np.ndarray:
    """Return the effect of rounding the sum of two `terms` instead of each, at `spacings` and at half of them.

    One of the two is among the first `repeating_count`. By its keys in `terms`, a pair adds to the same bucket in
    every chunk, so that noise cancels.
    """
    indices, values, buckets = np.array(list(terms)), np.array(list(terms.values())), np.zeros(_PAIR_BUCKET_COUNT)
    for level, steps in enumerate([spacings, spacings / 2]):
        remainders = (values / steps - np.rint(values / steps)).astype(np.float32)
        scale = np.abs(slopes * steps).max()  # Sample weights can be beyond the range of float32.
        carry_changes = (slopes * steps / scale).astype(np.float32)
        for position, index in enumerate(indices[:repeating_count]):
            carries, others = remainders[position + 1 :] + remainders[position], indices[position + 1 :]
            larger, smaller = np.maximum(index, others), np.minimum(index, others)
            keys = 2 * (larger * (larger - 1) // 2 + smaller) + level
            np.add.at(buckets, keys % _PAIR_BUCKET_COUNT, scale * (np.rint(carries) @ carry_changes).astype(float))
    return buckets


class _ChunkScorer:
    """The lost bits of a large term's cells decide how it is rounded, so they are drawn anew for each order."""

    def __init__(self, factors: np.ndarray, terms: list[np.ndarray], large_cells: list[list[np.ndarray]]) -> None:
        self._factors, self._terms = factors, terms
        self._errors = [multiply_with_error(factors[i], cells)[1] for i, (cells, _) in enumerate(large_cells)]
        self._inexact = {
            index: (cells, widths)
            for index, (cells, widths) in enumerate(large_cells)
            if (widths > np.spacing(np.abs(cells))).any()
        }
        # A reader rounds integers beyond 2**53 as the loader did, whereas the objective is that of the exact ones.
        self._conversion_errors = [
            factors[index] * np.spacing(cells) * (np.abs(cells) > 2**53)
            for index, (cells, _) in enumerate(large_cells)
            if np.abs(cells).max() > 2**53
        ]
        self.is_inexact = bool(self._inexact or self._conversion_errors)

    def compute_margins(self, order: SummationOrder, seed: int) -> np.ndarray:
        """Return a reader's margins, less the exact effect of the drawn bits."""
        terms, errors, generator = list(self._terms), list(self._errors), np.random.default_rng(seed)
        shifts: np.ndarray | float = 0.0
        for index, (cells, widths) in self._inexact.items():
            drawn = cells + widths * generator.uniform(-0.5, 0.5)  # Equal cells stay equal.
            terms[index], errors[index] = multiply_with_error(self._factors[index], drawn)
            shifts = shifts + self._factors[index] * (drawn - cells)
        for widths in self._conversion_errors:
            shifts = shifts + widths * generator.uniform(-0.5, 0.5, len(widths))
        return np.asarray(order.sum_terms(terms, errors) - shifts)
