"""Conversion of a batch of Parquet values to the narrowest `ValueType` that holds them bit for bit.

The decoder uses UINT8, INT16, FLOAT32 and FLOAT64. Each of them holds every value of the previous one.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import copy_bytes, load_byte, load_item, load_value, store_value
from detnewton.numerics.layout import VALUE_SIZES, ValueType
from detnewton.readers.parquet.kernels.fields import Job, PhysicalType

_VALUE_SIZES = np.array(VALUE_SIZES)
_MAX_EXACT_INTEGER = 2**53 - 1
_FIRST_INTEGER_TYPE = 11
_INTEGER_BOUNDS = np.array(
    [(0, 2**8 - 1), (0, 2**16 - 1), (0, 2**31 - 1), (0, _MAX_EXACT_INTEGER), (-(2**7), 2**7 - 1), (-(2**15), 2**15 - 1)]
)
"""For Parquet's converted types from `_FIRST_INTEGER_TYPE` on: UINT_8, UINT_16, UINT_32, UINT_64, INT_8 and INT_16."""
_ROUNDING_ADDEND = 1.5 * 2**52
"""Adding and subtracting it rounds a small value to an integer, and turns -0.0 into 0.0."""


@compile_kernel()
def get_value_size(value_type: int) -> int:
    return _VALUE_SIZES[value_type]  # type: ignore[no-any-return]


@compile_kernel()
def widen_values(job: np.ndarray, source: int, doubles: np.ndarray) -> bool:
    """Convert plain values to `doubles`. Return False if an integer is inexact or outside the range of its type."""
    physical_type, index = job[Job.PHYSICAL_TYPE.value], job[Job.CONVERTED_TYPE.value] - _FIRST_INTEGER_TYPE
    minimum, maximum = -_MAX_EXACT_INTEGER, _MAX_EXACT_INTEGER
    if 0 <= index < len(_INTEGER_BOUNDS):
        minimum, maximum = _INTEGER_BOUNDS[index, 0], _INTEGER_BOUNDS[index, 1]
    is_valid = True
    if physical_type == PhysicalType.INT32.value:
        for i in range(len(doubles)):
            doubles[i] = narrow_integer = load_item(source, i, np.int32)
            is_valid &= (minimum <= narrow_integer) & (narrow_integer <= maximum)
    elif physical_type == PhysicalType.INT64.value:
        for i in range(len(doubles)):
            doubles[i] = integer = load_item(source, i, np.int64)
            is_valid &= (minimum <= integer) & (integer <= maximum)
    elif physical_type == PhysicalType.FLOAT.value:
        for i in range(len(doubles)):
            doubles[i] = load_item(source, i, np.float32)
    else:
        copy_bytes(doubles.ctypes.data, source, 8 * len(doubles))
    return is_valid


@compile_kernel()
def find_narrowest_type(doubles: np.ndarray) -> int:
    integer_errors = float32_errors = 0
    exceeds_uint8 = exceeds_int16 = False
    for i in range(len(doubles)):
        value = doubles[i]
        bits = np.float64(value).view(np.int64)
        integer_errors |= np.float64(value + _ROUNDING_ADDEND - _ROUNDING_ADDEND).view(np.int64) ^ bits  # type: ignore[assignment]
        float32_errors |= np.float64(np.float32(value)).view(np.int64) ^ bits  # type: ignore[assignment]
        exceeds_uint8 |= not ((value >= 0) & (value < 2**8))
        exceeds_int16 |= not ((value >= -(2**15)) & (value < 2**15))
    if integer_errors or exceeds_int16:
        return ValueType.FLOAT64.value if float32_errors else ValueType.FLOAT32.value
    return ValueType.INT16.value if exceeds_uint8 else ValueType.UINT8.value


@compile_kernel()
def narrow_values(doubles: np.ndarray, value_type: int, target: int) -> None:
    """Write `doubles` to `target` as `value_type`, which must hold them."""
    if value_type == ValueType.UINT8.value:
        _copy_values(doubles, carray(cast_address(target), len(doubles), np.uint8))
    elif value_type == ValueType.INT16.value:
        _copy_values(doubles, carray(cast_address(target), len(doubles), np.int16))
    elif value_type == ValueType.FLOAT32.value:
        _copy_values(doubles, carray(cast_address(target), len(doubles), np.float32))
    else:
        copy_bytes(target, doubles.ctypes.data, 8 * len(doubles))


@compile_kernel()
def _copy_values(sources: np.ndarray, targets: np.ndarray) -> None:
    for i in range(len(sources)):
        targets[i] = sources[i]


@compile_kernel()
def store_number(target: int, value_type: int, value: float) -> None:
    """Write one `value` as `value_type`, which must hold it."""
    if value_type == ValueType.FLOAT64.value:
        store_value(target, np.float64(value))
    elif value_type == ValueType.FLOAT32.value:
        store_value(target, np.float32(value))
    elif value_type == ValueType.INT16.value:
        store_value(target, np.int16(value))
    else:
        store_value(target, np.uint8(value))


@compile_kernel()
def look_up_codes(codes: np.ndarray, dictionary: int, entry_count: int, value_size: int, target: int) -> bool:
    """Write the dictionary's entry for each of `codes` to `target`. Return False if a code has no entry."""
    highest = codes.dtype.type(0)
    for i in range(len(codes)):
        highest = max(highest, codes[i])
    if len(codes) and highest >= entry_count:
        return False
    if value_size == 1 and entry_count <= 2:  # Unlike a look-up, a selection is vectorised on every processor.
        first, second = load_value(dictionary, np.uint8), load_value(dictionary + 1, np.uint8)
        values = carray(cast_address(target), len(codes), np.uint8)
        for i in range(len(codes)):
            values[i] = second if codes[i] else first
    elif value_size == 1:
        _take_entries(codes, dictionary, carray(cast_address(target), len(codes), np.uint8))
    elif value_size == 2:
        _take_entries(codes, dictionary, carray(cast_address(target), len(codes), np.uint16))
    elif value_size == 4:
        _take_entries(codes, dictionary, carray(cast_address(target), len(codes), np.uint32))
    else:
        _take_entries(codes, dictionary, carray(cast_address(target), len(codes), np.uint64))
    return True


@compile_kernel()
def _take_entries(codes: np.ndarray, dictionary: int, values: np.ndarray) -> None:
    entries = carray(cast_address(dictionary), 1, values.dtype)
    for i in range(len(codes)):
        values[i] = entries[codes[i]]


@compile_kernel()
def insert_nulls(source: int, levels: int, max_level: int, count: int, fill: int, value_size: int, target: int) -> None:
    """Write `count` values to `target`: the next of `source` for each of `levels` that is `max_level`, or else `fill`.

    `fill` is the address of a value. Each value is copied as a word, whose excess the next value overwrites.
    """
    fill_word = load_value(fill, np.int64)
    for i in range(count):
        defined_mask = -np.int64(load_byte(levels + i) == max_level)
        store_value(target + i * value_size, load_value(source, np.int64) & defined_mask | fill_word & ~defined_mask)
        source += value_size & defined_mask  # type: ignore[assignment]
