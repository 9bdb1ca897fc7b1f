"""Promotions and reverts of a candidate that has been in service."""

import pytest

from detnewton.errors import DetnewtonError
from testing.commands import run_command
from testing.shards import build_columns, write_columns


def write_snapshot(root, name, seed):
    columns = build_columns(2000, seed=seed)
    path = write_columns(root / name / "part.parquet", columns | {"other": build_columns(2000, seed=9)["label"]})
    path.with_name("_SUCCESS").touch()


def test_command_fails_unless_the_candidate_is_in_service(tmp_path, start_cluster):
    write_snapshot(tmp_path / "data", "hour-1", 0)
    client = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1).client

    def train_snapshot(**options):
        return client.wait_for_retrain(client.submit_retrain("hour-1", **options)).version

    first_version, candidate_version = train_snapshot(), train_snapshot(publish=False)
    unpromoted_version = train_snapshot(publish=False, l2=0.01)
    arguments = "model", "promote", candidate_version, "--state-directory", tmp_path / "state"
    assert [run_command(*arguments).returncode for _ in range(2)] == [0, 0]
    promoted_version, reverted_version = client.get_model().version, client.revert_model(first_version).version
    write_snapshot(tmp_path / "data", "hour-1", 1)
    train_snapshot(publish=False)

    result = run_command(*arguments)

    assert result.returncode == 1 and f"no longer in service: version {reverted_version} is" in result.stderr
    for version in (promoted_version, candidate_version):
        train_snapshot(label="other", allow_older=True, allow_label_change=True)
        if client.get_model().label != "other":
            client.override_gate(client.list_retrains()[0].id)
        assert client.get_model().label == "other"
        with pytest.raises(DetnewtonError, match="predicts the label"):
            client.revert_model(unpromoted_version)
        assert client.revert_model(version).label == "label"
