"""Without a root: a standby supplies the sealed files of a dead designated worker, under a new leader too."""

import asyncio
import os
import signal
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.control.commands import SubmitRetrain
from detnewton.formats.settings import ManifestEntry
from detnewton.nodes.coordinator.leadership.operations import submit_retrain
from detnewton.nodes.coordinator.process import open_replica
from detnewton.storage.log.entry import Channel
from testing.commands import COMMAND, run_successfully
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import build_columns
from testing.snapshot_files import write_file, write_snapshot
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request

FILES = {f"part/{index}.parquet": build_columns(1000, seed=index) for index in range(3)}
MANIFEST = [ManifestEntry(shard=name, row_count=3000, weight_sum=3000.0) for name in ("late", "part")]


def change_copy(path, change):
    columns, status = FILES["part/0.parquet"], path.stat()
    changed_columns = columns | {"x0": -columns["x0"]}
    if change == "replacement":
        write_file(path, changed_columns)
    elif change == "truncation":
        write_file(path, {name: values[:10] for name, values in columns.items()})
    else:
        path.write_bytes(write_file(path.parents[3] / "changed.parquet", changed_columns).read_bytes())
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("change", ["replacement", "truncation", "overwrite_with_the_same_time"])
async def test_seal_outlasts_its_worker_and_the_leader_and_rejects_a_changed_copy(tmp_path, change):
    """The shard `late` delays the retrain. Exact sizes keep `part` sealed when it arrives."""
    config_path = tmp_path / "deployment/deployment.toml"
    paths = write_snapshot(tmp_path / "part", FILES)
    paths += write_snapshot(tmp_path / "late", {"late/0.parquet": build_columns(3000, seed=9)})
    copy_path, *_ = write_snapshot(tmp_path / "standby", FILES)

    def run_worker(name):
        options = "--config", config_path, "--name", name, "--data-directory", tmp_path / name
        return run_process([*COMMAND, "worker", *options], signal.SIGKILL)

    def count_stored_hashes():
        seal = leader.term.saved_state.shard_seals.get(retrain_id)
        return seal and sum(len(item.fingerprints) for shards in seal.listings.values() for item in shards.values())

    def get_errors():
        progress = (live_state := leader.get_live_state(False)) and live_state.progress
        return " ".join(progress.shard_errors.values()) if progress else ""

    with PortReservations() as ports, ExitStack() as workers:
        address = f"--replica={HOST}:{ports.reserve_free_port()}"
        run_successfully("init", config_path.parent, address, "--shard=part", "--shard=late", "--max-shard-rows=3000")
        run_successfully("credential", "worker", "--config", config_path, "--name=standby", "--shard=part")
        async with open_replica(load_config(config_path), "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task, leader = tasks.create_task(replica.run()), replica.leader
            workers.enter_context(run_worker("standby"))
            with run_worker("part"):
                await wait_until_async(lambda: leader.term and len(leader.hub.get_workers()) == 2)
                request = replace(build_request(leader.term.state, "hour", gate=False), manifest=MANIFEST)
                retrain_id = await submit_retrain(leader.term, SubmitRetrain(request, ""))
                await wait_until_async(lambda: count_stored_hashes() == len(FILES))
            change_copy(copy_path, change)
            (first_term := leader.term).end("the test replaces the leader")
            await wait_until_async(lambda: leader.term not in (None, first_term))
            workers.enter_context(run_worker("late"))
            await wait_until_async(lambda: "the copy of worker 'standby' differs" in get_errors())
            write_file(copy_path, FILES["part/0.parquet"])
            await wait_until_async(lambda: leader.term.saved_state.retrains[retrain_id].is_finished)
            model = (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model()
            task.cancel()
    assert model.coverage == 1 and compute_model_gap(model, paths) <= 1e-8
