"""A revert holds against repeated requests after a restore, damage to the log, or the expiry of their retrains."""

import shutil

import pytest

from detnewton.control import outcomes
from detnewton.control.errors import ApiError
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.leadership import operations
from testing.deployment import run_deployment
from testing.retrains import publish_retrain
from testing.snapshot_files import write_hour
from testing.waiting import wait_until
from tests.nodes.coordinator.backups import restore_history
from tests.nodes.coordinator.idle_leader import (
    list_running_ids,
    publish_active_retrain,
    run_idle_leader,
    submit_snapshot,
)


@pytest.mark.parametrize("damaged_hour", [0, 2])
def test_damaged_entry_does_not_block_a_new_hour_after_a_revert(tmp_path, damaged_hour):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate", "--state-root", tmp_path / "state"]
    for hour in range(4):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        versions = [publish_retrain(client, f"hour-{hour}").version for hour in range(3)]
        client.revert_model(versions[1])
    paths = (path for path in tmp_path.glob("state/**/history/**/*") if path.is_file() and "blobs" not in path.parts)
    [path] = (path for path in paths if path.name.split(".")[0].lstrip("0") == str(versions[damaged_hour]))
    path.write_bytes(path.read_bytes()[::-1])
    with run_deployment(tmp_path / "second", options, workers) as client:
        publish_retrain(client, "hour-3")
        assert client.get_model().snapshot == "hour-3"


def test_repetition_after_a_restore_keeps_a_revert_even_if_files_or_options_differ(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        older, newer = (publish_retrain(client, f"hour-{hour}", window=3) for hour in (1, 2))
        client.revert_model(older.version)
    restore_history(tmp_path)
    shutil.rmtree(root / "hour-0")
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        assert client.submit_retrain("hour-2", window=3) == newer.id
        assert client.get_retrain(newer.id).replaced_by == client.get_model().version
        with pytest.raises(DetnewtonError, match="--allow-older"):
            client.submit_retrain("hour-2", window=3, l2=1e-3)
        write_hour(root, 1, seed=7)
        with pytest.raises(DetnewtonError, match="--allow-older"):
            client.submit_retrain("hour-2", window=3)
        assert (client.get_model().snapshot, client.get_status().retrain) == ("hour-1", None)
        assert publish_retrain(client, "hour-2", window=3, allow_older=True).id == newer.id
        assert client.get_model().snapshot == "hour-2"


def test_repetition_after_a_restore_keeps_the_retrain_that_followed_a_revert(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        older, _ = (publish_retrain(client, f"hour-{hour}", window=3) for hour in (1, 2))
        client.revert_model(older.version)
        publish_retrain(client, "hour-1", window=3, l2=1e-3, allow_older=True)
    restore_history(tmp_path)
    shutil.rmtree(root / "hour-0")
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        wait_until(lambda: client.get_status().workers)  # A worker that is stopped during its start exits non-zero.
        try:
            client.wait_for_retrain(client.submit_retrain("hour-2", window=3), timeout_seconds=60)
        except DetnewtonError as error:
            assert "--allow-older" in str(error)
        snapshot = client.get_model().snapshot
    assert snapshot == "hour-1"


@pytest.mark.parametrize("is_revert", [True, False])
async def test_repetition_is_refused_after_any_number_of_publications(deployment, tmp_path, monkeypatch, is_revert):
    """An operator goes back from hour-40 to hour-0, and retrains 30 hours. Then retention shortens the window."""
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 2)
    for hour in range(42):
        deployment.write_snapshot(f"hour-{hour}")
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-0")
        first_version = await publish_active_retrain(term)
        withdrawn_id = await submit_snapshot(term, deployment, "hour-40", window=50)
        await publish_active_retrain(term)
        if is_revert:
            await operations.revert_model(term, first_version, term.state.revision)
        for hour in range(1, 31):
            await submit_snapshot(term, deployment, f"hour-{hour}", allows_older=True)
            await publish_active_retrain(term)
        assert withdrawn_id not in term.state.retrains
        shutil.rmtree(tmp_path / "data/hour-0")
        with pytest.raises(ApiError, match="--allow-older"):
            await submit_snapshot(term, deployment, "hour-40", window=50)
        assert term.state.list_unfinished() == []
        assert [await submit_snapshot(term, deployment, "hour-41")] == list_running_ids(term)
