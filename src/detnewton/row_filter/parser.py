"""Parsing of the setting `where`."""

from functools import lru_cache

from detnewton.row_filter.tree import RowFilter

MAX_FILTER_LENGTH = 16_384


@lru_cache(maxsize=1024)
def parse_filter(text: str) -> RowFilter:
    """Raise `ValueError` if `text` is not a supported condition."""
    if len(text) > MAX_FILTER_LENGTH:
        raise ValueError(f"where has {len(text)} characters, and the limit is {MAX_FILTER_LENGTH}")
    from detnewton.row_filter.sql import translate_condition  # Importing sqlglot takes 0.1 s.

    try:
        return translate_condition(text)
    except ValueError as error:
        raise ValueError(f"where {text[:200]!r} is invalid: {error}") from None
