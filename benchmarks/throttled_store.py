"""A read-only S3 endpoint on loopback. Each access key has its own bandwidth limit, like a machine's network link."""

import asyncio
import math
import multiprocessing
import os
import re
import socket
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

from aiohttp import web

from testing.object_store import BUCKET, HOST

_BLOCK_BYTES = 2**17
_BURST_SECONDS = 0.02
_OBJECT_HEADERS = {"ETag": '"1"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
_OBJECT_FIELDS = '<ETag>"1"</ETag><LastModified>2026-01-01T00:00:00Z</LastModified>'


class ThrottledStore:
    """Serves the directory `root` as the prefix of that name."""

    def __init__(self, root, bytes_per_second, port, served_byte_count):
        self.uri = f"s3://{BUCKET}/{root.name}?region=us-east-1&scheme=http&endpoint_override={HOST}:{port}"
        self._root, self._bytes_per_second, self._served_byte_count = (
            root.resolve(),
            bytes_per_second,
            served_byte_count,
        )
        self._send_times = defaultdict(float)

    def get_served_byte_count(self):
        return self._served_byte_count.value

    def serve_requests(self, listener):
        application = web.Application()
        application.add_routes(web.get(path, self._list_objects) for path in (f"/{BUCKET}", f"/{BUCKET}/"))
        application.add_routes([web.get(f"/{BUCKET}/{{key:.+}}", self._get_object)])
        web.run_app(application, sock=listener, print=None)

    async def _list_objects(self, request):
        directory, is_recursive = (
            (self._root.parent / request.query["prefix"]).resolve(),
            "delimiter" not in request.query,
        )
        paths, elements = directory.glob("**/*" if is_recursive else "*"), []
        for path in sorted(paths) if directory.is_relative_to(self._root) else ():
            key = path.relative_to(self._root.parent)
            if path.is_file():
                elements.append(
                    f"<Contents><Key>{key}</Key><Size>{path.stat().st_size}</Size>{_OBJECT_FIELDS}</Contents>"
                )
            elif not is_recursive:
                elements.append(f"<CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>")
        body = f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(elements)}</ListBucketResult>"
        return web.Response(text=body)

    async def _get_object(self, request):
        path = Path(os.path.normpath(self._root.parent / request.match_info["key"]))  # It may be a symbolic link.
        if not (path.is_relative_to(self._root) and path.is_file()):
            return web.Response(status=404)
        start, stop, _ = request.http_range.indices(size := path.stat().st_size)
        headers = _OBJECT_HEADERS | {"Content-Length": str(stop - start)}
        if request.method == "HEAD":
            return web.Response(headers=headers)
        response = web.StreamResponse(
            status=206, headers=headers | {"Content-Range": f"bytes {start}-{stop - 1}/{size}"}
        )
        access_key = re.search(r"Credential=([^/]+)", request.headers["Authorization"])[1]
        with path.open("rb") as file, suppress(ConnectionError):
            await response.prepare(request)
            if math.isinf(self._bytes_per_second):  # The loop below would limit all clients together to 0.7 GB/s.
                await asyncio.get_running_loop().sendfile(request.transport, file, start, stop - start)
                self._served_byte_count.value += stop - start
                return response
            for offset in range(start, stop, _BLOCK_BYTES):
                block = os.pread(file.fileno(), min(_BLOCK_BYTES, stop - offset), offset)
                start_time = max(self._send_times[access_key], time.monotonic() - _BURST_SECONDS)
                self._send_times[access_key] = start_time + len(block) / self._bytes_per_second
                await asyncio.sleep(self._send_times[access_key] - time.monotonic())
                await response.write(block)
                self._served_byte_count.value += len(block)
        return response


@contextmanager
def run_store(root, bytes_per_second):
    """Yield a `ThrottledStore` that runs in a process of its own."""
    context = multiprocessing.get_context("spawn")
    with socket.create_server((HOST, 0), backlog=1024) as listener:
        store = ThrottledStore(root, bytes_per_second, listener.getsockname()[1], context.RawValue("q", 0))
        process = context.Process(target=store.serve_requests, args=(listener,), daemon=True)
        process.start()
        try:
            yield store
        finally:
            process.kill()
            process.join()


def build_environment(access_key):
    """Return the environment of a process that has a link of its own."""
    variables = {
        "AWS_ACCESS_KEY_ID": access_key,
        "AWS_SECRET_ACCESS_KEY": "static",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    return os.environ | variables | dict.fromkeys(("no_proxy", "NO_PROXY"), HOST)
