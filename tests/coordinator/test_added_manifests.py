"""A snapshot's first manifest corrects no file, so it does not let a repeated request undo a revert."""

import json
from contextlib import nullcontext
from unittest.mock import patch

import pytest
from detnewton.nodes.coordinator.follow_up import submit_follow_up
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator import queue as limits
from detnewton.nodes.coordinator.file_watcher import list_retrain_files
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.support.commands import run_command


def write_manifest(directory):
    assert run_command("manifest", directory, "--write").returncode == 0


async def publish_and_revert(term, deployment, is_legacy=False):
    """Return the id of the withdrawn retrain of `hour-2`."""
    await submit_snapshot(term, deployment, "hour-1")
    first_version = await publish_active_retrain(term)
    retrain_id = await submit_snapshot(term, deployment, "hour-2", window=2)
    with patch("detnewton.nodes.coordinator.term.RequestIdentity", return_value=UNSET) if is_legacy else nullcontext():
        await publish_active_retrain(term, older_snapshots=["hour-1"])
    if is_legacy:
        term.queue.records[retrain_id] = replace(term.queue.records[retrain_id], request_id="", window_keys={})
    await operations.revert_model(term, first_version, term.queue.control.revision)
    return retrain_id


@pytest.mark.parametrize(("is_legacy", "has_expired"), [(False, False), (False, True), (True, False)])
async def test_first_manifest_is_no_correction(deployment, tmp_path, monkeypatch, is_legacy, has_expired):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await publish_and_revert(term, deployment, is_legacy)
        if has_expired:
            monkeypatch.setattr(limits, "RETAINED_RECORD_COUNT", 1)
            await operations.cancel_retrain(term, await submit_snapshot(term, deployment, "hour-3"), None)
            assert retrain_id not in term.queue.records
        for name in ("hour-2", "hour-1"):
            write_manifest(tmp_path / "data" / name)
            assert await submit_snapshot(term, deployment, "hour-2", window=2) == retrain_id
            assert term.queue.list_unfinished() == []
        new_ids = [
            await submit_snapshot(term, deployment, "hour-2", window=2, **options)
            for options in ({"l2": 0.1}, {"allows_older": True})
        ]
        assert term.queue.control.runnable_ids == new_ids


@pytest.mark.parametrize("change", ["revision", "file"])
async def test_changed_revision_or_file_is_a_correction(deployment, tmp_path, change):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    directory = tmp_path / "data/hour-2"
    if change == "revision":
        write_manifest(directory)
    async with run_idle_leader(deployment.config) as term:
        await publish_and_revert(term, deployment)
        if change == "revision":
            manifest = json.loads((directory / "_manifest.json").read_text())
            manifest["shards"][0]["revision"] = "corrected"
            (directory / "_manifest.json").write_text(json.dumps(manifest))
        else:
            next(directory.rglob("*.parquet")).touch()
            write_manifest(directory)
        assert [await submit_snapshot(term, deployment, "hour-2", window=2)] == term.queue.control.runnable_ids


@pytest.mark.parametrize("has_follow_up", [False, True])
async def test_revert_ends_a_repetition_with_a_first_manifest(deployment, tmp_path, has_follow_up):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-1")
        first_version = await publish_active_retrain(term)
        partial_id = await submit_snapshot(term, deployment, "hour-2")
        await publish_active_retrain(term, coverage=0.99)
        write_manifest(tmp_path / "data/hour-2")
        if has_follow_up:
            retrain = term.queue.submitted_inputs[await submit_follow_up(term, partial_id)]
            listed, _ = await list_retrain_files(term, deployment.config.snapshots, retrain, trusts_cache=False)
            await operations.replace_retrain(term, term.queue.get_active(), listed)
        assert [await submit_snapshot(term, deployment, "hour-2")] == term.queue.control.runnable_ids
        assert term.queue.get_active().is_automatic_follow_up == has_follow_up
        await operations.revert_model(term, first_version, term.queue.control.revision)
        assert term.queue.list_unfinished() == []


async def test_cancelled_request_needs_a_revision_after_a_first_manifest(deployment, tmp_path):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        retrain = replace(term.queue.submitted_inputs[retrain_id], revision=None)
        await operations.cancel_retrain(term, retrain_id, None)
        write_manifest(tmp_path / "data/hour-1")
        with pytest.raises(ApiError, match="was cancelled"):
            await operations.submit_retrain(term, deployment.config.snapshots, retrain)
