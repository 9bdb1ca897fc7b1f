"""`detnewton model delete`"""

import pytest

from detnewton.client import NotFoundError
from testing.commands import run_command
from testing.retrains import publish_retrain, run_retrain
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


def test_no_page_lists_a_version_from_before_the_deletion(tmp_path, start_cluster):
    write_columns(tmp_path / "data/hour-1/part.parquet", build_columns(2000))
    client = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1).client

    def check_pages(retrains):
        versions = sorted((item.version for status in retrains for item in status.rounds), reverse=True)
        published = [status.version for status in reversed(retrains) if status.state == "published"]
        for before in range(1, client.get_status().latest_version + 3):
            for published_only, expected in (False, versions), (True, published):
                page = client.list_versions(limit=3, before=before, published_only=published_only)
                assert [item.version for item in page] == [version for version in expected if version < before][:3]

    publish_retrain(client, "hour-1", model="other")
    for l2_values in [1e-2], [1e-3, 1e-4]:
        retrains = [run_retrain(client, "hour-1", publish=False)]
        check_pages(retrains)
        retrains += [publish_retrain(client, "hour-1", l2=l2, gate=False) for l2 in l2_values]
        check_pages(retrains)
        client.delete_model("default")
        check_pages([])
