"""An ETag that is an MD5 reveals a corrupt response for an object that is read from start to end."""

import hashlib

import pytest

from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import FileFormat
from detnewton.readers.stores.data_file import DataFile, FileStore
from detnewton.readers.tables import count_rows


class CsvStore(FileStore):
    """The first `corrupt_count` responses with the last row have another digit in it."""

    find_file = list_directory = list_tree = write_file = None

    def __init__(self, row_count, corrupt_count=0):
        self.content, self.corrupt_count, self.byte_count = b"x,label\n" + b"12345,1\n" * row_count, corrupt_count, 0

    def read_blocks(self, file, start, stop):
        content, self.byte_count = self.content, self.byte_count + stop - start
        if stop == len(content) and self.corrupt_count:
            content, self.corrupt_count = content[:-4] + b"9,1\n", self.corrupt_count - 1
        yield memoryview(content)[start:stop]

    def count_rows(self, etag=None):
        version = f'"{etag or hashlib.md5(self.content).hexdigest()}"'
        return count_rows(DataFile(self, "a.csv", len(self.content), None, FileFormat.CSV, version), DETECTED_DIALECT)


@pytest.mark.parametrize("row_count", [100, 400_000], ids=["within_the_head", "beyond_the_head"])
def test_corrupt_response_that_decodes_is_an_outage(row_count):
    store = CsvStore(row_count, corrupt_count=1)
    with pytest.raises(DataUnavailableError, match="differs from the ETag"):
        store.count_rows()
    assert store.count_rows() == row_count


def test_etag_of_an_encrypted_object_costs_one_read_for_the_whole_store():
    store = CsvStore(100)
    assert [store.count_rows("0" * 32) for _ in range(3)] == [100] * 3
    assert store.byte_count == 4 * len(store.content)
