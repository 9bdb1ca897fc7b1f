"""The real state machine and real workers' sessions, wired in memory with a virtual clock and programmable faults."""

import heapq
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from types import SimpleNamespace

import msgspec
import numpy as np

from detnewton.control.shard_seals import add_hashes, build_seal, has_same_files
from detnewton.control.state import Origin
from detnewton.datasets.synthetic.rows import generate_shard
from detnewton.errors import InputError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundKind
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings, compute_decay
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.inputs.shard_listings import collect_listings
from detnewton.training.retrain.instructions import (
    Allocate,
    Broadcast,
    CloseRound,
    Fingerprint,
    Finish,
    Measure,
    Reply,
    Reseal,
    SaveHashes,
)
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import ListingReport, Rejection, Submission, WorkerIdentity, WorkerMessage
from detnewton.training.retrain.replay import verify_record
from detnewton.training.scheduler.holders import RootHash
from detnewton.training.scheduler.planning import Planner
from detnewton.validation.baseline import Baseline
from detnewton.validation.review import ReviewContext
from testing.reference import Dataset, compute_gap
from tests.training.invariants import InvariantChecker
from tests.training.rows import Rows
from tests.training.simulated_worker import SimulatedWorker, WorkerSpec, compute_fingerprint

__all__ = ["Faults", "Result", "Rows", "Simulation", "WorkerSpec"]

LATENCY_SECONDS = 0.08
"""One way."""
BYTES_PER_SECOND = 125e6
"""From one site to the leader."""
COMMIT_SECONDS = 0.1
POLL_SECONDS = 0.02
IDLE_POLL_SECONDS = 0.25
"""Used once no message has been in transit for a few seconds, so that long waits are cheap to simulate."""


def generate_shards(spec):
    shards = {}
    for index in range(spec.shard_count):
        rows = generate_shard(spec, index)
        name, site = spec.get_shard_name(index), spec.get_site_name(index)
        shards[name] = Rows(rows.features, rows.labels, rows.weights, rows.offsets, site)
    return shards


def split_rows(features, labels, shard_count, weights=None):
    parts = np.array_split(np.arange(len(labels)), shard_count)
    return {
        f"shard-{index:04}": Rows(features[part], labels[part], None if weights is None else weights[part])
        for index, part in enumerate(parts)
    }


def get_shard_name(path):
    return path.partition("/")[0]


def build_dataset(files, missing_shards=(), older=(), half_life=None, older_names=()):
    """`older` holds the files of a window's older snapshots."""
    missing, prefixes = (
        set(missing_shards),
        itertools.chain([""], (f"{n}/" for n in older_names), itertools.repeat("/")),
    )
    included = [
        (rows, compute_decay(age, half_life))
        for age, (item, prefix) in enumerate(zip([files, *older], prefixes, strict=False))
        for path, rows in item.items()
        if missing.isdisjoint((prefix + path, prefix + get_shard_name(path)))
    ]
    weights = [
        decay * (np.ones(len(rows.labels)) if rows.weights is None else rows.weights) for rows, decay in included
    ]
    features, labels, offsets = (
        [getattr(rows, name) for rows, _ in included] for name in ("features", "labels", "offsets")
    )
    columns = features, labels, weights, offsets
    return Dataset(*(None if parts[0] is None else np.concatenate(parts).astype(np.float64) for parts in columns))


def compute_model_gap(model, files, older=()):
    """Return the gap on the files that `model` declares, against the independent solver."""
    if model.encoding:
        files, *older = (
            {p: rows.encode_columns(model.encoding) for p, rows in item.items()} for item in (files, *older)
        )
    dataset = build_dataset(files, model.missing_shards, older, model.half_life, model.older_snapshots)
    return compute_gap(dataset, model.l2, model.coefficients, model.intercept)


class Faults:
    """Nothing fails. Subclasses override what does. Workers are names, and `now` is the retrain's age."""

    def get_delays(self, worker, round_number):
        """Return the extra delay of each copy of the worker's submission."""
        return [0.0]

    def get_repeat_delays(self, worker, round_number):
        """The same for a submission that is repeated over the second path."""
        return self.get_delays(worker, round_number)

    def get_latency(self, site, now):
        """Return the time that a message takes between the leader and the site."""
        return LATENCY_SECONDS

    def is_alive(self, worker, now):
        """A worker that returns is a new process."""
        return True

    def is_connected(self, worker, now):
        """A disconnected worker keeps working, and its session continues when it returns."""
        return True

    def is_leaving(self, worker, now):
        """It has received SIGTERM. `is_alive` ends its notice period."""
        return False

    def is_reachable(self, worker, now):
        """An unreachable worker stays connected, and its messages in both directions are held until it returns."""
        return True

    def get_slowness(self, worker, now):
        """Return the factors on the times of its disk and of its CPU."""
        return 1.0, 1.0

    def get_load_failure(self, worker, path, now):
        return None

    def is_hung(self, worker, path, now):
        """A read of the file makes no progress."""
        return False

    def get_copy(self, worker, path, rows):
        """Return the worker's copy of the file, or None if it lacks it."""
        return rows

    def finds_marker(self, worker):
        return True

    def should_fail_over(self, now):
        return False

    def is_leader_running(self, now):
        return True

    def observe_instruction(self, instruction, now):
        """Lets a fault be timed by the retrain's progress."""


@dataclass
class Result:
    commits: list = field(default_factory=list)
    renewal: object = None
    rejections: list = field(default_factory=list)
    moves: set = field(default_factory=set)
    delays: list = field(default_factory=list)
    """(time, reason) for each change of the reason for a delay."""
    progress: object = None
    outcome: object = None
    seconds: float = 0.0
    """Until the outcome is saved."""

    @property
    def model(self):
        return self.commits[-1].model

    @property
    def summaries(self):
        return [commit.summary for commit in self.commits]

    def count_read_bytes(self):
        byte_counts = defaultdict(int)
        for worker, byte_count in (item for summary in self.summaries for item in summary.read_byte_counts.items()):
            byte_counts[worker] += byte_count
        return byte_counts


class Simulation:
    """A cluster that outlives retrains: its saved blobs, its published model and its workers' caches."""

    has_changing_disks = False

    def __init__(
        self, *, timing=None, should_verify=True, row_group_byte_count=0, size_factor=1, has_slow_new_pages=True
    ):
        """Messages to the leader count `size_factor` times their size, which stands for more features."""
        self.has_slow_new_pages = has_slow_new_pages
        self.row_group_byte_count = row_group_byte_count
        self._size_factor = size_factor
        self._planner = None
        self._part_numbers = itertools.count(0, 10**6)
        self.timing = timing or TimingSettings()
        self.blobs = {}
        self.published = None
        """The commit that holds the published model and its checkpoint."""
        self.version = 0
        self.now = 0.0
        self._epoch = 0
        self._should_verify = should_verify
        self._processes = {}
        self._snapshot_names = {}

    def run_retrain(
        self,
        files,
        *,
        faults=None,
        workers=None,
        standby_shards=(),
        older=(),
        is_listed=True,
        sizes=None,
        is_upper_bound=False,
        initial_model=None,
        timeout=3600,
        has_hashes=None,
        **settings,
    ):
        """Return when the retrain and its renewal have ended, or with no outcome after `timeout` virtual seconds.

        `files` maps paths to `Rows`, and a path's first component is its shard. `older` holds the same for each older
        snapshot of a window. Without `workers`, each shard has one of its own. `sizes` maps the newest snapshot's
        shards to their declared `SplitSize`. Without `is_listed`, the leader knows only the shards' names.
        With `has_hashes`, which by default is set for a pool without `is_listed`, a manifest names its files.
        """
        self.faults, self._initial_model, self._is_listed = faults or Faults(), initial_model, is_listed
        self._window = [files, *older]
        self._snapshots = [self._name_snapshot(item) for item in self._window]
        shard_sites = {get_shard_name(path): rows.site for path, rows in files.items()}
        shard_workers = [(name, name) for name in shard_sites] + [(f"{name}-standby", name) for name in standby_shards]
        self._specs = workers or [WorkerSpec(name, shard_sites[shard], shard) for name, shard in shard_workers]
        has_unlisted_pool = not is_listed and any(spec.shard is None for spec in self._specs)
        self._has_hashes = has_unlisted_pool if has_hashes is None else has_hashes
        self._processes = {spec: self._processes[spec] for spec in self._specs if spec in self._processes}
        self._site_files, self._loaded_splits = defaultdict(dict), {}
        self._catalogs = [
            self._build_catalog(age, (age == 0 and sizes) or {}, is_upper_bound) for age in range(len(self._window))
        ]
        if any(rows.weights is not None and (rows.weights != 1).any() for rows in files.values()):
            settings.setdefault("weight", "weight")
        settings = TrainingSettings(window=len(self._window), **settings)
        self._spec = RetrainSpec(snapshot=self._snapshots[0], manifest=[], settings=settings)
        self._result, self.now, self._events, self._sequence = Result(), 0.0, [], itertools.count()
        self._retrain_id, self._active_time = f"retrain-{next(self._part_numbers)}", 0.0
        self._link_times, self._progress_time = defaultdict(float), 0.0
        for process in self._processes.values():
            process.reset_timers()
        self._seal_shards(is_first=True)
        self._start_machine(is_new_leader=self._planner is None)
        while not self._is_finished() and self.now < timeout:
            self._process_due_events()
        self._result.seconds = self._result.seconds or self.now
        return self._result

    def list_files(self, spec, age):
        """Return the worker's files of one snapshot, and whether they are all of its site's."""
        site_files = self._site_files[age, spec.site]
        if spec.shard is None and spec.paths is None and type(self.faults).get_copy is Faults.get_copy:
            return list(site_files.values()), True
        paths = site_files if spec.paths is None else sorted(spec.paths & site_files.keys())
        entries = [
            _build_entry(path, rows, has_version=spec.shard is not None and not self._is_listed)
            for path in paths
            if spec.shard in (None, site_files[path].shard)
            if (rows := self.get_rows(spec, age, site_files[path])) is not None
        ]
        return entries, spec.shard is None and spec.paths is None and entries == list(site_files.values())

    def get_rows(self, spec, age, file):
        return self.faults.get_copy(spec.name, file.path, self._window[age][file.path])

    def load_split(self, spec, age, split, columns):
        rows = self.get_rows(spec, age, split.file)
        if (key := (id(rows), split, columns)) not in self._loaded_splits:
            encoded = rows.encode_columns(columns.encoding) if columns.encoding else rows
            self._loaded_splits[key] = rows, encoded.load_split(split, columns.names)
        return self._loaded_splits[key][1]

    def schedule_event(self, delay, action):
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), action))

    def send_to_leader(self, process, message, is_repeat):
        name, frame, connection = process.spec.name, encode_value(message), self._connections.get(process.spec.name)
        get_delays = self.faults.get_repeat_delays if is_repeat else self.faults.get_delays
        latency = self._reserve_link(
            process.spec.site, "up", self._size_factor * len(frame) * isinstance(message, Submission)
        )

        def deliver():
            if self.faults.is_leader_running(self.now):
                self._checker.record_message(message)
                self._machine.members.handle_message(decode_value(frame, WorkerMessage), self.now)

        for delay in get_delays(name, message.tag.round_number) if isinstance(message, Submission) else [0.0]:
            self.schedule_event(latency + delay, lambda: self._transmit(name, connection, deliver))

    def _reserve_link(self, site, direction, byte_count):
        """Return when the message arrives, from now. A link preserves the order."""
        start_time = max(self._link_times[site, direction], self.now + self.faults.get_latency(site, self.now))
        self._link_times[site, direction] = start_time + max(byte_count, 100) / BYTES_PER_SECOND
        return self._link_times[site, direction] - self.now

    def _build_catalog(self, age, sizes, is_upper_bound):
        shard_files = defaultdict(list)
        for path, rows in sorted(self._window[age].items()):
            self._site_files[age, rows.site][path] = entry = _build_entry(path, rows)
            shard_files[entry.shard].append(entry)
        shards = [
            ShardExpectation(
                age=0,
                shard=shard,
                files=entries if self._is_listed else None,
                size=sizes.get(shard, SplitSize()),
                is_upper_bound=is_upper_bound or shard not in sizes,
                file_fingerprints=self._list_fingerprints(age, entries),
            )
            for shard, entries in sorted(shard_files.items())
        ]
        digest, digests = (
            str(hash(encode_value((self._snapshots[age], shards)))),
            {"": "listed"} if self._is_listed else {},
        )
        name = self._snapshots[age]
        return SnapshotManifest.from_shards(
            snapshot=name, shards=shards, digest=digest, site_digests=digests, change_digests=digests
        )

    def _list_fingerprints(self, age, entries):
        """Files with a modelled size are too large for the leader to hash, so a manifest has their fingerprints."""
        pairs = [(file, self._window[age][file.path]) for file in entries]
        hashed = [(file, rows) for file, rows in pairs if self._has_hashes or (self._is_listed and rows.byte_count)]
        return {file.path: compute_fingerprint(file, rows) for file, rows in hashed} or None

    def _name_snapshot(self, files):
        """The same object is the same snapshot, whose splits the workers may have cached."""
        return self._snapshot_names.setdefault(id(files), (f"hour-{len(self._snapshot_names)}", files))[0]

    def _is_finished(self):
        result = self._result
        return result.outcome is not None and (self._machine is None or self._machine.is_finished)

    def _start_machine(self, is_new_leader):
        if is_new_leader:
            self._epoch, self._planner = self._epoch + 1, Planner()
        resumed = self._result.commits[-1] if self._result.commits else None
        source = resumed or self.published
        names = Counter(tuple(rows.get_feature_names()) for rows in self._window[0].values()).most_common(1)[0][0]
        baseline = Baseline.decode_blob(self.published.baseline) if self.published else Baseline()
        start = RetrainStart(
            retrain_id=self._retrain_id,
            spec=self._spec,
            window=Window(catalogs=self._catalogs, feature_names=list(names) if self._is_listed else None),
            epoch=self._epoch,
            shard_listings=self._seal.listings,
            age_seconds=self.now,
            published_model=self.published and self.published.model,
            review_context=ReviewContext(baseline=baseline),
            initial_model=self._initial_model,
            checkpoint=resumed and self.blobs[resumed.checkpoint_digest],
            table_blobs=self.blobs,
            previous_checkpoint=self.published and self.blobs[self.published.checkpoint_digest],
            reference_blob=source and self.blobs.get(source.reference_digest),
        )
        self._machine = RetrainMachine(start, self.timing, self._planner, len(self._specs), self.now)
        self._checker = InvariantChecker(self._machine, self.has_changing_disks)
        self._connections, self._allocations, self._request, self._poll_time = {}, {}, None, self.now

    def _list_shards(self):
        """Return what the reachable designated workers list at this moment."""
        identities, reports, faults = [], {}, self.faults
        for spec in self._specs if any(catalog.worker_shards for catalog in self._catalogs) else ():
            identity, checks = (
                WorkerIdentity(spec.name, spec.site, spec.shard),
                (faults.is_alive, faults.is_connected, faults.is_reachable),
            )
            if identity.is_designated and all(check(spec.name, self.now) for check in checks):
                identities.append(identity)
                files = {name: self.list_files(spec, age)[0] for age, name in enumerate(self._snapshots)}
                reports[spec.name] = ListingReport(spec.name, "id", files if faults.finds_marker(spec.name) else {})
        return collect_listings(
            {item.snapshot: set(item.worker_shards) for item in self._catalogs}, identities, reports
        )

    def _seal_shards(self, is_first=False):
        retrain = SimpleNamespace(attempt=SimpleNamespace(number=1, origin=Origin.REQUEST), request_revision=1)
        self._save_seal(build_seal(retrain, self._catalogs, None if is_first else self._seal, self._list_shards()))

    def _save_seal(self, seal):
        self._seal = seal

    def reseal_shards(self):
        """Return whether other files have replaced the machine, as in `RetrainRunner`."""
        previous = self._seal
        self._seal_shards()
        if is_replaced := not has_same_files(previous, self._seal):
            self._start_machine(is_new_leader=False)
        return is_replaced

    def _transmit(self, name, connection, deliver):
        if connection is not None and self._connections.get(name) is connection:
            connection.held.append(deliver)
            self._flush_connection(name, connection)

    def _flush_connection(self, name, connection):
        while connection.held and self.faults.is_reachable(name, self.now):
            self._active_time = self.now
            connection.held.pop(0)()

    def _send_to_worker(self, name, message):
        if (connection := self._connections.get(name)) is not None:
            deliver = lambda: connection.process.handle_message(message)  # noqa: E731
            self.schedule_event(LATENCY_SECONDS, lambda: self._transmit(name, connection, deliver))

    def _update_connections(self):
        for spec in self._specs:
            is_alive, connection = self.faults.is_alive(spec.name, self.now), self._connections.get(spec.name)
            if not is_alive and (process := self._processes.pop(spec, None)):
                process.stop()
            if not (is_alive and self.faults.is_connected(spec.name, self.now)):
                if self._connections.pop(spec.name, None):
                    self._machine.members.disconnect_worker(spec.name)
            elif connection is not None:
                if self.faults.is_leaving(spec.name, self.now):
                    connection.process.handle_notice()
                self._flush_connection(spec.name, connection)
            else:
                process = self._processes[spec] = self._processes.get(spec) or SimulatedWorker(
                    spec, self, next(self._part_numbers)
                )
                if not process.has_session(self._machine.assignment):
                    process.stop()
                self._connections[spec.name] = _Connection(process)
                self._checker.record_connection(spec.name)
                self._machine.members.connect_worker(process.identity, self.now)
                for message in filter(
                    None, (self._machine.assignment, self._allocations.get(spec.name), self._request)
                ):
                    self._send_to_worker(spec.name, message)

    def _process_due_events(self):
        if self.now >= self._poll_time:
            if self.faults.should_fail_over(self.now):
                if self._result.outcome is not None:
                    self._machine = None  # The new leader does not resume a renewal.
                    return
                self._start_machine(is_new_leader=True)
            self._poll_time = self.now + (POLL_SECONDS if self.now < self._active_time + 3 else IDLE_POLL_SECONDS)
            self._update_connections()
            if self.now >= self._progress_time:
                self._record_progress()
        while self._events and self._events[0][0] <= self.now:
            heapq.heappop(self._events)[2]()
        while (
            self._machine and self.faults.is_leader_running(self.now) and (instruction := self._machine.poll(self.now))
        ):
            self.faults.observe_instruction(instruction, self.now)
            self._checker.check_instruction(instruction)
            self._execute_instruction(instruction)
        self.now = max(self.now, min(self._poll_time, self._events[0][0] if self._events else np.inf))

    def _record_progress(self):
        result, self._progress_time = self._result, self.now + IDLE_POLL_SECONDS
        if result.outcome is None:
            result.progress = progress = self._machine.get_progress(self.now)
            result.moves = set(progress.moves)
            if progress.state is RetrainState.DELAYED and progress.reason not in (
                item[1] for item in result.delays[-1:]
            ):
                result.delays.append((self.now, progress.reason))

    def _execute_instruction(self, instruction):
        match instruction:
            case Allocate(allocations):
                for allocation in allocations:
                    self._allocations[allocation.worker] = allocation
                    self._send_to_worker(allocation.worker, allocation)
            case Broadcast(request, reference_blob):
                self._request = request, reference_blob
                for name in self._connections:
                    self._send_to_worker(name, self._request)
            case Reply(replies):
                self._result.rejections += [reply for reply in replies if isinstance(reply, Rejection)]
                for reply in replies:
                    self._send_to_worker(reply.worker, reply)
            case Measure(splits):
                self._machine.set_split_sizes({key: self._measure_split(*item) for key, item in splits.items()})
            case Fingerprint(files):
                window = dict(zip(self._snapshots, self._window, strict=True))
                results = {(name, file): compute_fingerprint(file, window[name][file.path]) for name, file in files}
                self._machine.set_file_fingerprints({key: RootHash(value) for key, value in results.items()})
            case Reseal():
                self.reseal_shards()
            case SaveHashes(hashes):
                self._save_seal(add_hashes(self._seal, hashes))
            case CloseRound():
                self._build_commit()
            case Finish(outcome):
                self._result.outcome = outcome

    def _measure_split(self, snapshot, split):
        if not self._is_listed:
            return SplitSize()
        files = self._window[self._snapshots.index(snapshot)]
        sizes = [files[file.path].measure_split(split) for file in split.files]
        return SplitSize(sum(size.row_count for size in sizes), sum(size.weight_sum for size in sizes))

    def _build_commit(self):
        self._record_progress()
        try:
            self._draft = self._machine.build_commit(self.version + 1)
        except InputError as error:
            self._result.outcome = Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True)
            self._machine = None
            return
        self._save_commit()

    def _save_commit(self):
        commit, self.version = self._draft.encode_record(), self.version + 1
        self.blobs.update(commit.blobs)
        if self._should_verify:
            dependencies = {digest: self.blobs[digest] for digest in commit.dependency_digests}
            verify_record(commit.record_digest, dependencies.__getitem__)
        self._machine.confirm_commit()
        if commit.summary.kind is RoundKind.RENEWAL:
            self._result.renewal = commit
            self.published = msgspec.structs.replace(commit, baseline=self.published.baseline)
            return
        self._result.commits.append(commit)
        if commit.outcome is not None:
            self._result.outcome, self._result.seconds = commit.outcome, self.now + COMMIT_SECONDS
            if commit.outcome.state is RetrainState.PUBLISHED:
                self.published = commit


def _build_entry(path, rows, has_version=False):
    version = str(hash(rows.labels.tobytes())) if has_version else ""
    return FileEntry(0, get_shard_name(path), path, rows.byte_count or 4 * rows.features.size, True, version, rows.site)


@dataclass
class _Connection:
    process: SimulatedWorker
    held: list = field(default_factory=list)
