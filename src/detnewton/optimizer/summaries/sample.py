"""A weighted sample of a chunk's rows, with the terms that make its sums exact at the anchor."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from detnewton.numerics.hessian import compute_curvatures
from detnewton.numerics.layout import ROW_GROUP_SIZE
from detnewton.numerics.row_block import RowBlock, copy_cells, pad_labels, pad_rows
from detnewton.numerics.split_rows import RowSlice, SegmentColumn, SliceSums
from detnewton.numerics.summation import compute_exact_dot
from detnewton.numerics.whitening import PRODUCT_ROUNDING
from detnewton.optimizer.statistics.segment_sums import sum_named_segments
from detnewton.optimizer.summaries.anchor import Anchor

_MIN_TILE_COUNT = 16
"""Small samples get small tiles, which limits their padding."""
_MAX_CORRECTED_MOVEMENT = 8.0
"""Of the margins from the anchor, as a root mean square. The noise of the corrections grows in proportion to it, and
beyond this exceeds the sampling noise that they remove."""


class SampleSlice(RowSlice):
    """Its sums at any point are unbiased estimates of those of the rows from which it was drawn."""

    def __init__(
        self, parts: Sequence[RowSlice], anchor: Anchor, rates: Sequence[np.ndarray], generator: np.random.Generator
    ) -> None:
        """Keep each row of `parts` with the probability `min(1, rate)`, counting from the file if it is a sample.

        `parts` are slices of one block, and `rates` has a float32 array for each.
        """
        self._anchor = anchor
        self.hessian_offset: np.ndarray | None = None
        """In a second-order summary: the whitened Hessian of all rows at the anchor, less that of the sample."""
        self.hessian_error = 0.0
        """A bound on the norm of its rounding error."""
        chances = [np.minimum(values, 1.0) / get_probabilities(p.block) for p, values in zip(parts, rates, strict=True)]
        rows = [np.flatnonzero(generator.random(len(values)) < values) for values in chances]

        def select_values(arrays: Sequence[np.ndarray]) -> np.ndarray:
            selected = np.concatenate([values[indices] for values, indices in zip(arrays, rows, strict=True)])
            return selected if len(selected) else np.zeros(1, selected.dtype)  # A block has at least one row.

        blocks, selected_chances = [part.block for part in parts], select_values(chances)
        factors = np.divide(1, selected_chances, out=np.zeros_like(selected_chances), where=selected_chances > 0)
        tile_row_count = max(len(factors) // (_MIN_TILE_COUNT * ROW_GROUP_SIZE), 1) * ROW_GROUP_SIZE
        sample = copy_cells(blocks, rows, min(tile_row_count, blocks[0].tiles.tile_row_count))
        padded_count = sample.tiles.row_count
        held_out_weights = factors * select_values(list(map(expand_held_out_weights, blocks)))
        super().__init__(
            replace(
                sample,
                row_count=len(factors),
                labels=pad_labels(select_values([block.labels for block in blocks]), padded_count),
                weights=pad_rows(factors * select_values([b.weights for b in blocks]), padded_count, np.float64),
                offsets=pad_rows(select_values([block.offsets for block in blocks]), padded_count, np.float64),
                held_out_rows=np.flatnonzero(held_out_weights),
                held_out_weights=held_out_weights[held_out_weights > 0],
                sampling_rates=pad_rows(select_values(rates), padded_count, np.float32),
            )
        )
        self.weight_sum = math.fsum(part.weight_sum for part in parts)
        self.max_click_weight = max(part.max_click_weight for part in parts)
        if corrections := [part.corrections for part in parts if part.corrections is not None]:
            self.corrections = select_values(corrections)
        self.segment_columns = [
            SegmentColumn(columns[0].names, select_values([column.codes for column in columns]))
            for columns in zip(*(part.segment_columns for part in parts), strict=True)
        ]
        exact, (sampled,) = (
            [part.evaluate_points([anchor.point])[0] for part in parts],
            super().evaluate_points([anchor.point]),
        )
        self.anchor_margins = sampled.margins
        self._loss_offset = math.fsum(sums.loss for sums in exact) - sampled.loss
        self._residual_offset = math.fsum(sums.residual for sums in exact) - sampled.residual
        self._product_offsets = sum(sums.products for sums in exact) - sampled.products
        if self.segment_columns:
            totals = sum(sum_named_segments(part, [sums] * 2) for part, sums in zip(parts, exact, strict=True))
            self.segment_offsets = totals - sum_named_segments(self, [sampled] * 2)

    def evaluate_points(self, points: list[np.ndarray]) -> list[SliceSums]:
        results, shifts = [], np.append(self.block.shifts, 1.0)
        columns = np.flatnonzero(shifts)
        for point, sums in zip(points, super().evaluate_points(points), strict=True):
            pair = np.append(point[columns], -self._anchor.point[columns])
            linear_term = self._residual_offset * compute_exact_dot(pair, np.tile(shifts[columns], 2))
            linear_term += self._product_offsets @ (point - self._anchor.point)[:-1]
            loss, residual = sums.loss + self._loss_offset + linear_term, sums.residual + self._residual_offset
            products = sums.products + self._product_offsets
            if self.hessian_offset is not None:
                change = self.hessian_offset @ (step := self._anchor.compute_step(point))
                gradient = self._anchor.restore_gradient(change, self.block.shifts)
                loss, residual, products = loss + step @ change / 2, residual + gradient[-1], products + gradient[:-1]
            results.append(SliceSums(loss, residual, products, sums.margins))
        return results

    def estimate_served_sums(self, point: np.ndarray, sums: SliceSums) -> SliceSums:
        """Return `sums`, which are at `point`, or the uncorrected ones if `point` is far from the anchor.

        Unlike a candidate, the model in service can be at any distance, as after a change of a column's scale.
        """
        count = self.block.row_count
        weights = (self.block.weights * (np.asarray(self.block.sampling_rates) < 1))[:count]
        with np.errstate(over="ignore", invalid="ignore"):
            squares = np.square(np.subtract(sums.margins[:count], self.anchor_margins[:count], dtype=np.float64))
            is_near = weights @ np.where(weights > 0, squares, 0) <= _MAX_CORRECTED_MOVEMENT**2 * weights.sum()
        return sums if is_near else super().evaluate_points([point])[0]

    def correct_hessian(self, exact: np.ndarray, error: float) -> None:
        """`exact` and its `error` are `sum_uncertain_hessian` of the rows from which this sample was drawn."""
        sampled, own_error = sum_uncertain_hessian([self], self._anchor, [np.asarray(self.block.sampling_rates)])
        if error + own_error < math.inf:
            self.hessian_offset, self.hessian_error = exact - sampled, error + own_error


def sum_uncertain_hessian(
    parts: Sequence[RowSlice], anchor: Anchor, rates: Sequence[np.ndarray]
) -> tuple[np.ndarray, float]:
    """Return the whitened Hessian of the file's rows whose rate is below 1, and a bound on its rounding error.

    The other rows are in every sample. They are left out, because an extreme one would cancel with itself.
    """
    matrices, error = [], 0.0
    for part, values in zip(parts, rates, strict=True):
        block, (sums,) = part.block, part.evaluate_points([anchor.point])
        factors = compute_curvatures(sums.margins, block.weights * (values < 1))
        matrices.append(anchor.get_whitening(block).sum_outer_products(block, factors))
        error += PRODUCT_ROUNDING * float(np.linalg.norm(matrices[-1]))
        if isinstance(part, SampleSlice) and part.hessian_offset is not None:
            matrices.append(part.hessian_offset)
            error += part.hessian_error
    return np.sum(matrices, axis=0), error


def expand_held_out_weights(block: RowBlock) -> np.ndarray:
    weights = np.zeros_like(block.weights)
    weights[block.held_out_rows] = block.held_out_weights
    return weights


def get_probabilities(block: RowBlock) -> np.ndarray:
    """Return the probability with which each padded row is in `block`."""
    return np.asarray(1 / block.get_multiplicities(np.arange(len(block.weights))))
