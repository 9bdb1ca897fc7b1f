"""Finds the exact numbers of a span whose differences float64 rounds. A floating-point type has none."""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal

import numpy as np
import pyarrow as pa

from detnewton.formats.conventions import VARYING_INTEGERS, Convention, ConventionKind, is_rounded_range
from detnewton.model.arrow_arrays import factorize_column, mask_column
from detnewton.model.cell_text import is_missing_number
from detnewton.readers.file_context import TEXT_TYPES, convert_to_text
from detnewton.readers.table_file import RowSpan

_MIN_MAGNITUDE = 2**52
"""Every value in a range that satisfies `is_rounded_range` exceeds it."""


def report_rounded_integers(column: pa.ChunkedArray, values: np.ndarray, name: str, span: RowSpan) -> None:
    """Add `ROUNDED_INTEGERS` to the span's conventions if it applies. `values` is `column` as floats."""
    first_index = 0 if (is_selected := span.is_selected) is None else is_selected.argmax()
    if values.dtype != np.float64 or not len(values) or abs(values[first_index]) < _MIN_MAGNITUDE:
        return
    if is_selected is not None:
        column, values = mask_column(column, is_selected), np.where(is_selected, values, np.nan)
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
