"""One read of a split for several models: each feature is decoded once, and each model gets a view of the tiles.

Only the ordinary case is shared. A model for which anything is invalid or absent is dropped, and its own `SplitReader`
then decides what that means. See journal/decisions/shared-reads.md.
"""

import copy
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.conventions import Convention, ConventionKind
from detnewton.loading.chunk_loader import ChunkLoader
from detnewton.loading.chunks import Chunk, ChunkSummary, Segment
from detnewton.loading.column_plans import ColumnPlan, Schema, plan_columns
from detnewton.loading.split_reader import FilePlan, SplitReader, get_dense_encoding
from detnewton.model.cell_text import fold_name
from detnewton.model.encoding import Encoding
from detnewton.numerics.limits import count_row_bytes
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.stored_columns import StoredColumns, is_precise_view
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.roles import RoleReader

_MEMBER_ROW_BYTES = 40
"""A further model's label, weight and cached margins."""


class ColumnsEvictedError(Exception):
    """The columns that a load was to take from memory are gone, so it must start again."""


class SharedReader(SplitReader):
    """`InputError` means that no member can be served."""

    def __init__(
        self, first: SplitReader, members: list[SplitReader], loaded_columns: Sequence[StoredColumns | None]
    ) -> None:
        """It opens the files as `first` does. `loaded_columns` are those of every chunk in memory, or are empty."""
        vars(self).update(vars(first))
        self.members = members
        """Those that have not been dropped."""
        self._loaded = weakref.WeakValueDictionary({item.block.first_row: item for item in loaded_columns if item})
        self._loaded_chunks = {
            (item.encoding, item.block.first_row, item.block.row_count) for item in loaded_columns if item
        }
        self.view_row_byte_count: int | None = None
        """What a row takes if no feature needs decoding."""
        self._encodings = {member: get_dense_encoding(member.settings, member.encoding) for member in members}
        self._names: dict[Encoding | None, set[str]] = defaultdict(set)
        """The features that it decodes. Each encoding has tiles of its own."""
        for member, encoding in self._encodings.items():
            self._names[encoding].update(member.feature_names)
        self.feature_names = tuple(name for names in self._names.values() for name in names)
        for encoding, names in self._names.items():
            loaded = [item for item in self._loaded.values() if item.encoding == encoding]
            if loaded and all(names <= item.indexes.keys() for item in loaded):
                names.clear()
        self._file_plans: dict[tuple[int, SplitReader], FilePlan] = {}
        self._feature_plans: dict[tuple[int, Encoding | None], ColumnPlan] = {}
        self._conventions: dict[tuple[int, SplitReader], set[Convention]] = defaultdict(set)

    @property
    def decodes_one_block(self) -> bool:
        """Whether all of `feature_names` are decoded, and into the same tiles."""
        return len(self._names) == 1 and all(self._names.values())

    def plan_file(self, file_index: int, schema: Schema) -> FilePlan:
        names, plans = list[str](), list[ColumnPlan]()
        for member in self.members:
            with self._drop_on_error(member):
                self._file_plans[file_index, member] = plan, _, member_names = member.plan_file(file_index, schema)
                if plan.mismatch or plan.absent_indexes:
                    raise InputError("its columns differ from the model's")
                plans.append(plan)
                settings, inputs = member.settings, plan.indexes
                has_other_uses = settings.segments or member.encoding or member.source.corrections
                names += member_names if has_other_uses else member_names[: len(member_names) - len(inputs)]
        row_byte_count = sum(_MEMBER_ROW_BYTES + 4 * len(plan.id_names) for plan in plans)
        slot_count, buffer_byte_counts = 0, [plan.buffer_row_byte_count for plan in plans]
        for encoding, member in {self._encodings[member]: member for member in self.members}.items():
            if self._names[encoding]:
                feature_names = member.feature_names if encoding else tuple(sorted(self._names[encoding]))
                plan = plan_columns(schema, member.settings, feature_names, encoding)
                self._feature_plans[file_index, encoding] = plan
                names += plan.input_names
                row_byte_count += plan.row_byte_count - count_row_bytes(0) // 2
                slot_count += plan.slot_count
                buffer_byte_counts.append(plan.buffer_row_byte_count)
        if not any(self._names.values()) and not any(plan.id_names for plan in plans):
            self.view_row_byte_count = row_byte_count
        sizes = replace(
            plans[0],
            input_names=list(dict.fromkeys(names)),
            row_byte_count=row_byte_count,
            slot_count=slot_count,
            buffer_row_byte_count=max(buffer_byte_counts),
            list_names=tuple(name for plan in plans for name in plan.list_names),
        )
        return FilePlan(sizes, (), sizes.input_names)

    def load_members(
        self,
        members: Collection[SplitReader],
        chunk: Chunk,
        memory: TileMemory,
        thread_count: int,
        report_progress: Callable[[float], None],
    ) -> dict[SplitReader, tuple[SplitRows, ChunkSummary]]:
        """As `load_chunk`, for each of `members` that is not dropped."""
        results, groups = {}, defaultdict(list)
        for member in filter(self.members.__contains__, members):
            groups[self._encodings[member]].append(member)
        with self._receive_chunk(chunk, memory, report_progress) as decoding_share:

            def report_decoding(share: float) -> None:
                report_progress(share * decoding_share / len(groups))

            for encoding, group in groups.items():
                stored = self._load_columns(chunk, encoding, memory, thread_count, report_decoding)
                for member in group:
                    with self._drop_on_error(member):
                        results[member] = self._load_view(member, chunk, stored, thread_count, report_progress)
        return results

    @contextmanager
    def _drop_on_error(self, member: SplitReader) -> Iterator[None]:
        try:
            yield
        except InputError:
            if self.members == [member]:
                raise
            self.members = [other for other in self.members if other is not member]

    def _load_columns(
        self,
        chunk: Chunk,
        encoding: Encoding | None,
        memory: TileMemory,
        thread_count: int,
        report_progress: Callable[[float], None],
    ) -> StoredColumns:
        if not self._names[encoding] and any(encoding == other for other, *_ in self._loaded_chunks):
            if (encoding, chunk.first_row, chunk.row_count) not in self._loaded_chunks:
                raise InputError("the chunks in memory have other boundaries")
            if (loaded := self._loaded.get(chunk.first_row)) is None:
                raise ColumnsEvictedError
            report_progress(1.0)
            return loaded
        segments = [replace(item, plan=self._feature_plans[item.file_index, encoding]) for item in chunk.segments]
        chunk = self._encode_chunk(replace(chunk, segments=segments), encoding)
        return ChunkLoader(chunk, None, memory).load_columns(thread_count, report_progress, encoding)

    def _load_view(
        self,
        member: SplitReader,
        chunk: Chunk,
        stored: StoredColumns,
        thread_count: int,
        report_progress: Callable[[float], None],
    ) -> tuple[SplitRows, ChunkSummary]:
        columns = np.array([stored.indexes.get(name, -1) for name in member.feature_names], np.intp)
        if (columns < 0).any():
            raise InputError("a feature is invalid in some row")
        chunk = replace(chunk, segments=[self._adapt_segment(item, member, stored) for item in chunk.segments])
        member.has_large_pages = self.has_large_pages
        for segment in chunk.segments:
            segment.span.retain_rows(segment.rows)
        roles = member.read_roles(chunk, thread_count, lambda _share: report_progress(0.0))
        for segment in chunk.segments:
            segment.span.retain_rows(range(0))
        block = stored.block.select_columns(columns).replace_roles(roles.arrays)
        is_rounded = any(item.kind is ConventionKind.ROUNDED_INTEGERS for item in chunk.collect_conventions())
        rows = SplitRows([block], len(columns), stored)
        if not is_precise_view(block, rows.moments) or (is_rounded and member.settings.row_filter):
            raise InputError("the other rows limit the precision of a feature")
        return member.complete_rows(roles, rows, stored.hashes[columns])

    def _adapt_segment(self, segment: Segment, member: SplitReader, stored: StoredColumns) -> Segment:
        """Return `segment` as `member` would have read it, with the conventions of only its own columns."""
        (plan, corrections, names), settings = self._file_plans[segment.file_index, member], member.settings
        context = copy.copy(segment.span.get_context())
        found = [
            item for item in stored.conventions | context.conventions if item.kind != ConventionKind.NEGATIVE_LABEL
        ]
        context.conventions = self._conventions[segment.file_index, member]
        if found:
            folded_names = {fold_name(part) for name in names for part in (name, name.rpartition("[")[0])}
            context.conventions.update(item for item in found if fold_name(item.column) in folded_names)
        return replace(
            segment,
            span=replace(segment.span, context=context),
            plan=plan,
            roles=RoleReader(settings),
            holdout_fraction=settings.holdout_fraction,
            corrections=corrections,
        )
