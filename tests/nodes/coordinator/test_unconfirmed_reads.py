"""What a replica serves without a quorum."""

from detnewton import Client
from detnewton.api import UNCONFIRMED_HEADER
from testing.http import send_request
from testing.shards import write_shards
from testing.waiting import wait_until


def test_p4_replica_without_a_quorum_serves_only_what_it_confirmed_since_its_start(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1)
    cluster = start_cluster(tmp_path / "data")
    version = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1")).version
    survivor, *others = (replica["name"] for replica in cluster.read_description()["coordinators"])
    model = Client(cluster.urls[0], cluster.reader_token).get_model()
    unconfirmed = "models/published?allow_unconfirmed=true"

    def read_status(path):
        status, headers, _ = send_request(f"{cluster.urls[0]}/v1/{path}", cluster.reader_token)
        return status, headers[UNCONFIRMED_HEADER]

    def start_client():
        client = Client(cluster.urls, cluster.reader_token, cache_directory=tmp_path / "cache")
        return next(client.follow_models()), client.is_model_confirmed()

    assert read_status(unconfirmed) == (200, None)
    for name in others:
        cluster.kill_node(name)
    assert read_status(unconfirmed) == read_status(f"{unconfirmed}&after={version - 1}") == (200, "true")
    assert read_status(f"models/{version}") == read_status("models/1?wait=1") == read_status("rounds/1") == (200, None)
    for path in (
        "models/published",
        "models/latest?allow_unconfirmed=true",
        f"{unconfirmed}&after={version}",
        f"models/{version + 9}",
    ):
        assert read_status(path) == (503, None), path
    assert start_client() == (model, False)

    cluster.kill_node(survivor)
    cluster.restart_node(survivor)
    wait_until(cluster.client.get_status)
    assert read_status(unconfirmed) == read_status(f"models/{version}") == (503, None)
    assert start_client() == (model, False)
