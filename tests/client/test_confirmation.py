"""A client reports as confirmed only the model that the cluster publishes, whatever it has held or cached before."""

import itertools
import multiprocessing
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
import pytest

from detnewton import Client, Model
from detnewton.api import UNCONFIRMED_HEADER
from detnewton.client import NotFoundError, UnavailableError
from detnewton.client.endpoint import Endpoint
from detnewton.client.failover import _EndpointOrder
from detnewton.files import write_atomically
from detnewton.model.encoding import Encoding, IdColumn, IdField, InputColumn
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_model
from testing.shards import write_shards
from testing.waiting import wait_until

TOKEN = "secret"
ENCODING = Encoding(columns=(InputColumn("x"),), id_fields=(IdField("ad", (IdColumn("ad"),)),))


def build_id_model(version, intercept=-1.0):
    model = build_model(
        version=version,
        feature_names=["x"],
        coefficients=[5.0],
        intercept=intercept,
        encoding=ENCODING,
        format_version=2,
    )
    return model.add_ids({"ad": (np.array([4], np.uint64), np.array([version + intercept]))}, l2=1.0)


class ChannelHandler(BaseHTTPRequestHandler):
    """Serves `server.model` without waiting, and only that model's coefficient file."""

    def do_GET(self):
        replica, target = self.server, urlsplit(self.path)
        if is_download := target.path.startswith("/v1/coefficients/"):
            replica.before_download()
        model, after = replica.model, parse_qs(target.query).get("after")
        is_newer = model and model.version > int(after[0] if after else 0)
        if replica.statuses:
            self.send_content(replica.statuses.pop(), b"")
        elif replica.is_down:
            self.send_content(503, b"")
        elif target.path == "/readyz":
            health = {"replica": "a", "is_ready": True, "reason": "", "is_leader": True, "latest_version": 0}
            self.send_content(200, msgspec.json.encode(health))
        elif is_download:
            is_stored = model and target.path.endswith(model.ids.sha256)
            self.send_content(*((200, model.ids.get_table().content) if is_stored else (404, b"")))
        elif replica.is_isolated and not (is_newer and "allow_unconfirmed" in target.query):
            self.send_content(503, b"")
        elif is_newer:
            self.send_content(200, model.encode_json())
        else:
            self.send_content(204 if after else 404, b"")

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_content(200, self.server.model.encode_json())

    def send_content(self, status, body):
        replica = self.server
        lines = [f"HTTP/1.0 {status} Status", f"Date: {formatdate(usegmt=True)}", f"Content-Length: {len(body)}"]
        lines += replica.extra_headers + [f"{UNCONFIRMED_HEADER}: true"] * replica.is_isolated
        if replica.has_version_header:
            lines.append(f"X-Detnewton-Channel-Version: {replica.model.version if replica.model else 0}")
        content = "\r\n".join([*lines, "", ""]).encode() + body
        self.wfile.write(content[: replica.cut_offsets.pop() if replica.cut_offsets else None])

    def log_message(self, *_):
        pass


@contextmanager
def start_replica():
    with ThreadingHTTPServer(("127.0.0.1", 0), ChannelHandler) as server:
        server.model, server.is_down, server.has_version_header = build_id_model(5), False, True
        server.before_download, server.cut_offsets = lambda: None, []
        server.statuses, server.extra_headers, server.is_isolated = [], [], False
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def replica():
    with start_replica() as server:
        yield server


@pytest.fixture
def isolated_replica():
    with start_replica() as server:
        server.is_isolated = True
        yield server


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("mode", ["plain", "allow_unconfirmed", "cache_directory"])
def test_long_lived_client_equals_a_new_one(replica, tmp_path, monkeypatch, mode, seed):
    """Both must return the model that the replica holds. Odd seeds have a replica of release 0.5.0."""
    monkeypatch.setattr("detnewton.client.failover.SHORT_POLL_SECONDS", 0.0)
    generator, version, replica.has_version_header = random.Random(seed), 5, seed % 2 == 0
    options = {"allow_unconfirmed": mode != "plain", "cache_directory": tmp_path if mode == "cache_directory" else None}

    def create_client():
        return Client(replica.url, TOKEN, timeout_seconds=0, **options)

    reader, follower, followed = create_client(), create_client(), None
    for _ in range(50):
        action = generator.choice(["publish", "publish", "delete", "outage", "flip", "restart", "replace"])
        replica.is_down = action == "outage" or generator.random() < 0.2
        if action == "publish":
            replica.model = build_id_model(version := version + 1)
        elif action == "delete":
            replica.model = None
        elif action == "flip" and (paths := sorted(filter(lambda path: path.is_file(), tmp_path.rglob("*")))):
            content = bytearray((path := generator.choice(paths)).read_bytes())
            content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
            write_atomically(path, content)
        elif action in ("restart", "replace"):
            follower, followed = create_client(), None
            if action == "replace":  # Another deployment has the same version.
                replica.model = build_id_model(version, generator.random())
        expected = None if replica.is_down else replica.model
        with suppress(NotFoundError, UnavailableError):
            followed = follower.wait_for_model(followed.version if followed else 0, timeout_seconds=0) or followed
        if expected:
            assert (followed, follower.is_model_confirmed()) == (expected, True)
        elif followed:
            assert not follower.is_model_confirmed()
        for client in reader, create_client():
            if expected:
                assert (model := client.get_model()) == expected and client.is_model_confirmed()
                assert model.get_id_arrays()["ad"][1] == np.float32(version + expected.intercept)
                continue
            with suppress(UnavailableError) if replica.is_down else pytest.raises(NotFoundError):
                client.get_model()
            assert not client.is_model_confirmed()


def test_cluster_replaces_a_cached_model_of_the_same_version(replica, tmp_path):
    other = Client(replica.url, TOKEN, cache_directory=tmp_path).get_model()
    replica.model, replica.is_down = build_id_model(5, -3.0), True
    client = Client(replica.url, TOKEN, cache_directory=tmp_path)
    models = client.follow_models()
    assert (next(models), client.is_model_confirmed()) == (other, False)
    replica.is_down = False
    assert client.get_model() == Model.load(tmp_path / "model-default/5/model.json") == replica.model
    assert (next(models), client.is_model_confirmed()) == (replica.model, True)


def test_damaged_cache_is_not_served_during_an_outage(replica, tmp_path):
    (path := tmp_path / "model-default/5/model.json").parent.mkdir(parents=True)
    replica.model.save(path)  # As release 0.5.0 did, without a checksum.
    for replica.is_down in True, False:
        assert Client(replica.url, TOKEN, cache_directory=tmp_path).get_model() == replica.model
    path.write_text(path.read_text().replace('"intercept": -1', '"intercept": -5'))
    replica.is_down = True
    with pytest.raises(UnavailableError):
        Client(replica.url, TOKEN, cache_directory=tmp_path, timeout_seconds=0).get_model()


def test_replaced_model_is_unconfirmed_during_a_failing_download(replica):
    client = Client(replica.url, TOKEN, timeout_seconds=600, request_timeout_seconds=1)
    client.get_model()
    replica.model, replica.before_download = build_id_model(6), lambda: setattr(replica, "is_down", True)
    with ThreadPoolExecutor() as executor:
        model = executor.submit(client.wait_for_model, 5)
        try:
            wait_until(lambda: not client.is_model_confirmed())
        finally:
            replica.before_download = lambda: setattr(replica, "is_down", False)
        assert (model.result(), client.is_model_confirmed()) == (replica.model, True)


@pytest.mark.parametrize("allow_unconfirmed", [False, True])
@pytest.mark.parametrize("read_model", [Client.get_model, Client.wait_for_model])
def test_read_continues_with_the_successor_of_a_pruned_version(replica, read_model, allow_unconfirmed):
    client = Client(replica.url, TOKEN, allow_unconfirmed=allow_unconfirmed)
    replica.before_download = lambda: setattr(replica, "model", build_id_model(6))
    assert (read_model(client).version, client.is_model_confirmed()) == (6, True)


@pytest.mark.parametrize("mode", ["plain", "allow_unconfirmed", "cache_directory"])
def test_new_follower_waits_if_its_first_model_is_deleted_and_pruned_during_the_download(replica, tmp_path, mode):
    options = {"allow_unconfirmed": mode != "plain", "cache_directory": tmp_path if mode == "cache_directory" else None}
    client, replica.before_download = Client(replica.url, TOKEN, **options), lambda: setattr(replica, "model", None)
    assert client.wait_for_model(timeout_seconds=0) is None
    replica.model = build_id_model(6)
    with pytest.raises(NotFoundError):
        client.get_model()
    replica.model, replica.before_download = build_id_model(7), lambda: None
    assert client.wait_for_model(timeout_seconds=0) == replica.model


def test_response_that_is_cut_at_any_byte_fails_over(replica):
    for offset in range(150):
        replica.cut_offsets = [offset]
        assert next(Client(replica.url, TOKEN).follow_models()) == replica.model


def test_follower_outlasts_the_refusals_of_a_proxy(replica):
    replica.statuses = [408, 429]
    assert next(Client(replica.url, TOKEN).follow_models()) == replica.model


def test_unconfirmed_start_downloads_from_the_replica_that_answered(replica, monkeypatch):
    replica.extra_headers, targets, send_request = [f"{UNCONFIRMED_HEADER}: true"], [], Endpoint.send_request

    def send_or_time_out(endpoint, method, target, body, **options):
        if endpoint.url == replica.url:
            return send_request(endpoint, method, target, body, **options)
        targets.append(target)
        raise TimeoutError

    monkeypatch.setattr(Endpoint, "send_request", send_or_time_out)
    for _ in range(20):
        client = Client(
            [*(f"{replica.url}/frozen-{index}" for index in range(4)), replica.url], TOKEN, allow_unconfirmed=True
        )
        assert client.get_model() == replica.model
    assert targets and not any("coefficients" in target for target in targets)


def test_model_of_a_write_can_score(replica):
    client = Client(replica.url, TOKEN)
    for model in (
        client.revert_model(1),
        client.promote_candidate(1),
        client.override_gate("a"),
        client.reset_watermark(),
    ):
        assert model.compute_margins({"x": 1.0, "ad": 0}) == [4.0]


def test_child_that_is_forked_during_a_cache_write_can_read(replica, tmp_path):
    client, save_model = Client(replica.url, TOKEN, cache_directory=tmp_path), Model.save
    child = multiprocessing.get_context("fork").Process(target=client.get_model)

    def fork_and_save(model, path):
        if multiprocessing.current_process() is not child:
            child.start()
        save_model(model, path)

    with mock.patch.object(Model, "save", fork_and_save):
        client.get_model()
    child.join(60)
    exit_code = child.exitcode
    child.kill()
    assert exit_code == 0


def test_deletion_ends_a_held_poll(start_cluster, tmp_path):
    for hour in 1, 2:
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=1)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    operator = Client(cluster.urls, cluster.operator_token, model="clicks")
    version = operator.wait_for_retrain(operator.submit_retrain("hour-1")).version
    plain = Client(cluster.urls, cluster.reader_token, model="clicks")
    caching = Client(cluster.urls, cluster.reader_token, model="clicks", cache_directory=tmp_path / "cache")
    for client in [plain, caching] * 2:
        assert client.wait_for_model(version, timeout_seconds=0) is None
        assert client.get_model().version == version
    with ThreadPoolExecutor() as executor:
        models = [executor.submit(client.wait_for_model, version, timeout_seconds=90) for client in (plain, caching)]
        operator.delete_model("clicks")
        with pytest.raises(NotFoundError, match="the model was deleted"):
            models[1].result(30)
        wait_until(lambda: not plain.is_model_confirmed())
        assert operator.wait_for_retrain(operator.submit_retrain("hour-2")).version == models[0].result().version
        assert plain.is_model_confirmed()


def test_isolated_replica_does_not_restore_a_model_whose_deletion_was_confirmed(replica):
    client = Client(replica.url, TOKEN, timeout_seconds=0, allow_unconfirmed=True)
    deleted, replica.model = client.get_model(), None
    with pytest.raises(NotFoundError):
        client.get_model()
    replica.model, replica.extra_headers = deleted, [f"{UNCONFIRMED_HEADER}: true"]
    with pytest.raises(NotFoundError):
        client.get_model()
    replica.model = build_id_model(deleted.version + 1)  # It may also precede the deletion.
    with pytest.raises(NotFoundError):
        client.get_model()
    replica.extra_headers = []
    assert client.get_model() == replica.model
    replica.model, replica.extra_headers = build_id_model(deleted.version + 2), [f"{UNCONFIRMED_HEADER}: true"]
    assert client.get_model() == replica.model


def create_ordered_client(monkeypatch, request_order, poll_order, **options):
    """Return a client with `allow_unconfirmed` that tries the replicas in the given orders."""
    orders = iter([[item.url for item in order] for order in (request_order, poll_order)])

    def create_order(endpoints):
        urls = next(orders)
        return _EndpointOrder(sorted(endpoints, key=lambda endpoint: urls.index(endpoint.url)))

    monkeypatch.setattr("detnewton.client.failover._EndpointOrder", create_order)
    return Client([item.url for item in request_order], TOKEN, timeout_seconds=0, allow_unconfirmed=True, **options)


@pytest.mark.parametrize("has_version_header", [False, True])
@pytest.mark.parametrize(("request_step", "poll_step"), list(itertools.product([1, -1], repeat=2)))
def test_follower_drops_an_isolated_replicas_model_that_the_quorum_has_deleted(
    replica, isolated_replica, monkeypatch, request_step, poll_step, has_version_header
):
    replicas, replica.has_version_header = [replica, isolated_replica], has_version_header
    client = create_ordered_client(monkeypatch, replicas[::request_step], replicas[::poll_step])
    isolated_replica.is_isolated = False
    assert (client.get_model().version, client.is_model_confirmed()) == (5, True)
    replica.model, isolated_replica.model, isolated_replica.is_isolated = None, build_id_model(9), True
    assert (client.wait_for_model(5, timeout_seconds=0), client.is_model_confirmed()) == (None, False)
    with mock.patch.object(Endpoint, "send_request", autospec=True, side_effect=Endpoint.send_request) as send_request:
        assert client.wait_for_model(5, timeout_seconds=0) is None
    polls = [call.args for call in send_request.call_args_list if "wait=" in call.args[2]]
    assert polls[-1][0].url == replica.url, "the isolated replica would answer each poll at once"
    replica.model = build_id_model(10)
    assert (client.wait_for_model(5, timeout_seconds=0), client.is_model_confirmed()) == (replica.model, True)


def test_new_client_drops_an_isolated_replicas_model_that_the_quorum_has_deleted(
    replica, isolated_replica, monkeypatch
):
    replica.model, replicas = None, [isolated_replica, replica]
    with pytest.raises(NotFoundError):
        create_ordered_client(monkeypatch, replicas, replicas).get_model()
    assert create_ordered_client(monkeypatch, replicas, replicas).wait_for_model(0, timeout_seconds=0) is None


def test_empty_answer_before_the_first_publication_is_no_deletion(replica, isolated_replica, monkeypatch):
    replica.statuses, replicas = [204], [isolated_replica, replica]
    client = create_ordered_client(monkeypatch, replicas, replicas)
    assert (next(client.follow_models()), client.is_model_confirmed()) == (replica.model, True)


@pytest.mark.parametrize("allow_unconfirmed", [False, True])
@pytest.mark.parametrize("empty_answer_count", [1, 2])
def test_empty_answer_does_not_withdraw_a_model_that_another_thread_has_read_since(
    replica, monkeypatch, allow_unconfirmed, empty_answer_count
):
    client = Client(replica.url, TOKEN, timeout_seconds=0, allow_unconfirmed=allow_unconfirmed)
    client.get_model()
    replica.model, send_request, counts = None, Endpoint.send_request, itertools.count(1)

    def publish_before_answer_arrives(endpoint, *arguments, **options):
        response = send_request(endpoint, *arguments, **options)
        if response.status == 204 and next(counts) == empty_answer_count:
            replica.model = build_id_model(8)
            client.get_model()
        return response

    monkeypatch.setattr(Endpoint, "send_request", publish_before_answer_arrives)
    model = client.wait_for_model(5, timeout_seconds=0)
    assert client.is_model_confirmed()
    assert (model or client.wait_for_model(5, timeout_seconds=0)) == replica.model


@expect_known_issue("the client keeps the version that it has loaded from the directory")
def test_deleting_another_deployments_cache_ends_the_error(replica, tmp_path):
    Client(replica.url, TOKEN, cache_directory=tmp_path / "cache").get_model()
    replica.model, model = build_id_model(3), None
    client = Client(replica.url, TOKEN, cache_directory=tmp_path / "cache")
    with pytest.raises(NotFoundError, match="Delete that directory"):
        client.get_model()
    shutil.rmtree(tmp_path / "cache")
    with suppress(NotFoundError):
        model = client.get_model()
    check_expectation(model == replica.model, model)


@expect_known_issue("an unconfirmed model is saved before the other replicas have answered")
def test_empty_cache_does_not_receive_a_model_that_the_quorum_has_deleted(
    replica, isolated_replica, monkeypatch, tmp_path
):
    monkeypatch.setattr("detnewton.client.failover.HEDGE_DELAY_SECONDS", 60)
    replica.model, replicas = None, [isolated_replica, replica]
    with pytest.raises(NotFoundError):
        create_ordered_client(monkeypatch, replicas, replicas, cache_directory=tmp_path).get_model()
    check_expectation(not (paths := list(tmp_path.rglob("model.json"))), paths)
