"""Compares an object that is read from start to end with its ETag, which is often the MD5 of its content."""

import hashlib
import re
from collections.abc import Callable
from typing import TYPE_CHECKING

from detnewton.readers.errors import DataUnavailableError

if TYPE_CHECKING:
    from detnewton.readers.stores.data_file import DataFile

PrefixReader = Callable[[int, int], memoryview]

_MD5_ETAG = re.compile('"[0-9a-f]{32}"')
"""That of a multipart upload has a suffix."""


def verify_sequential_reads(file: "DataFile", read_prefix: PrefixReader) -> PrefixReader:
    """Return a reader for one thread. It raises `DataUnavailableError` at the end if a response was corrupt.

    With some kinds of encryption, an ETag of this form is no MD5. After a mismatch, a second read therefore decides.
    """
    if not (file.store.has_md5_etags and _MD5_ETAG.fullmatch(file.version)):
        return read_prefix
    digest, position = hashlib.md5(usedforsecurity=False), 0

    def read_verified_prefix(start: int, stop: int) -> memoryview:
        nonlocal position
        content = read_prefix(start, stop)
        if start <= position < start + len(content):
            digest.update(content[position - start :])
            position = start + len(content)
            if position == file.size and f'"{digest.hexdigest()}"' != file.version:
                if _compute_md5(file) != digest.hexdigest():
                    raise DataUnavailableError(
                        "a response was corrupt: it differs from the ETag and from a second read"
                    )
                file.store.has_md5_etags = False
        return content

    return read_verified_prefix


def _compute_md5(file: "DataFile") -> str:
    digest = hashlib.md5(usedforsecurity=False)
    for block in file.read_blocks(0, file.size):
        digest.update(block)
    return digest.hexdigest()
