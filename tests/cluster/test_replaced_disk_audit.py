"""The audit of a replica that has followed its peers' expiry, and has yet to fetch a coefficient file."""

import pytest

from detnewton.errors import AuditError
from detnewton.storage.audit.auditor import audit_directory
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.offline import iterate_chain, open_indexes
from testing.retrains import run_retrain
from testing.shards import build_columns, write_columns


def test_missing_coefficient_file_is_a_lag_until_the_repair_has_run(start_cluster, tmp_path):
    columns = build_columns(4000, seed=0) | {"campaign": [row % 7 for row in range(4000)]}
    write_columns(tmp_path / "data/hour-1/shard-0.parquet", columns)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    version = run_retrain(cluster.client, "hour-1", ids=["campaign"]).version
    run_retrain(cluster.client, "hour-1", model="dense", exclude=["campaign"])
    cluster.stop()
    [source], replaced = open_indexes(cluster.state_directory), VersionIndex(tmp_path / "replaced")
    blobs = source.blobs.read_intact_blobs(source.blobs.list_digests() - source.state.coefficient_versions.keys())
    replaced.open_for_writing()
    replaced.blobs.write_blobs({digest: [data] for digest, data in blobs.items()})
    replaced.append_entries(list(iterate_chain([source])), source.state.head)
    replaced.expire_records(source.state.version)
    replaced.mark_complete(source.state.version)

    assert audit_directory(tmp_path / "replaced").lagging_replicas == {"replaced": version - 1}
    replaced.clear_deferred_version(replaced.state.deferred_version)
    with pytest.raises(AuditError, match=f"version {version} violates P2"):
        audit_directory(tmp_path / "replaced")
