"""Add the files' hashes to a series' manifests, as the files' producer would. Run it on all machines at the same time.

Each worker machine hashes its first copies and posts the result to every replica machine, without authentication.
"""

import argparse
import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit

import msgspec

from benchmarks.deployment.plan import CONFIG_NAME, load_plan
from benchmarks.deployment.snapshots import hash_own_files, write_manifests
from detnewton.config.deployment import load_config

PORT_OFFSET = 20
TIMEOUT_SECONDS = 600
RETRY_SECONDS = 1


def send_hashes(url, path, host, hashes):
    """Retry until the machine accepts `path`. It may still be receiving the hashes of another series or hour."""
    deadline, address = time.monotonic() + TIMEOUT_SECONDS, urlsplit(url)
    while time.monotonic() < deadline:
        connection = http.client.HTTPConnection(address.hostname, address.port + PORT_OFFSET, timeout=30)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("POST", path, msgspec.json.encode([host, hashes]))
            if connection.getresponse().status == http.client.NO_CONTENT:
                return
        time.sleep(RETRY_SECONDS)
    raise TimeoutError(f"{address.hostname} did not accept the hashes of {path} within {TIMEOUT_SECONDS} s")


def receive_hashes(replica, path, hosts):
    """Return the rows of `hash_own_files` from all `hosts`."""
    hashes_by_host, address = {}, urlsplit(replica.url)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            host, hashes = msgspec.json.decode(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response_only(http.client.NO_CONTENT if self.path == path else http.client.NOT_FOUND)
            self.end_headers()
            if self.path == path:
                hashes_by_host[host] = hashes

    class Server(ThreadingHTTPServer):
        request_queue_size = len(hosts)

    with Server((replica.listen_host or address.hostname, address.port + PORT_OFFSET), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while missing_hosts := hosts.difference(hashes_by_host):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no hashes from {sorted(missing_hosts)} after {TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        server.shutdown()
    return [row for hashes in hashes_by_host.values() for row in hashes]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("name", metavar="SERIES")
    parser.add_argument("--hour", type=int, help="of a series with generated_hours=0")
    arguments = parser.parse_args()
    plan, config = load_plan(arguments.directory), load_config(arguments.directory / CONFIG_NAME)
    host, name, series = arguments.host, arguments.name, plan.series[arguments.name]
    hours, machine = range(series.hours) if arguments.hour is None else [arguments.hour], plan.machines[host]
    path = f"/{name}/{hours[0]}"
    with ThreadPoolExecutor(len(config.coordinators) + 1) as executor:
        if machine.replica:
            hosts = {other for group in plan.group_worker_hosts().values() for other in group}
            received = executor.submit(receive_hashes, config.get_coordinator(machine.replica), path, hosts)
        if machine.worker_count:
            hashes = hash_own_files(plan, host, name, set(map(series.get_generated_hour, hours)))
            list(executor.map(lambda url: send_hashes(url, path, host, hashes), config.get_replica_urls()))
        if machine.replica:
            write_manifests(plan, name, hours, received.result())


if __name__ == "__main__":
    main()
