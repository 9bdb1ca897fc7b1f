"""Whether the fit samples give the release gate enough rows of each class.

See journal/decisions/gate-on-summaries.md.
"""

import threading

import numpy as np

from detnewton.numerics.split_rows import SplitRows
from detnewton.optimizer.summaries.rows import SummarizedRows, sum_classes
from detnewton.optimizer.task import ClassField

_SUFFICIENT_ROW_COUNT = 2000
"""Of one class. With them, a difference of 1% between two log-losses has a deviation of about 0.2%."""
_MAX_VARIANCE_RATIO = 0.25
"""Of the sampling's variance to that of all rows, which the gate allows for."""


class ClassSums:
    """A worker's side. Threads may call `add_rows` at once."""

    def __init__(self, ages: list[int]) -> None:
        self._sums = {age: np.zeros((len(ClassField), 2)) for age in ages}
        self._lock = threading.Lock()

    def add_rows(self, age: int, rows: SplitRows) -> None:
        if age in self._sums:
            sums = rows.class_sums if isinstance(rows, SummarizedRows) else sum_classes(rows, np.inf)
            with self._lock:
                self._sums[age] += sums

    def get_fields(self) -> np.ndarray:
        return np.ravel(list(self._sums.values()))


def has_enough_rows(fields: np.ndarray) -> bool:
    """`fields` is the sum of all parts' `get_fields`. A variance is that of the difference of the classes' means."""
    sums = fields.reshape(-1, len(ClassField), 2)
    weights = sums[:, [ClassField.WEIGHT]]
    divisors = np.where(weights > 0, weights, 1.0)
    variances = (sums / divisors / divisors).sum(axis=2)
    limits = np.maximum(_MAX_VARIANCE_RATIO * variances[:, ClassField.SQUARED_WEIGHT], 1 / _SUFFICIENT_ROW_COUNT)
    return bool((variances[:, ClassField.SAMPLING_VARIANCE] <= limits).all())
