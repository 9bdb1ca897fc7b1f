"""Trains from a mock S3 store whose request limit all workers share. See journal/decisions/store-throttling.md.

Run `python -m experiments.shared_rate_limit WORKER_COUNT REQUESTS_PER_SECOND FILE_COUNT` in the repository's root.
It prints the duration of the downloads over that of one request for each file at the limit.
"""

import argparse
import hashlib
import io
import os
import tempfile
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit

from testing.commands import run_command
from testing.object_store import BUCKET, HOST, format_uri

SNAPSHOT = "root/hour-1"
LATENCY_SECONDS, ROW_COUNT, DISTINCT_FILE_COUNT, PAGE_KEY_COUNT = 0.03, 200, 50, 1000
SKIPPED_DOWNLOAD_COUNT = 10
"""The first downloads are the leader's samples of the schema, which precede the workers' loads."""


class ThrottledStore(ThreadingHTTPServer):
    """A read-only bucket on loopback, behind a token bucket that holds one second of requests."""

    request_queue_size = 1024

    def __init__(self, objects, requests_per_second):
        super().__init__((HOST, 0), RequestHandler)
        self.objects, self.requests_per_second = objects, requests_per_second
        self.lock = threading.Lock()
        self.token_count, self.refill_time = requests_per_second, time.monotonic()
        self.request_counts = Counter()
        self.download_times = []

    def admit_request(self, operation):
        with self.lock:
            now = time.monotonic()
            self.token_count += self.requests_per_second * (now - self.refill_time)
            self.token_count, self.refill_time = min(self.token_count, self.requests_per_second), now
            if self.token_count < 1:
                self.request_counts["refused"] += 1
                return False
            self.token_count -= 1
            self.request_counts[operation] += 1
            if operation == "GET":
                self.download_times.append(now)
            return True

    def encode_listing(self, query):
        prefix, delimiter = query.get("prefix", ""), query.get("delimiter")
        previous_name = query.get("continuation-token") or query.get("start-after", "")
        names = set()
        for key in self.objects:
            if key.startswith(prefix):
                delimiter_index = key.find(delimiter, len(prefix)) if delimiter else -1
                names.add(key if delimiter_index < 0 else key[: delimiter_index + 1])
        names = sorted(name for name in names if name > previous_name)
        page = names[: int(query.get("max-keys", PAGE_KEY_COUNT))]
        is_truncated = len(page) < len(names)
        elements = [f"<Name>{BUCKET}</Name><Prefix>{escape(prefix)}</Prefix><KeyCount>{len(page)}</KeyCount>"]
        elements.append(f"<IsTruncated>{str(is_truncated).lower()}</IsTruncated>")
        if is_truncated:
            elements.append(f"<NextContinuationToken>{page[-1]}</NextContinuationToken>")
        for name in page:
            if name in self.objects:
                elements.append(
                    f"<Contents><Key>{name}</Key><LastModified>2027-01-01T00:00:00.000Z</LastModified>"
                    f"<ETag>{compute_etag(self.objects[name])}</ETag><Size>{len(self.objects[name])}</Size></Contents>"
                )
            else:
                elements.append(f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>")
        namespace = "http://s3.amazonaws.com/doc/2006-03-01/"
        return f'<ListBucketResult xmlns="{namespace}">{"".join(elements)}</ListBucketResult>'.encode()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer_request(self):
        url = urlsplit(self.path)
        query = dict(parse_qsl(url.query))
        operation = "LIST" if "list-type" in query else self.command
        content = self.server.objects.get(unquote(url.path).removeprefix(f"/{BUCKET}/"))
        time.sleep(LATENCY_SECONDS)
        if not self.server.admit_request(operation):
            self.send_content(503, b"<Error><Code>SlowDown</Code></Error>", {})
        elif operation == "LIST":
            self.send_content(200, self.server.encode_listing(query), {})
        elif content is None:
            self.send_content(404, b"<Error><Code>NoSuchKey</Code></Error>", {})
        else:
            self.send_object(content)

    do_GET = do_HEAD = answer_request

    def send_object(self, content):
        headers = {"ETag": compute_etag(content), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if "Range" not in self.headers:
            self.send_content(200, content, headers)
            return
        first, last = self.headers["Range"].removeprefix("bytes=").split("-")
        start = int(first) if first else max(len(content) - int(last), 0)
        stop = min(int(last) + 1, len(content)) if first and last else len(content)
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(content)}"
        self.send_content(206, content[start:stop], headers)

    def send_content(self, status, content, headers):
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(len(content))}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)


def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def encode_random_file(seed):
    generator = np.random.default_rng(seed)
    x, y = generator.normal(size=(2, ROW_COUNT))
    labels = generator.random(ROW_COUNT) < expit(x - 0.5 * y - 1)
    buffer = io.BytesIO()
    pq.write_table(pa.table({"x": x, "y": y, "label": labels.astype(np.int32)}), buffer)
    return buffer.getvalue()


def run_experiment(worker_count, requests_per_second, file_count):
    contents = [encode_random_file(seed) for seed in range(DISTINCT_FILE_COUNT)]
    objects = {f"{SNAPSHOT}/part-{index:05}.parquet": contents[index % len(contents)] for index in range(file_count)}
    objects[f"{SNAPSHOT}/_SUCCESS"] = b""
    environment = {"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.devnull, "NO_PROXY": "*"}
    with ThrottledStore(objects, requests_per_second) as store, tempfile.TemporaryDirectory() as directory:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        options = ["--workers", worker_count, "--memory-limit", "100MB", "--output", Path(directory) / "model.json"]
        result = run_command("train", format_uri(store.server_port, SNAPSHOT), *options, env=environment)
        store.shutdown()
    if result.returncode != 0:
        raise SystemExit(result.stderr)
    download_seconds = store.download_times[-1] - store.download_times[SKIPPED_DOWNLOAD_COUNT]
    limit_seconds = file_count / requests_per_second
    refused_share = store.request_counts["refused"] / store.request_counts.total()
    print(f"requests: {dict(store.request_counts)}; {refused_share:.1%} refused")
    print(f"downloads: {download_seconds:.1f} s, {download_seconds / limit_seconds:.2f} times the limit's time")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for argument_name in ("worker_count", "requests_per_second", "file_count"):
        parser.add_argument(argument_name, type=int)
    run_experiment(**vars(parser.parse_args()))
