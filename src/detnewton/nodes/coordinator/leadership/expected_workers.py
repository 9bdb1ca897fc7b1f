"""Reports the workers' connections to the control state, and adds what only the leader knows about them."""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from detnewton.api import ConnectionState, ForgetRequest, WorkerStatus
from detnewton.concurrency.tasks import wait_for_event
from detnewton.control.commands import ForgetWorkers, UpdateWorkers
from detnewton.control.workers import merge_workers
from detnewton.formats.reports import Progress, RetrainState, WorkerState
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.transport.channel import Heartbeat
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.storage.errors import CommitDelayedError

SAVE_INTERVAL_SECONDS = 1.0
MIN_SAVE_INTERVAL_SECONDS = 0.1
_HEARTBEAT_TIMEOUT_SECONDS = Heartbeat().interval_seconds * (Heartbeat().max_silent_intervals + 1)


def describe_connections(workers: Iterable[ConnectedWorker]) -> list[WorkerStatus]:
    identities = (worker.identity for worker in workers)
    return [WorkerStatus(worker=identity.name, shard=identity.shard, site=identity.site) for identity in identities]


def _find_unresponsive_workers(progress: Progress | None) -> set[str]:
    if progress is None:
        return set()
    is_listing_late = progress.round_number > 0 or progress.state is RetrainState.DELAYED
    states = (WorkerState.SILENT, WorkerState.LISTING) if is_listing_late else (WorkerState.SILENT,)
    return {activity.worker for activity in progress.workers if activity.state in states}


def _find_worker_errors(progress: Progress) -> dict[str, str]:
    return {activity.worker: activity.error for activity in progress.workers if activity.state is WorkerState.FAILED}


class ExpectedWorkers:
    def __init__(self, hub: Hub, term: LeaderTerm) -> None:
        self._hub = hub
        self._term = term
        self._departed_workers: list[ConnectedWorker] = []
        self._unresponsive_workers: set[str] = set()
        self._retrain_end_time = 0.0
        self._worker_errors: dict[str, str] = {}
        self._has_disconnected = asyncio.Event()

    def record_retrain_end(self, progress: Progress | None) -> None:
        """A retrain detects a stopped process sooner than its heartbeats do. Any later frame refutes that."""
        self._unresponsive_workers, self._retrain_end_time = _find_unresponsive_workers(progress), time.monotonic()
        if progress:
            self._worker_errors = _find_worker_errors(progress)

    def record_disconnect(self, worker: ConnectedWorker) -> None:
        """A worker is expected even if it came and went between two updates."""
        self._worker_errors.pop(worker.identity.name, None)
        self._has_disconnected.set()
        if worker.identity.name not in self._term.state.workers:
            self._departed_workers.append(worker)

    def record_response(self, worker: str) -> None:
        self._unresponsive_workers.discard(worker)

    def list_workers(self, progress: Progress | None) -> list[WorkerStatus]:
        """`progress` is that of the active retrain."""
        names = _find_unresponsive_workers(progress)
        if time.monotonic() - self._retrain_end_time < _HEARTBEAT_TIMEOUT_SECONDS:
            names |= {
                w for w in self._unresponsive_workers if not self._hub.has_contact_since(w, self._retrain_end_time)
            }
        errors = self._worker_errors | (_find_worker_errors(progress) if progress else {})

        def describe_worker(worker: WorkerStatus) -> WorkerStatus:
            is_unresponsive = worker.worker in names or self._hub.is_silent(worker.worker)
            state = ConnectionState.UNRESPONSIVE if is_unresponsive else worker.state
            return replace(worker, state=state, error=errors.get(worker.worker, ""))

        # A disconnected worker is listed as unresponsive until that is recorded, because only then can it be forgotten.
        state, connected = self._term.saved_state, describe_connections(self._hub.get_workers())
        departed = describe_connections(self._departed_workers)
        names |= {item.worker for item in departed} - {item.worker for item in connected}
        workers = merge_workers(state, departed + connected, time.time()).values()
        return [w.status if 0 < w.disconnect_revision <= state.revision else describe_worker(w.status) for w in workers]

    async def forget_workers(self, request: ForgetRequest, revision: int | None) -> list[WorkerStatus]:
        """Stop expecting the disconnected workers that match `request`, and return them."""
        await self._save_connections()
        async with self._term.lock_writes():
            expected = self._term.state.workers
            await self._term.save_command(ForgetWorkers(request, revision=revision))
            return [worker.status for name, worker in expected.items() if name not in self._term.state.workers]

    async def run(self) -> None:
        """Runs until it is cancelled, or a write fails."""
        while True:
            self._has_disconnected.clear()
            with suppress(CommitDelayedError):
                await self._save_connections()
            await asyncio.sleep(MIN_SAVE_INTERVAL_SECONDS)
            await wait_for_event(self._has_disconnected, SAVE_INTERVAL_SECONDS)

    async def _save_connections(self) -> None:
        connected = describe_connections([*self._departed_workers, *self._hub.get_workers()])
        if departed_count := len(self._departed_workers):
            self._has_disconnected.set()
        if merge_workers(self._term.state, connected, time.time()) != self._term.state.workers:
            await self._term.execute_command(UpdateWorkers(connected))
        del self._departed_workers[:departed_count]
