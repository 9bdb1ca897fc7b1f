"""A client learns the replicas' URLs, and sends its token only to those that its CA vouches for."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from detnewton import Client
from detnewton.api import REPLICA_URLS_HEADER
from detnewton.client.endpoint import Endpoint
from detnewton.client.errors import UnavailableError
from detnewton.client.failover import ReplicaPool
from detnewton.cluster.ports import HOST
from detnewton.config.security import SecurityConfig
from detnewton.security.authority import create_credentials
from detnewton.security.credentials import load_replica_credentials
from detnewton.security.tls import create_server_context
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain
from testing.rolling_deployment import run_rolling_deployment
from testing.snapshot_files import write_hour


def test_client_reaches_a_replica_that_it_was_not_given(tmp_path):
    for hour in (1, 2):
        write_hour(tmp_path / "data", hour, hour)
    with run_rolling_deployment(tmp_path) as deployment:
        version = publish_retrain(deployment.create_client("operator"), "hour-1").version
        token = (deployment.credential_directory / "operator.token").read_text().strip()
        ca_file = deployment.credential_directory / "ca.crt"
        writer, follower = (Client(deployment.urls[0], token, ca_file=ca_file) for _ in range(2))
        models = follower.follow_models()
        assert writer.get_model().version == next(models).version == version
        deployment.processes["replica-0"].kill()
        assert writer.get_model().version == version
        assert publish_retrain(writer, "hour-2").version == next(models).version
        endpoint = Endpoint(deployment.urls[1], "invalid", str(ca_file))
        for path in ("/readyz", "/v1/status"):
            response = endpoint.send_request("GET", path, None, connect_seconds=30, response_seconds=30)
            assert REPLICA_URLS_HEADER not in response.headers


class RecordingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.tokens.append(self.headers["Authorization"])
        self.send_response(self.server.status)
        self.send_header(REPLICA_URLS_HEADER, " ".join(self.server.replica_urls))
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def start_server(tmp_path):
    """`authority` names the CA of the server's certificate. None serves plain HTTP."""
    for name in ("own", "other"):
        create_credentials(tmp_path / name, replicas={"a": [HOST]})
    with contextlib.ExitStack() as stack:

        def start_server(authority="own", host=HOST):
            server = stack.enter_context(ThreadingHTTPServer((host, 0), RecordingHandler))
            if authority:
                files = load_replica_credentials(SecurityConfig(directory=str(tmp_path / authority)), "a").tls
                server.socket = create_server_context(files, HOST).wrap_socket(server.socket, server_side=True)
            server.url = f"{'https' if authority else 'http'}://{host}:{server.server_port}"
            server.tokens, server.status, server.replica_urls = [], 200, [server.url]
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(server.shutdown)
            return server

        yield start_server


def create_pool(server, tmp_path):
    pool = ReplicaPool([Endpoint(server.url, "secret", str(tmp_path / "own/ca.crt"))], 0, 30)
    pool.read("/")
    return pool


def test_client_follows_successive_replacements_and_forgets_removed_replicas(start_server, tmp_path):
    first, second, third = servers = [start_server() for _ in range(3)]
    first.replica_urls, second.replica_urls = [first.url, second.url], [second.url, third.url]
    pool = create_pool(first, tmp_path)
    pool.read("/")
    assert not second.tokens
    for removed, added in ((first, second), (second, third)):
        removed.status = 503
        assert pool.read("/").status == 200
        assert added.tokens == ["Bearer secret"]
    third.status = 503
    with pytest.raises(UnavailableError) as raised:
        pool.read("/")
    assert [f"{server.url}:" in str(raised.value) for server in servers] == [True, False, True]


@pytest.mark.parametrize(
    ("given_authority", "authority", "host", "is_direct"),
    [
        ("own", "other", HOST, True),
        ("own", "own", "127.0.0.2", True),
        ("own", None, HOST, True),
        (None, "own", HOST, True),
        ("own", "own", HOST, False),
    ],
    ids=["other-ca", "other-host", "plain-replica", "plain-source", "proxy"],
)
def test_token_is_not_sent_to_a_learned_url(start_server, tmp_path, given_authority, authority, host, is_direct):
    given, added = start_server(given_authority), start_server(authority, host)
    given.replica_urls = [added.url, "https://[", "https://a:port", *[given.url] * is_direct]
    pool = create_pool(given, tmp_path)
    given.status = 503
    with pytest.raises(UnavailableError):
        pool.read("/")
    assert not added.tokens


@expect_known_issue("only a response lists the current replicas")
def test_client_that_is_idle_during_a_replacement_reaches_the_added_replica(start_server, tmp_path):
    removed, added = start_server(), start_server()
    pool = create_pool(removed, tmp_path)
    removed.status = 503
    with contextlib.suppress(UnavailableError):
        pool.read("/")
    check_expectation(added.tokens, added.tokens)
