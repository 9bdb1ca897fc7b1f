"""Sums over the ids of one field, as they are sent: a bitmap and the entries that are not 0."""

import math
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np

from detnewton.numerics.native import call_kernel

_REMAINDER_UNITS = np.ldexp(1.0, np.maximum(np.arange(256), 1) - 157)
"""By float32 exponent: 1/128 of the distance between two values. A rounding error is at most 64 of these."""


class SparseSum(msgspec.Struct, frozen=True, eq=False, array_like=True):
    length: int
    bitmap: bytes
    """Whole little-endian 64-bit words."""
    values: np.ndarray
    """float32."""
    error: float
    """A bound on the Euclidean distance from the exact sum."""

    @classmethod
    def from_array(cls, vector: np.ndarray, error: float = 0.0) -> Self:
        """`error` is that of the float64 `vector`."""
        bitmap, values = np.empty(-(-len(vector) // 64), np.uint64), np.empty(len(vector), np.float32)
        squared_error = np.zeros(1)
        call_kernel("pack_sparse", vector, bitmap, values, squared_error)
        values.resize(int(np.bitwise_count(bitmap).sum()), refcheck=False)
        return cls(len(vector), bitmap.tobytes(), values, error + math.sqrt(squared_error[0]))

    def add_to_array(self, vector: np.ndarray) -> np.ndarray:
        call_kernel("add_sparse", np.frombuffer(self.bitmap, np.uint64), self.values, vector)
        return vector

    def decode_array(self) -> np.ndarray:
        return self.add_to_array(np.zeros(self.length))

    def list_indices(self) -> np.ndarray:
        return np.flatnonzero(np.unpackbits(np.frombuffer(self.bitmap, np.uint8), bitorder="little").view(bool))

    def is_well_formed(self, length: int) -> bool:
        """The kernels do not check indices, so a received sum must pass this first."""
        if self.length != length or len(self.bitmap) != -(-length // 64) * 8 or self.values.dtype != np.float32:
            return False
        words = np.frombuffer(self.bitmap, np.uint64)
        return bool(
            (length % 64 == 0 or int(words[-1]) >> length % 64 == 0)
            and np.bitwise_count(words).sum() == len(self.values)
            and np.isfinite(self.values).all()
            and 0 <= self.error < math.inf
        )


class SparseRemainder(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """What rounding to float32 has dropped from a `SparseSum`.

    A sum of a few float32 terms has only a few more bits than they have, so one byte is exact for about 99% of the ids.
    """

    codes: bytes
    """For each value of the sum: the remainder in `_REMAINDER_UNITS`, plus 128."""
    residual: SparseSum
    """What the codes leave. Its `error` is that of the sum with this remainder."""

    def is_well_formed(self, rounded: SparseSum) -> bool:
        return len(self.codes) == len(rounded.values) and self.residual.is_well_formed(rounded.length)


PartialSparseSum = tuple[SparseSum, SparseRemainder | None]
"""With a remainder it is as exact as a float64 sum: unless the terms of an id differ by a factor of about 2^24."""


def add_partial_sum(partial_sum: PartialSparseSum, total: np.ndarray) -> float:
    """Add `partial_sum` to the float64 `total`, and return its error."""
    rounded, remainder = partial_sum
    rounded.add_to_array(total)
    if remainder is None:
        return rounded.error
    bitmap, codes = np.frombuffer(rounded.bitmap, np.uint64), np.frombuffer(remainder.codes, np.uint8)
    call_kernel("add_remainders", bitmap, rounded.values.view(np.uint32), _REMAINDER_UNITS, codes, total)
    remainder.residual.add_to_array(total)
    return remainder.residual.error


def round_sparse_total(total: np.ndarray, error: float, *, keeps_remainder: bool) -> PartialSparseSum:
    """`error` is that of the float64 `total`, which is overwritten."""
    rounded = SparseSum.from_array(total, error)
    if not keeps_remainder:
        return rounded, None
    bitmap, values = np.frombuffer(rounded.bitmap, np.uint64), rounded.values
    codes = np.empty(len(values), np.uint8)
    call_kernel("pack_remainders", bitmap, values, values.view(np.uint32), _REMAINDER_UNITS, total, codes)
    return rounded, SparseRemainder(codes.tobytes(), SparseSum.from_array(total, error))


def add_sparse_sums(parts: Sequence[PartialSparseSum], *, keeps_remainder: bool) -> PartialSparseSum:
    total = np.zeros(parts[0][0].length)
    error = math.fsum(add_partial_sum(part, total) for part in parts)
    return round_sparse_total(total, error, keeps_remainder=keeps_remainder)


class ParentVotes(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """For each id of a child field, the majority id of a parent field, and a lower bound on their joint curvature."""

    surpluses: SparseSum
    parents: bytes
    """An int32 index for each value of `surpluses`; -1 for no id."""

    @classmethod
    def from_arrays(cls, parents: np.ndarray, surpluses: np.ndarray) -> Self:
        packed = SparseSum.from_array(surpluses)
        return cls(packed, parents[packed.list_indices()].tobytes())

    def get_parents(self) -> np.ndarray:
        return np.frombuffer(self.parents, np.int32)

    def is_well_formed(self, child_count: int, parent_count: int) -> bool:
        return (
            self.surpluses.is_well_formed(child_count)
            and len(self.parents) == self.surpluses.values.nbytes
            and bool(self.get_parents().max(initial=-1) < parent_count)
        )


def merge_parent_votes(parts: Sequence[ParentVotes]) -> ParentVotes:
    parents, surpluses = np.full(parts[0].surpluses.length, -1, np.int32), np.zeros(parts[0].surpluses.length)
    for part in parts:
        weights = part.surpluses.values.astype(np.float64)
        call_kernel("merge_votes", part.surpluses.list_indices(), part.get_parents(), weights, parents, surpluses)
    return ParentVotes.from_arrays(parents, surpluses)
