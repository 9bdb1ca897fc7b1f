"""Long polls on a real cluster: heartbeats, the choice of a replica, and the failover of a held poll."""

import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlsplit

import pytest

from detnewton import Client
from detnewton.api import HEARTBEAT_HEADER, HEARTBEAT_OPTION
from detnewton.client.endpoint import Endpoint
from detnewton.client.failover import SHORT_POLL_SECONDS
from testing.http import send_request
from testing.shards import write_shards
from testing.waiting import wait_until


@pytest.fixture
def polls(monkeypatch):
    """The URL, the `wait` and the silence timeout of each model poll that has been started."""
    polls, send_original = [], Endpoint.send_request

    def record_request(endpoint, method, target, body, **options):
        if "/models/" in target and (wait := parse_qs(urlsplit(target).query).get("wait")):
            polls.append((endpoint.url, float(wait[0]), options["response_seconds"]))
        return send_original(endpoint, method, target, body, **options)

    monkeypatch.setattr(Endpoint, "send_request", record_request)
    return polls


def test_polls_spread_over_the_followers_and_leave_a_paused_one(start_cluster, tmp_path, polls):
    for hour in (1, 2):
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=1)
    cluster = start_cluster(tmp_path / "data")
    first = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1"))
    leader_url = cluster.get_node(cluster.get_leader())["url"]
    final_urls = Counter()
    for _ in range(40):
        client = Client(cluster.urls, cluster.reader_token)
        assert [client.wait_for_model().version for _ in range(2)] == [first.version] * 2
        final_urls[polls[-1][0]] += 1
    assert final_urls.keys() == set(cluster.urls) - {leader_url}

    polls.clear()
    with ThreadPoolExecutor() as executor:
        model = executor.submit(client.wait_for_model, first.version, timeout_seconds=90)
        ((url, wait_seconds, silence_seconds),) = wait_until(lambda: polls)
        assert wait_seconds > 60 and silence_seconds < 5
        name = cluster.read_description()["coordinators"][cluster.urls.index(url)]["name"]
        cluster.pause_node(name)
        operator = Client(leader_url, cluster.operator_token)
        second = operator.wait_for_retrain(operator.submit_retrain("hour-2", l2=1e-3))
        assert model.result().version == second.version
        cluster.resume_node(name)
    assert polls[1][0] != url and polls[1][1] <= SHORT_POLL_SECONDS


def test_heartbeats_are_sent_only_on_request_and_end_with_the_quorum(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data")
    address, target = urlsplit(cluster.urls[0]), "/v1/models/published?after=0&wait="
    assert HEARTBEAT_HEADER not in send_request(f"{cluster.urls[0]}{target}0.1", cluster.reader_token)[1]

    def open_poll(connection_header):
        with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
            headers = (
                f"Host: replica\r\nAuthorization: Bearer {cluster.reader_token}\r\nConnection: {connection_header}"
            )
            connection.sendall(f"GET {target}300 HTTP/1.1\r\n{headers}\r\n\r\n".encode())
            return connection.makefile("rb")

    with open_poll("keep-alive") as plain, open_poll(HEARTBEAT_OPTION) as stream:
        statuses = (int(line.split()[1]) for line in stream if line.strip())
        assert [next(statuses), next(statuses)] == [100, 100]
        for replica in cluster.read_description()["coordinators"][1:]:
            cluster.kill_node(replica["name"])
        assert next(status for status in statuses if status != 100) == 503
        assert plain.readline().split()[1] == b"503"


def test_held_poll_fails_over_to_the_other_follower_and_is_unconfirmed_without_a_quorum(start_cluster, tmp_path, polls):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1)
    cluster = start_cluster(tmp_path / "data")
    version = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1")).version
    leader_url = cluster.get_node(cluster.get_leader())["url"]
    names = {replica["url"]: replica["name"] for replica in cluster.read_description()["coordinators"]}
    first_url, second_url = (url for url in cluster.urls if url != leader_url)
    clients = [Client(cluster.urls, cluster.reader_token, timeout_seconds=200) for _ in range(40)]
    for client in clients * 2:
        client.wait_for_model()
    cluster.kill_node(names[first_url])
    polls.clear()
    for client in clients:
        client.wait_for_model()
    assert {url for url, _, _ in polls} == {first_url, second_url}

    with ThreadPoolExecutor() as executor:
        model = executor.submit(client.wait_for_model, version, timeout_seconds=90)
        assert client.is_model_confirmed()
        cluster.kill_node(names[second_url])
        wait_until(lambda: not client.is_model_confirmed())
        assert not model.done()
        for url in (first_url, second_url):
            cluster.restart_node(names[url])
        assert cluster.client.revert_model(version) == model.result()
        assert client.is_model_confirmed()
