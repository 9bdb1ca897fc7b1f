"""Snapshot patterns, which map the names of one series to logical times. See "Snapshot order" in docs/data.md.

A pattern has `strftime` directives, `%N` for a counter, and literal text. Nothing here reads a clock.
"""

import math
import re
from bisect import bisect_left
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from zoneinfo import ZoneInfo

from detnewton.errors import InputError

LOGICAL_TIME_BITS = 63
_MAX_CYCLE_LENGTH = 10_080
"""The minutes of a week, which exceed the hours of a year."""
_UNIX_TIME_BITS = 33
"""The share of a Unix time in a logical time that also has counters. They divide the other bits equally."""
_TOKEN = re.compile(r"%(?:\{(?P<zone>[^}]*)\}(?=z)|:(?=z)|[-_0^#]*(?P<width>[0-9]*)[EO]?)(?P<code>.?)|[^%]+", re.DOTALL)
_COMPOSITES = {
    "F": "%Y-%m-%d", "D": "%m/%d/%y", "x": "%m/%d/%y", "R": "%H:%M", "T": "%H:%M:%S", "X": "%H:%M:%S",
    "r": "%I:%M:%S %p", "c": "%a %b %e %H:%M:%S %Y",
}  # fmt: skip
MONTH_NAMES = (
    "january", "february", "march", "april", "may", "june", "july", "august", "september", "october", "november",
    "december",
)  # fmt: skip
_WEEKDAY_NAMES = "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"
_WORDS: dict[str, tuple[str, ...]] = {
    "B": MONTH_NAMES,
    "A": _WEEKDAY_NAMES,
    "a": tuple(name[:3] for name in _WEEKDAY_NAMES),
    "Z": ("gmt", "utc"),
    **dict.fromkeys("bh", tuple(name[:3] for name in MONTH_NAMES)),
    **dict.fromkeys("pP", ("am", "pm")),
}
"""The value of a word is its index plus 1."""
_DIGIT_COUNTS = {"Y": 4, "G": 4, "j": 3, "u": 1, "w": 1} | dict.fromkeys("CygmdeHkIlMSUVW", 2)
_FIELD_ALIASES = dict(zip("BbheklPAaw", "mmmdHIpuuu", strict=True))
"""Directives that state the same field as another one."""
_UNIT_SECONDS = {"S": 1, "M": 60, "H": 3600, "I": 3600, "p": 43200}
_DAY_SECONDS = 86400
_OFFSET_EXPRESSION = "Z|[-+][0-9]{2}(?:(?::|%3A)?[0-9]{2})?"


@dataclass(frozen=True)
class _PatternToken:
    text: str
    code: str = ""
    """The directive's letter. It is empty for literal text."""
    width: int = 0
    zone: str | None = None


@dataclass(frozen=True)
class _CompiledPattern:
    tokens: list[_PatternToken]
    expression: re.Pattern[str]
    codes: str
    """The directive of each group of `expression`."""
    fields: frozenset[str]
    """The time fields."""
    zone: tzinfo


def validate_pattern(pattern: str) -> None:
    """Raise `InputError` unless `pattern` is well formed."""
    compiled = _compile_pattern(pattern)
    if not all(pattern.split("/")):
        raise InputError(f"snapshot_pattern {pattern!r} has an empty path component")
    if "N" in compiled.codes and (is_wrapping(pattern) or "N" in compiled.codes.strip("N")):
        raise InputError(
            f"snapshot_pattern {pattern!r} has the counter %N, so its time fields must be consecutive and include the "
            "year and every unit down to their shortest; otherwise write %N for each number"
        )


def is_wrapping(pattern: str) -> bool:
    """Return whether names recur, because the pattern is constant or lacks a unit above its shortest one."""
    compiled = _compile_pattern(pattern)
    fields = compiled.fields
    if not fields or "s" in fields:
        return not fields and "N" not in compiled.codes
    has_day = {"m", "d"} <= fields or "j" in fields or ("u" in fields and not fields.isdisjoint("UVW"))
    has_hour = "H" in fields or {"I", "p"} <= fields
    return (
        fields.isdisjoint("YyGg")
        or (not has_day and not fields.isdisjoint("duHIp"))
        or (not has_hour and not fields.isdisjoint("IM"))
        or ("S" in fields and "M" not in fields)
    )


def get_time_scale(pattern: str) -> str:
    """Return "" if the logical times are Unix times, else `pattern`. Only times of one scale are comparable."""
    return pattern if "N" in _compile_pattern(pattern).codes else ""


def get_unit_seconds(pattern: str) -> int:
    """Return the duration of the shortest unit of a wrapping `pattern`, or of a day if that is shorter."""
    return min(
        (_UNIT_SECONDS.get(field, _DAY_SECONDS) for field in _compile_pattern(pattern).fields), default=_DAY_SECONDS
    )


def list_prefix_patterns(pattern: str) -> list[str]:
    """Return the patterns of a name's first path component, of its first two, and so on up to the whole name."""
    prefixes = [""]
    for token in _compile_pattern(pattern).tokens:
        first, *others = [token.text] if token.code else escape_literal(token.text).split("/")
        prefixes[-1] += first
        for text in others:
            prefixes.append(f"{prefixes[-1]}/{text}")
    return prefixes


def escape_literal(text: str) -> str:
    return text.replace("%", "%%")


def matches_pattern(pattern: str, name: str) -> bool:
    """Return whether `name` has the syntax of `pattern`, which may wrap. The ranges of fields are not checked."""
    return _compile_pattern(pattern).expression.fullmatch(name) is not None


def parse_logical_time(pattern: str, name: str) -> int | None:
    """Return the Unix time or the counter that `name` states, or None if it does not match or `pattern` wraps.

    Several counters, or a time and counters, are packed into one integer, with the leftmost in the highest bits.
    """
    compiled = _compile_pattern(pattern)
    if is_wrapping(pattern) or not (match := compiled.expression.fullmatch(name)):
        return None
    counters: list[int] = []
    fields: dict[str, int] = {}
    for code, text in zip(compiled.codes, match.groups(), strict=True):
        if code == "N":
            counters.append(int(text))
        elif text:
            value = _parse_field(code, text)
            if fields.setdefault(_FIELD_ALIASES.get(code, code), value) != value:
                return None
    if not compiled.fields:
        return _pack_integers([(counter, LOGICAL_TIME_BITS // len(counters)) for counter in counters])
    try:
        unix_time = _compute_unix_time(fields, compiled.zone)
    except (ValueError, OverflowError):
        return None
    if not counters:
        return unix_time if unix_time < 2**LOGICAL_TIME_BITS else None
    parts = [(counter, (LOGICAL_TIME_BITS - _UNIX_TIME_BITS) // len(counters)) for counter in counters]
    parts.insert(len(compiled.codes) - len(compiled.codes.lstrip("N")), (unix_time, _UNIX_TIME_BITS))
    return _pack_integers(parts)


def parse_time(text: str) -> int:
    """Return the logical time that `text` gives as a non-negative integer, or in ISO 8601 with a UTC offset."""
    time = -1
    with suppress(ValueError, OverflowError):
        if text.isdigit():
            time = int(text)
        elif (instant := datetime.fromisoformat(text)).tzinfo is not None:
            time = math.floor(instant.timestamp())
    if not 0 <= time < 2**LOGICAL_TIME_BITS:
        raise InputError(
            f"expected a non-negative integer, or a time with a UTC offset such as 2027-03-01T05:00Z, got {text!r}"
        )
    return time


def format_snapshot_name(pattern: str, unix_time: int) -> str | None:
    """Return the name of the period that contains `unix_time`, or None if `pattern` has a counter."""
    compiled = _compile_pattern(pattern)
    if "N" in compiled.codes:
        return None
    instant = datetime.fromtimestamp(unix_time, compiled.zone)
    return "".join(_format_token(token, instant) for token in compiled.tokens)


def find_period_start(pattern: str, unix_time: int) -> int:
    """Return the first second of the period of a wrapping `pattern` at `unix_time`. A constant one has no periods."""
    if _compile_pattern(pattern).fields <= {"C"}:
        return unix_time
    name, step = format_snapshot_name(pattern, unix_time), get_unit_seconds(pattern)
    while format_snapshot_name(pattern, unix_time) == name:
        unix_time -= step
    seconds = range(unix_time, unix_time + step + 1)
    return seconds[bisect_left(seconds, True, key=lambda second: format_snapshot_name(pattern, second) == name)]


def find_last_period(pattern: str, name: str, unix_time: int) -> int | None:
    """Return the start of the last period up to `unix_time` that the wrapping `pattern` gives `name`, if any."""
    times = range(unix_time, -1, -get_unit_seconds(pattern))[:_MAX_CYCLE_LENGTH]
    return next((find_period_start(pattern, t) for t in times if format_snapshot_name(pattern, t) == name), None)


def _format_token(token: _PatternToken, instant: datetime) -> str:
    if token.code == "s":  # `strftime` would interpret the fields in the local time zone.
        return str(int(instant.timestamp()))
    if token.code == "Z":
        return "GMT"
    if token.code == "z":
        offset = instant.strftime("%z") if token.zone is None or instant.fold else ""
        return f"{offset[:3]}:{offset[3:]}" if token.text == "%:z" else offset
    return instant.strftime(token.text) if token.code else token.text


def _split_tokens(pattern: str) -> list[_PatternToken]:
    tokens = []
    for match in _TOKEN.finditer(pattern):
        code = match["code"]
        if code in (None, "%"):
            tokens.append(_PatternToken(code or match[0]))
        elif code in _COMPOSITES:
            tokens += _split_tokens(_COMPOSITES[code])
        elif code in {*_WORDS, *_DIGIT_COUNTS, *"Nsz"}:
            tokens.append(_PatternToken(match[0], code, int(match["width"] or 0), match["zone"]))
        else:
            raise InputError(f"snapshot_pattern {pattern!r} has the unknown directive {match[0]!r}; write %% for a %")
    return tokens


@lru_cache(maxsize=1024)
def _compile_pattern(pattern: str) -> _CompiledPattern:
    tokens = _split_tokens(pattern)
    is_numeric = [False, *(token.code in {*_DIGIT_COUNTS, *"Ns"} for token in tokens), False]
    expression = "".join(
        _build_expression(token, is_delimited=not (is_numeric[index] or is_numeric[index + 2]))
        for index, token in enumerate(tokens)
    )
    codes = "".join(token.code for token in tokens)
    fields = frozenset(_FIELD_ALIASES.get(code, code) for code in codes if code not in "NzZ")
    try:
        zone = next((ZoneInfo(token.zone) for token in tokens if token.zone is not None), UTC)
        return _CompiledPattern(tokens, re.compile(expression, re.ASCII), codes, fields, zone)
    except (KeyError, ValueError, OSError, OverflowError) as error:
        raise InputError(f"snapshot_pattern {pattern!r} has an invalid time zone or width: {error}") from error


def _build_expression(token: _PatternToken, is_delimited: bool) -> str:
    """Padding is optional in a field that `is_delimited` from other numbers, so `%m` matches `3` and `03`."""
    if not token.code:
        return re.escape(token.text)
    if token.code in _WORDS:
        return f"{' *' if token.width else ''}((?i:{'|'.join(_WORDS[token.code])}))"
    if token.code == "z":
        return f"({_OFFSET_EXPRESSION}{'' if token.zone is None else '|'})"
    if token.code in "Ns":
        return "([0-9]+)"
    width = max(token.width, _DIGIT_COUNTS[token.code])
    is_padding_optional = "-" in token.text or (is_delimited and token.code not in "YGyg")
    return f"([ 0-9]{{{0 if is_padding_optional else width - 1},{width - 1}}}[0-9])"


def _parse_field(code: str, text: str) -> int:
    if code in _WORDS:
        return _WORDS[code].index(text.lower()) + 1
    if code == "z":
        seconds = 3600 * int(text[1:3] or 0) + 60 * int(text[3:][-2:] or 0)
        return -seconds if text[0] == "-" else seconds
    return (int(text) or 7) if code == "w" else int(text)


def _compute_unix_time(fields: dict[str, int], zone: tzinfo) -> int:
    """Return the start of the period. Raise `ValueError` if a field is out of range."""
    if "s" in fields:
        return fields["s"]
    day = _compute_date(fields)
    hour = fields.get("H", fields.get("I", 0) % 12 + 12 * (fields.get("p", 1) - 1))
    if "z" in fields:
        zone = timezone(timedelta(seconds=fields["z"]))
    return int(
        datetime(day.year, day.month, day.day, hour, fields.get("M", 0), fields.get("S", 0), 0, zone).timestamp()
    )


def _compute_date(fields: dict[str, int]) -> date:
    def get_year(codes: str) -> int:
        code = next(code for code in codes if code in fields)
        return fields[code] + (0 if code.isupper() else 100 * fields.get("C", 20 if fields[code] < 69 else 19))

    year = get_year("YyGg")
    if "m" in fields and "d" in fields:
        return date(year, fields["m"], fields["d"])
    if "j" in fields:
        return datetime.strptime(f"{year} {fields['j']}", "%Y %j").date()
    start = date(year, fields.get("m", 1), 1)
    if "V" in fields:
        return date.fromisocalendar(get_year("GgYy"), fields["V"], fields.get("u", 1))
    for code, first_weekday in ("W", 1), ("U", 7):
        if code in fields:
            text = f"{year} {fields[code]} {fields.get('u', first_weekday)}"
            return max(start, datetime.strptime(text, f"%Y %{code} %u").date())
    return start


def _pack_integers(parts: list[tuple[int, int]]) -> int | None:
    """Concatenate pairs of a value and its bit count. Return None if a value does not fit."""
    packed = 0
    for value, bit_count in parts:
        if not 0 <= value < 2**bit_count:
            return None
        packed = packed << bit_count | value
    return packed
