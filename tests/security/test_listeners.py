"""What a request without a valid token does to a replica's and a relay's process."""

import contextlib
import gzip
import http.client
import socket
import ssl
from types import SimpleNamespace

import pytest

from detnewton.cluster.ports import HOST, PortReservations
from testing.commands import COMMAND, run_command
from testing.deployment import bootstrap_deployment
from testing.processes import run_process
from testing.waiting import wait_until


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("listeners")
    log_path = directory / "nodes.log"
    with contextlib.ExitStack() as stack:
        reservations, log = stack.enter_context(PortReservations()), stack.enter_context(log_path.open("a"))
        ports = {name: reservations.reserve_free_port() for name in ("replica-0", "relay-0")}
        addresses = "--replica", f"{HOST}:{ports['replica-0']}", "--relay", f"east={HOST}:{ports['relay-0']}"
        result = run_command("init", directory, *addresses, "--data", directory)
        assert result.returncode == 0, result.stderr
        context = ssl.create_default_context(cafile=directory / "credentials/ca.crt")

        def open_connection(name):
            return context.wrap_socket(socket.create_connection((HOST, ports[name]), 60), server_hostname=HOST)

        def is_listening(name):
            with contextlib.suppress(ConnectionError), open_connection(name):
                return True
            return False

        for command, name in ("coordinator", "replica-0"), ("relay", "relay-0"):
            arguments = [*COMMAND, command, "--config", directory / "deployment.toml", "--name", name]
            stack.enter_context(run_process(arguments, stderr=log))
            wait_until(lambda name=name: is_listening(name))
        bootstrap_deployment(directory / "deployment.toml")
        token = (directory / "credentials/operator.token").read_text().strip()
        yield SimpleNamespace(open_connection=open_connection, log_path=log_path, token=token)


def send_bytes(connection, request_line, headers, body=b""):
    lines = [f"{request_line} HTTP/1.1", "Host: localhost", f"Content-Length: {len(body)}", *headers, "", ""]
    connection.sendall("\r\n".join(lines).encode() + body)
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        return response.status, response.read().decode()


@pytest.mark.parametrize("name", ["replica-0", "relay-0"])
@pytest.mark.parametrize("encoding", ["gzip", "deflate"])
def test_refused_body_is_not_decompressed(deployment, name, encoding):
    """The body is invalid in `encoding`, so a decompressor would fail, and the server would close the connection."""
    with deployment.open_connection(name) as connection:
        status, _ = send_bytes(connection, "POST /v1/retrains", [f"Content-Encoding: {encoding}"], b"\xff" * 100)
        assert status in (401, 404, 503)
        assert send_bytes(connection, "GET /healthz", [])[0] == 200


def test_compressed_body_with_a_token_is_refused_by_name(deployment):
    headers = [f"Authorization: Bearer {deployment.token}", "Content-Encoding: gzip"]
    with deployment.open_connection("replica-0") as connection:
        status, body = send_bytes(connection, "POST /v1/models/revert", headers, gzip.compress(b'{"version": 1}'))
    assert status == 400
    assert "must not be compressed" in body


@pytest.mark.parametrize("name", ["replica-0", "relay-0"])
@pytest.mark.parametrize("template", ["Authorization: Bearer {}\r", "Authorization: Bearer\n{}", "X-Key: {}\0", "{} :"])
def test_malformed_header_is_not_logged(deployment, name, template):
    start = len(deployment.log_path.read_text())
    with deployment.open_connection(name) as connection:
        assert send_bytes(connection, "GET /v1/status", [template.format(deployment.token)])[0] == 400
    log = deployment.log_path.read_text()[start:]
    assert deployment.token[:16] not in log
    assert f"from {HOST}: malformed HTTP" in log
