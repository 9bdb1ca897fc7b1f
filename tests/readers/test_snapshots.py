"""Listing of snapshots and shards, and their fingerprints."""

import gzip
import json
import os
import shutil

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.fingerprint import FULL_HASH_BYTES, compute_fingerprint
from detnewton.datasets.snapshots import find_files, find_shard_files, get_snapshot_uri, list_shards, list_snapshots
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.tables import count_rows
from tests.readers.csv_files import create_files, write_rows


def test_snapshots_are_the_visible_directories(tmp_path):
    create_files(tmp_path, "h02/a.parquet", "h01/a.parquet", "_staging/a.parquet", ".h03/a.parquet", "b.parquet")
    assert list_snapshots(str(tmp_path)) == ["h01", "h02"]


def test_shards_are_the_data_files_and_the_directories_that_hold_some(tmp_path):
    create_files(tmp_path, "b.v2.parquet", "a.csv.gz", "site=eu/hour=1/000000_0", "spark.parquet/part-0.parquet")
    create_files(tmp_path, "_SUCCESS", ".a.crc", "README", "model.json", "c.parquet.tmp", "state/blobs/0a1b2c")
    assert list_shards(str(tmp_path)) == ["a", "b.v2", "site=eu", "spark"]
    assert [file.path for file in find_shard_files(str(tmp_path), "spark")] == [
        f"{tmp_path}/spark.parquet/part-0.parquet"
    ]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("part-1_$folder$", b""),
        ("README.txt", b"Clicks"),
        ("model.json", b'{"version": 1}'),
        ("_temporary/0/part-1.parquet", b"PAR1"),
        ("model.json", b'{"feature_names": ["x"], "coefficients": [1], "standard_errors": [2], "intercept": 0}'),
        ("schema.json", b'{"type": "struct", "fields": [{"name": "x", "nullable": true}, {"name": "y"}]}'),
        ("part-1.csv.gz", gzip.compress(b"")),
    ],
    ids=lambda value: value if isinstance(value, str) else len(value),
)
def test_file_that_cannot_hold_rows_is_skipped(tmp_path, name, content):
    create_files(tmp_path, "a.parquet", name)
    (tmp_path / name).write_bytes(content)
    assert list_shards(str(tmp_path)) == ["a"]


@pytest.mark.parametrize(
    "name", ["b.orc", "b.log", "b.json", "b.parquet.tmp", "b/rows", "_b.parquet", "_key=1/b.parquet"]
)
def test_file_that_may_hold_rows_is_an_error(tmp_path, name):
    create_files(tmp_path, name)
    (tmp_path / name).write_text('{"x": 1}\n{"x": 2}\n')
    with pytest.raises(InputError, match="may hold rows"):
        for shard in list_shards(str(tmp_path)):
            count_rows(find_shard_files(str(tmp_path), shard)[0], DETECTED_DIALECT)


@pytest.mark.parametrize(
    ("visible_name", "name"),
    [
        ("eu/a.csv", "_unknown/a.csv"),
        ("eu/a.csv", "_unknown/k=1/a.parquet"),
        ("eu/a.csv", "__NULL__/_other/000000_0"),
        ("eu/web/a.csv", "us/_other/a.csv"),
        ("region=eu/web/a.csv", "region=us/_other/a.csv"),
        ("eu/a.csv", "us/_other/a.csv"),
        ("eu.csv", "_quarantine/a.csv"),
        ("region=eu/a.csv", "_quarantine/a.csv"),
        ("region=eu/hour=1/a.csv", "region=us/_quarantine/a.csv"),
    ],
)
def test_directory_with_a_leading_underscore_and_data_files_is_an_error(tmp_path, visible_name, name):
    write_rows(tmp_path, visible_name, "README.txt", name)
    for list_path in list_shards, find_files:
        with pytest.raises(InputError, match="may hold rows, but a leading '_'"):
            list_path(str(tmp_path))


@pytest.mark.parametrize(
    "name",
    [
        "_temporary/0/a.parquet",
        "_tmp.-ext-10000/000000_0",
        "_impala_insert_staging/1f/a.parq",
        "__magic_job-1/a.csv",
        "_SCRATCH0.5/a.csv",
        "_checkpoints/a.parquet",
        "_logs/stdout.txt",
        ".ipynb_checkpoints/a.csv",
        ".snapshot/1/a.csv",
        "__MACOSX/eu/._a.csv",
        "us/.quarantine/a.csv",
        "_docs/README.txt",
        "_unknown/_temporary/0/a.csv",
    ],
)
def test_directory_of_a_tool_or_without_data_is_skipped(tmp_path, name):
    write_rows(tmp_path, "eu/a.csv", name)
    assert list_shards(str(tmp_path)) == ["eu"]


@pytest.mark.parametrize("orient", ["columns", "index", "split", "table", "records"])
def test_json_table_is_an_error(tmp_path, orient):
    pd.DataFrame({"x": [0.5, 1.5], "label": [0, 1]}).to_json(tmp_path / "b.json", orient=orient)
    with pytest.raises(InputError, match=r"its suffix is not"):
        count_rows(*find_shard_files(str(tmp_path), "b.json"), DETECTED_DIALECT)


@pytest.mark.parametrize(("checksum_byte_count", "expected"), [(None, ["part-1"]), (12, ["part-1"]), (8, [])])
def test_csv_part_without_bytes_is_skipped_only_if_it_was_written_so(tmp_path, checksum_byte_count, expected):
    create_files(tmp_path, "part-1.csv")
    if checksum_byte_count:
        (tmp_path / ".part-1.csv.crc").write_bytes(b"crc".ljust(checksum_byte_count, b"\0"))
    assert list_shards(str(tmp_path)) == expected


def test_sole_base_of_a_hive_table_is_read(tmp_path):
    create_files(tmp_path, "base_0000002/000000_0", "_SUCCESS")
    assert list_shards(str(tmp_path)) == ["base_0000002"]


def test_spark_file_without_a_format_suffix_is_read(tmp_path):
    pq.write_table(pa.table({"x": [1, 2]}), tmp_path / "part-00000-5f0c2a9e-77b1.c000")
    assert [count_rows(file, DETECTED_DIALECT) for file in find_files(str(tmp_path))] == [2]


@pytest.mark.parametrize("directory", ["", "data", "data/dt=1/hour=2"])
@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["data/_delta_log/00000000000000000000.json"], "Delta Lake"),
        (["data/_spark_metadata/0"], "Spark streaming"),
        (["data/dt=1/hour=2/base_0000001/000000_0", "data/dt=1/hour=2/base_0000002/000000_0"], "Hive"),
        (["data/dt=1/hour=2/delta_0000003_0000003_0000/000000_0"], "Hive"),
        (["metadata/00001-a.metadata.json"], "Iceberg"),
        (["data/.hoodie/hoodie.properties", "data/dt=1/hour=2/.hoodie_partition_metadata"], "Hudi"),
    ],
)
@pytest.mark.parametrize("list_files", [list_shards, find_files])
def test_table_with_a_log_is_refused_by_name(tmp_path, directory, names, expected, list_files):
    create_files(tmp_path, "data/dt=1/hour=2/part-0.parquet", *names)
    with pytest.raises(InputError, match=expected):
        list_files(str(tmp_path / directory))


def format_part_name(transaction_id, attempt=0):
    return f"part-00000-tid-{transaction_id}-5f0c2a9e-{attempt}-1-c000.snappy.parquet"


@pytest.mark.parametrize("partition", ["", "dt=1/hour=2"])
def test_only_the_files_that_databricks_committed_are_listed(tmp_path, partition):
    vacuumed, replaced, aborted, current, expired = map(format_part_name, range(1, 6))
    speculative, directory = format_part_name(4, attempt=1), tmp_path / partition
    create_files(directory, vacuumed, replaced, aborted, current, expired, speculative, "a.parquet", "b.parquet")
    create_files(directory, "_started_2", "_started_3", "_SUCCESS")
    commits = {"2": ([replaced], []), "4": ([current], [replaced, "b.parquet"]), "vacuum6": ([], [expired])}
    for suffix, (added, removed) in commits.items():
        (directory / f"_committed_{suffix}").write_text(json.dumps({"added": added, "removed": removed}))
    assert [os.path.basename(file.path) for file in find_files(str(tmp_path))] == ["a.parquet", vacuumed, current]
    for name in aborted, replaced:
        with pytest.raises(DataUnavailableError, match="has no data file"):
            find_shard_files(str(directory), name.removesuffix(".parquet"))


@pytest.mark.parametrize("content", ["", '{"added": ["part-', "{}"])
def test_invalid_commit_marker_is_an_error(tmp_path, content):
    create_files(tmp_path, format_part_name(1))
    (tmp_path / "_committed_1").write_text(content)
    with pytest.raises(InputError, match=r"Databricks commit marker .*_committed_1"):
        list_shards(str(tmp_path))


def test_directory_that_is_sorted_in_several_runs_is_in_order(tmp_path, monkeypatch):
    monkeypatch.setattr("detnewton.readers.names._SORT_RUN_LENGTH", 7)
    create_files(tmp_path, *(f"{index}.parquet" for index in range(50)))
    assert list_shards(str(tmp_path)) == sorted(map(str, range(50)))


def test_two_entries_cannot_have_one_shard_name(tmp_path):
    create_files(tmp_path, "a.parquet", "a.csv")
    with pytest.raises(InputError, match=r"a\.csv and .*a\.parquet both belong to a shard named 'a'"):
        list_shards(str(tmp_path))


def test_file_name_must_be_utf8(tmp_path):
    create_files(tmp_path, os.fsdecode(b"caf\xe9.parquet"))
    with pytest.raises(InputError, match=r"caf\\xe9\.parquet' is not UTF-8"):
        list_shards(str(tmp_path))


@pytest.mark.parametrize(
    "name", ["", ".", "..", "../other", "/other", "a/../b", "a//b", "a/", "a/_b", "a\\b", "a\0", "_hidden", "x" * 300]
)
def test_name_must_consist_of_visible_path_components(tmp_path, name):
    with pytest.raises(InputError, match="invalid snapshot name"):
        get_snapshot_uri(str(tmp_path), name)
    with pytest.raises(InputError, match="invalid shard name"):
        find_shard_files(str(tmp_path), name)


def test_only_a_snapshot_name_may_be_a_path(tmp_path):
    assert get_snapshot_uri(str(tmp_path), "dt=1/hour=05") == str(tmp_path / "dt=1" / "hour=05")
    with pytest.raises(InputError, match="invalid shard name"):
        find_shard_files(str(tmp_path), "a/b")


@pytest.mark.parametrize("name", ["dt=1/hour=05", "2027-01-07T03:00", "a b?region=x#y", "%2e%2e%2fother", "été"])
def test_snapshot_name_stays_text_in_a_uri(tmp_path, name):
    create_files(tmp_path, f"root/{name}/inside.parquet", "other/outside.parquet")
    assert list_shards(get_snapshot_uri((tmp_path / "root").as_uri(), name)) == ["inside"]


def test_unsupported_uri_is_refused_without_repeating_its_credentials():
    with pytest.raises(InputError, match="unsupported unknown URI") as raised:
        list_snapshots("unknown://user:secret@bucket/data")
    assert "secret" not in str(raised.value)


def compute_shard_fingerprint(snapshot_uri, shard):
    return compute_fingerprint(find_shard_files(snapshot_uri, shard))


def test_copy_has_the_same_fingerprint(tmp_path):
    (tmp_path / "original").mkdir()
    pq.write_table(pa.table({"x": [1, 2]}), tmp_path / "original" / "a.parquet")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    os.utime(tmp_path / "copy" / "a.parquet", (0, 0))
    assert len({compute_shard_fingerprint(str(tmp_path / name), "a") for name in ("original", "copy")}) == 1


def test_fingerprint_tells_apart_files_with_equal_footers(tmp_path):
    for name, labels in ("a", [0, 1, 0, 1]), ("b", [0, 0, 1, 1]):
        pq.write_table(pa.table({"label": labels}), tmp_path / f"{name}.parquet", compression="none")
    assert pq.read_metadata(tmp_path / "a.parquet").equals(pq.read_metadata(tmp_path / "b.parquet"))
    assert compute_shard_fingerprint(str(tmp_path), "a") != compute_shard_fingerprint(str(tmp_path), "b")


def test_fingerprint_of_a_large_file_covers_its_size_its_tail_and_any_long_range(tmp_path):
    size = 2 * FULL_HASH_BYTES
    with open(tmp_path / "a.parquet", "wb", buffering=0) as file:
        file.truncate(size)
        fingerprints = {compute_shard_fingerprint(str(tmp_path), "a")}
        for position, byte_count in (0, 1), (size - 10**6, 1), (size // 3, size // 32), (size, 1):
            os.pwrite(file.fileno(), b"x" * byte_count, position)
            fingerprints.add(compute_shard_fingerprint(str(tmp_path), "a"))
    assert len(fingerprints) == 5


@pytest.mark.parametrize(
    "names", [["base_1", "base_3"], ["delta_2_2"], ["base_9", "delta_10_10"], ["base_2", "5e1f-00_77_data.0.parq"]]
)
def test_transactional_table_with_unpadded_write_ids_is_refused(tmp_path, names):
    create_files(tmp_path, *(name if "." in name else f"{name}/a.parquet" for name in names))
    with pytest.raises(InputError, match="Hive"):
        list_shards(str(tmp_path))


@pytest.mark.parametrize(
    "names", [["base_20270101", "base_20270102"], ["base_1", "extra_1"], ["base_2027010100", "delta_20270101_20270102"]]
)
def test_shards_may_be_named_base_and_delta(tmp_path, names):
    create_files(tmp_path, *(f"{name}/a.parquet" for name in names))
    assert list_shards(str(tmp_path)) == names


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        ({"splits": {name: {"name": name, "num_examples": 40} for name in ("train", "test")}}, []),
        ({"type": "record", "fields": [{"name": name, "type": "int", "default": 0} for name in "xy"]}, []),
        ({"rows": {"ann": {"x": 0.5, "label": 0}, "bob": {"x": 2, "label": 1}}}, ["b.json"]),
        ({"x": {"0": 0.5, "1": 2}, "y": {"0": 3, "1": 4}}, ["b.json"]),
        ({"rows": [{"name": "tv", "type": "oled", "price": 900}]}, ["b.json"]),
    ],
)
def test_json_metadata_with_numbers_is_skipped_unlike_a_table(tmp_path, document, expected):
    (tmp_path / "b.json").write_text(json.dumps(document))
    assert list_shards(str(tmp_path)) == expected


@pytest.mark.parametrize("names", [["delta_2027_01", "delta_2027_02"], ["base_2027", "delta_20270101_1"]])
def test_delta_with_descending_numbers_is_a_shard(tmp_path, names):
    create_files(tmp_path, *(f"{name}/a.parquet" for name in names))
    assert list_shards(str(tmp_path)) == names


@pytest.mark.parametrize(
    "names", [["base_2025", "base_2026"], ["base_202511", "base_202512"], ["base_2025", "delta_2025_2026"]]
)
@pytest.mark.parametrize("file_name", ["rows.parquet", "part-00000.snappy.parquet"])
def test_bases_named_by_year_are_shards(tmp_path, names, file_name):
    create_files(tmp_path, *(f"{name}/{file_name}" for name in names))
    assert list_shards(str(tmp_path)) == names
    assert len(find_shard_files(str(tmp_path), names[0])) == 1


@pytest.mark.parametrize(
    "paths",
    [
        ["base_2025/5e1f-00_77_data.0.parq", "base_2026/6a2b-00_78_data.0.parq"],
        ["base_2025/000000_0", "base_2026/loaded.parquet"],
        ["base_2025/loaded.parquet", "base_2026/_empty"],
        ["base_7/loaded.parquet", "base_2026/loaded.parquet"],
    ],
)
def test_transactional_table_whose_write_ids_equal_years_is_refused(tmp_path, paths):
    create_files(tmp_path, *paths)
    with pytest.raises(InputError, match="Hive"):
        list_shards(str(tmp_path))
