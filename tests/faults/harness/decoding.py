"""Plain MessagePack decoding of messages and blobs, without the product's types."""

import struct

import msgspec

_ELEMENT_FORMATS = {4: "f", 8: "d"}


def _decode_array(element_bytes, data):
    return struct.unpack(f"<{len(data) // element_bytes}{_ELEMENT_FORMATS[element_bytes]}", data)


decode_plain = msgspec.msgpack.Decoder(ext_hook=_decode_array).decode
"""Return dictionaries and lists. A numeric array becomes a tuple of floats."""
