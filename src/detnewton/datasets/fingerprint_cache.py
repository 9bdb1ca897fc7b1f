"""Computes fingerprints in background threads, once for each identity of a file."""

import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from detnewton.datasets.fingerprint import hash_file, hash_footer
from detnewton.datasets.snapshots import DataFile
from detnewton.readers.repeated_reads import read_until_confirmed
from detnewton.readers.stores.process_probes import (
    MAX_PROBE_PROCESS_COUNT,
    PROCESS_PROBE_STALL_COUNT,
    ProbeTimeoutError,
    probe_in_process,
)

HANG_TIMEOUT_SECONDS = 10.0
"""A file whose read makes no progress for this long is reported as stalled, until the read returns."""
_THREAD_COUNT = 4
_MAX_HUNG_COUNT = 256
"""Each hung read occupies a thread and a buffer. With this many, the queued files are reported as stalled too."""
_RETRY_SECONDS = 1.0
_RETRY_COST_FACTOR = 10
"""Reading an unreadable file again takes at most a tenth of the time, unless that needs a pause above this limit."""
_MAX_RETRY_SECONDS = 10.0
_RETAINED_COUNT = 2**16
"""Beyond the polled requests, for the retrains of other models."""


class FingerprintRequest(NamedTuple):
    file: DataFile
    is_sequential: bool = False
    """The result must have the sequential fingerprint, which a load does not supply."""
    is_footer: bool = False
    """The result's fingerprint is that of `hash_footer`."""


class FingerprintResult(NamedTuple):
    fingerprint: str
    """Empty if the file cannot be read."""
    error: str = ""
    is_stalled: bool = False
    """The read has not failed, and may still return."""
    block_list: str = ""
    sequential_fingerprint: str = ""
    """Both are empty if the result is from `add_fingerprint`."""


@dataclass
class _HashingJob:
    needs_probe: bool = False
    """So many threads hang that a process reads its files first."""
    progress_time: float = field(default_factory=time.monotonic)

    def record_progress(self) -> None:
        self.progress_time = time.monotonic()

    @property
    def is_hung(self) -> bool:
        return time.monotonic() > self.progress_time + HANG_TIMEOUT_SECONDS


class FingerprintCache:
    """Any thread may call it. `on_idle` is called in any thread when the polled requests have been processed."""

    def __init__(
        self, on_idle: Callable[[], None] = lambda: None, count_bytes: Callable[[int], None] | None = None
    ) -> None:
        self.count_bytes = count_bytes
        """It receives the size of each read."""
        self._on_idle = on_idle
        self._mismatches: dict[DataFile, FingerprintRequest] = {}
        self._loading_requests: set[FingerprintRequest] = set()
        self._condition = threading.Condition()
        self._results: OrderedDict[FingerprintRequest, FingerprintResult] = OrderedDict()
        """From the least to the most recently used."""
        self._retry_times: dict[FingerprintRequest, float] = {}
        self._jobs: dict[FingerprintRequest, _HashingJob] = {}
        self._slot_requests: dict[str, Sequence[FingerprintRequest]] = {}
        self._polled_requests: dict[FingerprintRequest, None] = {}
        self._queue: deque[FingerprintRequest] = deque()

    def add_fingerprint(self, file: DataFile, fingerprint: str) -> None:
        """Record the fingerprint of a local file whose load has read every byte. One remote read may be corrupt."""
        with self._condition:
            if self._get_success(request := FingerprintRequest(file)) or not file.is_local:
                return
        self._store_result(request, FingerprintResult(fingerprint))

    def add_mismatches(self, requests: Iterable[FingerprintRequest]) -> None:
        """Record that their results contradict what the leader expects, and call `on_idle` if that is new."""
        with self._condition:
            added = {request.file: request for request in requests if request.file not in self._mismatches}
            self._mismatches |= added
        if added:
            self._on_idle()

    def discard_result(self, request: FingerprintRequest) -> None:
        """Make the next `compute_result` read the files again."""
        with self._condition:
            self._results.pop(request, None)

    def get_mismatch(self, file: DataFile) -> FingerprintRequest | None:
        return self._mismatches.get(file) if self._mismatches else None

    def compute_result(self, request: FingerprintRequest) -> FingerprintResult:
        """Block until the request is processed, in this thread unless another one has begun.

        The files are read once, so the caller must repeat a remote read whose result it does not expect.
        """
        with self._condition:
            self._condition.wait_for(lambda: request not in self._jobs)
            if result := self._get_success(request):
                return result
            self._jobs[request] = _HashingJob()
        return self._run_job(request, needs_confirmation=False)

    def poll_results(
        self, requests: Sequence[FingerprintRequest], loading_files: Collection[DataFile] = (), slot: str = ""
    ) -> list[FingerprintResult | None]:
        """Replace the background work of `slot` by `requests`. Return their results, or None where none is known.

        Only this method retries a failure or replaces a hung thread, so call it until every result has a fingerprint.
        Local `loading_files` are not read, because `add_fingerprint` is expected for them.
        """
        with self._condition:
            self._slot_requests[slot], now = requests, time.monotonic()
            self._polled_requests = dict.fromkeys(item for items in self._slot_requests.values() for item in items)
            for request in filter(self._results.__contains__, requests):
                self._results.move_to_end(request)
            unknown = [request for request in self._polled_requests if request not in self._results]
            loading_requests = {FingerprintRequest(file) for file in loading_files if file.is_local}
            self._loading_requests = loading_requests.intersection(unknown)
            self._queue = deque(request for request in unknown if request not in self._loading_requests)
            self._queue.extend(r for r, due in self._retry_times.items() if due <= now and r in self._polled_requests)
            while request_to_start := self._take_request():
                threading.Thread(target=self._run_queue, args=(request_to_start,), daemon=True).start()
            is_blocked = self._count_jobs(is_hung=True) >= _MAX_HUNG_COUNT
            return [self._results.get(request) or self._find_timeout(request, is_blocked) for request in requests]

    def close_slot(self, slot: str) -> None:
        """Its background work ends at the next poll."""
        with self._condition:
            self._slot_requests.pop(slot, None)

    def _get_success(self, request: FingerprintRequest) -> FingerprintResult | None:
        result = self._results.get(request)
        return result if result and result.fingerprint else None

    def _find_timeout(self, request: FingerprintRequest, is_blocked: bool) -> FingerprintResult | None:
        if not (self._jobs[request].is_hung if request in self._jobs else is_blocked):
            return None
        cause = f"its storage has not answered for {HANG_TIMEOUT_SECONDS:g} s"
        return FingerprintResult("", f"file {request.file.path}: {cause}", is_stalled=True)

    def _count_jobs(self, *, is_hung: bool) -> int:
        return sum(job.is_hung == is_hung for request, job in self._jobs.items() if request in self._polled_requests)

    def _take_request(self) -> FingerprintRequest | None:
        """Start the next job, if a thread is free. Hold `_condition`.

        Each hung read adds a thread, so the time to find all hung files is logarithmic in their number.
        """
        hung_count = self._count_jobs(is_hung=True)
        needs_probe = hung_count >= PROCESS_PROBE_STALL_COUNT
        thread_count = MAX_PROBE_PROCESS_COUNT if needs_probe else _THREAD_COUNT + hung_count
        if self._count_jobs(is_hung=False) >= min(thread_count, _MAX_HUNG_COUNT - hung_count):
            return None
        while self._queue:
            if (request := self._queue.popleft()) not in self._jobs and not self._get_success(request):
                self._jobs[request] = _HashingJob(needs_probe)
                return request
        return None

    def _run_queue(self, request: FingerprintRequest | None) -> None:
        while request is not None:
            self._run_job(request, needs_confirmation=True)
            with self._condition:
                request = self._take_request()

    def _run_job(self, request: FingerprintRequest, *, needs_confirmation: bool) -> FingerprintResult:
        start_time, job = time.monotonic(), self._jobs[request]
        try:
            file = request.file
            if job.needs_probe and file.is_local:
                start = max(file.size - 1, 0) if request.is_footer else 0
                probe_in_process([(file, [(start, file.size)])], job.record_progress)
            counted = request._replace(file=file.count_reads(self.count_bytes))
            compute = partial(_compute_request, counted, job.record_progress)
            result = read_until_confirmed(request.file, compute) if needs_confirmation else compute()
        except ProbeTimeoutError as error:
            result = FingerprintResult("", f"file {request.file.path}: {error}", is_stalled=True)
        except Exception as error:
            result = FingerprintResult("", str(error))
        self._store_result(request, result, start_time)
        return result

    def _store_result(
        self, request: FingerprintRequest, result: FingerprintResult, start_time: float | None = None
    ) -> None:
        """`start_time` is that of the job that has ended, if any."""
        with self._condition:
            previous, self._results[request] = self._results.pop(request, None), result
            self._retry_times.pop(request, None)
            self._loading_requests.discard(request)
            if start_time is not None:
                del self._jobs[request]
                if not result.fingerprint:
                    now = time.monotonic()
                    pause_seconds = max(_RETRY_SECONDS, _RETRY_COST_FACTOR * (now - start_time))
                    self._retry_times[request] = now + min(pause_seconds, _MAX_RETRY_SECONDS)
            while len(self._results) > len(self._polled_requests) + _RETAINED_COUNT:
                self._retry_times.pop(expired := self._results.popitem(last=False)[0], None)
                self._mismatches.pop(expired.file, None)
            self._condition.notify_all()
            is_idle = not (self._queue or self._loading_requests or self._count_jobs(is_hung=False))
            has_news = result != previous and request in self._polled_requests
        if is_idle and has_news:
            self._on_idle()


def _compute_request(request: FingerprintRequest, report_progress: Callable[[], None]) -> FingerprintResult:
    if request.is_footer:
        return FingerprintResult(hash_footer(request.file))
    return FingerprintResult(**hash_file(request.file, report_progress)._asdict())
