"""Numba loops over a slice's rows. `kernels.py` states the conventions.

Each replaces several NumPy calls, at each of which threads would hand over the GIL. See
journal/measurements/train-roofline.md.
"""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel, evaluate_row
from detnewton.numerics.layout import MAX_MARGIN


@compile_kernel()
def measure_movement(margins: np.ndarray, other_margins: np.ndarray, weights: np.ndarray, output: np.ndarray) -> None:
    """Set `output[0]` to the bits of the largest float32 difference in a row of positive weight. Integers vectorise."""
    largest = np.int32(0)
    for i in range(len(weights)):
        bits = np.float32(abs(margins[i] - other_margins[i])).view(np.int32)
        largest = max(largest, bits if weights[i] > 0 else np.int32(0))
    output[0] = largest


@compile_kernel()
def compute_curvatures(margins: np.ndarray, weights: np.ndarray, curvatures: np.ndarray) -> None:
    for i in range(len(weights)):
        probability, _ = evaluate_row(-abs(np.float64(margins[i])), 0.0)
        curvatures[i] = weights[i] * probability * (1 - probability) * (abs(margins[i]) < MAX_MARGIN)
