"""Arithmetic on vectors with one entry for each id. The bits depend on neither the threads nor the processor."""

import math
from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from detnewton.numerics.ids.signatures import LANE_COUNT
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads

_Result = TypeVar("_Result")
_CHUNK_LENGTH = 2**18
_MAX_THREAD_COUNT = 8
"""These saturate the memory bandwidth."""


def map_chunks(function: Callable[[slice], _Result], length: int, thread_count: int) -> list[_Result]:
    chunks = [slice(start, start + _CHUNK_LENGTH) for start in range(0, max(length, 1), _CHUNK_LENGTH)]
    return list(map_in_threads(function, chunks, min(thread_count, len(chunks), _MAX_THREAD_COUNT)))


def dot_differences(arrays: Sequence[np.ndarray], vector: np.ndarray, thread_count: int) -> np.ndarray:
    """Return each `(arrays[k + 1] - arrays[k]) @ vector`, for float32 `arrays`."""

    def sum_chunk(chunk: slice) -> np.ndarray:
        lanes = np.zeros((len(arrays) - 1, LANE_COUNT))
        call_kernel("dot_differences", addresses + 4 * chunk.start, np.asarray(vector[chunk], np.float64), lanes)
        return lanes

    addresses = np.array([array.ctypes.data for array in arrays])
    return np.array(list(map(math.fsum, np.sum(map_chunks(sum_chunk, len(vector), thread_count), axis=0).tolist())))


def add_differences(arrays: Sequence[np.ndarray], factors: np.ndarray, vector: np.ndarray, thread_count: int) -> None:
    """Add each `factors[k] * (arrays[k + 1] - arrays[k])` to `vector`."""

    def add_chunk(chunk: slice) -> None:
        call_kernel("add_differences", addresses + 4 * chunk.start, factors, vector[chunk])

    addresses = np.array([array.ctypes.data for array in arrays])
    if len(factors):
        map_chunks(add_chunk, len(vector), thread_count)


def sum_squares(vector: np.ndarray, thread_count: int) -> float:
    """The last bits depend on the processor, so only a decision may use the result."""

    def sum_chunk(chunk: slice) -> float:
        return float(np.einsum("i,i", vector[chunk], vector[chunk], dtype=np.float64))

    return math.fsum(map_chunks(sum_chunk, len(vector), thread_count))


def convert_to_float64(vector: np.ndarray, thread_count: int) -> np.ndarray:
    converted = np.empty(len(vector))
    map_chunks(lambda chunk: np.copyto(converted[chunk], vector[chunk]), len(vector), thread_count)
    return converted
