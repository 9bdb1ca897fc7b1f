"""Hourly snapshots of linked files, a local pool that retrains on them, and an independent check of each model."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.training_runs import MAX_GAP
from benchmarks.verification import estimate_model_gap
from detnewton import Client, Model
from detnewton.cluster.local import open_local_cluster
from detnewton.formats.reports import RetrainState, RoundSummary

RETRAIN_TIMEOUT_SECONDS = 300


class SourceFile(NamedTuple):
    path: os.PathLike
    features: np.ndarray
    labels: np.ndarray


class Retrain(NamedTuple):
    seconds: float
    model: Model
    rounds: list[RoundSummary]
    gap: float

    def describe(self):
        rounds = ", ".join(f"{item.kind[0]} {item.timings['gather']:.1f}" for item in self.rounds)
        speculative_task_count = sum(item.moved_split_count for item in self.rounds)
        return (
            f"{self.seconds:.2f} s (rounds: {rounds}), {speculative_task_count} speculative tasks, gap {self.gap:.0e}"
        )


def write_files(directory, row_counts, feature_count, row_group_size=None):
    directory.mkdir(parents=True)
    generator, files = np.random.default_rng(0), []
    coefficients = generator.standard_normal(feature_count, np.float32) / feature_count**0.5
    for index, row_count in enumerate(row_counts):
        features = generator.standard_normal((feature_count, row_count), np.float32)
        labels = generator.random(row_count) < expit(coefficients @ features - 1)
        table = pa.table({f"x{number:03}": column for number, column in enumerate(features)} | {"label": labels})
        files.append(SourceFile(directory / f"part-{index:05}.parquet", features.T, labels))
        pq.write_table(table, files[-1].path, row_group_size=row_group_size or row_count, use_dictionary=False)
    return files


def link_snapshot(directory, files):
    directory.mkdir(parents=True)
    for index, file in enumerate(files):
        (directory / f"part-{index:05}.parquet").hardlink_to(file.path)
    (directory / "_SUCCESS").touch()
    return directory.name


def evict_files(paths):
    """Remove the files from the page cache."""
    for path in paths:
        with path.open("rb") as source:
            os.fdatasync(source.fileno())
            os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def run_pool(topology, directory):
    """Yield a ready cluster on `directory`/data, and a client that outlasts a failover."""
    (directory / "data").mkdir(exist_ok=True, parents=True)
    with open_local_cluster(topology, directory / "state") as cluster:
        cluster.start_servers(str(directory / "data"))
        cluster.start_workers(topology.plan_pool(topology.pool_size, topology.pool_size))
        cluster.wait_until_ready()
        yield cluster, Client(cluster.config.get_replica_urls(), cluster.publish_description().operator_token)


def run_retrain(client, snapshot, files, **settings):
    """`files` are those of the whole window. The time is from the submission to the publication."""
    start_time = time.time()
    retrain_id = client.submit_retrain(snapshot, **settings)
    status = client.wait_for_retrain(retrain_id, timeout_seconds=RETRAIN_TIMEOUT_SECONDS)
    assert status.state is RetrainState.PUBLISHED, status.reason
    model = client.get_model(status.version)
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        gap = estimate_model_gap(model, files, executor.map)
    assert gap <= MAX_GAP and model.coverage == 1 and model.row_count == sum(len(file.labels) for file in files)
    rounds = [client.get_round(item.version) for item in status.rounds]
    return Retrain(status.finished_at - start_time, model, rounds, gap)
