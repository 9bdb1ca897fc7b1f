"""The client against scripted replicas on loopback, which can be stale, silent or unavailable on demand."""

import contextlib
import http.client
import socket
import ssl
import subprocess
import sys
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock
from urllib.parse import parse_qs, urlsplit

import msgspec
import pytest

from detnewton import Client, InputError, Model
from detnewton.api import UNCONFIRMED_HEADER, Health
from detnewton.client import CertificateError, NotFoundError, UnavailableError
from detnewton.client.endpoint import HttpResponse
from detnewton.client.failover import ReplicaPool
from testing.commands import run_command
from testing.waiting import wait_until

TOKEN = "secret"


def build_model(version):
    return Model(
        version=version,
        snapshot="hour-0",
        feature_names=["x"],
        coefficients=[float(version)],
        intercept=-1.0,
        l2=1e-6,
        converged=True,
        coverage=1.0,
        missing_shards=[],
        round_count=3,
        pooled_round_count=0,
    )


class ReplicaHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        replica = self.server
        replica.targets.append(self.path)
        after = int(parse_qs(urlsplit(self.path).query).get("after", ["-1"])[0])
        if self.headers["Authorization"] != f"Bearer {TOKEN}":
            self.send_json(401, {"error": "unauthenticated", "message": "the token is not valid"})
        elif replica.mode == "unavailable" or (
            replica.mode == "unconfirmed" and ("allow_unconfirmed=true" not in self.path or replica.version <= after)
        ):
            self.send_json(503, {"error": "unavailable", "message": "no quorum"})
        elif replica.mode == "loses_quorum":
            replica.mode = "unconfirmed"
            self.send_json(503, {"error": "unavailable", "message": "no quorum"})
        elif replica.mode == "paused":
            replica.is_resumed.wait()
        elif self.path in ("/readyz", "/healthz"):
            self.send_json(
                503 if replica.mode == "full" else 200,
                Health(
                    replica="replica",
                    is_ready=replica.mode != "full",
                    reason="",
                    is_leader=True,
                    latest_version=0,
                    revision=replica.version,
                ),
            )
        elif replica.version == 0 and after < 0:
            self.send_json(404, {"error": "not_found", "message": "no model is published"})
        elif replica.version <= after and replica.mode != "ignores_after":
            self.send_json(204, None)
        else:
            self.send_json(200, build_model(replica.version))

    def do_POST(self):
        replica = self.server
        replica.targets.append(self.path)
        self.rfile.read(int(self.headers["Content-Length"]))
        if replica.mode == "pauses_in_write":
            replica.mode = "paused"
            replica.is_resumed.wait(20)
        elif replica.mode == "stalls_one_write":
            replica.mode = "current"
            replica.is_resumed.wait()
        elif replica.mode == "writes_slowly":
            wait_until(lambda: replica.targets.count("/healthz") >= 5)
        self.send_json(200, {"id": replica.url})

    def send_json(self, status, value):
        body = b"" if value is None else msgspec.json.encode(value)
        self.send_response(status)
        self.send_header("Last-Modified", formatdate(time.time() - 7200, usegmt=True))
        self.send_header("Content-Length", len(body))
        if self.server.mode == "unconfirmed":
            self.send_header(UNCONFIRMED_HEADER, "true")
        self.end_headers()
        self.wfile.write(body[: len(body) // 2] if self.server.mode == "truncates" else body)

    def log_message(self, *_):
        pass


@pytest.fixture
def start_replica():
    with contextlib.ExitStack() as stack:

        def start_replica(version, mode="current"):
            replica = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ReplicaHandler))
            replica.version, replica.mode, replica.targets = version, mode, []
            replica.url = f"http://127.0.0.1:{replica.server_port}"
            threading.Thread(target=replica.serve_forever, args=[0.01], daemon=True).start()
            stack.callback(replica.shutdown)
            replica.is_resumed = threading.Event()
            stack.callback(replica.is_resumed.set)
            return replica

        yield start_replica


@pytest.fixture
def silent_url():
    """Accepts connections and never answers, like a paused process."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def refusing_url():
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{holder.getsockname()[1]}"


def test_fails_over_past_every_kind_of_failed_replica(start_replica, silent_url, refusing_url):
    unavailable, truncating, current = start_replica(9, "unavailable"), start_replica(9, "truncates"), start_replica(5)
    urls = [refusing_url, silent_url, unavailable.url, truncating.url, current.url]
    assert Client(urls, TOKEN, request_timeout_seconds=0.5).get_model() == build_model(5)


def test_repeats_a_write_elsewhere_if_the_replica_is_paused_during_it(start_replica):
    pausing, current = start_replica(5, "pauses_in_write"), start_replica(6)
    assert Client([pausing.url, current.url], TOKEN, request_timeout_seconds=1).submit_retrain("hour-0") == current.url
    assert "/v1/retrains?revision=5" in current.targets


def test_writes_to_an_unready_replica_that_has_confirmed_a_revision(start_replica):
    unavailable, full = start_replica(4, "unavailable"), start_replica(5, "full")
    assert Client([unavailable.url, full.url], TOKEN, timeout_seconds=1).submit_retrain("hour-0") == full.url
    assert "/v1/retrains?revision=5" in full.targets
    assert unavailable.targets == ["/readyz"]


def test_waits_for_a_slow_write_while_the_replica_answers_probes(start_replica):
    slow, other = start_replica(5, "writes_slowly"), start_replica(5)
    assert Client([slow.url, other.url], TOKEN, request_timeout_seconds=1).submit_retrain("hour-0") == slow.url


def test_repeats_a_write_whose_connection_stalls_while_the_replica_answers_probes(start_replica, monkeypatch):
    monkeypatch.setattr("detnewton.client.failover.WRITE_TIMEOUT_SECONDS", 20)
    replica = start_replica(5, "stalls_one_write")
    assert Client(replica.url, TOKEN, timeout_seconds=3).submit_retrain("hour-0") == replica.url
    writes = [target for target in replica.targets if target.startswith("/v1/retrains")]
    assert len(writes) > 1
    assert len(set(writes)) == 1


@pytest.mark.parametrize(
    ("states", "has_worked", "timeout_seconds", "error_type"),
    [
        ("untrusted untrusted down", False, 3600, CertificateError),
        ("untrusted down down", False, 0, CertificateError),
        ("untrusted untrusted down", True, 0, CertificateError),
        ("untrusted down down", True, 0, UnavailableError),
        ("untrusted untrusted unready", False, 0, UnavailableError),
        ("down down down", False, 0, UnavailableError),
    ],
)
def test_untrusted_replicas_beside_unreachable_ones(states, has_worked, timeout_seconds, error_type):
    certificate_error = ssl.SSLCertVerificationError()
    certificate_error.verify_code = 20
    outcomes = {"untrusted": certificate_error, "down": ConnectionError(), "unready": [HttpResponse(503, None, b"")]}
    endpoints = [
        mock.Mock(**{"send_request.return_value": HttpResponse(200, http.client.HTTPMessage(), b"")}) for _ in range(3)
    ]
    pool = ReplicaPool(endpoints, timeout_seconds, 1)
    if has_worked:
        pool.read("/v1/status")
    for endpoint, state in zip(endpoints, states.split(), strict=True):
        endpoint.send_request.side_effect = outcomes[state]

    with pytest.raises(UnavailableError) as error:
        pool.read("/v1/status")

    assert error.type is error_type


def test_stays_with_the_replica_that_answered(start_replica):
    unavailable, current = start_replica(5, "unavailable"), start_replica(5)
    client = Client([unavailable.url, current.url], TOKEN)
    assert [client.get_model().version for _ in range(3)] == [5, 5, 5]
    assert len(unavailable.targets) == 1


@pytest.mark.parametrize("stale_version", [0, 4])
def test_skips_a_replica_below_the_seen_version(start_replica, stale_version):
    first, stale, current = start_replica(5), start_replica(stale_version), start_replica(6)
    client = Client([first.url, stale.url, current.url], TOKEN)
    assert client.get_model().version == 5
    first.mode = "unavailable"
    assert client.get_model().version == 6


def test_never_returns_a_lower_version_even_if_a_replica_sends_one(start_replica):
    replica = start_replica(5)
    client = Client(replica.url, TOKEN)
    client.get_model()
    replica.version, replica.mode = 4, "ignores_after"
    assert client.get_model().version == 5


def test_unavailable_error_names_each_replica_and_its_cause(start_replica, refusing_url):
    replica = start_replica(5, "unavailable")
    with pytest.raises(UnavailableError) as raised:
        Client([replica.url, refusing_url], TOKEN, timeout_seconds=0.1).get_model()
    assert f"{replica.url}: no quorum" in str(raised.value)
    assert refusing_url in str(raised.value)


def test_follow_models_outlasts_an_outage(start_replica, caplog, monkeypatch):
    monkeypatch.setattr("detnewton.client.failover.SHORT_POLL_SECONDS", 0.0)
    replica = start_replica(1)
    models = Client(replica.url, TOKEN, timeout_seconds=0).follow_models()
    assert next(models).version == 1
    replica.mode = "unavailable"

    def end_outage():
        wait_until(lambda: len(replica.targets) > 3)
        replica.version, replica.mode = 7, "current"

    threading.Thread(target=end_outage).start()
    assert next(models).version == 7
    assert caplog.text.count("no quorum") == 1


def test_follow_models_raises_if_no_replica_is_trusted(tmp_path, start_cluster):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--tls", replica_count=1)
    assert (
        run_command("init", tmp_path / "other", "--replica", "127.0.0.1", "--data", tmp_path / "data").returncode == 0
    )
    client = Client(cluster.urls, cluster.reader_token, ca_file=tmp_path / "other/credentials/ca.crt")
    with pytest.raises(CertificateError, match=r"check ca_file .*certificate verify failed"):
        next(client.follow_models())


def test_wait_for_model_returns_none_on_timeout(start_replica):
    client = Client(start_replica(3).url, TOKEN)
    assert client.wait_for_model(3, timeout_seconds=0.05) is None
    assert client.wait_for_model(2, timeout_seconds=0).version == 3


def test_model_age_is_known_without_a_request(start_replica):
    replica = start_replica(3)
    client = Client(replica.url, TOKEN)
    assert client.get_model_age_seconds() is None
    client.get_model()
    replica.mode = "unavailable"
    assert client.get_model_age_seconds() == pytest.approx(7200, abs=120)


def test_missing_model_and_wrong_token_are_not_retried(start_replica):
    replica = start_replica(0)
    with pytest.raises(NotFoundError, match="no model is published"):
        Client(replica.url, TOKEN).get_model()
    with pytest.raises(InputError, match="the token is not valid"):
        Client(replica.url, "other").get_model()
    assert len(replica.targets) == 2


def test_retrain_id_stays_one_path_segment(start_replica):
    replica = start_replica(0)
    with pytest.raises(NotFoundError):
        Client(replica.url, TOKEN).get_retrain("../status?x=1")
    assert replica.targets == ["/v1/retrains/..%2Fstatus%3Fx%3D1"]


@pytest.mark.parametrize(
    ("urls", "token", "message"),
    [
        ([], TOKEN, "at least one"),
        (["127.0.0.1:7400"], TOKEN, "invalid URL"),
        (["http://127.0.0.1:port"], TOKEN, "invalid URL"),
        (["http://replica.invalid:7400"], TOKEN, "without TLS"),
        (["http://127.0.0.1:7400"], "two\nlines", "token"),
    ],
)
def test_invalid_arguments_are_refused_before_any_connection(urls, token, message):
    with pytest.raises(InputError, match=message):
        Client(urls, token)


def test_import_loads_no_worker_library():
    script = "import sys; from detnewton import Client, Model; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert not {"numpy", "numba", "pyarrow", "scipy", "aiohttp", "cryptography"} & set(modules)


def test_polls_stay_short_without_heartbeats(start_replica):
    replica = start_replica(3)
    client = Client(replica.url, TOKEN)
    assert [client.wait_for_model().version for _ in range(2)] == [3, 3]
    assert [parse_qs(urlsplit(target).query)["wait"] for target in replica.targets] == [["1.000"]] * 2


def test_unconfirmed_read_takes_the_newest_answer_and_prefers_a_confirmed_one(start_replica, silent_url):
    old, new, other = start_replica(3, "unconfirmed"), start_replica(5, "unconfirmed"), start_replica(5, "unavailable")
    urls = [old.url, silent_url, new.url, other.url]
    client = Client(urls, TOKEN, allow_unconfirmed=True, request_timeout_seconds=1)
    assert (client.get_model().version, client.is_model_confirmed()) == (5, False)
    new.mode = "unavailable"
    assert client.get_model().version == 5
    new.mode, other.mode = "unconfirmed", "current"
    assert (client.get_model().version, client.is_model_confirmed()) == (5, True)


def test_client_starts_from_the_cache_and_never_below_it(start_replica, tmp_path):
    replica = start_replica(4)
    models = Client(replica.url, TOKEN, cache_directory=tmp_path).follow_models()
    for replica.version in (4, 5):
        assert next(models).version == replica.version
    assert [path.name for path in tmp_path.glob("*/*")] == ["5"]
    replica.version, replica.mode = 4, "unconfirmed"
    client = Client(replica.url, TOKEN, cache_directory=tmp_path)
    models = client.follow_models()
    assert (next(models), client.is_model_confirmed()) == (build_model(5), False)
    assert client.get_model_age_seconds() == pytest.approx(7200, abs=120)
    replica.version, replica.mode = 6, "current"
    assert (next(models).version, client.is_model_confirmed()) == (6, True)
    replica.mode = "unavailable"
    with pytest.raises(UnavailableError):
        Client(replica.url, TOKEN, model="other", cache_directory=tmp_path, timeout_seconds=0).get_model()


def test_damaged_or_unwritable_cache_does_not_stop_reads(start_replica, tmp_path, caplog):
    replica = start_replica(5)
    Client(replica.url, TOKEN, cache_directory=tmp_path).get_model()
    (path,) = tmp_path.rglob("model.json")
    path.write_bytes(path.read_bytes()[:50])
    client = Client(replica.url, TOKEN, cache_directory=tmp_path)
    assert client.get_model() == Model.load(path) == build_model(5)
    replica.version = 6
    with mock.patch("detnewton.model.write_atomically", side_effect=OSError("no space")):
        assert client.get_model().version == 6
    assert "cannot save version 6 in cache_directory: no space" in caplog.text
    assert list(tmp_path.glob("*/*")) == [path.parent]


def test_cache_hides_neither_another_deployment_nor_a_wrong_token(start_replica, tmp_path):
    Client(start_replica(9).url, TOKEN, cache_directory=tmp_path).get_model()
    replica = start_replica(2)
    with pytest.raises(NotFoundError, match="has version 9, but the cluster publishes none as high"):
        next(Client(replica.url, TOKEN, cache_directory=tmp_path).follow_models())
    with pytest.raises(InputError, match="the token is not valid"):
        Client(replica.url, "other", cache_directory=tmp_path).get_model()


def test_polls_return_to_a_replica_that_has_recovered(start_replica, monkeypatch):
    monkeypatch.setattr("detnewton.client.failover.REBALANCE_SECONDS", (0, 0))
    restarted, other = start_replica(3, "unavailable"), start_replica(3)
    client = Client([restarted.url, other.url], TOKEN)
    client.wait_for_model()
    restarted.mode, restarted.targets = "current", []
    assert {client.wait_for_model().version for _ in range(40)} == {3}
    assert 0 < len(restarted.targets) < 40


@pytest.mark.parametrize("read_model", [Client.get_model, Client.wait_for_model])
def test_repeated_read_still_allows_an_unconfirmed_model(start_replica, read_model):
    client = Client(start_replica(3, "loses_quorum").url, TOKEN, allow_unconfirmed=True, timeout_seconds=0)
    assert (read_model(client).version, client.is_model_confirmed()) == (3, False)
