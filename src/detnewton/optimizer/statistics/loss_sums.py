"""The sums from which the release gate estimates each model's log-loss on new rows. Weights include the decay."""

import enum
import math
from collections import defaultdict

import msgspec
import numpy as np

from detnewton.numerics.layout import MAX_MARGIN
from detnewton.numerics.metrics import MarginBins, split_by_class, sum_by_class
from detnewton.numerics.row_block import RowBlock
from detnewton.optimizer.statistics.outlier_rows import RangeCheck, find_outlier_rows, have_different_margins
from detnewton.optimizer.statistics.row_sample import RowSample

SNAPSHOT_BINS = MarginBins(64, 1.0, 12.0)
MAX_ROW_LOSS = 20.0
"""No row counts for more, so that one extreme cell cannot decide the comparison of two models."""
_MIN_EXTRAPOLATION_SHIFT = 10.0
"""Of a row's margin. With the default `l2`, the margins of a segment whose clicks have stopped move by less."""
_MAX_COINCIDENCE_PROBABILITY = 1e-3
"""Rows with equal margins count as copies if independent rows would all be clicks with a lower probability."""


class LossField(enum.IntEnum):
    NON_CLICK_WEIGHT = 0
    CLICK_WEIGHT = 1
    NON_CLICK_SQUARED_WEIGHT = 2
    CLICK_SQUARED_WEIGHT = 3
    LOSS = 4
    """The first of one entry for each candidate, then one for the model in service if there is one."""


class LossSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    snapshots: dict[int, np.ndarray]
    """By age: the `LossField` values of the training rows, estimated from a sample."""
    held_out: np.ndarray
    """The `LossField` values of all held-out rows."""
    histograms: np.ndarray
    """For each candidate, the training weight of the non-clicks and of the clicks in each of `SNAPSHOT_BINS`."""
    divergences: np.ndarray
    """For each candidate, the weighted sums of KL(in service, candidate) and of KL(candidate, in service), or zeros.

    A row whose two margins differ by less than `_MIN_EXTRAPOLATION_SHIFT` adds the second divergence to both sums.
    """
    correction_sums: np.ndarray | None = None
    """One value if the rows have corrections: the weighted sum of KL(in service, in service without them).

    Checkpoints of format 4, which are audited but never resumed, have other values here.
    """
    current_moments: tuple[float, float] = (0.0, 0.0)
    """The weighted sums of the probabilities p that the model in service predicts and of p * (1 - p), or zeros."""
    duplicate_click_weight: float = 0.0
    """The training weight of the clicks that are copies of another row of their block."""
    dispersion_sums: tuple[float, float] = (0.0, 0.0)
    """Of the rows with impression counts: their squared weighted residuals, and what independent impressions give."""
    outliers: dict[int, np.ndarray] = {}
    """The part of `snapshots` that is from rows with a feature outside its accepted range, if there are any."""
    outlier_weights: dict[int, float] = {}
    """See `OutlierRows.column_weights`."""

    def list_arrays(self) -> list[np.ndarray]:
        optional = [] if self.correction_sums is None else [self.correction_sums]
        return [
            self.histograms,
            self.divergences,
            self.held_out,
            *self.snapshots.values(),
            *self.outliers.values(),
            *optional,
        ]

    def is_well_formed(self, snapshot_count: int, candidate_count: int, model_count: int, feature_count: int) -> bool:
        fields = self.held_out, *self.snapshots.values(), *self.outliers.values()
        return (
            all(0 <= age < snapshot_count for age in self.snapshots)
            and self.outliers.keys() <= self.snapshots.keys()
            and bool(self.outliers) == bool(self.outlier_weights)
            and all(0 <= key < feature_count and 0 <= value < math.inf for key, value in self.outlier_weights.items())
            and len(self.histograms) == 2 * SNAPSHOT_BINS.count * candidate_count
            and len(self.divergences) == 2 * candidate_count
            and all(len(values) == LossField.LOSS + model_count for values in fields)
            and all(np.isfinite(values).all() and values.min() >= 0 for values in self.list_arrays())
            and (self.correction_sums is None or len(self.correction_sums) == 1)
            and all(0 <= value < math.inf for value in (*self.current_moments, self.duplicate_click_weight))
            and all(0 <= value < math.inf for value in self.dispersion_sums)
        )

    def select_candidate(self, index: int) -> "LossSums":
        """Return the sums without the other candidates'."""
        histograms = self.histograms.reshape(-1, 2 * SNAPSHOT_BINS.count)
        others = [LossField.LOSS + other for other in range(len(histograms)) if other != index]
        return msgspec.structs.replace(
            self,
            snapshots={age: np.delete(values, others) for age, values in self.snapshots.items()},
            held_out=np.delete(self.held_out, others),
            histograms=histograms[index],
            divergences=self.divergences.reshape(-1, 2)[index],
            outliers={age: np.delete(values, others) for age, values in self.outliers.items()},
        )


def _sum_by_age(parts: list[dict[int, np.ndarray]]) -> dict[int, np.ndarray]:
    groups = defaultdict(list)
    for part in parts:
        for age, values in part.items():
            groups[age].append(values)
    return {age: np.sum(items, axis=0) for age, items in sorted(groups.items())}


def combine_losses(parts: list[LossSums]) -> LossSums:
    outlier_weights = defaultdict[int, float](float)
    for part in parts:
        for column, weight in part.outlier_weights.items():
            outlier_weights[column] += weight
    correction_parts = [part.correction_sums for part in parts if part.correction_sums is not None]
    return LossSums(
        _sum_by_age([part.snapshots for part in parts]),
        np.sum([part.held_out for part in parts], axis=0),
        np.sum([part.histograms for part in parts], axis=0),
        np.sum([part.divergences for part in parts], axis=0),
        np.sum(correction_parts, axis=0) if correction_parts else None,
        tuple(np.sum([part.current_moments for part in parts], axis=0).tolist()),
        math.fsum(part.duplicate_click_weight for part in parts),
        tuple(np.sum([part.dispersion_sums for part in parts], axis=0).tolist()),
        _sum_by_age([part.outliers for part in parts]),
        dict(sorted(outlier_weights.items())),
    )


def sum_losses(
    age: int,
    decay: float,
    block: RowBlock,
    sample: RowSample,
    margins: np.ndarray,
    candidate_count: int,
    center: float,
    corrections: np.ndarray | None,
    range_check: RangeCheck | None,
) -> LossSums:
    """`margins` has one row for each model: those of the `sample`, then those of the block's held-out rows."""
    training_margins, held_out_margins = np.split(margins, [len(sample.rows)], axis=1)
    labels, weights = block.labels[sample.rows], decay * block.weights[sample.rows]
    distances = training_margins[:candidate_count] - center
    totals = weights * sample.multiplicities
    counts = block.get_multiplicities(sample.rows)  # The model was fitted to all the rows that a summary stands for.
    class_weights = split_by_class(labels, totals)
    observation_weights = decay if block.has_impression_counts else split_by_class(labels, weights / counts)
    # The holdout draws whole rows, so the impressions of a held-out row are one observation.
    held_out_weights = split_by_class(block.labels[block.held_out_rows], decay * block.held_out_weights)
    # Soft labels may be a function of the features, so equal ones show no copies.
    click_rates = labels if block.has_impression_counts else labels == 1
    outliers, outlier_weights = {}, dict[int, float]()
    if range_check and have_different_margins(training_margins, totals):
        is_outlier, outlier_weights = find_outlier_rows(range_check, block, sample.rows, totals)
        if outlier_weights:
            arrays = training_margins, class_weights, np.broadcast_to(observation_weights, class_weights.shape)
            outliers[age] = _sum_fields(*(values[:, is_outlier] for values in arrays))
    return LossSums(
        {age: _sum_fields(training_margins, class_weights, observation_weights)},
        _sum_fields(held_out_margins, held_out_weights, held_out_weights),
        _sum_histograms(distances, labels, totals),
        _sum_divergences(training_margins, totals, candidate_count),
        None if corrections is None else _sum_corrections(training_margins[-1], totals, corrections[sample.rows]),
        _sum_predictions(training_margins[-1], totals) if len(margins) > candidate_count else (0.0, 0.0),
        _sum_duplicate_clicks(training_margins, click_rates, totals, sample.multiplicities * counts),
        _sum_dispersion(training_margins[0], labels, totals, weights / counts, decay)
        if block.has_impression_counts
        else (0.0, 0.0),
        outliers,
        outlier_weights,
    )


def _sum_dispersion(
    margins: np.ndarray, rates: np.ndarray, totals: np.ndarray, row_weights: np.ndarray, decay: float
) -> tuple[float, float]:
    probabilities = (1 + np.tanh(margins / 2)) / 2
    squares, variances = row_weights * (rates - probabilities) ** 2, decay * probabilities * (1 - probabilities)
    return float(totals @ squares), float(totals @ variances)


def _sum_duplicate_clicks(
    margins: np.ndarray, click_rates: np.ndarray, weights: np.ndarray, multiplicities: np.ndarray
) -> float:
    """Equal rows have equal margins. Unlike independent rows of one category, copies also have equal labels.

    The probability of that is the last model's: a candidate may have memorized the copies, unlike the one in service.
    No model predicts equal rates between 0 and 1.
    """
    rates = click_rates[is_click := click_rates > 0]
    values, indices, counts = np.unique(margins[0, is_click], return_inverse=True, return_counts=True)
    group_losses = np.bincount(indices, np.where(rates < 1, np.inf, np.logaddexp(0, -margins[-1, is_click])))
    is_copied = (counts > 1) & (group_losses > -math.log(_MAX_COINCIDENCE_PROBABILITY))
    if not is_copied.any():
        return 0.0
    group_rates = np.zeros(len(values))
    group_rates[indices] = rates
    is_copied &= np.bincount(indices, rates != group_rates[indices]) == 0
    is_copied &= ~np.isin(values, margins[0, ~is_click])
    copy_counts = np.bincount(indices, multiplicities[is_click])
    return float(weights[is_click] * rates @ (is_copied * (1 - 1 / copy_counts))[indices])


def _sum_predictions(margins: np.ndarray, weights: np.ndarray) -> tuple[float, float]:
    odds = np.exp(np.clip(margins, -MAX_MARGIN, MAX_MARGIN))
    probabilities = odds / (1 + odds)
    return float(weights @ probabilities), float(weights @ (probabilities / (1 + odds)))


def _sum_corrections(margins: np.ndarray, weights: np.ndarray, corrections: np.ndarray) -> np.ndarray:
    margins = np.clip([margins, margins - corrections], -MAX_MARGIN, MAX_MARGIN)
    odds = np.exp(margins)
    probabilities, normalizers = odds / (1 + odds), np.log1p(odds)
    divergences = probabilities[0] * (margins[0] - margins[1]) + normalizers[1] - normalizers[0]
    return np.array([np.clip(divergences, 0.0, MAX_ROW_LOSS) @ weights])


def _sum_histograms(distances: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> np.ndarray:
    indices = SNAPSHOT_BINS.find_indices(distances)
    return np.concatenate(
        [sum_by_class(row, labels, weights, SNAPSHOT_BINS.count) for row in indices], dtype=np.float64
    )


def _sum_divergences(margins: np.ndarray, weights: np.ndarray, candidate_count: int) -> np.ndarray:
    if len(margins) == candidate_count:
        return np.zeros(2 * candidate_count)
    margins = np.clip(margins, -MAX_MARGIN, MAX_MARGIN)
    odds = np.exp(margins)
    probabilities, normalizers = odds / (1 + odds), np.log1p(odds)
    shifts, changes = margins[:-1] - margins[-1], normalizers[:-1] - normalizers[-1]
    gains = probabilities[:-1] * shifts - changes
    costs = np.where(np.abs(shifts) < _MIN_EXTRAPOLATION_SHIFT, gains, changes - probabilities[-1] * shifts)
    divergences = np.stack([costs, gains], axis=1)
    return np.ravel(np.clip(divergences, 0.0, MAX_ROW_LOSS) @ weights)


def _sum_fields(margins: np.ndarray, totals: np.ndarray, observation_weights: np.ndarray | float) -> np.ndarray:
    """`totals` are by class and row. Each is the sum of independent observations with `observation_weights`."""
    non_click_losses, click_losses = np.log1p(np.exp(np.minimum([margins, -margins], MAX_ROW_LOSS)))
    losses = non_click_losses @ totals[0] + click_losses @ totals[1]
    return np.hstack([totals.sum(axis=1), (totals * observation_weights).sum(axis=1), losses])
