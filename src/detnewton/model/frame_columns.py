"""The columns of a pandas frame, from its internal arrays. It imports no pandas. See
journal/decisions/frame-scoring.md.

Every public accessor builds a Series, which takes far longer than scoring 200 of its cells.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

_MASKED_ARRAY_NAMES = "FloatingArray", "IntegerArray", "BooleanArray"
_ARROW_ARRAY_NAMES = "ArrowExtensionArray", "ArrowStringArray"


def find_frame_indices(rows: Any, column_names: list[Any], names: Sequence[str]) -> np.ndarray | None:
    """Return the index of each of `names`, if `rows` is a pandas frame that has them all and repeats no column."""
    if not hasattr(type(rows), "_get_column_array"):
        return None
    index_by_name = dict(zip(column_names, range(len(column_names)), strict=True))
    try:
        indices = np.fromiter(map(index_by_name.__getitem__, names), np.intp, len(names))
    except KeyError:
        return None
    return indices if len(index_by_name) == len(column_names) else None


def get_frame_columns(frame: Any, indices: np.ndarray) -> list[Any]:
    """Return a NumPy array, an Arrow array, a Categorical, a nullable array or else a Series for each column."""
    manager, columns = frame._mgr, []
    blocks, locations = manager.blocks, (manager.blknos[indices].tolist(), manager.blklocs[indices].tolist())
    for index, block_index, offset in zip(indices.tolist(), *locations, strict=True):
        values = blocks[block_index].values
        if type(values) is np.ndarray:
            columns.append(values[offset])
        elif (type_name := type(values).__name__) in _ARROW_ARRAY_NAMES:
            columns.append(values.__arrow_array__())
        else:
            columns.append(values if type_name in (*_MASKED_ARRAY_NAMES, "Categorical") else frame.iloc[:, index])
    return columns


def stack_frame_numbers(frame: Any, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return a float64 matrix with a row for each column, and whether each row was set.

    Those of NumPy's and of the nullable numeric types are set, with NaN for a null.
    """
    manager = frame._mgr
    order = manager.blknos[indices].argsort(kind="stable")
    blocks, block_indices, offsets = manager.blocks, manager.blknos[indices[order]], manager.blklocs[indices[order]]
    bounds = block_indices.searchsorted(np.arange(len(blocks) + 1))
    plain_blocks, masked_blocks = {}, {}
    for index in np.flatnonzero(bounds[1:] > bounds[:-1]).tolist():
        values = blocks[index].values
        if type(values) is not np.ndarray:
            if type(values).__name__ in _MASKED_ARRAY_NAMES:
                masked_blocks[index] = values
        elif values.dtype.kind in "biuf":
            plain_blocks[index] = values if len(values) == 1 else values[offsets[bounds[index] : bounds[index + 1]]]
    matrix, is_set = np.empty((len(indices), len(frame))), np.zeros(len(indices), bool)

    def set_rows(selected_blocks: dict[int, Any], values: np.ndarray) -> None:
        is_selected = np.zeros(len(blocks), bool)
        is_selected[np.fromiter(selected_blocks, np.intp)] = True
        row_indices = order[is_selected[block_indices]]
        matrix[row_indices], is_set[row_indices] = values, True

    if parts := list(plain_blocks.values()):
        set_rows(plain_blocks, parts[0] if len(parts) == 1 else np.concatenate(parts, dtype=np.float64))
    if parts := list(masked_blocks.values()):
        values = np.array([part._data for part in parts], np.float64)
        values[np.array([part._mask for part in parts])] = np.nan
        set_rows(masked_blocks, values)
    return matrix, is_set
