"""No change of a snapshot's manifest or files lets a repeated request undo a revert or a cancellation."""

import json

import pytest

from detnewton.control import outcomes
from detnewton.control.commands import StartFollowUp, SubmitRetrain
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.leadership import operations
from testing.commands import run_command
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot


@pytest.fixture
async def term(deployment):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        yield term


def write_manifest(directory):
    assert run_command("manifest", directory, "--write").returncode == 0


def list_unfinished_ids(term):
    return [retrain.id for retrain in term.state.list_unfinished()]


async def publish_and_revert(term, deployment):
    """Return the id of the withdrawn retrain of `hour-2`."""
    await submit_snapshot(term, deployment, "hour-1")
    first_version = await publish_active_retrain(term)
    retrain_id = await submit_snapshot(term, deployment, "hour-2", window=2)
    await publish_active_retrain(term, older_snapshots=["hour-1"])
    await operations.revert_model(term, first_version, term.state.revision)
    return retrain_id


@pytest.mark.parametrize("has_expired", [False, True])
async def test_first_manifest_is_no_correction(term, deployment, tmp_path, monkeypatch, has_expired):
    retrain_id = await publish_and_revert(term, deployment)
    if has_expired:
        monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
        await operations.cancel_retrain(term, await submit_snapshot(term, deployment, "hour-3"), None)
        assert retrain_id not in term.state.retrains
    for name in ("hour-2", "hour-1"):
        write_manifest(tmp_path / "data" / name)
        if has_expired:
            with pytest.raises(ApiError, match="--allow-older"):
                await submit_snapshot(term, deployment, "hour-2", window=2)
        else:
            assert await submit_snapshot(term, deployment, "hour-2", window=2) == retrain_id
        assert list_unfinished_ids(term) == []
    assert await submit_snapshot(term, deployment, "hour-2", window=2, allows_older=True) == retrain_id
    assert list_unfinished_ids(term) == [retrain_id]


@pytest.mark.parametrize("change", ["revision", "file"])
async def test_changed_revision_or_file_needs_allow_older(term, deployment, tmp_path, change):
    directory = tmp_path / "data/hour-2"
    if change == "revision":
        write_manifest(directory)
    retrain_id = await publish_and_revert(term, deployment)
    if change == "revision":
        manifest = json.loads((directory / "_manifest.json").read_text())
        manifest["shards"][0]["revision"] = "corrected"
        (directory / "_manifest.json").write_text(json.dumps(manifest))
        assert await submit_snapshot(term, deployment, "hour-2", window=2) == retrain_id
    else:
        next(directory.rglob("*.parquet")).touch()
        write_manifest(directory)
        with pytest.raises(ApiError, match="--allow-older"):
            await submit_snapshot(term, deployment, "hour-2", window=2)
    assert list_unfinished_ids(term) == []
    await submit_snapshot(term, deployment, "hour-2", window=2, allows_older=True)
    assert list_unfinished_ids(term) == [retrain_id]


@pytest.mark.parametrize("has_follow_up", [False, True])
async def test_revert_ends_a_repetition_with_a_first_manifest(term, deployment, tmp_path, has_follow_up):
    await submit_snapshot(term, deployment, "hour-1")
    first_version = await publish_active_retrain(term)
    partial_id = await submit_snapshot(term, deployment, "hour-2")
    await publish_active_retrain(term, coverage=0.99)
    write_manifest(tmp_path / "data/hour-2")
    if has_follow_up:
        await term.execute_command(StartFollowUp(partial_id))
    assert [await submit_snapshot(term, deployment, "hour-2")] == list_unfinished_ids(term)
    await operations.revert_model(term, first_version, term.state.revision)
    assert list_unfinished_ids(term) == []


async def test_cancelled_request_needs_a_revision_after_a_first_manifest(term, deployment, tmp_path):
    retrain = await operations.cancel_retrain(term, await submit_snapshot(term, deployment, "hour-1"), None)
    write_manifest(tmp_path / "data/hour-1")
    with pytest.raises(ApiError, match="was cancelled"):
        await operations.submit_retrain(term, SubmitRetrain(retrain.request, ""))
