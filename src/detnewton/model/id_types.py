"""The types of columns of ids."""

import enum
from collections.abc import Iterable

import msgspec


class IdType(enum.StrEnum):
    """Decides which cells are one id; see `model.ids.identities`."""

    TEXT = enum.auto()
    """As in a text category."""
    NUMBER = enum.auto()
    """As in a boolean category: 1, +1, 01, true and yes are one id."""
    INTEGER = enum.auto()
    """`NUMBER` for a column that was stored as numbers, which have the same keys under every type."""
    BINARY = enum.auto()
    """Every byte counts."""
    UUID = enum.auto()
    """16 bytes, or a text that spells them."""
    TEXT_OR_BINARY = enum.auto()
    """As in a binary category: `TEXT` for a cell that is text, and `BINARY` for any other."""
    TEXT_OR_BOOLEAN = enum.auto()
    """`TEXT_OR_BINARY`, but a boolean word is 0 or 1."""
    TEXT_OR_UUID = enum.auto()
    """`TEXT_OR_BINARY`, but 16 bytes that are not text are one id with every text that spells them."""


def merge_id_types(id_types: Iterable[IdType]) -> IdType:
    """Return the type of a column that is no feature, from those of its files. Results can be merged again."""
    types = set(id_types)
    if types == {IdType.INTEGER, IdType.BINARY}:  # The bytes spell numbers, so they are text.
        return IdType.TEXT_OR_BINARY
    types.discard(IdType.INTEGER)
    if len(types) <= 1:
        return types.pop() if types else IdType.TEXT
    if types & {IdType.UUID, IdType.TEXT_OR_UUID}:
        return IdType.TEXT_OR_UUID
    return IdType.TEXT_OR_BOOLEAN if types & {IdType.NUMBER, IdType.TEXT_OR_BOOLEAN} else IdType.TEXT_OR_BINARY


class StoredIdColumn(msgspec.Struct, frozen=True, order=True, omit_defaults=True):
    """What one file's schema declares for a column of an id field."""

    name: str
    id_type: IdType
    is_list: bool
    is_integer: bool = False
    """Its type holds only integer ids, or the first rows of a CSV file do. Loading checks the other rows."""
