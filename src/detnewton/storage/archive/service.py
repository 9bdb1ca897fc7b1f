"""One replica's history: its parts wired together, and their background tasks."""

import asyncio
import logging
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from detnewton.concurrency.tasks import run_periodically, start_task
from detnewton.config.history import HistoryConfig
from detnewton.storage.archive.appender import Appender
from detnewton.storage.archive.archive import Archive
from detnewton.storage.archive.collector import GarbageCollector
from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.follower import Follower
from detnewton.storage.archive.index import VersionIndex
from detnewton.storage.archive.local import LocalArchive
from detnewton.storage.archive.log import VersionLog
from detnewton.storage.archive.peer import PeerArchive
from detnewton.storage.archive.recovery import copy_from_peers
from detnewton.storage.archive.repair import Repairer
from detnewton.storage.archive.replica_list import ReplicaList
from detnewton.storage.archive.routes import PeerRoutes
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.consensus.store import Store

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 1.0
_MIN_CATCH_UP_DELAY_SECONDS = 0.01
_MAX_CATCH_UP_DELAY_SECONDS = 0.5


class HistoryStatistics(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    complete_version: int
    expired_version: int
    record_bytes: int
    repaired_count: int
    sequence_number: int
    cluster_version: int
    cluster_id: str | None
    """None while the disk holds no commit."""


class History:
    """Serve `get_routes`, then await `catch_up`, then let the store member vote, then enter `open_log`."""

    def __init__(
        self, data_directory: Path, peer_urls: Mapping[str, str], session: aiohttp.ClientSession, config: HistoryConfig
    ) -> None:
        """Open the files under `data_directory`. `peer_urls` names the other replicas; their URLs may change."""
        self._index = VersionIndex(data_directory)
        self._index.open_for_writing()
        self._config = config
        self._local = LocalArchive(self._index, config)
        self._peers = [PeerArchive(name, peer_urls, session, config, self._index) for name in peer_urls]
        self._archive = Archive(self._local, self._peers)
        self._routes = PeerRoutes(self._local, config)
        self._catch_up_problem: str | None = None
        self._follower: Follower | None = None
        self._collector: GarbageCollector | None = None

    @property
    def problem(self) -> str | None:
        """Why this replica cannot store or serve versions, apart from an unavailable store."""
        follower_problem = self._follower.problem if self._follower else None
        return self._catch_up_problem or self._local.disk_problem or follower_problem

    def get_routes(self) -> list[web.RouteDef]:
        """Return the routes under `wire.ROUTE_PREFIX`. The application must require the peer credential for them."""
        return self._routes.get_routes()

    def get_statistics(self) -> HistoryStatistics:
        return HistoryStatistics(
            version=self._index.state.version,
            complete_version=self._index.state.complete_version,
            expired_version=self._index.state.expired_version,
            record_bytes=self._collector.record_bytes if self._collector else 0,
            repaired_count=self._archive.repaired_count,
            sequence_number=self._index.state.head.sequence_number,
            cluster_version=self._index.state.head.cluster_version,
            cluster_id=self._index.state.head.committed_cluster_id,
        )

    async def store_replica_list(self, replicas: ReplicaList) -> None:
        """Tell backups of this replica whom to ask. A failed write is repeated by the repair."""
        with suppress(OSError):
            await asyncio.to_thread(self._index.write_replica_list, replicas)

    async def catch_up(self, *, force: bool = False) -> None:
        """Copy whatever this replica may have acknowledged and lost, retrying until enough peers have answered.

        `force` accepts any number of peers, and lets this replica advance a store that has lost committed versions.
        If the disk cannot be written, this returns, so that the other replicas do not wait for this one's member.
        The replica then keeps its `problem`, and counts as not caught up, until `open_log` has finished the copy.
        Raises `ForeignDiskError` if only an empty data directory can join the peers.
        """

        def report_start() -> None:
            self._catch_up_problem = "copying the archive from the peers"

        delay_seconds = _MIN_CATCH_UP_DELAY_SECONDS
        report_start()
        while True:
            try:
                await copy_from_peers(self._archive, report_start, is_forced=force)
                break
            except ForeignDiskError as error:
                self._catch_up_problem = str(error)
                raise
            except HistoryUnavailableError as error:
                self._catch_up_problem = str(error)
                if self._local.disk_problem is not None and not force:
                    return
            await asyncio.sleep(delay_seconds)
            if delay_seconds < _MAX_CATCH_UP_DELAY_SECONDS <= delay_seconds * 1.2:
                logger.warning("%s", self._catch_up_problem)
            delay_seconds = min(delay_seconds * 1.2, _MAX_CATCH_UP_DELAY_SECONDS)
        if force:
            await self._local.run_write(partial(self._index.update_state, is_authoritative=True))
        self._catch_up_problem = None

    @asynccontextmanager
    async def open_log(self, store: Store) -> AsyncIterator[VersionLog]:
        """Yield the version log, and follow the store, repair, scrub and collect garbage until the block exits.

        After that, the replica stores nothing more.
        """
        follower = self._follower = Follower(store, self._archive)
        collector = self._collector = GarbageCollector(store, self._archive, follower, self._config)
        appender = Appender(store, self._archive, follower)
        repairer = Repairer(self._archive)
        repair_recent_versions = partial(self._repair_recent_versions, repairer, collector)
        maintenance_seconds = self._config.maintenance_interval_seconds
        coroutines = [
            run_periodically("watching the head", follower.follow_store, _POLL_INTERVAL_SECONDS),
            run_periodically("confirming the head", follower.confirm_periodically, _POLL_INTERVAL_SECONDS),
            run_periodically("the disk check", self._local.recheck_disk, _POLL_INTERVAL_SECONDS),
            run_periodically("the catch-up", self._resume_catch_up, _POLL_INTERVAL_SECONDS),
            run_periodically("archive repair", repair_recent_versions, _POLL_INTERVAL_SECONDS),
            run_periodically("archive repair", repairer.repair_all_files, maintenance_seconds, maintenance_seconds),
            run_periodically("garbage collection", collector.collect_garbage, maintenance_seconds, maintenance_seconds),
            run_periodically("garbage collection", collector.collect_superseded_uploads, _POLL_INTERVAL_SECONDS),
            run_periodically("the scrub", repairer.scrub_files, self._config.scrub_interval_hours * 3600),
            *(run_periodically("polling a peer", peer.refresh_state, _POLL_INTERVAL_SECONDS) for peer in self._peers),
        ]
        tasks = [start_task(coroutine) for coroutine in coroutines]
        try:
            yield VersionLog(self._archive, follower, appender)
        finally:
            for task in tasks:
                task.cancel()
            with suppress(HistoryUnavailableError):
                await appender.finish_indexing()
            await asyncio.gather(*tasks, *(peer.cancel_uploads() for peer in self._peers), return_exceptions=True)
            await self._local.close()

    async def _resume_catch_up(self) -> None:
        if self._catch_up_problem is not None and self._local.disk_problem is None:
            await self.catch_up()

    async def _repair_recent_versions(self, repairer: Repairer, collector: GarbageCollector) -> None:
        """An upload in progress probably carries the missing blobs, so they are not also downloaded.

        The records that the others have expired are deleted first, because the disk may have no room for both.
        """
        state = self._index.state
        if state.complete_version < state.version and self._routes.upload_count == 0:
            if state.expired_version < min(self._archive.get_majority_expired_version(), state.version - 1):
                await collector.collect_garbage()
            await repairer.repair_recent_versions()
