"""One table gives one result, however it is cut into files, row groups and workers."""

import itertools

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.readers.table_file import SPAN_ROW_COUNT
from testing.exports import load_onnx, load_skops
from tests.cli.training import try_train_model

ROW_COUNT = 2 * SPAN_ROW_COUNT + 3


def build_frame():
    """The rows are ordered, so that a file or a span sees only some of each column's spellings."""
    generator, indexes = np.random.default_rng(0), np.arange(ROW_COUNT)
    versions = np.array(["1.1", "1.10", "1.2", "01.2"])[indexes * 4 // ROW_COUNT]
    accounts = generator.choice([r"EU\sales", "guest", r"\N"], ROW_COUNT)
    prices = np.sort(generator.uniform(0, 9, ROW_COUNT))[::-1].round(3)
    margins = (versions == "1.10") - 0.5 * (accounts == "guest") + 0.2 * prices - 1
    return pd.DataFrame(
        {
            "price": np.where(indexes % 50_000 == 49_999, np.nan, prices),
            "version": versions,
            "account": accounts,
            "title": np.where(indexes == ROW_COUNT - 9, '55" tv, black', "shoes"),
            "label": (generator.random(ROW_COUNT) < expit(margins)).astype(int),
        }
    )


def write_part(frame, path, row_group_size):
    if path.suffix == ".parquet":
        frame.to_parquet(path, index=False, row_group_size=row_group_size)
    elif path.suffix == ".arrow":
        frame.reset_index(drop=True).to_feather(path, chunksize=row_group_size)
    else:
        text = frame.to_csv(index=False, float_format="%.3f", na_rep=r"\N", sep="," if path.suffix == ".csv" else "\t")
        path.write_text(text.replace('55""', r"55\""))


OPTIONS = "--missing=indicator", "--categorical=version,account", "--exclude=title", "--l2=1e-3"


@pytest.fixture(scope="module")
def expected_model(tmp_path_factory):
    write_part(build_frame(), path := tmp_path_factory.mktemp("whole") / "rows.parquet", ROW_COUNT)
    return try_train_model(path, "--workers=1", *OPTIONS)[0]


@pytest.mark.parametrize("seed", range(6))
def test_model_does_not_depend_on_files_row_groups_or_workers(tmp_path, expected_model, seed):
    generator, frame, paths = np.random.default_rng(seed), build_frame(), []
    cuts = [] if seed < 2 else [-(-ROW_COUNT // 4), *generator.integers(ROW_COUNT, size=seed).tolist(), ROW_COUNT - 2]
    (tmp_path / "data").mkdir()
    for index, (start, stop) in enumerate(itertools.pairwise([0, *sorted(cuts), ROW_COUNT])):
        paths.append(tmp_path / "data" / f"{index}.{['csv', 'parquet', 'tsv', 'arrow'][(seed + index) % 4]}")
        write_part(frame[start:stop], paths[-1], int(generator.integers(1000, SPAN_ROW_COUNT)))
    model, errors = try_train_model(paths[0].parent if cuts else paths[0], f"--workers={4 - seed % 4}", *OPTIONS)
    assert model, errors
    assert (model.feature_names, model.row_count) == (expected_model.feature_names, ROW_COUNT)
    np.testing.assert_allclose(model.coefficients, expected_model.coefficients, atol=2e-3)
    scores = model.predict_proba(table := frame.replace(r"\N", None))
    np.testing.assert_allclose(scores, expected_model.predict_proba(frame), atol=1e-3)
    score_file(model, str(paths[0].parent), tmp_path / "scores.parquet")
    results = {"predict": pd.read_parquet(tmp_path / "scores.parquet").iloc[:, 0]}
    results |= {load.__name__: load(model, tmp_path)(table) for load in (load_onnx, load_skops)}
    for name, probabilities in results.items():
        np.testing.assert_allclose(probabilities, scores, rtol=1e-12, err_msg=name)
    loss = -np.log(np.where(frame["label"], scores, 1 - scores)).mean()
    assert evaluate_files(model, str(paths[0].parent), DataSettings()).log_loss == pytest.approx(loss, rel=1e-12)


@pytest.mark.parametrize("names", [["rows.parquet"], ["rows.csv"], ["a.parquet", "b.csv"]])
def test_mixed_negative_labels_are_refused_in_any_layout(tmp_path, names):
    frame = build_frame()[: 2 * SPAN_ROW_COUNT][["price", "label"]].fillna(0)
    frame.loc[SPAN_ROW_COUNT:, "label"] = -1
    (directory := tmp_path / "data").mkdir()
    for name, rows in zip(names, np.array_split(frame.index, len(names)), strict=True):
        write_part(frame.loc[rows], directory / name, SPAN_ROW_COUNT)
    model, errors = try_train_model(directory if names[1:] else directory / names[0], "--workers=2")
    assert model is None
    assert "column 'label' has both 0 and -1" in errors


def test_assumed_decimal_point_is_refused_beside_a_file_with_thousands_points(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (directory / "a.tsv").write_text("budget\tlabel\n" + "734.100\t0\n1.520\t1\n734.100\t1\n1.520\t0\n" * 20)
    (directory / "b.tsv").write_text("budget\tlabel\n1.234.567\t1\n1.520\t0\n")
    model, errors = try_train_model(directory)
    assert model is None
    assert "a.tsv: column 'budget' has a decimal comma in one file" in errors
    assert try_train_model(directory, "--decimal", ",")[0].row_count == 82


@pytest.mark.parametrize("options", [[], ["--features=Vector[0],Vector[1]"]])
def test_window_skips_a_snapshot_whose_vectors_have_another_length(tmp_path, options):
    generator = np.random.default_rng(0)
    for hour, length in enumerate([4, 5, 4]):
        (snapshot := tmp_path / f"hour-{hour}").mkdir()
        vectors = generator.normal(size=(2000, length))
        labels = generator.random(len(vectors)) < expit(vectors[:, 0])
        pd.DataFrame({"Vector": vectors.tolist(), "label": labels}).to_parquet(snapshot / "part-0.parquet")
    model, errors = try_train_model(snapshot, "--window=3", *options)
    assert (model.older_snapshots, model.vector_lengths) == (["hour-0"], {"vector": 4}), errors


@pytest.mark.parametrize("names", list(itertools.permutations(["account", "price", "time"])), ids="-".join)
@pytest.mark.parametrize("step", [1, 10**9])
def test_large_integers_are_judged_by_their_own_range_in_any_column_order(tmp_path, names, step):
    generator = np.random.default_rng(0)
    columns = {
        "account": np.full(1000, 10**18),
        "price": generator.random(1000),
        "time": 10**18 + step * np.arange(1000),
    }
    frame = pd.DataFrame({name: columns[name] for name in names} | {"label": generator.integers(2, size=1000)})
    frame.to_parquet(tmp_path / "rows.parquet")
    model, errors = try_train_model(tmp_path / "rows.parquet", "--standardize", "--workers=1")
    assert ("column 'time' has integers" in errors and model is None) if step == 1 else model.converged, errors


def test_small_last_file_of_timestamps_is_trained_on(tmp_path):
    frame = pd.DataFrame({"time": 1_800_000_000 * 10**9 + np.arange(1003) * 10**7, "label": np.arange(1003) % 2})
    (directory := tmp_path / "data").mkdir()
    frame[:1000].to_parquet(directory / "a.parquet", index=False)
    frame[1000:].to_parquet(directory / "b.parquet", index=False)
    assert try_train_model(directory, "--standardize")[0]
    model, errors = try_train_model(directory / "b.parquet", "--standardize")
    assert model is None and "float64 cannot represent" in errors
    frame[997:1000].to_parquet(directory / "a.parquet", index=False)
    model, errors = try_train_model(directory, "--standardize")
    assert model is None and "float64 cannot represent" in errors


@pytest.mark.parametrize("offsets", [([0, 1], [0, 1]), ([0, 0], [1, 1]), ([0, 0], [10**6, 10**6])])
def test_integers_that_float64_rounds_are_refused_in_any_layout(tmp_path, offsets):
    for name, values in zip("ab", offsets, strict=True):
        frame = pd.DataFrame({"id": 10**18 + np.repeat(values, 50), "label": np.arange(100) % 3 == 0})
        (tmp_path / "data").mkdir(exist_ok=True)
        frame.to_parquet(tmp_path / "data" / f"{name}.parquet", index=False)
    model, errors = try_train_model(tmp_path / "data", "--standardize", "--workers=2")
    assert model is None and "column 'id' has integers" in errors


def test_constant_integer_that_float64_rounds_is_trained_on(tmp_path):
    frame = pd.DataFrame({"id": 10**18 + 1, "x": np.arange(100) % 7, "label": np.arange(100) % 3 == 0})
    frame.to_parquet(tmp_path / "rows.parquet", index=False)
    assert try_train_model(tmp_path / "rows.parquet")[0].feature_names == ["id", "x"]


@pytest.mark.parametrize("options", [[], ["--decimal", ","]])
def test_ambiguous_point_is_not_scored_in_a_column_that_was_trained_with_a_decimal_comma(tmp_path, options):
    (tmp_path / "rows.csv").write_text("Price;label\n" + "1.520,5;0\n980,5;1\n1.520;1\n980,5;0\n980;0\n" * 20)
    model, _ = try_train_model(tmp_path / "rows.csv", *options)
    expected = model.predict_proba({"Price": [1520, 980.5]})
    np.testing.assert_array_equal(model.predict_proba({"Price": ["1.520", "1.520,5"]})[0], expected[0])
    np.testing.assert_array_equal(model.predict_proba({"Price": "980,5"}), expected[1:])
    with pytest.raises(InputError, match="may be a decimal or a thousands separator"):
        model.predict_proba({"Price": "1.520"})
    (tmp_path / "one.csv").write_text("Price\n1.520\n")
    with pytest.raises(InputError, match="state --decimal"):
        score_file(model, str(tmp_path / "one.csv"), None)
