"""Keeps a replica's index and its view of the channels at the head that the store confirms."""

import asyncio
import logging
from contextlib import aclosing, suppress
from functools import partial

import msgspec

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.storage.archive.archive import Archive
from detnewton.storage.archive.entry import Channel, EncodedEntry, Entry
from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.head import HEAD_KEY, Head, read_head, replace_head
from detnewton.storage.archive.schedules import ScheduleCodec, ScheduleCopy
from detnewton.storage.consensus.store import Put, RevisionEquals, Store, StoreError

logger = logging.getLogger(__name__)

_CONFIRMATION_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.2
_CONFIRMATION_TIMEOUT_SECONDS = 10.0
_MAX_SINGLE_FETCH_COUNT = 8


class Follower:
    """`head`, `latest` and `channel_entries` change together, only forwards, and only after the index is durable."""

    def __init__(self, store: Store, archive: Archive, schedule_codec: ScheduleCodec) -> None:
        self.head = Head()
        self.latest: EncodedEntry | None = None
        """With the state of every model."""
        self.channel_entries: dict[int, Entry] = {}
        """By version: the newest entry, and every model's latest and published ones."""
        self.problem: str | None = None
        """Why the head that the store returned last could not be accepted."""
        self.is_confirmed = False
        """Whether the last confirmation succeeded."""
        self._store = store
        self._archive = archive
        self._index = archive.index
        self._schedule_codec = schedule_codec
        self._notifier = ChangeNotifier()
        self._confirmations = ReadCoalescer(self._run_confirmation, retry_interval=None)
        self._advance_lock = asyncio.Lock()

    def get_channel(self, channel: Channel, model_name: str = DEFAULT_MODEL) -> Entry | None:
        if self.latest is None or channel is Channel.HEAD:
            return self.channel_entries.get(self.head.version)
        state = self.latest.entry.get_state(model_name)
        return self.channel_entries.get(state.latest_version if channel is Channel.LATEST else state.published_version)

    async def wait_for_change(self) -> None:
        """Return after the version has advanced or a confirmation has failed."""
        await self._notifier.get_next_change().wait()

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
            if head.version > self.head.version:
                await self._copy_schedules()
                await self._extend_index(head)
                latest = await self._archive.read_resolved_entry(head.version)
                _check_same_digest(head, latest.digest, "this replica")
                self.channel_entries = await self._load_channel_entries(latest.entry)
                self.head, self.latest = head, latest
                self._notifier.notify_waiters()
            elif head.is_newer_than(self.head):
                self.head = head

    async def follow_store(self) -> None:
        """Confirm the head after every notification from the store."""
        async with aclosing(self._store.watch_prefix(HEAD_KEY)) as notifications:
            async for _ in notifications:
                with suppress(HistoryUnavailableError):
                    await self.confirm_head()

    async def follow_schedules(self) -> None:
        """Copy each change of the schedules that no version follows."""
        async with aclosing(self._store.watch_prefix(self._schedule_codec.key)) as notifications:
            async for _ in notifications:
                if not self.is_confirmed:  # The store may be an empty or old one that a restore has yet to advance.
                    await self.confirm_head()
                async with self._advance_lock:
                    if self.head.version > 0:
                        await self._copy_schedules()

    async def _copy_schedules(self) -> None:
        """The local store has applied every change up to the head. Only a confirmed read may replace the copy."""
        if await self._read_schedules(allow_stale=True) != self._index.schedules:
            schedules = await self._read_schedules(allow_stale=False)
            await self._archive.local.run_write(partial(self._index.write_schedules, schedules))

    async def _read_schedules(self, allow_stale: bool) -> ScheduleCopy:
        try:
            stored = await self._store.get(self._schedule_codec.key, allow_stale=allow_stale)
        except StoreError as error:
            raise HistoryUnavailableError(f"cannot read the schedules: {error}") from error
        return self._schedule_codec.extract_schedules(stored.value if stored else None)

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
            self._notifier.notify_waiters()
            raise HistoryUnavailableError(str(error)) from error
        self.is_confirmed = True

    async def _confirm_once(self) -> None:
        if self._index.state.is_authoritative:
            await self._advance_store()
        # Collected before the read, so that a correct store cannot be behind any of them.
        known_versions = self._collect_known_versions()
        head = await read_head(self._store)
        try:
            for holder, (version, digest) in known_versions.items():
                _check_not_rolled_back(head, version, digest, holder)
            await self.advance_to(head)
        except HistoryUnavailableError as error:
            if self.problem != str(error):
                logger.warning("refusing to serve: %s", error)
            self.problem = str(error)
            raise
        self.problem = None

    def _collect_known_versions(self) -> dict[str, tuple[int, str | None]]:
        known_versions = {"this replica": (self._index.state.version, self._index.state.digest)}
        for peer in self._archive.peers:
            if peer.state is not None:
                known_versions[f"replica {peer.name}"] = (peer.state.version, peer.state.digest)
        return known_versions

    async def _advance_store(self) -> None:
        """After a restore or a forced recovery, move a store that is behind to the end of the local chain."""
        state = self._index.state
        while (head := await read_head(self._store)).version < state.version:
            if head.version > 0:
                _check_same_digest(head, (await self._archive.read_entry(head.version)).digest, "this replica")
            new_head = msgspec.structs.replace(head, version=state.version, digest=state.digest)
            if await self._restore_store(head, new_head):
                logger.warning("advanced the store from version %d to version %d", head.version, state.version)
        await self._archive.local.run_write(partial(self._index.update_state, is_authoritative=False))

    async def _restore_store(self, head: Head, new_head: Head) -> bool:
        """Replace the head, and older schedules, in one transaction. Return whether the store was unchanged so far."""
        codec, schedules = self._schedule_codec, self._index.schedules
        stored = await self._store.get(codec.key)
        value = stored.value if stored else None
        if schedules is None or not schedules.is_newer_than(codec.extract_schedules(value)):
            return await replace_head(self._store, head, new_head)
        conditions = [head.build_condition(), RevisionEquals(codec.key, stored.revision if stored else 0)]
        put = Put(codec.key, codec.insert_schedules(value, schedules))
        return await self._store.transact(conditions, [new_head.build_put(), put]) is not None

    async def _extend_index(self, head: Head) -> None:
        for peer in self._archive.peers:
            if peer.state is not None and peer.state.version > self._index.state.version + _MAX_SINGLE_FETCH_COUNT:
                with suppress(HistoryUnavailableError):
                    await self._archive.copy_entries(peer)
        entries: list[EncodedEntry] = []
        version, digest = head.version, head.digest
        while version > self._index.state.version and digest is not None:
            entries.append(await self._archive.find_entry(version, digest))
            version, digest = version - 1, entries[-1].entry.parent_digest
        await self._archive.local.run_write(partial(self._index.append_entries, entries[::-1]))

    async def _load_channel_entries(self, latest: Entry) -> dict[int, Entry]:
        entries = {latest.version: latest}
        for state in latest.models.values():
            for version in {state.latest_version, state.published_version} - {0, *entries}:
                entries[version] = self.channel_entries.get(version) or (await self._archive.read_entry(version)).entry
        return entries


def _check_same_digest(head: Head, digest: str | None, holder: str) -> None:
    if digest != head.digest:
        raise HistoryUnavailableError(
            f"the history diverges: version {head.version} has digest {head.digest} in the store "
            f"and digest {digest} on {holder}"
        )


def _check_not_rolled_back(head: Head, version: int, digest: str | None, holder: str) -> None:
    if head.version < version:
        raise HistoryUnavailableError(
            f"the store is at version {head.version}, but {holder} holds the committed version {version}: "
            "the store is stale or was rolled back"
        )
    if head.version == version:
        _check_same_digest(head, digest, holder)
