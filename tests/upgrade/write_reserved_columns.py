"""Write the archives in `reserved_columns_0_3/`. They are committed, and must only ever be written by commit 3a04804:

    git worktree add ../release 3a04804
    PYTHONPATH=../release/src:../release python tests/upgrade/write_reserved_columns.py

That release hashed the labels of the other models into a retrain's id. The model `sales` reserves the column `sale`.
The keys and tokens in the archives belong to no real deployment.
"""

import json
import os
import shutil
import tempfile
from pathlib import Path

from fixture_writing import generate_shards, run_checked, run_cluster, write_archives
from named_model_fixtures import MODIFICATION_TIME
from write_decisions import train_model

from testing.shards import write_columns


def write_fixtures(root):
    for relative_path, columns in generate_shards():
        if relative_path.startswith(("hour-1", "hour-2", "hour-3")):
            write_columns(path := root / "data" / relative_path, columns | {"sale": columns["label"][::-1].copy()})
            (path.parent / "_SUCCESS").touch()
            os.utime(path, (MODIFICATION_TIME, MODIFICATION_TIME))
    run_checked("manifest", root / "data/hour-2", "--write")
    late_directory = (root / "data/hour-3").rename(root / "hour-3")
    state_directory = root / "replicas-1/state"
    with run_cluster(root / "data", state_directory, 1, '--set=models.sales={training={label="sale"}}') as cluster:
        first_version = train_model(cluster, "hour-1").version
        ids = {"reverted": train_model(cluster, "hour-2", window=2).id}
        cluster.client.revert_model(first_version)
        ids["waiting"] = cluster.client.submit_retrain("hour-3")
        assert all(cluster.client.get_retrain(key).settings.reserved_columns == ("sale",) for key in ids.values())
    late_directory.rename(root / "data/hour-3")
    (root / "replicas-1/ids.json").write_text(json.dumps(ids))
    run_checked("backup", "--state-directory", state_directory, "--output", root / "backup/backup")
    shutil.copy(root / "replicas-1/ids.json", root / "backup")
    (output_directory := Path(__file__).parent / "reserved_columns_0_3").mkdir(exist_ok=True)
    write_archives(root, ("data", "replicas-1", "backup"), output_directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixtures(Path(temporary_directory))
