"""The same rows, in each container, physical type and spelling, are selected as DuckDB selects them."""

import csv
import random
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from functools import partial
from itertools import product
from urllib.parse import quote

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyiceberg.catalog import load_catalog
from pyiceberg.transforms import DayTransform, HourTransform, IdentityTransform, MonthTransform, YearTransform

from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_model
from testing.tables import assert_optimum, create_rows, train_model

MODEL = build_model(feature_names=["x"], coefficients=[1.0], intercept=0.0)
HOURS = [datetime(2026, 12, 31, 23), datetime(2027, 3, 1), *(datetime(2027, 3, 9, hour) for hour in (7, 10))]
HOURS += [datetime(2027, 3, 10, 9), datetime(2027, 10, 2, 20)]
KEYS = {
    "time": pa.array(HOURS, pa.timestamp("us")),
    "distant_time": pa.array([datetime(1600, 1, 1), *HOURS[:3], datetime(9999, 12, 31)], pa.timestamp("us")),
    "date": pa.array(sorted({time.date() for time in HOURS})),
    "integer": pa.array([-3, 0, 2, 9, 10, 100]),
    "decimal": pa.array(map(Decimal, ["-0.75", "0.50", "2.25", "9.00", "10.50"]), pa.decimal128(6, 2)),
    "text": pa.array(["007", "7", "10", "2027-03-01", "2027-03-01T00:00", "de", "it's"]),
}
TIME_LITERALS = [
    lambda time: f"{time:%Y-%m-%d %H:%M:%S}",
    lambda time: time.isoformat(),
    lambda time: f"{time.isoformat(timespec='microseconds')}Z",
    lambda time: str(time.date()),
]
SPELLINGS = {
    "time": {
        "space": str,
        "polars": partial(datetime.isoformat, timespec="microseconds"),
        "spark": lambda time: f"{time.isoformat(timespec='milliseconds')}Z",
        "offset": lambda time: time.replace(tzinfo=UTC).astimezone(timezone(timedelta(hours=-8))).isoformat(),
        "bigquery": "{} UTC".format,
        "slashes": "{:%Y/%m/%d %H:%M:%S}".format,
        "month_first": "{:%m/%d/%Y %H:%M}".format,
        "hyphens": "{:%Y-%m-%d-%H-%M}".format,
    },
    "date": {
        "iso": str,
        "unpadded": "{:%Y-%-m-%-d}".format,
        "compact": "{:%Y%m%d}".format,
        "day_first": "{:%d.%m.%Y}".format,
        "month_name": "{:%d-%b-%Y}".format,
    },
    "integer": {"plain": str, "padded": "{:03d}".format, "widened": "{}.0".format},
    "decimal": {"plain": str, "shortest": lambda number: str(float(number))},
    "text": {"plain": str},
}
UNPARSED_SPELLINGS = {"month_first", "day_first", "month_name"}
PHYSICAL_TYPES = {
    "time": [pa.timestamp("s"), pa.timestamp("ms"), pa.timestamp("ns"), pa.timestamp("us", "Asia/Tokyo")],
    "distant_time": [pa.timestamp("ms"), pa.timestamp("us", "UTC")],
    "date": [pa.date32(), pa.date64()],
    "integer": [pa.int8(), pa.int64(), pa.float32(), pa.decimal128(20, 0)],
    "decimal": [pa.decimal128(6, 2), pa.decimal256(40, 4), pa.float64()],
    "text": [pa.string(), pa.large_string(), pa.dictionary(pa.int32(), pa.string())],
}


def create_keyed_rows(kind):
    keys = pa.concat_arrays([KEYS[kind], pa.nulls(1, KEYS[kind].type)])
    rows = create_rows(0, 0, 40 * len(keys)).drop_columns("hour")
    return rows.append_column("key", keys.take(np.arange(len(rows)) % len(keys)))


def generate_conditions(values, count=30):
    """Yield conditions with plain quoted literals, each with the same one whose literals state their type."""
    generator = random.Random(0)

    def generate_literal():
        value = generator.choice(values)
        if isinstance(value, date):
            spellings = TIME_LITERALS if isinstance(value, datetime) else [str, "{} 00:00:00".format]
            return (text := f"'{generator.choice(spellings)(value)}'"), f"TIMESTAMP {text}"
        if isinstance(value, str):
            return (text := "'{}'".format(value.replace("'", "''"))), f"TEXT {text}"
        return f"'{value}'", str(value)

    templates = [f"key {operator} {{}}" for operator in ("=", "<>", "<", "<=", ">", ">=")]
    templates += ["key BETWEEN {} AND {}", "key IN ({}, {})", "key NOT IN ({}, {})", "NOT ({} < key AND x > 0)"]
    for index in range(count):
        template = templates[index % len(templates)] + generator.choice(["", "", " OR key IS NULL", " OR y > 1"])
        yield [template.format(*texts) for texts in zip(generate_literal(), generate_literal(), strict=True)]


def select_rows(rows, where):
    with duckdb.connect(config={"threads": 1, "enable_external_access": False}) as connection:
        connection.register("clicks", rows)
        return connection.sql(f"SELECT x, y, label FROM clicks WHERE {where}").to_arrow_table()


def assert_selection(location, rows, where):
    """The log loss depends on each selected row."""
    expected = select_rows(rows, where)
    if not len(expected):
        with pytest.raises(InputError, match=r"\bno (row|selected)|selects no"):
            evaluate_files(MODEL, str(location), DataSettings(where=where))
        return
    metrics = evaluate_files(MODEL, str(location), DataSettings(where=where))
    margins = expected["x"].to_numpy() * (1 - 2 * expected["label"].to_numpy())
    assert metrics.row_count == len(expected), where
    assert metrics.log_loss == pytest.approx(np.logaddexp(0, margins).mean(), rel=1e-6), where


def assert_typed_selections(location, rows):
    for conditions in generate_conditions(rows["key"].drop_null().unique().to_pylist()):
        for where in conditions:
            assert_selection(location, rows, where)


def write_csv(directory, rows, spell):
    with (directory / "rows.csv").open("w") as file:
        cells = (row | {"key": "" if row["key"] is None else spell(row["key"])} for row in rows.to_pylist())
        csv.writer(file).writerows([rows.column_names, *(row.values() for row in cells)])
    return directory


def write_directories(directory, rows, spell):
    keys = rows["key"].to_pylist()
    for key in set(keys):
        name = "__HIVE_DEFAULT_PARTITION__" if key is None else quote(spell(key), safe="")
        (directory / f"key={name}").mkdir()
        part = rows.filter([other == key for other in keys]).drop_columns("key")
        pq.write_table(part, directory / f"key={name}/part.parquet")
    return directory


def write_parquet(directory, rows, **options):
    pq.write_table(rows, directory / "rows.parquet", **options)
    return directory


def write_arrow(directory, rows):
    pyarrow.feather.write_feather(rows, directory / "rows.arrow")
    return directory


def write_delta(directory, rows):
    write_deltalake(directory, rows, partition_by=["key"])
    return directory


def write_iceberg(directory, rows, source="key", transform=None):
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", rows.schema)
    table.update_spec().add_field(source, transform or IdentityTransform(), "key").commit()
    table.append(rows)
    return table.metadata_location


@pytest.mark.parametrize("write_rows", [write_parquet, write_arrow])
@pytest.mark.parametrize(("kind", "data_type"), [(k, t) for k in KEYS for t in PHYSICAL_TYPES[k]], ids=str)
def test_physical_types(tmp_path, write_rows, kind, data_type):
    rows = create_keyed_rows(kind)
    assert_typed_selections(write_rows(tmp_path, rows.set_column(3, "key", rows["key"].cast(data_type))), rows)


@pytest.mark.parametrize("has_arrow_schema", [False, True])
def test_int96_timestamps(tmp_path, has_arrow_schema):
    rows = create_keyed_rows("distant_time")
    write_parquet(tmp_path, rows, use_deprecated_int96_timestamps=True, store_schema=has_arrow_schema)
    assert_typed_selections(tmp_path, rows)


@pytest.mark.parametrize("write_rows", [write_delta, write_iceberg])
@pytest.mark.parametrize("kind", SPELLINGS)
def test_partition_keys_of_tables(tmp_path, write_rows, kind):
    rows = create_keyed_rows(kind)
    assert_typed_selections(write_rows(tmp_path, rows), rows)


@pytest.mark.parametrize(
    ("transform", "expression"),
    [
        (HourTransform(), "date_trunc('hour', key)"),
        (DayTransform(), "date_trunc('day', key)::TIMESTAMP"),
        (MonthTransform(), "date_trunc('month', key)::TIMESTAMP"),
        (YearTransform(), "year(key)"),
    ],
    ids=str,
)
def test_iceberg_time_transforms(tmp_path, transform, expression):
    rows = create_keyed_rows("time")
    location = write_iceberg(tmp_path, rows.rename_columns({"key": "time"}), "time", transform)
    expected = duckdb.from_arrow(rows).project(f"x, y, label, {expression} AS key").to_arrow_table()
    assert_typed_selections(location, expected)


@pytest.mark.parametrize("write_rows", [write_csv, write_directories])
@pytest.mark.parametrize(("kind", "spelling"), [(kind, name) for kind in SPELLINGS for name in SPELLINGS[kind]])
def test_untyped_spellings(tmp_path, write_rows, kind, spelling):
    """A refusal names a remedy, which then selects the expected rows."""
    write_rows(tmp_path, rows := create_keyed_rows(kind), SPELLINGS[kind][spelling])
    remedy = {"integer": "omit the quotes", "decimal": "omit the quotes", "text": "write TEXT"}.get(kind, "TIMESTAMP")
    for plain_where, typed_where in generate_conditions(KEYS[kind].to_pylist()):
        if spelling in UNPARSED_SPELLINGS:
            for where in plain_where, typed_where:
                with pytest.raises(InputError, match=r"column 'key'.* where cannot compare the text"):
                    evaluate_files(MODEL, str(tmp_path), DataSettings(where=where))
            continue
        assert_selection(tmp_path, rows, typed_where)
        refusal = None
        try:
            assert_selection(tmp_path, rows, plain_where)
        except InputError as error:
            refusal = str(error)
        assert refusal is None or remedy in refusal


@pytest.mark.parametrize("write_rows", [write_csv, write_directories])
@pytest.mark.parametrize(
    ("kind", "where"),
    [
        ("date", "key BETWEEN '2027-03-01' AND '2027-03-09'"),
        ("time", "key >= '2027-03-09 10:00:00' OR key < '2027-03-01'"),
        ("integer", "key IN ('2', '10') OR key = '-3'"),
        ("text", "key IN ('de', '10') OR key > 'e'"),
    ],
)
def test_untyped_cells_in_the_spelling_of_the_literal_are_not_refused(tmp_path, write_rows, kind, where):
    assert_selection(write_rows(tmp_path, rows := create_keyed_rows(kind), str), rows, where)


def test_month_first_dates_of_a_csv_file_are_not_ordered_as_text(tmp_path):
    write_csv(tmp_path, create_keyed_rows("date"), "{:%m/%d/%Y}".format)
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where="key = '03/09/2027'")).row_count == 40
    with pytest.raises(InputError, match="write both as '2026-01-31 08:00:00' to compare times"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(where="key >= '03/09/2027'"))


def test_two_csv_columns_of_times_are_compared_by_value(tmp_path):
    lines = [f"{hour},{hour % 2},2027-03-01T{hour:02d}:30:00,2027-03-01 07:00:00" for hour in range(10)]
    (tmp_path / "rows.csv").write_text("\n".join(["x,label,start,stop", *lines, ""]))
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where="start < stop")).row_count == 7


MINUTES = [datetime(2027, 3, 1, hour, minute) for hour in (7, 8) for minute in (0, 5, 15, 30, 45)]


def create_minute_rows():
    rows = create_rows(0, 0, 200).drop_columns("hour")
    return rows.append_column("key", pa.array(MINUTES * 20))


@pytest.mark.parametrize("write_rows", [write_csv, write_directories])
@pytest.mark.parametrize(
    "time_format",
    ["%Y-%m-%d-%H-%M", "%Y-%m-%d_%H-%M", "%Y%m%d-%H-%M", "%Y-%m-%dT%H-%M-%S", "%Y-%m-%d %H.%M", "%F-%H.%M.%S.%f"],
)
def test_minutes_without_a_colon_are_minutes(tmp_path, write_rows, time_format):
    write_rows(tmp_path, rows := create_minute_rows(), lambda time: time.strftime(time_format))
    for time in MINUTES[1:]:
        assert_selection(tmp_path, rows, f"key < TIMESTAMP '{time}'")
        metrics = evaluate_files(MODEL, str(tmp_path), DataSettings(where=f"key < '{time:{time_format}}'"))
        assert metrics.row_count == 20 * MINUTES.index(time)


@pytest.mark.parametrize("time_format", ["%Y-%m-%dT%H-%M", "%Y-%m-%d %H:%M.5"])
def test_ambiguous_minutes_are_compared_only_with_their_own_format(tmp_path, time_format):
    """`T07-05` may be 07:00 at UTC-5, and `07:05.5` has a fraction of a minute."""
    write_csv(tmp_path, create_minute_rows(), lambda time: time.strftime(time_format))
    assert (
        evaluate_files(MODEL, str(tmp_path), DataSettings(where=f"key < '{MINUTES[6]:{time_format}}'")).row_count == 120
    )
    with pytest.raises(InputError, match="where cannot compare the text"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(where=f"key < TIMESTAMP '{MINUTES[6]}'"))


@pytest.mark.parametrize(
    "where", ["key = 'F'", "key IN ('A', 'T')", "key > 'N'", "key <> '0'", "key = other", "key < other"]
)
def test_letter_codes_are_text(tmp_path, where):
    keys, others = zip(*product("AFNTY01", repeat=2), strict=True)
    rows = (
        create_rows(0, 0, len(keys)).drop_columns("hour").append_column("key", [keys]).append_column("other", [others])
    )
    assert_selection(write_csv(tmp_path, rows, str), rows, where)


@pytest.mark.parametrize("write_rows", [write_csv, write_directories])
def test_code_that_also_marks_a_missing_number_equals_itself(tmp_path, write_rows):
    rows = create_rows(0, 0, 40).drop_columns("hour").append_column("key", [["NA", "EU"] * 20])
    write_rows(tmp_path, rows.append_column("other", rows["key"]), str)
    if write_rows is write_directories:
        for directory in list(tmp_path.iterdir()):
            path, moved = directory / "part.parquet", directory / directory.name.replace("key", "other")
            moved.mkdir()
            pq.write_table(pq.ParquetFile(path).read().drop_columns("other"), moved / path.name)
            path.unlink()
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where="key = other")).row_count == 40


def test_missing_numbers_of_two_csv_columns_are_not_equal(tmp_path):
    (tmp_path / "rows.csv").write_text("x,label,key,other\n1,0,NA,NA\n2,1,3,3.0\n3,0,4,4\n")
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where="key = other")).row_count == 2


@pytest.mark.parametrize(
    ("time_format", "where"),
    [
        ("%Y-%m-%d %I:%M:%S.%f PM +00:00", "key < TIMESTAMP '2027-03-01 12:00:00'"),
        ("%Y%m%d%H%M%S123", "key < TIMESTAMP '2027-03-01 12:00:00'"),
        ("%H:%M", "key < '8:00'"),
    ],
)
def test_time_that_would_be_read_in_part_is_refused(tmp_path, time_format, where):
    write_csv(tmp_path, create_minute_rows(), lambda time: time.strftime(time_format))
    with pytest.raises(InputError, match="where cannot compare the text"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(where=where))


@pytest.mark.parametrize("other_spelling", [("0", "1"), ("False", "True")])
def test_letters_are_booleans_beside_other_booleans(tmp_path, other_spelling):
    lines = [f"{index},{index % 2},{'ft'[index % 2]},{other_spelling[index < 3]}" for index in range(10)]
    (tmp_path / "rows.csv").write_text("\n".join(["x,label,key,other", *lines, ""]))
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where="key = other")).row_count == 4
    with pytest.raises(InputError, match="write TRUE or FALSE"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(where="key <> 'true'"))


@pytest.mark.parametrize(
    "write_rows",
    [
        partial(write_parquet, use_deprecated_int96_timestamps=True),
        write_arrow,
        partial(write_csv, spell=datetime.isoformat),
        partial(write_directories, spell=datetime.isoformat),
        write_delta,
        write_iceberg,
    ],
)
def test_every_container_gives_the_same_model(tmp_path, write_rows):
    rows, where = create_keyed_rows("distant_time"), "key > TIMESTAMP '2027-03-01 00:00:00' OR key IS NULL"
    assert_optimum(train_model(write_rows(tmp_path, rows), where=where), select_rows(rows, where))


@pytest.mark.parametrize(("delimiter", "decimal"), [(",", "."), (";", ",")])
@pytest.mark.parametrize(
    ("where", "expected_count"),
    [("key = other", 1), ("key > other", 3), ("key = 9007199254740993", 2), ("key IN (9007199254740992, 1)", 1)],
)
def test_csv_decimals_that_share_a_float64_are_compared_exactly(tmp_path, delimiter, decimal, where, expected_count):
    pairs = ("3.000", "2.000"), ("3.000", "2"), ("2.250", "2.125"), ("2.000", "2")
    lines = [f"1,{index % 2},900719925474099{key},900719925474099{other}" for index, (key, other) in enumerate(pairs)]
    text = "\n".join(["x,label,key,other", *lines, ""])
    (tmp_path / "rows.csv").write_text(text.replace(",", delimiter).replace(".", decimal))
    assert evaluate_files(MODEL, str(tmp_path), DataSettings(where=where)).row_count == expected_count


def count_selected_cells(directory, cell, where):
    (directory / "rows.csv").write_text(f"x,label,key\n1,0,{cell}\n1,1,{cell}\n1,0,2.5\n1,1,2.5\n")
    return evaluate_files(MODEL, str(directory), DataSettings(where=f"{where} OR key = 2.5")).row_count - 2


@pytest.mark.parametrize("cell", [f"{0.1:.17g}", f"{0.1:.20f}", f"{0.1:.18e}", "0.1000000000000000055"])
def test_long_spelling_of_a_float_equals_its_shortest_one(tmp_path, cell):
    assert count_selected_cells(tmp_path, cell, "key = 0.1") == 2


@expect_known_issue("a long decimal has the same text as a float that was written with many digits")
def test_csv_decimal_that_rounds_to_a_literal_differs_from_it(tmp_path):
    row_count = count_selected_cells(tmp_path, "1.000000000000000001", "key = 1")
    check_expectation(row_count == 0, row_count)
