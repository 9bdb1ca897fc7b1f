"""Retrains on MinIO behind S3's latency and bandwidth, and on a local copy: requests, bytes and the time to round 1.

The nodes, the proxy and MinIO get separate cores, if there are 6 or more. The local copy is not in the page cache.
Run from the repository root, with `minio` on PATH: python -m benchmarks.object_store
"""

import argparse
import json
import math
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from botocore.exceptions import BotoCoreError, ClientError
from moto.server import ThreadedMotoServer

from benchmarks.pool_runs import evict_files
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.datasets.snapshots import find_files
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.readers.stores.downloads import plan_requests
from testing.object_store import ACCESS_KEY, BUCKET, HOST, SECRET_KEY, StoreProxy, create_client, format_uri
from testing.reference import compute_model_gap
from testing.waiting import wait_until

LATENCY_SECONDS = 0.03
BYTES_PER_SECOND = 90e6
NODE_CORE_COUNT = 4


class Layout(NamedTuple):
    file_count: int
    row_count: int
    column_count: int
    row_group_size: int
    selected_columns: range | None = None

    def list_features(self):
        return [f"x{index}" for index in self.selected_columns or range(self.column_count)]


LAYOUTS = {
    "large": Layout(8, 114_000, 350, 38_000),
    "small-row-groups": Layout(8, 800_000, 50, 20_000),
    "one-row-group": Layout(4, 800_000, 100, 800_000),
    "one-file": Layout(1, 2_000_000, 100, 100_000),
    "medium": Layout(200, 10_000, 100, 10_000),
    "small": Layout(2000, 500, 20, 500),
    "adjacent-columns": Layout(8, 114_000, 350, 38_000, range(10)),
    "scattered-columns": Layout(8, 114_000, 350, 38_000, range(0, 350, 35)),
}


@contextmanager
def use_cores(cores):
    """Threads and processes that start in the block keep `cores`. An empty list changes nothing."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or previous_cores)
    yield
    os.sched_setaffinity(0, previous_cores)


@contextmanager
def run_minio(directory):
    """Yield its port on loopback."""

    def create_bucket():
        with suppress(BotoCoreError, ClientError):  # MinIO listens before it is initialised.
            return create_client(port).create_bucket(Bucket=BUCKET)

    with socket.create_server((HOST, 0)) as server:
        port = server.getsockname()[1]
    environment = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    environment |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    command = ["minio", "server", "--quiet", f"--address={HOST}:{port}", f"--certs-dir={directory}/certificates"]
    with subprocess.Popen([*command, directory / "objects"], env=os.environ | environment) as process:
        try:
            wait_until(create_bucket)
            yield port
        finally:
            process.terminate()


@contextmanager
def run_moto(_directory):
    """Yield its port on loopback. It needs no binary, but is too slow for a measurement."""
    server = ThreadedMotoServer(HOST, port=0, verbose=False)
    server.start()
    try:
        create_client(port := server.get_host_and_port()[1]).create_bucket(Bucket=BUCKET)
        yield port
    finally:
        server.stop()


SERVERS = {"minio": run_minio, "moto": run_moto}


def write_snapshots(directory, port, layout, snapshots):
    """Return the file of which every file is a copy. It thus has the same optimum as a snapshot."""
    generator = np.random.default_rng(0)
    features = generator.standard_normal((layout.column_count, layout.row_count), np.float32)
    labels = generator.random(layout.row_count) < 1 / (1 + np.exp(1 - features[0]))
    table = pa.table({f"x{index}": column for index, column in enumerate(features)} | {"label": labels})
    original, client = directory / "original.parquet", create_client(port)
    pq.write_table(table, original, row_group_size=layout.row_group_size, use_dictionary=False)

    def write_copy(key):
        (directory / key).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(original, directory / key) if key.endswith(".parquet") else (directory / key).touch()
        with (directory / key).open("rb") as source:
            client.put_object(Bucket=BUCKET, Key=key, Body=source)

    names = [f"shard={index % 100}/part-{index}.parquet" for index in range(layout.file_count)] + ["_SUCCESS"]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_copy, (f"data/{snapshot}/{name}" for snapshot in snapshots for name in names)))
    return original


def count_needed_bytes(path, names):
    metadata = pq.read_metadata(path)
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = (group.column(index) for group in groups for index in range(metadata.num_columns))
    return metadata.serialized_size + sum(c.total_compressed_size for c in chunks if c.path_in_schema in names)


@contextmanager
def run_cluster(root, layout, worker_count):
    """Yield a function that retrains on a snapshot, and returns the model, round 1's duration and its end time."""

    def run_retrain(snapshot):
        start_time = time.time()
        status = client.wait_for_retrain(client.submit_retrain(snapshot), timeout_seconds=120)
        assert status.state is RetrainState.PUBLISHED, status.reason
        lines = cluster.state.log_path.read_text().splitlines()
        record = json.loads(next(line for line in lines if '"round saved"' in line and status.id in line))
        end_time = datetime.fromisoformat(record["time"]).timestamp()
        return client.get_model(), record["seconds"]["gather"], end_time - start_time

    settings = TrainingSettings(features=tuple(layout.list_features()))
    with open_local_cluster(Topology(pool_size=worker_count, training=settings), None) as cluster:
        cluster.start_servers(root)
        cluster.start_workers(cluster.topology.plan_pool(worker_count, worker_count))
        cluster.wait_until_ready()
        client = Client(cluster.config.get_replica_urls(), cluster.publish_description().operator_token)
        yield run_retrain


def time_link(uri, byte_count):
    """Return the seconds in which 32 connections receive and discard `byte_count` bytes of each file."""
    requests = [(file, *bounds) for file in find_files(uri) for bounds in plan_requests([(0, byte_count)])]
    start_time = time.perf_counter()
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda item: sum(map(len, item[0].read_blocks(*item[1:]))), requests))
    return time.perf_counter() - start_time


def compare_stores(name, directory, proxy, arguments):
    layout, uri = LAYOUTS[name], format_uri(proxy.server_port, "data")
    layout = layout._replace(file_count=arguments.files or layout.file_count)
    original = write_snapshots(directory, proxy.upstream_port, layout, ["hour"])
    size, needed = original.stat().st_size, count_needed_bytes(original, {"label", *layout.list_features()})
    print(f"{name}: {layout.file_count} files of {size / 1e6:.2f} MB, {2 + math.floor(size / 32e6)} requests allowed")
    for worker_count in arguments.workers * arguments.repeats:
        seconds, link_seconds = [], time_link(format_uri(proxy.server_port, "data/hour"), needed)
        evict_files((directory / "data").rglob("*.parquet"))
        for root in str(directory / "data"), uri:
            with run_cluster(root, layout, worker_count) as run_retrain:
                proxy.pop_requests()
                model, *round_seconds = run_retrain("hour")
            seconds.append(round_seconds)
            assert model.row_count == layout.file_count * layout.row_count
            assert compute_model_gap(model, [original]) <= 1e-8
        requests = proxy.pop_requests()
        reads = [request for request in requests if request.path.endswith(".parquet")]
        counts = Counter(request.path for request in reads).values()
        loading, total = (
            f"{local:.2f} s locally, {remote:.2f} s on S3, ratio {remote / max(local, link_seconds):.2f}"
            for local, remote in zip(*seconds, strict=True)
        )
        print(
            f"  {worker_count} workers: link {link_seconds:.2f} s; loading {loading}; from the submission {total}; "
            f"{sum(request.operation == 'LIST' for request in requests)} listings; "
            f"requests for a file: median {np.median(list(counts)):.0f}, most {max(counts)}; "
            f"{sum(request.byte_count for request in reads) / needed / layout.file_count:.3f}x the needed bytes",
            flush=True,
        )


def measure_failures(directory, proxy):
    layout, snapshots = Layout(300, 500, 5, 500), [f"hour-{index:02}" for index in range(20)]
    original = write_snapshots(directory, proxy.upstream_port, layout, snapshots)
    with run_cluster(format_uri(proxy.server_port, "data"), layout, 2) as run_retrain:
        proxy.failure_share = 0.05
        models, _, seconds = zip(*map(run_retrain, snapshots), strict=True)
    print(
        f"failures: {sum(request.status == 503 for request in proxy.requests)} of {len(proxy.requests)} requests got "
        f"503; {sum(layout.file_count * layout.row_count - model.row_count for model in models)} rows missing in "
        f"{len(models)} retrains; largest gap {max(compute_model_gap(model, [original]) for model in models):.1e}; "
        f"round 1 after {min(seconds):.2f} to {max(seconds):.2f} s"
    )


def count_listings(directory, proxy):
    layout, snapshots = Layout(300, 500, 5, 500), ["hour-0", "hour-1", "hour-2"]
    write_snapshots(directory, proxy.upstream_port, layout, snapshots)
    for worker_count in 1, 4, 16:
        counts = []
        with run_cluster(format_uri(proxy.server_port, "data"), layout, worker_count) as run_retrain:
            for snapshot in snapshots:
                proxy.pop_requests()
                run_retrain(snapshot)
                counts.append(sum(request.operation == "LIST" for request in proxy.requests))
        print(f"listings of consecutive retrains with {worker_count} workers: {counts}")


def main():
    other_cases = {"failures": measure_failures, "listings": count_listings}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=[*LAYOUTS, *other_cases], default=[*LAYOUTS, *other_cases])
    parser.add_argument("--workers", type=int, nargs="+", default=[2])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--files", type=int, help="replaces each layout's file count")
    parser.add_argument("--server", choices=SERVERS, default="minio")
    arguments = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    cores = sorted(os.sched_getaffinity(0))
    for case in (name for name in arguments.cases for _ in range(arguments.repeats if name in other_cases else 1)):
        with (
            tempfile.TemporaryDirectory() as directory,
            use_cores(cores[NODE_CORE_COUNT + 1 :: 2]),
            SERVERS[arguments.server](Path(directory)) as port,
            use_cores(cores[NODE_CORE_COUNT::2]),
            StoreProxy(port, LATENCY_SECONDS, BYTES_PER_SECOND) as proxy,
            use_cores(cores[:NODE_CORE_COUNT]),
        ):
            if case in other_cases:
                other_cases[case](Path(directory), proxy)
            else:
                compare_stores(case, Path(directory), proxy, arguments)


if __name__ == "__main__":
    main()
