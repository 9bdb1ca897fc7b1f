"""One slot of a worker: runs a session for each of its assignments, and reports the files for it."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from detnewton.cache.pipeline import SplitPipeline
from detnewton.concurrency.tasks import run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.errors import InputError
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.worker.engine import PartResult
from detnewton.nodes.worker.failures import describe_error
from detnewton.nodes.worker.fingerprints import poll_reports
from detnewton.nodes.worker.host import SplitHost
from detnewton.nodes.worker.inventory import Listing, Storage
from detnewton.nodes.worker.processors import Processors
from detnewton.nodes.worker.session import Session, SessionMemory
from detnewton.training.retrain.messages import (
    Assignment,
    Rejection,
    RoundRequest,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import Inventory

logger = logging.getLogger(__name__)

_LISTING_PAUSE_FACTOR = 20
"""Listing again takes at most a twentieth of the time, unless that needs a pause above the following limits."""
_MAX_PAUSE_SECONDS = 30.0
_MAX_INCOMPLETE_PAUSE_SECONDS = 5.0
"""While the leader may be waiting for files or fingerprints. The duration of a failure is that of its timeout."""
_COMPLETE_LISTING_SECONDS = 5.0
_FINGERPRINT_POLL_SECONDS = 1.0
"""While files are being hashed or cannot be read, the fingerprints so far are reported at this interval."""
_MAX_OTHER_SPLIT_COUNT = 4096
"""That are not cached for this window. Another retrain may find them cached."""


def _compute_pause(start_time: float, is_complete: bool) -> float:
    max_seconds = _MAX_PAUSE_SECONDS if is_complete else _MAX_INCOMPLETE_PAUSE_SECONDS
    return min(_LISTING_PAUSE_FACTOR * (time.monotonic() - start_time), max_seconds)


class SharedResources(NamedTuple):
    """What the slots of a worker have in common."""

    storage: Storage
    pipeline: SplitPipeline
    processors: Processors
    fingerprints: FingerprintCache
    memories: list[SessionMemory]
    send_message: Callable[[WorkerMessage, bool], None]
    call_on_loop: Callable[[Callable[[], object]], None]


class WorkerSlot:
    def __init__(self, name: str, resources: SharedResources) -> None:
        self.host: SplitHost | None = None
        self.is_assigned = False
        self.has_new_files = asyncio.Event()
        self._name = name
        self._resources = resources
        self._storage, self._pipeline = resources.storage, resources.pipeline
        self._has_event, self._needs_listing, self._has_changed = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._memory = SessionMemory(itertools.count(time.time_ns() // 1000))
        resources.memories.append(self._memory)
        self._session: Session | None = None
        """The last one. It continues if its assignment returns after a lost connection."""

    @property
    def is_training(self) -> bool:
        """Whether it is assigned to a retrain, and not to the probe for the data that a partial model lacks."""
        return self.is_assigned and self._session is not None and self._session.assignment.attempt > 0

    def set_assignment(self, assignment: Assignment | None) -> bool:
        """Return whether the session continues."""
        self.is_assigned, session = assignment is not None, self._session
        self._has_changed.set()
        if assignment is None:
            self._pipeline.close_slot(self._name)
            self._resources.fingerprints.close_slot(self._name)
            return False
        if session is not None and assignment == session.assignment:
            session.handle_new_path(time.monotonic())
        else:
            name, host = self._storage.identity.name, self._replace_host(assignment)
            self._session = Session(name, assignment, host, self._memory, self._resources.send_message)
        self._open_slot(assignment)
        return session is self._session

    def apply_event(self, event: Callable[[Session], None]) -> None:
        if self._session is not None:
            event(self._session)
            self._has_event.set()

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        self.apply_event(lambda session: session.handle_request(request, reference_blob, time.monotonic()))

    def handle_rejection(self, rejection: Rejection) -> None:
        self.apply_event(lambda session: session.handle_rejection(rejection))

    def has_retrain(self, retrain_id: str) -> bool:
        return self._session is not None and self._session.assignment.retrain_id == retrain_id

    async def run(self) -> None:
        """Runs until it is cancelled."""
        while True:
            self._has_changed.clear()
            work = []
            if self.is_assigned and (session := self._session) and (host := self.host):
                work = [
                    self._advance_session(session, host),
                    self._refresh_inventory(session, host),
                    self._report_fingerprints(session, host),
                ]
            await run_until_first_exit(*work, self._wait_for_change())

    async def preload_window(self, preload: Preload) -> None:
        snapshots, settings, backoff = preload.snapshots, preload.data_settings, Backoff()
        assignment = Assignment(
            retrain_id="",
            epoch=0,
            snapshots=snapshots,
            data_settings=settings,
            needs_feature_names=True,
            worker_listed_snapshots=snapshots if self._storage.is_private else [],
        )
        host = self._replace_host(assignment)
        while not host.listing.feature_names and not isinstance(host.listing.find_error(), InputError):
            await asyncio.sleep(backoff.draw_delay() if host.listing.snapshots else 0)
            host.listing = await run_in_daemon_thread(self._storage.list_window, assignment, host.listing)
        self._open_slot(assignment)
        self._memory.splits |= host.preload_splits()
        self._pipeline.close_slot(self._name)
        file_count = len(host.listing.snapshots[snapshots[0]].files or ())
        logger.info("preloading", extra={"snapshot": snapshots[0], "file_count": file_count})
        if self._storage.is_private and self._storage.identity.is_designated:
            while host.list_preloading_files():
                await asyncio.sleep(_FINGERPRINT_POLL_SECONDS)
            fingerprints = self._resources.fingerprints
            await run_in_daemon_thread(poll_reports, fingerprints, assignment, host.listing, True, ())

    async def _wait_for_change(self) -> None:
        await self._has_changed.wait()

    def _open_slot(self, assignment: Assignment) -> None:
        assert self.host is not None
        on_change = partial(self._resources.call_on_loop, self._has_event.set)
        arguments = assignment.priority, assignment.snapshots, self.host.columns, on_change
        if not self._pipeline.open_slot(self._name, *arguments):
            self.handle_request(None, None)  # The request follows again, and then allocates the splits anew.

    def _replace_host(self, assignment: Assignment) -> SplitHost:
        def finish_part(number: int, result: PartResult | None) -> None:
            self._resources.call_on_loop(
                lambda: self.apply_event(lambda s: s.finish_part(number, result, time.monotonic()))
            )

        self.handle_request(None, None)
        listing, old = Listing(self._storage.location), self._session.assignment if self._session else None
        get_listing_key = attrgetter("retrain_id", "attempt", "snapshots")
        if self.host and old and get_listing_key(old) == get_listing_key(assignment):
            listing = self.host.listing  # A storage outage during a failover must not withdraw the cached splits.
        self._session = None
        self.host = SplitHost(
            self._storage.identity,
            assignment,
            listing,
            self._pipeline,
            self._resources.processors,
            self._resources.fingerprints,
            finish_part,
            self.host,
        )
        return self.host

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
            start_time = time.monotonic()
            listing = await run_in_daemon_thread(self._storage.list_window, assignment, host.listing, host.has_failures)
            if session is not self._session:
                return
            pause_seconds = _compute_pause(start_time, listing.is_complete and not listing.find_error())
            if (error := listing.find_error()) and str(error) != str(host.listing.find_error()):
                logger.warning("cannot list the snapshot: %s", describe_error(error))
            host.listing = listing
            cached_keys = self._find_cached_keys(host, True) if cached_keys is None else cached_keys
            self._report_inventory(session, host, cached_keys)
            delay_seconds = _COMPLETE_LISTING_SECONDS if listing.is_complete else backoff.draw_delay()
            await wait_for_event(self._needs_listing, max(delay_seconds, pause_seconds))

    def _report_inventory(self, session: Session, host: SplitHost, cached_keys: list[int]) -> None:
        listing, error = host.listing, host.listing.find_error()
        session.set_inventory(
            Inventory(
                retrain_id=session.assignment.retrain_id,
                assignment_number=session.assignment.number,
                worker=self._storage.identity.name,
                file_inventories=[item.file_inventory for item in listing.snapshots.values()],
                cached_keys=cached_keys,
                feature_names=listing.feature_names,
                unselected_names=listing.unselected_names,
                stored_id_columns=listing.stored_id_columns,
                schema_paths=listing.schema_paths,
                row_group_byte_count=listing.row_group_byte_count,
                thread_count=self._pipeline.thread_count,
                capacity=self._pipeline.estimate_capacity(self._name),
                memory_limit=self._pipeline.memory_limit,
                error=describe_error(error) if error else "",
                is_input_error=isinstance(error, InputError),
            )
        )
        self.has_new_files.set()

    async def _report_fingerprints(self, session: Session, host: SplitHost) -> None:
        timeout_seconds = None
        while True:
            await wait_for_event(self.has_new_files, timeout_seconds)
            self.has_new_files.clear()
            listing, start_time = host.listing, time.monotonic()
            reports, is_complete = await run_in_daemon_thread(
                poll_reports,
                self._resources.fingerprints,
                session.assignment,
                listing,
                self._storage.identity.is_designated,
                host.list_preloading_files(),
            )
            pause_seconds = _compute_pause(start_time, is_complete)
            timeout_seconds = None if is_complete else max(_FINGERPRINT_POLL_SECONDS, pause_seconds)
            if session is self._session and listing is host.listing:
                session.add_fingerprints(reports)

    def _find_cached_keys(self, host: SplitHost, is_new_session: bool) -> list[int]:
        memory, is_pooled, newest = (
            self._memory,
            self._storage.identity.shard is None,
            next(iter(host.listing.snapshots)),
        )
        for other in self._resources.memories if is_new_session else ():
            keys = list(other.splits.keys() - other.unconfirmed_keys - memory.splits.keys())
            memory.splits |= {key: other.splits[key] for key in keys if other.splits[key][0] in host.listing.snapshots}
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
