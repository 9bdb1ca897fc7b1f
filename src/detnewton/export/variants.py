"""The second lookup of a cell that the table lacks: without its padding, and as a number without redundant zeros."""

import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from typing import NamedTuple

from detnewton.cell_text import AMBIGUOUS_MARKERS, BOOLEAN_WORDS, NULL_MARKERS, normalize_category
from detnewton.errors import InputError
from detnewton.export.spellings import list_categories
from detnewton.objective.encoder import find_category_value
from detnewton.terms import CategoryTerm

WHITESPACE = "[\\x00\\t-\\r\\x1c- \x85\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]"
"""What `normalize_category` strips."""
WORD_PATTERN = f"[^{WHITESPACE[1:]}+"
NUMBER_KEY = re.compile(
    rf"\A{WHITESPACE}*(?:\+?0*(?!-))?(-?(?:0|[1-9][0-9]*)"
    rf"(?:\.[0-9]*[1-9](?=0*{WHITESPACE}*\Z)|(?=(?:\.0+)?{WHITESPACE}*\Z)))"
)
"""Its group is a fixed-point number without a plus sign, the zeros that follow it, and a fraction's trailing zeros."""
_PADDED_NEGATIVE = re.compile("-0[0-9]")
_CASED_WORDS = sorted(
    {
        "".join(characters)
        for word in (*NULL_MARKERS, *AMBIGUOUS_MARKERS, *BOOLEAN_WORDS)
        for characters in itertools.product(*zip(word.lower(), word.upper(), strict=True))
    }
)


class Variants(NamedTuple):
    """Coefficients by key. A cell matches at most one key, and `Model` scores it with that coefficient."""

    texts: dict[str, float]
    """Keyed by a cell's words, joined by single spaces."""
    numbers: dict[str, float]
    """Keyed by the group of `NUMBER_KEY`. Zeros distinguish categories with one value, so those are in `texts`."""


def build_variants(term: CategoryTerm, table_keys: Iterable[str]) -> Variants:
    """`table_keys` are those of `build_lookup_table`."""
    if not term.encoder.matches_values:
        return Variants({}, {})
    numbers = _find_coefficients(term, _list_number_keys(term))
    categories = {*(term.column.categories or ())}
    # A negative integer has 18 keys with leading zeros, which would multiply the export's size.
    texts = (text for text in table_keys if text in categories or not _PADDED_NEGATIVE.match(text))
    keys = (" ".join(re.findall(WORD_PATTERN, text)) for text in (*texts, *_CASED_WORDS))
    return Variants(_find_coefficients(term, (key for key in keys if _find_number_key(key) not in numbers)), numbers)


def _find_number_key(text: str) -> str | None:
    return match[1] if (match := NUMBER_KEY.match(text)) else None


def _list_number_keys(term: CategoryTerm) -> Iterator[str]:
    counts = Counter(find_category_value(normalize_category(text)) for text in term.column.categories or ())
    for text in map(normalize_category, list_categories(term)):
        if isinstance(value := find_category_value(text), int | float) and counts[value] <= 1:
            for digits in str(value), text:  # `text` may have more digits than `value`.
                with suppress(InvalidOperation):
                    yield from filter(None, [_find_number_key(f"{Decimal(digits):f}")])


def _find_coefficients(term: CategoryTerm, keys: Iterable[str]) -> dict[str, float]:
    """Omit the keys that `Model` refuses or scores as unseen."""
    coefficients = {}
    for key in keys:
        with suppress(InputError):
            if term.encoder.find_offset(cell := f" {key}") != term.encoder.other_offset:
                coefficients[key] = term.find_coefficient(cell)
    return coefficients
