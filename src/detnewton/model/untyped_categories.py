"""Frozen: how a model of format version 2 or 3, whose columns have no `category_type`, matches a cell to a category.

tests/model/test_stored_models.py pins the results.
"""

import enum
import re
import unicodedata
from collections.abc import Iterable
from decimal import Decimal
from itertools import product
from typing import Any, NamedTuple

import numpy as np

from detnewton.errors import InputError
from detnewton.model.cell_text import BOOLEAN_WORDS, MISSING_CATEGORY, NULL_MARKERS, is_missing_number
from detnewton.model.encoding import InputColumn

_INTEGER = re.compile(r"(0|-?[1-9][0-9]*)(?:\.0+)?")
_PADDED_INTEGER = re.compile(r"([+-]?[0-9]{1,100})(?:\.0+|,00?)?")
# Without a fraction or a signed exponent, 12e45678 is a hexadecimal hash. 1,000 is not 1.
_FRACTION = re.compile(r"[+-]?(?:\d*(?!,000$)[.,]\d+(?:[eE][+-]?\d\d?)?|\d+[eE][+-]\d\d?)", re.ASCII)
_WIDENED_INTEGER = re.compile(r"(0|-?[1-9][0-9]*)\.0")
"""How pandas writes the integers of a column that has nulls."""
_CATEGORIES_BY_SPELLING = {"True": "true", "TRUE": "true", "False": "false", "FALSE": "false", "-0.0": "0"}
_MAX_FLOAT32 = float(np.finfo(np.float32).max)
_MAX_EXACT_INTEGER = 2**53
_MAX_FLOAT32_INTEGER = 2**24
_MAX_FLOAT16 = float(np.finfo(np.float16).max)
_DECIMAL_DIGIT_COUNT = 15
_MAX_AMBIGUOUS_SCALE = 6
"""A float32 with more fractional digits, such as 4096.18994140625, counts as the widened form of its shortest text."""


def normalize_category(text: str) -> str:
    """Remove the differences that never distinguish two categories."""
    text = unicodedata.normalize("NFC", " ".join(text.replace("\0", " ").split()))
    if match := _INTEGER.fullmatch(text):
        return match[1]
    if text in NULL_MARKERS:
        return MISSING_CATEGORY
    return text.lower() if text.lower() in ("true", "false") else text


def parse_category_value(category: str) -> int | float | str | None:
    """Return what a typed column holds for a normalized category: a number, None if it is missing, or else the text."""
    if match := _PADDED_INTEGER.fullmatch(category):
        return int(match[1])
    if _FRACTION.fullmatch(category):
        return float(category.replace(",", "."))
    return None if is_missing_number(category) else BOOLEAN_WORDS.get(category.lower(), category)


class Float32Integer(NamedTuple):
    value: int
    text: str
    """The shortest, as pandas writes it: `1.2345679e+08`. No writer of integers uses this notation."""

    def list_spellings(self) -> list[str]:
        return [str(self.value), self.text, str(int(Decimal(self.text)))]

    def list_values(self) -> list[int | float]:
        """Return the value of each spelling."""
        return [self.value, float(self.text), int(Decimal(self.text))]


@np.errstate(over="ignore")
def round_to_float32(value: object) -> Float32Integer | None:
    """Return None unless `value` is a number whose magnitude exceeds 2^24, within the range of float32."""
    if not isinstance(value, int | float) or abs(value) <= _MAX_FLOAT32_INTEGER:
        return None
    single = np.float32(float(value))
    return Float32Integer(int(single), np.format_float_scientific(single, trim="-")) if np.isfinite(single) else None


class InexactType(enum.StrEnum):
    """The encoder tries them in this order, because a decimal may also have the digits of a float16's category."""

    DECIMAL_ELEMENT = enum.auto()
    """Read with Arrow's cast to float64, which is not correctly rounded: 19.99 becomes 19.990000000000002."""
    FLOAT16 = enum.auto()
    """Spelled as the equal float32: 0.1 becomes 0.099975586."""


def find_alias(value: object, inexact_type: InexactType) -> str | None:
    """Return the usual text of the `inexact_type` cell whose category has `value`, or None if it needs no alias."""
    if not isinstance(value, int | float):
        return None
    return _find_float16_alias(value) if inexact_type is InexactType.FLOAT16 else _find_decimal_alias(value)


def _find_decimal_alias(value: float) -> str | None:
    """The cast's error is below half a unit of the 15th digit, so rounding restores the decimal."""
    decimal = _round_to_decimal(value)
    if decimal == value or abs(decimal) >= 10**_DECIMAL_DIGIT_COUNT:
        return None
    if decimal.is_integer():
        return str(int(decimal))
    # A float32 has the category of its shortest digits, so an alias would match both 1048576.125 and 1048576.1.
    single = np.float32(decimal)
    exact, shortest = float(single), float(str(single))
    is_ambiguous = decimal == exact or (decimal == shortest and round(exact, _MAX_AMBIGUOUS_SCALE) == exact)
    return None if is_ambiguous and exact != shortest else str(decimal)


def _round_to_decimal(value: float) -> float:
    return float(f"{value:.{_DECIMAL_DIGIT_COUNT}g}")


def _find_float16_alias(value: float) -> str | None:
    """An integer's alias has an exponent: 4112 is written as `4.11e+03`, and `4110` is another integer."""
    if abs(value) > _MAX_FLOAT16 or np.float16(value) != np.float32(value):
        return None
    text = np.format_float_scientific(np.float16(value), trim="-")
    if float(text) == value:
        return None
    return text if float(text).is_integer() else str(float(text))


def convert_to_category(value: Any) -> str:
    """Return the spelling of a cell, which is the same as that of the cell's text in a CSV file.

    Raise `TypeError` unless `value` is text, a number, a boolean or missing.
    """
    value = value.item() if isinstance(value, np.generic) else value
    match value:
        case str():
            is_integer = value.endswith(".0") and _WIDENED_INTEGER.fullmatch(value)
            return value[:-2] if is_integer else _CATEGORIES_BY_SPELLING.get(value, value)
        case bytes():
            return convert_to_category(value.decode(errors="backslashreplace"))
        case int():
            return convert_to_category(str(value if isinstance(value, bool) else int(value)))
        case float() | Decimal() if value != value:
            return MISSING_CATEGORY
        case float():
            is_float32 = abs(value) <= _MAX_FLOAT32 and float(np.float32(value)) == value
            return str(int(value)) if value.is_integer() else str(np.float32(value) if is_float32 else value)
        case Decimal():
            return str(int(value)) if value.is_finite() and value == int(value) else str(value)
    if value is None or type(value).__name__ == "NAType":  # Scoring does not import pandas.
        return MISSING_CATEGORY
    raise TypeError(f"expected text, a number or a boolean, got type {type(value).__name__}")


def find_category_value(category: str) -> int | float | str | None:
    """Return `parse_category_value`, with a float32 that was written as float64 rounded to its own digits."""
    value = parse_category_value(category)
    return float(convert_to_category(value)) if isinstance(value, float) else value


class UntypedMatcher:
    """Finds the `Feature.offset` of the one feature that a cell sets.

    A cell belongs to the category with its normalized spelling, else to one with its value, else to `other`.
    A spelling of the training data such as 1.2345679e+08 is a float32, so it has both of that number's values.
    Without `matches_values`, only the exact spelling counts.
    """

    def __init__(self, column: InputColumn, matches_values: bool, is_training: bool = False) -> None:
        """If `is_training`, the profile has seen each float, so none is refused as another form of a category."""
        self._name = column.name
        self.matches_values = matches_values
        categories = [normalize_category(item) if matches_values else item for item in column.categories or ()]
        self.other_offset = len(categories)
        self._offsets = {MISSING_CATEGORY: self.other_offset + 1} if column.has_indicator else {}
        self._offsets |= {category: offset for offset, category in enumerate(categories)}
        # Of several categories with one value, such as 007 and 7, the shortest stands for it.
        longest_first = sorted(self._offsets, key=len, reverse=True) if matches_values else []
        self._offsets_by_value = {find_category_value(item): self._offsets[item] for item in longest_first}
        integers = (value for value in self._offsets_by_value if isinstance(value, int))
        self._rounded_integers = {float(value) for value in integers if float(value) != value}
        self.float32_spellings: list[str] = []
        """Matched by value, like the categories."""
        self.float32_texts: list[str] = []
        """Matched only in this notation, because the same value may be an unseen integer."""
        self._ambiguous_floats: dict[object, object] = {}
        """The category that may be the text of each float32."""
        if matches_values:
            self._link_float32_values([*categories, *map(normalize_category, column.aliases)])
            self._add_float32_texts()
            self._link_inexact_aliases(column.aliases)
        if is_training:
            self._ambiguous_floats.clear()

    def _link_float32_values(self, spellings: list[str]) -> None:
        for spelling in spellings:
            if (single := round_to_float32(find_category_value(spelling))) and single.text == spelling:
                values = single.list_values()
                if offsets := [self._offsets_by_value[value] for value in values if value in self._offsets_by_value]:
                    for value in values:
                        self._offsets_by_value.setdefault(value, offsets[0])
                    self.float32_spellings += single.list_spellings()

    def _add_float32_texts(self) -> None:
        """Handle the categories for which training left no evidence of a float32 column."""
        may_be_float32 = True
        for value, offset in self._offsets_by_value.items():
            if not (single := round_to_float32(value)):
                may_be_float32 &= not isinstance(value, str)
            elif value not in single.list_values():
                may_be_float32 = False
            elif single.value not in self._offsets_by_value:
                self._ambiguous_floats[single.value] = value
            elif float(single.text) not in self._offsets_by_value:
                self._offsets[single.text] = offset
                self.float32_texts.append(single.text)
        if not may_be_float32:
            self._ambiguous_floats.clear()

    def _link_inexact_aliases(self, aliases: Iterable[str]) -> None:
        """Only `find_alias` gives a model an alias whose value no category has, so other models are unaffected."""
        values = {alias: find_category_value(normalize_category(alias)) for alias in aliases}
        unmatched = {alias for alias, value in values.items() if value not in self._offsets_by_value}
        offsets = list(self._offsets_by_value.items()) if unmatched else []
        for inexact_type, (value, offset) in product(InexactType, offsets):
            if (alias := find_alias(value, inexact_type)) in unmatched:
                unmatched.remove(alias)
                if "e+" in alias:
                    self._offsets[alias] = offset
                else:
                    self._offsets_by_value[values[alias]] = offset

    def find_offset(self, cell: Any) -> int:
        category = convert_to_category(cell)
        if not self.matches_values:
            return self._offsets.get(category, self.other_offset)
        category = normalize_category(category)
        value = find_category_value(category)
        is_float = isinstance(cell, float | np.floating) or isinstance(value, float)
        if is_float and value in self._rounded_integers:
            raise InputError(
                f"column {self._name!r} has the floating-point value {value:.17g}, but its categories are integers "
                f"above {_MAX_EXACT_INTEGER}, which that type rounds: store the column as integers or text"
            )
        if isinstance(cell, float | np.floating) and value in self._ambiguous_floats:
            raise InputError(
                f"column {self._name!r} has the floating-point value {value:.17g}, which is either unseen or the "
                f"float32 form of its category {self._ambiguous_floats[value]}: store the column as in training"
            )
        return self._offsets.get(category, self._offsets_by_value.get(value, self.other_offset))
