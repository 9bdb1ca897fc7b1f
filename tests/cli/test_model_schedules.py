"""`detnewton model pause`, `resume` and `list --all`"""

import json

from detnewton.client import Client
from testing.commands import run_command
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until

NAMES = ["de", "fr"]
SCHEDULES = [f"--set=models.{name}.schedule={{enabled=true, interval_seconds=0.2}}" for name in NAMES]


def write_hour(root, hour):
    write_columns(root / f"hour-{hour}/part.parquet", build_columns(2000, seed=hour)).with_name("_SUCCESS").touch()


def wait_for_snapshots(cluster, **expected_hours):
    def list_snapshots():
        return {model.name: model.published_snapshot for model in cluster.client.list_models() if model.published}

    wait_until(lambda: list_snapshots() == {name: f"hour-{hour}" for name, hour in expected_hours.items()})


def run_model_command(cluster, *arguments):
    return run_command("model", *arguments, "--state-directory", cluster.state_directory)


def test_pause_survives_a_failover_a_backup_and_a_restore(tmp_path, start_cluster):
    write_hour(root := tmp_path / "data", 1)
    cluster = start_cluster(root, "--workers=1", "--set=models.fr.priority=4", *SCHEDULES)
    wait_for_snapshots(cluster, de=1, fr=1)
    assert run_model_command(cluster, "pause", "de").returncode == 0

    cluster.kill_node(leader := cluster.get_leader())
    write_hour(root, 2)
    wait_for_snapshots(cluster, de=1, fr=2)
    header, de, default, fr = (line.split() for line in run_model_command(cluster, "list", "--all").stdout.splitlines())
    versions = [str(model.published_version) for model in cluster.client.list_models()]
    assert (header[0], default) == ("model", ["default", "1", "-", "-", "-", "-", "-"])
    assert (de[:5], de[-1]) == (["de", "0", "published", versions[0], "hour-1"], "paused")
    assert fr[:5] == ["fr", "4", "published", versions[2], "hour-2"] and fr[-1] != "paused"

    source = next(path for path in (cluster.state_directory / "replicas").iterdir() if path.name != leader)
    assert run_command("backup", "--state-directory", source, "--output", tmp_path / "backup").returncode == 0
    cluster.stop()
    restored = tmp_path / "restored"
    options = "--data-directory", restored / "replicas/replica-0", "--minimum-version", versions[2]
    assert run_command("restore", tmp_path / "backup", *options).returncode == 0
    write_hour(root, 3)
    cluster = start_cluster(root, "--workers=1", *SCHEDULES, replica_count=1, state_directory=restored)
    wait_for_snapshots(cluster, de=1, fr=3)
    assert Client(cluster.urls, cluster.reader_token, model="de").get_schedule().is_paused

    assert not json.loads(run_model_command(cluster, "resume", "de", "--json").stdout)["is_paused"]
    wait_for_snapshots(cluster, de=3, fr=3)
    for arguments, message in [
        (("pause", "absent"), "model 'absent' does not exist"),
        (("pause", "default"), "has no enabled schedule"),
        (("list", "--all", "--model=de"), "--all lists models"),
    ]:
        assert (result := run_model_command(cluster, *arguments)).returncode != 0 and message in result.stderr
