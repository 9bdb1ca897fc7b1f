"""`detnewton model delete`"""

import pytest

from detnewton.client import NotFoundError
from testing.commands import run_command
from testing.shards import build_columns, write_columns


def test_deleted_model_leaves_the_status_and_can_be_trained_again(tmp_path, start_cluster):
    for hour in range(2):
        path = write_columns(tmp_path / "data" / f"hour-{hour}" / "part.parquet", build_columns(2000, seed=hour))
        path.with_name("_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1).client
    connection = "--state-directory", tmp_path / "state"
    version = client.wait_for_retrain(client.submit_retrain("hour-1")).version
    assert client.wait_for_retrain(client.submit_retrain("hour-1", model="typo", label="absent")).state == "failed"
    assert client.get_status().problems

    for name, exit_status in ("typo", 0), ("typo", 2), ("default", 0):
        assert run_command("model", "delete", name, *connection).returncode == exit_status
    assert not client.get_status().problems and not client.list_retrains()
    assert client.get_model(version).snapshot == "hour-1"
    with pytest.raises(NotFoundError):
        client.get_model()

    assert client.wait_for_retrain(client.submit_retrain("hour-0")).version > version
    assert client.get_model().snapshot == "hour-0"
    for limit in (2, 100):
        assert [item.snapshot for item in client.list_versions(limit=limit, published_only=True)] == ["hour-0"]
    assert run_command("audit", *connection).returncode == 0
