"""A reader for the two protobuf wire types that etcd's log and snapshot files use."""

from collections import defaultdict

_VARINT = 0
_LENGTH_DELIMITED = 2


class Message:
    """The fields of one message, by number. Raises `ValueError` if `data` is malformed."""

    def __init__(self, data: bytes) -> None:
        self._integers: defaultdict[int, list[int]] = defaultdict(list)
        self._byte_strings: dict[int, bytes] = {}
        offset = 0
        while offset < len(data):
            tag, offset = _read_varint(data, offset)
            value, offset = _read_varint(data, offset)
            field, wire_type = divmod(tag, 8)
            if wire_type == _VARINT:
                self._integers[field].append(value)
            elif wire_type == _LENGTH_DELIMITED and offset + value <= len(data):
                self._byte_strings[field] = data[offset : offset + value]
                offset += value
            else:
                raise ValueError(f"protobuf field {field} is truncated or has wire type {wire_type}")

    def get_integer(self, field: int) -> int:
        return self._integers[field][-1] if self._integers[field] else 0

    def get_integers(self, field: int) -> list[int]:
        return self._integers[field]

    def get_bytes(self, field: int) -> bytes:
        return self._byte_strings.get(field, b"")

    def get_message(self, field: int) -> "Message":
        return Message(self.get_bytes(field))


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index, byte in enumerate(data[offset : offset + 10]):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"the varint at offset {offset} is not terminated")


def encode_message(*values: int | bytes) -> bytes:
    """Encode `values` as the fields 1, 2 and so on."""
    return b"".join(
        _encode_varint(number << 3) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | 2) + _encode_varint(len(value)) + value
        for number, value in enumerate(values, 1)
    )


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
