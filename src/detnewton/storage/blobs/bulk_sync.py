"""Flushes many small files at once. See journal/decisions/bulk-catch-up.md."""

import ctypes
import os
import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from detnewton import files

_THREAD_COUNT = 16
_MIN_BULK_FILE_COUNT = 64
"""`syncfs` also waits for every other writer's data, which a few files do not repay."""
_MIN_KERNEL_RELEASE = (5, 17)
"""Before it, `syncfs` can succeed although a write has failed."""


def sync_files(paths: Sequence[str]) -> None:
    """Flush the content of files that are on one file system."""
    kernel_release = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    if len(paths) < _MIN_BULK_FILE_COUNT or kernel_release < _MIN_KERNEL_RELEASE:
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list((executor.map if len(paths) > 1 else map)(files.sync_path, map(Path, paths)))
    elif files.is_sync_enabled:
        with Path(paths[0]).open("rb") as file:
            if ctypes.CDLL(None, use_errno=True).syncfs(file.fileno()):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), paths[0])
