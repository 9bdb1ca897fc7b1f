"""The worker's loop: routes the leader's messages to the slots of its retrains, and prepares the next ones."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

import msgspec

from detnewton.cache.matrix_memory import find_vector_error
from detnewton.cache.pipeline import SplitPipeline
from detnewton.concurrency.tasks import run_in_background, run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.listing_requests import ListingResponder
from detnewton.nodes.worker.processors import Processors
from detnewton.nodes.worker.refresh import SummaryRefresh
from detnewton.nodes.worker.session import Session
from detnewton.nodes.worker.slot import SharedResources, WorkerSlot
from detnewton.numerics.split_rows import warm_up_kernels
from detnewton.training.retrain.messages import Acknowledgement, Assignment, Rejection, RoundRequest, WorkerMessage
from detnewton.training.scheduler.messages import Allocation, WorkerProgress

logger = logging.getLogger(__name__)

_PRELOAD_SLOT = ""
_RETRAIN_COUNT_SECONDS = 0.5
"""The reports of all slots share one estimate for this long, because it examines every chunk."""


class WorkerService:
    """Create it on the event loop. Every message passes through `uplink.send_message`."""

    def __init__(self, storage: Storage, memory_limit: int, thread_count: int, preload: Preload | None = None) -> None:
        self._listings = ListingResponder(storage, lambda report: self.uplink.send_message(report))
        self.uplink: Uplink = Uplink(
            self,
            on_listing_request=self._listings.add_request,
            accepts_vectors=lambda byte_count: find_vector_error(byte_count, memory_limit) is None,
        )
        self._loop = asyncio.get_running_loop()
        self._preload = preload
        self._pipeline = SplitPipeline(memory_limit, thread_count, lambda: None)
        self._resources = SharedResources(
            replace(storage, count_bytes=self._pipeline.count_read_bytes),
            self._pipeline,
            Processors(thread_count),
            FingerprintCache(lambda: self._call_on_loop(self._report_new_files), self._pipeline.count_read_bytes),
            [],
            self._send_slot_message,
            self._call_on_loop,
        )
        self._slots: dict[str, WorkerSlot] = {}
        self._new_slots: asyncio.Queue[WorkerSlot] = asyncio.Queue()
        self._leaving_slots: set[str] = set()
        """Those whose sessions hand their splits over."""
        self._ended_slots: set[str] = set()
        """Those that have lost their assignments, and keep their requests in case a connection was lost."""
        self._state_changed, self._has_left = asyncio.Event(), asyncio.Event()
        self._refresh: SummaryRefresh | None = None
        self._idle_start_byte_count = 0
        """`SplitPipeline.read_byte_count` at the last change of an assignment."""
        self._max_retrain_counts: dict[str, int] = {}
        """By slot."""
        self._retrain_count_time = -math.inf

    @property
    def _is_assigned(self) -> bool:
        return any(slot.is_assigned for slot in self._slots.values())

    def handle_link_opened(self, link: Link) -> None:
        """Nothing is sent until the hub sends an assignment."""

    def handle_link_closed(self) -> None:
        """The uplink reports the loss of the assignments by itself."""

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        if not self._is_assigned and (byte_count := self._pipeline.read_byte_count - self._idle_start_byte_count):
            logger.info("read between retrains", extra={"byte_count": byte_count})
        self._idle_start_byte_count = self._pipeline.read_byte_count
        if assignment is not None:
            self._preload = None
            self._stop_refresh()
            self._ended_slots.discard(slot)
        else:
            self._ended_slots.add(slot)
        if not self._get_slot(slot).set_assignment(assignment):
            self._leaving_slots.discard(slot)
        if not self._leaving_slots:
            self._has_left.set()
        self._state_changed.set()

    def handle_allocation(self, allocation: Allocation) -> None:
        self._get_slot(allocation.slot).apply_event(lambda session: session.handle_allocation(allocation))

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, slot: str) -> None:
        if request is not None:
            self._release_ended_slots()
        self._get_slot(slot).handle_request(request, reference_blob)

    def handle_preload(self, preload: Preload) -> None:
        self._preload = preload
        if not self._is_assigned and self._refresh is None:
            self._state_changed.set()

    def handle_rejection(self, rejection: Rejection) -> None:
        logger.info("message rejected", extra={"reason": rejection.reason, "detail": rejection.detail})
        for name, slot in self._slots.items():
            if rejection.slot in (None, name):
                slot.handle_rejection(rejection)

    def handle_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        for slot in self._slots.values():
            if slot.has_retrain(acknowledgement.tag.retrain_id):
                slot.apply_event(lambda session: session.handle_acknowledgement(acknowledgement))

    async def run(self) -> None:
        async with run_in_background(self._listings.run()):
            await run_in_daemon_thread(warm_up_kernels)
            await run_until_first_exit(self._run_slots(), self._use_idle_time())

    async def drain_session(self, notice_seconds: float) -> None:
        """Hand the splits over. Return when the present assignments have ended, or after `notice_seconds`."""
        self._leaving_slots = {name for name, slot in self._slots.items() if slot.is_training}
        if self._leaving_slots:
            logger.info("leaving the retrain", extra={"notice_seconds": notice_seconds})
            self._has_left.clear()
            for name in self._leaving_slots:
                self._slots[name].apply_event(Session.handle_notice)
            await wait_for_event(self._has_left, notice_seconds)

    def _send_slot_message(self, message: WorkerMessage, is_repeat: bool) -> None:
        if isinstance(message, WorkerProgress):
            if (now := self._loop.time()) >= self._retrain_count_time + _RETRAIN_COUNT_SECONDS:
                self._max_retrain_counts, self._retrain_count_time = self._pipeline.estimate_retrain_counts(), now
            names = (name for name, slot in self._slots.items() if slot.has_retrain(message.retrain_id))
            count = max((self._max_retrain_counts.get(name, 0) for name in names), default=0)
            message = msgspec.structs.replace(message, max_retrain_count=count)
        self.uplink.send_message(message, is_repeat)

    def _get_slot(self, name: str) -> WorkerSlot:
        if name not in self._slots:
            self._slots[name] = WorkerSlot(name, self._resources)
            self._new_slots.put_nowait(self._slots[name])
        return self._slots[name]

    def _release_ended_slots(self) -> None:
        """Other work is about to take their splits and their share of the memory limit."""
        while self._ended_slots:
            slot = self._slots[self._ended_slots.pop()]
            slot.handle_request(None, None)
            if slot.host:
                slot.host.release_caches()

    async def _run_slots(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task((await self._new_slots.get()).run())

    async def _use_idle_time(self) -> None:
        while True:
            self._state_changed.clear()
            work = [] if self._is_assigned else [self._prepare_next_retrain()]
            await run_until_first_exit(*work, self._wait_for_change())

    async def _wait_for_change(self) -> None:
        await self._state_changed.wait()

    async def _prepare_next_retrain(self) -> None:
        self._stop_refresh()
        hosts = {name: slot.host for name, slot in self._slots.items() if slot.host}
        if anchors := {name: host.renewal_anchor for name, host in hosts.items() if host.renewal_anchor}:
            for name in anchors:
                self._slots[name].handle_request(None, None)
            self._refresh = SummaryRefresh(self._pipeline, anchors)
            await run_in_daemon_thread(self._refresh.refresh_splits)
            self._refresh = None
            for name in anchors:
                hosts[name].renewal_anchor = None
        storage = self._resources.storage
        if self._preload is not None and (storage.identity.shard is not None or storage.is_private):
            self._release_ended_slots()
            await self._get_slot(_PRELOAD_SLOT).preload_window(self._preload)
        elif storage.identity.shard is None:
            await run_in_daemon_thread(self._pipeline.prepare_headroom)
        await self._wait_for_change()

    def _stop_refresh(self) -> None:
        if self._refresh:
            self._refresh.stop_refresh()
            self._refresh = None

    def _report_new_files(self) -> None:
        for slot in self._slots.values():
            slot.has_new_files.set()

    def _call_on_loop(self, callback: Callable[[], object]) -> None:
        with suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(callback)
