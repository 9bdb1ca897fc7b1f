"""The retrain state machine: events in, instructions out.

    inventories -> plan -> (profiles) -> (pilot) -> round -> commit -> round -> ... -> (renewal) -> finished

A plan is a split table with its `Supervisor`. The machine's files are sealed before it starts. A plan is replaced only
if they must be packed otherwise, which starts the optimizer again at its best point. So does a checkpoint whose files
are fewer. If one of those has changed, the retrain starts again from its beginning.

The optimizer computes each step. This module only sequences them.
"""

import math
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

import msgspec
import numpy as np

from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.codec import FORMAT_VERSION, compute_digest, encode_value
from detnewton.formats.content_digests import WorkerFiles, compute_content_digest, list_worker_files
from detnewton.formats.reports import Outcome, Progress, RetrainState
from detnewton.formats.settings import MAX_FEATURE_COUNT, RetrainSpec, TimingSettings
from detnewton.formats.shard_listings import ShardListings
from detnewton.formats.snapshot_manifest import Window
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.model import Model
from detnewton.model.encoding import Encoding
from detnewton.model.id_types import StoredIdColumn
from detnewton.objective.id_fields import assign_id_types, plan_encoding
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.start import create_state, plan_renewal
from detnewton.training.retrain.commit import ClosedRound, CommitDraft
from detnewton.training.retrain.exclusion import InvalidDataError
from detnewton.training.retrain.id_start import add_id_state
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
from detnewton.training.retrain.inventories import (
    check_inventory_errors,
    choose_feature_names,
    find_stored_id_columns,
    find_unselected_names,
)
from detnewton.training.retrain.members import Members
from detnewton.training.retrain.messages import Assignment
from detnewton.training.retrain.pilot_exchanges import PilotExchanges, is_pilot_possible
from detnewton.training.retrain.profiling import EncodingCheck, LateFiles, ProfileRound
from detnewton.training.retrain.records import Checkpoint, Parent, RoundRecord
from detnewton.training.retrain.round import Round
from detnewton.training.retrain.supervisor import Assessment, Supervisor
from detnewton.training.scheduler.holders import Holders, RootHash
from detnewton.training.scheduler.messages import PROGRESS_INTERVAL_SECONDS
from detnewton.training.scheduler.planning import Planner
from detnewton.training.scheduler.scheduler import Scheduler
from detnewton.training.scheduler.snapshot_table import SnapshotTable
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.training.scheduler.suspicion import RequestClock
from detnewton.validation.ledger import compute_content_key
from detnewton.validation.review import ReviewContext, start_review
from detnewton.validation.served_model import ServedModel, build_served_model

_STEP_SECONDS = 0.01
_STEP_SECONDS_PER_WORKER = 6e-5
_CHECK_SECONDS_PER_SPLIT = 1e-5
"""The intervals between scheduling steps, and between assessments of a request, grow with their cost.
In a large pool, there are two steps for each report of a worker."""
_REPORTS_PER_SECOND = 4000
_RENEWAL_SECONDS = 10.0


@dataclass(frozen=True, kw_only=True)
class RetrainStart:
    """What a retrain starts or resumes from. A checkpoint that cannot be read, or has an older format, is ignored."""

    retrain_id: str
    spec: RetrainSpec
    window: Window
    epoch: int
    shard_listings: Mapping[str, ShardListings] = field(default_factory=dict)
    """`ShardSeal.listings`"""
    age_seconds: float = 0.0
    attempt: int = 1
    priority: int = 0
    review_context: ReviewContext = field(default_factory=ReviewContext)
    published_model: Model | None = None
    initial_model: Model | None = None
    """Overrides `published_model` as the warm start."""
    checkpoint: bytes | None = None
    table_blobs: Mapping[str, bytes] = field(default_factory=dict)
    """Those that `checkpoint` names. Without them, the splits are planned again."""
    vectors: dict[str, bytes] = field(default_factory=dict)
    """Those that `checkpoint` names, which is ignored without them. The machine empties it, to free them later."""
    previous_checkpoint: bytes | None = None
    """The last published retrain's."""
    reference_blob: bytes | None = None
    """The one that `checkpoint`, or else `previous_checkpoint`, names."""
    previous_reference_blob: bytes | None = None
    """With a `checkpoint`, the one that `previous_checkpoint` names, in case the retrain starts again."""
    thread_count: int = 1

    def list_optional_served_names(self) -> list[str]:
        """Return the columns that the model in service needs in only some files of a snapshot."""
        model = None if self.review_context.is_independent else self.published_model
        return model.encoding.list_input_names() if model and model.encoding and model.encoding.allows_missing else []


class RetrainMachine:
    """One retrain under one leader epoch. `now` is monotonic seconds. Not thread-safe.

    Pass the workers' events to `members`. Call `poll` until it returns None after each batch, and at least every 50 ms.
    """

    def __init__(
        self, start: RetrainStart, timing: TimingSettings, planner: Planner, worker_count: int, now: float
    ) -> None:
        settings, catalogs = start.spec.settings, start.window.catalogs
        self._start = start
        self._timing = timing
        self._planner = planner
        self._submit_time = now - start.age_seconds
        self._parent = _load_parent(start.checkpoint, start.reference_blob)
        try:
            self._parent = self._parent and self._parent.add_vectors(start.vectors)
        except KeyError:
            self._parent = None
        start.vectors.clear()
        if self._parent and self._parent.checkpoint.format_version != FORMAT_VERSION:
            self._parent = None
        self.assignment = Assignment(
            retrain_id=start.retrain_id,
            epoch=start.epoch,
            snapshots=[catalog.snapshot for catalog in catalogs],
            data_settings=settings.get_data_settings(),
            slot=planner.slot,
            priority=start.priority,
            feature_names=start.window.feature_names,
            stored_id_columns=start.window.stored_id_columns,
            half_life=settings.half_life,
            snapshot_ages=start.spec.snapshot_ages,
            number=planner.start_retrain(),
            attempt=start.attempt,
            change_digests=[c.change_digests if c.is_listed else {} for c in catalogs],
            has_declared_files=catalogs[0].has_declared_files,
            needs_feature_names=start.window.feature_names is None,
            searched_names=start.list_optional_served_names() if start.window.feature_names is None else [],
            report_seconds=max(timing.suspicion_factor * PROGRESS_INTERVAL_SECONDS, worker_count / _REPORTS_PER_SECOND),
            suspicion_factor=timing.suspicion_factor,
            sequential_fingerprint_snapshots=[c.snapshot for c in catalogs if c.has_sequential_fingerprints],
            worker_listed_snapshots=[c.snapshot for c in catalogs if c.worker_shards],
            has_local_steps=get_method(settings).uses_local_steps
            and not (get_method(settings).always_pools or settings.ids),
        )
        holders = planner.create_holders(start.window, start.shard_listings)
        self.members = Members(self.assignment, planner, holders, timing, self._submit_time, now)
        self._copies = self.members.copies
        self._instructions: deque[Instruction] = deque()
        self._unpacked_paths: set[str] = set()
        self._late_files = LateFiles()
        self._encoding_check = EncodingCheck(start.published_model or start.initial_model)
        self._loaded_id_columns: set[StoredIdColumn] = set()
        """Declarations that the sampled schemas lacked."""
        self._resumed: tuple[SplitTable, str] | None = None
        self._round: Round | None = None
        """None between rounds."""
        self._assessment: Assessment | None = None
        self._closed: ClosedRound | None = None
        """Set from the close of a round until its commit is confirmed."""
        self._built: tuple[CommitDraft, Parent] | None = None
        self._final_commit: RoundRecord | None = None
        self._is_over = False
        self._counted: tuple[str, int] | None = None
        self._step_time = self._check_time = -math.inf

    @property
    def is_finished(self) -> bool:
        return self._is_over and not self._instructions

    def poll(self, now: float) -> Instruction | None:
        members = self.members
        if not self._instructions:
            is_active = not (self._closed or self._is_over)
            if (now >= self._step_time or members.is_urgent) and is_active:
                step_seconds = _STEP_SECONDS + _STEP_SECONDS_PER_WORKER * len(members.workers)
                self._step_time = now + max(step_seconds, len(members.workers) / _REPORTS_PER_SECOND / 2)
                self._check_time = -math.inf if members.is_urgent else self._check_time
                if not members.has_started:
                    self._resumed = self._resume_table()
                if not (members.has_started or self._resumed):
                    settings = self.assignment.data_settings
                    self._planner.prepare_tables(
                        self._start.window, self._copies.holders, settings, len(members.workers)
                    )
                members.is_urgent, members.has_started = False, True
                try:
                    self._advance_retrain(now)
                except InputError as error:
                    cause = error if isinstance(error, InvalidDataError) else InvalidDataError(str(error), {}, {})
                    self._finish_retrain(cause.outcome)
            self._send_allocations()
            if replies := members.take_replies():
                self._instructions.append(Reply(replies))
        return self._instructions.popleft() if self._instructions else None

    def set_split_sizes(self, sizes: dict[int, SplitSize]) -> None:
        """Answer a `Measure` instruction."""
        if supervisor := self.members.supervisor:
            supervisor.measured_sizes |= sizes

    def set_file_fingerprints(self, results: Mapping[tuple[str, FileEntry], RootHash]) -> None:
        """Answer a `Fingerprint` instruction."""
        for (snapshot, file), result in results.items():
            holders = self._copies.holders[self.assignment.snapshots.index(snapshot)]
            cause = result.error and f"the leader cannot read {result.error}"
            holders.set_root_hash(file, result._replace(error=cause))

    def build_commit(self, version: int) -> CommitDraft:
        """Combine the closed round into `version`. Raise InputError if the data has no unique optimum."""
        assert self._closed is not None, "no round is closed"
        published = self._final_commit.model if self._final_commit else None
        self._built = self._closed.build_commit(self._start.spec, version, published)
        return self._built[0]

    def confirm_commit(self) -> None:
        """Continue from the last built commit. After a published one, the renewal may follow.

        The next round may open while that commit is being saved, but must not be built until it is saved.
        If saving fails, discard the machine and resume from the store.
        """
        assert self._built is not None, "no commit has been built"
        (draft, self._parent), self._built = self._built, None
        self._is_over = self._final_commit is not None
        if (outcome := draft.record.outcome) is not None:
            self._final_commit = draft.record
            is_published = outcome.state is RetrainState.PUBLISHED and self._start.spec.publish
            checkpoint = self._parent.checkpoint
            self._is_over = not is_published or bool(checkpoint.ids) or plan_renewal(checkpoint.optimizer) is None
        self._round, self._closed, self.members.is_urgent = None, None, True

    def get_progress(self, now: float) -> Progress:
        members = self.members
        awaited_names = {worker.name for worker in self._copies.pending_times}
        return members.reporter.build_progress(members.supervisor, self._assessment, awaited_names, now)

    def _advance_retrain(self, now: float) -> None:
        members = self.members
        members.update_holdings(now)
        if self._final_commit is None:
            self._request_files(now)
        is_planning = members.needs_plan and self._final_commit is None
        knows_files = self._resumed is not None or all(self.assignment.change_digests)
        if is_planning and self._copies.is_plan_delayed(now):
            members.reporter.advance_time = now
        elif is_planning and members.inventory_wait.is_over(members.workers.values(), knows_files, now):
            self._plan_splits(now)
            return
        if (supervisor := members.supervisor) is None or supervisor.collector is None:
            return
        if supervisor.collector.is_closed:
            self._open_round(supervisor, now)
            return
        if self._round and (members.needs_pilot or members.pilot):
            self._advance_pilot(supervisor, self._round, now)
            return
        supervisor.scheduler.schedule_splits(now, allows_speculation=self._final_commit is None)
        if now < self._check_time:
            return
        self._check_time = now + min(_CHECK_SECONDS_PER_SPLIT * len(supervisor.table), self.assignment.report_seconds)
        if self._final_commit is not None:
            self._check_renewal(supervisor, self._final_commit, now)
            return
        supervisor.exclusion.update_invalid_splits()
        needs_profile = not members.profiles and (
            self._late_files.check_return(supervisor) or self._encoding_check.check_failures(supervisor)
        )
        if self._discard_tables(supervisor, now) or needs_profile:
            self._plan_splits(now)
            return
        if self._copies.has_pending_copy(supervisor.table, supervisor.exclusion.invalid_splits, now):
            return  # A copy that is valid may yet be verified.
        self._assessment = supervisor.assess_request(now)
        if members.profiles:
            self._check_profiles(supervisor, members.profiles, self._assessment, now)
        elif self._round and not is_planning:
            self._check_round(supervisor, self._round, self._assessment, now)

    def _request_files(self, now: float) -> None:
        if files := self._copies.take_requested_files(now):
            self._instructions.append(Fingerprint(files))
        if names := self._copies.take_unsealed_names(now):
            self._instructions.append(Reseal(names))
        if hashes := self._copies.take_source_hashes(now):
            self._instructions.append(SaveHashes(hashes))

    def _advance_pilot(self, supervisor: Supervisor, first: Round, now: float) -> None:
        """The pilot interrupts round 1, which then opens again at the pilot's point, with the rows loaded so far."""
        members = self.members
        if (pilot := members.pilot) is None:
            if supervisor.scheduler.is_overflow_small():  # A pilot would delay all workers for a few splits.
                self._open_round(supervisor, now, may_hold_rows=False)
                return
            pilot = members.pilot = PilotExchanges(
                first.parent, first.collector.request, members.workers, self._timing, members.reporter.round_start_time
            )
        elif not pilot.close_if_due(now):
            return
        if pilot.is_finished:
            self._parent = pilot.build_parent()
            self._open_round(supervisor, now)
        else:
            self._instructions.append(Broadcast(*pilot.open_exchange(now)))

    def _check_profiles(
        self, supervisor: Supervisor, profiles: ProfileRound, assessment: Assessment, now: float
    ) -> None:
        is_included = supervisor.update_exclusions(assessment, is_awaited=True, now=now)
        if not np.array_equal(is_included, supervisor.is_included):
            self.members.is_urgent = True
            if not profiles.change_splits(is_included, now):
                self._broadcast_profile_request(profiles)
        elif profiles.may_close(assessment, self._timing, now):
            if not profiles.close_request():
                self._plan_splits(now)
                return
            model = self._start.published_model or self._start.initial_model
            previous = self._parent.checkpoint if self._parent else model
            encoding = profiles.build_encoding(previous.encoding if previous else None)
            encoding = assign_id_types(encoding, self._find_stored_id_columns())
            if self._parent is None or self._parent.checkpoint.encoding != encoding:
                self._parent, self._round = self._create_parent(encoding.list_feature_names(), encoding), None
            profiles.record_late_files(self._late_files)
            self._encoding_check.is_profile_due = False
            self._plan_splits(now)

    def _broadcast_profile_request(self, profiles: ProfileRound) -> None:
        self._send_allocations()
        self._instructions.append(Broadcast(profiles.request, None, self._encoding_check.profile_reason))

    def _discard_tables(self, supervisor: Supervisor, now: float) -> bool:
        """Return whether a table is outdated, or has packed a file that must be excluded or read on its own."""
        table, exclusion, snapshots = supervisor.table, supervisor.exclusion, supervisor.outdated_snapshots
        readers = supervisor.scheduler.readers
        readerless = {index for index in readers.partly_held_splits if not any(readers.iterate_readers(index))}
        failed = exclusion.invalid_splits.keys() | (exclusion.lost_splits & readers.failures.keys())
        for index in failed | readerless | supervisor.scheduler.find_unreadable_packs(self._timing, now):
            if (split := table.records[index].split) and split.packed_files:
                self._unpacked_paths.update(file.path for file in split.files)
                snapshots.add(table.snapshots[table.get_age(index)])
        for snapshot in snapshots:
            self._planner.forget_snapshot(snapshot)
        return bool(snapshots)

    def _plan_splits(self, now: float) -> None:
        members, workers, previous = self.members, self.members.workers, self.members.supervisor
        if previous and previous.collector and not members.profiles:
            for worker in workers.values():
                attempts, is_answered = worker.primaries.items(), previous.scheduler.is_answered
                known = [
                    index for index, attempt in attempts if attempt <= worker.received_number or is_answered[index]
                ]
                worker.cached_keys.update(previous.table.get_keys(known).tolist())
        resumed = (
            None if previous or (self._resumed and self._copies.contradicts_table(self._resumed[0])) else self._resumed
        )
        table, layout_id = resumed or self._build_table(previous.layout_id if previous else "")
        old_table = previous.table if previous else self._resumed and self._resumed[0]
        clock = RequestClock(self.assignment.report_seconds, self._timing.suspicion_factor, now)
        site_readers, placement = self._start.window.site_readers, self._planner.placement
        scheduler = Scheduler(table, workers, clock, self._copies.compute_expected_digest, site_readers, placement)
        supervisor = members.supervisor = Supervisor(scheduler, layout_id, self._timing, self._submit_time)
        members.needs_plan = False
        members.profiles = members.pilot = self._assessment = None
        members.needs_pilot = False
        encoding = self._parent.checkpoint.encoding if self._parent else None
        if encoding and previous is None and table.settings.needs_encoding:
            # An earlier leader has profiled at least the splits that it has counted.
            counted = self._resumed[0] if self._resumed else table
            self._late_files.set_splits(counted, np.isnan(counted.training_weights))
        self._late_files.set_table(table, old_table if encoding and table.settings.needs_encoding else None)
        if self._parent is None or self._late_files.is_due or self._encoding_check.is_profile_due:
            names = encoding.list_selected_names() if encoding else self._start.window.feature_names
            if names is None:
                check_inventory_errors(workers.values(), scheduler.readers, supervisor.get_coverage())
                names = choose_feature_names(workers.values(), scheduler.readers)
            if names is None or not any(worker.is_usable for worker in workers.values()):
                # This plan only explains the delay. The next inventory replaces it.
                supervisor.set_included(supervisor.is_included, now)
                supervisor.exclusion.update_invalid_splits()
                self._assessment = supervisor.assess_request(now)
                return
            id_columns = self._find_stored_id_columns()
            if not table.settings.needs_encoding:
                self._parent = self._create_parent(*plan_encoding(names, table.settings, id_columns))
            elif reused := self._encoding_check.reuse_encoding(names, table.settings, self._late_files.is_due):
                self._parent = self._create_parent(reused.list_feature_names(), assign_id_types(reused, id_columns))
            else:
                sketched_names = self._encoding_check.list_sketched_names(names)
                awaited_splits = self._late_files.find_returned_splits(table)
                members.profiles = ProfileRound(supervisor, self.assignment, names, sketched_names, awaited_splits, now)
                self._broadcast_profile_request(members.profiles)
                return
        checkpoint = self._parent.checkpoint
        if resumed:
            supervisor.resume_exclusions(checkpoint.excluded_splits, checkpoint.split_errors)
        table.set_columns(compute_digest(encode_value((checkpoint.optimizer.feature_names, checkpoint.encoding))))
        self._open_round(supervisor, now)

    def _build_table(self, previous_layout_id: str) -> tuple[SplitTable, str]:
        assignment, workers = self.assignment, [worker for worker in self.members.workers.values() if worker.inventory]
        tables = self._planner.plan_tables(
            self._start.window, assignment.data_settings, workers, self._copies.holders, self._unpacked_paths
        )
        key = assignment.epoch, assignment.slot, assignment.number
        layout_id = compute_digest(encode_value((*key, previous_layout_id)))[:16]
        return SplitTable(tables, assignment.snapshots, self._start.spec.settings, assignment.snapshot_ages), layout_id

    def _resume_table(self) -> tuple[SplitTable, str] | None:
        checkpoint, blobs = self._parent.checkpoint if self._parent else None, self._start.table_blobs
        if checkpoint is None or not checkpoint.table_digests or not blobs.keys() >= set(checkpoint.table_digests):
            return None
        table = checkpoint.decode_table(blobs.__getitem__)
        pairs = list(zip(self._copies.holders, table.tables, strict=True))
        if files := [file for holders, item in pairs for file in _adopt_files(holders, item)]:
            # The features, the encoding and the gate's sums may be those of a replaced file. Release 0.3.0 stored no
            # change times, so its root files only seem to differ.
            if checkpoint.encoding or any(file.change_time_ns or not file.version for file in files):
                self._parent = None
            return None
        for holders, item in pairs:
            if item.catalog_key == holders.table_key:
                settings = self.assignment.data_settings
                self._planner.adopt_table(holders.files.catalog, settings, item, checkpoint.worker_count)
        table.find_indices(())  # It computes the keys.
        return table, checkpoint.layout_id

    def _find_stored_id_columns(self) -> list[StoredIdColumn]:
        return [*find_stored_id_columns(self._start.window, self.members.workers.values()), *self._loaded_id_columns]

    def _update_id_types(self, supervisor: Supervisor, current: Round) -> bool:
        """Return whether the round has counted a file that changes an `id_type`, so that the retrain starts again."""
        checkpoint, records = current.parent.checkpoint, supervisor.table.records
        if not (checkpoint.encoding and checkpoint.encoding.id_fields):
            return False
        summaries = (records[index].summary for index in np.flatnonzero(current.collector.is_covered).tolist())
        if not (columns := {column for item in summaries if item for column in item.uncovered_id_columns}):
            return False
        self._loaded_id_columns |= columns
        if (encoding := assign_id_types(checkpoint.encoding, self._find_stored_id_columns())) == checkpoint.encoding:
            return False
        self._parent, self._round = self._create_parent(checkpoint.feature_names, encoding), None
        return True

    @cached_property
    def _worker_files(self) -> list[WorkerFiles]:
        """By age."""
        catalogs, listings = self._start.window.catalogs, self._start.shard_listings
        return [list_worker_files(catalog.worker_shards, listings.get(catalog.digest, {})) for catalog in catalogs]

    @cached_property
    def _content_keys(self) -> list[str]:
        pairs = zip(self._start.window.catalogs, self._worker_files, strict=True)
        return [compute_content_key(catalog, self._start.spec.settings, files) for catalog, files in pairs]

    @cached_property
    def _newest_content(self) -> str:
        return compute_content_digest(self._worker_files[:1])

    def _restart_review(self, current: Round) -> bool:
        """Return whether an accepted snapshot has other files than at the checkpoint, so the retrain starts again."""
        checkpoint, settings = current.parent.checkpoint, self._start.spec.settings
        if not (checkpoint.review and checkpoint.review.needs_further_sums(self._content_keys, settings)):
            return False
        self._parent, self._round = self._create_parent(checkpoint.feature_names, checkpoint.encoding), None
        return True

    def _create_parent(self, feature_names: list[str], encoding: Encoding | None = None) -> Parent:
        if len(feature_names) > MAX_FEATURE_COUNT:
            raise InputError(f"{len(feature_names)} features exceed the limit of {MAX_FEATURE_COUNT}")
        start, settings = self._start, self._start.spec.settings
        if encoding and encoding.id_fields and (conflict := settings.describe_id_conflict()):
            raise InputError(conflict)
        reference_blob = start.previous_reference_blob or start.reference_blob
        previous = _load_parent(start.previous_checkpoint, reference_blob)
        initial_model = start.initial_model or (start.published_model if settings.warm_start else None)
        served, context = ServedModel(), start.review_context
        if start.published_model and not context.is_independent:
            unselected_names = find_unselected_names(start.window, self.members.workers.values())
            served = build_served_model(
                start.published_model, context.baseline.served, start.spec, feature_names, encoding, unselected_names
            )
        state = create_state(
            settings,
            sorted(feature_names),
            initial_model=initial_model.change_encoding(encoding) if initial_model and encoding else initial_model,
            published_model=served.model,
            previous=previous.checkpoint.optimizer if previous else None,
            model_feature_names=feature_names,
        )
        version = served.model.version if served.model else None
        checkpoint = Checkpoint(
            retrain_id=start.retrain_id,
            snapshots=self.assignment.snapshots,
            feature_names=feature_names,
            optimizer=state,
            review=start_review(
                start.window.catalogs,
                start.spec,
                state.feature_names,
                encoding,
                context,
                served.change,
                version,
                self._content_keys,
            ),
            attempt=start.attempt,
            encoding=encoding,
            corrections=served.corrections,
        )
        checkpoint, vectors = add_id_state(checkpoint, initial_model, start.published_model if served.model else None)
        return Parent.load(encode_value(checkpoint), reference_blob).add_vectors({**vectors, **served.id_files})

    def _open_round(self, supervisor: Supervisor, now: float, may_hold_rows: bool = True) -> None:
        """Open the next round, or the present one again. Workers repeat what is unchanged from their caches."""
        assert self._parent is not None
        is_renewal, reopen_count = self._final_commit is not None, self._round.reopen_count + 1 if self._round else 0
        self.members.reporter.record_request(supervisor, reopen_count > 0, now)
        if not reopen_count and not is_renewal:
            supervisor.exclusion.readmit_splits(is_needed=False)
        is_included, epoch = supervisor.exclusion.find_included(), self.assignment.epoch
        self._round = Round(
            self._parent,
            supervisor.layout_id,
            is_included,
            epoch,
            reopen_count,
            is_renewal,
            self._start.thread_count,
            holds_rows=may_hold_rows and is_pilot_possible(self._parent.checkpoint, self.members.workers),
            is_encoding_reused=self._encoding_check.is_reused,
        )
        self.members.pilot, self.members.needs_pilot = None, False
        supervisor.open_request(self._round.collector, is_included, [], now)
        self._assessment, self._check_time, request = None, -math.inf, self._round.collector.request
        self._send_allocations()
        self._instructions.append(Broadcast(request, self._parent.reference_blob if request.reference_digest else None))

    def _check_round(self, supervisor: Supervisor, current: Round, assessment: Assessment, now: float) -> None:
        is_included = supervisor.update_exclusions(assessment, current.state.plan.is_awaited, now)
        if np.array_equal(is_included, current.is_included):
            is_start = current.state.frame is None
            may_close = supervisor.may_close(assessment, current.state.plan.is_awaited, is_start, now)
            if may_close:
                needs_profile = self._encoding_check.check_evidence(supervisor)
                if needs_profile or self._update_id_types(supervisor, current) or self._restart_review(current):
                    self._plan_splits(now)
                else:
                    self._close_round(supervisor, current, now)
        elif current.change_splits(is_included):
            supervisor.set_included(is_included, now)
            self.members.is_urgent = True
        else:
            self._open_round(supervisor, now)

    def _check_renewal(self, supervisor: Supervisor, final_commit: RoundRecord, now: float) -> None:
        """A renewal has no speculative tasks, and is abandoned if it lacks the coverage."""
        assert self._round is not None and final_commit.outcome is not None
        supervisor.assess_request(now)
        is_timed_out = now >= self.members.reporter.round_start_time + _RENEWAL_SECONDS
        busy_workers = [worker for worker in self.members.workers.values() if worker.has_work and worker.is_connected]
        if supervisor.scheduler.transit.moving_parts and not is_timed_out:
            return
        if supervisor.quorum_time < math.inf:
            if is_timed_out or not any(worker.is_responsive and not worker.is_slow for worker in busy_workers):
                self._close_round(supervisor, self._round, now)
        elif is_timed_out or not busy_workers:
            self._finish_retrain(final_commit.outcome)

    def _close_round(self, supervisor: Supervisor, current: Round, now: float) -> None:
        self._closed = ClosedRound(
            round=current,
            inputs=current.build_inputs(supervisor.scheduler),
            table=supervisor.table,
            coverage=supervisor.get_coverage(),
            split_errors=supervisor.exclusion.invalid_splits,
            shard_errors=supervisor.exclusion.explain_splits(~current.is_included),
            worker_count=sum(worker.is_usable for worker in self.members.workers.values()),
            readers=supervisor.scheduler.readers,
            responsive_sites=frozenset(worker.site for worker in self.members.workers.values() if worker.is_responsive),
            content_keys=self._content_keys,
            newest_content=self._newest_content,
            summary_fields=self.members.reporter.summarize_round(supervisor, now),
        )
        counted = supervisor.layout_id, int(supervisor.is_counted.sum())
        self._instructions.append(CloseRound(counted != self._counted))
        self._counted = None if self._closed.inputs.absent_splits else counted

    def _send_allocations(self) -> None:
        if (supervisor := self.members.supervisor) is None or supervisor.collector is None:
            return
        digest = supervisor.collector.request.tag.request_digest
        if allocations := supervisor.scheduler.take_allocations(supervisor.layout_id, digest):
            self._instructions.append(Allocate(list(map(self._copies.attach_fingerprints, allocations))))
        if splits := supervisor.take_unmeasured_splits():
            self._instructions.append(Measure(splits))

    def _finish_retrain(self, outcome: Outcome) -> None:
        self._is_over = True
        self._instructions.append(Finish(outcome))


def _adopt_files(holders: Holders, table: SnapshotTable) -> list[FileEntry]:
    """Return the files of a stored `table` that are no longer sealed. If it has exactly those, update its key."""
    if table.catalog_key == holders.table_key:
        return []
    sealed = {(file.identity, file.fingerprint) for file in holders.list_entries()}
    files = table.list_files()
    changed = [file for file in files if (file.identity, file.fingerprint) not in sealed]
    if not changed and len(files) == len(sealed):
        table.catalog_key = holders.table_key
    return changed


def _load_parent(checkpoint: bytes | None, reference_blob: bytes | None) -> Parent | None:
    with suppress(DetnewtonError, msgspec.DecodeError):
        return Parent.load(checkpoint, reference_blob) if checkpoint else None
    return None
