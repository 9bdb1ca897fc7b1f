"""The compact form in which a baseline stores a few numbers for each column or segment."""

from collections.abc import Sequence

import msgspec
import numpy as np


class NamedTable(msgspec.Struct, frozen=True, eq=False, array_like=True):
    names: list[str]
    values: np.ndarray
    """In float32, by field and then by name."""


def build_named_table(names: Sequence[str], fields: Sequence[np.ndarray], indices: np.ndarray) -> NamedTable:
    """Return the table of the entries at `indices`."""
    with np.errstate(over="ignore"):
        return NamedTable([names[index] for index in indices], np.array(fields)[:, indices].astype(np.float32).ravel())


def select_fields(table: NamedTable | None, names: Sequence[str], field_count: int) -> np.ndarray:
    """Return the values of `names` by field, with NaN for a name that `table` lacks."""
    table = table or NamedTable([], np.zeros(0))
    indices = {name: index for index, name in enumerate(table.names)}
    values = np.column_stack([table.values.reshape(field_count, -1), np.full(field_count, np.nan)])
    return values[:, [indices.get(name, -1) for name in names]]
