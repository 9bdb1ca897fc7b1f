"""Finding the next snapshot of a schedule that has no pattern. Every function blocks.

Only names of one form have an order, so the schedule follows one form and ignores the other directories.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from detnewton.data.listing import DataLocation, has_marker
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key
from detnewton.nodes.coordinator.snapshots import list_child_names

_PARTITION_NAME = re.compile(r"\w+=.*[0-9].*")


def find_newest_snapshot(location: DataLocation, marker: str, known_snapshots: Sequence[str]) -> str | None:
    """Return the newest complete snapshot, unless it is one of `known_snapshots`.

    The form is that of the first known snapshot whose form still occurs at `location`, or else the most frequent one.
    """
    if not (top_names := list_child_names(location, "")):
        return None
    form_counts = Counter(form for form in map(get_form, top_names) if len(form) > 1)
    example = next((name for name in known_snapshots if get_form(name.split("/")[0]) in form_counts), None)
    forms = [_choose_form(form_counts)] if example is None else list(map(get_form, example.split("/")))
    for name in _iterate_newest_first(location, "", top_names, forms, has_fixed_depth=example is not None):
        if example is not None and name in known_snapshots:
            return None
        if has_marker(location, name, marker):
            return name
    return None


def _choose_form(form_counts: Counter[tuple[str, ...]]) -> tuple[str, ...]:
    if not form_counts:
        raise DetnewtonError("no name in snapshots.root contains a number, so the schedule cannot order the snapshots")
    (form, count), *others = form_counts.most_common(2)
    if others and others[0][1] == count:
        raise DetnewtonError(
            f"the schedule cannot choose between snapshot names of the forms {'N'.join(form)!r} and "
            f"{'N'.join(others[0][0])!r}; set snapshot_pattern, or publish one retrain by hand"
        )
    return form


def _iterate_newest_first(
    location: DataLocation, prefix: str, names: Iterable[str], forms: Sequence[tuple[str, ...]], has_fixed_depth: bool
) -> Iterator[str]:
    """Without a fixed depth, descend only through `key=value` directories: any other may hold a snapshot's shards."""
    names = [name for name in names if (get_form(name) == forms[0] if forms else _PARTITION_NAME.fullmatch(name))]
    for name in sorted(names, key=get_sort_key, reverse=True):
        path = prefix + name
        if len(forms) <= 1:
            yield path
        if len(forms) > 1 or (not has_fixed_depth and _PARTITION_NAME.fullmatch(name)):
            yield from _iterate_newest_first(
                location, f"{path}/", list_child_names(location, path), forms[1:], has_fixed_depth
            )
