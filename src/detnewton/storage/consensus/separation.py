"""Keeps etcd's leadership off the leading replica, so that the loss of one machine needs only one election.

etcd's election takes seconds between distant sites, and no read succeeds meanwhile. See
journal/decisions/leader-election.md.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NoReturn

from detnewton.config.consensus import ConsensusConfig
from detnewton.storage.consensus.etcd.gateway import Gateway, GatewayError
from detnewton.storage.consensus.recovery.messages import Phase
from detnewton.storage.consensus.recovery.peers import Peers
from detnewton.storage.consensus.recovery.state import MemberState

logger = logging.getLogger(__name__)

WriteLock = Callable[[], AbstractAsyncContextManager[object]]

_RETRY_DELAY_SECONDS = 60.0
"""A failed transfer has blocked all requests for one election timeout, so it is not repeated soon."""


class LeaderSeparator:
    def __init__(self, config: ConsensusConfig, gateway: Gateway, peers: Peers, state: MemberState) -> None:
        self._config = config
        self._gateway = gateway
        self._peers = peers
        self._state = state

    async def keep_separate(self, lock_writes: WriteLock) -> NoReturn:
        """Run while this replica leads. etcd drops the writes sent during a transfer, so `lock_writes` defers them."""
        while True:
            await asyncio.sleep(self._config.timeouts.leader_lease)
            if not await self.transfer_leadership(lock_writes):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def transfer_leadership(self, lock_writes: WriteLock) -> bool:
        """Move etcd's leadership to another member, if the local one has it. Return False if the transfer failed."""
        try:
            if self._state.is_raft_leader and (member_id := await self._choose_successor()):
                async with lock_writes(), asyncio.timeout(self._config.timeouts.read):
                    body = {"targetID": str(member_id)}
                    await self._gateway.call_method("maintenance/transfer-leadership", body, dict)
        except (GatewayError, TimeoutError) as error:
            logger.info("etcd's leadership stays with this replica: %r", error)
            return False
        return True

    async def _choose_successor(self) -> int | None:
        """Return the member through which this replica commits fastest, if the other voters form a quorum."""
        reports = await self._peers.collect_reports()
        names = {name for name, report in reports.items() if report.phase is Phase.VOTING and report.has_quorum}
        async with asyncio.timeout(self._config.timeouts.read):
            members = await self._gateway.list_members()
        member_ids = {
            member.name: member.member_id for member in members if member.name in names and not member.is_learner
        }
        if len(member_ids) < self._peers.membership.majority:
            return None

        def estimate_commit_seconds(name: str) -> float:
            return self._peers.get_round_trip(name) + (reports[name].quorum_round_trip_seconds or math.inf)

        return member_ids[min(member_ids, key=estimate_commit_seconds)]
