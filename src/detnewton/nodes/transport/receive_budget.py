"""Bounds the memory of the chunked messages that a hub receives at one time."""

import asyncio
from collections import Counter
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

MAX_RECEIVING_BYTES = 512 << 20


def compute_size_class(byte_count: int) -> int:
    """The sizes of one class differ by less than a factor of 8."""
    return byte_count.bit_length() // 3


class ReceiveBudget:
    """Admits messages in their order of arrival up to `byte_limit`, and beyond it one message of each group.

    The slow messages of one group therefore do not block the other groups.
    """

    def __init__(self, byte_limit: int) -> None:
        self._byte_limit = byte_limit
        self._admitted_byte_count = 0
        self._admitted_counts: Counter[Hashable] = Counter()
        """By group."""
        self._waiting: dict[asyncio.Event, tuple[int, Hashable]] = {}

    @contextmanager
    def reserve_bytes(self, byte_count: int, is_admitted: asyncio.Event, group: Hashable = None) -> Iterator[None]:
        """Set `is_admitted` once the message may be received. Leaving the context releases or withdraws its bytes."""
        self._waiting[is_admitted] = byte_count, group
        self._admit_messages()
        try:
            yield
        finally:
            if self._waiting.pop(is_admitted, None) is None:
                self._admitted_byte_count -= byte_count
                self._admitted_counts -= Counter([group])
            self._admit_messages()

    def _admit_messages(self) -> None:
        is_full = False
        for is_admitted, (byte_count, group) in list(self._waiting.items()):
            is_full = is_full or self._admitted_byte_count + byte_count > self._byte_limit
            if not (is_full and self._admitted_counts[group]):
                del self._waiting[is_admitted]
                self._admitted_byte_count += byte_count
                self._admitted_counts[group] += 1
                is_admitted.set()
