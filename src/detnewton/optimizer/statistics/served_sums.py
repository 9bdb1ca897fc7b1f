"""The sums from which the metrics of the model in service on the newest snapshot follow.

They cover every row, held-out ones included, and use the gradient pass's margins. See
journal/decisions/served-metrics.md.
"""

import math
import weakref

import msgspec
import numpy as np

from detnewton.numerics.metrics import MarginBins, compute_sums
from detnewton.numerics.split_rows import RowSlice, SliceSums, SplitRows

SERVED_BINS = MarginBins(256, 0.1, 16.0)
_MAX_FLOAT32_EXPONENT = 80.0


class ServedSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    row_count: int
    weight_sum: float
    log_loss: float
    predicted_rate: float
    histograms: np.ndarray
    """The weights of the non-clicks, the clicks and the predicted clicks in `SERVED_BINS`, over `weight_sum`."""
    is_estimate: bool
    """Some rows were summarized."""

    def is_well_formed(self) -> bool:
        return bool(
            len(self.histograms) == 3 * SERVED_BINS.count
            and np.isfinite([self.log_loss, self.predicted_rate, self.histograms.sum()]).all()
            and self.histograms.min() >= 0
            and self.histograms[: 2 * SERVED_BINS.count].any()
            and 0 < self.weight_sum < math.inf
        )


def combine_served_sums(parts: list[ServedSums], zero_weight_row_count: int = 0) -> ServedSums:
    weights = np.array([part.weight_sum for part in parts])
    shares = weights / weights.sum()
    return ServedSums(
        sum(part.row_count for part in parts) + zero_weight_row_count,
        float(weights.sum()),
        float(shares @ [part.log_loss for part in parts]),
        float(shares @ [part.predicted_rate for part in parts]),
        (shares @ [part.histograms for part in parts]).astype(np.float32),
        any(part.is_estimate for part in parts),
    )


class ServedSumsCache:
    """Every round of a retrain reports the same sums, so each slice computes them once. Any thread may use it."""

    def __init__(self) -> None:
        self._entries: dict[tuple[int, float], tuple[weakref.ref[np.ndarray], ServedSums | None]] = {}

    def sum_slice(
        self, rows: SplitRows, part: RowSlice, sums: SliceSums, margins: np.ndarray, center: float
    ) -> ServedSums | None:
        """`sums` are those of `part` at `RoundTask.current_point`, and `margins` include the corrections, if any."""
        entry = self._entries.get(key := (id(sums.margins), center))
        if entry is None or entry[0]() is not sums.margins:
            entry = self._entries[key] = weakref.ref(sums.margins), _sum_slice(rows, part, sums, margins, center)
        return entry[1]


def count_slice_rows(rows: SplitRows, part: RowSlice) -> int:
    """Return the number of selected rows that `part` stands for, whatever their weights."""
    return part.selected_row_count if part.block.sampling_rates is None else rows.selected_row_count


def _sum_slice(
    rows: SplitRows, part: RowSlice, sums: SliceSums, margins: np.ndarray, center: float
) -> ServedSums | None:
    """Return None if no row has a positive weight."""
    block, is_sample = part.block, part.block.sampling_rates is not None
    labels, weights, held_out = block.labels, block.weights, block.held_out_rows
    click_weight = rows.moments.click_weight_sum if is_sample else float(weights @ labels)
    # The kernel's totals are exact. A sample's are exact at its anchor, and more precise than the sums of its rows.
    totals = np.array([sums.loss, sums.residual + click_weight])
    if margins is not sums.margins:
        margins = np.pad(margins, (0, len(weights) - len(margins)))
        totals = totals - compute_sums(sums.margins, labels, weights)[1:] if is_sample else np.zeros(2)
        totals += compute_sums(margins, labels, weights)[1:]
    totals += compute_sums(margins[held_out], labels[held_out], block.held_out_weights)[1:]
    class_weights = np.array([weights * (1 - labels), weights * labels])
    if is_sample:
        for values, total in zip(class_weights, (max(part.weight_sum - click_weight, 0), click_weight), strict=True):
            values *= total / (values.sum() or 1.0)
    class_weights[:, held_out] = block.held_out_weights * [1 - labels[held_out], labels[held_out]]
    if not class_weights.any():
        return None
    indices = SERVED_BINS.find_indices(margins - center)
    predicted = class_weights.sum(axis=0) / (1 + np.exp(np.minimum(-margins, _MAX_FLOAT32_EXPONENT)))
    histograms = np.concatenate([np.bincount(indices, row, SERVED_BINS.count) for row in (*class_weights, predicted)])
    weight_sum = part.weight_sum + float(block.held_out_weights.sum())
    log_loss, predicted_rate = (totals / weight_sum).tolist()
    predicted_rate = min(max(predicted_rate, 0.0), 1.0)  # A sample's estimate of a saturated model can be outside.
    row_count = count_slice_rows(rows, part)
    return ServedSums(
        row_count, weight_sum, log_loss, predicted_rate, (histograms / weight_sum).astype(np.float32), is_sample
    )
