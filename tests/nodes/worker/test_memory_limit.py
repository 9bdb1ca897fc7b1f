import re
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pytest

from detnewton.concurrency.resources import count_cores
from detnewton.config.worker import WorkerConfig, parse_byte_count
from detnewton.readers.system_memory import find_default_memory_limit
from testing.shards import build_columns


def write_system_files(root, membership, limits):
    files = {f"sys/fs/cgroup/{path}": limit for path, limit in limits.items()}
    for path, content in (files | {"proc/meminfo": "MemTotal: 10000000 kB", "proc/self/cgroup": membership}).items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(f"{content}\n")


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/a", {"a/cpu.max": "max 100000"}, 8),
        ("0::/a/b", {"a/b/cpu.max": "400000 100000", "a/cpu.max": "150000 100000"}, 2),
        ("3:cpu,cpuacct:/a", {"cpu,cpuacct/a/cpu.cfs_quota_us": 5000, "cpu,cpuacct/a/cpu.cfs_period_us": 10**5}, 1),
        ("3:cpu:/", {"cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 10**5}, 8),
    ],
)
def test_core_count_follows_the_cpu_quota(tmp_path, monkeypatch, membership, limits, expected):
    monkeypatch.setattr("os.sched_getaffinity", lambda _pid: set(range(8)))
    write_system_files(tmp_path, membership, limits)
    assert count_cores(tmp_path) == expected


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
        ("0::/a", {"a/memory.max": 5 * 10**9, "a/memory.high": 3 * 10**9}, 3 * 10**9),
        ("0::/host/path", {"memory.max": 3 * 10**9}, 3 * 10**9),
        ("4:memory:/a\n3:cpu:/", {"memory/a/memory.limit_in_bytes": 4 * 10**9}, 4 * 10**9),
    ],
)
def test_default_follows_the_machine_or_the_cgroup(tmp_path, membership, limits, total):
    write_system_files(tmp_path, membership, limits)
    assert find_default_memory_limit(1, tmp_path) == 0.8 * total - 4 * 10**8
    assert 0 < 100 * find_default_memory_limit(100, tmp_path) < total


def test_peak_resident_size_follows_the_limit_while_files_are_profiled_and_loaded(tmp_path, start_cluster):
    (directory := tmp_path / "data" / "hour-0").mkdir(parents=True)
    pyarrow.csv.write_csv(pa.table(build_columns(50_000, feature_count=50)), directory / "part-0.csv")
    for index in range(1, 8):
        (directory / f"part-{index}.csv").hardlink_to(directory / "part-0.csv")
    options = ["--workers=1", "--memory-limit=200MB", "--set=worker.thread_count=8"]
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    retrain = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0", missing="indicator"))
    status = Path(f"/proc/{cluster.get_process('worker-0').pid}/status").read_text()
    assert retrain.state == "published"
    assert 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1]) < (200 + 400) * 10**6
