"""The leader's cost in a cold and a warm retrain of a large id model, and then many downloads of that model.

The cluster is real and uses TLS. Each worker stands for a site: it has few rows, but most of the ids.
"""

import argparse
import http.client
import re
import ssl
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
from scipy.special import expit

from testing.cluster import RunningCluster
from testing.shards import write_columns

FIELD_COUNT, FEATURE_COUNT, SITE_COUNT = 26, 13, 4


def measure_cpu_seconds(process):
    return sum(process.cpu_times()[:2])


def describe_usage(process, earlier_cpu_seconds):
    peak_kibibytes = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
    return f"{measure_cpu_seconds(process) - earlier_cpu_seconds:.1f} CPU s, peak {peak_kibibytes * 1024 / 1e9:.2f} GB"


def write_snapshot(directory, id_count, seed):
    generator, row_count = np.random.default_rng(seed), id_count // FIELD_COUNT
    for site in range(SITE_COUNT):
        columns = {f"x{index}": generator.integers(-3, 4, row_count, np.int8) for index in range(FEATURE_COUNT)}
        columns |= {f"id{index}": generator.permutation(row_count).astype(np.int32) for index in range(FIELD_COUNT)}
        labels = generator.random(row_count) < expit(0.3 * columns["x0"] + np.cos(columns["id0"]) - 2)
        write_columns(directory / f"site-{site}.parquet", columns | {"label": labels.astype(np.int8)})
    (directory / "_SUCCESS").touch()


def measure_retrain(cluster, snapshot):
    leader, start_time = cluster.get_process(cluster.get_leader()), time.monotonic()
    first_cpu_seconds = cpu_seconds = measure_cpu_seconds(leader)
    round_count, retrain_id = 0, cluster.client.submit_retrain(snapshot, ids=["id*"], gate_max_loss_increase=100)
    for status in cluster.client.follow_retrain(retrain_id):
        for item in status.rounds[round_count:]:
            timings = ", ".join(f"{stage} {item.timings[stage]:.1f} s" for stage in ("gather", "combine"))
            usage = describe_usage(leader, cpu_seconds)
            print(f"round {item.round_number}: {timings}, {item.contribution_bytes / 1e6:.0f} MB; {usage}", flush=True)
            round_count, cpu_seconds = item.round_number, measure_cpu_seconds(leader)
    usage = describe_usage(leader, first_cpu_seconds)
    print(f"{snapshot}: {status.state}, {status.reason}, {time.monotonic() - start_time:.0f} s; leader: {usage}")


def measure_downloads(cluster, reader_count):
    """The readers discard the bytes, because they share this machine."""
    ids, context = cluster.client.get_model("latest").ids, ssl.create_default_context(cafile=cluster.ca_file)
    replicas = [cluster.get_process(item["name"]) for item in cluster.read_description()["coordinators"]]

    def download_file(index):
        url, buffer, byte_count = urlsplit(cluster.urls[index % len(replicas)]), bytearray(2**20), 0
        connection = http.client.HTTPSConnection(url.hostname, url.port, context=context)
        headers = {"Authorization": f"Bearer {cluster.reader_token}", "Connection": "close"}
        connection.request("GET", f"/v1/coefficients/{ids.sha256}", headers=headers)
        with connection.sock, open(connection.sock.fileno(), "rb", buffering=0, closefd=False) as ciphertext:
            while byte_count < ids.byte_count:
                count = ciphertext.readinto(buffer)
                assert count, f"the response ended after {byte_count} bytes"
                byte_count += count

    start_time, cpu_seconds, latencies = time.monotonic(), list(map(measure_cpu_seconds, replicas)), [0.0]
    with ThreadPoolExecutor(reader_count) as executor:
        downloads = [executor.submit(download_file, index) for index in range(reader_count)]
        while wait(downloads, timeout=0.2).not_done:
            request_time = time.monotonic()
            cluster.client.list_versions(limit=1)
            latencies.append(time.monotonic() - request_time)
    for download in downloads:
        download.result()
    print(f"{reader_count} downloads of {ids.byte_count / 1e6:.0f} MB: {time.monotonic() - start_time:.1f} s")
    print(f"another request meanwhile: median {np.median(latencies):.3f} s, maximum {max(latencies):.3f} s")
    print("replicas:", "; ".join(map(describe_usage, replicas, cpu_seconds)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ids", type=int, default=16_000_000, help="a model of 64 MB has 5333333")
    parser.add_argument("--hours", type=int, default=2)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--readers", type=int, default=0)
    arguments, cluster_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        data_directory, snapshots = Path(directory, "data"), [f"hour-{hour}" for hour in range(arguments.hours)]
        for seed, snapshot in enumerate(snapshots):
            write_snapshot(data_directory / snapshot, arguments.ids, seed)
        cluster = RunningCluster(
            data_directory, Path(directory, "state"), "--tls", *cluster_options, replica_count=arguments.replicas
        )
        try:
            cluster.wait_until_ready()
            for snapshot in snapshots:
                measure_retrain(cluster, snapshot)
            if arguments.readers:
                measure_downloads(cluster, arguments.readers)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
