"""Reproduces the livelock of release 0.2.0's rebalancing on a virtual clock. See README.md for how to run it.

The leader is the release's own state machine. The release's simulated worker is extended by what the real one does.
"""

import argparse
import math
import random
from dataclasses import dataclass, replace
from functools import partial

import msgspec
from detnewton.retrain.instructions import Allocate, Broadcast
from detnewton.retrain.messages import Allocation, WorkerProgress
from tests.retrain import simulated_worker
from tests.retrain import simulation as released
from tests.retrain.datasets import generate_hour
from tests.retrain.simulated_worker import FULL_SHARE_BYTES, SimulatedWorker, WorkerSpec

from detnewton.numerics.limits import count_row_bytes

SITE_COUNT, FILES_PER_WORKER, ROWS_PER_FILE, FEATURE_COUNT = 4, 25, 128, 6
LOAD_SLOWNESS = 1.25
"""Makes the median worker's first round take the measured 4.4 s."""


@dataclass(frozen=True)
class Conditions:
    workers_per_site: int = 50
    frozen_seconds: float = 20.0
    """Six adjacent workers of another site are frozen this long. Later rounds then await every split."""
    late_round: int = 3
    """The late request is the first from this round on that follows the freeze."""
    late_seconds: float = 1.6
    jitter_seconds: float = 0.15
    """Each worker of the late site receives the request up to this much later still."""
    latency_seconds: float = 0.35
    """One way. It is long enough for a recipient to answer before its new splits arrive, as the real ones did."""
    memory_split_count: int = 31
    """The splits that fit in a worker's memory limit."""
    faulted_split_count: int = 25
    """The splits that fit in pages already faulted in: those of the last hour."""
    is_memory_scarce: int = 1
    new_page_slowness: float = 5.0
    streaming_slowness: float = 3.0
    """Of any load after round 1. Both factors are on the time of a load in round 1."""
    contention_slowness: float = 2.5
    """Of computing while loads share the cores, after round 1."""
    sends_allocation_number: int = 0
    timeout_seconds: float = 150.0


class LimitedWorker(SimulatedWorker):
    """Holds at most `memory_split_count` splits, and restarts its scan when it loses a split that it has scanned."""

    def __init__(self, conditions, spec, cluster):
        super().__init__(spec, cluster)
        self._conditions = conditions
        self._scan_number, self._faulted_split_count = None, conditions.faulted_split_count
        self._resident = {}
        """The indices of the splits in memory, in the order of loading."""

    def handle_message(self, message):
        self._advance_work()
        if isinstance(message, Allocation) and self._computed_shares.keys() - message.splits.keys():
            self._restart_scan()
        super().handle_message(message)

    def _start_request(self, request, reference_blob):
        self._restart_scan()
        super()._start_request(request, reference_blob)

    def _send_answer(self):
        super()._send_answer()
        self._answer_time, self._loaded_shares = self._cluster.now, {}

    def measure_busy_seconds(self):
        is_idle = self._answered_number is not None and not self._is_answer_due()
        return (self._answer_time if is_idle else self._cluster.now) - self._request_time if self._request else 0.0

    def _restart_scan(self):
        """A resident split keeps its cached gradient. A Hessian is reused only if the allocation has not changed."""
        number = self._allocation and self._allocation.number
        if self._task and self._task.is_hessian_new and not number == self._scan_number == self._answered_number:
            self._computed_shares = {}
        self._scan_number, self._has_loaded_in_scan = number, False
        self._computed_shares = {i: share for i, share in self._computed_shares.items() if i in self._resident}
        self._loaded_shares = {index: share for index, share in self._loaded_shares.items() if share < 1}

    def _list_tasks(self):
        if self._allocation is None:
            return
        splits, conditions = self._allocation.splits, self._conditions
        self._computed_shares = {index: share for index, share in self._computed_shares.items() if index in splits}
        # The base class loads whatever `_cache` lacks, and needs every allocated split there for the answer.
        available = (i for i in splits if i in self._resident or self._computed_shares.get(i) == 1)
        cache, self._cache = self._cache, {self._get_key(splits[index]) for index in available}
        tasks, self._cache = list(super()._list_tasks()), cache
        split_count = len(self._resident.keys() & splits.keys())
        is_loading = any(shares is self._loaded_shares for shares, _, _ in tasks)
        for shares, index, seconds in sorted(tasks, key=lambda task: task[1] not in self._resident):
            if shares is self._loaded_shares:
                split_count += 1
                if split_count > conditions.memory_split_count and not self._is_answer_due():
                    return  # Only a scan frees memory.
                if self._faulted_split_count < split_count <= conditions.memory_split_count:
                    seconds *= conditions.new_page_slowness
                elif self._request and self._request.tag.round_number > 1:
                    seconds *= conditions.streaming_slowness
            elif is_loading and self._request.tag.round_number > 1:
                seconds *= conditions.contention_slowness
            yield shares, index, seconds

    def _load_split(self, index, split):
        """As in `SplitCache` when memory is scarce, an unallocated split gives up its pages even below the limit."""
        if self._get_key(split) not in self._cache:
            super()._load_split(index, split)
        evicted = next((other for other in self._resident if other not in self._allocation.splits), None)
        is_full = len(self._resident) == self._conditions.memory_split_count
        if evicted is None and is_full:
            # A load that waits from the start of a scan evicts the first split scanned, and a later one the last.
            first = next(other for other in self._allocation.splits if other in self._resident)
            evicted = next(reversed(self._resident)) if self._has_loaded_in_scan else first
        is_recycling = self._conditions.is_memory_scarce and len(self._resident) == self._faulted_split_count
        if evicted is not None and (is_full or is_recycling):
            del self._resident[evicted]
            self._loaded_shares.pop(evicted, None)
        self._resident[index], self._has_loaded_in_scan = None, True
        self._faulted_split_count = max(self._faulted_split_count, len(self._resident))

    def _measure_share(self, index):
        """As in `SplitPipeline.compute_completed_share`, a cached split counts once those before it are loaded."""
        if self._answered_number == self._allocation.number:
            return 1.0
        if self._answered_number is not None and not self._is_answer_due():
            return 0.9 * self._loaded_shares.get(index, 0.0)  # The end of the scan has reset its progress.
        if index == next(iter(self._allocation.splits)):
            self._is_in_order = True
        share = super()._measure_share(index) if self._is_in_order or index in self._loaded_shares else 0.0
        self._is_in_order &= index in self._resident or self._computed_shares.get(index) == 1
        return share


class LateRequest(released.Faults):
    """One site receives one request late. None of its workers fails, and their speeds vary by 20%."""

    def __init__(self, conditions, workers, seed):
        self.allocation_count = self.reopen_count = self.max_split_count = 0
        self._conditions, generator = conditions, random.Random(seed)
        self._slowness = {worker.name: generator.uniform(0.8, 1.2) for worker in workers}
        self._delays = {
            worker.name: released.LATENCY_SECONDS
            + conditions.late_seconds
            + generator.uniform(0, conditions.jitter_seconds)
            for worker in workers
            if worker.site == workers[-1].site
        }
        self._frozen_workers = {worker.name for worker in workers[:6]}
        self._start_time, self._round_number = math.inf, 0

    def observe_instruction(self, instruction, now):
        match instruction:
            case Broadcast(request):
                is_new, self._round_number = request.tag.round_number > self._round_number, request.tag.round_number
                self.reopen_count += not is_new and now >= self._start_time
                if (
                    is_new
                    and self._round_number >= self._conditions.late_round
                    and now > self._conditions.frozen_seconds
                ):
                    self._start_time = min(self._start_time, now)
            case Allocate(allocations) if now >= self._start_time:
                self.allocation_count += len(allocations)
                self.max_split_count = max(self.max_split_count, *(len(item.splits) for item in allocations))

    def is_reachable(self, worker, now):
        if worker in self._frozen_workers:
            return not 1 < now < self._conditions.frozen_seconds
        return not 0 <= now - self._start_time < self._delays.get(worker, 0.0)

    def get_slowness(self, worker, now):
        return LOAD_SLOWNESS * self._slowness[worker], self._slowness[worker]


class Simulation(released.Simulation):
    def __init__(self, conditions):
        super().__init__(should_verify=False)
        self._conditions = conditions

    def send_to_leader(self, process, message):
        if isinstance(message, WorkerProgress):
            number = message.allocation_number if self._conditions.sends_allocation_number else None
            message = msgspec.structs.replace(
                message, allocation_number=number, busy_seconds=process.measure_busy_seconds()
            )
        super().send_to_leader(process, message)


def generate_files(conditions, hour):
    file_count = SITE_COUNT * conditions.workers_per_site * FILES_PER_WORKER
    options = {"rows_per_shard": ROWS_PER_FILE, "feature_count": FEATURE_COUNT, "click_rate": 0.1}
    files = generate_hour(hour, shard_count=file_count, site_count=SITE_COUNT, **options)
    return {path: replace(rows, byte_count=FULL_SHARE_BYTES // FILES_PER_WORKER) for path, rows in files.items()}


def create_workers(conditions, files):
    """Every file has two readers, and a machine's second copies are spread over its site, as in the benchmark."""
    worker_count, workers = conditions.workers_per_site, []
    memory_limit = conditions.memory_split_count * ROWS_PER_FILE * count_row_bytes(FEATURE_COUNT)
    for site in sorted({rows.site for rows in files.values()}):
        readable = [set() for _ in range(worker_count)]
        for index, path in enumerate(path for path, rows in files.items() if rows.site == site):
            host, number = divmod(index, FILES_PER_WORKER)
            for reader in (host, (host + 1 + number % (worker_count - 1)) % worker_count):
                readable[reader].add(path)
        workers += [
            WorkerSpec(f"{site}:{index}", site, paths=frozenset(paths), memory_limit=memory_limit)
            for index, paths in enumerate(readable)
        ]
    return workers


def run_warm_retrains(conditions, seeds):
    """Yield a line of results for each seed."""
    simulated_worker.GRADIENT_SECONDS, simulated_worker.HESSIAN_SECONDS = 0.26, 0.45  # Measured on 200 machines.
    released.LATENCY_SECONDS = conditions.latency_seconds
    released.SimulatedWorker = partial(LimitedWorker, conditions)
    first, files = Simulation(conditions), generate_files(conditions, 0)
    first.run_retrain(files, workers=create_workers(conditions, files))
    files = generate_files(conditions, 1)
    workers = create_workers(conditions, files)
    for seed in seeds:
        simulation, faults = Simulation(conditions), LateRequest(conditions, workers, seed)
        simulation.blobs, simulation.published = dict(first.blobs), first.published
        result = simulation.run_retrain(files, faults=faults, workers=workers, timeout=conditions.timeout_seconds)
        yield (
            f"seed {seed}: {result.outcome.state if result.outcome else 'unfinished'} after {result.seconds:.1f} s, "
            f"{len(result.commits)} rounds, {faults.reopen_count} reopenings, {faults.allocation_count} allocations "
            f"since the late request, at most {faults.max_split_count} splits in one"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=5)
    for name, default in vars(Conditions()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    arguments = vars(parser.parse_args())
    seed_range = range(arguments.pop("seed_count"))
    for line in run_warm_retrains(Conditions(**arguments), seed_range):
        print(line, flush=True)
