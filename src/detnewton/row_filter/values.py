"""The truth value of a predicate for one cell or partition value. Text is converted to the type of the other side."""

import math
import re
from collections.abc import Mapping
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any

from detnewton.model.cell_text import fold_name, parse_number
from detnewton.row_filter.tree import (
    ANY_TRUTH,
    FALSE,
    TRUE,
    UNKNOWN,
    CellPredicate,
    ColumnComparison,
    LiteralComparison,
    MembershipTest,
    NullTest,
    Operator,
    Predicate,
    RowFilter,
    TruthBounds,
    compute_truth_bounds,
)

_INTEGER = re.compile(r"\s*[+-]?[0-9]{1,100}\s*")
_NUMBER_TYPES = int, float, Decimal


def can_match_partition(row_filter: RowFilter, partition_values: Mapping[str, object]) -> bool:
    """Return False only if `row_filter` selects no row with `partition_values`, whatever its other columns hold.

    A value is None, text, a boolean, a number, a date or a datetime.
    """

    def evaluate_predicate(predicate: Predicate) -> TruthBounds:
        name = predicate.column
        keys = [name] if name in partition_values else [k for k in partition_values if fold_name(k) == fold_name(name)]
        # A float is compared at the precision of its column, which the value does not show.
        if isinstance(predicate, ColumnComparison) or len(keys) != 1 or isinstance(partition_values[keys[0]], float):
            return ANY_TRUTH
        try:
            return (truth := evaluate_cell(predicate, partition_values[keys[0]])), truth
        except ValueError:  # The reader reports it.
            return ANY_TRUTH

    return bool(compute_truth_bounds(row_filter, evaluate_predicate)[1] == TRUE)


def evaluate_cell(predicate: CellPredicate, cell: Any, decimal: str | None = ".") -> int:
    """Raise `ValueError` if `cell` cannot be compared. `decimal` is the separator of a number in text."""
    match predicate:
        case NullTest():
            return TRUE if _is_null(cell) else FALSE
        case LiteralComparison(_, operator, value):
            return compare_values(cell, operator, value, decimal)
        case MembershipTest(_, values):
            first_value = next(iter(values))
            converted_cell, converted_value = unify_types(cell, first_value, decimal)
            if _is_null(converted_cell):
                return UNKNOWN
            if converted_value is not first_value:
                values = frozenset(unify_types(cell, value, decimal)[1] for value in values)
            return TRUE if converted_cell in values else FALSE


def compare_values(left: Any, operator: Operator, right: Any, decimal: str | None = ".") -> int:
    left, right = unify_types(left, right, decimal)
    return UNKNOWN if _is_null(left) or _is_null(right) else TRUE if operator(left, right) else FALSE


def unify_types(left: Any, right: Any, decimal: str | None = ".") -> tuple[Any, Any]:
    """Return both values in types that Python compares as SQL does, or raise `ValueError`."""
    pair = left, right
    if left is None or right is None or (isinstance(left, str) and isinstance(right, str)):
        return pair
    if isinstance(left, date) or isinstance(right, date):
        return convert_to_datetime(left), convert_to_datetime(right)
    left, right = (convert_to_number(value, decimal) for value in pair)
    return (float(left), float(right)) if isinstance(left, float) or isinstance(right, float) else (left, right)


def convert_to_number(value: object, decimal: str | None = ".") -> int | float | Decimal:
    """Return NaN for text that marks a missing number."""
    if isinstance(value, _NUMBER_TYPES):
        return value
    if not isinstance(value, str):
        raise ValueError(f"expected a number, got {value}")
    return int(value) if _INTEGER.fullmatch(value) else parse_number(value, decimal)


def convert_to_datetime(value: object) -> datetime:
    """A date is its midnight, and a time without a zone is in UTC."""
    try:
        if not isinstance(value, str | date):
            raise ValueError
        result = value if isinstance(value, datetime) else datetime.fromisoformat(str(value).strip())
    except ValueError:
        shown = repr(value[:80]) if isinstance(value, str) else value
        raise ValueError(f"expected a date or a time such as '2026-01-31 08:00:00', got {shown}") from None
    return result if result.tzinfo else result.replace(tzinfo=UTC)


def _is_null(value: object) -> bool:
    return value is None or (isinstance(value, float) and math.isnan(value))
