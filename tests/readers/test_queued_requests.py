"""An S3 request that gets no response while the store serves other downloads."""

import re
import select
import threading
from contextlib import suppress
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

from detnewton.readers.names import FileFormat
from detnewton.readers.stores import s3_store
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.locations import resolve_uri
from testing.known_issues import check_expectation, expect_known_issue
from testing.object_store import HOST, format_uri

CONTENT = bytes(range(251)) * 1000
TIMEOUT_PATTERN = "(?i)timed ?out"
DELAY_SECONDS = 15
ATTEMPT_SECONDS = 20
"""The simulated duration of a request that times out with all its retries."""


class ScriptedHandler(BaseHTTPRequestHandler):
    """Treats each request for the key `queued` as the next of `server.actions`, and serves all other requests."""

    def do_GET(self):
        server, action = self.server, "serve"
        if self.path.endswith("/queued"):
            server.request_count += 1
            action = next(server.actions, "serve")
        if action == "delay":
            is_abandoned = select.select([self.connection], [], [], DELAY_SECONDS)[0]
            action = "stall" if is_abandoned else "serve"
        if action != "serve":
            server.now += ATTEMPT_SECONDS
            server.use_store()
        if action == "refuse":
            return self.send_error(503)
        if action != "stall":
            start, last = map(int, re.findall(r"\d+", self.headers.get("Range", f"0-{len(CONTENT) - 1}")))
            body = CONTENT[start : last + 1]
            self.send_response(206 if "Range" in self.headers else 200)
            self.send_header("Content-Range", f"bytes {start}-{last}/{len(CONTENT)}")
            self.send_header("Content-Length", len(body))
            self.send_header("Last-Modified", "Fri, 04 Oct 2024 01:00:00 GMT")
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body if action == "serve" else body[: len(body) * 2 // 3])
        if action != "serve":
            self.rfile.read()  # Returns when the client has timed out.
        return None

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


def read_object(server, key, version='"1"'):
    store, path = resolve_uri(format_uri(server.server_port, key, server.credentials))
    return b"".join(store.read_blocks(DataFile(store, path, len(CONTENT), 0, FileFormat.CSV, version), 0, len(CONTENT)))


def find_object(server, key):
    store, path = resolve_uri(format_uri(server.server_port, key, server.credentials))
    return store.find_file(path)


@pytest.fixture
def server(monkeypatch, isolate_client, tmp_path):
    """`use_store` runs during each failing request, and by default downloads another object."""
    monkeypatch.setattr(s3_store, "_TIMEOUT", timedelta(seconds=3))
    monkeypatch.setitem(s3_store._RETRY_CONFIG, "max_retries", 0)
    with ThreadingHTTPServer((HOST, 0), ScriptedHandler) as server:
        server.now, server.request_count, server.use_store = 0, 0, lambda: read_object(server, "other")
        server.credentials = f"{tmp_path.name}:secret@"  # Clients are cached by URI, and ports are reused.
        monkeypatch.setattr(s3_store, "time", SimpleNamespace(monotonic=lambda: server.now), raising=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("actions", [["stall", "stall"], ["stall_in_body", "stall"]], ids="-".join)
def test_download_is_repeated_while_other_downloads_advance(server, actions):
    server.actions = iter(actions)
    assert read_object(server, "queued") == CONTENT


def test_metadata_request_is_repeated_while_downloads_advance(server):
    server.actions = iter(["stall"])
    assert find_object(server, "queued").size == len(CONTENT)


def test_hung_object_fails_after_two_minutes_although_other_downloads_advance(server):
    server.actions = iter(["stall"] * 10)
    with pytest.raises(ConnectionError, match=TIMEOUT_PATTERN):
        read_object(server, "queued")
    assert server.now == 120


def test_request_is_not_repeated_if_only_metadata_requests_succeed(server):
    read_object(server, "other")
    server.actions, server.use_store = iter(["stall"]), lambda: find_object(server, "other")
    with pytest.raises(ConnectionError, match=TIMEOUT_PATTERN):
        read_object(server, "queued")
    assert server.request_count == 1


def test_error_status_is_not_repeated(server):
    server.actions = iter(["refuse"])
    with pytest.raises(ConnectionError, match="503"):
        read_object(server, "queued")
    assert server.request_count == 1


def test_download_without_an_etag_is_not_resumed(server):
    server.actions = iter(["stall_in_body"])
    with pytest.raises(ConnectionError, match=TIMEOUT_PATTERN):
        read_object(server, "queued", version="1")
    assert server.request_count == 1


@expect_known_issue("a store whose queue delays every response beyond the timeout is treated as hung")
def test_download_succeeds_if_the_queue_delays_every_response(server):
    read_object(server, "other")
    server.actions, server.use_store, content = iter(["delay"] * 10), lambda: None, None
    with suppress(ConnectionError):
        content = read_object(server, "queued")
    check_expectation(content == CONTENT, "the download has timed out")
