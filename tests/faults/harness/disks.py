"""Copying and damaging the data directory of a stopped node."""

import asyncio
import shutil
import subprocess

_FILE_PATTERNS = (
    "history/state",
    "history/versions/*",
    "history/blobs/*",
    "consensus/etcd/member/wal/*.wal",
    "consensus/etcd/member/snap/db",
)
_MAX_OFFSET = 1 << 17
"""etcd preallocates its files, so only their start is in use."""


async def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    target.parent.mkdir(exist_ok=True)
    await asyncio.to_thread(subprocess.run, ["cp", "--archive", "--sparse=always", source, target], check=True)


def corrupt_files(directory, generator):
    """Overwrite or truncate one file of each of a few kinds. Return the start of each one's new content."""
    damaged_contents = {}
    for pattern in generator.sample(_FILE_PATTERNS, 3):
        paths = sorted(directory.glob(pattern), key=lambda path: path.stat().st_mtime)
        if not paths:
            continue
        path = generator.choice(generator.choice([paths, paths[-4:]]))
        offset = generator.randrange(min(path.stat().st_size, _MAX_OFFSET))
        with path.open("r+b") as file:
            if generator.random() < 0.3:
                file.truncate(offset)
            else:
                file.seek(offset)
                file.write(generator.randbytes(generator.choice([8, 4096])))
        damaged_contents[path] = _read_start(path)
    return damaged_contents


def is_archive_repaired(damaged_contents):
    return all(_read_start(path) != content for path, content in damaged_contents.items() if "history" in path.parts)


def _read_start(path):
    try:
        with path.open("rb") as file:
            return file.read(2 * _MAX_OFFSET)
    except FileNotFoundError:
        return None
