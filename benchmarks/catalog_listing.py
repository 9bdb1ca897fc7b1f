"""Time the listing of a submission and of its check, and the longest stall of the event loop meanwhile."""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.manifest import write_manifest
from detnewton.formats.settings import DataSettings, ManifestEntry, RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.nodes.transport.runtime import run_until_signal


def write_snapshot(directory, file_count, has_manifest_only):
    directory.mkdir()
    shards = [f"part-{index:06}-{'0' * 36}.c000.snappy" for index in range(file_count)]
    if has_manifest_only:
        entries = [ManifestEntry(shard=shard, row_count=1, weight_sum=1.0, fingerprint="0" * 32) for shard in shards]
        write_manifest(str(directory), DataSettings(), entries)
    else:
        for shard in shards:
            (directory / f"{shard}.parquet").write_bytes(bytes(64))
    (directory / "_SUCCESS").touch()


async def measure_call(description, function, *arguments):
    started_at = previous_time = time.perf_counter()
    task, stall_seconds = asyncio.create_task(run_in_daemon_thread(function, *arguments)), 0.0
    while not task.done():
        await asyncio.wait([task], timeout=0.002)
        now = time.perf_counter()
        stall_seconds, previous_time = max(stall_seconds, now - previous_time), now
    print(f"{description}: {previous_time - started_at:.3f} s, longest stall {1000 * stall_seconds:.0f} ms")
    return task.result()


async def measure_window(root, window_size):
    config = SnapshotSettings(root=root)
    spec = RetrainSpec(snapshot=f"hour-{window_size - 1}", manifest=[], settings=TrainingSettings(window=window_size))
    listing = await measure_call("first listing", list_window, config, spec)
    cached = listing.reusable_snapshots
    older = {name: snapshot for name, snapshot in cached.items() if name != spec.snapshot}
    for _ in range(3):
        await measure_call("submission", list_window, config, spec, "", lambda catalog: None, older, True)
        await measure_call("check", list_window, config, spec, "", lambda catalog: None, cached, False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=3200, help="in each snapshot")
    parser.add_argument("--window", type=int, default=24)
    parser.add_argument("--manifest-only", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        for hour in range(arguments.window):
            write_snapshot(Path(root, f"hour-{hour}"), arguments.files, arguments.manifest_only)
        run_until_signal(measure_window(root, arguments.window))


if __name__ == "__main__":
    main()
