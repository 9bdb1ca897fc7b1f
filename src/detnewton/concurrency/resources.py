"""The processors that this process may use, and the limits of its cgroups."""

import math
import os
from contextlib import suppress
from pathlib import Path, PurePosixPath


def count_cores(system_root: Path = Path("/")) -> int:
    """Return the default thread count: the cores of the affinity mask, or the CPU quota rounded up if that is less."""
    quotas = [
        *read_cgroup_limits(system_root, "cpu.max"),
        *read_cgroup_limits(system_root, "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]
    return min([len(os.sched_getaffinity(0)), *(math.ceil(quota / period) for quota, period in quotas if quota > 0)])


def read_cgroup_limits(system_root: Path, *names: str) -> list[list[int]]:
    """Return the numbers in the files `names`, for the process's cgroup and each ancestor that sets them."""
    limits = []
    for line in (system_root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        root, group = system_root / "sys/fs/cgroup" / controllers, PurePosixPath(path.lstrip("/"))
        for directory in (group, *group.parents):
            with suppress(OSError, ValueError):  # A file is absent, or says "max".
                limits.append([int(word) for name in names for word in (root / directory / name).read_text().split()])
    return limits
