import pytest

from detnewton.config.worker import WorkerConfig, parse_byte_count
from detnewton.data.system_memory import find_default_memory_limit


@pytest.mark.parametrize(
    ("size", "expected"), [("400MB", 4 * 10**8), ("1.5 GiB", 3 * 2**29), ("2g", 2 * 10**9), (10**7, 10**7)]
)
def test_size_is_parsed(size, expected):
    assert parse_byte_count(size) == expected


@pytest.mark.parametrize("size", ["400", "-1GB", "MB", "4 gigs", "nan"])
def test_invalid_limit_is_refused(size):
    with pytest.raises(ValueError, match="such as 400MB"):
        WorkerConfig(memory_limit=size)


@pytest.mark.parametrize(
    ("membership", "limits", "total"),
    [
        ("0::/", {}, 10_240_000_000),
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": 2 * 10**9}, 2 * 10**9),
        ("0::/host/path", {"memory.max": 3 * 10**9}, 3 * 10**9),
        ("4:memory:/a\n3:cpu:/", {"memory/a/memory.limit_in_bytes": 4 * 10**9}, 4 * 10**9),
    ],
)
def test_default_follows_the_machine_or_the_cgroup(tmp_path, membership, limits, total):
    files = {f"sys/fs/cgroup/{path}": limit for path, limit in limits.items()}
    for path, content in (files | {"proc/meminfo": "MemTotal: 10000000 kB", "proc/self/cgroup": membership}).items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(f"{content}\n")
    assert find_default_memory_limit(1, tmp_path) == 0.8 * total - 4 * 10**8
    assert 0 < 100 * find_default_memory_limit(100, tmp_path) < total
