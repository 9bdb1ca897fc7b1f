"""A retrain's files: their catalogs, and the confirmation that the storage still holds them."""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_in_daemon_thread, wait_for_event
from detnewton.config.coordinator import SnapshotSettings
from detnewton.data import listing as data_listing
from detnewton.data.errors import DataUnavailableError
from detnewton.data.feature_names import find_feature_names, select_schema_files
from detnewton.data.snapshots import DataFile
from detnewton.data.stores import resolve_uri
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.catalog import Window
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.nodes.coordinator.records import RetrainInput
from detnewton.nodes.coordinator.snapshots import (
    IncompleteSnapshotError,
    compute_snapshots_digest,
    create_location,
    remove_manifest,
)
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.verdicts import create_verdict_finder
from detnewton.nodes.coordinator.window import WindowListing, compute_window_change_digest, list_window
from detnewton.verdicts.ledger import compute_snapshot_key

POLL_SECONDS = 1.0
"""The pause between two listings for a retrain that waits. One that starts reuses a listing younger than this."""
MAX_CAUSE_LENGTH = 500
SCHEMA_TIMEOUT_SECONDS = 2.0
"""After this time, the leader leaves reading the feature names to the workers."""
SLOW_LISTING_SECONDS = 5.0
"""A listing that takes longer delays its retrain, which then yields to a queued one."""
LISTING_TIMEOUT_SECONDS = 120.0
"""A listing that takes longer is abandoned. `ListingDurations` extends both limits for a large window."""


async def list_retrain_files(
    term: LeaderTerm, config: SnapshotSettings, retrain: RetrainInput, *, trusts_cache: bool
) -> tuple[RetrainInput, WindowListing]:
    """Return `retrain` with the digests of its current files, or raise `DataUnavailableError` or `InputError`."""
    spec, marker = retrain.spec, retrain.marker
    find_verdict = create_verdict_finder(term.queue.control, retrain, config.independent_windows)
    cached = term.catalogs.get_snapshots(spec, marker)
    schedules = term.queue.control.schedule, *term.queue.control.named_schedules.values()
    markers = term.configured_markers | {state.override.marker for state in schedules if state.override}
    list_files = partial(list_window, config, spec, marker, find_verdict, cached, trusts_cache, markers)
    timeout_seconds = term.listing_durations.compute_timeout(spec, trusts_cache, LISTING_TIMEOUT_SECONDS)
    try:
        async with asyncio.timeout(timeout_seconds):
            try:
                listing = await run_in_daemon_thread(
                    term.listing_durations.measure_listing, spec, trusts_cache, list_files
                )
            except IncompleteSnapshotError as error:
                if path := await run_in_daemon_thread(_find_absent_root, config):
                    raise type(error)(f"the data root {path} does not exist on the leading replica") from error
                raise
    except TimeoutError:
        raise DataUnavailableError(f"its listing has not returned within {timeout_seconds:.0f} s") from None
    term.catalogs.add_listing(listing, marker)
    snapshot_key = compute_snapshot_key(listing.snapshots[0].catalog, spec.settings)
    if retrain.verdicts and snapshot_key != retrain.snapshot_key:  # They may rest on the replaced files.
        unjudged = replace(retrain, verdicts={}, failed_check=None)
        return await list_retrain_files(term, config, unjudged, trusts_cache=trusts_cache)
    listed = replace(
        retrain,
        spec=listing.spec,
        snapshot_key=snapshot_key,
        listing_digest_without_manifest=compute_snapshots_digest([remove_manifest(listing.snapshots[0])]),
        window_keys={
            name: compute_snapshot_key(snapshot.catalog, spec.settings)
            for name, snapshot in listing.reusable_snapshots.items()
            if name != spec.snapshot
        },
        change_digest=compute_window_change_digest(listing.snapshots),
        file_count=len(listing.snapshots[0].files.entries),
        modified_at=listing.snapshots[0].files.end_time_ns / 1e9,
        keeps_coverage=retrain.keeps_coverage and snapshot_key == retrain.snapshot_key,
        is_manifest_current=not spec.manifest,
        skipped_snapshots={name: cause[:MAX_CAUSE_LENGTH] for name, cause in listing.skipped_snapshots.items()},
    )
    return listed, listing


def _find_absent_root(config: SnapshotSettings) -> str | None:
    """Return the path of a local root that is not a directory."""
    for store, path in map(resolve_uri, filter(None, [config.root, *config.site_roots.values()])):
        if store.is_local and not os.path.isdir(path):
            return path
    return None


class FileWatcher:
    """Call `wait_for_window`, then keep `run` running. No method writes to the store, so any may be cancelled.

    The files are *confirmed* if a listing that started after the last `request_check` has found them unchanged, and
    no later one has found otherwise. A storage outage neither gives a confirmation nor revokes one.
    """

    def __init__(self, term: LeaderTerm, config: SnapshotSettings, retrain: RetrainInput) -> None:
        self.waiting_reason = ""
        """Why there is no window yet, or why the last check has not confirmed the files."""
        self.changed_input: RetrainInput | None = None
        """The retrain that must replace this one, once the window differs from the one that its id names.

        It has the same id if only change times differ. The files may then have been rewritten, so it starts again.
        """
        self.listing: WindowListing | None = None
        self._term = term
        self._config = config
        self._location = create_location(config)
        self._retrain = retrain
        self._is_check_requested = asyncio.Event()
        self._request_count = 0
        self._deleted_files: list[FileEntry] | None = None
        """The files of the newest snapshot that are gone, if all others are confirmed. Otherwise None."""
        self._results = ChangeNotifier()

    async def wait_for_window(self) -> Window | None:
        """Return the window of the submission, or None if `changed_input` is set instead."""
        listing = self._term.catalogs.find_listing(self._retrain.spec)
        if listing is not None and time.monotonic() - listing.finished_at > POLL_SECONDS:
            listing = None
        while listing is None:
            try:
                listed, current = await self._list_storage(trusts_cache=True)
                if not self._retrain.spec.listing_digest:  # Release 0.1.0 stored no digest.
                    self._retrain = listed
                if listed.spec != self._retrain.spec and current.has_cached_snapshots:
                    listed, current = await self._list_storage()
                listing = current if self._compare_input(listed) else None
            except DataUnavailableError as error:
                self._set_waiting_reason(error)
            if self.changed_input is not None:
                return None
            if listing is None:
                await asyncio.sleep(POLL_SECONDS)
        self.listing = listing
        return await self._build_window(listing)

    async def run(self, is_stalled: Callable[[], bool]) -> None:
        """Check the files on request, and periodically while `is_stalled()` or the last check has failed."""
        while True:
            is_requested = await wait_for_event(self._is_check_requested, POLL_SECONDS)
            self._is_check_requested.clear()
            if self.changed_input is None and (is_requested or self.waiting_reason or is_stalled()):
                await self._check_files()
                self._results.notify_waiters()

    def request_check(self) -> None:
        """Revoke the confirmation, because files were read since. The check runs in the background."""
        self._request_count += 1
        self._deleted_files = None
        self._is_check_requested.set()

    async def wait_until_confirmed(self, is_included: Callable[[FileEntry], bool] = lambda entry: True) -> bool:
        """Return True once the files are confirmed, or False once `changed_input` is set. There is no timeout.

        `is_included` tells whether the result depends on a file of the newest snapshot. Others may have been deleted.
        """
        if self._request_count == 0:
            self.request_check()
        while self.changed_input is None:
            if self._deleted_files is not None and not any(map(is_included, self._deleted_files)):
                return True
            await self._results.get_next_change().wait()
        return False

    def measure_split(self, snapshot: str, split: Split) -> SplitSize:
        """Read the size of a split that no worker has loaded. This blocks."""
        return data_listing.measure_catalog_split(self._location, snapshot, split, self._retrain.spec.settings)

    def locate_file(self, snapshot: str, entry: FileEntry) -> DataFile:
        return data_listing.locate_file(self._location, snapshot, entry)

    async def _list_storage(self, trusts_cache: bool = False) -> tuple[RetrainInput, WindowListing]:
        spec = self._retrain.spec
        seconds = self._term.listing_durations.compute_timeout(spec, trusts_cache, SLOW_LISTING_SECONDS)
        reason = f"waiting for the storage: the listing of {spec.snapshot!r} has taken more than {seconds:.0f} s"

        def report_slow_listing() -> None:
            self.waiting_reason = self.waiting_reason or reason

        timer = asyncio.get_running_loop().call_later(seconds, report_slow_listing)
        try:
            return await list_retrain_files(self._term, self._config, self._retrain, trusts_cache=trusts_cache)
        finally:
            timer.cancel()

    async def _check_files(self) -> None:
        assert self.listing is not None
        request_count = self._request_count
        try:
            listed, current = await self._list_storage()
        except DetnewtonError as error:
            self._set_waiting_reason(error)
            if isinstance(error, IncompleteSnapshotError | InputError):  # The storage has answered.
                self._deleted_files = None
            return
        deleted_files: list[FileEntry] | None = []
        if not self._compare_input(listed):
            deleted_files = await run_in_daemon_thread(_find_deleted_files, self.listing, current)
        elif _list_change_digests(current) != _list_change_digests(self.listing):
            self.changed_input, deleted_files = listed, None
        self._deleted_files = deleted_files if request_count == self._request_count else None

    def _compare_input(self, listed: RetrainInput) -> bool:
        """Return whether `listed` has the files of the submission. If not, set `waiting_reason` or `changed_input`."""
        self.waiting_reason = ""
        if listed.spec == self._retrain.spec:
            return True
        if listed.file_count < self._retrain.file_count:  # A rewrite may be in progress, under the old marker.
            self._set_waiting_reason(
                f"it has {listed.file_count} of the {self._retrain.file_count} files that it had at the submission; "
                "restore the others, or submit it again"
            )
        else:
            self.changed_input = listed
        return False

    def _set_waiting_reason(self, cause: Exception | str) -> None:
        self.waiting_reason = f"{SNAPSHOT_WAIT_PREFIX}{cause}"

    async def _build_window(self, listing: WindowListing) -> Window:
        spec, entries = listing.spec, listing.snapshots[0].files.entries

        def read_feature_names() -> tuple[list[str], list[str]]:
            selected = select_schema_files(entries, lambda entry: entry.byte_count)
            files = [data_listing.locate_file(self._location, spec.snapshot, entry) for entry in selected]
            return find_feature_names(files, spec.settings.get_data_settings())

        def measure_row_group() -> int:
            splittable = (entry for entry in entries if entry.is_splittable)
            if (largest := max(splittable, key=lambda entry: entry.byte_count, default=None)) is None:
                return 0
            file = data_listing.locate_file(self._location, spec.snapshot, largest)
            return data_listing.measure_row_group(file, spec.settings)

        names, unselected_names, byte_count = list[str](), list[str](), 0
        with suppress(Exception):  # The workers then read the files, and report the cause.
            async with asyncio.timeout(SCHEMA_TIMEOUT_SECONDS):
                (names, unselected_names), byte_count = await asyncio.gather(
                    run_in_daemon_thread(read_feature_names), run_in_daemon_thread(measure_row_group)
                )
        catalogs = [snapshot.catalog for snapshot in listing.snapshots]
        return Window(
            catalogs=catalogs,
            feature_names=names or None,
            unselected_names=unselected_names if names else None,
            row_group_byte_count=byte_count,
        )


def _list_change_digests(listing: WindowListing) -> list[dict[str, str]]:
    return [snapshot.catalog.change_digests for snapshot in listing.snapshots]


def _find_deleted_files(submitted: WindowListing, current: WindowListing) -> list[FileEntry] | None:
    """Return the files that the newest snapshot has lost, or None if the windows differ in any other file."""
    submitted_files, current_files = (set(listing.snapshots[0].files.entries) for listing in (submitted, current))
    if submitted.spec.window_digest != current.spec.window_digest or not current_files < submitted_files:
        return None
    if _list_change_digests(submitted)[1:] != _list_change_digests(current)[1:]:
        return None
    return list(submitted_files - current_files)
