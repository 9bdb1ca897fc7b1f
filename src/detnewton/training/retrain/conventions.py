"""Compares the conventions with which a retrain's splits were read."""

import sys
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec import UNSET

from detnewton.errors import InputError
from detnewton.formats.conventions import (
    VARYING_INTEGERS,
    Convention,
    ConventionKind,
    find_contradictions,
    is_rounded_range,
)
from detnewton.model.encoding import Encoding, group_feature_names
from detnewton.numerics.moments import ColumnMoments
from detnewton.training.scheduler.split_table import SplitTable


class ConventionCheck:
    """A snapshot has one convention of each kind for a column, and a window has its newest snapshot's vectors."""

    def __init__(self, table: SplitTable) -> None:
        self._table = table
        self._is_added = np.zeros(len(table), bool)
        self._errors: dict[int, str] | None = {}

    def add_splits(self, indices: np.ndarray) -> None:
        """Their summaries must be this retrain's: an earlier one's may be those of files that were since corrected."""
        if not self._is_added[indices].all():
            self._is_added[indices], self._errors = True, None

    def find_errors(self) -> dict[int, str]:
        """Return the splits that contradict the others, with the causes."""
        if self._errors is None:
            table, self._errors = self._table, {}
            newest = table.tables[0].count_convention_rows(self._is_added[: table.offsets[1]])
            lengths = [item for item in newest if item.kind is ConventionKind.VECTOR_LENGTH]
            required = {item: sys.maxsize + newest[item] for item in lengths}
            for age, (snapshot_table, is_added) in enumerate(table.divide_by_snapshot(self._is_added)):
                if not find_contradictions(dict.fromkeys(snapshot_table.list_known_conventions(), 0) | required):
                    continue
                causes = find_contradictions(snapshot_table.count_convention_rows(is_added) | required)
                for index in (table.offsets[age] + np.flatnonzero(is_added)).tolist() if causes else ():
                    summary = table.records[index].summary
                    if summary and (cause := next(filter(None, map(causes.get, summary.conventions)), None)):
                        self._errors[index] = f"file {self._get_path(age, index)}: {cause}"
        return self._errors

    def _get_path(self, age: int, index: int) -> str:
        return f"{self._table.snapshots[age]}/{self._table.get_split(index).file.path}".rstrip("/")


def _list_conventions(table: SplitTable, is_included: np.ndarray) -> list[Convention]:
    pairs = table.divide_by_snapshot(is_included)
    return sorted(set().union(*(snapshot_table.count_convention_rows(mask) for snapshot_table, mask in pairs)))


def check_integer_ranges(
    table: SplitTable,
    is_included: np.ndarray,
    feature_names: Sequence[str],
    encoding: Encoding | None,
    moments: ColumnMoments,
) -> None:
    """Raise `InputError` for a feature whose integers, over all rows, differ by less than float64 can represent."""
    values: dict[str, set[str]] = defaultdict(set)
    for item in _list_conventions(table, is_included):
        if item.kind is ConventionKind.ROUNDED_INTEGERS:
            values[item.column].add(item.value)
    indexes = {name: index for index, name in enumerate(feature_names)}
    for name, features in group_feature_names(feature_names, encoding).items():
        if name not in values:
            continue
        smallest, largest = moments.minima[index := indexes[features[0]]], moments.maxima[index]
        # Integers that differ may have been rounded to one value.
        is_varying = len(values[name]) > 1 or VARYING_INTEGERS in values[name] or smallest < largest
        if is_varying and is_rounded_range(smallest, largest):
            raise InputError(
                f"column {name!r} has integers from about {smallest:.0f} to {largest:.0f}, whose differences float64 "
                "cannot represent; subtract its offset or exclude the column"
            )


def describe_conventions(table: SplitTable, is_included: np.ndarray) -> dict[str, object]:
    """Return the fields of a `Model` that record the conventions of the included splits."""
    conventions = _list_conventions(table, is_included)
    lengths = {item.column: int(item.value) for item in conventions if item.kind is ConventionKind.VECTOR_LENGTH}
    names = [item.column for item in conventions if (item.kind, item.value) == (ConventionKind.DECIMAL, ",")]
    return {"vector_lengths": lengths or UNSET, "decimal_comma_columns": names or UNSET}
