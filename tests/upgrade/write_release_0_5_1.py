"""Write the archives in `release_0_5_1/`. They are committed, and must only ever be written by commit 3af28a4e:

    git worktree add ../release 3af28a4e
    PYTHONPATH=../release/src:../release python tests/upgrade/write_release_0_5_1.py

Besides the archives of `write_release_0_5.py`, there are `snapshots` and `disks`, which the functions below describe.
The keys and tokens in the archives belong to no real deployment.
"""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from fixture_writing import (
    ROW_COUNTS,
    generate_shards,
    run_checked,
    run_cluster,
    wait_for_state,
    write_archives,
    write_responses,
)
from named_model_fixtures import MODIFICATION_TIME
from write_release_0_5 import write_release

from detnewton import Client
from testing.deployment import run_node
from testing.waiting import wait_until

OUTPUT_DIRECTORY = Path(__file__).parent / "release_0_5_1"
FEATURES = ["position", "depth", "age"]
FINGERPRINT_RELEASES = {"shard": "release_0_2", "sampled": "release_0_3", "sequential": "release_0_4"}
"""For each older kind of fingerprint, the release whose `_manifest.json` has it."""
HOUR_SECONDS = 3600


def write_snapshot(directory, hour, shards=tuple(ROW_COUNTS), padding_length=0, modification_time=MODIFICATION_TIME):
    """Write the rows of `hour`, with the binary id column `campaign` and `_SUCCESS`."""
    directory.mkdir(parents=True)
    for relative_path, columns in generate_shards():
        path = Path(relative_path)
        if path.parent.name == f"hour-{hour}" and path.stem in shards:
            columns["campaign"] = [bytes([200, 100 + int(value)]) for value in np.rint(5 * columns["position"])]
            columns["padding"] = ["x" * (padding_length if path.stem == "shard-0" else 0)] * len(columns["label"])
            pq.write_table(pa.table(columns), directory / path.name, compression="none", use_dictionary=False)
    (directory / "_SUCCESS").touch()
    for path in directory.iterdir():
        os.utime(path, (modification_time, modification_time))


def write_manifest_snapshots(data_directory):
    """Write `KIND-3` and `KIND-6` for each kind of fingerprint. A file of `paged` is large enough for block hashes."""
    for hour in (3, 6):
        write_snapshot(data_directory / f"paged-{hour}", hour, padding_length=13_000)
        run_checked("manifest", data_directory / f"paged-{hour}", "--write")
        for kind, release in FINGERPRINT_RELEASES.items():
            directory = data_directory / f"{kind}-{hour}"
            directory.mkdir()
            archive_path = OUTPUT_DIRECTORY.parent / release / "data.tar.xz"
            command = ["tar", "-xJf", archive_path, "-C", directory, "--strip-components=2", f"data/hour-{hour}"]
            subprocess.run(command, check=True)


def publish_on_schedule(client, pattern, due_time, **settings):
    """Give the model of `client` an hourly schedule, and wait until that has published the retrain of `due_time`."""
    client.set_schedule(
        enabled=True, snapshot_pattern=pattern, offset_seconds=due_time % HOUR_SECONDS, preload_seconds=0, **settings
    )
    retrain_id = wait_until(lambda: client.get_schedule().last_retrain_id, timeout_seconds=120)
    wait_for_state(SimpleNamespace(client=client), retrain_id)


def write_rooted_snapshots(directory):
    """A pool with a root. A model named after each kind of fingerprint has published `KIND-3`.

    `typed_ids` is an id model of format 6. The schedules of `constant` and `hourly` have published under the recurring
    names `latest` and `hour-%H`.
    """
    data_directory = directory / "data"
    write_manifest_snapshots(data_directory)
    options = ["--workers=2", f"--set=training.features={json.dumps(FEATURES)}"]
    options += ['--set=models.typed_ids={training={features=["depth", "age", "campaign"], ids=["campaign"]}}']
    with run_cluster(data_directory, directory / "state", 1, *options) as cluster:
        kinds = [*FINGERPRINT_RELEASES, "paged"]
        for kind in kinds:
            wait_for_state(cluster, cluster.client.submit_retrain(f"{kind}-3", model=kind))
        status = wait_for_state(cluster, cluster.client.submit_retrain("paged-3", model="typed_ids"))
        model = cluster.client.get_model(status.version)
        assert model.format_version == 6
        model.save(directory / "typed_ids.json")
        table = pq.read_table(data_directory / "paged-6/small.parquet")
        np.save(directory / "typed_ids.npy", model.predict_proba(table))
        for name, pattern in {"constant": "latest", "hourly": "hour-%H"}.items():
            now = int(time.time())
            write_snapshot(data_directory / time.strftime(pattern, time.gmtime(now)), 3, modification_time=now)
            publish_on_schedule(Client(cluster.urls, cluster.operator_token, model=name), pattern, now)
        wait_for_state(cluster, cluster.client.submit_retrain("paged-3"))
        write_responses(cluster, directory, [*kinds, "typed_ids", "constant", "hourly"])
    (directory / "options.json").write_text(json.dumps(options))
    run_checked("backup", "--state-directory", directory / "state", "--output", directory / "backup")


def write_private_disks(directory):
    """A deployment with no root and no manifests, whose designated workers have registered the shards in `data/SHARD`.

    `default` has published `hour-0` and `hour-1`, and its retrain of `hour-2` lacks `shard-0`. The schedule of
    `constant` has published under the recurring name `latest`.
    """
    for shard in ROW_COUNTS:
        for hour in range(4):
            write_snapshot(directory / f"data/{shard}/hour-{hour}", hour, [shard])
        write_snapshot(directory / f"data/{shard}/latest", 5, [shard], modification_time=int(time.time()))
    shard_options = [f"--shard={shard}" for shard in ROW_COUNTS]
    training_options = ["--max-shard-rows=700", f"--features={','.join(FEATURES)}"]
    run_checked("init", directory / "deployment", "--replica=127.0.0.1:9720", *shard_options, *training_options)
    config = ["--config", directory / "deployment/deployment.toml"]
    credential_directory = directory / "deployment/credentials"
    token = (credential_directory / "operator.token").read_text().strip()

    def connect_client(model):
        ca_file = str(credential_directory / "ca.crt")
        return Client(["https://127.0.0.1:9720"], token, ca_file=ca_file, timeout_seconds=120, model=model)

    def run_worker(shard):
        return run_node("worker", *config, "--name", shard, "--data-directory", directory / "data" / shard)

    client = connect_client("default")
    cluster = SimpleNamespace(client=client)
    with contextlib.ExitStack() as stack:
        stack.enter_context(run_node("coordinator", *config, "--name", "replica-0"))
        for shard in list(ROW_COUNTS)[1:]:
            stack.enter_context(run_worker(shard))
        with run_worker("shard-0"):
            for snapshot in ("hour-0", "hour-1"):
                wait_for_state(cluster, client.submit_retrain(snapshot))
            publish_on_schedule(connect_client("constant"), "latest", int(time.time()), marker="")
        assert client.wait_for_retrain(client.submit_retrain("hour-2"), timeout_seconds=8).state == "delayed"


if __name__ == "__main__":
    write_release(OUTPUT_DIRECTORY.name, (9710, 9712, 9714))
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        write_rooted_snapshots(root / "snapshots")
        write_private_disks(root / "disks")
        write_archives(root, ("snapshots", "disks"), OUTPUT_DIRECTORY)
