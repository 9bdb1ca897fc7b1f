"""A slice's loss, residuals and curvatures under a model with ids."""

from collections.abc import Sequence

import numpy as np

from detnewton.numerics.ids.products import add_id_margins
from detnewton.numerics.native import call_kernel
from detnewton.numerics.split_rows import RowSlice, SliceSums
from detnewton.numerics.summation import compute_exact_dot


class EvaluatedSlice(RowSlice):
    """A view of a slice for one round. It gives the dense optimizer's code the sums that include the ids' terms."""

    def __init__(self, part: RowSlice, point: np.ndarray, slot_coefficients: Sequence[np.ndarray]) -> None:
        """`slot_coefficients` has a float64 array for each field, or is empty for a model without ids."""
        vars(self).update(vars(part))
        block, self.slot_coefficients = part.block, slot_coefficients
        self.residuals, self.curvatures = block.offsets.copy(), np.empty(len(block.offsets))
        """Both are weighted by sample weight."""
        add_id_margins(part.id_blocks, slot_coefficients, self.residuals)
        stored = block.spread_coefficients(point[None])
        stored[0, -1] = compute_exact_dot(point, np.append(block.shifts, 1.0))
        sums, margins = np.zeros((1, stored.shape[1] + 1)), np.empty(len(block.offsets), np.float32)
        rows = block.tiles.descriptor, block.groups.positions, block.labels, block.weights
        residuals = self.residuals.reshape(block.tiles.tile_count, -1)
        call_kernel("evaluate_rows", *rows, stored, residuals, self.curvatures, margins, sums)
        self.sums = SliceSums(sums[0, -1], sums[0, -2], block.collect_products(sums[0]), margins)
        self.current: tuple[np.ndarray | None, SliceSums] = None, self.sums
        """The dense point of the model in service, and that model's sums."""
        self.current_terms: np.ndarray | float = 0.0
        """`sum_terms` under the model in service."""

    def evaluate_points(self, points: list[np.ndarray]) -> list[SliceSums]:
        """The two models' dense points may be equal, so that of the model in service is recognized by identity."""
        return [self.current[1] if point is self.current[0] else self.sums for point in points]
