"""Category counts and missing cells of rows, and the encoding that follows from them. See journal/encoding.md."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import filterfalse

import msgspec

from detnewton.cell_text import MISSING_CATEGORY, normalize_category
from detnewton.errors import InputError
from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.formats.splits import SplitSize, sum_sizes
from detnewton.objective.encoder import find_category_value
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
    """For every categorical column: the row counts of its most frequent spellings."""
    missing_columns: list[str]
    """The columns that have a missing cell."""
    distinguished_spellings: dict[str, list[str]] | msgspec.UnsetType = msgspec.UNSET
    """Set if the counts are those of several files: the spellings whose value one file spells in several ways."""


def truncate_counts(counts: Mapping[str, int], limit: int) -> dict[str, int]:
    """Return `counts`, or if it exceeds `limit`, the most frequent of the categories that recur."""
    if len(counts) <= limit:
        return dict(counts)
    recurring = ((-count, category) for category, count in counts.items() if count > 1)
    return {category: -count for count, category in heapq.nsmallest(limit, recurring)}


class _Vocabulary:
    """The spellings of one column."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._normalized: dict[str, str] = {}
        self._values: dict[str, object] = {}
        self._distinguished_values: set[object] = set()
        """One file spells each of them in several ways, such as 1.1 and 1.10, so storage is not the cause."""

    def add_counts(self, counts: Mapping[str, int], distinguished_spellings: list[str] | None) -> None:
        for spelling in filterfalse(self.counts.__contains__, counts):
            self._normalized[spelling] = category = normalize_category(spelling)
            self._values[category] = find_category_value(category)
        self.counts.update(counts)
        spellings = counts if distinguished_spellings is None else distinguished_spellings
        value_counts = Counter(map(self._values.__getitem__, set(map(self._normalized.__getitem__, spellings))))
        self._distinguished_values.update(value for value, count in value_counts.items() if count > 1)

    def is_distinguished(self, spelling: str) -> bool:
        return self._values[self._normalized[spelling]] in self._distinguished_values

    def add_vocabulary(self, other: "_Vocabulary") -> None:
        self.counts.update(other.counts)
        self._normalized |= other._normalized
        self._values |= other._values
        self._distinguished_values |= other._distinguished_values

    def group_spellings(self) -> tuple[list[list[str]], list[str]]:
        """Return the spellings of each category, the most frequent first, and those of a missing cell."""
        has_text = any(isinstance(value, str) for value in self._values.values())
        groups: dict[object, list[str]] = defaultdict(list)
        for spelling in sorted(self.counts, key=lambda spelling: (-self.counts[spelling], spelling)):
            category = self._normalized[spelling]
            value = self._values[category]
            is_literal = has_text or (value is not None and value in self._distinguished_values)
            groups[category if is_literal and category != MISSING_CATEGORY else value].append(spelling)
        missing_spellings = groups.pop(None, [])
        return list(groups.values()), missing_spellings


class ProfileSum:
    """The result does not depend on the order in which profiles are added."""

    def __init__(self) -> None:
        self._vocabularies: dict[str, _Vocabulary] = defaultdict(_Vocabulary)
        self._missing_columns: set[str] = set()

    def add_profile(self, profile: SplitProfile) -> None:
        self._missing_columns.update(profile.missing_columns)
        for name, counts in profile.category_counts.items():
            self._vocabularies[name].add_counts(counts, (profile.distinguished_spellings or {}).get(name))

    def add_sum(self, other: "ProfileSum") -> None:
        self._missing_columns |= other._missing_columns
        for name, vocabulary in other._vocabularies.items():
            self._vocabularies[name].add_vocabulary(vocabulary)

    def build_encoding(self, column_names: list[str], allows_missing: bool) -> Encoding:
        """Give the features that remain within `MAX_FEATURE_COUNT` to the most frequent categories of any column."""
        candidates, aliases = [], {}
        for name in self._vocabularies.keys() & column_names:
            vocabulary = self._vocabularies[name]
            groups, aliases[name] = vocabulary.group_spellings()
            for spellings in groups:
                if (count := sum(vocabulary.counts[spelling] for spelling in spellings)) >= MIN_CATEGORY_ROW_COUNT:
                    candidates.append((-count, spellings, name))
        missing_columns = {name for name in column_names if name in self._missing_columns or aliases.get(name)}
        if (spare_count := MAX_FEATURE_COUNT - len(column_names) - len(missing_columns)) < 0:
            raise InputError(
                f"{len(column_names)} columns and {len(missing_columns)} missing-value indicators exceed the limit of "
                f"{MAX_FEATURE_COUNT} features; exclude {-spare_count} of the columns"
            )
        categories: dict[str, list[str]] = {name: [] for name in aliases}
        for _, spellings, name in heapq.nsmallest(spare_count, candidates):
            categories[name].append(spellings[0])
            aliases[name] += spellings[1:]
        columns = (
            InputColumn(
                name,
                tuple(sorted(categories[name])) if name in categories else None,
                name in missing_columns,
                tuple(sorted(aliases.get(name, [])[:MAX_FEATURE_COUNT])),
            )
            for name in column_names
        )
        return Encoding(columns=tuple(columns), allows_missing=allows_missing, matches_values=True)


def merge_profiles(profiles: list[SplitProfile]) -> SplitProfile:
    """Return the profile of a split from those of its files."""
    if len(profiles) == 1:
        return profiles[0]
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    counts = {name: truncate_counts(v.counts, MAX_PROFILED_CATEGORY_COUNT) for name, v in total._vocabularies.items()}
    return SplitProfile(
        size=sum_sizes([profile.size for profile in profiles]),
        category_counts=counts,
        missing_columns=sorted(total._missing_columns),
        distinguished_spellings={
            name: list(filter(v.is_distinguished, counts[name])) for name, v in total._vocabularies.items()
        },
    )
