"""The chunks that one peer has requested. A sender never decides by itself to send a chunk again."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from detnewton.transfer.payloads import Payload, PayloadId


class _Request(NamedTuple):
    payload: Payload
    is_unsent: np.ndarray
    """By chunk index."""


class ChunkQueue:
    """Payloads take turns, one chunk at a time, so a short payload never waits for a long one."""

    def __init__(self, on_chunk_available: Callable[[], None]) -> None:
        """`on_chunk_available` is called whenever `take_chunk` may have a new result."""
        self._on_chunk_available = on_chunk_available
        self._requests: dict[PayloadId, _Request] = {}

    def add_request(self, payload: Payload, is_requested: np.ndarray) -> None:
        """Replace any earlier request for `payload`. `is_requested` has one boolean for each chunk."""
        self._requests[payload.id] = _Request(payload, is_requested)
        payload.chunk_listeners.add(self._on_chunk_available)
        self._on_chunk_available()

    def remove_request(self, payload_id: PayloadId) -> None:
        if request := self._requests.pop(payload_id, None):
            request.payload.chunk_listeners.discard(self._on_chunk_available)

    def clear_requests(self) -> None:
        for payload_id in list(self._requests):
            self.remove_request(payload_id)

    def has_unavailable_chunks(self) -> bool:
        """Return whether a requested chunk has yet to arrive at this node."""
        return any((is_unsent & ~payload.has_chunk).any() for payload, is_unsent in self._requests.values())

    def take_chunk(self) -> tuple[Payload, int] | None:
        """Return a payload and the index of its next chunk, or None if no requested chunk is available."""
        for payload_id, (payload, is_unsent) in self._requests.items():
            if len(indices := np.flatnonzero(is_unsent & payload.has_chunk)):
                is_unsent[indices[0]] = False
                self._requests[payload_id] = self._requests.pop(payload_id)
                if not is_unsent.any():
                    self.remove_request(payload_id)
                return payload, int(indices[0])
        return None
