"""Run a month of hourly retrains at speed, and report whether memory and the store stay flat.

    python -m benchmarks.month_of_retrains [--retrains 720] [--replicas 3] [--manifest-shards 4000]

The manifest is padded with empty shards, so that each retrain's input is as large as a big deployment's. Every
retrain must be published once, and each sampled model must be the optimum of its snapshot. Round records
expire after as many retrains as they do at one an hour: maintenance takes memory for each retained version.
"""

import argparse
import hashlib
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton import Model
from detnewton.cluster.local import LocalCluster, open_local_cluster
from detnewton.cluster.shards import ShardWatcher
from detnewton.cluster.topology import Topology
from detnewton.config.history import HistoryConfig
from detnewton.datasets.manifest import build_manifest
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.formats.settings import DataSettings, ManifestEntry

DISTINCT_SNAPSHOT_COUNT = 24
SAMPLE_COUNT = 12
RETRAIN_SECONDS = 0.5
"""The typical duration of a retrain here, which stands for an hour."""
MIB = 2**20


def compute_gap(model: Model, directory: Path) -> float:
    """Return half the squared Newton decrement over the objective, computed without the product's numerics."""
    table = pq.read_table(directory)
    features = np.column_stack([table[name].to_numpy() for name in model.feature_names])
    point = np.append(model.coefficients, model.intercept)
    return float(estimate_gap(point, model.l2, [sum_derivatives(features, table["label"].to_numpy(), point)]))


def measure_sizes(cluster: LocalCluster) -> dict[str, float]:
    """Return the largest value of each size among the nodes, in MiB. Memory is anonymous resident memory."""

    def measure_memory(processes: list[psutil.Process]) -> int:
        return max(((info := process.memory_info()).rss - info.shared for process in processes), default=0)

    def measure_files(pattern: str) -> int:
        directories = [coordinator.data_directory for coordinator in cluster.config.coordinators]
        return max(sum(path.stat().st_size for path in directory.glob(pattern)) for directory in directories)

    description = cluster.publish_description()
    replicas = [psutil.Process(node.pid) for node in description.coordinators]
    sizes = {
        "replica memory": measure_memory(replicas),
        "worker memory": measure_memory([psutil.Process(node.pid) for node in description.workers]),
        "etcd memory": measure_memory([child for replica in replicas for child in replica.children()]),
        "store": measure_files("consensus/**/snap/db") + measure_files("consensus/store.sqlite*"),
        "etcd log": measure_files("consensus/**/*.wal"),
    }
    return {name: byte_count / MIB for name, byte_count in sizes.items()}


def pad_manifest(directory: Path, shard_count: int) -> list[ManifestEntry]:
    manifest = build_manifest(str(directory), DataSettings())
    for index in range(len(manifest), shard_count):
        fingerprint = hashlib.sha256(f"{directory.name}/{index}".encode()).hexdigest()[:32]
        manifest.append(ManifestEntry(shard=f"empty-{index:04d}", row_count=0, weight_sum=0.0, fingerprint=fingerprint))
    return manifest


def run_retrain(cluster: LocalCluster, directory: Path, shard_count: int) -> tuple[Model, float]:
    """Return the published model and the seconds from the submission until the client has read it."""
    manifest = pad_manifest(directory, shard_count)
    started_at = time.perf_counter()
    status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(directory.name, manifest=manifest))
    model = cluster.client.get_model()
    seconds = time.perf_counter() - started_at
    assert (status.state, status.attempt, model.snapshot) == ("published", 1, directory.name), status.reason
    return model, seconds


def run_month(data_directory: Path, retrain_count: int, replica_count: int, shard_count: int) -> None:
    for hour in range(DISTINCT_SNAPSHOT_COUNT):
        spec = SyntheticSpec(shard_count=8, rows_per_shard=5000, feature_count=20, click_rate=0.1, hour=hour)
        write_snapshot(spec, data_directory / f"hour-{hour}")
    overrides = {"timing": {"disconnect_grace_seconds": 0.0}, "training": {"gate": False}}
    overrides["history"] = {"record_retention_hours": HistoryConfig().record_retention_hours * RETRAIN_SECONDS / 3600}
    with open_local_cluster(Topology(replica_count=replica_count, overrides=overrides), None) as cluster:
        cluster.start_servers(str(data_directory))
        cluster.start_workers(cluster.topology.plan_shard_workers({}, ShardWatcher(data_directory).find_new_shards()))
        cluster.wait_until_ready()
        print("retrains  version  median s  worst s", *(f"{name:>15}" for name in measure_sizes(cluster)), "  (MiB)")
        durations = []
        for hour in range(retrain_count):
            directory = data_directory / f"hour-{hour}"
            if not directory.exists():
                directory.symlink_to(f"hour-{hour % DISTINCT_SNAPSHOT_COUNT}")
            model, seconds = run_retrain(cluster, directory, shard_count)
            durations.append(seconds)
            if (hour + 1) % max(1, retrain_count // SAMPLE_COUNT) == 0:
                assert (gap := compute_gap(model, directory)) <= 1e-8, f"the gap of {directory.name} is {gap}"
                times = f"{hour + 1:8d} {model.version:8d} {statistics.median(durations):9.3f} {max(durations):8.3f}"
                print(times, *(f"{size:15.1f}" for size in measure_sizes(cluster).values()), flush=True)
                durations = []
        # The first retrain's record has expired, and submitting it again must still start nothing.
        first_id = cluster.client.submit_retrain(
            "hour-0", manifest=pad_manifest(data_directory / "hour-0", shard_count)
        )
        assert cluster.client.get_retrain(first_id).state == "published"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--retrains", type=int, default=720)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--manifest-shards", type=int, default=4000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="detnewton-month-") as data_directory:
        run_month(Path(data_directory), arguments.retrains, arguments.replicas, arguments.manifest_shards)


if __name__ == "__main__":
    main()
