"""Which requests a node of release 0.5.0 cannot decode, or reads differently."""

from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

from detnewton.control.state import TrainingRequest
from detnewton.formats.settings import DataSettings
from detnewton.model import TYPED_ID_FORMAT_VERSION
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
                return (
                    f"cannot read the time {literal.this[:80]!r} in where, or reads it differently; "
                    "write it in the form '2026-01-31 08:00:00'"
                )
    return None


def _is_same_time(text: str) -> bool:
    """Return whether both releases convert `text` to the same time, or neither converts it."""
    old_time = new_time = None
    with suppress(ValueError):
        old_time = datetime.fromisoformat(text.strip())
        old_time = old_time if old_time.tzinfo else old_time.replace(tzinfo=UTC)
    with suppress(ValueError):
        new_time = convert_to_datetime(text)
    # Only this release takes an empty time for null. DATE keeps the day in the literal's own zone.
    return bool(text) and str(old_time) == str(new_time)
