"""Which files a shard has, and which unverified copies may delay a round. In memory."""

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.manifest import StoredManifestEntry, write_manifest
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.splits import FileEntry
from detnewton.nodes.coordinator.inputs.snapshots import SnapshotInspector
from testing.commands import run_command
from tests.training.private_disks import CURRENT, FIRST, LATER_REQUEST, STALE, TIMING, PrivateDiskRetrain


@pytest.mark.parametrize("is_upper_bound", [False, True])
def test_unlisted_shard_has_exactly_the_manifests_paths(is_upper_bound):
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT, is_upper_bound=is_upper_bound)
    retrain.set_files("s", STALE)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers() == {"s/new-0": ["standby"], "s/new-1": ["standby"]}
    assert not retrain.members.supervisor.exclusion.split_errors


@pytest.mark.parametrize("is_marked", [False, True])
def test_holder_with_a_file_that_the_manifest_lacks_is_not_used_until_it_matches(is_marked):
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.set_files("s", CURRENT | {"s/late": "paged:100:f"}, is_marked=is_marked)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]
    retrain.set_files("s", CURRENT, is_marked=is_marked)
    assert retrain.get_readers() == {"s/new-0": ["s"], "s/new-1": ["s"]}


def test_late_file_beside_the_manifests_files_is_not_hidden_by_another_holder():
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.set_files("s", CURRENT | {"s/late": "paged:100:f"})
    retrain.set_files("standby", CURRENT, is_marked=False)
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s", "standby"]}


def test_path_that_nobody_holds_is_missing_data():
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s"], "s/new-1": []}


@pytest.mark.parametrize("paths", [["s/0.csv"], ["s/0.csv", "s/1.csv"]])
def test_root_that_lacks_a_manifests_file_does_not_list_a_bounded_shard(tmp_path, paths):
    directory, settings = tmp_path / "hour", TrainingSettings().get_data_settings()
    (directory / "s").mkdir(parents=True)
    for path in (*paths, "_SUCCESS"):
        (directory / path).write_text("x")
    files = {"s/0.csv": "1:a", "s/1.csv": "1:b"}
    entry = StoredManifestEntry(shard="s", row_count=10, weight_sum=10.0, is_upper_bound=True, files=files)
    write_manifest(str(directory), settings, [entry])
    inspector = SnapshotInspector(SnapshotSettings(root=str(tmp_path)), settings, "", {})
    [shard] = inspector.inspect_snapshot("hour").shards
    assert shard.file_fingerprints == files and (shard.files is None) == (len(paths) < len(files))


def test_truncated_root_file_does_not_hide_a_copy_that_equals_the_manifest():
    files = [FileEntry(0, "s", "s/new-0", 7, False, "1", fingerprint="paged:100:a")]
    retrain = PrivateDiskRetrain(files=files, file_fingerprints=FIRST)
    assert retrain.get_readers() == {"s/new-0": []}
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s"]}


MERGED = {"s/old-0": "paged:100:c", "s/merged": "paged:100:f"}


@pytest.mark.parametrize(
    "listings",
    [
        [MERGED],
        [{"s/old-0": "paged:100:c"}, MERGED],
        [{"s/old-0": "paged:200:f"}],
    ],
    ids=["compaction", "deletion first", "rewrite"],
)
def test_table_never_joins_files_that_replaced_each_other(listings):
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", STALE)
    retrain.set_files("standby", {"s/old-1": "paged:100:d"}, is_marked=False)
    for listing in listings:
        retrain.advance_time()
        retrain.set_files("s", listing)
    assert retrain.get_readers() == {path: ["s"] for path in listings[-1]}


@pytest.mark.parametrize(
    "listings",
    [[STALE | MERGED, MERGED], [STALE | CURRENT, CURRENT | {"s/old-1": "paged:100:d"}, CURRENT]],
    ids=["copy first", "gradual replacement"],
)
def test_files_that_were_listed_beside_their_replacements_are_missing_until_the_next_request(listings):
    retrain = PrivateDiskRetrain()
    for listing in (STALE, *listings):
        retrain.set_files("s", listing)
        retrain.advance_time()
    assert retrain.get_readers() == {path: ["s"] * (path in listings[-1]) for path in listings[0]}
    retrain = PrivateDiskRetrain(retrain.stored, context=LATER_REQUEST, disks={"s": listings[-1]})
    assert retrain.get_readers() == {path: ["s"] for path in listings[-1]}


@pytest.mark.parametrize("pending_path", ["s/new-0", "large/0"])
def test_invalid_file_waits_only_for_its_own_shards_copies_until_the_timeout(pending_path):
    retrain = PrivateDiskRetrain(file_fingerprints=FIRST)
    retrain.set_files("s", FIRST)
    supervisor = retrain.advance_time()
    retrain.set_files(
        "standby",
        {pending_path: "paged:100:a" if pending_path in FIRST else "paged:9900:e"},
        reported={},
        has_schema=True,
    )
    retrain.advance_time()
    supervisor.exclusion.split_errors[index := retrain.get_file_splits()["s/new-0"][0]] = "invalid"
    assert retrain.advance_time().is_included[index] == (pending_path in FIRST)
    assert not retrain.advance_time(TIMING.straggler_timeout_seconds).is_included[index]


def test_complete_listing_of_a_shard_with_an_exact_size_excludes_another_holders_earlier_files():
    retrain = PrivateDiskRetrain(is_upper_bound=False)
    retrain.set_files("s", CURRENT)
    retrain.set_files("standby", STALE, is_marked=False)
    assert retrain.get_readers() == {"s/new-0": ["s"], "s/new-1": ["s"]}


def test_growing_copy_of_a_shard_with_an_exact_size_is_planned_as_it_ends():
    retrain = PrivateDiskRetrain(is_upper_bound=False)
    for byte_count in range(10, 70, 10):
        retrain.set_files("s", {"s/0": f"paged:{byte_count}:a"})
        assert retrain.get_readers() == {"s/0": ["s"]}


@pytest.mark.parametrize("listing_seconds", [TIMING.minor_timeout_seconds + 2, 3 * TIMING.straggler_timeout_seconds])
def test_hashes_verify_a_standby_until_a_slow_listing_shows_a_file_that_the_manifest_omits(listing_seconds):
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT, is_marked=False)
    assert retrain.get_readers(listing_seconds) == {"s/new-0": ["standby"], "s/new-1": ["standby"]}
    retrain.set_files("s", CURRENT | {"s/late": "paged:100:f"})
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []} and "s/late" in retrain.get_error()


def test_standby_supplies_the_manifests_files_once_a_hung_worker_is_stopped():
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    retrain.advance_time(10)
    retrain.disconnect_worker("s")
    assert retrain.get_readers() == {"s/new-0": ["standby"], "s/new-1": ["standby"]}


@pytest.mark.parametrize("content", ["finished 2027-03-01\n", "finished\n2027-03-01\n"])
def test_marker_with_content_is_no_shard_although_the_manifest_lists_it(tmp_path, content):
    (directory := tmp_path / "hour").mkdir()
    (directory / "part-0.csv").write_text("x0,label\n1.5,0\n")
    (directory / "done.txt").write_text(content)
    assert run_command("manifest", directory, "--write").returncode == 0
    config, settings = SnapshotSettings(root=str(tmp_path)), TrainingSettings().get_data_settings()
    catalog = SnapshotInspector(config, settings, "done.txt", {}).inspect_snapshot("hour")
    assert [shard.shard for shard in catalog.shards] == ["part-0"]


def test_standby_loses_its_tasks_when_a_late_listing_shows_a_file_that_the_manifest_omits():
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.set_files("standby", CURRENT)
    assert (standby := retrain.advance_time().scheduler.workers["standby"]).primaries
    retrain.set_files("s", CURRENT | {"s/late": "paged:100:f"})
    retrain.advance_time()
    assert not standby.primaries
