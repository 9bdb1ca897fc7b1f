"""Synthetic click data as Parquet files."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.concurrency.resources import count_cores
from detnewton.datasets.synthetic.file_layouts import choose_writer_options, generate_row_groups
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.errors import InputError
from detnewton.files import replace_atomically
from detnewton.readers.names import SUCCESS_MARKER

_WRITE_BUFFER_BYTES = 2**20


def _get_shard_path(spec: SyntheticSpec, shard_index: int, output_directory: Path) -> Path:
    return output_directory / f"{spec.get_shard_name(shard_index)}.parquet"


def write_shard(spec: SyntheticSpec, shard_index: int, output_directory: Path) -> Path:
    """Write one shard atomically, holding at most two row groups in memory, and return its path."""
    path = _get_shard_path(spec, shard_index, output_directory)
    tables = generate_row_groups(spec, shard_index)
    table: pa.Table | None = next(tables)
    assert table is not None
    with (
        replace_atomically(path, is_durable=False) as temporary_path,
        ThreadPoolExecutor(1) as executor,
        # Append mode avoids a truncation, after which ext4 would flush the file when it is closed.
        pa.BufferedOutputStream(pa.OSFile(str(temporary_path), "ab"), _WRITE_BUFFER_BYTES) as stream,
        pq.ParquetWriter(stream, table.schema, **choose_writer_options(spec)) as writer,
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
