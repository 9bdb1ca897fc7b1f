"""Runs one attempt: starts its state machine, saves its rounds and its outcome, and ends it when it is replaced."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from detnewton.concurrency.resources import count_cores
from detnewton.concurrency.tasks import (
    run_in_background,
    run_in_daemon_thread,
    run_until_first_exit,
    start_task,
    wait_for_event,
    wait_for_first,
)
from detnewton.control.commands import FailAttempt, SkipSnapshots
from detnewton.control.labels import report_omitted_columns
from detnewton.control.planning import MAX_RUNNING_COUNT, Activity, Observations, plan_commands
from detnewton.control.snapshots import find_failures
from detnewton.control.state import Origin, Retrain
from detnewton.errors import DetnewtonError, InputError, MissingClassError
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.formats.splits import FileEntry
from detnewton.nodes.coordinator.inputs.listing import build_attempt_spec, identify_files
from detnewton.nodes.coordinator.inputs.stored_seals import EncodedSeal
from detnewton.nodes.coordinator.inputs.window import WindowListing
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.retrains.admission import MemoryAdmission, MemoryRequest
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.nodes.coordinator.retrains.file_watcher import POLL_SECONDS, FileWatcher
from detnewton.nodes.coordinator.retrains.gate_inputs import read_review_context
from detnewton.nodes.coordinator.retrains.sampling_conflicts import find_sampling_conflicts
from detnewton.nodes.coordinator.retrains.shard_seal_watcher import SealState, ShardSealWatcher
from detnewton.nodes.coordinator.retrains.stored_tables import read_stored_tables
from detnewton.storage.log.entry import Channel
from detnewton.training.retrain.commit import CommitDraft
from detnewton.training.retrain.instructions import CloseRound, Commit, Finish
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.records import Checkpoint, decode_stored
from detnewton.training.retrain.silence import SilenceHistory
from detnewton.validation.ledger import (
    UnfitSnapshotsError,
    ValidationResult,
    compute_settings_digest,
    compute_snapshot_key,
)

logger = logging.getLogger(__name__)

ACTIVITY_INTERVAL_SECONDS = 0.25
MAX_PLANS_PER_SECOND = 32
"""How often all runners together ask whether to yield. Each plan takes time in proportion to the whole queue."""
MIN_DEFERRED_VECTOR_BYTES = 32 << 20
"""A round with longer vectors is saved only once the next request's vectors have left, for which the workers wait."""
RENEWAL_YIELD_SECONDS = 1.0
"""The model's next retrain waits at most this long after a publication for the renewal of the reference."""


class RetrainRunner:
    def __init__(
        self,
        term: LeaderTerm,
        retrain: Retrain,
        driver: MachineDriver,
        on_commit: Callable[[Commit], None],
        admission: MemoryAdmission,
    ) -> None:
        self.retrain = retrain
        self._key = retrain.id, retrain.attempt.number
        self._term = term
        self._driver = driver
        self._on_commit = on_commit
        self._admission = admission
        self._admission_request = MemoryRequest(
            retrain.id,
            retrain.target,
            term.config.get_priority(*retrain.target),
            retrain.attempt.submitted_at,
            delay_count=int(retrain.attempt.yielded_at is not None),
        )
        self._files: FileWatcher | None = None
        self._publication: tuple[int, float] | None = None
        """The published version and its monotonic time, once only the renewal remains."""
        self._seal: asyncio.Task[EncodedSeal] | None = None
        self._error: Exception | None = None
        self._delay_time = self._first_round_time = math.inf
        self._activity_time = self._planning_time = -math.inf
        self._is_confirming = False
        self._missing_names: set[str] = set()
        """The shards and files that some round of this run has lacked."""
        self._shards = ShardSealWatcher(term, retrain)
        self._silence = term.silence_histories.pop(self._key, SilenceHistory())

    @property
    def is_renewing(self) -> bool:
        return self._publication is not None

    def get_progress(self) -> Progress | None:
        progress, reason = self._driver.progress, self._files.waiting_reason if self._files else ""
        if not (is_admitted := self._admission_request.is_admitted.is_set()):
            reason = self._admission.describe_wait()
        if not reason or not (progress is None or self._is_confirming):
            return progress
        if progress is not None:
            return replace(progress, state=RetrainState.DELAYED, reason=reason)
        return Progress(
            state=RetrainState.DELAYED if is_admitted else RetrainState.RUNNING,
            reason=reason,
            round_number=0,
            coverage=0.0,
            awaited_shards=[],
            shard_errors={},
            rejections={},
        )

    async def run(self) -> None:
        """Return when the retrain and its renewal have finished, or it is superseded, cancelled or requeued.

        It also returns, with the attempt still running, if the workers' memory is needed for other retrains, or the
        designated workers have listed other files.

        A write must not be cancelled, so each is made here, and everything that waits can be interrupted.
        """
        term = self._term
        files = self._files = FileWatcher(term, self.retrain)
        decision: CloseRound | Finish | None = None
        async with self._admission.open_request(self._admission_request), run_in_background(self._run_machine(files)):
            try:
                while self._is_current():
                    if self._error is not None:
                        raise self._error
                    if observations := self._observe_change():
                        await term.execute_plan(observations, self.retrain.target)
                        if observations.listings:  # Even if the plan ignores them, which it does without suspending.
                            break
                        continue
                    if decision is None and await wait_for_event(self._driver.has_decision, self._driver.timer_seconds):
                        decision = self._driver.take_decision()
                    await self._save_shard_seal()
                    if isinstance(decision, Finish):
                        if self.is_renewing:
                            return
                        await self._save_outcome(decision.outcome, files)
                    elif decision is not None and await self._commit_round(decision, files):
                        decision = None
                await self._save_shard_seal()
                await self._save_silence()
            except UnfitSnapshotsError as error:
                assert files.listing is not None
                await self._skip_snapshots(files.listing, error)
            except InputError as error:
                await self._save_input_error(error)

    async def _save_shard_seal(self) -> None:
        if (command := self._shards.take_command()) and not self.is_renewing:
            await self._term.execute_command(command)

    def _observe_change(self) -> Observations | None:
        """Return the observations that end this run: other files, or a delay that makes it yield."""
        if self.is_renewing:
            return None
        if self._files and self._files.changed_files:
            return Observations(listings={self._key: self._files.changed_files})
        if (now := time.monotonic()) < self._activity_time + ACTIVITY_INTERVAL_SECONDS:
            return None
        delay = self._find_delay()
        self._delay_time = math.inf if delay is None else min(self._delay_time, now)
        self._admission.set_delayed(self._admission_request, delay is not None)
        if now < self._planning_time or (delay is None and len(self._term.state.list_running()) < MAX_RUNNING_COUNT):
            self._activity_time = now
            return None
        activity = Activity(delay, max(0.0, now - self._delay_time), max(0.0, now - self._first_round_time))
        observations = Observations(activities={self.retrain.id: activity})
        if plan_commands(self._term.state, observations, self._term.config, time.time()):
            return observations
        self._activity_time = now
        self._planning_time = now + len(self._term.state.list_running()) / MAX_PLANS_PER_SECOND
        return None

    async def _save_input_error(self, error: InputError) -> None:
        """A missing class gets a verdict if all rows were read. Unlike other errors, it then depends only on them."""

        def has_all_splits(machine: RetrainMachine) -> bool:
            return (supervisor := machine.members.supervisor) is not None and bool(supervisor.is_included.all())

        verdict, files = None, self.retrain.attempt.files
        if self._driver.machine is not None:
            await self._driver.refresh_progress()
            if isinstance(error, MissingClassError) and files and await self._driver.call_machine(has_all_splits):
                verdict = ValidationResult(files.snapshot_key, str(error), is_replaced=True)
        outcome = Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True)
        await self._term.execute_command(FailAttempt(*self._key, self._report_omissions(outcome), verdict))

    def _report_omissions(self, outcome: Outcome) -> Outcome:
        """A mistyped label of another request must not silently remove a feature of the model in service."""
        served = self._term.log.get_channel(Channel.PUBLISHED, self.retrain.request.model)
        if served is None or not (implied_columns := self.retrain.list_implied_columns()):
            return outcome
        return report_omitted_columns(outcome, served.decode_model(), implied_columns)

    async def _run_machine(self, files: FileWatcher) -> None:
        """It writes nothing, so it may be cancelled."""
        term, retrain, request, attempt = self._term, self.retrain, self.retrain.request, self.retrain.attempt
        try:
            await self._admission_request.is_admitted.wait()
            next_version = await term.log.get_next_version()
            arguments = retrain.id, (attempt.version or next_version) - 1, request.model, not request.publish
            resume, window = await asyncio.gather(
                term.log.load_resume_state(*arguments, is_head_current=True, baseline_version=request.baseline_version),
                files.wait_for_window(),
            )
            if window is None or files.listing is None:
                return
            is_independent = term.config.snapshots.independent_windows
            if not is_independent and (causes := await find_sampling_conflicts(term.state, request, files.listing)):
                raise UnfitSnapshotsError(_build_verdicts(files.listing, causes))
            table_digests, vector_digests = [], []
            with suppress(DetnewtonError, msgspec.DecodeError):
                checkpoint = decode_stored(resume.checkpoint or b"", Checkpoint)
                table_digests, vector_digests = checkpoint.table_digests, checkpoint.list_vector_digests()
            resume = replace(resume, published_model=await term.log.coefficients.load_ids(resume.published_model))
            initial_model = await term.log.coefficients.load_ids(request.initial_model)
            if attempt.origin is Origin.RETURNED_DATA:  # The partial model is the best start, whatever was requested.
                initial_model = None if request.settings.warm_start else resume.published_model
            context = await read_review_context(term.log, term.config, request.model, resume, attempt.failed_check)
            start = RetrainStart(
                retrain_id=retrain.id,
                spec=build_attempt_spec(retrain, files.listing),
                window=window,
                epoch=term.epoch,
                shard_listings=await self._shards.wait_for_listings(window.catalogs),
                age_seconds=max(0.0, time.time() - attempt.submitted_at),
                attempt=attempt.number,
                review_context=replace(context, suspended_sites=files.listing.spec.suspended_sites),
                initial_model=initial_model,
                table_blobs=await term.log.read_blobs(table_digests) or {},
                vectors=await term.log.read_blobs(vector_digests) or {},
                thread_count=count_cores(),
                **msgspec.structs.asdict(resume),
            )
            if not (start.table_blobs or self._driver.has_planned):  # A resumed retrain has its checkpoint's tables.
                await self._driver.adopt_tables(
                    await read_stored_tables(term.log, resume.previous_checkpoint, window.catalogs[1:])
                )
            self._seal = start_task(self._encode_seal(files.listing))
            await run_until_first_exit(
                self._driver.run(RetrainMachine, start, files, self._shards),
                files.run(self._is_stalled),
                self._shards.run(),
                self._resume_silence(),
            )
        except Exception as error:
            self._error = error
        finally:
            if self._seal and not self._driver.has_started_round.is_set():
                self._seal.cancel()

    async def _encode_seal(self, listing: WindowListing) -> EncodedSeal:
        """Encode the seal while the workers load their rows, and not while they wait for the plan."""
        await self._driver.has_started_round.wait()
        return await run_in_daemon_thread(self._term.lister.codec.encode_seal, listing)

    async def _resume_silence(self) -> None:
        """Runs until it is cancelled."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if self._silence.times or self._silence.memory_wait_seconds:
                self._driver.add_event(lambda members, _: self._silence.resume_times(members))

    async def _save_silence(self) -> None:
        term = self._term
        if self._driver.machine is not None and term.state.find_attempt(*self._key):
            await self._driver.call_machine(lambda machine: self._silence.save_times(machine.members))
        histories = term.silence_histories | {self._key: self._silence}
        term.silence_histories = {key: item for key, item in histories.items() if term.state.find_attempt(*key)}

    def _is_current(self) -> bool:
        if self._publication is None:
            is_replaced = self._admission_request.is_revoked or self._shards.state is SealState.SUPERSEDED
            return self._term.is_running(self.retrain) and not is_replaced
        (version, published_at), machine = self._publication, self._driver.machine
        published = self._term.state.get_model(self.retrain.request.model).publication
        if (machine and machine.is_finished) or published is None or published.version > version:
            return False
        has_successor = any(retrain.target == self.retrain.target for retrain in self._term.state.list_running())
        return not has_successor or time.monotonic() - published_at < RENEWAL_YIELD_SECONDS

    async def _wait_for_interruption(self) -> None:
        while self._is_current() and self._error is None and self._observe_change() is None:
            await asyncio.sleep(self._driver.timer_seconds)

    async def _wait_for_end(self) -> None:
        while self._is_current() and self._error is None:
            await asyncio.sleep(self._driver.timer_seconds)

    async def _confirm_files(self, files: FileWatcher, missing_names: list[str]) -> bool:
        """Return whether the seal still holds, apart from missing files. False if interrupted."""
        names = set(missing_names)

        def is_included(entry: FileEntry) -> bool:
            return names.isdisjoint((entry.shard, entry.path))

        async def wait_until_sealed() -> bool:
            return await self._shards.wait_until_sealed() and await files.wait_until_sealed(is_included)

        self._is_confirming = True
        if is_confirmed := await wait_for_first(wait_until_sealed(), self._wait_for_interruption()):
            self._is_confirming = False
        return bool(is_confirmed)

    async def _save_outcome(self, outcome: Outcome, files: FileWatcher) -> None:
        await self._driver.refresh_progress()
        files.require_reseal()  # A file that is being replaced looks invalid.
        self._shards.require_reseal()
        if await self._confirm_files(files, []):
            if files.listing and (verdicts := self._find_unusable_snapshots(files.listing, outcome)):
                raise UnfitSnapshotsError(verdicts, is_permanent=False)
            await self._term.execute_command(FailAttempt(*self._key, self._report_omissions(outcome)))

    def _find_unusable_snapshots(self, listing: WindowListing, outcome: Outcome) -> dict[str, ValidationResult]:
        """Return the older snapshots without which the failed retrain may succeed."""
        if outcome.damaged_snapshots:
            return _build_verdicts(listing, outcome.damaged_snapshots)
        return self._find_failed_snapshots(listing) if outcome.is_input_error and not outcome.shard_errors else {}

    def _find_failed_snapshots(self, listing: WindowListing) -> dict[str, ValidationResult]:
        if self._term.config.snapshots.independent_windows:
            return {}
        request, catalogs = self.retrain.request, (snapshot for snapshot in listing.snapshots[1:])
        return find_failures(self._term.state.get_model(request.model), request.settings, catalogs)

    async def _skip_snapshots(self, listing: WindowListing, error: UnfitSnapshotsError) -> None:
        """Only a snapshot whose own retrain has failed too is replaced by the next older one."""
        failures, verdicts = self._find_failed_snapshots(listing), {}
        for name, verdict in error.verdicts.items():
            verdicts[name] = replace(failures[name], cause=verdict.cause) if name in failures else verdict
            fields = {"retrain": self.retrain.id, "snapshot": name, "reason": verdict.cause}
            logger.warning("snapshot skipped", extra=fields)
        files = identify_files(listing, verdicts)
        command = SkipSnapshots(*self._key, verdicts, error.is_permanent, error.failed_check, files)
        await self._term.execute_command(command)

    async def _commit_round(self, decision: CloseRound, files: FileWatcher) -> bool:
        """Return True once the closed round is saved, and False if that is interrupted.

        A round with an outcome waits for any reseal that is under way.
        """
        start_time = time.monotonic()
        draft, seconds = await self._driver.build_commit(), time.monotonic() - start_time
        is_confirmed, needs_check = self.is_renewing, False
        if not self.is_renewing:
            self._start_reseal(decision, draft, files)
        is_opened = draft.record.outcome is None and sum(map(len, draft.vectors.values())) >= MIN_DEFERRED_VECTOR_BYTES
        if is_opened:
            await self._driver.call_machine(RetrainMachine.confirm_commit)
            await wait_for_first(self._driver.wait_for_downloads(), self._wait_for_end())
        while True:
            async with self._term.lock_writes(self.retrain.target):
                version = await self._term.log.get_next_version()
                if not self._is_current():
                    return False
                if self.retrain.id in self._term.requested_ids:  # The request may announce a rewrite.
                    self._term.requested_ids.remove(self.retrain.id)
                    is_confirmed, needs_check = self.is_renewing, True
                is_confirmed &= self.is_renewing or self._shards.is_sealed
                if is_saved := is_confirmed or draft.record.outcome is None:
                    await self._save_commit(draft.set_version(version), seconds, is_opened)
            if needs_check:
                needs_check = False
                files.require_reseal()
            if is_saved:
                return True
            if not (is_confirmed := await self._confirm_files(files, draft.record.model.missing_shards)):
                return False
            await self._save_shard_seal()

    def _start_reseal(self, decision: CloseRound, draft: CommitDraft, files: FileWatcher) -> None:
        """Start the reseal or the check of the marker that a closed round calls for.

        A file that is being replaced looks invalid, unfit or absent. Without a marker, only a listing shows a writer.
        """
        outcome, missing_names = draft.record.outcome, set(draft.record.model.missing_shards)
        has_failed = outcome is not None and outcome.state is not RetrainState.PUBLISHED
        has_new_omissions = not missing_names <= self._missing_names
        self._missing_names |= missing_names
        is_unprotected = decision.has_new_rows and not files.has_marker_file
        if has_failed:
            self._shards.require_reseal()
        if has_failed or has_new_omissions or is_unprotected:
            files.suggest_reseal()
        else:
            files.check_marker()

    async def _save_commit(self, draft: CommitDraft, combine_seconds: float, is_opened: bool) -> None:
        """The next request goes out first, unless it `is_opened`, so that the workers compute during the save.

        That is safe: only workers see the unsaved model, the next round cannot commit before this one, and if this one
        is not saved, the term or the retrain ends and the answers are rejected by their tag. A renewal instead waits,
        because its Hessians would compete with the publication. See journal/decisions/leader-loop.md.
        """
        is_overlapped = draft.record.outcome is None and not self.is_renewing
        if is_overlapped and not is_opened:
            await self._driver.call_machine(RetrainMachine.confirm_commit)
        elif not (is_overlapped or self.is_renewing):
            await self._driver.refresh_progress()
        commit = await run_in_daemon_thread(draft.encode_record, self._term.config.history.max_vector_bytes > 0)
        assert self._seal is not None
        seal = await self._seal
        dependency_digests = sorted({*commit.dependency_digests, *seal.blobs})
        commit = replace(commit, blobs=commit.blobs | seal.blobs, dependency_digests=dependency_digests)
        if commit.outcome is not None:
            commit = replace(commit, outcome=self._report_omissions(commit.outcome))
        if self.is_renewing:
            await self._term.save_renewal(commit, self.retrain.request.model, combine_seconds)
        else:
            await self._term.save_commit(self.retrain, commit, combine_seconds, seal.digest)
            self.retrain = replace(self.retrain, attempt=replace(self.retrain.attempt, version=commit.model.version))
            self._first_round_time = min(self._first_round_time, time.monotonic())
            if commit.outcome is None:
                self._admission.record_saved_round(self._admission_request)
        if (
            self.retrain.request.publish
            and commit.outcome is not None
            and commit.outcome.state is RetrainState.PUBLISHED
        ):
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


def _build_verdicts(listing: WindowListing, causes: dict[str, str]) -> dict[str, ValidationResult]:
    """`causes` are those of the older snapshots of `listing` that cannot be used under its settings."""
    settings, catalogs = listing.spec.settings, {item.snapshot: item for item in listing.snapshots}
    digest = compute_settings_digest(settings)
    return {
        name: ValidationResult(compute_snapshot_key(catalogs[name], settings), cause, settings_digest=digest)
        for name, cause in causes.items()
    }
