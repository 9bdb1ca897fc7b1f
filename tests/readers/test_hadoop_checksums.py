"""Hadoop's `.crc` files show that a CSV part was cut or emptied."""

import zlib
from unittest.mock import Mock

import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.readers.stores.hadoop_checksums import check_file_end
from detnewton.readers.tables import count_rows

pytestmark = pytest.mark.usefixtures("isolate_client")

LINES = [b"x,label\n", *(b"%05d,1\n" % index for index in range(150))]
"""Each has 8 bytes, so 64 of them share a checksum."""


def encode_checksums(content):
    checksums = (zlib.crc32(content[start : start + 512]).to_bytes(4) for start in range(0, len(content), 512))
    return b"crc\0" + (512).to_bytes(4) + b"".join(checksums)


@pytest.fixture(params=["local", "remote"])
def count_stored_rows(request, tmp_path):
    """Return a function that stores files by name, and counts the rows of their directory."""

    def store_and_count(contents):
        if request.param == "remote":
            (remote := request.getfixturevalue("bucket")).put_objects(contents)
        else:
            for name, content in contents.items():
                (tmp_path / name).write_bytes(content)
        files = find_files(remote.uri if request.param == "remote" else str(tmp_path))
        return sum(count_rows(file, DETECTED_DIALECT) for file in files)

    return store_and_count


@pytest.mark.parametrize(("line_count", "kept_count"), [(151, 150), (151, 128), (151, 10), (128, 127), (128, 0)])
def test_cut_part_is_refused(count_stored_rows, line_count, kept_count):
    content = b"".join(LINES[:line_count])
    contents = {"part-0.csv": content, ".part-0.csv.crc": encode_checksums(content), "part-1.csv": content}
    assert count_stored_rows(contents) == 2 * (line_count - 1)
    with pytest.raises(InputError, match=r"do not match Hadoop's checksums in \.part-0\.csv\.crc"):
        count_stored_rows({"part-0.csv": b"".join(LINES[:kept_count])})


@pytest.mark.parametrize("checksums", [b"", b"part-0.csv 1234ABCD\n"])
def test_other_file_of_that_name_is_ignored(count_stored_rows, checksums):
    assert count_stored_rows({"part-0.csv": b"".join(LINES), ".part-0.csv.crc": checksums}) == 150


def test_part_that_was_written_empty_is_skipped(count_stored_rows):
    contents = {"part-0.csv": b"", ".part-0.csv.crc": encode_checksums(b""), "part-1.csv": b"".join(LINES)}
    assert count_stored_rows(contents) == 150


def test_name_that_leaves_no_room_for_checksums_is_read(tmp_path):
    (tmp_path / f"{'n' * 251}.csv").write_bytes(b"".join(LINES))
    assert count_rows(*find_files(str(tmp_path)), DETECTED_DIALECT) == 150


def test_link_cycle_in_place_of_checksums_is_ignored(tmp_path):
    (path := tmp_path / "rows.csv").write_bytes(b"".join(LINES))
    (tmp_path / ".rows.csv.crc").symlink_to(".rows.csv.crc")
    assert count_rows(*find_files(str(path)), DETECTED_DIALECT) == 150


@pytest.mark.parametrize(("key_length", "is_requested"), [(1019, True), (1020, False)])
def test_key_above_the_limit_of_an_object_store_is_not_requested(key_length, is_requested):
    file = Mock(path="bucket/" + "part-0".ljust(key_length, "0"), is_local=False)
    file.store.find_file.return_value = None
    check_file_end(file)
    assert file.store.find_file.called == is_requested


def test_transient_lookup_error_does_not_skip_the_check():
    file = Mock(path="bucket/part-0.csv", is_local=False)
    file.store.find_file.side_effect = ConnectionError("status code: 503")
    with pytest.raises(ConnectionError):
        check_file_end(file)
