"""Drives one retrain's state machine with the hub's events, and carries out its instructions."""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec

from detnewton.concurrency.tasks import wait_for_event
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import Progress, RetrainState
from detnewton.formats.settings import TimingSettings
from detnewton.nodes.coordinator.records import RetrainRecord
from detnewton.nodes.coordinator.stored_state import read_input
from detnewton.nodes.coordinator.term import Term
from detnewton.nodes.transport.hub import Hub
from detnewton.retrain.instructions import Broadcast, CloseRound, Finish, Instruction
from detnewton.retrain.machine import RetrainMachine

logger = logging.getLogger(__name__)

T = TypeVar("T")

TIMER_SECONDS = 0.02
"""Resolution of the machine's grace periods. Events wake the runner at once."""
YIELD_SECONDS = 15.0
"""A retrain that stays delayed this long lets a queued one run first. The time doubles with each attempt."""


async def create_machine(term: Term, record: RetrainRecord, timing: TimingSettings) -> RetrainMachine:
    """Create the machine, from the attempt's last checkpoint if it has a readable one."""
    # Each read takes a Raft round trip.
    retrain, resume = await asyncio.gather(
        read_input(term.store, record.id),
        term.log.load_resume_state(record.id, record.after_version, record.model, is_candidate=not record.publish),
    )
    if retrain is None:
        raise DetnewtonError(f"the store has no input for retrain {record.id}")
    create = partial(
        RetrainMachine,
        retrain.spec,
        timing,
        epoch=term.epoch,
        now=time.monotonic(),
        retrain_id=record.id,
        age_seconds=max(0.0, time.time() - record.submitted_at),
        published_model=resume.published_model,
        initial_model=retrain.initial_model,
    )
    current, previous = resume.checkpoint, resume.previous_checkpoint
    for checkpoint, previous_checkpoint in dict.fromkeys([(current, previous), (current, None), (None, previous)]):
        try:
            return create(
                checkpoint=checkpoint, previous_checkpoint=previous_checkpoint, reference_blob=resume.reference_blob
            )
        except (DetnewtonError, msgspec.DecodeError) as error:
            logger.warning("a checkpoint is unreadable", extra={"retrain": record.id, "reason": str(error)})
    return create()


class RetrainRunner:
    def __init__(
        self, term: Term, record: RetrainRecord, machine: RetrainMachine, hub: Hub, on_commit: Callable[[], None]
    ) -> None:
        self.record = record
        self._term = term
        self._machine = machine
        self._hub = hub
        self._on_commit = on_commit
        self._wakeup = asyncio.Event()
        self._error: Exception | None = None
        self._delayed_since: float | None = None

    def apply_event(self, event: Callable[[RetrainMachine, float], T]) -> T | None:
        """Call `event(machine, now)`. An exception goes to `run`, which fails the retrain, instead of to the caller."""
        self._wakeup.set()
        try:
            return event(self._machine, time.monotonic())
        except Exception as error:
            self._error = self._error or error
            return None

    def get_progress(self) -> Progress | None:
        return self.apply_event(RetrainMachine.get_progress)

    async def run(self) -> None:
        """Return when the retrain is no longer active: finished, superseded, cancelled, preempted or restarted."""
        for worker in self._hub.get_workers():
            self._machine.connect_worker(worker.shard, worker.worker, time.monotonic())
        self._hub.set_assignment(self._machine.assignment)
        deferred: Instruction | None = None
        while self._term.is_active(self.record):
            if self._error is not None:
                raise self._error
            instruction, deferred = deferred or self._machine.poll(time.monotonic()), None
            match instruction:
                case Broadcast(request, reference_blob):
                    self._hub.set_request(request, reference_blob)
                case CloseRound():
                    deferred = await self._commit_round()
                case Finish(outcome):
                    async with self._term.lock_queue() as queue:
                        if self._term.is_active(self.record):
                            queue.finish(self.record.id, outcome, time.time())
                            await self._term.save_changes()
                case None:
                    self._wakeup.clear()
                    await wait_for_event(self._wakeup, TIMER_SECONDS)
                    await self._yield_if_delayed()

    async def _commit_round(self) -> Instruction | None:
        """Save the closed round, and return an instruction that had to wait for that.

        The next request goes out first, so that the workers compute while the version is saved. That is safe: only
        workers see the unsaved model, the next round cannot commit before this one, and if this one is not saved, the
        term or the retrain ends and the answers are rejected by their tag. See journal/leader-loop.md.
        """
        async with self._term.lock_queue():
            if not self._term.is_active(self.record):
                return None
            started_at = time.monotonic()
            commit = await asyncio.to_thread(self._machine.build_commit, await self._term.log.get_next_version())
            combined_at = time.monotonic()
            self._machine.confirm_commit(combined_at)
            if isinstance(instruction := self._machine.poll(combined_at), Broadcast):
                self._hub.set_request(instruction.request, instruction.reference_blob)
                instruction = None
            await self._term.save_commit(commit, combine_seconds=combined_at - started_at)
        self._on_commit()
        return instruction

    async def _yield_if_delayed(self) -> None:
        now = time.monotonic()
        has_successor = self._term.queue.has_successor()
        if not has_successor or (progress := self._machine.get_progress(now)).state != RetrainState.DELAYED:
            self._delayed_since = None
            return
        self._delayed_since = self._delayed_since or now
        if now - self._delayed_since < YIELD_SECONDS * 2 ** min(self.record.attempt - 1, 6):
            return
        async with self._term.lock_queue() as queue:
            if self._term.is_active(self.record):
                reason = f"queued again after a delay: {progress.reason}"
                queue.requeue_active(reason, await self._term.read_head_version())
                await self._term.save_changes()
