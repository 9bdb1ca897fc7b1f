"""Category counts and missing cells of rows, and the encoding that follows from them. See journal/encoding.md."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Mapping

import msgspec

from detnewton.errors import InputError
from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.formats.splits import SplitSize
from detnewton.objective.encoding import Encoding, InputColumn

MIN_CATEGORY_ROW_COUNT = 5
"""A category with fewer rows is rare. The rare ones train the feature that an unseen category is scored with."""
MAX_CATEGORY_LENGTH = 256
"""In characters. Longer text is always rare, which bounds the size of a profile and of a model."""
MAX_PROFILED_CATEGORY_COUNT = 2 * MAX_FEATURE_COUNT
"""For each column of one split."""


class SplitProfile(msgspec.Struct, frozen=True, kw_only=True):
    size: SplitSize
    category_counts: dict[str, dict[str, int]]
    """For every categorical column: the row counts of its most frequent categories."""
    missing_columns: list[str]
    """The columns that have a missing cell."""


def truncate_counts(counts: Mapping[str, int], limit: int) -> dict[str, int]:
    """Return `counts`, or if it exceeds `limit`, the most frequent of the categories that recur."""
    if len(counts) <= limit:
        return dict(counts)
    recurring = ((-count, category) for category, count in counts.items() if count > 1)
    return {category: -count for count, category in heapq.nsmallest(limit, recurring)}


class ProfileSum:
    """The result does not depend on the order in which profiles are added."""

    def __init__(self) -> None:
        self._category_counts: dict[str, Counter[str]] = defaultdict(Counter)
        self._missing_columns: set[str] = set()

    def add_profile(self, profile: SplitProfile) -> None:
        self._missing_columns.update(profile.missing_columns)
        for name, counts in profile.category_counts.items():
            self._category_counts[name].update(counts)

    def add_sum(self, other: "ProfileSum") -> None:
        self._missing_columns |= other._missing_columns
        for name, counts in other._category_counts.items():
            self._category_counts[name].update(counts)

    def build_encoding(self, column_names: list[str], allows_missing: bool) -> Encoding:
        """Give the features that remain within `MAX_FEATURE_COUNT` to the most frequent categories of any column."""
        indicator_count = len(self._missing_columns.intersection(column_names))
        if (spare_count := MAX_FEATURE_COUNT - len(column_names) - indicator_count) < 0:
            raise InputError(
                f"{len(column_names)} columns and {indicator_count} missing-value indicators exceed the limit of "
                f"{MAX_FEATURE_COUNT} features; exclude {-spare_count} of the columns"
            )
        categories: dict[str, list[str]] = {name: [] for name in column_names if name in self._category_counts}
        candidates = (
            (-count, category, name)
            for name in categories
            for category, count in self._category_counts[name].items()
            if count >= MIN_CATEGORY_ROW_COUNT
        )
        for _, category, name in heapq.nsmallest(spare_count, candidates):
            categories[name].append(category)
        columns = (
            InputColumn(
                name, tuple(sorted(categories[name])) if name in categories else None, name in self._missing_columns
            )
            for name in column_names
        )
        return Encoding(columns=tuple(columns), allows_missing=allows_missing)


def merge_profiles(profiles: list[SplitProfile]) -> SplitProfile:
    """Return the profile of a split from those of its files."""
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    row_count, weight_sum = (
        sum(p.size.row_count or 0 for p in profiles),
        sum(p.size.weight_sum or 0.0 for p in profiles),
    )
    counts = {name: truncate_counts(c, MAX_PROFILED_CATEGORY_COUNT) for name, c in total._category_counts.items()}
    return SplitProfile(
        size=SplitSize(row_count, weight_sum), category_counts=counts, missing_columns=sorted(total._missing_columns)
    )
