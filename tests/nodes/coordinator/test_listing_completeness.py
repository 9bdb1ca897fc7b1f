"""A listing that may be incomplete is not taken for the snapshot."""

import errno
import json

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import list_snapshot_files
from detnewton.datasets.manifest import write_manifest
from detnewton.datasets.snapshots import find_shard_files
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.locations import LOCAL_STORE
from testing.commands import run_command
from testing.listings import create_entries, create_files, describe_shards, run_listing
from testing.shards import build_columns, write_columns, write_shards


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ETIMEDOUT, errno.ENOENT, errno.EACCES])
def test_failed_listing_is_not_an_empty_one_unless_access_is_denied(tmp_path, monkeypatch, error_number):
    def fail_listing(_path):
        raise OSError(error_number, "injected")

    create_files(tmp_path / "hour-1", "a.parquet", "b.parquet", "_SUCCESS")
    write_manifest(str(tmp_path / "hour-1"), DataSettings(), create_entries("a"))
    monkeypatch.setattr(LOCAL_STORE, "list_directory", fail_listing)
    if error_number == errno.EACCES:
        assert describe_shards(SnapshotSettings(root=str(tmp_path))) == {"a": (None, "==", 50)}
    else:
        with pytest.raises(DataUnavailableError, match="injected"):
            run_listing(SnapshotSettings(root=str(tmp_path)))


def test_manifest_of_one_site_does_not_show_that_another_site_is_complete(tmp_path):
    create_files(tmp_path / "eu/hour-1", "a.parquet")
    write_manifest(str(tmp_path / "eu/hour-1"), DataSettings(), create_entries("a", "b"))
    (tmp_path / "us/hour-1").mkdir(parents=True)
    config = SnapshotSettings(site_roots={site: str(tmp_path / site) for site in ("eu", "us")})
    with pytest.raises(DataUnavailableError, match="has no _SUCCESS file"):
        run_listing(config)
    create_files(tmp_path, "eu/hour-1/_SUCCESS", "us/hour-1/a.parquet", "us/hour-1/_SUCCESS")
    assert describe_shards(config) == {"eu/a": (1, "==", 50), "eu/b": (None, "==", 50), "us/a": (1, "<=", None)}


def test_etag_identifies_a_remote_file_although_the_first_sites_root_is_local(tmp_path, monkeypatch):
    def list_files(*arguments):
        (local_entry, local_file), (entry, file) = list_snapshot_files(*arguments).items()
        remote_file = replace(file, store=remote_store, version='"etag"', modification_time_ns=next(times))
        return {local_entry: local_file, replace(entry, version='"etag"'): remote_file}

    remote_store, times = type("RemoteStore", (), {"is_local": False})(), iter([1, 2])
    create_files(tmp_path, *(f"{site}/hour-1/{name}" for site in ("eu", "us") for name in ("a.parquet", "_SUCCESS")))
    monkeypatch.setattr("detnewton.nodes.coordinator.inputs.snapshots.list_snapshot_files", list_files)
    config = SnapshotSettings(site_roots={site: str(tmp_path / site) for site in ("eu", "us")})
    first, second = run_listing(config), run_listing(config)
    assert first.spec == second.spec


@pytest.mark.parametrize(
    "name",
    [
        "_temporary/0/task/b.parquet",
        "k=1/_temporary/0",
        ".spark-staging-1f/b",
        "k=1/.b.parquet.a1B2c3",
        "_started_7",
        "k=2/_temporary/0/task/b.parquet",
        "k=1/j=3/_started_7",
        "k=2/j=1/.b.parquet.a1B2c3",
        "k=1/_j=3/_temporary/0",
        "_impala_insert_staging/1f/b",
        ".emrfs_staging_0_attempt_1/b",
        ".distcp.tmp.attempt_1",
        ".~tmp~/b.csv",
        ".b.tsv.a1B2c3",
        ".b.feather.a1B2c3",
        ".b.csv.zst.a1B2c3",
        ".000000_0.a1B2c3",
        ".part-00001.gz.a1B2c3",
        ".000000_0.bz2.a1B2c3",
    ],
)
def test_snapshot_with_a_running_job_waits_for_its_marker(tmp_path, name):
    create_files(tmp_path / "hour-1", "k=1/j=2/a.parquet", "k=1/j=2/.a.parquet.crc")
    config, trusting = (
        SnapshotSettings(root=str(tmp_path), require_marker=False, trust_first_snapshot=True, trust_listing=b)
        for b in (False, True)
    )
    assert list(describe_shards(config)) == list(describe_shards(trusting)) == ["k=1"]
    create_files(tmp_path / "hour-1", name)
    with pytest.raises(DataUnavailableError, match="still being written"):
        run_listing(config)
    with pytest.raises(InputError, match="still being written"):
        run_listing(trusting)
    create_files(tmp_path / "hour-1", "_SUCCESS")
    assert list(describe_shards(config)) == list(describe_shards(trusting)) == ["k=1"]


def test_remains_of_finished_jobs_are_no_staging_entries(tmp_path):
    create_files(tmp_path / "hour-1", "a.tsv", ".a.tsv.sha256", ".a.tsv.backup", "k=2/_SUCCESS", ".old/_temporary/0")
    (tmp_path / "hour-1/_impala_insert_staging").mkdir()
    for trust_listing in False, True:
        config = SnapshotSettings(
            root=str(tmp_path), require_marker=False, trust_first_snapshot=True, trust_listing=trust_listing
        )
        assert list(describe_shards(config)) == ["a"]


@pytest.mark.parametrize("suffix", ["crc32c", "blake2", "blake3", "xxh128", "xxhash", "SHA256", "digest"])
def test_checksum_file_is_no_staging_entry(tmp_path, suffix):
    create_files(tmp_path / "hour-1", "a.feather", f".a.feather.{suffix}")
    assert list(
        describe_shards(SnapshotSettings(root=str(tmp_path), require_marker=False, trust_first_snapshot=True))
    ) == ["a"]


def test_staging_entry_is_found_in_a_site_root_without_files(tmp_path):
    create_files(tmp_path, "eu/hour-1/a.parquet", "us/hour-1/_temporary/0/a.parquet")
    site_roots = {site: str(tmp_path / site) for site in ("eu", "us")}
    with pytest.raises(DataUnavailableError, match="still being written"):
        run_listing(SnapshotSettings(site_roots=site_roots, require_marker=False, trust_first_snapshot=True))


def test_shards_worker_applies_commit_markers_and_refuses_a_tables_log(tmp_path):
    create_files(tmp_path, "a.parquet", "b.parquet")
    (tmp_path / "_committed_7").write_text(json.dumps({"added": [], "removed": ["a.parquet"]}))
    assert len(find_shard_files(str(tmp_path), "b")) == 1
    with pytest.raises(DataUnavailableError, match="has no data file"):
        find_shard_files(str(tmp_path), "a")
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(InputError, match="Delta Lake"):
        find_shard_files(str(tmp_path), "b")


@pytest.mark.parametrize(
    ("change", "cause"),
    [("none", ""), ("deleted", "lacks 1 of the shards"), ("replaced", "differs from the manifest's fingerprint")],
)
def test_train_honours_the_manifest(tmp_path, change, cause):
    paths = write_shards(tmp_path / "hour", shard_count=3)
    assert run_command("manifest", tmp_path / "hour", "--write").returncode == 0
    if change == "deleted":
        paths[1].unlink()
    elif change == "replaced":
        write_columns(paths[1], build_columns(seed=9))
    result = run_command("train", tmp_path / "hour", "--output", tmp_path / "model.json")
    assert result.returncode == 2 * bool(cause) and cause in result.stderr


def test_train_accepts_a_manifest_that_was_written_for_another_weight(tmp_path):
    columns = build_columns()
    write_columns(tmp_path / "hour/part.parquet", columns | {"weight": 1 + abs(columns["x0"])})
    assert run_command("manifest", tmp_path / "hour", "--write").returncode == 0
    result = run_command("train", tmp_path / "hour", "--weight", "weight", "--output", tmp_path / "model.json")
    assert result.returncode == 0, result.stderr


def test_train_window_accepts_marked_snapshots_with_manifests_for_another_weight(tmp_path):
    columns = build_columns()
    for name in ("hour-1", "hour-2"):
        write_columns(tmp_path / name / "part.parquet", columns | {"weight": 1 + abs(columns["x0"])})
        assert run_command("manifest", tmp_path / name, "--write").returncode == 0
        (tmp_path / name / "_SUCCESS").touch()
    options = "--window", 2, "--weight", "weight", "--output", tmp_path / "model.json"
    assert run_command("train", tmp_path / "hour-2", *options).returncode == 0
    model = json.loads((tmp_path / "model.json").read_text())
    assert (model["older_snapshots"], model["row_count"]) == (["hour-1"], 2 * len(columns["x0"]))


@pytest.mark.parametrize("form", ["part-{:05}-of-00004.parquet", "k={0}/train-{0:05}-of-00004-{0}ab.parquet"])
@pytest.mark.parametrize("first_index", [0, 1])
def test_first_snapshot_waits_for_the_file_count_that_its_names_state(tmp_path, form, first_index):
    *names, last_name = (form.format(first_index + index) for index in range(4))
    config = SnapshotSettings(root=str(tmp_path), require_marker=False, trust_first_snapshot=True)
    create_files(tmp_path / "hour-1", *names, "week-53-of-52.parquet")
    with pytest.raises(DataUnavailableError, match="has 3 of the 4 files"):
        run_listing(config)
    with pytest.raises(InputError, match="has 3 of the 4 files"):
        describe_shards(replace(config, trust_listing=True))
    create_files(tmp_path / "hour-1", "_SUCCESS")
    assert len(describe_shards(config)) == len(describe_shards(replace(config, trust_listing=True))) == 4
    (tmp_path / "hour-1/_SUCCESS").unlink()
    create_files(tmp_path / "hour-1", last_name)
    assert len(describe_shards(config)) == 5


def test_half_written_first_snapshot_is_incomplete(tmp_path):
    config, names = SnapshotSettings(root=str(tmp_path), require_marker=False), [f"{name}.parquet" for name in "abc"]
    create_files(tmp_path / "hour-1", *names)
    with pytest.raises(DataUnavailableError, match="trust_first_snapshot"):
        run_listing(config)
    create_files(tmp_path / "hour-2", *names)
    assert len(run_listing(config, "hour-2", window=2).snapshots) == 2
    create_files(tmp_path / "hour-1", "_SUCCESS")
    assert len(describe_shards(config)) == 3
