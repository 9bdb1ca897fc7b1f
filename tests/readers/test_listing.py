"""The entries of a snapshot's files, by site."""

import msgspec
import pytest
from msgspec.structs import replace

from detnewton.datasets.listing import (
    DataLocation,
    compute_listing_digest,
    compute_site_digests,
    has_marker,
    list_snapshot_files,
    locate_file,
    measure_catalog_split,
)
from detnewton.errors import InputError
from detnewton.formats.codec import encode_array
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split, SplitSize
from detnewton.readers.errors import DataUnavailableError
from testing.shards import write_shards


def write_files(root, *paths):
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text("rows")


def remove_inodes(files):
    return {entry: replace(file, inode=0) for entry, file in files.items()}


def test_snapshot_of_nested_partitions_is_listed_with_versions(tmp_path):
    write_files(tmp_path, "dt=1/hour=2/a=1/b=2/part-0.parquet", "dt=1/hour=2/_SUCCESS", "dt=1/hour=1/s.csv")
    location = DataLocation(str(tmp_path))

    [(entry, file)] = list_snapshot_files(location, "dt=1/hour=2").items()
    assert entry == FileEntry(0, "a=1", "a=1/b=2/part-0.parquet", 4, True, file.version, "", file.change_time_ns)
    assert [has_marker(location, f"dt=1/hour={hour}") for hour in (1, 2)] == [False, True]
    with pytest.raises(DataUnavailableError, match="hour=0"):
        list_snapshot_files(location, "dt=1/hour=0")


@pytest.mark.parametrize("layout", ["roots", "partition"])
def test_each_site_lists_its_part_of_the_leaders_listing(tmp_path, layout):
    if layout == "roots":
        write_files(tmp_path, "eu/hour/a.parquet", "eu/hour/b.parquet", "us east/hour/a.parquet")
        location = DataLocation(site_roots={site: str(tmp_path / site) for site in ("eu", "us east")})
    else:
        write_files(
            tmp_path / "hour", "k=1/region=eu/a.parquet", "k=2/region=eu/a.parquet", "region=us%20east/a.parquet"
        )
        location = DataLocation(str(tmp_path), site_partition="region")
    files = list_snapshot_files(location, "hour")

    assert [entry.site for entry in files] == ["eu", "eu", "us east"]
    assert compute_site_digests(reversed(files)) == {
        site: compute_listing_digest(list_snapshot_files(location, "hour", site=site)) for site in ("eu", "us east")
    }
    assert len(set(compute_site_digests(files).values())) == 2
    assert {entry: locate_file(location, "hour", entry) for entry in files} == remove_inodes(files)


@pytest.mark.parametrize("scheme", ["", "file://"])
@pytest.mark.parametrize("snapshot", ["dt=1/hour 2%", "single.csv.gz", "suffixless"])
def test_located_file_equals_the_listed_one(tmp_path, scheme, snapshot):
    write_files(tmp_path, "dt=1/hour 2%/k=a%2Fb/0.parquet", "dt=1/hour 2%/b.tsv", "single.csv.gz", "suffixless")
    location = DataLocation(f"{scheme}{tmp_path}/")
    files = list_snapshot_files(location, snapshot)
    assert files
    assert {entry: locate_file(location, snapshot, entry) for entry in files} == remove_inodes(files)


@pytest.mark.parametrize("value", ["__HIVE_DEFAULT_PARTITION__", ""])
def test_every_site_reads_the_null_partition(tmp_path, value):
    write_files(tmp_path / "hour", "region=eu/a.parquet", f"region={value}/a.parquet")
    location = DataLocation(str(tmp_path), site_partition="region")
    assert [entry.site for entry in list_snapshot_files(location, "hour", site="eu")] == ["", "eu"]
    assert [entry.site for entry in list_snapshot_files(location, "hour", site="us")] == [""]


def test_packed_split_has_a_size_only_if_each_file_has_one(tmp_path):
    write_shards(tmp_path / "hour", shard_count=2, row_count=50)
    write_files(tmp_path, "hour/truncated.parquet")
    location = DataLocation(str(tmp_path))
    first, second, truncated = list_snapshot_files(location, "hour")
    splits = [Split(first, 1, 2), Split(first, packed_files=(second,)), Split(first, packed_files=(truncated,))]
    sizes = [measure_catalog_split(location, "hour", split, DataSettings()) for split in splits]
    assert sizes == [SplitSize(25, 25.0), SplitSize(100, 100.0), SplitSize()]


@pytest.mark.parametrize("length", [0, 15, 16, 4097, 70_000])
def test_array_that_is_encoded_in_batches_equals_the_encoders(length):
    assert encode_array(range(length)) == msgspec.msgpack.encode(list(range(length)))


def test_file_of_no_site_is_refused(tmp_path):
    write_files(tmp_path, "hour/region=eu/a.parquet", "hour/b.parquet")
    with pytest.raises(InputError, match=r"b\.parquet belongs to no site"):
        list_snapshot_files(DataLocation(str(tmp_path), site_partition="region"), "hour", site="eu")
