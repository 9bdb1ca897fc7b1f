import asyncio
import threading
from collections import Counter
from pathlib import Path

import pytest

from detnewton.datasets.listing import DataLocation
from detnewton.loading.split_reader import SplitReader
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.service import WorkerService
from detnewton.training.retrain.messages import WorkerIdentity
from tests.nodes.worker.leader import ScriptedLeader


class ReadControl:
    """Counts the chunks loaded from each file, and makes a file's reads block or fail."""

    def __init__(self):
        self.counts = Counter()
        self.errors = {}
        self.gates = {}

    def stall_file(self, name):
        self.gates[name] = threading.Event()
        return self.gates[name]

    def intercept_read(self, name):
        self.counts[name] += 1
        if name in self.gates:
            self.gates[name].wait()
        if name in self.errors:
            raise self.errors[name]


@pytest.fixture
def reads(monkeypatch, tmp_path):
    control, load_chunk = ReadControl(), SplitReader.load_chunk

    def load_controlled_chunk(reader, *arguments):
        if Path(reader.source.files[0].path).is_relative_to(tmp_path):
            control.intercept_read(str(Path(reader.source.files[0].path).relative_to(tmp_path).with_suffix("")))
        return load_chunk(reader, *arguments)

    monkeypatch.setattr(SplitReader, "load_chunk", load_controlled_chunk)
    yield control
    for gate in control.gates.values():
        gate.set()


@pytest.fixture
async def start_worker(tmp_path):
    tasks = []

    def start(shard=None, memory_limit=10**9, preload=None, is_private=False):
        identity = WorkerIdentity("worker", "site", shard, has_designation=True)
        storage = Storage(DataLocation(str(tmp_path)), identity, "_SUCCESS", is_private)
        worker = WorkerService(storage, memory_limit, thread_count=2, preload=preload)
        tasks.append(asyncio.create_task(worker.run()))
        return ScriptedLeader(worker)

    yield start
    for task in tasks:
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
