"""PostgreSQL, ClickHouse and MySQL write a quote in a TSV file as text, whereas CSV writers enclose cells in quotes."""

import csv
import io
import random

import pytest

from detnewton.errors import InputError
from detnewton.readers.csv import rows as csv_rows
from detnewton.readers.errors import AmbiguousEscapeError
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import train_model
from tests.readers.csv_files import read_texts, write_file


@pytest.fixture(params=[37, 2**20])
def block_byte_count(request, monkeypatch):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", request.param)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 60)


def write_queries(directory, cells, line_end="\n"):
    return write_file(directory, "".join(f"x\t{cell}{line_end}" for cell in ["query", *cells]), "rows.tsv")


@pytest.mark.usefixtures("block_byte_count")
@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("dialect", [{}, {"escapes": "all"}], ids=["detected", "all"])
@pytest.mark.parametrize(("step", "pattern"), [(1, "line 33, .* line 2 "), (-1, "line 2, .* line 33 ")])
def test_enclosed_cell_is_refused_in_a_column_with_a_literal_quote(tmp_path, line_end, dialect, step, pattern):
    file = write_queries(tmp_path, ['"red shoes"', *["red shoes"] * 30, 'tv 55"'][::step], line_end)
    with pytest.raises(AmbiguousEscapeError, match=f"column 'query' .*{pattern}.*--escapes none.* as CSV"):
        read_texts(file, "query", **dialect)
    assert read_texts(file, "x", **dialect) == ["x"] * 32
    assert read_texts(file, "query", escapes="none") == [*["red shoes"] * 31, 'tv 55"'][::step]


@pytest.mark.parametrize("dialect", [{}, {"escapes": "all"}], ids=["detected", "all"])
def test_quotes_that_enclose_no_cell_of_their_column_are_text(tmp_path, dialect):
    file = write_file(tmp_path, 'site\tquery\n"news"\ttv 55"\n"shop"\t"big" one\n', "rows.tsv")
    assert read_texts(file, "site", **dialect) == ["news", "shop"]
    assert read_texts(file, "query", **dialect) == ['tv 55"', '"big" one']


def test_quoted_header_shows_that_enclosing_quotes_are_no_text(tmp_path):
    file = write_file(tmp_path, 'x\t"query"\n1\t"red shoes"\n2\ttv 55"\n', "rows.tsv")
    assert read_texts(file, "query") == ["red shoes", 'tv 55"']


@pytest.mark.usefixtures("block_byte_count")
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("options", [{}, {"escapechar": "\\", "doublequote": False}], ids=["standard", "escaped"])
def test_quoted_tsv_file_keeps_its_cells(tmp_path, quoting, options):
    generator = random.Random(0)
    rows = [["".join(generator.choices('aa"\t', k=generator.randint(1, 5))) for _ in "xy"] for _ in range(300)]
    rows = [["7", *row] for row in [*[["a", "a"]] * 40, *rows, ['a\ta"\na', "a"], ["a", 'a\na"']]]
    writer = csv.writer(output := io.StringIO(), delimiter="\t", quoting=quoting, **options)
    writer.writerows(rows)
    file = write_file(tmp_path, "x\tquery\tsite\n" + output.getvalue(), "rows.tsv")
    for index, name in enumerate(["x", "query", "site"]):
        assert read_texts(file, name, **{"escapes": "all"} if options else {}) == [row[index] for row in rows]


@expect_known_issue("a writer without quoting and one that encloses text produce the same bytes")
def test_enclosing_quotes_of_a_writer_without_quoting_are_text(tmp_path):
    cells = ["red shoes", '"red shoes"']
    texts = read_texts(write_queries(tmp_path, cells), "query", escapes="all")
    check_expectation(texts == cells, texts)


@expect_known_issue("the check precedes the selection of rows")
def test_ambiguous_cell_that_where_omits_is_not_refused(tmp_path):
    lines = [f'{index % 7}\ttv 5{index % 2}"\t{int(index % 3 == 0)}' for index in range(300)]
    (path := tmp_path / "rows.tsv").write_text("\n".join(["x\tquery\tlabel", *lines, '9\t"red shoes"\t0', ""]))
    try:
        train_model(path, ids=("query",), id_l2=1e-2, where="x < 9")
    except InputError as error:
        check_expectation("has a quote in an unquoted cell" not in str(error), error)
        raise
