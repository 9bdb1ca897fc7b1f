"""A mergeable summary of a numeric column: its cell count, and then its cells at evenly spaced ranks, as float64.

It only compares cells, so it moves exactly with a constant that is added to them, and an outlier counts as one cell.
Each level of merging shifts a rank by at most `1 / (2 * _VALUE_COUNT)` of the cells.
"""

from collections.abc import Sequence

import numpy as np

from detnewton.numerics.limits import MAX_MAGNITUDE

_VALUE_COUNT = 129
"""An odd multiple of 3, so that the quantiles at 1/6 and 5/6 are among the values."""


def build_order_statistics(cells: np.ndarray) -> bytes:
    """Cells that are missing or out of range do not count."""
    ordered, limit = np.sort(cells), cells.dtype.type(min(MAX_MAGNITUDE, float(np.finfo(cells.dtype).max)))
    ordered = ordered[ordered.searchsorted(-limit) : ordered.searchsorted(limit, "right")]  # NaN sorts last.
    return np.append(float(len(ordered)), ordered[_list_ranks(len(ordered)).astype(np.intp)] + 0.0).tobytes()


def merge_order_statistics(summaries: Sequence[bytes]) -> bytes:
    counts = np.frombuffer(b"".join([summary[:8] for summary in summaries]))
    values = np.frombuffer(b"".join([summary[8:] for summary in summaries]))
    lengths = np.minimum(counts, _VALUE_COUNT).astype(np.intp)
    weights = (counts / np.maximum(lengths, 1)).repeat(lengths)
    indices = weights[order := values.argsort()].cumsum().searchsorted(_list_ranks(int(counts.sum())), "right")
    return np.append(counts.sum(), values[order[indices]]).tobytes()


def decode_order_statistics(summary: bytes) -> tuple[int, np.ndarray]:
    """Return the cell count, and ascending values of which each stands for an equal share of the cells."""
    numbers = np.frombuffer(summary)
    return int(numbers[0]), numbers[1:]


def _list_ranks(cell_count: int) -> np.ndarray:
    value_count = min(cell_count, _VALUE_COUNT)
    return (np.arange(value_count) + 0.5) * (cell_count / (value_count or 1))
