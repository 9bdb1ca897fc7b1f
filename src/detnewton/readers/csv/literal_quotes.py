"""Detects a TSV column whose enclosing quotes may be text. See journal/bugs/readers/tsv-quotes-are-removed.md."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from detnewton.model.arrow_arrays import convert_to_arrow, convert_to_numpy
from detnewton.readers.csv.header import CsvHeader
from detnewton.readers.errors import AmbiguousEscapeError

_LITERAL_QUOTE = r'^ *(?:[^"\\ ]|\\.)(?:[^"\\]|\\.)*"'
"""A writer with quoting would enclose this cell or escape its quote."""
_ENCLOSED_CELL = r'^"[^"]+"[\r\n]*$'


class LiteralQuoteCheck:
    """Refuses a column with both `tv 55"` and `"red shoes"`, wherever they are in the file."""

    def __init__(self, header: CsvHeader, names: list[str]) -> None:
        self._field_count = len(header.names)
        indexes = {name: index for index, name in enumerate(header.names)}
        self._column_indexes = {name: indexes[name] for name in names}
        self._first_lines: dict[str, dict[str, int]] = {name: {} for name in names}
        """By column and pattern."""

    def check_rows(self, lines: pa.Array, line_numbers: np.ndarray) -> None:
        """Each of `lines` is a whole row. Those with a tab inside a cell are skipped."""
        if not len(line_indexes := pc.indices_nonzero(pc.match_substring(lines, '"'))):
            return
        rows = pc.split_pattern(lines.take(line_indexes), "\t")
        offsets = convert_to_numpy(rows.offsets, np.dtype(np.int32), 0)
        row_indexes = np.flatnonzero(np.diff(offsets) == self._field_count)
        line_numbers = line_numbers[convert_to_numpy(line_indexes, np.dtype(np.uint64), 0)[row_indexes]]
        for name, column_index in self._column_indexes.items():
            cells = rows.values.take(convert_to_arrow(offsets[row_indexes] + column_index))
            first_lines = self._first_lines[name]
            for pattern in {_LITERAL_QUOTE, _ENCLOSED_CELL} - first_lines.keys():
                if len(indexes := pc.indices_nonzero(pc.match_substring_regex(cells, pattern))):
                    first_lines[pattern] = line_numbers[indexes[0].as_py()]
            if len(first_lines) == 2:
                raise AmbiguousEscapeError(
                    f"column {name!r} has a quote in an unquoted cell on line {first_lines[_LITERAL_QUOTE]}, so the "
                    f"quotes around its cell on line {first_lines[_ENCLOSED_CELL]} are either quoting (--escapes none) "
                    "or text, as PostgreSQL, ClickHouse and MySQL write it: state the option, export the table as CSV "
                    "or Parquet, or exclude the column"
                )
