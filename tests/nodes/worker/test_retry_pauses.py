"""The pause after a failed listing or hash has a limit, however long the failure took."""

import time
from types import SimpleNamespace

import pytest

from detnewton.datasets import fingerprint_cache
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest, FingerprintResult
from detnewton.datasets.listing import DataLocation, list_snapshot_files
from detnewton.nodes.worker import slot
from detnewton.nodes.worker.inventory import Storage
from detnewton.training.scheduler.messages import Inventory
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until_async


class ShiftedClock:
    def __init__(self, monkeypatch, module):
        self.offset_seconds = 0.0
        clock = SimpleNamespace(monotonic=lambda: time.monotonic() + self.offset_seconds, time_ns=time.time_ns)
        monkeypatch.setattr(module, "time", clock)


async def test_files_are_found_soon_after_a_slow_listing_without_them(start_worker, tmp_path, monkeypatch):
    clock, list_window = ShiftedClock(monkeypatch, slot), Storage.list_window

    def list_slowly(*arguments):
        clock.offset_seconds += 20
        return list_window(*arguments)

    monkeypatch.setattr(Storage, "list_window", list_slowly)
    leader = start_worker(shard="part", is_private=True)
    assert (await leader.assign_window("hour")).error
    write_snapshot(tmp_path, {"part/0.parquet": build_columns()})
    await wait_until_async(lambda: not leader.get_messages(Inventory)[-1].error)


@pytest.mark.parametrize("failure_seconds", [20, 3600])
async def test_file_is_hashed_again_soon_after_a_slow_failure(tmp_path, monkeypatch, failure_seconds):
    clock, results = ShiftedClock(monkeypatch, fingerprint_cache), [FingerprintResult("hash")]

    def fail_slowly(_request, _report_progress):
        clock.offset_seconds += failure_seconds
        raise OSError("timeout")

    write_snapshot(tmp_path, {"part/0.parquet": build_columns()})
    request = FingerprintRequest(*list_snapshot_files(DataLocation(str(tmp_path)), "hour").values())
    monkeypatch.setattr(fingerprint_cache, "_compute_request", fail_slowly)
    cache = FingerprintCache()
    assert cache.compute_result(request).error == "timeout"

    monkeypatch.setattr(fingerprint_cache, "_compute_request", lambda *_: results[0])
    clock.offset_seconds += 10
    await wait_until_async(lambda: cache.poll_results([request]) == results)
