"""Compares the conventions with which a retrain's splits were read."""

import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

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
from detnewton.numerics.moments import ColumnMoments
from detnewton.objective.encoding import Encoding, group_feature_names
from detnewton.scheduler.split_table import SplitTable


class ConventionCheck:
    """A snapshot has one convention of each kind for a column, and a window has its newest snapshot's vectors."""

    def __init__(self, table: SplitTable) -> None:
        self._table = table
        self._added_splits: set[int] = set()
        self._splits: dict[int, dict[tuple[Convention, ...], list[int]]] = defaultdict(lambda: defaultdict(list))
        """By age."""
        self._row_counts: dict[int, Counter[Convention]] = defaultdict(Counter)
        self._errors: dict[int, str] | None = {}

    def add_splits(self, indices: Iterable[int]) -> None:
        """Their summaries must be this retrain's: an earlier one's may be those of files that were since corrected."""
        for index in set(indices) - self._added_splits:
            self._added_splits.add(index)
            if (summary := self._table.records[index].summary) and summary.conventions:
                self._splits[age := self._table.get_age(index)][summary.conventions].append(index)
                self._row_counts[age].update(dict.fromkeys(summary.conventions, summary.row_count))
                self._errors = None

    def find_errors(self) -> dict[int, str]:
        """Return the splits that contradict the others, with the causes."""
        if self._errors is None:
            self._errors, newest = {}, self._row_counts[0]
            lengths = [item for item in newest if item.kind is ConventionKind.VECTOR_LENGTH]
            required = {item: sys.maxsize + newest[item] for item in lengths}
            for age, groups in self._splits.items():
                causes = find_contradictions({**self._row_counts[age], **required})
                for conventions, indices in groups.items() if causes else ():
                    if cause := next(filter(None, map(causes.get, conventions)), None):
                        self._errors |= {index: f"file {self._get_path(age, index)}: {cause}" for index in indices}
        return self._errors

    def _get_path(self, age: int, index: int) -> str:
        return f"{self._table.snapshots[age]}/{self._table.get_split(index).file.path}".rstrip("/")


def _list_conventions(table: SplitTable, is_included: np.ndarray) -> list[Convention]:
    summaries = (table.records[index].summary for index in np.flatnonzero(is_included).tolist())
    return sorted(set().union(*{summary.conventions for summary in summaries if summary}))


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
