"""Clients that load a replica during a retrain: open dashboards, or readers that wait for the next model."""

import asyncio
import json
import ssl
import statistics
import time

import aiohttp
import uvloop

from benchmarks.leader_tracing import read_json_lines

STARTS_PER_SECOND = 500
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=40)


async def _refresh_dashboard(fetch_body, url):
    """Repeat the two requests of each refresh that the page never caches."""
    while True:
        await fetch_body(f"{url}/v1/status")
        await fetch_body(f"{url}/v1/retrains?model=default&limit=48")
        await asyncio.sleep(1)


async def _follow_models(fetch_body, url):
    version = 0
    while True:
        if body := await fetch_body(f"{url}/v1/models/published?after={version}&wait=30"):
            version = json.loads(body)["version"]
        await asyncio.sleep(0.1)


POLLERS = {"dashboards": _refresh_dashboard, "readers": _follow_models}


def run_pollers(kind, count, urls, token, ca_file, log_path):
    """Write the start time, the seconds, the status and the response's size of each request to `log_path`."""

    async def run_clients(log):
        async def fetch_body(url):
            start_time = time.monotonic()
            try:
                async with session.get(url) as response:
                    status, body = response.status, await response.read()
            except (aiohttp.ClientError, TimeoutError):
                status, body = 0, b""
            log.write(json.dumps([start_time, time.monotonic() - start_time, status, len(body)]) + "\n")
            return body if status == 200 else None

        async def run_client(index):
            await asyncio.sleep(index / min(count, STARTS_PER_SECOND))
            await POLLERS[kind](fetch_body, urls[index % len(urls)])

        connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file))
        headers = {"Authorization": f"Bearer {token}"}
        async with aiohttp.ClientSession(connector=connector, headers=headers, timeout=_REQUEST_TIMEOUT) as session:
            await asyncio.gather(*map(run_client, range(count)))

    with open(log_path, "a", buffering=1) as log_file:
        uvloop.run(run_clients(log_file))


def summarize_requests(log_path, start_time):
    """Describe the requests that ended after `start_time`."""
    requests = [values for start, *values in read_json_lines(log_path) if start + values[0] >= start_time]
    if not requests:
        return "0 requests"
    seconds, statuses, byte_counts = zip(*requests, strict=True)
    return (
        f"{len(requests)} requests, {sum(status not in (200, 204) for status in statuses)} failed, "
        f"median {statistics.median(seconds):.2f} s, slowest {max(seconds):.2f} s, "
        f"{sum(byte_counts) / 1e6:.0f} MB, largest {max(byte_counts) / 1e3:.0f} kB"
    )
