"""Reads the columns of id fields from a span, for training and for `predict`."""

from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal

import pyarrow as pa

from detnewton.errors import CellError
from detnewton.model.arrow_arrays import mask_column
from detnewton.model.cell_text import list_decimals
from detnewton.model.encoding import IdColumn, IdField, list_id_columns
from detnewton.model.id_types import IdType, StoredIdColumn, merge_id_types
from detnewton.model.ids.arrow_cells import choose_id_type
from detnewton.model.ids.cells import IdCells
from detnewton.model.ids.fields import FieldEntries, convert_id_column
from detnewton.readers import cells
from detnewton.readers.csv.header import ENCODING_ADVICE
from detnewton.readers.file_context import TEXT_TYPES, TextFormat, convert_to_text
from detnewton.readers.table_file import RowSpan, TableFile, read_column_parts

_EXPONENT_FORM = r"(?:[0-9]{1,40}(?:[.,][0-9]{1,40})?[eE]\+|[0-9][.,][0-9]{1,40}[eE])[0-9]{1,3}"
"""As C or Java writes a float of at least 1. Without a sign or a fraction, 12e45 is a hexadecimal hash."""


def read_id_parts(span: RowSpan, column: IdColumn, is_scored: bool = False) -> Iterator[IdCells | FieldEntries]:
    """Yield `convert_id_column` of consecutive rows. The cells of unselected rows are null.

    With `is_scored`, the `number_items` of a CSV file are the integers that it spells as floats.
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
            if is_scored and part.text_source and isinstance(converted, IdCells):
                converted.number_items = _parse_float_integers(stored, part.get_context().text_format)
            yield converted
        except CellError as error:
            raise cells.describe_cell(name, part, error.row_index, str(error)) from None


def _parse_float_integers(column: pa.ChunkedArray, text_format: TextFormat) -> list[int | None]:
    """Return the integer of each cell such as 117,0 or 1.17e+02, or an empty list if there is no such cell.

    A data frame holds integers with a null as floats. Beside decimal points, 117,0 is a pair of codes.
    """
    import pyarrow.compute as pc

    if column.type not in TEXT_TYPES:
        return []
    has_comma = text_format.decimal == "," or ["."] not in map(list_decimals, text_format.evidence.values())
    pattern = rf"^ *-?(?:{_EXPONENT_FORM}{'|[0-9]{1,40},00?' if has_comma else ''}) *$"
    if not pc.any(is_float := pc.match_substring_regex(column, pattern)).as_py():
        return []
    texts = pc.if_else(is_float, convert_to_text(column), None).to_pylist()
    numbers = {text: Decimal(text.replace(",", ".")) for text in set(texts) if text}
    integers = {text: int(number) for text, number in numbers.items() if _is_exact_integer(number)}
    return list(map(integers.get, texts))


def _is_exact_integer(number: Decimal) -> bool:
    """1.23457e+06 lacks the units digit, so it may be a rounded 1234567. From 2^53, a float64 may have lost it too."""
    return int(number.as_tuple().exponent) <= 0 and abs(number) < 2**53 and number == int(number)


def list_stored_id_columns(table: TableFile, fields: Sequence[IdField]) -> list[StoredIdColumn]:
    """Return the columns of `fields` with the `id_type` and the `is_list` that the file's schema declares."""
    return [_describe_id_column(table, column) for column in list_id_columns(fields)]


def find_uncovered_id_columns(table: TableFile, columns: Iterable[IdColumn]) -> dict[IdColumn, StoredIdColumn]:
    """Return the declaration of each of `columns`, which are no features, whose `id_type` the file would change."""
    typed = ((column, column.id_type, _describe_id_column(table, column)) for column in columns if column.id_type)
    return {column: stored for column, id_type, stored in typed if merge_id_types([id_type, stored.id_type]) != id_type}


def _describe_id_column(table: TableFile, column: IdColumn) -> StoredIdColumn:
    name = table.resolve_name(column.name)
    data_type = table.vector_types.get(name) or table.schema.field(name).type
    id_type = IdType.TEXT if table.is_text else choose_id_type(data_type)
    return StoredIdColumn(column.name, id_type, pa.types.is_nested(data_type))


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
