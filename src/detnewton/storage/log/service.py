"""One replica's history: its parts wired together, and their background tasks."""

import asyncio
import logging
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from detnewton.concurrency.tasks import cancel_tasks, run_periodically, start_task
from detnewton.config.consensus import compute_majority
from detnewton.config.history import HistoryConfig
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.consensus.recovery.evictions import Evictions
from detnewton.storage.consensus.recovery.messages import ArchiveState
from detnewton.storage.consensus.store import Store
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.appender import Appender
from detnewton.storage.log.collector import GarbageCollector
from detnewton.storage.log.follower import Follower
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.replica_list import ReplicaList
from detnewton.storage.log.version_log import VersionLog
from detnewton.storage.replication.archive import Archive
from detnewton.storage.replication.local import LocalArchive
from detnewton.storage.replication.peer import PeerArchive
from detnewton.storage.replication.recovery import copy_from_peers
from detnewton.storage.replication.repair import Repairer
from detnewton.storage.replication.routes import PeerRoutes

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 1.0
_COPY_TIMEOUT_SECONDS = 1.5
_EVICTION_POLL_INTERVAL_SECONDS = 0.2
_CONFIRMATION_POLL_INTERVAL_SECONDS = 0.05
_MIN_CATCH_UP_DELAY_SECONDS = 0.01
_MAX_CATCH_UP_DELAY_SECONDS = 0.5


class HistoryStatistics(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    complete_version: int
    expired_version: int
    record_bytes: int
    repaired_count: int
    sequence_number: int
    root_digest: str | None
    cluster_version: int
    cluster_id: str | None
    """None while the disk holds no commit."""


class History:
    """Serve `get_routes`, then await `catch_up`, then let the store member vote, then enter `open_log`."""

    def __init__(
        self,
        data_directory: Path,
        peer_urls: Mapping[str, str],
        session: aiohttp.ClientSession,
        config: HistoryConfig,
        evictions: Evictions | None = None,
    ) -> None:
        """Open the files under `data_directory`. `peer_urls` names the other replicas; see `update_peers`."""
        self._index = VersionIndex(data_directory)
        self._index.open_for_writing()
        self._config = config
        self._evictions = evictions
        self._local = LocalArchive(self._index, config, evictions)
        self._peer_urls = peer_urls
        self._create_peer = partial(PeerArchive, urls=peer_urls, session=session, config=config, index=self._index)
        if evictions:
            self._create_peer = partial(self._create_peer, get_store_id=evictions.get_cluster_id)
        self._peers = {name: self._create_peer(name) for name in peer_urls}
        """By name, including removed replicas, whose uploads may be unfinished."""
        self._polls: dict[PeerArchive, asyncio.Task[None]] = {}
        self._archive = Archive(self._local, list(self._peers.values()))
        self._routes = PeerRoutes(self._local, config)
        self._catch_up_problem: str | None = None
        self._follower: Follower | None = None
        self._collector: GarbageCollector | None = None
        self._replica_list: ReplicaList | None = None
        self._replica_list_lock = asyncio.Lock()
        self._has_indexed_head = False
        """Whether the index has reached a confirmed head since a release up to 0.5.0 last used the disk."""
        with suppress(CorruptFileError):
            self._has_indexed_head = self._index.read_replica_list().own_name is not None

    @property
    def problem(self) -> str | None:
        """Why this replica cannot store or serve versions, apart from an unavailable store."""
        follower_problem = self._follower.problem if self._follower else None
        return self._catch_up_problem or self._local.disk_problem or follower_problem

    @property
    def leadership_problem(self) -> str | None:
        """As `problem`, but if all disks have one, a replica must lead so that an operator can prune or cancel."""
        if self._catch_up_problem is None and self._archive.has_only_unhealthy_disks():
            return self._follower.problem if self._follower else None
        return self.problem

    def update_peers(self) -> None:
        """Call when the names in `peer_urls` have changed. A changed URL needs no call."""
        has_changed = self._peer_urls.keys() != {peer.name for peer in self._archive.peers}
        if has_changed and self._follower is None and self._local.catch_up_id:
            # An old disk may have named the former peers, and those need not hold what this replica has acknowledged.
            self._local.catch_up_id, self._catch_up_problem = None, "the set of replicas has changed"
        self._peers |= {name: self._create_peer(name) for name in self._peer_urls if name not in self._peers}
        self._archive.peers = [self._peers[name] for name in self._peer_urls]

    async def wait_for_majority(self, names: Collection[str], own_name: str) -> list[str]:
        """Wait briefly until a majority of `names` holds every confirmed commit. Otherwise return those that lag.

        A commit includes its coefficient file, also after its record has expired.
        """
        assert self._follower is not None
        await self._follower.confirm_head()
        head, lagging_names = self._follower.head, set(names)
        incomplete_names = await self._find_incomplete_replicas(own_name)
        with suppress(TimeoutError):
            async with asyncio.timeout(_COPY_TIMEOUT_SECONDS):
                while True:
                    await self._start_polls()
                    await asyncio.sleep(_MIN_CATCH_UP_DELAY_SECONDS)
                    states = {peer.name: peer.state for peer in self._archive.peers} | {
                        own_name: self._local.get_state()
                    }
                    holder_names = {name for name, state in states.items() if state and state.holds_commit(head)}
                    lagging_names -= holder_names - incomplete_names
                    if len(names) - len(lagging_names) >= compute_majority(len(names)):
                        return []
        return sorted(lagging_names)

    async def _find_incomplete_replicas(self, own_name: str) -> set[str]:
        """Return the replicas that lack an unpruned coefficient file which another has, and the evicted ones."""
        if not (digests := set(self._index.state.coefficient_versions)):
            return set()
        held_digests = {own_name: digests & await asyncio.to_thread(self._index.blobs.list_digests)}

        async def fetch_digests(peer: PeerArchive) -> None:
            held_digests[peer.name] = digests & (await peer.fetch_inventory(self._local.process_id)).digests

        evicted_names = self._local.get_state().evicted_names
        await asyncio.gather(*(fetch_digests(peer) for peer in self._archive.peers if peer.name not in evicted_names))
        existing_digests = set().union(*held_digests.values())
        return {name for name, held in held_digests.items() if held != existing_digests} | evicted_names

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
            root_digest=self._index.state.head.root_digest,
            cluster_version=self._index.state.head.cluster_version,
            cluster_id=self._index.state.head.committed_cluster_id,
        )

    def read_archive_state(self) -> ArchiveState:
        """The directory may have been emptied or mounted since the state was loaded, so its files are checked too."""
        state = self._index.state
        if state.version or state.head.committed_cluster_id:
            is_restored = state.is_authoritative and self._index.state_path.exists()
            return ArchiveState.RESTORED if is_restored else ArchiveState.COMMITTED
        has_files = any(self._index.versions_path.glob("*")) or any(self._index.blobs.path.glob("*"))
        return ArchiveState.PARTIAL if has_files else ArchiveState.EMPTY

    def get_base_cluster_id(self) -> str:
        """Return "" while the disk holds no commit."""
        head = self._index.state.head
        return head.base_cluster_id if head.committed_cluster_id else ""

    async def store_replica_list(self, replicas: ReplicaList) -> None:
        """Tell backups of this replica whom to ask. A failed write is repeated by the repair.

        `own_name` is omitted until the index has the commits that an earlier release may have left unindexed.
        """
        self._replica_list = replicas
        if not self._has_indexed_head:
            replicas = msgspec.structs.replace(replicas, own_name=None)
        async with self._replica_list_lock:
            with suppress(OSError):
                await asyncio.to_thread(self._index.write_replica_list, replicas)

    async def _store_own_name(self, follower: Follower) -> None:
        """Store the list of replicas again after the first confirmation."""
        while not self._has_indexed_head:
            await asyncio.sleep(_CONFIRMATION_POLL_INTERVAL_SECONDS)
            self._has_indexed_head = follower.is_confirmed
        if self._replica_list is not None:
            await self.store_replica_list(self._replica_list)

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
                await copy_from_peers(self._archive, report_start, await self._fetch_eviction_ids(), is_forced=force)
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
        if force and self._index.state.head.committed_cluster_id:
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
            run_periodically("recording evictions", self._record_evictions, _EVICTION_POLL_INTERVAL_SECONDS),
            run_periodically("the catch-up", self._resume_catch_up, _POLL_INTERVAL_SECONDS),
            run_periodically("archive repair", repair_recent_versions, _POLL_INTERVAL_SECONDS),
            run_periodically("archive repair", self._archive.repair_spare_blobs, _POLL_INTERVAL_SECONDS),
            run_periodically("archive repair", repairer.repair_all_files, maintenance_seconds, maintenance_seconds),
            run_periodically("garbage collection", collector.collect_garbage, maintenance_seconds, maintenance_seconds),
            run_periodically("garbage collection", collector.collect_superseded_uploads, _POLL_INTERVAL_SECONDS),
            run_periodically("garbage collection", collector.collect_corrupt_blobs, _POLL_INTERVAL_SECONDS),
            run_periodically("unpacking entries", self._unpack_entries, _POLL_INTERVAL_SECONDS),
            run_periodically("the scrub", repairer.scrub_files, self._config.scrub_interval_hours * 3600),
            run_periodically("polling the peers", self._start_polls, _POLL_INTERVAL_SECONDS),
            self._store_own_name(follower),
        ]
        tasks = [start_task(coroutine) for coroutine in coroutines]
        try:
            yield VersionLog(self._archive, follower, appender)
        finally:
            tasks += self._polls.values()
            for task in tasks:
                task.cancel()
            with suppress(HistoryUnavailableError):
                await appender.finish_indexing()
            await cancel_tasks(tasks)
            await asyncio.gather(
                *tasks, *(peer.cancel_uploads() for peer in self._peers.values()), return_exceptions=True
            )
            await self._local.close()

    async def _start_polls(self) -> None:
        for peer in self._archive.peers:
            if peer not in self._polls or self._polls[peer].done():
                self._polls[peer] = start_task(peer.refresh_state())

    async def _fetch_eviction_ids(self) -> Mapping[str, int]:
        """The proof makes every replica read its etcd log, so it is requested only if this disk records an eviction."""
        return await self._evictions.fetch_proven_ids() if self._evictions and self._index.state.eviction_ids else {}

    async def _record_evictions(self) -> None:
        if self._evictions and self._evictions.applied_ids is not None:
            with suppress(HistoryUnavailableError):  # The disk's problem is reported.
                await self._local.record_evictions(self._evictions.applied_ids)

    async def _unpack_entries(self) -> None:
        for versions in await asyncio.to_thread(self._index.packs.list_packs):
            await self._local.run_write(partial(self._index.unpack_entries, versions))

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
