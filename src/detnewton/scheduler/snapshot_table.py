"""One snapshot's splits, and what is known of their rows. It outlives retrains, and only that knowledge changes."""

import math
import zlib
from collections import defaultdict
from functools import cached_property
from itertools import chain
from typing import NamedTuple, Self

import numpy as np
from msgspec import Raw

from detnewton.formats.codec import compute_digest, decode_value, encode_array, encode_value
from detnewton.formats.split_table import ShardRecord, SplitRecord, StoredSplitTable
from detnewton.formats.splits import SplitSize
from detnewton.objective.profile import ProfileSum
from detnewton.scheduler.messages import Holding, SplitFailure

WEIGHT_TOLERANCE = 1e-5
"""Relative: a manifest's weight sum may have been added in another order or precision."""


class HoldingMatch(NamedTuple):
    indices: list[int]
    """The splits of which the holding has every file."""
    has_new_files: bool
    """It has a file that the table lacks, of a shard that the leader could not list."""
    partial_indices: tuple[int, ...] = ()
    """The packed splits of which it has only some files."""


class SnapshotTable:
    def __init__(self, snapshot: str, shards: list[ShardRecord], records: list[SplitRecord], is_weighted: bool) -> None:
        self.snapshot = snapshot
        self.shards = shards
        self.records = records
        self.keys: np.ndarray = np.zeros(len(records), np.uint64)
        """0 until a key is first needed, and for a placeholder."""
        self.shard_errors: dict[int, SplitFailure] = {}
        """Shards whose files are contradictory or, unless it is an input error, incomplete."""
        self.profile_sum = ProfileSum()
        self.profiled_splits: set[int] = set()
        self.profiled_columns: list[str] = []
        self.columns_digest = ""
        """Of the features that the summaries were made with."""
        self._is_weighted = is_weighted
        self._blob: tuple[str, bytes] | None = None
        self._matches: dict[str, HoldingMatch] = {}

    @classmethod
    def decode_blob(cls, snapshot: str, blob: bytes, is_weighted: bool) -> Self:
        stored = decode_value(zlib.decompress(blob), StoredSplitTable)
        return cls(snapshot, stored.shards, stored.splits, is_weighted)

    def encode_blob(self) -> tuple[str, bytes]:
        """Return the digest and the blob, which is a compressed `StoredSplitTable`."""
        if self._blob is None:
            stored = {"shards": Raw(encode_array(self.shards)), "splits": Raw(encode_array(self.records))}
            blob = zlib.compress(encode_value(stored), level=1)
            self._blob = compute_digest(blob), blob
        return self._blob

    @cached_property
    def split_values(self) -> np.ndarray:
        """One row of `describe_record` for each split."""
        return np.fromiter(chain.from_iterable(map(self.describe_record, self.records)), float).reshape(-1, 9)

    @cached_property
    def shard_values(self) -> np.ndarray:
        """For each shard: its age, its number of names, whether its size is exact, its row count and its weight sum."""
        rows = (
            (s.age, len(s.names), not s.is_upper_bound and s.size.row_count is not None, *self._convert_size(s.size))
            for s in self.shards
        )
        return np.fromiter(chain.from_iterable(rows), float).reshape(-1, 5)

    @cached_property
    def shard_splits(self) -> dict[int, list[int]]:
        indices = defaultdict(list)
        for index, record in enumerate(self.records):
            indices[record.shard_index].append(index)
        return indices

    @cached_property
    def site_splits(self) -> dict[str, list[int]]:
        """The splits that the leader has listed, by `FileEntry.site`."""
        indices = defaultdict(list)
        for index, record in enumerate(self.records):
            if record.split and self.shards[record.shard_index].is_listed:
                indices[record.split.file.site].append(index)
        return dict(indices)

    @cached_property
    def file_splits(self) -> dict[str, list[int]]:
        """By path."""
        indices = defaultdict(list)
        for index, record in enumerate(self.records):
            for file in record.split.files if record.split else ():
                indices[file.path].append(index)
        return dict(indices)

    @cached_property
    def shard_indices(self) -> dict[str, int]:
        return {name: index for index, shard in enumerate(self.shards) for name in shard.names}

    def fill_caches(self) -> None:
        _ = self.split_values, self.shard_values, self.site_splits

    def describe_record(self, record: SplitRecord) -> tuple[float, ...]:
        """Return its shard, byte count, two flags, size, training row count, training weight and squared weight."""
        split, summary = record.split, record.summary
        training_size = (summary.training_row_count, summary.training_weight_sum) if summary else (0, math.nan)
        layout = record.shard_index, split.byte_count if split else 0, not record.is_retired, split is None
        return *layout, *self._convert_size(record.size), *training_size, summary.squared_weight_sum if summary else 0

    def match_holding(self, holding: Holding) -> HoldingMatch:
        if holding.digest not in self._matches:
            byte_counts = {file.path: file.byte_count for file in holding.files or ()}
            candidates = sorted({index for path in byte_counts for index in self.file_splits.get(path, ())})
            files = {index: split.files for index in candidates if (split := self.records[index].split)}
            known_counts = {file.path: file.byte_count for items in files.values() for file in items}
            new_shards = {f.shard for f in holding.files or () if f.byte_count != known_counts.get(f.path)}
            is_held = {i: [byte_counts.get(f.path) == f.byte_count for f in items] for i, items in files.items()}
            self._matches[holding.digest] = HoldingMatch(
                [index for index, flags in is_held.items() if all(flags)],
                any(not self.shards[self.shard_indices[s]].is_listed for s in new_shards if s in self.shard_indices),
                tuple(index for index, flags in is_held.items() if any(flags) and not all(flags)),
            )
        return self._matches[holding.digest]

    def accept_holding(self, holding: Holding, indices: list[int]) -> None:
        """Record that the table was built with knowledge of `holding`, so that what it lacks was omitted on purpose."""
        self._matches[holding.digest] = HoldingMatch(indices, has_new_files=False)

    def set_record(self, index: int, record: SplitRecord) -> None:
        self.split_values[index] = self.describe_record(record)
        self.records[index], self._blob = record, None
        if record.summary is not None:
            self.check_exact_size(record.shard_index)

    def check_exact_size(self, shard_index: int) -> None:
        shard, summaries = self.shards[shard_index], []
        if shard.is_upper_bound or (expected_count := shard.size.row_count) is None:
            return
        for index in reversed(self.shard_splits[shard_index]):
            if (summary := self.records[index].summary) is None:
                return
            summaries.append(summary)
        row_count, weight_sum = sum(s.row_count for s in summaries), math.fsum(s.weight_sum for s in summaries)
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

    def _convert_size(self, size: SplitSize) -> tuple[float, float]:
        weight_sum = size.row_count if size.weight_sum is None and not self._is_weighted else size.weight_sum
        return math.nan if size.row_count is None else size.row_count, math.nan if weight_sum is None else weight_sum
