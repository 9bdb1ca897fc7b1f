"""The splits that a worker holds in memory, by content, within a memory limit."""

import copy
import ctypes
import threading
import weakref
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import SplitSummary
from detnewton.loading.chunks import ChunkSummary
from detnewton.loading.id_blocks import SnapshotDictionaries
from detnewton.loading.split_reader import ChunkLayout, SplitSource, Verification
from detnewton.model.encoding import Encoding
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.stored_columns import StoredColumns
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.corrections import Correction
from detnewton.optimizer.summaries.rows import SummarizedRows
from detnewton.readers.system_memory import is_memory_scarce

_MAX_UNTRIMMED_BYTES = 16 * 2**20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
"""From glibc's malloc.h."""
_MIN_MMAP_THRESHOLD, _MAX_MMAP_THRESHOLD = 2**20, 32 * 2**20
"""The maximum is the one to which glibc raises the threshold by itself, with twice that for trimming."""

FileKey = tuple[str, int, str, int, int]


class ColumnKey(NamedTuple):
    settings: DataSettings
    feature_names: tuple[str, ...]
    encoding: Encoding | None = None


class RowKey(NamedTuple):
    files: tuple[FileKey, ...]
    relative_path: str
    """Of the first file. Such paths decide which rows are held out."""
    part: int
    part_count: int
    keeps_row_groups: bool


class SplitKey(NamedTuple):
    """Equal keys load equal rows. The age is not part of it, so a split stays valid while its window moves."""

    rows: RowKey
    columns: ColumnKey


def get_file_key(file: DataFile) -> FileKey:
    return file.path, file.size, file.version, file.change_time_ns, file.inode


def get_row_key(source: SplitSource) -> RowKey:
    split, file_keys = source.split, tuple(map(get_file_key, source.files))
    return RowKey(file_keys, split.file.path, split.part, split.part_count, split.keeps_row_groups)


@dataclass(eq=False)
class CachedSplit:
    """One retrain's rows of a split. Its chunks may share their tiles with those of `siblings`."""

    key: SplitKey
    snapshot: str
    verification: Verification | None = None
    """It has hashed all bytes of the chunks, except tiles that passed for its digest in a sibling.

    It has passed if `summary` is set.
    """
    corrections: tuple[Correction, ...] = ()
    """Those that its chunks have. They also serve a source that needs none."""
    chunks: dict[int, SplitRows] = field(default_factory=dict)
    """Those in memory, whole or summarized, by index."""
    chunk_summaries: list[ChunkSummary] = field(default_factory=list)
    """Of every chunk that was ever loaded."""
    summary: SplitSummary | None = None
    """Set once every chunk has been loaded."""
    has_exact_features: bool = False
    allows_other_columns: bool = False
    """It was requested as part of an older snapshot, whose columns may differ."""
    layout: ChunkLayout = field(default_factory=ChunkLayout)
    batch_byte_count: int | None = None
    """`check_batch_bytes`, once it is known."""
    estimated_row_count: int = 1
    read_share: float = 0.0
    """Of its running load: what the reads of small files and footers have finished, ahead of any decoding."""
    decoded_row_count: float = 0.0
    """The progress of the chunk that is being loaded."""
    slot: str = ""
    siblings: list["CachedSplit"] = field(default_factory=list, repr=False)
    """All in the cache that have its rows. They have the same list."""
    loads_alone: bool = False
    """A shared load has failed for it. Only a load of its own finds the cause, or shows that there is none."""
    has_exceeded_slot_limit: bool = False
    """A chunk needed more memory than `SlotHistory` predicted, so its loads reserve all that the column types allow."""
    has_decoding_error: bool = False
    """One read of its remote files could not be decoded. A second such read shows that they are invalid."""

    def is_valid_for(self, source: SplitSource) -> bool:
        old, new = self.verification, source.verification
        is_verifiable = not (new and new.digest) or bool(old and new and old.digest in (0, new.digest))
        return is_verifiable and source.corrections in ((), self.corrections)

    def adopt_expectation(self, source: SplitSource) -> None:
        """If its hashes do not suffice, a preloaded split needs one more load, which keeps the chunks."""
        if self.verification and source.verification and source.verification.digest:
            self.verification.adopt_expectation(source.verification)
            self.summary = self.summary if self.verification.is_passed else None

    @property
    def may_share_load(self) -> bool:
        """Only its own load hashes bytes for `verification`. A repeated read is compared with `chunk_summaries`."""
        return not self.loads_alone and (self.verification is None or self.summary is not None)

    def is_verified_for(self, other: "CachedSplit") -> bool:
        """Return whether its chunks have passed the comparison that `other` needs. A preload's is not known yet."""
        own, expected = self.verification, other.verification
        return expected is None or bool(own and own.is_passed and own.digest == expected.digest != 0)

    @property
    def path(self) -> str:
        (path, *_), *others = self.key.rows.files
        return f"{path} (or one of the {len(others)} files packed with it)" if others else path

    def list_holders(self, index: int) -> list["CachedSplit"]:
        """Return the splits that keep the tiles of its chunk `index` in memory, itself first."""
        others = self.siblings if (stored := self.chunks[index].stored) else ()
        return [self, *(c for c in others if c is not self and index in c.chunks and c.chunks[index].stored is stored)]

    def clone_split(self) -> "CachedSplit":
        chunks = {index: rows.clone_rows() for index, rows in self.chunks.items()}
        verification = copy.copy(self.verification)
        return replace(self, chunks=chunks, chunk_summaries=self.chunk_summaries.copy(), verification=verification)

    def find_summarized_chunks(self) -> dict[int, SummarizedRows]:
        return {index: rows for index, rows in self.chunks.items() if isinstance(rows, SummarizedRows)}

    @property
    def is_resident(self) -> bool:
        return self.summary is not None and len(self.chunks) == len(self.chunk_summaries)

    @property
    def has_every_row(self) -> bool:
        return self.is_resident and not self.find_summarized_chunks()


def count_split_bytes(splits: Iterable[CachedSplit]) -> int:
    """Return the memory of their chunks, in which shared tiles and id dictionaries count once."""
    chunks = [rows for cached in splits for rows in cached.chunks.values()]
    stored = {rows.stored for rows in chunks if rows.stored}
    dictionaries = {block.dictionary for rows in chunks for block in rows.slices[0].id_blocks}
    shared_byte_count = sum(item.byte_count for item in stored) + sum(item.byte_count for item in dictionaries)
    return sum(rows.own_byte_count for rows in chunks) + shared_byte_count


class SplitCache:
    """Hold `condition` during every call. It is notified whenever memory becomes free.

    A chunk counts against the limit from its reservation until nothing refers to its tiles, also after its eviction.
    """

    def __init__(self, memory_limit: int) -> None:
        self.memory_limit = memory_limit
        self.memory = TileMemory(self._recycle_chunk, self._count_free_bytes)
        self.condition = threading.Condition(self.memory.lock)
        """One lock for both, because the garbage collector may call `release_bytes` under the memory's."""
        self.used_byte_count = 0
        self.dictionaries = SnapshotDictionaries(self._count_dictionary_bytes)
        self._untrimmed_byte_count = 0
        """About what chunks, summaries and dictionaries have freed on the heap since it was trimmed."""
        self._splits: dict[CachedSplit, None] = {}
        """From the least to the most recently allocated."""
        self._siblings: dict[RowKey, list[CachedSplit]] = {}
        self._allocated: set[CachedSplit] = set()
        """Those that belong to a slot: at the last `set_allocated`, or by a later `get_split`."""
        self._counted_columns = weakref.WeakSet[StoredColumns]()
        self._windows: dict[str, tuple[DataSettings, Collection[str]]] = {}
        """The latest of each slot."""
        self._expired: list[CachedSplit] = []
        self._idle: list[CachedSplit] = []
        """The unallocated splits outside every window, and inside one. The last is evicted first."""

    def get_split(self, source: SplitSource, columns: ColumnKey, slot: str) -> CachedSplit:
        """Return the split of `slot`, another slot's unallocated one, a clone of one, or a new one with no chunk."""
        key = SplitKey(get_row_key(source), columns)
        matches = []
        for cached in [item for item in self._siblings.get(key.rows, ()) if item.key.columns == columns]:
            has_other_columns = source.age == 0 and cached.allows_other_columns and not cached.has_exact_features
            if not has_other_columns and cached.is_valid_for(source):
                matches.append(cached)
            elif cached.slot == slot:
                self.forget_split(cached)
        matches.sort(key=lambda item: item.slot != slot)
        if available := [item for item in matches if item.slot == slot or item not in self._allocated]:
            cached = available[0]
        else:
            cached = CachedSplit(key, source.snapshot, source.verification, source.corrections)
            cached = next((item.clone_split() for item in matches if item.has_every_row), cached)
            for index, rows in cached.chunks.items():
                self.add_chunk(cached, index, rows)
            cached.siblings, self._splits[cached] = self._siblings.setdefault(key.rows, []), None
            cached.siblings.append(cached)
        cached.snapshot, cached.slot = source.snapshot, slot
        self._allocated.add(cached)
        cached.allows_other_columns |= source.age > 0
        return cached

    def find_splits(self, source: SplitSource) -> list[CachedSplit]:
        return self._siblings.get(get_row_key(source), [])

    def forget_split(self, cached: CachedSplit) -> None:
        """Make `get_split` return a new split, as it must if the file's content changed under its key."""
        if cached in self._splits:
            del self._splits[cached]
            cached.siblings.remove(cached)
            if not cached.siblings:
                del self._siblings[cached.key.rows]

    def set_window(self, slot: str, settings: DataSettings, snapshots: Collection[str]) -> None:
        """The window of a preload, whose `slot` is empty, lasts until the next call."""
        self._windows.pop("", None)
        self._windows[slot] = settings, snapshots

    def release_splits(self, splits: Iterable[CachedSplit]) -> None:
        """Let `get_split` give them to another slot before the next `set_allocated`."""
        self._allocated.difference_update(splits)

    def set_allocated(self, splits: Iterable[CachedSplit], snapshots: Collection[str]) -> None:
        """Protect `splits`, given from the oldest snapshot to the newest. `snapshots` are the current windows."""
        self._allocated = set(allocated := dict.fromkeys(filter(self._splits.__contains__, splits)))
        for cached in [cached for cached in self._splits if not (cached.chunks or cached in allocated)]:
            self.forget_split(cached)
        others = dict.fromkeys(cached for cached in self._splits if cached not in allocated)
        self._splits = others | allocated
        self._idle = [cached for cached in reversed(others) if cached.snapshot in snapshots]
        self._expired = []
        for cached in reversed(others):
            if cached.snapshot not in snapshots:
                (self._idle if self._is_in_window(cached) else self._expired).append(cached)

    def count_protected_bytes(self) -> int:
        """Return those of the unallocated splits in a window if they include summaries, and otherwise 0."""
        has_summaries = any(cached.find_summarized_chunks() for cached in self._idle)
        return count_split_bytes(self._idle) if has_summaries else 0

    def _is_in_window(self, cached: CachedSplit) -> bool:
        windows = self._windows.values()
        return any(cached.snapshot in names and cached.key.columns.settings == settings for settings, names in windows)

    def evict_to_fit(self, byte_count: int) -> bool:
        """Evict unallocated splits, and return whether `byte_count` more bytes are within the limit."""
        while not self.has_capacity(byte_count) and (splits := self._expired or self._idle):
            self._evict_last(splits)
        return self.has_capacity(byte_count)

    def has_capacity(self, byte_count: int) -> bool:
        return self.used_byte_count + byte_count <= self.memory_limit

    def _count_free_bytes(self) -> int:
        return max(self.memory_limit - self.used_byte_count, 0)

    def reserve_bytes(self, row_byte_count: int, buffer_byte_count: int) -> None:
        """Only rows take spare pages, so buffers displace some."""
        if self._untrimmed_byte_count > _MAX_UNTRIMMED_BYTES:
            self._untrimmed_byte_count = 0
            trim_heap()
        self.used_byte_count += buffer_byte_count
        self.memory.limit_spare_bytes(self._count_free_bytes())
        self.used_byte_count += row_byte_count

    def release_bytes(self, byte_count: int) -> None:
        with self.condition:
            self.used_byte_count -= byte_count
            self.condition.notify_all()

    def add_chunk(self, cached: CachedSplit, index: int, rows: SplitRows) -> None:
        cached.chunks[index] = rows
        self.used_byte_count += rows.own_byte_count
        weakref.finalize(rows.slices[0], self._release_heap_bytes, rows.own_byte_count).atexit = False
        if (stored := rows.stored) and stored not in self._counted_columns:
            self._counted_columns.add(stored)
            self.used_byte_count += stored.byte_count
            weakref.finalize(stored.block.tiles.memory, self.release_bytes, stored.byte_count).atexit = False

    def _count_dictionary_bytes(self, growth: int) -> None:
        """The growth of a dictionary is known only afterwards. It displaces unallocated splits and spare pages."""
        with self.condition:
            if growth <= 0:
                self._release_heap_bytes(-growth)
            else:
                self.evict_to_fit(growth)
                self.reserve_bytes(0, growth)

    def _release_heap_bytes(self, byte_count: int) -> None:
        with self.condition:
            self._untrimmed_byte_count += byte_count
            self.release_bytes(byte_count)

    def _recycle_chunk(self) -> bool:
        """A split outside every window gives up its pages even below the limit, because new ones are slow."""
        splits = self._expired or (self._idle if self._idle and is_memory_scarce() else [])
        if not splits:
            return False
        self._evict_last(splits)
        return True

    def _evict_last(self, splits: list[CachedSplit]) -> None:
        if splits[-1].chunks:
            splits[-1].chunks.popitem()
        if not splits[-1].chunks:
            self.forget_split(splits.pop())


def limit_heap_arenas() -> None:
    """Make new threads use the main arena, because `trim_heap` cannot release the top of any other."""
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def set_mapped_allocation(is_enabled: bool) -> None:
    """While it is enabled, large arrays return their pages when they are freed. That is slower, and saves a third."""
    threshold, library = _MIN_MMAP_THRESHOLD if is_enabled else _MAX_MMAP_THRESHOLD, ctypes.CDLL(None)
    library.mallopt(_M_MMAP_THRESHOLD, threshold)
    library.mallopt(_M_TRIM_THRESHOLD, 2 * threshold)


def trim_heap() -> None:
    """Parsers, vector columns, id slots and summaries use the heap, which otherwise keeps its peak size."""
    pa.default_memory_pool().release_unused()
    pa.system_memory_pool().release_unused()
