"""Workers that run the real `Session` and `Uplink`, many to a process, on an engine that reads nothing.

Every split stands for the same rows, so a process runs the real worker step once for each request. A worker answers
with that result, scaled to the weight of its splits, after the time that their bytes would take.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import deque
from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np
from msgspec.structs import replace

from detnewton.datasets.synthetic.rows import generate_shard
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.formats.codec import decode_value
from detnewton.formats.splits import FileEntry, SplitSummary
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.runtime import defer_full_collections, run_until_signal
from detnewton.nodes.transport.uplink import Uplink
from detnewton.nodes.worker.engine import PartResult, SplitProgress
from detnewton.nodes.worker.session import Session, SessionMemory
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.task import RoundTask, Term
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session
from detnewton.training.scheduler.messages import FileInventory, Inventory

SHARED_ROW_COUNT = 12_000
CLICK_RATE = 0.2
ROW_BYTES = 1600
LISTING_SECONDS = 2e-5
"""For one file."""
CONNECT_INTERVAL_SECONDS = 0.005
"""Between the connections of one process's workers."""


@dataclass(frozen=True)
class Workload:
    layout: str
    worker_count: int
    site_count: int
    file_count: int
    """Of one snapshot."""
    file_byte_count: int
    feature_count: int
    load_seconds: float
    """For an even share of one snapshot."""
    round_seconds: float

    @cached_property
    def spec(self):
        return SyntheticSpec(
            shard_count=1, rows_per_shard=SHARED_ROW_COUNT, feature_count=self.feature_count, click_rate=CLICK_RATE
        )

    @cached_property
    def feature_names(self):
        return self.spec.get_feature_names()

    def build_entry(self, index):
        site, name = f"site-{index % self.site_count}", f"part-{index:06}"
        shard, path = (site, f"{site}/{name}") if self.layout == "site-shards" else (name, name)
        return FileEntry(0, shard, f"{path}.parquet", self.file_byte_count, True, "1700000000000000000")

    def build_holding(self, worker_index):
        """A file's second copy is on another worker of its site, which differs from file to file."""
        if self.layout == "shared":
            return FileInventory()
        count, peer_count = self.worker_count, self.worker_count // self.site_count - 1
        indices = [
            start + (worker_index + copy * self.site_count * (1 + start // count % peer_count)) % count
            for start in range(0, self.file_count, count)
            for copy in range(2)
        ]
        return FileInventory.pack_files(
            [self.build_entry(i) for i in sorted(indices) if i < self.file_count], True, str(worker_index)
        )


class SharedRows:
    def __init__(self, workload):
        rows = generate_shard(workload.spec, 0)
        self._rows = build_split_rows(rows.features[:, np.argsort(workload.feature_names)], rows.labels)
        self._tag, self._evaluations = None, {}

    def start_evaluation(self, request, reference_blob, is_supplement):
        """Return a future of the task, the contribution and the Hessian."""
        if request.tag != self._tag:
            self._tag, self._evaluations = request.tag, {}
        if is_supplement not in self._evaluations:
            evaluation = asyncio.to_thread(self._evaluate_request, request, reference_blob, is_supplement)
            self._evaluations[is_supplement] = asyncio.ensure_future(evaluation)
        return self._evaluations[is_supplement]

    def _evaluate_request(self, request, blob, is_supplement):
        task, rows = decode_value(request.task, RoundTask), [WeightedRows(0, self._rows, 1.0)]
        assert not task.pending, "a round closed early, and the shared contribution cannot settle its sums"
        own_task = replace(task, hessian_senders=["sender"] * bool(task.hessian_senders))
        return task, *WorkerStep("sender", "", 1).evaluate(own_task, blob, 0, SHARED_ROW_COUNT, rows, is_supplement)


def scale_evaluation(evaluation, worker, row_count):
    """Return the contribution of `worker` for `row_count` rows, and its Hessian if the task expects one."""
    (task, result, hessian), scale = evaluation, row_count / SHARED_ROW_COUNT
    terms, moments = scale * result.terms, np.append(scale * result.moments[:2], result.moments[2:])
    terms[Term.MOVEMENT :: Term.GRADIENT + task.dimension] /= scale
    hessian = scale * hessian if task.expects_hessian(worker, result.is_supplement) else None
    return replace(result, worker=worker, terms=terms, moments=moments), hessian


@cache
def describe_loaded_split(row_count):
    return SplitProgress(1.0, SplitSummary("0" * 32, *[row_count] * 5, CLICK_RATE * row_count), None, True)


class TimedEngine:
    """Loads splits one after another. A part ends when its splits are loaded, and no sooner than a round lasts."""

    def __init__(self, name, workload, rows, on_result):
        self._name, self._workload, self._rows, self._on_result = name, workload, rows, on_result
        self._loaded_paths, self._load_times, self._row_counts, self._progress, self._parts = set(), {}, {}, {}, {}
        self._seconds_per_row = workload.load_seconds * workload.worker_count / workload.file_count
        self._seconds_per_row *= ROW_BYTES / workload.file_byte_count

    def set_request(self, request, reference_blob):
        """Its memory never fills."""

    def set_splits(self, request, splits, expected_byte_count):
        end_time = max([time.monotonic(), *self._load_times.values()])
        for index, (split, age, *_) in splits.items():
            row_count = sum(file.byte_count // ROW_BYTES for file in split.files)
            self._row_counts[index] = len(range(split.part, row_count, split.part_count))
            self._progress[index] = describe_loaded_split(self._row_counts[index])
            if age == 0 and (key := (request.tag.retrain_id, split.file.path)) not in self._loaded_paths:
                self._loaded_paths.add(key)
                self._load_times[index] = end_time = end_time + self._seconds_per_row * self._row_counts[index]

    def start_part(self, number, request, reference_blob, splits, is_supplement):
        self._parts[number] = splits
        evaluation = self._rows.start_evaluation(request, reference_blob, is_supplement)
        seconds = 0.0 if is_supplement else self._workload.round_seconds
        asyncio.get_running_loop().call_later(seconds, self._finish_part, number, evaluation)

    def extend_part(self, number, splits):
        self._parts[number] += splits
        return True

    def shrink_part(self, number, index):
        return False

    def stop_part(self, number):
        self._parts.pop(number, None)

    def get_progress(self):
        now = time.monotonic()
        self._load_times = {index: end_time for index, end_time in self._load_times.items() if end_time > now}
        return self._progress | {
            index: SplitProgress(max(0.0, 1 - (end_time - now) / (self._seconds_per_row * self._row_counts[index])))
            for index, end_time in self._load_times.items()
        }

    def get_usage(self):
        return 0, 0

    def _finish_part(self, number, evaluation):
        if number not in self._parts:
            return
        seconds = max(self._load_times.get(index, 0.0) for index in self._parts[number]) - time.monotonic()
        if seconds > 0 or not evaluation.done():
            asyncio.get_running_loop().call_later(max(seconds, 0.02), self._finish_part, number, evaluation)
            return
        splits = sorted(self._parts.pop(number))
        contribution, hessian = scale_evaluation(
            evaluation.result(), self._name, sum(map(self._row_counts.get, splits))
        )
        self._on_result(number, PartResult(splits, contribution, hessian))


class LightWorker:
    def __init__(self, name, index, workload, rows):
        self.uplink = Uplink(self)
        self._name = name
        self._feature_names = workload.feature_names
        self._file_inventory = workload.build_holding(index)
        self._engine = TimedEngine(name, workload, rows, self._finish_part)
        self._memory = SessionMemory(itertools.count())
        self._session = self._timer = None

    def handle_assignment(self, assignment, slot=""):
        if assignment and self._session and assignment == self._session.assignment:
            self._apply_event(Session.handle_new_path, time.monotonic())
            return
        self.handle_request(None, None)
        if assignment:
            self._session = Session(self._name, assignment, self._engine, self._memory, self.uplink.send_message)
            inventory = Inventory(
                retrain_id=assignment.retrain_id,
                assignment_number=assignment.number,
                worker=self._name,
                file_inventories=[self._file_inventory] * len(assignment.snapshots),
                cached_keys=[key for key, (name, _) in self._memory.splits.items() if name in assignment.snapshots],
                feature_names=self._feature_names if assignment.needs_feature_names else None,
                thread_count=2,
            )
            asyncio.get_running_loop().call_soon(self._session.set_inventory, inventory)

    def handle_allocation(self, allocation):
        self._apply_event(Session.handle_allocation, allocation)

    def handle_request(self, request, reference_blob, slot=""):
        self._apply_event(Session.handle_request, request, reference_blob, time.monotonic())

    def handle_rejection(self, rejection):
        self._apply_event(Session.handle_rejection, rejection)

    def handle_acknowledgement(self, acknowledgement):
        self._session.handle_acknowledgement(acknowledgement)

    def ignore_event(self, *_arguments):
        pass

    handle_link_opened = handle_link_closed = handle_preload = ignore_event

    def _finish_part(self, number, result):
        self._session.finish_part(number, result, time.monotonic())

    def _apply_event(self, method, *arguments):
        if self._session:
            method(self._session, *arguments)
            self._set_timer(0.0)

    def _set_timer(self, wake_time):
        if self._timer:
            self._timer.cancel()
        if wake_time < math.inf:
            self._timer = asyncio.get_running_loop().call_later(
                wake_time - time.monotonic() + 0.002, lambda: self._set_timer(self._session.advance(time.monotonic()))
            )


def run_workers(config, workload, indices, rows, may_connect, connect_interval_seconds):
    """Run the workers `indices`, spread evenly over their sites' relays. They connect once `may_connect` is set."""

    async def serve_leader():
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            stack.enter_context(defer_full_collections())
            replica_urls, dialers = config.get_replica_urls(), []
            for index in indices:
                site = f"site-{index % workload.site_count}"
                credentials = load_worker_credentials(config.security, site, worker_name=f"worker-{index}")
                relay_urls = deque(config.get_relay_urls(site))
                relay_urls.rotate(-(index // workload.site_count))
                urls = [*relay_urls, *replica_urls]
                session = create_session(credentials.token, credentials.ca_certificate_path, urls)
                uplink = LightWorker(credentials.identity.name, index, workload, rows).uplink
                dialer = Dialer(await stack.enter_async_context(session), uplink, credentials.identity)
                dialers.append((dialer, list(relay_urls)))
            may_connect.wait()
            for dialer, urls in dialers:
                tasks.create_task(
                    dialer.connect_relays(urls, replica_urls) if urls else dialer.connect_replicas(replica_urls)
                )
                if connect_interval_seconds:
                    await asyncio.sleep(connect_interval_seconds)

    run_until_signal(serve_leader())
