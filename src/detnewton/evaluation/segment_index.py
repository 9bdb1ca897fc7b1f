"""Numbers the segments of `evaluate --by`: the distinct combinations of the values of some columns."""

from collections.abc import Sequence
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.errors import InputError, format_names
from detnewton.model.categories import escape_padding, find_representatives, format_cell
from detnewton.model.cell_text import fold_name
from detnewton.model.encoder import restore_float_type
from detnewton.model.encoding import CategoryType, Encoding, list_id_columns
from detnewton.model.id_types import IdType
from detnewton.model.ids.arrow_cells import choose_id_type
from detnewton.model.ids.identities import IDENTITY_RULES
from detnewton.readers import cells
from detnewton.readers.segment_columns import format_segment_value
from detnewton.readers.table_file import RowSpan, TableFile, read_column_parts

MAX_SEGMENT_COUNT = 1_000_000
_CATEGORY_TYPES = dict.fromkeys([IdType.NUMBER, IdType.INTEGER], CategoryType.BOOLEAN)
_CATEGORY_ID_TYPES = None, IdType.TEXT, *_CATEGORY_TYPES
"""Their cells are compared as categories are."""


class SegmentIndex:
    """Values are compared as categories are, so 7 in one file and "7" in another are one segment."""

    def __init__(self, column_names: Sequence[str], encoding: Encoding | None) -> None:
        """`encoding` has the types of the columns that the model reads."""
        features, fields = (encoding.columns, encoding.id_fields or ()) if encoding else ((), ())
        self._category_types = {fold_name(column.name): column.category_type for column in features}
        self._id_types = {fold_name(column.name): column.id_type for column in list_id_columns(fields)}
        self.column_names = list(dict.fromkeys(column_names))
        self._segment_indices: dict[tuple[int, ...], int] = {}
        self._codes_by_text: dict[str, int] = {}
        self._codes_by_cell: dict[bytes | str | int, int] = {}

    def check_columns(self, table: TableFile) -> None:
        for name in map(table.resolve_name, self.column_names):
            if name in table.struct_types:
                example = f"{name}.{table.struct_types[name].names[0]}"
                raise InputError(
                    f"column {name!r} of --by is a struct, expected one of its fields, such as {example!r}"
                )
            if (count := [*table.schema.names, *table.vector_types].count(name)) != 1:
                raise InputError(f"column {name!r} of --by {f'occurs {count} times' if count else 'is missing'}")
            if name in table.vector_types or pa.types.is_nested(table.schema.field(name).type):
                raise InputError(f"column {name!r} of --by must have one value in each row")

    def read_segments(self, span: RowSpan) -> np.ndarray:
        """Return the segment index of each selected row."""
        columns = [self._read_codes(span, name) for name in self.column_names]
        row_indices = np.zeros(len(columns[0]), np.int64)
        for codes in columns:
            distinct, row_indices = np.unique(row_indices << 32 | codes, return_inverse=True)
        examples, known = np.empty_like(distinct), self._segment_indices
        examples[row_indices] = np.arange(len(row_indices))
        keys = zip(*(codes[examples].tolist() for codes in columns), strict=True)
        indices = np.array([known.setdefault(key, len(known)) for key in keys])
        if len(known) > MAX_SEGMENT_COUNT:
            raise InputError(f"--by {format_names(self.column_names)} gives over {MAX_SEGMENT_COUNT} segments")
        return indices[row_indices]

    def merge_segments(self) -> tuple[np.ndarray, list[dict[str, str | None]]]:
        """Return the final index of each result of `read_segments`, and each final segment's value by column.

        A column has its type in the model, or else the type that all its values show. A missing cell's value is None.
        """
        texts, columns = list(self._codes_by_text), []
        for name, codes in zip(self.column_names, zip(*self._segment_indices, strict=True), strict=True):
            id_type = self._id_types.get(key := fold_name(name))
            default_type = _CATEGORY_TYPES.get(id_type, CategoryType.TEXT) if id_type else None
            category_type = self._category_types.get(key) or default_type
            representatives = find_representatives({texts[code] for code in codes}, category_type)
            columns.append([representatives[texts[code]] or None for code in codes])
        merged: dict[tuple[str | None, ...], int] = {}
        indices = np.array([merged.setdefault(values, len(merged)) for values in zip(*columns, strict=True)])
        return indices, [dict(zip(self.column_names, values, strict=True)) for values in merged]

    def _read_codes(self, span: RowSpan, name: str) -> np.ndarray:
        parts = []
        for _, part, stored in read_column_parts(span, [name]):
            stored = stored.cast(stored.type.storage_type) if stored.type == pa.uuid() else stored
            values, indices = cells.factorize_categories(stored, name, part)
            id_type = choose_id_type(stored.type) if pa.types.is_fixed_size_binary(stored.type) else None
            if (id_type := id_type or self._id_types.get(fold_name(name))) not in _CATEGORY_ID_TYPES:
                values = map(partial(_identify_bytes, id_type), values)
            elif self._keeps_padding(name, stored, part):
                values = (escape_padding(format_cell(value)) if type(value) is bytes else value for value in values)
            is_used = np.bincount(indices) > 0
            codes = np.zeros(len(is_used), np.int64)
            codes[is_used] = list(map(self._find_code, compress(restore_float_type(values, stored), is_used.tolist())))
            parts.append(codes[indices])
        return span.take_selected(np.concatenate(parts))

    def _keeps_padding(self, name: str, stored: pa.ChunkedArray, span: RowSpan) -> bool:
        if category_type := self._category_types.get(fold_name(name)):
            return category_type is CategoryType.BINARY
        return not self._id_types.get(fold_name(name)) and cells.is_binary_column(stored, span)

    def _find_code(self, cell: Any) -> int:
        is_cacheable = type(cell) in (bytes, str, int)  # Equal cells of other types may have different texts.
        if (code := self._codes_by_cell.get(cell) if is_cacheable else None) is None:
            text = format_segment_value(cell)
            code = self._codes_by_text.setdefault(text, len(self._codes_by_text))
            if is_cacheable:
                self._codes_by_cell[cell] = code
        return code


def _identify_bytes(id_type: IdType | None, cell: Any) -> Any:
    cell = format_cell(cell) if isinstance(cell, bool) else cell
    content = cell.encode() if isinstance(cell, str) else cell
    return IDENTITY_RULES[id_type].identify_cell(content) if isinstance(content, bytes) else cell
