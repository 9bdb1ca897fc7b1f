"""Fixtures of the data tests."""

import os
from functools import partial

import pytest
from moto.core.base_backend import BackendDict
from moto.server import ThreadedMotoServer

from detnewton.cache.split_cache import SplitCache
from detnewton.readers.parquet import byte_ranges as remote_parquet
from detnewton.readers.stores import data_file, downloads, locations, request_rates, request_retries, s3_store
from testing.object_store import HOST, StoreProxy
from tests.readers.buckets import REQUEST_BYTES, SNAPSHOT, Bucket, VirtualClock


@pytest.fixture
def isolate_client(monkeypatch, tmp_path):
    """Disable the machine's AWS settings and the metadata service, and use small requests and short backoffs."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setattr(request_rates, "MIN_RATE", 500.0)
    monkeypatch.setattr(request_retries, "_FIRST_BACKOFF_SECONDS", 0.001)
    monkeypatch.setattr(request_retries, "_MAX_BACKOFF_SECONDS", 0.005)
    monkeypatch.setattr(downloads, "_REQUEST_BYTES", REQUEST_BYTES)
    monkeypatch.setattr(downloads, "READ_AHEAD_BYTES", 2 * REQUEST_BYTES)
    monkeypatch.setattr(data_file, "_ARROW_TAIL_BYTES", 2**14)
    remote_parquet._footer_sizes.clear()
    s3_store._get_store.cache_clear()  # Ports are reused, and a store remembers its request rate and its credentials.
    locations._resolve_uri.cache_clear()


@pytest.fixture
def virtual_retry_clock(monkeypatch, isolate_client):
    """Make the stores' waits advance a virtual clock, so that their deadlines do not depend on the machine's speed."""
    clock = VirtualClock()
    monkeypatch.setattr(request_retries, "_FIRST_BACKOFF_SECONDS", 1.0)
    monkeypatch.setattr(request_retries, "_MAX_BACKOFF_SECONDS", 4.0)
    monkeypatch.setattr(s3_store, "RequestSender", partial(request_retries.RequestSender, clock.get_time, clock.sleep))
    return clock


@pytest.fixture
def bucket(tmp_path, isolate_client):
    server = ThreadedMotoServer(HOST, port=0, verbose=False)
    server.start()
    with StoreProxy(server.get_host_and_port()[1]) as proxy:
        yield Bucket(proxy, tmp_path / SNAPSHOT)
    server.stop()
    BackendDict.reset()


@pytest.fixture
def used_byte_counts(monkeypatch):
    counts, reserve_bytes = [], SplitCache.reserve_bytes

    def record_reservation(cache, *arguments):
        reserve_bytes(cache, *arguments)
        counts.append(cache.used_byte_count)

    monkeypatch.setattr(SplitCache, "reserve_bytes", record_reservation)
    return counts
