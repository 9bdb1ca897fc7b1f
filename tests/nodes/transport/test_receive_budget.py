import asyncio
import random
from contextlib import ExitStack

import pytest

from detnewton.nodes.transport.receive_budget import ReceiveBudget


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
