"""The API's contract, on three replicas."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from detnewton.api import MAX_BODY_BYTES
from detnewton.api.routes import ROUTES, Access
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import send_request

SHARD = {"shard": "a", "row_count": 1, "weight_sum": 1}
INVALID_BODIES = [
    (b"{", "truncated"),
    (b"[]", "Expected `object`"),
    (b'{"snapshot": "\xff"}', "invalid request body"),
    (b'{"snapshot": ' + b"[" * 100_000, "invalid request body"),
    ({}, "missing required field `snapshot`"),
    ({"snapshot": "../hour-1"}, "invalid snapshot name"),
    ({"snapshot": "hour-1", "l3": 1}, "unknown field `l3`"),
    ({"snapshot": "hour-1", "l2": -1}, "$.l2"),
    ({"snapshot": "hour-1", "l2": "1"}, "$.l2"),
    ({"snapshot": "hour-1", "minimum_coverage": 0.89}, "$.minimum_coverage"),
    ({"snapshot": "hour-1", "manifest": []}, "$.manifest"),
    ({"snapshot": "hour-1", "manifest": [SHARD, SHARD]}, "shard 'a' twice"),
    ({"snapshot": "hour-1", "manifest": [SHARD | {"row_count": 2**70}]}, "too large"),
    ({"snapshot": "hour-1", "initial_model": {}}, "$.initial_model"),
]


def get_follower_url(cluster):
    leader_url = cluster.get_node(cluster.get_leader())["url"]
    return next(url for url in cluster.urls if url != leader_url)


def test_invalid_requests_get_typed_errors_and_change_nothing(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1)
    cluster = start_cluster(tmp_path / "data")
    url, token = get_follower_url(cluster), cluster.operator_token

    def get_error(path, method="GET", body=None, token=token):
        status, body = send_request(url + path, token, method, body)
        return status, body["error"]

    for route in (route for route in ROUTES if route.access != Access.PUBLIC):
        path = re.sub(r"{\w+}", "1", route.path)
        for wrong_token in (None, "wrong"):
            assert get_error(path, route.method, token=wrong_token) == (401, "unauthenticated"), path
        if route.access == Access.OPERATOR:
            assert get_error(path, route.method, token=cluster.reader_token) == (403, "forbidden"), path
    assert get_error("/peer/v1/coordinator/live") == (403, "forbidden")
    for body, message in INVALID_BODIES:
        status, answer = send_request(f"{url}/v1/retrains", token, "POST", body)
        assert (status, answer["error"]) == (400, "invalid_request") and message in answer["message"], answer
    assert get_error("/v1/retrains", "POST", b" " * (MAX_BODY_BYTES + 1)) == (413, "too_large")
    generator = random.Random(0)
    manifest = [SHARD | {name: generator.randbytes(60).hex() for name in ("shard", "fingerprint")} for _ in range(9000)]
    status, answer = send_request(f"{url}/v1/retrains", token, "POST", {"snapshot": "hour-1", "manifest": manifest})
    assert status == 413 and "the limit is 1000000" in answer["message"], answer
    for query in ("after=x", "after=-1", "wait=nan", f"after={10**30}"):
        assert get_error(f"/v1/models/published?{query}") == (400, "invalid_request"), query
    for path in ("models/published", "models/latest", "models/0", "models/1", f"models/{10**30}", "rounds/1", "x"):
        assert get_error(f"/v1/{path}") == (404, "not_found"), path
    assert get_error("/v1/retrains/abc") == get_error("/v1/retrains/abc/cancel", "POST") == (404, "not_found")
    assert get_error("/v1/models/revert", "POST", {"version": 1}) == (404, "not_found")
    assert get_error("/v1/status", "DELETE") == (405, "method_not_allowed")
    assert get_error("/v1/schedule", "PUT", {"interval_seconds": 0}) == (400, "invalid_request")
    assert send_request(f"{url}/v1/models/published?after=0&wait=0.1", token) == (204, None)
    assert send_request(f"{url}/v1/retrains", token) == (200, {"retrains": []})
    assert [send_request(url + path, None)[0] for path in ("/healthz", "/readyz", "/v1/openapi.json")] == [200] * 3


def test_concurrent_submissions_to_every_replica_publish_once(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", "--l2", "0.01", "--sites", "2")
    reader_token, body = cluster.reader_token, {"snapshot": "hour-1"}

    def submit_retrain(url):
        return send_request(f"{url}/v1/retrains", cluster.operator_token, "POST", body)[1]["id"]

    with ThreadPoolExecutor(12) as pool:
        polls = [
            pool.submit(send_request, f"{url}/v1/models/published?after=0&wait=70", reader_token)
            for url in cluster.urls
        ]
        (retrain_id,) = set(pool.map(submit_retrain, cluster.urls * 3))
        answers = [poll.result() for poll in polls]
    model = answers[0][1]
    assert answers == [(200, model)] * 3
    assert (model["l2"], model["converged"]) == (0.01, True)
    assert submit_retrain(cluster.urls[0]) == retrain_id
    for url in cluster.urls:
        retrain = send_request(f"{url}/v1/retrains/{retrain_id}?wait=60", reader_token)[1]
        assert (retrain["state"], retrain["version"], retrain["attempt"]) == ("published", model["version"], 1)
        assert [item["version"] for item in retrain["rounds"]] == list(range(1, model["round_count"] + 1))
        assert len(send_request(f"{url}/v1/rounds/1", reader_token)[1]["shards"]) == 4
        status = send_request(f"{url}/v1/status", reader_token)[1]
        assert (status["leader"], status["retrain"]) == (cluster.get_leader(), None)
        assert status["latest_version"] == status["published_version"] == model["version"]
        assert [(site["site"], site["worker_count"]) for site in status["sites"]] == [("site-0", 2), ("site-1", 2)]


def test_override_and_revert_publish_higher_versions(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1, row_count=20_000)
    columns = build_columns(20_000, seed=1)
    columns["label"][2000:] = 0
    write_columns(tmp_path / "data" / "hour-2" / "shard-0.parquet", columns)
    cluster = start_cluster(tmp_path / "data")
    client, url = cluster.client, get_follower_url(cluster)
    good = client.wait_for_retrain(client.submit_retrain("hour-1"))
    bad = client.wait_for_retrain(client.submit_retrain("hour-2"))
    assert (good.state, bad.state, client.get_model().version) == ("published", "rejected", good.version)
    assert "clicks are missing" in bad.reason and bad.gate.violations

    def send_post(path, body=None):
        return send_request(f"{url}/v1/{path}", cluster.operator_token, "POST", body)

    assert send_post(f"retrains/{good.id}/override")[0] == send_post(f"retrains/{good.id}/cancel")[0] == 409
    assert send_post("models/revert", {"version": 1})[0] == 409
    overridden = send_post(f"retrains/{bad.id}/override")[1]
    assert overridden["version"] == bad.version + 1
    assert overridden["coefficients"] == client.get_model(bad.version).coefficients
    assert send_post(f"retrains/{bad.id}/override") == (200, overridden)
    assert client.get_retrain(bad.id).state == "published"
    reverted = client.revert_model(good.version)
    assert reverted == client.get_model()
    assert reverted.coefficients == client.get_model(good.version).coefficients
    assert [(item.version, item.source_version) for item in client.list_versions(published_only=True, limit=3)] == [
        (bad.version + 2, good.version),
        (bad.version + 1, bad.version),
        (good.version, None),
    ]


def test_replica_without_a_quorum_answers_503_and_says_why(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1)
    cluster = start_cluster(tmp_path / "data")
    retrain = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1"))
    leader = cluster.get_leader()
    url, token = cluster.get_node(leader)["url"], cluster.reader_token
    for replica in cluster.client.get_status().replicas:
        if replica.name != leader:
            cluster.kill_node(replica.name)
    for path in ("/readyz", "/v1/models/published", f"/v1/retrains/{retrain.id}"):
        assert send_request(url + path, token)[0] == 503, path
    assert send_request(f"{url}/healthz", None)[0] == 200
    status = send_request(f"{url}/v1/status", token)[1]
    assert (status["is_ready"], status["leader"], status["published_version"]) == (False, None, None)
    assert status["reason"] and sum(replica["is_reachable"] for replica in status["replicas"]) == 1
    wait_until(lambda: not send_request(f"{url}/healthz", None)[1]["is_leader"])
