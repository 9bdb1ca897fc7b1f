"""A retrain's files: the listing that seals them, and the listings that seal them again."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from operator import attrgetter

from msgspec.structs import replace

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.control.state import FileSet, Retrain
from detnewton.datasets import listing as data_listing
from detnewton.datasets.markers import has_withdrawn_marker
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX
from detnewton.formats.snapshot_manifest import MarkerIdentities, Window
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.loading.feature_names import find_feature_names, merge_id_columns, select_schema_files
from detnewton.model.id_types import StoredIdColumn
from detnewton.nodes.coordinator.inputs.listing import (
    SLOW_LISTING_SECONDS,
    build_attempt_spec,
    build_spec,
    identify_files,
)
from detnewton.nodes.coordinator.inputs.snapshots import (
    IncompleteSnapshotError,
    create_location,
)
from detnewton.nodes.coordinator.inputs.window import WindowListing
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.readers.errors import DataUnavailableError, translate_read_errors

POLL_SECONDS = 1.0
"""The pause between two listings for a retrain that waits."""
SCHEMA_TIMEOUT_SECONDS = 2.0
"""After this time, the leader leaves reading the feature names to the workers."""


class FileWatcher:
    """Call `wait_for_window`, then keep `run` running. No method writes to the store, so any may be cancelled.

    The attempt's listing is its seal, and nothing is listed before a publication. The window is *resealed*, which
    means listed again, only for a cause: see `require_reseal`, `suggest_reseal` and `run`.
    """

    def __init__(self, term: LeaderTerm, retrain: Retrain) -> None:
        assert retrain.attempt.files is not None
        self.waiting_reason = ""
        """Why there is no window yet, or why the last reseal has not found the sealed files."""
        self.changed_files: FileSet | None = None
        """Those of the next attempt, once the window differs from the one that this attempt has fixed."""
        self.listing: WindowListing | None = None
        self._term = term
        self._location = create_location(term.config.snapshots)
        self._files = retrain.attempt.files
        self._retrain = retrain
        self._is_reseal_due = asyncio.Event()
        self._is_marker_check_due = asyncio.Event()
        self._marker_identities: MarkerIdentities = {}
        """Of the newest snapshot, at the last listing that found the sealed files."""
        self._request_count = 0
        """The calls of `require_reseal` and `suggest_reseal` so far."""
        self._required_count = 0
        """`_request_count` at the last `require_reseal`."""
        self._answered_count = 0
        """`_request_count` at the start of the last reseal that the storage has answered."""
        self._is_storage_failing = False
        """The last reseal has met an outage, or the current one is slow."""
        self._deleted_files: list[FileEntry] | None = []
        """The files of the newest snapshot that the last answered reseal lacked. None if it found other differences."""
        self._results = ChangeNotifier()

    async def wait_for_window(self) -> Window | None:
        """Return the window of the attempt, or None if `changed_files` is set instead."""
        listing = await self._term.lister.find_seal(self._term.state, self._retrain)
        if self._files.table_version:
            return await self._wait_for_table(listing)
        while listing is None:
            try:
                current = await self._list_storage(trusts_cache=True)
                if current.has_cached_snapshots and identify_files(current).digest != self._files.digest:
                    current = await self._list_storage()
                listing = current if self._compare_files(current) else None
            except DataUnavailableError as error:
                self._set_waiting_reason(error)
            if self.changed_files is not None:
                return None
            if listing is None:
                await asyncio.sleep(POLL_SECONDS)
        self._is_storage_failing = False
        self.listing, self._marker_identities = listing, listing.snapshots[0].marker_identities
        return await self._build_window(listing)

    async def _wait_for_table(self, listing: WindowListing | None) -> Window | None:
        while self.changed_files is None:
            try:
                self.listing = listing or await self._list_storage(table_version=self._files.table_version)
                if (files := identify_files(self.listing)).digest != self._files.digest:
                    self.changed_files = files
                    break
                window, self.waiting_reason = await self._build_window(self.listing), ""
                return window
            except DetnewtonError as error:
                if self.listing and isinstance(error, InputError):
                    raise
                self._set_waiting_reason(error)
            await self._replace_unreadable_version()
            await asyncio.sleep(0 if self.changed_files else POLL_SECONDS)
        return None

    async def _replace_unreadable_version(self) -> None:
        """Set `changed_files` to the table's latest version, if the log or a file of the attempt's one is deleted."""

        def has_deleted_file(listing: WindowListing, latest: WindowListing) -> bool:
            paths = {entry.path for item in latest.snapshots for entry in item.listed_files}
            entries = (entry for item in listing.snapshots for entry in item.listed_files if entry.path not in paths)
            files = (self.locate_file("", entry) for entry in entries)
            with translate_read_errors("a file of the table"):
                return any(file.store.find_file(file.path) is None for file in files)

        with suppress(DetnewtonError):
            latest, version = await self._list_storage(), self._files.table_version
            if latest.spec.table_version != version and (
                self.listing is None or await run_in_daemon_thread(has_deleted_file, self.listing, latest)
            ):
                self.changed_files = replace(identify_files(latest), unreadable_version=version)

    async def run(self, is_stalled: Callable[[], bool]) -> None:
        """Reseal on request, and periodically while `is_stalled()` or the last reseal has failed."""
        await run_until_first_exit(self._run_reseals(is_stalled), self._run_marker_checks())

    @property
    def has_marker_file(self) -> bool:
        """Whether a writer must withdraw a file before it changes the newest snapshot, which `check_marker` notices."""
        assert self.listing is not None
        return any(name == self.listing.marker for _, name in self._marker_identities)

    def check_marker(self) -> None:
        """Require a reseal if the newest snapshot's marker or manifest was withdrawn. Nothing waits for this check."""
        self._is_marker_check_due.set()

    def require_reseal(self) -> None:
        """Let `wait_until_sealed` wait for a listing that starts after this call, however long the storage fails."""
        self.suggest_reseal()
        self._required_count = self._request_count

    def suggest_reseal(self) -> None:
        """Let `wait_until_sealed` wait for a listing that starts after this call, unless the storage fails."""
        self._request_count += 1
        self._is_reseal_due.set()

    def is_sealed(self, is_included: Callable[[FileEntry], bool] = lambda entry: True) -> bool:
        """Return whether no reseal is outstanding, and none has found the files changed or incomplete.

        `is_included` tells whether the result depends on a file of the newest snapshot. Others may have been deleted.
        """
        if self.changed_files is not None:
            return False
        if self._files.table_version:  # A version is immutable.
            return True
        awaited_count = self._required_count if self._is_storage_failing else self._request_count
        if self._answered_count < awaited_count or self._deleted_files is None:
            return False
        return not any(map(is_included, self._deleted_files))

    async def wait_until_sealed(self, is_included: Callable[[FileEntry], bool] = lambda entry: True) -> bool:
        """Return True once `is_sealed`, or False once `changed_files` is set. There is no timeout."""
        while self.changed_files is None and not self.is_sealed(is_included):
            await self._results.get_next_change().wait()
        return self.changed_files is None

    async def _run_reseals(self, is_stalled: Callable[[], bool]) -> None:
        while True:
            is_requested = await wait_for_event(self._is_reseal_due, POLL_SECONDS)
            self._is_reseal_due.clear()
            if self._files.table_version:
                if self.changed_files is None and is_stalled():
                    await self._replace_unreadable_version()
            elif self.changed_files is None and (is_requested or self.waiting_reason or is_stalled()):
                await self._reseal_window()
            self._results.notify_waiters()

    async def _run_marker_checks(self) -> None:
        while await self._is_marker_check_due.wait():
            self._is_marker_check_due.clear()
            if self.listing and (identities := self._marker_identities):
                arguments = self.listing.location, self.listing.spec.snapshot, identities
                with suppress(DetnewtonError):  # An outage withdraws nothing.
                    if await run_in_daemon_thread(has_withdrawn_marker, *arguments):
                        self.require_reseal()

    def measure_split(self, snapshot: str, split: Split) -> SplitSize:
        """Read the size of a split that no worker has loaded. This blocks."""
        return data_listing.measure_catalog_split(self._location, snapshot, split, self._retrain.request.settings)

    def locate_file(self, snapshot: str, entry: FileEntry) -> DataFile:
        return data_listing.locate_file(self._location, snapshot, entry)

    async def _list_storage(self, trusts_cache: bool = False, table_version: str | None = None) -> WindowListing:
        term, retrain, spec = self._term, self._retrain, build_spec(self._retrain.request)
        seconds = term.lister.durations.compute_timeout(spec, trusts_cache, SLOW_LISTING_SECONDS)
        reason = f"waiting for the storage: the listing of {spec.snapshot!r} has taken more than {seconds:.0f} s"

        def report_slow_listing() -> None:
            self.waiting_reason, self._is_storage_failing = self.waiting_reason or reason, True
            self._results.notify_waiters()

        timer = asyncio.get_running_loop().call_later(seconds, report_slow_listing)
        try:
            return await term.lister.list_files(
                term.state, retrain.request, retrain.attempt, trusts_cache=trusts_cache, table_version=table_version
            )
        finally:
            timer.cancel()

    async def _reseal_window(self) -> None:
        assert self.listing is not None
        request_count = self._request_count
        try:
            current = await self._list_storage()
        except DetnewtonError as error:
            self._set_waiting_reason(error)
            self._is_storage_failing = not isinstance(error, IncompleteSnapshotError | InputError)
            if not self._is_storage_failing:
                self._deleted_files, self._answered_count = None, request_count
            return
        self._is_storage_failing, self._answered_count = False, request_count
        if self._compare_files(current):
            self._deleted_files, self._marker_identities = [], current.snapshots[0].marker_identities
        else:
            self._deleted_files = None  # Other tasks run during the comparison.
            self._deleted_files = await run_in_daemon_thread(_find_deleted_files, self.listing, current)

    def _compare_files(self, listing: WindowListing) -> bool:
        """Return whether `listing` has the files of the attempt. If not, set `waiting_reason` or `changed_files`."""
        self.waiting_reason, files = "", identify_files(listing)
        if files.digest == self._files.digest:
            return True
        if self._has_lost_files(listing):  # A rewrite may be in progress, under the old marker.
            self._set_waiting_reason(
                f"it has {files.file_count} of the {self._files.file_count} files that it had at the submission; "
                "restore the others, or submit it again"
            )
        else:
            self.changed_files = files
        return False

    def _has_lost_files(self, listing: WindowListing) -> bool:
        return listing.snapshots[0].listed_file_count < self._files.file_count

    def _set_waiting_reason(self, cause: Exception | str) -> None:
        self.waiting_reason = f"{SNAPSHOT_WAIT_PREFIX}{cause}"

    async def _build_window(self, listing: WindowListing) -> Window:
        spec, entries = build_attempt_spec(self._retrain, listing), listing.snapshots[0].listed_files

        def read_feature_names() -> tuple[list[str], list[str], list[StoredIdColumn]]:
            selected = select_schema_files(entries, lambda entry: entry.byte_count, spec.settings)
            files = [data_listing.locate_file(self._location, spec.snapshot, entry) for entry in selected]
            names, unselected_names, id_columns = find_feature_names(
                files, settings := spec.settings.get_data_settings()
            )
            older_files = [
                data_listing.locate_file(
                    self._location, item.snapshot, max(item.listed_files, key=attrgetter("byte_count"))
                )
                for item in listing.snapshots[1:]
                if id_columns and item.listed_files
            ]
            return names, unselected_names, merge_id_columns(id_columns, files, older_files, settings)

        def measure_row_group() -> int:
            splittable = (entry for entry in entries if entry.is_splittable)
            if (largest := max(splittable, key=lambda entry: entry.byte_count, default=None)) is None:
                return 0
            file = data_listing.locate_file(self._location, spec.snapshot, largest)
            return data_listing.measure_row_group(file, spec.settings)

        names, unselected_names, id_columns, byte_count = list[str](), list[str](), list[StoredIdColumn](), 0
        with suppress(Exception):  # The workers then read the files, and report the cause.
            async with asyncio.timeout(SCHEMA_TIMEOUT_SECONDS):
                (names, unselected_names, id_columns), byte_count = await asyncio.gather(
                    run_in_daemon_thread(read_feature_names), run_in_daemon_thread(measure_row_group)
                )
        if not names and listing.snapshots[0].has_declared_files:  # No worker lists them.
            names, unselected_names, id_columns = await run_in_daemon_thread(read_feature_names)
        return Window(
            catalogs=listing.snapshots,
            feature_names=names or None,
            unselected_names=unselected_names if names else None,
            stored_id_columns=id_columns if names else None,
            row_group_byte_count=byte_count,
            site_readers=self._term.config.snapshots.site_readers,
        )


def _list_digests(listing: WindowListing) -> list[tuple[str, dict[str, str]]]:
    return [(snapshot.digest, snapshot.change_digests) for snapshot in listing.snapshots]


def _find_deleted_files(submitted: WindowListing, current: WindowListing) -> list[FileEntry] | None:
    """Return the files that the newest snapshot has lost, or None if the windows differ in any other file."""
    submitted_files, current_files = (set(listing.snapshots[0].listed_files) for listing in (submitted, current))
    if _list_digests(submitted)[1:] != _list_digests(current)[1:] or not current_files < submitted_files:
        return None
    return list(submitted_files - current_files)
