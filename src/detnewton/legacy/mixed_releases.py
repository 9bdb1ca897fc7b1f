"""Which requests a node of release 0.5.0 cannot decode, or reads differently."""

from collections.abc import Collection
from contextlib import suppress
from datetime import datetime
from functools import lru_cache

from detnewton.control.state import TrainingRequest
from detnewton.formats.settings import DataSettings
from detnewton.model import TYPED_ID_FORMAT_VERSION
from detnewton.row_filter.tree import iterate_predicates, list_literals
from detnewton.row_filter.values import convert_to_datetime


def describe_request_conflict(request: TrainingRequest) -> str | None:
    """Return why a replica of release 0.5.0 cannot read `request`, and an alternative to its upgrade."""
    if request.initial_model and request.initial_model.format_version >= TYPED_ID_FORMAT_VERSION:
        return (
            f"cannot read an initial_model (--warm-start) of format_version {request.initial_model.format_version}; "
            "omit that"
        )
    return describe_settings_conflict(request.settings)


def describe_settings_conflict(settings: DataSettings) -> str | None:
    """Return why any node of release 0.5.0 cannot read the valid `settings`, and an alternative to its upgrade."""
    return _describe_condition_conflict(settings.where) if settings.where else None


@lru_cache(maxsize=1024)
def _describe_condition_conflict(condition: str) -> str | None:
    from sqlglot import exp, parse_one  # Importing it takes 0.1 s.

    for cast in parse_one(condition, into=exp.Condition).find_all(exp.Cast):
        if cast.to.is_type("text"):
            return f"cannot read TEXT {cast.this.sql()[:80]} in where; omit TEXT"
        # The parser also converts a quoted literal that is compared with a typed one.
        for literal in (cast.find_ancestor(exp.Predicate) or cast).find_all(exp.Literal):
            if literal.is_string and not _is_same_time(literal.this):
                return _describe_time(literal.this)
    return None


def list_differing_times(settings: DataSettings) -> list[tuple[str, str]]:
    """Return each column and quoted literal that the releases compare differently if the column holds times."""
    predicates = iterate_predicates(row_filter) if (row_filter := settings.row_filter) else ()
    pairs = ((item.column, text) for item in predicates for text in list_literals(item) if isinstance(text, str))
    return sorted((column, text) for column, text in pairs if _parse_time(text) and not _is_same_time(text))


def list_misread_columns(settings: DataSettings) -> set[str]:
    """Return the columns for which release 0.5.0 selects other rows without an error, if they hold times."""
    return {column for column, text in list_differing_times(settings) if _parse_old_time(text)}


def describe_column_conflict(settings: DataSettings, time_columns: Collection[str], is_complete: bool) -> str | None:
    """Return why a worker of release 0.5.0 would select other rows, or refuse intact files.

    Unless `is_complete`, a file may store another column as times. Text is far more likely, as in `month = '2027-03'`,
    so for those only a literal counts that such a worker would misread without an error.
    """
    for column, text in list_differing_times(settings):
        if column in time_columns or (not is_complete and _parse_old_time(text)):
            return _describe_time(text)
    return None


def _describe_time(text: str) -> str:
    return (
        f"cannot read the time {text[:80]!r} in where, or reads it differently; "
        "write it in the form '2026-01-31 08:00:00'"
    )


def _parse_time(text: str) -> datetime | None:
    with suppress(ValueError):
        return convert_to_datetime(text)
    return None


def _parse_old_time(text: str) -> datetime | None:
    with suppress(ValueError):
        return convert_to_datetime(datetime.fromisoformat(text.strip()))
    return None


def _is_same_time(text: str) -> bool:
    """Return whether both releases convert `text` to the same time, or neither converts it."""
    # Only this release takes an empty time for null. DATE keeps the day in the literal's own zone.
    return bool(text) and str(_parse_old_time(text)) == str(_parse_time(text))
