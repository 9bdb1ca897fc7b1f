import asyncio
import random
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from detnewton.nodes.transport import hub
from detnewton.nodes.transport.receive_budget import ReceiveBudget
from detnewton.training.retrain.messages import Submission
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_assignment, build_request
from tests.network_faults.tcp_proxy import TcpProxy
from tests.nodes.transport.upload_paths import build_hessian


@pytest.mark.parametrize("seed", range(5))
def test_admitted_messages_are_the_longest_prefix_that_fits(seed):
    generator, budget, messages = random.Random(seed), ReceiveBudget(100), []
    for _ in range(500):
        if messages and generator.random() < 0.48:
            messages.pop(generator.randrange(len(messages)))[2].close()
        else:
            size, is_admitted, stack = generator.choice([1, 20, 50, 100, 300]), asyncio.Event(), ExitStack()
            stack.enter_context(budget.reserve_bytes(size, is_admitted))
            messages.append((size, is_admitted, stack))
        sizes = [size for size, _, _ in messages]
        expected = [index == 0 or sum(sizes[: index + 1]) <= 100 for index in range(len(sizes))]
        assert [is_admitted.is_set() for _, is_admitted, _ in messages] == expected


@pytest.mark.parametrize("seed", range(5))
def test_each_group_advances_and_exceeds_the_limit_by_at_most_one_message(seed):
    generator, budget, messages = random.Random(seed), ReceiveBudget(100), []
    sizes = {"a": 5, "b": 40, "c": 300}
    for _ in range(500):
        if messages and generator.random() < 0.48:
            messages.pop(generator.randrange(len(messages)))[2].close()
        else:
            group, is_admitted, stack = generator.choice("abc"), asyncio.Event(), ExitStack()
            stack.enter_context(budget.reserve_bytes(sizes[group], is_admitted, group))
            messages.append((group, is_admitted, stack))
        admitted = [group for group, is_admitted, _ in messages if is_admitted.is_set()]
        assert set(admitted) == {group for group, _, _ in messages}
        assert sum(map(sizes.get, admitted)) <= 100 + sum(map(sizes.get, set(admitted)))


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize(("site", "dimension"), [("near", 1100), ("far", 250)], ids=["other_site", "shorter_message"])
async def test_slow_upload_that_fills_the_budget_does_not_block(network, monkeypatch, site, dimension, has_relay):
    monkeypatch.setattr(hub, "MAX_RECEIVING_BYTES", build_hessian(1100).nbytes)
    replica = await network.start_replica()
    proxy = await network.enter_async_context(TcpProxy(replica.url, 45_000))
    slow = network.start_scripted_worker("slow", [proxy.url], site="far")
    urls = ([], [network.start_relay("relay", [replica.url])[0]]) if has_relay else ([replica.url], [])
    fast = network.start_scripted_worker("fast", *urls, site=site)
    replica.hub.set_assignment(build_assignment())
    replica.hub.set_request(build_request(dimension=1100, is_pooled=True))
    await wait_until_async(lambda: slow.request and fast.request)
    contacts = []
    replica.hub.on_transfer = contacts.extend
    slow.submit(build_hessian(1100))
    await wait_until_async(lambda: "slow" in contacts)
    replica.hub.set_assignment(replace(build_assignment(), retrain_id="other", slot="other"))
    request = build_request(dimension=dimension, is_pooled=True)
    replica.hub.set_request(request := replace(request, tag=replace(request.tag, retrain_id="other"), slot="other"))
    await fast.wait_for_request(request)

    fast.submit(build_hessian(dimension))

    [submission] = await wait_until_async(lambda: replica.get_messages(Submission))
    assert submission.contributions[0].worker == "fast"
