"""A worker's view of the reference Hessian: the shared matrix, and its own part of it."""

from typing import Protocol

import msgspec
import numpy as np

from detnewton.formats.codec import FORMAT_VERSION, compute_digest, decode_value, encode_value
from detnewton.numerics.linear_solver import CholeskySolver, unpack_symmetric
from detnewton.retrain.task import Reference

# The part that the committed reference holds, and the parts of later pooled rounds that may yet be committed.
_RETAINED_PART_COUNT = 3
_CHECKSUM_LENGTH = 64


class WorkerState(Protocol):
    """One value per shard that outlives snapshots. Losing it is safe."""

    def read(self) -> bytes | None: ...

    def write(self, data: bytes) -> None: ...


class _StoredParts(msgspec.Struct):
    format_version: int
    shard: str
    parts: dict[str, np.ndarray]


class OwnParts:
    """The packed Hessian sums that this shard sent in pooled rounds, by pooling id."""

    def __init__(self, shard: str, state: WorkerState) -> None:
        self._shard = shard
        self._state = state
        self._parts = self._read_parts()
        self._active_id: str | None = None

    def get_part(self, reference: Reference) -> np.ndarray | None:
        self._active_id = reference.pooling_id
        return self._parts.get(reference.pooling_id) if self._shard in reference.shards else None

    def add_part(self, pooling_id: str, part: np.ndarray) -> None:
        self._parts[pooling_id] = part
        if len(self._parts) > _RETAINED_PART_COUNT:
            del self._parts[next(key for key in self._parts if key != self._active_id)]
        payload = encode_value(_StoredParts(FORMAT_VERSION, self._shard, self._parts))
        self._state.write(compute_digest(payload).encode() + payload)

    def _read_parts(self) -> dict[str, np.ndarray]:
        data = self._state.read() or b""
        checksum, payload = data[:_CHECKSUM_LENGTH], data[_CHECKSUM_LENGTH:]
        if compute_digest(payload).encode() != checksum:
            return {}
        stored = decode_value(payload, _StoredParts)
        return stored.parts if (stored.format_version, stored.shard) == (FORMAT_VERSION, self._shard) else {}


def factor_reference(reference: Reference, penalty: np.ndarray) -> CholeskySolver:
    """Factor the mean reference Hessian plus the penalty."""
    hessian = unpack_symmetric(reference.hessian_sum / reference.weight_sum, len(penalty))
    return CholeskySolver(hessian, penalty, reference.damping)


class LocalReference:
    """The factored reference, and this shard's own part if the worker still holds it."""

    def __init__(self, reference: Reference, penalty: np.ndarray, packed_part: np.ndarray | None) -> None:
        solver = factor_reference(reference, penalty)
        self.matrix = solver.matrix
        self.whitening = solver.inverse_factor
        self.own_part = None if packed_part is None else unpack_symmetric(packed_part, len(penalty))
        self.whitened_own_part = np.zeros((1, 1)) if self.own_part is None else self.whiten(self.own_part)
        self.leverage = float(np.linalg.eigvalsh(self.whitened_own_part)[-1]) / reference.weight_sum

    def whiten(self, matrix: np.ndarray) -> np.ndarray:
        """Express `matrix` in the coordinates in which the penalized reference is the identity."""
        whitened: np.ndarray = self.whitening @ matrix @ self.whitening.T
        return whitened
