"""Finds the exact numbers of a span whose differences float64 rounds. A floating-point type has none."""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal

import numpy as np
import pyarrow as pa

from detnewton.arrow_arrays import factorize_column
from detnewton.cell_text import is_missing_number
from detnewton.data.file_context import TEXT_TYPES, convert_to_text
from detnewton.data.table_file import RowSpan
from detnewton.errors import InputError
from detnewton.formats.conventions import VARYING_INTEGERS, Convention, ConventionKind, is_rounded_range

_MIN_MAGNITUDE = 2**52
"""Every value in a range that satisfies `is_rounded_range` exceeds it."""
_MIN_AMBIGUOUS_INTEGER = 2**53
"""The smallest float64 to which two integers are rounded."""
_MAX_DISTINCT_DIGIT_COUNT = 15
"""Two decimals with so many significant digits never share a float64."""
_LONG_DIGITS_PATTERN = rf"[1-9](?:\.?[0-9]){{{_MAX_DISTINCT_DIGIT_COUNT - 1}}}[0-9.]*[1-9]"
_FRACTION_PATTERN = r"\.[0-9]*[1-9]"
_SLICE_VALUE_COUNT = 2**16


def report_rounded_integers(column: pa.ChunkedArray, values: np.ndarray, name: str, span: RowSpan) -> None:
    """Add `ROUNDED_INTEGERS` to the span's conventions if it applies. `values` is `column` as floats."""
    if values.dtype != np.float64 or not len(values) or abs(values[0]) < _MIN_MAGNITUDE:
        return
    if not is_rounded_range(float(np.fmin.reduce(values)), float(np.fmax.reduce(values))):
        return
    value_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    if value_type in TEXT_TYPES:
        numbers = _parse_exact_numbers(convert_to_text(column))
    elif pa.types.is_floating(value_type):
        numbers = iter(span.get_element_bounds(name))
    else:
        numbers = iter(_find_bounds(column.cast(value_type)))
    if (first := next(numbers, None)) is not None:
        value = VARYING_INTEGERS if any(number != first for number in numbers) else _format_number(first)
        span.get_context().conventions.add(Convention(ConventionKind.ROUNDED_INTEGERS, name, value))


def check_categorical_element(name: str, span: RowSpan) -> None:
    """Raise `InputError` if `name` is a vector's element whose identifiers may share a float64. Read it first."""
    for number in span.get_element_bounds(name):
        text = _format_number(number)
        if abs(number) >= _MIN_AMBIGUOUS_INTEGER:
            merged = "integers of magnitude 2^53 or more"
        elif "." in text and re.search(_LONG_DIGITS_PATTERN, text):
            merged = f"decimals with more than {_MAX_DISTINCT_DIGIT_COUNT} significant digits"
        else:
            continue
        raise InputError(
            f"categorical column {name!r} has the value {text}, but a vector's elements are read as "
            f"float64, which merges {merged}; store it as a scalar column of integers or text, or exclude it"
        )


def find_element_bounds(vectors: pa.Array, length: int) -> Iterator[tuple[int, list[Decimal]]]:
    """Yield each element's index and exact bounds, unless the valid `vectors` hold only floats or small numbers."""
    fields = _get_fields(vectors)
    value_type = (lists := fields["values"]).type.value_type
    if pa.types.is_floating(value_type) or value_type.bit_width < 64:
        return
    values = lists.flatten()
    if all(abs(bound) < _MIN_MAGNITUDE for bound in _find_bounds(values)):
        return
    indexes = _compute_element_indexes(fields)
    groups = np.split(indexes.argsort(kind="stable"), np.bincount(indexes, minlength=length).cumsum()[:-1])
    yield from ((index, _find_bounds(values.take(group))) for index, group in enumerate(groups))


def has_long_decimals(vector_type: pa.DataType) -> bool:
    """Return whether the type allows the values that `find_long_decimals` yields."""
    value_type = (vector_type.field("values").type if pa.types.is_struct(vector_type) else vector_type).value_type
    is_fraction = pa.types.is_decimal(value_type) and value_type.scale > 0
    return bool(is_fraction and value_type.precision > _MAX_DISTINCT_DIGIT_COUNT)


def find_long_decimals(vectors: pa.Array, length: int) -> Iterator[tuple[int, Decimal]]:
    """Yield the index of each element that has fractions which may share a float64, with some of those."""
    import pyarrow.compute as pc

    step = max(1, _SLICE_VALUE_COUNT // length)
    for start in range(0, len(vectors), step):
        fields = _get_fields(vectors.slice(start, step))
        texts = fields["values"].flatten().cast(pa.string())
        is_long = pc.and_(
            *(pc.match_substring_regex(texts, item) for item in (_LONG_DIGITS_PATTERN, _FRACTION_PATTERN))
        )
        positions = pc.indices_nonzero(is_long).to_numpy()
        indexes, firsts = np.unique(_compute_element_indexes(fields)[positions], return_index=True)
        yield from zip(indexes.tolist(), map(Decimal, texts.take(positions[firsts]).to_pylist()), strict=True)


def _get_fields(vectors: pa.Array) -> dict[str, pa.Array]:
    is_spark = pa.types.is_struct(vectors.type)
    return dict(zip(vectors.type.names, vectors.flatten(), strict=True)) if is_spark else {"values": vectors}


def _compute_element_indexes(fields: dict[str, pa.Array]) -> np.ndarray:
    """Return the index in its vector of each of the flattened values."""
    counts = fields["values"].value_lengths().fill_null(0).to_numpy()
    indexes = np.arange(counts.sum(), dtype=np.int64)
    indexes -= np.repeat(counts.cumsum() - counts, counts)
    if "indices" in fields:
        is_sparse = np.repeat(fields["indices"].value_lengths().fill_null(0).to_numpy() > 0, counts)
        indexes[is_sparse] = fields["indices"].flatten().to_numpy()
    return indexes


def _find_bounds(column: pa.Array | pa.ChunkedArray) -> list[Decimal]:
    """Return the minimum and the maximum of integers or decimals, or an empty list if all are null."""
    import pyarrow.compute as pc

    if pa.types.is_decimal64(column.type):  # `min_max` has no kernel for it.
        column = column.cast(pa.decimal128(column.type.precision, column.type.scale))
    return [Decimal(bound) for bound in pc.min_max(column).as_py().values() if bound is not None]


def _parse_exact_numbers(column: pa.ChunkedArray) -> Iterator[Decimal]:
    """`column` has valid numbers of at least 16 digits. Those with an exponent are omitted: they are floats' text."""
    import pyarrow.compute as pc

    cells: Iterable[bytes | None]
    cells, _ = factorize_column(column.filter(pc.invert(pc.match_substring_regex(column, "[eE]"))))
    for text in (cell.decode().strip() for cell in cells if cell):
        if not is_missing_number(text):
            # In so long a number, a thousands separator occurs more than once.
            separator = next((item for item in ".," if text.count(item) == 1), None)
            digits = (re.sub(r"\D", "", part) for part in (text.split(separator) if separator else [text]))
            yield Decimal("-" * text.startswith(("-", "\N{MINUS SIGN}")) + ".".join(digits))


def _format_number(number: Decimal) -> str:
    """Equal numbers have the same text, whatever their scale."""
    return str(int(number)) if number == int(number) else f"{number:f}".rstrip("0")
