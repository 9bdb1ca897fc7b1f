"""Conversion of Arrow columns to validated NumPy arrays. Rows in messages count from 1, without the header."""

import re
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from detnewton.data.csv_header import GROUPED_INTEGER
from detnewton.data.csv_rows import MISSING_VALUES
from detnewton.data.tables import RowSpan
from detnewton.errors import InputError
from detnewton.numerics.limits import MAX_MAGNITUDE

_NUMPY_TYPES = {pa.from_numpy_dtype(code).id: np.dtype(code) for code in "efdbhiqBHIQ"}
"""The floating-point and integer types, which NumPy reads in place."""
_MIN_RELATIVE_RANGE = 1e-10
"""At this range, rounding to float64 changes a cell by about a millionth of the range."""
_BOOLEAN_PATTERNS = {"1": "(?i)^(true|t|yes)$", "0": "(?i)^(false|f|no)$"}
_MISSING_PATTERN = rf"(?i)^[\s\pZ]*({'|'.join(map(re.escape, sorted(MISSING_VALUES)))})[\s\pZ]*$"


def read_values(span: RowSpan, names: list[str], *, allows_missing: bool = False) -> Iterator[np.ndarray]:
    for name, column in zip(names, span.read_columns(names), strict=True):
        yield convert_column(column, name, span, allows_missing=allows_missing)


def convert_column(column: pa.ChunkedArray, name: str, span: RowSpan, *, allows_missing: bool) -> np.ndarray:
    """Return a contiguous float32 or float64 array, which may hold NaN and infinity.

    A null, or text that stands for one, is NaN if `allows_missing` is set, and is refused otherwise.
    """
    if allows_missing and pa.types.is_string(column.type) and _parse_numbers(column) is None:
        column = pc.replace_substring_regex(column, _MISSING_PATTERN, "nan", max_replacements=1)
    if column.type.id not in _NUMPY_TYPES:
        column = _cast_to_float(column, name, span)
    if column.null_count:
        if not allows_missing:
            raise _describe_cell(name, span, column.to_pylist().index(None), "the cell is null")
        column = column.cast(pa.float32() if column.type == pa.float32() else pa.float64(), safe=False)
        column = column.fill_null(np.nan)
    dtype = _NUMPY_TYPES[column.type.id]
    chunks = [
        np.frombuffer(chunk.buffers()[1], dtype, len(chunk), chunk.offset * dtype.itemsize)
        for chunk in column.chunks
        if len(chunk)
    ]
    values = chunks[0] if len(chunks) == 1 else np.concatenate(chunks)
    return values if dtype.char in "fd" else convert_to_float(values, name)


def convert_to_float(values: np.ndarray, name: str) -> np.ndarray:
    """Raise InputError for integers whose differences float64 would round."""
    if values.dtype.kind in "iu" and values.itemsize == 8:
        smallest, largest = int(values.min()), int(values.max())
        magnitude = max(-smallest, largest)
        if magnitude > 2**53 and 0 < largest - smallest < magnitude * _MIN_RELATIVE_RANGE:
            raise InputError(
                f"column {name!r} has integers from {smallest} to {largest}, whose differences float64 cannot "
                "represent; subtract its offset or exclude the column"
            )
    return values.astype(np.result_type(values.dtype, np.float32), copy=False)


def read_finite_values(span: RowSpan, name: str) -> np.ndarray:
    (values,) = read_values(span, [name])
    check_finite(values, name, span)
    return values


def read_labels(span: RowSpan, name: str) -> np.ndarray:
    """Return the labels as they are stored: 1 for a click, and 0 or -1 otherwise."""
    values = read_finite_values(span, name)
    _check_cells((values == 0) | (np.abs(values) == 1), values, name, span, "a label must be 0/1, -1/+1 or boolean")
    return values


def read_weights(span: RowSpan, name: str) -> np.ndarray:
    values = read_finite_values(span, name)
    _check_cells(values >= 0, values, name, span, "a weight must not be negative")
    return values.astype(np.float64)


def check_finite(values: np.ndarray, name: str, span: RowSpan) -> None:
    is_valid = np.abs(values) <= min(MAX_MAGNITUDE, float(np.finfo(values.dtype).max))
    _check_cells(is_valid, values, name, span, f"a value must be finite and at most {MAX_MAGNITUDE} in magnitude")


def _check_cells(is_valid: np.ndarray, values: np.ndarray, name: str, span: RowSpan, rule: str) -> None:
    if not is_valid.all():
        index = int(is_valid.argmin())
        raise _describe_cell(name, span, index, f"{rule}, got {'NaN' if np.isnan(values[index]) else values[index]}")


def _describe_cell(name: str, span: RowSpan, index: int, cause: str) -> InputError:
    return InputError(f"column {name!r}, row {span.first_row + index + 1}: {cause}")


def _cast_to_float(column: pa.ChunkedArray, name: str, span: RowSpan) -> pa.ChunkedArray:
    if pa.types.is_string(column.type):
        return _parse_text(column, name, span)
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_decimal(column.type):
        # Arrow's direct conversion is not correctly rounded, so a label of 1 with scale 11 would not equal 1.
        column = column.cast(pa.string())
    return column.cast(pa.float32() if pa.types.is_boolean(column.type) else pa.float64(), safe=False)


def _parse_text(column: pa.ChunkedArray, name: str, span: RowSpan) -> pa.ChunkedArray:
    text = _replace_decimal_commas(column, name, span) if span.has_decimal_comma else column
    if (parsed := _parse_numbers(text)) is not None:
        return parsed
    text = pc.replace_substring_regex(text, r"^[\s\pZ]+|[\s\pZ]+$", "")
    for replacement, pattern in _BOOLEAN_PATTERNS.items():
        text = pc.replace_substring_regex(text, pattern, replacement)
    if (parsed := _parse_numbers(text)) is not None:
        return parsed
    # Arrow's error has no row index, so it is found by bisection.
    start, stop = 0, len(text)
    while stop - start > 1:
        middle = (start + stop) // 2
        start, stop = (start, middle) if _parse_numbers(text[start:middle]) is None else (middle, stop)
    raise _describe_text(column, name, span, start)


def _replace_decimal_commas(column: pa.ChunkedArray, name: str, span: RowSpan) -> pa.ChunkedArray:
    """In a file with decimal commas, 1.234 may be an integer, unless its column has a value such as 0.5."""
    is_grouped = pc.match_substring_regex(column, GROUPED_INTEGER.pattern)
    has_point = pc.match_substring(column, ".")
    if pc.any(has_point).as_py() and pc.all(is_grouped.filter(has_point)).as_py():
        raise _describe_text(column, name, span, has_point.to_pylist().index(True))
    return pc.replace_substring(column, ",", ".")


def _describe_text(column: pa.ChunkedArray, name: str, span: RowSpan, index: int) -> InputError:
    value = column[index].as_buffer().to_pybytes().decode(errors="replace").strip()
    example = "-1234,5" if span.has_decimal_comma else "-1234.5"
    cause = f"expected a number such as {example}, got {value[:80]!r}" if value else "the cell is empty"
    if GROUPED_INTEGER.match(value):
        cause += ", whose separator may be a decimal or a thousands separator"
    return _describe_cell(name, span, index, f"{cause}; correct it or exclude the column")


def _parse_numbers(text: pa.ChunkedArray) -> pa.ChunkedArray | None:
    try:
        return text.cast(pa.float64())
    except pa.ArrowInvalid:
        return None
