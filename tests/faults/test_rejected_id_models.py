"""The gate on the fault workload's small id model, whose ids drift."""

import pytest

from testing.retrains import run_retrain
from tests.faults.harness.archive import Archive
from tests.faults.harness.id_checks import compare_id_losses
from tests.faults.harness.snapshots import COUNTRY_FILTER, ID_SETTINGS, Snapshots, draw_fresh_rows

SEED = 101
SETTINGS = ID_SETTINGS | {"features": [f"x{index}" for index in range(2, 8)] + ID_SETTINGS["ids"]}


@pytest.mark.parametrize(
    ("hour", "is_better"),
    [(11, False), (7, True), (8, True)],
)
def test_hour_after_a_window_of_three_is_published_only_if_it_is_better(start_cluster, tmp_path, hour, is_better):
    """Hour 11 has the rows of hour 5."""
    snapshots = Snapshots(tmp_path, SEED)
    snapshots.write_contents(has_ids=True, has_models=True)
    names = [snapshots.create_snapshot() for _ in range(hour + 1)]
    client = start_cluster(snapshots.root, "--workers=2", replica_count=1).client
    settings = SETTINGS | {"where": COUNTRY_FILTER, "weight": "weight", "timeout_seconds": 120}
    served = run_retrain(client, names[5], window=3, half_life=2.0, **settings)
    status = run_retrain(client, names[hour], **settings)

    assert served.state == "published" and status.state in ("published", "rejected"), (served.reason, status.reason)
    entries = (archive := Archive(tmp_path / "state")).read_entries()
    models = (entries[item.version][0]["model"] for item in (status, served))
    increase, _ = compare_id_losses(draw_fresh_rows(SEED, hour, COUNTRY_FILTER), *models, archive.read_bytes)
    assert increase < -0.01 if is_better else increase > 0.01
    assert status.state == ("published" if is_better else "rejected"), status.reason
