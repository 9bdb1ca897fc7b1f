"""MessagePack encoding of messages and records, with NumPy arrays as extension values."""

import hashlib
from collections.abc import Iterable
from functools import cache
from itertools import islice
from typing import Any, TypeVar

import msgspec
import numpy as np

T = TypeVar("T")

FORMAT_VERSION = 5
"""Of round records and checkpoints. The same structs decode versions 2 to 4, with defaults for the added fields."""

_ENCODED_BATCH_SIZE = 4096

# Extension code -> element type. Arrays are one-dimensional on the wire; a matrix is a list of rows or is packed.
_DTYPES: dict[int, np.dtype] = {4: np.dtype("<f4"), 8: np.dtype("<f8")}


def _encode_array(value: Any) -> msgspec.msgpack.Ext | float:
    if isinstance(value, np.floating):
        return float(value)
    if isinstance(value, np.integer | np.bool_):
        return value.item()
    if not isinstance(value, np.ndarray) or value.ndim != 1 or value.dtype not in _DTYPES.values():
        raise TypeError(f"expected a one-dimensional float32 or float64 array, got {value!r}")
    return msgspec.msgpack.Ext(value.itemsize, np.ascontiguousarray(value).data)


def _decode_array(_expected_type: type, value: Any) -> np.ndarray:
    if not isinstance(value, msgspec.msgpack.Ext) or value.code not in _DTYPES:
        raise ValueError(f"expected an array extension value, got {type(value).__name__}")
    return np.frombuffer(memoryview(value.data), _DTYPES[value.code])


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_array)


@cache
def _get_decoder(expected_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(expected_type, dec_hook=_decode_array)


def encode_value(value: object) -> bytes:
    return _ENCODER.encode(value)


def encode_array_header(length: int) -> bytes:
    return msgspec.msgpack.encode([msgspec.Raw(b"")] * length)


def encode_array(items: Iterable[object]) -> bytes:
    """Return the MessagePack array of `items`. Unlike one call of the encoder, it lets other threads take the GIL."""
    iterator, chunks, length = iter(items), [], 0
    while batch := list(islice(iterator, _ENCODED_BATCH_SIZE)):
        chunks.append(msgspec.msgpack.encode(batch)[len(encode_array_header(len(batch))) :])
        length += len(batch)
    return b"".join([encode_array_header(length), *chunks])


def decode_value(data: bytes | bytearray | memoryview, expected_type: type[T]) -> T:
    """Decode and validate `data`; raise `msgspec.DecodeError` if it is malformed. Arrays are read-only."""
    decoded: T = _get_decoder(expected_type).decode(data)  # type: ignore[arg-type]
    return decoded


class _StoredHeader(msgspec.Struct):
    format_version: int


def read_format_version(blob: bytes) -> int:
    return decode_value(blob, _StoredHeader).format_version


def compute_digest(data: bytes) -> str:
    """Return the content address of `data`."""
    return hashlib.sha256(data).hexdigest()
