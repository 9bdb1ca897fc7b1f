"""What a cell means as a number, and which cells are missing. Training and scoring share these functions.

The patterns are valid for both `re` and Arrow's RE2. See journal/decisions/cell-meaning.md.
"""

import math
import re
import unicodedata
from collections.abc import Iterable, Set

MISSING_CATEGORY = ""
"""CSV cannot distinguish an empty string from a null, so no format does."""
NULL_MARKERS = ("", "\\N", "NULL", "null", "NaN", "nan", "N/A", "n/a", "#N/A", "<NA>")
"""Missing in every column."""
AMBIGUOUS_MARKERS = ("NA", "None", "none", "?", ".", "-")
"""Missing among numbers. Among text they may be categories, such as North America."""
BOOLEAN_WORDS = {"true": 1, "t": 1, "yes": 1, "y": 1, "false": 0, "f": 0, "no": 0, "n": 0}
DECIMAL_ADVICE = "state --decimal . or --decimal ,"

_FOLDED_MARKERS = {marker.lower() for marker in NULL_MARKERS + AMBIGUOUS_MARKERS}
_OTHER_SEPARATOR = {".": ",", ",": "."}
_GROUP_SEPARATORS = " '\N{RIGHT SINGLE QUOTATION MARK}\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}"
_MINUS_SIGNS = "\N{MINUS SIGN}-"
_FIRST_GROUP = r"[1-9]\d{0,2}"
_EXPONENT = r"[eE][+-]?\d+"

PLAIN_NUMBER_PATTERNS = {
    decimal: rf"[+-]?(?:\d+(?:[{decimal}]\d*)?|[{decimal}]\d+)(?:{_EXPONENT})?" for decimal in _OTHER_SEPARATOR
}
"""By decimal separator: numbers without thousands separators."""
NUMBER = re.compile(rf"\s*(?:{'|'.join(PLAIN_NUMBER_PATTERNS.values())})\s*")

_NUMBER_FORMATS = {
    decimal: (
        re.compile(
            rf"{PLAIN_NUMBER_PATTERNS[decimal]}|[+-]?(?i:inf|infinity)"
            rf"|[+-]?{_FIRST_GROUP}(?:[{other}{_GROUP_SEPARATORS}]\d{{3}})+(?:[{decimal}]\d*)?"
        ),
        str.maketrans(decimal, ".", other + _GROUP_SEPARATORS),
    )
    for decimal, other in _OTHER_SEPARATOR.items()
}
EVIDENCE_PATTERNS = {
    f"{role}{separator}": f"[+{_MINUS_SIGNS}]?(?:{pattern})"
    for separator, other in _OTHER_SEPARATOR.items()
    for role, pattern in {
        # Every fraction but an ambiguous one. RE2 has no lookahead.
        "decimal": (
            rf"[\d{other}]*[{separator}](?:\d\d?|\d{{4,}}|\d+{_EXPONENT})"
            rf"|(?:0\d*|[\d{other}]{{4,}})?[{separator}]\d{{3}}"
        ),
        "grouping": rf"{_FIRST_GROUP}(?:[{separator}]\d{{3}})+(?:[{separator}]\d{{3}}|[{other}]\d+)",
        "ambiguous": rf"{_FIRST_GROUP}[{separator}]\d{{3}}",
        "trailing zero": rf"{_FIRST_GROUP}[{separator}]\d\d0",
    }.items()
} | {"three digits": rf"\+?[1-9]\d\d|[{_MINUS_SIGNS}](?:[1-8]\d\d|9[0-8]\d|99[0-8])"}
"""Of a whole cell. -999 shows nothing, because it is written for a missing value whatever the others' format."""
_EVIDENCE_LINES = {name: re.compile(rf"\n(?:{pattern})\n") for name, pattern in EVIDENCE_PATTERNS.items()}


class AmbiguousNumberError(ValueError):
    """A cell such as 1,520 is a different number for each decimal separator."""


def is_missing_number(text: str) -> bool:
    return text.strip().lower() in _FOLDED_MARKERS


def parse_number(text: str, decimal: str | None) -> float:
    """Return NaN for a missing cell, or raise `ValueError`. With `decimal=None`, the cell must show its separator."""
    text = _trim_number(text)
    if is_missing_number(text):
        return math.nan
    if text.lower() in BOOLEAN_WORDS:
        return BOOLEAN_WORDS[text.lower()]
    formats = [_NUMBER_FORMATS[decimal]] if decimal else _NUMBER_FORMATS.values()
    values = {float(text.translate(table)) for pattern, table in formats if pattern.fullmatch(text)}
    if len(values) == 1:
        return values.pop()
    if values:
        raise AmbiguousNumberError(f"got {text!r}, whose separator may be a decimal or a thousands separator")
    raise ValueError(f"expected a number such as -1234{decimal or '.'}5, got {text[:80]!r}")


def _trim_number(text: str) -> str:
    return text.strip().replace("\N{MINUS SIGN}", "-")


def collect_evidence(cells: Iterable[str]) -> frozenset[str]:
    """Return what the cells of one column show about its separators. Evidence is combined by set union."""
    text = "\n".join(["", *map(_trim_number, cells), ""])
    absent = tuple(separator for separator in _OTHER_SEPARATOR if separator not in text)
    patterns = _EVIDENCE_LINES.items()
    return frozenset(name for name, pattern in patterns if not name.endswith(absent) and pattern.search(text))


def list_decimals(evidence: Set[str]) -> list[str]:
    """Return the separators that some cell of a column shows to be the decimal one."""
    return [d for d, other in _OTHER_SEPARATOR.items() if {f"decimal{d}", f"grouping{other}"} & evidence]


def is_point_assumed(evidence: Set[str]) -> bool:
    """Return whether a column has points, of which each may be a decimal or a thousands separator."""
    return "ambiguous." in evidence and not list_decimals(evidence)


def describe_unproven_point(comma_name: str, point_name: str, remedy: str = DECIMAL_ADVICE) -> str:
    return (
        f"column {comma_name!r} has a decimal comma, and column {point_name!r} has only points that may be decimal or "
        f"thousands separators; {remedy}"
    )


def choose_decimal(evidence: Set[str], delimiter: str = ",") -> str | None:
    """Return a column's decimal separator, or None if `evidence` leaves it open. `delimiter` is that of its file."""
    candidates = list_decimals(evidence)
    # Semicolons are the delimiter of locales with a decimal comma. No writer of 1.520 omits the zeros of 999.000.
    if not candidates and (delimiter == ";" or {"trailing zero.", "three digits"} <= evidence):
        return None
    decimal, other = (",", ".") if candidates == [","] else (".", ",")
    return decimal if f"grouping{other}" in evidence or f"ambiguous{other}" not in evidence else None


def fold_name(name: str) -> str:
    """Return the form in which a column's name is matched if no column has the exact name."""
    return unicodedata.normalize("NFC", name.strip()).casefold()
