"""Drives one retrain's state machine with the hub's events, and carries out its instructions."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_background, run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.config.deployment import DeploymentConfig
from detnewton.data.listing import compute_listing_digest
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import Progress, RetrainState
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.file_watcher import FileWatcher
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.reselection import skip_unfit_snapshots
from detnewton.nodes.coordinator.stored_state import read_input
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.window import WindowListing
from detnewton.nodes.transport.hub import Hub
from detnewton.retrain.instructions import Allocate, Broadcast, CloseRound, Finish, Instruction
from detnewton.retrain.machine import RetrainMachine
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.log import ResumeState
from detnewton.verdicts.ledger import UnfitSnapshotsError
from detnewton.verdicts.review import ReviewContext

T = TypeVar("T")

TIMER_SECONDS = 0.02
"""Resolution of the machine's grace periods. Events wake the runner at once."""
YIELD_SECONDS = 15.0
"""A retrain that stays delayed this long lets a queued one run first. The time doubles with each attempt."""
RENEWAL_YIELD_SECONDS = 1.0
"""A queued retrain waits at most this long after a publication for the renewal of the reference."""


def convert_listing(listing: WindowListing) -> dict[str, Any]:
    """Return the arguments of `RetrainMachine`, whose entries have an age, and neither a version nor a site."""
    shards = []
    site_files: dict[str, list[FileEntry]] = {}
    for age, snapshot in enumerate(listing.snapshots):
        entries = {entry: replace(entry, age=age, version="", site="") for entry in snapshot.files.entries}
        for entry, converted in entries.items():
            site_files.setdefault(entry.site, []).append(converted)
        for shard in snapshot.catalog.shards:
            shards.append(replace(shard, age=age, files=shard.files and [entries[entry] for entry in shard.files]))
    return {
        "snapshots": [snapshot.catalog.snapshot for snapshot in listing.snapshots],
        "shards": shards,
        "catalogs": [snapshot.catalog for snapshot in listing.snapshots],
        "site_files": site_files,
        "listing_digests": {site: compute_listing_digest(entries) for site, entries in site_files.items()},
    }


class RetrainRunner:
    def __init__(
        self, term: LeaderTerm, config: DeploymentConfig, record: RetrainRecord, hub: Hub, on_commit: Callable[[], None]
    ) -> None:
        self.record = record
        self._term = term
        self._config = config
        self._hub = hub
        self._on_commit = on_commit
        self._machine: RetrainMachine | None = None
        self._files: FileWatcher | None = None
        self._awaits_confirmation = False
        self._publication: tuple[int, float] | None = None
        """The published version and its monotonic time, once only the renewal remains."""
        self._wakeup = asyncio.Event()
        self._error: Exception | None = None
        self._delayed_since: float | None = None
        self._is_loading = True
        """No saved round has covered every split yet."""

    @property
    def is_renewing(self) -> bool:
        return self._publication is not None

    def apply_event(self, event: Callable[[RetrainMachine, float], T]) -> T | None:
        """Call `event(machine, now)`. An exception goes to `run`, which fails the retrain, instead of to the caller."""
        if self._machine is None:
            return None
        self._wakeup.set()
        try:
            return event(self._machine, time.monotonic())
        except Exception as error:
            self._error = self._error or error
            return None

    def get_progress(self) -> Progress | None:
        if (self._machine is None or self._awaits_confirmation) and self._files and self._files.waiting_reason:
            return Progress(
                state=RetrainState.DELAYED,
                reason=self._files.waiting_reason,
                round_number=0,
                coverage=0.0,
                awaited_shards=[],
                shard_errors={},
                rejections={},
            )
        return self.apply_event(RetrainMachine.get_progress)

    async def run(self) -> None:
        """Return when the retrain and its renewal have finished, or it is superseded, cancelled or requeued."""
        term, record = self._term, self.record
        retrain = term.queue.submitted_inputs.get(record.id) or await read_input(term.store, record.id)
        if retrain is None:
            raise DetnewtonError(f"the store has no input for retrain {record.id}")
        files = self._files = FileWatcher(term, self._config.snapshots, retrain)
        async with run_in_background(self._watch_files(retrain, files)):
            deferred: Instruction | None = None
            while self._is_current():
                if self._error is not None:
                    raise self._error
                if files.changed_input is not None and not self.is_renewing:
                    await operations.replace_retrain(term, record, files.changed_input)
                    return
                instruction, deferred = deferred or self._send_instructions(), None
                match instruction:
                    case CloseRound():
                        if await self._wait_for_recheck(files):
                            try:
                                deferred = await self._commit_round(files)
                            except UnfitSnapshotsError as error:
                                assert files.listing is not None
                                await skip_unfit_snapshots(term, record, retrain, files.listing, error)
                    case Finish() if self.is_renewing:
                        return
                    case Finish(outcome):
                        files.request_check()  # A file that is being replaced looks invalid.
                        if outcome.is_input_error and not await self._wait_for_recheck(files):
                            continue
                        async with term.lock_queue() as queue:
                            if term.is_active(record):
                                queue.finish(record.id, outcome, time.time())
                                await term.save_changes()
                    case None:
                        self._wakeup.clear()
                        await wait_for_event(self._wakeup, TIMER_SECONDS)
                        await self._yield_if_delayed()

    async def _wait_for_recheck(self, files: FileWatcher) -> bool:
        self._awaits_confirmation = True
        try:
            while not self.is_renewing and self._is_current() and self._error is None:
                with suppress(TimeoutError):
                    return await asyncio.wait_for(files.wait_until_confirmed(), TIMER_SECONDS)
                await self._yield_if_delayed()
            return self.is_renewing
        finally:
            self._awaits_confirmation = False

    def _is_current(self) -> bool:
        if self._publication is None:
            return self._term.is_active(self.record)
        version, published_at = self._publication
        published = self._term.log.get_channel(Channel.PUBLISHED, self.record.model)
        if (self._machine and self._machine.is_finished) or (published and published.version > version):
            return False
        return self._term.queue.get_active() is None or time.monotonic() - published_at < RENEWAL_YIELD_SECONDS

    def _send_instructions(self) -> Instruction | None:
        """Pass on what the machine has for the workers, and return its first other instruction."""
        while self._machine is not None:
            match instruction := self._machine.poll(time.monotonic()):
                case Allocate(allocations):
                    for allocation in allocations:
                        self._hub.send_allocation(allocation)
                case Broadcast(request, reference_blob):
                    self._hub.set_request(request, reference_blob)
                case _:
                    return instruction
        return None

    async def _commit_round(self, files: FileWatcher) -> Instruction | None:
        """Save the closed round, and return an instruction that had to wait for that.

        The next request goes out first, so that the workers compute while the version is saved. That is safe: only
        workers see the unsaved model, the next round cannot commit before this one, and if this one is not saved, the
        term or the retrain ends and the answers are rejected by their tag. See journal/leader-loop.md.
        """
        assert self._machine is not None
        async with self._term.lock_queue():
            version = await self._term.log.get_next_version()
            if not self._is_current():
                return None
            started_at = time.monotonic()
            commit = await asyncio.to_thread(self._machine.build_commit, version)
            combined_at = time.monotonic()
            if self.is_renewing:
                await self._term.save_renewal(commit, self.record.model, combined_at - started_at)
                self._machine.confirm_commit(time.monotonic())
                return None
            self._machine.confirm_commit(combined_at)
            if self._is_loading:
                # Files that changed during the loads would mix two versions. The listing overlaps the next round.
                files.request_check()
                self._is_loading = bool(commit.summary.absent_shards)
            # The renewal's Hessians would compete with the publication for the leader's time and network.
            instruction = self._send_instructions() if commit.outcome is None else None
            await self._term.save_commit(commit, combine_seconds=combined_at - started_at)
            if self.record.publish and commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
                self._publication = (version, time.monotonic())
        self._on_commit()
        return instruction

    def _find_delay(self) -> str | None:
        """Return the reason if the retrain is delayed."""
        progress = None if self.is_renewing else self.get_progress()
        return progress.reason if progress is not None and progress.state is RetrainState.DELAYED else None

    async def _yield_if_delayed(self) -> None:
        now = time.monotonic()
        if not self._term.queue.has_successor() or (delay := self._find_delay()) is None:
            self._delayed_since = None
            return
        self._delayed_since = self._delayed_since or now
        if now - self._delayed_since < YIELD_SECONDS * 2 ** min(self.record.attempt - 1, 6):
            return
        async with self._term.lock_queue() as queue:
            if self._term.is_active(self.record):
                queue.requeue_active(f"queued again after a delay: {delay}", await self._term.read_head_version())
                await self._term.save_changes()

    async def _watch_files(self, retrain: RetrainInput, files: FileWatcher) -> None:
        """Start the machine, then read what it needs from the data root. It writes nothing, so it may be cancelled."""
        try:
            record = self.record
            await self._term.read_head_version()
            resume, _ = await asyncio.gather(
                self._term.log.load_resume_state(
                    record.id, record.after_version, record.model, not record.publish, is_head_current=True
                ),
                files.wait_for_window(),
            )
            if files.listing is not None:
                self._start_machine(retrain, resume, files.listing)
                await run_until_first_exit(
                    self._measure_splits(files, files.listing), files.run(lambda: self._find_delay() is not None)
                )
        except Exception as error:
            self._error = self._error or error

    async def _measure_splits(self, files: FileWatcher, listing: WindowListing) -> None:
        assert self._machine is not None
        entries = [{entry.path: entry for entry in snapshot.files.entries} for snapshot in listing.snapshots]
        while True:
            await asyncio.sleep(TIMER_SECONDS)
            for index, split in self._machine.list_unmeasured_splits(time.monotonic()).items():
                size, name = SplitSize(), listing.snapshots[split.file.age].catalog.snapshot
                if entry := entries[split.file.age].get(split.file.path):
                    size = await run_in_daemon_thread(files.measure_split, name, replace(split, file=entry))
                self._machine.set_split_sizes({index: size})
                self._wakeup.set()

    def _start_machine(self, retrain: RetrainInput, resume: ResumeState, listing: WindowListing) -> None:
        self._machine = RetrainMachine(
            retrain.spec,
            self._config.timing,
            retrain_id=self.record.id,
            **convert_listing(listing),
            review_context=ReviewContext(
                configured_sites=sorted({*self._config.snapshots.site_roots, *(r.site for r in self._config.relays)}),
                failed_check=retrain.failed_check,
            ),
            epoch=self._term.epoch,
            now=time.monotonic(),
            age_seconds=max(0.0, time.time() - self.record.submitted_at),
            attempt=self.record.attempt,
            published_model=resume.published_model,
            initial_model=retrain.initial_model,
            checkpoint=resume.checkpoint,
            previous_checkpoint=resume.previous_checkpoint,
            reference_blob=resume.reference_blob,
        )
        for worker in self._hub.get_workers():
            self._machine.connect_worker(worker.identity, time.monotonic())
        self._hub.set_assignment(self._machine.assignment)
        self._wakeup.set()
