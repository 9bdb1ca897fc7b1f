"""The lookup table of a categorical column. An export cannot parse text, so it lists the spellings."""

import unicodedata
from decimal import Decimal

import numpy as np

from detnewton.cell_text import AMBIGUOUS_MARKERS, BOOLEAN_WORDS, NULL_MARKERS, normalize_category
from detnewton.objective.encoder import find_category_value
from detnewton.terms import CategoryTerm

_PADDED_WIDTHS = range(2, 7)
_DECIMAL_SCALES = (1, 2, 3, 4, 6)


def build_lookup_table(term: CategoryTerm) -> dict[str, float]:
    """Return the spellings that training met and the usual other ones, except those that are scored as unseen."""
    spellings = [*NULL_MARKERS, *AMBIGUOUS_MARKERS, " ", "  ", *term.column.aliases]
    for category in term.column.categories or ():
        text = normalize_category(category)
        spellings += [category, text, f" {text}", f"{text} ", f" {text} ", unicodedata.normalize("NFD", text)]
        if isinstance(value := find_category_value(text), int | float):
            spellings += _list_number_spellings(value)
    offsets = {text: term.encoder.find_offset(text) for text in dict.fromkeys(spellings)}
    coefficients = term.coefficients.tolist()
    return {text: coefficients[offset] for text, offset in offsets.items() if offset != term.encoder.other_offset}


@np.errstate(over="ignore")
def _list_number_spellings(value: float) -> list[str]:
    number = Decimal(str(value))
    fractions = [text for scale in _DECIMAL_SCALES if Decimal(text := f"{number:.{scale}f}") == number]
    if isinstance(value, float):
        fractions += [str(float(np.float32(value))), str(value).replace(".", ",")]
    padded = [f"{value:0{width}}" for width in _PADDED_WIDTHS if isinstance(value, int)]
    words = [form for word, bit in BOOLEAN_WORDS.items() if bit == value for form in (word, word.title(), word.upper())]
    return [str(value), *fractions, *padded, *words, *["-0.0"] * (value == 0)]
