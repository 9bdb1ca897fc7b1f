"""Write the archives in `release_0_1/`. They are committed, and must only ever be written by release 0.1.0:

    git worktree add ../release 69775b1
    PYTHONPATH=../release/src:../release python tests/upgrade/write_release_0_1.py

The keys and tokens in the archives belong to no real deployment.
"""

import shutil
import tempfile
from pathlib import Path

import detnewton.protocol  # noqa: F401  Only release 0.1.0 has this package.
from fixture_writing import (
    generate_shards,
    run_checked,
    run_cluster,
    set_replica_ports,
    wait_for_state,
    write_archives,
    write_history,
    write_responses,
)

from testing.shards import write_columns

OUTPUT_DIRECTORY = Path(__file__).parent / "release_0_1"
BASELINES = ("determinantal", "pooled", "mean", "raw-determinant", "corrected-mean", "reference-bfgs", "lbfgs")


def write_baselines(directory, data_directory, state_directory):
    """Write a backup with a retrain for each other `curvature`, and one with standard errors and held-out rows."""
    with run_cluster(data_directory, state_directory, 1) as cluster:
        for curvature in BASELINES:
            settings = {"curvature": curvature, "warm_start": False, "gate": False, "max_rounds": 12}
            cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0", **settings))
        wait_for_state(cluster, cluster.client.submit_retrain("hour-1", standard_errors=True, holdout_fraction=0.2))
    run_checked("backup", "--state-directory", state_directory, "--output", directory)


def write_fixtures(root):
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    data_directory = root / "data"
    for path, columns in generate_shards():
        write_columns(data_directory / path, columns)
    run_checked("manifest", data_directory / "hour-6", "--write")
    set_replica_ports(root / "replicas-3/state", (9610, 9612, 9614))
    for replica_count in (1, 3):
        directory = root / f"replicas-{replica_count}"
        with run_cluster(data_directory, directory / "state", replica_count) as cluster:
            write_history(cluster)
            write_responses(cluster, directory)
            cluster.client.get_model().save(OUTPUT_DIRECTORY / "model.json")
    run_checked("backup", "--state-directory", root / "replicas-3/state", "--output", root / "backup/backup")
    shutil.copy(root / "replicas-3/responses.json", root / "backup")
    write_baselines(root / "baselines", data_directory, root / "baseline-state")
    addresses = ["--replica", "127.0.0.1:7400", "--relay", "eu=127.0.0.1:7410"]
    snapshots = ["--data", data_directory, "--shards-from", data_directory / "hour-0", "--max-shard-rows", 700]
    run_checked("init", root / "deployment", *addresses, *snapshots, "--l2", 1e-4)
    write_archives(root, ("data", "replicas-1", "replicas-3", "backup", "baselines", "deployment"), OUTPUT_DIRECTORY)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixtures(Path(temporary_directory))
