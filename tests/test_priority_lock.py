"""The order in which the leader's write lock is granted."""

import asyncio

from detnewton.concurrency.locks import PriorityLock


async def start_waiters(lock, priorities, grants):
    async def record_grant(index, priority):
        async with lock.acquire_lock(priority):
            grants.append(index)
            await asyncio.sleep(0)
            assert grants[-1] == index

    tasks = [asyncio.create_task(record_grant(*item)) for item in enumerate(priorities)]
    await asyncio.sleep(0)
    return tasks


async def test_grants_alternate_between_the_highest_priority_and_the_oldest_waiter():
    lock, grants = PriorityLock(), []
    async with lock.acquire_lock(0):
        tasks = await start_waiters(lock, [-1, 0, 0, 0, 5, 9, 9], grants)
    await asyncio.gather(*tasks)
    assert grants == [5, 0, 6, 1, 4, 2, 3]


async def test_cancellation_before_or_after_the_grant_releases_the_lock():
    lock, grants = PriorityLock(), []
    async with lock.acquire_lock(0):
        tasks = await start_waiters(lock, [0, 0, 0], grants)
        tasks[0].cancel()
    tasks[1].cancel()
    await asyncio.wait_for(tasks[2], 10)
    await asyncio.wait_for(asyncio.gather(*await start_waiters(lock, [0], grants)), 10)
    assert grants == [2, 0]
