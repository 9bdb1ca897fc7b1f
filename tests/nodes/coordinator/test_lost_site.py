"""A site without workers, whose files other sites read or an operator suspends."""

import shutil

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.formats.settings import DataSettings, RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.window import list_window
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until

SITES = "east", "north", "west"


def write_site_files(directory, marked_directory):
    paths = [write_columns(directory / f"part-{i}.parquet", build_columns(1000 + i, 3)) for i in range(4)]
    (marked_directory / "_SUCCESS").touch()
    return paths


def run_worker(directory, site):
    return run_node("worker", "--config", directory / "deployment.toml", f"--name=pool-{site}", "--threads=1")


def assert_published(client, retrain_id, paths):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert status.state == "published" and not status.skipped_snapshots, status.reason
    model = client.get_model()
    assert model.coverage == 1 and compute_model_gap(model, paths) <= 1e-8
    assert model.row_count == 4006 * len(paths) // 4
    return model


def test_suspension_publishes_the_whole_window_without_a_site_whose_root_is_gone(tmp_path):
    paths = {
        (site, hour): write_site_files(tmp_path / site / f"hour-{hour}", tmp_path / site / f"hour-{hour}")
        for site in SITES
        for hour in range(4)
    }
    directory, options = tmp_path / "deployment", [f"--site-data={site}={tmp_path / site}" for site in SITES]

    def select_paths(sites, hours):
        return [path for site in sites for hour in hours for path in paths[site, hour]]

    with run_deployment(directory, options, [[f"--name=pool-{site}", "--threads=1"] for site in SITES[1:]]) as client:
        with run_worker(directory, "east"):
            assert_published(client, client.submit_retrain("hour-1", window=2), select_paths(SITES, [0, 1]))
        retrain_id = client.submit_retrain("hour-2", window=3)
        wait_until(lambda: "below 90%" in client.get_retrain(retrain_id).reason)
        shutil.move(tmp_path / "east", tmp_path / "unmounted")

        connection = [f"--url={client.get_status().replicas[0].url}", f"--ca-file={directory}/credentials/ca.crt"]
        connection.append(f"--token-file={directory}/credentials/operator.token")
        result = run_command("site", "suspend", "east", *connection)
        assert result.stdout == "suspended sites: east\n", result.stderr
        assert assert_published(client, retrain_id, select_paths(SITES[1:], [0, 1, 2])).suspended_sites == ["east"]
        assert any("east is suspended" in problem.message for problem in client.get_status().problems)

        shutil.move(tmp_path / "unmounted", tmp_path / "east")
        assert client.resume_site("east") == []
        with run_worker(directory, "east"):
            model = assert_published(client, client.submit_retrain("hour-3", window=3), select_paths(SITES, [1, 2, 3]))
        assert not model.suspended_sites


def test_only_a_configured_site_reads_the_files_of_a_lost_one(tmp_path):
    snapshot, directory = tmp_path / "data/hour-1", tmp_path / "deployment"
    paths = [path for site in SITES for path in write_site_files(snapshot / f"region={site}", snapshot)]
    options = ["--data", snapshot.parent, "--site-partition=region", *(f"--site={site}" for site in SITES)]
    options.append("--site-readers=east=west")
    with run_deployment(directory, options, [["--name=pool-north", "--threads=1"]]) as client:
        retrain_id = client.submit_retrain("hour-1")
        wait_until(lambda: "coverage is 33.3%" in client.get_retrain(retrain_id).reason)
        with run_worker(directory, "west"):
            assert not assert_published(client, retrain_id, paths).suspended_sites


@pytest.mark.parametrize("hashes_files", [False, True])
@pytest.mark.parametrize(
    ("template", "expected_shard", "is_upper_bound"),
    [("region={}", "region=west", False), ("{0}/region={0}", "west", False), ("mixed/region={}", "mixed", True)],
)
def test_manifest_requires_no_file_of_a_suspended_site(
    tmp_path, template, expected_shard, is_upper_bound, hashes_files
):
    for site in "east", "west":
        write_site_files(tmp_path / "hour" / template.format(site), tmp_path / "hour")
    manifest = build_manifest(str(tmp_path / "hour"), DataSettings(), hashes_files=hashes_files)
    write_manifest(str(tmp_path / "hour"), DataSettings(), manifest)
    spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings(), suspended_sites=("east",))
    [snapshot] = list_window(SnapshotSettings(root=str(tmp_path), site_partition="region"), spec).snapshots
    [shard] = snapshot.shards
    assert (shard.shard, shard.is_upper_bound) == (expected_shard, is_upper_bound)
    assert [file.site for file in shard.files] == ["west"] * 4


@pytest.mark.parametrize("options", [{"root": "/data"}, {"site_roots": {"east": "/east"}}])
def test_site_readers_must_name_sites_that_can_have_files(options):
    with pytest.raises(ValueError, match="site_readers"):
        SnapshotSettings(site_readers={"east": ("west",)}, **options)
