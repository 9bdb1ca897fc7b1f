"""Every scorer gives a table's rows the same probabilities, however the training and the scored rows are stored."""

import csv
import unicodedata
from decimal import Decimal

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.datasets.snapshots import find_files
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.profiling import profile_split
from detnewton.objective.profile import ProfileSum
from detnewton.readers import cells
from detnewton.readers.encoded_columns import encode_span
from detnewton.readers.tables import open_table
from testing.exports import load_onnx, load_skops
from testing.models import build_encoded_model

ROW_COUNT = 1200
VALUES = {
    "price": [1520.0, 0.5, -3.125, 1234.5, None],
    "member": [True, False],
    "hour": [0, 7, 23],
    "tier": [Decimal("1.00"), Decimal("2.50"), Decimal("0.10"), None],
    "code": [10, 20, None],
    "campaign": [120210000000000001, 120210000000000002],
    "city": ["Zürich", "New York", "a|b;c,d", None],
    "is_new": [True, False],
}
SETTINGS = DataSettings(missing="indicator", categorical=tuple(VALUES)[2:])
BOOLEAN_FORMATS = [str, "{:d}".format, lambda value: "Yes" if value else "No", lambda value: "ft"[value]]
TEXT_FORMATS = {
    "price": [str, "{:e}".format, "{:,.3f}".format, " {} ".format],
    "member": BOOLEAN_FORMATS,
    "hour": [str, "{:02}".format, "{:.1f}".format],
    "tier": [str],
    "code": [str, "{:05}".format, "{:.2f}".format],
    "campaign": [str],
    "city": [str, " {}".format, "{} ".format, lambda value: unicodedata.normalize("NFD", value)],
    "is_new": BOOLEAN_FORMATS,
}
NUMBER_TYPES = {
    "price": [pa.float32(), pa.float64()],
    "member": [pa.bool_(), pa.int8()],
    "hour": [pa.uint8(), pa.float64()],
    "tier": [pa.decimal128(9, 2)],
    "code": [pa.int32(), pa.float32()],
    "campaign": [pa.int64(), pa.uint64()],
    "is_new": [pa.bool_(), pa.int64()],
}


def draw_rows(generator):
    return {
        name: [values[i] for i in generator.integers(len(values), size=ROW_COUNT)] for name, values in VALUES.items()
    }


def store_rows(generator, rows, labels, path, is_training):
    """Write the rows in a random way. Return the settings that read them, and the tables of other readers."""

    def choose_item(items):
        return items[generator.integers(len(items))]

    def format_column(name, marker):
        format_value = choose_item(TEXT_FORMATS[name])
        return [marker if value is None else format_value(value) for value in rows[name]]

    if path.suffix != ".csv":
        columns = {"label": labels}
        for name in generator.permutation(list(VALUES)).tolist():
            needs_number = is_training and name not in SETTINGS.categorical
            if needs_number or (name in NUMBER_TYPES and generator.random() < 0.6):
                columns[name] = pa.array(rows[name]).cast(choose_item(NUMBER_TYPES[name]))
            else:
                text_types = [pa.string(), pa.large_string(), pa.dictionary(pa.int8(), pa.string())]
                columns[name] = pa.array(format_column(name, None), choose_item(text_types))
        table = pa.table(columns)
        (pq.write_table if path.suffix == ".parquet" else pyarrow.feather.write_feather)(table, path)
        return SETTINGS, [table.to_pandas(), table, table.to_pydict()]
    columns = {name: format_column(name, choose_item(["", "\\N", "NULL", "#N/A"])) for name in VALUES}
    columns["code"] = format_column("code", choose_item(["", "NA", "?"]))
    delimiter, encoding = choose_item(",;\t|^"), choose_item(["utf-8", "utf-8-sig", "utf-16", "cp1252"])
    if encoding == "cp1252":
        columns["city"] = [unicodedata.normalize("NFC", text) for text in columns["city"]]
    if generator.random() < 0.5:
        columns["price"] = [text.translate(str.maketrans(".,", ",.")) for text in columns["price"]]
    with path.open("w", encoding=encoding, newline="") as file:
        writer = csv.writer(file, delimiter=delimiter, quoting=choose_item([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]))
        writer.writerows([[*columns, "label"], *zip(*columns.values(), labels, strict=True)])
    settings = msgspec.structs.replace(
        SETTINGS,
        delimiter=delimiter if delimiter == "^" else msgspec.UNSET,
        encoding=encoding if encoding == "cp1252" else msgspec.UNSET,
    )
    return settings, [pd.read_csv(path, sep=delimiter, encoding=encoding, dtype={"tier": str}), columns]


def encode_rows(rows, encoding):
    """Return the features of the original values, without the package's rules."""
    features = []
    for column in encoding.columns:
        values = rows[column.name]
        if column.categories is None:
            features.append([value or 0 for value in values])
        else:
            originals = {
                unicodedata.normalize("NFC", format_value(value)).lower(): value
                for value in set(values) - {None}
                for format_value in TEXT_FORMATS[column.name]
            }
            categories = [originals[unicodedata.normalize("NFC", text).lower()] for text in column.categories]
            assert sorted(categories) == sorted(set(values) - {None})
            features += [*([value == category for value in values] for category in categories), [0] * ROW_COUNT]
        features += [[value is None for value in values]] * (None in values)
    return np.array(features, float).T


@pytest.mark.parametrize("seed", range(6))
def test_all_scorers_agree_on_every_storage(tmp_path, seed):
    generator = np.random.default_rng(seed)
    rows, labels = draw_rows(generator), generator.integers(2, size=ROW_COUNT)
    paths = [tmp_path / f"{index}.{generator.choice(['csv', 'csv', 'parquet', 'arrow'])}" for index in range(10)]
    training_paths = paths[: 1 + seed % 3]
    stored = {path: store_rows(generator, rows, labels, path, path in training_paths) for path in paths}
    profiles = ProfileSum()
    for path in training_paths:
        (file,) = find_files(str(path))
        split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
        profiles.add_profile(profile_split(file, split, stored[path][0], list(VALUES)))
    encoding = profiles.build_encoding(list(VALUES), allows_missing=True)
    model = build_encoded_model(encoding)
    model = Model.decode_json(
        msgspec.structs.replace(model, coefficients=[1e-3, *model.coefficients[1:]]).encode_json()
    )
    features = encode_rows(rows, encoding)
    expected = expit(features @ model.coefficients + model.intercept)
    exports = load_onnx(model, tmp_path), load_skops(model, tmp_path)

    for path, (settings, tables) in stored.items():
        (span,) = open_table(find_files(str(path))[0], settings).read_spans(list(VALUES))
        training_features = list(cells.read_values(encode_span(span, encoding), model.feature_names))
        np.testing.assert_array_equal(training_features, features.T)
        score_file(model, str(path), tmp_path / "scores.parquet", dialect=settings)
        # The numeric inputs of an export are numbers.
        frame = tables[0].assign(price=np.array(rows["price"], float), member=rows["member"])
        results = [pq.read_table(tmp_path / "scores.parquet")[0], *map(model.predict_proba, tables)]
        for index, probabilities in enumerate([*results, *(predict(frame) for predict in exports)]):
            np.testing.assert_allclose(probabilities, expected, rtol=1e-12, err_msg=f"scorer {index}, {path.name}")
        # Without the rest of its column, the text -3,125 is ambiguous.
        records = tables[0].assign(price=frame["price"])[:20].to_dict("records")
        single_rows = [model.predict_proba(row)[0] for row in records]
        np.testing.assert_allclose(single_rows, expected[:20], rtol=1e-12)
        loss = -np.log(np.where(labels, expected, 1 - expected)).mean()
        assert evaluate_files(model, str(path), settings).log_loss == pytest.approx(loss, rel=1e-12)


def test_rows_without_weight_do_not_affect_an_origin(tmp_path):
    times = 1.8e9 + np.arange(1000.0)
    sketches = []
    for ignored in np.empty(0), np.arange(50.0):
        weights = np.repeat([0.0, 1.0], [len(ignored), len(times)])
        pq.write_table(pa.table({"time": np.append(ignored, times), "weight": weights}), tmp_path / "a.parquet")
        (file,), settings = find_files(str(tmp_path)), DataSettings(missing="indicator", weight="weight")
        split = Split(FileEntry(0, "shard", "a.parquet", file.size, file.is_splittable))
        sketches.append(profile_split(file, split, settings, ["time"]).sketches)
    assert sketches[0] == sketches[1] != {}
