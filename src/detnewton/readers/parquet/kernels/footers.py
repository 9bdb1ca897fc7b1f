"""Rewrites the row groups in the footers of many small Parquet files, so that one footer can list them all."""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import load_byte, load_value, store_value
from detnewton.readers.parquet.kernels.footer_fields import FileColumn
from detnewton.readers.parquet.kernels.thrift import _read_list_header, _read_scalar, read_records

_INT32, _INT64, _LIST, _STRUCT = 5, 6, 9, 12
_NUM_ROWS_ID, _ROW_GROUPS_ID, _LAST_PLAINTEXT_ID = 3, 4, 7
"""Field ids of `FileMetaData`. The later ones describe encryption."""
_COLUMNS_ID, _GROUP_ROWS_ID = 1, 3
"""Field ids of `RowGroup`."""
_TYPE, _CODEC, _VALUE_COUNT, _UNCOMPRESSED_SIZE, _SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET, _NULL_COUNT = range(8)
"""The columns of a chunk's record, in the order of `CHUNK_PATHS`."""
_MAGIC = int.from_bytes(b"PAR1", "little")
_MAGIC_BYTES, _TRAILER_BYTES = 4, 8
_MAX_STRUCT_BYTES = 128
"""A bound on one rewritten `ColumnChunk`, and on the other fields of a `RowGroup`."""
_MAX_COUNT = 2**40
"""A bound on valid counts and sizes, so that their sums cannot overflow."""


@compile_kernel()
def rewrite_row_groups(
    content: np.ndarray, files: np.ndarray, paths: np.ndarray, stack: np.ndarray, record: np.ndarray, output: np.ndarray
) -> None:
    """Write the non-empty `RowGroup` structs of each file to `output`, with offsets that are relative to `content`.

    `files` has a row of `FileColumn` for each file, with `START` and `STOP` set and zeros otherwise. `IS_REWRITTEN`
    stays 0 if a footer is invalid or unusual, if it refers to bytes outside its file, or if `output` is full.
    `record` has the shape (1, len(paths)).
    """
    base, output_base = int(np.int64(content.ctypes.data)), int(np.int64(output.ctypes.data))
    target = output_base
    for index in range(len(files)):
        file = files[index]
        file[FileColumn.OUTPUT_START] = target - output_base
        next_target = _rewrite_file(base, file, paths, stack, record, target, output_base + len(output))
        if next_target:
            file[FileColumn.IS_REWRITTEN] = 1
            target = next_target
        file[FileColumn.OUTPUT_STOP] = target - output_base


@compile_kernel()
def _rewrite_file(
    base: int, file: np.ndarray, paths: np.ndarray, stack: np.ndarray, record: np.ndarray, target: int, target_end: int
) -> int:
    """Walk the fields of `FileMetaData`. Return the address after the written structs, or 0."""
    start, end = base + file[FileColumn.START], base + file[FileColumn.STOP] - _TRAILER_BYTES
    if end - start < _MAGIC_BYTES or load_value(end + 4, np.uint32) != _MAGIC:
        return 0
    address = end - np.int64(load_value(end, np.uint32))
    if address < start + _MAGIC_BYTES:
        return 0
    file[FileColumn.FOOTER_START] = address - base
    field_id, stated_row_count = 0, -1
    while address < end:
        header, address = load_byte(address), address + 1
        if header == 0:
            is_complete = file[FileColumn.ROW_GROUPS_STOP] > 0 and stated_row_count == file[FileColumn.ROW_COUNT]
            return target if is_complete and address == end else 0
        field_id += header >> 4
        if header >> 4 == 0 or field_id > _LAST_PLAINTEXT_ID or address >= end:
            return 0
        if field_id == _ROW_GROUPS_ID and header & 15 == _LIST:
            element_type, group_count, address = _read_list_header(address, end)
            if element_type != _STRUCT and group_count:
                return 0
            for _ in range(group_count):
                address, target = _rewrite_row_group(base, address, end, file, paths, stack, record, target, target_end)
                if address > end:
                    return 0
            file[FileColumn.ROW_GROUPS_STOP] = address - base
        elif field_id == _NUM_ROWS_ID and header & 15 == _INT64:
            file[FileColumn.NUM_ROWS_START] = address - 1 - base
            stated_row_count, address = _read_scalar(address, end, _INT64)
        else:
            address = _skip_value(address, end, header & 15, paths, stack, record)
    return 0


@compile_kernel()
def _rewrite_row_group(
    base: int,
    address: int,
    end: int,
    file: np.ndarray,
    paths: np.ndarray,
    stack: np.ndarray,
    record: np.ndarray,
    target: int,
    target_end: int,
) -> tuple[int, int]:
    """Return the addresses after the struct that was read and the one that was written. The first may exceed `end`."""
    first_target = target
    field_id = byte_count = column_count = 0
    row_count, are_chunks_valid = -1, True
    while address < end and target + _MAX_STRUCT_BYTES <= target_end:
        header, address = load_byte(address), address + 1
        if header == 0:
            if row_count == 0:  # Writers give the chunks of an empty row group invalid offsets.
                return address, first_target
            if file[FileColumn.COLUMN_COUNT] == 0:
                file[FileColumn.COLUMN_COUNT] = column_count
            if not (
                are_chunks_valid and 0 < row_count < _MAX_COUNT and 0 < column_count == file[FileColumn.COLUMN_COUNT]
            ):
                break
            file[FileColumn.ROW_COUNT] += row_count
            file[FileColumn.GROUP_COUNT] += 1
            target = _write_integer(_write_integer(target, 1, _INT64, byte_count), 1, _INT64, row_count)
            return address, _write_byte(target, 0)
        field_id += header >> 4
        if header >> 4 == 0 or address >= end:
            break
        if field_id == _COLUMNS_ID and header & 15 == _LIST:
            element_type, column_count, address = _read_list_header(address, end)
            if element_type != _STRUCT:
                break
            target = _write_byte(_write_byte(target, 1 << 4 | _LIST), 0xF0 | _STRUCT)
            target = _write_varint(target, column_count)
            for _ in range(column_count):
                record_count, address = read_records(address, end, 0, paths, stack, record)
                if record_count != 1 or target + _MAX_STRUCT_BYTES > target_end:
                    return end + 1, first_target
                if _check_chunk(file, record[0]):
                    byte_count += record[0, _UNCOMPRESSED_SIZE]
                    target = _write_chunk(target, record[0], file[FileColumn.START])
                else:
                    are_chunks_valid = False
        elif field_id == _GROUP_ROWS_ID and header & 15 == _INT64:
            row_count, address = _read_scalar(address, end, _INT64)
        else:
            address = _skip_value(address, end, header & 15, paths, stack, record)
    return end + 1, first_target


@compile_kernel()
def _check_chunk(file: np.ndarray, chunk: np.ndarray) -> bool:
    """Return whether the chunk has every required field and lies in its own file. If so, extend `DATA_STOP` to it."""
    for field in range(_DICTIONARY_OFFSET):
        if not 0 <= chunk[field] < _MAX_COUNT:
            return False
    start = chunk[_DATA_OFFSET]
    if 0 < chunk[_DICTIONARY_OFFSET] < start:
        start = chunk[_DICTIONARY_OFFSET]
    stop = file[FileColumn.START] + start + chunk[_SIZE]
    if start < _MAGIC_BYTES or stop > file[FileColumn.FOOTER_START]:
        return False
    file[FileColumn.DATA_STOP] = max(file[FileColumn.DATA_STOP], stop)
    return True


@compile_kernel()
def _write_chunk(target: int, chunk: np.ndarray, file_start: int) -> int:
    """Write a `ColumnChunk` without the fields that no reader uses, because Arrow allocates memory for each."""
    target = _write_integer(target, 2, _INT64, 0)  # file_offset
    target = _write_byte(target, 1 << 4 | _STRUCT)  # meta_data
    target = _write_integer(target, 1, _INT32, chunk[_TYPE])
    target = _write_byte(_write_byte(target, 1 << 4 | _LIST), _INT32)  # encodings, empty
    target = _write_byte(_write_byte(target, 1 << 4 | _LIST), 8)  # path_in_schema, empty
    target = _write_integer(target, 1, _INT32, chunk[_CODEC])
    target = _write_integer(target, 1, _INT64, chunk[_VALUE_COUNT])
    target = _write_integer(target, 1, _INT64, chunk[_UNCOMPRESSED_SIZE])
    target = _write_integer(target, 1, _INT64, chunk[_SIZE])
    target = _write_integer(target, 2, _INT64, file_start + chunk[_DATA_OFFSET])
    statistics_delta = 3
    if 0 < chunk[_DICTIONARY_OFFSET] < chunk[_DATA_OFFSET]:
        target = _write_integer(target, 2, _INT64, file_start + chunk[_DICTIONARY_OFFSET])
        statistics_delta = 1
    if 0 <= chunk[_NULL_COUNT] < _MAX_COUNT:
        target = _write_byte(target, statistics_delta << 4 | _STRUCT)
        target = _write_byte(_write_integer(target, 3, _INT64, chunk[_NULL_COUNT]), 0)
    return _write_byte(_write_byte(target, 0), 0)


@compile_kernel()
def _skip_value(
    address: int, end: int, value_type: int, paths: np.ndarray, stack: np.ndarray, record: np.ndarray
) -> int:
    """Return the address after a scalar, a struct or a list of structs. It exceeds `end` for anything else."""
    if value_type not in (_LIST, _STRUCT):
        return _read_scalar(address, end, value_type)[1]
    count = 1
    if value_type == _LIST:
        value_type, count, address = _read_list_header(address, end)
    for _ in range(count):
        record_count, address = read_records(address, end, -1, paths, stack, record)
        if record_count < 0 or value_type != _STRUCT:
            return end + 1
    return address


@compile_kernel()
def _write_integer(target: int, field_id_delta: int, value_type: int, value: int) -> int:
    """Write a field with the non-negative `value`."""
    return _write_varint(_write_byte(target, field_id_delta << 4 | value_type), value << 1)


@compile_kernel()
def _write_varint(target: int, value: int) -> int:
    while value > 127:
        target = _write_byte(target, value & 127 | 128)
        value >>= 7
    return _write_byte(target, value)


@compile_kernel()
def _write_byte(target: int, value: int) -> int:
    store_value(target, np.uint8(value))
    return target + 1
