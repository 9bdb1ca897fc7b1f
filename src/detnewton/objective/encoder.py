"""The conversion of raw cells to features, for training and for scoring alike."""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache
from itertools import product
from typing import Any

import numpy as np

from detnewton.cell_text import MISSING_CATEGORY, normalize_category, parse_category_value
from detnewton.errors import InputError
from detnewton.objective.encoding import Feature, FeatureKind, InputColumn
from detnewton.objective.float32_integers import round_to_float32
from detnewton.objective.inexact_types import InexactType, find_alias

_WIDENED_INTEGER = re.compile(r"(0|-?[1-9][0-9]*)\.0")
"""How pandas writes the integers of a column that has nulls."""
_CATEGORIES_BY_SPELLING = {"True": "true", "TRUE": "true", "False": "false", "FALSE": "false", "-0.0": "0"}
_MAX_FLOAT32 = float(np.finfo(np.float32).max)
_MAX_EXACT_INTEGER = 2**53
_CACHED_CELL_COUNT = 2**13
_MAX_CACHED_TEXT_LENGTH = 256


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
            return convert_to_category(str(value))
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


class CategoryEncoder:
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
        self.value_aliases: list[str] = []
        """The results of `find_alias` that are matched by value."""
        self.text_aliases: list[str] = []
        """Those that are matched like `float32_texts`."""
        self._ambiguous_floats: dict[object, object] = {}
        """The category that may be the text of each float32."""
        if matches_values:
            self._link_float32_values([*categories, *map(normalize_category, column.aliases)])
            self._add_float32_texts()
            self._link_inexact_aliases(column.aliases)
        if is_training:
            self._ambiguous_floats.clear()
        self._find_cached_offset = lru_cache(_CACHED_CELL_COUNT, typed=True)(self._find_offset)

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
                    self.text_aliases.append(alias)
                else:
                    self._offsets_by_value[values[alias]] = offset
                    self.value_aliases.append(alias)

    def find_offset(self, cell: Any) -> int:
        if type(cell) in (str, bytes) and len(cell) > _MAX_CACHED_TEXT_LENGTH:
            return self._find_offset(cell)
        # The cache compares keys by value, but the decimals 1.1 and 1.10 may be two categories.
        return self._find_cached_offset(convert_to_category(cell) if type(cell) is Decimal else cell)

    def encode_cells(self, cells: Iterable[Any]) -> np.ndarray:
        return np.fromiter(map(self.find_offset, cells), np.int32)

    def _find_offset(self, cell: Any) -> int:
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


def compute_feature(feature: Feature, values: np.ndarray) -> np.ndarray:
    """`values` are the result of `encode_cells`, or a numeric column with NaN for each missing cell."""
    if feature.column.categories is not None:
        return np.asarray(values == feature.offset, np.float32)
    if feature.kind is FeatureKind.MISSING:
        return np.asarray(np.isnan(values), np.float32)
    if not feature.column.has_indicator:
        return values
    origin = feature.column.origin or 0.0
    # NumPy would round a Python float to the type of `values`, but the origin may be a cell of a float64 file.
    return np.where(np.isnan(values), origin if float(np.float32(origin)) == origin else np.float64(origin), values)
