"""Keeps a replica's index and its view of the channels and documents at the head that the store confirms."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import aclosing, suppress
from functools import partial
from types import MappingProxyType

import msgspec

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.storage.consensus.store import LocalReader, Store
from detnewton.storage.errors import HistoryConflictError, HistoryUnavailableError, UnsupportedFormatError
from detnewton.storage.log.documents import Root, collect_document_digests, decode_root, get_blob_content
from detnewton.storage.log.entry import Channel, EncodedEntry, Entry
from detnewton.storage.log.head import HEAD_KEY, Head, read_head, replace_head
from detnewton.storage.log.index import IndexState
from detnewton.storage.replication.archive import Archive
from detnewton.storage.replication.wire import ReplicaState

logger = logging.getLogger(__name__)

_CONFIRMATION_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.2
_CONFIRMATION_TIMEOUT_SECONDS = 10.0
_MAX_SINGLE_FETCH_COUNT = 8


class Follower:
    """The head, the channels and the documents change together, only forwards, and only after the index is durable."""

    def __init__(self, store: Store, archive: Archive) -> None:
        self.head = Head()
        self.latest: EncodedEntry | None = None
        """With the state of every model."""
        self.channel_entries: dict[int, Entry] = {}
        """By version: the newest entry, and every model's latest and published ones."""
        self.root = Root()
        self.documents: Mapping[str, bytes] = MappingProxyType({})
        self.changes = ChangeNotifier()
        """Notified after each new commit, and after a failed confirmation."""
        self.problem: str | None = None
        """Why the head that the store returned last could not be accepted."""
        self.has_conflict = False
        """Whether a head since the last accepted one was unreadable or contradicted a disk. A failed fetch does not."""
        self.is_confirmed = False
        """Whether the last confirmation succeeded."""
        self._store = store
        self._archive = archive
        self._index = archive.index
        self._confirmations = ReadCoalescer(self._run_confirmation, retry_interval=None)
        self._advance_lock = asyncio.Lock()

    def get_channel(self, channel: Channel, model_name: str = DEFAULT_MODEL) -> Entry | None:
        if self.latest is None or channel is Channel.HEAD:
            return self.channel_entries.get(self.head.version)
        state = self.latest.entry.get_state(model_name)
        return self.channel_entries.get(state.latest_version if channel is Channel.LATEST else state.published_version)

    async def confirm_head(self) -> None:
        """Advance to the result of a store read that starts after this call. Concurrent callers share one read."""
        try:
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                await self._confirmations.read_shared(HEAD_KEY)
        except TimeoutError as error:
            raise HistoryUnavailableError(
                f"this replica is at version {self.head.version} and has not caught up with the store"
            ) from error

    async def advance_to(self, head: Head) -> None:
        """Index the chain up to `head`, which is known to be committed."""
        async with self._advance_lock:
            if head.sequence_number > self.head.sequence_number:
                self._index.check_same_cluster(head)
                (root, blobs), entries = await asyncio.gather(self._load_document_blobs(head), self._find_entries(head))
                await self._archive.local.run_write(partial(self._index.append_entries, entries, head))
                await self._archive.hold_document_blobs(blobs)
                if head.version > self.head.version:
                    latest = await self._archive.read_resolved_entry(head.version)
                    _check_same_digest(head, latest.digest, "this replica")
                    self.channel_entries, self.latest = await self._load_channel_entries(latest.entry), latest
                if root.documents != self.root.documents:
                    self.documents = self._decode_documents(root, blobs)
                self.head, self.root = head, root
                self.changes.notify_waiters()
            elif head.is_newer_than(self.head):
                self.head = head

    async def follow_store(self) -> None:
        """Confirm the head after every notification from the store."""
        async with aclosing(self._store.watch_prefix(HEAD_KEY)) as notifications:
            async for _ in notifications:
                with suppress(HistoryUnavailableError):
                    await self.confirm_head()

    async def follow_local_store(self) -> None:
        """Confirm the head if the local store is ahead. A leader's has applied every commit before its election."""
        if (await read_head(LocalReader(self._store))).is_newer_than(self.head):
            await self.confirm_head()

    async def confirm_periodically(self) -> None:
        """Detect the loss of the quorum, about which a watch is silent, so that waiting readers can fail over."""
        while True:
            with suppress(HistoryUnavailableError):
                await self.confirm_head()
            await asyncio.sleep(_CONFIRMATION_INTERVAL_SECONDS if self.is_confirmed else _RETRY_INTERVAL_SECONDS)

    async def _run_confirmation(self, _key: str) -> None:
        try:
            await self._confirm_once()
        except DetnewtonError as error:
            self.is_confirmed = False
            self.changes.notify_waiters()
            raise HistoryUnavailableError(str(error)) from error
        self.is_confirmed = True

    async def _confirm_once(self) -> None:
        if self._index.state.is_authoritative:
            await self._advance_store()
        # Collected before the read, so that a correct store cannot be behind any of them.
        known_states = self._collect_known_states()
        try:
            head = await read_head(self._store)
        except UnsupportedFormatError as error:
            self.problem, self.has_conflict = str(error), True
            raise
        try:
            self._index.check_same_cluster(head)
            for holder, state in known_states.items():
                if not state.head.is_foreign_to(head.committed_cluster_id):
                    _check_not_rolled_back(head, state, holder)
            await self.advance_to(head)
        except HistoryUnavailableError as error:
            if self.problem != str(error):
                logger.warning("refusing to serve: %s", error)
            self.problem = str(error)
            self.has_conflict |= isinstance(error, HistoryConflictError)
            raise
        self.problem, self.has_conflict = None, False

    def _collect_known_states(self) -> dict[str, IndexState | ReplicaState]:
        peer_states = {f"replica {peer.name}": peer.state for peer in self._archive.peers if peer.state}
        return {"this replica": self._index.state, **peer_states}

    async def _advance_store(self) -> None:
        """After a restore or a forced recovery, move a store that is behind to the head on the local disk."""
        own_head = self._index.state.head
        while (head := await read_head(self._store)).sequence_number < own_head.sequence_number:
            if head.is_foreign_to(own_head.cluster_id) or head.version > own_head.version:
                return  # The confirmation reports it.
            if head.version > 0:
                _check_same_digest(head, (await self._archive.read_entry(head.version)).digest, "this replica")
            new_head = msgspec.structs.replace(own_head, collection_count=head.collection_count)
            if await replace_head(self._store, head, new_head):
                logger.warning(
                    "advanced the store from version %d to version %d, and from commit %d to commit %d",
                    head.version,
                    own_head.version,
                    head.sequence_number,
                    own_head.sequence_number,
                )
        await self._archive.local.run_write(partial(self._index.update_state, is_authoritative=False))

    async def _load_document_blobs(self, head: Head) -> tuple[Root, dict[str, bytes]]:
        """Return the root of `head`, and its blob and those of its documents, once the local disk holds them."""
        if head.root_digest is None:
            return Root(), {}
        blobs = {**self._archive.document_blobs, **await self._archive.read_document_blobs({head.root_digest})}
        root = decode_root(blobs[head.root_digest])
        digests = collect_document_digests(head, root)
        blobs |= await self._archive.read_document_blobs(digests - blobs.keys())
        return root, {digest: blobs[digest] for digest in digests}

    def _decode_documents(self, root: Root, blobs: Mapping[str, bytes]) -> Mapping[str, bytes]:
        """An unchanged document remains the same object, so that a reader can cache what it has decoded."""
        known = {digest: self.documents[name] for name, digest in self.root.documents.items()}
        return MappingProxyType(
            {name: known.get(digest) or get_blob_content(blobs[digest]) for name, digest in root.documents.items()}
        )

    async def _find_entries(self, head: Head) -> list[EncodedEntry]:
        """Return the entries between the index and `head`. A long gap is first copied from a peer."""
        for peer in self._archive.peers:
            if peer.state is not None and peer.state.version > self._index.state.version + _MAX_SINGLE_FETCH_COUNT:
                with suppress(HistoryUnavailableError):
                    await self._archive.copy_history(peer, head.cluster_id)
        entries: list[EncodedEntry] = []
        version, digest = head.version, head.digest
        while version > self._index.state.version and digest is not None:
            entries.append(await self._archive.find_entry(version, digest))
            version, digest = version - 1, entries[-1].entry.parent_digest
        return entries[::-1]

    async def _load_channel_entries(self, latest: Entry) -> dict[int, Entry]:
        entries = {latest.version: latest}
        for state in latest.models.values():
            for version in {state.latest_version, state.published_version} - {0, *entries}:
                entries[version] = self.channel_entries.get(version) or (await self._archive.read_entry(version)).entry
        return entries


def _check_same_digest(head: Head, digest: str | None, holder: str) -> None:
    if digest != head.digest:
        raise HistoryConflictError(
            f"the history diverges: version {head.version} has digest {head.digest} in the store "
            f"and digest {digest} on {holder}"
        )


def _check_not_rolled_back(head: Head, state: IndexState | ReplicaState, holder: str) -> None:
    counters = {"version": (head.version, state.version), "change": (head.sequence_number, state.head.sequence_number)}
    for name, (stored_number, known_number) in counters.items():
        if stored_number < known_number:
            raise HistoryConflictError(
                f"the store is at {name} {stored_number}, but {holder} holds the committed {name} {known_number}: "
                "the store is stale or was rolled back"
            )
    if head.version == state.version:
        _check_same_digest(head, state.digest, holder)
    if head.sequence_number == state.head.sequence_number and head.root_digest != state.head.root_digest:
        raise HistoryConflictError(
            f"the history diverges: commit {head.sequence_number} has other documents in the store than on {holder}"
        )
