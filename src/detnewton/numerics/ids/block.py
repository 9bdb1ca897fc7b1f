"""The cells of one id field in consecutive rows."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from detnewton.numerics.ids.dictionary import IdDictionary
from detnewton.numerics.native import call_kernel


@dataclass(frozen=True, eq=False)
class IdBlock:
    """Arrays are contiguous and have no padding. An id that occurs twice in a row counts twice."""

    dictionary: IdDictionary
    slots: np.ndarray
    """uint32. Without `offsets` there is one for each row, which is `NULL_SLOT` for a null cell."""
    offsets: np.ndarray | None = None
    """int64, from 0 to `len(slots)`. Row `i` has `slots[offsets[i] : offsets[i + 1]]`."""
    values: np.ndarray | None = None
    """float32 and finite, one for each entry of `slots`. They require `offsets`, and are 1 by default."""

    def __post_init__(self) -> None:
        for array, dtype in zip(self.get_arrays(), (np.uint32, np.int64, np.float32), strict=True):
            if array.dtype != dtype or not array.flags.c_contiguous:
                raise ValueError(
                    f"expected contiguous {dtype.__name__}, got {array.dtype} with strides {array.strides}"
                )

    @property
    def row_count(self) -> int:
        return len(self.slots) if self.offsets is None else len(self.offsets) - 1

    @property
    def byte_count(self) -> int:
        return sum(array.nbytes for array in self.get_arrays())

    def get_arrays(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return the slots, offsets and values as kernels take them: an absent array is empty."""
        offsets = np.empty(0, np.int64) if self.offsets is None else self.offsets
        return self.slots, offsets, np.empty(0, np.float32) if self.values is None else self.values

    @cached_property
    def extents(self) -> tuple[int, ...]:
        """The address and the length of each of `get_arrays`."""
        return tuple(value for array in self.get_arrays() for value in (array.ctypes.data, len(array)))

    def take_rows(self, rows: np.ndarray) -> "IdBlock":
        if self.offsets is None:
            return IdBlock(self.dictionary, self.slots.take(rows))
        lengths = self.offsets[rows + 1] - self.offsets[rows]
        offsets = np.append(0, np.cumsum(lengths))
        entries = np.repeat(self.offsets[rows] - offsets[:-1], lengths) + np.arange(offsets[-1])
        values = None if self.values is None else self.values[entries]
        return IdBlock(self.dictionary, self.slots[entries], offsets, values)

    def slice_rows(self, start: int, stop: int) -> "IdBlock":
        if self.offsets is None:
            return IdBlock(self.dictionary, self.slots[start:stop])
        entries = slice(self.offsets[start], self.offsets[stop])
        values = None if self.values is None else self.values[entries]
        return IdBlock(self.dictionary, self.slots[entries], self.offsets[start : stop + 1] - entries.start, values)


def gather_cells(
    parts: Sequence[Sequence[IdBlock]], part_rows: Sequence[np.ndarray]
) -> list[tuple[np.ndarray, np.ndarray, np.ndarray]]:
    """Return, for each field, `get_arrays` of the concatenated `part_rows`. A part has a block for each field."""
    fields, row_bounds = list(zip(*parts, strict=True)), np.cumsum([0, *map(len, part_rows)])
    scalar_fields = [field for field, blocks in enumerate(fields) if all(block.offsets is None for block in blocks)]
    addresses = np.array([[blocks[field].extents[0] for field in scalar_fields] for blocks in parts], np.int64)
    slots = np.empty((len(scalar_fields), row_bounds[-1]), np.uint32)
    call_kernel("take_slots", addresses, row_bounds, np.concatenate(part_rows), slots)
    scalar_slots = dict(zip(scalar_fields, slots, strict=True))
    return [
        (scalar_slots[field], *blocks[0].get_arrays()[1:])
        if field in scalar_slots
        else _concatenate_lists(list(map(IdBlock.take_rows, blocks, part_rows)))
        for field, blocks in enumerate(fields)
    ]


def _concatenate_lists(blocks: list[IdBlock]) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    lengths = [np.ones(len(b.slots), np.int64) if b.offsets is None else np.diff(b.offsets) for b in blocks]
    values = [np.ones(len(b.slots), np.float32) if b.values is None else b.values for b in blocks]
    offsets = np.concatenate([[0], *lengths]).cumsum()
    return np.concatenate([block.slots for block in blocks]), offsets, np.concatenate(values)
