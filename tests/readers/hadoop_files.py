"""The files that Hadoop writes beside its data files."""

import zlib


def encode_checksums(content):
    checksums = (zlib.crc32(content[start : start + 512]).to_bytes(4) for start in range(0, len(content), 512))
    return b"crc\0" + (512).to_bytes(4) + b"".join(checksums)
