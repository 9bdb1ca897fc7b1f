"""Retrains of the same rows in few and in many files: the time to plan and to load, and what grows with the file count.

Run from the repository root: python -m benchmarks.many_files
"""

import argparse
import asyncio
import json
import tempfile
import time
from base64 import b64decode
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.formats.reports import RetrainState
from detnewton.storage.consensus.etcd.gateway import open_gateway

ROW_COUNT = 1_000_000
FEATURE_COUNT = 10


def write_snapshot(directory, file_count):
    generator = np.random.default_rng(0)
    features = generator.standard_normal((FEATURE_COUNT, ROW_COUNT), np.float32)
    labels = generator.random(ROW_COUNT) < 1 / (1 + np.exp(2 - features[0]))
    table = pa.table({f"x{index}": column for index, column in enumerate(features)} | {"label": labels})
    directory.mkdir(parents=True)
    row_count = ROW_COUNT // file_count
    for index in range(file_count):
        pq.write_table(table.slice(index * row_count, row_count), directory / f"part-{index:05}.parquet")
    (directory / "_SUCCESS").touch()


def measure_retrain(directory, file_count, worker_count):
    write_snapshot(directory / "data" / "hour", file_count)
    with open_local_cluster(Topology(replica_count=3, pool_size=worker_count), directory / "state") as cluster:
        cluster.start_servers(str(directory / "data"))
        cluster.start_workers(cluster.topology.plan_pool(worker_count, worker_count))
        cluster.wait_until_ready()
        description = cluster.publish_description()
        client = Client(cluster.config.get_replica_urls(), description.operator_token)
        start_time = time.time()
        status = client.wait_for_retrain(client.submit_retrain("hour"))
        seconds = time.time() - start_time
        assert status.state is RetrainState.PUBLISHED, status.reason
        assert client.get_model().row_count == ROW_COUNT
        contribution_bytes = client.get_round(status.version).contribution_bytes
        stored_bytes = asyncio.run(count_etcd_bytes(Path(description.coordinators[0].data_directory)))
    records = [json.loads(line) for line in cluster.state.log_path.read_text().splitlines() if '"round saved"' in line]
    first, *later = (record["seconds"] for record in records if record["kind"] != "renewal")
    plan_seconds = datetime.fromisoformat(records[0]["time"]).timestamp() - start_time
    plan_seconds -= first["gather"] + first["combine"] + first["commit"]
    index_bytes = sum(path.stat().st_size for path in (directory / "state" / "replicas").glob("*-0/history/versions/*"))
    print(
        f"{file_count} files: {seconds:.2f} s in all, plan {plan_seconds:.2f} s, round 1 {first['gather']:.2f} s, "
        f"later rounds {np.median([stages['gather'] + stages['combine'] for stages in later]):.2f} s; "
        f"bytes: etcd {stored_bytes}, a round's contributions {contribution_bytes}, entries {index_bytes}"
    )


async def count_etcd_bytes(data_directory):
    """Return the total size of the current keys and values."""
    async with open_gateway(data_directory / "consensus") as gateway:
        response = await gateway.call_method("kv/range", {"key": b"\0", "range_end": b"\0"}, dict)
    return sum(len(b64decode(item["key"]) + b64decode(item.get("value", ""))) for item in response["kvs"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, nargs="+", default=[20, 20_000])
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args()
    for count in arguments.files:
        with tempfile.TemporaryDirectory() as temporary_directory:
            measure_retrain(Path(temporary_directory), count, arguments.workers)
