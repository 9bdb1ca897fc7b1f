"""The worker's loop: runs one session for each assignment, and preloads between them."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from operator import attrgetter

from detnewton.concurrency.tasks import run_in_background, run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.data.fingerprint_cache import FingerprintCache
from detnewton.data.pipeline import SplitPipeline
from detnewton.errors import InputError
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.nodes.worker.engine import PartResult
from detnewton.nodes.worker.failures import describe_error
from detnewton.nodes.worker.fingerprints import poll_reports
from detnewton.nodes.worker.host import SplitHost
from detnewton.nodes.worker.inventory import Listing, Storage
from detnewton.nodes.worker.listing_requests import ListingResponder
from detnewton.nodes.worker.session import Session, SessionMemory
from detnewton.numerics.split_rows import warm_up_kernels
from detnewton.retrain.messages import Acknowledgement, Assignment, Rejection, RejectionReason, RoundRequest
from detnewton.scheduler.messages import Allocation, Inventory

logger = logging.getLogger(__name__)

_LISTING_PAUSE_FACTOR = 20
"""Listing again takes at most a twentieth of the time."""
_COMPLETE_LISTING_SECONDS = 5.0
_FINGERPRINT_POLL_SECONDS = 1.0
"""While files are being hashed or cannot be read, the fingerprints so far are reported at this interval."""
_MAX_OTHER_SPLIT_COUNT = 4096
"""That are not cached for this window and these settings. Another model's retrain may find them cached."""


class WorkerService:
    """Create it on the event loop. Every message passes through `uplink.send_message`."""

    def __init__(self, storage: Storage, memory_limit: int, thread_count: int, preload: Preload | None = None) -> None:
        self._listings = ListingResponder(storage, lambda report: self.uplink.send_message(report))
        self.uplink: Uplink = Uplink(self, on_listing_request=self._listings.set_request)
        self._loop = asyncio.get_running_loop()
        self._preload = preload
        self._state_changed, self._has_event, self._needs_listing = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._pipeline = SplitPipeline(memory_limit, thread_count, lambda: self._call_on_loop(self._has_event.set))
        self._storage = replace(storage, count_bytes=self._pipeline.count_read_bytes)
        self._has_new_files = asyncio.Event()
        self._fingerprints = FingerprintCache(
            lambda: self._call_on_loop(self._has_new_files.set), self._pipeline.count_read_bytes
        )
        self._memory = SessionMemory(itertools.count(time.time_ns() // 1000))
        self._host: SplitHost | None = None
        self._session: Session | None = None
        """The last one. It continues if its assignment returns after a lost connection."""
        self._is_assigned = False
        self._has_session_ended = asyncio.Event()
        self._idle_start_byte_count = 0
        """`SplitPipeline.read_byte_count` at the last change of `_is_assigned`."""

    def handle_link_opened(self, link: Link) -> None:
        """Nothing is sent until the hub sends an assignment."""

    def handle_link_closed(self) -> None:
        """The uplink reports the loss of the assignment by itself."""

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        if not self._is_assigned and (byte_count := self._pipeline.read_byte_count - self._idle_start_byte_count):
            logger.info("read between retrains", extra={"byte_count": byte_count})
        self._idle_start_byte_count = self._pipeline.read_byte_count
        self._is_assigned, session = assignment is not None, self._session
        if assignment is not None:
            self._stop_refresh()
        if assignment is not None and session is not None and assignment == session.assignment:
            session.handle_new_path(time.monotonic())
        elif assignment is not None:
            host, self._preload = self._replace_host(assignment), None
            self._session = Session(
                self._storage.identity.name,
                assignment,
                host,
                self._memory,
                lambda *item: self.uplink.send_message(*item),
            )
        if assignment is None or session is not self._session:
            self._has_session_ended.set()
        self._state_changed.set()

    def handle_allocation(self, allocation: Allocation) -> None:
        self._apply_event(lambda session: session.handle_allocation(allocation))

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, slot: str = "") -> None:
        self._apply_event(lambda session: session.handle_request(request, reference_blob, time.monotonic()))

    def handle_preload(self, preload: Preload) -> None:
        self._preload = preload
        if not self._is_assigned:
            self._state_changed.set()

    def handle_rejection(self, rejection: Rejection) -> None:
        logger.info("message rejected", extra={"reason": rejection.reason, "detail": rejection.detail})
        self._apply_event(lambda session: session.handle_rejection(rejection))
        if rejection.reason is RejectionReason.UNVERIFIED_COPIES:
            self._has_new_files.set()
        if rejection.reason is RejectionReason.OUTDATED_LISTING:
            self._needs_listing.set()

    def handle_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        self._apply_event(lambda session: session.handle_acknowledgement(acknowledgement))

    async def run(self) -> None:
        async with run_in_background(self._listings.run()):
            await self._run_sessions()

    async def _run_sessions(self) -> None:
        await run_in_daemon_thread(warm_up_kernels)
        while True:
            self._state_changed.clear()
            if self._is_assigned and (session := self._session) and (host := self._host):
                work = [
                    self._advance_session(session, host),
                    self._refresh_inventory(session, host),
                    self._report_fingerprints(session, host),
                ]
            else:
                work = [self._prepare_next_retrain()]
            await run_until_first_exit(*work, self._wait_for_change())

    async def drain_session(self, notice_seconds: float) -> None:
        """Hand the splits over. Return when the assignment ends, or after `notice_seconds`."""
        if self._is_assigned:
            logger.info("leaving the retrain", extra={"notice_seconds": notice_seconds})
            self._has_session_ended.clear()
            self._apply_event(Session.handle_notice)
            await wait_for_event(self._has_session_ended, notice_seconds)

    async def _wait_for_change(self) -> None:
        await self._state_changed.wait()

    def _replace_host(self, assignment: Assignment) -> SplitHost:
        def finish_part(number: int, result: PartResult | None) -> None:
            self._call_on_loop(lambda: self._apply_event(lambda s: s.finish_part(number, result, time.monotonic())))

        self.handle_request(None, None)
        self._stop_refresh()
        listing, old = Listing(self._storage.location), self._session.assignment if self._session else None
        get_listing_key = attrgetter("retrain_id", "attempt", "snapshots")
        if self._host and old and get_listing_key(old) == get_listing_key(assignment):
            listing = self._host.listing  # A storage outage during a failover must not withdraw the cached splits.
        self._session = None
        self._host = SplitHost(
            self._storage.identity, assignment, listing, self._pipeline, self._fingerprints, finish_part, self._host
        )
        return self._host

    def _stop_refresh(self) -> None:
        if self._host and self._host.refresh:
            self._host.refresh.stop_refresh()

    def _apply_event(self, event: Callable[[Session], None]) -> None:
        if self._session is not None:
            event(self._session)
            self._has_event.set()

    def _call_on_loop(self, callback: Callable[[], None]) -> None:
        with suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(callback)

    async def _advance_session(self, session: Session, host: SplitHost) -> None:
        while session is self._session:
            self._has_event.clear()
            had_failures, wake_time = host.has_failures, session.advance(time.monotonic())
            if host.has_failures and not had_failures:
                self._needs_listing.set()
            await wait_for_event(self._has_event, None if math.isinf(wake_time) else wake_time - time.monotonic())

    async def _refresh_inventory(self, session: Session, host: SplitHost) -> None:
        """List the files, and again from time to time, because copies may arrive or disappear."""
        backoff, assignment = Backoff(), session.assignment
        if (cached_keys := self._find_cached_keys(host, False) if host.listing.snapshots else None) is not None:
            self._report_inventory(session, host, cached_keys)  # A new leader need not wait for another listing.
        while True:
            self._needs_listing.clear()
            start_time, listing_request = time.monotonic(), session.listing_request
            listing = await run_in_daemon_thread(self._storage.list_window, assignment, host.listing, host.has_failures)
            if session is not self._session:
                return
            pause_seconds = _LISTING_PAUSE_FACTOR * (time.monotonic() - start_time)
            if (error := listing.find_error()) and str(error) != str(host.listing.find_error()):
                logger.warning("cannot list the snapshot: %s", describe_error(error))
            host.listing = listing
            cached_keys = self._find_cached_keys(host, True) if cached_keys is None else cached_keys
            self._report_inventory(session, host, cached_keys, listing_request)
            delay_seconds = _COMPLETE_LISTING_SECONDS if listing.is_complete else backoff.draw_delay()
            await wait_for_event(self._needs_listing, max(delay_seconds, pause_seconds))

    def _report_inventory(
        self, session: Session, host: SplitHost, cached_keys: list[int], listing_request: str = ""
    ) -> None:
        listing, error = host.listing, host.listing.find_error()
        session.set_inventory(
            Inventory(
                retrain_id=session.assignment.retrain_id,
                assignment_number=session.assignment.number,
                worker=self._storage.identity.name,
                holdings=[item.holding for item in listing.snapshots.values()],
                repeated_snapshots=listing.repeated_snapshots,
                listing_request=listing_request,
                cached_keys=cached_keys,
                feature_names=listing.feature_names,
                unselected_names=listing.unselected_names,
                schema_paths=listing.schema_paths,
                row_group_byte_count=listing.row_group_byte_count,
                thread_count=self._pipeline.thread_count,
                capacity=self._pipeline.estimate_capacity(),
                memory_limit=self._pipeline.memory_limit,
                error=describe_error(error) if error else "",
                is_input_error=isinstance(error, InputError),
            )
        )
        self._has_new_files.set()

    async def _report_fingerprints(self, session: Session, host: SplitHost) -> None:
        timeout_seconds = None
        while True:
            await wait_for_event(self._has_new_files, timeout_seconds)
            self._has_new_files.clear()
            listing, start_time = host.listing, time.monotonic()
            snapshots = [
                name for name in listing.snapshots if self._storage.is_private or name in session.copied_snapshots
            ]
            reports, is_complete = await run_in_daemon_thread(
                poll_reports, self._fingerprints, session.assignment, listing, snapshots, host.list_preloading_files()
            )
            pause_seconds = _LISTING_PAUSE_FACTOR * (time.monotonic() - start_time)
            timeout_seconds = None if is_complete else max(_FINGERPRINT_POLL_SECONDS, pause_seconds)
            if session is self._session and listing is host.listing:
                session.add_fingerprints(reports)

    def _find_cached_keys(self, host: SplitHost, is_new_session: bool) -> list[int]:
        memory, is_pooled, newest = (
            self._memory,
            self._storage.identity.shard is None,
            next(iter(host.listing.snapshots)),
        )
        if is_new_session and not (is_pooled and any(snapshot == newest for snapshot, _ in memory.splits.values())):
            memory.splits |= (preloaded := host.preload_splits())
            memory.unconfirmed_keys = set(preloaded if is_pooled else ())
        keys = host.select_cached_splits(memory.splits)
        if is_new_session and not (self._session and self._session.has_allocation):
            cached_keys, window = set(keys), host.listing.snapshots
            others = [key for key in memory.splits if key not in cached_keys]
            memory.splits = {key: memory.splits[key] for key in others[-_MAX_OTHER_SPLIT_COUNT:] + keys}
            hashed_keys = cached_keys | {key for key, (snapshot, _) in memory.splits.items() if snapshot not in window}
            memory.content_hashes = {key: value for key, value in memory.content_hashes.items() if key in hashed_keys}
        return keys

    async def _prepare_next_retrain(self) -> None:
        preload, backoff = self._preload, Backoff()
        if self._host and self._host.refresh:
            self.handle_request(None, None)
            await run_in_daemon_thread(self._host.refresh.refresh_splits)
        if self._storage.identity.shard is None:
            await run_in_daemon_thread(self._pipeline.prepare_headroom)
        elif preload is not None:
            snapshots, settings = preload.snapshots, preload.data_settings
            assignment = Assignment(
                retrain_id="", epoch=0, snapshots=snapshots, data_settings=settings, needs_feature_names=True
            )
            host = self._replace_host(assignment)
            while not host.listing.feature_names and not isinstance(host.listing.find_error(), InputError):
                await asyncio.sleep(backoff.draw_delay() if host.listing.snapshots else 0)
                host.listing = await run_in_daemon_thread(self._storage.list_window, assignment, host.listing)
            self._memory.splits |= host.preload_splits()
            file_count = len(host.listing.snapshots[snapshots[0]].files or ())
            logger.info("preloading", extra={"snapshot": snapshots[0], "file_count": file_count})
            if self._storage.is_private:
                while host.list_preloading_files():
                    await wait_for_event(self._state_changed, _FINGERPRINT_POLL_SECONDS)
                await run_in_daemon_thread(poll_reports, self._fingerprints, assignment, host.listing, snapshots, ())
        await self._state_changed.wait()
