"""Evaluates a row filter on the columns of a span."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from functools import cached_property, partial
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.model.arrow_arrays import convert_to_numpy, factorize_column, read_validity
from detnewton.model.cell_text import NULL_MARKERS, fold_name, is_missing_number
from detnewton.readers import cells
from detnewton.readers.file_context import TEXT_TYPES, convert_to_text
from detnewton.readers.table_file import RowSelection, RowSpan
from detnewton.row_filter.tree import (
    FALSE,
    TRUE,
    UNKNOWN,
    CellPredicate,
    ColumnComparison,
    LiteralComparison,
    MembershipTest,
    NullTest,
    Predicate,
    RowFilter,
    TruthBounds,
    compute_truth_bounds,
    list_filter_columns,
    list_literals,
)
from detnewton.row_filter.values import (
    AmbiguousComparisonError,
    compare_untyped_cells,
    compare_values,
    convert_to_datetime,
    convert_to_number,
    evaluate_cell,
    evaluate_untyped_cell,
    is_boolean_word,
    is_letter_code,
)

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_INVALID = 3
"""Stands for the truth value of a cell that cannot be compared."""


def select_span(span: RowSpan, row_filter: RowFilter | None) -> RowSpan:
    """Return `span` with its `selection`. Raise `InputError` if that depends on a cell that cannot be compared."""
    if row_filter is None:
        return span
    names = list_filter_columns(row_filter)
    span.retain_rows(range(span.first_row, span.first_row + span.row_count))
    stored_columns = zip(names, span.read_columns(names), strict=True)
    columns = {name: _FilterColumn(name, column, span) for name, column in stored_columns}
    failures: list[tuple[Predicate, np.ndarray]] = []

    def evaluate_predicate(predicate: Predicate) -> TruthBounds:
        if isinstance(predicate, ColumnComparison):
            truths = columns[predicate.column].compare_column(predicate, columns[predicate.other_column])
        else:
            truths = columns[predicate.column].evaluate_predicate(predicate)
        if not (is_invalid := truths == _INVALID).any():
            return truths, truths
        failures.append((predicate, np.packbits(is_invalid)))
        return np.where(is_invalid, FALSE, truths), np.where(is_invalid, TRUE, truths)

    lower, upper = (np.broadcast_to(b, span.row_count) for b in compute_truth_bounds(row_filter, evaluate_predicate))
    if failures and (is_undecided := (lower < TRUE) & (upper == TRUE)).any():
        index = int(is_undecided.argmax())
        predicate = next(predicate for predicate, bits in failures if np.unpackbits(bits)[index])
        raise _describe_mismatch(predicate, columns, span, index)
    return replace(span, selection=RowSelection(span.first_row, lower == TRUE))


def _describe_mismatch(
    predicate: Predicate, columns: dict[str, "_FilterColumn"], span: RowSpan, index: int
) -> InputError:
    def describe_value(value: object) -> str:
        if isinstance(value, str):
            return f"the text {value[:80]!r}"
        return f"the {'time' if hasattr(value, 'year') else 'number'} {value}"

    if isinstance(predicate, ColumnComparison):
        other = f"{describe_value(columns[predicate.other_column].get_cell(index))} of {predicate.other_column!r}"
    else:
        other = describe_value(min(list_literals(predicate), key=str))
    cause = f"where cannot compare {describe_value(columns[predicate.column].get_cell(index))} with {other}"
    try:
        if not isinstance(predicate, ColumnComparison):
            evaluate_untyped_cell(predicate, columns[predicate.column].get_cell(index))
    except ValueError as error:
        cause += f", because {error}" if isinstance(error, AmbiguousComparisonError) else ""
    return cells.describe_cell(predicate.column, span, index, cause)


class _FilterColumn:
    """NumPy compares numbers and times. Python compares each distinct text and decimal."""

    def __init__(self, name: str, column: pa.ChunkedArray, span: RowSpan) -> None:
        self._name, self._column, self._span = name, column, span
        self._type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
        if pa.types.is_floating(self._type) and fold_name(name) in span.promoted_float_names:
            self._type = pa.float64()
        self._is_time = pa.types.is_date(self._type) or pa.types.is_timestamp(self._type)
        predicates = pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean
        self._is_number = any(predicate(self._type) for predicate in predicates)
        self._is_untyped = span.text_source is not None or fold_name(name) in span.untyped_names

    def get_cell(self, index: int) -> object:
        values, indices = self._factors
        return values[indices[index]]

    def evaluate_predicate(self, predicate: CellPredicate) -> np.ndarray:
        literals = list_literals(predicate)
        if not (self._is_number or self._is_time):
            values, indices = self._factors
            has_numbers = bool(literals) and not isinstance(literals[0], str | datetime)
            evaluate = evaluate_untyped_cell if self._is_untyped else evaluate_cell
            decimal = self._decimal if has_numbers else "."
            return _evaluate_values(partial(evaluate, predicate, decimal=decimal), values).take(indices)
        numbers, is_null = self._numbers
        try:
            operands = list(map(self._convert_literal, literals))
        except ValueError as error:
            raise InputError(f"where cannot compare column {self._name!r} of type {self._type}: {error}") from None
        match predicate:
            case NullTest():
                return _encode_truths(is_null, False)
            case MembershipTest():
                operands = [item for item in operands if self._is_representable(item)]
                return _encode_truths(np.isin(numbers, np.array(operands, numbers.dtype)), is_null)
            case LiteralComparison(value=None):
                return np.full(len(numbers), UNKNOWN, np.uint8)
            case LiteralComparison(operator=compare) if isinstance(operands[0], Fraction):
                # No integer equals it, so the result depends only on the side.
                return _encode_truths(compare(numbers > operands[0] // 1, 0.5), is_null)
        return _encode_truths(predicate.operator(numbers, operands[0]), is_null)

    def compare_column(self, predicate: ColumnComparison, other: "_FilterColumn") -> np.ndarray:
        if (self._is_number and other._is_number) or (self._is_time and self._type == other._type):
            (numbers, is_null), (other_numbers, is_other_null) = self._numbers, other._numbers
            return _encode_truths(predicate.operator(numbers, other_numbers), is_null | is_other_null)
        (values, indices), (other_values, other_indices) = self._factors, other._factors
        pairs, pair_indices = np.unique(indices * len(other_values) + other_indices, return_inverse=True)

        def compare_pair(pair: int) -> int:
            left, right = values[pair // len(other_values)], other_values[pair % len(other_values)]
            if not (self._is_untyped and other._is_untyped):
                return compare_values(left, predicate.operator, right)
            if self._is_code(left, right) or other._is_code(right, left):
                return compare_values(left, predicate.operator, right)
            with suppress(ValueError):  # Two cells that are numbers are compared as such.
                left, right = convert_to_number(left, self._decimal), convert_to_number(right, other._decimal)
            return compare_untyped_cells(left, predicate.operator, right)

        return _evaluate_values(compare_pair, pairs.tolist()).take(pair_indices)

    def _is_code(self, cell: object, other_cell: object) -> bool:
        """Return whether `cell`, such as NA or F, is text although it also converts to a number."""
        if not (isinstance(cell, str) and isinstance(other_cell, str)):
            return False
        if is_missing_number(cell):
            return self._span.text_source is None or not self._has_only_numbers
        return is_letter_code(cell, other_cell) and (is_boolean_word(other_cell) or not self._has_only_booleans)

    @cached_property
    def _has_only_numbers(self) -> bool:
        try:
            for value in filter(None, self._factors[0]):
                convert_to_number(value, self._decimal)
        except ValueError:
            return False
        return True

    @cached_property
    def _has_only_booleans(self) -> bool:
        return all(value is None or is_boolean_word(value) for value in self._factors[0])

    @cached_property
    def _decimal(self) -> str | None:
        is_text = self._type in TEXT_TYPES
        return self._span.get_context().find_decimal(self._name, convert_to_text(self._column)) if is_text else "."

    @cached_property
    def _factors(self) -> tuple[list[Any], np.ndarray]:
        """The distinct values, and each row's index among them."""
        is_timestamp = pa.types.is_timestamp(self._type)
        values, indices = factorize_column(
            self._column.cast(self._type).cast(pa.timestamp("us"), safe=False) if is_timestamp else self._column
        )
        cell_values = list(self._decode_texts(values) if self._type in TEXT_TYPES else values)
        if fold_name(self._name) in self._span.temporal_names:
            return [value and convert_to_datetime(value) for value in cell_values], indices
        if fold_name(self._name) in self._span.decimal_names:
            return [value and Decimal(value) for value in cell_values], indices
        return cell_values, indices

    def _decode_texts(self, values: Iterable[bytes | None]) -> Iterator[str | None]:
        for value in values:
            text = None if value is None else value.decode(errors="surrogateescape")
            yield None if text is not None and self._span.text_source and text.strip() in NULL_MARKERS else text

    @cached_property
    def _numbers(self) -> tuple[np.ndarray, np.ndarray]:
        """The values, with times as ticks since the epoch, and which are null or NaN."""
        array = self._column.cast(self._type).combine_chunks()
        if self._is_time:
            array = (array.cast(pa.timestamp("ms")) if pa.types.is_date(self._type) else array).view(pa.int64())
        elif pa.types.is_boolean(self._type):
            array = array.cast(pa.uint8())
        kind = "f" if pa.types.is_floating(array.type) else "i" if pa.types.is_signed_integer(array.type) else "u"
        numbers = convert_to_numpy(array, np.dtype(f"{kind}{array.type.byte_width}"), 0)
        is_valid = read_validity(array)
        return numbers, np.isnan(numbers) if is_valid is None else np.isnan(numbers) | ~is_valid

    def _convert_literal(self, literal: object) -> Any:
        """Return a float of the column's precision, so that 0.1 equals a float32 0.1, or else an exact number."""
        if self._is_time:
            microseconds = (convert_to_datetime(literal) - _EPOCH) // timedelta(microseconds=1)
            exact = Fraction(microseconds * _TICKS_PER_SECOND[getattr(self._type, "unit", "ms")], 10**6)
        elif not np.isfinite(float(number := convert_to_number(literal))):
            raise ValueError(f"expected a finite number, got {literal!r}")
        elif pa.types.is_floating(self._type):
            dtype = self._numbers[0].dtype
            return (dtype.type if abs(float(number)) <= float(np.finfo(dtype).max) else np.float64)(float(number))
        else:
            exact = Fraction(number)
        return exact.numerator if exact.denominator == 1 else exact

    def _is_representable(self, operand: Any) -> bool:
        if (dtype := self._numbers[0].dtype).kind == "f":
            return bool(operand.dtype == dtype)
        return isinstance(operand, int) and np.iinfo(dtype).min <= operand <= np.iinfo(dtype).max


def _evaluate_values(evaluate: Callable[[Any], int], values: list[Any]) -> np.ndarray:
    truths = np.full(len(values), _INVALID, np.uint8)
    for index, value in enumerate(values):
        with suppress(ValueError):
            truths[index] = evaluate(value)
    return truths


def _encode_truths(is_true: np.ndarray, is_unknown: np.ndarray | bool) -> np.ndarray:
    truths: np.ndarray = is_true.view(np.uint8) * np.uint8(TRUE)
    truths[is_unknown] = UNKNOWN
    return truths
