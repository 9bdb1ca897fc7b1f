"""The identity of a category, and the choice of a column's type. See journal/decisions/category-types.md.

`format_cell` gives a cell the text that it has in a CSV file, and `canonicalize_category` gives that text its identity.
Two cells are one category if and only if their identities are equal.
"""

import json
import re
import unicodedata
from collections.abc import Collection
from decimal import Decimal
from typing import Any

import numpy as np

from detnewton.model.cell_text import BOOLEAN_WORDS, MISSING_CATEGORY, NULL_MARKERS, is_missing_number
from detnewton.model.encoding import CategoryType

PADDING_CHARACTERS = "\0" + "".join(filter(str.isspace, map(chr, range(0x3001))))
CAST_ADVICE = "cast the column to integers or to text, in training and in scoring"

_WIDENED_INTEGER = re.compile(r"(0|-?[1-9][0-9]*)\.0+")
"""pandas writes the integers of a column with nulls in this form, so it is an integer in a text column too."""
_INTEGER = re.compile(r"(?:\+|(-))?([0-9]+)(?:\.0+|,00?)?")
_SCIENTIFIC_NUMBER = re.compile(r"[+-]?[0-9]+(?:[.,][0-9]+[eE][+-]?|[eE][+-])[0-9]{1,3}")
"""Without a fraction or a signed exponent, 12e45 is a hexadecimal hash."""
EXACT_INTEGER_LIMITS = {np.float16: 2**11, np.float32: 2**24, np.float64: 2**53}
"""The smallest magnitude to which the type rounds two integers."""
_CONTROLS = r"\x00-\x08\x0e-\x1f"
_SPACES = r"\t-\r" + "".join(character for character in PADDING_CHARACTERS if character >= " ")
_GRAPHIC = f"[^{_CONTROLS}{_SPACES}]"
TEXT_CELL = re.compile(
    rf"(?:[{_SPACES}]*{_GRAPHIC}[^{_CONTROLS}]*\x00?|{_GRAPHIC}(?:[^{_CONTROLS}]*{_GRAPHIC})?\x00+| *"
    # A backslash may begin the escape of a single byte.
    rf"|[{_SPACES}]*[^{_CONTROLS}{_SPACES}\\][{_SPACES}]*{_GRAPHIC}[^{_CONTROLS}]*\x00+)"
)
"""A whole binary cell that is text: it has no control character, except for trailing NULs. Valid for `re` and RE2.

Only NULs, and one character with a space and several NULs, are no text, because they are small packed integers.
"""
_BOOLEAN_LITERALS = {"false": "0", "true": "1"}
_BOOLEAN_PAIRS = {"yes", "no"}, {"y", "n"}, {"t", "f"}


class InexactCategoryError(ValueError):
    """A cell is a floating-point number that is not known to be one integer."""


def format_cell(cell: Any) -> str:
    """Return the spelling of a cell. Raise `TypeError` unless it is text, a number, a boolean or missing."""
    value = cell.item() if isinstance(cell, np.generic) else cell
    match value:
        case str():
            if value.endswith(".0") and _WIDENED_INTEGER.fullmatch(value):
                return value[:-2]
            return value.lower() if value in ("True", "TRUE", "False", "FALSE") else value
        case bytes():
            return format_cell(value.decode(errors="backslashreplace"))
        case int():  # The text of a subclass, such as an enumeration, need not be its digits.
            return str(value).lower() if isinstance(value, bool) else str(int(value))
        case float() | Decimal() if value != value:
            return MISSING_CATEGORY
        case Decimal():
            return format_cell(f"{value:f}")
        case float():
            limit = EXACT_INTEGER_LIMITS.get(type(cell), EXACT_INTEGER_LIMITS[np.float64])
            if value.is_integer() and abs(value) < limit:
                return str(int(value))
            raise InexactCategoryError(f"the floating-point value {value} is not an integer of magnitude below {limit}")
    if value is None or type(value).__name__ == "NAType":  # Scoring does not import pandas.
        return MISSING_CATEGORY
    raise TypeError(f"expected text, a number or a boolean, got type {type(value).__name__}")


def canonicalize_category(spelling: str, category_type: CategoryType) -> str:
    """Return the identity of a result of `format_cell`, or raise `InexactCategoryError`."""
    if category_type is CategoryType.BINARY and not TEXT_CELL.fullmatch(spelling):
        return spelling
    text = unicodedata.normalize("NFC", spelling.strip(PADDING_CHARACTERS))
    if category_type in (CategoryType.TEXT, CategoryType.BINARY):
        if match := _WIDENED_INTEGER.fullmatch(text):
            return match[1]
        return MISSING_CATEGORY if text in NULL_MARKERS else text.lower() if text.lower() in _BOOLEAN_LITERALS else text
    if match := _INTEGER.fullmatch(text):
        return f"{match[1] or ''}{digits}" if (digits := match[2].lstrip("0")) else "0"
    if _SCIENTIFIC_NUMBER.fullmatch(text):
        return _canonicalize_scientific_number(text)
    if category_type is CategoryType.BOOLEAN and text.lower() in BOOLEAN_WORDS:
        return str(BOOLEAN_WORDS[text.lower()])
    return MISSING_CATEGORY if is_missing_number(text) else text


def _canonicalize_scientific_number(text: str) -> str:
    """Only a float is written in this notation. If the text omits digits of the integer, it may be a float32."""
    number = Decimal(text.replace(",", "."))
    if number != int(number):
        return text
    has_all_digits = len(number.as_tuple().digits) > number.adjusted()
    if abs(number) >= EXACT_INTEGER_LIMITS[np.float64 if has_all_digits else np.float32]:
        raise InexactCategoryError(f"{text!r} is a floating-point value, which may be a rounded integer")
    return str(int(number))


def resolve_category_type(spellings: Collection[str]) -> CategoryType:
    """Return the narrowest type of which every spelling that is not missing is a value.

    A word such as N or F is a boolean only beside its opposite.
    """
    identities = set()
    for spelling in spellings:
        try:
            identities.add(canonicalize_category(spelling, CategoryType.INTEGER).lower())
        except InexactCategoryError:  # It counts as an integer, so that a column of such cells is refused when loaded.
            identities.add(str(EXACT_INTEGER_LIMITS[np.float64]))
    if not (identities := identities - {MISSING_CATEGORY}):
        return CategoryType.TEXT
    pairs = [pair for pair in _BOOLEAN_PAIRS if pair <= identities]
    if not identities.difference(_BOOLEAN_LITERALS, _BOOLEAN_LITERALS.values(), *pairs):
        return CategoryType.BOOLEAN
    return CategoryType.INTEGER if all(map(_INTEGER.fullmatch, identities)) else CategoryType.TEXT


def escape_padding(spelling: str) -> str:
    """Return a text whose identity as a text category distinguishes what that of `spelling` as a binary one does."""
    if spelling == spelling.strip(PADDING_CHARACTERS) or TEXT_CELL.fullmatch(spelling):
        return spelling
    return "".join(
        "".join(f"\\x{byte:02x}" for byte in character.encode()) if character in PADDING_CHARACTERS else character
        for character in spelling
    )


def find_representatives(texts: Collection[str], category_type: CategoryType | None = None) -> dict[str, str]:
    """Map each text identity of one column to one of those that are the same category, or to `MISSING_CATEGORY`.

    Without `category_type`, the type is that which `texts` would have in training.
    """
    category_type, identities = category_type or resolve_category_type(texts), {}
    for text in sorted(texts, key=lambda text: (len(text), text)):
        try:
            identities[text] = canonicalize_category(text, category_type)
        except InexactCategoryError:
            identities[text] = text
    representatives = {MISSING_CATEGORY: MISSING_CATEGORY}
    return {text: representatives.setdefault(identity, text) for text, identity in identities.items()}


def format_segment_name(column_name: str, text: str) -> str:
    return f"{column_name}={json.dumps(text, ensure_ascii=False)}"
