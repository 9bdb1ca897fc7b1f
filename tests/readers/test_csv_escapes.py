"""Files with backslash escapes and quoted cells, in which one cell rules out Spark's dialect."""

import csv
import io

import pytest

from detnewton.readers.csv import rows as csv_rows
from tests.readers.csv_files import read_texts, write_file


@pytest.mark.parametrize("block_byte_count", [37, 2**20])
@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("quoted_text", ['"Pro", 13 inch', 'a "b"\nc'])
def test_escapes_are_removed_inside_and_outside_quotes(tmp_path, monkeypatch, block_byte_count, index, quoted_text):
    """Spark would quote `55" tv`."""
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_byte_count)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
    texts = [*["CORP\\sales", "C:\\", "plain"] * 15, quoted_text, "\\\\server", '55" tv']
    writer = csv.writer(output := io.StringIO(), escapechar="\\", doublequote=False)
    for text in "site", *texts:
        row = ["x", "y"] if text == "site" else [1, 2]
        writer.writerow([*row[:index], text, *row[index:]])
    assert read_texts(write_file(tmp_path, output.getvalue()), "site") == texts
