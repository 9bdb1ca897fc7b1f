"""One process holds a worker's name, whichever paths the processes connect through."""

import time
from types import SimpleNamespace

import aiohttp
import pytest

from detnewton.nodes.transport import dialer
from detnewton.training.retrain.messages import RejectionReason
from detnewton.training.scheduler.messages import WorkerProgress
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment


async def test_one_pool_credential_serves_many_workers(network):
    replica = await network.start_replica()
    names = [f"pool:{index}" for index in range(12)]
    workers = [network.start_scripted_worker(name, [replica.url]) for name in names]
    await wait_until_async(lambda: replica.get_routes().keys() == set(names))
    await workers[0].stop()

    await wait_until_async(lambda: replica.get_routes().keys() == set(names[1:]))
    assert all(worker.opened_link_count == len(worker.uplink.links) > 0 for worker in workers[1:])  # None was closed.


@pytest.mark.parametrize("name", ["pool:a", "shard-0"])
@pytest.mark.parametrize("paths", [(None, None), ("r0", "r0"), ("r0", "r1"), (None, "r0"), ("r0", None)])
async def test_later_process_holds_the_name_until_it_stops(network, caplog, name, paths):
    replica = await network.start_replica()
    urls = {relay: network.start_relay(relay, [replica.url])[0] for relay in ("r0", "r1")}
    replica.hub.set_assignment(build_assignment())
    replica.hub.send_allocation(build_allocation(name, [0]))

    def start_process(relay):
        return network.start_scripted_worker(name, [] if relay else [replica.url], [urls[relay]] if relay else [])

    earlier = start_process(paths[0])
    await wait_until_async(lambda: earlier.allocation)
    later = start_process(paths[1])

    def report_until_refused_repeatedly():
        earlier.report_progress(allocation_number=1)
        return earlier.opened_link_count >= 4

    await wait_until_async(lambda: later.allocation and len(later.uplink.links) == 2)  # One is a standby.
    await wait_until_async(report_until_refused_repeatedly)
    later.report_progress(allocation_number=2)
    reports = await wait_until_async(lambda: replica.get_messages(WorkerProgress))

    assert [report.allocation_number for report in reports] == [2]
    assert replica.events == [("connect", name), ("disconnect", name), ("connect", name)]
    assert (later.opened_link_count, replica.get_routes()) == (2, {name: paths[1]})
    assert f"a process that started later also has the name {name!r}" in caplog.text
    assert bool(replica.hub.refusal_counts[RejectionReason.DUPLICATE_WORKER]) == (paths != ("r0", "r0"))

    await later.stop()
    # A refusal that is still in flight makes the earlier process connect once more.
    await wait_until_async(lambda: len(replica.events) >= 5 and earlier.allocation)
    await wait_until_async(lambda: replica.get_routes() == {name: paths[0]})
    assert replica.events[3:5] == [("disconnect", name), ("connect", name)]
    assert len(replica.events) <= 5 + 2 * 2  # Each of its two links may carry such a refusal.


@pytest.mark.parametrize("paths", [(None, None), ("r0", "r0"), ("r0", "r1"), (None, "r0"), ("r0", None)])
@pytest.mark.parametrize("age_seconds", [600, 0.7])
async def test_later_process_takes_the_name_from_one_whose_clock_was_ahead(network, monkeypatch, paths, age_seconds):
    replica, name = await network.start_replica(), "shard-0"
    urls = {relay: network.start_relay(relay, [replica.url])[0] for relay in ("r0", "r1")}
    replica.hub.set_assignment(build_assignment())
    replica.hub.send_allocation(build_allocation(name, [0]))

    def start_process(relay):
        return network.start_scripted_worker(name, [] if relay else [replica.url], [urls[relay]] if relay else [])

    clocks = SimpleNamespace(
        time_ns=lambda: time.time_ns() + 3600 * 10**9, monotonic=lambda: time.monotonic() - age_seconds
    )
    with monkeypatch.context() as patch:  # It started `age_seconds` ago, with its wall clock 1 hour ahead.
        patch.setattr(dialer, "time", clocks)
        earlier = start_process(paths[0])
    await wait_until_async(lambda: earlier.allocation)
    later = start_process(paths[1])

    await wait_until_async(lambda: later.allocation)
    assert replica.events == [("connect", name), ("disconnect", name), ("connect", name)]


@expect_known_issue("its request equals that of a process that started later, with a clock that is behind")
async def test_earlier_process_with_a_delayed_request_does_not_take_the_name(network, monkeypatch):
    """They started 300 s and 600 s ago. The latter's request states the age 0 of its sending, and arrives now."""
    replica, name = await network.start_replica(), "shard-0"
    with monkeypatch.context() as patch:
        patch.setattr(
            dialer,
            "time",
            SimpleNamespace(time_ns=lambda: time.time_ns() - 300 * 10**9, monotonic=lambda: time.monotonic() - 300),
        )
        network.start_scripted_worker(name, [replica.url])
    await wait_until_async(replica.get_routes)
    with monkeypatch.context() as patch:
        patch.setattr(
            dialer, "time", SimpleNamespace(time_ns=lambda: time.time_ns() - 600 * 10**9, monotonic=time.monotonic)
        )
        network.start_scripted_worker(name, [replica.url])
    await wait_until_async(
        lambda: len(replica.events) >= 3 or replica.hub.refusal_counts[RejectionReason.DUPLICATE_WORKER]
    )
    check_expectation(replica.events == [("connect", name)], replica.events)


async def test_stated_age_includes_a_slow_connection_setup(network, monkeypatch):
    replica, connect, delays = await network.start_replica(), aiohttp.TCPConnector.connect, []

    async def connect_slowly(*arguments, **options):
        delays.append(600)
        return await connect(*arguments, **options)

    monkeypatch.setattr(aiohttp.TCPConnector, "connect", connect_slowly)
    clocks = SimpleNamespace(time_ns=time.time_ns, monotonic=lambda: time.monotonic() + sum(delays))
    monkeypatch.setattr(dialer, "time", clocks)
    worker = network.start_scripted_worker("shard-0", [replica.url])
    await wait_until_async(lambda: len(worker.uplink.links) == 2 and replica.get_routes())
    await wait_until_async(lambda: len(replica.hub._registry.get_connections("shard-0")) == 2)
    assert replica.hub._registry.get_join_message("shard-0").age_seconds >= sum(delays)
