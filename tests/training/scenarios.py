"""Seeded clusters of full-size workers, whose hourly retrains meet overlapping faults that all end."""

import math
import random
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from detnewton.formats.splits import SplitSize
from detnewton.training.scheduler.messages import SplitFailure
from tests.training.rows import Rows
from tests.training.simulated_worker import FULL_SHARE_BYTES, MEMORY_PER_FILE_BYTE, WorkerSpec
from tests.training.simulation import Faults, Simulation, compute_model_gap

FAILOVER_SECONDS = 3.0
FAULT_KINDS = ("dead", "frozen", "slow cpu", "slow disk", "failing reads", "delayed replies", "late site", "leader")
_FROZEN_SLOWNESS = 1e6


class Fault(NamedTuple):
    kind: str
    start: float
    end: float
    targets: frozenset = frozenset()
    """Workers, or sites for a late site."""
    factor: float = 1.0
    """The slowness, the delay in seconds, or the share of the replies or of the files."""


class ScheduledFaults(Faults):
    """Machines differ, and vary from step to step, as much as the 200 that were measured."""

    def __init__(self, cluster, faults, seed):
        self._cluster, self._faults, self._random = cluster, faults, random.Random(seed)
        self._failover_times = sorted(fault.end for fault in faults if fault.kind == "leader")
        self._now = 0.0

    def _list_factors(self, kind, target, now):
        return [f.factor for f in self._faults if f.kind == kind and f.start <= now < f.end and target in f.targets]

    def get_delays(self, worker, round_number):
        shares = self._list_factors("delayed replies", worker, self._now)
        return [60.0 * (self._random.random() < max(shares, default=0))]

    def get_latency(self, site, now):
        return self._cluster.latencies[site] + sum(self._list_factors("late site", site, now))

    def is_alive(self, worker, now):
        return not self._list_factors("dead", worker, now)

    def is_reachable(self, worker, now):
        return not self._list_factors("frozen", worker, now)

    def get_slowness(self, worker, now):
        noise = self._cluster.slowness[worker] * self._random.lognormvariate(0, 0.2)
        noise *= 1 if self.is_reachable(worker, now) else _FROZEN_SLOWNESS
        return tuple(
            noise * max(self._list_factors(kind, worker, now), default=1) for kind in ("slow disk", "slow cpu")
        )

    def get_load_failure(self, worker, path, now):
        if (shares := self._list_factors("failing reads", worker, now)) and random.Random(path).random() < max(shares):
            return SplitFailure(message=f"file {path}: input/output error", is_input_error=False)
        return None

    def is_leader_running(self, now):
        return not (self._failover_times and now >= self._failover_times[0] - FAILOVER_SECONDS)

    def should_fail_over(self, now):
        self._now = now
        return bool(self._failover_times and now >= self._failover_times[0] and self._failover_times.pop(0))


@dataclass
class Cluster:
    seed: int
    worker_count: int
    site_count: int = 4
    file_count: int = 25
    """For each worker and hour."""
    copy_count: int | None = 2
    """None for storage that a site shares."""
    is_listed: bool = True
    memory_ratio: float = 1.45
    """Of a worker's memory to its share of the window."""
    window: int = 1
    hours: list = field(default_factory=list)

    def __post_init__(self):
        generator = random.Random(self.seed)
        self.latencies = {f"site-{index}": (0.001, 0.04, 0.07, 0.1)[index] for index in range(self.site_count)}
        self.readers, self.sites, paths = {}, {}, {}
        for first, site in enumerate(self.latencies):
            names = [f"{site}:{index:04}" for index in range(first, self.worker_count, self.site_count)]
            self.sites[site], paths = names, paths | {name: set() for name in names}
            for position, name in enumerate(names):
                for index in range(self.file_count):
                    second = names[(position + 1 + index % max(len(names) - 1, 1)) % len(names)]
                    self.readers[path := f"{name}-{index:02}"] = (
                        [name, second][: self.copy_count] if self.copy_count else names
                    )
                    for reader in self.readers[path] if self.copy_count else ():
                        paths[reader].add(path)
        limit = self.memory_ratio * MEMORY_PER_FILE_BYTE * FULL_SHARE_BYTES
        self.workers = [
            WorkerSpec(name, name.split(":")[0], paths=frozenset(own) or None, memory_limit=limit)
            for name, own in paths.items()
        ]
        self.slowness = {name: generator.lognormvariate(0, 0.17) for name in paths}
        self._file_bytes = FULL_SHARE_BYTES // (self.file_count * self.window)
        self.simulation = Simulation(row_group_byte_count=self._file_bytes, size_factor=15)

    def generate_hour(self):
        generator = np.random.default_rng([self.seed, len(self.hours)])
        coefficients = np.array([0.8, -0.5, 0.3]) + 0.05 * generator.normal(size=3)
        features = generator.normal(size=(len(self.readers), math.ceil(1600 / self.file_count), 3)).astype(np.float32)
        labels = (generator.random(features.shape[:2]) < expit(features @ coefficients - 1)).astype(np.float64)
        self.hours.append(
            {
                path: Rows(*columns, site=path.split(":")[0], byte_count=self._file_bytes)
                for path, *columns in zip(self.readers, features, labels, strict=True)
            }
        )

    def run_hour(self, faults=()):
        """Retrain on a new hour, and check the model against an independent solver."""
        self.generate_hour()
        files, *older = self.hours[::-1][: self.window]
        result = self.simulation.run_retrain(
            files,
            older=older,
            workers=self.workers,
            faults=ScheduledFaults(self, faults, f"{self.seed}-{len(self.hours)}"),
            is_listed=self.is_listed,
            sizes=None if self.is_listed else {p: SplitSize(len(r.labels), len(r.labels)) for p, r in files.items()},
            timeout=900,
            gate=False,
        )
        assert result.outcome and result.outcome.state == "published", result.outcome or result.progress.reason
        assert compute_model_gap(result.model, files, older) <= 1e-8
        lost = set().union(*(fault.targets for fault in faults if fault.kind in ("dead", "frozen", "failing reads")))
        for name in result.model.missing_shards:
            assert lost.issuperset(self.readers[name.split("/")[-1]]), f"{name} had a live reader"
        return result


def draw_cluster(seed, worker_count=None):
    generator = random.Random(f"cluster-{seed}")
    worker_count = worker_count or generator.choice([2, 3, 4, 6, 8, 8, 12, 12, 16, 24, 48])
    copy_count, window = generator.choice([None, None, 2, 2, 2, 1]), generator.choice([1, 1, 1, 3])
    return Cluster(
        seed,
        worker_count,
        site_count=generator.randint(1, min(4, worker_count // 2)),
        file_count=generator.choice([4, 8, 25] if worker_count <= 200 else [4, 8]),
        copy_count=copy_count,
        is_listed=not copy_count or window > 1 or generator.random() < 0.5,
        memory_ratio=generator.choice([0.5, 1.04, 1.45, 1.45, 3.0]),
        window=window,
    )


def draw_faults(cluster, undisturbed_seconds, seed):
    generator, names, faults = random.Random(f"faults-{seed}"), [worker.name for worker in cluster.workers], []
    for kind in generator.choices(FAULT_KINDS, k=generator.randint(1, 5)):
        start = generator.choice([0.0, *[generator.uniform(0, 1.2 * undisturbed_seconds)] * 3])
        end = start + generator.choice([0.5, 2.0, 5.0, 12.0, 30.0]) * generator.uniform(0.7, 1.3)
        count, first = (
            math.ceil(generator.choice([0.01, 0.01, 0.07, 0.3, 0.55]) * len(names)),
            generator.randrange(len(names)),
        )
        targets = generator.choice([generator.sample(names, count), (names * 2)[first : first + count]])
        factor = generator.choice([3.0, 20.0])
        if kind in ("failing reads", "delayed replies"):
            targets, factor = generator.choice([targets, names]), generator.choice([0.02, 0.3, 1.0])
        elif kind == "late site":
            targets, factor, end = [generator.choice(list(cluster.sites))], 2.0, start + 1.0
        elif kind == "leader":
            targets, end = [], start + FAILOVER_SECONDS
        faults.append(Fault(kind, start, end, frozenset(targets), factor))
    return faults


class Trial(NamedTuple):
    seed: int
    worker_count: int
    warm_ratio: float
    """The time from the end of the last fault to the publication, over that of an undisturbed warm retrain."""
    recovery_ratio: float
    """The same, but over that of a cold one if a worker has restarted: a new process has no rows and no pages."""
    coverage: float


def run_trials(first_seed, count, worker_count=None):
    """Yield a trial for each of `count` seeds, which are consecutive hours of the cluster of `first_seed`."""
    cluster = draw_cluster(first_seed, worker_count)
    for _ in range(cluster.window - 1):
        cluster.generate_hour()
    cold_seconds, undisturbed_seconds = (cluster.run_hour().seconds for _ in range(2))
    was_restarted = False
    for seed in range(first_seed, first_seed + count):
        result = cluster.run_hour(faults := draw_faults(cluster, undisturbed_seconds, seed))
        end = max(fault.end + fault.factor * (fault.kind == "late site") for fault in faults)
        has_restart = was_restarted or any(fault.kind == "dead" for fault in faults)
        was_restarted = any(fault.kind == "dead" for fault in faults)
        ratio = (result.seconds - end) / (cold_seconds if has_restart else undisturbed_seconds)
        yield Trial(
            seed, cluster.worker_count, (result.seconds - end) / undisturbed_seconds, ratio, result.model.coverage
        )
