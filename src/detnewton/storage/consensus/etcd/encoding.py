"""Translation between the store's types and etcd's requests and values."""

import zlib
from typing import Any

from detnewton.storage.consensus.etcd.gateway import KeyValue
from detnewton.storage.consensus.store import (
    Condition,
    Operation,
    Put,
    RevisionEquals,
    StoreEntry,
    StoreUnavailableError,
)

FORMAT_VERSION = 1
_CHECKSUM_SIZE = 4


class CorruptValueError(StoreUnavailableError):
    """A value in the member's database does not match its checksum. etcd checksums only its log."""


def _compute_checksum(key: bytes, payload: bytes) -> bytes:
    return zlib.crc32(payload, zlib.crc32(key)).to_bytes(_CHECKSUM_SIZE)


def encode_value(key: str, value: bytes) -> bytes:
    payload = bytes([FORMAT_VERSION]) + value
    return _compute_checksum(key.encode(), payload) + payload


def decode_entry(item: KeyValue) -> StoreEntry:
    checksum, payload = item.value[:_CHECKSUM_SIZE], item.value[_CHECKSUM_SIZE:]
    if checksum != _compute_checksum(item.key, payload):
        raise CorruptValueError(f"the value of key {item.key!r} in etcd's database does not match its checksum")
    if payload[0] != FORMAT_VERSION:
        raise StoreUnavailableError(
            f"key {item.key!r} has format version {payload[0]}; this release reads {FORMAT_VERSION}"
        )
    return StoreEntry(item.key.decode(), payload[1:], item.mod_revision)


def encode_condition(condition: Condition) -> dict[str, Any]:
    comparison = {"key": condition.key.encode(), "result": "EQUAL"}
    if isinstance(condition, RevisionEquals):
        return {**comparison, "target": "MOD", "mod_revision": condition.revision}
    return {**comparison, "target": "VALUE", "value": encode_value(condition.key, condition.value)}


def encode_operation(operation: Operation) -> dict[str, Any]:
    if isinstance(operation, Put):
        return {"request_put": {"key": operation.key.encode(), "value": encode_value(operation.key, operation.value)}}
    return {"request_delete_range": {"key": operation.key.encode()}}
