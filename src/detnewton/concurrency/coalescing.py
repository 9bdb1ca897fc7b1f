"""Sharing of read requests among concurrent callers, without loss of linearizability."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

Query = TypeVar("Query", bound=Hashable)
Result = TypeVar("Result")


class ReadCoalescer(Generic[Query, Result]):
    """A caller only receives the result of a request that was sent after its call began.

    Callers that arrive during a request share the next one. If a request is still unanswered after `retry_interval`
    seconds, the next is sent alongside it, because etcd does not report a request that was lost with its leader.
    """

    def __init__(self, fetch: Callable[[Query], Awaitable[Result]], retry_interval: float | None) -> None:
        self._fetch = fetch
        self._retry_interval = retry_interval
        self._waiters: dict[Query, set[asyncio.Future[Result]]] = {}
        self._senders: dict[Query, asyncio.Task[None]] = {}

    async def read_shared(self, query: Query) -> Result:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        if query not in self._waiters:
            self._waiters[query] = set()
            self._senders[query] = asyncio.create_task(self._send_requests(query, self._waiters[query]))
        waiters = self._waiters[query]
        waiters.add(future)
        try:
            return await future
        finally:
            waiters.remove(future)
            if not waiters:
                del self._waiters[query]
                self._senders.pop(query).cancel()

    async def _send_requests(self, query: Query, waiters: set[asyncio.Future[Result]]) -> None:
        async with asyncio.TaskGroup() as requests:
            while True:
                request = requests.create_task(self._answer_waiters(query, list(waiters)))
                await asyncio.wait([request], timeout=self._retry_interval)

    async def _answer_waiters(self, query: Query, waiters: list[asyncio.Future[Result]]) -> None:
        try:
            result = await self._fetch(query)
        except Exception as error:
            for future in waiters:
                if not future.done():
                    future.set_exception(error)
        else:
            for future in waiters:
                if not future.done():
                    future.set_result(result)
