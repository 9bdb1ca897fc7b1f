"""A replica's side of `detnewton bootstrap`. `recovery.creation` has the rule."""

import asyncio
import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping

from detnewton.storage.consensus.recovery.creation import has_history
from detnewton.storage.consensus.recovery.messages import ArchiveState, Disk, Phase, Report
from detnewton.storage.consensus.recovery.peers import Peers
from detnewton.storage.consensus.recovery.supervisor import MemberSupervisor
from detnewton.storage.consensus.store import RESERVED_PREFIX, Put, Store

_BOOTSTRAP_KEY = f"{RESERVED_PREFIX}bootstrap"


class Bootstrapper(ABC):
    @property
    @abstractmethod
    def lacks_history(self) -> bool:
        """Whether this replica waits, and knows of no history."""

    @abstractmethod
    async def collect_reports(self) -> tuple[list[str], dict[str, Report]]:
        """Return the names of all replicas, and the reports of those that answer."""

    @abstractmethod
    async def create_history(self, process_ids: Mapping[str, str]) -> None:
        """Call only if `collect_reports` has shown the processes `process_ids`, and no `find_bootstrap_problem`."""


class EtcdBootstrapper(Bootstrapper):
    def __init__(self, supervisor: MemberSupervisor, peers: Peers) -> None:
        self._supervisor = supervisor
        self._peers = peers

    @property
    def lacks_history(self) -> bool:
        report = self._supervisor.state.report
        return report.is_stopped and report.disk is not None and not has_history(report)

    async def collect_reports(self) -> tuple[list[str], dict[str, Report]]:
        reports = await self._peers.collect_reports()
        reports[self._peers.caller.name] = await self._supervisor.read_report()
        return self._peers.list_replica_names(), reports

    async def create_history(self, process_ids: Mapping[str, str]) -> None:
        """The first replica finds the request in this one's report, and checks it again before it starts etcd."""
        self._supervisor.state.update_report(bootstrap_process_ids=dict(process_ids))


class SqliteBootstrapper(Bootstrapper):
    """A single replica has a history once its store has any key. Every release has written one at its first start."""

    def __init__(self, name: str, store: Store, read_archive_state: Callable[[], ArchiveState]) -> None:
        self._name = name
        self._store = store
        self._read_archive_state = read_archive_state
        self._process_id = secrets.token_hex(16)
        self._is_waiting = False
        self._is_created = asyncio.Event()

    @property
    def lacks_history(self) -> bool:
        return self._is_waiting

    async def wait_for_history(self) -> None:
        """Return at once if the data directory has a history, and otherwise after `create_history`."""
        if await self._has_any_key() or self._read_archive_state() in (ArchiveState.COMMITTED, ArchiveState.RESTORED):
            return
        self._is_waiting = True
        await self._is_created.wait()
        self._is_waiting = False

    async def collect_reports(self) -> tuple[list[str], dict[str, Report]]:
        phase = Phase.VOTING if await self._has_any_key() else Phase.WAITING
        archive = self._read_archive_state()
        report = Report(self._name, "", phase, Disk(None), process_id=self._process_id, archive=archive)
        return [self._name], {self._name: report}

    async def create_history(self, process_ids: Mapping[str, str]) -> None:
        await asyncio.shield(self._write_first_key())

    async def _write_first_key(self) -> None:
        await self._store.transact([], [Put(_BOOTSTRAP_KEY, b"")])
        self._is_created.set()

    async def _has_any_key(self) -> bool:
        return bool(await self._store.get_range("", limit=1))
