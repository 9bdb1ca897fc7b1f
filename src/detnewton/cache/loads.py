"""One running read of a split, and the rules for the buffers of concurrent reads."""

import time
from collections.abc import Collection, Iterable, Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field

from detnewton.cache.scans import (
    PipelineSplit,
)
from detnewton.cache.split_cache import (
    CachedSplit,
)
from detnewton.loading.split_reader import (
    PARSER_SHARE,
)
from detnewton.readers.stores.read_timeouts import ReadTimer

_STALL_TIMEOUT_SECONDS = 5.0
_STALLED_PARSER_SHARE = 0.75
"""`PARSER_SHARE`, including the stalled reads, which keep their buffers until their `ReadTimer` expires."""


class LoadCancelledError(Exception):
    """The load ends without a failure, and starts again if its split still needs it."""


@dataclass(eq=False)
class Load:
    """A load belongs to its cached splits, so it continues if a new allocation has them under other indices."""

    members: list[CachedSplit]
    """The cached splits that the load still serves. A split without an owner is expected to get one."""
    owners: Mapping[CachedSplit, PipelineSplit]
    parser_byte_count: int
    """Reserved from its start to its end, unless it stalls in the checks that precede parsing."""
    has_passed_checks: bool
    loaded_sibling: CachedSplit | None
    """The already loaded split that supplies the tiles, if any."""
    timer: ReadTimer
    """The loads for which it is disabled hold only chunks, of up to `PARSER_SHARE` together."""
    has_released_parser_bytes: bool = False
    reserved_byte_count: int = 0
    """The memory reserved for the rows of the chunk that is being decoded."""
    buffer_byte_count: int = 0
    """The memory reserved for the buffers that decode the current chunk."""
    retained_byte_count: int = 0
    """The memory for the column chunks of the current row group, which the load's other chunks decode too."""
    retention: ExitStack = field(default_factory=ExitStack)
    """Closing it releases those column chunks."""
    unprobed_byte_count: int = 0
    """The current chunk's reservation, if it reads local Parquet pages that were neither probed nor read before."""
    needs_memory: bool = False
    progress_time: float = field(default_factory=time.monotonic)

    def __post_init__(self) -> None:
        self.cached = self.members[0]

    def list_owners(self) -> list[PipelineSplit]:
        return [self.owners[cached] for cached in self.members if cached in self.owners]

    @property
    def owner(self) -> PipelineSplit | None:
        return min(self.list_owners(), key=lambda split: split.priority, default=None)

    def get_owner(self) -> PipelineSplit:
        if (owner := self.owner) is None:
            raise LoadCancelledError
        return owner

    def needs_chunk(self, cached: CachedSplit, index: int) -> bool:
        return self.owners[cached].needs_chunk(index) if cached in self.owners else index not in cached.chunks

    @property
    def is_stalled(self) -> bool:
        return not self.needs_memory and time.monotonic() > self.progress_time + _STALL_TIMEOUT_SECONDS

    @property
    def has_recent_progress(self) -> bool:
        return self.progress_time > time.monotonic() - _STALL_TIMEOUT_SECONDS


def list_reads(loads: Iterable[Load]) -> list[tuple[int, bool]]:
    return [(load.parser_byte_count, load.is_stalled) for load in loads]


def has_parser_memory(byte_count: int, reads: Collection[tuple[int, bool]], memory_limit: int) -> bool:
    """Return whether buffers of `byte_count` fit beside `reads`, each a byte count and whether it is stalled."""
    total_bytes = sum(count for count, _ in reads)
    active_bytes = sum(count for count, is_stalled in reads if not is_stalled)
    fits_active = not active_bytes or active_bytes + byte_count <= PARSER_SHARE * memory_limit
    return not total_bytes or (fits_active and total_bytes + byte_count <= _STALLED_PARSER_SHARE * memory_limit)


def needs_full_probe(byte_count: int, reads: Iterable[tuple[int, bool]], memory_limit: int) -> bool:
    """Return whether stalled reads would hold more than `PARSER_SHARE` if one with `byte_count` stalled as well.

    Its files are then read once without a parser, so a file that hangs at any offset does so without its buffers.
    """
    return byte_count + sum(count for count, is_stalled in reads if is_stalled) > PARSER_SHARE * memory_limit
