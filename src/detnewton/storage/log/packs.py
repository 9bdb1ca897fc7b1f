"""Files of consecutive entries, which a catch-up writes instead of one file for each. All methods block.

A pack is named FIRST-LAST after its versions. It has a table of offsets, and then the content of each entry's own file.
The replica unpacks it once it is ready. See journal/decisions/bulk-catch-up.md.
"""

import itertools
import os
import re
import struct
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from detnewton.files import create_directory, sync_path
from detnewton.storage.blobs.files import convert_read_error, verify_content, write_temporary_file
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.entry import EncodedEntry

_OFFSET = struct.Struct("<Q")
_OFFSET_PAIR = struct.Struct("<2Q")
_NAME_PATTERN = re.compile("([0-9]+)-([0-9]+)")


class PackDirectory:
    def __init__(self, path: Path, temporary_directory: Path) -> None:
        self.path = path
        self._temporary_directory = temporary_directory

    def get_path(self, versions: range) -> Path:
        return self.path / f"{versions[0]}-{versions[-1]}"

    def list_packs(self) -> list[range]:
        with suppress(FileNotFoundError):
            matches = filter(None, map(_NAME_PATTERN.fullmatch, os.listdir(self.path)))
            return [range(int(match[1]), int(match[2]) + 1) for match in matches]
        return []

    def write_pack(self, entries: Sequence[EncodedEntry]) -> None:
        contents = [(f"{encoded.digest}\n".encode(), encoded.data) for encoded in entries]
        sizes = (len(line) + len(data) for line, data in contents)
        table = map(_OFFSET.pack, itertools.accumulate(sizes, initial=(len(entries) + 1) * _OFFSET.size))
        create_directory(self.path)
        with write_temporary_file(self._temporary_directory, [b"".join(itertools.chain(table, *contents))]) as path:
            path.replace(self.get_path(range(entries[0].entry.version, entries[-1].entry.version + 1)))
        sync_path(self.path)

    def read_entry_data(self, version: int) -> bytes | None:
        """Return the verified bytes of the entry, or None if no pack has them intact."""
        try:
            for versions in self.list_packs():
                if version in versions:
                    with suppress(CorruptFileError, FileNotFoundError, struct.error):
                        return self._read_content(self.get_path(versions), version - versions[0])
        except OSError as error:
            raise convert_read_error(self.path, error) from error
        return None

    def _read_content(self, path: Path, index: int) -> bytes:
        with path.open("rb", buffering=0) as file:
            start, end = _OFFSET_PAIR.unpack(os.pread(file.fileno(), _OFFSET_PAIR.size, index * _OFFSET.size))
            if not start <= end <= os.fstat(file.fileno()).st_size:
                raise CorruptFileError(f"entry {index} of {path} has the invalid offsets {start} and {end}")
            return verify_content(os.pread(file.fileno(), end - start, start), path)
