"""CSV files as other programs write them give the clean file's rows, or an error that names the cause."""

import csv
import gzip
import io
import re

import pyarrow as pa
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, CsvDialect, DataSettings
from detnewton.model.arrow_arrays import factorize_column
from detnewton.readers import cells
from detnewton.readers.columns import check_columns, select_features
from detnewton.readers.csv import rows as csv_rows
from detnewton.readers.csv.splitting import split_file
from detnewton.readers.table_file import SPAN_ROW_COUNT
from detnewton.readers.tables import count_rows, open_table
from tests.readers.csv_files import read_texts, write_file

CLEAN = "x,note,label\n0.5,first,1\n-1.265,second,0\n3,third,1\n4.25,fourth,0\n"
CLEAN_ROWS = [(0.5, 1), (-1.265, 0), (3, 1), (4.25, 0)]
BACKSLASH_DIALECT = {"escapechar": "\\", "doublequote": False, "quoting": csv.QUOTE_NONNUMERIC}


def read_rows(file, names=("x", "label"), **dialect):
    table = open_table(file, CsvDialect(**dialect))
    check_columns(table, list(names))
    spans = table.read_spans(list(names))
    return [row for span in spans for row in zip(*cells.read_values(span, list(names)), strict=True)]


VARIANTS = {
    "stray quote": CLEAN.replace("second", '"running shoes'),
    "two opening quotes": CLEAN.replace("first", '"running').replace("third", '"tv'),
    "quote inside a field": CLEAN.replace("second", 'tv 55"'),
    "text after a quote": CLEAN.replace("second", '"red, big" shoes'),
    "backslash escape": CLEAN.replace("first", r'"tv 55\", black"').replace("third", r'"tv 55\""'),
    "backslash before a closing quote": CLEAN.replace("first", '"C:\\"').replace("third", '"a,b"'),
    "line break in a value": CLEAN.replace("second", '"two, or\n\nthree lines"'),
    "line break and backslash escape": CLEAN.replace("second", '"a \\"b\nc"'),
    "space before a quote": CLEAN.replace("second", ' "a, b"'),
    "lists in cells": re.sub("first|second|third|fourth", "a|b|c|d;e;f;g", CLEAN),
    "semicolons and decimal points": CLEAN.replace(",", ";"),
    "title that looks like a header": "Clicks, March\n" + CLEAN.replace(",", ";").replace(".", ","),
    "cp1252": CLEAN.replace("second", "café").replace("note", "né").encode("cp1252"),
    "utf-16": CLEAN.encode("utf-16"),
    "utf-32": CLEAN.encode("utf-32"),
    "long value with line breaks": CLEAN.replace("second", '"' + "long line\n" * 20_000 + '"'),
    "escaped delimiter": CLEAN.replace("second", r"a\,b"),
    "carriage returns": CLEAN.replace("\n", "\r"),
    "decimal comma": CLEAN.replace(",", ";").replace(".", ","),
    "empty rows": CLEAN.replace("3,third", ',,\n"","",""\n3,third') + ",,\n  \n",
    "leading empty line": "\n" + CLEAN,
    "title": "Clicks in March\n" + CLEAN,
    "title with delimiters": "Clicks; views, March 2027\n\n" + CLEAN,
    "padded title": "Clicks,,\nYear,2027,\n,,\n" + CLEAN,
    "header case": CLEAN.replace("label", "Label"),
    "postgres booleans": CLEAN.replace(",1\n", ",t\n").replace(",0\n", ",f\n"),
    "decimal labels": CLEAN.replace(",1\n", ",1.00\n").replace(",0\n", ",0.00\n"),
    "no final line break": CLEAN.rstrip(),
    "unused duplicate names": CLEAN.replace("\n", ",note\n"),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_gives_the_clean_rows(tmp_path, variant):
    file = write_file(tmp_path, VARIANTS[variant])
    assert read_rows(file) == CLEAN_ROWS
    assert count_rows(file, DETECTED_DIALECT) == len(CLEAN_ROWS)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b'x, site\n1, news\n2, "a b"\n3, "a, b"\n4, \n5, caf\xe9', [b"news", b"a b", b"a, b", b"", b"caf\xe9"]),
        (b'x, site\n1, "a b"\n', [b"a b"]),
        (b'"x, y",site\n1, news\n2,news\n', [b" news", b"news"]),
    ],
)
def test_initial_spaces_are_ignored_only_if_the_header_has_them(tmp_path, content, expected):
    (span,) = open_table(write_file(tmp_path, content), DETECTED_DIALECT).read_spans(["site"])
    values, indices = factorize_column(*span.read_columns(["site"]))
    assert list(map(list(values).__getitem__, indices)) == expected


@pytest.mark.parametrize("name", ["ROWS.CSV.GZ", "rows.txt.gzip", "export.gz"])
def test_codec_is_found_from_the_suffix(tmp_path, name):
    assert read_rows(write_file(tmp_path, gzip.compress(CLEAN.encode()), name)) == CLEAN_ROWS


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (CLEAN.replace("first", '"a').replace("third", '55"'), "a quote opens on line 2 and closes on line 4"),
        (CLEAN.replace("second", '"a,b'), "line 3 does not have the header's 3 fields.*a quote is unbalanced"),
        ("Title\n" + CLEAN.replace("third", "a,b"), "line 5 does not have the header's 3 fields"),
        (CLEAN.partition("\n")[2], "seems to have no header"),
        ("7,,1\n" + CLEAN, "line 1 is a row, but the header is below it"),
        ("x\tlabel\n1,234\t0\n", "'1,234', whose separator may be a decimal or a thousands separator"),
        ("x;y;label\n1.234;0,5;0\n", "'1.234', whose separator may be a decimal or a thousands separator"),
        ("x,label\n546,0\n1.520,1\n", "'1.520', whose separator may be a decimal or a thousands separator"),
        (CLEAN.encode("utf-16-le"), "UTF-16 with a byte order mark"),
        (b"x,label\ncaf\xe9,1\n", "column 'x', row 1: expected a number"),
        ("x,Label,LABEL\n1,0,1\n", "column 'label' is missing"),
    ],
)
def test_ambiguous_file_is_refused_with_its_cause(tmp_path, content, expected):
    with pytest.raises(InputError, match=expected):
        read_rows(write_file(tmp_path, content))


@pytest.mark.parametrize("other_cell", ["a", "3,17,5", "0.5"])
@pytest.mark.parametrize(
    ("texts", "dialect", "expected"),
    [
        (["1,520", "0,5"], {}, [1.52, 0.5]),
        (["1,520", "1,234.5"], {}, [1520, 1234.5]),
        (["1.520", "1.234.567"], {}, [1520, 1234567]),
        (["1.520", "2"], {}, [1.52, 2]),
        (["1,520", "999"], {"decimal": "."}, [1520, 999]),
        (["1,520", "999"], {"decimal": ","}, [1.52, 999]),
        (["1.520", "999"], {"decimal": ","}, [1520, 999]),
        (["999", "1,520"], {}, r"'1,520'.*--decimal.*line 4"),
        (["999", "1.520"], {}, r"'1.520'.*--decimal.*line 4"),
        (["0.5", "1,520"], {}, r"'1,520'.*--decimal.*line 4"),
        (["1", "0.5"], {"decimal": ","}, r"'0.5'.*--decimal.*line 4"),
    ],
)
def test_separators_depend_on_their_own_column(tmp_path, texts, dialect, expected, other_cell):
    file = write_file(tmp_path, "x\tnote\n" + "".join(f"{text}\t{other_cell}\n\n" for text in texts))
    split_file(file, tmp_path / "parts", 2, CsvDialect(**dialect))
    for files in [file], find_files(str(tmp_path / "parts")):
        values = (value for item in files for (value,) in read_rows(item, ["x"], **dialect))
        if isinstance(expected, str):
            with pytest.raises(InputError, match=expected):
                list(values)
        else:
            assert list(values) == expected


def test_ambiguous_delimiter_must_be_stated(tmp_path):
    file = write_file(tmp_path, "price, net;label\n0,5;1\n")
    with pytest.raises(InputError, match=r"line 1.*--delimiter: 'price, net;label'"):
        read_rows(file, ["label"])
    assert read_rows(file, ["price, net", "label"], delimiter=";") == [(0.5, 1)]


@pytest.mark.parametrize("delimiter", " ^]*:\x01")
def test_stated_delimiter_is_used(tmp_path, delimiter):
    content = CLEAN.replace("second", '"a,b"').replace(",", delimiter) + "\n"
    assert read_rows(write_file(tmp_path, content), delimiter=delimiter) == CLEAN_ROWS


@pytest.mark.parametrize("dialect", [{"delimiter": ";;"}, {"delimiter": '"'}, {"encoding": "hex"}, {"encoding": "x"}])
def test_invalid_dialect_is_refused(dialect):
    with pytest.raises(ValueError, match=f"{next(iter(dialect))} must"):
        CsvDialect(**dialect)


def test_settings_match_a_header_in_another_case(tmp_path):
    file = write_file(tmp_path, CLEAN.upper())
    assert select_features(open_table(file, DETECTED_DIALECT), DataSettings(exclude=("note",))) == ["X"]


def test_name_is_matched_in_any_unicode_form(tmp_path):
    assert read_rows(write_file(tmp_path, CLEAN.replace("x", "e\u0301")), ["\u00e9", "label"]) == CLEAN_ROWS


def test_one_column_cannot_stand_for_two_names(tmp_path):
    with pytest.raises(InputError, match="columns 'x' and 'X' are needed, but there is only 'x'"):
        read_rows(write_file(tmp_path, CLEAN), ["x", "X"])


def assert_every_row_or_ambiguity(directory, content, row_count):
    """Read `content`, whose row `index` has x = index and y = -index, in blocks of a few rows."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(csv_rows, "_BLOCK_BYTES", 37)
        patch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
        try:
            rows = read_rows(write_file(directory, content), ["x", "y"])
        except InputError as error:
            assert "either one row or several" in str(error)
        else:
            assert rows == [(index, -index) for index in range(row_count)]


@settings(derandomize=True, deadline=None, max_examples=150)
@given(
    st.lists(st.text('ab,"\\\n é', max_size=6), min_size=1, max_size=30),
    st.sampled_from([{}, BACKSLASH_DIALECT]),
)
@example(['",\n\\', "", "\\\\\\"], BACKSLASH_DIALECT)
@example(['",\n,\\'], BACKSLASH_DIALECT)
@example([",éa\n\né", ' "\na ', 'é\\",\n\\', ' "', " ,a"], {})
@example(['"\n,', '\n\\\\\n\n"'], BACKSLASH_DIALECT)
@example(["\n,", '"\\ ', '""\\",\n', "", ",a,", ",", '\n""\\'], {})
@example(["\n\\", ",\n,a ", ""], {})
@example(['",a\na,'], BACKSLASH_DIALECT)
def test_quoted_text_never_changes_the_rows(tmp_path_factory, notes, dialect):
    content = io.StringIO()
    csv.writer(content, **dialect).writerows([("x", "note", "y"), *((i, note, -i) for i, note in enumerate(notes))])
    assert_every_row_or_ambiguity(tmp_path_factory.getbasetemp(), content.getvalue(), len(notes))


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.lists(st.text('a"\\ ', max_size=4), min_size=1, max_size=30))
def test_unescaped_text_never_changes_the_rows(tmp_path_factory, notes):
    content = "x\ty\tnote\n" + "".join(f"{index}\t{-index}\t{note}\n" for index, note in enumerate(notes))
    assert_every_row_or_ambiguity(tmp_path_factory.getbasetemp(), content, len(notes))


@pytest.mark.parametrize("block_byte_count", [37, 2**20])
@pytest.mark.parametrize(
    ("line", "last_line", "expected"),
    [
        (r"\N,a", r'x,"55\" tv"', r"\N"),
        (r"EU\sales,a", r'x,"55\" tv"', r"EU\sales"),
        (r'\\server\,"a"', r'x,"55\" tv"', "\\\\server\\"),
        (r"\\server,a", r'x,"55\" tv"', r"\\server"),
        (r"\N,a", r'x,"55\" tv, black"', r"\N"),
        (r'"EU\\sales, north",a', r'x,"55\" tv"', r"EU\sales, north"),
        (r'"\\server\share, north",a', r'x,"55"" tv"', r"\\server\share, north"),
        (r"\N,a\,b", "x,a", r"\N"),
        ('"news","running shoes', "x,a", "news"),
    ],
)
def test_cell_does_not_depend_on_the_quoting_near_it(
    tmp_path, monkeypatch, block_byte_count, line, last_line, expected
):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_byte_count)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
    file = write_file(tmp_path, "id,site,note\n" + "".join(f"1,{item}\n" for item in [*[line] * 40, last_line]))
    (span,) = open_table(file, DETECTED_DIALECT).read_spans(["site"])
    assert next(span.read_columns(["site"])).to_pylist() == [*[expected] * 40, "x"]


@pytest.mark.parametrize("part_count", [None, 3])
@pytest.mark.parametrize(
    ("text", "last_texts", "expected"),
    [
        ("734.100", ["1.234.567"], 734_100),
        ("734.100", ["0.125"], 734.1),
        ("734.100", ["2"], 734.1),
        ("734.100", ["546"], "--decimal"),
        ("1,520", ["0,5"], 1.52),
        ("1,520", ["1,234.5"], 1520),
        ("1.234,5", ["0.5"] * 40_000, "expected a number"),
        ("0.5", ["1.234.567"] * 40_000, "expected a number"),
    ],
    ids=lambda value: value[0] if isinstance(value, list) else None,
)
def test_all_spans_of_a_column_have_one_separator(tmp_path, part_count, text, last_texts, expected):
    row_count = 2 * SPAN_ROW_COUNT
    files = [write_file(tmp_path, "x\tlabel\n" + "".join(f"{item}\t0\n" for item in [text] * row_count + last_texts))]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(csv_rows, "_BLOCK_BYTES", 2**16)
        patch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
        if part_count:
            split_file(files[0], tmp_path / "parts", part_count, DETECTED_DIALECT)
            files = find_files(str(tmp_path / "parts"))
        values = (value for file in files for (value,) in read_rows(file, ["x"]))
        if isinstance(expected, str):
            with pytest.raises(InputError, match=expected):
                list(values)
        else:
            assert set(list(values)[:row_count]) == {expected}


def test_hadoop_lz4_is_refused_with_its_cause(tmp_path):
    block = pa.compress(CLEAN.encode(), "lz4_raw", asbytes=True)
    content = len(CLEAN).to_bytes(4, "big") + len(block).to_bytes(4, "big") + block
    with pytest.raises(InputError, match="Hadoop's LZ4 blocks"):
        read_rows(write_file(tmp_path, content, "hadoop.csv.lz4"))
    assert read_rows(write_file(tmp_path, pa.compress(CLEAN.encode(), "lz4", asbytes=True), "a.csv.lz4")) == CLEAN_ROWS


def test_backslashes_that_all_come_in_pairs_need_the_option(tmp_path):
    file = write_file(tmp_path, 'x,site\n1,"EU\\\\sales, north"\n\\N,a\\\\b\n')
    with pytest.raises(InputError, match=r"column 'site' on line 2 .*--escapes all.*--escapes none"):
        read_texts(file, "site")
    assert read_texts(file, "x") == ["1", r"\N"]
    assert read_texts(file, "site", escapes="none") == [r"EU\\sales, north", r"a\\b"]
    assert read_texts(file, "site", escapes="quoted") == [r"EU\sales, north", r"a\\b"]
    assert read_texts(file, "site", escapes="all") == [r"EU\sales, north", r"a\b"]


@pytest.mark.parametrize("block_byte_count", [37, 2**20])
@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONE])
@pytest.mark.parametrize("rare_text", ['55" tv', '"Pro", 13 inch', 'a "b"\nc', '"'])
def test_escapes_outside_quotes_are_removed_in_every_row(
    tmp_path, monkeypatch, block_byte_count, index, quoting, rare_text
):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_byte_count)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 30)
    texts = [*["CORP\\sales", "C:\\", "plain"] * 15, rare_text, "\\\\server"]
    writer = csv.writer(output := io.StringIO(), escapechar="\\", doublequote=False, quoting=quoting)
    for text in "site", *texts:
        row = ["x", "y"] if text == "site" else [1, 2]
        writer.writerow([*row[:index], text, *row[index:]])
    file = write_file(tmp_path, output.getvalue())
    if quoting == csv.QUOTE_MINIMAL and {",", "\n"} & set(rare_text):
        # Spark writes the same bytes for cells whose backslashes come in pairs.
        with pytest.raises(InputError, match=r"pandas writes it \(--escapes all\), or two, as Spark does"):
            read_texts(file, "site")
        assert read_texts(file, "site", escapes="all") == texts
        assert read_texts(file, "y") == ["2"] * len(texts)
    else:
        assert read_texts(file, "site") == texts


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("1,first\\\nsecond\n2,a\\\\b\n", ["first\nsecond", "a\\b"]),
        ("1,a\\,b\n2,a\\\\b\n", ["a,b", "a\\b"]),
        ("1,C:\\\n2,\\\\server\\\n\n", ["C:\\", "\\\\server\\"]),
        ("1,C:\\\r\n2,\\\\server\\\r\n", ["C:\\", "\\\\server\\"]),
        ('1,"a\nb, \\"c\\"\nd"\n2,\\\\server\\share\n', ['a\nb, "c"\nd', "\\\\server\\share"]),
    ],
)
def test_backslash_outside_quotes_is_an_escape_only_if_a_row_needs_it(tmp_path, rows, expected):
    assert read_texts(write_file(tmp_path, "x,site\n" + rows), "site") == expected


@pytest.mark.parametrize("sentinel_index", [0, 30_000])
def test_sentinel_does_not_make_three_decimals_ambiguous(tmp_path, sentinel_index):
    texts = ["1.520"] * 30_000
    texts.insert(sentinel_index, "-999")
    file = write_file(tmp_path, "x,label\n" + "".join(f"{text},0\n" for text in texts))
    assert read_rows(file, ["x"]) == [(float(text),) for text in texts]
    with pytest.raises(InputError, match="thousands separator"):
        read_rows(write_file(tmp_path, "x,label\n-998,0\n-1.520,1\n"))


@pytest.mark.parametrize("block_byte_count", [37, 2**20])
@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("first_text", ['a\\"b', "C:\\a, b\\"])
@pytest.mark.parametrize("second_text", ["a\nb\\, c", "a\nb\\, c,d,e\nf"])
def test_standard_file_keeps_its_backslashes(
    tmp_path, monkeypatch, block_byte_count, index, quoting, first_text, second_text
):
    monkeypatch.setattr(csv_rows, "_BLOCK_BYTES", block_byte_count)
    monkeypatch.setattr(csv_rows, "_LOOKAHEAD_BYTES", 40)
    texts = [first_text, second_text, *["\\\\host\\share", "plain"] * 5]
    writer = csv.writer(output := io.StringIO(), quoting=quoting)
    for text in "site", *texts:
        row = ["x", "y"] if text == "site" else [1, 2]
        writer.writerow([*row[:index], text, *row[index:]])
    assert read_texts(write_file(tmp_path, output.getvalue()), "site") == texts


@pytest.mark.parametrize("names", [["income", "price"], ["price", "income"]], ids="-".join)
@pytest.mark.parametrize("part_count", [None, 3])
@pytest.mark.parametrize(
    ("first_row", "last_row"),
    [
        ("45.300\t12,53", "45.300\t12,53"),
        ("546\t12,53", "2.155\t12"),
        ("45.300\t12", "45\t12,53"),
        ("45.300\t1", "45.300\t1.234.567"),
    ],
)
def test_point_is_not_assumed_beside_a_column_with_decimal_commas(tmp_path, names, part_count, first_row, last_row):
    file = write_file(tmp_path, "income\tprice\n" + f"{first_row}\n" * 12_000 + f"{last_row}\n")
    if part_count:
        split_file(file, tmp_path / "parts", part_count, DETECTED_DIALECT)
    with pytest.raises(InputError, match=r"'price' has a decimal comma, and column 'income'.*--decimal"):
        for item in find_files(str(tmp_path / "parts")) if part_count else [file]:
            read_rows(item, names)
    assert read_rows(file, ["income"], decimal=",")[-1] == (int(last_row.split()[0].replace(".", "")),)


def test_point_is_not_assumed_beside_an_excluded_column_with_decimal_commas(tmp_path):
    file = write_file(tmp_path, "income\tprice\n45.300\t12,53\n61.250\t7,5\n")
    with pytest.raises(InputError, match="--decimal"):
        read_rows(file, ["income"])


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ('1.520,0.5,"1,2"\n2.155,1,"3,4"\n', [(1.52, 0.5), (2.155, 1)]),
        ('1.520,"1,234.5","a, b"\n2.155,"1,234",c\n', [(1.52, 1234.5), (2.155, 1234)]),
        ('1.520,"12,53",a\n0.155,1,b\n', [(1.52, 12.53), (0.155, 1)]),
        ('1520,"12,53",1.520\n546,1,2.155\n', [(1520, 12.53), (546, 1)]),
    ],
)
def test_only_two_numeric_columns_contradict_an_assumed_point(tmp_path, rows, expected):
    table = open_table(write_file(tmp_path, "x,y,category\n" + rows), DETECTED_DIALECT)
    (span,) = table.read_spans(["x", "y", "category"])
    assert list(zip(*cells.read_values(span, ["x", "y"]), strict=True)) == expected


def test_stated_point_settles_a_file_with_both_decimal_marks(tmp_path):
    file = write_file(tmp_path, "income\tprice\n45.629\t11,87\n48.202\t12,10\n")
    assert read_rows(file, ["income", "price"], decimal=".") == [(45.629, 11.87), (48.202, 12.1)]
    with pytest.raises(InputError, match="'1,520', whose separator may be"):
        read_rows(write_file(tmp_path, "x\tlabel\n11,87\t0\n1,520\t1\n"), decimal=".")


def test_points_beside_an_unused_column_of_decimal_commas_need_the_option(tmp_path):
    file = write_file(tmp_path, 'x,price,label\n45.300,"3,17",1\n2.125,"4,50",0\n')
    with pytest.raises(InputError, match=r"'price' has a decimal comma.*--decimal"):
        read_rows(file)
    assert read_rows(file, decimal=",") == [(45300, 1), (2125, 0)]
    assert read_rows(file, decimal=".") == [(45.3, 1), (2.125, 0)]


@pytest.mark.parametrize("title", ["", "Clicks by hour\n"])
@pytest.mark.parametrize("name_length", [80, 90, 400])
def test_header_above_the_first_sample_is_read_whole(tmp_path, title, name_length):
    header = ",".join(f"c{index}".ljust(name_length, "x") for index in range(12_000))
    file = write_file(tmp_path, f"{title}{header},label\n" + f"{'0,' * 12_000}1\n" * 3)
    assert read_texts(file, "label") == ["1"] * 3


def test_header_above_the_limit_is_named_as_the_cause(tmp_path):
    with pytest.raises(InputError, match="the header, is longer than the limit of 16777216 bytes"):
        read_texts(write_file(tmp_path, f"{'c' * 99_999}," * 170 + "label\n"), "label")
