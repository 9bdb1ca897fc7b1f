"""The truth value of a predicate for one cell or partition value. Text is converted to the type of the other side."""

import math
import re
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import lru_cache
from operator import eq, ne
from typing import Any

from detnewton.model.cell_text import BOOLEAN_WORDS, fold_name, parse_number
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
    TypedText,
    compute_truth_bounds,
)

_INTEGER = re.compile(r"\s*[+-]?[0-9]{1,100}\s*")
_LONG_DECIMAL = re.compile(r"\s*[+-]?0*[1-9][0-9]{15,99}[.,][0-9]*\s*")
"""A float64 may round its integer part."""
_NUMBER_TYPES = int, float, Decimal
_YEAR_FIRST_TIME = re.compile(
    r"((?:19|20|99)[0-9]{2})(?:[-/]|\.(?=.*\.))([0-9]{1,2})"
    r"(?:[-/.]([0-9]{1,2})(?:([-T ])([0-9]{1,2})(?![0-9])(.*?)(?: UTC)?)?)?"
)
"""Beyond ISO 8601: other separators, no padding, a month such as Iceberg's `2027-03`, and BigQuery's zone."""
_ISO_DATE = r"(?:[0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{8})"
_MINUTES_WITHOUT_COLON = re.compile(
    rf"({_ISO_DATE}.[0-9]{{2}})[-.]([0-9]{{2}})(?:[-.]([0-9]{{2}}(?:\.[0-9]+)?))?(Z|\+.*)?"
)
"""As in file names. `datetime.fromisoformat` would read the minutes as a UTC offset or as a fraction of a second."""
_MINUTES_OR_OFFSET = re.compile(rf"{_ISO_DATE}[T ][0-9]{{2}}-(?:0[1-9]|1[0-2])")
_ISO_TIME = re.compile(
    rf"(?:{_ISO_DATE}|[0-9]{{4}}-?W[0-9]{{2}}(?:-?[0-9])?)"
    r"(?:[^0-9][0-9]{2}(?::?[0-9]{2}(?::?[0-9]{2}(?:[.,][0-9]+)?)?)?(?: ?(?:Z|[+-][0-9:]{2,8}))?)?"
)
"""`datetime.fromisoformat` also accepts other texts, of which it ignores or misreads a part, such as `PM`."""
_NUMERIC_TIME = re.compile(r"[0-9]{4}[-/.][-/.:_T 0-9]*")
"""Two of these sort as their values if their digits are in the same positions."""
_DIGIT_MASK = str.maketrans("123456789", "0" * 9)
_OTHER_TIME = re.compile(
    r"(?:[0-9]{1,2}[-/][0-9]{1,2}[-/][0-9]{2}|[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{4}|[0-9]{4}[-/][0-9]{1,2}[-/][0-9]"
    r"|(?:[a-z]{3,9},? )?(?:[0-9]{1,4}[-. ]*)?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[-., ]*[0-9]"
    r"|[0-9]:[0-9]{2}\b|[0-9:]+ ?[ap]m\b)",
    re.IGNORECASE,
)
"""The start of a date or a time whose text does not sort as its value, and which `convert_to_datetime` refuses."""
_EQUALITIES = eq, ne


class AmbiguousComparisonError(ValueError):
    """The result depends on whether a column of unknown type holds text. The message gives the remedy."""


def can_match_partition(row_filter: RowFilter, partition_values: Mapping[str, object]) -> bool:
    """Return False only if `row_filter` selects no row with `partition_values`, whatever its other columns hold.

    A value is None, text, a boolean, a number, a date or a datetime. Text may be of unknown type.
    """

    def evaluate_predicate(predicate: Predicate) -> TruthBounds:
        name = predicate.column
        keys = [name] if name in partition_values else [k for k in partition_values if fold_name(k) == fold_name(name)]
        # A float is compared at the precision of its column, which the value does not show.
        if isinstance(predicate, ColumnComparison) or len(keys) != 1 or isinstance(partition_values[keys[0]], float):
            return ANY_TRUTH
        try:
            return (truth := evaluate_untyped_cell(predicate, partition_values[keys[0]])), truth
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


def evaluate_untyped_cell(predicate: CellPredicate, cell: Any, decimal: str | None = ".") -> int:
    """As `evaluate_cell`, for a CSV cell or a directory's value, whose text may stand for a number or a time."""
    truth = evaluate_cell(predicate, cell, decimal)
    if not isinstance(cell, str):
        return truth
    match predicate:
        case LiteralComparison(_, operator, str(literal)) if not isinstance(literal, TypedText):
            _check_text_comparison(cell, operator, literal)
        case MembershipTest(_, values) if truth == FALSE and type(next(iter(values))) is str:
            if not (literals := _index_literals(values)):
                return truth
            if (equal_literal := literals.get(_infer_value(cell))) is not None:
                _check_text_comparison(cell, eq, equal_literal)
            _check_text_comparison(cell, eq, next(iter(literals.values())))
    return truth


def compare_untyped_cells(left: Any, operator: Operator, right: Any) -> int:
    """Two texts that are times are compared as such."""
    if isinstance(left, str) and isinstance(right, str):
        if isinstance(left_time := _infer_value(left), date) and isinstance(right_time := _infer_value(right), date):
            return compare_values(left_time, operator, right_time)
        _check_text_comparison(left, operator, right)
    return compare_values(left, operator, right)


def _check_text_comparison(cell: str, operator: Operator, literal: str) -> None:
    """Raise `AmbiguousComparisonError` unless the result is the same whichever type the texts stand for."""
    literal_value, is_equality = _infer_literal(literal), operator in _EQUALITIES
    if cell == literal or (literal_value is None and not (literal[:1].isdigit() or _OTHER_TIME.match(literal))):
        return
    if is_letter_code(cell, literal) or is_letter_code(literal, cell):
        return
    value, quoted = _infer_value(cell), "'{}'".format(literal[:80].replace("'", "''"))
    if isinstance(value, datetime) != isinstance(literal_value, datetime):
        with suppress(ValueError):  # A number such as 20270301 is also a date.
            value, literal_value = convert_to_datetime(cell), convert_to_datetime(literal)
    is_time, is_literal_time = isinstance(value, datetime), isinstance(literal_value, datetime)
    remedy = "write both as '2026-01-31 08:00:00' to compare times"
    if value is not None and literal_value is not None and is_time == is_literal_time:
        is_ambiguous = operator(value, literal_value) != operator(cell, literal)
        remedy = f"write TIMESTAMP {quoted} to compare times" if is_time else "omit the quotes to compare numbers"
        remedy = "write TRUE or FALSE to compare booleans" if is_boolean_word(literal) else remedy
    elif _NUMERIC_TIME.fullmatch(cell) and cell.translate(_DIGIT_MASK) == literal.translate(_DIGIT_MASK):
        is_ambiguous = False
    elif _OTHER_TIME.match(cell) and value is None:
        is_ambiguous = is_literal_time or not is_equality
    elif _OTHER_TIME.match(literal) and literal_value is None and cell[:1].isdigit() and not is_equality:
        is_ambiguous = True
    else:
        is_ambiguous = bool(_OTHER_TIME.match(literal)) if is_time else is_literal_time and value is not None
    if is_ambiguous:
        raise AmbiguousComparisonError(f"its type is unknown: {remedy}, or write TEXT {quoted} to compare texts")


def is_boolean_word(text: object) -> bool:
    return isinstance(text, str) and text.strip().lower() in BOOLEAN_WORDS


def is_letter_code(text: str, other: str) -> bool:
    """Return whether `text` is a letter such as F or N, unless `other` is a word such as `true`."""
    return len(text.strip()) == 1 and is_boolean_word(text) and not (len(other.strip()) > 1 and is_boolean_word(other))


def _infer_value(text: str) -> int | float | Decimal | datetime | None:
    """Return the number or else the time that `text` spells, or None."""
    for decimal in ".,":
        with suppress(ValueError):
            return number if math.isfinite(number := convert_to_number(text, decimal)) else None
    with suppress(ValueError):
        return convert_to_datetime(text)
    return None


_infer_literal = lru_cache(maxsize=1024)(_infer_value)


@lru_cache(maxsize=64)
def _index_literals(values: frozenset[str]) -> dict[object, str]:
    """Return the texts among `values` that spell a number or a time, by that value."""
    return {value: text for text in sorted(values) if (value := _infer_value(text)) is not None}


def compare_values(left: Any, operator: Operator, right: Any, decimal: str | None = ".") -> int:
    left, right = unify_types(left, right, decimal)
    return UNKNOWN if _is_null(left) or _is_null(right) else TRUE if operator(left, right) else FALSE


def unify_types(left: Any, right: Any, decimal: str | None = ".") -> tuple[Any, Any]:
    """Return both values in types that Python compares as SQL does, or raise `ValueError`. An empty time is null."""
    pair = left, right
    if left is None or right is None or (isinstance(left, str) and isinstance(right, str)):
        return pair
    if isinstance(left, date) or isinstance(right, date):
        return (None, None) if "" in pair else (convert_to_datetime(left), convert_to_datetime(right))
    left, right = (convert_to_number(value, decimal) for value in pair)
    return (float(left), float(right)) if isinstance(left, float) or isinstance(right, float) else (left, right)


def convert_to_number(value: object, decimal: str | None = ".") -> int | float | Decimal:
    """Return NaN for text that marks a missing number."""
    if isinstance(value, _NUMBER_TYPES):
        return value
    if not isinstance(value, str):
        raise ValueError(f"expected a number, got {value}")
    if _INTEGER.fullmatch(value):
        return int(value)
    number = parse_number(value, decimal)
    return Decimal(value.replace(",", ".")) if abs(number) >= 2**53 and _LONG_DECIMAL.fullmatch(value) else number


def convert_to_datetime(value: object) -> datetime:
    """A date is its midnight, and a time without a zone is in UTC."""
    try:
        if not isinstance(value, str | date):
            raise ValueError
        result = value if isinstance(value, datetime) else _parse_time(str(value).strip())
    except ValueError:
        shown = repr(value[:80]) if isinstance(value, str) else value
        raise ValueError(f"expected a date or a time such as '2026-01-31 08:00:00', got {shown}") from None
    return result if result.tzinfo else result.replace(tzinfo=UTC)


def _parse_time(text: str) -> datetime:
    if match := _YEAR_FIRST_TIME.fullmatch(text):
        year, month, day, separator, hour, rest = match.groups()
        text = f"{year}-{month:0>2}-{day or 1:0>2}{separator or 'T'}{hour or 0:0>2}{rest or ''}"
    if _MINUTES_OR_OFFSET.fullmatch(text):
        raise ValueError
    if match := _MINUTES_WITHOUT_COLON.fullmatch(text):
        start, minute, second, zone = match.groups()
        text = f"{start}:{minute}:{second or '00'}{zone or ''}"
    if not _ISO_TIME.fullmatch(text):
        raise ValueError
    return datetime.fromisoformat(text)


def _is_null(value: object) -> bool:
    return value is None or (isinstance(value, float) and math.isnan(value))
