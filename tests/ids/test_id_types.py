"""A column has one type in every role, so its cells score as they were trained in every container and spelling."""

import itertools
import json
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import logit

from detnewton import InputError, Model
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from testing.commands import run_command
from testing.id_rows import build_random_model, load_chunks, write_table

UUIDS = [uuid.UUID(int=value) for value in (0, 1, 256, 32, 2**127 + 171, 2**128 - 1, 0xABCDEF << 100)]
PACKED = [value.to_bytes(4, "big") for value in (0, 1, 256, 10, 32, 200, 0x0A000001, 0x4E554C4C, 0x372E3030)]
BYTES = [b"\x01", b"\x00\x01", b"\x01\x00", b" ", b"NULL", b"7", b"7.0", b"True", b"true", b"\xff", b"news", b" news"]
UUID_STORAGE = pa.array([value.bytes for value in UUIDS], pa.binary(16))
# By kind: equivalent columns of distinct values. The number is the count of leading ones that declare the type.
FORMS = {
    "uuid": (
        4,
        [
            UUID_STORAGE,
            pa.ExtensionArray.from_storage(pa.uuid(), UUID_STORAGE),
            UUID_STORAGE.cast(pa.large_binary()),
            pa.array(list(map(str, UUIDS))),
        ],
    ),
    "packed": (2, [pa.array(PACKED, pa.binary(4)), pa.array(PACKED)]),
    "bytes": (2, [pa.array(BYTES), pa.array(BYTES, pa.large_binary())]),
    "flag": (
        1,
        [
            pa.array([True, False]),
            pa.array([1, 0], pa.int8()),
            pa.array([1.0, 0.0]),
            *map(pa.array, (["True", "False"], ["t", "f"], ["Yes", "No"], ["+1", "00"])),
        ],
    ),
    "integer": (3, [pa.array([7, -3, 0]), pa.array([7.0, -3.0, 0.0]), pa.array(["7", " -3", "0.0"])]),
}
ROLES = {
    "id": DataSettings(ids=("cell", "site")),
    "cross": DataSettings(ids=("cell", "site"), cross=("cell:site",)),
    "cross_only": DataSettings(ids=("site",), exclude=("cell",), cross=("cell:site",)),
    "list": DataSettings(ids=("cell", "site")),
}


def build_table(form, role="id"):
    """Each value occurs twice with each of two sites."""
    cells = form.take(np.arange(4 * len(form)) % len(form))
    cells = pa.ListArray.from_arrays(np.arange(len(cells) + 1), cells) if role == "list" else cells
    rows = np.arange(len(cells))
    return pa.table({"cell": cells, "site": rows // len(form) % 2, "label": rows // len(form) // 2})


def iterate_margins(model, table, directory):
    """Yield the margins of `table` from each container."""
    yield model.compute_margins(table)
    yield model.compute_margins(pa.concat_tables([table[:1], table[1:]]))
    yield model.compute_margins(table.to_pydict())
    yield model.compute_margins(pd.DataFrame(table.to_pydict()))
    yield model.compute_margins(table.to_pandas(types_mapper=pd.ArrowDtype))
    yield np.concatenate([model.compute_margins(row) for row in table.to_pylist()])
    paths = [write_table(table, directory / name) for name in ("scored.parquet", "scored.arrow")]
    paths.append(write_table(table, directory / "bare.parquet", store_schema=False))
    if table["cell"].type == pa.string():
        paths.append(write_table(table, directory / "scored.csv"))
    for path in paths:
        score_file(model, str(path), directory / "scores.parquet")
        yield logit(pq.read_table(directory / "scores.parquet")[0])


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize(("kind", "index"), [(kind, index) for kind in FORMS for index in range(FORMS[kind][0])])
def test_every_form_of_a_column_scores_as_the_trained_one(tmp_path, kind, index, role):
    forms = FORMS[kind][1]
    path = write_table(build_table(forms[index], role), tmp_path / "training.parquet")
    model, expected = build_random_model(*load_chunks(path, ROLES[role]))
    model.save(tmp_path / "model.json")
    model = Model.load(tmp_path / "model.json")
    assert len(np.unique(expected)) == 2 * len(forms[index])
    assert model.format_version == (5 if kind == "integer" or (kind, index) == ("uuid", 3) else 6)
    for form in forms:
        table = build_table(form, role)
        if (kind, index) == ("uuid", 3) and pa.types.is_large_binary(form.type):
            continue  # Bytes that are valid UTF-8 are text, unless the training files or the container declare more.
        results = iterate_margins(model, table, tmp_path)
        if (kind, index) == ("uuid", 3) and form is UUID_STORAGE:
            results = itertools.compress(results, [1, 1, 0, 0, 1, 0, 1, 1, 1])
        for margins in results:
            np.testing.assert_allclose(margins, expected, atol=1e-9, err_msg=str(form.type))
        loaded = load_chunks(write_table(table, tmp_path / "other.parquet"), ROLES[role], model.encoding)
        for name, (keys, _) in build_random_model(*loaded)[0].get_id_arrays().items():
            np.testing.assert_array_equal(keys, model.get_id_arrays()[name][0])


def test_every_spelling_of_a_uuid_is_one_id(tmp_path):
    path = write_table(build_table(UUID_STORAGE), tmp_path / "training.parquet")
    model, _ = build_random_model(*load_chunks(path, ROLES["id"]))
    for value in UUIDS:
        cells = value, value.bytes, str(value).upper(), value.hex, f"{{{value}}}", f" {value} ", f"\\x{value.hex}"
        (coefficient,) = {model.find_id_coefficient("cell", cell) for cell in cells}
        assert coefficient != 0
    with pytest.raises(InputError, match="drops the trailing NUL bytes"):
        model.compute_margins({"cell": np.array([value.bytes for value in UUIDS]), "site": [0] * len(UUIDS)})


@pytest.mark.parametrize("options", [[], ["--categorical", "cell"]], ids=["numeric", "categorical"])
@pytest.mark.parametrize(("index", "format_version"), [(0, 6), (1, 5), (5, 6)])
def test_crossed_feature_has_the_type_of_that_feature(tmp_path, options, index, format_version):
    forms, generator = FORMS["flag"][1], np.random.default_rng(0)
    cells, sites = generator.integers(2, size=(2, 2000))
    columns = {"site": sites, "label": generator.random(2000) < np.where(cells == sites, 0.8, 0.2)}
    (data := tmp_path / "data").mkdir()
    table = pa.table(columns | {"cell": forms[index].take(cells)})
    write_table(table, data / ("a.csv" if index == 5 else "a.parquet"))
    options = [*options, "--ids", "site", "--cross", "cell:site", "--workers", 1, "--output", tmp_path / "model.json"]
    assert (result := run_command("train", data, *options)).returncode == 0, result.stderr
    model = Model.load(tmp_path / "model.json")
    expected = model.compute_margins(table[:40])
    np.testing.assert_allclose(expected, logit(np.where(cells == sites, 0.8, 0.2))[:40], atol=0.6)
    assert model.format_version == format_version
    for form in forms:
        for margins in iterate_margins(model, pa.table(columns | {"cell": form.take(cells)})[:40], tmp_path):
            np.testing.assert_allclose(margins, expected, atol=1e-9)


@pytest.mark.parametrize("role", ["id", "cross", "cross_only"])
def test_list_is_one_cell_only_if_training_had_lists(tmp_path, role):
    table, list_table = (build_table(pa.array([0, 1, 2]), shape) for shape in ("id", "list"))
    scalar_model, list_model = (
        build_random_model(*load_chunks(write_table(item, tmp_path / "training.parquet"), ROLES[role]))[0]
        for item in (table, list_table)
    )
    row = {"site": 0, "cell": [0, 1, 2]}
    terms = [list_model.compute_margins({"site": 0, "cell": cell}).item() for cell in ([], [0], [1], [2])]
    path = write_table(pa.Table.from_pylist([row]), tmp_path / "scored.parquet")
    for rows in row, pa.Table.from_pylist([row]), pd.DataFrame([row]):
        assert list_model.compute_margins(rows).item() == pytest.approx(sum(terms[1:]) - 2 * terms[0])
        with pytest.raises(InputError, match=r"column 'cell' has a list .* but had one id in each training row"):
            scalar_model.compute_margins(rows)
    with pytest.raises(InputError, match="had one id in each training row"):
        score_file(scalar_model, str(path), tmp_path / "scores.parquet")


def test_files_that_differ_in_type_train_one_coefficient_for_each_uuid(tmp_path):
    (data := tmp_path / "data").mkdir()
    for name, index in ("a.csv", 3), ("b.parquet", 1), ("c.arrow", 0):
        write_table(build_table(FORMS["uuid"][1][index]), data / name)
    options = "--ids", "cell,site", "--where", "site = 1 OR label = 1", "--output", tmp_path / "model.json"
    assert (result := run_command("train", data, *options, "--workers", 2, "--json")).returncode == 0, result.stderr
    assert json.loads(result.stdout)["ids"]["id_counts"] == [len(UUIDS), 2]


def test_list_that_was_written_to_csv_is_refused(tmp_path):
    table = build_table(pa.array(["k1", "k2"]), "list")
    model, margins = build_random_model(*load_chunks(write_table(table, tmp_path / "training.parquet"), ROLES["list"]))
    table.to_pandas().to_csv(tmp_path / "lists.csv", index=False)
    with pytest.raises(InputError, match="column 'cell', row 1: it holds lists of ids, which CSV cannot store"):
        score_file(model, str(tmp_path / "lists.csv"), tmp_path / "scores.parquet")
    path = write_table(build_table(pa.array(["k1", "k2"])), tmp_path / "scalars.csv")
    score_file(model, str(path), tmp_path / "scores.parquet")
    np.testing.assert_allclose(logit(pq.read_table(tmp_path / "scores.parquet")[0]), margins, atol=1e-9)
