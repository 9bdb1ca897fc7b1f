"""Sums over each snapshot by itself, from which `validation` checks it. They do not affect the step.

They come from the loader's moments and the gradient pass's margins. Weights are those in the files, without decay.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from operator import itemgetter
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from detnewton.numerics.metrics import compute_statistics, split_by_class
from detnewton.numerics.moments import ColumnMoments, combine_moments
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.split_rows import RowSlice, SliceSums, SplitRows
from detnewton.optimizer.statistics.column_modes import ColumnModes, combine_modes, sample_repeated_values
from detnewton.optimizer.statistics.loss_sums import SNAPSHOT_BINS, LossSums, combine_losses, sum_losses
from detnewton.optimizer.statistics.outlier_rows import RangeCheck
from detnewton.optimizer.statistics.row_sample import sample_rows
from detnewton.optimizer.statistics.segment_sums import SegmentSums, combine_segments, sum_segments
from detnewton.optimizer.statistics.served_sums import ServedSums, combine_served_sums

_Part = TypeVar("_Part")

_SCORED_ROW_COUNT = 2**17
"""Of each class of one snapshot on all workers together, if the snapshots are equally large."""
_SAMPLED_CELL_COUNT = 2**15
"""Of one chunk of rows, for the magnitudes."""
_MIN_NONZERO_CELL_COUNT = 32
"""Of one column in a chunk's sample. A column that has fewer is read until it has as many."""
_COLUMN_VECTOR_COUNT = 8
_MODE_SAMPLE_COUNT = 256
"""Of the rows of one snapshot on one worker, if the snapshots are equally large."""
_MAX_DETAILED_SNAPSHOT_COUNT = 100
"""Only the newest of the queried snapshots have click shifts, modes and segments, so that the sums fit in a message."""
_MAX_OFFSET_MAGNITUDE = 30.0
"""`ScoreSums.offset_moments` clips larger offsets, so that one extreme cell cannot dominate them."""


class AddedOffset(msgspec.Struct, frozen=True, array_like=True):
    """An offset column that is not that of the model in service. Only audited requests of format 4 have one."""

    current_coefficient: float
    """Of that column in the model in service, for these sums."""
    sampling_offset: float
    """The part of each row's offset that corrects for `negative_sampling_rate`. It applies to every model."""


class SnapshotQuery(msgspec.Struct, frozen=True, array_like=True):
    snapshot_count: int
    score_ages: list[int]
    """The snapshots for which every round with validation scores returns `ScoreSums`."""
    column_ages: list[int]
    """The snapshots for which each split returns `ColumnSums` once, with its moments."""


class ScoreSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """Of a sample of the training rows."""

    weight_sum: float
    squared_weight_sums: tuple[float, float]
    """Of the non-clicks and of the clicks."""
    statistics: np.ndarray
    """`compute_statistics` of the base, then of the model in service if there is one, with weights that sum to 1."""
    offset_moments: tuple[float, float] | None = None
    """The means of the rows' offsets and of their squares. None in the sums of format 4 and earlier."""
    offset_regression: np.ndarray | None = None
    """The log-loss's Hessian, then its negative gradient, at the base, with weights that sum to 1.

    The regressors are 1, each model's margin without the offset, and the offset. None where `offset_moments` may be.
    """
    segments: SegmentSums | None = None
    """Of all rows instead of the sample."""

    def get_statistics(self) -> np.ndarray:
        return self.statistics.reshape(-1, SNAPSHOT_BINS.statistic_count).astype(np.float64)


class ColumnSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    weight_sum: float
    absent_column: int | None
    """The first feature that one of the files lacks."""
    values: np.ndarray
    """In float32, so that 1,000 snapshots of 4,096 features fit in a message. See `decode_values`."""
    click_weight_sum: float = 0.0
    click_shifts: np.ndarray | None = None
    """The clicks' means less those of all rows, in the units of `values`."""

    def decode_values(self) -> tuple[ColumnMoments, np.ndarray]:
        """Return the moments, and the sums of `log(abs(cell)) ** (0, 1, 2)` over a sample of the nonzero cells."""
        values = self.values.reshape(_COLUMN_VECTOR_COUNT, -1).astype(np.float64)
        mantissas = np.vstack(
            [values[1:5], np.zeros_like(values[0]) if self.click_shifts is None else self.click_shifts]
        )
        minima, maxima, means, deviations, shifts = np.ldexp(mantissas, values[0].astype(np.int32))
        # If float32 has merged the extremes of a varying column, `combine_moments` would take it for a constant.
        spreads = deviations * (minima == maxima)
        minima, maxima = minima - spreads, maxima + spreads
        vectors = means, deviations**2, means + shifts, minima, maxima
        return ColumnMoments(self.weight_sum, self.click_weight_sum, 0.0, *vectors), values[5:]


class SnapshotSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """By age."""

    scores: dict[int, ScoreSums]
    columns: dict[int, ColumnSums]
    losses: LossSums | None = None
    modes: dict[int, ColumnModes] = {}
    """For `SnapshotQuery.score_ages`. Each split returns them once, with its moments."""
    served: ServedSums | None = None
    """Of the newest snapshot."""
    zero_weight_row_count: int = 0
    """Of the newest snapshot's slices that `served` omits, because none of their rows has a positive weight."""

    def count_bytes(self) -> int:
        arrays = [item.statistics for item in self.scores.values()] + [item.values for item in self.columns.values()]
        arrays += [item.offset_regression for item in self.scores.values() if item.offset_regression is not None]
        arrays += [item.click_shifts for item in self.columns.values() if item.click_shifts is not None]
        arrays += [item.segments.values for item in self.scores.values() if item.segments]
        arrays += [item.entries for item in self.modes.values()]
        arrays += [self.served.histograms] if self.served else []
        return sum(array.nbytes for array in (*arrays, *(self.losses.list_arrays() if self.losses else ())))

    def is_well_formed(self, query: SnapshotQuery, feature_count: int, candidate_count: int, has_current: bool) -> bool:
        scores, columns = self.scores.values(), self.columns.values()
        arrays = [(item.statistics, (1 + has_current) * SNAPSHOT_BINS.statistic_count) for item in scores]
        arrays += [(item.values, _COLUMN_VECTOR_COUNT * feature_count) for item in columns]
        arrays += [(item.click_shifts, feature_count) for item in columns if item.click_shifts is not None]
        regressions = (item.offset_regression for item in scores if item.offset_regression is not None)
        arrays += [(values, (3 + has_current) * (4 + has_current)) for values in regressions]
        weight_sums = [item.weight_sum for item in scores] + [item.weight_sum for item in columns]
        model_count = candidate_count + has_current
        return (
            (
                self.losses is None
                or self.losses.is_well_formed(query.snapshot_count, candidate_count, model_count, feature_count)
            )
            and self.scores.keys() | self.modes.keys() <= set(query.score_ages)
            and all(item.is_well_formed(feature_count) for item in self.modes.values())
            and all(item.segments.is_well_formed(feature_count) for item in scores if item.segments)
            and (self.served is None or self.served.is_well_formed())
            and self.zero_weight_row_count >= 0
            and self.columns.keys() <= set(query.column_ages)
            and all(len(values) == length and np.isfinite(values).all() for values, length in arrays)
            and all(0 < weight_sum < math.inf for weight_sum in weight_sums)
            and all(np.isfinite(item.offset_moments or ()).all() for item in scores)
            and all(0 <= item.click_weight_sum < math.inf for item in columns)
            and all(item.absent_column is None or 0 <= item.absent_column < feature_count for item in columns)
        )


def combine_scores(parts: list[ScoreSums]) -> ScoreSums:
    weights = np.array([part.weight_sum for part in parts])
    non_click_sum, click_sum = np.sum([part.squared_weight_sums for part in parts], axis=0).tolist()
    statistics = np.average([part.statistics for part in parts], axis=0, weights=weights)
    moments = [part.offset_moments for part in parts if part.offset_moments]
    offset_moments = (
        tuple(np.average(moments, axis=0, weights=weights).tolist()) if len(moments) == len(parts) else None
    )
    regressions = [part.offset_regression for part in parts if part.offset_regression is not None]
    regression = np.average(regressions, axis=0, weights=weights) if len(regressions) == len(parts) else None
    segment_parts = [part.segments for part in parts if part.segments]
    segments = combine_segments(segment_parts) if len(segment_parts) == len(parts) else None
    statistics = statistics.astype(np.float32)
    return ScoreSums(float(weights.sum()), (non_click_sum, click_sum), statistics, offset_moments, regression, segments)


def combine_columns(parts: list[ColumnSums]) -> ColumnSums:
    return _encode_columns([(*part.decode_values(), part.absent_column) for part in parts])


_ColumnPart = tuple[ColumnMoments, np.ndarray, int | None]


def _encode_columns(parts: list[_ColumnPart]) -> ColumnSums:
    part_moments, magnitude_sums, absent_columns = zip(*parts, strict=True)
    moments = combine_moments(list(part_moments), len(part_moments[0].means))
    exponents = np.frexp(np.maximum(-moments.minima, moments.maxima))[1]
    mantissas = np.ldexp([moments.minima, moments.maxima, moments.means, np.sqrt(moments.variances)], -exponents)
    return ColumnSums(
        moments.weight_sum,
        min((column for column in absent_columns if column is not None), default=None),
        np.vstack([exponents, mantissas, sum(magnitude_sums)]).astype(np.float32).ravel(),
        moments.click_weight_sum,
        np.ldexp(moments.click_means - moments.means, -exponents).astype(np.float32),
    )


class ColumnSample(NamedTuple):
    """What a summary keeps of evenly drawn cells, since its own samples prefer extreme ones."""

    magnitude_sums: np.ndarray
    modes: list[ColumnModes]

    @property
    def byte_count(self) -> int:
        return self.magnitude_sums.nbytes + sum(item.entries.nbytes for item in self.modes)


def sample_columns(rows: SplitRows) -> ColumnSample:
    return ColumnSample(_sum_magnitudes(rows), sample_repeated_values(rows, _MODE_SAMPLE_COUNT // 4))


class SnapshotAccumulator:
    """Builds one part's `SnapshotSums`. Any thread may add rows, in any order of the splits."""

    def __init__(
        self,
        query: SnapshotQuery | None,
        window_row_count: int,
        score_center: float | None,
    ) -> None:
        """`window_row_count` is an estimate."""
        self._sums_losses = query is not None
        query = query or SnapshotQuery(1, [], [])
        self._score_ages, self._column_ages = set(query.score_ages), set(query.column_ages)
        self._detailed_ages = set(sorted(self._score_ages | self._column_ages)[:_MAX_DETAILED_SNAPSHOT_COUNT])
        self._mode_sample_share = _MODE_SAMPLE_COUNT * query.snapshot_count / max(window_row_count, 1)
        self._score_center = score_center or 0.0
        self._stride = math.ceil(window_row_count / query.snapshot_count / _SCORED_ROW_COUNT)
        self._window_stride = math.ceil(window_row_count / _SCORED_ROW_COUNT)
        self._loss_parts: list[tuple[tuple[int, int], LossSums]] = []
        self._score_parts: list[tuple[int, tuple[int, int], ScoreSums]] = []
        self._column_parts: list[tuple[int, int, _ColumnPart]] = []
        self._mode_parts: list[tuple[int, int, ColumnModes]] = []
        self._segment_parts: list[tuple[int, tuple[int, int], SegmentSums]] = []
        self._served_parts: list[tuple[tuple[int, int], ServedSums]] = []
        self._zero_weight_row_counts: list[int] = []

    def add_columns(self, age: int, split_index: int, rows: SplitRows, sample: ColumnSample | None = None) -> None:
        """`sample` is set if `rows` is a summary."""
        if age in self._column_ages and rows.moments.weight_sum > 0:
            magnitudes = sample.magnitude_sums if sample else _sum_magnitudes(rows)
            self._column_parts.append((age, split_index, (rows.moments, magnitudes, rows.absent_column)))
        if age in self._score_ages and age in self._detailed_ages:
            sample_count = math.ceil(self._mode_sample_share * rows.row_count)
            parts = sample.modes if sample else sample_repeated_values(rows, sample_count)
            self._mode_parts += [(age, split_index, part) for part in parts]

    def add_segments(
        self, age: int, split_index: int, rows: SplitRows, part: RowSlice, models: list[SliceSums]
    ) -> None:
        """`models` has the sums of `part`, a slice of `rows`, at the base and under the model in service, if any."""
        if age in self._score_ages and age in self._detailed_ages and rows.moments.weight_sum > 0:
            sums = sum_segments(part, rows.moments, part is rows.slices[0], models)
            self._segment_parts.append((age, (split_index, part.block.first_row), sums))

    def add_served_sums(self, split_index: int, block: RowBlock, sums: ServedSums | None, row_count: int) -> None:
        if sums:
            self._served_parts.append(((split_index, block.first_row), sums))
        else:
            self._zero_weight_row_counts.append(row_count)

    def add_margins(
        self,
        age: int,
        decay: float,
        split_index: int,
        block: RowBlock,
        base: np.ndarray,
        candidates: list[np.ndarray],
        current: list[np.ndarray],
        corrections: np.ndarray | None,
        range_check: RangeCheck | None,
    ) -> None:
        """The arrays are the block's margins. `current` has those of the model in service, if there is one."""
        if not self._sums_losses:
            return
        key, center, is_scored = (split_index, block.first_row), self._score_center, age in self._score_ages
        sample = sample_rows(block, self._stride if is_scored else self._window_stride)
        rows = np.append(sample.rows, block.held_out_rows)
        margins = np.array([array[rows] for array in (*candidates, *current)], np.float64)
        losses = sum_losses(age, decay, block, sample, margins, len(candidates), center, corrections, range_check)
        self._loss_parts.append((key, losses))
        if is_scored and len(sample.rows):
            values = np.array([array[sample.rows] for array in (block.weights, block.labels, base)], np.float64)
            values = np.vstack([values, margins[len(candidates) :, : len(sample.rows)]])
            values[0] *= sample.multiplicities
            observation_weights = (
                sample.multiplicities * block.get_multiplicities(sample.rows)
                if block.has_impression_counts
                else split_by_class(values[1], values[0])
            )
            scores = _sum_scores(values, observation_weights, block.offsets[sample.rows], center)
            self._score_parts.append((age, key, scores))

    def build_sums(self) -> SnapshotSums | None:
        scores = {age: combine_scores(parts) for age, parts in _group_by_age(self._score_parts).items()}
        for age, segment_parts in _group_by_age(self._segment_parts).items():
            if age in scores:
                scores[age] = msgspec.structs.replace(scores[age], segments=combine_segments(segment_parts))
        columns = {age: _encode_columns(parts) for age, parts in _group_by_age(self._column_parts).items()}
        for age in columns.keys() - self._detailed_ages:
            columns[age] = msgspec.structs.replace(columns[age], click_shifts=None)
        modes = {age: combine_modes(parts) for age, parts in _group_by_age(self._mode_parts).items()}
        loss_parts = [sums for _, sums in sorted(self._loss_parts, key=itemgetter(0))]
        losses = combine_losses(loss_parts) if loss_parts else None
        served_parts = [sums for _, sums in sorted(self._served_parts, key=itemgetter(0))]
        served = combine_served_sums(served_parts) if served_parts else None
        sums = SnapshotSums(scores, columns, losses, modes, served, sum(self._zero_weight_row_counts))
        return sums if scores or columns or losses or modes or sums.zero_weight_row_count else None


def _group_by_age(parts: Sequence[tuple[int, object, _Part]]) -> dict[int, list[_Part]]:
    """`parts` have an age and a sort key."""
    groups = defaultdict(list)
    for age, _, part in sorted(parts, key=itemgetter(0, 1)):
        groups[age].append(part)
    return groups


def _sum_scores(values: np.ndarray, observation_weights: np.ndarray, offsets: np.ndarray, center: float) -> ScoreSums:
    weights, labels, *margins = values
    weight_sum = float(weights.sum())
    statistics = [compute_statistics(row, labels, weights / weight_sum, SNAPSHOT_BINS, center) for row in margins]
    squared_weight_sums = tuple((split_by_class(labels, weights) * observation_weights).sum(axis=1).tolist())
    regression = _sum_offset_regression(weights / weight_sum, labels, margins, offsets)
    offsets = np.clip(offsets, -_MAX_OFFSET_MAGNITUDE, _MAX_OFFSET_MAGNITUDE)
    offset_moments = float(weights @ offsets) / weight_sum, float(weights @ offsets**2) / weight_sum
    return ScoreSums(
        weight_sum, squared_weight_sums, np.hstack(statistics, dtype=np.float32), offset_moments, regression
    )


def _sum_offset_regression(
    weights: np.ndarray, labels: np.ndarray, margins: list[np.ndarray], offsets: np.ndarray
) -> np.ndarray:
    regressors = np.array([np.ones(len(labels)), *(row - offsets for row in margins), offsets])
    regressors = np.clip(regressors, -_MAX_OFFSET_MAGNITUDE, _MAX_OFFSET_MAGNITUDE)
    probabilities = (1 + np.tanh(margins[0] / 2)) / 2
    factors = np.vstack([regressors * probabilities * (1 - probabilities), labels - probabilities])
    return np.ravel((factors * weights) @ regressors.T)


def _sum_magnitudes(rows: SplitRows) -> np.ndarray:
    feature_count = len(rows.moments.means)
    stride = math.ceil(rows.row_count / np.clip(_SAMPLED_CELL_COUNT // max(feature_count, 1), 64, 2048))
    blocks, sums = [part.block for part in rows.slices], np.zeros((3, feature_count))
    for block in blocks:
        cells = block.get_cells(stride * np.flatnonzero(block.weights[::stride]))
        sums += _sum_logarithms(cells, block.shifts, block.units)
    is_sparse = (sums[0] < _MIN_NONZERO_CELL_COUNT) & (rows.moments.minima < rows.moments.maxima) & (stride > 1)
    for column in np.flatnonzero(is_sparse).tolist():
        sums[:, column] = 0
        for block in blocks:
            cells = block.get_column(column)
            cells = cells[(block.weights > 0) & ((cells != 0) | (block.shifts[column] != 0))]
            sums[:, column] += _sum_logarithms(cells, block.shifts[column], block.units[column])
            if sums[0, column] >= _MIN_NONZERO_CELL_COUNT:
                break
    return sums


def _sum_logarithms(cells: np.ndarray, shifts: np.ndarray, units: np.ndarray) -> np.ndarray:
    magnitudes = np.abs(shifts + units * cells.astype(np.float64))
    # A zero is stored as its float32 difference from the shift, and does not return exactly.
    is_nonzero = magnitudes > 1e-6 * np.abs(shifts)
    logarithms = np.log(np.where(is_nonzero, magnitudes, 1.0))
    return np.array([is_nonzero.sum(axis=0), logarithms.sum(axis=0), np.square(logarithms).sum(axis=0)])
