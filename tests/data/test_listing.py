"""The entries of a window's files, by site."""

import pytest

from detnewton.data.errors import DataUnavailableError
from detnewton.data.listing import DataLocation, compute_listing_digest, group_by_site, has_marker, list_files
from detnewton.errors import InputError
from detnewton.formats.splits import FileEntry


def write_files(root, *paths):
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text("rows")


def test_window_of_nested_partitions_is_listed_by_age(tmp_path):
    write_files(tmp_path, "dt=1/hour=2/a=1/b=2/part-0.parquet", "dt=1/hour=2/_SUCCESS", "dt=1/hour=1/s.csv")
    location = DataLocation(str(tmp_path))

    assert list(list_files(location, ["dt=1/hour=2", "dt=1/hour=1"])) == [
        FileEntry(0, "a=1", "a=1/b=2/part-0.parquet", 4, True),
        FileEntry(1, "s", "s.csv", 4, False),
    ]
    assert [has_marker(location, f"dt=1/hour={hour}") for hour in (1, 2)] == [False, True]
    with pytest.raises(DataUnavailableError, match="hour=0"):
        list_files(location, ["dt=1/hour=2", "dt=1/hour=0"])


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
    groups = group_by_site(location, list_files(location, ["hour"]))

    assert {site: len(entries) for site, entries in groups.items()} == {"eu": 2, "us east": 1}
    for site, entries in groups.items():
        assert compute_listing_digest(list_files(location, ["hour"], site=site)) == compute_listing_digest(
            entries[::-1]
        )
    assert len(set(map(compute_listing_digest, groups.values()))) == 2


def test_file_of_no_site_is_refused(tmp_path):
    write_files(tmp_path, "hour/region=eu/a.parquet", "hour/b.parquet")
    with pytest.raises(InputError, match=r"b\.parquet belongs to no site"):
        list_files(DataLocation(str(tmp_path), site_partition="region"), ["hour"], site="eu")
