"""Reads id columns of Parquet files with the page decoder. Arrow would hash each dictionary again, under more calls."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from detnewton.loading.chunks import Chunk
from detnewton.model.encoding import IdColumn
from detnewton.model.ids.identities import IDENTITY_RULES
from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.native import call_kernel
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.parquet.kernels.fields import Job, PhysicalType
from detnewton.readers.parquet.workspace import allocate_workspace

_READ_BYTES = 8 * 2**20
"""The most that a thread reads at once. Arrow streams a larger column."""
_MAX_PAGE_VALUE_COUNT = 2**18
"""Those of a 1 MiB dictionary of int32, which is where writers switch to plain pages."""


class DecodedIds(NamedTuple):
    keys: np.ndarray
    """Only the first is `NULL_KEY`. The next column overwrites them."""
    indices: np.ndarray
    """The uint32 index of each row's key."""


def decode_id_columns(chunk: Chunk, columns: Sequence[IdColumn]) -> Iterator[tuple[IdColumn, DecodedIds | None]]:
    """Yield each column with its ids, or with None if Arrow must read it."""
    parts = []
    for segment in chunk.segments:
        if segment.span.pages is None:
            yield from ((column, None) for column in columns)
            return
        names = [segment.plan.flat_id_names.get(item.name) if item.edges is None else None for item in columns]
        with translate_read_errors(segment.context):
            parts.append(segment.span.pages.plan_jobs(names, segment.rows))
    jobs, bounds = np.concatenate(parts), list(pairwise([0, *accumulate(map(len, parts))]))
    sizes, row_count = jobs[:, :, Job.BYTE_COUNT].sum(axis=0), chunk.row_count
    is_supported = jobs[:, :, Job.IS_SUPPORTED].all(axis=0) & (sizes <= _READ_BYTES)
    is_supported &= (jobs[:, 0, Job.STOP_ROW] - jobs[:, 0, Job.START_ROW]).sum() == row_count
    keeps_text = np.array([IDENTITY_RULES[column.id_type].keeps_regular_text for column in columns])
    is_supported &= keeps_text | (jobs[:, :, Job.PHYSICAL_TYPE] != PhysicalType.BYTE_ARRAY).all(axis=0)
    yield from ((columns[index], None) for index in np.flatnonzero(~is_supported).tolist())
    for batch in _group_columns(np.flatnonzero(is_supported).tolist(), sizes.tolist()):
        batch_jobs, buffers = jobs[:, batch], []
        for segment, (start, stop) in zip(chunk.segments, bounds, strict=True):
            assert segment.span.pages is not None
            with translate_read_errors(segment.context):
                buffers += segment.span.pages.read_chunks(batch_jobs[start:stop])
        yield from zip((columns[index] for index in batch), _decode_jobs(batch_jobs, row_count), strict=True)


def _group_columns(indices: list[int], sizes: list[int]) -> list[list[int]]:
    batches: list[list[int]] = []
    for index in indices:
        if not batches or sum(sizes[item] for item in batches[-1]) + sizes[index] > _READ_BYTES:
            batches.append([])
        batches[-1].append(index)
    return batches


def _decode_jobs(jobs: np.ndarray, row_count: int) -> Iterator[DecodedIds | None]:
    """`jobs` are by row group and by column, and each column has `row_count` selected rows."""
    value_count = min(int(jobs[:, :, Job.ENTRY_COUNT].max()) + 1, _MAX_PAGE_VALUE_COUNT)
    workspace, key_bytes = allocate_workspace(jobs), 8 * (2 * row_count + 1)
    keys, scratch = np.split(allocate_buffer(key_bytes + 32 * value_count), [key_bytes])
    keys, scratch, key_count = keys.view(np.uint64), scratch.view(np.uint64).reshape(4, -1), np.empty(1, np.int64)
    for column_jobs in jobs.transpose(1, 0, 2).copy():
        indices = np.empty(row_count, np.uint32)
        call_kernel("decode_id_chunks", column_jobs, workspace, scratch, keys, indices, key_count)
        yield DecodedIds(keys[: key_count[0]], indices) if key_count[0] else None
