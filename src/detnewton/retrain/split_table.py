"""The split table: every split of a retrain under an index that never changes, with what is known of its size."""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import TrainingSettings, compute_decay
from detnewton.formats.split_table import ShardRecord, SplitRecord, StoredSplitTable
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, SplitSize, SplitSummary

WEIGHT_TOLERANCE = 1e-5
"""Relative: a manifest's weight sum may have been added in another order or precision."""


@dataclass(frozen=True)
class Columns:
    """The records as arrays, indexed by split."""

    shard_indices: np.ndarray
    file_indices: np.ndarray
    byte_counts: np.ndarray
    sizes: np.ndarray
    """(2, split_count): row counts and weight sums without decay; NaN if unknown."""
    training_weights: np.ndarray
    """After decay; NaN until the split has been loaded."""
    is_active: np.ndarray
    is_placeholder: np.ndarray


class SplitTable:
    """Records are only appended or replaced, and `revision` increases whenever that happens."""

    def __init__(
        self, shards: list[ShardRecord], records: list[SplitRecord], snapshots: list[str], settings: TrainingSettings
    ) -> None:
        self.shards = shards
        self.records = records
        self.snapshots = snapshots
        self.settings = settings
        self.revision = 0
        self._columns: Columns | None = None

    @classmethod
    def create(cls, expectations: list[ShardExpectation], snapshots: list[str], settings: TrainingSettings) -> Self:
        """Start with one split for each listed file, and a placeholder for each shard that is not listed."""
        shards, records = [], []
        for index, item in enumerate(sorted(expectations, key=lambda item: (item.age, item.shard))):
            is_listed = item.files is not None
            shards.append(
                ShardRecord(item.age, item.shard, item.size, item.is_upper_bound, item.fingerprint, is_listed)
            )
            splits = [None] if item.files is None else map(Split, sorted(item.files))
            records += [SplitRecord(index, split) for split in splits]
        return cls(shards, records, snapshots, settings)

    @classmethod
    def decode_blob(cls, blob: bytes, snapshots: list[str], settings: TrainingSettings) -> Self:
        stored = decode_value(zlib.decompress(blob), StoredSplitTable)
        return cls(stored.shards, stored.splits, snapshots, settings)

    def encode_blob(self) -> bytes:
        return zlib.compress(encode_value(StoredSplitTable(self.shards, self.records)), level=1)

    def create_copy(self) -> "SplitTable":
        copy = SplitTable(list(self.shards), list(self.records), self.snapshots, self.settings)
        copy.revision = self.revision
        copy._columns = Columns(**{name: array.copy() for name, array in vars(self.columns).items()})
        return copy

    def __len__(self) -> int:
        return len(self.records)

    @cached_property
    def decays(self) -> np.ndarray:
        """By shard."""
        return np.array([compute_decay(shard.age, self.settings.half_life) for shard in self.shards])

    @cached_property
    def ages(self) -> np.ndarray:
        """By shard."""
        return np.array([shard.age for shard in self.shards], int)

    @cached_property
    def declared_sizes(self) -> np.ndarray:
        """(2, shard_count): from the manifest or the configuration; NaN if there is none."""
        return np.array([self._convert_size(shard.size) for shard in self.shards]).reshape(-1, 2).T

    @cached_property
    def is_exact(self) -> np.ndarray:
        """By shard: its declared size is not a bound."""
        return np.array([not shard.is_upper_bound and shard.size.row_count is not None for shard in self.shards], bool)

    @cached_property
    def shard_names(self) -> list[str]:
        return [self._add_snapshot(shard.age, shard.shard) for shard in self.shards]

    @cached_property
    def shard_indices(self) -> dict[tuple[int, str], int]:
        return {(shard.age, shard.shard): index for index, shard in enumerate(self.shards)}

    @cached_property
    def shard_splits(self) -> list[list[int]]:
        """By shard: the indices of its splits that are not retired, its placeholder included."""
        indices: list[list[int]] = [[] for _ in self.shards]
        for index, record in enumerate(self.records):
            if not record.is_retired:
                indices[record.shard_index].append(index)
        return indices

    @property
    def columns(self) -> Columns:
        if self._columns is None:
            self._columns = self._build_columns()
        return self._columns

    def get_split(self, index: int) -> Split:
        split = self.records[index].split
        assert split is not None, f"split {index} is a placeholder"
        return split

    def get_files(self, shard_index: int) -> set[FileEntry]:
        splits = (self.records[index].split for index in self.shard_splits[shard_index])
        return {split.file for split in splits if split}

    def is_complete(self, shard_index: int) -> bool:
        """Return whether all of the shard's files are known."""
        return all(self.records[index].split for index in self.shard_splits[shard_index][:1])

    def build_mask(self, indices: Iterable[int]) -> np.ndarray:
        mask = np.zeros(len(self), bool)
        mask[np.fromiter(indices, np.intp)] = True
        return mask

    def find_shards(self, mask: np.ndarray) -> np.ndarray:
        """Return, by shard, whether one of its splits is in `mask`."""
        return np.bincount(self.columns.shard_indices[mask], minlength=len(self.shards)) > 0

    def get_shard_names(self, shard_mask: np.ndarray) -> list[str]:
        return sorted(self.shard_names[index] for index in np.flatnonzero(shard_mask).tolist())

    def group_by_name(self, mask: np.ndarray) -> dict[str, list[int]]:
        """Group the splits in `mask` under their shard's name if it has no others, and else under their file's path."""
        has_others, groups = self.find_shards(self.columns.is_active & ~mask), defaultdict(list)
        for index in np.flatnonzero(mask).tolist():
            record = self.records[index]
            if record.split and has_others[record.shard_index]:
                groups[self._add_snapshot(record.split.file.age, record.split.file.path)].append(index)
            else:
                groups[self.shard_names[record.shard_index]].append(index)
        return dict(sorted(groups.items()))

    def add_files(self, shard_index: int, files: Iterable[FileEntry]) -> None:
        """Add files to an incomplete shard. Of two files with one path the larger counts: the other is half written."""
        known = {file.path: file for file in self.get_files(shard_index)}
        for file in sorted(files):
            if (old := known.get(file.path)) is None or file.byte_count > old.byte_count:
                self._retire_splits(shard_index, {old} if old else set())
                self._append_record(SplitRecord(shard_index, Split(file)))

    def complete_shard(self, shard_index: int, files: set[FileEntry], worker: str) -> None:
        """Make `files`, which `worker` listed after it had found the marker, all of the shard's files."""
        self._retire_splits(shard_index, {None, *(self.get_files(shard_index) - files)})
        self.add_files(shard_index, files)
        self.shards[shard_index] = replace(self.shards[shard_index], lister=worker)

    def divide_file(self, index: int, part_count: int) -> list[int]:
        """Replace the whole file at `index`, of which no worker has been told, by its parts. Return their indices."""
        if part_count == 1:
            return [index]
        record, file, first_new_index = self.records[index], self.get_split(index).file, len(self)
        for part in range(1, part_count):
            self._append_record(SplitRecord(record.shard_index, Split(file, part, part_count)))
        self.records[index] = SplitRecord(record.shard_index, Split(file, 0, part_count))
        return [index, *range(first_new_index, len(self))]

    def set_size(self, index: int, size: SplitSize) -> None:
        """Record a measurement. Of two measurements that differ, the larger counts."""
        record = self.records[index]
        row_counts = [value for value in (record.size.row_count, size.row_count) if value is not None]
        weight_sums = [value for value in (record.size.weight_sum, size.weight_sum) if value is not None]
        merged = SplitSize(max(row_counts, default=None), max(weight_sums, default=None))
        if merged != record.size and all(0 <= value < math.inf for value in (*row_counts, *weight_sums)):
            self._replace_record(index, replace(record, size=merged))

    def set_summary(self, index: int, summary: SplitSummary, worker: str, site: str) -> None:
        size = SplitSize(summary.row_count, summary.weight_sum)
        self._replace_record(index, replace(self.records[index], size=size, summary=summary, worker=worker, site=site))

    def check_exact_size(self, shard_index: int) -> str | None:
        """Return why the loaded rows contradict the shard's exact size, if they do. If they add up, it is complete."""
        if not self.is_exact[shard_index]:
            return None
        size, summaries = self.shards[shard_index].size, []
        for index in reversed(self.shard_splits[shard_index]):
            if (record := self.records[index]).summary:
                summaries.append(record.summary)
            elif record.split:
                return None
        row_count, weight_sum = sum(s.row_count for s in summaries), math.fsum(s.weight_sum for s in summaries)
        if size.row_count is None or (row_count < size.row_count and not self.is_complete(shard_index)):
            return None
        self._retire_splits(shard_index, {None})
        if row_count != size.row_count:
            return f"it has {row_count} rows, but the manifest lists {size.row_count}"
        if size.weight_sum is not None and not math.isclose(weight_sum, size.weight_sum, rel_tol=WEIGHT_TOLERANCE):
            return f"its sample weights sum to {weight_sum}, but the manifest lists {size.weight_sum}"
        return None

    def _add_snapshot(self, age: int, name: str) -> str:
        return f"{self.snapshots[age]}/{name}" if age else name

    def _convert_size(self, size: SplitSize) -> tuple[float, float]:
        weight_sum = size.weight_sum
        if weight_sum is None and self.settings.weight is None:
            weight_sum = size.row_count
        return math.nan if size.row_count is None else size.row_count, math.nan if weight_sum is None else weight_sum

    def _get_training_weight(self, record: SplitRecord) -> float:
        return record.summary.training_weight_sum * self.decays[record.shard_index] if record.summary else math.nan

    def _append_record(self, record: SplitRecord) -> None:
        self.shard_splits[record.shard_index].append(len(self))
        self.records.append(record)
        self.revision += 1
        self._columns = None

    def _replace_record(self, index: int, record: SplitRecord) -> None:
        self.records[index] = record
        self.revision += 1
        if self._columns is not None:
            self._columns.sizes[:, index] = self._convert_size(record.size)
            self._columns.training_weights[index] = self._get_training_weight(record)
            self._columns.is_active[index] = not record.is_retired

    def _retire_splits(self, shard_index: int, files: set[FileEntry | None]) -> None:
        """None in `files` stands for the placeholder."""
        for index in list(self.shard_splits[shard_index]) if files else ():
            record = self.records[index]
            if (record.split.file if record.split else None) in files:
                self.shard_splits[shard_index].remove(index)
                self._replace_record(index, replace(record, is_retired=True))

    def _build_columns(self) -> Columns:
        records = self.records
        keys = [(record.shard_index, record.split.file.path if record.split else "") for record in records]
        file_indices = {key: index for index, key in enumerate(keys)}
        return Columns(
            shard_indices=np.array([record.shard_index for record in records], np.intp),
            file_indices=np.array([file_indices[key] for key in keys], np.intp),
            byte_counts=np.array([record.split.byte_count if record.split else 0 for record in records], float),
            sizes=np.array([self._convert_size(record.size) for record in records], float).reshape(-1, 2).T.copy(),
            training_weights=np.array([self._get_training_weight(record) for record in records], float),
            is_active=np.array([not record.is_retired for record in records], bool),
            is_placeholder=np.array([record.split is None for record in records], bool),
        )
