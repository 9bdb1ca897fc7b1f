"""Linear scores of arrays and of tables with named columns. It needs NumPy alone."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from detnewton.errors import InputError

# Values converted to float64 at a time, so that the copy stays in the CPU cache.
_BLOCK_VALUE_COUNT = 2**17


def compute_probabilities(margins: np.ndarray) -> np.ndarray:
    """Return the logistic function of `margins`, with full relative precision in the lower tail."""
    exponentials = np.exp(-np.abs(margins))
    probabilities: np.ndarray = np.where(margins >= 0, 1, exponentials) / (1 + exponentials)
    return probabilities


def get_column_names(rows: Any) -> list[Any] | None:
    """Return the names of a table's columns, or None if `rows` is a plain array."""
    if isinstance(rows, Mapping):
        return list(rows)
    if isinstance(rows, np.ndarray):
        return list(rows.dtype.names) if rows.dtype.names else None
    for attribute in ("columns", "index") if hasattr(rows, "iloc") else ("column_names", "columns"):
        if hasattr(rows, attribute):
            return list(getattr(rows, attribute))
    return None


def convert_to_numbers(values: Any, description: str) -> np.ndarray:
    """Return `values` as a boolean, integer or floating-point array, with NaN for a null."""
    try:
        array = np.ma.filled(values.astype(float), np.nan) if np.ma.isMaskedArray(values) else np.asarray(values)
        if array.dtype.kind == "O":
            array = array.astype(np.float64)
    except (TypeError, ValueError) as error:
        raise InputError(f"{description} must hold numbers and no nulls: {error}") from error
    if array.dtype.kind not in "biuf":
        raise InputError(f"{description} must hold numbers, got type {array.dtype}")
    return array


@dataclass(frozen=True)
class LinearScorer:
    feature_names: Sequence[str]
    coefficients: Sequence[float]
    intercept: float
    offset_column: str | None = None
    first_row_index: int = 0
    """Added to row indices in error messages, when the rows are a part of a file."""

    def compute_margins(self, rows: Any, offsets: ArrayLike | None = None) -> np.ndarray:
        column_names = get_column_names(rows)
        with np.errstate(invalid="ignore", over="ignore"):
            if column_names is not None:
                margins = self._multiply_table(rows, column_names, has_offsets=offsets is not None)
            elif self.offset_column is not None and offsets is None:
                raise InputError(f"the model was trained with offset column {self.offset_column!r}: pass offsets")
            else:
                margins = self._multiply_matrix(convert_to_numbers(rows, "rows"))
        if offsets is not None:
            margins += self._convert_offsets(offsets, len(margins))
        margins += self.intercept
        return margins

    def _multiply_matrix(self, rows: np.ndarray) -> np.ndarray:
        feature_count = len(self.feature_names)
        matrix = np.atleast_2d(rows)
        if matrix.shape[1:] != (feature_count,):
            raise InputError(f"rows must have shape (row_count, {feature_count}), got {rows.shape}")
        coefficients, margins = np.array(self.coefficients, np.float64), np.empty(len(matrix))
        block_size = max(1, _BLOCK_VALUE_COUNT // max(1, feature_count))
        for start in range(0, len(matrix), block_size):
            block = matrix[start : start + block_size].astype(np.float64, copy=False)
            margins[start : start + block_size] = block @ coefficients
        self._check_finite(margins, dict(zip(self.feature_names, matrix.T, strict=True)))
        return margins

    def _multiply_table(self, table: Any, column_names: list[Any], *, has_offsets: bool) -> np.ndarray:
        terms = list(zip(self.feature_names, self.coefficients, strict=True))
        if self.offset_column is not None and not has_offsets:
            terms.append((self.offset_column, 1.0))
        check_columns([name for name, _ in terms], column_names)
        columns = {name: np.atleast_1d(convert_to_numbers(table[name], f"column {name!r}")) for name, _ in terms}
        row_count = len(next(iter(columns.values()), table))
        margins, products = np.zeros(row_count), np.empty(row_count)
        for name, coefficient in terms:
            if columns[name].shape != (row_count,):
                raise InputError(f"column {name!r} must have shape ({row_count},), got {columns[name].shape}")
            margins += np.multiply(columns[name], coefficient, out=products, dtype=np.float64)
        self._check_finite(margins, columns)
        return margins

    def _convert_offsets(self, offsets: ArrayLike, row_count: int) -> np.ndarray:
        values = convert_to_numbers(offsets, "offsets")
        if values.shape not in ((), (row_count,)):
            raise InputError(f"offsets must be one number or have shape ({row_count},), got {values.shape}")
        values = np.broadcast_to(values, row_count)
        self._check_finite(values, {"offsets": values})
        return values

    def _check_finite(self, margins: np.ndarray, columns: Mapping[str, np.ndarray]) -> None:
        """A non-finite value makes its row's margin non-finite, so only that row has to be searched."""
        is_finite = np.isfinite(margins)
        if is_finite.all():
            return
        index = int(is_finite.argmin())
        row_index = self.first_row_index + index
        for name, column in columns.items():
            if not np.isfinite(column[index]):
                cause = "NaN or null" if np.isnan(column[index]) else "infinite"
                raise InputError(f"column {name!r} is {cause} at row index {row_index}")
        raise InputError(f"the margin overflows at row index {row_index}")


def check_columns(required_names: Sequence[str], column_names: Sequence[Any]) -> None:
    """Raise `InputError` unless each of `required_names` occurs exactly once in `column_names`."""
    counts = Counter(column_names)
    if missing_names := [name for name in required_names if counts[name] == 0]:
        suffix = f" and {len(missing_names) - 5} more" if len(missing_names) > 5 else ""
        raise InputError(f"the model needs the missing column {', '.join(map(repr, missing_names[:5]))}{suffix}")
    if repeated_names := [name for name in required_names if counts[name] > 1]:
        raise InputError(f"column {repeated_names[0]!r} occurs {counts[repeated_names[0]]} times")
