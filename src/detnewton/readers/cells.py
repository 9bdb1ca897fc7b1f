"""Conversion of Arrow columns to validated NumPy arrays. Rows in messages count from 1, without the header."""

from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from itertools import starmap
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.model.arrow_arrays import convert_to_numpy, factorize_column
from detnewton.model.cell_text import DECIMAL_ADVICE, PLAIN_NUMBER_PATTERNS, AmbiguousNumberError, parse_number
from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.readers.csv.header import ENCODING_ADVICE
from detnewton.readers.file_context import TEXT_TYPES, convert_to_text
from detnewton.readers.rounded_integers import report_rounded_integers
from detnewton.readers.table_file import RowSpan

_NUMPY_TYPES = {pa.from_numpy_dtype(code).id: np.dtype(code) for code in "efdbhiqBHIQ"}
"""The floating-point and integer types, which NumPy reads in place."""
_PROBE_CELL_COUNT = 256
"""Cast before the whole column is, because Arrow builds an error message for every cell that is not a number."""


def read_values(span: RowSpan, names: list[str], *, allows_missing: bool = False) -> Iterator[np.ndarray]:
    for name, column in zip(names, span.read_columns(names), strict=True):
        yield convert_column(column, name, span, allows_missing=allows_missing)


def convert_column(column: pa.ChunkedArray, name: str, span: RowSpan, *, allows_missing: bool) -> np.ndarray:
    """Return a contiguous float32 or float64 array, which may hold NaN and infinity.

    A null, or text that stands for one, is NaN if `allows_missing` is set, and is refused otherwise.
    Integers whose differences float64 rounds are reported as a convention, because all rows together decide on them.
    An invalid cell of an unselected row becomes NaN if `allows_missing` is set, and 0 otherwise.
    """
    values = _convert_to_floats(column, name, span, allows_missing)
    report_rounded_integers(column, values, name, span)
    if span.selection and not (is_kept := _find_finite(values) | span.is_selected).all():
        return np.where(is_kept, values, np.nan if allows_missing else 0.0)
    return values


def _convert_to_floats(column: pa.ChunkedArray, name: str, span: RowSpan, allows_missing: bool) -> np.ndarray:
    if column.type.id not in _NUMPY_TYPES:
        if (value_type := get_value_type(column)) in TEXT_TYPES:
            return _parse_text(convert_to_text(column), name, span, allows_missing)
        column = _cast_to_float(column.cast(value_type))
    if column.null_count:
        if not allows_missing and (index := span.find_selected_row(_convert_mask(column.is_null()))) is not None:
            raise describe_cell(name, span, index, "the cell is null")
        column = column.cast(pa.float32() if column.type == pa.float32() else pa.float64(), safe=False)
    dtype = _NUMPY_TYPES[column.type.id]
    chunks = [convert_to_numpy(chunk, dtype, np.nan) for chunk in column.chunks if len(chunk)]
    values = chunks[0] if len(chunks) == 1 else np.concatenate(chunks)
    if dtype.char in "fd":
        return values
    return values.astype(np.result_type(dtype, np.float32))


def read_finite_values(span: RowSpan, name: str) -> np.ndarray:
    (values,) = read_values(span, [name])
    check_finite(values, name, span)
    return values


def read_labels(span: RowSpan, name: str, *, allows_rates: bool) -> np.ndarray:
    """Return the labels as they are stored: 1 for a click, 0 or -1 for a non-click, or a click rate."""
    values = read_finite_values(span, name)
    is_valid = (values == 0) | (np.abs(values) == 1)
    if allows_rates:
        is_valid |= (values > 0) & (values < 1)
    advice = "; for aggregated rows, use the click rate in [0, 1] as the label and the impression count as --weight"
    _check_cells(is_valid, values, name, span, "a label must be 0/1, -1/+1 or boolean", advice)
    return values


def read_weights(span: RowSpan, name: str) -> np.ndarray:
    values = read_finite_values(span, name)
    _check_cells(values >= 0, values, name, span, "a weight must not be negative")
    return (np.maximum(values, 0) if span.selection else values).astype(np.float64)


def check_finite(values: np.ndarray, name: str, span: RowSpan) -> None:
    is_valid = _find_finite(values)
    _check_cells(is_valid, values, name, span, f"a value must be finite and at most {MAX_MAGNITUDE} in magnitude")


def _find_finite(values: np.ndarray) -> np.ndarray:
    return np.asarray(np.abs(values) <= min(MAX_MAGNITUDE, float(np.finfo(values.dtype).max)))


def _convert_mask(mask: pa.ChunkedArray) -> np.ndarray:
    return convert_to_numpy(mask.cast(pa.uint8()).combine_chunks(), np.dtype(bool), False)


def _check_cells(
    is_valid: np.ndarray, values: np.ndarray, name: str, span: RowSpan, rule: str, advice: str = ""
) -> None:
    if not is_valid.all() and (index := span.find_selected_row(~is_valid)) is not None:
        value = "NaN" if np.isnan(values[index]) else values[index]
        raise describe_cell(name, span, index, f"{rule}, got {value}{advice}")


def factorize_categories(column: pa.ChunkedArray, name: str, span: RowSpan) -> tuple[Iterator[Any], np.ndarray]:
    """Return `factorize_column`. Its values raise `InputError` if a CSV file was not decoded with its own encoding."""
    values, indices = factorize_column(column)
    count_rows = cache(partial(span.count_selected_indices, indices))

    def decode_text(index: int, value: Any) -> Any:
        try:
            return value and value.decode()
        except UnicodeDecodeError:
            if span.selection and not count_rows()[index : index + 1].any():
                return None
            cause = f"{value[:80]!r} is not UTF-8: {ENCODING_ADVICE}"
            raise describe_cell(name, span, span.find_selected_row(indices == index) or 0, cause) from None

    return starmap(decode_text, enumerate(values)) if span.text_source else values, indices


def get_value_type(column: pa.ChunkedArray) -> pa.DataType:
    return column.type.value_type if pa.types.is_dictionary(column.type) else column.type


def is_binary_column(column: pa.ChunkedArray, span: RowSpan) -> bool:
    """Return whether the file declares variable-length binary. The cells of a CSV file are text."""
    return not span.text_source and get_value_type(column) in (pa.binary(), pa.large_binary(), pa.binary_view())


def describe_cell(name: str, span: RowSpan, index: int, cause: str) -> InputError:
    row = span.first_row + index
    line = f" (line {span.text_source.get_line(row)})" if span.text_source else ""
    return InputError(f"column {name!r}, row {row + 1}: {cause}{line}")


def _cast_to_float(column: pa.ChunkedArray) -> pa.ChunkedArray:
    if pa.types.is_decimal(column.type):
        # Arrow's direct conversion is not correctly rounded, so a label of 1 with scale 11 would not equal 1.
        column = column.cast(pa.string())
    return column.cast(pa.float32() if pa.types.is_boolean(column.type) else pa.float64(), safe=False)


def _parse_text(column: pa.ChunkedArray, name: str, span: RowSpan, allows_missing: bool) -> np.ndarray:
    """Return `parse_number` of every cell. Arrow converts the plain numbers, and Python each distinct other cell."""
    import pyarrow.compute as pc

    context = span.get_context()
    decimal = context.find_decimal(name, column)
    if decimal == "." and not column.null_count:
        with suppress(pa.ArrowInvalid):
            column[:_PROBE_CELL_COUNT].cast(pa.float64())
            return _cast_plain_numbers(column, decimal)
    column = pc.ascii_trim_whitespace(column)
    pattern = PLAIN_NUMBER_PATTERNS[decimal] if decimal else r"[+-]?\d+"
    mask = pc.and_kleene(column.is_valid(), pc.match_substring_regex(column, f"^{pattern}$"))
    distinct, indices = factorize_column(column.filter(pc.invert(mask)))
    texts = [(value or b"").decode(errors="replace") for value in distinct]
    is_plain, row_indices = _convert_mask(mask), np.full(len(column), len(texts))
    row_indices[~is_plain] = indices
    numbers, counts = np.full(len(texts), np.nan), np.bincount(span.take_selected(row_indices), minlength=len(texts))
    for index, text in enumerate(texts):
        try:
            numbers[index] = parse_number(text, decimal)
        except ValueError as error:
            if not counts[index]:
                continue
            is_dialect = span.text_source and (context.text_format.decimal or isinstance(error, AmbiguousNumberError))
            remedy = DECIMAL_ADVICE if is_dialect else "correct it or exclude the column"
            row = span.find_selected_row(row_indices == index) or 0
            raise describe_cell(name, span, row, f"{error}; {remedy}") from None
    values = np.empty(len(column))
    values[is_plain], values[~is_plain] = _cast_plain_numbers(column.filter(mask), decimal), numbers[indices]
    if not allows_missing and (row_index := span.find_selected_row(np.isnan(values))) is not None:
        text = column[row_index].as_py()
        raise describe_cell(name, span, row_index, f"expected a number, got {text!r}" if text else "the cell is empty")
    return values


def _cast_plain_numbers(column: pa.ChunkedArray, decimal: str | None) -> np.ndarray:
    import pyarrow.compute as pc

    text = pc.replace_substring(column, ",", ".") if decimal == "," else column
    chunks = filter(len, text.cast(pa.float64()).chunks)
    return np.concatenate([np.empty(0), *(convert_to_numpy(chunk, np.dtype(float), np.nan) for chunk in chunks)])
