"""Time an emptied replica from the start of its process until /readyz, with a long history of one hourly model.

The history repeats the entries of one real retrain. Its records are expired, as all but the newest would be.
Run from the repository root: python -m benchmarks.replica_catch_up
"""

import argparse
import os
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from detnewton.storage.backup.history_copy import append_in_batches, start_new_cluster
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.index import VersionIndex
from testing.rolling_deployment import REPLICAS, run_rolling_deployment
from testing.shards import write_shards
from testing.waiting import wait_until

ROUND_COUNT = 4


def generate_entries(index, published_version, hour_count):
    parent = index.read_entry(index.state.version)
    first, final = (index.read_entry(version).entry for version in (1, published_version))
    templates = [(entry, entry.decode_model()) for entry in [first] * (ROUND_COUNT - 1) + [final]]
    for hour in range(hour_count):
        for template, model in templates:
            version, state = parent.entry.version + 1, parent.entry.get_state(template.model_name)
            state = replace(state, latest_version=version)
            entry = replace(
                template,
                version=version,
                parent_digest=parent.digest,
                retrain_id=f"{hour:016x}",
                models={template.model_name: replace(state, published_version=version) if template is final else state},
                model=msgspec.Raw(msgspec.json.encode(replace(model, version=version))),
            )
            yield (parent := EncodedEntry.encode_entry(entry))


def stop_replica(deployment, name):
    process = deployment.processes[name]
    members = psutil.Process(process.pid).children()
    process.kill()
    process.wait()
    psutil.wait_procs(members, timeout=5)


def extend_history(deployment, published_version, hour_count):
    """Replace each replica's data, as a restore does. Return the last version."""
    for name in REPLICAS:
        stop_replica(deployment, name)
    source, *others = (deployment.directory / "state" / name for name in REPLICAS)
    index = VersionIndex(source)
    index.open_for_writing()
    append_in_batches(index, generate_entries(index, published_version, hour_count))
    start_new_cluster(index, index.state.head, index.read_root(index.state.head))
    index.expire_records(index.state.version)
    index.update_state(is_authoritative=True)
    shutil.rmtree(index.store_path)
    for directory in others:
        shutil.rmtree(directory)
        shutil.copytree(source, directory, copy_function=os.link)
    for name in REPLICAS:
        deployment.start_node(name)
    byte_count = sum(path.stat().st_size for path in index.versions_path.iterdir())
    print(f"{index.state.version} entries, {byte_count / 1e6:.0f} MB")
    return index.state.version


def wait_until_idle(deployment):
    """A replica scrubs its files after each start, and unpacks its entries after a catch-up."""
    for name in REPLICAS:
        deployment.wait_for_node(name, None)
    for process in (psutil.Process(deployment.processes[name].pid) for name in REPLICAS):
        wait_until(lambda process=process: process.cpu_percent(0.5) < 10, timeout_seconds=300)


def time_catch_up(deployment, name, last_version):
    stop_replica(deployment, name)
    shutil.rmtree(directory := deployment.directory / "state" / name)
    start_time = time.monotonic()
    deployment.start_node(name)
    while not deployment.is_replica_ready(name):
        assert deployment.processes[name].poll() is None, f"{name} has exited"
        time.sleep(0.05)
    seconds, cpu_times = time.monotonic() - start_time, psutil.Process(deployment.processes[name].pid).cpu_times()
    index, parent_digest = VersionIndex(directory), None
    for encoded in map(index.read_entry, range(1, last_version + 1)):
        assert encoded.entry.parent_digest == parent_digest
        parent_digest = encoded.digest
    print(f"ready after {seconds:.1f} s and {cpu_times.user + cpu_times.system:.1f} CPU seconds", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=8760)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_rolling_deployment(Path(directory)) as deployment:
        write_shards(snapshot := Path(directory, "data", "hour-0"), row_count=25_000, feature_count=options.features)
        (snapshot / "_SUCCESS").touch()
        client = deployment.create_client("operator")
        status = client.wait_for_retrain(client.submit_retrain(snapshot.name))
        assert status.state == "published", status
        last_version = extend_history(deployment, status.version, options.hours)
        for _ in range(options.repeats):
            wait_until_idle(deployment)
            time_catch_up(deployment, REPLICAS[-1], last_version)
        assert client.get_model().version == last_version


if __name__ == "__main__":
    main()
