import http.client
import http.server
import os
import threading

import pytest

from detnewton.client import endpoint as endpoint_module
from detnewton.client.endpoint import Endpoint


class PortHandler(http.server.BaseHTTPRequestHandler):
    """Answers with the client's port. After /close it closes the connection without announcing that."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = str(self.client_address[1]).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        self.close_connection = self.path == "/close"


@pytest.fixture
def endpoint():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield Endpoint(f"http://127.0.0.1:{server.server_port}", "token", None)
        server.shutdown()


@pytest.fixture(autouse=True)
def extend_idle_limit(monkeypatch):
    monkeypatch.setattr(endpoint_module, "MAX_IDLE_SECONDS", 600)


def read_client_port(endpoint, target="/"):
    return int(endpoint.send_request("GET", target, None, connect_seconds=30, response_seconds=30).body)


def test_consecutive_requests_share_a_connection(endpoint):
    assert read_client_port(endpoint) == read_client_port(endpoint)


def test_connection_closed_by_the_server_is_replaced(endpoint):
    assert read_client_port(endpoint, "/close") != read_client_port(endpoint)


def test_expired_connection_is_not_reused(endpoint, monkeypatch):
    monkeypatch.setattr(endpoint_module, "MAX_IDLE_SECONDS", 0)
    assert read_client_port(endpoint) != read_client_port(endpoint)


def test_forked_process_does_not_use_its_parents_connection(endpoint):
    parent_port = read_client_port(endpoint)
    if (process_id := os.fork()) == 0:
        exit_code = 1
        try:
            exit_code = int(read_client_port(endpoint) == parent_port)
        finally:
            os._exit(exit_code)
    assert os.waitpid(process_id, 0)[1] == 0
    assert read_client_port(endpoint) == parent_port


def test_interrupt_while_a_response_is_closed_reaches_the_caller(endpoint, monkeypatch):
    close_response = http.client.HTTPResponse.close

    def close_and_interrupt(response):
        close_response(response)
        raise KeyboardInterrupt

    monkeypatch.setattr(http.client.HTTPResponse, "close", close_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        read_client_port(endpoint)
