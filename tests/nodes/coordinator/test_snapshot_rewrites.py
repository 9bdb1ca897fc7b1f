"""A request is repeated while the snapshot of its running retrain is deleted for a rewrite."""

import shutil

from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from detnewton.storage.log.entry import Channel
from testing.deployment import run_node
from testing.shards import write_shards
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import run_leader, submit_snapshot


async def test_request_during_a_rewrite_publishes_the_corrected_files(deployment, tmp_path, monkeypatch):
    """The deletion follows the check of the marker, so only the request causes another listing."""
    snapshot_directory, corrected_directory = tmp_path / "data/hour-2", tmp_path / "corrected"
    for directory, row_count in ((snapshot_directory, 3000), (corrected_directory, 2500)):
        write_shards(directory, shard_count=1, row_count=row_count)
        (directory / "_SUCCESS").touch()
    commit_round, watchers = RetrainRunner._commit_round, []

    async def delete_snapshot_after_first_round(runner, decision, files):
        is_saved = await commit_round(runner, decision, files)
        if not watchers:
            assert is_saved and term.is_running(runner.retrain) and await files.wait_until_sealed()
            shutil.rmtree(snapshot_directory)
            assert await submit_snapshot(term, deployment, "hour-2") == runner.retrain.id
            watchers.append(files)
        return is_saved

    monkeypatch.setattr(RetrainRunner, "_commit_round", delete_snapshot_after_first_round)
    with run_node("worker", "--config", tmp_path / "deployment/deployment.toml", "--name", "pool-default"):
        async with run_leader(deployment.config) as term:
            retrain_id = await submit_snapshot(term, deployment, "hour-2")
            [files] = await wait_until_async(lambda: watchers)
            await wait_until_async(lambda: files.waiting_reason or term.state.retrains[retrain_id].is_finished)
            corrected_directory.rename(snapshot_directory)
            model = (await wait_until_async(lambda: term.log.get_channel(Channel.PUBLISHED))).decode_model()
    assert (model.retrain_id, model.row_count) == (retrain_id, 2500)
