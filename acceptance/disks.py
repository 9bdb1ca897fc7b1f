"""Faults of a stopped replica's data directory. The fault suite injects them through this module too."""

import random
import shutil
import subprocess
from pathlib import Path

_ARCHIVE_PATTERNS = ("history/state", "history/versions/*", "history/blobs/*")
_ETCD_PATTERNS = ("consensus/etcd/member/wal/*.wal", "consensus/etcd/member/snap/db")
_MAX_OFFSETS = (1 << 15, 1 << 17)
"""etcd preallocates its files, so only their start is in use."""


def erase_directory(directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)


def copy_directory(source: Path, destination: Path) -> None:
    """Replace `destination`."""
    erase_directory(destination)
    destination.parent.mkdir(exist_ok=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def corrupt_directory(directory: Path, rng: random.Random) -> dict[Path, bytes | None]:
    """Corrupt one file of each of three kinds, five arbitrary files, and a large one of the consensus store.

    Return the start of each corrupted archive file, for `is_archive_repaired`.
    """
    paths = sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size)
    large_paths = [path for path in paths if path.stat().st_size > 16384 and "consensus" in path.parts]
    chosen = rng.sample(paths, min(5, len(paths))) + rng.sample(large_paths, min(1, len(large_paths)))
    for pattern in rng.sample(_ARCHIVE_PATTERNS + _ETCD_PATTERNS, 3):
        if matches := sorted((path for path in paths if path.match(pattern)), key=lambda path: path.stat().st_mtime):
            chosen.append(rng.choice(rng.choice([matches, matches[-4:]])))
    for path in dict.fromkeys(chosen):
        corrupt_file(path, rng)
    return {path: _read_start(path) for path in chosen if any(map(path.match, _ARCHIVE_PATTERNS))}


def corrupt_file(path: Path, rng: random.Random) -> None:
    """Truncate the file, or overwrite a part of it."""
    offset = rng.randrange(min(path.stat().st_size, rng.choice(_MAX_OFFSETS)))
    with path.open("r+b") as file:
        if rng.random() < 0.3:
            file.truncate(offset)
        else:
            file.seek(offset)
            file.write(rng.randbytes(rng.choice([8, 16, 4096])))


def is_archive_repaired(corrupt_contents: dict[Path, bytes | None]) -> bool:
    return all(_read_start(path) != content for path, content in corrupt_contents.items())


def _read_start(path: Path) -> bytes | None:
    try:
        with path.open("rb") as file:
            return file.read(2 * max(_MAX_OFFSETS))
    except FileNotFoundError:
        return None
