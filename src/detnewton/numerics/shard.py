"""The computations that the optimizer needs from one shard.

A point has length `feature_count + 1`, with the intercept last, in a centred and scaled basis:
`margin = point[:-1] @ ((x - centers) / scales) + point[-1] + offset`. Results are float64 means weighted by
sample weight, over the training rows, without the penalty. A shard with no weight returns zeros.
"""

from typing import Protocol

import numpy as np


class ShardData(Protocol):
    """`centers` and `scales` follow the shard's own column order."""

    def compute_gradients(
        self, centers: np.ndarray, scales: np.ndarray, points: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the log-loss (point_count,) and its gradient (point_count, dimension), in one pass."""
        ...

    def compute_hessian(
        self,
        centers: np.ndarray,
        scales: np.ndarray,
        point: np.ndarray,
        *,
        sampling_rate: float,
        seed: int,
        use_float64: bool,
    ) -> np.ndarray:
        """Return the symmetric Hessian (dimension, dimension) of the log-loss.

        Each row is kept independently with probability `sampling_rate` and weighted by its inverse. The sample
        depends only on `seed` and the row index. Block products are float32 unless `use_float64` is set.
        """
        ...

    def compute_curvatures(self, centers: np.ndarray, scales: np.ndarray, point: np.ndarray) -> np.ndarray:
        """Return each row's factor in the Hessian (row_count,), sample weight included, from float32 margins."""
        ...

    def sum_outer_products(self, centers: np.ndarray, scales: np.ndarray, factors: np.ndarray) -> np.ndarray:
        """Return the sum of `factor * row @ row.T` in float32 products. `factors` are >= 0, and zeros cost nothing."""
        ...

    def compute_validation_margins(
        self, centers: np.ndarray, scales: np.ndarray, points: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return margins (point_count, row_count), labels and sample weights of the validation rows.

        These are the held-out rows or, when none are held out, at most about 65,536 evenly spread training rows.
        """
        ...
