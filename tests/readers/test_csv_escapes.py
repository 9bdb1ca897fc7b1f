"""Files with backslash escapes and quoted cells, in which one cell rules out Spark's dialect."""

import csv
import io

import pytest

from detnewton.errors import InputError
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


TSV_CELLS = {r"men\'s": "men's", r"a\tb": "a\tb", r"a\nb\rc": "a\nb\rc", r"a\0b": "a\0b"}


@pytest.mark.parametrize("block_byte_count", [37, 2**20])
@pytest.mark.parametrize("cell", TSV_CELLS)
def test_tsv_escape_needs_the_option_only_in_a_column_that_is_read(tmp_path, monkeypatch, block_byte_count, cell):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_byte_count)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
    file = write_file(tmp_path, "x\tsite\n" + "1\tplain\n" * 30 + f"1\t{cell}\n", "rows.tsv")
    with pytest.raises(InputError, match=r"column 'site' on line 32 .*--escapes all"):
        read_texts(file, "site")
    assert read_texts(file, "x") == ["1"] * 31
    assert read_texts(file, "site", escapes="all") == ["plain"] * 30 + [TSV_CELLS[cell]]
    assert read_texts(file, "site", escapes="none") == ["plain"] * 30 + [cell]


def test_escaped_backslash_of_a_tsv_file_starts_no_escape(tmp_path):
    file = write_file(tmp_path, "x\tsite\n1\tC:\\\\temp\n2\ta\\\\\\tb\\fc\n", "rows.tsv")
    assert read_texts(file, "site", escapes="all") == ["C:\\temp", "a\\\tb\fc"]


@pytest.mark.parametrize(("delimiter", "cells"), [("\t", ["C:\\temp", "C:\\Users"]), (",", ["C:\\temp", "men\\'s"])])
def test_backslashes_are_text_beside_a_literal_one_or_between_commas(tmp_path, delimiter, cells):
    file = write_file(tmp_path, f"x{delimiter}site\n" + "".join(f"1{delimiter}{cell}\n" for cell in cells))
    assert read_texts(file, "site") == cells


@pytest.mark.parametrize("note", [r"say \"hi\"", "a\\\tb", r"a\fb"], ids=["quote", "delimiter", "form_feed"])
@pytest.mark.parametrize("cell", [r"C:\temp\files", r"men\'s"])
def test_other_escapes_of_a_tsv_file_neither_decode_nor_accept_an_ambiguous_cell(tmp_path, note, cell):
    file = write_file(tmp_path, f"x\tsite\tnote\n1\tplain\t{note}\n2\t{cell}\tplain\n", "rows.tsv")
    with pytest.raises(InputError, match=r"column 'site' on line 3 .*--escapes none"):
        read_texts(file, "site")
    assert read_texts(file, "x") == ["1", "2"]


def test_detected_escape_character_of_a_tsv_file_needs_no_option_for_escaped_backslashes(tmp_path):
    file = write_file(tmp_path, "x\tsite\tnote\n1\tC:\\\\temp\ta\\\tb\n2\tD:\\backup\tmen\\'s\n", "rows.tsv")
    assert read_texts(file, "site") == [r"C:\temp", r"D:\backup"]


def test_stated_escapes_are_decoded_beside_a_field_that_starts_with_a_quote(tmp_path):
    file = write_file(tmp_path, "x\tsite\tnote\n1\tmen\\'s\tplain\n2\tmen\\'s\t\"big\" one\n", "rows.tsv")
    assert read_texts(file, "site", escapes="all") == ["men's"] * 2
    assert read_texts(file, "note", escapes="all") == ["plain", '"big" one']
