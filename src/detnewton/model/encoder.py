"""The conversion of raw cells to features, for training and for scoring alike."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from itertools import repeat
from typing import Any

import numpy as np

from detnewton.errors import CellError, InputError
from detnewton.model.categories import CAST_ADVICE, InexactCategoryError, canonicalize_category, format_cell
from detnewton.model.cell_text import BOOLEAN_WORDS, MISSING_CATEGORY
from detnewton.model.encoding import CategoryType, Feature, FeatureKind, InputColumn
from detnewton.model.untyped_categories import UntypedMatcher

_CACHED_CELL_COUNT = 2**13
_MAX_CACHED_TEXT_LENGTH = 256
_PLAIN_TYPES = frozenset({str, int, type(None)})
"""Cells of these types are the same category if they are equal."""
_NARROW_FLOAT_TYPES = {"float16": np.float16, "halffloat": np.float16, "float32": np.float32, "float": np.float32}
"""By the lower-case name in NumPy, pandas, Polars or Arrow."""
_NUMBER = re.compile(r"[+-]?(?:[0-9]+[.,]?|[0-9]*[.,][0-9]+)(?:[eE][+-]?[0-9]{1,3})?")
_PANDAS_NULL_CATEGORIES = "NA", "None"
"""`pandas.read_csv` reads them as missing cells."""


class _TypedMatcher:
    """Matches a cell to the category with its identity."""

    def __init__(self, column: InputColumn, category_type: CategoryType) -> None:
        self._name, self._category_type = column.name, category_type
        identities = [self._identify_cell(category) for category in column.categories or ()]
        self.other_offset = len(identities)
        self._offsets = {identity: offset for offset, identity in enumerate(identities)}
        null_offsets = (self._offsets[text] for text in _PANDAS_NULL_CATEGORIES if text in self._offsets)
        missing_offset = self.other_offset + 1 if column.has_indicator else next(null_offsets, self.other_offset)
        self._offsets[MISSING_CATEGORY] = missing_offset
        self._identities_by_number: dict[Decimal, set[str]] = defaultdict(set)
        for identity in filter(_NUMBER.fullmatch, identities):
            self._identities_by_number[Decimal(identity.replace(",", "."))].add(identity)
        self._boolean_words = [identity for identity in identities if identity.lower() in BOOLEAN_WORDS]

    def _identify_cell(self, cell: Any) -> str:
        try:
            return canonicalize_category(format_cell(cell), self._category_type)
        except InexactCategoryError as error:
            raise InputError(f"column {self._name!r} is categorical, but {error}: {CAST_ADVICE}") from None

    def find_offset(self, cell: Any) -> int:
        identity = self._identify_cell(cell)
        if identity != MISSING_CATEGORY and not isinstance(cell, str | bytes):
            self._check_unambiguous(cell, identity)
        return self._offsets.get(identity, self.other_offset)

    def _check_unambiguous(self, cell: Any, identity: str) -> None:
        """Refuse a number or a boolean that a parser may have produced from the text of another category."""
        is_boolean = isinstance(cell, bool | np.bool_)
        numbers = self._identities_by_number.get(Decimal(int(cell) if is_boolean else identity), set())
        words = (word for word in self._boolean_words if is_boolean and BOOLEAN_WORDS[word.lower()] == cell)
        if others := numbers.union(words) - {identity}:
            raise InputError(
                f"column {self._name!r} has the {type(cell).__name__} {cell}, which may stand for its "
                f"{self._category_type} category {min(others)!r}: cast the column to {self._category_type}, "
                "spelled as in training"
            )


class _OffsetCache(dict[Any, int]):
    """By cell of `_PLAIN_TYPES`. A lookup takes a third of the time of one in a typed `lru_cache`."""

    def __init__(self, find_offset: Callable[[Any], int]) -> None:
        self._find_offset = find_offset

    def __missing__(self, cell: Any) -> int:
        offset = self._find_offset(cell)
        if len(self) >= _CACHED_CELL_COUNT:
            self.clear()
        if type(cell) is not str or len(cell) <= _MAX_CACHED_TEXT_LENGTH:
            self[cell] = offset
        return offset


class CategoryEncoder:
    """Finds the `Feature.offset` of the one feature that a cell sets. A refused cell raises `InputError`."""

    def __init__(self, column: InputColumn, matches_values: bool, is_training: bool = False) -> None:
        """`matches_values` and `is_training` apply only to a column without a `category_type`."""
        self.matcher = (
            _TypedMatcher(column, column.category_type)
            if column.category_type
            else UntypedMatcher(column, matches_values, is_training)
        )
        self.matches_values, self._is_binary = matches_values, column.category_type is CategoryType.BINARY
        self.other_offset = self.matcher.other_offset
        self._find_cached_offset = lru_cache(_CACHED_CELL_COUNT, typed=True)(self.matcher.find_offset)
        self._plain_offsets = _OffsetCache(self.matcher.find_offset)

    def find_offset(self, cell: Any) -> int:
        # The cache compares keys by value, but the decimals 1.1 and 1.10 have different spellings.
        if type(cell) is Decimal or (type(cell) in (str, bytes) and len(cell) > _MAX_CACHED_TEXT_LENGTH):
            return self.matcher.find_offset(cell)
        return self._find_cached_offset(cell)

    def encode_cells(
        self,
        cells: Iterable[Any],
        indices: np.ndarray | None = None,
        column: Any = None,
        is_selected: np.ndarray | None = None,
    ) -> np.ndarray:
        """Return the offset of each row, or raise `CellError`.

        `cells` are the Python values of the array `column`, and `indices` are those of its rows among them.
        A refused cell that no row in the mask `is_selected` has gets `other_offset`.
        """
        if self._is_binary:
            check_trailing_bytes(column)
        if type(cells) is list and len(cells) <= _CACHED_CELL_COUNT and _PLAIN_TYPES.issuperset(map(type, cells)):
            with suppress(InputError):  # The loop below finds the row, if the refused cell has one.
                known = np.fromiter(map(self._plain_offsets.__getitem__, cells), np.int32, len(cells))
                return known if indices is None else known[indices]
        row_counts = repeat(1) if indices is None else np.bincount(indices).tolist()
        selected_indices = (
            None
            if indices is None or is_selected is None
            else set(np.flatnonzero(np.bincount(indices[is_selected])).tolist())
        )
        offsets: list[int] = []
        for cell, row_count in zip(restore_float_type(cells, column), row_counts, strict=False):
            try:
                offsets.append(self.find_offset(cell) if row_count else self.other_offset)
            except InputError as error:
                if selected_indices is not None and len(offsets) not in selected_indices:
                    offsets.append(self.other_offset)
                    continue
                is_checked = True if is_selected is None else is_selected
                row_index = len(offsets) if indices is None else int(((indices == len(offsets)) & is_checked).argmax())
                raise CellError(row_index, str(error)) from None
        return np.array(offsets, np.int32)[slice(None) if indices is None else indices]


def check_trailing_bytes(column: Any) -> None:
    """Raise `TypeError` if `column` is a NumPy array of bytes that has a cell shorter than its item size."""
    if (
        isinstance(column, np.ndarray)
        and column.dtype.kind == "S"
        and (np.char.str_len(column) < column.itemsize).any()
    ):
        raise TypeError(
            f"an array of type {column.dtype} drops the trailing NUL bytes of binary cells; use type object"
        )


def restore_float_type(cells: Iterable[Any], column: Any) -> Iterable[Any]:
    """Give the Python floats among `cells` the type that they had in `column`, which determines their exact range."""
    data_type = getattr(column, "dtype" if hasattr(column, "dtype") else "type", None)
    data_type = data_type.categories.dtype if data_type is not None and str(data_type) == "category" else data_type
    data_type = getattr(data_type, "pyarrow_dtype", data_type)
    if float_type := _NARROW_FLOAT_TYPES.get(str(getattr(data_type, "value_type", data_type)).lower()):
        return (float_type(cell) if type(cell) is float else cell for cell in cells)
    return cells


def compute_feature(feature: Feature, values: np.ndarray) -> np.ndarray:
    """`values` are the result of `encode_cells`, or a numeric column with NaN for each missing cell."""
    if feature.column.categories is not None:
        return np.asarray(values == feature.offset, np.float32)
    if feature.kind is FeatureKind.MISSING:
        return np.asarray(np.isnan(values), np.float32)
    if not feature.column.has_indicator:
        return values
    origin = feature.column.origin or 0.0
    # NumPy would round a Python float to the type of `values`, but the origin may be a cell of a float64 file.
    return np.where(np.isnan(values), origin if float(np.float32(origin)) == origin else np.float64(origin), values)
