"""How a model's input columns become its features. `model.encoder` applies it.

A feature is named `COLUMN`, `COLUMN="CATEGORY"`, `COLUMN=missing` or `COLUMN=other`. A column name that contains `=` or
`"` is quoted too, so two features never share a name, and a name does not depend on the other features.
"""

import enum
import json
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

from detnewton.model.id_types import IdType


class FeatureKind(enum.Enum):
    NUMBER = enum.auto()
    CATEGORY = enum.auto()
    OTHER = enum.auto()
    """1 for a rare or unseen category."""
    MISSING = enum.auto()


class CategoryType(enum.StrEnum):
    """Decides which cells are one category; see `model.categories`."""

    TEXT = enum.auto()
    INTEGER = enum.auto()
    BOOLEAN = enum.auto()
    BINARY = enum.auto()
    """As `TEXT`, but every byte counts in a cell that is not text. Release 0.5.0 cannot decode this type."""


class InputColumn(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    categories: tuple[str, ...] | None = None
    """None for a numeric column."""
    has_indicator: bool = False
    """Missing cells have a feature of their own. Otherwise a missing category counts as unseen."""
    aliases: tuple[str, ...] = ()
    """Other spellings of the categories, in a column without a `category_type`."""
    category_type: CategoryType | None = None
    """None for a numeric column, and before format version 4."""
    origin: float | None = None
    """What replaces a missing number in training. None stands for 0. Scoring does not use it."""

    def list_features(self) -> list["Feature"]:
        prefix = _quote_text(self.name) if "=" in self.name or '"' in self.name else self.name
        if self.categories is None:
            features = [(prefix, FeatureKind.NUMBER)]
        else:
            features = [(f"{prefix}={_quote_text(category)}", FeatureKind.CATEGORY) for category in self.categories]
            features.append((f"{prefix}=other", FeatureKind.OTHER))
        features += [(f"{prefix}=missing", FeatureKind.MISSING)] * self.has_indicator
        return [Feature(name, kind, self, offset) for offset, (name, kind) in enumerate(features)]


class Feature(NamedTuple):
    name: str
    kind: FeatureKind
    column: InputColumn
    offset: int
    """Its index among the features of `column`."""


class IdColumn(msgspec.Struct, frozen=True, omit_defaults=True, cache_hash=True):
    """By default, each cell is an id or a list of ids."""

    name: str
    edges: tuple[float, ...] | None = None
    """If set, the cells are numbers, and the id is the count of the edges that do not exceed the cell."""
    vector_length: int = 0
    """If set, the cells are sparse vectors. Each index is an id, whose coefficient is multiplied by the element."""
    is_list: bool = False
    """It has a list type. Without `id_type`, this is recorded only if the setting `ids` names it."""
    id_type: IdType | None = None
    """None for buckets, vectors and binary categories, and in a model of release 0.5.0."""
    is_integer: bool = False
    """Every id of the window was an integer, so text cells follow `model.ids.integer_ids`."""

    @property
    def key_type(self) -> IdType | None:
        """`id_type`, or None if release 0.5.0, which ignores that, computes the same keys from the training files."""
        return None if self.id_type in (IdType.TEXT, IdType.INTEGER) else self.id_type

    @property
    def selected_name(self) -> str:
        """Its entry among a snapshot's selected columns, which like `NAME[i]` shows the shape of its cells."""
        return f"{self.name}[:{self.vector_length or '*'}]" if self.vector_length or self.is_list else self.name


class IdField(msgspec.Struct, frozen=True):
    """A set of ids with a coefficient each: those of one column, or the pairs of two columns' ids."""

    name: str
    columns: Annotated[tuple[IdColumn, ...], msgspec.Meta(min_length=1, max_length=2)]

    def has_same_keys(self, other: "IdField") -> bool:
        """Return whether the coefficients of either field apply to the keys of the other."""
        own, others = (
            [(column.name, column.edges, column.vector_length, column.key_type) for column in field.columns]
            for field in (self, other)
        )
        return self.name == other.name and own == others


def list_id_columns(fields: Sequence[IdField]) -> list[IdColumn]:
    return list(dict.fromkeys(column for field in fields for column in field.columns))


class Encoding(msgspec.Struct, frozen=True, kw_only=True):
    columns: tuple[InputColumn, ...]
    allows_missing: bool = False
    """A numeric cell may be missing. It is then 0 if its column has an indicator; else see `Model.fill_values`."""
    matches_values: bool = False
    """See `UntypedMatcher`. False in the models of release 0.2.0, which were trained on exact spellings."""
    id_fields: tuple[IdField, ...] | msgspec.UnsetType = msgspec.UNSET
    """Sorted by name. They are not among the features."""

    @property
    def has_typed_keys(self) -> bool:
        """Whether release 0.5.0 would give a cell another id or category."""
        has_typed_ids = any(column.key_type for column in list_id_columns(self.id_fields or ()))
        return has_typed_ids or any(column.category_type is CategoryType.BINARY for column in self.columns)

    def list_id_field_names(self) -> list[str]:
        return [field.name for field in self.id_fields or ()]

    def list_selected_names(self) -> list[str]:
        """Return the columns that it was derived from."""
        id_columns = (field.columns[0] for field in self.id_fields or () if len(field.columns) == 1)
        names = [*(column.name for column in self.columns), *(column.selected_name for column in id_columns)]
        return list(dict.fromkeys(names))

    def list_features(self) -> list[Feature]:
        return [feature for column in self.columns for feature in column.list_features()]

    def list_feature_names(self) -> list[str]:
        return [feature.name for feature in self.list_features()]

    def list_input_names(self) -> list[str]:
        """Return the columns that are read."""
        id_names = [column.name for column in list_id_columns(self.id_fields or ())]
        return list(dict.fromkeys([*(column.name for column in self.columns), *id_names]))

    def list_text_names(self) -> list[str]:
        """Return the columns that may hold text."""
        id_columns = list_id_columns(self.id_fields or ())
        columns = (item for item in id_columns if item.edges is None and not (item.vector_length or item.is_list))
        return list(dict.fromkeys([*self.list_categorical_names(), *(column.name for column in columns)]))

    def list_numeric_names(self) -> list[str]:
        return [column.name for column in self.columns if column.categories is None]

    def list_categorical_names(self) -> list[str]:
        return [column.name for column in self.columns if column.categories is not None]


def group_feature_names(feature_names: Sequence[str], encoding: Encoding | None) -> dict[str, list[str]]:
    """Return the features of each input column."""
    if encoding is None:
        return {name: [name] for name in feature_names}
    return {column.name: [feature.name for feature in column.list_features()] for column in encoding.columns}


def _quote_text(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
