"""The worker's loop: load, announce, and answer the newest request."""

import asyncio
import logging

from detnewton.concurrency.tasks import run_in_daemon_thread, wait_for_event
from detnewton.errors import DetnewtonError, InputError
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.nodes.worker.shard_host import ShardHost
from detnewton.retrain.messages import (
    Announcement,
    Assignment,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    ShardFailure,
)

logger = logging.getLogger(__name__)

_MAX_FAILURE_MESSAGE_LENGTH = 2000


class Worker:
    """The handlers only record the newest state. `run` performs one blocking step at a time towards it.

    Every reply passes through `uplink.send_message`.
    """

    def __init__(self, host: ShardHost, site: str, preload: Preload | None) -> None:
        self.uplink = Uplink(self)
        self._host = host
        self._site = site
        self._preload = preload
        self._assignment: Assignment | None = None
        self._needs_announcement = False
        self._has_input_error = False
        self._request: RoundRequest | None = None
        self._reference_blob: bytes | None = None
        self._answered_request: RoundRequest | None = None
        self._repeated_tag: RoundTag | None = None
        self._reported_failure: str | None = None
        self._state_changed = asyncio.Event()
        self._backoff = Backoff()

    def handle_link_opened(self, link: Link) -> None:
        """Nothing is sent until the hub sends an assignment."""

    def handle_link_closed(self) -> None:
        """The uplink reports the loss of the assignment by itself."""

    def handle_assignment(self, assignment: Assignment | None) -> None:
        self._assignment, self._request, self._reported_failure = assignment, None, None
        self._needs_announcement, self._has_input_error = True, False
        if assignment is not None:
            self._preload = None
        self._backoff.reset()
        self._state_changed.set()

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        self._request, self._reference_blob = request, reference_blob
        self._state_changed.set()

    def handle_preload(self, preload: Preload) -> None:
        self._preload = preload
        self._backoff.reset()
        self._state_changed.set()

    def handle_rejection(self, rejection: Rejection) -> None:
        logger.info("message rejected", extra={"reason": rejection.reason, "detail": rejection.detail})
        # The leader forgets an announcement at a disconnection, which can overtake a reply held by a relay.
        request = self._request
        is_forgotten = rejection.reason is RejectionReason.NOT_ANNOUNCED and rejection.tag != self._repeated_tag
        if is_forgotten and request is not None and rejection.tag == request.tag:
            self._repeated_tag, self._needs_announcement, self._answered_request = request.tag, True, None
            self._state_changed.set()

    async def run(self) -> None:
        await run_in_daemon_thread(self._host.warm_up)
        while True:
            self._state_changed.clear()
            should_retry = await self._perform_pending_work()
            await wait_for_event(self._state_changed, self._backoff.draw_delay() if should_retry else None)

    async def _perform_pending_work(self) -> bool:
        """Do what the current state requires. Return True after a failure that a later attempt may not repeat."""
        assignment, preload = self._assignment, self._preload
        try:
            if assignment is not None:
                await self._serve_assignment(assignment)
            elif preload is not None:
                await run_in_daemon_thread(self._host.load_snapshot, preload.snapshot, preload.data_settings)
        except Exception as error:
            is_input_error = isinstance(error, InputError)
            if assignment is self._assignment:
                self._report_failure(error, is_input_error)
            if not is_input_error:
                return True
        if preload is self._preload and assignment is None:
            self._preload = None
        return False

    async def _serve_assignment(self, assignment: Assignment) -> None:
        if self._has_input_error:
            return
        if self._needs_announcement:
            summary = await run_in_daemon_thread(
                self._host.load_snapshot, assignment.snapshot, assignment.data_settings
            )
            if assignment is not self._assignment:
                return
            self._needs_announcement, self._reported_failure = False, None
            self.uplink.send_message(
                Announcement(
                    retrain_id=assignment.retrain_id,
                    shard=self._host.shard,
                    worker=self._host.worker,
                    site=self._site,
                    summary=summary,
                )
            )
        request = self._request
        if request is None or request is self._answered_request:
            return
        if not self._host.has_dimension(request.dimension):
            return  # The leader refuses this shard's announcement, and names the column that differs.
        submission = await run_in_daemon_thread(self._host.evaluate_request, request, self._reference_blob)
        if request is self._request:
            self._answered_request = request
            self.uplink.send_message(submission)

    def _report_failure(self, error: Exception, is_input_error: bool) -> None:
        """Report `error` unless it repeats the last one. The shard is announced again once it works."""
        is_expected = isinstance(error, DetnewtonError)
        message = (str(error) if is_expected else f"{type(error).__name__}: {error}")[:_MAX_FAILURE_MESSAGE_LENGTH]
        message = message.encode(errors="backslashreplace").decode()  # A path may contain surrogates.
        self._needs_announcement, self._has_input_error = True, is_input_error
        if message == self._reported_failure:
            return
        self._reported_failure = message
        logger.warning("cannot serve the shard: %s", message, exc_info=None if is_expected else error)
        if self._assignment is not None:
            self.uplink.send_message(
                ShardFailure(
                    retrain_id=self._assignment.retrain_id,
                    shard=self._host.shard,
                    worker=self._host.worker,
                    message=message,
                    is_input_error=is_input_error,
                )
            )
