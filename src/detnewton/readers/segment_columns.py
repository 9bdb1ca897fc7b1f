"""Reads the columns of the setting `segments`, which the release gate checks by value."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from detnewton.model.categories import (
    InexactCategoryError,
    canonicalize_category,
    escape_padding,
    format_cell,
    format_segment_name,
)
from detnewton.model.encoding import CategoryType
from detnewton.numerics.split_rows import SegmentColumn
from detnewton.readers import cells
from detnewton.readers.table_file import RowSpan, read_column_parts

_MAX_VALUE_COUNT = 255
"""Of one column in one chunk, so that a row's code takes one byte. The most frequent values are kept."""
_MAX_VALUE_LENGTH = 100


def read_segment_parts(span: RowSpan, name: str) -> Iterator[SegmentColumn]:
    """Yield the column in consecutive parts."""
    for _, part, stored in read_column_parts(span, [name]):
        values, indices = cells.factorize_categories(stored, name, part)
        counts = part.count_selected_indices(indices)
        kept_indices = set(np.argsort(-counts, kind="stable")[:_MAX_VALUE_COUNT].tolist())
        if part.selection:
            kept_indices = {index for index in kept_indices if counts[index]}
        kept_values = (value for index, value in enumerate(values) if index in kept_indices)
        if cells.is_binary_column(stored, part):
            kept_values = (escape_padding(format_cell(value)) for value in kept_values)
        texts = list(map(format_segment_value, kept_values))
        codes = np.full(len(counts), len(texts), np.uint8)
        codes[sorted(kept_indices)] = np.arange(len(texts))
        names = [format_segment_name(name, text[:_MAX_VALUE_LENGTH]) for text in texts]
        row_codes = codes[indices]
        if (is_selected := part.is_selected) is not None:
            row_codes[~is_selected] = len(texts)
        yield SegmentColumn(names, row_codes)


def format_segment_value(cell: object) -> str:
    """Return the identity of a category, which does not depend on the file's type, or else the text of `cell`."""
    try:
        return canonicalize_category(format_cell(cell), CategoryType.TEXT)
    except (InexactCategoryError, TypeError):
        return str(cell)


def join_segment_parts(parts: list[SegmentColumn]) -> SegmentColumn:
    counts = Counter[str]()
    for part in parts:
        for name, count in zip(part.names, np.bincount(part.codes).tolist(), strict=False):
            counts[name] += count
    codes = {name: code for code, (name, _) in enumerate(counts.most_common(_MAX_VALUE_COUNT))}
    arrays = [
        np.array([*(codes.get(name, len(codes)) for name in part.names), len(codes)], np.uint8)[part.codes]
        for part in parts
    ]
    return SegmentColumn(list(codes), np.concatenate(arrays))
