"""What a replica knows about its own etcd member."""

import asyncio
import logging
import secrets
from typing import Any

from msgspec.structs import replace

from detnewton.storage.consensus.etcd.gateway import MemberStatus
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.recovery.messages import Phase, Report

logger = logging.getLogger(__name__)


class MemberState:
    def __init__(self, name: str, store: EtcdStore) -> None:
        self.report = Report(name, secrets.token_hex(16), Phase.PREPARING, process_id=secrets.token_hex(16))
        self.problem: str | None = None
        self.is_ready = asyncio.Event()
        self.voter_status: MemberStatus | None = None
        """The member's last status as a voter, unless its data has been deleted since."""
        self.defect: str | None = None
        """Why the data on disk has proved unusable."""
        self.start_failure: str | None = None
        """How the last start from this disk failed, until a trial on an empty directory has succeeded."""
        self.has_passed_trial = False
        """Whether that trial succeeded. Another failure is then a defect of the data."""
        self._store = store
        self.set_problem("starting")

    @property
    def is_raft_leader(self) -> bool:
        status = self.voter_status
        return self.problem is None and status is not None and status.leader == status.header.member_id

    def update_report(self, **changes: Any) -> None:
        self.report = replace(self.report, **changes)

    def begin_incarnation(self, phase: Phase) -> None:
        self.update_report(incarnation=secrets.token_hex(16), phase=phase, disk=None, initial_members={})
        self.update_report(has_quorum=False, is_unconfirmed=False)

    def set_problem(self, problem: str | None) -> None:
        """The store refuses every request until the problem is None."""
        if problem == self.problem:
            return
        logger.info("etcd member: %s", problem or "ready")
        self.problem = problem
        self._store.set_problem(problem)
        if problem is None:
            self.is_ready.set()
        else:
            self.is_ready.clear()
