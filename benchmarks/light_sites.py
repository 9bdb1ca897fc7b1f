"""A real relay with scripted workers in its own process. The leader gets a site's traffic for a fraction of a core.

Unlike those of `light_workers`, these workers have no sockets and no `Session`, so they never repeat a part.
"""

import asyncio
import itertools
import time

from msgspec.structs import replace

from benchmarks.light_workers import (
    ROW_BYTES,
    describe_loaded_split,
    scale_evaluation,
)
from detnewton.nodes.relay.service import Relay
from detnewton.nodes.transport.answers import AnswerIntake
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.frames import WorkerJoined
from detnewton.nodes.transport.puller import Puller
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.nodes.transport.runtime import defer_full_collections, run_until_signal
from detnewton.security.credentials import load_relay_credentials, load_worker_credentials
from detnewton.security.http import create_peer_session
from detnewton.training.retrain.messages import Part, Submission, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, Inventory, TaskRole, WorkerProgress

TICK_SECONDS = 0.02
IDLE_REPORT_FACTOR = 3


class ScriptedWorker:
    """Loads its new splits of the newest snapshot one after another, and answers no sooner than a round lasts."""

    def __init__(self, name, workload, rows, send_message):
        self.name = name
        self.workload, self._rows, self.send_message = workload, rows, send_message
        self._seconds_per_byte = workload.load_seconds * workload.worker_count / workload.file_count
        self._seconds_per_byte /= workload.file_byte_count
        self._part_numbers, self._snapshot_keys = itertools.count(), {}
        self._byte_counts, self._row_counts, self._reported_keys = {}, {}, set()
        self.assignment = self._allocation = self._request = None
        self._load_end_time = self._report_time = 0.0

    def set_assignment(self, assignment):
        if assignment and self.assignment and assignment.epoch != self.assignment.epoch:
            self._reported_keys = set()
        self.assignment, self._allocation, self._request = assignment or self.assignment, None, None

    def send_inventory(self):
        assignment = self.assignment
        inventory = Inventory(
            retrain_id=assignment.retrain_id,
            assignment_number=assignment.number,
            worker=self.name,
            file_inventories=[FileInventory()] * len(assignment.snapshots),
            cached_keys=sorted(key for name in assignment.snapshots for key in self._snapshot_keys.get(name, ())),
            feature_names=self.workload.feature_names if assignment.needs_feature_names else None,
            thread_count=2,
        )
        self.send_message(inventory)

    def set_allocation(self, allocation, now):
        self._allocation, self._open_keys = allocation, None
        for task in [task for task in allocation.tasks if task.split]:
            self._reported_keys.discard(task.key)
            if task.key not in self._byte_counts:
                split = task.split
                row_count = sum(file.byte_count // ROW_BYTES for file in split.files)
                self._row_counts[task.key] = len(range(split.part, row_count, split.part_count))
                self._byte_counts[task.key] = split.byte_count
                self._snapshot_keys.setdefault(self.assignment.snapshots[task.age], []).append(task.key)
                seconds = self._seconds_per_byte * split.byte_count * (task.age == 0)
                self._load_end_time = max(self._load_end_time, now) + seconds

    def set_request(self, request, reference_blob, now):
        self._request, self._reference_blob, self._request_time = request, reference_blob, now
        self._answered_splits, self._open_keys, self._report_time = set(), None, now

    def advance_time(self, now):
        request, allocation = self._request, self._allocation
        if request is None or allocation is None or allocation.layout_id != request.layout_id:
            return
        if self._open_keys is None:
            self._list_open_tasks()
        round_share = (now - self._request_time) / self.workload.round_seconds
        if now >= self._load_end_time:
            is_supplement = bool(self._answered_splits) or not allocation.needs_step
            if self._open_keys and round_share >= 1 and self._send_part(self._open_keys, is_supplement, False):
                self._open_keys = {}
            speculative_tasks = self._speculative_keys.items()
            self._speculative_keys = {
                index: key for index, key in speculative_tasks if not self._send_part({index: key}, True, True)
            }
        if now >= self._report_time + self.assignment.report_seconds * (1 if self._open_keys else IDLE_REPORT_FACTOR):
            loaded_byte_count = self._byte_count - max(self._load_end_time - now, 0.0) / self._seconds_per_byte
            report = WorkerProgress(
                retrain_id=self.assignment.retrain_id,
                worker=self.name,
                request_digest=request.tag.request_digest,
                allocation_number=allocation.number,
                completed_byte_count=max(min(loaded_byte_count, round_share * self._byte_count), 0.0),
                elapsed_seconds=now - self._request_time,
            )
            self._report_time = now
            self.send_message(report)

    def _list_open_tasks(self):
        tasks, speculative_role = self._allocation.tasks, TaskRole.SPECULATIVE
        keys, self._speculative_keys = (
            {task.index: task.key for task in tasks if not task.role or task.role.is_primary},
            {},
        )
        self._byte_count, closed_splits = sum(map(self._byte_counts.get, keys.values())), set(self._answered_splits)
        if self._allocation.request_digest == self._request.tag.request_digest:
            for task in [task for task in tasks if task.role and task.index not in closed_splits]:
                if task.role is speculative_role:
                    self._speculative_keys[task.index] = task.key
                elif task.role is not TaskRole.DEFERRED:
                    closed_splits.add(task.index)
        self._open_keys = {index: keys[index] for index in keys.keys() - closed_splits} if closed_splits else keys

    def _send_part(self, keys, is_supplement, is_speculative):
        """`keys` are by split index. Return False while the shared evaluation is running."""
        evaluation = self._rows.start_evaluation(self._request, self._reference_blob, is_supplement)
        if not evaluation.done():
            return False
        row_counts, summaries = self._row_counts, {}
        if not self._reported_keys.issuperset(keys.values()):
            new_keys = {index: key for index, key in keys.items() if key not in self._reported_keys}
            summaries = {index: describe_loaded_split(row_counts[key]).summary for index, key in new_keys.items()}
            self._reported_keys.update(new_keys.values())
        contribution, hessian = scale_evaluation(
            evaluation.result(), self.name, sum(map(row_counts.get, keys.values()))
        )
        contributions = [replace(contribution, part_number=next(self._part_numbers))]
        part = Part(sorted(keys), is_speculative, is_speculative, summaries)
        self._answered_splits.update(keys)
        self.send_message(Submission(tag=self._request.tag, contributions=contributions, parts=[part], hessian=hessian))
        return True


class ScriptedHub:
    """Replaces a relay's `Hub`."""

    def __init__(self, workers, join_messages):
        self._workers, self.get_join_message = workers, join_messages.get
        self.answers = AnswerIntake(Puller(), lambda _connection: "", lambda _connection, _submission: None)

    def set_assignment(self, assignment, slot):
        for worker in self._workers.values():
            worker.set_assignment(assignment)
            if assignment:
                asyncio.get_running_loop().call_soon(worker.send_inventory)

    def send_allocation(self, allocation):
        self._workers[allocation.worker].set_allocation(allocation, time.monotonic())

    def set_request(self, request, reference_blob, slot):
        for worker in self._workers.values():
            worker.set_request(request, reference_blob, time.monotonic())

    def is_subscribed(self, _worker):
        return True

    def get_workers(self):
        """The relay would disconnect those that this returns while it has no leader."""
        return []

    def ignore_message(self, *_arguments):
        pass

    send_acknowledgement = send_rejection = set_preload = repeat_probes = ignore_message


def run_site(config, workload, site_index, rows):
    async def serve_leader():
        urls, site = config.get_replica_urls(), f"site-{site_index}"
        credentials = load_relay_credentials(config.security, next(x.name for x in config.relays if x.site == site))
        relay, workers, join_messages = Relay(credentials.verifier, len(urls)), {}, {}
        relay.hub, token = ScriptedHub(workers, join_messages), load_worker_credentials(config.security, site).token
        for index in range(site_index, workload.worker_count, workload.site_count):
            name = f"{site}:worker-{index}"
            workers[name] = ScriptedWorker(name, workload, rows, relay.handle_message)
            join_messages[name] = WorkerJoined(token, name, site, "0", age_seconds=0.0)
            relay.handle_connect(ConnectedWorker(WorkerIdentity(name, site), None))
        async with create_peer_session(credentials, urls) as session, asyncio.TaskGroup() as tasks:
            tasks.create_task(relay.run())
            tasks.create_task(relay.repeat_notices())
            tasks.create_task(Dialer(session, relay.uplink, None).connect_replicas(urls))
            while True:
                await asyncio.sleep(TICK_SECONDS)
                for worker in workers.values():
                    worker.advance_time(time.monotonic())

    async def serve_without_full_collections():
        with defer_full_collections():  # One would stop a whole site.
            await serve_leader()

    run_until_signal(serve_without_full_collections())
