"""An S3 request that gets no response while the store serves other downloads."""

import threading
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from detnewton.readers.names import FileFormat
from detnewton.readers.stores import s3_store
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.locations import resolve_uri
from detnewton.readers.stores.request_retries import RETRY_SECONDS, RequestSender
from testing.object_store import HOST, format_uri
from tests.readers.buckets import VirtualClock

CONTENT = bytes(range(251))


class QueueingHandler(BaseHTTPRequestHandler):
    """Leaves the first request unanswered, and serves all others."""

    def do_GET(self):
        if next(self.server.is_first, False):
            self.server.clock.sleep(2 * RETRY_SECONDS)
            self.server.other_contents.append(read_object(self.server, "other"))
            self.rfile.read()  # Returns when the client has timed out.
            return
        self.send_response(206)
        self.send_header("Content-Range", f"bytes 0-{len(CONTENT) - 1}/{len(CONTENT)}")
        self.send_header("Content-Length", len(CONTENT))
        self.send_header("Last-Modified", "Fri, 04 Oct 2024 01:00:00 GMT")
        self.end_headers()
        self.wfile.write(CONTENT)

    def log_message(self, *_):
        pass


def read_object(server, key):
    store, path = resolve_uri(format_uri(server.server_port, key, server.credentials))
    return b"".join(store.read_blocks(DataFile(store, path, len(CONTENT), 0, FileFormat.CSV, '"1"'), 0, len(CONTENT)))


def test_download_is_repeated_while_other_downloads_advance(monkeypatch, isolate_client, tmp_path):
    clock = VirtualClock()
    monkeypatch.setattr(s3_store, "RequestSender", partial(RequestSender, clock.get_time, clock.sleep))
    with ThreadingHTTPServer((HOST, 0), QueueingHandler) as server:
        server.is_first, server.other_contents, content = iter([True]), [], None
        server.clock = clock
        server.credentials = f"{tmp_path.name}:secret@"  # Clients are cached by URI, and ports are reused.
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with suppress(ConnectionError):
            content = read_object(server, "queued")
        server.shutdown()
    assert server.other_contents == [CONTENT]
    assert content == CONTENT
