"""The identity that each `IdType` gives to the bytes of a cell. Stored models depend on these rules.

An identity is a text that `keys.hash_texts` hashes. See journal/decisions/id-keys.md.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

from detnewton.model.categories import TEXT_CELL, InexactCategoryError, canonicalize_category
from detnewton.model.cell_text import BOOLEAN_WORDS
from detnewton.model.encoding import CategoryType
from detnewton.model.id_types import IdType

UUID_BYTE_COUNT = 16
_UUID_TEXT = re.compile(rb"(?:\\x|\{)?([0-9a-f]{8})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{12})\}?")


class IdentityRule(NamedTuple):
    identify_cell: Callable[[bytes], str]
    keeps_regular_text: bool
    """A text that `keys.classify_text` does not mark as irregular is its own identity."""


def _decode_text(content: bytes) -> str | None:
    try:
        return content.decode()
    except UnicodeDecodeError:
        return None


def _format_uuid(content: bytes) -> str:
    digits = content.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def _format_binary(content: bytes) -> str:
    return _format_uuid(content) if len(content) == UUID_BYTE_COUNT else f"\\x{content.hex()}"


def _identify_untyped(content: bytes) -> str:
    text = _decode_text(content)
    return f"\\x{content.hex()}" if text is None else canonicalize_category(text, CategoryType.TEXT)


def _identify_text(content: bytes) -> str:
    text = _decode_text(content)
    return _format_binary(content) if text is None else canonicalize_category(text, CategoryType.TEXT)


def _identify_text_or_uuid(content: bytes) -> str:
    is_text = (text := (_decode_text(content) or "").rstrip("\0")) and text.isprintable()
    return _identify_text(content) if is_text else _format_binary(content)


def _identify_number(content: bytes) -> str:
    text = _identify_text(content)
    try:
        return canonicalize_category(text, CategoryType.BOOLEAN)
    except InexactCategoryError:
        return text


def _identify_binary(content: bytes) -> str:
    """Bytes are text only if that text is its own identity, so distinct bytes have distinct identities."""
    text = _decode_text(content)
    is_text = text is not None and text == canonicalize_category(text, CategoryType.TEXT)
    return content.decode() if is_text else _format_binary(content)


def _identify_text_or_binary(content: bytes) -> str:
    is_text = TEXT_CELL.fullmatch(content.decode(errors="replace"))
    return _identify_text(content) if is_text else _identify_binary(content)


def _identify_text_or_boolean(content: bytes) -> str:
    text = _identify_text_or_binary(content)
    return str(BOOLEAN_WORDS.get(text.lower(), text))


def _parse_uuid_text(content: bytes) -> str | None:
    match = _UUID_TEXT.fullmatch(content.strip().lower())
    return b"-".join(match.groups()).decode() if match else None


def _identify_uuid(content: bytes) -> str:
    if len(content) == UUID_BYTE_COUNT:
        return _format_uuid(content)
    return _parse_uuid_text(content) or _identify_text(content)


def _identify_text_or_spelled_uuid(content: bytes) -> str:
    if len(content) == UUID_BYTE_COUNT:
        return _identify_text_or_uuid(content)
    return _parse_uuid_text(content) or _identify_text_or_binary(content)


IDENTITY_RULES: dict[IdType | None, IdentityRule] = {
    None: IdentityRule(_identify_untyped, True),
    IdType.TEXT: IdentityRule(_identify_text, True),
    IdType.INTEGER: IdentityRule(_identify_number, False),
    IdType.NUMBER: IdentityRule(_identify_number, False),
    IdType.BINARY: IdentityRule(_identify_binary, True),
    IdType.UUID: IdentityRule(_identify_uuid, False),
    IdType.TEXT_OR_BINARY: IdentityRule(_identify_text_or_binary, True),
    IdType.TEXT_OR_BOOLEAN: IdentityRule(_identify_text_or_boolean, False),
    IdType.TEXT_OR_UUID: IdentityRule(_identify_text_or_spelled_uuid, False),
}
TEXT_OR_UUID_RULE = IdentityRule(_identify_text_or_uuid, False)
"""For a fixed-size array of 16 bytes in a `TEXT` column. Arrow reads Parquet's UUID type as such an array."""
