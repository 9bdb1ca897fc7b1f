"""Block lists: the hashes of parts of a Parquet file, with which a split is verified without the rest of its file.

A block list is text: regions `ROW_COUNT:FIRST_PAGE:STOP_PAGE:HASHES`, separated by spaces. A region has the hash pages
of row groups that are decoded together or, with a row count of 0, those that every split reads. Adjacent regions share
a page. Each is divided into nearly equal blocks, one for every 16 digits of `HASHES`.
"""

import itertools
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from detnewton.formats.splits import Split, find_part_rows

HASH_PAGE_BYTES = 2**14
BLOCK_LIST_PATTERN = r"(?:[0-9]{1,19}:[0-9]{1,15}:[0-9]{1,15}:(?:[0-9a-f]{16})+(?: |$))+"
MAX_SINGLE_BLOCK_BYTES = 8 * 2**20
"""A larger Parquet file always has a block list, whose last region is its footer."""
_HASH_LENGTH = 16


class HashBlock(NamedTuple):
    pages: range
    content_hash: str


def find_hash_pages(start: int, stop: int) -> range:
    """Return the indices of the hash pages that overlap the bytes in `range(start, stop)`."""
    return range(start // HASH_PAGE_BYTES, -(-stop // HASH_PAGE_BYTES))


def divide_region(pages: range, block_count: int) -> list[range]:
    bounds = (pages.start + len(pages) * index // block_count for index in range(block_count + 1))
    return list(itertools.starmap(range, itertools.pairwise(bounds)))


def format_region(row_count: int, pages: range, hashes: list[str]) -> str:
    return f"{row_count}:{pages.start}:{pages.stop}:{''.join(hashes)}"


def parse_blocks(block_list: str) -> Iterator[HashBlock]:
    for region in block_list.split():
        _, start, stop, digits = region.split(":")
        hashes = [digits[index : index + _HASH_LENGTH] for index in range(0, len(digits), _HASH_LENGTH)]
        yield from map(HashBlock, divide_region(range(int(start), int(stop)), len(hashes)), hashes)


def select_regions(block_list: str, split: Split) -> str:
    """Return the part of a file's `block_list` that the reader of `split` needs."""
    if split.part_count == 1:
        return block_list
    shared_regions, row_regions, bounds = _index_regions(block_list)
    rows = find_part_rows(bounds, split)
    pairs = zip(row_regions, itertools.pairwise(bounds), strict=True)
    return " ".join(
        [region for region, (start, stop) in pairs if start < rows.stop and rows.start < stop] + shared_regions
    )


@lru_cache(maxsize=4096)
def _index_regions(block_list: str) -> tuple[list[str], list[str], list[int]]:
    """Return the regions without rows, those with rows, and the row bounds of the latter."""
    shared_regions, row_regions, bounds = [], [], [0]
    for region in block_list.split():
        if row_count := int(region.partition(":")[0]):
            row_regions.append(region)
            bounds.append(bounds[-1] + row_count)
        else:
            shared_regions.append(region)
    return shared_regions, row_regions, bounds
