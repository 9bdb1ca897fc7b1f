"""Regular expressions for every text that `Model` may match to a category. They are valid for both `re` and RE2.

A lookup table is finite, so an export scores NaN for a text that matches one of them and is neither in the table
nor among its `Variants`.
"""

import itertools
import math
import re
import sys
import unicodedata
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from decimal import ROUND_DOWN, Context, Decimal
from functools import cache
from typing import NamedTuple

import numpy as np

from detnewton.cell_text import AMBIGUOUS_MARKERS, BOOLEAN_WORDS, MISSING_CATEGORY, NULL_MARKERS, normalize_category
from detnewton.export.spellings import list_categories
from detnewton.export.variants import WHITESPACE
from detnewton.objective.encoder import convert_to_category, find_category_value
from detnewton.terms import CategoryTerm

_SEPARATOR = "[.,]"
_SIGNIFICANT_DIGIT_COUNT = 15
_MAX_FLOAT_DIGIT_COUNT = 17
"""The most significant digits in the shortest text of a float64."""
_LONG_NUMBER = r"[+-]?0*[1-9][0-9]{14}(?:(?:\.[0-9]{2}|[0-9]\.[0-9]|[0-9]{2,}\.)[0-9]*[1-9]|[0-9]*,[0-9])[0-9]*"
"""At least 15 digits before the separator, which is either a comma or a point among more than 17 digits."""
_UNNORMALIZED_MANTISSA = r"[+-]?(?:0*(?:[1-9][0-9]+)?[.,][0-9]+[eE][+-]?|(?:0+|0*[1-9][0-9]+)[eE][+-])[0-9][0-9]?"
"""No float is printed in these two notations, so they are matched whatever their value."""
_MAX_PERMUTED_LENGTH = 6
_TRIE_DEPTH = 8


class _Alternative(NamedTuple):
    """Three consecutive parts of a pattern. Alternatives with an equal `prefix` and `suffix` share those."""

    prefix: str
    suffix: str
    atoms: tuple[str, ...]


def build_spelling_patterns(term: CategoryTerm, max_length: float = math.inf) -> list[str]:
    """Return patterns of a whole cell, of about `max_length` each, or none if only exact spellings are matched."""
    if not term.encoder.matches_values:
        return []
    categories = [*list_categories(term), *[MISSING_CATEGORY] * term.column.has_indicator]
    alternatives = {item for text in map(normalize_category, categories) for item in _list_alternatives(text)}
    alternatives.update(map(_convert_to_alternative, [*term.encoder.float32_texts, *term.encoder.text_aliases]))
    return _build_patterns(alternatives, max_length)


def build_variant_patterns(keys: Iterable[str], number_keys: Container[str], max_length: float) -> list[str]:
    """Return patterns of exactly the cells that match one of `keys`, which are those of `Variants`."""
    alternatives = (
        _Alternative(
            "" if key[0] == "-" else r"\+?0*", "0*" if "." in key else r"(?:\.0+)?", tuple(map(re.escape, key))
        )
        if key in number_keys
        else _convert_to_alternative(key)
        for key in keys
    )
    return _build_patterns(alternatives, max_length)


def _convert_to_alternative(text: str) -> _Alternative:
    return _Alternative("", "", tuple(f"{WHITESPACE}+" if item == " " else re.escape(item) for item in text))


def _build_patterns(alternatives: Iterable[_Alternative], max_length: float) -> list[str]:
    parts: list[_Alternative] = []
    patterns, length = [], 0
    for alternative in sorted(alternatives):
        if length > max_length:
            patterns.append(_join_alternatives(parts))
            parts, length = [], 0
        parts.append(alternative)
        length += sum(map(len, alternative.atoms)) + 1
    return [*patterns, _join_alternatives(parts)] if parts else []


def _join_alternatives(alternatives: Iterable[_Alternative]) -> str:
    groups = itertools.groupby(alternatives, lambda item: (item.prefix, item.suffix))
    options = (prefix + _build_trie([item.atoms for item in items]) + suffix for (prefix, suffix), items in groups)
    return f"{WHITESPACE}*(?:{'|'.join(options)}){WHITESPACE}*"


def _build_trie(sequences: list[tuple[str, ...]], depth: int = _TRIE_DEPTH) -> str:
    """`sequences` are sorted. Without common prefixes, `re` would try each of thousands of categories in turn."""
    if len(sequences) == 1:
        return "".join(sequences[0])
    first, last = sequences[0], sequences[-1]
    length = next((index for index, atom in enumerate(first) if atom != last[index]), len(first))
    groups = itertools.groupby((atoms[length:] for atoms in sequences), lambda atoms: atoms[: 1 if depth else None])
    branches = (_build_trie(list(group), depth - 1) for _, group in groups)
    return f"{''.join(first[:length])}(?:{'|'.join(branches)})"


def _list_alternatives(category: str) -> Iterator[_Alternative]:
    value = find_category_value(category)
    if isinstance(value, str):
        yield _Alternative("", "", tuple(_list_text_atoms(category)))
        return
    markers = (*NULL_MARKERS, *AMBIGUOUS_MARKERS) if value is None else ()
    for word in *markers, *(word for word, bit in BOOLEAN_WORDS.items() if bit == value):
        yield _Alternative("(?i:", ")", (re.escape(word),))
    if value is not None:
        yield from (_Alternative("", "", (pattern,)) for pattern in (_LONG_NUMBER, _UNNORMALIZED_MANTISSA))
        yield from _list_number_alternatives(value)


@np.errstate(over="ignore")
def _list_number_alternatives(value: float) -> Iterator[_Alternative]:
    """Match a text of up to 17 digits only if it rounds to `value`, so that the text of another float is unseen.

    A longer text has the leading digits of one of the adjacent floats.
    """
    numbers = [value]
    if isinstance(value, float):
        single = float(np.float32(value))
        numbers += [single] * (float(convert_to_category(single)) == value)
        numbers += [int(value)] if value.is_integer() else []
    sign = "[+-]?" if value == 0 else "-" if value < 0 else r"\+?"
    context = Context(_SIGNIFICANT_DIGIT_COUNT, ROUND_DOWN)
    for number in map(abs, filter(math.isfinite, numbers)):
        yield from _list_notations(sign, Decimal(str(number)), is_truncated=False)
        yield from _merge_last_digits(_list_rounded_notations(sign, float(number)))
        for bound in (math.nextafter(number, 0), math.nextafter(number, math.inf)) if number else ():
            yield from _list_notations(sign, context.create_decimal(bound), is_truncated=True)


def _list_rounded_notations(sign: str, number: float) -> Iterator[_Alternative]:
    """Yield each text of up to 17 digits that is parsed as the float `number`. An integer's text is parsed exactly."""
    if number < sys.float_info.min:  # Far more texts round to a subnormal number.
        return
    context = Context(_MAX_FLOAT_DIGIT_COUNT)
    candidate = context.create_decimal(math.nextafter(number, 0))
    while (rounded := float(candidate)) <= number:
        if rounded == number:
            notations = _list_notations(sign, candidate.normalize(context), is_truncated=False)
            yield from (item for item in notations if _SEPARATOR in item.atoms or "[eE]" in item.suffix)
        candidate = context.next_plus(candidate)


def _merge_last_digits(alternatives: Iterable[_Alternative]) -> Iterator[_Alternative]:
    last_digits: dict[_Alternative, list[str]] = defaultdict(list)
    for item in alternatives:
        last_digits[item._replace(atoms=item.atoms[:-1])].append(item.atoms[-1])
    for item, digits in last_digits.items():
        yield item._replace(atoms=(*item.atoms, f"[{digits[0]}-{digits[-1]}]" if digits[1:] else digits[0]))


def _list_notations(sign: str, number: Decimal, *, is_truncated: bool) -> Iterator[_Alternative]:
    """Yield `number` in fixed-point and in scientific notation. At least 3 digits follow those of a truncated one."""
    precision = f".{_SIGNIFICANT_DIGIT_COUNT - 1}" if is_truncated else ""
    scientific = f"{number:{precision}e}"
    mantissa, exponent = scientific.split("e")
    exponent_sign = "-" if int(exponent) < 0 else r"\+?" if int(exponent) else "[+-]?"
    for text, suffix in (f"{Decimal(scientific):f}", ""), (mantissa, f"[eE]{exponent_sign}0?{abs(int(exponent))}"):
        whole, _, fraction = text.partition(".")
        if fraction := fraction if is_truncated else fraction.rstrip("0"):
            tail = "[0-9]{3,}" if is_truncated else "0*"
            yield _Alternative(f"{sign}0*", tail + suffix, (*whole.lstrip("0"), _SEPARATOR, *fraction))
        elif not is_truncated:
            # As in `parse_category_value`, 1,000 and 1e5 are text.
            signed_suffix = suffix.replace("+?", "+").replace("]?", "]")
            yield _Alternative(f"{sign}0*", signed_suffix, tuple(whole))
            zeros = f"{_SEPARATOR}0+" if suffix else r"(?:\.0+|,00?|,0000+)"
            yield _Alternative(f"{sign}0*", zeros + suffix, tuple(whole.lstrip("0")))


def _list_text_atoms(category: str) -> Iterator[str]:
    clusters: list[str] = []
    for character in category:
        if clusters and clusters[-1] != " " and unicodedata.category(character).startswith("M"):
            clusters[-1] += character
        else:
            clusters.append(character)
    return (f"{WHITESPACE}+" if cluster == " " else _build_cluster_pattern(cluster) for cluster in clusters)


@cache
def _build_cluster_pattern(cluster: str) -> str:
    """Return the pattern of all canonically equivalent forms of a character with its combining marks."""
    decomposed = unicodedata.normalize("NFD", cluster)
    if len(decomposed) > _MAX_PERMUTED_LENGTH:
        return f".{{1,{len(decomposed)}}}"
    orders = set(map("".join, itertools.permutations(decomposed)))
    forms = {form for order in orders for form in _list_compositions(order)}
    patterns = sorted(re.escape(form) for form in forms if unicodedata.normalize("NFD", form) == decomposed)
    return f"(?:{'|'.join(patterns)})" if patterns[1:] else patterns[0]


def _list_compositions(text: str) -> Iterator[str]:
    """Yield `text` with any of its substrings replaced by a character that decomposes to that substring."""
    if not text:
        yield ""
    for length in range(1, len(text) + 1):
        for character in *text[: length == 1], *_build_composition_table().get(text[:length], ()):
            yield from (character + rest for rest in _list_compositions(text[length:]))


@cache
def _build_composition_table() -> dict[str, Sequence[str]]:
    table: dict[str, list[str]] = defaultdict(list)
    for character in map(chr, range(sys.maxunicode + 1)):
        if (decomposed := unicodedata.normalize("NFD", character)) != character:
            table[decomposed].append(character)
    return dict(table)
