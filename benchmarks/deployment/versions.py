"""Record the versions that every replica serves during faults, then check that none was lost, changed or undone."""

import argparse
import bisect
import contextlib
import hashlib
import http.client
import itertools
import json
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.deployment.plan import CONFIG_NAME, print_event
from detnewton.config.deployment import load_config

READ_INTERVAL_SECONDS = 0.05
READ_TIMEOUT_SECONDS = 2.5
OUTAGE_SECONDS = 3
"""A longer interval without a new version, or without an answer from a replica, is listed."""
CHECK_THREAD_COUNT = 32


class Reader:
    """Plain HTTPS on one connection. The product's client would hide a version that went back."""

    def __init__(self, directory, url):
        context = ssl.create_default_context(cafile=directory / "credentials/ca.crt")
        self._connection = http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=READ_TIMEOUT_SECONDS, context=context
        )
        self._headers = {"Authorization": f"Bearer {(directory / 'credentials/reader.token').read_text().strip()}"}

    def read_version(self, name):
        """Return (version, digest), with version 0 for a 404, or None if the replica is unavailable."""
        try:
            self._connection.request("GET", f"/v1/models/{name}", headers=self._headers)
            response = self._connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return None
        if response.status == http.client.OK:
            return json.loads(body)["version"], hashlib.sha256(body).hexdigest()[:16]
        return (0, "") if response.status == http.client.NOT_FOUND else None


def record_reads(directory, url):
    reader = Reader(directory, url)
    while True:
        started_at = time.time()
        if result := reader.read_version("latest"):
            print_event("read", url=url, started_at=started_at, version=result[0], digest=result[1])
        time.sleep(READ_INTERVAL_SECONDS)


def find_stale_reads(reads):
    """Return the reads whose version is below that of a read that had ended before they began."""
    end_times = [read["time"] for read in reads]
    maxima = [0, *itertools.accumulate((read["version"] for read in reads), max)]
    return [read for read in reads if read["version"] < maxima[bisect.bisect(end_times, read["started_at"] - 0.001)]]


def find_lost_versions(directory, url, digests):
    """Return the versions that the replica at `url` does not serve with the recorded digest."""

    def check_versions(versions):
        reader = Reader(directory, url)
        return [version for version in versions if reader.read_version(version) != (version, digests[version])]

    batches = [sorted(digests)[start::CHECK_THREAD_COUNT] for start in range(CHECK_THREAD_COUNT)]
    with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
        return sorted(itertools.chain.from_iterable(executor.map(check_versions, batches)))


def print_outages(title, times):
    pairs = [pair for pair in itertools.pairwise(times) if pair[1] - pair[0] > OUTAGE_SECONDS]
    print(f"{title}: {', '.join(f'{start:.1f} for {end - start:.1f} s' for start, end in pairs) or 'none'}")


def check_reads(directory, urls, record_path):
    reads = []
    for line in record_path.read_text().splitlines():
        with contextlib.suppress(json.JSONDecodeError):  # The recorder may be writing the last line.
            reads.append(json.loads(line))
    reads.sort(key=lambda read: read["time"])
    first_reads = {read["version"]: read for read in reversed(reads) if read["version"]}
    digests = {version: read["digest"] for version, read in first_reads.items()}
    violations = {
        "stale reads": find_stale_reads(reads),
        "changed versions": [read for read in reads if read["digest"] != digests.get(read["version"], "")],
    } | {f"versions lost on {url}": find_lost_versions(directory, url, digests) for url in urls}
    print(f"{len(reads)} reads of {len(digests)} versions, up to version {max(digests)}")
    print_outages("no new version", sorted(read["time"] for read in first_reads.values()))
    for url in urls:
        print_outages(f"no answer from {url}", [read["time"] for read in reads if read["url"] == url])
    for title, items in violations.items():
        print(f"{title}: {len(items)}", *items[:3])
    return not any(violations.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--check", type=Path, metavar="RECORD", help="without it, print a record until killed")
    arguments = parser.parse_args()
    urls = load_config(arguments.directory / CONFIG_NAME).get_replica_urls()
    if arguments.check:
        sys.exit(not check_reads(arguments.directory, urls, arguments.check))
    with ThreadPoolExecutor(len(urls)) as executor:
        list(executor.map(lambda url: record_reads(arguments.directory, url), urls))


if __name__ == "__main__":
    main()
