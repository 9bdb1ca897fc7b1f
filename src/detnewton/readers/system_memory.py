"""How much memory this process may use."""

from pathlib import Path

from detnewton.concurrency.resources import read_cgroup_limits

_DEFAULT_LIMIT_SHARE = 0.8
_PROCESS_BYTES = 400 * 10**6
"""A worker's memory beyond its limit: the libraries, the matrices and spare buffers."""
_SCARCE_SHARE = 0.15
_CGROUP_FILES = "memory.max", "memory.high", "memory.limit_in_bytes"


def find_default_memory_limit(worker_count: int = 1, system_root: Path = Path("/")) -> int:
    """Return the limit for each of `worker_count` workers that share this machine, or this process's cgroup."""
    limits = [limit for name in _CGROUP_FILES for (limit,) in read_cgroup_limits(system_root, name)]
    total = min([_read_memory_info(system_root)["MemTotal"], *limits]) // worker_count
    return max(int(_DEFAULT_LIMIT_SHARE * total) - _PROCESS_BYTES, total // 4)


def get_machine_memory_bytes() -> int:
    return _read_memory_info(Path("/"))["MemTotal"]


def is_memory_scarce() -> bool:
    """Return whether the machine has little memory left, which several workers can cause within their limits."""
    sizes = _read_memory_info(Path("/"))
    return sizes["MemAvailable"] < _SCARCE_SHARE * sizes["MemTotal"]


def _read_memory_info(system_root: Path) -> dict[str, int]:
    lines = map(str.split, (system_root / "proc/meminfo").read_text().splitlines())
    return {fields[0].removesuffix(":"): 1024 * int(fields[1]) for fields in lines}
