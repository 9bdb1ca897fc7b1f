"""A loopback proxy in front of an S3 server, which records requests and adds latency, a bandwidth limit and faults."""

import http.client
import random
import threading
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

import boto3

HOST = "127.0.0.1"
BUCKET = "clicks"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
_BLOCK_BYTES = 2**20


@dataclass
class Request:
    operation: str
    """LIST or the HTTP method."""
    path: str
    authorization: str
    status: int = 0
    byte_count: int = 0


def format_uri(port, path, credentials=f"{ACCESS_KEY}:{SECRET_KEY}@"):
    return f"s3://{credentials}{BUCKET}/{path}?endpoint_override={HOST}:{port}&scheme=http&region=us-east-1"


def create_client(port):
    keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
    return boto3.client("s3", "us-east-1", endpoint_url=f"http://{HOST}:{port}", **keys)


class StoreProxy(ThreadingHTTPServer):
    """Serves inside a `with` block. Its attributes may be changed meanwhile."""

    request_queue_size = 1024

    def __init__(self, upstream_port, latency_seconds=0.0, bytes_per_second=float("inf")):
        super().__init__((HOST, 0), _Handler)
        self.upstream_port, self.latency_seconds = upstream_port, latency_seconds
        self.bytes_per_second = bytes_per_second
        """Of each connection."""
        self.failure_share, self.failure = 0.0, (503, "SlowDown")
        self.failing_key = ""
        """Only requests whose access key contains this text fail."""
        self.truncation_count = 0
        """The number of further GET responses that end after half of their body."""
        self.listing_pages = []
        """The bodies that answer the next LIST requests, with status 200."""
        self.generator = random.Random(0)
        self.requests = []

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def pop_requests(self):
        requests, self.requests = self.requests, []
        return requests


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.upstream = http.client.HTTPConnection(HOST, self.server.upstream_port)
        with closing(self.upstream), suppress(ConnectionError):
            super().handle()

    def forward_request(self):
        proxy, url = self.server, urlsplit(self.path)
        operation = "LIST" if "list-type" in url.query else self.command
        proxy.requests.append(request := Request(operation, unquote(url.path), self.headers.get("Authorization", "")))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(proxy.latency_seconds)
        if proxy.generator.random() < proxy.failure_share and proxy.failing_key in request.authorization:
            request.status, code = proxy.failure
            content = b"" if operation == "HEAD" else f"<Error><Code>{code}</Code></Error>".encode()
            self._send_headers(request.status, [("Content-Length", len(content))])
            self.wfile.write(content)
            return
        if operation == "LIST" and proxy.listing_pages:
            content = proxy.listing_pages.pop(0)
            self._send_headers(200, [("Content-Length", len(content))])
            self.wfile.write(content)
            return
        self.upstream.request(self.command, self.path, body or None, dict(self.headers))
        with self.upstream.getresponse() as response:
            request.status = response.status
            headers = [header for header in response.getheaders() if header[0].lower() != "transfer-encoding"]
            self._send_headers(response.status, headers + [("Connection", "close")] * (response.length is None))
            if operation == "GET" and proxy.truncation_count:
                proxy.truncation_count -= 1
                self.wfile.write(response.read(response.length // 2))
                raise ConnectionAbortedError
            start_time = time.monotonic()
            while block := response.read(_BLOCK_BYTES):
                request.byte_count += len(block)
                time.sleep(max(start_time + request.byte_count / proxy.bytes_per_second - time.monotonic(), 0))
                self.wfile.write(block)

    do_GET = do_HEAD = do_PUT = forward_request

    def _send_headers(self, status, headers):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, str(value))
        self.end_headers()
