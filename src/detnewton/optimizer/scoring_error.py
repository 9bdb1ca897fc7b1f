"""The share of the objective by which a reader's float64 margins can change it. docs/method.md has the argument.

A worst-case bound needs only the columns' ranges. Where it is too large, the workers score their rows as readers do.
"""

import enum

import msgspec
import numpy as np

from detnewton.numerics.layout import MAX_MARGIN
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.summation import add_with_error, compute_dot, multiply_with_error
from detnewton.numerics.summation_orders import SummationOrder, is_enumerable, list_orders

_UNIT_ROUNDOFF = 2.0**-53
_LARGE_TERM_SHARE = 1e-3
_DEVIATION_COUNT = 4.0
_NEGLIGIBLE_LOSS_SHARE = 1e-9
_MAX_MEASURED_ERROR = 1e-3
"""Up to this error of a margin, the second-order expansion of a row's loss is accurate."""
_CHUNK_VALUE_COUNT, _MAX_CHUNK_ROW_COUNT = 2**21, 2**14
_FREQUENT_VALUE_SHARE = 1 / 128
_MAX_QUANTIZATION_SHIFT = 3e-5
"""Of a margin. It adds about a twentieth of its square to the gap."""


class ScoringField(enum.IntEnum):
    """Changes of the weighted loss sum, except `INEXACT_CHUNK_COUNT`."""

    WORST_CASE = 0
    ALLOWANCE = 1
    """The worst case of the rows that were not scored, and of one group of terms that no sampled order has."""
    INEXACT_CHUNK_COUNT = 2
    ORDERS = 3
    """The first of one entry for each order, over the rows that were scored."""


class ScoringQuery(msgspec.Struct, frozen=True, eq=False):
    """Asks for the change of the first candidate's loss sum in each of `orders`."""

    term_indices: list[int]
    """The nonzero terms, largest first, as indices of the point. The index after the intercept's is the offset."""
    large_count: int

    @property
    def orders(self) -> list[SummationOrder]:
        return list_orders(len(self.term_indices), self.large_count)

    @property
    def sum_count(self) -> int:
        return ScoringField.ORDERS + len(self.orders)

    @property
    def has_every_order(self) -> bool:
        return is_enumerable(len(self.term_indices), self.large_count)


def bound_worst_case(coefficients: np.ndarray, moments: ColumnMoments, has_offset: bool) -> float:
    """A row's loss is at least its slope, so an error `e` of the margin changes it by a factor of at most `exp(e)`."""
    magnitudes = np.append(np.maximum(np.abs(moments.minima), np.abs(moments.maxima)), 1.0)
    magnitude = compute_dot(np.abs(coefficients), magnitudes)
    if has_offset:  # It is the margin less the other terms.
        magnitude = 2 * magnitude + MAX_MARGIN
    return float(np.expm1(_bound_margin_error(int(np.count_nonzero(coefficients)) + has_offset, magnitude)))


def _bound_margin_error(term_count: np.ndarray | int, magnitude: np.ndarray | float) -> np.ndarray | float:
    """`magnitude` sums the absolute terms. Each is rounded on conversion, on multiplication and in each addition."""
    return (term_count + 2) * _UNIT_ROUNDOFF * magnitude


def estimate_term_sizes(coefficients: np.ndarray, squares: np.ndarray, offset_mean: float | None) -> np.ndarray:
    """Return the typical size of each term, then the offset's if there is one. `squares` are the mean squared cells."""
    sizes = np.abs(coefficients) * np.sqrt(squares)
    return sizes if offset_mean is None else np.append(sizes, abs(offset_mean))


def quantize_coefficients(coefficients: np.ndarray, sizes: np.ndarray, moments: ColumnMoments) -> np.ndarray:
    """Round the coefficients of small integer columns so that adding their terms to the large ones is exact."""
    quantum, magnitudes = np.spacing(sizes.sum()), np.maximum(np.abs(moments.minima), np.abs(moments.maxima))
    is_integer = (moments.minima % 1 == 0) & (moments.maxima % 1 == 0)
    is_quantized = is_integer & (quantum * magnitudes * np.sqrt(is_integer.sum()) < _MAX_QUANTIZATION_SHIFT)
    return np.where(np.append(is_quantized, False), np.rint(coefficients / quantum) * quantum, coefficients)


def build_query(coefficients: np.ndarray, sizes: np.ndarray) -> ScoringQuery:
    is_term = np.append(coefficients[:-1] != 0, [True, True])
    indices = [index for index in np.argsort(-sizes, kind="stable").tolist() if is_term[index]]
    return ScoringQuery(indices, int((sizes[indices] >= _LARGE_TERM_SHARE * sizes.max()).sum()))


def bound_measured_change(query: ScoringQuery, sums: np.ndarray) -> float:
    """Return the bound on the change of the loss sum, from the total of `measure_changes` over all rows."""
    changes = sums[ScoringField.ORDERS :]
    largest = np.abs(changes).max()
    if not query.has_every_order or sums[ScoringField.INEXACT_CHUNK_COUNT]:
        largest = max(largest, abs(changes.mean()) + _DEVIATION_COUNT * changes.std())
    return float(min(sums[ScoringField.WORST_CASE], sums[ScoringField.ALLOWANCE] + largest))


def measure_changes(query: ScoringQuery, point: np.ndarray, block: RowBlock) -> np.ndarray:
    """Return the `ScoringField` sums over the training rows of `block`."""
    chunks = block.split_rows(min(_CHUNK_VALUE_COUNT // len(query.term_indices), _MAX_CHUNK_ROW_COUNT))
    return np.asarray(sum(_measure_chunk(query, point, chunk) for chunk in chunks))


def _read_cells(block: RowBlock, index: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the cells of a `ScoringQuery` term, and the width of the range of raw values that each stands for."""
    if index < len(block.shifts):
        return block.restore_column(index)
    return np.ones_like(block.offsets) if index == len(block.shifts) else block.offsets, np.zeros_like(block.offsets)


def _measure_chunk(query: ScoringQuery, point: np.ndarray, block: RowBlock) -> np.ndarray:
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
    margins, signs = margins + corrections, 1 - 2.0 * block.labels
    losses, error_bounds = np.logaddexp(0, signs * margins), _bound_margin_error(counts, magnitudes)
    # The loss is convex, so its largest slope within the error is at the end.
    worst_cases = block.weights * error_bounds * np.exp(-np.logaddexp(0, -signs * margins - error_bounds))
    is_scored = (worst_cases > _NEGLIGIBLE_LOSS_SHARE * block.weights * losses) & (error_bounds < _MAX_MEASURED_ERROR)
    sums = np.zeros(query.sum_count)
    sums[ScoringField.WORST_CASE], sums[ScoringField.ALLOWANCE] = worst_cases.sum(), worst_cases[~is_scored].sum()
    if not len(rows := np.flatnonzero(is_scored)):
        return sums
    residuals, terms = -np.expm1(-losses[rows]), [term[rows] for term in terms]
    slopes = block.weights[rows] * residuals
    half_curvatures, slopes = slopes * (1 - residuals) / 2, slopes * signs[rows]
    large_cells = [[a[rows] for a in _read_cells(block, i)] for i in query.term_indices[: query.large_count]]
    scorer, exact_margins = _ChunkScorer(factors, terms, large_cells), (margins - exact_offsets)[rows]
    for index, order in enumerate(query.orders):
        errors = scorer.compute_margins(order, index) - exact_margins
        sums[ScoringField.ORDERS + index] = errors @ (slopes + half_curvatures * errors)
    sums[ScoringField.INEXACT_CHUNK_COUNT] = scorer.is_inexact
    if not query.has_every_order:
        # No partial sum exceeds the sum of the positive terms, or that of the negative ones.
        spacings = np.spacing((magnitudes[rows] + np.abs(exact_margins)) / 2)
        rounded_terms = [
            term for term in terms[query.large_count :] if (np.rint(term / spacings) != term / spacings).any()
        ]
        sums[ScoringField.ALLOWANCE] += _bound_group_change(rounded_terms, slopes * spacings / 2)
    return sums


def _bound_group_change(terms: list[np.ndarray], largest_changes: np.ndarray) -> float:
    """Bound the effect of rounding a sum of two or more `terms`. Rows with equal frequent values have equal errors."""
    keys, discrete_count = np.zeros(len(largest_changes), np.int64), 0
    for term in terms:
        _, codes, counts = np.unique(term, return_inverse=True, return_counts=True)
        if (is_frequent := counts > max(1, _FREQUENT_VALUE_SHARE * len(term))).any():
            keys = np.unique(keys * (len(counts) + 1) + (codes + 1) * is_frequent[codes], return_inverse=True)[1]
            discrete_count += 1
    return float(np.abs(np.bincount(keys, largest_changes)).sum()) if discrete_count > 1 else 0.0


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
