"""A worker's part in one assignment: its inventory, its reports of the allocated splits, and its answers."""

import asyncio
import logging
import time
from collections.abc import Callable

from detnewton.concurrency.tasks import run_in_daemon_thread, run_until_first_exit, wait_for_event
from detnewton.data.listing import EVERY_SITE
from detnewton.data.pipeline import LoadFailure, ScanAbortedError
from detnewton.errors import InputError
from detnewton.formats.splits import SplitSummary
from detnewton.nodes.transport.backoff import Backoff
from detnewton.nodes.worker.failures import describe_error, describe_failure
from detnewton.nodes.worker.host import SplitHost
from detnewton.nodes.worker.inventory import Listing
from detnewton.nodes.worker.profiler import SplitProfiler
from detnewton.retrain.messages import (
    PROGRESS_INTERVAL_SECONDS,
    Allocation,
    Assignment,
    Inventory,
    Rejection,
    RejectionReason,
    RoundRequest,
    SplitFailure,
    WorkerMessage,
    WorkerProgress,
)

logger = logging.getLogger(__name__)

_LISTING_PAUSE_FACTOR = 4
"""Listing again takes at most about a fifth of the time."""


class Session:
    """The `handle_` methods only record the newest state. The loops of `run` work towards it, and none blocks."""

    def __init__(self, host: SplitHost, assignment: Assignment, send_message: Callable[[WorkerMessage], None]) -> None:
        self._host = host
        self._assignment = assignment
        self._send_message = send_message
        self._profiler = SplitProfiler(assignment, host.profiles, host.pipeline.thread_count, send_message)
        self._listing: Listing | None = None
        self._inventory: Inventory | None = None
        self._allocation: Allocation | None = None
        self._request: RoundRequest | None = None
        self._reference_blob: bytes | None = None
        self._request_time = self._answer_time = 0.0
        self._answered_number: int | None = None
        """The allocation under which the request was answered."""
        self._is_answer_stale = False
        self._repetition_backoff = Backoff()
        self._listing_backoff = Backoff()
        self._needs_repetition = False
        self._reported: dict[int, SplitSummary | SplitFailure] = {}
        self._content_hashes: dict[int, str] = {}
        self._has_changed_split = False
        self._fingerprints: dict[str, str] = {}
        self._hashed_shards: set[str] = set()
        self._first_read_byte_count = host.pipeline.read_byte_count
        self._needs_listing, self._needs_report, self._needs_answer = asyncio.Event(), asyncio.Event(), asyncio.Event()

    def handle_allocation(self, allocation: Allocation) -> None:
        self._profiler.set_allocation(allocation)
        if not allocation.profiled_splits and (self._allocation is None or allocation.number > self._allocation.number):
            self._allocation = allocation
            self._reported = {index: result for index, result in self._reported.items() if index in allocation.splits}
            self._apply_allocation()

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        if request is None or self._request is None or request.tag != self._request.tag:
            self._host.pipeline.stop_whole_scan()
            self._request_time = time.monotonic()
        self._request, self._reference_blob = request, reference_blob
        self._answered_number, self._is_answer_stale = None, False
        self._needs_answer.set()

    def handle_rejection(self, rejection: Rejection) -> None:
        is_current = self._request is not None and rejection.tag == self._request.tag
        if rejection.reason is RejectionReason.NOT_ANNOUNCED:
            # The leader forgets a worker at a disconnection, which can overtake a reply held by a relay.
            self._needs_repetition = True
        elif rejection.reason is RejectionReason.STALE_ALLOCATION and is_current:
            self._is_answer_stale = True
        self._needs_answer.set()

    def handle_load_failure(self) -> None:
        self._needs_report.set()

    async def run(self) -> None:
        try:
            await run_until_first_exit(
                self._refresh_listing(), self._report_periodically(), self._answer_requests(), self._profiler.run()
            )
        finally:
            self._host.pipeline.stop_whole_scan()

    async def _refresh_listing(self) -> None:
        """List the files, and again while some may be missing or a split has failed, which is then tried again."""
        while True:
            self._needs_listing.clear()
            start_time = time.monotonic()
            self._listing = listing = await self._host.list_files(self._assignment, self._get_expected_digest())
            pause_seconds = _LISTING_PAUSE_FACTOR * (time.monotonic() - start_time)
            if self._allocation is None:
                self._host.start_loading(self._assignment, listing)
            inventory = self._update_inventory(listing)
            self._profiler.set_listing(listing)
            self._apply_allocation()
            if self._is_listing_final(listing, inventory):
                await self._needs_listing.wait()
            await asyncio.sleep(max(self._listing_backoff.draw_delay(), pause_seconds))

    def _update_inventory(self, listing: Listing) -> Inventory:
        inventory = self._build_inventory(listing)
        if inventory != self._inventory:
            self._inventory = inventory
            self._send_message(inventory)
        return inventory

    def _build_inventory(self, listing: Listing) -> Inventory:
        assignment, host, error = self._assignment, self._host, listing.find_error()
        return Inventory(
            retrain_id=assignment.retrain_id,
            worker=host.identity.name,
            files=None if listing.is_expected else list(listing.files),
            marked_ages=listing.marked_ages,
            fingerprints=self._fingerprints | listing.fingerprints,
            feature_names=listing.feature_names,
            cached_splits=(
                self._inventory.cached_splits
                if self._inventory and self._allocation
                else host.list_cached_splits(listing, assignment.data_settings)
            ),
            row_group_byte_count=listing.row_group_byte_count,
            thread_count=host.pipeline.thread_count,
            memory_limit=host.pipeline.memory_limit,
            error=describe_error(error) if error else "",
            is_input_error=isinstance(error, InputError),
        )

    def _get_expected_digest(self) -> str | None:
        identity, digests = self._host.identity, self._assignment.listing_digests
        return digests.get(identity.site, digests.get(EVERY_SITE)) if identity.shard is None else None

    def _is_listing_final(self, listing: Listing, inventory: Inventory) -> bool:
        is_marked = len(listing.marked_ages) == len(self._assignment.snapshots)
        return not inventory.error and (inventory.files is None or (is_marked and not self._get_expected_digest()))

    def _apply_allocation(self) -> None:
        if self._allocation is not None and self._listing is not None:
            self._host.allocate_splits(self._assignment, self._allocation, self._listing)
            self._needs_report.set()
            self._needs_answer.set()

    async def _report_periodically(self) -> None:
        while True:
            is_busy = False
            self._needs_report.clear()
            if self._allocation is not None and self._listing is not None:
                is_busy = self._report_progress(self._allocation)
            await wait_for_event(self._needs_report, PROGRESS_INTERVAL_SECONDS if is_busy else None)

    def _report_progress(self, allocation: Allocation, is_forced: bool = False) -> bool:
        """Send what is new. Return whether the worker is still loading or computing."""
        pipeline, results = self._host.pipeline, self._collect_results(allocation)
        # The leader must know a shard's fingerprint first, or it would take a stale copy for the expected content.
        unhashed = self._find_unhashed_shards(allocation)
        results = {
            index: result
            for index, result in results.items()
            if isinstance(result, SplitFailure) or allocation.splits[index].file.shard not in unhashed
        }
        changes = {index: result for index, result in results.items() if self._reported.get(index) != result}
        self._reported |= changes
        failures = {index: result for index, result in changes.items() if isinstance(result, SplitFailure)}
        for failure in failures.values():
            logger.warning("cannot load a split: %s", failure.message)
            self._listing_backoff.reset()
        if any(isinstance(result, SplitFailure) for result in results.values()):
            self._needs_listing.set()
        is_answered = self._answered_number is not None
        is_busy = len(results) < len(allocation.splits) or self._is_answer_due()
        if is_busy or changes or is_forced:
            end_time = self._answer_time if is_answered else time.monotonic()
            self._send_message(
                WorkerProgress(
                    retrain_id=self._assignment.retrain_id,
                    epoch=self._assignment.epoch,
                    worker=self._host.identity.name,
                    loaded={index: result for index, result in changes.items() if isinstance(result, SplitSummary)},
                    failures=failures,
                    round_number=self._request.tag.round_number if self._request else 0,
                    completed_share=(
                        1.0 if self._answered_number == allocation.number else pipeline.compute_completed_share()
                    ),
                    busy_seconds=end_time - self._request_time if self._request else 0.0,
                    read_byte_count=round(pipeline.read_byte_count - self._first_read_byte_count),
                )
            )
        return is_busy

    def _collect_results(self, allocation: Allocation) -> dict[int, SplitSummary | SplitFailure]:
        """A split whose content differs from what this session first reported has failed."""
        results: dict[int, SplitSummary | SplitFailure] = {}
        self._has_changed_split = False
        for index, result in self._host.pipeline.get_results().items():
            if isinstance(result, LoadFailure):
                results[index] = describe_failure(result.error, result.size)
            elif self._content_hashes.setdefault(index, result.content_hash) != result.content_hash:
                message = f"file {allocation.splits[index].file.path}: its rows changed since they were first read"
                results[index] = SplitFailure(message=message, is_input_error=True)
                self._has_changed_split = True
            else:
                results[index] = result
        return results

    def _find_unhashed_shards(self, allocation: Allocation) -> set[str]:
        if not self._assignment.needs_fingerprints or self._listing is None or not self._listing.is_expected:
            return set()
        return {split.file.shard for split in allocation.splits.values() if split.file.age == 0} - self._hashed_shards

    def _is_answer_due(self) -> bool:
        request, allocation = self._request, self._allocation
        if request is None or allocation is None or self._listing is None or not allocation.splits:
            return False
        return self._answered_number is None or (self._is_answer_stale and allocation.number > self._answered_number)

    async def _answer_requests(self) -> None:
        backoff = Backoff()
        while True:
            await self._needs_answer.wait()
            self._needs_answer.clear()
            if self._needs_repetition:
                await self._repeat_messages()
            if not self._is_answer_due():
                continue
            try:
                await self._answer_request()
            except ScanAbortedError:
                self._needs_answer.set()
            except Exception:
                logger.exception("cannot evaluate the request")
                await asyncio.sleep(backoff.draw_delay())
                self._needs_answer.set()

    async def _repeat_messages(self) -> None:
        await asyncio.sleep(self._repetition_backoff.draw_delay())
        self._needs_repetition, self._answered_number, self._reported = False, None, {}
        if self._inventory is not None:
            self._send_message(self._inventory)
        self._needs_report.set()

    async def _answer_request(self) -> None:
        request = self._request
        assert request is not None
        self._answered_number, self._is_answer_stale = None, False
        report_timer = asyncio.get_running_loop().call_later(PROGRESS_INTERVAL_SECONDS, self._needs_report.set)
        try:
            answer = await self._host.evaluate_request(self._assignment, request, self._reference_blob)
        finally:
            report_timer.cancel()
        allocation, listing = self._allocation, self._listing
        assert allocation is not None and listing is not None
        if self._request is None or self._request.tag != request.tag or answer.version != self._host.pipeline.version:
            raise ScanAbortedError
        if shards := self._find_unhashed_shards(allocation):
            self._fingerprints |= await run_in_daemon_thread(listing.compute_fingerprints, shards)
            self._hashed_shards |= shards
            self._update_inventory(self._listing or listing)
            self._needs_report.set()
            raise ScanAbortedError  # The host keeps the answer, which is checked again against the newest state.
        self._collect_results(allocation)
        if self._has_changed_split:
            self._needs_report.set()
            return
        self._answered_number, self._answer_time = allocation.number, time.monotonic()
        self._report_progress(allocation, is_forced=True)
        self._send_message(answer.build_submission(allocation.number))
