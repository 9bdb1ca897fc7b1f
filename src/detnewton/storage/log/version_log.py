"""The version log: the interface through which the coordinator saves and reads versions and documents."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Mapping

import msgspec

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model
from detnewton.storage.consensus.store import Condition, Writes
from detnewton.storage.errors import (
    CommitDelayedError,
    CommitRejectedError,
    InvalidCommitError,
    ListingQueueTimeoutError,
    UnknownVersionError,
    UploadTooLargeError,
)
from detnewton.storage.log.appender import Appender
from detnewton.storage.log.coefficients import CoefficientFiles
from detnewton.storage.log.entry import (
    Channel,
    CheckpointReference,
    Entry,
    ModelState,
    build_removal_entry,
    build_republish_entry,
    build_round_entry,
)
from detnewton.storage.log.follower import Follower
from detnewton.storage.log.waiters import ChannelWaiters
from detnewton.storage.replication.archive import Archive
from detnewton.training.retrain.instructions import Commit

logger = logging.getLogger(__name__)

MAX_PAGE_LENGTH = 1000
MAX_CONCURRENT_PAGE_COUNT = 2
"""Further listings wait, because each occupies a thread of the pool that commits and peers' requests also need."""
PAGE_QUEUE_TIMEOUT_SECONDS = 2.0
"""The caller then decides whether to queue again, so that the queue holds no listing that its client has abandoned."""


class ResumeState(msgspec.Struct, frozen=True, kw_only=True):
    """The fields of the same names of `RetrainStart`."""

    published_model: Model | None
    checkpoint: bytes | None
    previous_checkpoint: bytes | None
    """Empty if the model has a published checkpoint that no replica can supply."""
    reference_blob: bytes | None
    previous_reference_blob: bytes | None = None


class VersionLog:
    """Every read confirms the head with the store first, or raises `HistoryUnavailableError`."""

    def __init__(self, archive: Archive, follower: Follower, appender: Appender) -> None:
        self._archive = archive
        self._follower = follower
        self._appender = appender
        self._waiters = ChannelWaiters(follower)
        self._page_reads = ReadCoalescer(self._read_entries, retry_interval=None)
        self._page_semaphore = asyncio.Semaphore(MAX_CONCURRENT_PAGE_COUNT)
        self.coefficients = CoefficientFiles(archive, follower, appender)

    @property
    def cluster_id(self) -> str:
        """As of the last confirmed head. A restore changes it."""
        return self._follower.head.base_cluster_id

    @property
    def sequence_number(self) -> int:
        """As of the last confirmed head. Every commit increments it."""
        return self._follower.head.sequence_number

    @property
    def is_confirmed(self) -> bool:
        """Whether the last confirmation of the head succeeded."""
        return self._follower.is_confirmed

    @property
    def has_conflict(self) -> bool:
        """Whether the store's head was unreadable or contradicted a disk, so it may be of another history."""
        return self._follower.has_conflict

    @property
    def changes(self) -> ChangeNotifier:
        """Notified after each new commit, and after a failed confirmation."""
        return self._follower.changes

    def get_documents(self) -> Mapping[str, bytes]:
        """Return an immutable snapshot as of the same head as `get_channel`: the same object while it is unchanged."""
        return self._follower.documents

    async def save_documents(self, writes: Writes, fence: Condition) -> None:
        """Commit `writes`, in which None deletes. Empty `writes` only confirm `fence`. Raises as `append_commit`."""
        await self._get_known_next_version()
        await (self._appender.save_documents(writes, fence) if writes else self._appender.confirm_fence(fence))

    def read_legacy_schedules(self) -> bytes | None:
        """Return the JSON of the file `history/schedules` of a release before 0.5.0, while there are no documents."""
        return None if self.get_documents() else self._archive.index.read_legacy_schedules()

    async def confirm_head(self) -> Entry | None:
        return await self.read_channel(Channel.HEAD)

    async def read_channel(self, channel: Channel, model_name: str = DEFAULT_MODEL) -> Entry | None:
        await self._follower.confirm_head()
        return self.get_channel(channel, model_name)

    def get_channel(self, channel: Channel, model_name: str = DEFAULT_MODEL) -> Entry | None:
        """Return the entry as of the last confirmed head. On the leader, it is current after `get_next_version`."""
        return self._follower.get_channel(channel, model_name)

    async def wait_for_channel(
        self,
        channel: Channel,
        after: int,
        timeout_seconds: float,
        model_name: str = DEFAULT_MODEL,
        min_version: int = 0,
    ) -> Entry | None:
        """Return the channel's entry as soon as its version exceeds `after`, or None after `timeout_seconds`.

        Also return None as soon as the channel's version, which is 0 after a deletion, is below `min_version`.
        """
        return await self._waiters.wait_for_entry(channel, model_name, after, timeout_seconds, min_version)

    async def read_version(self, version: int) -> Entry | None:
        await self._follower.confirm_head()
        return await self.read_confirmed_version(version)

    async def read_confirmed_version(self, version: int) -> Entry | None:
        """Return `version` if the last confirmed head covers it. Versions are immutable, so this needs no quorum."""
        entry = await self._read_entry(version) if 1 <= version <= self._follower.head.version else None
        return None if entry is None or entry.is_placeholder else entry

    async def read_page(self, before: int | None, limit: int) -> list[Entry]:
        """Return up to `limit` entries with versions below `before`, newest first, with every model's state."""
        await self._follower.confirm_head()
        newest = self._follower.head.version if before is None else min(self._follower.head.version, before - 1)
        oldest = max(newest - min(limit, MAX_PAGE_LENGTH) + 1, 1)
        return list(await self._page_reads.read_shared(range(oldest, newest + 1)))

    async def _read_entries(self, versions: range) -> list[Entry]:
        """Return the entries of confirmed `versions`, newest first."""
        page: list[Entry] = []
        try:
            async with asyncio.timeout(PAGE_QUEUE_TIMEOUT_SECONDS):
                await self._page_semaphore.acquire()
        except TimeoutError:
            raise ListingQueueTimeoutError("too many concurrent listings of versions: try again") from None
        try:
            for version in versions:
                if page:
                    page.append((await self._archive.read_entry(version)).merge_parent(page[-1]).entry)
                else:
                    page.append((await self._archive.read_resolved_entry(version)).entry)
        finally:
            self._page_semaphore.release()
        return page[::-1]

    async def read_outcome(self, retrain_id: str, *, is_head_current: bool = False) -> Entry | None:
        """Return the newest round of `retrain_id` that has an outcome. `is_head_current` saves a store read."""
        if not is_head_current:
            await self._follower.confirm_head()
        version = await asyncio.to_thread(self._archive.index.outcomes.read_final_version, retrain_id)
        return await self._read_entry(version) if 1 <= version <= self._follower.head.version else None

    async def read_republished_version(self, source_version: int) -> int | None:
        """Return the first version that republishes `source_version`, as of the last confirmed head."""
        version = await asyncio.to_thread(self._archive.index.outcomes.read_republished_version, source_version)
        return version if 1 <= version <= self._follower.head.version else None

    async def read_previous_publication(self, version: int, model_name: str) -> Entry | None:
        """Return the model's last publication below `version`, which a confirmed head must cover."""
        if version <= 1:
            return None
        parent = await self._read_entry(version - 1)
        if parent.is_partial and model_name not in parent.models:
            parent = (await self._archive.read_resolved_entry(version - 1)).entry
        published_version = parent.get_state(model_name).published_version
        return await self._read_entry(published_version) if published_version else None

    async def load_resume_state(
        self,
        retrain_id: str,
        after_version: int = 0,
        model_name: str = DEFAULT_MODEL,
        is_candidate: bool = False,
        *,
        is_head_current: bool = False,
        baseline_version: int | None = None,
    ) -> ResumeState:
        """Return what the leader needs to start `retrain_id`, or to resume it from a round above `after_version`.

        If no replica can supply the retrain's checkpoint or one of its inputs, it is omitted and the retrain restarts.
        `baseline_version` replaces the published version; 0 stands for none.
        """
        latest = self.get_channel(Channel.HEAD) if is_head_current else await self.confirm_head()
        published = self.get_channel(Channel.PUBLISHED, model_name)
        state = latest.get_state(model_name) if latest else ModelState()
        previous, current = state.published_checkpoint, state.get_checkpoint(is_candidate)
        if baseline_version is not None:
            published = await self.read_version(baseline_version) if baseline_version else None
            previous = published.get_state(model_name).get_checkpoint(published.is_candidate) if published else None
        if current and (current.retrain_id != retrain_id or current.is_final or current.version <= after_version):
            current = None
        previous_checkpoint, previous_reference_blob = await self._read_checkpoint(previous)
        if previous_checkpoint is None and published is not None and baseline_version is None:
            # The one before the renewal has the same baseline.
            original = published.get_state(model_name).published_checkpoint
            previous_checkpoint, previous_reference_blob = await self._read_checkpoint(original)
        if previous_checkpoint is None and previous is not None:
            previous_checkpoint = b""
        is_resumable = current is not None and await self._has_inputs(current)
        checkpoint, reference_blob = await self._read_checkpoint(current if is_resumable else None)
        return ResumeState(
            published_model=published.decode_model() if published else None,
            checkpoint=checkpoint,
            previous_checkpoint=previous_checkpoint,
            reference_blob=previous_reference_blob if checkpoint is None else reference_blob,
            previous_reference_blob=None if checkpoint is None else previous_reference_blob,
        )

    async def get_next_version(self) -> int:
        """Return the number for the next version, without a round trip. The leader's view is then current."""
        await self._appender.finish_indexing()
        await self._follower.follow_local_store()
        return await self._get_known_next_version()

    async def _get_known_next_version(self) -> int:
        """It may be outdated, in which case a commit fails its condition."""
        await self._appender.finish_indexing()
        if not self._follower.is_confirmed:
            await self._follower.confirm_head()
        return self._follower.head.version + 1

    async def append_commit(
        self,
        commit: Commit,
        fence: Condition,
        writes: Writes | None = None,
        model_name: str = DEFAULT_MODEL,
        is_candidate: bool = False,
    ) -> Entry:
        """Save `commit` and the documents `writes` atomically, if `fence` holds and the version follows the head.

        Raises `CommitRejectedError` if nothing was saved, and `HistoryUnavailableError` if the outcome is unknown.
        `InvalidCommitError` means that the retrain cannot continue, and `CommitDelayedError` that it must wait.
        """
        next_version = await self._get_known_next_version()
        if commit.model.version != next_version:
            raise CommitRejectedError(f"version {commit.model.version} was not saved: the next is {next_version}")
        parent = self._follower.latest
        encoded = build_round_entry(commit, parent, time.time(), model_name, is_candidate)
        # The parent's blobs are on a majority, and no replica deletes the blobs of the newest version.
        stored_digests = parent.entry.get_blob_digests() if parent else set()
        older_blobs = await self.read_blobs(encoded.entry.get_blob_digests() - stored_digests - commit.blobs.keys())
        if older_blobs is None:
            raise InvalidCommitError(f"version {next_version} depends on a blob that no replica has")
        stored_digests -= self._archive.index.state.lost_digests
        new_blobs = {digest: blob for digest, blob in commit.blobs.items() if digest not in stored_digests}
        try:
            await self._appender.append_entry(encoded, new_blobs | older_blobs, fence, writes or {})
        except UploadTooLargeError as error:
            raise CommitDelayedError(str(error)) from error
        return encoded.entry

    async def republish_version(
        self, source_version: int, fence: Condition, writes: Writes | Callable[[int], Writes] | None = None
    ) -> Entry:
        """Publish the model of `source_version` as the next version. A callable `writes` receives that number.

        The source's checkpoint becomes the published one if its retrain converged and its blob is still retained.
        """
        source = await self.read_version(source_version)
        parent = self._follower.latest
        if source is None or parent is None:
            raise UnknownVersionError(f"version {source_version} does not exist")
        checkpoint = _get_converged_checkpoint(source)
        checkpoint_blob, reference_blob = await self._read_checkpoint(checkpoint)
        blobs = {compute_digest(data): data for data in (checkpoint_blob, reference_blob) if data is not None}
        if checkpoint_blob is None:
            checkpoint = None
        elif checkpoint is not None and reference_blob is None:
            checkpoint = msgspec.structs.replace(checkpoint, reference_digest=None)
        encoded = build_republish_entry(source, parent, checkpoint, time.time())
        writes = writes(encoded.entry.version) if callable(writes) else writes
        await self._appender.append_entry(encoded, blobs, fence, writes or {})
        return encoded.entry

    async def remove_model(self, model_name: str, fence: Condition, writes: Writes | None = None) -> None:
        """Delete the model's channels and checkpoints and save `writes`, in one commit. Its versions stay readable.

        The commit takes a version number, which is never served, unless the model has no version.
        """
        await self._get_known_next_version()
        parent = self._follower.latest
        if parent is None or model_name not in parent.entry.models:
            await self.save_documents(writes or {}, fence)
        else:
            await self._appender.append_entry(
                build_removal_entry(model_name, parent, time.time()), {}, fence, writes or {}
            )

    async def _read_entry(self, version: int) -> Entry:
        return self._follower.channel_entries.get(version) or (await self._archive.read_entry(version)).entry

    async def read_blobs(self, digests: Iterable[str]) -> dict[str, bytes] | None:
        """Return the blobs by digest, or None if one of them no longer exists."""
        blobs = {}
        for digest in digests:
            if (data := await self._archive.read_blob(digest)) is None:
                return None
            blobs[digest] = data
        return blobs

    async def _has_inputs(self, checkpoint: CheckpointReference) -> bool:
        """The entry is read because a checkpoint of entry format 3 or lower has no `input_digests`."""
        entry = await self._read_entry(checkpoint.version)
        if await self.read_blobs(set(entry.dependency_digests).difference([entry.record_digest])) is not None:
            return True
        logger.warning("no replica has the checkpoint or the inputs of version %d; the retrain restarts", entry.version)
        return False

    async def _read_checkpoint(self, checkpoint: CheckpointReference | None) -> tuple[bytes | None, bytes | None]:
        """Return the checkpoint's blob and its reference blob. The first is usable as a baseline without the second."""
        if checkpoint is None:
            return None, None
        if (data := await self._archive.read_blob(checkpoint.digest)) is None:
            logger.warning("no replica has the checkpoint of version %d", checkpoint.version)
            return None, None
        return data, await self._archive.read_blob(checkpoint.reference_digest) if checkpoint.reference_digest else None


def _get_converged_checkpoint(entry: Entry) -> CheckpointReference | None:
    if entry.is_published:
        return entry.get_state(entry.model_name).published_checkpoint
    return entry.checkpoint if entry.outcome is not None and entry.outcome.state is not RetrainState.FAILED else None
