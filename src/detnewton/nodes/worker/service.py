"""The worker's loop: one session for each assignment, and preloading between them."""

import asyncio
import logging
from contextlib import suppress

from detnewton.concurrency.tasks import run_in_daemon_thread, run_until_first_exit
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.nodes.worker.host import SplitHost
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.session import Session
from detnewton.nodes.worker.whole_pipeline import WholePipeline
from detnewton.numerics.split_rows import warm_up_kernels
from detnewton.retrain.messages import Allocation, Assignment, Rejection, RoundRequest, WorkerMessage

logger = logging.getLogger(__name__)


class WorkerService:
    """Create it on the event loop. Every message passes through `uplink.send_message`."""

    def __init__(self, storage: Storage, memory_limit: int, thread_count: int, preload: Preload | None = None) -> None:
        self.uplink = Uplink(self)
        self._loop = asyncio.get_running_loop()
        self._host = SplitHost(storage, WholePipeline(memory_limit, thread_count, self._notify_load_failure))
        self._session: Session | None = None
        self._preload = preload
        self._state_changed = asyncio.Event()

    def handle_link_opened(self, link: Link) -> None:
        """Nothing is sent until the hub sends an assignment."""

    def handle_link_closed(self) -> None:
        """The uplink reports the loss of the assignment by itself."""

    def handle_assignment(self, assignment: Assignment | None) -> None:
        def send_message(message: WorkerMessage) -> None:
            if session is self._session:
                self.uplink.send_message(message)

        self._session = session = Session(self._host, assignment, send_message) if assignment else None
        if assignment is not None:
            self._preload = None
        self._state_changed.set()

    def handle_allocation(self, allocation: Allocation) -> None:
        if self._session is not None:
            self._session.handle_allocation(allocation)

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        if self._session is not None:
            self._session.handle_request(request, reference_blob)

    def handle_preload(self, preload: Preload) -> None:
        self._preload = preload
        if self._session is None:
            self._state_changed.set()

    def handle_rejection(self, rejection: Rejection) -> None:
        logger.info("message rejected", extra={"reason": rejection.reason, "detail": rejection.detail})
        if self._session is not None:
            self._session.handle_rejection(rejection)

    async def run(self) -> None:
        await run_in_daemon_thread(warm_up_kernels)
        while True:
            self._state_changed.clear()
            work = self._session.run() if self._session else self._prepare_next_retrain()
            await run_until_first_exit(work, self._state_changed.wait())

    async def _prepare_next_retrain(self) -> None:
        preload, backoff = self._preload, Backoff()
        while preload is not None and not await self._host.preload_window(preload):
            await asyncio.sleep(backoff.draw_delay())
        if self._host.identity.shard is None:
            await run_in_daemon_thread(self._host.pipeline.prepare_headroom)
        await self._state_changed.wait()

    def _notify_load_failure(self) -> None:
        with suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(self._handle_load_failure)

    def _handle_load_failure(self) -> None:
        if self._session is not None:
            self._session.handle_load_failure()
