"""Streaming scoring of files. Memory is bounded by a few numeric columns of one row group, or one of vectors."""

import shutil
import sys
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import IO

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from detnewton.concurrency.resources import count_cores
from detnewton.datasets.snapshots import DataFile
from detnewton.datasets.table_logs.roots import find_current_files
from detnewton.errors import InputError
from detnewton.evaluation.absent_columns import add_absent_columns
from detnewton.evaluation.kept_columns import KeptColumns, align_parts, read_kept_parts
from detnewton.evaluation.span_margins import compute_span_margins, find_flat_names, limit_batches
from detnewton.files import replace_atomically
from detnewton.formats.conventions import Convention, ConventionKind, check_conventions, describe_contradiction
from detnewton.formats.settings import DETECTED_DIALECT, CsvDialect
from detnewton.model import Model
from detnewton.model.arrow_arrays import convert_to_arrow
from detnewton.model.encoding import list_id_columns
from detnewton.model.scoring import check_vector_length, compute_probabilities
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.columns import check_categorical_elements, check_columns, check_id_columns
from detnewton.readers.csv.header import EmptyRows
from detnewton.readers.errors import translate_path_errors, translate_read_errors
from detnewton.readers.tables import RowSpan, TableFile, is_empty_file, open_table, prefetch_schema

PROBABILITY_COLUMN = "probability"

_WRITERS = {
    ".csv": pyarrow.csv.CSVWriter,
    ".parquet": partial(pq.ParquetWriter, use_dictionary=False),
    ".arrow": pa.ipc.new_file,
}
_MAX_THREAD_COUNT = 4
_PREFETCH_THREAD_COUNT = 8


def find_input_files(input_path: str) -> list[DataFile]:
    with translate_path_errors():
        return find_current_files(input_path)


def prefetch_files(files: Sequence[DataFile]) -> Iterator[DataFile]:
    """Yield equivalent files. The first requests for the next remote ones overlap the scoring of this one."""
    return map_in_threads(prefetch_schema, files, 1 if all(file.is_local for file in files) else _PREFETCH_THREAD_COUNT)


def open_input(
    models: Sequence[Model],
    file: DataFile,
    dialect: CsvDialect,
    *,
    empty_rows: EmptyRows,
    input_files: Sequence[DataFile] = (),
) -> tuple[TableFile, list[str]]:
    """Return the table and the columns that `compute_span_margins` reads, after checking that it has them."""
    names = list(dict.fromkeys(name for model in models for name in _list_input_names(model)))
    lengths = {name: length for model in models for name, length in model.scorer.vector_lengths.items()}
    table = open_table(file, dialect, empty_rows=empty_rows, default_lengths=lengths, input_names=names)
    for model in models:
        _check_input(model, add_absent_columns(table, model, input_files, dialect))
    for model in models:
        table = add_absent_columns(table, model, input_files, dialect)
    return table, names


def _list_input_names(model: Model) -> list[str]:
    numeric_names, categorical_names = model.list_input_columns()
    return [*numeric_names, *categorical_names, *(column.name for column in list_id_columns(model.id_fields))]


def _check_input(model: Model, table: TableFile) -> None:
    for name, length in table.vector_lengths.items():
        check_vector_length(name, length, model.scorer.vector_lengths)
    check_columns(table, *model.list_input_columns(), parses_text=True)
    check_id_columns(table, list_id_columns(model.id_fields))
    check_categorical_elements(table, (term.name for term in model.scorer.category_terms if term.column.category_type))


def read_consistent_spans(
    models: Sequence[Model], file: DataFile, table: TableFile, names: list[str], conventions: set[Convention]
) -> Iterator[RowSpan]:
    """Once a span is processed, add its conventions to those of earlier files. Raise `InputError` if they conflict.

    Raise `DataUnavailableError` at the end if `file` was replaced, because each span opens it again.
    """
    for span in table.read_spans(list(dict.fromkeys(names))):
        yield limit_batches(span)
        conventions |= span.get_context().conventions
        check_conventions(conventions)
        for name in (name for model in models for name in model.scorer.decimal_comma_columns):
            if (point := Convention(ConventionKind.DECIMAL, name, ".")) in conventions:
                raise InputError(describe_contradiction(point, ","))
    # A new hard link or mode updates the change time too.
    msgspec.structs.replace(file, change_time_ns=0).check_unchanged()


def create_executor() -> Executor:
    return ThreadPoolExecutor(min(_MAX_THREAD_COUNT, count_cores()))


def _score_files(
    model: Model, files: list[DataFile], dialect: CsvDialect, keep_columns: list[str], executor: Executor
) -> Iterator[pa.Table]:
    """Yield an empty table that has the output's schema, then the results in row order."""
    schema = file_schema = None
    kept_columns = KeptColumns(model, files, dialect, keep_columns)
    conventions: set[Convention] = set()
    can_score_empty_row = all(term.allows_missing for term in model.scorer.numeric_terms)
    empty_rows = EmptyRows.KEEP if can_score_empty_row else EmptyRows.OMIT_TRAILING
    for file_index, file in enumerate(prefetch_files(files)):
        with translate_read_errors(f"file {file.path}"):
            try:
                table, input_columns = open_input([model], file, dialect, empty_rows=empty_rows, input_files=files)
                table = kept_columns.add_absent_columns(file, table)
                fields = kept_columns.list_fields(file, table, is_final=schema is None)
                file_schema = pa.schema([*fields, (PROBABILITY_COLUMN, pa.float64())])
            except InputError:
                # Without any schema for the output, the last file's error is raised.
                if (file_schema is not None or file_index < len(files) - 1) and is_empty_file(file):
                    continue
                raise
            flat_names = find_flat_names(table, input_columns)
            for span in read_consistent_spans([model], file, table, input_columns + keep_columns, conventions):
                if schema is None:
                    schema = file_schema
                    yield pa.Table.from_batches([], schema)
                kept = [read_kept_parts(file, table, span, schema.field(name)) for name in keep_columns]
                probabilities = compute_probabilities(compute_span_margins(model, span, flat_names, executor))
                for columns in align_parts([*kept, iter([convert_to_arrow(probabilities)])]):
                    yield pa.Table.from_arrays(columns, schema=schema)
    if schema is None:
        yield pa.Table.from_batches([], file_schema)


def _check_output(output_path: Path | None, files: list[DataFile], keep_columns: list[str]) -> None:
    if PROBABILITY_COLUMN in keep_columns:
        raise InputError(f"column {PROBABILITY_COLUMN!r} cannot be kept: the output has a column of that name")
    if output_path is None:
        return
    if output_path.suffix.lower() not in _WRITERS:
        raise InputError(f"the output's suffix must be one of {', '.join(_WRITERS)}, got {output_path.name!r}")
    if any(Path(file.path).resolve() == output_path.resolve() for file in files):
        raise InputError(f"the output {output_path} would replace an input file")


@contextmanager
def _defer_standard_output() -> Iterator[IO[bytes]]:
    """Yield a file whose content is copied to standard output if the block raises no exception."""
    with tempfile.TemporaryFile() as file:
        yield file
        file.seek(0)
        shutil.copyfileobj(file, sys.stdout.buffer)


def score_file(
    model: Model,
    input_path: str,
    output_path: Path | None,
    keep_columns: Sequence[str] = (),
    dialect: CsvDialect = DETECTED_DIALECT,
) -> int:
    """Write `keep_columns` and each row's click probability in input order, and return the row count.

    `input_path` is a file or a directory, local or an object store URI. The suffix of `output_path` selects the
    format. With None, CSV goes to standard output. Either output appears only if every row was scored.
    """
    files = find_input_files(input_path)
    kept_names = list(dict.fromkeys(keep_columns))
    _check_output(output_path, files, kept_names)
    create_writer = _WRITERS[output_path.suffix.lower() if output_path else ".csv"]
    row_count = 0
    with (
        create_executor() as executor,
        replace_atomically(output_path) if output_path else _defer_standard_output() as destination,
    ):
        tables = _score_files(model, files, dialect, kept_names, executor)
        first_table = next(tables)
        try:
            writer = create_writer(destination, first_table.schema)
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
            raise InputError(f"the output format cannot hold the kept columns {kept_names}: {error}") from error
        with writer:
            for table in tables:
                writer.write_table(table)
                row_count += table.num_rows
    return row_count
