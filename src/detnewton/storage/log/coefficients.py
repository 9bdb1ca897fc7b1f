"""The coefficient files of id models: blobs that readers download, and that stay until an operator prunes them."""

import asyncio
import logging
import os
import time
from contextlib import suppress
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.concurrency.tasks import start_task
from detnewton.model import Model
from detnewton.storage.consensus.store import Condition
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.appender import Appender
from detnewton.storage.log.entry import build_pruning_entry
from detnewton.storage.log.follower import Follower
from detnewton.storage.replication.archive import Archive

logger = logging.getLogger(__name__)

_LOSS_CHECK_TIMEOUT_SECONDS = 0.5


class CoefficientFiles:
    def __init__(self, archive: Archive, follower: Follower, appender: Appender) -> None:
        self._archive = archive
        self._index = archive.index
        self._follower = follower
        self._appender = appender
        self._verified_times: dict[str, int] = {}
        """By digest: the change time, in nanoseconds, of the local file whose checksum was right."""
        self._verifications: dict[str, asyncio.Task[None]] = {}
        self._lost_digests: set[str] = set()
        """The files whose last verification found no intact copy."""

    def is_saved(self, digest: str) -> bool:
        """Return whether a version up to the last confirmed head has this file, and it has not been pruned."""
        return digest in self._index.state.coefficient_versions

    async def find_file(self, digest: str) -> Path | None:
        """Return an intact local copy, or None unless `is_saved`. Raise `HistoryUnavailableError` if there is none."""
        if not self.is_saved(digest):
            await self._follower.confirm_head()
            if not self.is_saved(digest):
                return None
        path = self._index.blobs.get_path(digest)
        with suppress(OSError):
            if os.stat(path).st_ctime_ns == self._verified_times.get(digest):
                return path
        if digest not in self._verifications:  # The readers of a new version arrive together.
            self._verifications[digest] = start_task(self._verify_or_repair(digest))
        await asyncio.shield(self._verifications[digest])
        return path

    async def is_file_lost(self, digest: str) -> bool:
        """Return whether no reachable replica has an intact copy. A slow check continues, and decides a later call."""
        with suppress(HistoryUnavailableError, TimeoutError):
            async with asyncio.timeout(_LOSS_CHECK_TIMEOUT_SECONDS):
                await self.find_file(digest)
            self._lost_digests.discard(digest)
        return digest in self._lost_digests

    async def load_ids(self, model: Model | None) -> Model | None:
        """Return a copy of `model` with the content of its file, or without `ids` if no replica has that."""
        if model is None or not model.ids:
            return model
        if (content := await self._archive.read_blob(model.ids.sha256)) is None:
            logger.warning("no replica has the coefficient file %s", model.ids.sha256)
            return replace(model, ids=UNSET)
        await asyncio.to_thread((ids := replace(model.ids)).attach_content, content)
        return replace(model, ids=ids)

    async def prune_files(self, before: int, fence: Condition) -> tuple[int, int]:
        """Remove the files that no version from `before` on has, or has in a channel. Return their count and bytes.

        `before` is a saved version. The selection only shrinks afterwards, so a delayed repetition removes nothing.
        """
        states = (await self._archive.read_resolved_entry(before)).entry.models.values()
        channel_versions = {version for state in states for version in (state.latest_version, state.published_version)}
        digests = {digest for digest, version in self._index.state.coefficient_versions.items() if version < before}
        for version in channel_versions - {0}:
            digests -= {(await self._archive.read_entry(version)).entry.coefficient_digest}
        byte_count = await asyncio.to_thread(lambda: sum(map(self._index.blobs.get_size, digests)))
        if digests:
            assert self._follower.latest is not None
            entry = build_pruning_entry(digests, self._follower.latest, time.time())
            await self._appender.append_entry(entry, {}, fence, {})
            await self._appender.finish_indexing()
        return len(digests), byte_count

    async def _verify_or_repair(self, digest: str) -> None:
        try:
            if await asyncio.to_thread(self._verify_file, digest):
                return
            if not (await self._archive.repair_blob(digest) and await asyncio.to_thread(self._verify_file, digest)):
                raise HistoryUnavailableError(f"no reachable replica has an intact coefficient file {digest}")
        except HistoryUnavailableError:
            if self._archive.local.disk_problem is None:  # Otherwise a peer may have a copy that cannot be stored.
                self._lost_digests.add(digest)
            raise
        finally:
            del self._verifications[digest]

    def _verify_file(self, digest: str) -> bool:
        try:
            change_time = self._index.blobs.get_path(digest).stat().st_ctime_ns
            self._index.blobs.verify_blob(digest)
        except (OSError, CorruptFileError):
            return False
        self._verified_times[digest] = change_time
        return True
