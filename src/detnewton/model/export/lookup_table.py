"""The lookup table of a categorical column. An export cannot run `CategoryEncoder`, so it lists the usual spellings.

A cell that the table lacks is unseen, unless it matches `build_unlisted_pattern`, in which case it scores NaN.
"""

import itertools
import math
import re
import unicodedata
from collections.abc import Iterator
from decimal import Decimal

import numpy as np

from detnewton.errors import InputError
from detnewton.model.categories import canonicalize_category
from detnewton.model.cell_text import AMBIGUOUS_MARKERS, BOOLEAN_WORDS, NULL_MARKERS
from detnewton.model.encoding import CategoryType
from detnewton.model.terms import CategoryTerm
from detnewton.model.untyped_categories import UntypedMatcher, find_category_value, normalize_category

_MAX_WIDTH = 20
_MAX_SCALE = 38
_CASED_WORDS = sorted(
    {
        "".join(characters)
        for word in (*NULL_MARKERS, *AMBIGUOUS_MARKERS, *BOOLEAN_WORDS)
        for characters in itertools.product(*zip(word.lower(), word.upper(), strict=True))
    }
)
_LONG_FRACTION = rf"-?[0-9]+\.0{{{_MAX_SCALE + 1},}}"
_UNLISTED_NUMBERS = (
    rf"(?:\+0[0-9]+|-00+|-0[0-9]{{{_MAX_WIDTH - 1},}}|0[0-9]{{{_MAX_WIDTH},}})",
    r"(?:\+[0-9]+|-?0[0-9]+)\.0+",
    r"[+-]?[0-9]+,00?",
    r"[+-]?[0-9]+(?:[.,][0-9]+[eE][+-]?|[eE][+-])[0-9]{1,3}",
)
_UNLISTED_FRACTIONS = (
    r"[+-]?[0-9]*,[0-9]+|(?:\+[0-9]*|-?0[0-9]+|-?)\.[0-9]+"
    rf"|-?[0-9]+\.(?:0*[1-9][0-9]{{16,}}[1-9]0*|[0-9]{{{_MAX_SCALE + 1},}})"
)
_UNLISTED_SPACING = (
    "(?s:.*[^ ](?:  +| ?[\\x00\\t-\\r\\x1c-\\x1f\x85\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000] *)[^ ].*)"
)
"""Like `_UNLISTED_FRACTIONS`, it applies only to a column without a `category_type`."""


def matches_numbers(term: CategoryTerm) -> bool:
    """Return whether 07 and 7 are one category, unless the model has both."""
    return term.encoder.matches_values and term.column.category_type in (
        None,
        CategoryType.INTEGER,
        CategoryType.BOOLEAN,
    )


def build_lookup_table(term: CategoryTerm) -> dict[str, float]:
    """Return the text of each listed cell that is not unseen, with its coefficient, or NaN if `Model` refuses it."""
    cells: dict[str, object] = {}
    for cell in itertools.chain(_CASED_WORDS, _list_cells(term)):
        if isinstance(cell, str) or str(cell) not in cells:  # `Model` may refuse a number whose text it accepts.
            cells[str(cell)] = cell
    table = {}
    for text, cell in cells.items():
        try:
            if (offset := term.encoder.matcher.find_offset(cell)) != term.encoder.other_offset:
                table[text] = float(term.coefficients[offset])
        except InputError:
            table[text] = math.nan
    return table


def build_unlisted_pattern(term: CategoryTerm) -> str:
    """Return the pattern, for `re` and RE2, of the unpadded cells that may be an unlisted spelling of a category."""
    texts = [normalize_category(category) for category in term.column.categories or ()]
    patterns = [_LONG_FRACTION]
    if matches_numbers(term) and any(isinstance(find_category_value(text), int | float) for text in texts):
        patterns += [*_UNLISTED_NUMBERS, *[_UNLISTED_FRACTIONS] * (term.column.category_type is None)]
    if term.column.category_type is None and any(" " in text for text in texts):
        patterns.append(_UNLISTED_SPACING)
    if marks := {mark for character in set("".join(texts)) for mark in unicodedata.normalize("NFD", character)[1:]}:
        patterns.append(f"(?s:.*[{re.escape(''.join(sorted(marks)))}].*)")
    return "|".join(patterns)


def _list_cells(term: CategoryTerm) -> Iterator[object]:
    column, matcher = term.column, term.encoder.matcher
    spellings = [*(column.categories or ()), *column.aliases]
    if isinstance(matcher, UntypedMatcher):
        spellings += [*matcher.float32_spellings, *matcher.float32_texts]
    for spelling in spellings:
        category_type = column.category_type
        text = canonicalize_category(spelling, category_type) if category_type else normalize_category(spelling)
        yield from (spelling, spelling.strip(" "), text, unicodedata.normalize("NFD", text))
        value = find_category_value(text)
        if isinstance(value, int) or (isinstance(value, float) and not category_type):
            yield from _list_number_cells(value)
        elif isinstance(value, float) and "E" in str(number := Decimal(text.replace(",", "."))):
            yield number  # Python writes the decimal 0.0000001 as 1E-7.


@np.errstate(over="ignore")
def _list_number_cells(value: float) -> list[object]:
    """Return `value` with a sign and leading zeros, as a decimal of each scale, and in each floating-point type."""
    padded = [f"{value:0{width}}" for width in range(_MAX_WIDTH + 1) if isinstance(value, int)]
    number, single = Decimal(str(value)), np.float32(value)
    fixed = [text for scale in range(_MAX_SCALE + 1) if Decimal(text := f"{number:.{scale}f}") == number]
    texts = [f"{value:+}", str(value).replace(".", ","), f"{value:.17g}", np.format_float_scientific(single, trim="-")]
    texts += [f"-{text}" for text in fixed if value == 0]
    return [*padded, *fixed, *texts, *map(Decimal, fixed), float(value), float(single)]
