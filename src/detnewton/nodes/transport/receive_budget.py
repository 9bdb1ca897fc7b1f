"""Bounds the total size of the chunked messages that a hub receives at one time."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

MAX_RECEIVING_BYTES = 512 << 20


class ReceiveBudget:
    """Admits messages in their order of arrival. One that exceeds `byte_limit` is admitted alone."""

    def __init__(self, byte_limit: int) -> None:
        self._byte_limit = byte_limit
        self._admitted_byte_count = 0
        self._waiting: dict[asyncio.Event, int] = {}

    @contextmanager
    def reserve_bytes(self, byte_count: int, is_admitted: asyncio.Event) -> Iterator[None]:
        """Set `is_admitted` once `byte_count` bytes fit. Leaving the context releases or withdraws them."""
        self._waiting[is_admitted] = byte_count
        self._admit_messages()
        try:
            yield
        finally:
            if self._waiting.pop(is_admitted, None) is None:
                self._admitted_byte_count -= byte_count
            self._admit_messages()

    def _admit_messages(self) -> None:
        while self._waiting:
            is_admitted, byte_count = next(iter(self._waiting.items()))
            if self._admitted_byte_count and self._admitted_byte_count + byte_count > self._byte_limit:
                return
            del self._waiting[is_admitted]
            self._admitted_byte_count += byte_count
            is_admitted.set()
