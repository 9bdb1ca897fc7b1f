"""Reads from a loopback Azure endpoint whose downloads or listings are incomplete."""

import itertools
import multiprocessing
import re
import threading
from contextlib import contextmanager, suppress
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


@contextmanager
def serve_listing(is_failure, failure_body=b"<Error><Code>InternalError</Code></Error>"):
    """Yield the URI of a directory with two pages. `is_failure` gets the index of each request for the second."""
    request_indexes = itertools.count()

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            """The status of an account without a hierarchical namespace."""
            self.send_error(400)

        def do_GET(self):
            name, marker = ("b", "") if "marker=" in self.path else ("a", "next")
            properties = (
                f"<Last-Modified>{BLOB_HEADERS['Last-Modified']}</Last-Modified><Content-Length>9</Content-Length>"
            )
            blobs = f"<Blobs><Blob><Name>d/{name}.csv</Name><Properties>{properties}</Properties></Blob></Blobs>"
            body = f"<EnumerationResults>{blobs}<NextMarker>{marker}</NextMarker></EnumerationResults>".encode()
            body = failure_body if name == "b" and is_failure(next(request_indexes)) else body
            self.send_response(200)
            self.send_header("Content-Type", "application/xml")
            self.send_header("x-ms-request-id", "1")
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer((HOST, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"abfs://account@{HOST}:{server.server_port}/clicks/d?enable_tls=false&sig=test"
        finally:
            server.shutdown()


def list_names(uri):
    store, path = resolve_uri(uri)
    return sorted(store.list_directory(path))


@pytest.mark.parametrize("failure_index", [0, 1, 2])
def test_listing_is_complete_after_one_error_document(failure_index):
    with serve_listing(lambda index: index == failure_index) as uri:
        assert list_names(uri) == ["a.csv", "b.csv"]


@expect_known_issue("Arrow returns the same entries as for a directory that ends at that page")
def test_listing_is_complete_or_fails_if_it_is_always_cut_at_one_page():
    with serve_listing(lambda _index: True) as uri, suppress(ConnectionError):
        check_expectation((names := list_names(uri)) == ["a.csv", "b.csv"], names)


@expect_known_issue("an exception of Azure's XML parser terminates the process inside Arrow")
def test_empty_listing_page_does_not_abort_the_process():
    with serve_listing(lambda _index: True, b"") as uri:
        process = multiprocessing.get_context("spawn").Process(target=list_names, args=(uri,))
        process.start()
        process.join()
    check_expectation(process.exitcode >= 0, process.exitcode)
