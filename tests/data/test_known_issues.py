"""Open bugs of the readers: damage that is not detected."""

from detnewton.data.snapshots import find_files
from detnewton.data.tables import count_rows
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT
from tests.data.test_object_store import bucket, isolate_client  # noqa: F401
from tests.support.known_issues import check_expectation, expect_known_issue

CSV = b"x0,label\n" + b"1.5,0\n2.5,1\n" * 20


def check_complete_or_refused(uri, expected_row_count):
    try:
        row_count = sum(count_rows(file, DETECTED_DIALECT) for file in find_files(uri))
    except InputError:
        return
    check_expectation(row_count == expected_row_count, row_count)


@expect_known_issue("a prefix of whole lines is a valid CSV file")
def test_csv_part_that_is_cut_at_the_end_of_a_line_is_refused_without_checksums(tmp_path):
    (tmp_path / "part-0.csv").write_bytes(CSV)
    assert count_rows(*find_files(str(tmp_path)), DETECTED_DIALECT) == 40
    (tmp_path / "part-0.csv").write_bytes(b"".join(CSV.splitlines(keepends=True)[:11]))
    check_complete_or_refused(str(tmp_path), 40)


@expect_known_issue("a remote part without bytes is taken for an empty partition")
def test_emptied_remote_part_is_refused(bucket):  # noqa: F811
    bucket.put_objects({"part-0.csv": CSV, "part-1.csv": CSV})
    assert [count_rows(file, DETECTED_DIALECT) for file in find_files(bucket.uri)] == [40, 40]
    bucket.put_objects({"part-1.csv": b""})
    check_complete_or_refused(bucket.uri, 80)
