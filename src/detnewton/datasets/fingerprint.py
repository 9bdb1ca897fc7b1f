"""Content fingerprints that are equal for copies on different machines. They detect accidents, not attacks.

A file's fingerprint covers every byte. A manifest also stores a fingerprint of each shard, which verifies nothing, but
is part of its identity and so cannot change. That covers each file of up to `FULL_HASH_BYTES`, and the tail and samples
of a larger one. The revision notices what those miss, but differs between copies.

Each function raises `DataUnavailableError` if a file cannot be read, or is no longer the listed version.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.block_lists import (
    HASH_PAGE_BYTES,
    MAX_SINGLE_BLOCK_BYTES,
    divide_region,
    find_hash_pages,
    format_region,
)
from detnewton.formats.fingerprints import format_fingerprint
from detnewton.model.vectors import is_vector
from detnewton.readers.concatenation import find_row_group_ends
from detnewton.readers.errors import FILE_CHANGED_MESSAGE, DataUnavailableError, translate_read_errors
from detnewton.readers.parquet.byte_ranges import measure_footer, read_tail
from detnewton.readers.stores.page_hashes import PageHashes
from detnewton.readers.tables import merge_row_groups

FULL_HASH_BYTES = 64 * 2**20
_TAIL_BYTES = 4 * 2**20
_SAMPLE_COUNT = 32
_SAMPLE_BYTES = 64 * 2**10
FULL_PARQUET_HASH_BYTES = 4 * 2**20
"""A manifest of format version 2 has only a hash of samples for a larger Parquet file."""
_BLOCK_BYTES = 4 * 2**20
"""A run of selected columns costs about one more block, and the leader holds 16 bytes for each."""


class FileHashes(NamedTuple):
    fingerprint: str
    block_list: str
    """Empty if the file is verified whole."""
    sequential_fingerprint: str


def hash_file(file: DataFile, report_progress: Callable[[], None] = lambda: None) -> FileHashes:
    """`report_progress` is called after each read."""
    hashes, digest = PageHashes(file.size), xxhash.xxh3_64()
    with translate_read_errors(f"file {file.path}"):
        file = file.hash_reads(hashes)
        tail = read_tail(file) if file.is_splittable else b""
        for block in file.read_blocks(0, file.size - len(tail)) if file.size > len(tail) else ():
            digest.update(block)
            report_progress()
        digest.update(tail)
        file.check_unchanged()
    block_list = " ".join(_hash_region(hashes, *region) for region in _plan_regions(file, tail))
    return FileHashes(hashes.compute_fingerprint(), block_list, format_fingerprint(file.size, digest.hexdigest()))


def hash_footer(file: DataFile) -> str:
    """Return the last region of the Parquet file's block list."""
    hashes = PageHashes(file.size)
    with translate_read_errors(f"file {file.path}"):
        pages = find_hash_pages(file.size - measure_footer(file, read_tail(file.hash_reads(hashes))), file.size)
    read_missing_pages(file, hashes, [pages], lambda: None)
    with translate_read_errors(f"file {file.path}"):
        file.check_unchanged()
    return _hash_region(hashes, 0, pages)


def read_missing_pages(
    file: DataFile, hashes: PageHashes, page_ranges: list[range], report_progress: Callable[[], None]
) -> None:
    """Add those of the pages in `page_ranges` to `hashes` that it lacks."""
    read_hashed_ranges(file, hashes, hashes.list_missing_ranges(page_ranges), report_progress)


def read_hashed_ranges(
    file: DataFile, hashes: PageHashes, ranges: list[tuple[int, int]], report_progress: Callable[[], None]
) -> None:
    """Add the byte `ranges` to `hashes`, which compares the pages that it already has."""
    with translate_read_errors(f"file {file.path}"):
        for start, stop in ranges:
            byte_count = 0
            for block in file.hash_reads(hashes).read_blocks(start, stop):
                byte_count += len(block)
                report_progress()
            if byte_count != stop - start:
                raise DataUnavailableError(FILE_CHANGED_MESSAGE)


def _plan_regions(file: DataFile, tail: bytes) -> list[tuple[int, range]]:
    """Return the row count and the pages of each region. Wrong bounds would cost reads, but verify nothing wrongly."""
    if not tail:
        return []
    footer_size, regions = measure_footer(file, tail), []
    with suppress(InputError), translate_read_errors(f"file {file.path}"):  # Whoever loads the file reports that.
        metadata, start = pq.read_metadata(pa.BufferReader(tail)), 0
        ends = find_row_group_ends(tail[-footer_size:], metadata.num_columns)
        for rows, row_groups in merge_row_groups(metadata):
            if not start < (stop := ends[row_groups[-1]]) <= file.size:
                break
            regions.append((len(rows), find_hash_pages(start, stop)))
            start = stop
        if len(regions) > 1 and any(map(is_vector, metadata.schema.to_arrow_schema().types)):
            regions.append((0, regions[0][1]))  # Every split reads a vector's length from the first rows.
    if len(regions) <= 1 and file.size <= MAX_SINGLE_BLOCK_BYTES:
        return []
    return [*regions, (0, find_hash_pages(file.size - footer_size, file.size))]


def _hash_region(hashes: PageHashes, row_count: int, pages: range) -> str:
    blocks = divide_region(pages, -(-len(pages) * HASH_PAGE_BYTES // _BLOCK_BYTES))
    return format_region(row_count, pages, list(map(hashes.compute_hash, blocks)))


def compute_fingerprint(files: list[DataFile]) -> str:
    """Return the fingerprint of the shard that has `files`."""
    digest = xxhash.xxh3_128()
    for file in files:
        with translate_read_errors(f"file {file.path}"):
            digest.update(file.size.to_bytes(8, "little"))
            for start, byte_count in _select_ranges(file.size):
                for block in file.read_blocks(start, start + byte_count):
                    digest.update(block)
            file.check_unchanged()
    return digest.hexdigest()


def compute_revision(files: list[DataFile]) -> str:
    """Return a hash of the modification times of the sampled files, or "" if the fingerprint covers every byte."""
    times = [file.modification_time_ns for file in files if file.size > FULL_HASH_BYTES]
    return xxhash.xxh3_64_hexdigest(str(times).encode()) if times else ""


def _select_ranges(size: int) -> list[tuple[int, int]]:
    is_sampled = size > FULL_HASH_BYTES
    tail_start = size - _TAIL_BYTES if is_sampled else 0
    samples = [(tail_start * index // _SAMPLE_COUNT, _SAMPLE_BYTES) for index in range(_SAMPLE_COUNT) if is_sampled]
    return [*samples, (tail_start, size - tail_start)] if size else []
