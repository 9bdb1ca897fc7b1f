"""The types of columns of ids."""

import enum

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


class StoredIdColumn(msgspec.Struct, frozen=True):
    """What one file's schema declares for a column of an id field."""

    name: str
    id_type: IdType
    is_list: bool
