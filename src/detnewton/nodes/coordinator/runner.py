"""Runs one retrain: starts its state machine, saves its rounds and its outcome, and ends it when it is replaced."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec

from detnewton.api import ErrorCode
from detnewton.concurrency.tasks import (
    run_in_background,
    run_in_daemon_thread,
    run_until_first_exit,
    wait_for_event,
    wait_for_first,
)
from detnewton.config.deployment import DeploymentConfig
from detnewton.errors import DetnewtonError, InputError, MissingClassError
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.formats.splits import FileEntry
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.driver import TIMER_SECONDS, MachineDriver
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.file_watcher import POLL_SECONDS, FileWatcher
from detnewton.nodes.coordinator.follow_up import COVERAGE_ADVICE
from detnewton.nodes.coordinator.gate_inputs import read_review_context
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.reselection import build_damage_error, check_sampling_rates, skip_unfit_snapshots
from detnewton.nodes.coordinator.stored_state import read_input
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.verdicts import add_verdicts, discard_outdated_verdicts, find_failed_snapshots
from detnewton.nodes.coordinator.window import WindowListing
from detnewton.nodes.coordinator.yielding import YieldTimer
from detnewton.retrain.commit import CommitDraft
from detnewton.retrain.instructions import CloseRound, Commit, Finish
from detnewton.retrain.machine import RetrainMachine, RetrainStart
from detnewton.retrain.records import Checkpoint, decode_stored
from detnewton.retrain.silence import SilenceHistory
from detnewton.storage.archive.entry import Channel
from detnewton.storage.consensus.store import LocalReader
from detnewton.verdicts.ledger import UnfitSnapshotsError, Verdict

RENEWAL_YIELD_SECONDS = 1.0
"""A queued retrain waits at most this long after a publication for the renewal of the reference."""


class RetrainRunner:
    def __init__(
        self,
        term: LeaderTerm,
        config: DeploymentConfig,
        record: RetrainRecord,
        driver: MachineDriver,
        on_commit: Callable[[Commit], None],
    ) -> None:
        self.record = record
        self._term = term
        self._config = config
        self._driver = driver
        self._on_commit = on_commit
        self._files: FileWatcher | None = None
        self._publication: tuple[int, float] | None = None
        """The published version and its monotonic time, once only the renewal remains."""
        self._error: Exception | None = None
        self._yield_timer = YieldTimer(record, config.timing, self._find_delay)
        self._is_confirming = False
        self._silence = term.silence_histories.pop((record.id, record.attempt), SilenceHistory())

    @property
    def is_renewing(self) -> bool:
        return self._publication is not None

    def get_progress(self) -> Progress | None:
        progress, reason = self._driver.progress, self._files.waiting_reason if self._files else ""
        if not reason or not (progress is None or self._is_confirming):
            return progress
        if progress is not None:
            return msgspec.structs.replace(progress, state=RetrainState.DELAYED, reason=reason)
        return Progress(
            state=RetrainState.DELAYED,
            reason=reason,
            round_number=0,
            coverage=0.0,
            awaited_shards=[],
            shard_errors={},
            rejections={},
        )

    async def run(self) -> None:
        """Return when the retrain and its renewal have finished, or it is superseded, cancelled or requeued.

        A write must not be cancelled, so each is made here, and everything that waits can be interrupted.
        """
        term, record = self._term, self.record
        retrain = term.queue.submitted_inputs.get(record.id) or await read_input(LocalReader(term.store), record.id)
        if retrain is None:
            raise DetnewtonError(f"the store has no input for retrain {record.id}")
        retrain = discard_outdated_verdicts(term.queue.control, retrain)
        files = self._files = FileWatcher(term, self._config.snapshots, retrain)
        decision: CloseRound | Finish | None = None
        async with run_in_background(self._run_machine(retrain, files)):
            while self._is_current():
                if isinstance(self._error, UnfitSnapshotsError) and files.listing:
                    await self._skip_snapshots(retrain, files.listing, self._error)
                    return
                if self._error is not None:
                    raise self._error
                if files.changed_input is not None and not self.is_renewing:
                    if files.changed_input.spec != retrain.spec:  # Otherwise the leader runs this retrain again.
                        await operations.replace_retrain(term, record, files.changed_input)
                    return
                if await self._yield_timer.yield_if_due(term):
                    await self._save_silence()
                if decision is None and await wait_for_event(self._driver.has_decision, TIMER_SECONDS):
                    decision = self._driver.take_decision()
                if isinstance(decision, Finish) and self.is_renewing:
                    return
                try:
                    if isinstance(decision, Finish):
                        await self._save_outcome(decision.outcome, files)
                    elif decision is not None and await self._commit_round(decision, files, retrain.keeps_coverage):
                        decision = None
                except UnfitSnapshotsError as error:
                    assert files.listing is not None
                    await self._skip_snapshots(retrain, files.listing, error)
                except InputError as error:
                    await self._driver.refresh_progress()
                    if isinstance(error, MissingClassError):
                        await self._save_refusal(error)
                    raise

    async def _save_refusal(self, error: MissingClassError) -> None:
        """Store a verdict if all rows were read. Unlike other input errors, this one then depends only on them."""
        record = self.record

        def has_all_splits(machine: RetrainMachine) -> bool:
            return (supervisor := machine.members.supervisor) is not None and bool(supervisor.is_included.all())

        if record.publish and record.snapshot_key and await self._driver.call_machine(has_all_splits):
            async with self._term.lock_queue() as queue:
                if self._term.is_active(record):
                    verdict = Verdict(record.snapshot_key, str(error), is_replaced=True)
                    add_verdicts(queue.control, record.model, {record.snapshot: verdict})
                    await self._term.save_changes()

    async def _run_machine(self, retrain: RetrainInput, files: FileWatcher) -> None:
        """It writes nothing, so it may be cancelled."""
        term, record = self._term, self.record
        try:
            await term.read_head_version()
            arguments = record.id, record.after_version, record.model, not record.publish
            resume, window = await asyncio.gather(
                term.log.load_resume_state(*arguments, is_head_current=True), files.wait_for_window()
            )
            if window is None or files.listing is None:
                return
            if not self._config.snapshots.independent_windows:
                await check_sampling_rates(term, files.listing, resume)
            table_digests = []
            with suppress(DetnewtonError, msgspec.DecodeError):
                table_digests = decode_stored(resume.checkpoint or b"", Checkpoint).table_digests
            start = RetrainStart(
                retrain_id=record.id,
                spec=retrain.spec,
                window=window,
                epoch=term.epoch,
                age_seconds=max(0.0, time.time() - record.submitted_at),
                attempt=record.attempt,
                review_context=await read_review_context(
                    term.log, self._config, record.model, resume, retrain.failed_check
                ),
                initial_model=retrain.initial_model,
                table_blobs=await term.log.read_blobs(table_digests) or {},
                **msgspec.structs.asdict(resume),
            )
            await run_until_first_exit(
                self._driver.run(RetrainMachine, start, files), files.run(self._is_stalled), self._resume_silence()
            )
        except Exception as error:
            self._error = error

    async def _resume_silence(self) -> None:
        """Runs until it is cancelled."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if self._silence.times or self._silence.memory_wait_seconds:
                self._driver.add_event(lambda members, _: self._silence.resume_times(members))

    async def _save_silence(self) -> None:
        if self._driver.machine is not None:
            await self._driver.call_machine(lambda machine: self._silence.save_times(machine.members))
        term, runnable_ids = self._term, self._term.queue.control.runnable_ids
        term.silence_histories = {key: item for key, item in term.silence_histories.items() if key[0] in runnable_ids}
        term.silence_histories[self.record.id, self.record.attempt] = self._silence

    def _is_current(self) -> bool:
        if self._publication is None:
            return self._term.is_active(self.record)
        (version, published_at), machine = self._publication, self._driver.machine
        published = self._term.log.get_channel(Channel.PUBLISHED, self.record.model)
        if (machine and machine.is_finished) or (published and published.version > version):
            return False
        return self._term.queue.get_active() is None or time.monotonic() - published_at < RENEWAL_YIELD_SECONDS

    async def _wait_for_interruption(self) -> None:
        while self._is_current() and self._error is None:
            if self._yield_timer.check_due(self._term.queue, time.monotonic()):
                return
            if self._files and self._files.changed_input and not self.is_renewing:
                return
            await asyncio.sleep(TIMER_SECONDS)

    async def _confirm_files(self, files: FileWatcher, missing_names: list[str]) -> bool:
        """Return whether the storage still holds the files, other than the missing ones. False if interrupted."""
        names = set(missing_names)

        def is_included(entry: FileEntry) -> bool:
            return names.isdisjoint((entry.shard, entry.path))

        self._is_confirming = True
        if is_confirmed := await wait_for_first(files.wait_until_confirmed(is_included), self._wait_for_interruption()):
            self._is_confirming = False
        return bool(is_confirmed)

    async def _save_outcome(self, outcome: Outcome, files: FileWatcher) -> None:
        await self._driver.refresh_progress()
        files.request_check()  # A file that is being replaced looks invalid.
        if await self._confirm_files(files, []):
            if files.listing and (verdicts := self._find_unusable_snapshots(files.listing, outcome)):
                raise UnfitSnapshotsError(verdicts, is_permanent=False)
            await self._term.finish_retrain(self.record, outcome)

    def _find_unusable_snapshots(self, listing: WindowListing, outcome: Outcome) -> dict[str, Verdict]:
        """Return the older snapshots without which the failed retrain may succeed."""
        if outcome.damaged_snapshots:
            return build_damage_error(listing, outcome.damaged_snapshots).verdicts
        return self._find_failed_snapshots(listing) if outcome.is_input_error and not outcome.shard_errors else {}

    def _find_failed_snapshots(self, listing: WindowListing) -> dict[str, Verdict]:
        is_independent = self._config.snapshots.independent_windows
        return {} if is_independent else find_failed_snapshots(self._term.queue.control, listing)

    async def _skip_snapshots(self, retrain: RetrainInput, listing: WindowListing, error: UnfitSnapshotsError) -> None:
        failures = self._find_failed_snapshots(listing)
        await skip_unfit_snapshots(self._term, self.record, retrain, listing, error, failures)

    def _check_coverage(self, draft: CommitDraft) -> None:
        """Raise `ApiError` if `draft` would replace the model in service by one of less coverage."""
        outcome, coverage = draft.record.outcome, draft.record.model.coverage
        published = self._term.log.get_channel(Channel.PUBLISHED, self.record.model)
        if not (published and self.record.publish and outcome and outcome.state is RetrainState.PUBLISHED):
            return
        if coverage < (published_coverage := published.decode_model().coverage):
            raise ApiError(
                ErrorCode.CONFLICT,
                f"its coverage of {coverage:.4g} is below the {published_coverage:.4g} of version {published.version}, "
                f"and at most its files' change times are new; {COVERAGE_ADVICE}",
            )

    async def _commit_round(self, decision: CloseRound, files: FileWatcher, keeps_coverage: bool) -> bool:
        """Save the closed round, unless that is interrupted. A round with an outcome waits for the files' check."""
        is_confirmed, draft, seconds = self.is_renewing, None, 0.0
        needs_check = decision.has_new_rows
        while True:
            async with self._term.lock_queue():
                version = await self._term.log.get_next_version()
                if not self._is_current():
                    return False
                if draft is None or draft.record.model.version != version:
                    start_time = time.monotonic()
                    draft = await self._driver.call_machine(partial(RetrainMachine.build_commit, version=version))
                    seconds = time.monotonic() - start_time
                if is_saved := is_confirmed or draft.record.outcome is None:
                    if keeps_coverage:
                        self._check_coverage(draft)
                    await self._save_commit(draft, seconds)
            if needs_check:
                needs_check = False
                files.request_check()  # It overlaps the next rounds. Any earlier, it would delay the next request.
            if is_saved:
                return True
            if not (is_confirmed := await self._confirm_files(files, draft.record.model.missing_shards)):
                return False

    async def _save_commit(self, draft: CommitDraft, combine_seconds: float) -> None:
        """The next request goes out first, so that the workers compute while the version is saved.

        That is safe: only workers see the unsaved model, the next round cannot commit before this one, and if this one
        is not saved, the term or the retrain ends and the answers are rejected by their tag. A renewal instead waits,
        because its Hessians would compete with the publication. See journal/leader-loop.md.
        """
        is_overlapped = draft.record.outcome is None and not self.is_renewing
        if is_overlapped:
            await self._driver.call_machine(RetrainMachine.confirm_commit)
        elif not self.is_renewing:
            await self._driver.refresh_progress()
        commit = await run_in_daemon_thread(draft.encode_record)
        if self.is_renewing:
            await self._term.save_renewal(commit, self.record.model, combine_seconds)
        else:
            await self._term.save_commit(commit, combine_seconds)
        if self.record.publish and commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
            self._publication = commit.model.version, time.monotonic()
        if not is_overlapped:
            await self._driver.call_machine(RetrainMachine.confirm_commit)
        self._on_commit(commit)

    def _find_delay(self) -> str | None:
        """Return the reason if the retrain is delayed."""
        progress = None if self.is_renewing else self.get_progress()
        return progress.reason if progress is not None and progress.state is RetrainState.DELAYED else None

    def _is_stalled(self) -> bool:
        progress = self._driver.progress
        return self._find_delay() is not None or bool(progress and progress.shard_errors)
