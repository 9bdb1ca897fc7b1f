"""A worker process on a virtual clock: the real `Session` and `WorkerStep`, with modelled disks, cores and memory."""

import itertools
import math
from dataclasses import dataclass, field

import msgspec
import numpy as np

from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.fingerprints import PAGED_PREFIX, format_fingerprint
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import compute_decay
from detnewton.formats.splits import Split, SplitSummary
from detnewton.nodes.worker.engine import PartResult, SplitProgress
from detnewton.nodes.worker.session import Session, SessionMemory
from detnewton.objective.profile import merge_profiles
from detnewton.optimizer.task import Contribution, RoundTask
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    Columns,
    Rejection,
    WorkerIdentity,
)
from detnewton.training.scheduler.messages import (
    Allocation,
    FileInventory,
    Inventory,
    SnapshotFingerprints,
    SplitFailure,
    TaskRole,
)

FULL_SHARE_BYTES = 3_300_000_000
"""2.5M rows of 400 features. The times below are the medians for that share on 200 machines with 2 vCPUs."""
READ_SECONDS, DECODE_SECONDS, GRADIENT_SECONDS, HESSIAN_SECONDS = 3.0, 4.1, 0.26, 0.45
NEW_PAGE_FACTOR, SPARE_PAGE_SHARE = 3.0, 0.25
MEMORY_PER_FILE_BYTE = 1.25
CHUNK_BYTES = 45_000_000
STEP_SECONDS = 0.2


@dataclass(frozen=True)
class WorkerSpec:
    name: str
    site: str = "default"
    shard: str | None = None
    paths: frozenset | None = None
    """The files on a pool worker's own disk; None if it reads all of its site's."""
    thread_count: int = 2
    memory_limit: float = math.inf
    is_throttled: bool = False


@dataclass
class _Part:
    task: RoundTask | None
    """None if it asks for profiles."""
    reference_blob: bytes | None
    is_supplement: bool
    shares: dict
    """The completed share of each split."""
    rows: dict = field(default_factory=dict)
    profiles: dict = field(default_factory=dict)


def compute_fingerprint(file, rows):
    return PAGED_PREFIX + format_fingerprint(file.byte_count, str(hash(rows.labels.tobytes())))


class SimulatedWorker:
    """The `Engine` of its session. It works on one split at a time, with all its cores."""

    def __init__(self, spec, cluster, first_part_number):
        self.spec = spec
        self.identity = WorkerIdentity(spec.name, spec.site, spec.shard)
        self.session = None
        self.load_count = 0
        self._cluster, self._has_notice = cluster, False
        self._memory = SessionMemory(itertools.count(first_part_number))
        self._capacity = min(spec.memory_limit / MEMORY_PER_FILE_BYTE, 1e18)
        self._cache = {}
        """By (snapshot, split), from the oldest to the newest: the file bytes."""
        self._touched_byte_count, self._read_byte_count = 0 if cluster.has_slow_new_pages else math.inf, 0
        self._splits, self._summaries, self._failures, self._parts, self._loaded_shares = {}, {}, {}, {}, {}
        self._is_working, self._wake_time, self._answered_indices = False, math.inf, []
        self._has_task = False
        """During a profile, which has no task, a real worker loads no split into its cache."""

    def stop(self):
        self.session, self._parts = None, {}

    def has_session(self, assignment):
        return self.session is not None and self.session.assignment == assignment

    def handle_notice(self):
        if self.session and not self._has_notice:
            self._has_notice = True
            self.session.handle_notice()
            self._wake_at(self._cluster.now)

    def reset_timers(self):
        self._is_working, self._wake_time = False, math.inf

    def handle_message(self, message):
        if self.has_session(message):
            self.session.handle_new_path(self._cluster.now)
        elif isinstance(message, Assignment):
            self._start_session(message)
        elif self.session is None:
            return
        elif isinstance(message, Allocation):
            self._answered_indices = [task.index for task in message.tasks if task.role is TaskRole.ANSWERED]
            self.session.handle_allocation(message)
        elif isinstance(message, Acknowledgement):
            self.session.handle_acknowledgement(message)
        elif isinstance(message, Rejection):
            self.session.handle_rejection(message)
        else:
            self.session.handle_request(*message, self._cluster.now)
        self._wake_at(self._cluster.now + 0.001)

    def set_request(self, request, reference_blob):
        """Its memory never fills."""

    def set_splits(self, request, splits, expected_byte_count):
        self._splits, self._columns = splits, decode_value(request.columns, Columns)
        self._failures = {index: failure for index, failure in self._failures.items() if index in splits}
        self._has_task = bool(request.task)
        self._start_work()

    def start_part(self, number, request, reference_blob, splits, is_supplement):
        assert not any(part.shares.keys() & splits for part in self._parts.values())
        task = decode_value(request.task, RoundTask) if request.task else None
        self._parts[number] = _Part(task, reference_blob, is_supplement, dict.fromkeys(splits, 0.0))
        self._start_work()

    def _start_work(self):
        if not self._is_working:
            self._is_working = True
            self._cluster.schedule_event(0, self._choose_work)

    def extend_part(self, number, splits):
        self._parts[number].shares |= dict.fromkeys(splits, 0.0)
        return True

    def shrink_part(self, number, index):
        share = self._parts[number].shares.get(index, 0.0)
        if share and (share == 1 or share * self._splits[index].split.byte_count >= CHUNK_BYTES):
            return False
        self._parts[number].shares.pop(index, None)
        return True

    def stop_part(self, number):
        del self._parts[number]

    def get_progress(self):
        shares = {index: share for part in self._parts.values() for index, share in part.shares.items()}
        return {
            i: SplitProgress(
                shares.get(i, 0.0),
                self._summaries.get(key),
                self._failures.get(i),
                key in self._cache,
                is_throttled=self.spec.is_throttled and key not in self._cache,
            )
            for i in self._splits
            if (key := self._get_key(i))
        }

    def get_usage(self):
        return round(self._read_byte_count), round(self._capacity)

    def _get_key(self, index):
        return self.session.assignment.snapshots[self._splits[index].age], self._splits[index].split

    def _start_session(self, assignment):
        self._touched_byte_count = max(self._touched_byte_count, (1 + SPARE_PAGE_SHARE) * sum(self._cache.values()))
        self._cache = {key: size for key, size in self._cache.items() if key[0] in assignment.snapshots}
        self._parts, self._splits, self._step = {}, {}, WorkerStep(self.spec.name, self.spec.site, 1)
        self.session = Session(self.spec.name, assignment, self, self._memory, self._send_message)
        self._cached_keys = [key for key, item in self._memory.splits.items() if item in self._cache]
        self.list_disk()

    def list_disk(self):
        cluster, file_inventories, assignment = self._cluster, [], self.session.assignment
        reports = {}
        for age, digests in enumerate(assignment.change_digests):
            files, is_shared = cluster.list_files(self.spec, age)
            is_marked = cluster.faults.finds_marker(self.spec.name)
            digest = str(hash(encode_value((files, is_marked))))
            file_inventories.append(
                FileInventory() if is_shared and digests else FileInventory.pack_files(files, is_marked, digest)
            )
            if file_inventories[-1].file_count:
                hashes = {
                    file.path: compute_fingerprint(file, cluster.get_rows(self.spec, age, file)) for file in files
                }
                reports[assignment.snapshots[age]] = SnapshotFingerprints(digest, hashes)
            if age == 0:
                names = cluster.get_rows(self.spec, 0, files[0]).get_feature_names() if files else None
        inventory = Inventory(
            retrain_id=assignment.retrain_id,
            assignment_number=assignment.number,
            worker=self.spec.name,
            file_inventories=file_inventories,
            cached_keys=self._cached_keys,
            feature_names=names if assignment.needs_feature_names else None,
            row_group_byte_count=cluster.row_group_byte_count,
            thread_count=self.spec.thread_count,
            capacity=round(self._capacity),
            memory_limit=round(min(self.spec.memory_limit, 2**62)),
        )
        self.session.set_inventory(inventory)
        self.session.add_fingerprints(reports)

    def _send_message(self, message, is_repeat):
        self._cluster.send_to_leader(self, message, is_repeat)

    def _wake_at(self, time):
        def advance_session():
            if self._wake_time == time:
                self._wake_time = math.inf
                self._wake_at(self.session.advance(max(time, self._cluster.now)) if self.session else math.inf)

        if time < self._wake_time:
            self._wake_time = time
            self._cluster.schedule_event(time - self._cluster.now, advance_session)

    def _choose_work(self):
        """Primary splits go first, and among them those in memory."""
        for number in [number for number, part in self._parts.items() if min(part.shares.values(), default=1) == 1]:
            self._finish_part(number)
        options = [(number, i) for number, part in self._parts.items() for i, share in part.shares.items() if share < 1]
        if not options:
            self._is_working = self._preload_split()
            return
        if not (options := [(number, i) for number, i in options if not self._is_hung(self._parts[number], i)]):
            self._cluster.schedule_event(STEP_SECONDS, self._choose_work)
            return
        number, index = min(
            options, key=lambda o: (self._splits[o[1]].is_speculative, self._get_key(o[1]) not in self._cache)
        )
        part, key, cluster = self._parts[number], self._get_key(index), self._cluster
        _, cpu = cluster.faults.get_slowness(self.spec.name, cluster.now)
        task = part.task
        has_hessian = bool(task and task.is_hessian_new and (task.kind is RoundKind.POOLED or not part.is_supplement))
        seconds, end_share = cpu * (GRADIENT_SECONDS + HESSIAN_SECONDS * has_hessian), 1.0
        loaded_share = 1.0 if key in self._cache else self._loaded_shares.get(key, 0.0)
        if is_loading := task is None or part.shares[index] >= loaded_share:
            seconds += self._get_load_seconds(key)
        else:
            end_share = loaded_share
        seconds *= max(key[1].byte_count, 1) / FULL_SHARE_BYTES * 2 / self.spec.thread_count
        end_share = min(end_share, part.shares[index] + STEP_SECONDS / seconds)

        def complete_step():
            if self._parts.get(number) is part and index in part.shares and index in self._splits:
                self._complete_step(part, index, end_share, is_loading)
            self._choose_work()

        cluster.schedule_event((end_share - part.shares[index]) * seconds, complete_step)

    def _get_load_seconds(self, key):
        """Of a full share, on two threads."""
        disk, cpu = self._cluster.faults.get_slowness(self.spec.name, self._cluster.now)
        needs_pages = self._touched_byte_count < sum(self._cache.values()) + key[1].byte_count <= self._capacity
        return max(disk * READ_SECONDS, cpu * DECODE_SECONDS * (NEW_PAGE_FACTOR if needs_pages else 1))

    def _preload_split(self):
        """Load an allocated split for which an earlier process has answered, if it fits. Return whether one loads."""
        cluster, name, session = self._cluster, self.spec.name, self.session

        def needs_load(key):
            if (
                key in self._cache
                or key in self._summaries
                or sum(self._cache.values()) + key[1].byte_count > self._capacity
            ):
                return False
            checks = cluster.faults.is_hung, cluster.faults.get_load_failure
            return not any(check(name, file.path, cluster.now) for check in checks for file in key[1].files)

        indices = self._answered_indices if session and self._has_task else ()
        keys = (self._get_key(index) for index in indices if index in self._splits)
        if (key := next(filter(needs_load, keys), None)) is None:
            return False
        seconds = (
            self._get_load_seconds(key) * max(key[1].byte_count, 1) / FULL_SHARE_BYTES * 2 / self.spec.thread_count
        )
        start_share = self._loaded_shares.get(key, 0.0)
        end_share = min(1.0, start_share + STEP_SECONDS / seconds)

        def complete_step():
            if self.session is session:
                self._read_byte_count += (end_share - start_share) * key[1].byte_count
                self._loaded_shares[key] = end_share % 1
                if end_share == 1:
                    self.load_count += 1
                    self._keep_split(key)
            self._choose_work()

        cluster.schedule_event((end_share - start_share) * seconds, complete_step)
        return True

    def _is_hung(self, part, index):
        faults, now, key = self._cluster.faults, self._cluster.now, self._get_key(index)
        is_read = part.task is None or key not in self._cache
        return is_read and any(faults.is_hung(self.spec.name, file.path, now) for file in key[1].files)

    def _complete_step(self, part, index, share, is_loading):
        key, cluster, (split, age, *_) = self._get_key(index), self._cluster, self._splits[index]
        if is_loading:
            if failure := next(filter(None, (self._find_failure(age, file, part) for file in split.files)), None):
                self._failures[index] = failure
                del part.shares[index]
                self._wake_at(cluster.now)
                return
            self._read_byte_count += (share - part.shares[index]) * split.byte_count
        if is_loading and part.task:
            self._loaded_shares[key] = share % 1
            if share == 1:
                self.load_count += 1
                self._keep_split(key)
        part.shares[index] = share
        splits = [Split(file, split.part, split.part_count) for file in split.files]
        if share == 1 and part.task is None:
            profiles = [cluster.get_rows(self.spec, age, item.file).profile_split(item) for item in splits]
            part.profiles[index] = merge_profiles(profiles)
        elif share == 1:
            results = [cluster.load_split(self.spec, age, item, self._columns) for item in splits]
            columns = zip(*(msgspec.structs.astuple(summary)[:7] for _, summary in results), strict=True)
            self._summaries[key] = SplitSummary("".join(next(columns)), *map(sum, columns))
            decay = compute_decay(age, self.session.assignment.half_life)
            part.rows[index] = [WeightedRows(index, rows, decay, age) for rows, _ in results]

    def _find_failure(self, age, file, part):
        rows, encoding = self._cluster.get_rows(self.spec, age, file), self._columns.encoding
        rows = rows.encode_columns(encoding) if encoding else rows
        if part.task and encoding and np.isnan(rows.features).any():
            return SplitFailure(message=f"file {file.path}: a missing cell has no indicator", is_input_error=True)
        if missing := set(self._columns.names) - set(rows.get_feature_names()):
            return SplitFailure(message=f"file {file.path}: column {min(missing)!r} is missing", is_input_error=True)
        return self._cluster.faults.get_load_failure(self.spec.name, file.path, self._cluster.now)

    def _keep_split(self, key):
        """Only splits that are not allocated are evicted. Without room, the new one has been streamed."""
        allocated = set(map(self._get_key, self._splits))
        for other in [other for other in self._cache if other not in allocated]:
            if sum(self._cache.values()) + key[1].byte_count > self._capacity:
                del self._cache[other]
        if sum(self._cache.values()) + key[1].byte_count <= self._capacity:
            self._cache[key] = key[1].byte_count

    def _finish_part(self, number):
        part, result = self._parts.pop(number), None
        if part.task is None:
            contribution = Contribution(self.spec.name, number, *[np.zeros(0)] * 5, part.is_supplement)
            result = PartResult(sorted(part.shares), contribution, None, {i: part.profiles[i] for i in part.shares})
        elif rows := [item for index in sorted(part.shares) for item in part.rows[index]]:
            step = WorkerStep(self.spec.name, self.spec.site, 1) if part.is_supplement else self._step
            row_count = sum(item.rows.row_count for item in rows)
            answer = step.evaluate(part.task, part.reference_blob, number, row_count, rows, part.is_supplement)
            result = PartResult(sorted(part.shares), *answer)
        self.session.finish_part(number, result, self._cluster.now)
        self._wake_at(self._cluster.now)
