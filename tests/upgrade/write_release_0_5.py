"""Write the archives in `release_0_5/`. They are committed, and must only ever be written by commit 3fc2f09b:

    git worktree add ../release 3fc2f09b
    PYTHONPATH=../release/src:../release python tests/upgrade/write_release_0_5.py

The keys and tokens in the archives belong to no real deployment.
"""

import tempfile
from pathlib import Path

import numpy as np
import write_release_0_3
from fixture_writing import ROW_COUNTS, run_checked, wait_for_state, write_archives
from named_model_fixtures import write_data, write_fixtures

OPTIONS = [
    *write_release_0_3.OPTIONS,
    '--set=models.ids={training={features=["depth", "age", "campaign"], ids=["campaign"]}}',
]


def extend_columns(path, columns):
    write_release_0_3.extend_columns(path, columns)
    columns["campaign"] = np.rint(5 * columns["position"]).astype(np.int64) + 100
    columns["viewed"] = (columns["label"] | (columns["age"] > 1)).astype(np.int8)


def write_other_models(cluster):
    """`ids` has a pruned version, a replaced one and one in service. `deleted` was the only model with its label."""
    client = cluster.client
    versions = [wait_for_state(cluster, client.submit_retrain(f"hour-{n}", model="ids")).version for n in range(3)]
    client.prune_coefficients(versions[1])
    wait_for_state(cluster, client.submit_retrain("hour-1", model="deleted", label="viewed"))
    client.delete_model("deleted")
    return *write_release_0_3.write_other_models(cluster), "ids"


def write_deployment(directory):
    """A configuration with one credential of each kind."""
    run_checked("init", directory, "--replica=127.0.0.1:7400", "--relay=eu=127.0.0.1:7410")
    config = ["--config", directory / "deployment.toml"]
    for shard in ROW_COUNTS:
        run_checked("credential", "worker", *config, "--name", shard, "--shard", shard)
    run_checked("credential", "worker", *config, "--name", "standby", "--shard", "small")
    run_checked("credential", "pool", *config, "--name", "pool", "--site", "eu")


def write_release(release, replica_ports):
    output_directory = Path(__file__).parent / release
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        write_data(root / "data", extend_columns)
        write_fixtures(root, output_directory, replica_ports, OPTIONS, write_other_models)
        write_deployment(root / "deployment")
        write_archives(root, ("deployment",), output_directory)


if __name__ == "__main__":
    write_release("release_0_5", (9700, 9702, 9704))
