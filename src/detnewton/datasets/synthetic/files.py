"""Synthetic click data as Parquet files."""

import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.concurrency.resources import count_cores
from detnewton.datasets.synthetic.ids import build_id_array
from detnewton.datasets.synthetic.rows import SyntheticRows, generate_blocks
from detnewton.datasets.synthetic.spec import LABEL_COLUMN, OFFSET_COLUMN, WEIGHT_COLUMN, SyntheticSpec
from detnewton.errors import InputError
from detnewton.files import replace_atomically
from detnewton.model.arrow_arrays import convert_to_arrow
from detnewton.readers.names import SUCCESS_MARKER

# Dictionaries for continuous columns would make writing over 10 times slower (journal/decisions/synthetic-data.md).
_PARQUET_OPTIONS = {
    "write_statistics": False,
    "write_batch_size": 65_536,
    "write_page_checksum": True,
}
_WRITE_BUFFER_BYTES = 2**20
_WRAPPING_LOCK = threading.Lock()
"""Arrow releases the GIL for each column, and threads that compete for it there make small shards 2 to 3x slower."""


def _build_table(spec: SyntheticSpec, rows: SyntheticRows) -> pa.Table:
    columns = dict(zip(spec.get_feature_names(), rows.features.T, strict=True))
    columns[LABEL_COLUMN] = rows.labels
    if spec.has_weights:
        columns[WEIGHT_COLUMN] = rows.weights
    if spec.has_offsets:
        columns[OFFSET_COLUMN] = rows.offsets
    id_arrays = [build_id_array(index, ids) for index, ids in enumerate(rows.ids)]
    with _WRAPPING_LOCK:
        return pa.Table.from_arrays(
            [*map(convert_to_arrow, columns.values()), *id_arrays], names=[*columns, *spec.get_id_names()]
        )


def _get_shard_path(spec: SyntheticSpec, shard_index: int, output_directory: Path) -> Path:
    return output_directory / f"{spec.get_shard_name(shard_index)}.parquet"


def write_shard(spec: SyntheticSpec, shard_index: int, output_directory: Path) -> Path:
    """Write one shard atomically, holding at most three row groups in memory, and return its path."""
    path = _get_shard_path(spec, shard_index, output_directory)
    tables = (_build_table(spec, block) for block in generate_blocks(spec, shard_index))
    table: pa.Table | None = next(tables)
    assert table is not None
    with (
        replace_atomically(path, is_durable=False) as temporary_path,
        ThreadPoolExecutor(1) as executor,
        # Append mode avoids a truncation, after which ext4 would flush the file when it is closed.
        pa.BufferedOutputStream(pa.OSFile(str(temporary_path), "ab"), _WRITE_BUFFER_BYTES) as stream,
        pq.ParquetWriter(
            stream, table.schema, use_dictionary=spec.get_id_names() or False, **_PARQUET_OPTIONS
        ) as writer,
    ):
        while table is not None:
            next_table = executor.submit(next, tables, None)
            writer.write_table(table)
            table = next_table.result()
    return path


def write_snapshot(
    spec: SyntheticSpec, output_directory: Path, shard_indices: Sequence[int] | None = None
) -> list[Path]:
    """Write the given shards (default: all) in parallel, then the `_SUCCESS` marker, and return the shards' paths.

    Files of the same names are replaced. Any other Parquet file in `output_directory` is refused, because it would
    become a shard of the snapshot.
    """
    indices = range(spec.shard_count) if shard_indices is None else shard_indices
    for shard_index in indices:
        spec.check_shard_index(shard_index)
    expected_paths = {_get_shard_path(spec, index, output_directory) for index in range(spec.shard_count)}
    if other_paths := set(output_directory.glob("*.parquet")) - expected_paths:
        raise InputError(f"{min(other_paths)} is not one of the {spec.shard_count} shards; use an empty directory")
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot create output_directory {output_directory}: {error.strerror}") from error
    (output_directory / SUCCESS_MARKER).unlink(missing_ok=True)
    with ThreadPoolExecutor(count_cores()) as executor:
        paths = list(executor.map(lambda index: write_shard(spec, index, output_directory), indices))
    (output_directory / SUCCESS_MARKER).touch()
    return paths
