"""Snapshots whose files only the workers' disks hold are told apart by their content, with real processes."""

import asyncio
import contextlib
import itertools
import shutil
import time

import numpy as np
import pytest

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.storage.log.entry import Channel
from testing.commands import run_successfully
from testing.deployment import run_deployment, run_node
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until, wait_until_async
from tests.nodes.coordinator.idle_leader import submit_snapshot

SHARDS = ("country=de", "country=fr")
ROW_COUNT = 5000
START_TIME = (int(time.time()) // 86400 - 3) * 86400


class Site:
    """A root, and a disk for each shard."""

    def __init__(self, directory):
        self.directory, self.root, self._marker_count = directory, directory / "root", itertools.count()
        for name in ("root", *SHARDS):
            (directory / name).mkdir()

    def write_snapshot(
        self, name, seed, change_columns=lambda columns: None, has_manifest=False, rewritten_shards=SHARDS, hour=None
    ):
        """With `hour`, a manifest states its time."""
        staging_root = self.directory / "staging"  # The leader must never list a file in `root`.
        for index, shard in enumerate(SHARDS):
            if shard in rewritten_shards:
                change_columns(columns := build_columns(ROW_COUNT + seed, seed=(seed, index)))
                write_columns(self.directory / shard / name / shard / "part-0.parquet", columns)
            shutil.copytree(self.directory / shard / name / shard, staging_root / name / shard)
        (self.root / name).mkdir(exist_ok=True)
        if has_manifest or hour is not None:
            options = [] if hour is None else ["--time", START_TIME + 3600 * hour]
            run_successfully("manifest", staging_root / name, "--write", *options)
            (staging_root / name / "_manifest.json").rename(self.root / name / "_manifest.json")
        shutil.rmtree(staging_root)
        for path in ("root", *SHARDS):
            (self.directory / path / name / "_SUCCESS").write_text(str(next(self._marker_count)))
        return name

    @contextlib.contextmanager
    def run_cluster(self, has_root=True, running_shards=SHARDS):
        options = [*(f"--shard={shard}" for shard in SHARDS), f"--max-shard-rows={2 * ROW_COUNT}"]
        options += ["--data", self.root] if has_root else []
        workers = [["--name", shard, "--data-directory", self.directory / shard] for shard in running_shards]
        with run_deployment(self.directory / "deployment", options, workers) as client:
            yield client


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def publish_snapshot(client, name, **fields):
    status = client.wait_for_retrain(client.submit_retrain(name, minimum_coverage=1, **fields), timeout_seconds=120)
    assert status.state == "published", status.reason
    return status, client.get_model(status.version)


def select_hour(hour):
    return {"snapshot_pattern": "hour-%H", "logical_time": START_TIME + 3600 * hour}


def remove_clicks(columns):
    columns["label"][np.arange(len(columns["label"])) % 10 > 0] = 0


def scale_column(columns):
    columns["x0"] *= 1000


@pytest.mark.parametrize(
    ("change_columns", "expected"),
    [(remove_clicks, ["hour-2"]), (scale_column, ["hour-2"]), (lambda columns: None, ["hour-3", "hour-2"])],
    ids=["lost_clicks", "other_units", "healthy"],
)
def test_rewritten_older_snapshot_is_judged_again(site, change_columns, expected):
    with site.run_cluster() as client:
        for hour in (1, 2, 3):
            publish_snapshot(client, site.write_snapshot(f"hour-{hour}", hour), window=3)
        site.write_snapshot("hour-3", 30, change_columns)
        _, model = publish_snapshot(client, site.write_snapshot("hour-4", 4), window=3)
    assert model.older_snapshots == expected


def test_follow_up_with_a_returned_shard_has_the_served_rows(site):
    name, deployment = site.write_snapshot("hour-1", 1), site.directory / "deployment/deployment.toml"
    for shard, row_count in zip(SHARDS, (100_000, 2 * ROW_COUNT), strict=True):
        columns = build_columns(row_count, seed=row_count)
        columns["x4"] += shard == SHARDS[1]  # The means alone then suggest other rows.
        write_columns(site.directory / shard / name / shard / "part-0.parquet", columns)
    with site.run_cluster(running_shards=SHARDS[:1]) as client:
        retrain_id = client.submit_retrain(name)
        assert client.get_model(client.wait_for_retrain(retrain_id, timeout_seconds=120).version).coverage < 1
        disk = site.directory / SHARDS[1]
        with run_node("worker", "--config", deployment, "--name", SHARDS[1], "--data-directory", disk):
            wait_until(lambda: client.get_model().coverage == 1)
            status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.served_evaluation.is_in_sample


def test_next_cycle_is_out_of_sample_in_a_window_of_a_whole_cycle(site):
    with site.run_cluster() as client:
        for hour in 0, 12, 24:
            name = site.write_snapshot(f"hour-{hour % 24:02d}", hour, hour=hour)
            status, _ = publish_snapshot(client, name, window=2, **select_hour(hour))
    assert not status.served_evaluation.is_in_sample


def test_correction_replaces_the_accepted_click_rate_of_its_first_version(site):
    def keep_clicks(share):
        def change_columns(columns):
            columns["label"][np.arange(len(columns["label"])) % 100 >= share] = 0

        return change_columns

    with site.run_cluster(has_root=False) as client:
        for hour, share in (1, 100), (2, 70), (2, 100):
            publish_snapshot(client, site.write_snapshot(f"hour-{hour}", hour, keep_clicks(share)))
        retrain_id = client.submit_retrain(site.write_snapshot("hour-3", 3, keep_clicks(47)), minimum_coverage=1)
        assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "rejected"


@pytest.mark.parametrize("has_times", [True, False])
def test_new_rows_under_a_constant_name_are_out_of_sample(site, has_times):
    with site.run_cluster(has_root=has_times) as client:
        statuses = [
            publish_snapshot(client, site.write_snapshot("latest", hour, hour=hour if has_times else None))[0]
            for hour in range(3)
        ]
    assert [status.served_evaluation.is_in_sample for status in statuses[1:]] == [False, False]


@pytest.mark.parametrize("is_corrected", [False, True])
def test_candidates_have_one_files_digest_unless_a_shard_is_corrected(site, is_corrected):
    digests = set()
    with site.run_cluster(has_root=False) as client:
        for l2 in 0.1, 0.01:
            if is_corrected or not digests:
                site.write_snapshot("hour-1", 1, scale_column if digests else lambda columns: None)
            status = client.wait_for_retrain(client.submit_retrain("hour-1", publish=False, l2=l2, minimum_coverage=1))
            assert status.state == "candidate", status.reason
            digests.add(status.files_digest)
    assert len(digests) == 1 + is_corrected


def test_recurring_name_waits_for_the_manifest_of_its_time(site):
    with site.run_cluster() as client:
        for hour, name in (5, "hour-05"), (28, "hour-04"):
            publish_snapshot(client, site.write_snapshot(name, hour, hour=hour), **select_hour(hour))
        retrain_id = client.submit_retrain("hour-05", minimum_coverage=1, **select_hour(29))
        assert "states the time" in client.get_retrain(retrain_id).reason
        site.write_snapshot("hour-05", 29, hour=29)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
        assert (status.state, client.get_model(status.version).row_count) == ("published", 2 * (ROW_COUNT + 29))


@pytest.mark.parametrize(("seed", "expected"), [(None, ["hour-04"]), (5, ["hour-04"]), (29, ["hour-05"])])
def test_window_takes_a_manifest_only_in_its_own_cycle(site, seed, expected):
    """Seed 5 gives the previous day's files a new marker."""
    with site.run_cluster() as client:
        for hour, name in (5, "hour-05"), (28, "hour-04"):
            publish_snapshot(client, site.write_snapshot(name, hour, hour=hour), **select_hour(hour))
        if seed:
            site.write_snapshot("hour-05", seed, hour=seed)
        name = site.write_snapshot("hour-06", 30, hour=30)
        _, model = publish_snapshot(client, name, window=2, **select_hour(30))
    assert model.older_snapshots == expected


@contextlib.asynccontextmanager
async def run_private_leader(config_path, disk, *init_options):
    """The leader runs in this process, and the worker of the only shard, `east`, has `disk`."""
    with PortReservations() as ports:
        options = "--replica", f"{HOST}:{ports.reserve_free_port()}", "--shard=east", "--max-shard-rows=2000"
        run_successfully("init", config_path.parent, *options, *init_options)
        async with open_replica(load_config(config_path), "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task, leader = tasks.create_task(replica.run()), replica.leader
            with run_node("worker", "--config", config_path, "--name=east", "--data-directory", disk):
                await wait_until_async(lambda: leader.term and leader.hub.get_workers())
                yield leader
            task.cancel()


async def test_file_that_is_added_during_the_rounds_extends_the_encoding(tmp_path, monkeypatch):
    disk, config_path, build_commit = tmp_path / "disk", tmp_path / "deployment.toml", MachineDriver.build_commit

    def write_part(index, categories):
        columns = build_columns(1000, seed=index) | {"campaign": np.resize(categories, 1000)}
        write_columns(disk / f"hour-1/east/part-{index}.parquet", columns)
        (disk / "hour-1/_SUCCESS").write_text(str(index))

    async def add_part(driver):
        if not (disk / "hour-1/east/part-1.parquet").exists():
            write_part(1, ["c", "d"])
        return await build_commit(driver)

    def is_added_file_trained():
        """The file arrives as a follow-up, unless the worker's inventory reports it first."""
        state = leader.term.saved_state
        listings = state.shard_seals[retrain_id].listings.values() if retrain_id in state.shard_seals else ()
        has_both_files = any(len(item.files) == 2 for shards in listings for item in shards.values())
        return has_both_files and state.retrains[retrain_id].is_finished

    write_part(0, ["a", "b"])
    monkeypatch.setattr(MachineDriver, "build_commit", add_part)
    async with run_private_leader(config_path, disk) as leader:
        retrain_id = await submit_snapshot(leader.term, None, "hour-1", categorical=("campaign",))
        await wait_until_async(is_added_file_trained)
        model = (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model()
    assert model.row_count == 2000
    assert {f'campaign="{name}"' for name in "abcd"} <= set(model.feature_names)


@expect_known_issue("only a file shows whether a stored column overrides its directory's key")
def test_lost_partition_that_where_cannot_match_delays_no_retrain(site):
    site.write_snapshot("hour-1", 1, has_manifest=True)
    with site.run_cluster(running_shards=SHARDS[:1]) as client:
        retrain_id = client.submit_retrain("hour-1", where="country = 'de'")

        def is_decided():
            status = client.get_retrain(retrain_id)
            return status.state == "published" or (status.state == "delayed" and "coverage is 50.0%" in status.reason)

        wait_until(is_decided)
        status = client.get_retrain(retrain_id)
    check_expectation(status.state == "published", status.reason)


async def test_rewrites_of_an_older_snapshot_in_every_last_round_do_not_starve_the_retrain(tmp_path, monkeypatch):
    disk, root, config_path = tmp_path / "disk", tmp_path / "root", tmp_path / "deployment.toml"
    build_commit, rewrite_count = MachineDriver.build_commit, 0

    def write_hour(hour, row_count):
        write_columns(disk / f"hour-{hour}/east/part-0.parquet", build_columns(row_count, seed=hour))
        for directory in disk / f"hour-{hour}", root / f"hour-{hour}":
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "_SUCCESS").touch()

    async def rewrite_older_hour(driver):
        nonlocal rewrite_count
        draft = await build_commit(driver)
        if draft.record.outcome and rewrite_count < 4 and not leader.term.state.get_model("default").publication:
            rewrite_count += 1
            write_hour(1, 1000 + rewrite_count)
        return draft

    for hour in 1, 2:
        write_hour(hour, 1000)
    monkeypatch.setattr(MachineDriver, "build_commit", rewrite_older_hour)
    async with run_private_leader(config_path, disk, "--data", root) as leader:
        await submit_snapshot(leader.term, None, "hour-2", window=2, gate=False)
        await wait_until_async(lambda: leader.term.saved_state.get_model("default").publication)
        model = (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model()
    assert model.older_snapshots == ["hour-1"] and rewrite_count < 4


@pytest.mark.parametrize(
    "has_times",
    [True, pytest.param(False, marks=expect_known_issue("without a logical time, new rows may be a correction"))],
)
def test_worse_id_model_of_new_rows_under_a_constant_name_is_rejected(site, has_times):
    generator = np.random.default_rng(0)
    effects = 0.8 * generator.normal(size=600)

    def add_ids(columns):
        columns["ad"] = ids = generator.integers(len(effects), size=len(columns["label"]))
        columns["label"] = 1 * (generator.logistic(size=len(ids)) < 0.5 * columns["x0"] + effects[ids] - 1)

    states = []
    with site.run_cluster(has_root=has_times) as client:
        for hour, id_l2 in enumerate([2e-4, 3e-3]):
            name = site.write_snapshot("latest", hour, add_ids, hour=hour if has_times else None)
            retrain_id = client.submit_retrain(name, ids=["ad"], id_l2=id_l2, minimum_coverage=1)
            states.append(client.wait_for_retrain(retrain_id, timeout_seconds=120).state)
    assert states in (["published", "rejected"], ["published", "published"])
    check_expectation(states[1] == "rejected", states)


def test_recurring_name_takes_a_shard_that_is_rewritten_with_equal_bytes(site):
    static_columns = build_columns(100, seed=0)
    with site.run_cluster() as client:
        for hour in 5, 29:
            write_columns(site.directory / SHARDS[1] / "hour-05" / SHARDS[1] / "part-0.parquet", static_columns)
            site.write_snapshot("hour-05", hour, rewritten_shards=SHARDS[:1], hour=hour)
            retrain_id = client.submit_retrain("hour-05", minimum_coverage=1, **select_hour(hour))
            for status in client.follow_retrain(retrain_id, timeout_seconds=120):
                assert "states the time" not in status.reason
            assert client.get_model(status.version).row_count == ROW_COUNT + hour + 100
