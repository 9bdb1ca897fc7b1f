"""What a model's id fields add to the margins."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from detnewton.errors import CellError, InputError
from detnewton.model.encoding import IdColumn, IdField, list_id_columns
from detnewton.model.ids.cells import NUMPY_HASHER, IdCells, KeyHasher, PackedTexts, compute_item_keys
from detnewton.model.ids.coefficients import IdCoefficients
from detnewton.model.ids.decimal_scales import build_scored_entries, compute_rescaled_margins
from detnewton.model.ids.fields import (
    FieldEntries,
    convert_id_column,
    cross_entries,
    expand_items,
    iterate_cross_blocks,
)
from detnewton.model.ids.integer_ids import require_integer_ids
from detnewton.model.terms import NumericTerm, TermSet

_BLOCK_KEY_COUNT = 2**13
"""Searched at a time, so that the cache lines of one step are still cached in the next."""


class ScoringFunctions(NamedTuple):
    hasher: KeyHasher = NUMPY_HASHER
    search_kernel: Callable[..., None] | None = None


class IdScorer:
    def __init__(
        self, fields: Sequence[IdField], coefficients: IdCoefficients, load_functions: Callable[[], ScoringFunctions]
    ) -> None:
        self.fields, self.columns = fields, list_id_columns(fields)
        self.term_set = TermSet([NumericTerm(column.name, 0.0) for column in self.columns])
        """It selects `columns` from a table."""
        self.scalar_columns = {IdColumn(field.name) for field in fields}.intersection(self.columns)
        """Those that are known to have had one id in each training row."""
        self.scalar_columns.update(column for column in self.columns if column.id_type and not column.is_list)
        self._coefficients, self._load_functions = coefficients, load_functions
        self._column_indices = [list(map(self.columns.index, field.columns)) for field in fields]
        trained_fields = [field for field, count in zip(fields, coefficients.id_counts, strict=True) if count]
        self.trained_names = {column.name for column in list_id_columns(trained_fields)}
        """The columns that have a coefficient. Any other was null in training, so its type says nothing."""

    def _choose_functions(self, cell_count: int) -> ScoringFunctions:
        """A program whose columns have one cell does not pay for loading the kernels."""
        return self._load_functions() if cell_count > 1 else ScoringFunctions()

    def convert_columns(self, values: Mapping[IdColumn, Any]) -> list[FieldEntries]:
        """`values` has the cells of some columns. Those of a column with `edges` are an array of numbers."""
        converted = {}
        for column, cells in values.items():
            try:
                item = convert_id_column(column, cells)
                if column.is_integer and column.name in self.trained_names and isinstance(item, IdCells):
                    item = require_integer_ids(item)
                converted[column] = item
            except CellError as error:
                raise InputError(f"column {column.name!r}: {error} (row index {error.row_index})") from None
            except (TypeError, ValueError, NotImplementedError) as error:
                raise InputError(f"column {column.name!r} must hold ids: {error}") from error
        return self.hash_columns(converted)

    def hash_columns(self, converted: Mapping[IdColumn, IdCells | FieldEntries]) -> list[FieldEntries]:
        cells = {column.name: item for column, item in converted.items() if isinstance(item, IdCells)}
        for name in self._coefficients.leading_zero_columns:
            if name in cells and cells[name].has_numbers:
                raise InputError(
                    f"column {name!r} has numbers, but some of its ids had leading zeros in training, such as 007: "
                    "read the column as text"
                )
        for column, item in converted.items():
            if (
                item.offsets is not None
                and column.id_type
                and not column.is_list
                and np.diff(item.offsets).max(initial=0) > 1
            ):
                raise InputError(f"column {column.name!r} has a list of ids, but had one id in each training row")
        items = next((item.items for item in cells.values()), ())
        hasher = self._choose_functions(items.text_count if isinstance(items, PackedTexts) else len(items)).hasher
        keys = iter(compute_item_keys(list(cells.values()), hasher))
        return [
            build_scored_entries(item, next(keys)) if isinstance(item, IdCells) else item for item in converted.values()
        ]

    def compute_margins(self, columns: Sequence[FieldEntries]) -> np.ndarray:
        """Return the float64 sum of all fields. `columns` has the entries of each of `self.columns`."""
        table, margins, scalar_keys = self._coefficients.get_table(), np.zeros(columns[0].row_count), {}
        hasher, kernel = self._choose_functions(len(margins))
        for index, sources in enumerate(self._column_indices):
            parts = [columns[source] for source in sources]
            if parts[0].number_texts is not None or parts[-1].number_texts is not None:
                search = partial(table.find_coefficients, field_indices=np.array([index]), search_kernel=kernel)
                margins += compute_rescaled_margins(parts, search, hasher)
            if all(part.offsets is None for part in parts):
                scalar_keys[index] = (cross_entries(*parts) if len(parts) > 1 else parts[0]).keys
                continue
            for start, entries in iterate_cross_blocks(*parts) if len(parts) > 1 else [(0, parts[0])]:
                terms = table.find_coefficients(entries.keys, np.array([index]), kernel).astype(np.float64)
                terms *= 1.0 if entries.values is None else entries.values
                sums = np.bincount(entries.find_row_indices(), terms, entries.row_count)
                margins[start : start + len(sums)] += sums
        if scalar_keys:
            keys = np.concatenate(list(scalar_keys.values())).reshape(len(scalar_keys), len(margins))
            indices, step = np.array(list(scalar_keys))[:, None], _BLOCK_KEY_COUNT // len(keys) + 1
            for start in range(0, len(margins), step):
                terms = table.find_coefficients(keys[:, start : start + step], indices, kernel)
                margins[start : start + step] += terms.sum(axis=0, dtype=np.float64)
        return margins

    def find_seen_cells(self, column: IdColumn, cells: IdCells) -> np.ndarray:
        """Return whether each entry of `cells` has a coefficient in the field that consists of `column`."""
        keys = expand_items(cells, *compute_item_keys([cells]))
        for index, field in enumerate(self.fields):
            if field.columns == (column,):
                return np.asarray(self._coefficients.get_table().find_coefficients(keys, np.array([index])) != 0)
        return np.zeros(len(keys), bool)

    def find_coefficient(self, field_name: str, cells: Sequence[Any]) -> float:
        names = [field.name for field in self.fields]
        if field_name not in names:
            raise InputError(f"the model has no id field {field_name!r}; its fields are {names}")
        columns = self.fields[index := names.index(field_name)].columns
        if len(cells) != len(columns) or any(np.ndim(cell) for cell in cells):
            raise InputError(f"field {field_name!r} needs {len(columns)} scalar values, got {list(cells)}")
        values = {
            IdColumn(column.name, column.edges, id_type=column.id_type, is_integer=column.is_integer): [cell]
            if column.edges is None
            else np.array([cell], float)
            for column, cell in zip(columns, cells, strict=True)
        }
        parts = self.convert_columns(values)
        search = partial(self._coefficients.get_table().find_coefficients, field_indices=np.array([index]))
        coefficients = search((cross_entries(*parts) if len(parts) > 1 else parts[0]).keys)
        return float((coefficients + compute_rescaled_margins(parts, search, NUMPY_HASHER))[0])
