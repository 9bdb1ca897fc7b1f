"""Partition values of every type, Iceberg's transforms, and schemas that have changed."""

import json
import zlib
from datetime import UTC, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from msgspec import UNSET
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.transforms import BucketTransform, DayTransform, IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, LongType, StringType

from detnewton.datasets.table_logs.roots import find_current_files, open_table_log
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings
from detnewton.nodes.coordinator.inputs.table_window import iterate_partitions
from detnewton.readers.column_mapping import MappedColumn, encode_column_mapping
from detnewton.readers.selection import select_span
from detnewton.readers.tables import open_table
from testing.commands import run_command
from testing.models import build_model
from testing.tables import assert_optimum, create_rows, train_model

DECIMALS = pa.array(map(Decimal, ["1.50", "10.00", "2.25"]), pa.decimal128(5, 2))
TIMES = pa.array([datetime(2027, 3, day, 22, tzinfo=UTC) for day in (1, 2, 3)])
MODEL = build_model(feature_names=["x"], coefficients=[1.0])


def create_keyed_rows(values, seed=0):
    """Each of `values` is the `key` of 300 rows."""
    rows = create_rows(0, seed, 300 * len(values)).drop_columns("hour")
    return rows.append_column("key", pa.array(values).take(np.arange(len(rows)) % len(values)))


def write_iceberg_table(directory, rows, *partition_field, format_version=2):
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", rows.schema, properties={"format-version": format_version})
    table.update_spec().add_field("key", *partition_field).commit()
    table.append(rows)
    return table


def count_rows(location, where=UNSET):
    return evaluate_files(MODEL, str(location), DataSettings(where=where)).row_count


def test_iceberg_buckets_of_text_are_ordered_as_numbers(tmp_path):
    """The manifest's bounds are 2 and 10, which as texts do not enclose 3."""
    compute_bucket = BucketTransform(16).transform(StringType())
    texts = {compute_bucket(text): text for text in map(str, range(200))}
    table = write_iceberg_table(tmp_path, create_keyed_rows([texts[2], texts[3], texts[10]]), BucketTransform(16), "b")
    table.append(create_keyed_rows([texts[3]]))
    assert count_rows(f"{table.metadata_location}/b=3") == 600


@pytest.mark.parametrize(
    ("values", "partition_field", "where", "name"),
    [
        (DECIMALS, [IdentityTransform()], "key > '2'", "key=1.5"),
        (TIMES, [DayTransform(), "day"], "day >= '2027-03-02 00:00:00'", "day=2027-03-02"),
        (TIMES, [IdentityTransform()], "key > '2027-03-02T01:00+03:00'", "key=2027-03-02T22:00:00Z"),
        ([b"a", b"b", b"c"], [IdentityTransform()], "key IN ('a', 'c')", "key=b"),
    ],
)
def test_iceberg_partition_values_are_compared_in_their_type(tmp_path, values, partition_field, where, name):
    location = write_iceberg_table(tmp_path, create_keyed_rows(values), *partition_field).metadata_location
    assert (count_rows(location, where), count_rows(f"{location}/{name}")) == (600, 300)


def test_delta_decimal_partition_values_are_numbers(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows(DECIMALS), partition_by=["key"])
    assert [count_rows(tmp_path, where) for where in ("key > '2'", "key <> '1.5'", "key = 10")] == [600, 600, 300]
    assert count_rows(tmp_path / "key=1.50") == 300


def test_delta_timestamps_of_spark_and_deltalake_are_one_partition(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows(TIMES[:2]), partition_by=["key"])
    commit = tmp_path / f"_delta_log/{0:020d}.json"
    assert "T22:00:00.000000Z" in commit.read_text()
    commit.write_text(commit.read_text().replace("T22:00:00.000000Z", " 22:00:00"))
    write_deltalake(tmp_path, create_keyed_rows(TIMES[1:]), mode="append")
    assert count_rows(tmp_path / "key=2027-03-02 22%3A00%3A00") == 600
    for pattern in "key=%Y-%m-%d %H:00:00", "key=%Y-%m-%dT%H:00:00.000000Z":
        names = [name for name, _ in iterate_partitions(open_table_log(str(tmp_path)), pattern)]
        assert names == [f"{time:{pattern}}" for time in reversed(TIMES.to_pylist())]


def test_iceberg_column_of_an_earlier_partition_spec_can_be_dropped(tmp_path):
    table = write_iceberg_table(tmp_path, create_keyed_rows([1, 2]), IdentityTransform())
    table.update_spec().remove_field("key").commit()
    table.update_schema().delete_column("key").commit()
    assert count_rows(table.metadata_location) == 600


def test_delta_column_that_left_the_schema_is_no_feature(tmp_path):
    rows = create_keyed_rows([1, 2])
    write_deltalake(tmp_path, rows.append_column("leaked", rows["label"]), partition_by=["key"])
    options = {"mode": "overwrite", "schema_mode": "overwrite", "predicate": "key = 2", "partition_by": ["key"]}
    write_deltalake(tmp_path, rows.filter(rows["key"].to_numpy() == 2), **options)
    model = train_model(tmp_path, missing="indicator")
    assert model.feature_names == ["x", "y"]
    assert_optimum(model, rows)


def test_where_reads_an_added_column_as_null_in_earlier_files(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows(["a"]).drop_columns("key"))
    write_deltalake(tmp_path, create_keyed_rows(["a", "b"]), mode="append", schema_mode="merge")
    assert count_rows(tmp_path, "key IS NULL OR key = 'a'") == 600
    assert train_model(tmp_path, where="KEY <> 'a'").row_count == 300
    with pytest.raises(InputError, match="column 'other' of where is missing"):
        count_rows(tmp_path, "other IS NULL")


@pytest.mark.parametrize("setting", ["features", "categorical", "ids"])
def test_pattern_selects_an_added_column_of_where(tmp_path, setting):
    write_deltalake(tmp_path, create_keyed_rows([1]).drop_columns("key"))
    write_deltalake(tmp_path, rows := create_keyed_rows([1, 2]), mode="append", schema_mode="merge")
    settings = {"missing": "indicator", "where": "key IS NULL OR key <> 3"}
    actual, expected = (train_model(tmp_path, **settings, **{setting: (name,)}) for name in ("ke*", "key"))
    assert actual.row_count == 900
    np.testing.assert_allclose(actual.predict_proba(rows), expected.predict_proba(rows), atol=1e-3)


def test_kept_struct_has_the_current_fields(tmp_path):
    devices = [{"width": 1, "height": 2, "address": "a", "os": {"name": "b"}}, None]
    rows = create_keyed_rows([1]).append_column("device", [devices * 150])
    table = write_iceberg_table(tmp_path, rows, IdentityTransform())
    for old_name, new_name in ("width", "other"), ("height", "width"), ("other", "height"), ("os.name", "family"):
        table.update_schema().rename_column(f"device.{old_name}", new_name).commit()
    table.update_schema().delete_column("device.address").commit()
    MODEL.save(tmp_path / "model.json")
    options = "--keep", "device", "--output", tmp_path / "scores.parquet"
    assert run_command("predict", tmp_path / "model.json", table.metadata_location, *options).returncode == 0
    kept = pq.read_table(tmp_path / "scores.parquet")["device"].to_pylist()
    assert kept == [{"height": 1, "width": 2, "os": {"family": "b"}}, None] * 150


def read_kept_cells(directory, location, name):
    score_file(MODEL, str(location), directory / "scores.parquet", [name])
    return {repr(cell) for cell in pq.read_table(directory / "scores.parquet")[name].to_pylist()}


@pytest.mark.parametrize(
    ("path", "wrap_struct"),
    [
        ("cell.element", lambda item: [item, None]),
        ("cell.element.element", lambda item: [[item], None, []]),
        ("cell.ads.element", lambda item: {"ads": [item]}),
        ("cell.value", lambda item: [("first", item)]),
    ],
)
def test_kept_struct_in_a_list_or_map_has_the_current_fields(tmp_path, path, wrap_struct):
    def build_rows(item):
        data_type = pa.map_(pa.string(), pa.scalar(item).type) if path == "cell.value" else None
        return create_keyed_rows([1]).append_column("cell", pa.array([wrap_struct(item)] * 300, data_type))

    table = write_iceberg_table(tmp_path, build_rows({"width": 1, "height": 2, "address": "a"}), IdentityTransform())
    parent = path.removesuffix(".value")
    for old_name, new_name in ("width", "other"), ("height", "width"), ("other", "height"):
        table.update_schema().rename_column(f"{path}.{old_name}", new_name).commit()
    table.update_schema().delete_column(f"{path}.address").add_column(
        (*parent.split("."), "kind"), StringType()
    ).commit()
    table.append(build_rows(later := {"height": 3, "width": 4, "kind": "b"}))
    expected = wrap_struct({"height": 1, "width": 2, "kind": None}), wrap_struct(later)
    assert read_kept_cells(tmp_path, table.metadata_location, "cell") == set(map(repr, expected))


def test_kept_struct_in_a_delta_list_has_its_logical_field_names(tmp_path):
    write_deltalake(tmp_path / "table", create_keyed_rows([[{"stored": 1}], None, [None]]))
    path = tmp_path / "table/_delta_log/00000000000000000000.json"
    actions = list(map(json.loads, path.read_text().splitlines()))
    (metadata,) = (action["metaData"] for action in actions if "metaData" in action)
    schema = json.loads(metadata["schemaString"])
    for field in *schema["fields"], (nested := schema["fields"][-1]["type"]["elementType"]["fields"][0]):
        field["metadata"] = {"delta.columnMapping.physicalName": field["name"]}
    nested["name"] = "logical"
    metadata |= {"schemaString": json.dumps(schema), "configuration": {"delta.columnMapping.mode": "name"}}
    path.write_text("\n".join(map(json.dumps, actions)))
    assert read_kept_cells(tmp_path, tmp_path / "table", "key") == {"[{'logical': 1}]", "None", "[None]"}


def test_iceberg_key_that_changed_its_transform_has_only_the_new_values(tmp_path):
    table = write_iceberg_table(tmp_path, create_keyed_rows(range(20)), BucketTransform(2), "b")
    table.update_spec().remove_field("b").commit()
    table.update_spec().add_field("key", BucketTransform(4), "b").commit()
    table.append(create_keyed_rows(range(20)))
    with pytest.raises(InputError, match=r"has an earlier partition spec, without \['b'\]"):
        count_rows(f"{table.metadata_location}/b=1")
    assert count_rows(table.metadata_location) == 12000


@pytest.mark.parametrize(
    ("values", "transform", "value"), [(TIMES, DayTransform(), "2027-03-02"), ([1, 2, 3], IdentityTransform(), 2)]
)
def test_renamed_iceberg_partition_field_selects_earlier_and_later_files(tmp_path, values, transform, value):
    table = write_iceberg_table(tmp_path, create_keyed_rows(values), transform, "before")
    table.update_spec().rename_field("before", "after").commit()
    table.append(create_keyed_rows(values))
    assert count_rows(f"{table.metadata_location}/after={value}") == 600
    assert count_rows(table.metadata_location, f"after = {value!r}") == 600


@pytest.mark.parametrize(("format_version", "name"), [(2, "market"), (1, "key")], ids=["renamed", "field dropped"])
def test_identity_column_has_its_partition_value_in_files_that_do_not_store_it(tmp_path, format_version, name):
    """A table that was migrated from Hive has such files. Format 1 replaces a dropped field by a void one."""
    rows = create_keyed_rows(["de", "fr"])
    table = write_iceberg_table(tmp_path, rows, IdentityTransform(), "key", format_version=format_version)
    pq.write_table(create_keyed_rows(["de"]).drop_columns("key"), path := tmp_path / "migrated.parquet")
    with table.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with transaction.update_snapshot().fast_append() as update:
            file = DataFile.from_args(
                content=DataFileContent.DATA,
                file_path=f"file://{path}",
                file_format=FileFormat.PARQUET,
                partition=Record("de"),
                record_count=300,
                file_size_in_bytes=path.stat().st_size,
            )
            file.spec_id = table.spec().spec_id
            update.append_data_file(file)
    update = (
        table.update_spec().remove_field("key") if name == "key" else table.update_schema().rename_column("key", name)
    )
    update.commit()
    assert count_rows(table.metadata_location, f"{name} = 'de'") == 600


@pytest.mark.parametrize(("stored_type", "new_type", "value"), [("i4", LongType(), 2**40), ("f4", DoubleType(), 0.1)])
@pytest.mark.parametrize("is_promoted_file_first", [False, True])
def test_predict_keeps_a_promoted_column(tmp_path, stored_type, new_type, value, is_promoted_file_first):
    rows = create_keyed_rows([int(is_promoted_file_first)]).append_column("f", [np.ones(300, stored_type)])
    table = write_iceberg_table(tmp_path, rows, IdentityTransform(), "key")
    table.update_schema().update_column("f", new_type).commit()
    table.append(create_keyed_rows([int(not is_promoted_file_first)]).append_column("f", [np.full(300, value)]))
    assert set(map(float, read_kept_cells(tmp_path, table.metadata_location, "f"))) == {1, value}


def test_evaluation_by_an_added_column_has_a_null_segment(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows(["a"]).drop_columns("key"))
    write_deltalake(tmp_path, create_keyed_rows(["a", "b"]), mode="append", schema_mode="merge")
    segments = evaluate_files(MODEL, str(tmp_path), DataSettings(), ["key"]).segments
    assert {segment.values["key"]: segment.row_count for segment in segments} == {None: 300, "a": 300, "b": 300}
    with pytest.raises(InputError, match="'other' of --by is missing"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(), ["other"])


def test_where_compares_a_promoted_float_as_a_double(tmp_path):
    table = write_iceberg_table(
        tmp_path, create_keyed_rows([1]).append_column("f", [np.full(300, 0.1, "f4")]), "identity"
    )
    assert count_rows(table.metadata_location, "f = 0.1") == 300
    table.update_schema().update_column("f", DoubleType()).commit()
    table.append(create_keyed_rows([1]).append_column("f", [np.ones(300)]))
    assert count_rows(table.metadata_location, "f > 0.1") == 600
    assert count_rows(table.metadata_location, "F NOT IN (0.1, 1)") == 300
    # Models share the spans that were opened with the settings of one, which may have no row filter.
    files, row_filter = find_current_files(table.metadata_location), DataSettings(where="f > 0.1").row_filter
    spans = (span for file in files for span in open_table(file, DataSettings()).read_spans(["f"]))
    assert sum(select_span(span, row_filter).is_selected.sum() for span in spans) == 600


def widen_last_column(tmp_path, old_type, new_type):
    actions = map(json.loads, (tmp_path / f"_delta_log/{0:020}.json").read_text().splitlines())
    (action,) = (action for action in actions if "metaData" in action)
    schema = json.loads(action["metaData"]["schemaString"])
    changes = [{"fromType": old_type, "toType": new_type}]
    schema["fields"][-1] |= {"type": new_type, "metadata": {"delta.typeChanges": changes}}
    action["metaData"]["schemaString"] = json.dumps(schema)
    (tmp_path / f"_delta_log/{1:020}.json").write_text(json.dumps(action))


def test_where_compares_a_widened_delta_float_as_a_double(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows([1]).append_column("f", [np.full(300, 0.1, "f4")]))
    assert count_rows(tmp_path, "f = 0.1") == 300
    widen_last_column(tmp_path, "float", "double")
    assert count_rows(tmp_path, "f > 0.1") == 300


@pytest.mark.parametrize("role", ["categorical", "ids"])
def test_widened_delta_decimal_has_one_identity_in_all_files(tmp_path, role):
    old_rows, new_rows = (
        create_keyed_rows(pa.array([Decimal("0.5"), Decimal("1.5")], pa.decimal128(6, scale)), scale)
        for scale in (1, 2)
    )
    write_deltalake(tmp_path / "widened", old_rows)
    widen_last_column(tmp_path / "widened", "decimal(6,1)", "decimal(6,2)")
    write_deltalake(tmp_path / "widened", new_rows, mode="append")
    write_deltalake(tmp_path / "rewritten", pa.concat_tables([old_rows.cast(new_rows.schema), new_rows]))
    actual, expected = (train_model(tmp_path / name, **{role: ("key",)}) for name in ("widened", "rewritten"))
    np.testing.assert_allclose(actual.predict_proba(new_rows), expected.predict_proba(new_rows), atol=1e-3)


def test_id_model_scores_a_decimal_that_was_widened_since_its_training(tmp_path):
    rows = create_keyed_rows(pa.array([Decimal("0.5"), Decimal("1.5")], pa.decimal128(6, 1)))
    write_deltalake(tmp_path, rows)
    model = train_model(tmp_path, ids=("key",), id_l2=1e-4)
    expected_loss = evaluate_files(model, str(tmp_path), DataSettings()).log_loss
    widen_last_column(tmp_path, "decimal(6,1)", "decimal(6,2)")
    assert evaluate_files(model, str(tmp_path), DataSettings()).log_loss == expected_loss


def test_mapping_of_a_column_without_a_promotion_has_four_fields():
    """The mapping is part of a snapshot's digest."""
    mapping = encode_column_mapping([MappedColumn("f", 1, ("g",), ())])
    assert mapping == zlib.compress(encode_value([["f", 1, ["g"], []]]))


def test_where_compares_a_long_decimal_key_with_a_quoted_number(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows([Decimal(3), Decimal(10**20 + 1)]), partition_by=["key"])
    for condition in "key > '2'", "key > 2", "key >= '3.0'", f"key IN ('3', '0{10**20 + 1}')":
        assert count_rows(tmp_path, condition) == 600
    for condition in f"key = '{10**20 + 1}.0'", f"key > '{10**20}'", f"key = {10**20 + 1}", "key < '4'":
        assert count_rows(tmp_path, condition) == 300


def test_empty_text_in_a_directory_is_not_null(tmp_path):
    pq.write_to_dataset(create_keyed_rows(["", "de", "fr", None]), tmp_path / "text", partition_cols=["key"])
    conditions = "key <> 'de'", "key = ''", "key IS NULL"
    assert [count_rows(tmp_path / "text", condition) for condition in conditions] == [600, 300, 300]
    for name, values, condition in [
        ("number", ["", "1", "7"], "key < 5"),
        ("date", ["", "2027-03-01", "2027-03-05"], "key < DATE '2027-03-02'"),
    ]:
        pq.write_to_dataset(create_keyed_rows(values), tmp_path / name, partition_cols=["key"])
        assert count_rows(tmp_path / name, condition) == 300


def test_decimal_key_is_a_category(tmp_path):
    write_deltalake(tmp_path / "table", create_keyed_rows(DECIMALS), partition_by=["key"])
    model = train_model(tmp_path / "table", categorical=("key",))
    assert (model.row_count, model.encoding.columns[-1].categories) == (900, ("1.50", "10.00", "2.25"))


@pytest.mark.parametrize("is_key", [False, True])
def test_predict_keeps_an_added_column_and_a_key_with_nulls(tmp_path, is_key):
    if is_key:
        write_deltalake(tmp_path / "table", create_keyed_rows([None, "a"]), partition_by=["key"])
    else:
        write_deltalake(tmp_path / "table", create_keyed_rows(["a"]).drop_columns("key"))
        write_deltalake(tmp_path / "table", create_keyed_rows(["a"]), mode="append", schema_mode="merge")
    MODEL.save(tmp_path / "model.json")
    result = run_command("predict", tmp_path / "model.json", tmp_path / "table", "--keep", "key")
    assert result.returncode == 0, result.stderr
    assert sorted(line.split(",")[0] for line in result.stdout.splitlines()[1:]) == [""] * 300 + ['"a"'] * 300


def test_evaluation_by_a_whole_struct_names_a_field(tmp_path):
    write_deltalake(tmp_path, create_keyed_rows([{"country": "de"}]))
    with pytest.raises(InputError, match=r"'key' of --by is a struct, .* such as 'key\.country'"):
        evaluate_files(MODEL, str(tmp_path), DataSettings(), ["key"])
