"""A chunk: consecutive rows of a split, from one file or from several small ones. `chunk_loader.py` loads it."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np
import pyarrow as pa
import xxhash

from detnewton.formats.conventions import Convention
from detnewton.formats.splits import EncodingEvidence, SplitSize, SplitSummary
from detnewton.loading.column_plans import ColumnPlan
from detnewton.model.arrow_arrays import convert_to_arrow
from detnewton.model.id_types import StoredIdColumn
from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.layout import SLOT_BYTES
from detnewton.numerics.row_block import RowRoles, SlotBudget, hash_values
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.split_rows import SegmentColumn, SplitRows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.corrections import Correction
from detnewton.objective.encoding_reuse import merge_evidence
from detnewton.readers import cells
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.roles import RoleReader
from detnewton.readers.segment_columns import join_segment_parts, read_segment_parts
from detnewton.readers.selection import select_span
from detnewton.readers.table_file import RowSpan
from detnewton.row_filter.tree import RowFilter

THREAD_BUFFER_BYTES = 32 * 2**20
"""What a decoding thread holds: a task's column chunks, a page, a dictionary, and a decoded column."""
_SHORT_CHUNK_ROW_COUNT = 2**18
_LONG_CHUNK_ROW_BYTES = 96
"""For each row beyond the former: copies of the label, the weight and the offset, and two threads' columns."""
_LOADING_ENTRY_BYTES = 64
"""For an entry of a list of ids: Arrow's levels and values, its key, and copies of its slot and value."""


@dataclass(frozen=True)
class Segment:
    """The rows of a chunk that come from one file."""

    span: RowSpan
    context: str
    plan: ColumnPlan
    roles: RoleReader
    holdout_fraction: float
    holdout_seed: int
    corrections: tuple[Correction, ...] = ()
    """Those whose columns the file has."""
    list_length: float = 0.0
    """The mean count of a row's entries in `plan.list_names`."""
    file_index: int = 0
    """In the split."""
    is_continued: bool = False
    """The next segment is a slice of the same span."""

    @property
    def rows(self) -> range:
        return range(self.span.first_row, self.span.first_row + self.span.row_count)

    @property
    def is_selected(self) -> np.ndarray:
        return np.ones(self.span.row_count, bool) if (mask := self.span.is_selected) is None else mask

    @property
    def peak_byte_count(self) -> int:
        byte_count = self.span.row_count * (self.plan.row_byte_count + self.plan.buffer_row_byte_count)
        byte_count += int(self.span.row_count * self.list_length * _LOADING_ENTRY_BYTES)
        return byte_count + max(self.span.row_count - _SHORT_CHUNK_ROW_COUNT, 0) * _LONG_CHUNK_ROW_BYTES

    def select_rows(self, row_filter: RowFilter | None) -> "Segment":
        with translate_read_errors(self.context):
            return replace(self, span=select_span(self.span, row_filter))

    def read_roles(self) -> tuple[np.ndarray, ...]:
        """Return the labels, the weights, the offsets, which rows are held out, and which are selected."""
        self.span.retain_rows(self.rows)
        with translate_read_errors(self.context):
            roles = self.roles.read_columns(replace(self.span, read_columns=partial(map, self._read_role_column)))
            return *roles, self.sample_holdout() & self.is_selected, self.is_selected

    def _read_role_column(self, name: str) -> pa.ChunkedArray:
        """Arrow reads a column with a null or a NaN too, because the error must say which it is."""
        if self.span.pages and name in self.plan.flat_roles:
            stored_name, dtype = self.plan.flat_roles[name]
            for _, values in self.span.pages.decode_columns([stored_name], self.rows, dtype):
                if not np.isnan(values).any():
                    return pa.chunked_array([convert_to_arrow(values.copy())])
        return next(self.span.read_columns([name]))

    def sample_holdout(self) -> np.ndarray:
        return sample_rows(self.rows.start, len(self.rows), self.holdout_fraction, self.holdout_seed)

    def read_segment_parts(self, name: str) -> list[SegmentColumn]:
        if not self.plan.segment_names[name]:
            return [SegmentColumn([], np.zeros(self.span.row_count, np.uint8))]
        with translate_read_errors(self.context):
            return list(read_segment_parts(self.span, name))

    def read_features(self, columns: Iterable[int], is_checked: bool = False) -> Iterator[np.ndarray]:
        names = [self.plan.feature_names[column] for column in columns]
        with translate_read_errors(self.context):
            arrays = cells.read_values(self.span, [name for name in names if name in self.plan.indexes])
            for name in names:
                fill_value = self.plan.absent_values.get(name, 0.0)
                values = next(arrays) if name in self.plan.indexes else np.full(len(self.rows), fill_value)
                if is_checked:
                    cells.check_finite(values, name, self.span)
                yield values


@dataclass(frozen=True)
class Chunk:
    first_row: int
    segments: list[Segment]
    slot_budget: SlotBudget | None = None

    @property
    def row_count(self) -> int:
        return sum(segment.span.row_count for segment in self.segments)

    @property
    def byte_count(self) -> int:
        byte_count = sum(len(item.rows) * (item.plan.row_byte_count + 8 * item.list_length) for item in self.segments)
        return int(byte_count) - self._count_saved_bytes()

    @property
    def peak_byte_count(self) -> int:
        """While it is loaded, without `THREAD_BUFFER_BYTES` for each thread."""
        return sum(segment.peak_byte_count for segment in self.segments) - self._count_saved_bytes()

    def _count_saved_bytes(self) -> int:
        """Return the part of the plans' tiles that the limit of `slot_budget` rules out."""
        if self.slot_budget is None or (max_count := self.slot_budget.max_count) is None:
            return 0
        return SLOT_BYTES * sum(len(item.rows) * (item.plan.slot_count - max_count) for item in self.segments)

    def receive_bytes(self, memory: TileMemory) -> Iterator[float]:
        """Start the remote reads, and yield each share of the rows that arrives. The files arrive concurrently."""
        row_count, files = self.row_count or 1, defaultdict(list)

        def scale_shares(segment: Segment, shares: Iterable[float]) -> Iterator[float]:
            with translate_read_errors(segment.context):
                yield from (share * segment.span.row_count / row_count for share in shares)

        for segment in self.segments:
            files[segment.context].append(scale_shares(segment, segment.span.receive_bytes(memory)))
        return map(sum, itertools.zip_longest(*map(itertools.chain.from_iterable, files.values()), fillvalue=0.0))

    def collect_conventions(self) -> frozenset[Convention]:
        return frozenset().union(*(segment.span.get_context().conventions for segment in self.segments))

    def read_segment_columns(self) -> list[SegmentColumn]:
        """Return the columns of the setting `segments`."""
        return [
            join_segment_parts([part for item in self.segments for part in item.read_segment_parts(name)])
            for name in self.segments[0].plan.segment_names
        ]


@dataclass(frozen=True)
class ChunkSummary:
    """What remains of a chunk after its eviction."""

    column_hashes: bytes
    byte_count: int = field(compare=False)
    row_count: int
    training_row_count: int
    held_out_weight_sum: float
    training_weight_sum: float = field(compare=False)
    squared_weight_sum: float = field(compare=False)
    click_weight_sum: float = field(compare=False)
    """The rounding of these three, and `byte_count`, depend on the other models that share the tiles."""
    conventions: frozenset[Convention] = field(compare=False)
    """They include those of the chunks of its files that were loaded earlier."""
    has_impression_counts: bool = False
    unselected_row_count: int = 0
    unselected_weight_sum: float = 0.0
    gate_hash: int = 0
    """Of the segment columns and the corrections, which `SplitSummary.content_hash` omits."""
    uncovered_id_columns: frozenset[StoredIdColumn] = frozenset()
    encoding_evidence: EncodingEvidence | None = field(default=None, compare=False)


def summarize_split(chunks: Sequence[ChunkSummary]) -> SplitSummary:
    hashes = np.sum([np.frombuffer(chunk.column_hashes, np.uint64) for chunk in chunks], axis=0, dtype=np.uint64)
    training_weight_sum = math.fsum(chunk.training_weight_sum for chunk in chunks)
    row_count, unselected_count = sum(c.row_count for c in chunks), sum(c.unselected_row_count for c in chunks)
    selected_weight_sum = training_weight_sum + math.fsum(chunk.held_out_weight_sum for chunk in chunks)
    return SplitSummary(
        content_hash=xxhash.xxh3_64_hexdigest(hashes.tobytes()),
        row_count=row_count,
        weight_sum=selected_weight_sum + math.fsum(chunk.unselected_weight_sum for chunk in chunks),
        selected_size=SplitSize(row_count - unselected_count, selected_weight_sum) if unselected_count else None,
        training_row_count=sum(chunk.training_row_count for chunk in chunks),
        training_weight_sum=training_weight_sum,
        squared_weight_sum=math.fsum(chunk.squared_weight_sum for chunk in chunks),
        click_weight_sum=math.fsum(chunk.click_weight_sum for chunk in chunks),
        conventions=tuple(sorted(frozenset().union(*(chunk.conventions for chunk in chunks)))),
        has_impression_counts=any(chunk.has_impression_counts for chunk in chunks),
        uncovered_id_columns=tuple(sorted(frozenset().union(*(chunk.uncovered_id_columns for chunk in chunks)))),
        encoding_evidence=merge_evidence(
            [chunk.encoding_evidence for chunk in chunks], [chunk.training_row_count for chunk in chunks]
        ),
    )


class ChunkRoles:
    """All that one model reads of a chunk, except its features."""

    def __init__(self, chunk: Chunk) -> None:
        self.chunk = chunk
        parts = map(Segment.read_roles, chunk.segments)
        labels, weights, offsets, is_held_out, is_selected = map(np.concatenate, zip(*parts, strict=True))
        self._is_selected, unselected_rows = is_selected, np.flatnonzero(~is_selected)
        self._unselected_size = len(unselected_rows), float(weights[unselected_rows].sum())
        weights[unselected_rows] = 0
        self.arrays = RowRoles(labels, weights, offsets, is_held_out)
        self._role_hashes = np.array([hash_values(values, chunk.first_row) for values in (labels, weights, offsets)])
        self._segment_columns = chunk.read_segment_columns()
        self.id_blocks: Sequence[IdBlock] = ()
        self.id_hashes = b""
        self.uncovered_id_columns = frozenset[StoredIdColumn]()

    def complete_rows(self, rows: SplitRows, column_hashes: np.ndarray, corrections: np.ndarray | None) -> ChunkSummary:
        """Add to `rows`, which have the features and `arrays`, and return their summary."""
        segments, blocks = self.chunk.segments, [part.block for part in rows.slices]
        rows.set_selection(self._is_selected)
        digest = xxhash.xxh3_64()
        for column in self._segment_columns:
            rows.add_segment_column(column)
            digest.update(repr(column.names).encode() + column.codes.tobytes())
        if corrections is not None:
            rows.set_corrections(corrections)
            digest.update(corrections.tobytes())
        for block in self.id_blocks:
            rows.add_id_block(block)
        if not segments[0].plan.allows_missing:
            rows.absent_column = min((i for item in segments for i in item.plan.absent_indexes), default=None)
        return ChunkSummary(
            column_hashes=column_hashes.tobytes() + self._role_hashes.tobytes() + self.id_hashes,
            byte_count=rows.byte_count,
            row_count=rows.row_count,
            training_row_count=rows.training_row_count,
            held_out_weight_sum=rows.held_out_weight_sum,
            training_weight_sum=math.fsum(part.weight_sum for part in rows.slices),
            squared_weight_sum=rows.squared_weight_sum,
            click_weight_sum=math.fsum(block.sum_click_weights() for block in blocks),
            has_impression_counts=rows.has_impression_counts,
            conventions=self.chunk.collect_conventions(),
            unselected_row_count=self._unselected_size[0],
            unselected_weight_sum=self._unselected_size[1],
            gate_hash=digest.intdigest(),
            uncovered_id_columns=self.uncovered_id_columns,
        )
