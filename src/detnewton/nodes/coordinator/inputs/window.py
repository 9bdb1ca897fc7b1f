"""Selecting and listing the snapshots of a retrain's window. Every function blocks."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice, takewhile

from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.control.order import normalize_time
from detnewton.control.stated_times import RECURRING_NAME_REMEDY
from detnewton.datasets.listing import DataLocation, awaits_unidentified_job
from detnewton.datasets.snapshots import check_remote_ancestors
from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.errors import InputError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.snapshot_pattern import find_period_start, format_snapshot_name, is_wrapping, parse_logical_time
from detnewton.nodes.coordinator.inputs.named_files import resolve_named_files
from detnewton.nodes.coordinator.inputs.pruning import prune_snapshot
from detnewton.nodes.coordinator.inputs.series import (
    NameRange,
    UnlistedHandler,
    is_persistent_error,
    iterate_cycle,
    iterate_snapshots,
)
from detnewton.nodes.coordinator.inputs.snapshots import (
    IncompleteSnapshotError,
    SnapshotInspector,
    apply_label_marker,
)
from detnewton.nodes.coordinator.inputs.table_window import (
    PartitionCompletion,
    has_partition_marker,
    iterate_partitions,
    resolve_partition,
    select_recorded_name,
)
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import SUCCESS_MARKER
from detnewton.validation.ledger import ValidationResult

REMOTE_THREAD_COUNT = 8
"""Local directories are listed by one thread: more would only contend for the GIL, also with the event loop."""
MIN_CACHED_FILE_COUNT = 10_000
"""Fewer files of older snapshots are listed for every retrain, which takes less than a wide-area round trip."""
LOOKBACK_FACTOR = 2
"""A window of N is selected from the `LOOKBACK_FACTOR * N` snapshots that precede its newest one."""

ValidationResultFinder = Callable[[SnapshotManifest], ValidationResult | None]
"""Returns the verdict on an unfit snapshot, or None. It is called outside the event loop."""


@dataclass(frozen=True, kw_only=True)
class WindowListing:
    spec: RetrainSpec
    snapshots: list[SnapshotManifest]
    """Newest first."""
    location: DataLocation
    marker: str
    """The file to which `SnapshotManifest.is_marked` refers."""
    ages: list[int]
    """For each of `snapshots`, the number of newer ones, skipped or not, up to the newest."""
    logical_times: dict[str, int]
    """Of the older snapshots."""
    skipped_snapshots: dict[str, str]
    """The cause for each older snapshot that was skipped."""
    reusable_snapshots: dict[str, SnapshotManifest]
    """The `cached_snapshots` for a later window with the same marker and weight column."""
    has_cached_snapshots: bool
    """Only the markers of some older snapshots were checked, so a file that was replaced under them is missed."""


def list_window(
    config: SnapshotSettings,
    spec: RetrainSpec,
    marker: str = "",
    find_verdict: ValidationResultFinder = lambda catalog: None,
    cached_snapshots: Mapping[str, SnapshotManifest] = {},
    trusts_cache: bool = True,
    other_markers: frozenset[str] = frozenset(),
    table_version: str | None = None,
    named_paths: Sequence[str] = (),
    recorded_names: Sequence[str] = (),
    on_marker: Callable[[str], None] = lambda name: None,
) -> WindowListing:
    """List the newest snapshot, and the older ones.

    With `trusts_cache`, the older ones in a large `cached_snapshots` are not listed while their markers are unchanged.
    `on_marker` is called as by `SnapshotInspector`.
    A table's older partitions take their spelling from the model's `recorded_names`.
    Raise `DataUnavailableError` that says what is missing, or `InputError` for an invalid layout or manifest.
    """
    config, window_size = apply_label_marker(config, spec.settings), spec.settings.window
    if window_size > 1 and not config.has_root:
        raise InputError(f"window={window_size} needs snapshots.root, in which to find the older snapshots")
    pattern = spec.snapshot_pattern or derive_pattern(spec.snapshot) or ""
    can_recur = parse_logical_time(pattern, spec.snapshot) is None
    cached_file_count = sum(item.listed_file_count for name, item in cached_snapshots.items() if name != spec.snapshot)
    trusts_cache = trusts_cache and cached_file_count >= MIN_CACHED_FILE_COUNT
    inspector = SnapshotInspector(
        config,
        spec.settings.get_data_settings(),
        marker,
        cached_snapshots,
        other_markers,
        pattern,
        spec.suspended_sites,
        on_marker,
    )
    named = resolve_named_files(config, inspector.location, spec, named_paths) if named_paths else None
    unlisted: dict[str, str] = {}
    series = _iterate_older_snapshots(inspector.location, spec, pattern, unlisted.__setitem__)
    if log := open_table_log(config.root, table_version):
        if spec.manifest or config.shards:
            raise InputError("a table's log is its manifest: omit the request's manifest and snapshots.shards")
        spec, newest_time = replace(spec, table_version=log.version), parse_logical_time(pattern, spec.snapshot)
        if window_size > 1 and newest_time is None:
            raise InputError(f"window={window_size} of a table needs partitions that do not recur, unlike {pattern!r}")
        names_by_time = defaultdict(list)
        for name in recorded_names if window_size > 1 else ():
            names_by_time[parse_logical_time(pattern, name)].append(name)
        needed = NameRange(spec.snapshot, last=spec.snapshot) if pattern == derive_pattern(spec.snapshot) else None
        series = (
            (select_recorded_name(log, name, names_by_time[logical_time]), logical_time)
            for name, logical_time in iterate_partitions(log, pattern, needed)
            if logical_time < (newest_time or 0)
        )

    def resolve_snapshot(name: str) -> SnapshotManifest:
        assert log is not None
        if spec.settings.label_marker and not has_partition_marker(log, inspector.location, name, marker):
            error_type = InputError if config.trust_listing else IncompleteSnapshotError
            raise error_type(f"the directory of partition {name!r} has no {marker} file (label_marker)")
        traces_compactions = not config.trust_listing
        return resolve_partition(log, inspector.location, name, spec.settings, traces_compactions=traces_compactions)

    if named:
        newest = named
    elif log:
        newest = resolve_snapshot(spec.snapshot)
        if not PartitionCompletion(log, inspector.location, pattern, marker).is_complete(spec.snapshot):
            raise IncompleteSnapshotError(
                f"partition {spec.snapshot!r} has no later partition and no {marker} file yet (rows that are deleted, "
                "or were written before their partition's time in snapshot_pattern, do not count); if one commit "
                'writes a whole partition, set snapshots.completion = "job-commit"'
            )
    elif config.trust_listing:
        if spec.settings.label_marker and not inspector.has_marker(spec.snapshot):
            raise InputError(
                f"snapshot {spec.snapshot!r} has no {marker} file (label_marker), so its labels are not final"
            )
        newest = inspector.list_snapshot(spec.snapshot)
    else:
        newest = inspector.inspect_snapshot(spec.snapshot, spec.manifest)
    if config.has_root and not (named or log or inspector.location.is_local):
        for prefix, uri in inspector.location.get_snapshot_uris(spec.snapshot).items():
            # A snapshot that is one file has an empty path, and a site that is down or suspended has no entry.
            if any(entry.path and entry.path.startswith(prefix) for entry in newest.listed_files):
                check_remote_ancestors(uri)
    # The absence of a marker means nothing if the writer does not write any.
    trusts_older = window_size > 1 and config.trust_listing and not log and not inspector.has_marker(spec.snapshot)
    reusable = {} if spec.manifest or named or config.trust_listing else {spec.snapshot: newest}
    unreplaced_names: set[str] = set()
    trusted_names: set[str] = set()

    def prune_files(snapshot: SnapshotManifest) -> SnapshotManifest:
        """A request's manifest is the coverage denominator as a whole."""
        return snapshot if spec.manifest else prune_snapshot(inspector.location, snapshot, spec.settings)

    def inspect_older_snapshot(name: str) -> str | None:
        """Return the cause for skipping it. A storage outage is none, and is raised."""
        try:
            if log:
                snapshot = resolve_snapshot(name)
            elif trusts_cache and name in cached_snapshots and inspector.has_same_markers(cached_snapshots[name]):
                snapshot = cached_snapshots[name]
                trusted_names.add(name)
            elif trusts_older:
                snapshot = inspector.list_snapshot(name)
            else:
                snapshot = inspector.inspect_snapshot(
                    name, requires_listing=newest.listed_file_count > 0, is_newest=False
                )
        except (DataUnavailableError, InputError) as error:
            is_incomplete = isinstance(error, IncompleteSnapshotError)
            if (
                is_incomplete
                and not log
                and awaits_unidentified_job(inspector.location, name, marker or SUCCESS_MARKER)
            ):
                raise  # It is probably complete, so the window waits for it as for its newest snapshot.
            if is_incomplete or is_persistent_error(error) or isinstance(error, InputError):
                return str(error)
            raise
        if newest.listed_file_count and not snapshot.listed_file_count:
            return f"snapshot {name!r} has no data file"
        if can_recur and (cause := _describe_other_time(snapshot, pattern, logical_times[name])):
            return cause
        reusable[name] = snapshot
        if (verdict := find_verdict(snapshot)) and not verdict.is_replaced:
            unreplaced_names.add(name)
        return verdict.cause if verdict else None

    # The snapshots behind a directory that cannot be listed have unknown ages.
    dated_series = takewhile(lambda _: not (unlisted and spec.settings.half_life), series)
    candidates = islice(dated_series, LOOKBACK_FACTOR * window_size)
    older: list[SnapshotManifest] = []
    ages, logical_times = [0], dict[str, int]()
    skipped: dict[str, str] = {}
    thread_count = 1 if inspector.location.is_local else REMOTE_THREAD_COUNT
    while batch := dict(islice(candidates, window_size - 1 - len(older) - len(unreplaced_names))):
        logical_times |= batch
        for name, cause in zip(batch, map_in_threads(inspect_older_snapshot, list(batch), thread_count), strict=True):
            if cause is None:
                older.append(reusable[name])
                ages.append(len(older) + len(skipped))
            else:
                skipped[name] = cause

    snapshots = list(map_in_threads(prune_files, [newest, *older], thread_count))
    return WindowListing(
        spec=spec,
        snapshots=snapshots,
        location=inspector.location,
        marker=marker or SUCCESS_MARKER,
        ages=ages,
        logical_times=logical_times,
        skipped_snapshots=skipped | unlisted,
        reusable_snapshots=reusable,
        has_cached_snapshots=bool(trusted_names),
    )


def _describe_other_time(catalog: SnapshotManifest, pattern: str, unix_time: int) -> str | None:
    """Return the cause for skipping an older snapshot, unless its manifest states the period of `unix_time`."""
    name, period_start = catalog.snapshot, find_period_start(pattern, unix_time)
    if catalog.stated_time is None:
        return f"the name {name!r} recurs, and no manifest states its time"
    if normalize_time(pattern, name, catalog.stated_time) != period_start:
        return f"the manifest of snapshot {name!r} states the time {catalog.stated_time}, expected {period_start}"
    return None


def _iterate_older_snapshots(
    location: DataLocation, spec: RetrainSpec, pattern: str, on_unlisted: UnlistedHandler
) -> Iterator[tuple[str, int]]:
    """Raise `InputError` at once, before any listing, if the window needs an order that `pattern` does not give."""
    if spec.settings.window == 1:
        return iter(())
    if parse_logical_time(pattern, spec.snapshot) is not None:
        is_derived = pattern == derive_pattern(spec.snapshot)  # A stored request does not say whether it was declared.
        return iterate_snapshots(location, pattern, spec.snapshot, on_unlisted, is_derived=is_derived)
    if not pattern:
        cause = f"the name {spec.snapshot!r} alone does not give it"
    elif not is_wrapping(pattern):
        cause = f"{spec.snapshot!r} does not match the pattern {pattern!r}"
    elif spec.logical_time is None or format_snapshot_name(pattern, spec.logical_time) != spec.snapshot:
        raise InputError(
            f"window={spec.settings.window} needs the order of the snapshots' names, but those of {pattern!r} recur, "
            f"and neither a manifest nor --logical-time gives a time in {spec.snapshot!r}; {RECURRING_NAME_REMEDY}"
        )
    else:
        return iterate_cycle(location, pattern, spec.logical_time, on_unlisted)
    raise InputError(
        f"window={spec.settings.window} needs the order of the snapshots' names, but {cause}; set snapshot_pattern "
        "(--snapshot-pattern), such as '%d-%m-%Y', 'dt=%Y-%m-%d/advertiser_id=7' or 'v2-part-%N'"
    )


def select_snapshot_ages(ages: list[int], half_life: float | None) -> tuple[int, ...]:
    """Return `RetrainSpec.snapshot_ages`, which is empty unless it changes the weights."""
    return () if half_life is None or ages == list(range(len(ages))) else tuple(ages)


class CatalogCache:
    """The last window of each model's publishing retrains, and of its candidates."""

    def __init__(self) -> None:
        self._listings: dict[tuple[str, bool], tuple[str, WindowListing]] = {}
        """With their markers, least recently listed first."""

    def add_listing(self, listing: WindowListing, marker: str) -> None:
        key = listing.spec.model, listing.spec.publish
        self._listings.pop(key, None)
        self._listings[key] = marker, listing

    def has_listing(self, target: tuple[str, bool]) -> bool:
        return target in self._listings

    def count_newest_files(self, target: tuple[str, bool]) -> int:
        """Return the file count of the target's last newest snapshot, or 0 if it has had none."""
        return len(self._listings[target][1].snapshots[0].file_columns.paths) if target in self._listings else 0

    def get_snapshots(self, spec: RetrainSpec, marker: str) -> dict[str, SnapshotManifest]:
        """Return the most recent listing of each snapshot that was inspected as `spec` would inspect it."""
        return {
            name: snapshot
            for other_marker, listing in self._listings.values()
            if (other_marker or SUCCESS_MARKER) == (marker or SUCCESS_MARKER)
            and (listing.spec.settings.weight, listing.spec.suspended_sites)
            == (spec.settings.weight, spec.suspended_sites)
            for name, snapshot in listing.reusable_snapshots.items()
            if snapshot.is_marked or not marker
        }
