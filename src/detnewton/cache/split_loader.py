"""The work of a load's thread: it checks the files, and reserves, decodes and publishes each chunk."""

import logging
import math
import threading
import time
from collections.abc import Iterable, Mapping
from dataclasses import replace
from functools import partial

from detnewton.cache.admission import DEADLOCK_TIMEOUT_SECONDS, ChunkAdmission
from detnewton.cache.loads import Load, LoadCancelledError, has_parser_memory, list_reads, needs_full_probe
from detnewton.cache.matrix_memory import (
    check_matrix_bytes,
    compute_required_memory_limit,
)
from detnewton.cache.pipeline_state import PipelineState
from detnewton.cache.scans import (
    LoadFailure,
    PipelineSplit,
)
from detnewton.cache.slot_history import SlotHistory
from detnewton.cache.split_cache import (
    CachedSplit,
    ColumnKey,
    trim_heap,
)
from detnewton.errors import InputError, MemoryLimitError
from detnewton.formats.splits import SplitSize
from detnewton.loading.chunks import THREAD_BUFFER_BYTES, Chunk, ChunkSummary, Segment, summarize_split
from detnewton.loading.probes import (
    MAX_STALLED_READER_COUNT,
    limit_read_time,
    probe_first_reads,
    probe_pages,
    probe_split,
)
from detnewton.loading.shared_loading import ColumnsEvictedError, SharedReader
from detnewton.loading.split_reader import (
    PARSER_SHARE,
    SplitReader,
    SplitSource,
    check_batch_bytes,
)
from detnewton.numerics.row_block import TilesFullError
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import choose_page_size
from detnewton.readers.columns import get_role_columns
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.stores.downloads import plan_requests
from detnewton.readers.system_memory import is_memory_scarce

logger = logging.getLogger(__name__)

_MAX_BATCH_SHARE = 0.8
"""A batch's largest share of the rows' memory. Beside a larger batch, chunks do not become smaller."""
_MAX_RETAINED_SHARE = 3 / 4
"""The stored bytes that are kept between the chunks of a row group, as a share of a chunk's maximum size."""


class SplitLoader:
    """Any thread may call `read_split`, without holding the state's condition."""

    def __init__(self, state: PipelineState) -> None:
        self._state, self._cache, self._condition = state, state.cache, state.condition
        self._admission, self._slot_history = ChunkAdmission(state), SlotHistory()
        self._decode_semaphore = threading.Semaphore(state.thread_count)
        self.read_byte_count = 0

    def read_split(self, load: Load, source: SplitSource) -> LoadFailure | None:
        cached, failure, parser_byte_count = load.cached, None, load.parser_byte_count
        # A split that is streamed can gain from the page cache, if the machine has memory beyond the limit.
        is_direct = cached.summary is None or is_memory_scarce()
        source = source.count_reads(self.count_read_bytes)
        timed_source = limit_read_time(source, load.timer)
        readers = {member: self._create_reader(member, timed_source, is_direct) for member in list(load.members)}
        reader = readers.get(cached) or self._create_reader(cached, timed_source, is_direct)
        if list(readers) != [cached] or load.loaded_sibling:
            with self._condition:
                sibling = load.loaded_sibling
                chunks = sibling.chunks if sibling and sibling.has_every_row else {}
                reader = SharedReader(reader, list(readers.values()), [rows.stored for rows in chunks.values()])
        is_decoding = False
        try:
            # A repeated read is compared with the content hashes of the verified chunks instead.
            with self._condition:
                verification = cached.verification if len(readers) == 1 and not cached.summary else None
            reader.source = reader.source._replace(verification=verification).start_reading()
            if not load.has_passed_checks:
                self._check_files(load, source, parser_byte_count)
            is_decoding = True
            self._load_split(load, reader, readers)
        except (LoadCancelledError, ColumnsEvictedError):
            pass
        except Exception as error:
            logger.debug("cannot load %s", source.files[0].path, exc_info=True)
            error.__context__ = error.__cause__ = None  # Tracebacks hold the chunk's arrays.
            clear_footer_cache()
            if isinstance(reader, SharedReader):  # The cause may be a column that only one member reads.
                for member in load.members:
                    member.loads_alone, member.batch_byte_count = True, None
            elif is_decoding and not load.timer.has_expired:
                failure = _diagnose_failure(cached, reader, error.with_traceback(None))
            else:
                failure = LoadFailure(error.with_traceback(None), SplitSize())
        return failure

    def _create_reader(self, cached: CachedSplit, source: SplitSource, is_direct: bool) -> SplitReader:
        return SplitReader(
            source._replace(corrections=cached.corrections),
            *cached.key.columns,
            is_direct=is_direct,
            decode_semaphore=self._decode_semaphore,
            dictionaries=self._cache.dictionaries,
            layout=cached.layout,
        )

    def _check_files(self, load: Load, source: SplitSource, byte_count: int) -> None:
        """Measure the batches and probe the files. `byte_count` is the load's reservation before any stall."""
        cached = load.cached
        report_progress = partial(self._record_progress, load, 0, 0.0)
        with self._condition:
            keys, has_local_steps = (
                [item.key.columns for item in load.members],
                load.get_owner().allocation.has_local_steps,
            )
            has_many_stalls = sum(other.is_stalled for other in self._state.loads) >= MAX_STALLED_READER_COUNT
        if has_many_stalls or (byte_count and cached.batch_byte_count is None):
            probe_first_reads(source, report_progress)
        inputs = list(map(list_input_names, keys))
        if cached.batch_byte_count is None:
            cached.batch_byte_count = check_batch_bytes(
                source,
                self._state.memory_limit,
                list({name for key in keys if key.encoding for name in key.encoding.list_text_names()}),
                report_progress,
                matrix_byte_count=self._state.memory_limit - self._cache.memory_limit,
                numeric_names=list(set().union(*inputs, *(get_role_columns(key.settings) for key in keys))),
                min_required_limit=compute_required_memory_limit(cached.key.columns, has_local_steps),
            )
        # Last, so that the limit in its error also holds the batches.
        check_matrix_bytes(cached.key.columns, self._state.memory_limit, has_local_steps)
        with self._condition:
            reads = self._list_unprobed_reads()
            byte_count = max(byte_count, cached.batch_byte_count)
            needs_probe = has_many_stalls or needs_full_probe(byte_count, reads, self._cache.memory_limit)
            # Other loads have taken its buffers, and `reads` omits them until they have passed their checks too.
            needs_probe |= load.has_released_parser_bytes
            # A probe would parse a large footer without its reservation. With that, the load has a timer.
            if not needs_probe or (cached.batch_byte_count and source.files[0].is_splittable):
                self._pass_checks(load)
                return
        probe_split(source, keys[0].settings, inputs[0], report_progress)
        with self._condition:
            self._pass_checks(load)

    def _pass_checks(self, load: Load) -> None:
        if load.has_released_parser_bytes or (load.cached.batch_byte_count or 0) > load.parser_byte_count:
            load.get_owner().has_passed_checks = True
            raise LoadCancelledError  # The next load reserves the buffers and the batches.
        load.has_passed_checks = True

    def _list_unprobed_reads(self) -> list[tuple[int, bool]]:
        """Return the reads for `needs_full_probe`. Chunks count as stalled, because they can fill the whole limit."""
        reads = list_reads(load for load in self._state.loads if load.has_passed_checks)
        chunk_byte_count = sum(load.unprobed_byte_count for load in self._state.loads) * self._needs_chunk_probes()
        return [*reads, (self._state.other_buffer_byte_count + chunk_byte_count, True)]

    def _needs_probe(self, byte_count: int) -> bool:
        reads = self._list_unprobed_reads()
        return self._needs_chunk_probes() and needs_full_probe(byte_count, reads, self._state.row_capacity)

    def _needs_chunk_probes(self) -> bool:
        """Summaries can make room for hung chunks, so their one read is not doubled by probes until a load has hung."""
        return not self._state.has_anchor() or any(load.is_stalled for load in self._state.loads)

    def _load_split(self, load: Load, reader: SplitReader, readers: Mapping[CachedSplit, SplitReader]) -> None:
        cached, layout, chunk_count = load.cached, load.cached.layout, 0
        reader.has_large_pages = bool(cached.batch_byte_count) and reader.source.files[0].is_splittable
        with self._condition:
            # Half of the memory leaves room to load one chunk while another is evaluated.
            usable_bytes, capacity = self._state.count_usable_bytes(load.get_owner()), self._state.row_capacity
            if _count_slot_bytes(load.members):  # A layout is permanent, and the id vectors arrive only in round 1.
                capacity = min(capacity, self._state.min_row_capacity)
            batch_share = min((cached.batch_byte_count or 0) / capacity, _MAX_BATCH_SHARE)
            share = (1 - max(PARSER_SHARE * bool(load.parser_byte_count), batch_share)) / 2
            layout.max_byte_count = layout.max_byte_count or int(share * min(usable_bytes, capacity))
            layout.max_byte_count -= layout.max_byte_count % choose_page_size(layout.max_byte_count)
            if load.parser_byte_count:
                self._admission.wait_for_memory(load, 0, 0)
                self._cache.reserve_bytes(0, 0)  # The evicted rows' pages would remain as spare ones beside a batch.
        with load.retention:
            for index, chunk in enumerate(reader.read_chunks(layout.max_byte_count, partial(self._record_read, load))):
                chunk_count += 1
                with self._condition:
                    load.get_owner()
                    for member in load.members:
                        member.estimated_row_count = reader.estimated_row_count
                    needed = {member: readers[member] for member in load.members if load.needs_chunk(member, index)}
                if needed and chunk.segments[-1].is_continued and not load.retained_byte_count:
                    self._retain_row_group(load, reader.source, index, chunk.segments[-1])
                if needed:
                    self._load_chunk(load, reader, needed, index, chunk)
                if not chunk.segments[-1].is_continued:
                    load.retention.close()
        if not all(member.summary for member in readers):
            reader.source.verify_reads(partial(self._record_progress, load, 0, 0.0))
        with self._condition:
            for member in load.members:
                if isinstance(reader, SharedReader) and readers[member] not in reader.members:
                    member.loads_alone = True
                elif not member.verification or member.verification.is_passed:  # Else a preload has been allocated.
                    self._finish_split(member, readers[member], chunk_count)

    def _finish_split(self, cached: CachedSplit, reader: SplitReader, chunk_count: int) -> None:
        if chunk_count != len(cached.chunk_summaries):
            raise self._reject_change(cached)
        cached.has_exact_features = reader.has_exact_features
        cached.summary = cached.summary or summarize_split(cached.chunk_summaries)
        allocation = self._state.get_allocation(cached.slot)
        loaded = [split for split in allocation.splits.values() if split.cached.summary]
        if chunks := [chunk for split in loaded for chunk in split.cached.chunk_summaries]:
            file_byte_count = sum(split.source.split.byte_count for split in loaded)
            allocation.memory_ratio = sum(chunk.byte_count for chunk in chunks) / file_byte_count
            allocation.rows_per_byte = sum(c.row_count - c.unselected_row_count for c in chunks) / file_byte_count

    def _retain_row_group(self, load: Load, source: SplitSource, index: int, segment: Segment) -> None:
        """Keep the column chunks of chunk `index` until `load.retention` is closed, if they fit."""
        if (pages := segment.span.pages) is None or source.response_byte_count >= source.split.byte_count:
            return
        ranges = [item for item in pages.list_chunk_ranges() if 0 <= item[0] < item[1] <= pages.layout.file.size]
        ranges = plan_requests(ranges, gap_share=0)
        byte_count = sum(stop - start for start, stop in ranges)
        if not 0 < byte_count <= _MAX_RETAINED_SHARE * load.cached.layout.max_byte_count:
            return

        def has_memory(loads: Iterable[Load]) -> bool:
            reads = [(other.retained_byte_count, False) for other in loads]
            return has_parser_memory(byte_count, reads, self._cache.memory_limit)

        with self._condition:
            load.needs_memory = True
            self._condition.notify_all()
            # A stalled load may never release its bytes, and one of a lower priority may wait for this one.
            while not has_memory(o for o in self._state.list_competing_loads(load.get_owner()) if not o.is_stalled):
                self._condition.wait(DEADLOCK_TIMEOUT_SECONDS)
            load.needs_memory, load.progress_time = False, time.monotonic()
            if not has_memory(self._state.loads):
                return
            load.retained_byte_count, load.timer.is_enabled = byte_count, True
            self._cache.reserve_bytes(0, byte_count)
            load.retention.callback(self._release_row_group, load)
            self._admission.wait_for_memory(load, 0, 0)
            if not load.retained_byte_count:
                return
            self._cache.reserve_bytes(0, 0)
            is_first_read = source.files[0].is_local and index >= len(load.cached.chunk_summaries)
            needs_probe = is_first_read and self._needs_probe(byte_count)
            load.unprobed_byte_count = byte_count if is_first_read and not needs_probe else 0
        report_progress = partial(self._record_progress, load, 0, 0.0)
        if needs_probe:
            probe_pages(pages, report_progress)
        load.retention.enter_context(pages.input.retain_ranges(ranges))
        if is_first_read:  # As a probe would, this blocks before the chunk's memory is reserved.
            with translate_read_errors(segment.context):
                pages.input.fill_buffers(report_progress)

    def _release_row_group(self, load: Load) -> None:
        with self._condition:
            self._cache.release_bytes(load.retained_byte_count)
            load.retained_byte_count = 0

    def _load_chunk(
        self, load: Load, reader: SplitReader, readers: Mapping[CachedSplit, SplitReader], index: int, chunk: Chunk
    ) -> None:
        is_one_block = not isinstance(reader, SharedReader) or reader.decodes_one_block
        feature_names = frozenset(reader.feature_names)
        if is_one_block:
            chunk = self._add_slot_budget(load, feature_names, chunk)
        row_bytes, peak_bytes = chunk.byte_count, chunk.peak_byte_count
        if isinstance(reader, SharedReader) and reader.view_row_byte_count:
            row_bytes = peak_bytes = chunk.row_count * reader.view_row_byte_count
        with self._condition:
            thread_count = self._choose_thread_count(load.get_owner(), chunk.peak_byte_count)
            if reader.has_large_pages and (load.cached.batch_byte_count or 0) > THREAD_BUFFER_BYTES:
                thread_count = 1  # Only one page is reserved.
            # Few loads run at once under a limit that clips these terms, so the process's constant covers the rest.
            byte_count = min(thread_count * THREAD_BUFFER_BYTES, 3 * row_bytes, self._state.reserve_byte_count)
            response_bytes = sum(segment.span.buffer_byte_count for segment in chunk.segments)
            byte_count += peak_bytes + max(response_bytes - load.parser_byte_count, 0)
            byte_count = max(min(byte_count, load.cached.layout.max_byte_count), row_bytes)
            is_first_read = reader.source.files[0].is_local and index >= len(load.cached.chunk_summaries)
            # A later slice of a row group reads the same pages as its first.
            spans = [item.span for item in chunk.segments if is_first_read]
            pages = [s.pages for s in spans if s.pages and (index == 0 or s.first_row == s.pages.first_row)]
            pages = [item for item in pages if not item.input.is_retained]
            needs_probe = self._needs_probe(byte_count)
            load.unprobed_byte_count = byte_count if pages and not needs_probe else 0
        for span_pages in pages if needs_probe else ():
            probe_pages(span_pages, partial(self._record_progress, load, 0, 0.0))
        with self._condition:
            self._admission.wait_for_memory(load, row_bytes, byte_count - row_bytes)
            slot_bytes = min(chunk.row_count * _count_slot_bytes(load.members), row_bytes)
            self._cache.reserve_bytes(row_bytes - slot_bytes, byte_count - row_bytes + slot_bytes)
            load.reserved_byte_count, load.progress_time = row_bytes, time.monotonic()
            load.buffer_byte_count = byte_count - row_bytes
            untimed = (o.reserved_byte_count + o.buffer_byte_count for o in self._state.loads if not o.timer.is_enabled)
            load.timer.is_enabled |= sum(untimed) > PARSER_SHARE * self._state.row_capacity
        results = {}
        try:
            report_progress = partial(self._record_progress, load, chunk.row_count)
            arguments = chunk, self._cache.memory, thread_count, report_progress
            if isinstance(reader, SharedReader):
                results = reader.load_members(readers.values(), *arguments)
            else:
                results = {reader: reader.load_chunk(*arguments)}
        except TilesFullError:
            load.cached.has_exceeded_slot_limit = True
            raise LoadCancelledError from None
        finally:
            if chunk.peak_byte_count > row_bytes or not all(segment.span.pages for segment in chunk.segments):
                trim_heap()
            with self._condition:
                load.reserved_byte_count = load.buffer_byte_count = load.unprobed_byte_count = 0
                self._cache.release_bytes(byte_count)
                for member in readers:
                    member.decoded_row_count = 0.0
                    if isinstance(reader, SharedReader) and readers[member] not in reader.members:
                        member.loads_alone, load.members = True, [item for item in load.members if item is not member]
                if results:
                    if is_one_block:
                        self._slot_history.record_rows(feature_names, next(iter(results.values()))[0])
                    load.get_owner()
                    for member in (member for member in load.members if readers.get(member) in results):
                        self._publish_chunk(member, index, *results[readers[member]])
                    results.clear()

    def _add_slot_budget(self, load: Load, feature_names: frozenset[str], chunk: Chunk) -> Chunk:
        """A load that exceeds a predicted limit starts again, so it gets one only if memory is scarce."""
        with self._condition:
            byte_count = len(self._state.loads) * chunk.peak_byte_count + self._state.reserve_byte_count
            is_scarce = not self._cache.has_capacity(byte_count + self._cache.memory.count_spare_bytes())
            is_limited = is_scarce and not load.cached.has_exceeded_slot_limit
            slot_count = max(segment.plan.slot_count for segment in chunk.segments)
            return replace(chunk, slot_budget=self._slot_history.plan_budget(feature_names, slot_count, is_limited))

    def _choose_thread_count(self, split: PipelineSplit, chunk_byte_count: int) -> int:
        """Whole splits side by side are fastest, so a load gets more threads only if the others leave them idle."""
        loading = [load.owner.source.split.byte_count for load in self._state.loads if load.owner]
        byte_share = split.source.split.byte_count / (sum(loading) or 1.0)
        fitting_count = max(self._cache.memory_limit // chunk_byte_count - 1, 1)
        thread_count = max(
            round(self._state.thread_count * byte_share), math.ceil(self._state.thread_count / fitting_count)
        )
        # A sole load needs a thread that waits for storage while the others decode.
        thread_count += len(loading) == 1 or fitting_count == 1
        return min(thread_count, self._state.reserve_byte_count // THREAD_BUFFER_BYTES + 2)

    def count_read_bytes(self, byte_count: int) -> None:
        with self._condition:
            self.read_byte_count += byte_count

    def _record_read(self, load: Load, share: float) -> None:
        """Count a read that precedes its chunk. The leader would take a split of many slow requests for a hung one."""
        with self._condition:
            self._record_progress(load, 0, 0.0)
            for cached in load.members:
                cached.read_share += share

    def _record_progress(self, load: Load, row_count: int, share: float) -> None:
        with self._condition:
            split = load.get_owner()
            if load.is_stalled:
                active_count = sum(not other.is_stalled for other in self._state.list_competing_loads(split))
                if active_count >= self._state.choose_load_count(split) + MAX_STALLED_READER_COUNT:
                    raise LoadCancelledError  # Many loads have resumed at once, so this one waits for its turn.
            for cached in load.members:
                cached.decoded_row_count += share * row_count
            load.progress_time = time.monotonic()

    def _publish_chunk(self, cached: CachedSplit, index: int, rows: SplitRows, summary: ChunkSummary) -> None:
        assert index not in cached.chunks, f"chunk {index} of {cached.path} was loaded twice"
        if index == len(cached.chunk_summaries) and cached.summary is None:
            cached.chunk_summaries.append(summary)
        elif cached.chunk_summaries[index : index + 1] != [summary]:
            raise self._reject_change(cached)
        self._cache.add_chunk(cached, index, rows)
        if (split := self._state.owners.get(cached)) and split.scan:
            split.scan.ready.append((split, index))
        elif split:
            self._state.trim_speculative_task(split)

    def _reject_change(self, cached: CachedSplit) -> Exception:
        self._cache.forget_split(cached)
        return DataUnavailableError(f"file {cached.path}: its rows changed since they were first read")


def _count_slot_bytes(splits: Iterable[CachedSplit]) -> int:
    """Return the bytes of one row's id slots. They are on the heap, so they cannot take spare tile pages."""
    encodings = (cached.key.columns.encoding for cached in splits)
    return 4 * sum(len(encoding.id_fields or ()) for encoding in encodings if encoding)


def list_input_names(columns: ColumnKey) -> list[str]:
    return columns.encoding.list_input_names() if columns.encoding else list(columns.feature_names)


def _diagnose_failure(cached: CachedSplit, reader: SplitReader, error: Exception) -> LoadFailure | None:
    """Return the failure of a load that served only `cached`, or None if its files must be read again to decide."""
    source = reader.source
    if isinstance(error, MemoryLimitError):
        return LoadFailure(error, SplitSize())
    if cached.summary and isinstance(error, InputError):
        error = DataUnavailableError(f"{error}; an earlier read of its rows succeeded")
    if source.may_have_corrupt_response(error) and not cached.has_decoding_error:
        cached.has_decoding_error = True
        return None
    source = source._replace(verification=cached.verification)
    return LoadFailure(*source.attribute_failure(reader.explain_error(error), reader.measure_size()))
