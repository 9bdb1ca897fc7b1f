"""Only as many retrains run as the workers' memory holds. None starves, and a delayed one blocks no other."""

import asyncio
import itertools
import random
from contextlib import AsyncExitStack
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import TimingSettings
from detnewton.nodes.coordinator.retrains.admission import MemoryAdmission, MemoryRequest
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.nodes.coordinator.retrains.drivers import Drivers
from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from detnewton.training.retrain.messages import WorkerIdentity
from detnewton.training.scheduler.messages import WorkerProgress
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot


class Retrains:
    """Opens the requests as the runners do: a revoked one is closed, and opened again."""

    def __init__(self, admission):
        self.admission, self.requests, self._stacks = admission, {}, {}

    async def open_request(self, number, priority=0):
        self.requests[number] = MemoryRequest(str(number), (str(number), True), priority, number)
        self._stacks[number] = AsyncExitStack()
        await self._stacks[number].enter_async_context(self.admission.open_request(self.requests[number]))

    async def close_request(self, number):
        del self.requests[number]
        await self._stacks.pop(number).aclose()

    def record_limit(self, count):
        """A worker reports on every admitted retrain, including those that its reports admit."""
        reported = []
        while requests := [r for r in self.requests.values() if r.is_admitted.is_set() and r not in reported]:
            reported.append(requests[0])
            self.admission.record_limit("a", requests[0].retrain_id, count)

    async def list_running(self):
        while revoked := [(number, item.priority) for number, item in self.requests.items() if item.is_revoked]:
            await self.close_request(revoked[0][0])
            await self.open_request(*revoked[0])
        items = self.requests.items()
        return sorted(number for number, item in items if item.is_admitted.is_set() and not item.is_delayed)


async def open_requests(count, admission=None):
    retrains = Retrains(admission or MemoryAdmission())
    for number in range(count):
        await retrains.open_request(number)
    return retrains


async def test_smallest_limit_of_a_connected_worker_applies():
    drivers = Drivers(Mock(), TimingSettings(), Mock())
    retrains = await open_requests(6, drivers.admission)
    assert await retrains.list_running() == list(range(6))
    with drivers.open_driver("default") as driver:
        for (worker, count), key in itertools.product([("a", 4), ("b", 2), ("b", 0)], "012345"):
            driver.machine = SimpleNamespace(assignment=SimpleNamespace(retrain_id=key))
            drivers.deliver_message(
                WorkerProgress(retrain_id=key, worker=worker, request_digest="", max_retrain_count=count)
            )
    assert await retrains.list_running() == [0, 1]
    drivers.disconnect_worker(WorkerIdentity("b", "site"))
    assert await retrains.list_running() == [0, 1, 2, 3]


async def test_delayed_retrain_blocks_no_other_and_higher_priority_preempts():
    retrains = await open_requests(3)
    retrains.record_limit(1)
    assert await retrains.list_running() == [0]
    retrains.admission.set_delayed(retrains.requests[0], True)
    assert await retrains.list_running() == [1]
    retrains.admission.set_delayed(retrains.requests[0], False)
    assert await retrains.list_running() == [0, 1]
    retrains.admission.record_saved_round(retrains.requests[0])
    assert await retrains.list_running() == [0]
    await retrains.open_request(3, priority=1)
    retrains.record_limit(1)
    assert await retrains.list_running() == [3]


@expect_known_issue("a retrain that returns from a delay revokes no other until it has saved a round")
async def test_limit_applies_when_a_retrain_returns_from_a_delay():
    retrains = await open_requests(3)
    retrains.record_limit(1)
    assert await retrains.list_running() == [0]
    retrains.admission.set_delayed(retrains.requests[0], True)
    assert await retrains.list_running() == [1]
    retrains.admission.set_delayed(retrains.requests[0], False)
    check_expectation(len(running := await retrains.list_running()) == 1, running)


async def test_retrain_without_a_reported_limit_runs_beside_the_limited_ones():
    retrains = await open_requests(2)
    retrains.record_limit(1)
    await retrains.open_request(2)
    await retrains.open_request(3, priority=1)
    assert await retrains.list_running() == [0, 2, 3]
    for number in range(4, 8):
        await retrains.open_request(number)
    assert await retrains.list_running() == [0, 2, 3, 4, 5]
    retrains.admission.record_saved_round(retrains.requests[2])
    assert await retrains.list_running() == [0, 2, 3, 4, 5, 6]


async def test_retry_revokes_no_other_retrain_until_it_has_saved_a_round():
    retrains = await open_requests(1)
    await retrains.open_request(number := 1, priority := 1)
    retrains.record_limit(1)
    assert await retrains.list_running() == [number]
    for _ in range(3):
        await retrains.close_request(number)
        await retrains.open_request(number, priority)
        retrains.record_limit(1)
        assert await retrains.list_running() == [0, 1]
    for is_delayed in True, False:
        retrains.admission.set_delayed(retrains.requests[0], is_delayed)
    assert await retrains.list_running() == [0, 1]
    retrains.admission.record_saved_round(retrains.requests[number])
    assert await retrains.list_running() == [number]


async def test_limit_of_one_is_measured_again_when_a_retrain_ends():
    retrains = await open_requests(4)
    retrains.record_limit(1)
    assert await retrains.list_running() == [0]
    await retrains.close_request(0)
    assert await retrains.list_running() == [1, 2]


async def test_limit_ends_with_the_retrains_that_it_was_measured_on():
    retrains = await open_requests(2)
    retrains.record_limit(1)
    for number in range(2):
        await retrains.close_request(number)
    for number in range(2, 5):
        await retrains.open_request(number)
    assert await retrains.list_running() == [2, 3, 4]


@pytest.mark.parametrize("seed", range(20))
async def test_generated_limits_and_delays_never_suspend_the_earliest_running_retrain(seed):
    generator, retrains = random.Random(seed), await open_requests(30)
    for number in range(30, 230):
        earliest = min(await retrains.list_running(), default=None)
        retrains.record_limit(limit := generator.randint(1, 25))
        running = await retrains.list_running()
        undelayed = [key for key, item in retrains.requests.items() if not item.is_delayed]
        assert min(0.9 * limit, len(undelayed)) <= len(running) <= limit
        assert earliest is None or earliest in running
        admitted = [key for key, item in retrains.requests.items() if item.is_admitted.is_set()]
        request = retrains.requests[key := generator.choice(admitted)]
        if generator.random() < 0.5:
            retrains.admission.set_delayed(request, not request.is_delayed)
            retrains.admission.record_saved_round(request)
        else:
            await retrains.close_request(key)
            await retrains.open_request(number)


async def test_runner_leaves_the_workers_until_another_retrain_has_ended(deployment, monkeypatch):
    async def run_machine(_driver, _machine_type, start, _files, _shards):
        machine_ids.append(start.retrain_id)
        try:
            await asyncio.Event().wait()
        finally:
            machine_ids.remove(start.retrain_id)

    async def run_attempt(retrain):
        while term.is_running(retrain):
            with drivers.open_driver(retrain.request.model) as driver:
                runners[retrain.id] = RetrainRunner(term, retrain, driver, Mock(), drivers.admission)
                await runners[retrain.id].run()

    machine_ids, runners, drivers = [], {}, Drivers(Mock(), TimingSettings(), Mock())
    monkeypatch.setattr(MachineDriver, "run", run_machine)
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term, asyncio.TaskGroup() as tasks:
        first, second = [await submit_snapshot(term, deployment, "hour-1", model=name) for name in ("a", "b")]
        attempts = [tasks.create_task(run_attempt(term.state.retrains[key])) for key in (first, second)]
        await wait_until_async(lambda: len(machine_ids) == 2)

        for retrain_id in first, second:
            drivers.admission.record_limit("worker", retrain_id, 1)

        await wait_until_async(lambda: machine_ids == [first] and runners[second].get_progress())
        progress = runners[second].get_progress()
        assert progress.state is RetrainState.RUNNING and "memory_limit of worker 'worker' holds 1" in progress.reason
        await publish_active_retrain(term, retrain=term.state.retrains[first])
        await wait_until_async(lambda: machine_ids == [second])
        attempts[1].cancel()


async def test_new_retrain_waits_while_many_fill_the_memory():
    retrains = await open_requests(8)
    retrains.record_limit(8)
    await retrains.open_request(8)
    assert await retrains.list_running() == list(range(8))
