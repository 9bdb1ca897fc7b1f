"""The rule for a column of integer ids: a text cell is an exact integer in any spelling, or a missing marker.

A data frame holds integers with a null as floats, so CSV writers spell 117 as `117.0`, `117,0` or `1.17e+02`.
See journal/decisions/integer-ids.md.
"""

import enum
import re
from collections.abc import Iterable
from dataclasses import replace
from decimal import Decimal
from typing import NamedTuple

import numpy as np

from detnewton.errors import CellError
from detnewton.model.categories import PADDING_CHARACTERS
from detnewton.model.cell_text import is_missing_number
from detnewton.model.ids.cells import IdCells, PackedTexts, join_texts, pack_parts

_DIGITS = re.compile(r"([+-]?)([0-9]+)(\.0*|,00?)?")
_EXPONENT_FORM = re.compile(r"[+-]?(?:[0-9]{1,40}(?:[.,][0-9]{1,40})?[eE]\+|[0-9][.,][0-9]{1,40}[eE])[0-9]{1,3}")
"""A float of at least 1, as C or Java writes it. Without a sign or a fraction, 12e45 is a hexadecimal hash."""
_FLOAT64_INTEGER_LIMIT = 2**53
_SHORT_FLOAT_LIMIT = 10**6
"""R writes 100000 as 1e+05. Below this limit, the 6 significant digits of C's `%g` do not round an integer."""


class IdSpelling(enum.Enum):
    EXACT = enum.auto()
    """An integer, or a missing marker."""
    PREFIXED = enum.auto()
    """An integer with leading zeros or a plus sign, as in a postal code. In training, it makes its column text."""
    ROUNDED = enum.auto()
    """A float whose writer may have rounded the integer."""
    TEXT = enum.auto()


class ParsedId(NamedTuple):
    spelling: IdSpelling
    identity: str
    """The digits of the integer, an empty text for a missing cell, or the unchanged text of any other cell."""


class IrregularCell(NamedTuple):
    row_index: int
    text: str
    spelling: IdSpelling

    def build_error(self) -> CellError:
        cause = "may be a rounded integer" if self.spelling is IdSpelling.ROUNDED else "is not an integer"
        return CellError(
            self.row_index,
            f"it holds integer ids, but {self.text[:80]!r} {cause}: write the ids as integers with all their digits, "
            "or train on Parquet or Arrow files that store them as text",
        )


def parse_integer_id(text: str, allows_comma: bool) -> ParsedId:
    """Without `allows_comma`, the cell `117,0` is text, such as a pair of codes."""
    stripped = text.strip(PADDING_CHARACTERS)
    if "," in stripped and not allows_comma:
        return ParsedId(IdSpelling.TEXT, text)
    if match := _DIGITS.fullmatch(stripped):
        sign, digits, fraction = match.groups("")
        significant_digits = digits.lstrip("0")
        if fraction in (".0", ",0") and float(digits) >= _FLOAT64_INTEGER_LIMIT:
            return ParsedId(IdSpelling.ROUNDED, text)
        is_prefixed = sign == "+" or (len(digits) > 1 and digits.startswith("0"))
        identity = sign.replace("+", "") + significant_digits if significant_digits else "0"
        return ParsedId(IdSpelling.PREFIXED if is_prefixed else IdSpelling.EXACT, identity)
    if _EXPONENT_FORM.fullmatch(stripped):
        return _parse_exponent_form(text, Decimal(stripped.replace(",", ".")))
    return ParsedId(IdSpelling.EXACT, "") if is_missing_number(stripped) else ParsedId(IdSpelling.TEXT, text)


def _parse_exponent_form(text: str, number: Decimal) -> ParsedId:
    """1.23457e+06 lacks the units digit, so it may be a rounded 1234567. From 2^53, a float64 may have lost it too."""
    if number != int(number):
        return ParsedId(IdSpelling.TEXT, text)
    _, digits, exponent = number.as_tuple()
    has_all_digits = int(exponent) <= 0 or (len(digits) == 1 and abs(number) < _SHORT_FLOAT_LIMIT)
    if has_all_digits and abs(number) < _FLOAT64_INTEGER_LIMIT:
        return ParsedId(IdSpelling.EXACT, str(int(number)))
    return ParsedId(IdSpelling.ROUNDED, text)


def are_integer_ids(texts: Iterable[str], allows_comma: bool) -> bool:
    """Return whether training takes a CSV column with the cells `texts` for one of integer ids."""
    spellings = (parse_integer_id(text, allows_comma).spelling for text in set(texts))
    return all(spelling in (IdSpelling.EXACT, IdSpelling.ROUNDED) for spelling in spellings)


def convert_integer_ids(cells: IdCells, allows_comma: bool = True) -> tuple[IdCells, list[IrregularCell]]:
    """Return `cells` with each text replaced by its `ParsedId.identity`, and the irregular cells by row.

    The list has the first cell of each `IdSpelling` other than `EXACT`.
    """
    if not isinstance(cells.items, PackedTexts):
        return cells, []
    content, starts, stops = join_texts([cells.items])
    needs_parsing = _find_other_spellings(np.frombuffer(content, np.uint8), starts, stops)
    if cells.is_valid is not None:
        needs_parsing &= cells.is_valid
    if not needs_parsing.any():
        return cells, []
    content = bytes(content)
    texts = [content[start:stop] for start, stop in zip(starts.tolist(), stops.tolist(), strict=True)]
    parsed_ids, item_indices = dict[bytes, ParsedId](), dict[IdSpelling, list[int]]()
    identities = texts.copy()
    for index in np.flatnonzero(needs_parsing).tolist():
        if (text := texts[index]) not in parsed_ids:
            parsed_ids[text] = parse_integer_id(text.decode(errors="surrogateescape"), allows_comma)
        spelling, identity = parsed_ids[text]
        identities[index] = identity.encode(errors="surrogateescape")
        if spelling is not IdSpelling.EXACT:
            item_indices.setdefault(spelling, []).append(index)
    irregular_cells = []
    entry_items = np.arange(len(texts)) if cells.indices is None else cells.indices
    for spelling, indices in item_indices.items():
        for entry in np.flatnonzero(np.isin(entry_items, indices))[:1].tolist():
            row_index = entry if cells.offsets is None else int(cells.offsets.searchsorted(entry, "right")) - 1
            text = texts[entry_items[entry]]
            irregular_cells.append(IrregularCell(row_index, text.decode(errors="backslashreplace"), spelling))
    irregular_cells.sort(key=lambda cell: cell.row_index)
    return replace(cells, items=pack_parts(identities)), irregular_cells


def require_integer_ids(cells: IdCells, allows_comma: bool = True) -> IdCells:
    """Return the cells of `convert_integer_ids`, or raise `CellError` for the first that is no exact integer."""
    cells, irregular_cells = convert_integer_ids(cells, allows_comma)
    for cell in irregular_cells:
        if cell.spelling is not IdSpelling.PREFIXED:
            raise cell.build_error()
    return cells


def _find_other_spellings(content: np.ndarray, starts: np.ndarray, stops: np.ndarray) -> np.ndarray:
    """Return whether each text is neither empty nor an integer as `str` spells it."""
    if not len(content):
        return np.zeros(len(starts), bool)
    lengths = stops - starts
    has_sign = (content.take(starts, mode="clip") == ord("-")) & (lengths > 1)
    has_leading_zero = (content.take(starts + has_sign, mode="clip") == ord("0")) & (lengths > 1)
    non_digit_counts = np.concatenate([[0], np.cumsum(content - np.uint8(ord("0")) > 9)])
    return np.asarray(has_leading_zero | (non_digit_counts[stops] > non_digit_counts[starts + has_sign]))
