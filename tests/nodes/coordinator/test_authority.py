"""Nothing of a copy counts until it equals its file's authority. On real processes."""

import os
import shutil
import signal

import numpy as np
import pytest

from detnewton.config.deployment import load_config
from detnewton.errors import InputError
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.shards import build_columns
from testing.snapshot_files import write_file, write_manifest, write_snapshot
from testing.waiting import wait_until
from tests.nodes.coordinator.retrain_checks import assert_optimal, wait_for_delay

POOL = ["--name", "pool-default"]


def negate_cell(columns):
    values = columns["x1"].copy()
    values[len(values) // 3] *= -1
    return columns | {"x1": values}


def build_manifest_entries(files):
    counts = {name.partition(".")[0]: len(columns["label"]) for name, columns in files.items()}
    return [{"shard": shard, "row_count": count, "weight_sum": count} for shard, count in counts.items()]


@pytest.mark.parametrize(
    "case", ["equal_copies", "shard_worker", "preserved_times", "manifest", "sampled_manifest", "omitted_from_manifest"]
)
def test_stale_copy_delays_the_retrain_until_it_is_repaired(tmp_path, case):
    columns = build_columns(250_000 if case in ("manifest", "sampled_manifest") else 2000)
    files = {"part/0.parquet": columns, "part/1.parquet": build_columns(seed=1)}
    paths, disks = (
        write_snapshot(tmp_path / "data", files),
        [tmp_path / "a", tmp_path / "b"][: 1 + (case == "equal_copies")],
    )
    for disk in disks:
        copies = write_snapshot(disk, files | {"part/0.parquet": negate_cell(columns)})
        for path, copy in zip(paths, copies, strict=True) if case == "preserved_times" else ():
            shutil.copystat(path, copy)

    def edit_manifest(manifest):
        fingerprints = manifest["shards"][0]["files"]
        if case == "omitted_from_manifest":
            del fingerprints["part/0.parquet"]
        elif case == "sampled_manifest":
            manifest["format_version"] = 2
            manifest["shards"][0].pop("blocks", None)
            fingerprints["part/0.parquet"] = f"{paths[0].stat().st_size}:{'0' * 16}"

    if "manifest" in case:
        write_manifest(tmp_path / "data/hour", edit_manifest)
    shard_options = ["--shard", "part", "--max-shard-rows", 4000] if case == "shard_worker" else []
    credential = ["--name", "part"] if shard_options else POOL
    workers = [[*credential, "--data-directory", disk] for disk in disks]
    with run_deployment(tmp_path, ["--data", tmp_path / "data", *shard_options], workers) as client:
        wait_until(lambda: len(client.get_status().workers) == len(disks))
        retrain_id = client.submit_retrain("hour")
        wait_for_delay(client, retrain_id, "differs from the " + ("manifest's" if case == "manifest" else "leader's"))
        write_file(disks[0] / "hour/part/0.parquet", columns)
        assert_optimal(client, retrain_id, paths)


def test_pools_copies_without_hashes_are_missing_data(tmp_path):
    files = {f"part-{index}.parquet": build_columns(seed=index) for index in range(2)}
    write_snapshot(tmp_path / "a", files)
    with run_deployment(tmp_path, [], [[*POOL, "--data-directory", tmp_path / "a"]]) as client:
        retrain_id = client.submit_retrain("hour", manifest=build_manifest_entries(files))
        wait_for_delay(client, retrain_id, "a pool's copy may be stale: run `detnewton manifest --write`")


def test_trust_in_unverified_copies_is_refused_with_the_remedy(tmp_path):
    assert run_command("init", tmp_path, "--replica", "127.0.0.1:1").returncode == 0
    config_path = tmp_path / "deployment.toml"
    content = config_path.read_text().replace("trust_unverified_copies = false\n", "")
    config_path.write_text(content.replace("[snapshots]\n", "[snapshots]\ntrust_unverified_copies = false\n"))
    load_config(config_path)
    config_path.write_text(content.replace("[snapshots]\n", "[snapshots]\ntrust_unverified_copies = true\n"))
    with pytest.raises(InputError, match="detnewton manifest --write"):
        load_config(config_path)


def test_sole_stale_copy_in_a_pool_is_rejected_although_the_leader_has_no_data_file(tmp_path):
    columns, root = build_columns(), tmp_path / "root"
    paths = write_snapshot(tmp_path / "source", {"part/0.parquet": columns})
    write_manifest(tmp_path / "source/hour")
    shutil.copytree(tmp_path / "source", root, ignore=shutil.ignore_patterns("part"))
    (copy,) = write_snapshot(tmp_path / "a", {"part/0.parquet": negate_cell(columns)})
    worker_options = [[*POOL, "--data-directory", tmp_path / "a"]]
    with run_deployment(tmp_path, ["--data", root], worker_options) as client:
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour")
        wait_for_delay(client, retrain_id, "differs from the manifest's")
        shutil.copyfile(paths[0], copy)
        assert_optimal(client, retrain_id, paths)


@pytest.mark.parametrize("has_root", [True, False], ids=["rejected", "replaced"])
def test_categories_of_a_stale_copy_do_not_reach_the_encoding(tmp_path, has_root):
    """Without a root the stale copy is its own authority, and a round counts it before it is replaced."""

    def build_files(*categories):
        return {"part.parquet": build_columns() | {"device": np.resize(categories, 2000)}}

    write_snapshot(tmp_path / "data", files := build_files("app", "web"))
    write_snapshot(tmp_path / "disk", build_files("APP", "WEB"))
    manifest = build_manifest_entries(files)
    if not has_root:  # Its absence keeps the first round open for the disconnect grace, but not the profiles.
        manifest.append({"shard": "absent", "row_count": 100, "weight_sum": 100})
    init_options = ["--data", tmp_path / "data"] if has_root else ["--shard", "part", "--max-shard-rows", 2000]
    credential = [*POOL, "--worker-name", "a"] if has_root else ["--name", "part"]
    worker_arguments = "worker", "--config", tmp_path / "deployment.toml", *credential
    with run_deployment(tmp_path, init_options, []) as client:
        # After SIGTERM, the worker would finish the retrain within its `notice_seconds`.
        with run_node(*worker_arguments, "--data-directory", tmp_path / "disk", stop_signal=signal.SIGINT):
            wait_until(lambda: client.get_status().workers)
            retrain_id = client.submit_retrain("hour", manifest=manifest, categorical=["device"])
            if has_root:
                wait_for_delay(client, retrain_id, "differs from the leader's")
            else:
                wait_until(lambda: (progress := client.get_retrain(retrain_id).progress) and progress.round_number)
        write_snapshot(tmp_path / "disk", files)
        with run_node(*worker_arguments, "--data-directory", tmp_path / "disk"):
            assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        names = [name for name in client.get_model().feature_names if name.startswith("device")]
        assert names == ['device="app"', 'device="web"', "device=other"]


@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
def test_root_file_that_is_replaced_with_its_size_and_time_is_read_again(tmp_path, start_cluster, pool_options):
    paths = write_snapshot(
        tmp_path / "data", {f"part-{index}.parquet": build_columns(seed=index) for index in range(2)}
    )
    client = start_cluster(tmp_path / "data", *pool_options, replica_count=1).client
    assert_optimal(client, client.submit_retrain("hour"), paths)
    status, columns = paths[0].stat(), build_columns(seed=0)
    write_file(paths[0], columns | {"x0": -columns["x0"]})
    os.utime(paths[0], ns=(status.st_atime_ns, status.st_mtime_ns))
    assert_optimal(client, client.submit_retrain("hour", l2=1e-3, gate=False), paths)


def test_corrected_disks_of_a_shard_train_whatever_an_earlier_retrain_saw(tmp_path):
    """The standby first lacks a file, and then that file is deleted from the other disk too."""
    files = {f"part/{index}.parquet": build_columns(seed=index) for index in range(3)}
    paths, standby_paths = (write_snapshot(tmp_path / disk, files) for disk in "ab")
    standby_paths[2].unlink()
    init_options = ["--shard", "part", "--max-shard-rows", 6000]
    with run_deployment(tmp_path, init_options, [["--name", "part", "--data-directory", tmp_path / "a"]]) as client:
        config = "--config", tmp_path / "deployment.toml"
        assert run_command("credential", "worker", *config, "--name", "standby", "--shard", "part").returncode == 0
        with run_node("worker", *config, "--name", "standby", "--data-directory", tmp_path / "b"):
            wait_until(lambda: len(client.get_status().workers) == 2)
            assert_optimal(client, client.submit_retrain("hour"), paths)
            shutil.copyfile(paths[2], standby_paths[2])
            for path in (paths.pop(), standby_paths.pop()):
                path.unlink()
            assert_optimal(client, client.submit_retrain("hour", l2=1e-3, gate=False), paths)


def test_file_that_is_deleted_from_an_earlier_hour_leaves_its_table(tmp_path):
    """The file is too large to be packed with the other."""
    paths = write_snapshot(
        tmp_path / "disk", {"part/0.parquet": build_columns(), "part/1.parquet": build_columns(1_700_000)}
    )
    write_file(tmp_path / "disk/other/part/0.parquet", build_columns(seed=1))
    (tmp_path / "disk/other/_SUCCESS").touch()
    init_options = ["--shard", "part", "--max-shard-rows", 2_000_000]
    with run_deployment(tmp_path, init_options, [["--name", "part", "--data-directory", tmp_path / "disk"]]) as client:
        for snapshot in ("hour", "other"):
            retrain_id = client.submit_retrain(snapshot, gate=False, allow_older=True)
            assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        paths.pop().unlink()
        assert_optimal(client, client.submit_retrain("hour", l2=1e-3, gate=False, allow_older=True), paths)


def test_round_with_a_manifest_closes_after_its_counted_worker_has_restarted(tmp_path):
    paths = write_snapshot(tmp_path / "data", {f"{name}/0.parquet": build_columns(seed=ord(name)) for name in "ab"})
    write_manifest(tmp_path / "data/hour")
    worker_arguments = "worker", "--config", tmp_path / "deployment.toml", *POOL, "--worker-name", "a"

    def is_worker_idle():
        progress = client.get_retrain(retrain_id).progress
        return progress.coverage == 0.5 and progress.workers[0].state in ("answered", "idle")

    with run_deployment(tmp_path, ["--data", tmp_path / "data"], []) as client:
        retrain_id = client.submit_retrain("hour")
        wait_until(lambda: client.get_retrain(retrain_id).progress)
        paths[1].parent.rename(tmp_path / "moved")
        for _ in range(2):  # The second process is sent an allocation in which the counted split is answered.
            with run_node(*worker_arguments):
                wait_until(is_worker_idle)
            wait_until(lambda: not is_worker_idle())
        (tmp_path / "moved").rename(paths[1].parent)
        with run_node(*worker_arguments):
            assert_optimal(client, retrain_id, paths)


def test_manifest_of_one_site_counts_although_another_site_has_none(tmp_path, start_cluster):
    roots = {site: tmp_path / "data" / site for site in ("eu", "us")}
    for root in roots.values():
        paths = write_snapshot(root, {f"part-{index}.parquet": build_columns(seed=index) for index in range(2)})
    write_manifest(roots["us"] / "hour")
    paths[0].unlink()
    setting = "snapshots.site_roots={" + ",".join(f'{site}="{root}"' for site, root in roots.items()) + "}"
    options = "--workers", 2, "--sites", "eu,us", "--set", setting
    client = start_cluster(tmp_path / "data", *options, replica_count=1).client
    wait_for_delay(client, client.submit_retrain("hour"), "coverage is 75.0%")
