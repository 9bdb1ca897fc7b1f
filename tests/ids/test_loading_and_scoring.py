"""Scoring gives each row the ids that loading gave it, and a model's two files stay consistent."""

import copy
import gc
import multiprocessing
import pickle
import shutil
import subprocess
import sys
import threading
import tracemalloc

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy import sparse

from detnewton import InputError, Model
from detnewton.evaluation.predictions import score_file
from detnewton.files import write_atomically
from detnewton.formats.settings import DataSettings, TrainingSettings
from detnewton.loading.chunks import summarize_split
from detnewton.loading.id_blocks import SnapshotDictionaries
from detnewton.model.export.formats import export_model
from detnewton.objective.buckets import SampleSum, assign_edges, choose_edges
from testing.id_rows import (
    VECTOR_LENGTH,
    VECTOR_TYPE,
    build_id_table,
    build_random_model,
    load_chunks,
    write_table,
)

SETTINGS = DataSettings(ids=("site", "ad", "t*"), cross=("site:ad", "tags:topics", "price:tags"), bucket=("price",))
FLAT_SETTINGS = DataSettings(ids=("site", "ad"), cross=("site:price",), bucket=("price",))
TABLE = build_id_table()
FLAT_TABLE = TABLE.select(["label", "price", "site", "ad"])


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    return build_random_model(*load_chunks(write_table(TABLE, tmp_path_factory.mktemp("ids") / "a.parquet"), SETTINGS))


def test_every_container_scores_the_loaded_ids(trained):
    model, margins = trained
    chunked = pa.concat_tables([TABLE[:100], TABLE[100:]])
    for rows in (
        TABLE,
        chunked,
        TABLE.to_pydict(),
        TABLE.to_pandas(integer_object_nulls=True),
        TABLE.to_pandas(types_mapper=pd.ArrowDtype),
    ):
        np.testing.assert_allclose(model.compute_margins(rows), margins, atol=1e-12)
    frame = TABLE.to_pandas(integer_object_nulls=True)
    for index, row in enumerate(TABLE[:40].to_pylist()):
        np.testing.assert_allclose(model.compute_margins(row), margins[index : index + 1], atol=1e-12, strict=True)
        np.testing.assert_allclose(model.compute_margins(frame.iloc[index]), margins[index], atol=1e-12)
    assert model.compute_margins(TABLE[:0]).shape == model.compute_margins(TABLE[:0].to_pydict()).shape == (0,)


def test_a_margin_is_the_sum_of_the_coefficients_that_users_look_up(trained):
    model, margins = trained
    find = model.find_id_coefficient
    for row, margin in zip(TABLE[1:30].to_pylist(), margins[1:], strict=False):
        terms = [find(name, row[name]) for name in ("site", "ad", "price")] + [find("site:ad", row["site"], row["ad"])]
        terms += [find("topics", topic) for topic in row["topics"]]
        for tag in row["tags"] or ():
            terms += [find("tags", tag), find("price:tags", row["price"], tag)]
            terms += [find("tags:topics", tag, topic) for topic in row["topics"]]
        pairs = zip(row["hashed"]["indices"], row["hashed"]["values"], strict=True)
        assert sum(terms) + sum(find("hashed", index) * value for index, value in pairs) == pytest.approx(
            margin, abs=1e-5
        )
    assert find("site", "unseen") == find("site", None) == 0 != find("site", "NA")
    with pytest.raises(InputError, match="no id field 'sites'"):
        find("sites", "a")


@pytest.mark.parametrize(
    ("name", "options"),
    [("a.csv", {}), ("a.arrow", {"chunksize": 70}), ("a.parquet", {"use_dictionary": False, "row_group_size": 90})],
)
def test_rows_do_not_depend_on_the_format_or_on_the_chunks(tmp_path, name, options):
    table, settings = (FLAT_TABLE, FLAT_SETTINGS) if name == "a.csv" else (TABLE, SETTINGS)
    encoding, chunks = load_chunks(write_table(table, tmp_path / "b.parquet"), settings)
    _, parts = load_chunks(
        path := write_table(table, tmp_path / name, **options), settings, encoding, max_byte_count=50_000
    )
    changed = table.set_column(3, "ad", table["ad"][::-1])
    _, others = load_chunks(write_table(changed, tmp_path / "c.parquet"), settings, encoding)
    hashes = [summarize_split([summary for _, summary in item]).content_hash for item in (chunks, parts, others)]
    assert len(parts) > 1 and hashes[0] == hashes[1] != hashes[2]
    model, margins = build_random_model(encoding, parts)
    score_file(model, str(path), tmp_path / "scores.parquet")
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")["probability"], 1 / (1 + np.exp(-margins)))


def test_a_cell_takes_four_bytes_and_dictionaries_are_counted_until_their_rows_are_freed(tmp_path):
    changes, table = (
        [],
        pa.table({"label": np.arange(40_000) % 2, **{name: np.arange(40_000).astype(str) for name in "ab"}}),
    )
    path, dictionaries = write_table(table, tmp_path / "a.parquet"), SnapshotDictionaries(changes.append)
    one = load_chunks(path, DataSettings(ids=("a",), exclude=("b",)))[1][0][1]
    encoding, chunks = load_chunks(path, DataSettings(ids=("a", "b")), dictionaries=dictionaries)
    assert chunks[0][1].byte_count - one.byte_count == 4 * 40_000
    assert sum(changes) >= 2 * 16 * 40_000
    model, margins = build_random_model(encoding, chunks)
    np.testing.assert_allclose(model.compute_margins(table), margins)
    del chunks
    gc.collect()
    assert sum(changes) == 0


def test_only_an_older_snapshot_may_lack_an_id_column(tmp_path, trained):
    path = write_table(TABLE.drop_columns(["site", "hashed"]), tmp_path / "a.parquet")
    encoding, ((rows, _),) = load_chunks(path, SETTINGS, trained[0].encoding, age=1)
    blocks = dict(zip(encoding.list_id_field_names(), rows.slices[0].id_blocks, strict=True))
    assert [name for name, block in blocks.items() if not block.slots.any()] == ["hashed", "site", "site:ad"]
    with pytest.raises(InputError, match="'hashed' is missing"):
        load_chunks(path, SETTINGS, encoding)


def build_vectors(size=VECTOR_LENGTH, indices=(1,), values=(1.0,)):
    return pa.array([(0, VECTOR_LENGTH, [2], [1.0]), (0, size, list(indices), list(values))], VECTOR_TYPE)


@pytest.mark.parametrize(
    ("column", "options", "message"),
    [
        ([1.0, 2.5], {"ids": ("a",)}, "column 'a', row 2: it holds ids"),
        (pa.array([1, 2], pa.date32()), {"ids": ("a",)}, "expected ids"),
        ([[[1]], [[2]]], {"ids": ("a",)}, "expected ids"),
        (["x", "y"], {"ids": ("a",), "categorical": ("a",)}, "choose one"),
        (["x", "y"], {"ids": ("b",)}, "match none"),
        ([1, 2], {"cross": ("a:b",)}, "column 'b' is missing"),
        (build_vectors(size=5000), {}, "row 2: the vector has 5000 elements"),
        (build_vectors(indices=[VECTOR_LENGTH]), {}, "row 2: `indices` must"),
        (build_vectors(values=[np.nan]), {}, "row 2: an element must be finite"),
        (build_vectors(), {"cross": ("a:x",)}, "cross cannot use"),
    ],
)
def test_invalid_id_columns_are_refused(tmp_path, column, options, message):
    path = write_table(pa.table({"label": [0, 1], "x": [1, 2], "a": column}), tmp_path / "a.parquet")
    with pytest.raises(InputError, match=message):
        load_chunks(path, DataSettings(**options))


def test_a_sparse_matrix_is_a_column_of_vectors(tmp_path):
    table = pa.table({"label": [0, 1], "hashed": build_vectors(indices=[1, 2], values=[0.5, 3])})
    model, margins = build_random_model(*load_chunks(write_table(table, tmp_path / "a.parquet"), DataSettings()))
    matrix = sparse.csr_array(([1, 0.5, 3], [2, 1, 2], [0, 1, 3]), (2, VECTOR_LENGTH))
    np.testing.assert_allclose(model.compute_margins({"hashed": matrix}), margins)
    with pytest.raises(InputError, match="has 5000 elements"):
        model.compute_margins({"hashed": matrix[:, :5000]})


def test_scalars_beside_columns_are_refused(trained):
    for rows in TABLE[:2].to_pydict() | {"site": "ab"}, TABLE.to_pylist()[0] | {"site": ["a", "b"]}:
        with pytest.raises(InputError, match="column 'site'"):
            trained[0].compute_margins(rows)


def test_csv_ids_in_another_encoding_are_refused(tmp_path):
    (path := tmp_path / "a.csv").write_bytes("label,a\n0,x\n1,Zürich\n".encode("cp1252"))
    with pytest.raises(InputError, match=r"row 2: .* is not UTF-8"):
        load_chunks(path, DataSettings(ids=("a",)))


@pytest.mark.parametrize("settings", [DataSettings(ids=("zip",)), DataSettings(cross=("x:zip",), exclude=("zip",))])
def test_numbers_are_refused_for_ids_that_had_leading_zeros(tmp_path, settings):
    (path := tmp_path / "a.csv").write_text("label,x,zip\n0,1,01234\n1,1,1234\n")
    model, margins = build_random_model(*load_chunks(path, settings))
    assert margins[0] != margins[1]
    np.testing.assert_allclose(model.compute_margins(pd.read_csv(path, dtype={"zip": str})), margins)
    with pytest.raises(InputError, match="'zip' has numbers"):
        model.compute_margins(pd.read_csv(path))


@pytest.mark.parametrize(
    "options",
    [
        {"l1": 0.1},
        {"standard_errors": True},
        {"cross": ["a"]},
        {"cross": ["a:A"]},
        {"cross": ["a:label"]},
        {"id_l2": 0},
    ],
)
def test_invalid_settings_are_refused_by_name(options):
    with pytest.raises(msgspec.ValidationError, match=next(iter(options))):
        msgspec.convert({"ids": ["a"], **options}, TrainingSettings)


def test_bucket_edges_are_quantiles_that_later_retrains_keep_while_they_fit(trained):
    values, whole, parts = 1.7e9 + np.random.default_rng(0).exponential(size=20_000), SampleSum(), SampleSum()
    whole.add_values("price", values, 0, 1)
    for start in 15_000, 0, 5000, 10_000:
        parts.add_values("price", values[start : start + 5000], start, 1)
    assert whole.samples == parts.samples
    shares = np.bincount(np.searchsorted(choose_edges(whole.samples["price"]), values)) / len(values)
    assert len(shares) == 32 and shares.min() > 0.5 / 32 and shares.max() < 2 / 32
    (shifted := SampleSum()).add_values("price", TABLE["price"].to_numpy() + 1, 0, 1)
    assert assign_edges(trained[0].id_fields, shifted.samples, trained[0].encoding) == trained[0].id_fields
    assert assign_edges(trained[0].id_fields, whole.samples, trained[0].encoding) != trained[0].id_fields
    narrow = TABLE.set_column(1, "price", TABLE["price"].cast(pa.float32()))
    np.testing.assert_allclose(trained[0].compute_margins(narrow), trained[1], atol=1e-12)


def test_a_saved_copied_or_pickled_model_scores_the_same(tmp_path, trained):
    model, margins = trained
    export_model(model, "json", tmp_path / "model.json")
    (tmp_path / "links").mkdir()
    (link := tmp_path / "links" / "current.json").symlink_to((tmp_path / "model.json").rename(tmp_path / "other.json"))
    loaded = Model.load(link)
    assert loaded == model and loaded.format_version == 5
    for other in loaded, copy.deepcopy(loaded), pickle.loads(pickle.dumps(loaded)):
        np.testing.assert_allclose(other.compute_margins(TABLE), margins, atol=1e-12)
    with pytest.raises(InputError, match="is not loaded"):
        Model.decode_json(model.encode_json()).compute_margins(TABLE)
    with pytest.raises(InputError, match="named columns"):
        model.compute_margins(np.zeros((1, 1)))
    for name in "onnx", "skops":
        with pytest.raises(InputError, match=f"format {name} cannot hold the id fields"):
            export_model(model, name, tmp_path / "export")


def test_a_damaged_or_missing_file_is_refused(tmp_path, trained):
    trained[0].save(path := tmp_path / "model.json")
    content = (binary_path := tmp_path / trained[0].ids.file_name).read_bytes()
    for damaged in b"", content[:-4], content + b"\0", content[:-1] + bytes([content[-1] ^ 1]):
        binary_path.write_bytes(damaged)
        with pytest.raises(InputError, match=f"{binary_path.name} is damaged or belongs to another model"):
            Model.load(path)
    binary_path.unlink()
    with pytest.raises(InputError, match="keep that file beside the JSON"):
        Model.load(path)


def test_saving_removes_only_the_replaced_file_that_no_copy_names(tmp_path):
    loaded = load_chunks(write_table(FLAT_TABLE, tmp_path / "a.csv"), FLAT_SETTINGS)
    models, path = [build_random_model(*loaded, seed)[0] for seed in range(3)], tmp_path / "model.json"
    models[0].save(path)
    shutil.copy(path, tmp_path / "backup")
    models[1].save(path)
    mapped = Model.load(path)
    models[2].save(path)
    Model.load(path).save(path)
    assert {item.name for item in tmp_path.glob("*.bin")} == {models[0].ids.file_name, models[2].ids.file_name}
    np.testing.assert_array_equal(mapped.compute_margins(FLAT_TABLE), models[1].compute_margins(FLAT_TABLE))


def test_saving_a_dense_model_removes_the_replaced_file(tmp_path, trained):
    trained[0].save(path := tmp_path / "model.json")
    msgspec.structs.replace(trained[0], ids=msgspec.UNSET, encoding=None, format_version=1).save(path)
    assert list(tmp_path.iterdir()) == [path]


def test_concurrent_save_keeps_the_file_of_a_model_that_is_being_saved(tmp_path, monkeypatch):
    loaded = load_chunks(write_table(FLAT_TABLE, tmp_path / "a.csv"), FLAT_SETTINGS)
    previous, current = (build_random_model(*loaded, seed)[0] for seed in range(2))
    previous.save(tmp_path / "current.json")
    replacement = threading.Thread(target=current.save, args=[tmp_path / "current.json"])

    def write_file(path, content):
        if path.name == "previous.json":  # Its coefficient file is written, but no JSON protects that yet.
            replacement.start()
            replacement.join(1)
        write_atomically(path, content)

    monkeypatch.setattr("detnewton.model.write_atomically", write_file)
    previous.save(tmp_path / "previous.json")
    replacement.join()
    assert (Model.load(tmp_path / "previous.json"), Model.load(tmp_path / "current.json")) == (previous, current)


def test_one_row_may_have_structs_vector_elements_and_a_sparse_matrix(tmp_path):
    ages, codes = TABLE["price"].to_pylist(), [[index % 3, 7] for index in range(len(TABLE))]
    table = TABLE.select(["label", "topics", "hashed"]).append_column("user", [[{"age": age} for age in ages]])
    table, path = table.append_column("codes", [codes]), tmp_path / "a.parquet"
    for id_names, excluded in (("topics",), ("hashed", "codes")), (("topics", "codes[0]"), ()):
        settings = DataSettings(ids=id_names, exclude=excluded)
        model, margins = build_random_model(*load_chunks(write_table(table, path), settings))
        for index, row in enumerate(table[1:20].to_pylist(), 1):
            vector = row["hashed"]
            arrays = vector["values"], vector["indices"], [0, len(vector["values"])]
            matrix = sparse.csr_array(arrays, shape=(1, VECTOR_LENGTH))
            for rows in row, pd.Series(row), row | {"hashed": matrix}:
                np.testing.assert_allclose(
                    model.compute_margins(rows), margins[index : index + 1], atol=1e-6, strict=True
                )


def test_cross_of_long_lists_is_scored_in_bounded_memory(tmp_path):
    lists = np.random.default_rng(0).integers(30, size=(2, 50, 60)).tolist()
    table = pa.table({"label": [0, 1] * 25, "left": lists[0], "right": lists[1]})
    settings = DataSettings(ids=("left", "right"), cross=("left:right",))
    model, margins = build_random_model(*load_chunks(write_table(table, tmp_path / "a.parquet"), settings))
    rows = pa.concat_tables([table] * 40).combine_chunks()  # 7.2 million pairs, whose keys alone take 58 MB.
    model.compute_margins(table)
    tracemalloc.start()
    try:
        actual, (_, peak_byte_count) = model.compute_margins(rows), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    np.testing.assert_allclose(actual, np.tile(margins, 40), atol=1e-9)
    assert peak_byte_count < 50e6


def test_child_that_is_forked_while_a_thread_builds_the_index_can_score(trained, monkeypatch):
    model, count_bins, has_started, has_forked = (
        copy.deepcopy(trained[0]),
        np.bincount,
        threading.Event(),
        threading.Event(),
    )
    thread = threading.Thread(target=model.find_id_coefficient, args=["ad", 3])
    child = multiprocessing.get_context("fork").Process(target=model.find_id_coefficient, args=["ad", 3])

    def wait_and_count_bins(*arguments, **options):
        if threading.current_thread() is thread:
            has_started.set()
            has_forked.wait()
        return count_bins(*arguments, **options)

    monkeypatch.setattr(np, "bincount", wait_and_count_bins)
    thread.start()
    assert has_started.wait(60)
    child.start()
    has_forked.set()
    thread.join()
    child.join(30)
    exit_code = child.exitcode
    child.kill()
    assert exit_code == 0


def test_scoring_ids_imports_only_numpy(tmp_path):
    model, _ = build_random_model(*load_chunks(write_table(FLAT_TABLE, tmp_path / "a.csv"), FLAT_SETTINGS))
    model.save(tmp_path / "model.json")
    program = (
        "import sys, detnewton; detnewton.Model.load('model.json').predict_proba({'price': 1, 'site': 'a', 'ad': 3});"
        "assert not {'pyarrow', 'numba', 'llvmlite', 'scipy', 'pandas'} & sys.modules.keys()"
    )
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)


@pytest.mark.parametrize(
    ("setup", "uses_kernels"),
    [("pass", True), ("sys.modules['llvmlite'] = None", False), ("os.environ['NUMBA_UNCACHED_TARGET'] = '1'", False)],
)
def test_scoring_uses_cached_kernels_and_never_compiles(tmp_path, setup, uses_kernels):
    model, _ = build_random_model(*load_chunks(write_table(FLAT_TABLE, tmp_path / "a.csv"), FLAT_SETTINGS))
    model.save(tmp_path / "model.json")
    rows = FLAT_TABLE.slice(0, 100).to_pydict()
    program = (
        f"import os, sys; {setup}; import detnewton; from detnewton.numerics import native;"
        f"margins = detnewton.Model.load('model.json').compute_margins({rows!a});"
        f"assert margins.tolist() == {model.compute_margins(rows).tolist()};"
        f"assert native._load_engine.cache_info().currsize == {uses_kernels} and 'numba' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
