"""Saving one commit: the blobs on a majority of replicas, then one conditional store transaction."""

import asyncio
import secrets
from collections.abc import Mapping

from detnewton.concurrency.tasks import start_task
from detnewton.storage.consensus.store import Condition, Store, StoreError, Writes
from detnewton.storage.errors import CommitRejectedError, HistoryUnavailableError
from detnewton.storage.log.documents import build_document_blobs
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.follower import Follower
from detnewton.storage.log.head import Head
from detnewton.storage.replication.archive import Archive
from detnewton.storage.replication.majority import replicate_blobs

_OUTCOME_TIMEOUT_SECONDS = 10.0
_RETRY_INTERVAL_SECONDS = 0.05


class Appender:
    def __init__(self, store: Store, archive: Archive, follower: Follower) -> None:
        self._store = store
        self._archive = archive
        self._follower = follower
        self._saved_head = Head()
        self._nonce = secrets.token_hex(8)
        self._lock = asyncio.Lock()

    async def finish_indexing(self) -> None:
        """Wait until the follower has advanced to the last commit that this replica saved."""
        if self._follower.head.sequence_number < self._saved_head.sequence_number:
            await asyncio.shield(start_task(self._follower.advance_to(self._saved_head)))

    async def confirm_fence(self, fence: Condition) -> None:
        try:
            revision = await self._store.transact([fence], [])
        except StoreError as error:
            raise HistoryUnavailableError(f"cannot confirm the leadership: {error}") from error
        if revision is None:
            raise CommitRejectedError("the change was not saved: this replica is no longer the leader")

    async def append_entry(
        self, encoded: EncodedEntry, blobs: Mapping[str, bytes], fence: Condition, writes: Writes
    ) -> None:
        """Save `encoded`, whose parent is the follower's latest entry, and `writes` in one commit.

        Only a round is indexed in the background. An operator's change is in the local index, from which a backup
        copies, before it is acknowledged.
        """
        version, subject = encoded.entry.version, f"version {encoded.entry.version}"
        is_round = encoded.entry.record_digest is not None
        async with self._lock:
            await self.finish_indexing()
            while (head := self._follower.head).digest == encoded.entry.parent_digest:
                successor = head.build_successor(version, encoded.digest)
                version_blobs = {**blobs, encoded.digest: encoded.data}
                new_head = await self._replicate_commit(successor, version_blobs, writes, is_round)
                if await self._move_head(fence, head, new_head, subject):
                    if not is_round:
                        await self.finish_indexing()
                    return
        if self._follower.head.version < version or (await self._archive.read_entry(version)).digest != encoded.digest:
            raise CommitRejectedError(f"{subject} was not saved: another commit has taken that number")

    async def save_documents(self, writes: Writes, fence: Condition) -> None:
        """Save `writes` in a commit without a version, and wait until the local disk holds its head."""
        async with self._lock:
            await self.finish_indexing()
            while True:
                head = self._follower.head
                new_head = await self._replicate_commit(head.build_successor(head.version, head.digest), {}, writes)
                is_saved = await self._move_head(fence, head, new_head, "the change")
                if is_saved or self._follower.head.root_digest == new_head.root_digest:
                    break
                if is_saved is None and self._follower.head.sequence_number > new_head.sequence_number:
                    raise HistoryUnavailableError("the change may or may not be saved: later commits have followed")
                await self.confirm_fence(fence)
            await self.finish_indexing()

    async def _replicate_commit(
        self, head: Head, version_blobs: Mapping[str, bytes], writes: Writes, is_round: bool = False
    ) -> Head:
        """Store the blobs of `head`, the successor of the follower's, on a majority. Return it with its root.

        The head is taken before the blobs are sent, so that a later collection fails the transaction.
        """
        changes = {name: data for name, data in writes.items() if self._follower.documents.get(name) != data}
        head, blobs = build_document_blobs(head.finalize_cluster_id(self._nonce), self._follower.root, changes)
        local, peers = self._archive.local, self._archive.peers
        await replicate_blobs({**blobs, **version_blobs}, local, peers, uses_reserve=not is_round)
        await self._archive.store_spare_blobs(blobs)
        return head

    async def _move_head(self, fence: Condition, head: Head, new_head: Head, subject: str) -> bool | None:
        """Return the result of `_transact_with_retries`. Unless it is True, the follower is then beyond `head`."""
        if is_saved := await self._transact_with_retries(fence, head, new_head, subject):
            self._saved_head = new_head
            start_task(self._follower.advance_to(new_head))
            return True
        await self._follower.confirm_head()
        if self._follower.head == head:
            raise CommitRejectedError(f"{subject} was not saved: this replica is no longer the leader")
        return is_saved

    async def _transact_with_retries(self, fence: Condition, head: Head, new_head: Head, subject: str) -> bool | None:
        """Repeat the transaction until the store answers. After that, no attempt can be applied any more.

        A repeat is safe because the transaction falsifies its own condition. Return whether it was applied, or None
        if the last attempt was not and an earlier one may have been.
        """
        deadline = asyncio.get_running_loop().time() + _OUTCOME_TIMEOUT_SECONDS
        earlier_result: bool | None = False
        while True:
            try:
                revision = await self._store.transact([fence, head.build_condition()], [new_head.build_put()])
            except StoreError as error:
                if asyncio.get_running_loop().time() > deadline:
                    raise HistoryUnavailableError(f"{subject} may or may not be saved: {error}") from error
                earlier_result = None
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            else:
                return revision is not None or earlier_result
