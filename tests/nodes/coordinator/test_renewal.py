"""The round that renews the reference after a publication."""

import pytest
from msgspec.structs import replace

from detnewton.errors import AuditError
from detnewton.formats.reports import RetrainState, RoundKind
from detnewton.storage.audit.auditor import audit_directory
from detnewton.storage.audit.chain import check_entry
from detnewton.storage.log.entry import build_round_entry
from detnewton.storage.log.index import VersionIndex
from testing.shards import write_shards
from testing.waiting import wait_until
from tests.storage.replicas import build_commit


def test_renewal_moves_no_channel_and_gives_the_next_retrain_its_reference(start_cluster, tmp_path):
    for hour in (1, 2):
        write_shards(tmp_path / "data" / f"hour-{hour}", seed=hour)
    cluster = start_cluster(tmp_path / "data", "--workers", 2, replica_count=1)
    client = cluster.client
    first_id = client.submit_retrain("hour-1")
    first = client.wait_for_retrain(first_id, timeout_seconds=60)
    wait_until(lambda: client.get_status().replicas[0].latest_version > first.version)

    assert client.get_round(first.version + 1).kind == "renewal"
    assert client.get_retrain(first_id).rounds == first.rounds
    assert client.get_model().version == client.get_model("latest").version == first.version
    assert client.get_status().latest_version == client.list_versions()[0].version == first.version
    second = client.wait_for_retrain(client.submit_retrain("hour-2"), timeout_seconds=60)
    assert second.round_count < first.round_count
    cluster.stop()
    index = VersionIndex(cluster.state_directory / "replicas/replica-0")
    assert (
        index.read_entry(second.version - 1).entry.models["default"].published_checkpoint.version == first.version + 1
    )
    report = audit_directory(cluster.state_directory)
    assert report.replayed_count == report.version_count >= second.version


def build_entries(**changes):
    commit = build_commit(1, state=RetrainState.PUBLISHED)
    published, renewal = build_round_entry(commit, None, 0.0), build_commit(2)
    summary = replace(renewal.summary, kind=RoundKind.RENEWAL, **changes.pop("summary", {}))
    renewal = replace(renewal, summary=summary, model=replace(commit.model, version=2, **changes))
    return published.entry, build_round_entry(renewal, published, 0.0).entry


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"intercept": 7.0}, "model differs from version 1"), ({"summary": {"retrain_id": "other"}}, "its own retrain")],
)
def test_audit_finds_a_renewal_of_another_model(changes, message):
    published, renewal = build_entries(**changes)
    with pytest.raises(AuditError, match=message):
        check_entry(renewal, published, lambda version: published)


def test_audit_finds_a_renewal_that_moves_a_channel():
    published, renewal = build_entries()
    check_entry(renewal, published, lambda version: published)
    altered = replace(renewal, models={"default": replace(renewal.get_state("default"), latest_version=2)})
    with pytest.raises(AuditError, match="the state of model 'default'"):
        check_entry(altered, published, lambda version: published)
