"""Linear scores of arrays and of tables with named columns. Only vector columns need more than NumPy."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from detnewton.errors import InputError
from detnewton.objective.encoder import compute_feature, encode_categories
from detnewton.objective.encoding import Encoding, InputColumn

# Values converted to float64 at a time, so that the copy stays in the CPU cache.
_BLOCK_VALUE_COUNT = 2**17
_ELEMENT_NAME = re.compile(r"(.+)\[(0|[1-9][0-9]*)\]", re.DOTALL)


def parse_element_name(name: str) -> tuple[str, int] | None:
    """Return the vector column and the index that a feature name `NAME[i]` refers to."""
    return (match[1], int(match[2])) if (match := _ELEMENT_NAME.fullmatch(name)) else None


def compute_probabilities(margins: np.ndarray) -> np.ndarray:
    """Return the logistic function of `margins`, with full relative precision in the lower tail."""
    exponentials = np.exp(-np.abs(margins))
    probabilities: np.ndarray = np.where(margins >= 0, 1, exponentials) / (1 + exponentials)
    return probabilities


def _get_column_names(rows: Any) -> list[Any] | None:
    """Return the names of a table's columns, or None if `rows` is a plain array."""
    if isinstance(rows, Mapping):
        return list(rows)
    if isinstance(rows, np.ndarray):
        return list(rows.dtype.names) if rows.dtype.names else None
    # One row of a pandas frame is a Series, whose index holds the names. Arrow's `columns` holds the arrays.
    for attribute in ("columns", "index") if hasattr(rows, "iloc") else ("column_names", "columns"):
        if hasattr(rows, attribute):
            return list(getattr(rows, attribute))
    return None


def _convert_to_numbers(values: Any, description: str) -> np.ndarray:
    """Return `values` as a boolean, integer or floating-point array, with NaN for a null."""
    try:
        array = np.ma.filled(values.astype(float), np.nan) if np.ma.isMaskedArray(values) else np.asarray(values)
        if array.dtype.kind == "O":
            # pandas has a null of its own, which NumPy cannot convert.
            array = (np.where(values.isna(), np.nan, array) if hasattr(values, "isna") else array).astype(np.float64)
    except (TypeError, ValueError) as error:
        raise InputError(f"{description} must hold numbers and no nulls: {error}") from error
    if array.dtype.kind not in "biuf":
        raise InputError(f"{description} must hold numbers, got type {array.dtype}")
    return array


def is_table(rows: Any) -> bool:
    return _get_column_names(rows) is not None


def compute_products(terms: Sequence[tuple[str, float]], rows: Any, encoding: Encoding | None = None) -> np.ndarray:
    """Return each row's sum of coefficient times value. A table is matched by name, an array by position.

    With `encoding`, the first terms are its features, and a table holds its input columns.
    """
    column_names = _get_column_names(rows)
    if column_names is None:
        return _multiply_matrix(terms, _convert_to_numbers(rows, "rows"))
    features = encoding.list_features() if encoding else []
    inputs = [*(encoding.columns if encoding else ()), *(InputColumn(name) for name, _ in terms[len(features) :])]
    columns = _read_columns(inputs, rows, column_names)
    row_count = len(next(iter(columns.values()), rows))
    for name, column in columns.items():
        if column.shape != (row_count,):
            raise InputError(f"column {name!r} must have shape ({row_count},), got {column.shape}")
    allows_missing = encoding is not None and encoding.allows_missing

    def compute_terms() -> Iterator[tuple[str, np.ndarray]]:
        for feature in features:
            yield feature.column.name, compute_feature(feature, columns[feature.column.name], allows_missing)
        yield from ((name, columns[name]) for name, _ in terms[len(features) :])

    pairs = zip(compute_terms(), terms, strict=True)
    products = sum_scaled_columns(((values, coefficient) for (_, values), (_, coefficient) in pairs), row_count)
    _check_finite(products, compute_terms())
    return products


def _read_columns(inputs: list[InputColumn], rows: Any, column_names: list[Any]) -> dict[str, np.ndarray]:
    """A name `NAME[i]` that is not a column is an element of the vector column `NAME`."""
    names, present = [column.name for column in inputs], set(column_names)
    parsed = {name: parse_element_name(name) for name in names if name not in present}
    elements = {name: element for name, element in parsed.items() if element and element[0] in present}
    _check_columns([elements[name][0] if name in elements else name for name in names], column_names)
    vectors = {name: _convert_to_elements(rows[name], name) for name in {name for name, _ in elements.values()}}
    columns = {}
    for name, column in zip(names, inputs, strict=True):
        if name in elements:
            vector_name, index = elements[name]
            try:
                values = vectors[vector_name][index]
            except IndexError:
                raise InputError(f"the model needs {name!r}, but the vectors in {vector_name!r} are shorter") from None
        else:
            values = rows[name]
        if column.categories is None:
            columns[name] = np.atleast_1d(_convert_to_numbers(values, f"column {name!r}"))
        else:
            columns[name] = _encode_cells(column, values)
    return columns


def _encode_cells(column: InputColumn, values: Any) -> np.ndarray:
    # NumPy would convert integers with nulls to floats, and would drop a mask.
    method = next((name for name in ("to_pylist", "to_list", "tolist") if hasattr(values, name)), None)
    cells = getattr(values, method)() if method else values
    try:
        return encode_categories(column, cells if isinstance(cells, list | tuple | range) else [cells])
    except TypeError as error:
        raise InputError(f"column {column.name!r} must hold categories: {error}") from error


def _convert_to_elements(values: Any, name: str) -> Any:
    """Return an object whose item `i` holds element `i` of each vector. `values` may also be a single vector."""
    from detnewton.vectors import convert_to_elements

    try:
        return convert_to_elements(values)
    except (TypeError, ValueError, InputError) as error:
        row = f" at row index {error.row_index}" if hasattr(error, "row_index") else ""
        raise InputError(f"column {name!r} must hold numeric vectors of one length{row}: {error}") from error


@np.errstate(invalid="ignore", over="ignore")
def sum_scaled_columns(columns: Iterable[tuple[np.ndarray, float]], row_count: int) -> np.ndarray:
    """Return the float64 sum of values times coefficient, reading one column at a time."""
    total, product = np.zeros(row_count), np.empty(row_count)
    for values, coefficient in columns:
        total += np.multiply(values, coefficient, out=product, dtype=np.float64)
    return total


@np.errstate(invalid="ignore", over="ignore")
def _multiply_matrix(terms: Sequence[tuple[str, float]], rows: np.ndarray) -> np.ndarray:
    matrix = np.atleast_2d(rows)
    if matrix.shape[1:] != (len(terms),):
        raise InputError(f"rows must have shape (row_count, {len(terms)}), got {rows.shape}")
    coefficients, products = np.array([coefficient for _, coefficient in terms], np.float64), np.empty(len(matrix))
    block_size = max(1, _BLOCK_VALUE_COUNT // max(1, len(terms)))
    for start in range(0, len(matrix), block_size):
        block = matrix[start : start + block_size].astype(np.float64, copy=False)
        products[start : start + block_size] = block @ coefficients
    _check_finite(products, zip((name for name, _ in terms), matrix.T, strict=True))
    return products


def convert_offsets(offsets: ArrayLike, row_count: int) -> np.ndarray:
    values = _convert_to_numbers(offsets, "offsets")
    if values.shape not in ((), (row_count,)):
        raise InputError(f"offsets must be one number or have shape ({row_count},), got {values.shape}")
    values = np.broadcast_to(values, row_count)
    _check_finite(values, [("offsets", values)])
    return values


def _check_finite(products: np.ndarray, columns: Iterable[tuple[str, np.ndarray]]) -> None:
    """A non-finite value makes its row's product non-finite, so only that row has to be searched."""
    is_finite = np.isfinite(products)
    if is_finite.all():
        return
    row_index = int(is_finite.argmin())
    for name, column in columns:
        if not np.isfinite(column[row_index]):
            cause = "NaN or null" if np.isnan(column[row_index]) else "infinite"
            raise InputError(f"column {name!r} is {cause} at row index {row_index}")
    raise InputError(f"the margin overflows at row index {row_index}")


def _check_columns(required_names: Sequence[str], column_names: Sequence[Any]) -> None:
    """Raise `InputError` unless each of `required_names` occurs exactly once in `column_names`."""
    counts = Counter(column_names)
    if missing_names := [name for name in required_names if counts[name] == 0]:
        suffix = f" and {len(missing_names) - 5} more" if len(missing_names) > 5 else ""
        raise InputError(f"the model needs the missing column {', '.join(map(repr, missing_names[:5]))}{suffix}")
    if repeated_names := [name for name in required_names if counts[name] > 1]:
        raise InputError(f"column {repeated_names[0]!r} occurs {counts[repeated_names[0]]} times")
