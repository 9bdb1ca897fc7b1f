"""The lookup table of a categorical column. An export cannot normalize text, so it lists the usual spellings."""

import math
import unicodedata
from contextlib import suppress
from decimal import Decimal, InvalidOperation

import numpy as np

from detnewton.cell_text import AMBIGUOUS_MARKERS, BOOLEAN_WORDS, NULL_MARKERS, normalize_category
from detnewton.errors import InputError
from detnewton.objective.encoder import find_category_value
from detnewton.terms import CategoryTerm

_PADDED_WIDTHS = range(2, 21)
_DECIMAL_SCALES = range(39)
_MIN_SCIENTIFIC_FLOAT16 = 1000
"""From this magnitude, NumPy and pandas write a float16 with an exponent: `1.08e+03`."""


def list_categories(term: CategoryTerm) -> list[str]:
    """Return a spelling of each value that `term` matches, except that of a missing cell."""
    return [*(term.column.categories or ()), *term.encoder.float32_spellings, *term.encoder.value_aliases]


def build_lookup_table(term: CategoryTerm) -> dict[str, float]:
    """Return the text of each cell that is not scored as unseen, with its coefficient.

    It has the spellings that training met, the usual other ones, and the text of a number in each column type.
    The coefficient is NaN for a cell that `Model` refuses.
    """
    cells: list[object] = [*NULL_MARKERS, *AMBIGUOUS_MARKERS, " ", "  ", *term.column.aliases]
    cells += term.encoder.float32_texts
    numbers: list[object] = []
    for category in list_categories(term):
        text = normalize_category(category)
        cells += [category, text, f" {text}", f"{text} ", f" {text} ", unicodedata.normalize("NFD", text)]
        if isinstance(value := find_category_value(text), int | float):
            cells += _list_number_spellings(value)
            numbers += _list_typed_numbers(value, text)
    table: dict[str, float] = {}
    for cell in [*cells, *numbers]:
        if (text := str(cell)) not in table:
            try:
                if term.encoder.find_offset(cell) != term.encoder.other_offset:
                    table[text] = term.find_coefficient(cell)
            except InputError:
                table[text] = math.nan
    return table


def _list_number_spellings(value: float) -> list[str]:
    padded = [f"{value:0{width}}" for width in _PADDED_WIDTHS if isinstance(value, int)]
    words = [form for word, bit in BOOLEAN_WORDS.items() if bit == value for form in (word, word.title(), word.upper())]
    return [str(value), str(value).replace(".", ","), *padded, *words, *["-0.0"] * (value == 0)]


@np.errstate(over="ignore")
def _list_typed_numbers(value: float, text: str) -> list[object]:
    """Return `value` as each floating-point type and a decimal of each scale. `text` may have more digits."""
    single = np.float32(value)
    numbers: list[object] = [float(value), float(single)]
    # Without an exponent, the text of a float32 above 2**24 would also be that of a different float64.
    numbers += [str(single)] * ("e" in str(single))
    if abs(value) >= _MIN_SCIENTIFIC_FLOAT16 and float(np.float16(single)) == value:
        float16_text = np.format_float_scientific(np.float16(single), trim="-")
        numbers += [float16_text] * (float(float16_text) == value)
    decimals = [Decimal(str(value))]
    with suppress(InvalidOperation):
        decimals.append(Decimal(text))
    for number in dict.fromkeys(decimals):
        texts = [fixed for scale in _DECIMAL_SCALES if Decimal(fixed := f"{number:.{scale}f}") == number]
        numbers += [*texts, *map(Decimal, texts)]
    return numbers
