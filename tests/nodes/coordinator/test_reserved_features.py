"""A retrain says so if another request's label has reserved a feature of its model in service."""

import pytest

from testing.commands import run_command
from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns


@pytest.mark.parametrize("settings", [{}, {"categorical": ["g*"]}, {"ids": ["g*"]}], ids=["numeric", "category", "id"])
def test_mistyped_label_is_reported_with_its_remedy(start_cluster, tmp_path, settings):
    for hour in range(3):
        columns = build_columns(row_count=5000, seed=hour)
        columns |= {"g1": columns.pop("x2").round().astype(int), "g2": columns.pop("x4").round().astype(int)}
        write_columns(tmp_path / f"data/hour-{hour}/part.parquet", columns)
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    client, settings = cluster.client, settings | {"gate": False}
    assert run_retrain(client, "hour-0", model="first", label="absent").state == "failed"
    assert "omits" not in publish_retrain(client, "hour-0", **settings).reason
    assert run_retrain(client, "hour-0", model="second", label="g1").state == "failed"

    status = publish_retrain(client, "hour-1", **settings)

    assert "omits the former features ['g1']" in status.reason and "--features" in status.reason
    result = run_command("retrain", "--id", status.id, "--wait", "--state-directory", cluster.state_directory)
    assert result.returncode == 0 and status.reason in result.stdout
    [problem] = [problem for problem in client.get_status().problems if problem.model == "default"]
    assert "['g1']" in problem.cause and "--features" in problem.actions[0].text

    assert "omits" not in publish_retrain(client, "hour-2", features=["*", "g1"], **settings).reason
    model = client.get_model()
    assert any("g1" in names for names in (*model.list_input_columns(), [field.name for field in model.id_fields]))
    assert not [problem for problem in client.get_status().problems if problem.model == "default"]
