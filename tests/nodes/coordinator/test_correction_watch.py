"""The listing after a publication. A new leader repeats it, because its predecessor may not have finished it."""

import asyncio
import itertools
import os
import shutil
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.control.commands import CancelRetrain
from detnewton.nodes.coordinator.inputs.shard_listings import ShardLister
from detnewton.nodes.coordinator.leadership import leader as leader_module
from detnewton.nodes.coordinator.retrains import correction_watch
from detnewton.storage.log.entry import Channel
from testing.commands import run_successfully
from testing.deployment import run_node
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until, wait_until_async
from tests.nodes.coordinator.idle_leader import (
    publish_active_retrain,
    run_idle_leader,
    run_replica,
    submit_snapshot,
)


def write_snapshot(root, row_count, name="hour-1"):
    path = write_columns(root / name / "east.parquet", build_columns(row_count))
    (root / name / "_SUCCESS").touch()
    return path


def advance_change_time(path, earlier_path):
    """The clock of a file system advances in steps."""

    def is_later():
        os.utime(path)
        return path.stat().st_ctime_ns > earlier_path.stat().st_ctime_ns

    wait_until(is_later)


@asynccontextmanager
async def run_unwatched_leader(directory, monkeypatch, *init_options):
    """Yield a leader whose first term ends before it has listed anything after a publication."""

    async def publish_snapshot(name="hour-1", **settings):
        await wait_until_async(leader.hub.get_workers)
        retrain_id = await submit_snapshot(leader.term, None, name, gate=False, **settings)
        await wait_until_async(lambda: leader.term.saved_state.retrains[retrain_id].is_finished)
        return leader.term.state.retrains[retrain_id]

    async def start_next_term():
        monkeypatch.setattr(leader_module, "watch_corrections", correction_watch.watch_corrections)
        (term := leader.term).end("injected failover")
        await wait_until_async(lambda: leader.term not in (term, None))

    monkeypatch.setattr(leader_module, "watch_corrections", lambda _term: asyncio.Event().wait())
    with PortReservations() as ports:
        run_successfully("init", directory, f"--replica={HOST}:{ports.reserve_free_port()}", *init_options)
        async with run_replica(load_config(directory / "deployment.toml")) as replica:
            leader = replica.leader
            yield SimpleNamespace(
                leader=leader,
                worker_command=["worker", "--config", directory / "deployment.toml"],
                publish_snapshot=publish_snapshot,
                start_next_term=start_next_term,
            )


async def read_row_count(term):
    return (await term.log.read_channel(Channel.PUBLISHED)).decode_model().row_count


async def test_new_leader_awaits_the_listing_of_a_worker_that_connects_later(tmp_path, monkeypatch):
    async def record_listing(*arguments):
        listings = await list_shards(*arguments)
        has_listed.set()
        return listings

    def is_follow_up_finished():
        current = cluster.leader.term.saved_state.retrains[retrain.id]
        return current.is_finished and current.attempt.number > retrain.attempt.number

    disk, list_shards, has_listed = tmp_path / "east", ShardLister.list_shards, asyncio.Event()
    write_snapshot(disk, 1000)
    options = "--shard=east", "--max-shard-rows=2000"
    async with run_unwatched_leader(tmp_path / "deployment", monkeypatch, *options) as cluster:
        command = [*cluster.worker_command, "--name=east", "--data-directory", disk]
        with run_node(*command):
            retrain = await cluster.publish_snapshot()
        write_snapshot(disk, 1500)
        await wait_until_async(lambda: not cluster.leader.hub.get_workers())
        monkeypatch.setattr(ShardLister, "list_shards", record_listing)
        await cluster.start_next_term()
        await has_listed.wait()
        with run_node(*command):
            await wait_until_async(is_follow_up_finished)
            assert await read_row_count(cluster.leader.term) == 1500


@pytest.mark.parametrize("is_mirror_stale", [True, False])
async def test_new_leader_takes_only_newer_files_for_a_correction(tmp_path, monkeypatch, is_mirror_stale):
    root, mirror = tmp_path / "data", tmp_path / "mirror"
    sealed_path, mirrored_path = write_snapshot(root, 1500), write_snapshot(mirror, 1000)
    advance_change_time(*((sealed_path, mirrored_path) if is_mirror_stale else (mirrored_path, sealed_path)))
    async with run_unwatched_leader(tmp_path / "deployment", monkeypatch, "--data", root) as cluster:
        with run_node(*cluster.worker_command, "--name=pool-default"):
            retrain = await cluster.publish_snapshot()
        root.rename(tmp_path / "unmounted")
        mirror.rename(root)
        key = retrain.id, retrain.attempt.number
        files = await correction_watch._wait_for_correction(cluster.leader.term, key, term_start_time=time.time())
    assert (files is None) == is_mirror_stale


async def test_publication_of_an_earlier_release_gets_no_follow_up(deployment, tmp_path, monkeypatch):
    """Such a release stored no seal, and its digests of the files are not comparable."""
    monkeypatch.setattr(leader_module, "watch_corrections", lambda _term: asyncio.Event().wait())
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        await publish_active_retrain(term)
        attempt = term.state.retrains[retrain_id].attempt
        write_snapshot(tmp_path / "data", 20)
        assert not attempt.seal_digest
        assert await correction_watch._wait_for_correction(term, (retrain_id, attempt.number), time.time()) is None


@pytest.mark.parametrize(("first_hour", "removal"), [(0, "marker"), (0, "directory"), (1, "marker")])
async def test_follow_up_waits_for_an_older_snapshot_that_is_being_rewritten(
    tmp_path, monkeypatch, first_hour, removal
):
    """Meanwhile a window of 2 has `hour-0` instead of `hour-1`, or no older snapshot."""

    async def rewrite_before_third_listing(*arguments):
        if next(listing_numbers) == 3:
            write_snapshot(root, 1500, "hour-1")
        return await list_files(*arguments)

    root, list_files, listing_numbers = tmp_path / "data", correction_watch._list_files, itertools.count(1)
    for hour in range(first_hour, 3):
        write_snapshot(root, 1000 + hour, f"hour-{hour}")
    monkeypatch.setattr(correction_watch, "_list_files", rewrite_before_third_listing)
    monkeypatch.setattr(correction_watch, "STABLE_SECONDS", 0.0)
    async with run_unwatched_leader(tmp_path / "deployment", monkeypatch, "--data", root) as cluster:
        with run_node(*cluster.worker_command, "--name=pool-default"):
            retrain = await cluster.publish_snapshot("hour-2", window=2)
        if removal == "marker":
            (root / "hour-1/_SUCCESS").unlink()
        else:
            shutil.rmtree(root / "hour-1")
        key = retrain.id, retrain.attempt.number
        files = await correction_watch._wait_for_correction(cluster.leader.term, key, term_start_time=0.0)
    assert list(files.window_keys) == ["hour-1"] and files.window_keys != retrain.attempt.files.window_keys


async def test_watch_resumes_after_a_later_retrain_is_cancelled(tmp_path, monkeypatch):
    async def record_return(*arguments, **options):
        has_started.set()
        files = await wait_for_correction(*arguments, **options)
        has_returned.set()
        return files

    root, wait_for_correction = tmp_path / "data", correction_watch._wait_for_correction
    has_started, has_returned = asyncio.Event(), asyncio.Event()
    write_snapshot(root, 1000, "hour-1")
    write_snapshot(root, 1000, "hour-2")
    monkeypatch.setattr(correction_watch, "_wait_for_correction", record_return)
    async with run_unwatched_leader(tmp_path / "deployment", monkeypatch, "--data", root) as cluster:
        with run_node(*cluster.worker_command, "--name=pool-default"):
            retrain = await cluster.publish_snapshot()
        (root / "hour-1/_SUCCESS").unlink()
        await cluster.start_next_term()
        await has_started.wait()
        term = cluster.leader.term
        later_id = await submit_snapshot(term, None, "hour-2", gate=False)
        await has_returned.wait()
        write_snapshot(root, 1500, "hour-1")
        await term.execute_command(CancelRetrain(term.state.retrains[later_id]))
        await wait_until_async(lambda: term.state.retrains[retrain.id].attempt.number > retrain.attempt.number)
        assert term.state.retrains[retrain.id].attempt.files.snapshot_key != retrain.attempt.files.snapshot_key
