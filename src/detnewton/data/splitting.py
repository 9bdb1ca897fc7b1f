"""Division of one file into shards.

Arrow cannot skip to a row inside a Parquet row group or a CSV file, so N workers that each read their own range would
decode up to the whole file N times. The file is decoded once instead, into uncompressed Arrow files that the workers
map into memory.
"""

import os
from pathlib import Path

import pyarrow as pa

from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.snapshots import find_files
from detnewton.data.tables import SOURCE_PATH_KEY, SOURCE_ROW_KEY, RowSpan, TableFile, open_stored_table
from detnewton.errors import InputError
from detnewton.numerics.parallel import map_in_threads

_TASK_COLUMN_COUNT = 16


def split_file(file_uri: str, output_directory: Path, shard_count: int) -> None:
    """Write row range `k` of `shard_count` equal ranges to `output_directory/part-<k>.arrow`."""
    files = find_files(file_uri)
    if len(files) != 1 or shard_count < 1:
        raise InputError(f"expected one file and a positive shard count, got {len(files)} files and {shard_count}")
    thread_count = os.cpu_count() or 1
    with translate_read_errors(f"file {files[0].path}"):
        table = _read_table(open_stored_table(files[0]), thread_count)

    def write_shard(index: int) -> None:
        start, stop = (table.num_rows * bound // shard_count for bound in (index, index + 1))
        metadata = (table.schema.metadata or {}) | {SOURCE_PATH_KEY: files[0].path, SOURCE_ROW_KEY: str(start)}
        part = table.slice(start, stop - start).replace_schema_metadata(metadata)
        with pa.ipc.new_stream(str(output_directory / f"part-{index:05d}.arrow"), part.schema) as writer:
            writer.write_table(part)

    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        list(map_in_threads(write_shard, range(shard_count), thread_count))
    except OSError as error:
        raise DataUnavailableError(f"cannot write shards to {output_directory}: {error}") from error


def _read_table(source: TableFile, thread_count: int) -> pa.Table:
    schema = pa.schema([field for field in source.schema if field.name], source.schema.metadata)
    names = schema.names
    if duplicates := [name for name in names if len(schema.get_all_field_indices(name)) > 1]:
        raise InputError(f"column {duplicates[0]!r} occurs more than once")

    def read_columns(task: tuple[RowSpan, list[str]]) -> list[tuple[str, pa.ChunkedArray]]:
        span, selected = task
        return list(zip(selected, span.read_columns(selected), strict=True))

    groups = [names[start : start + _TASK_COLUMN_COUNT] for start in range(0, len(names), _TASK_COLUMN_COUNT)]
    tasks = ((span, group) for span in source.read_spans(names) for group in groups)
    chunks: dict[str, list[pa.Array]] = {name: [] for name in names}
    for columns in map_in_threads(read_columns, tasks, thread_count):
        for name, column in columns:
            chunks[name] += column.chunks
    return pa.Table.from_arrays([pa.chunked_array(chunks[field.name], field.type) for field in schema], schema=schema)
