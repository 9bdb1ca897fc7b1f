"""A retrain whose coefficient file is gone is trained again by the same request."""

import pytest

from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns


@pytest.mark.parametrize("settings", [{"ids": ["site"]}, {"bucket": ["x0"]}], ids=["ids", "bucket"])
def test_repetition_replaces_a_pruned_candidate(start_cluster, tmp_path, settings):
    for hour in (1, 2):
        columns = build_columns(seed=hour)
        columns["site"] = (3 * columns.pop("x4")).round().astype(int)
        write_columns(tmp_path / f"data/hour-{hour}/part.parquet", columns)
    client, settings = (
        start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client,
        settings | {"gate": False},
    )
    pruned = run_retrain(client, "hour-2", publish=False, **settings)
    published = publish_retrain(client, "hour-1", **settings)
    assert run_retrain(client, "hour-2", publish=False, **settings).version == pruned.version
    client.prune_coefficients(published.version)

    candidate = run_retrain(client, "hour-2", publish=False, **settings)

    assert candidate.state == "candidate" and candidate.version > published.version
    assert run_retrain(client, "hour-2", publish=False, **settings).version == candidate.version
    assert publish_retrain(client, "hour-1", **settings).version == published.version
    client.promote_candidate(candidate.version)
    assert client.get_model().snapshot == "hour-2"
