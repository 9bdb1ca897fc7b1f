"""Records the leader's steps inside a replica's process, and the stalls of its event loop."""

import asyncio
import functools
import inspect
import json
import pkgutil
import sys
import threading
import time
from collections import deque
from typing import NamedTuple

from detnewton.nodes.coordinator.leadership.leader import Leader

FLUSH_SECONDS = 0.25
_PROBE_SECONDS = 0.02
_MIN_STALL_SECONDS = 0.05
_ARRIVAL_PREFIX = "recv "

TRACED_FUNCTIONS = {
    "nodes.coordinator.leadership.operations": {"submit_retrain": 0},
    "nodes.coordinator.leadership.leader": {"load_state": 0},
    "nodes.coordinator.leadership.term": {
        "LeaderTerm.save_command": 0,
        "LeaderTerm.save_commit": 0,
        "LeaderTerm.save_renewal": 0,
        "LeaderTerm._compute_state": 0.005,
    },
    "nodes.coordinator.inputs.listing": {
        "WindowLister.list_files": 0,
        "list_window": 0,
    },
    "nodes.coordinator.retrains.file_watcher": {"FileWatcher.wait_for_window": 0, "FileWatcher._reseal_window": 0},
    "nodes.coordinator.inputs.shard_listings": {"ShardLister.list_shards": 0},
    "nodes.coordinator.retrains.driver": {
        "MachineDriver.refresh_progress": 0,
        "MachineDriver._step": 0.05,
    },
    "nodes.transport.hub": {"Hub.set_assignment": 0, "Hub.set_request": 0},
    "storage.log.appender": {
        "Appender._replicate_commit": 0,
        "Appender._transact_with_retries": 0,
        "Appender.confirm_fence": 0,
    },
    "storage.log.follower": {"Follower.advance_to": 0.002},
    "storage.log.version_log": {"VersionLog.load_resume_state": 0},
    "training.retrain.machine": {
        "RetrainMachine.__init__": 0,
        "RetrainMachine._resume_table": 0.005,
        "RetrainMachine._plan_splits": 0,
        "RetrainMachine._build_table": 0,
        "RetrainMachine._open_round": 0,
        "RetrainMachine._send_allocations": 0.02,
        "RetrainMachine._close_round": 0,
        "RetrainMachine.build_commit": 0,
    },
    "training.retrain.commit": {"CommitDraft.encode_record": 0},
    "training.retrain.copies": {"CopyCheck.update_holdings": 0.02},
    "training.scheduler.planning": {"Planner.prepare_tables": 0.005},
}
"""By module and function: the shortest call that is recorded, in seconds."""

_DESCRIBERS = {
    "LeaderTerm.save_command": lambda _term, command, *_: type(command).__name__,
    "Hub.set_assignment": lambda _hub, assignment, *_: assignment and "start",
    "Hub.set_request": lambda _hub, request, *_: request and f"round {request.tag.round_number}",
    "Appender._replicate_commit": lambda _log, _head, blobs, *_: f"{sum(map(len, blobs.values())) / 1e6:.1f} MB",
}
"""By function: computes `Event.detail` from the positional arguments."""


class Event(NamedTuple):
    start_time: float
    end_time: float
    name: str
    cpu_seconds: float | None = None
    """Of the calling thread. None for a coroutine, a stall or an arrival."""
    detail: str | int | None = None
    """For arrivals, the number of messages or contributions."""
    replica: str = ""

    @property
    def seconds(self):
        return self.end_time - self.start_time

    @property
    def is_commit(self):
        return self.name in ("Appender._transact_with_retries", "Appender.confirm_fence")

    @property
    def is_upload(self):
        return self.name == "Appender._replicate_commit"


class Tracer:
    """Patches the product in this process, and appends one JSON line for each `Event` to `path`."""

    def __init__(self, path):
        self._events = deque()
        self._arrivals = deque()
        for module, functions in TRACED_FUNCTIONS.items():
            for name, min_seconds in functions.items():
                self._trace_function(module, name, min_seconds)
        self._trace_leader()
        threading.Thread(target=self._write_events, args=[path], daemon=True).start()

    def _trace_function(self, module, name, min_seconds):
        """A function that this commit lacks is only reported, so that one script can compare two commits."""
        class_name, _, attribute = name.rpartition(".")
        try:
            owner = pkgutil.resolve_name(f"detnewton.{module}:{class_name}")
            function = getattr(owner, attribute)
        except (ImportError, AttributeError):
            print(f"not traced: {name}", file=sys.stderr)
            return

        def record_call(start_time, cpu_seconds, arguments):
            end_time = time.monotonic()
            if end_time - start_time >= min_seconds:
                detail = _DESCRIBERS[name](*arguments) if name in _DESCRIBERS else None
                self._events.append(Event(start_time, end_time, name, cpu_seconds, detail))

        async def call_coroutine(*arguments, **options):
            start_time = time.monotonic()
            try:
                return await function(*arguments, **options)
            finally:
                record_call(start_time, None, arguments)

        def call_function(*arguments, **options):
            start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
            try:
                return function(*arguments, **options)
            finally:
                record_call(start_time, time.thread_time() - start_cpu_seconds, arguments)

        wrapper = call_coroutine if inspect.iscoroutinefunction(function) else call_function
        setattr(owner, attribute, functools.wraps(function)(wrapper))

    def _trace_leader(self):
        handle_message, run_leader = Leader.handle_message, Leader.run

        def record_arrival(leader, message):
            kind, now = type(message).__name__, time.monotonic()
            if kind != "WorkerProgress":
                count = len(message.contributions) if kind == "Submission" else 1
                self._arrivals.append(Event(now, now, _ARRIVAL_PREFIX + kind, detail=count))
            return handle_message(leader, message)

        async def run_with_probe(leader, *arguments):
            probe = asyncio.create_task(self._measure_stalls())
            try:
                await run_leader(leader, *arguments)
            finally:
                probe.cancel()

        Leader.handle_message = record_arrival
        Leader.run = run_with_probe

    async def _measure_stalls(self):
        while True:
            wake_time = time.monotonic() + _PROBE_SECONDS
            await asyncio.sleep(_PROBE_SECONDS)
            if time.monotonic() - wake_time > _MIN_STALL_SECONDS:
                self._events.append(Event(wake_time, time.monotonic(), "stall"))

    def _write_events(self, path):
        with open(path, "a", buffering=1) as file:
            while True:
                time.sleep(FLUSH_SECONDS)
                events = _merge_arrivals(_drain_queue(self._arrivals)) + _drain_queue(self._events)
                file.write("".join(json.dumps(event) + "\n" for event in events))


def _drain_queue(queue):
    return [queue.popleft() for _ in range(len(queue))]


def _merge_arrivals(events):
    """Merge the arrivals of each kind of message between two broadcasts or closes of a round into one event."""
    merged, open_indices = [], {}
    for event in events:
        if event.name in open_indices:
            first = merged[open_indices[event.name]]
            merged[open_indices[event.name]] = first._replace(
                end_time=event.end_time, detail=first.detail + event.detail
            )
            continue
        if event.name.startswith(_ARRIVAL_PREFIX):
            open_indices[event.name] = len(merged)
        elif event.name.startswith("Hub.") or event.name == "RetrainMachine._close_round":
            open_indices = {}
        merged.append(event)
    return merged


def read_json_lines(path):
    """Omit a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_events(directory, start_time, end_time):
    """Return every replica's events that start in the interval, in order, with times relative to `start_time`."""
    events = [
        Event(start - start_time, end - start_time, name, cpu_seconds, detail, path.stem)
        for path in directory.glob("*.trace")
        for start, end, name, cpu_seconds, detail, _ in read_json_lines(path)
        if start_time <= start <= end_time
    ]
    return sorted(events, key=lambda event: (event.start_time, event.end_time))


def print_timeline(events):
    leaders = {event.replica for event in events if event.name in ("Hub.set_request", "submit_retrain")}
    for event in _merge_arrivals(event for event in events if event.replica in leaders):
        cpu_time = "" if event.cpu_seconds is None else f"cpu {1000 * event.cpu_seconds:.0f}"
        print(
            f"    {1000 * event.start_time:7.0f} +{1000 * event.seconds:5.0f} ms {cpu_time:9} "
            f"r{event.replica[-1]} {event.name} {event.detail or ''}"
        )
