"""Release 0.4.0 derived two fields of its requests from the gate's state, and stored the means only in checkpoints."""

import tarfile

from testing.cluster import run_cluster
from testing.retrains import retrain_hour
from tests.upgrade.stored_clusters import audit_directory
from tests.upgrade.write_offsets_0_4 import FIXTURE_PATH, write_hour


def test_records_pass_the_audit_and_the_checkpoint_supplies_the_means(tmp_path):
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    version_count = audit_directory(tmp_path / "state")["version_count"]
    write_hour(tmp_path / "data", 3, ["x"], click_share=0.1)
    write_hour(tmp_path / "data", 4, ["x"])
    with run_cluster(tmp_path / "data", tmp_path / "state", "--workers=1", replica_count=1) as cluster:
        faulty, healthy = retrain_hour(cluster, 3), retrain_hour(cluster, 4)
    assert "clicks are missing" in faulty.reason and healthy.state == "published"
    assert healthy.gate.overall.current.log_loss < 1.03 * healthy.gate.overall.candidate.log_loss
    assert audit_directory(tmp_path / "state")["version_count"] > version_count
