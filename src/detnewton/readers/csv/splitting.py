"""Division of one CSV file into several Arrow files, because a reader cannot skip to a row of a CSV file."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.settings import CsvDialect
from detnewton.readers.csv.header import LINE_COLUMN
from detnewton.readers.csv.table import complete_evidence
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.tables import SOURCE_PATH_KEY, SOURCE_ROW_KEY, TableFile, open_stored_table


def split_file(file: DataFile, output_directory: Path, part_count: int, dialect: CsvDialect) -> None:
    """Write row range `k` of `part_count` equal ranges to `output_directory/part-<k>.arrow`, in bounded memory."""
    with translate_read_errors(f"file {file.path}"):
        source = open_stored_table(file, dialect)
        schema = pa.schema([field for field in source.schema if field.name], source.schema.metadata)
        if duplicates := [name for name in schema.names if len(schema.get_all_field_indices(name)) > 1]:
            raise InputError(f"column {duplicates[0]!r} occurs more than once")
    if source.is_text:
        schema = schema.append(pa.field(LINE_COLUMN, pa.int64()))
    decoded_path = output_directory / ".decoded"
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        with pa.ipc.new_stream(str(decoded_path), schema) as writer:
            for table in _read_tables(source, schema):
                writer.write_table(table)
        table = complete_evidence(pa.ipc.open_stream(pa.memory_map(str(decoded_path))).read_all())
        decoded_path.unlink()
        for index in range(part_count):
            start, stop = (table.num_rows * bound // part_count for bound in (index, index + 1))
            metadata = (table.schema.metadata or {}) | {SOURCE_PATH_KEY: file.path, SOURCE_ROW_KEY: str(start)}
            part = table.slice(start, stop - start).replace_schema_metadata(metadata)
            with pa.ipc.new_stream(str(output_directory / f"part-{index:05d}.arrow"), part.schema) as writer:
                writer.write_table(part)
    except OSError as error:
        raise DataUnavailableError(f"cannot write the parts of {file.path} to {output_directory}: {error}") from error


def _read_tables(source: TableFile, schema: pa.Schema) -> Iterator[pa.Table]:
    with translate_read_errors(f"file {source.path}"):
        for span in source.read_spans(schema.names):
            yield pa.Table.from_arrays(list(span.read_columns(schema.names)), schema=schema)
