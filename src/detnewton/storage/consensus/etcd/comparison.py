"""Compares the local member's database with those of the other members.

etcd checksums only its log, and each member evaluates a transaction's conditions on its own database. So a member with
a damaged database gives other answers than the rest, and nothing in etcd notices.

A member that is behind its leader's log receives the leader's database, with any damage. So a member is a witness only
if it has built its database itself, or that database has been confirmed since it arrived. One witness suffices if it
has run since its own confirmation and can still read every value: its index in memory reveals any lost record.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import aiohttp
import msgspec

from detnewton.config.consensus import ConsensusConfig
from detnewton.security.http import create_connector
from detnewton.security.tls import TlsFiles, create_client_context
from detnewton.storage.consensus.etcd.gateway import Member
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.membership import MembershipTracker
from detnewton.storage.consensus.store import RESERVED_PREFIX, StoreUnavailableError

_NONCE_KEY = f"{RESERVED_PREFIX}nonce"
_RETRY_INTERVAL = 0.02
_REQUEST_ERRORS = (aiohttp.ClientError, OSError, msgspec.DecodeError)


class _DatabaseHash(msgspec.Struct, frozen=True):
    """Covers the records from `compact_revision` up to the requested revision."""

    hash: int = 0
    compact_revision: int = 0


class WitnessRequest(msgspec.Struct, frozen=True):
    is_sole: bool
    """Whether the member must suffice as the only witness."""


WitnessQuery = Callable[[str, WitnessRequest], Awaitable[bool]]
"""Returns `DatabaseComparer.is_witness` of the named replica, or False if it does not answer."""


@dataclass
class DatabaseComparison:
    is_confirmed: bool = False
    """Whether a majority of the configured replicas, and every required member, has the local member's database,
    with enough witnesses."""
    differing_names: list[str] = field(default_factory=list)

    def describe_failure(self) -> str:
        if self.differing_names:
            return f"etcd's database differs from that of {', '.join(sorted(self.differing_names))}: a disk is corrupt"
        return "a majority of the replicas has not confirmed that etcd's database is intact"


class DatabaseComparer:
    def __init__(
        self,
        config: ConsensusConfig,
        member: EtcdMember,
        store: EtcdStore,
        session: aiohttp.ClientSession,
        query_witness: WitnessQuery,
        membership: MembershipTracker,
    ) -> None:
        self._membership = membership
        self._query_witness = query_witness
        self._member = member
        self._config = config
        self._store = store
        self._session = session

    async def compare_databases(
        self, required_ids: Collection[int] = (), witness_names: Collection[str] = ()
    ) -> DatabaseComparison:
        """Raises `StoreError` if the local member has no quorum.

        The hashes cover a random value that is written first, so a member that has skipped a write cannot pass for one
        that is merely behind. `witness_names` cannot have copied the local member's own database, and need no query.
        """
        header = await self._store.write_unchecked(_NONCE_KEY, secrets.token_bytes(16))
        members = await self._store.list_members()
        others = [member for member in members if member.member_id != header.member_id and not member.is_placeholder]
        local_hash = await self._fetch_local_hash(header.revision)
        voter_ids = {member.member_id for member in members if not member.is_learner}
        comparison, equal_ids = DatabaseComparison(), {header.member_id}
        is_copy = self._member.database_origin.is_copy()
        witness_ids = set() if is_copy else {header.member_id}

        async def compare_member(member: Member) -> None:
            if await self._wait_for_hash(member, header.revision, local_hash) != local_hash:
                comparison.differing_names.append(member.name)
                return
            equal_ids.add(member.member_id)
            is_known = member.name in witness_names and not is_copy
            if is_known or await self._query_witness(member.name, WitnessRequest(is_sole=False)):
                witness_ids.add(member.member_id)

        def has_majority(member_ids: set[int]) -> bool:
            """Half of an even number suffices, as for etcd's quorum while one of them joins. One member never does."""
            required_count = max(2, self._membership.replica_count / 2)
            return len(member_ids & voter_ids) >= required_count and equal_ids.issuperset(required_ids)

        pending = {asyncio.create_task(compare_member(member)) for member in others}
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._config.timeouts.read):
                    while pending and not has_majority(witness_ids):
                        _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in pending:
                task.cancel()
        comparison.is_confirmed = has_majority(witness_ids) or (
            has_majority(equal_ids)
            and not comparison.differing_names
            and await self._has_sole_witness(
                [item.name for item in others if item.member_id in witness_ids & voter_ids]
            )
        )
        return comparison

    async def is_witness(self, request: WitnessRequest) -> bool:
        """Answer for the local member, after its hash has been read."""
        if request.is_sole:
            try:
                self._store.check_ready()
                await self._store.verify_checksums()
            except StoreUnavailableError:
                return False
        return not self._member.database_origin.is_copy()

    async def _has_sole_witness(self, peer_names: list[str]) -> bool:
        request = WitnessRequest(is_sole=True)
        return await self.is_witness(request) or any([await self._query_witness(name, request) for name in peer_names])

    async def wait_for_local_member(self) -> None:
        """Return once the local member has opened its data. Its peer port then answers, also without a quorum."""
        url, host = f"{self._member.listen_url}/version", urlsplit(self._member.peer_url).hostname
        while True:
            with suppress(*_REQUEST_ERRORS):
                async with self._session.get(url, raise_for_status=True, server_hostname=host):
                    return
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _fetch_local_hash(self, revision: int) -> _DatabaseHash:
        """The gateway of etcd 3.4 has no route for this. The advertised address may not be reachable from here."""
        host = urlsplit(self._member.peer_url).hostname
        try:
            async with asyncio.timeout(self._config.timeouts.write):
                return await self._fetch_hash(self._member.listen_url, revision, host)
        except (*_REQUEST_ERRORS, TimeoutError) as error:
            raise StoreUnavailableError(f"etcd did not hash its database: {error!r}") from error

    async def _wait_for_hash(self, member: Member, revision: int, local_hash: _DatabaseHash) -> _DatabaseHash:
        """Wait for a hash of the same range as `local_hash`. A member answers 400 until it has reached `revision`."""
        while True:
            with suppress(*_REQUEST_ERRORS):
                peer_hash = await self._fetch_hash(member.peer_urls[0], revision)
                if peer_hash.compact_revision == local_hash.compact_revision:
                    return peer_hash
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _fetch_hash(self, url: str, revision: int, server_hostname: str | None = None) -> _DatabaseHash:
        """etcd's peer port answers even if its coordinator is paused."""
        async with self._session.get(
            f"{url}/members/hashkv", json={"revision": revision}, raise_for_status=True, server_hostname=server_hostname
        ) as response:
            return msgspec.json.decode(await response.read(), type=_DatabaseHash)


@asynccontextmanager
async def open_comparer(
    config: ConsensusConfig,
    member: EtcdMember,
    store: EtcdStore,
    tls: TlsFiles,
    query_witness: WitnessQuery,
    membership: MembershipTracker,
) -> AsyncIterator[DatabaseComparer]:
    context = create_client_context(tls.ca_certificate_path)
    context.load_cert_chain(tls.certificate_path, tls.key_path)
    async with aiohttp.ClientSession(connector=create_connector(context)) as session:
        yield DatabaseComparer(config, member, store, session, query_witness, membership)
