"""Readers that wait for a channel to advance. One confirmation of the head answers all of them."""

import asyncio
from collections import defaultdict
from typing import NamedTuple

from detnewton.concurrency.tasks import start_task, wait_for_event
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import Channel, Entry
from detnewton.storage.log.follower import Follower

EXPIRY_INTERVAL_SECONDS = 0.25
"""Waits that expire within one interval share a confirmation, which is a write to the Raft log."""
WAKE_BATCH_SIZE = 2000
"""The event loop runs between batches, so that the leader's lease and the peers' uploads do not wait for readers."""


class _Subscription(NamedTuple):
    channel: Channel
    model_name: str
    after: int
    min_version: int
    """The wait also ends if the channel's version is lower, as after the model's deletion."""


class ChannelWaiters:
    """Every result follows a confirmation that started after its call."""

    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._deadlines: defaultdict[_Subscription, dict[asyncio.Future[None], float]] = defaultdict(dict)
        self._dispatcher: asyncio.Task[None] | None = None

    async def wait_for_entry(
        self, channel: Channel, model_name: str, after: int, timeout_seconds: float, min_version: int = 0
    ) -> Entry | None:
        subscription = _Subscription(channel, model_name, after, min_version)
        if timeout_seconds <= 0 or self._has_changed(subscription):
            await self._follower.confirm_head()
            return self._get_newer_entry(subscription)
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        self._deadlines[subscription][future] = loop.time() + timeout_seconds
        if self._dispatcher is None or self._dispatcher.done():
            self._dispatcher = start_task(self._dispatch_results())
        try:
            await future
        finally:
            del self._deadlines[subscription][future]
            if not self._deadlines[subscription]:
                del self._deadlines[subscription]
        return self._get_newer_entry(subscription)

    def _get_newer_entry(self, subscription: _Subscription) -> Entry | None:
        entry = self._follower.get_channel(subscription.channel, subscription.model_name)
        return entry if entry is not None and entry.version > subscription.after else None

    def _has_changed(self, subscription: _Subscription) -> bool:
        entry = self._follower.get_channel(subscription.channel, subscription.model_name)
        return not subscription.min_version <= (entry.version if entry else 0) <= subscription.after

    async def _dispatch_results(self) -> None:
        while self._deadlines:
            change = self._follower.changes.get_next_change()
            if (futures := self._select_due_futures()) or not self._follower.is_confirmed:
                await self._confirm_and_wake(futures)
            await wait_for_event(change, EXPIRY_INTERVAL_SECONDS)

    def _select_due_futures(self) -> list[asyncio.Future[None]]:
        now = asyncio.get_running_loop().time()
        futures: list[asyncio.Future[None]] = []
        for subscription, deadlines in self._deadlines.items():
            if self._has_changed(subscription):
                futures += deadlines
            elif min(deadlines.values()) <= now:
                futures += (future for future, deadline in deadlines.items() if deadline <= now)
        return futures

    async def _confirm_and_wake(self, futures: list[asyncio.Future[None]]) -> None:
        """A failed confirmation ends every wait, so that the readers can fail over."""
        failure = None
        try:
            await self._follower.confirm_head()
        except Exception as error:
            failure = str(error)
            futures = [future for deadlines in self._deadlines.values() for future in deadlines]
        for start in range(0, len(futures), WAKE_BATCH_SIZE):
            for future in futures[start : start + WAKE_BATCH_SIZE]:
                if future.done():
                    continue
                if failure is None:
                    future.set_result(None)
                else:
                    future.set_exception(HistoryUnavailableError(failure))
            await asyncio.sleep(0)
