"""A hundred simultaneous requests on a running cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from detnewton.client import Client
from detnewton.errors import DetnewtonError


def test_hundred_requests_for_hundred_models_are_accepted_and_listed_by_priority(tmp_path, start_cluster):
    (tmp_path / "data").mkdir()
    options = "--workers=1", "--set=models.model-70.priority=9", "--set=models.model-3.priority=-1"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)

    def submit_retrain(index):
        return Client(cluster.urls, cluster.operator_token).submit_retrain("hour-1", model=f"model-{index}")

    with ThreadPoolExecutor(100) as executor:
        retrain_ids = list(executor.map(submit_retrain, range(100)))
    with pytest.raises(DetnewtonError, match="limit of 100 models"):
        submit_retrain(100)

    status = cluster.client.get_status()
    assert sorted([status.retrain.id, *status.queued_retrain_ids]) == sorted(retrain_ids)
    assert [status.retrain.id, status.queued_retrain_ids[-1]] == [retrain_ids[70], retrain_ids[3]]
