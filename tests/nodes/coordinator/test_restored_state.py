"""The control state after a restore."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.replica import Replica
from detnewton.storage.errors import HistoryUnavailableError
from testing.commands import run_command
from testing.deployment import run_deployment
from testing.shards import build_columns, write_columns


@pytest.fixture
def data_directory(tmp_path):
    for hour in range(3):
        columns = build_columns(seed=hour)
        write_columns(tmp_path / f"data/hour-{hour}/part.parquet", columns | {"sale": columns["label"][::-1].copy()})
        (tmp_path / f"data/hour-{hour}/_SUCCESS").touch()
    return tmp_path / "data"


@pytest.mark.parametrize("publish", [True, False])
def test_requested_label_is_no_feature_after_a_restore(tmp_path, data_directory, publish):
    options, workers = ["--data", data_directory, "--no-gate"], [["--name", "pool-default"]]
    with run_deployment(tmp_path / "first", options, workers) as client:
        client.wait_for_retrain(client.submit_retrain("hour-0", model="sales", label="sale", publish=publish))
        first = client.wait_for_retrain(client.submit_retrain("hour-0"))
    arguments = ["--state-directory", tmp_path / "first/state/replica-0", "--output", tmp_path / "backup"]
    assert run_command("backup", *arguments).returncode == 0
    arguments = ["--data-directory", tmp_path / "restored/replica-0", "--minimum-version", 0]
    assert run_command("restore", tmp_path / "backup", *arguments).returncode == 0
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        assert client.submit_retrain("hour-0") == first.id
        status = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60)
        assert status.state == "published" and "sale" not in client.get_model().feature_names


@pytest.mark.parametrize(
    ("has_version", "cluster_id", "is_readable"),
    [(True, "", False), (True, "earlier", False), (True, "current", True), (False, "", True)],
)
async def test_replica_gives_no_revision_that_the_first_term_would_outdate(has_version, cluster_id, is_readable):
    log = SimpleNamespace(
        cluster_id="current",
        confirm_head=AsyncMock(return_value=object() if has_version else None),
        get_documents=lambda: {"cluster": b""} if cluster_id else {},
    )
    replica = SimpleNamespace(require_log=lambda: log, get_state=lambda: ClusterState(cluster_id=cluster_id))
    with nullcontext() if is_readable else pytest.raises(HistoryUnavailableError, match="waiting for a leader"):
        await Replica.read_state(replica)
