"""The listing of a snapshot or a window. It opens no data file, so the files here hold arbitrary bytes."""

import calendar
import os
import uuid
from contextlib import nullcontext

import pytest

from detnewton.cluster.source import prepare_source
from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control.schedule import compute_due_time, name_due_snapshot
from detnewton.datasets.listing import DataLocation, compute_listing_digest, list_snapshot_files
from detnewton.datasets.manifest import write_manifest
from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings, RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.inputs.snapshots import FirstSnapshotAbsentError
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.readers.errors import DataUnavailableError
from detnewton.validation.ledger import ValidationResult
from testing.listings import create_entries, create_files, describe_shards, get_names, run_listing


def test_late_shard_counts_at_its_upper_bound(tmp_path):
    create_files(tmp_path / "hour-1", "a.parquet")
    config = SnapshotSettings(root=str(tmp_path), shards=("a", "b"), max_shard_rows=80)
    assert describe_shards(config) == {"a": (1, "<=", 80), "b": (None, "<=", 80)}


def test_configured_shards_need_no_data_root():
    assert describe_shards(SnapshotSettings(shards=("a",), max_shard_rows=80)) == {"a": (None, "<=", 80)}


def test_unknown_denominator_names_the_remedy(tmp_path):
    create_files(tmp_path / "hour-1", "a.parquet")
    with pytest.raises(DataUnavailableError, match="send a manifest"):
        run_listing(SnapshotSettings())
    with pytest.raises(DataUnavailableError, match=r"'b'.*max_shard_rows is not set"):
        run_listing(SnapshotSettings(root=str(tmp_path), shards=("a", "b")))
    with pytest.raises(DataUnavailableError, match="max_shard_weight is not set"):
        run_listing(SnapshotSettings(shards=("a",), max_shard_rows=80), weight="weight")
    with pytest.raises(DataUnavailableError, match="has no _DONE file"):
        run_listing(SnapshotSettings(root=str(tmp_path)), marker="_DONE")
    with pytest.raises(InputError, match=r"window=2 needs snapshots\.root"):
        run_listing(SnapshotSettings(), manifest=create_entries("a"), window=2)


def test_files_alone_are_the_denominator_only_with_a_marker_or_a_manifest(tmp_path):
    directory, config = tmp_path / "hour-1", SnapshotSettings(root=str(tmp_path))
    create_files(directory, "a.parquet")
    with pytest.raises(DataUnavailableError, match="has no _SUCCESS file"):
        run_listing(config)
    create_files(directory, "_SUCCESS")
    assert describe_shards(config) == {"a": (1, "<=", None)}
    (directory / "_SUCCESS").rename(directory / "_DONE")
    assert describe_shards(config, marker="_DONE") == {"a": (1, "<=", None)}
    write_manifest(str(directory), DataSettings(), create_entries("a", "late"))
    assert describe_shards(config) == {"a": (1, "==", 50), "late": (None, "==", 50)}


def test_directory_shard_needs_a_marker_or_an_exact_size(tmp_path):
    create_files(tmp_path / "hour-1", "a/0.parquet", "a/1.parquet")
    config = SnapshotSettings(root=str(tmp_path), shards=("a",), max_shard_rows=80)
    for manifest in ([], create_entries("a", is_upper_bound=True)):
        with pytest.raises(DataUnavailableError, match="the directory of shard 'a' may lack files"):
            run_listing(config, manifest=manifest)
    assert describe_shards(config, manifest=create_entries("a")) == {"a": (None, "==", 50)}
    create_files(tmp_path / "hour-1", "_SUCCESS")
    assert describe_shards(config) == {"a": (2, "<=", 80)}


@pytest.mark.parametrize("is_stored", [True, False])
def test_stale_manifest_is_no_evidence_and_hides_no_shard(tmp_path, is_stored):
    create_files(tmp_path / "hour-1", "a.parquet", "b.parquet")
    config, manifest = SnapshotSettings(root=str(tmp_path)), create_entries("a")
    if is_stored:
        write_manifest(str(tmp_path / "hour-1"), DataSettings(), manifest)
        manifest = []
    with pytest.raises(DataUnavailableError, match="its manifest omits the shard 'b'"):
        run_listing(config, manifest=manifest)
    create_files(tmp_path / "hour-1", "_SUCCESS")
    assert describe_shards(config, manifest=manifest) == {"a": (1, "==", 50), "b": (1, "<=", None)}


def test_without_require_marker_a_snapshot_must_have_the_shards_of_its_predecessors(tmp_path):
    config = SnapshotSettings(root=str(tmp_path), require_marker=False, trust_first_snapshot=True)
    with pytest.raises(FirstSnapshotAbsentError):
        run_listing(config)
    create_files(tmp_path / "hour-1", "a.parquet", "b/0.parquet", "b/1.parquet")
    create_files(tmp_path / "hour-2", "a.parquet", "b/0.parquet")
    create_files(tmp_path / "hour-3", "a.parquet", "b/0.parquet")
    create_files(tmp_path / "hour-9", "a.parquet", "b/x.parquet", "b/y.parquet", "c.parquet")
    create_files(tmp_path / "backfill", "a.parquet")
    os.utime(tmp_path / "backfill/a.parquet", (2**32, 2**32))
    assert list(describe_shards(config, "hour-1")) == ["a", "b"]
    assert list(describe_shards(config, "hour-9")) == ["a", "b", "c"]
    for snapshot in ("hour-2", "hour-3", "backfill"):
        with pytest.raises(DataUnavailableError, match=r"lacks files of .* \(first: 'b'\)"):
            run_listing(config, snapshot)
    create_files(tmp_path / "hour-2", "_SUCCESS")
    assert describe_shards(config, "hour-3")["b"] == (1, "<=", None)


def test_digest_follows_each_files_name_size_and_time_also_under_a_manifest(tmp_path):
    directory, config = tmp_path / "hour-1", SnapshotSettings(root=str(tmp_path))
    create_files(directory, "a/0.parquet")
    write_manifest(str(directory), DataSettings(), create_entries("a"))

    def compute_digest(name, content, seconds):
        path = next((directory / "a").iterdir()).rename(directory / "a" / name)
        path.write_bytes(content)
        os.utime(path, (seconds, seconds))
        return run_listing(config).snapshots[0].digest

    states = [("0.parquet", b"1", 5), ("1.parquet", b"1", 5), ("0.parquet", b"12", 5), ("0.parquet", b"1", 6)]
    digests = [compute_digest(*state) for state in states]
    assert len(set(digests)) == len(states)
    assert compute_digest(*states[0]) == digests[0]


def test_stored_spec_does_not_grow_with_the_file_count(tmp_path):
    for snapshot, file_count in (("hour-1", 1), ("hour-2", 500)):
        create_files(tmp_path / snapshot, "_SUCCESS", *(f"part-{index}.parquet" for index in range(file_count)))
    specs = [run_listing(SnapshotSettings(root=str(tmp_path)), snapshot).spec for snapshot in ("hour-1", "hour-2")]
    assert len(encode_value(specs[0])) == len(encode_value(specs[1]))


def test_window_takes_the_complete_snapshots_before_the_named_one(tmp_path):
    names = ["dt=2027-02-28/hour=9", "dt=2027-02-28/hour=23", *(f"dt=2027-03-01/hour={hour}" for hour in range(4))]
    for name in [*names, "dt=2027-03-02/hour=0", "dt=2027-03-01/backfill", "backfill/hour=0"]:
        create_files(tmp_path / name, "part-0.parquet", "_SUCCESS")
    (tmp_path / names[3] / "_SUCCESS").unlink()
    config = SnapshotSettings(root=str(tmp_path))
    single, three, longest = (run_listing(config, names[4], window=window) for window in (1, 3, 24))
    assert get_names(three) == [names[4], names[2], names[1]]
    assert get_names(longest) == [*get_names(three), names[0]]
    assert list(three.skipped_snapshots) == [names[3]]
    assert identify_files(single).snapshot_key == identify_files(three).snapshot_key
    create_files(tmp_path / names[1], "part-1.parquet")
    assert identify_files(run_listing(config, names[4], window=3)).digest != identify_files(three).digest


def create_hours(root, count):
    for hour in range(count):
        create_files(root / f"hour-{hour}", "a.parquet", "_SUCCESS")
        os.utime(root / f"hour-{hour}/a.parquet", (hour, hour))
    return SnapshotSettings(root=str(root))


def test_digests_of_local_files_are_stable(tmp_path):
    config = create_hours(tmp_path, 3)
    write_manifest(str(tmp_path / "hour-1"), DataSettings(), create_entries("a"))
    newest, older = run_listing(config, "hour-2", window=2).snapshots
    assert newest.digest == "bf857ba2e9b8f06607a2422967dcf10c"
    assert older.digest == "d29359a2c8c184f5dfce61b25a41fac0"


def test_every_skipped_snapshot_has_its_cause(tmp_path):
    config = create_hours(tmp_path, 6)
    (tmp_path / "hour-4/_SUCCESS").unlink()
    (tmp_path / "hour-3/a.parquet").unlink()
    write_manifest(str(tmp_path / "hour-3"), DataSettings(), create_entries("a"))
    create_files(tmp_path / "hour-2", "_manifest.json")
    listing = run_listing(config, "hour-5", window=3)
    assert get_names(listing) == ["hour-5", "hour-1", "hour-0"]
    expected = {"hour-4": "no _SUCCESS file", "hour-3": "no data file", "hour-2": "invalid JSON"}
    assert listing.skipped_snapshots.keys() == expected.keys()
    assert all(cause in listing.skipped_snapshots[name] for name, cause in expected.items())


def test_window_of_a_root_with_only_manifests_skips_nothing(tmp_path):
    config = create_hours(tmp_path, 2)
    for directory in tmp_path.iterdir():
        (directory / "a.parquet").unlink()
        write_manifest(str(directory), DataSettings(), create_entries("a"))
    assert get_names(run_listing(config, window=2)) == ["hour-1", "hour-0"]


@pytest.mark.parametrize(("accepted", "expected"), [("hour-5", ["hour-9", "hour-5"]), ("hour-4", ["hour-9"])])
def test_window_reaches_back_at_most_twice_its_size(tmp_path, accepted, expected):
    spec = RetrainSpec(snapshot="hour-9", manifest=[], settings=TrainingSettings(window=2))
    config = create_hours(tmp_path, 10)
    verdict = ValidationResult("", "rejected", is_replaced=True)
    listing = list_window(config, spec, "", lambda catalog: None if catalog.snapshot == accepted else verdict)
    assert get_names(listing) == expected


def test_unmarked_snapshots_with_their_own_file_names_are_compared_by_file_count(tmp_path):
    for hour, file_count in enumerate([2, 2, 1, 2]):
        create_files(tmp_path / f"hour-{hour}", *(f"{hour}-{index}.parquet" for index in range(file_count)))
    listing = run_listing(SnapshotSettings(root=str(tmp_path), require_marker=False), "hour-3", window=4)
    assert get_names(listing) == ["hour-3", "hour-1", "hour-0"]


def test_missing_marker_of_spark_output_names_the_cause(tmp_path):
    create_files(tmp_path / "hour-1", f"region=eu/part-00000-{uuid.UUID(int=1)}.c000.snappy.parquet")
    with pytest.raises(DataUnavailableError, match="partitionOverwriteMode=dynamic"):
        run_listing(SnapshotSettings(root=str(tmp_path)))


@pytest.mark.parametrize(
    ("newest", "other", "is_included"),
    [
        ("dt=2027-03-01/hour=00", "dt=2027-02-28/hour=23", True),
        ("20270301/00", "20270228/23", True),
        ("2027/01/01/00", "2026/12/31/23", True),
        ("year=2027/month=1/day=1", "year=2026/month=12/day=31", True),
        ("pt=20270301/hour=00", "pt=20270228/hour=23", True),
        ("period=2027-03/01-00", "period=2027-02/28-23", True),
        ("ym=202703/01", "ym=202702/28", True),
        ("202703/01", "202702/28", True),
        ("date_id=20270301/00", "date_id=20270228/23", True),
        ("year=2027/week=23/day=1", "year=2027/week=22/day=7", True),
        ("year=2027/mth=03/day=02/hour=0", "year=2027/mth=03/day=01/hour=23", True),
        ("year=2027/wk=13/day=1", "year=2027/wk=12/day=7", True),
        ("period=202703/01", "period=202702/28", True),
        ("run_id=20270301/00", "run_id=20270228/23", True),
        ("202713/1", "202712/7", None),
        ("partition_0=2027/partition_1=03", "partition_0=2027/partition_1=02", None),
        ("mandate_id=200124/hour=1", "mandate_id=200123/hour=1", False),
        ("dt=2027-03/run=2/day=1", "dt=2027-03/run=1/day=1", False),
        ("advertiser_id=200124/hour=1", "advertiser_id=200123/hour=1", False),
        ("advertiser=200112/hour=1", "advertiser=200111/hour=1", False),
        ("candidate=200112/hour=1", "candidate=200111/hour=1", False),
        ("advertiser_id=20010102/hour=1", "advertiser_id=20010101/hour=1", False),
        ("advertiser=20012402/hour=1", "advertiser=20012401/hour=1", False),
        ("200124/hour=1", "200123/hour=1", False),
        ("advertiser=2001/campaign=7/hour=1", "advertiser=2001/campaign=6/hour=1", False),
        ("dt=2027-03/customer=7/day=1", "dt=2027-03/customer=6/day=1", False),
        ("customer=2002/hour=00", "customer=2001/hour=23", False),
        ("run-2/dt=2027-03-01/hour=00", "run-1/dt=2027-02-28/hour=23", False),
    ],
)
def test_window_of_train_continues_only_in_the_directories_of_earlier_dates(tmp_path, newest, other, is_included):
    create_files(tmp_path, f"{newest}/a.parquet", f"{other}/b.parquet")
    source = prepare_source(str(tmp_path / newest), None, tmp_path, TrainingSettings(window=2))
    with pytest.raises(InputError, match="--snapshot-pattern") if is_included is None else nullcontext():
        listing = run_listing(SnapshotSettings(root=source.root, trust_listing=True), source.snapshot, window=2)
        assert get_names(listing)[1:] == [other] * is_included


def test_each_site_has_its_own_files(tmp_path):
    create_files(tmp_path / "eu/hour-1", "a.parquet", "_SUCCESS")
    create_files(tmp_path / "us/hour-1", "a.parquet")
    config = SnapshotSettings(site_roots={site: str(tmp_path / site) for site in ("eu", "us")})
    with pytest.raises(DataUnavailableError, match="has no _SUCCESS file"):
        run_listing(config)
    create_files(tmp_path / "us/hour-1", "_SUCCESS")
    assert list(describe_shards(config)) == ["eu/a", "us/a"]

    create_files(tmp_path / "table/hour-1", "region=eu/0.parquet", "region=us/0.parquet", "_SUCCESS")
    listing = run_listing(SnapshotSettings(root=str(tmp_path / "table"), site_partition="region"))
    location = DataLocation(str(tmp_path / "table"), site_partition="region")
    assert listing.snapshots[0].site_digests == {
        site: compute_listing_digest(list_snapshot_files(location, "hour-1", site=site)) for site in ("eu", "us")
    }


@pytest.mark.parametrize(("minute", "expected"), [(1, "2027-01-06T22"), (2, "2027-01-06T23"), (59, "2027-01-06T23")])
def test_pattern_names_the_previous_hour_in_utc(minute, expected):
    settings = ScheduleSettings(offset_seconds=120, snapshot_pattern="%Y-%m-%dT%H", snapshot_lag_seconds=3600)
    due_at = compute_due_time(settings, calendar.timegm((2027, 1, 7, 0, minute, 0)))
    assert name_due_snapshot(settings, due_at).name == expected
