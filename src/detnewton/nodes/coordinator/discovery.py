"""Finding the next snapshot of a schedule that has no pattern. Every function blocks.

Only names of one form have an order, so the schedule follows one form for as long as the root has it.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice, pairwise, takewhile

from detnewton.data.errors import translate_read_errors
from detnewton.data.listing import DataLocation, has_marker
from detnewton.data.names import is_owner_key, is_time_partition
from detnewton.data.stores import resolve_uri
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key, is_older
from detnewton.nodes.coordinator.snapshots import iterate_older_snapshots, list_child_names

_PARTITION_NAME = re.compile(r"\w+=.*[0-9].*")
_DATE_DIRECTORY_NAME = re.compile(r"[0-9]{2}[-0-9T_:.Z]*")
_DATE_PARTITION_NAME = re.compile(r"\w+=(19|20)\d\d([-_.]W?\d|0[1-9]|1[0-2]).*")
_EXAMINED_NAME_COUNT = 48
"""`find_ignored_snapshot` reads the markers of at most this many names at each end of a form's series."""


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
            return name if example is not None else _select_snapshot_level(location, marker, name)
    return None


def _select_snapshot_level(location: DataLocation, marker: str, name: str) -> str:
    """Return the complete directory `name` if its nested partitions are times. Any other may be a shard with a marker.

    Its unmarked parent is then the newest snapshot, if the parent's predecessor has the marker.
    """
    components = name.split("/")
    depth = next((i for i, part in enumerate(components) if i and not is_time_partition(part)), None)
    if len(components) > 1 and depth != 1:
        _check_outer_partition(location, name)
    if depth is None:
        return name
    parent = "/".join(components[:depth])
    predecessor = next(iterate_older_snapshots(location, parent), None)
    if predecessor is not None and has_marker(location, predecessor, marker):
        return predecessor
    raise DetnewtonError(
        f"the schedule cannot tell whether {name!r} is a snapshot or a shard of {parent!r}, which has no {marker} "
        "file; write that file, set snapshot_pattern, or publish one retrain by hand"
    )


def _check_outer_partition(location: DataLocation, name: str) -> None:
    """Raise if the first component of the nested `name` is no time, and its key has other values in the root."""
    top_name = name.split("/")[0]
    key, _, value = top_name.partition("=")
    is_identifier = is_owner_key(key) and value.isdigit()
    if is_time_partition(top_name) or (_DATE_PARTITION_NAME.fullmatch(top_name) and not is_identifier):
        return
    if sum(other.startswith(f"{key}=") for other in list_child_names(location, "")) > 1:
        raise DetnewtonError(
            f"the schedule cannot tell whether {name!r} is a snapshot or a shard, because the key {key!r} is no unit "
            "of time and has several values; if it is a snapshot, set snapshot_pattern or publish one retrain by "
            f"hand, otherwise move the {key!r} partitions inside each snapshot's directory"
        )


def find_nested_marker(location: DataLocation, marker: str) -> str | None:
    """Return a directory with `marker` inside an unmarked top-level one, unless it may be a first snapshot's shard.

    That is unlikely if its inner names are times, or if the previous top-level directory has only nested markers too.
    """
    top_names = list_child_names(location, "")
    if not (form_counts := Counter(form for form in map(get_form, top_names) if len(form) > 1)):
        return None
    form, marked_names = _choose_form(form_counts), []
    for top_name in _select_last_names(name for name in top_names if get_form(name) == form):
        names = islice(_iterate_last_directories(location, top_name), _EXAMINED_NAME_COUNT)
        if name := next((name for name in names if has_marker(location, name, marker)), None):
            if name == top_name:
                return None
            marked_names.append(name)
    for name in marked_names:
        parts = name.split("/")[1:]
        if all(_DATE_DIRECTORY_NAME.fullmatch(part) or is_time_partition(part) for part in parts):
            return name
    return marked_names[0] if len(marked_names) > 1 else None


def _select_last_names(names: Iterable[str]) -> list[str]:
    """Return the newest name, which may be incomplete, and its predecessor. Names with a number take precedence."""
    return sorted(names, key=lambda name: (len(get_form(name)) > 1, get_sort_key(name)), reverse=True)[:2]


def _iterate_last_directories(location: DataLocation, path: str) -> Iterator[str]:
    yield path
    for name in _select_last_names(list_child_names(location, path)):
        yield from _iterate_last_directories(location, f"{path}/{name}")


def find_ignored_snapshot(
    location: DataLocation, marker: str, last_snapshot: str, other_snapshots: Iterable[str] = ()
) -> str | None:
    """Return the newest snapshot of a series that may be the renamed one of `last_snapshot`.

    That series began after the followed one's last marker, and has outlasted it by twice its longest interval.
    A directory inside one of the followed form is a shard. A sole directory of its form is no series. Nor is a series
    reported that has the form of one of `other_snapshots`, which other models use, or whose shortest interval is over
    twice the followed one's longest: the followed snapshots were then copied together, or have another interval.
    """
    top_names, forms = list_child_names(location, ""), list(map(get_form, last_snapshot.split("/")))
    followed_names = _iterate_newest_first(location, "", top_names, forms, has_fixed_depth=True)
    if not (followed_times := sorted(_read_marker_times(location, marker, followed_names).values())):
        return None
    end_time, intervals = followed_times[-1], _list_intervals(followed_times)
    overdue_time, other_forms = end_time + 2 * max(intervals, default=0), set(map(get_form, other_snapshots))
    top_groups: dict[tuple[str, ...], list[str]] = defaultdict(list)
    for name in top_names:
        top_groups[get_form(name)].append(name)

    def read_times(form: tuple[str, ...], is_reversed: bool) -> dict[str, int]:
        names = _iterate_newest_first(location, "", top_groups[form], [form], False, is_reversed)
        unrelated = (name for name in names if list(map(get_form, name.split("/")[: len(forms)])) != forms)
        return _read_marker_times(location, marker, unrelated)

    for form, group in sorted(top_groups.items()):
        if len(form) > 1 and (len(group) > 1 or _PARTITION_NAME.fullmatch(group[0])):
            times = read_times(form, is_reversed=False)
            newest = next(iter(times), None)
            if newest is None or times[newest] <= overdue_time or get_form(newest) in other_forms:
                continue
            if intervals and min(_list_intervals(times.values()), default=0) > 2 * max(intervals):
                continue
            if min((times | read_times(form, is_reversed=True)).values()) > end_time:
                return newest
    return None


def find_blocked_snapshot(
    location: DataLocation, marker: str, replaced_snapshot: str, published_snapshot: str, published_at: float
) -> str | None:
    """Return the newest snapshot above `published_snapshot` that was marked after `published_at`.

    It is `replaced_snapshot`, or a lower one that discovery cannot reach because `replaced_snapshot` is complete.
    """
    if not has_marker(location, replaced_snapshot, marker):
        return None
    older_names = iterate_older_snapshots(location, replaced_snapshot)
    names = chain([replaced_snapshot], takewhile(lambda name: is_older(published_snapshot, name), older_names))
    times = _read_marker_times(location, marker, names)
    return next((name for name, time_ns in times.items() if time_ns > published_at * 1e9), None)


def _list_intervals(times: Iterable[int]) -> list[int]:
    return [later - earlier for earlier, later in pairwise(sorted(times))]


def _read_marker_times(location: DataLocation, marker: str, names: Iterable[str]) -> dict[str, int]:
    """Return when each complete snapshot among the first `names` got its last marker, in their order."""
    times = {}
    for name in islice(names, _EXAMINED_NAME_COUNT):
        with translate_read_errors(f"marker {name}/{marker}"):
            directories = map(resolve_uri, location.get_snapshot_uris(name).values())
            files = [store.find_file(f"{directory}/{marker}") for store, directory in directories]
        if all(files):
            times[name] = max(file.modification_time_ns or 0 for file in files if file)
    return times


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
    location: DataLocation,
    prefix: str,
    names: Iterable[str],
    forms: Sequence[tuple[str, ...]],
    has_fixed_depth: bool,
    is_reversed: bool = False,
) -> Iterator[str]:
    """Without a fixed depth, descend only through `key=value` directories: any other may hold a snapshot's shards."""
    names = [name for name in names if (get_form(name) == forms[0] if forms else _PARTITION_NAME.fullmatch(name))]
    for name in sorted(names, key=get_sort_key, reverse=not is_reversed):
        path = prefix + name
        if len(forms) <= 1:
            yield path
        if len(forms) > 1 or (not has_fixed_depth and _PARTITION_NAME.fullmatch(name)):
            yield from _iterate_newest_first(
                location, f"{path}/", list_child_names(location, path), forms[1:], has_fixed_depth, is_reversed
            )
