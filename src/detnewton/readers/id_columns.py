"""Reads the columns of id fields from a span, for training and for `predict`."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError
from detnewton.model.arrow_arrays import mask_column
from detnewton.model.cell_text import fold_name
from detnewton.model.encoding import IdColumn, IdField, list_id_columns
from detnewton.model.id_types import IdType, StoredIdColumn, merge_id_types
from detnewton.model.ids.arrow_cells import choose_id_type, has_only_integer_ids
from detnewton.model.ids.cells import IdCells
from detnewton.model.ids.fields import FieldEntries, convert_id_column
from detnewton.model.ids.integer_ids import (
    IdSpelling,
    ParsedId,
    convert_integer_ids,
    parse_integer_id,
    require_integer_ids,
)
from detnewton.model.ids.margins import IdScorer
from detnewton.readers import cells
from detnewton.readers.csv.header import ENCODING_ADVICE
from detnewton.readers.csv.table import read_text_format
from detnewton.readers.file_context import TEXT_TYPES, convert_to_text
from detnewton.readers.table_file import RowSpan, TableFile, read_column_parts

_FLOAT_PATTERN = r"[0-9][eE]\+|[.,][0-9]+[eE]|[0-9],0"
"""It selects the cells that may spell an integer as a float, and whose identity as text is not that integer."""


def read_id_parts(
    span: RowSpan, column: IdColumn, is_scored: bool = False, scorer: IdScorer | None = None
) -> Iterator[IdCells | FieldEntries]:
    """Yield `convert_id_column` of consecutive rows. The cells of unselected rows are null.

    With `is_scored`, `column` is that of a trained model. With its `scorer` too, a cell that cannot be one of its ids
    is refused. The gate passes none, because a column may have changed its type since the model in service.
    """
    for name, part, stored in read_column_parts(span, [column.name]):
        if (is_selected := part.is_selected) is not None:
            stored = mask_column(stored, is_selected)
        try:
            if column.edges is not None:
                stored = cells.convert_column(stored, name, part, allows_missing=True)
            elif part.text_source:
                _check_utf8(stored)
                if column.is_list and column.id_type:
                    _check_no_written_list(stored)
            converted = convert_id_column(column, stored)
            if isinstance(converted, FieldEntries):
                yield converted
            elif is_scored:
                yield _convert_scored_cells(converted, stored, part, column, scorer)
            else:
                yield _convert_training_cells(converted, part, column)
        except CellError as error:
            raise cells.describe_cell(name, part, error.row_index, str(error)) from None


def _convert_training_cells(id_cells: IdCells, part: RowSpan, column: IdColumn) -> IdCells:
    """A file that does not declare integers makes the retrain load again: see `find_uncovered_id_columns`."""
    if not (column.is_integer and part.text_source):
        return id_cells
    text_format = part.get_context().text_format
    if fold_name(column.name) not in text_format.integer_columns:
        return id_cells
    id_cells, irregular_cells = convert_integer_ids(id_cells, text_format.allows_comma_in_ids)
    if [cell.spelling for cell in irregular_cells] == [IdSpelling.ROUNDED]:
        raise irregular_cells[0].build_error()
    id_cells.has_non_integers = bool(irregular_cells)
    return id_cells


def _convert_scored_cells(
    id_cells: IdCells, stored: pa.ChunkedArray, part: RowSpan, column: IdColumn, scorer: IdScorer | None
) -> IdCells:
    if scorer and column.name not in scorer.trained_names:
        return id_cells
    allows_comma = not part.text_source or part.get_context().text_format.allows_comma_in_ids
    if column.is_integer and scorer:
        return require_integer_ids(id_cells, allows_comma)
    if column.is_integer:
        return convert_integer_ids(id_cells, allows_comma)[0]
    if not (part.text_source and stored.type in TEXT_TYPES):
        return id_cells
    # A model of text ids, or of release 0.5.1, may have been trained on either the spelling or the integer.
    if not (float_ids := _parse_float_spellings(stored, allows_comma)):
        return id_cells
    id_cells.number_items = [
        int(item.identity) if item and item.spelling is IdSpelling.EXACT else None for item in float_ids
    ]
    is_rounded = np.array([item is not None and item.spelling is IdSpelling.ROUNDED for item in float_ids])
    if scorer and is_rounded.any():
        for row_index in np.flatnonzero(is_rounded & ~scorer.find_seen_cells(column, id_cells))[:1].tolist():
            text = convert_to_text(stored)[row_index].as_py()
            raise CellError(
                row_index, f"the unseen id {text[:80]!r} may be a rounded integer: write the ids with all their digits"
            )
    return id_cells


def _parse_float_spellings(column: pa.ChunkedArray, allows_comma: bool) -> list[ParsedId | None]:
    """Return `parse_integer_id` of each cell such as 117,0 or 1.17e+02, or an empty list if there is no such cell."""
    import pyarrow.compute as pc

    if not pc.any(is_float := pc.match_substring_regex(column, _FLOAT_PATTERN)).as_py():
        return []
    texts = pc.if_else(is_float, convert_to_text(column), None).to_pylist()
    parsed_ids = {text: parse_integer_id(text, allows_comma) for text in set(texts) if text}
    return list(map(parsed_ids.get, texts))


def list_stored_id_columns(table: TableFile, fields: Sequence[IdField]) -> list[StoredIdColumn]:
    """Return the columns of `fields` as the file's schema declares them."""
    return [_describe_id_column(table, column) for column in list_id_columns(fields)]


def find_uncovered_id_columns(table: TableFile, columns: Iterable[IdColumn]) -> dict[IdColumn, StoredIdColumn]:
    """Return the declaration of each of `columns`, which are no features, whose type the file would change."""
    declarations = {column: _describe_id_column(table, column) for column in columns if column.id_type}
    return {column: stored for column, stored in declarations.items() if not _is_covered(column, stored)}


def _is_covered(column: IdColumn, stored: StoredIdColumn) -> bool:
    assert column.id_type is not None
    has_same_type = merge_id_types([column.id_type, stored.id_type]) == column.id_type
    return has_same_type and (stored.is_integer or not column.is_integer)


def _describe_id_column(table: TableFile, column: IdColumn) -> StoredIdColumn:
    name = table.resolve_name(column.name)
    data_type = table.vector_types.get(name) or table.schema.field(name).type
    if table.is_text:
        text_format = read_text_format(table.schema)
        id_type, is_integer = IdType.TEXT, text_format is not None and fold_name(name) in text_format.integer_columns
    else:
        id_type, is_integer = choose_id_type(data_type), has_only_integer_ids(data_type)
    return StoredIdColumn(column.name, id_type, pa.types.is_nested(data_type), is_integer)


def _check_no_written_list(column: pa.ChunkedArray) -> None:
    """A CSV writer stores a list as its text, which would be one unseen id."""
    import pyarrow.compute as pc

    index = pc.index(pc.match_substring_regex(column.cast(pa.large_binary()), r"(?s)^\s*\[.*\]\s*$"), True).as_py()
    if index >= 0:
        raise CellError(index, "it holds lists of ids, which CSV cannot store: use Parquet or Arrow")


def _check_utf8(column: pa.ChunkedArray) -> None:
    try:
        column.validate(full=True)
    except pa.ArrowInvalid:
        for index, text in enumerate(column.cast(pa.large_binary()).to_pylist()):
            if text and text.decode(errors="ignore").encode() != text:
                raise CellError(index, f"{text[:80]!r} is not UTF-8: {ENCODING_ADVICE}") from None
        raise


def count_list_entries(span: RowSpan, stored_names: Iterable[str]) -> int:
    """Return a bound on the elements of columns of lists or vectors, without decoding them."""
    if (pages := span.pages) is None:
        return sum(column.nbytes for column in span.read_columns(list(stored_names))) // 4
    groups = list(map(pages.layout.metadata.row_group, pages.row_groups))
    leaves = [pages.layout.leaf_indexes[name] for name in stored_names]
    count = sum(max(group.column(index).num_values for index in indexes) for group in groups for indexes in leaves)
    return int(count * span.row_count // sum(group.num_rows for group in groups))
