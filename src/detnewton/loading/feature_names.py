"""A snapshot's feature names, which the leader and the workers find in the same way."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import suppress
from typing import TypeVar

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError, format_names
from detnewton.formats.settings import DataSettings
from detnewton.loading.encoding_advice import explain_error
from detnewton.loading.split_reader import FileColumns, read_feature_names
from detnewton.model.cell_text import fold_name
from detnewton.model.id_types import IdType, StoredIdColumn
from detnewton.numerics.parallel import map_in_threads
from detnewton.objective.column_patterns import merge_columns
from detnewton.readers.errors import DataUnavailableError, translate_read_errors
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.repeated_reads import MAX_READ_COUNT
from detnewton.readers.table_file import read_column_parts
from detnewton.readers.tables import open_table

File = TypeVar("File")

_COMPARED_SCHEMA_COUNT = 3
_MERGED_SCHEMA_COUNT = 32
_MAX_SCHEMA_ATTEMPT_COUNT = 64
_SEARCHED_SCHEMA_BITS = 10
"""A pattern that matches no column is looked for in up to 2 to this power files."""


def select_schema_files(files: Sequence[File], get_size: Callable[[File], int], settings: DataSettings) -> list[File]:
    """Return the only files that `find_feature_names` may open: the first one, then the largest ones.

    If `settings` allow the files' columns to differ, the largest alternate with the last and with evenly spaced ones.
    """
    largest = heapq.nlargest(_MAX_SCHEMA_ATTEMPT_COUNT - 1, range(1, len(files)), key=lambda i: get_size(files[i]))
    ranked = list(enumerate([0, *largest])) if files else []
    if files and (settings.missing or settings.exclude or settings.row_filter):
        bit_count = _SEARCHED_SCHEMA_BITS
        spaced = (int(f"{n:0{bit_count}b}"[::-1], 2) * len(files) >> bit_count for n in range(1, 2**bit_count))
        ranked += enumerate([len(files) - 1, *spaced], _COMPARED_SCHEMA_COUNT)
    return [files[index] for index in dict.fromkeys(index for _, index in sorted(ranked))]


def find_feature_names(
    files: Sequence[DataFile], settings: DataSettings
) -> tuple[list[str], list[str], list[StoredIdColumn]]:
    """Return the columns of most of a few files, so that one file with other columns does not invalidate the rest.

    `files` is the result of `select_schema_files`. The first gives the columns' order if it has them. With
    `settings.missing`, the columns of the other files follow. The columns of an empty file need not match the others'.
    If no file is readable, raise the first one's error. Without files, return empty lists.
    The second list has the columns of any of those files that are no features, as `read_feature_names` names them.
    The third has the distinct `stored_id_columns` of those files.
    """
    errors: list[tuple[DetnewtonError, DataFile]] = []
    readable: list[tuple[FileColumns, DataFile]] = []
    unmatched_patterns: dict[tuple[str, str], InputError] = {}
    remaining_count = _MERGED_SCHEMA_COUNT if settings.missing else _COMPARED_SCHEMA_COUNT
    for file, result in zip(files, _read_schemas(files, settings, remaining_count), strict=True):
        if isinstance(result, DetnewtonError):
            errors.append((result, file))
        else:
            previous = unmatched_patterns if readable else result.unmatched_patterns
            unmatched_patterns = {key: error for key, error in previous.items() if key in result.unmatched_patterns}
            readable.append((result, file))
            remaining_count -= result.has_rows
        is_complete = not unmatched_patterns and not all(columns.predates_filter for columns, _ in readable)
        if (remaining_count <= 0 and is_complete) or len(errors) == _MAX_SCHEMA_ATTEMPT_COUNT:
            break
    if errors and not readable:
        cause, file = errors[0]
        raise explain_error(cause, file, settings) if isinstance(cause, InputError) else cause
    for error in unmatched_patterns.values():
        raise error
    schemas = [(columns, file.size) for columns, file in readable if columns.has_rows]
    # `where` reads a table's added column as nulls in earlier files, which do not show whether it is a feature.
    schemas.sort(key=lambda item: item[0].predates_filter)
    voter_count = min(
        sum(not columns.predates_filter for columns, _ in schemas) or len(schemas), _COMPARED_SCHEMA_COUNT
    )

    def count_votes(names: list[str]) -> tuple[int, int]:
        sizes = [size for columns, size in schemas if set(columns.feature_names) == set(names)]
        return len(sizes), sum(sizes)

    name_lists = [columns.feature_names for columns, _ in schemas]
    first_names = readable[0][0].feature_names if readable else []
    names = max(name_lists[:voter_count], key=count_votes, default=first_names)
    unselected_names = set[str]().union(*(columns.unselected_names for columns, _ in schemas))
    id_columns = list(dict.fromkeys(column for columns, _ in schemas for column in columns.stored_id_columns))
    names = merge_columns(names, name_lists) if settings.missing else names
    if readable and not names:
        columns, file = readable[0]
        stored_names = format_names(sorted(columns.unselected_names))
        raise InputError(f"file {file.path}: no feature is selected among the columns {stored_names}")
    return names, sorted(unselected_names), id_columns


def merge_id_columns(
    id_columns: list[StoredIdColumn], files: Sequence[DataFile], older_files: Sequence[DataFile], settings: DataSettings
) -> list[StoredIdColumn]:
    """Add the `stored_id_columns` of `older_files`, one of each older snapshot. Loading reports an unreadable one.

    `id_columns` are from `find_feature_names` of `files`. A writer chooses any type for a column of only nulls, so
    such a column does not override the type of the others.
    """
    declarations = _find_id_declarations(older_files, settings) if id_columns else {}
    columns = list(dict.fromkeys([*id_columns, *declarations]))
    type_counts = Counter(name for name, _ in {(fold_name(column.name), column.id_type) for column in columns})
    typed_names = {fold_name(item.name) for item in columns if item.id_type not in (IdType.TEXT, IdType.INTEGER)}
    mixed_names = {name for name in typed_names if type_counts[name] > 1}
    overriding = [item for item in columns if fold_name(item.name) in mixed_names]
    newest = _find_id_declarations(files[:_MERGED_SCHEMA_COUNT], settings) if overriding else {}
    for column in overriding:
        declaring_files = [*newest.get(column, ()), *declarations.get(column, ())]
        if declaring_files and all(_has_only_nulls(file, column.name, settings) for file in declaring_files):
            columns.remove(column)
    return columns


def _find_id_declarations(files: Sequence[DataFile], settings: DataSettings) -> dict[StoredIdColumn, list[DataFile]]:
    declarations = defaultdict(list)
    for file, result in zip(files, _read_schemas(files, settings, _MERGED_SCHEMA_COUNT), strict=True):
        for column in result.stored_id_columns if isinstance(result, FileColumns) and result.has_rows else ():
            declarations[column].append(file)
    return declarations


def _has_only_nulls(file: DataFile, name: str, settings: DataSettings) -> bool:
    """Return False for an unreadable file, which loading reports."""
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        spans = open_table(file, settings).read_spans([name])
        return all(cells.null_count == len(cells) for span in spans for *_, cells in read_column_parts(span, [name]))
    return False


def _read_schemas(
    files: Sequence[DataFile], settings: DataSettings, batch_size: int
) -> Iterator[FileColumns | DetnewtonError]:
    """The requests for a batch of remote files overlap. `batch_size` is that of the first batch.

    A response may be corrupt, so a remote file whose result equals no other's is read until a result repeats.
    """
    counts = Counter[Hashable]()

    def confirm_schema(item: tuple[DataFile, FileColumns | DetnewtonError]) -> FileColumns | DetnewtonError:
        file, result = item
        keys = [_build_schema_key(result)]
        is_confirmed = counts[keys[0]] > 1 or isinstance(result, DataUnavailableError)
        while not is_confirmed and len(keys) < MAX_READ_COUNT:
            clear_footer_cache()
            is_confirmed = (key := _build_schema_key(result := read_schema(file))) in keys
            keys.append(key)
        return result

    def read_schema(file: DataFile) -> FileColumns | DetnewtonError:
        try:
            return read_feature_names(file, settings)
        except DetnewtonError as error:
            return error

    while batch := files[:batch_size]:
        if batch[0].is_local:
            yield from map(read_schema, batch)
        else:
            results = list(map_in_threads(read_schema, batch, len(batch)))
            counts.update(map(_build_schema_key, results))
            yield from list(map_in_threads(confirm_schema, list(zip(batch, results, strict=True)), len(batch)))
        files, batch_size = files[batch_size:], min(2 * batch_size, _MERGED_SCHEMA_COUNT)


def _build_schema_key(result: FileColumns | DetnewtonError) -> Hashable:
    if isinstance(result, DetnewtonError):
        return str(result)
    return tuple(result.feature_names), frozenset(result.unselected_names), tuple(result.stored_id_columns)
