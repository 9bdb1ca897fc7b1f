"""Linear scores of arrays and of tables with named columns. Only Arrow and vector columns need more than NumPy."""

import math
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set, Sized
from contextlib import suppress
from functools import partial, reduce
from itertools import compress
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike

from detnewton.errors import CellError, InputError
from detnewton.model.cell_text import (
    choose_decimal,
    collect_evidence,
    describe_unproven_point,
    fold_name,
    is_point_assumed,
    list_decimals,
    parse_number,
)
from detnewton.model.frame_columns import find_frame_indices, get_frame_columns, stack_frame_numbers
from detnewton.model.terms import CategoryTerm, NumericTerm, Term, TermSet

if TYPE_CHECKING:
    from detnewton.model.ids.margins import IdScorer

# Values converted to float64 at a time, so that the copy stays in the CPU cache.
_BLOCK_VALUE_COUNT = 2**17
_MIN_FACTORIZED_ROW_COUNT = 1000
_ELEMENT_NAME = re.compile(r"(.+)\[(0|[1-9][0-9]*)\]", re.DOTALL)
_NUMBER_TYPES = {float, int, bool, np.float64, np.float32, np.int64, np.int32, np.bool_}

_DecimalRule = Callable[[Set[str]], str | None]


class Scorer:
    """A model without its intercept, prepared once for any number of calls."""

    def __init__(
        self,
        coefficients: Mapping[str, float],
        feature_terms: list[Term],
        offset_column: str | None,
        vector_lengths: Mapping[str, int],
        decimal_comma_columns: Collection[str],
    ) -> None:
        self.decimal_comma_columns = frozenset(decimal_comma_columns)
        self.vector_lengths = vector_lengths
        self.feature_terms = feature_terms
        self.terms = feature_terms if offset_column is None else [*feature_terms, NumericTerm(offset_column, 1.0)]
        self.numeric_terms = [term for term in self.terms if isinstance(term, NumericTerm)]
        self.category_terms = [term for term in self.terms if isinstance(term, CategoryTerm)]
        self._term_set, self._feature_term_set = TermSet(self.terms), TermSet(feature_terms)
        self._offset_column = offset_column
        self._feature_names = list(coefficients)
        self._coefficients = np.array(list(coefficients.values()), np.float64)

    def compute_products(self, rows: Any, offsets: ArrayLike | None, id_scorer: "IdScorer | None" = None) -> np.ndarray:
        """A table holds the input columns, which are matched by name. An array holds the features, by position."""
        term_set = self._term_set if offsets is None else self._feature_term_set
        if id_scorer is not None:
            if _get_column_names(rows) is None:
                rows = _convert_named_rows(rows, [*id_scorer.term_set.names, *term_set.names]) or rows
            products = _multiply_id_table(self, id_scorer, term_set, rows)
        elif type(rows) is dict and math.isfinite(product := _multiply_scalars(term_set.terms, rows)):
            products = np.array([product])
        elif (column_names := _get_column_names(rows)) is not None:
            products = _multiply_table(self, term_set, rows, column_names)
        elif (columns := _convert_named_rows(rows, term_set.names)) is not None:
            products = _multiply_table(self, term_set, columns, list(columns))
        elif offsets is None and self._offset_column is not None:
            raise InputError(f"the model was trained with offset column {self._offset_column!r}: pass offsets")
        else:
            products = self._multiply_matrix(_convert_to_numbers(rows, "rows"))
        return products if offsets is None else products + _convert_offsets(offsets, len(products))

    @np.errstate(invalid="ignore", over="ignore")
    def _multiply_matrix(self, rows: np.ndarray) -> np.ndarray:
        matrix, feature_count = np.atleast_2d(rows), len(self._coefficients)
        if matrix.shape[1:] != (feature_count,):
            raise InputError(f"rows must have shape (row_count, {feature_count}), got {rows.shape}")
        products, block_size = np.empty(len(matrix)), max(1, _BLOCK_VALUE_COUNT // max(1, feature_count))
        for start in range(0, len(matrix), block_size):
            block = matrix[start : start + block_size].astype(np.float64, copy=False)
            products[start : start + block_size] = block @ self._coefficients
        _check_finite(products, zip(self._feature_names, matrix.T, strict=True))
        return products


def parse_element_name(name: str) -> tuple[str, int] | None:
    """Return the vector column and the index that a feature name `NAME[i]` refers to."""
    return (match[1], int(match[2])) if (match := _ELEMENT_NAME.fullmatch(name)) else None


def fold_column_name(name: str) -> str:
    """Return `fold_name` of the stored column, which for an element `NAME[i]` is `NAME`."""
    return fold_name(element[0] if (element := parse_element_name(name)) else name)


def _get_vector_length(name: str, vector_lengths: Mapping[str, int]) -> int | None:
    return vector_lengths.get(name) or vector_lengths.get(fold_name(name))


def check_vector_length(name: str, length: int, vector_lengths: Mapping[str, int]) -> None:
    """Elements are matched by index, so those of a vector of another length may be other features."""
    if length != (expected := _get_vector_length(name, vector_lengths) or length):
        raise InputError(f"column {name!r} has vectors of {length} elements, but the model was trained on {expected}")


def compute_probabilities(margins: np.ndarray) -> np.ndarray:
    """Return the logistic function of `margins`, with full relative precision in the lower tail."""
    exponentials = np.exp(-np.abs(margins))
    probabilities: np.ndarray = np.where(margins >= 0, 1, exponentials) / (1 + exponentials)
    return probabilities


def _get_column_names(rows: Any) -> list[Any] | None:
    """Return the names of a table's columns, or None if `rows` is a plain array."""
    if isinstance(rows, Mapping):
        return list(rows)
    if isinstance(rows, np.ndarray):
        return list(rows.dtype.names) if rows.dtype.names else None
    # One row of a pandas frame is a Series, whose index holds the names. Arrow's `columns` holds the arrays.
    for attribute in ("columns", "index") if hasattr(rows, "iloc") else ("column_names", "columns"):
        if (names := getattr(rows, attribute, None)) is not None:
            return list(np.asarray(names, object).tolist() if hasattr(names, "tolist") else names)
    return None


def _convert_named_rows(rows: Any, required_names: Sequence[str]) -> dict[str, list[Any]] | None:
    """Return the columns of one row that is a sequence with names, or of a sequence of such rows or of mappings."""
    items = [rows] if _get_cell_names(rows) or not isinstance(rows, Sequence) else rows
    if not (items and (names := _get_cell_names(items[0]))):
        return None
    cell_rows = [_get_cells(item, names) for item in items]
    if len(set(names)) < len(names):
        used_names = {fold_column_name(name) for name in required_names}
        used_names |= {name[:index] for name in used_names for index, character in enumerate(name) if character == "."}
        _check_columns([name for name in names if fold_column_name(str(name)) in used_names], names)
    return dict(zip(names, map(list, zip(*cell_rows, strict=True)), strict=True))


def _get_cells(row: Any, names: list[str]) -> Any:
    """Return the cells of `row` in the order of `names`. Only a mapping may have another order."""
    if (row_names := _get_cell_names(row)) == names:
        return row.values() if isinstance(row, Mapping) else row
    if isinstance(row, Mapping) and set(row_names) == set(names) and len(row_names) == len(set(names)):
        return [row[name] for name in names]
    raise InputError(f"every row must have the first row's columns {names}")


def _get_cell_names(row: Any) -> list[str]:
    """Named tuples and SQLAlchemy's rows have `_fields`, Spark's `__fields__`, and those of `sqlite3` have `keys`.

    A Series has names only if its index has text.
    """
    if isinstance(row, Mapping):
        return list(row)
    if hasattr(row, "iloc"):
        names = list(row.index) if row.ndim == 1 else []
        return names if any(isinstance(name, str) for name in names) else []
    return list(getattr(row, "_fields", None) or getattr(row, "__fields__", None) or getattr(row, "keys", list)())


def _multiply_scalars(terms: Sequence[Term], row: dict[str, Any]) -> float:
    """Score one row without an array for each cell. Return NaN if `row` needs parsing, has columns or is invalid."""
    product = 0.0
    with suppress(KeyError, TypeError, OverflowError):
        for term in terms:
            try:
                cell = row[term.name]
            except KeyError:
                cell = reduce(dict.__getitem__, term.name.split("."), row)
            if isinstance(term, CategoryTerm):
                product += term.find_coefficient(cell)
            elif cell is not None and type(cell) not in _NUMBER_TYPES:
                return math.nan
            else:
                product += term.missing_margin if cell is None or cell != cell else term.coefficient * float(cell)
        return product
    return math.nan


def _multiply_id_table(scorer: Scorer, id_scorer: "IdScorer", term_set: TermSet, rows: Any) -> np.ndarray:
    if (column_names := _get_column_names(rows)) is None:
        raise InputError("the model has id fields, so rows must have named columns: pass a data frame or a mapping")
    products = _multiply_table(scorer, term_set, rows, column_names) if term_set.terms else None
    # A list is one row's cell only beside a scalar. Otherwise it is a column.
    is_single_row = (products is None or len(products) == 1) and (
        _has_scalar(rows, [*id_scorer.term_set.names, *term_set.names])
        if isinstance(rows, Mapping)
        else _is_single_row(rows, [])
    )
    stored = _select_columns(id_scorer.term_set, rows, column_names, scorer.vector_lengths, is_single_row or None)
    values = dict(zip(id_scorer.columns, stored, strict=True))
    for (column, cell), term in zip(values.items(), id_scorer.term_set.terms, strict=True):
        if column.edges is not None:
            values[column] = _convert_column(scorer.decimal_comma_columns, {}, term, cell)
        elif is_single_row and not _is_column_of_one_row(column.name, cell, column_names):
            values[column] = [cell.to_pylist() if hasattr(cell, "to_pylist") else cell]
    columns = id_scorer.convert_columns(values)
    row_count = columns[0].row_count if products is None else len(products)
    for column, entries in zip(values, columns, strict=True):
        if is_single_row and entries.offsets is not None and column in id_scorer.scalar_columns:
            raise InputError(f"column {column.name!r} has a list beside scalars, but had one id in each training row")
        if entries.row_count != row_count:
            raise InputError(f"column {column.name!r} must have {row_count} rows, got {entries.row_count}")
    margins = id_scorer.compute_margins(columns)
    return margins if products is None else margins + products


def _has_scalar(rows: Mapping[Any, Any], names: list[str]) -> bool:
    """Return whether one of the columns or struct fields `names` is a scalar. They are matched as in a file."""
    if any(_is_scalar(rows[name]) for name in names if name in rows):
        return True
    absent_names = {fold_name(name) for name in names if name not in rows}
    columns = {**rows, **_select_struct_fields(rows, rows.keys(), names)} if absent_names else {}
    return any(_is_scalar(values) for name, values in columns.items() if fold_name(str(name)) in absent_names)


def _is_column_of_one_row(name: str, values: Any, column_names: list[Any]) -> bool:
    """Return whether a single row's `values` are a SciPy matrix, or an element that was selected from a vector."""
    is_element = name not in column_names and parse_element_name(name) is not None and not _is_scalar(values)
    return is_element or hasattr(values, "tocsr")


def _is_scalar(values: Any) -> bool:
    if type(values) is list:
        return False
    if hasattr(values, "ndim"):
        return bool(values.ndim == 0)
    return isinstance(values, str | bytes | dict) or not isinstance(values, Sized)


def _multiply_table(scorer: Scorer, term_set: TermSet, rows: Any, column_names: list[Any]) -> np.ndarray:
    terms, names = term_set.terms, term_set.names
    convert_column = partial(_convert_column, scorer.decimal_comma_columns, {})
    indices = find_frame_indices(rows, column_names, names)
    if indices is not None and term_set.can_stack(len(rows)):
        products = _multiply_frame(term_set, rows, indices, convert_column)
        if np.isfinite(products).all():  # Otherwise the code below finds the invalid cell.
            return products
    columns = _select_columns(term_set, rows, column_names, scorer.vector_lengths)
    if hasattr(type(rows), "combine_chunks") and term_set.can_stack(len(rows)):
        columns = _convert_arrow_numbers(terms, columns)
    columns = list(map(convert_column, terms, columns))
    row_count = len(next(iter(columns), rows))
    for name, column in zip(names, columns, strict=True):
        if column.shape != (row_count,):
            raise InputError(f"column {name!r} must have shape ({row_count},), got {column.shape}")
    products = term_set.sum_columns(columns, row_count)
    optional_names = (term.name for term in terms if isinstance(term, NumericTerm) and term.allows_missing)
    _check_finite(products, zip(names, columns, strict=True), optional_names)
    return products


def _multiply_frame(
    term_set: TermSet, frame: Any, indices: np.ndarray, convert_column: Callable[[Term, Any], np.ndarray]
) -> np.ndarray:
    """Copy the numeric columns by block, and convert only the others one at a time."""
    matrix, is_set = stack_frame_numbers(frame, indices)
    if len(other_indices := np.flatnonzero(~(is_set & term_set.is_numeric))):
        terms = [term_set.terms[index] for index in other_indices.tolist()]
        columns = _convert_arrow_numbers(terms, get_frame_columns(frame, indices[other_indices]))
        matrix[other_indices] = list(map(convert_column, terms, columns))
    return term_set.sum_matrix(matrix)


def _convert_arrow_numbers(terms: Sequence[Term], columns: list[Any]) -> list[Any]:
    """Convert the numeric terms' chunked Arrow arrays together. All have one length."""
    is_selected = [
        type(term) is NumericTerm and hasattr(values, "num_chunks") for term, values in zip(terms, columns, strict=True)
    ]
    if not any(is_selected):
        return columns
    from detnewton.model.arrow_arrays import convert_numeric_columns

    converted = convert_numeric_columns(dict(compress(enumerate(columns), is_selected)))
    return list(map(converted.get, range(len(columns)), columns))


def _select_columns(
    term_set: TermSet,
    rows: Any,
    column_names: list[Any],
    vector_lengths: Mapping[str, int],
    is_single_row: bool | None = None,
) -> list[Any]:
    """Names are matched as in a file. `NAME[i]`, if it is not a column, is an element of the vector column `NAME`."""
    terms, names, present = term_set.terms, term_set.names, set(column_names)
    if len(present) == len(column_names) and present.issuperset(names):
        if (indices := find_frame_indices(rows, column_names, names)) is not None:
            return get_frame_columns(rows, indices)
        return [rows[name] for name in names]
    if fields := _select_struct_fields(rows, present, names):
        stored = {fold_column_name(name) for name in names}
        column_names = [name for name in column_names if fold_column_name(str(name)) in stored]
        rows = {name: rows[name] for name in column_names if column_names.count(name) == 1} | fields
        column_names += fields
        present = set(column_names)
    stored_names, element_indexes = dict(zip(names, names, strict=True)), {}
    if absent_names := [name for name in names if name not in present]:
        unused_names: dict[str, list[str]] = {}
        for name in present.difference(names):
            unused_names.setdefault(fold_name(str(name)), []).append(name)

        def resolve_name(name: str) -> str:
            matches = unused_names.get(fold_name(name), [])
            return matches[0] if len(matches) == 1 else name

        for name in absent_names:
            stored_names[name], element = resolve_name(name), parse_element_name(name)
            if stored_names[name] in present:
                del unused_names[fold_name(name)]
            elif element and resolve_name(element[0]) in present:
                stored_names[name], element_indexes[name] = resolve_name(element[0]), element[1]
    _check_columns(list(stored_names.values()), column_names)
    vector_names = {stored_names[key] for key in element_indexes}
    vectors = {}
    if vector_names:
        is_single_row = is_single_row or _is_single_row(
            rows, [name for name in stored_names.values() if name not in vector_names]
        )
        typed_terms = (term for term in terms if isinstance(term, CategoryTerm) and term.column.category_type)
        typed_names = {stored_names[term.name] for term in typed_terms}
        for name in vector_names:
            vectors[name] = _convert_to_elements(rows[name], name, vector_lengths, is_single_row, name in typed_names)
    columns = []
    for name in names:
        stored_name = stored_names[name]
        try:
            columns.append(
                vectors[stored_name][element_indexes[name]] if name in element_indexes else rows[stored_name]
            )
        except IndexError:
            raise InputError(f"the model needs {name!r}, but the vectors in {stored_name!r} are shorter") from None
    return columns


def _select_struct_fields(rows: Any, column_names: Set[Any], names: list[str]) -> dict[str, Any]:
    """Return the values of the absent columns `PARENT.FIELD` that are fields of a struct, or vectors in one."""
    if not (dotted_names := {name for name in names if "." in name and name not in column_names}):
        return {}
    from detnewton.model.struct_fields import select_fields

    dotted_names |= {element[0] for element in map(parse_element_name, dotted_names) if element}
    return select_fields(rows, column_names, dotted_names - column_names)


def _is_single_row(rows: Any, scalar_names: list[str]) -> bool | None:
    """Return whether `rows` holds cells rather than columns, or None if its `scalar_names` do not show that."""
    if not isinstance(rows, Mapping):
        return getattr(rows, "ndim", None) == (1 if hasattr(rows, "iloc") else 0)
    if not scalar_names:
        return None
    values = rows[scalar_names[0]]
    if _is_scalar(values):
        return True
    return None if len(values) == 1 else False


def _convert_column(
    decimal_comma_columns: Collection[str], names_by_decimal: dict[str, str], term: Term, values: Any
) -> np.ndarray:
    """`names_by_decimal` collects a column with a decimal comma and one with an assumed point in the same call."""
    if isinstance(term, NumericTerm):
        if type(values) is np.ndarray and values.ndim and values.dtype.kind in "biuf":
            return values
        had_comma = bool(decimal_comma_columns) and fold_name(term.name) in decimal_comma_columns

        def find_decimal(evidence: Set[str]) -> str | None:
            decimal = choose_decimal(evidence) if list_decimals(evidence) or not had_comma else None
            if decimal and (decimal == "," or is_point_assumed(evidence)):
                names_by_decimal[decimal] = term.name
                if len(names_by_decimal) > 1:
                    raise InputError(
                        describe_unproven_point(names_by_decimal[","], names_by_decimal["."], "pass numbers")
                    )
            return decimal

        return np.atleast_1d(_convert_to_numbers(values, f"column {term.name!r}", find_decimal))
    try:
        cells, indices = _factorize_cells(values)
        return term.encoder.encode_cells(cells, indices if isinstance(indices, np.ndarray) else None, values)
    except CellError as error:
        raise InputError(f"{error} (row index {error.row_index})") from None
    except (TypeError, NotImplementedError) as error:
        raise InputError(f"column {term.name!r} must hold categories: {error}") from error


def _factorize_cells(values: Any) -> tuple[Sequence[Any], np.ndarray | slice]:
    """Return Python values and each row's index among them. NumPy would convert integers with nulls to floats."""
    if hasattr(values, "dictionary_encode") and len(values) >= _MIN_FACTORIZED_ROW_COUNT:
        from detnewton.model.arrow_arrays import factorize_column

        distinct_values, row_indices = factorize_column(values)
        return list(distinct_values), row_indices
    if type(values).__name__ == "Categorical" and len(categories := values.categories) <= len(values):
        return [None, *np.asarray(categories.array, object).tolist()], np.add(values.codes, 1, dtype=np.intp)
    if (
        type(values) is np.ndarray
        and values.ndim == 1
        and values.dtype.kind in "biuf"
        and len(values) >= _MIN_FACTORIZED_ROW_COUNT
    ):
        distinct = np.unique(values)
        return distinct.tolist(), distinct.searchsorted(values)
    if (
        hasattr(values, "factorize")
        and len(values) >= _MIN_FACTORIZED_ROW_COUNT
        and not _holds_objects(values)
        and not str(values.dtype).startswith(("decimal32", "decimal64"))  # Arrow has no kernel for them.
    ):
        indices, distinct = values.factorize()
        return [None, *distinct.tolist()], indices + 1
    method = next((name for name in ("to_pylist", "to_list", "tolist") if hasattr(values, name)), None)
    cells = getattr(values, method)() if method else values
    return cells if isinstance(cells, list | tuple | range) else [cells], slice(None)


def _holds_objects(values: Any) -> bool:
    """Among Python objects, pandas merges the decimals 1.1 and 1.10, and 2.2 compares text only up to a NUL."""
    return str(getattr(values.dtype, "storage", values.dtype)) in ("object", "python")


def _convert_to_numbers(values: Any, description: str, find_decimal: _DecimalRule = choose_decimal) -> np.ndarray:
    """Return `values` as a boolean, integer or floating-point array, with NaN for a missing cell."""
    try:
        if hasattr(getattr(values, "type", None), "index_type"):  # NumPy loses the nulls of an Arrow dictionary.
            values = values.cast(values.type.value_type)
        array = np.ma.filled(values.astype(float), np.nan) if np.ma.isMaskedArray(values) else np.asarray(values)
        if array.dtype.kind in "OSTU":
            cells, indices = _factorize_cells(values if array.ndim == 1 else array.ravel())
            array = _parse_cells(cells, find_decimal)[indices].reshape(array.shape)
    except (TypeError, ValueError, OverflowError, NotImplementedError) as error:
        raise InputError(f"{description} must hold numbers: {error}") from error
    if array.dtype.kind not in "biuf":
        raise InputError(f"{description} must hold numbers, got type {array.dtype}")
    return array


def _parse_cells(cells: Sequence[Any], find_decimal: _DecimalRule) -> np.ndarray:
    texts = {
        cell: cell.decode() if isinstance(cell, bytes) else cell for cell in cells if isinstance(cell, str | bytes)
    }
    decimal = find_decimal(collect_evidence(texts.values()))
    numbers = {cell: parse_number(text, decimal) for cell, text in texts.items()}
    # pandas has a null of its own, which NumPy cannot convert.
    return np.array([None if type(cell).__name__ == "NAType" else numbers.get(cell, cell) for cell in cells], float)


def _convert_to_elements(
    values: Any, name: str, vector_lengths: Mapping[str, int], is_single_row: bool | None, has_typed_categories: bool
) -> Any:
    """Return an object whose item `i` holds element `i` of each vector. `values` may also be a single vector."""
    from detnewton.model.vectors import VectorColumn, check_categorical_vector, convert_to_elements

    try:
        elements, length = convert_to_elements(values, is_single_row, _get_vector_length(name, vector_lengths))
    except (TypeError, ValueError, InputError) as error:
        row = f" at row index {error.row_index}" if hasattr(error, "row_index") else ""
        raise InputError(f"column {name!r} must hold numeric vectors of one length{row}: {error}") from error
    if length is not None:
        check_vector_length(name, length, vector_lengths)
    if has_typed_categories and isinstance(elements, VectorColumn):
        check_categorical_vector(name, elements.type)
    return elements


def _convert_offsets(offsets: ArrayLike, row_count: int) -> np.ndarray:
    values = _convert_to_numbers(offsets, "offsets")
    if values.shape not in ((), (row_count,)):
        raise InputError(f"offsets must be one number or have shape ({row_count},), got {values.shape}")
    values = np.broadcast_to(values, row_count)
    _check_finite(values, [("offsets", values)])
    return values


def _check_finite(
    products: np.ndarray, columns: Iterable[tuple[str, np.ndarray]], optional_names: Iterable[str] = ()
) -> None:
    """A non-finite value makes its row's product non-finite, so only that row has to be searched."""
    is_finite = np.isfinite(products)
    if is_finite.all():
        return
    row_index, optional = int(is_finite.argmin()), set(optional_names)
    for name, column in columns:
        if np.isinf(column[row_index]) or (np.isnan(column[row_index]) and name not in optional):
            cause = "NaN or null" if np.isnan(column[row_index]) else "infinite"
            raise InputError(f"column {name!r} is {cause} at row index {row_index}")
    raise InputError(f"the margin overflows at row index {row_index}")


def _check_columns(required_names: Sequence[str], column_names: Sequence[Any]) -> None:
    """Raise `InputError` unless each of `required_names` occurs exactly once in `column_names`."""
    counts = Counter(column_names)
    if missing_names := [name for name in required_names if counts[name] == 0]:
        suffix = f" and {len(missing_names) - 5} more" if len(missing_names) > 5 else ""
        raise InputError(f"the model needs the missing column {', '.join(map(repr, missing_names[:5]))}{suffix}")
    if repeated_names := [name for name in required_names if counts[name] > 1]:
        raise InputError(f"column {repeated_names[0]!r} occurs {counts[repeated_names[0]]} times")
