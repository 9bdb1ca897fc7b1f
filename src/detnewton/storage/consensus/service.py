"""The entry point of the package: one replica's store, election and etcd member."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import aiohttp
from aiohttp import web

from detnewton.concurrency.tasks import run_in_background, run_periodically
from detnewton.config.consensus import ConsensusConfig
from detnewton.errors import InputError
from detnewton.security.tls import TlsFiles
from detnewton.storage.consensus.bootstrap import Bootstrapper, EtcdBootstrapper, SqliteBootstrapper
from detnewton.storage.consensus.directory import check_store_kind, lock_directory
from detnewton.storage.consensus.election import Election, FailureDetection
from detnewton.storage.consensus.etcd.comparison import open_comparer
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.membership import MembershipTracker
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.recovery.evictions import Evictions
from detnewton.storage.consensus.recovery.messages import ArchiveState
from detnewton.storage.consensus.recovery.peers import Peers
from detnewton.storage.consensus.recovery.reconfiguration import Reconfiguration
from detnewton.storage.consensus.recovery.routes import build_routes
from detnewton.storage.consensus.recovery.state import MemberState
from detnewton.storage.consensus.recovery.supervisor import BeforeVoting, MemberSupervisor
from detnewton.storage.consensus.separation import LeaderSeparator, WriteLock
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.consensus.store import Store, StoreError


@dataclass(frozen=True, slots=True)
class Consensus:
    store: Store
    election: Election
    bootstrapper: Bootstrapper
    routes: list[web.RouteDef] = field(default_factory=list)
    """To be served at once, behind the peer credential: no member starts until the supervisors reach each other."""
    peer_urls: Mapping[str, str] = field(default_factory=dict)
    """The other replicas' URLs by name. The mapping changes when a replica moves, or is added or removed."""
    evictions: Evictions | None = None
    reconfiguration: Reconfiguration | None = None
    _member_state: MemberState | None = None
    _separator: LeaderSeparator | None = None

    @property
    def problem(self) -> str | None:
        """Why this replica cannot use the store, or None if it can."""
        return self._member_state.problem if self._member_state else None

    async def wait_until_ready(self) -> None:
        if self._member_state:
            await self._member_state.is_ready.wait()

    async def separate_leaders(self, lock_writes: WriteLock) -> None:
        """Keep etcd's leadership on another replica until cancelled. The leader runs this during its term."""
        await (self._separator.keep_separate(lock_writes) if self._separator else asyncio.Event().wait())

    async def read_membership(self) -> None:
        """A new leader calls this before its first commit, which needs a majority of the current replicas."""
        if self.reconfiguration:
            await self.reconfiguration.require_membership()

    def force_recovery(self) -> None:
        """Let the reachable majority start without proof that its disks are current. This can lose saved writes."""
        if self._member_state:
            self._member_state.update_report(is_forced=True)


@asynccontextmanager
async def open_consensus(
    config: ConsensusConfig,
    name: str,
    data_directory: Path,
    *,
    session: aiohttp.ClientSession,
    certificates: TlsFiles | None,
    before_voting: BeforeVoting,
    read_configured_names: Callable[[], list[str]] = list,
    read_archive_state: Callable[[], ArchiveState] = lambda: ArchiveState.EMPTY,
) -> AsyncIterator[Consensus]:
    """Open the store of the replica `name`. With several replicas, the member recovers in the background.

    `session` carries the peer credential. `before_voting` completes before an etcd member starts. Enter the block
    on a thread that outlives it, because the kernel kills the member when that thread exits.
    `read_configured_names` returns the replicas that the next start will find in the configuration. It may block.
    `read_archive_state` describes the history beside the store, which decides whether a store may be created.
    """
    directory = data_directory / "consensus"
    check_store_kind(directory, len(config.replicas))
    if len(config.replicas) == 1:
        context = _open_single(config, name, directory, read_archive_state)
    elif certificates is None:
        raise InputError("more than one replica needs certificates, because etcd's peer links always use TLS")
    else:
        context = _open_replicated(
            config, name, directory, session, certificates, before_voting, read_configured_names, read_archive_state
        )
    async with (
        context as consensus,
        run_in_background(run_periodically("watching the leader", consensus.election.follow_leader, 1.0)),
    ):
        yield consensus


@asynccontextmanager
async def _open_single(
    config: ConsensusConfig, name: str, directory: Path, read_archive_state: Callable[[], ArchiveState]
) -> AsyncIterator[Consensus]:
    async with open_sqlite_store(directory) as store:
        yield Consensus(
            store, Election(store, name, config.timeouts), SqliteBootstrapper(name, store, read_archive_state)
        )


@asynccontextmanager
async def _open_replicated(
    config: ConsensusConfig,
    name: str,
    directory: Path,
    session: aiohttp.ClientSession,
    certificates: TlsFiles,
    before_voting: BeforeVoting,
    read_configured_names: Callable[[], list[str]],
    read_archive_state: Callable[[], ArchiveState],
) -> AsyncIterator[Consensus]:
    member = EtcdMember(config.get_replica(name), config.timeouts, directory, certificates)
    open_store = partial(open_etcd_store, directory, config.timeouts)
    membership = MembershipTracker(config, directory)
    peers = Peers(config, name, session, membership)
    with lock_directory(directory):
        async with (
            open_store(lambda: membership.replica_count - 1) as store,
            open_comparer(config, member, store, certificates, peers.query_witness, membership) as comparer,
        ):
            store.has_copied_database = member.database_origin.is_copy
            supervisor = MemberSupervisor(config, member, store, peers, comparer, before_voting, read_archive_state)
            admissions = Admissions(store, peers, comparer)
            evictions = Evictions(store, peers, admissions, supervisor.state, member, config.timeouts)
            routes = build_routes(
                supervisor.read_report,
                read_configured_names,
                admissions,
                evictions,
                comparer,
                peers,
                config.timeouts.write,
            )
            detection = FailureDetection(open_store, peers.is_refusing_connections)
            election = Election(store, name, config.timeouts, detection)
            separator = LeaderSeparator(config, store.gateway, peers, supervisor.state)
            reconfiguration = Reconfiguration(store, peers, admissions, read_configured_names, config.timeouts.read)

            async def update_voters() -> None:
                if not membership.has_replica(name):  # Only another leader of etcd removes this member.
                    await separator.transfer_leadership(nullcontext)
                elif supervisor.state.is_raft_leader:
                    with suppress(StoreError):
                        await admissions.restore_voter_count(reconfiguration.require_membership)
                elif supervisor.state.problem is None:
                    with suppress(StoreError):
                        await admissions.remove_abandoned_barrier(config.timeouts.write)
                await evictions.update_evictions()

            actions = {"updating the voters": update_voters, "storing the replicas": reconfiguration.follow_membership}
            interval = config.timeouts.raft_election
            async with AsyncExitStack() as stack:
                stack.push_async_callback(peers.cancel_probes)
                await stack.enter_async_context(run_in_background(supervisor.supervise_member()))
                for description, action in actions.items():
                    await stack.enter_async_context(run_in_background(run_periodically(description, action, interval)))
                stack.push_async_callback(supervisor.runner.transfer_leadership)
                yield Consensus(
                    store,
                    election,
                    EtcdBootstrapper(supervisor, peers),
                    routes,
                    peers.urls,
                    evictions,
                    reconfiguration,
                    supervisor.state,
                    separator,
                )
