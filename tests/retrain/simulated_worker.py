"""A worker on the virtual clock. Its contributions are the real `WorkerStep`'s, and only their timing is modelled."""

import hashlib
from dataclasses import dataclass

import numpy as np

from detnewton.formats.codec import decode_value
from detnewton.formats.settings import compute_decay
from detnewton.formats.splits import SplitSize, SplitSummary
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.task import RoundTask
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.retrain.messages import Assignment, Rejection, RejectionReason, Submission, WorkerIdentity
from detnewton.scheduler.messages import PROGRESS_INTERVAL_SECONDS, Allocation, Inventory, SplitFailure, WorkerProgress

FULL_SHARE_BYTES = 4_000_000_000
"""2.5M rows of 400 features. The times below were measured for that share on 2 vCPUs."""
READ_SECONDS, DECODE_SECONDS, GRADIENT_SECONDS, HESSIAN_SECONDS = 3.4, 0.9, 0.2, 1.2


@dataclass(frozen=True)
class WorkerSpec:
    name: str
    site: str = "default"
    shard: str | None = None
    paths: frozenset | None = None
    """The files that a pool's worker can read; None for all of its site's."""
    thread_count: int = 2
    memory_limit: int = 0


class SimulatedWorker:
    """One process. `cluster` provides the files, the faults, the clock and the network."""

    def __init__(self, spec, cluster):
        self.spec, self._cluster = spec, cluster
        self.identity = WorkerIdentity(spec.name, spec.site, spec.shard)
        self._cache = {}
        """(snapshot, path, part, part_count) -> (rows, summary)"""
        self._assignment, self._generation = None, 0

    def handle_message(self, message):
        self._advance_work()
        match message:
            case Assignment():
                self._start_assignment(message)
            case Allocation() if self._allocation is None or message.number > self._allocation.number:
                self._allocation = message
                self._failed &= message.splits.keys()
                self._send_progress()
            case Rejection(reason=RejectionReason.STALE_ALLOCATION) if (
                self._request and message.tag == self._request.tag
            ):
                self._is_answer_stale = True
            case Rejection(reason=RejectionReason.NOT_ANNOUNCED):
                self._answered_number, self._reported = None, set()
                self._send_inventory()
            case (request, reference_blob):
                self._start_request(request, reference_blob)
        self._schedule_work()

    def stop(self):
        self._generation += 1

    def _start_assignment(self, assignment):
        self._assignment, self._allocation, self._request, self._task = assignment, None, None, None
        self._step = WorkerStep(self.spec.name, self.spec.site, 1)
        self._reported, self._failed, self._loaded_shares, self._computed_shares = set(), set(), {}, {}
        self._answered_number, self._is_answer_stale = None, False
        self._read_byte_count, self._work_time, self._report_time = 0.0, self._cluster.now, self._cluster.now
        self._cache = {key: value for key, value in self._cache.items() if key[0] in assignment.snapshots}
        self._send_inventory()

    def _start_request(self, request, reference_blob):
        if self._request is None or self._request.task != request.task:
            self._computed_shares = {}
            self._loaded_shares = {index: share for index, share in self._loaded_shares.items() if share < 1}
        self._request, self._reference_blob, self._task = request, reference_blob, decode_value(request.task, RoundTask)
        self._answered_number, self._is_answer_stale = None, False
        self._request_time = self._report_time = self._cluster.now

    def _send_inventory(self):
        files, is_expected = self._cluster.list_files(self.spec)
        ages = {snapshot: age for age, snapshot in enumerate(self._assignment.snapshots)}
        newest = next((file for file in files if file.age == 0), None)
        inventory = Inventory(
            retrain_id=self._assignment.retrain_id,
            worker=self.spec.name,
            files=None if is_expected else files,
            marked_ages=list(ages.values()) if self._cluster.faults.finds_marker(self.spec.name) else [],
            feature_names=self._cluster.get_rows(self.spec, newest).get_feature_names() if newest else [],
            cached_splits=[self._cluster.build_split(ages[snapshot], *rest) for snapshot, *rest in self._cache],
            thread_count=self.spec.thread_count,
            memory_limit=self.spec.memory_limit,
        )
        self._cluster.send_to_leader(self, inventory)

    def _get_key(self, split):
        return self._assignment.snapshots[split.file.age], split.file.path, split.part, split.part_count

    def _is_answer_due(self):
        if self._request is None or self._allocation is None or not self._allocation.splits:
            return False
        return self._answered_number is None or (
            self._is_answer_stale and self._allocation.number > self._answered_number
        )

    def _list_tasks(self):
        """Yield (shares, index, seconds for the whole) of what remains, in the order of the allocation."""
        disk, cpu = self._cluster.faults.get_slowness(self.spec.name, self._cluster.now)
        cpu *= 2 / self.spec.thread_count
        load_seconds, is_due = (
            max(READ_SECONDS * disk * 2 / self.spec.thread_count, DECODE_SECONDS * cpu),
            self._is_answer_due(),
        )
        compute_seconds = cpu * (GRADIENT_SECONDS + HESSIAN_SECONDS * (is_due and self._task.is_hessian_new))
        for index, split in self._allocation.splits.items() if self._allocation else ():
            size = split.byte_count / FULL_SHARE_BYTES
            if index in self._failed:
                continue
            if self._get_key(split) not in self._cache:
                yield self._loaded_shares, index, size * load_seconds
            if is_due and self._computed_shares.get(index, 0) < 1:
                yield self._computed_shares, index, size * compute_seconds

    def _advance_work(self):
        if self._assignment is None:
            return
        seconds, self._work_time = self._cluster.now - self._work_time + 1e-9, self._cluster.now
        for shares, index, task_seconds in list(self._list_tasks()):
            old_share = shares.get(index, 0.0)
            shares[index] = min(1.0, old_share + seconds / max(task_seconds, 1e-12))
            seconds -= (shares[index] - old_share) * task_seconds
            if shares is self._loaded_shares:
                self._read_byte_count += (shares[index] - old_share) * self._allocation.splits[index].byte_count
            if shares[index] < 1:
                break
            if shares is self._loaded_shares:
                self._load_split(index, self._allocation.splits[index])

    def _load_split(self, index, split):
        source = self._cluster.get_rows(self.spec, split.file)
        if missing := set(self._allocation.feature_names) - set(source.get_feature_names()):
            message = f"file {split.file.path}: column {min(missing)!r} is missing"
            failure = SplitFailure(message=message, is_input_error=True, size=source.measure_split(split))
        else:
            failure = self._cluster.faults.get_load_failure(self.spec.name, split.file.path, self._cluster.now)
        if failure is None:
            self._cache[self._get_key(split)] = source.load_split(split, self._allocation.feature_names)
            return
        self._failed.add(index)
        self._loaded_shares[index] = 0.0
        self._send_progress({index: failure})
        if not failure.is_input_error:
            self._cluster.schedule_event(1.0, lambda: self._retry_load(index))

    def _retry_load(self, index):
        self._advance_work()
        self._failed.discard(index)
        self._schedule_work()

    def _schedule_work(self):
        self._generation += 1
        tasks, generation = list(self._list_tasks()), self._generation
        if tasks or self._is_answer_due():
            remaining = sum((1 - shares.get(index, 0.0)) * seconds for shares, index, seconds in tasks)
            until_report = self._report_time + PROGRESS_INTERVAL_SECONDS - self._cluster.now
            delay = max(0.0, min(np.inf if self._failed and not tasks else remaining, until_report))
            self._cluster.schedule_event(delay, lambda: generation == self._generation and self._continue_work())

    def _continue_work(self):
        self._advance_work()
        is_done = not self._failed and not any(self._list_tasks())
        if is_done and self._is_answer_due():
            self._send_answer()
        elif is_done or self._cluster.now >= self._report_time + PROGRESS_INTERVAL_SECONDS - 1e-9:
            self._send_progress()
        self._schedule_work()

    def _send_progress(self, failures=None):
        splits, self._report_time = self._allocation.splits, self._cluster.now
        loaded = {
            i: self._cache[key][1]
            for i, s in splits.items()
            if i not in self._reported and (key := self._get_key(s)) in self._cache
        }
        self._reported = (self._reported & splits.keys()) | loaded.keys()
        shares = (self._measure_share(i) for i in splits)
        byte_counts = [split.byte_count for split in splits.values()]
        report = WorkerProgress(
            retrain_id=self._assignment.retrain_id,
            epoch=self._assignment.epoch,
            worker=self.spec.name,
            loaded=loaded,
            failures=failures or {},
            round_number=self._request.tag.round_number if self._request else 0,
            completed_share=float(np.dot(list(shares), byte_counts) / max(sum(byte_counts), 1e-9)),
            busy_seconds=self._cluster.now - self._request_time if self._request else 0.0,
            read_byte_count=round(self._read_byte_count),
            allocation_number=self._allocation.number,
        )
        self._cluster.send_to_leader(self, report)

    def _measure_share(self, index):
        computed_share = 0.0 if index in self._failed else self._computed_shares.get(index, 0.0)
        return (
            0.9 * self._loaded_shares[index] + 0.1 * computed_share if index in self._loaded_shares else computed_share
        )

    def _send_answer(self):
        self._send_progress()
        self._answered_number, self._is_answer_stale = self._allocation.number, False
        splits = [
            WeightedRows(
                index, self._cache[self._get_key(split)][0], compute_decay(split.file.age, self._assignment.half_life)
            )
            for index, split in self._allocation.splits.items()
        ]
        row_count = sum(item.rows.row_count for item in splits)
        contribution, hessian = self._step.evaluate(
            self._task, self._reference_blob, self._answered_number, row_count, splits
        )
        self._cluster.send_to_leader(
            self, Submission(tag=self._request.tag, contributions=[contribution], hessian=hessian)
        )


@dataclass
class Rows:
    """One file."""

    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None
    site: str = "default"
    feature_names: list | None = None
    is_held_out: np.ndarray | None = None
    byte_count: int | None = None
    """The size that sets its times; by default, that of its features in float32."""

    def get_feature_names(self):
        return self.feature_names or [f"x{index}" for index in range(self.features.shape[1])]

    def measure_split(self, split):
        rows = self._select_rows(split)
        row_count = rows.stop - rows.start
        return SplitSize(row_count, float(row_count if self.weights is None else self.weights[rows].sum(dtype=float)))

    def load_split(self, split, feature_names):
        selected, own_names = self._select_rows(split), self.get_feature_names()
        features = self.features[selected][:, [own_names.index(name) for name in feature_names]]
        columns = [
            None if item is None else item[selected]
            for item in (self.labels, self.weights, self.offsets, self.is_held_out)
        ]
        rows = build_split_rows(features, *columns)
        content = b"".join(array.tobytes() for array in (features, *columns) if array is not None)
        return rows, SplitSummary(
            content_hash=hashlib.sha1(content).hexdigest(),
            row_count=rows.row_count,
            weight_sum=rows.moments.weight_sum + rows.held_out_weight_sum,
            training_row_count=rows.training_row_count,
            training_weight_sum=rows.moments.weight_sum,
            squared_weight_sum=rows.squared_weight_sum,
            click_weight_sum=rows.moments.click_weight_sum,
        )

    def _select_rows(self, split):
        return slice(*(len(self.labels) * part // split.part_count for part in (split.part, split.part + 1)))
