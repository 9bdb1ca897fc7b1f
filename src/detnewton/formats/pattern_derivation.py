"""The snapshot pattern of a name that has only one reading. Every number of the name must have a known role."""

import re
from itertools import pairwise
from typing import NamedTuple

from detnewton.formats.snapshot_pattern import MONTH_NAMES, escape_literal, parse_logical_time

_UNIT_WORDS = {
    "Y": "y+|yr|year",
    "quarter": "q|qtr|quarter",
    "m": "mm?|mo|mon|mth|month",
    "V": "ww?|wk|week",
    "d": "dd?|dt|ds|day|date",
    "H": "hh?|hr|hour|time",
    "M": "mm?|mi|min|minute",
    "S": "ss?|sec|second",
    "run": "run|batch|job|load|export|snapshot",
}
"""The labels of each unit, longest unit first. A key of one letter is the unit's directive."""
_UNITS = list(_UNIT_WORDS)
_UNIT_SECONDS: dict[str | None, int] = {"H": 3600, "M": 60, "S": 1}
_YEAR = "(?:19[7-9][0-9]|20[0-9]{2})"
_DATE_START = re.compile(f"(?<![0-9]){_YEAR}")
_NEXT_FIELD = re.compile(r"(?P<separator>%3A|%20|[-_./: T]?|[-_./ ]?(?P<label>[A-Za-z_]+[-=]?))(?P<digits>[0-9]{1,2})")
_OFFSET = re.compile(r"(?P<fraction>\.0{3,})?(?P<offset>Z(?![A-Za-z])|[-+][01][0-9](:|%3A)?(00|30|45)(?![0-9]))?")
_NUMERIC_OFFSET = re.compile(r"(?<=[0-9])[-+][01][0-9](:|%3A)?(00|30|45)(?![0-9])")
_NUMBER = re.compile("[0-9]+")
_LABEL = re.compile(r"[A-Za-z_]*(?=[-=]?\Z)")
_WORD = re.compile("[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_MONTH_NAME = "|".join(f"{name}|{name[:3]}" for name in MONTH_NAMES)
_OTHER_DATE = re.compile(
    rf"(?<![0-9])(0[1-9]|[12][0-9]|3[01]){{2}}{_YEAR}(?![0-9])|(?<![a-z])({_MONTH_NAME})[-_./ ]?[0-9]"
    rf"|[0-9][-_./ ]?(month=)?({_MONTH_NAME})(?![a-z])",
    re.IGNORECASE,
)
"""A date that would pass for a counter, such as `08012027` or `Jan-08`."""


class _NameField(NamedTuple):
    start: int
    end: int
    directive: str
    unit: str | None


def derive_pattern(name: str) -> str | None:
    """Return the pattern of `name`, or None if the name alone does not give its order.

    It does if it has a single number, or if the fields of a year-first date and all other numbers, by their labels,
    have units in descending order.
    """
    if (date_fields := _find_date_fields(name)) and (pattern := _build_pattern(name, date_fields)):
        return pattern
    return None if _OTHER_DATE.search(name) else _build_pattern(name, [])


def _build_pattern(name: str, date_fields: list[_NameField]) -> str | None:
    """Every number outside `date_fields` becomes a counter."""
    date_span = range(date_fields[0].start, date_fields[-1].end) if date_fields else range(0)
    fields = date_fields + [
        _NameField(*match.span(), "%N", _find_counter_unit(name[: match.start()]))
        for match in _NUMBER.finditer(name)
        if match.start() not in date_span
    ]
    fields.sort()
    units = [field.unit for field in fields if field.directive != "%z" and field.directive.startswith("%")]
    if not all(left and right and _UNITS.index(left) < _UNITS.index(right) for left, right in pairwise(units)):
        return None
    pattern, position = "", 0
    for field in fields:
        pattern += escape_literal(name[position : field.start]) + field.directive
        position = field.end
    pattern += escape_literal(name[position:])
    return None if parse_logical_time(pattern, name) is None else pattern


def estimate_time_across_offset(pattern: str, name: str, reference: str) -> int | None:
    """Return the logical time of `name` if the derived `pattern` fails to match it only by a present or absent offset.

    `reference` matches `pattern`, and both names are taken for local times of one zone. Of two equal local times, the
    one without an offset is the earlier.
    """
    if "%H" not in pattern or (reference_time := parse_logical_time(pattern, reference)) is None:
        return None
    local_pattern = pattern.replace("%z", "")

    def parse_without_offset(text: str) -> int | None:
        texts = (text[: match.start()] + text[match.end() :] for match in _NUMERIC_OFFSET.finditer(text))
        return next((time for item in texts if (time := parse_logical_time(local_pattern, item)) is not None), None)

    if local_pattern == pattern:
        return parse_without_offset(name)
    local_time, local_reference_time = parse_logical_time(local_pattern, name), parse_without_offset(reference)
    if local_time is None or local_reference_time is None:
        return None
    return reference_time + local_time - local_reference_time - 1


def count_labelled_seconds(component: str) -> int:
    """Return the duration that a component such as `hour=5` or `minute=30` states, or 0 for any other."""
    if not (match := _NUMBER.search(component)):
        return 0
    return int(match[0]) * _UNIT_SECONDS.get(_find_counter_unit(component[: match.start()]), 0)


def has_time_label(component: str) -> bool:
    """Return whether the first number of `component` is labelled with a unit of time, as in `hour=5`."""
    match = _NUMBER.search(component)
    return match is not None and _find_counter_unit(component[: match.start()]) not in (None, "run")


def _find_counter_unit(prefix: str) -> str | None:
    """A single letter labels a counter only as a key: `d=3` is a day, but `d3` and `s3` are no times."""
    is_letter = [len(word) for word in _list_label_words(prefix)[-1:]] == [1] and not prefix.endswith("=")
    return None if is_letter else next(iter(_list_units(prefix)), None)


def _list_label_words(prefix: str) -> list[str]:
    """Return the words that label the number after `prefix`: `event` and `hour` for `dt=1/eventHour=`."""
    return [word.lower() for word in _WORD.findall(_LABEL.findall(prefix)[0])]


def _list_units(prefix: str) -> list[str]:
    """Return the units that the last word of the label names, apart from a suffix such as `id`."""
    words = [word for word in _list_label_words(prefix) if word not in ("id", "key", "no", "number", "utc")]
    return [unit for unit, expression in _UNIT_WORDS.items() if words and re.fullmatch(expression, words[-1])]


def _find_date_fields(name: str) -> list[_NameField]:
    """Return the fields of the first year-first date. The value of a key such as `advertiser_id` is none."""
    for year in _DATE_START.finditer(name):
        prefix = name[: year.start()]
        if _list_label_words(prefix)[-1:] == ["id"] and not _list_units(prefix):
            continue
        for codes in "mdHMS", "V":
            fields = [_NameField(*year.span(), "%G" if codes == "V" else "%Y", "Y")]
            fields += _read_fields(name, year.end(), codes)
            text = name[year.start() : fields[-1].end]
            is_short_number = text.isdigit() and len(text) < len("20270301")
            if not (is_short_number or _NUMBER.match(name, fields[-1].end)):
                return fields
    return []


def _read_fields(name: str, position: int, codes: str) -> list[_NameField]:
    """Return the consecutive fields from `position` that are a prefix of `codes`, and their UTC offset."""
    fields: list[_NameField] = []
    for code in codes:
        match = _NEXT_FIELD.match(name, position)
        if not match or (code not in _list_units(match["label"]) if match["label"] else code == "V"):
            break
        position = match.end()
        fields.append(_NameField(match.start("digits"), position, f"%{code}", code))
        if code in "HMS" and (suffix := _OFFSET.match(name, position)) and suffix[0]:
            directives = {"fraction": suffix["fraction"], "offset": "%z"}
            return fields + [
                _NameField(*suffix.span(key), text, None) for key, text in directives.items() if suffix[key]
            ]
    return fields
