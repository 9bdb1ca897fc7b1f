"""The type `variant`. The tests write it as a struct, and change a column's type in the metadata."""

import json
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyiceberg.catalog import load_catalog

from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.errors import InputError
from detnewton.readers.errors import DataUnavailableError
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import assert_optimum, create_iceberg_table, create_rows, train_model

ROWS = create_rows(1, 0)


def write_variant_table(directory, is_list=False):
    """Return the path of the metadata file."""
    cell = {"metadata": b"\x01\x00\x00", "value": b"\x00"}
    rows = ROWS.append_column("payload", pa.array([[cell] if is_list else cell] * len(ROWS)))
    table = create_iceberg_table(directory)
    table.update_schema().union_by_name(rows.schema).commit()
    table.append(rows)
    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text())
    field = metadata["schemas"][-1]["fields"][-1]
    field["type"] = field["type"] | {"element": "variant"} if is_list else "variant"
    path.write_text(json.dumps(metadata | {"format-version": 3, "next-row-id": len(rows)}))
    return path


@pytest.mark.parametrize("is_list", [False, True])
def test_unused_variant_column_is_ignored(tmp_path, is_list):
    assert_optimum(train_model(write_variant_table(tmp_path, is_list), features=("x", "y")), ROWS)


@expect_known_issue("a catalog's client parses the metadata itself")
def test_table_with_a_variant_column_opens_through_its_catalog(tmp_path, monkeypatch):
    write_variant_table(tmp_path)
    catalog = load_catalog("test", uri=f"sqlite:///{tmp_path}/catalog.db")
    monkeypatch.setattr("detnewton.datasets.table_logs.iceberg.load_catalog", lambda name: catalog)
    try:
        open_table_log("iceberg://test/ads.clicks")
    except DataUnavailableError as error:
        check_expectation("variant" not in str(error), error)
        raise


def write_delta_variants(directory, cell, set_variant_type):
    """`set_variant_type` changes the schema's field of the column `payload`."""
    write_deltalake(
        directory, ROWS.append_column("payload", pa.array(None if i % 2 else cell for i in range(len(ROWS))))
    )
    commit_path = directory / f"_delta_log/{0:020d}.json"
    actions = {kind: item for line in commit_path.read_text().splitlines() for kind, item in json.loads(line).items()}
    schema = json.loads(actions["metaData"]["schemaString"])
    set_variant_type(schema["fields"][-1])
    actions["metaData"]["schemaString"] = json.dumps(schema)
    actions["protocol"] = {"minReaderVersion": 3, "readerFeatures": ["variantType"]}
    commit_path.write_text("\n".join(json.dumps({kind: item}) for kind, item in actions.items()))


@pytest.mark.parametrize("is_nested", [False, True])
def test_delta_variant_column_is_ignored_and_not_read_as_null(tmp_path, is_nested):
    cell = {"metadata": b"\x01\x00\x00", "value": b"\x0c\x01"}
    write_delta_variants(
        tmp_path,
        {"item": cell} if is_nested else cell,
        lambda field: (field["type"]["fields"][0] if is_nested else field).update(type="variant"),
    )
    assert_optimum(train_model(tmp_path, exclude=("hour",)), ROWS)
    for name in "payload", "payload.item":
        with pytest.raises(InputError, match="payload"):
            train_model(tmp_path, features=("x", "y"), where=f'"{name}" IS NULL')


@pytest.mark.xfail(reason="only a variant column or a struct's field is omitted", raises=InputError, strict=True)
def test_delta_array_of_variants_is_ignored(tmp_path):
    cell = {"metadata": b"\x01\x00\x00", "value": b"\x0c\x01"}
    write_delta_variants(tmp_path, [cell], lambda field: field["type"].update(elementType="variant"))
    assert_optimum(train_model(tmp_path, exclude=("hour",)), ROWS)
