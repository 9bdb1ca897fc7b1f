"""A snapshot's files, and the splits into which the leader divides them."""

import bisect
import itertools
import math
from collections.abc import Sequence
from operator import attrgetter

import msgspec

from detnewton.formats.conventions import Convention
from detnewton.model.id_types import StoredIdColumn

MAX_ERROR_LENGTH = 2000
"""Of the cause that a worker reports for a file."""
_ALIGNMENT_TOLERANCE = 0.25
"""A bound moves by at most this share of a split's rows to coincide with the start of a row group."""
_MAX_WHOLE_SPAN_RATIO = 1.9
"""Of a span's rows to a split's. `Split.keeps_row_groups` does not apply to a file that has a longer span."""


PartitionValue = bool | int | float | str | None
"""A date or a time is its text."""

_get_byte_count = attrgetter("byte_count")


class FileMetadata(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """What a table's log states about a file. The file's bytes do not show it."""

    partition_values: tuple[tuple[str, PartitionValue], ...] = ()
    column_mapping: bytes = b""
    """From `encode_column_mapping`. Empty if the file's column names are the table's."""
    deleted_rows: bytes = b""
    """From `encode_deleted_rows`. Empty if there is none."""
    temporal_keys: tuple[str, ...] = ()
    """The partition keys that are columns of dates or times."""
    decimal_keys: tuple[str, ...] = ()
    """The partition keys whose value is the text of a decimal that no int64 or float equals."""


class FileEntry(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """One data file. Copies on different machines differ only in `version` and `change_time_ns`."""

    age: int
    """The index of its snapshot in the window; 0 is the newest."""
    shard: str
    path: str
    """Relative to the snapshot, unless `is_named`. With `metadata`: relative to the root, or absolute."""
    byte_count: int
    is_splittable: bool
    """A range of its rows can be read without reading the rows before it."""
    version: str = ""
    """With `byte_count`, the file's identity in one storage: `DataFile.version`."""
    site: str = ""
    """The only site that reads it, or "" for every site."""
    change_time_ns: int = 0
    """Of a local file, or else 0. It tells a file from a copy or a replacement that has the same `version`."""
    fingerprint: str = ""
    """The hash in the producer's manifest, if any."""
    metadata: FileMetadata | None = None
    """None for a file that was found by listing a directory."""

    @property
    def is_named(self) -> bool:
        """Whether a request has named it. `path` is then a slash and its path relative to the root."""
        return self.metadata is None and self.path.startswith("/")

    @property
    def identity(self) -> tuple[str, int, str, int]:
        return self.path, self.byte_count, self.version, self.change_time_ns


class Split(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Row range `part` of `part_count` nearly equal ranges of a file: the unit that is assigned, cached and counted."""

    file: FileEntry
    part: int = 0
    part_count: int = 1
    packed_files: tuple[FileEntry, ...] = ()
    """Further small files, whose rows follow those of `file`. `part_count` is then 1."""
    keeps_row_groups: bool = False
    """Each bound is the nearest start of a row group, so a part may be empty. False in release 0.5.1 and earlier."""

    @property
    def files(self) -> tuple[FileEntry, ...]:
        return self.file, *self.packed_files

    @property
    def byte_count(self) -> float:
        packed_byte_count = sum(map(_get_byte_count, self.packed_files)) if self.packed_files else 0
        return self.file.byte_count / self.part_count + packed_byte_count


def find_part_rows(span_bounds: list[int], split: Split) -> range:
    """Return the rows of `split`, given the first row of each span of its file and the row after the last."""
    tolerance = _ALIGNMENT_TOLERANCE
    if split.keeps_row_groups:
        max_span_rows = max((stop - start for start, stop in itertools.pairwise(span_bounds)), default=0)
        if max_span_rows * split.part_count <= _MAX_WHOLE_SPAN_RATIO * (span_bounds[-1] - span_bounds[0]):
            tolerance = _MAX_WHOLE_SPAN_RATIO
    return range(
        *(_find_bound(span_bounds, part, split.part_count, tolerance) for part in (split.part, split.part + 1))
    )


def _find_bound(span_bounds: list[int], part: int, part_count: int, tolerance: float) -> int:
    if part_count == len(span_bounds) - 1:
        return span_bounds[part]
    row_count = span_bounds[-1] - span_bounds[0]
    exact = span_bounds[0] + row_count * part // part_count
    index = bisect.bisect_left(span_bounds, exact)
    nearest = min(span_bounds[max(index - 1, 0) : index + 1], key=lambda bound: abs(bound - exact))
    return nearest if abs(nearest - exact) <= tolerance * (row_count // part_count) else exact


class EncodingEvidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How the encoding with which rows were loaded fits their training rows. See `objective.encoding_reuse`."""

    has_unencoded_cells: bool
    """A row has a category that is not in the encoding, or a file lacks a column that has no indicator."""
    row_counts: bytes
    """For each category, a lower bound that saturates at the count that makes it a feature.

    Each indicator follows, with that count if it has a row.
    """
    value_shares: bytes
    """For each column with an origin, the share of the rows that have a value, in 255ths."""
    origin_distances: bytes
    """For each such column, three quantiles of its values less its origin, as bfloat16."""


class SplitSummary(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """What a worker loaded. Weights are those in the file, without the decay of a window."""

    content_hash: str
    """Of every value that was loaded. Copies of a split with different hashes cannot both be right."""
    row_count: int
    weight_sum: float
    """`row_count` and `weight_sum` include held-out and unselected rows, as a manifest does."""
    training_row_count: int
    training_weight_sum: float
    squared_weight_sum: float
    click_weight_sum: float
    """`squared_weight_sum` and `click_weight_sum` are over the training rows."""
    conventions: tuple[Convention, ...] = ()
    """Sorted. Empty in a summary of release 0.3.0 or earlier."""
    selected_size: "SplitSize | None" = None
    """Of the rows that `where` selects, held-out ones included. None if that is every row."""
    has_impression_counts: bool = False
    """`RowBlock.has_impression_counts` of any block. It applies to the whole snapshot, since a split may lack rates."""
    uncovered_id_columns: tuple[StoredIdColumn, ...] = ()
    """The declarations that would change an `id_type` of the encoding, of the files that have an id in that column."""
    encoding_evidence: EncodingEvidence | None = None
    """None without the settings `missing` and `categorical`, and in a summary of release 0.5.1 or earlier."""

    @property
    def selected_row_count(self) -> int:
        return self.row_count if self.selected_size is None else self.selected_size.row_count or 0

    @property
    def selected_weight_sum(self) -> float:
        return self.weight_sum if self.selected_size is None else self.selected_size.weight_sum or 0.0


class SplitSize(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The size of a split that is not loaded. A field is None if the file does not reveal it."""

    row_count: int | None = None
    weight_sum: float | None = None


def sum_sizes(sizes: Sequence[SplitSize]) -> SplitSize:
    """A field of the sum is None unless each of `sizes` has it."""
    row_counts = [size.row_count for size in sizes if size.row_count is not None]
    weight_sums = [size.weight_sum for size in sizes if size.weight_sum is not None]
    return SplitSize(
        sum(row_counts) if len(row_counts) == len(sizes) else None,
        math.fsum(weight_sums) if len(weight_sums) == len(sizes) else None,
    )


class ShardExpectation(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """What the leader knows of one shard of one snapshot before any worker has answered."""

    age: int
    shard: str
    files: Sequence[FileEntry] | None = None
    """None if the leader cannot list them. `file_fingerprints` or its designated worker then name them."""
    size: SplitSize = SplitSize()
    """Of the whole shard, from a manifest or from the configuration."""
    is_upper_bound: bool = True
    """False if `size` is exact. The loaded rows must then add up to it."""
    file_fingerprints: dict[str, str] | None = None
    """The manifest's, by `FileEntry.path`."""
