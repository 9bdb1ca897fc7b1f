"""Runs a `PayloadReceiver` on the event loop: its clock, its periodic check, and the verification of each payload."""

import asyncio
import logging
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.transfer.receiver import PayloadReceiver, Peer, Pull, PullState

logger = logging.getLogger(__name__)

T = TypeVar("T")

MAX_RECEIVING_BYTES = 512 << 20
CHECK_SECONDS = 0.2
MAX_LOOP_BYTES = 1 << 20
"""A longer payload is hashed, encoded and decoded in a thread. For a shorter one, starting a thread costs more."""


async def process_bytes(byte_count: int, function: Callable[..., T], *arguments: object) -> T:
    """Call a function whose time is proportional to `byte_count`, without blocking the event loop for long."""
    return function(*arguments) if byte_count <= MAX_LOOP_BYTES else await run_in_daemon_thread(function, *arguments)


@dataclass(eq=False, kw_only=True)
class ObservedPull(Pull):
    """A pull with its owner's callbacks."""

    puller: "Puller"
    on_verified: Callable[[], None]
    on_failure: Callable[[], None]
    """Called after the pull's removal, if the sender has withdrawn the payload or its digest does not match."""
    on_stall: Callable[[], None] = lambda: None
    """Called at each timeout, and at each check while the pull is slow."""
    push_generation: int | None = None
    """The `push_generation` of the `PayloadOffer`, until the first request for chunks."""


class Puller:
    """A hub and an uplink each have one."""

    def __init__(self) -> None:
        self.receiver = PayloadReceiver(MAX_RECEIVING_BYTES)
        self.on_check: Callable[[], None] = lambda: None
        """Called every `CHECK_SECONDS` while a pull is incomplete."""
        self._timer: asyncio.TimerHandle | None = None
        self._slow_pulls: weakref.WeakSet[Pull] = weakref.WeakSet()
        """The pulls that have been logged as slow."""
        self._clock_seconds = 0.0
        self._clock_update_time = time.monotonic()

    def read_clock(self) -> float:
        """Return a time that omits the pauses of this event loop, for which no sender is to blame."""
        now = time.monotonic()
        self._clock_seconds += min(now - self._clock_update_time, 2 * CHECK_SECONDS)
        self._clock_update_time = now
        return self._clock_seconds

    def start_pull(self, pull: ObservedPull) -> None:
        self.receiver.add_pull(pull, self.read_clock(), has_standing_credit=pull.push_generation is not None)
        self._schedule_check()
        self.complete_if_received(pull)

    def move_pull(self, pull: Pull, peer: Peer) -> None:
        self.receiver.move_pull(pull, peer, self.read_clock())

    def remove_pull(self, pull: ObservedPull) -> None:
        # The callbacks refer to the pull, and that cycle would keep its payload until a full garbage collection.
        pull.on_verified = pull.on_failure = pull.on_stall = lambda: None
        self.receiver.remove_pull(pull, self.read_clock())

    def fail_pull(self, pull: ObservedPull) -> None:
        on_failure = pull.on_failure
        self.remove_pull(pull)
        on_failure()

    def complete_if_received(self, pull: ObservedPull) -> None:
        if pull.has_credit and pull.state is not PullState.COMPLETE and not pull.payload.missing_count:
            self.receiver.complete_pull(pull, self.read_clock())
            start_task(self._verify_payload(pull))

    async def _verify_payload(self, pull: ObservedPull) -> None:
        payload = pull.payload
        is_intact = await process_bytes(payload.id.byte_count, payload.verify_digest)
        if not pull.has_credit:  # The pull was removed meanwhile.
            return
        if is_intact:
            payload.is_verified = True
            pull.on_verified()
        else:
            logger.error("discarding %d received bytes whose digest is not %s", len(payload.data), payload.id.digest)
            payload.discard_chunks()
            self.fail_pull(pull)

    def _schedule_check(self) -> None:
        if self._timer is None and self.receiver.has_incomplete_pulls:
            self._timer = asyncio.get_running_loop().call_later(CHECK_SECONDS, self._check_pulls)

    def _check_pulls(self) -> None:
        self._timer = None
        self._schedule_check()
        stalled_pulls = self.receiver.check_pulls(self.read_clock())
        for pull in stalled_pulls:
            assert isinstance(pull, ObservedPull)
            if not pull.is_slow or pull not in self._slow_pulls:
                fields = {"sender": pull.sender, "byte_count": pull.payload.id.byte_count}
                cause = "is slow" if pull.is_slow else "has stalled"
                logger.info("a transfer %s", cause, extra=fields | {"missing_chunk_count": pull.payload.missing_count})
            pull.on_stall()
        self._slow_pulls.update(pull for pull in stalled_pulls if pull.is_slow)
        self.on_check()
