"""Reading of named columns in batches, for scoring."""

from collections.abc import Iterator, Sequence

import numpy as np

from detnewton.data import cells
from detnewton.data.columns import check_columns
from detnewton.data.errors import translate_read_errors
from detnewton.data.snapshots import find_files
from detnewton.data.tables import RowSpan, open_table

_BATCH_CELL_COUNT = 2**21


def read_batches(uri: str, column_names: Sequence[str]) -> Iterator[np.ndarray]:
    """Yield finite float64 arrays (row_count, len(column_names)) in row order, from a file or a directory of files."""
    names = list(column_names)
    for file in find_files(uri):
        with translate_read_errors(f"file {file.path}"):
            table = open_table(file)
            check_columns(table, names)
            for span in table.read_spans(list(dict.fromkeys(names))):
                yield from _read_span(span, names)


def _read_span(span: RowSpan, names: list[str]) -> Iterator[np.ndarray]:
    unique_names = list(dict.fromkeys(names))
    columns = dict(zip(unique_names, cells.read_values(span, unique_names), strict=True))
    for name, values in columns.items():
        cells.check_finite(values, name, span)
    step = _BATCH_CELL_COUNT // len(names)
    for start in range(0, span.row_count, step):
        yield np.array([columns[name][start : start + step] for name in names], np.float64).T
