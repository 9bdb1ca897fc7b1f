"""The shortcut for copies whose sizes match the manifest agrees with the full verification."""

import random
from types import SimpleNamespace

from detnewton.formats.registrations import RegistrationContext
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.training.scheduler.comparison import SnapshotComparison
from detnewton.training.scheduler.messages import FileInventory, ShardFingerprints, SnapshotFingerprints
from detnewton.training.scheduler.registry import ShardRegistry
from detnewton.training.scheduler.workers import Worker

MANIFEST = {"a/0.parquet": f"paged:100:{'0' * 16}", "a/1.parquet": f"200:{'1' * 16}"}


def draw_comparison(generator):
    def is_drawn(probability=0.1):
        return generator.random() < probability

    shard = ShardExpectation(age=0, shard="a", size=SplitSize(10), file_fingerprints=MANIFEST)
    catalog = SnapshotManifest.from_shards(snapshot="hour", digest="", shards=[shard])
    comparison = SnapshotComparison(catalog, {}, ShardRegistry(catalog, None, RegistrationContext()))
    for index in range(generator.randint(1, 3)):
        worker = Worker(f"worker-{index}", "site", *(("a", is_drawn(0.5)) if is_drawn() else (None, False)))
        worker.is_connected, worker.inventory = not is_drawn(), SimpleNamespace(is_input_error=is_drawn())
        sizes = {"a/0.parquet": 100 + is_drawn(), "a/1.parquet": 200} | ({"a/2.parquet": 5} if is_drawn() else {})
        files = [FileEntry(0, "a", path, size, True, str(index)) for path, size in sizes.items() if not is_drawn(0.2)]
        comparison.schema_paths[worker] = ["a/0.parquet"] * is_drawn()
        comparison.set_file_inventory(worker, FileInventory(files, not is_drawn(), str(index)), is_repeated=False)
        if is_drawn(0.3):
            report = ShardFingerprints({"a/0.parquet": f"paged:100:{generator.choice('0f') * 16}"})
            comparison.set_report(worker, SnapshotFingerprints(str(index), "", {"a": report} if is_drawn(0.5) else {}))
    return comparison


def test_shortcut_equals_the_full_verification():
    generator, shortcut_count = random.Random(0), 0
    for _ in range(2000):
        if verification := (comparison := draw_comparison(generator))._verify_sizes("a"):
            assert verification == comparison._verify_shard("a")
            shortcut_count += 1
    assert 300 < shortcut_count < 1500
