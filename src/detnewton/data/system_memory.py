"""How much memory this process may use."""

from contextlib import suppress
from pathlib import Path, PurePosixPath

_DEFAULT_LIMIT_SHARE = 0.8
_PROCESS_BYTES = 400 * 10**6
"""A worker's memory apart from its rows: the libraries, decoding buffers and matrices."""
_SCARCE_SHARE = 0.25


def find_default_memory_limit(worker_count: int = 1, system_root: Path = Path("/")) -> int:
    """Return the limit for each of `worker_count` workers that share this machine, or this process's cgroup."""
    total = min([_read_memory_info(system_root)["MemTotal"], *_read_cgroup_limits(system_root)]) // worker_count
    return max(int(_DEFAULT_LIMIT_SHARE * total) - _PROCESS_BYTES, total // 4)


def is_memory_scarce() -> bool:
    """Return whether the machine has little memory left, which several workers can cause within their limits."""
    sizes = _read_memory_info(Path("/"))
    return sizes["MemAvailable"] < _SCARCE_SHARE * sizes["MemTotal"]


def _read_memory_info(system_root: Path) -> dict[str, int]:
    lines = map(str.split, (system_root / "proc/meminfo").read_text().splitlines())
    return {fields[0].removesuffix(":"): 1024 * int(fields[1]) for fields in lines}


def _read_cgroup_limits(system_root: Path) -> list[int]:
    """Return the limits of the process's cgroup and of its ancestors, in version 2 or version 1."""
    limits = []
    for line in (system_root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        group = PurePosixPath(path.lstrip("/"))
        name = "memory.limit_in_bytes" if controllers else "memory.max"
        for directory in (group, *group.parents):
            with suppress(OSError, ValueError):  # The file is absent, or says "max".
                limits.append(int((system_root / "sys/fs/cgroup" / controllers / directory / name).read_text()))
    return limits
