"""Partitions without their own marker."""

import os
import shutil
import uuid

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.errors import DetnewtonError, InputError
from detnewton.nodes.coordinator.inputs.discovery import discover_pattern, find_newest_snapshot
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError, create_location
from testing.listings import create_entries, create_files, get_names, run_listing

OLDER, NEWEST = "dt=2027-01-08/hour=08", "dt=2027-01-08/hour=09"


def create_file(root, name, modification_time):
    create_files(root, name)
    os.utime(root / name, (modification_time, modification_time))


@pytest.fixture
def root(tmp_path):
    for name in f"{OLDER}/a.parquet", f"{OLDER}/b.parquet":
        create_file(tmp_path, name, 100)
    create_file(tmp_path, f"{NEWEST}/c.parquet", 200)
    return tmp_path


def find_scheduled_name(config):
    return find_newest_snapshot(create_location(config), "_SUCCESS", "dt=%F/hour=%H", None)[0]


def test_schedule_needs_a_pattern(root):
    with pytest.raises(DetnewtonError, match="set snapshot_pattern"):
        discover_pattern(create_location(SnapshotSettings(root=str(root), completion="job-commit")), "_SUCCESS")


@pytest.mark.parametrize("require_marker", [False, True])
def test_undeclared_completion_names_the_setting(root, require_marker):
    create_file(root, "_SUCCESS", 300)
    with pytest.raises(IncompleteSnapshotError, match=r"snapshots\.completion"):
        run_listing(SnapshotSettings(root=str(root), require_marker=require_marker), NEWEST)


@pytest.mark.parametrize("marker_path", ["_SUCCESS", "dt=2027-01-08/_SUCCESS"])
def test_parent_marker_completes_only_the_files_before_it(root, marker_path):
    config = SnapshotSettings(root=str(root), completion="parent-marker")
    create_file(root, marker_path, 150)
    assert find_scheduled_name(config) == OLDER
    for name in NEWEST, "dt=2027-01-08/hour=10":
        with pytest.raises(IncompleteSnapshotError):
            run_listing(config, name)
    create_file(root, marker_path, 200)
    assert find_scheduled_name(config) == NEWEST
    assert get_names(run_listing(config, NEWEST, window=2)) == [NEWEST, OLDER]


@pytest.mark.parametrize("require_marker", [False, True])
@pytest.mark.parametrize(
    "staged_path",
    [
        f".spark-staging-1/{NEWEST}/d.parquet",
        f"_temporary/0/task_1/{NEWEST}/d.parquet",
        "dt=2027-01-08/.hive-staging_1/-ext-10000/hour=09/000001_0",
        f"{NEWEST}/.part-0-1.inprogress.7",
    ],
)
def test_job_commit_waits_for_the_staged_files_of_its_own_partition(root, staged_path, require_marker):
    config = SnapshotSettings(root=str(root), completion="job-commit", require_marker=require_marker)
    create_files(root, staged_path, f"{NEWEST}/e.parquet")
    assert find_scheduled_name(config) == OLDER
    with pytest.raises(IncompleteSnapshotError):
        run_listing(config, NEWEST)
    (root / staged_path).unlink()
    shutil.rmtree(root / "_temporary", ignore_errors=True)
    assert get_names(run_listing(config, NEWEST, window=2)) == [NEWEST, OLDER]


@pytest.mark.parametrize("staged_path", [f"_temporary/0/task_1/{NEWEST}/d.parquet", f"{NEWEST}/_temporary/d.parquet"])
def test_parent_marker_of_another_job_does_not_complete_staged_files(root, staged_path):
    config = SnapshotSettings(root=str(root), completion="parent-marker")
    create_files(root, staged_path, "_SUCCESS")
    assert find_scheduled_name(config) == OLDER
    with pytest.raises(IncompleteSnapshotError, match="staging directory"):
        run_listing(config, NEWEST)


@pytest.mark.parametrize("staging_name", ["_temporary", ".spark-staging-1"])
def test_job_commit_waits_until_a_running_hadoop_job_shows_its_partition(root, staging_name):
    config = SnapshotSettings(root=str(root), completion="job-commit")
    (root / "_temporary/0/_temporary").mkdir(parents=True)
    with pytest.raises(IncompleteSnapshotError, match="a _temporary directory above it without any file"):
        run_listing(config, NEWEST)
    create_files(root, f"{staging_name}/0/dt=2027-01-08/hour=10/a.parquet")
    assert get_names(run_listing(config, NEWEST, window=2)) == [NEWEST, OLDER]


@pytest.mark.parametrize("trust_listing", [False, True])
@pytest.mark.parametrize("completion", ["parent-marker", "job-commit"])
def test_label_marker_needs_its_own_file(root, completion, trust_listing):
    config = SnapshotSettings(root=str(root), completion=completion, trust_listing=trust_listing)
    options = {"marker": "_FINAL", "label_marker": "_FINAL", "window": 2}
    create_files(root, "_FINAL", "_SUCCESS")
    with pytest.raises(DetnewtonError, match="has no _FINAL file"):
        run_listing(config, NEWEST, **options)
    create_files(root, f"{NEWEST}/_FINAL")
    assert get_names(run_listing(config, NEWEST, **options)) == [NEWEST]


@pytest.mark.parametrize("manifest", [(), create_entries("a")])
def test_label_marker_is_refused_without_a_root(manifest):
    config = SnapshotSettings(shards=("a",), max_shard_rows=80)
    assert get_names(run_listing(config, manifest=manifest)) == ["hour-1"]
    with pytest.raises(InputError, match=r"label_marker='_FINAL' needs snapshots\.root"):
        run_listing(config, manifest=manifest, marker="_FINAL", label_marker="_FINAL")


def format_part_name(index, job):
    return f"part-{index:05}-{job:08}-0000-4000-8000-000000000000.c000.parquet"


@pytest.mark.parametrize("completion", ["parent-marker", "job-commit"])
@pytest.mark.parametrize("staging", [f"_temporary/0/task_1/{NEWEST}", f"{NEWEST}/.hive-staging_1/-ext-10000"])
@pytest.mark.parametrize(("index", "time", "is_complete"), [(0, 150, True), (1, 150, False), (0, 250, False)])
def test_staged_file_counts_until_a_later_run_commits_its_task(root, completion, staging, index, time, is_complete):
    config = SnapshotSettings(root=str(root), completion=completion)
    for name in format_part_name(index, job=1), f".{format_part_name(index, job=1)}.crc":
        create_file(root, f"{staging}/{name}", time)
    create_file(root, f"{NEWEST}/{format_part_name(0, job=2)}", 200)
    create_file(root, "_SUCCESS", 300)
    assert find_scheduled_name(config) == (NEWEST if is_complete else OLDER)


@pytest.mark.parametrize("name_format", ["part-{}.parquet", "{}-0.parquet", "part-{}-0.parquet"])
def test_committed_file_replaces_no_staged_one_whose_uuid_identifies_its_task(root, name_format):
    staged_name, committed_name = (name_format.format(uuid.UUID(int=number)) for number in (1, 2))
    create_file(root, f"_temporary/0/task_1/{NEWEST}/{staged_name}", 150)
    create_file(root, f"{NEWEST}/{committed_name}", 200)
    assert find_scheduled_name(SnapshotSettings(root=str(root), completion="job-commit")) == OLDER


def test_job_commit_waits_for_files_that_impala_stages_in_the_root(root):
    config = SnapshotSettings(root=str(root), completion="job-commit")
    create_files(root, staged_path := f"_impala_insert_staging/4a_5b/.4a-5b_1_dir/{NEWEST}/d.parq")
    assert find_scheduled_name(config) == OLDER
    (root / staged_path).unlink()
    assert find_scheduled_name(config) == NEWEST


def test_window_waits_for_an_unidentified_job_above_an_older_snapshot(root):
    config, name = SnapshotSettings(root=str(root), completion="job-commit"), "dt=2027-01-09/hour=00"
    create_files(root, f"{name}/d.parquet")
    (root / "dt=2027-01-08/_temporary/0").mkdir(parents=True)
    with pytest.raises(IncompleteSnapshotError, match=r"hour=09.*a _temporary directory above it"):
        run_listing(config, name, window=3)
    create_files(root, "dt=2027-01-08/_temporary/0/task_1/hour=09/e.parquet")
    assert get_names(run_listing(config, name, window=3)) == [name, OLDER]


def test_window_ignores_a_placeholder_date(tmp_path):
    names = ["dt=2027-03-02", "dt=2027-03-01"]
    for name in *names, "dt=0000-00-00", "dt=9999-99-99":
        create_files(tmp_path, f"{name}/a.parquet", f"{name}/_SUCCESS")
    assert get_names(run_listing(SnapshotSettings(root=str(tmp_path)), names[0], window=2)) == names
