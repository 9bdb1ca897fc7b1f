"""Runs a retrain's state machine in a thread, so that no planning or scheduling blocks the event loop."""

import asyncio
import dataclasses
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.formats.reports import Progress
from detnewton.formats.settings import TimingSettings
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.nodes.coordinator.retrains.file_watcher import POLL_SECONDS, FileWatcher
from detnewton.nodes.coordinator.retrains.served_columns import add_unsampled_columns
from detnewton.nodes.coordinator.retrains.shard_seal_watcher import ShardSealWatcher
from detnewton.nodes.coordinator.retrains.stored_tables import StoredTable
from detnewton.nodes.transport.hub import Hub
from detnewton.numerics.parallel import map_in_threads
from detnewton.training.retrain.commit import CommitDraft
from detnewton.training.retrain.instructions import (
    Allocate,
    Broadcast,
    CloseRound,
    Fingerprint,
    Finish,
    Instruction,
    Measure,
    Reply,
    Reseal,
    SaveHashes,
)
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.members import Members
from detnewton.training.retrain.messages import Acknowledgement, Rejection, RejectionReason, WorkerIdentity
from detnewton.training.scheduler.holders import RootHash
from detnewton.training.scheduler.planning import Planner

T = TypeVar("T")
Event = Callable[[Members, float], None]

TIMER_SECONDS = 0.02
"""Resolution of the machine's timeouts. Events wake it at once."""
_MAX_TIMER_SECONDS = 0.25
_PROGRESS_SECONDS = 0.1
_PROGRESS_COST_FACTOR = 20
_COMMIT_SECONDS = 2.0
"""Between a round and the next request, which it would delay, no progress is built for this long."""
_PULL_START_SECONDS = 0.3
"""Time for a request to reach the farthest site, and for its pulls to arrive."""
_MAX_DOWNLOAD_SECONDS = 15.0
_ALLOCATIONS_PER_YIELD = 200
_MEASURING_THREAD_COUNT = 8

logger = logging.getLogger(__name__)

_EXECUTOR = ThreadPoolExecutor(1, "retrain")
"""Concurrent machines share a placement, and consecutive ones a planner, so their calls must not overlap."""


class IdentityChangedError(Exception):
    """A worker has reconnected with another site, shard or role. The plan and the verdicts assume the former ones."""


class MachineDriver:
    """Carries out the instructions for the workers, and leaves the others for `take_decision`."""

    def __init__(
        self,
        hub: Hub,
        planner: Planner,
        timing: TimingSettings,
        count_rejection: Callable[[RejectionReason], None],
        count_root_bytes: Callable[[int], None] | None = None,
        priority: int = 0,
    ) -> None:
        self._priority = priority
        self.machine: RetrainMachine | None = None
        self.progress: Progress | None = None
        self._decision: CloseRound | Finish | None = None
        self.has_decision = asyncio.Event()
        self.has_started_round = asyncio.Event()
        self._hub = hub
        self._planner = planner
        self._timing = timing
        self._count_rejection = count_rejection
        self._count_root_bytes = count_root_bytes
        self._events: list[Event] = []
        self._machine_lock = asyncio.Lock()
        self._suspended_sites: tuple[str, ...] = ()
        """Their workers take no part."""
        self._wakeup = asyncio.Event()
        self._measurements: asyncio.Queue[Measure] = asyncio.Queue()
        self._unhashed_files: list[tuple[str, FileEntry]] = []
        self._progress_time = self._commit_deadline = 0.0

    @property
    def timer_seconds(self) -> float:
        """With many retrains, the timers would otherwise take most of the leader's time."""
        return min(TIMER_SECONDS * max(self._planner.placement.retrain_count / 2, 1), _MAX_TIMER_SECONDS)

    def add_event(self, event: Event) -> None:
        if self.machine is not None:
            self._events.append(event)
            self._wakeup.set()

    def connect_worker(self, identity: WorkerIdentity) -> None:
        """`run` raises `IdentityChangedError` if the machine knows `identity.name` with another identity."""

        def add_member(members: Members, now: float) -> None:
            known = members.workers.get(identity.name)
            new_fields = identity.site, identity.shard, identity.is_designated
            if known and (old_fields := (known.site, known.shard, known.is_designated)) != new_fields:
                raise IdentityChangedError(
                    f"worker {identity.name!r} had (site, shard, is_designated)={old_fields}, "
                    f"and has reconnected with {new_fields}"
                )
            if identity.site not in self._suspended_sites:
                members.connect_worker(identity, now)

        self.add_event(add_member)

    def take_decision(self) -> CloseRound | Finish | None:
        decision, self._decision = self._decision, None
        self.has_decision.clear()
        return decision

    async def call_machine(self, function: Callable[[RetrainMachine], T]) -> T:
        assert self.machine is not None
        async with self._machine_lock:
            result = await asyncio.get_running_loop().run_in_executor(_EXECUTOR, function, self.machine)
        self._wakeup.set()
        return result

    async def build_commit(self) -> CommitDraft:
        """Return the closed round as version 1. Its step takes a thread of its own, so it delays no other machine."""
        assert self.machine is not None
        async with self._machine_lock:
            await asyncio.wrap_future(_EXECUTOR.submit(lambda: None))  # A call outlasts the cancellation of its caller.
            return await run_in_daemon_thread(self.machine.build_commit, 1)

    async def wait_for_downloads(self) -> None:
        """Return when the clients have pulled the vectors of a request that is being broadcast, or after a timeout."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_DOWNLOAD_SECONDS):
                await asyncio.sleep(_PULL_START_SECONDS)
                while self._hub.is_sending_vectors(self._planner.slot):
                    await asyncio.sleep(TIMER_SECONDS)

    async def refresh_progress(self) -> None:
        """Call it before an outcome is saved: the last `progress` keeps the errors of the workers, and may be old."""
        self.progress = await self.call_machine(lambda machine: machine.get_progress(time.monotonic()))

    @property
    def has_planned(self) -> bool:
        """Whether an earlier retrain of this term has used the same planner, which then has that one's tables."""
        return self._planner.retrain_count > 0

    async def adopt_tables(self, tables: list[StoredTable]) -> None:
        for table in tables:
            await asyncio.get_running_loop().run_in_executor(_EXECUTOR, self._planner.adopt_table, *table)

    async def run(
        self, machine_type: type[RetrainMachine], start: RetrainStart, files: FileWatcher, shards: ShardSealWatcher
    ) -> None:
        """Runs until it is cancelled."""
        start = dataclasses.replace(await add_unsampled_columns(start, files), priority=self._priority)
        arguments = start, self._timing, self._planner, len(self._hub.get_workers()), time.monotonic()
        machine = await asyncio.get_running_loop().run_in_executor(_EXECUTOR, machine_type, *arguments)
        self._suspended_sites = start.spec.suspended_sites
        for worker in self._hub.get_workers():
            if worker.identity.site not in self._suspended_sites:
                machine.members.connect_worker(worker.identity, time.monotonic())
        self.machine = machine
        retrain = self._planner.slot, self._priority, machine.assignment.snapshots, machine.members.workers
        _EXECUTOR.submit(self._planner.placement.add_retrain, *retrain)
        self._hub.set_assignment(machine.assignment)
        await run_until_first_exit(
            self._pass_instructions(machine, shards), self._measure_splits(files), self._hash_files(files)
        )

    def close(self) -> None:
        """End the assignment."""
        _EXECUTOR.submit(self._planner.placement.remove_retrain, self._planner.slot)
        self._hub.set_assignment(None, self._planner.slot)

    async def _pass_instructions(self, machine: RetrainMachine, shards: ShardSealWatcher) -> None:
        while True:
            self._wakeup.clear()
            async with self._machine_lock:
                arguments, self._events = (machine, self._events, time.monotonic()), []
                instructions = await asyncio.get_running_loop().run_in_executor(_EXECUTOR, self._step, *arguments)
            for instruction in instructions:
                match instruction:
                    case Allocate(allocations):
                        for count, allocation in enumerate(allocations, 1):
                            self._hub.send_allocation(replace(allocation, slot=self._planner.slot))
                            if count % _ALLOCATIONS_PER_YIELD == 0:
                                await asyncio.sleep(0)
                    case Broadcast(request, reference_blob, profile_reason):
                        if profile_reason:
                            fields = {"retrain": request.tag.retrain_id, "reason": profile_reason}
                            logger.info("profiling the columns", extra=fields)
                        self._hub.set_request(replace(request, slot=self._planner.slot), reference_blob)
                        self.has_started_round.set()
                    case Reply(replies):
                        self._send_replies(replies)
                    case Measure():
                        self._measurements.put_nowait(instruction)
                    case Fingerprint(files):
                        self._unhashed_files += files
                    case Reseal(names):
                        shards.require_reseal(names)
                    case SaveHashes(hashes):
                        shards.add_hashes(hashes)
                    case _:
                        self._decision = instruction
                        self.has_started_round.set()
                        self.has_decision.set()
            await wait_for_event(self._wakeup, self.timer_seconds)

    def _send_replies(self, replies: list[Acknowledgement | Rejection]) -> None:
        for reply in replies:
            if isinstance(reply, Acknowledgement):
                self._hub.send_acknowledgement(reply)
            else:
                self._count_rejection(reply.reason)
                self._hub.send_rejection(replace(reply, slot=self._planner.slot))

    def _step(self, machine: RetrainMachine, events: list[Event], now: float) -> list[Instruction]:
        """`events` are all those until `now`. At a later time, the machine would take its own backlog for silence."""
        for event in events:
            event(machine.members, now)
        instructions: list[Instruction] = []
        while (instruction := machine.poll(now)) is not None:
            instructions.append(instruction)
            if isinstance(instruction, Broadcast | CloseRound):  # Every worker waits for these.
                is_closed = isinstance(instruction, CloseRound) and self.progress is not None
                self._commit_deadline = now + _COMMIT_SECONDS if is_closed else 0.0
                return instructions
        if (now := time.monotonic()) >= max(self._progress_time, self._commit_deadline):
            self.progress = machine.get_progress(now)
            self._progress_time = now + max(_PROGRESS_SECONDS, _PROGRESS_COST_FACTOR * (time.monotonic() - now))
        return instructions

    async def _measure_splits(self, files: FileWatcher) -> None:
        def read_sizes(instruction: Measure) -> dict[int, SplitSize]:
            splits = instruction.splits
            sizes = map_in_threads(lambda item: files.measure_split(*item), splits.values(), _MEASURING_THREAD_COUNT)
            return dict(zip(splits, sizes, strict=True))

        while True:
            sizes = await run_in_daemon_thread(read_sizes, await self._measurements.get())
            await self.call_machine(partial(RetrainMachine.set_split_sizes, sizes=sizes))

    async def _hash_files(self, files: FileWatcher) -> None:
        """A file that cannot be read delays no other, and is read again until it can."""
        loop, is_idle = asyncio.get_running_loop(), asyncio.Event()

        def report_idle() -> None:
            with suppress(RuntimeError):  # The event loop is closed.
                loop.call_soon_threadsafe(is_idle.set)

        cache = FingerprintCache(report_idle, self._count_root_bytes)
        requests = dict[tuple[str, FileEntry], FingerprintRequest]()

        def poll_results(added: list[tuple[str, FileEntry]]) -> dict[tuple[str, FileEntry], RootHash]:
            requests.update((item, FingerprintRequest(files.locate_file(*item))) for item in added)
            pairs = zip(list(requests), cache.poll_results(list(requests.values())), strict=True)
            results = {item: RootHash(r.fingerprint, r.error, r.is_stalled, r.block_list) for item, r in pairs if r}
            for item in (item for item, result in results.items() if result.fingerprint):
                del requests[item]
            return results

        try:
            while True:
                added, self._unhashed_files, start_time = self._unhashed_files, [], time.monotonic()
                results = await run_in_daemon_thread(poll_results, added) if added or requests else {}
                pause_seconds = max(self.timer_seconds, _PROGRESS_COST_FACTOR * (time.monotonic() - start_time))
                if results:
                    await self.call_machine(partial(RetrainMachine.set_file_fingerprints, results=results))
                await wait_for_event(is_idle, min(pause_seconds, POLL_SECONDS))
                is_idle.clear()
        finally:
            cache.poll_results([])
