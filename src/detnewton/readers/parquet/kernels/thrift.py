"""Extracts integer fields from a struct in Thrift's compact protocol, the format of footers and page headers."""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import load_byte, read_varint
from detnewton.readers.parquet.kernels.fields import ABSENT, FIELD_ID_LIMIT

_TRUE, _FALSE, _BYTE, _INT64, _DOUBLE, _BINARY, _LIST, _STRUCT = 1, 2, 3, 6, 7, 8, 9, 12
_PATH, _FIELD_ID, _ELEMENT_TYPE, _ELEMENT_COUNT = range(4)
"""The columns of the stack. A struct has an element count of -1."""


@compile_kernel()
def read_footer(
    footer: np.ndarray, record_path: int, paths: np.ndarray, stack: np.ndarray, records: np.ndarray, count: np.ndarray
) -> None:
    """`count` receives the number of records, and the number of bytes of the input's struct."""
    start = np.int64(footer.ctypes.data)
    count[0], stop = read_records(start, start + len(footer), record_path, paths, stack, records)  # type: ignore[arg-type]
    count[1] = stop - start


@compile_kernel()
def read_records(
    address: int, end: int, record_path: int, paths: np.ndarray, stack: np.ndarray, records: np.ndarray
) -> tuple[int, int]:
    """Fill a row of `records` with the fields `paths` of each struct at `record_path`, or with `ABSENT`.

    Return the record count, or -1 if the input is invalid or has too many, and the address after the input's struct.
    """
    depth, record_count, path, value_type = -1, 0, 0, _STRUCT
    while True:
        if value_type in (_STRUCT, _LIST):
            depth += 1
            if depth == len(stack) or address >= end:
                return -1, end
            element_type, element_count = 0, -1
            if value_type == _LIST:
                element_type, element_count, address = _read_list_header(address, end)
            elif path == record_path:
                if record_count == len(records):
                    return -1, end
                for k in range(len(paths)):
                    records[record_count, k] = ABSENT
                record_count += 1
            stack[depth, _PATH], stack[depth, _FIELD_ID] = path, 0
            stack[depth, _ELEMENT_TYPE], stack[depth, _ELEMENT_COUNT] = element_type, element_count
        else:
            value, address = _read_scalar(address, end, value_type)
            for k in range(len(paths) if record_count and value != ABSENT else 0):
                if paths[k] == path:
                    records[record_count - 1, k] = value
                    break
        depth, path, value_type, address = _find_next_value(address, end, stack, depth)
        if address > end or depth < 0:
            return (-1 if address > end else record_count), address


@compile_kernel()
def _read_list_header(address: int, end: int) -> tuple[int, int, int]:
    header = load_byte(address)
    count, address = read_varint(address + 1, end) if header >> 4 == 15 else (header >> 4, address + 1)
    return (_BYTE if header & 15 in (_TRUE, _FALSE) else header & 15), count, address


@compile_kernel()
def _read_scalar(address: int, end: int, value_type: int) -> tuple[int, int]:
    if value_type in (_TRUE, _FALSE):
        return int(value_type == _TRUE), address
    if value_type in (_BYTE, _DOUBLE):
        return ABSENT, address + (1 if value_type == _BYTE else 8)
    value, address = read_varint(address, end)
    if _BYTE < value_type <= _INT64:
        return (value >> 1) ^ -(value & 1), address
    return ABSENT, address + value if value_type == _BINARY and value <= end - address else end + 1


@compile_kernel()
def _find_next_value(address: int, end: int, stack: np.ndarray, depth: int) -> tuple[int, int, int, int]:
    """Leave the containers that have ended. Return the depth, and the next value's path, type and address."""
    while depth >= 0:
        if address >= end:
            return depth, 0, 0, end + 1
        if stack[depth, _ELEMENT_COUNT] > 0:
            stack[depth, _ELEMENT_COUNT] -= 1
            return depth, stack[depth, _PATH], stack[depth, _ELEMENT_TYPE], address
        if stack[depth, _ELEMENT_COUNT] < 0:
            header, address = load_byte(address), address + 1
            if header:
                field_id = stack[depth, _FIELD_ID] + (header >> 4)
                if header >> 4 == 0:
                    field_id, address = read_varint(address, end)
                    field_id >>= 1
                stack[depth, _FIELD_ID] = field_id = min(field_id, FIELD_ID_LIMIT - 1)
                return depth, stack[depth, _PATH] * FIELD_ID_LIMIT + field_id, header & 15, address
        depth -= 1
    return depth, 0, 0, address
