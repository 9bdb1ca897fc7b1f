"""Category counts and missing cells of rows, and the encoding that follows from them. See journal/encoding.md."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from itertools import filterfalse

import msgspec

from detnewton.cell_text import MISSING_CATEGORY, normalize_category
from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.formats.splits import SplitSize, sum_sizes
from detnewton.objective.column_sketch import SketchSum
from detnewton.objective.encoder import find_category_value
from detnewton.objective.encoding import Encoding, InputColumn
from detnewton.objective.float32_integers import Float32Integer, round_to_float32
from detnewton.objective.inexact_types import InexactType, find_alias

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
    typed_spellings: dict[str, list[str]] = {}
    """By column: the spellings that occur only as numbers or booleans, never as text."""
    float32_spellings: dict[str, list[str]] = {}
    """By column: the spellings of the float32 cells above 2^24."""
    exact_spellings: dict[str, list[str]] = {}
    """By column: the result of `list_exact_spellings` for any file."""
    inexact_types: dict[str, InexactType] = {}
    """By column: the type of all cells that are not missing, if it is an `InexactType`."""


_SPELLING_FIELDS = "typed_spellings", "float32_spellings", "exact_spellings"


def list_exact_spellings(spellings: Iterable[str], is_typed: bool) -> list[str]:
    """Return the spellings of one file that resemble the text of a float32, but are shown to be values of their own.

    The evidence is a numeric type, a number that no float32 is written as, or two numbers that round to one float32.
    """
    values = {spelling: find_category_value(normalize_category(spelling)) for spelling in spellings}
    singles = {spelling: single for spelling, value in values.items() if (single := round_to_float32(value))}
    counts = Counter({normalize_category(spelling): single for spelling, single in singles.items()}.values())
    forms = [spelling for spelling, single in singles.items() if values[spelling] in single.list_values()]
    is_exact = is_typed or len(forms) < len(singles) or len(counts) < counts.total()
    return [item for item in forms if counts[singles[item]] > 1 or (is_exact and values[item] != singles[item].value)]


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
        self.text_spellings: set[str] = set()
        self.float32_spellings: set[str] = set()
        self.exact_spellings: set[str] = set()
        self._inexact_types: set[InexactType | None] = set()
        """None stands for every other type."""

    def add_column(self, profile: SplitProfile, name: str) -> None:
        counts = profile.category_counts[name]
        for spelling in filterfalse(self.counts.__contains__, counts):
            self._normalized[spelling] = category = normalize_category(spelling)
            self._values[category] = find_category_value(category)
        self.counts.update(counts)
        self.text_spellings |= counts.keys() - profile.typed_spellings.get(name, [])
        self.float32_spellings |= counts.keys() & profile.float32_spellings.get(name, [])
        self.exact_spellings |= counts.keys() & profile.exact_spellings.get(name, [])
        if counts:
            self._inexact_types.add(profile.inexact_types.get(name))

    def add_vocabulary(self, other: "_Vocabulary") -> None:
        self.counts.update(other.counts)
        self._normalized |= other._normalized
        self._values |= other._values
        self.text_spellings |= other.text_spellings
        self.float32_spellings |= other.float32_spellings
        self.exact_spellings |= other.exact_spellings
        self._inexact_types |= other._inexact_types

    def get_inexact_type(self) -> InexactType | None:
        """Return None if the files have several types, because an alias may then be a value of its own."""
        return next(iter(self._inexact_types)) if len(self._inexact_types) == 1 else None

    def find_inexact_aliases(self, categories: Iterable[str]) -> set[str]:
        if not (inexact_type := self.get_inexact_type()):
            return set()
        values = (self._values[self._normalized[category]] for category in categories)
        return {alias for value in values if (alias := find_alias(value, inexact_type))}

    def find_float32_forms(self) -> dict[str, Float32Integer]:
        """Return the float32 that each normalized spelling stands for, if any.

        Some file must hold that float32, by type or in its notation, and no exact value may be confused with it.
        """
        singles = {category: single for category, value in self._values.items() if (single := round_to_float32(value))}
        stored = {singles.get(self._normalized[spelling]) for spelling in self.float32_spellings}
        stored |= {single for category, single in singles.items() if category == single.text}
        stored -= {singles.get(self._normalized[spelling]) for spelling in self.exact_spellings}
        stored -= {single for category, single in singles.items() if self._values[category] not in single.list_values()}
        return {category: single for category, single in singles.items() if single in stored}

    def group_spellings(self) -> tuple[list[list[str]], list[str]]:
        """Return the spellings of each category, the most frequent first, and those of a missing cell.

        Texts such as 1.1 and 1.10 are distinct, whichever files hold them. A number or a boolean has no spelling of its
        own, so it joins the text that has its value, if there is exactly one.
        """
        has_text = any(isinstance(value, str) for value in self._values.values())
        singles = self.find_float32_forms()
        values = self._values | {category: single.value for category, single in singles.items()}
        texts_by_value: dict[object, set[str]] = defaultdict(set)
        for category in map(self._normalized.__getitem__, self.text_spellings):
            if category not in singles or category not in singles[category].list_spellings()[1:]:
                texts_by_value[values[category]].add(category)
        groups: dict[object, list[str]] = defaultdict(list)
        for spelling in sorted(self.counts, key=lambda spelling: (-self.counts[spelling], spelling)):
            category = self._normalized[spelling]
            texts = texts_by_value[value := values[category]]
            is_literal = has_text if value is None else len(texts) > 1 and category in texts
            groups[category if is_literal and category != MISSING_CATEGORY else value].append(spelling)
        missing_spellings = groups.pop(None, [])
        return list(groups.values()), missing_spellings


class ProfileSum:
    """The result does not depend on the order in which profiles are added."""

    def __init__(self) -> None:
        self._vocabularies: dict[str, _Vocabulary] = defaultdict(_Vocabulary)
        self._missing_columns: set[str] = set()
        self._row_count = 0
        self.sketches = SketchSum()

    def add_profile(self, profile: SplitProfile) -> None:
        self._missing_columns.update(profile.missing_columns)
        self._row_count += profile.size.row_count or 0
        self.sketches.add_columns(profile.sketches)
        for name in profile.category_counts:
            self._vocabularies[name].add_column(profile, name)

    def add_sum(self, other: "ProfileSum") -> None:
        self._missing_columns |= other._missing_columns
        self._row_count += other._row_count
        self.sketches.add_columns(other.sketches.merge_columns())
        for name, vocabulary in other._vocabularies.items():
            self._vocabularies[name].add_vocabulary(vocabulary)

    def compute_category_shares(self) -> dict[str, dict[str, float]]:
        """Return the share of the rows that has each of the most frequent spellings, by column."""
        shares = {}
        for name, vocabulary in self._vocabularies.items():
            counts = truncate_counts(vocabulary.counts, MAX_PROFILED_CATEGORY_COUNT)
            shares[name] = {spelling: counts[spelling] / max(self._row_count, 1) for spelling in sorted(counts)}
        return shares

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
        for name, spellings in categories.items():
            forms = self._vocabularies[name].find_float32_forms()
            singles = filter(None, map(forms.get, map(normalize_category, spellings)))
            texts = {single.text for single in singles if len(set(single.list_values())) > 1} - set(spellings)
            texts |= self._vocabularies[name].find_inexact_aliases(spellings) - set(spellings)
            aliases[name] = [*texts.union(aliases[name][:MAX_FEATURE_COUNT])]
        columns = (
            InputColumn(
                name,
                tuple(sorted(categories[name])) if name in categories else None,
                name in missing_columns,
                tuple(sorted(aliases.get(name, []))),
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
    fields = {field: getattr(profile, field) for field in _SPELLING_FIELDS}
    copy_counts = Counter((name, text) for field in fields.values() for name, texts in field.items() for text in texts)
    for count, spelling, name in sorted(items):
        copy_count = 1 + copy_counts[name, spelling]
        if (max_byte_count := max_byte_count - copy_count * len(encode_value((spelling, -count)))) < 0:
            break
        counts[name][spelling] = -count
    for field, columns in fields.items():
        fields[field] = {name: sorted(counts[name].keys() & spellings) for name, spellings in columns.items()}
    return msgspec.structs.replace(profile, category_counts=counts, **fields)


def merge_profiles(profiles: list[SplitProfile]) -> SplitProfile:
    """Return the profile of a split from those of its files."""
    if len(profiles) == 1:
        return profiles[0]
    total = ProfileSum()
    for profile in profiles:
        total.add_profile(profile)
    counts = {name: truncate_counts(v.counts, MAX_PROFILED_CATEGORY_COUNT) for name, v in total._vocabularies.items()}

    def select_spellings(get_spellings: Callable[[_Vocabulary], set[str]]) -> dict[str, list[str]]:
        return {name: sorted(counts[name].keys() & get_spellings(v)) for name, v in total._vocabularies.items()}

    return SplitProfile(
        size=sum_sizes([profile.size for profile in profiles]),
        category_counts=counts,
        missing_columns=sorted(total._missing_columns),
        sketches=total.sketches.merge_columns(),
        typed_spellings=select_spellings(lambda v: v.counts.keys() - v.text_spellings),
        float32_spellings=select_spellings(lambda v: v.float32_spellings),
        exact_spellings=select_spellings(lambda v: v.exact_spellings),
        inexact_types={name: item for name, v in total._vocabularies.items() if (item := v.get_inexact_type())},
    )
