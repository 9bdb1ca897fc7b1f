"""Reads from a loopback Azure endpoint whose first download is incomplete."""

import multiprocessing
import re
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from detnewton.cluster.ports import HOST
from detnewton.readers.names import FileFormat
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.locations import resolve_uri
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until

CONTENT = b"x,label\n" + b"1,0\n2,1\n" * 1000
BLOB_HEADERS = {
    "ETag": '"1"',
    "Last-Modified": "Fri, 04 Oct 2024 01:00:00 GMT",
    "x-ms-creation-time": "Fri, 04 Oct 2024 01:00:00 GMT",
    "x-ms-blob-type": "BlockBlob",
    "x-ms-server-encrypted": "true",
}
RETRY_TIMEOUT_SECONDS = 15
"""Three times the read timeout of S3. The socket timeout of Arrow's Azure client is at least 60 s."""


@contextmanager
def serve_blob(sends_half, closes_connection):
    """Yield the blob's URI, and an event for the first download, which gets half of its body or no response."""
    has_failed = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_headers(self, status, headers):
            self.send_response(status)
            for name, value in (BLOB_HEADERS | headers).items():
                self.send_header(name, value)
            self.end_headers()

        def do_HEAD(self):
            self.send_headers(200, {"Content-Length": len(CONTENT)})

        def do_GET(self):
            start, last = map(int, re.findall(r"\d+", self.headers["x-ms-range"]))
            body, is_first = CONTENT[start : last + 1], not has_failed.is_set()
            has_failed.set()
            if sends_half or not is_first:
                headers = {"Content-Length": len(body), "Content-Range": f"bytes {start}-{last}/{len(CONTENT)}"}
                self.send_headers(206, headers)
                self.wfile.write(body[: len(body) // 2] if is_first else body)
            self.close_connection = is_first and closes_connection

    with ThreadingHTTPServer((HOST, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"abfs://account@{HOST}:{server.server_port}/clicks/a.csv?enable_tls=false&sig=test", has_failed
        finally:
            server.shutdown()


def read_blob(uri):
    store, path = resolve_uri(uri)
    return b"".join(store.read_blocks(DataFile(store, path, len(CONTENT), 0, FileFormat.CSV, ""), 0, len(CONTENT)))


@pytest.mark.parametrize("sends_half", [False, True], ids=["no_response", "half_body"])
@pytest.mark.parametrize(
    "closes_connection",
    [True, pytest.param(False, marks=expect_known_issue("Arrow's Azure client has no option for its timeout"))],
    ids=["closed", "silent"],
)
def test_incomplete_download_is_repeated_within_seconds(closes_connection, sends_half):
    """The read runs in a process, because a stalled thread cannot be ended."""
    context = multiprocessing.get_context("spawn")
    with serve_blob(sends_half, closes_connection) as (uri, has_failed), context.Pool(1) as pool:
        result = pool.apply_async(read_blob, (uri,))
        wait_until(lambda: has_failed.is_set() or result.ready())
        result.wait(RETRY_TIMEOUT_SECONDS)
        check_expectation(result.ready(), f"no result after {RETRY_TIMEOUT_SECONDS} s")
        assert result.get() == CONTENT and has_failed.is_set()
