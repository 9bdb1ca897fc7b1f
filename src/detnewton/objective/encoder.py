"""The conversion of raw cells to features, for training and for scoring alike."""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache
from typing import Any

import numpy as np

from detnewton.objective.encoding import Feature, FeatureKind, InputColumn

MISSING_CATEGORY = ""
"""CSV cannot distinguish an empty string from a null, so no format does."""

_INTEGER = re.compile(r"0|-?[1-9][0-9]*")
_SPELLINGS = {"true": ["true", "True", "TRUE"], "false": ["false", "False", "FALSE"], "0": ["0", "0.0", "-0.0"]}
_CATEGORIES_BY_SPELLING = {text: category for category, texts in _SPELLINGS.items() for text in texts}
_MAX_FLOAT32 = float(np.finfo(np.float32).max)


def convert_to_category(value: Any) -> str:
    """Return the category of a cell, which is the same as that of the cell's text in a CSV file.

    Raise `TypeError` unless `value` is text, a number, a boolean or missing.
    """
    value = value.item() if isinstance(value, np.generic) else value
    match value:
        case str():
            # pandas writes the integers of a column that has nulls as 7.0.
            is_integer = value.endswith(".0") and _INTEGER.fullmatch(value[:-2])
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


def list_spellings(category: str) -> list[str]:
    """Return every string that `convert_to_category` converts to `category`."""
    return _SPELLINGS.get(category, [category, f"{category}.0"] if _INTEGER.fullmatch(category) else [category])


def get_category_offsets(column: InputColumn) -> tuple[dict[str, int], int]:
    """Return the `Feature.offset` of each category that has a feature, and that of all other categories."""
    offsets = {category: offset for offset, category in enumerate(column.categories or ())}
    return offsets | ({MISSING_CATEGORY: len(offsets) + 1} if column.has_indicator else {}), len(offsets)


def encode_categories(column: InputColumn, cells: Iterable[Any]) -> np.ndarray:
    """Return, for each of `cells`, the offset of the one feature that is 1."""
    offsets, other_offset = get_category_offsets(column)

    @lru_cache(maxsize=2**16, typed=True)
    def find_offset(cell: Any) -> int:
        return offsets.get(convert_to_category(cell), other_offset)

    return np.fromiter(map(find_offset, cells), np.int32)


def compute_feature(feature: Feature, values: np.ndarray, allows_missing: bool) -> np.ndarray:
    """`values` are the result of `encode_categories`, or a numeric column with NaN for each missing cell."""
    if feature.column.categories is not None:
        return np.asarray(values == feature.offset, np.float32)
    if feature.kind is FeatureKind.MISSING:
        return np.asarray(np.isnan(values), np.float32)
    return np.where(np.isnan(values), 0, values) if allows_missing else values
