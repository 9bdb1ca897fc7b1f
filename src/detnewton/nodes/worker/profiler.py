"""Evaluates the parts of a request for profiles, from which the leader chooses a retrain's encoding."""

import gc
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

import numpy as np
from msgspec.structs import replace

from detnewton.cache.loads import has_parser_memory, needs_full_probe
from detnewton.cache.pipeline import ScanAbortedError, SplitPipeline, SplitSource
from detnewton.datasets.listing import measure_split
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.loading.encoding_advice import explain_error
from detnewton.loading.merged_profiles import profile_merged_files
from detnewton.loading.probes import (
    MAX_STALLED_READ_COUNT,
    MAX_STALLED_READER_COUNT,
    limit_read_time,
    probe_first_reads,
    probe_split,
    probe_split_in_process,
)
from detnewton.loading.profiling import profile_split
from detnewton.loading.split_reader import PARSER_SHARE, check_batch_bytes, choose_span_bytes, estimate_profile_bytes
from detnewton.nodes.worker.engine import PartResult, SplitProgress
from detnewton.nodes.worker.failures import describe_failure
from detnewton.objective.profile import SplitProfile, concentrate_profiles, merge_profiles, truncate_profile
from detnewton.optimizer.task import Contribution
from detnewton.readers.columns import select_categorical
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.stores.process_probes import PROCESS_PROBE_STALL_COUNT, ProbeTimeoutError
from detnewton.readers.stores.read_timeouts import ReadTimer
from detnewton.training.scheduler.messages import SplitFailure

MAX_PROFILE_BYTES = 16 << 20
"""Of one split. A part takes no further profile once it has this size, which keeps it below the message limit."""
_STALL_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.2
_MAX_UNFINISHED_SHARE = 0.999


class Profiler:
    def __init__(self, worker: str, settings: DataSettings, pipeline: SplitPipeline) -> None:
        self._worker = worker
        self._settings = settings
        self._pipeline = pipeline
        self._memory_condition = threading.Condition()
        self._job_condition = threading.Condition()
        self._reserved_byte_counts: dict[_ProfileJob, int] = {}
        self._column_names: list[str] = []
        self._sketched_names: tuple[str, ...] | None = None
        self._jobs: dict[int, _ProfileJob] = {}
        self._parts: dict[int, set[int]] = {}
        """The splits of each running part."""

    def set_splits(
        self, sources: dict[int, SplitSource], column_names: list[str], sketched_names: tuple[str, ...] | None = None
    ) -> None:
        """A split keeps its profile under another index."""
        is_same_request = column_names == self._column_names and sketched_names == self._sketched_names
        jobs = {_get_job_key(job.source): job for job in self._jobs.values()} if is_same_request else {}
        self._column_names, self._sketched_names = column_names, sketched_names
        self._jobs = {
            index: jobs.get(_get_job_key(item)) or _ProfileJob(item.count_reads(self._pipeline.count_read_bytes))
            for index, item in sources.items()
        }

    def create_part(self, number: int, splits: list[int], is_supplement: bool) -> Callable[[], PartResult]:
        """Return the function that evaluates the part. It blocks, and leaves the splits that do not fit to the next."""
        jobs = {index: self._jobs[index] for index in splits if index in self._jobs}
        needed = self._parts[number] = set(jobs)

        def evaluate() -> PartResult:
            self._run_jobs(jobs, needed)
            self._parts.pop(number, None)
            profiles, byte_count = {}, 0
            for index, job in jobs.items():
                if job.profile and index in needed and byte_count < MAX_PROFILE_BYTES:
                    profiles[index], byte_count = job.profile, byte_count + len(encode_value(job.profile))
            for age in {jobs[index].source.age for index in profiles}:
                profiles |= concentrate_profiles({i: item for i, item in profiles.items() if jobs[i].source.age == age})
            empty = np.zeros(0)
            contribution = Contribution(self._worker, number, empty, empty, empty, empty, empty, is_supplement)
            return PartResult(list(profiles), contribution, None, profiles)

        return evaluate

    def shrink_part(self, number: int, index: int) -> bool:
        self._parts.get(number, set()).discard(index)
        return number in self._parts

    def stop_part(self, number: int) -> None:
        self._parts.pop(number, set()).clear()

    def get_progress(self) -> dict[int, SplitProgress]:
        return {index: SplitProgress(job.completed_share, failure=job.failure) for index, job in self._jobs.items()}

    def _run_jobs(self, jobs: dict[int, "_ProfileJob"], needed: set[int]) -> None:
        """Return once each job has ended or has left `needed`, even if its read hangs."""
        pending, running = deque(jobs), list[int]()
        with self._job_condition:
            while pending or running:
                stalled_count = min(sum(jobs[index].is_stalled for index in running), MAX_STALLED_READ_COUNT)
                while pending and len(running) - stalled_count < self._pipeline.thread_count:
                    job = jobs[index := pending.popleft()]
                    if index in needed and not (job.profile or job.failure):
                        job.is_needed = partial(needed.__contains__, index)
                        running.append(index)
                        if not job.is_running:  # Otherwise it continues from an earlier part.
                            job.is_running = True
                            threading.Thread(target=self._run_job, args=(job,), daemon=True).start()
                if running:
                    self._job_condition.wait(_POLL_SECONDS)
                pending.extend(index for index in running if not jobs[index].is_running)  # It may have been aborted.
                running = [index for index in running if index in needed and jobs[index].is_running]

    def _run_job(self, job: "_ProfileJob") -> None:
        timer = ReadTimer(job.read_timeout_count)
        try:
            with self._reserve_memory(job):
                max_span_bytes = choose_span_bytes(int(PARSER_SHARE * self._pipeline.memory_limit))
                job.read_profile(self._settings, self._column_names, self._sketched_names, max_span_bytes, timer)
        except (ScanAbortedError, ProbeTimeoutError):
            pass
        except Exception as error:
            clear_footer_cache()
            job.failure = None if timer.has_expired else describe_failure(error, SplitSize())
        finally:
            if timer.has_expired:
                job.read_timeout_count, job.progress_time = job.read_timeout_count + 1, -math.inf
                gc.collect()  # Tracebacks refer to its buffers.
                timer.wait_for_calls()
            with self._job_condition:
                job.is_running, job.progress_time = False, None
                self._job_condition.notify_all()

    @contextmanager
    def _reserve_memory(self, job: "_ProfileJob") -> Iterator[None]:
        """Wait until the split's buffers fit beside those of the splits that are being profiled."""
        limit, reserved = self._pipeline.memory_limit, self._reserved_byte_counts
        job.record_progress()
        report_progress = partial(self._record_check_progress, job)
        if self._count_running_jobs(is_stalled=True) >= PROCESS_PROBE_STALL_COUNT:
            probe_split_in_process(job.source, self._settings, self._column_names, report_progress)
        probe_first_reads(job.source, report_progress)
        byte_count = min(estimate_profile_bytes(job.source, len(self._column_names)), int(PARSER_SHARE * limit))
        categorical_names = select_categorical(self._column_names, self._settings)
        numeric_names = [
            *filter(None, [self._settings.weight]),
            *(self._column_names if self._settings.missing else ()),
        ]
        byte_count = max(
            byte_count,
            check_batch_bytes(job.source, limit, categorical_names, report_progress, numeric_names=numeric_names),
        )
        has_many_stalls = self._count_running_jobs(is_stalled=True) >= MAX_STALLED_READER_COUNT
        if has_many_stalls or not self._wait_for_buffers(job, byte_count, is_probed=False):
            job.record_progress()
            probe_split(job.source, self._settings, self._column_names, report_progress)
            self._wait_for_buffers(job, byte_count, is_probed=True)
        try:
            with self._pipeline.reserve_buffers(byte_count):
                yield
        finally:
            with self._memory_condition:
                del reserved[job]
                self._memory_condition.notify_all()

    def _count_running_jobs(self, *, is_stalled: bool) -> int:
        return sum(job.is_running and job.is_stalled == is_stalled for job in self._jobs.values())

    def _record_check_progress(self, job: "_ProfileJob") -> None:
        """Raise `ScanAbortedError` if many jobs have resumed at once. `_run_jobs` starts this one again."""
        with self._job_condition:
            max_count = self._pipeline.thread_count + MAX_STALLED_READER_COUNT
            if job.is_stalled and self._count_running_jobs(is_stalled=False) >= max_count:
                raise ScanAbortedError
            job.record_progress()

    def _wait_for_buffers(self, job: "_ProfileJob", byte_count: int, *, is_probed: bool) -> bool:
        """Reserve `byte_count` and return True, or return False as soon as the job's files need a full probe."""
        limit, job.progress_time = self._pipeline.memory_limit, None
        with self._memory_condition:
            while True:
                reads = [(count, other.is_stalled) for other, count in self._reserved_byte_counts.items()]
                if not is_probed and needs_full_probe(byte_count, reads, limit):
                    return False
                if has_parser_memory(byte_count, reads, limit):
                    self._reserved_byte_counts[job] = byte_count
                    return True
                self._memory_condition.wait(_POLL_SECONDS)  # A stall has no notification.


def _get_job_key(source: SplitSource) -> tuple[str, Split, tuple[DataFile, ...]]:
    return source.snapshot, source.split, source.files


class _ProfileJob:
    def __init__(self, source: SplitSource) -> None:
        self.source = source
        self.profile: SplitProfile | None = None
        self.failure: SplitFailure | None = None
        self.completed_share, self.read_timeout_count = 0.0, 0
        self.is_running = self._has_decoding_error = False
        self.is_needed: Callable[[], bool] = lambda: False
        self.progress_time: float | None = None
        """None unless it is reading."""

    @property
    def is_stalled(self) -> bool:
        progress_time = self.progress_time
        return progress_time is not None and time.monotonic() > progress_time + _STALL_TIMEOUT_SECONDS

    def record_progress(self) -> None:
        self.progress_time = time.monotonic()

    def read_profile(
        self,
        settings: DataSettings,
        names: list[str],
        sketched_names: tuple[str, ...] | None,
        max_span_bytes: int,
        timer: ReadTimer,
    ) -> None:
        def report_progress() -> None:
            """The number of steps is unknown, so each covers a fixed share of what remains."""
            if not self.is_needed():
                raise ScanAbortedError
            self.record_progress()
            self.completed_share += (_MAX_UNFINISHED_SHARE - self.completed_share) / (16 * len(names))

        def profile_file(file: DataFile, split: Split = self.source.split) -> SplitProfile:
            return profile_split(file, split, settings, names, report_progress, max_span_bytes, sketched_names)

        whole, self.progress_time = self.source.split, time.monotonic()
        source = limit_read_time(self.source, timer).start_reading()
        profiles, merged_paths = list[SplitProfile](), set[str]()
        if not settings.bucket:  # The sample for the edges of buckets is seeded by each file's name.
            try:
                profiles, merged_paths = profile_merged_files(
                    source, len(names), max_span_bytes, profile_file, report_progress
                )
            except ScanAbortedError:
                return
        for file, entry in zip(source.files, whole.files, strict=True):
            if file.path in merged_paths:
                continue
            if not self.is_needed():
                return
            split = replace(whole, file=entry, packed_files=())
            try:
                profiles.append(profile_file(file, split))
            except ScanAbortedError:
                return
            except Exception as error:
                if timer.has_expired:
                    return
                clear_footer_cache()
                if source.may_have_corrupt_response(error) and not self._has_decoding_error:
                    self._has_decoding_error = True
                    return  # `Profiler._run_jobs` starts it again.
                cause = explain_error(error, file, settings, split, names) if isinstance(error, InputError) else error
                size = SplitSize() if whole.packed_files else measure_split(file, split, settings)
                if not timer.has_expired:
                    self.failure = describe_failure(*self.source.attribute_failure(cause, size))
                return
        source.verify_reads(self.record_progress)
        self.profile, self.completed_share = truncate_profile(merge_profiles(profiles), MAX_PROFILE_BYTES), 1.0
