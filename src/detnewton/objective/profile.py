"""Category counts and missing cells of rows, and the encoding that follows from them.

See journal/decisions/encoding.md.
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress

import msgspec

from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.formats.splits import SplitSize, sum_sizes
from detnewton.model.categories import TEXT_CELL, InexactCategoryError, canonicalize_category, resolve_category_type
from detnewton.model.cell_text import BOOLEAN_WORDS, MISSING_CATEGORY, is_missing_number
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from detnewton.objective.buckets import SampleSum
from detnewton.objective.column_sketch import SketchSum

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
    sketches: dict[str, bytes] = {}
    """By numeric column, if missing cells are allowed."""
    order_statistics: dict[str, bytes] = {}
    """Of the columns of `sketches`."""
    samples: dict[str, bytes] = {}
    """By column of the setting `bucket`."""
    binary_columns: list[str] = []
    """The categorical columns that have a binary type."""
    extra_columns: list[str] = []
    """If missing cells are allowed: those that the settings select, but that were not profiled, such as ids."""
    complete_columns: list[str] | None = None
    """The columns whose every cell counts in this profile, or None for all. The others seem to have no missing cell."""


def truncate_counts(counts: Mapping[str, int], limit: int) -> dict[str, int]:
    """Return `counts`, or if it exceeds `limit`, the most frequent of the categories that recur."""
    if len(counts) <= limit:
        return dict(counts)
    recurring = ((-count, category) for category, count in counts.items() if count > 1)
    return {category: -count for count, category in heapq.nsmallest(limit, recurring)}


def _count_categories(counts: Mapping[str, int], category_type: CategoryType) -> Counter[str]:
    """Sum `counts` by identity. An integer is named by its digits, and any other category by its commonest spelling."""
    names, totals = {MISSING_CATEGORY: MISSING_CATEGORY}, Counter[str]()
    for spelling in sorted(counts, key=lambda spelling: (-counts[spelling], spelling)):
        with suppress(InexactCategoryError):  # Loading refuses the cell, and names its file and row.
            identity = canonicalize_category(spelling, category_type)
            is_word = (
                category_type not in (CategoryType.INTEGER, CategoryType.BOOLEAN)
                or spelling.strip().lower() in BOOLEAN_WORDS
            )
            totals[names.setdefault(identity, spelling if is_word else identity)] += counts[spelling]
    return totals


def _choose_category_type(counts: Mapping[str, int]) -> CategoryType:
    """Rare texts decide only if there are no others, because a profile may omit them."""
    totals = _count_categories(counts, CategoryType.TEXT)
    texts = [text for text in totals if not is_missing_number(text)]
    return resolve_category_type([text for text in texts if totals[text] >= MIN_CATEGORY_ROW_COUNT] or texts)


class ProfileSum:
    """The result does not depend on the order in which profiles are added."""

    def __init__(self) -> None:
        self._counts: dict[str, Counter[str]] = defaultdict(Counter)
        self._missing_columns: set[str] = set()
        self._complete_columns: set[str] | None = None
        self._binary_columns: set[str] = set()
        self.extra_columns: set[str] = set()
        self.sketches = SketchSum()
        self.sample_sum = SampleSum()

    def add_profile(self, profile: SplitProfile) -> None:
        self._missing_columns.update(profile.missing_columns)
        self._restrict_complete_columns(profile.complete_columns)
        for name, counts in profile.category_counts.items():
            self._counts[name].update(counts)
        self._binary_columns.update(profile.binary_columns)
        self.extra_columns.update(profile.extra_columns)
        self.sketches.add_columns(profile.sketches)
        self.sketches.order_statistics.add_columns(profile.order_statistics)
        self.sample_sum.add_samples(profile.samples)

    def add_sum(self, other: "ProfileSum") -> None:
        self._missing_columns |= other._missing_columns
        self._restrict_complete_columns(other._complete_columns)
        for name, counts in other._counts.items():
            self._counts[name].update(counts)
        self._binary_columns |= other._binary_columns
        self.sketches.add_columns(other.sketches.merge_columns())
        self.sketches.order_statistics.add_columns(other.sketches.order_statistics.merge_columns())
        self.sample_sum.add_samples(other.sample_sum.samples)

    def _restrict_complete_columns(self, names: Collection[str] | None) -> None:
        if names is not None:
            known = self._complete_columns
            self._complete_columns = set(names) if known is None else known.intersection(names)

    def get_missing_columns(self) -> set[str]:
        return self._missing_columns

    def has_complete_columns(self, names: Collection[str]) -> bool:
        """Return whether every added profile has counted all cells of the columns `names`."""
        return self._complete_columns is None or self._complete_columns.issuperset(names)

    def build_profile(self, size: SplitSize) -> SplitProfile:
        """Return one profile that adds the same to another sum as the added profiles would."""
        return SplitProfile(
            size=size,
            category_counts={name: dict(counts) for name, counts in self._counts.items()},
            missing_columns=sorted(self._missing_columns),
            sketches=self.sketches.merge_columns(),
            order_statistics=self.sketches.order_statistics.merge_columns(),
            samples=self.sample_sum.samples,
            binary_columns=sorted(self._binary_columns),
            extra_columns=sorted(self.extra_columns),
            complete_columns=None if self._complete_columns is None else sorted(self._complete_columns),
        )

    def _has_binary_categories(self, name: str) -> bool:
        """Some writers store text as binary, so only a category that cannot be text counts, and no rare one.

        A cell of only NULs may be blank text.
        """
        spellings = (spelling for spelling, count in self._counts[name].items() if count >= MIN_CATEGORY_ROW_COUNT)
        return name in self._binary_columns and any(s.strip("\0") and not TEXT_CELL.fullmatch(s) for s in spellings)

    def build_encoding(self, column_names: list[str], allows_missing: bool) -> Encoding:
        """Give the features that remain within `MAX_FEATURE_COUNT` to the most frequent categories of any column."""
        types = {
            name: CategoryType.BINARY
            if self._has_binary_categories(name)
            else _choose_category_type(self._counts[name])
            for name in self._counts.keys() & column_names
        }
        candidates, missing_columns = [], self._missing_columns.intersection(column_names)
        for name, category_type in types.items():
            totals = _count_categories(self._counts[name], category_type)
            if totals.pop(MISSING_CATEGORY, 0):
                missing_columns.add(name)
            candidates += [(-count, text, name) for text, count in totals.items() if count >= MIN_CATEGORY_ROW_COUNT]
        if (spare_count := MAX_FEATURE_COUNT - len(column_names) - len(missing_columns)) < 0:
            raise InputError(
                f"{len(column_names)} columns and {len(missing_columns)} missing-value indicators exceed the limit of "
                f"{MAX_FEATURE_COUNT} features; exclude {-spare_count} of the columns"
            )
        categories: dict[str, list[str]] = {name: [] for name in types}
        for _, category, name in heapq.nsmallest(spare_count, candidates):
            categories[name].append(category)
        columns = (
            InputColumn(
                name,
                tuple(sorted(categories[name])) if name in categories else None,
                name in missing_columns,
                category_type=types.get(name),
            )
            for name in column_names
        )
        return Encoding(columns=tuple(columns), allows_missing=allows_missing, matches_values=True)


def truncate_profile(profile: SplitProfile, max_byte_count: int) -> SplitProfile:
    """Return `profile` with the most frequent spellings of all columns that fit in `max_byte_count` when encoded."""
    if len(encode_value(profile)) <= max_byte_count:
        return profile
    counts: dict[str, dict[str, int]] = {name: {} for name in profile.category_counts}
    items = ((-count, text, name) for name, column in profile.category_counts.items() for text, count in column.items())
    for count, spelling, name in sorted(items):
        if (max_byte_count := max_byte_count - len(encode_value((spelling, -count)))) < 0:
            break
        counts[name][spelling] = -count
    return msgspec.structs.replace(profile, category_counts=counts)


def _sum_profiles(profiles: Collection[SplitProfile], size: SplitSize) -> SplitProfile:
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    return total.build_profile(size)


def merge_profiles(profiles: list[SplitProfile]) -> SplitProfile:
    """Return the profile of a split from those of its files."""
    if len(profiles) == 1:
        return profiles[0]
    total = _sum_profiles(profiles, sum_sizes([profile.size for profile in profiles]))
    counts = {name: truncate_counts(item, MAX_PROFILED_CATEGORY_COUNT) for name, item in total.category_counts.items()}
    return msgspec.structs.replace(total, category_counts=counts)


def concentrate_profiles(profiles: Mapping[int, SplitProfile]) -> dict[int, SplitProfile]:
    """Move the sum of `profiles`, which are by split, to the first one. The others keep only their sizes.

    The leader then receives and merges one profile for each part and snapshot, and not one for each split.
    """
    first_index = min(profiles)
    sizes = {i: SplitProfile(size=item.size, category_counts={}, missing_columns=[]) for i, item in profiles.items()}
    return sizes | {first_index: _sum_profiles(profiles.values(), profiles[first_index].size)}
