"""The columns that the names and glob patterns of a setting match."""

import glob
import re
from collections.abc import Iterable, Sequence
from difflib import get_close_matches
from fnmatch import fnmatchcase

from detnewton.errors import InputError, format_names
from detnewton.model.cell_text import fold_name
from detnewton.model.scoring import parse_element_name

_SUBSCRIPT = re.compile(r"\[(:?[0-9]+|:\*)\]\Z")
"""Of a vector's element, or of `IdColumn.selected_name`."""


def match_patterns(names: list[str], patterns: tuple[str, ...], setting: str) -> set[str]:
    matches = {pattern: match_names(names, pattern) for pattern in patterns}
    if unmatched := [pattern for pattern, matched in matches.items() if not matched]:
        names_by_folded_name = {name.casefold(): name for name in names}
        similar = get_close_matches(unmatched[0].casefold(), names_by_folded_name, 1)
        hint = f"; the most similar is {names_by_folded_name[similar[0]]!r}" if similar else ""
        raise InputError(f"{setting} {format_names(unmatched)} match none of the columns {format_names(names)}{hint}")
    return set().union(*matches.values())


def match_names(names: list[str], pattern: str) -> set[str]:
    """An exact name takes precedence, so that a column such as `price[usd]` can be selected.

    An element `NAME[i]` is also matched through `NAME`, and by a pattern such as `NAME[1?]` with literal brackets.
    A pattern `NAME` that matches nothing else matches the fields `NAME.FIELD`.
    """
    if pattern in names:
        return {pattern}
    vector_names = {name: element[0] for name in names if (element := parse_element_name(name))}
    if elements := {name for name, vector_name in vector_names.items() if vector_name == pattern}:
        return elements
    vector_name, _, index_pattern = pattern.rpartition("[")
    if vector_name in vector_names.values():
        return {name for name in vector_names if fnmatchcase(name, f"{glob.escape(vector_name)}[[]{index_pattern}")}
    matched = {
        name for name in names if fnmatchcase(name, pattern) or fnmatchcase(vector_names.get(name, name), pattern)
    }
    matched = matched or {name for name in names if fold_name(name) == fold_name(pattern)}
    return matched or {name for name in names if fold_name(name).startswith(f"{fold_name(pattern)}.")}


def merge_columns(names: list[str], other_lists: Iterable[Sequence[str]]) -> list[str]:
    """Return the selected columns `names`, then those that only other files have. A vector keeps its first length."""

    def get_key(name: str) -> str:
        return fold_name(_SUBSCRIPT.sub("", name))

    for other_names in dict.fromkeys(map(tuple, other_lists)):
        keys = set(map(get_key, names))
        names = [*names, *(name for name in other_names if get_key(name) not in keys)]
    return names
