"""One snapshot's splits, and what is known of their rows. It outlives retrains, and only that knowledge changes."""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from itertools import chain
from typing import NamedTuple, Self

import numpy as np
from msgspec import Raw
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, decode_value, encode_array, encode_value
from detnewton.formats.conventions import Convention
from detnewton.formats.split_table import ShardRecord, SplitRecord, StoredSplitTable
from detnewton.formats.splits import FileEntry, SplitSize, SplitSummary
from detnewton.objective.profile import ProfileSum
from detnewton.training.scheduler.file_table import FileTable
from detnewton.training.scheduler.messages import SplitFailure

WEIGHT_TOLERANCE = 1e-5
"""Relative: a manifest's weight sum may have been added in another order or precision."""


class SplitMatch(NamedTuple):
    """The splits that contain some given files."""

    indices: np.ndarray
    is_complete: np.ndarray
    """For each of `indices`: all of its files are among the given ones."""


class _FileIndex(NamedTuple):
    """The splits of the file with index `i` are `split_indices[starts[i] : starts[i + 1]]`."""

    starts: np.ndarray
    split_indices: np.ndarray
    file_counts: np.ndarray
    """By split."""


class SnapshotTable:
    def __init__(self, snapshot: str, shards: list[ShardRecord], records: list[SplitRecord], is_weighted: bool) -> None:
        self.snapshot = snapshot
        self.shards = shards
        self.records = records
        self.keys: np.ndarray = np.zeros(len(records), np.uint64)
        """0 until a key is first needed, and for a placeholder."""
        self.shard_errors: dict[int, SplitFailure] = {}
        """Shards whose rows contradict the manifest or, unless it is an input error, incomplete."""
        self.profile_sum = ProfileSum()
        self.profiled_splits: set[int] = set()
        self.profiled_columns: list[str] = []
        self.columns_digest = ""
        """Of the features that the summaries were made with."""
        self.catalog_key = ""
        """The `Holders.table_key` of its files."""
        self._convention_ids: dict[tuple[Convention, ...], int] = {(): 0}
        self._is_weighted = is_weighted
        self._blob: tuple[str, bytes] | None = None
        self._file_index: _FileIndex | None = None

    @classmethod
    def decode_blob(cls, snapshot: str, blob: bytes, is_weighted: bool) -> Self:
        stored = decode_value(zlib.decompress(blob), StoredSplitTable)
        table = cls(snapshot, stored.shards, stored.splits, is_weighted)
        table.catalog_key, table.columns_digest = stored.catalog_key, stored.columns_digest
        return table

    def encode_blob(self) -> tuple[str, bytes]:
        """Return the digest and the blob, which is a compressed `StoredSplitTable`."""
        if self._blob is None:
            stored = {
                "shards": Raw(encode_array(self.shards)),
                "splits": Raw(encode_array(self.records)),
                "catalog_key": self.catalog_key,
                "columns_digest": self.columns_digest,
            }
            blob = zlib.compress(encode_value(stored), level=1)
            self._blob = compute_digest(blob), blob
        return self._blob

    @cached_property
    def split_values(self) -> np.ndarray:
        """For each split: its shard, its byte count, whether it is active and a placeholder, and `_describe_rows`."""
        records, values = self.records, np.empty((len(self.records), 14), order="F")
        values[:, 0] = [record.shard_index for record in records]
        values[:, 1] = [record.split.byte_count if record.split else 0 for record in records]
        values[:, 2] = [not record.is_retired for record in records]
        values[:, 3] = [record.split is None for record in records]
        values[:, 4:] = self._describe_rows([unknown := SplitRecord(0, None)])
        indices = [index for index, record in enumerate(records) if record.summary or record.size != unknown.size]
        values[indices, 4:] = self._describe_rows(map(records.__getitem__, indices))
        return values

    @cached_property
    def shard_values(self) -> np.ndarray:
        """For each shard: its age, its number of names, whether its size is exact, its row count and its weight sum."""
        shards, values = self.shards, np.full((len(self.shards), 5), math.nan, order="F")
        values[:, 0] = [shard.age for shard in shards]
        values[:, 1] = [1 + len(shard.packed_shards) for shard in shards]
        values[:, 2] = [not shard.is_upper_bound and shard.size.row_count is not None for shard in shards]
        sizes = chain.from_iterable(self._convert_size(shard.size) for shard in shards)
        values[:, 3:] = np.fromiter(sizes, float).reshape(-1, 2)
        return values

    @cached_property
    def _shard_order(self) -> tuple[list[int], list[int]]:
        """The splits in the order of their shards, and each shard's first position. It takes no list for each shard."""
        order = self.split_values[:, 0].argsort(kind="stable")
        return order.tolist(), self.split_values[order, 0].searchsorted(np.arange(len(self.shards) + 1)).tolist()

    @cached_property
    def site_splits(self) -> dict[str, list[int]]:
        """The splits that the leader has listed, by `FileEntry.site`."""
        indices = defaultdict(list)
        for index, record in enumerate(self.records):
            if record.split and self.shards[record.shard_index].is_listed:
                indices[record.split.file.site].append(index)
        return dict(indices)

    @cached_property
    def shard_indices(self) -> dict[str, int]:
        return {name: index for index, shard in enumerate(self.shards) for name in shard.names}

    def list_shard_splits(self, shard_index: int) -> list[int]:
        order, starts = self._shard_order
        return order[starts[shard_index] : starts[shard_index + 1]]

    def fill_caches(self) -> None:
        _ = self.split_values, self.shard_values, self.site_splits

    def list_files(self) -> list[FileEntry]:
        splits = (record.split for record in self.records if record.split and record.split.part == 0)
        return [file for split in splits for file in split.files]

    def match_files(self, files: FileTable, file_indices: np.ndarray) -> SplitMatch:
        """`files` must be those that the table was built from."""
        if self._file_index is None:
            self._index_stored_files(files)
        assert self._file_index is not None
        starts, split_indices, file_counts = self._file_index
        if len(split_indices) == len(files):  # No file is divided.
            positions = file_indices
        else:
            lengths = starts[file_indices + 1] - starts[file_indices]
            positions = np.repeat(starts[file_indices] - np.cumsum(lengths) + lengths, lengths)
            positions += np.arange(len(positions))
        indices, counts = np.unique(split_indices[positions], return_counts=True)
        return SplitMatch(indices, counts == file_counts[indices])

    def index_files(self, file_count: int, file_indices: np.ndarray, split_indices: np.ndarray) -> None:
        """The two arrays have an item for each file of each split. `file_count` is that of the `FileTable`."""
        assert (file_indices >= 0).all(), f"the table of snapshot {self.snapshot!r} has a file that is not sealed"
        order = np.lexsort([split_indices, file_indices])
        starts = file_indices[order].searchsorted(np.arange(file_count + 1))
        file_counts = np.bincount(split_indices, minlength=len(self.records))
        self._file_index = _FileIndex(starts, split_indices[order], file_counts)

    def _index_stored_files(self, files: FileTable) -> None:
        splits = [record.split for record in self.records]
        file_counts = [len(split.files) if split else 0 for split in splits]
        file_indices = files.find_indices([file.path for split in splits if split for file in split.files])
        self.index_files(len(files), file_indices, np.repeat(np.arange(len(splits)), file_counts))

    def set_records(self, records: dict[int, SplitRecord]) -> np.ndarray:
        """Return their `_describe_rows`. Each differs from the one that it replaces only in those values."""
        indices = np.fromiter(records, np.intp)
        values = self.split_values[indices, 4:] = self._describe_rows(records.values())
        self._blob = None
        for index, record in records.items():
            self.records[index] = record
        shard_indices = self.split_values[indices, 0].astype(np.intp)
        for shard_index in set(shard_indices[self.shard_values[shard_indices, 2] > 0].tolist()):
            self.check_exact_size(shard_index)
        return values

    def sum_summaries(self, selection: np.ndarray) -> SplitSummary:
        """Return the sum over the selected rows of the loaded splits in `selection`, a mask or indices."""
        values = self.split_values[selection][:, [11, 12, 6, 7, 8, 9, 13]]
        row_count, weight_sum, training_count, *sums, flags = values[~np.isnan(values[:, 3])].sum(axis=0).tolist()
        summary = SplitSummary("", int(row_count), weight_sum, int(training_count), *sums)
        return replace(summary, has_impression_counts=flags > 0)

    def list_known_conventions(self) -> set[Convention]:
        """Return a superset of the conventions of its splits."""
        return set(chain.from_iterable(self._convention_ids))

    def count_convention_rows(self, mask: np.ndarray) -> dict[Convention, int]:
        """Return each convention of the splits in `mask`, with the row count of those that have it."""
        row_counts: dict[Convention, int] = defaultdict(int)
        if len(self._convention_ids) > 1:
            ids, groups = self.split_values[:, 10][mask].astype(np.intp), list(self._convention_ids)
            sums = np.bincount(ids, self.split_values[:, 11][mask])
            for group_id in np.flatnonzero(np.bincount(ids)).tolist():
                for convention in groups[group_id]:
                    row_counts[convention] += int(sums[group_id])
        return row_counts

    def check_exact_size(self, shard_index: int) -> None:
        shard, row_count, weight_sum = self.shards[shard_index], 0, 0.0
        if shard.is_upper_bound or (expected_count := shard.size.row_count) is None:
            return
        for index in reversed(self.list_shard_splits(shard_index)):
            if (summary := self.records[index].summary) is None:
                return
            row_count, weight_sum = row_count + summary.row_count, weight_sum + summary.weight_sum
        expected_sum = weight_sum if shard.size.weight_sum is None else shard.size.weight_sum
        if row_count != expected_count:
            cause = f"it has {row_count} rows, but the manifest lists {expected_count}"
        elif not math.isclose(weight_sum, expected_sum, rel_tol=WEIGHT_TOLERANCE):
            cause = f"its sample weights sum to {weight_sum}, but the manifest lists {expected_sum}"
        else:
            return
        may_lack_files = row_count < expected_count and not (shard.is_listed or shard.lister)
        message = f"shard {shard.shard!r}: {cause}"
        self.shard_errors[shard_index] = SplitFailure(message=message, is_input_error=not may_lack_files)

    def _describe_rows(self, records: Iterable[SplitRecord]) -> np.ndarray:
        """Return each `SplitSummary`'s six sums, an id of its conventions, its selected size and its last field."""
        values: list[float] = []
        for record in records:
            if (item := record.summary) is None:
                values += (*(size := self._convert_size(record.size)), 0, math.nan, 0, 0, 0, *size, 0)
            else:
                group_id = self._convention_ids.setdefault(item.conventions, len(self._convention_ids))
                values += (item.row_count, item.weight_sum, item.training_row_count, item.training_weight_sum)
                values += (item.squared_weight_sum, item.click_weight_sum, group_id)
                values += (item.selected_row_count, item.selected_weight_sum, item.has_impression_counts)
        return np.array(values, float).reshape(-1, 10)

    def _convert_size(self, size: SplitSize) -> tuple[float, float]:
        weight_sum = size.row_count if size.weight_sum is None and not self._is_weighted else size.weight_sum
        return math.nan if size.row_count is None else size.row_count, math.nan if weight_sum is None else weight_sum
