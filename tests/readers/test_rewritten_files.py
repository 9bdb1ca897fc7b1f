"""A file that is rewritten while it is open must not end the process."""

import pyarrow as pa
from pyarrow import feather

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.readers.tables import open_table


def test_rows_of_an_arrow_file_survive_its_truncation(tmp_path):
    path = tmp_path / "part.arrow"
    feather.write_feather(pa.table({"x": range(10_000)}), path, "uncompressed")
    (file,) = find_files(str(tmp_path))
    span = next(open_table(file, DETECTED_DIALECT).read_spans(["x"]))
    path.write_bytes(b"")
    (column,) = span.read_columns(["x"])
    assert column.to_pylist() == list(range(10_000))
