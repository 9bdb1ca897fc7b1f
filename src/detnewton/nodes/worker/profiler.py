"""Profiles the splits that the leader names before it chooses a retrain's encoding."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.data.cache import FileKey, get_file_key
from detnewton.data.encoding_advice import explain_error
from detnewton.data.errors import DataUnavailableError
from detnewton.data.listing import measure_split
from detnewton.data.profiling import profile_split
from detnewton.data.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.worker.failures import describe_failure
from detnewton.nodes.worker.inventory import Listing
from detnewton.objective.profile import SplitProfile
from detnewton.retrain.messages import PROGRESS_INTERVAL_SECONDS, Allocation, Assignment, SplitFailure, WorkerProgress

ProfileCache = dict[tuple[FileKey, int, int, DataSettings, tuple[str, ...]], SplitProfile]


class _ProfileCancelledError(Exception):
    """The split is no longer requested."""


class SplitProfiler:
    """For one assignment. Each split is reported by itself, and one that is unavailable is tried again."""

    def __init__(
        self, assignment: Assignment, cache: ProfileCache, thread_count: int, send: Callable[[WorkerProgress], None]
    ) -> None:
        self._assignment = assignment
        self._cache = cache
        self._thread_count = thread_count
        self._send_message = send
        self._allocation: Allocation | None = None
        self._listing: Listing | None = None
        self._started_splits: set[int] = set()
        self._reported_splits: set[int] = set()
        self._report_time = 0.0
        self._has_changed = asyncio.Event()

    def set_allocation(self, allocation: Allocation) -> None:
        """A split that has been reported is reported again if `allocation` names it, because a report may be lost."""
        if self._allocation is None or allocation.number > self._allocation.number:
            self._allocation = allocation
            self._started_splits -= self._reported_splits
            self._reported_splits = set()
            self._has_changed.set()

    def set_listing(self, listing: Listing) -> None:
        self._listing = listing
        if self._assignment.data_settings.needs_encoding:
            window = set(map(get_file_key, listing.files.values()))
            for key in [key for key in self._cache if key[0] not in window]:
                del self._cache[key]
        self._has_changed.set()

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                for _ in range(self._thread_count if self._assignment.data_settings.needs_encoding else 1):
                    group.create_task(self._profile_splits())
        finally:
            self._allocation = None

    async def _profile_splits(self) -> None:
        backoff = Backoff()
        while True:
            allocation, listing = self._allocation, self._listing
            indices = (i for i in allocation.profiled_splits if i not in self._started_splits) if allocation else ()
            if allocation is None or listing is None or (index := next(iter(indices), None)) is None:
                self._has_changed.clear()
                await self._has_changed.wait()
                continue
            self._started_splits.add(index)
            try:
                result = await self._profile_split(allocation, index, listing)
            except _ProfileCancelledError:
                self._started_splits.discard(index)
                continue
            if isinstance(result, SplitProfile):
                self._send_report(allocation, {index: result}, {})
            else:
                self._send_report(allocation, {}, {index: result})
            if isinstance(result, SplitFailure) and not result.is_input_error:
                asyncio.get_running_loop().call_later(backoff.draw_delay(), self._retry_split, index)
            else:
                self._reported_splits.add(index)

    def _retry_split(self, index: int) -> None:
        self._started_splits.discard(index)
        self._has_changed.set()

    async def _profile_split(self, allocation: Allocation, index: int, listing: Listing) -> SplitProfile | SplitFailure:
        split, settings = allocation.profiled_splits[index], self._assignment.data_settings
        if (file := listing.files.get(split.file)) is None:
            return describe_failure(DataUnavailableError(f"file {split.file.path} is not listed"), SplitSize())
        key = (get_file_key(file), split.part, split.part_count, settings, tuple(allocation.feature_names))
        if key in self._cache:
            return self._cache[key]
        report_progress = partial(self._report_progress, asyncio.get_running_loop(), index)
        result = await run_in_daemon_thread(
            _read_profile, file, split, settings, allocation.feature_names, report_progress
        )
        if isinstance(result, SplitProfile):
            self._cache[key] = result
        return result

    def _report_progress(self, loop: asyncio.AbstractEventLoop, index: int) -> None:
        """Called in a reading thread."""
        allocation, now = self._allocation, time.monotonic()
        if allocation is None or index not in allocation.profiled_splits:
            raise _ProfileCancelledError
        if now >= self._report_time + PROGRESS_INTERVAL_SECONDS:
            self._report_time = now
            loop.call_soon_threadsafe(self._send_report, allocation, {}, {})

    def _send_report(
        self, allocation: Allocation, profiles: dict[int, SplitProfile], failures: dict[int, SplitFailure]
    ) -> None:
        if self._allocation is not None and self._allocation.profiled_splits:
            self._send_message(
                WorkerProgress(
                    retrain_id=allocation.retrain_id,
                    epoch=allocation.epoch,
                    worker=allocation.worker,
                    profiles=profiles,
                    failures=failures,
                )
            )


def _read_profile(
    file: DataFile, split: Split, settings: DataSettings, names: list[str], report_progress: Callable[[], None]
) -> SplitProfile | SplitFailure:
    try:
        return profile_split(file, split, settings, names, report_progress)
    except _ProfileCancelledError:
        raise
    except Exception as error:
        cause = explain_error(error, file, settings, split, names) if isinstance(error, InputError) else error
        return describe_failure(cause, measure_split(file, split, settings))
