"""The rows of a case of `option_cases`, and the files that store them."""

import contextlib
import gzip
import random
import zlib
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import Field, Schema, convert_to_deltalake
from pyarrow import csv, feather
from pyiceberg.catalog import load_catalog
from scipy.special import expit

from tests.differential.option_cases import NUMERIC_KINDS, TABLE_FORMATS

NEWEST_HOUR, UNMARKED_HOUR = 5, 3
COUNTRIES = ["de", "fr", "us"]
CITIES = ["köln", "new york", "paris; 1er"]
PARTITIONED_FORMATS = ("keys", *TABLE_FORMATS)
SUFFIXES = {"arrow": "arrow", "csv": "csv", "csv_dialect": "csv.gz"}
SPARSE_VECTOR_LENGTH = 5000
SPARK_VECTOR_TYPE = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
)
DENSE_NAMES = {
    "columns": ["x0", "x1"],
    "struct": ["x.a", "x.b"],
    "list": ["x[0]", "x[1]"],
    "spark_vector": ["x[0]", "x[1]"],
}


class DataFile(NamedTuple):
    hour: int
    path: str
    """Relative to the snapshot."""
    rows: pd.DataFrame
    """Flat columns, including those that the case does not use."""


def has_price(case):
    """`price` is the numeric feature that has the nulls and the buckets."""
    return case["dense"] in NUMERIC_KINDS and (case["nulls"] != "none" or case["bucket"])


def list_numeric_names(case):
    return DENSE_NAMES.get(case["dense"], []) + ["price"] * has_price(case)


def list_id_names(case):
    return {"none": [], "scalar": ["ad"], "list": ["ad", "keywords"]}[case["ids"]]


def get_snapshot_name(case, hour):
    if case["format"] == "file":
        return f"hour-{hour}.parquet"
    return f"hour={hour}" if case["format"] in PARTITIONED_FORMATS else f"hour-{hour}"


def get_listed_path(case, file):
    """Return the path that selects the held-out rows: relative to the table, or else to the snapshot."""
    partition_path = f"{get_snapshot_name(case, file.hour)}/{file.path}"
    return {"delta": partition_path, "iceberg": f"data/{partition_path}"}.get(case["format"], file.path)


def generate_rows(case, generator, row_count, country):
    def draw_numbers(mean, deviation):
        return np.round(generator.normal(mean, deviation, row_count) * 256) / 256

    def draw_indices(count):
        """Each index is 0.7 times as frequent as the one before it."""
        frequencies = 0.7 ** np.arange(count)
        return generator.choice(count, row_count, p=frequencies / frequencies.sum())

    first, second, price, offsets = draw_numbers(0, 1), draw_numbers(3, 4), draw_numbers(50, 2), draw_numbers(0, 0.4)
    city, ad, site, keyword, element = map(draw_indices, (3, 10, 3, 6, 8))
    keyword_counts, element_values = generator.integers(3, size=row_count), generator.integers(1, 5, row_count) / 2
    margins = 0.7 * first - 0.1 * (second - 3) + 0.2 * (price - 50) + offsets + 0.4 * city + 0.6 * np.sin(2 * ad)
    margins += 0.3 * site + 0.3 * keyword_counts * np.cos(keyword) + 0.4 * element_values * np.cos(2 * element) - 1.7
    weights = generator.integers(5, size=row_count)
    trial_counts = np.maximum(weights, 1) if case["label"] == "rate" else 1
    rows = pd.DataFrame(
        {
            "click": generator.binomial(trial_counts, expit(margins)) / trial_counts,
            "conversion": generator.integers(2, size=row_count),
            "impressions": weights,
            "bias": offsets,
            "rank": generator.integers(6, size=row_count),
            "country": country or generator.choice(COUNTRIES, row_count),
            "price": price,
            "city": np.array(CITIES)[city],
            "ad": pd.array(ad * 1001 - 5, "Int64"),
            "site": np.array(["news", "007", "shop"])[site],
            "keywords": [[f"k{index}", "sale"][:count] for index, count in zip(keyword, keyword_counts, strict=True)],
            "element": element * 700,
            "element_value": element_values,
            **dict(zip(DENSE_NAMES.get(case["dense"], []), (first, second), strict=False)),
        }
    )
    if case["nulls"] == "cells":
        for name in ("price", "city", "ad"):
            rows[name] = rows[name].mask(generator.random(row_count) < 0.15)
    return rows


def generate_files(case, seed):
    """With a memory limit, the window's last shard alone exceeds it: 18,000 rows of about 60 bytes."""
    generator, files = np.random.default_rng(seed), []
    row_counts = np.array([1500, 1500, 18_000]) // case["window"] if case["memory_limit"] else np.array([500, 900, 700])
    for hour in range(1 if case["window"] > 1 else NEWEST_HOUR - 1, NEWEST_HOUR + 1):
        if case["format"] == "file":
            files.append(DataFile(hour, "", generate_rows(case, generator, row_counts.sum(), None)))
            continue
        for index, row_count in enumerate(row_counts):
            country = COUNTRIES[index] if case["format"] in PARTITIONED_FORMATS else None
            rows = generate_rows(case, generator, row_count, country)
            if case["nulls"] == "absent_columns" and index == 0:
                rows = rows.drop(columns=["price", "city", "ad"])
            name = f"part-{index}.{SUFFIXES.get(case['format'], 'parquet')}"
            files.append(DataFile(hour, f"country={country}/{name}" if country else name, rows))
    return files


def divide_file(file, part_count=24):
    """Return Parquet files with the same rows, which belong to the same shard."""
    parts = np.array_split(np.arange(len(file.rows)), part_count)
    directory = file.path.removesuffix(".parquet")
    separator = "-" if "/" in directory else "/"
    return [
        DataFile(file.hour, f"{directory}{separator}{index:02}.parquet", file.rows.iloc[rows].reset_index(drop=True))
        for index, rows in enumerate(parts)
    ]


def apply_hour_change(case, files, change):
    """Return `files` after one of `HOUR_CHANGES`, which narrows the rows of either the newest hour or all others."""
    return [
        file._replace(rows=narrow_rows(case, file.rows))
        if (file.hour == NEWEST_HOUR) == (change == "contraction")
        else file
        for file in files
    ]


def narrow_rows(case, rows):
    """Return rows without nulls, absent columns and the last city, whose dense columns are a flag and an integer."""
    generator = np.random.default_rng(len(rows))
    replacements = pd.DataFrame(
        {
            "price": generator.integers(46, 55, len(rows)).astype(float),
            "city": generator.choice(CITIES[:-1], len(rows)),
            "ad": pd.array(generator.integers(4, size=len(rows)) * 1001 - 5, "Int64"),
        }
    )
    rows = rows.assign(**{name: rows.get(name, values).fillna(values) for name, values in replacements.items()})
    rows["city"] = rows["city"].replace(CITIES[-1], CITIES[0])
    if case["dense"] in DENSE_NAMES:
        first_name, second_name = DENSE_NAMES[case["dense"]]
        rows[first_name] = (rows[first_name] > 0).astype(float)
        rows[second_name] = rows[second_name].round()
    return rows


def build_spark_vectors(length, indices, values):
    """Return sparse vectors from the matrices `indices` and `values`, which have one row for each vector."""
    row_count, element_count = values.shape
    offsets = np.arange(row_count + 1) * element_count
    lists = [pa.ListArray.from_arrays(offsets, matrix.ravel()) for matrix in (indices, values)]
    arrays = [np.zeros(row_count, int), np.full(row_count, length), *lists]
    return pa.StructArray.from_arrays(arrays, SPARK_VECTOR_TYPE.names).cast(SPARK_VECTOR_TYPE)


def build_table(case, rows):
    """Return the columns of `rows` that the case uses, in its types, and the unused column `conversion`."""
    names = ["conversion", *list_id_names(case)]
    for factor, factor_names in {
        "weight": ["impressions"],
        "offset": ["bias"],
        "categorical": ["city", "country"],
        "cross": ["ad", "site"],
        "where": ["rank", "country"],
        "segments": ["country"],
    }.items():
        names += factor_names * case[factor]
    names += ["price"] * has_price(case)
    columns = {
        name: pa.array(rows[name].tolist() if name == "keywords" else rows[name]) for name in names if name in rows
    }
    clicks = rows["click"].to_numpy()
    labels = {"binary": clicks.astype(int), "sign": 2 * clicks.astype(int) - 1, "boolean": clicks == 1, "rate": clicks}
    columns["click"] = labels[case["label"]]
    values = rows[DENSE_NAMES.get(case["dense"], [])].to_numpy()
    match case["dense"]:
        case "columns":
            columns |= {"x0": values[:, 0].astype(np.float32), "x1": values[:, 1].copy()}
        case "struct":
            columns["x"] = pa.StructArray.from_arrays(list(values.T.copy()), ["a", "b"])
        case "list":
            columns["x"] = pa.array(values.tolist())
        case "spark_vector":
            columns["x"] = build_spark_vectors(2, np.tile([0, 1], (len(rows), 1)), values)
    if case["sparse_vector"]:
        matrices = rows[["element"]].to_numpy(), rows[["element_value"]].to_numpy()
        columns["hashed"] = build_spark_vectors(SPARSE_VECTOR_LENGTH, *matrices)
    return pa.table(columns)


def write_file(case, table, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    match case["format"]:
        case "arrow":
            feather.write_feather(table, path, chunksize=2000)
        case "csv":
            csv.write_csv(table, path)
        case "csv_dialect":
            text = table.to_pandas(integer_object_nulls=True).to_csv(sep=";", decimal=",", index=False)
            path.write_bytes(gzip.compress(text.encode("cp1252"), compresslevel=1, mtime=0))
        case _:
            generator = random.Random(zlib.crc32(f"{sorted(case.items())} {path.name}".encode()))
            options = {
                "compression": generator.choice(["snappy", "zstd", "gzip"]),  # Arrow decodes gzip.
                "data_page_version": generator.choice(["1.0", "2.0"]),
                "use_dictionary": generator.random() < 0.7,
            }
            pq.write_table(table, path, row_group_size=len(table) // 3 + 1, **options)


def create_iceberg_table(root, schema, logged_paths):
    catalog = load_catalog("test", uri=f"sqlite:///{root}.db", warehouse=f"file://{root}")
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", schema, location=f"file://{root}")
    table.update_spec().add_identity("hour").add_identity("country").commit()
    with contextlib.chdir(root):
        table.add_files(logged_paths)
    (root / "metadata" / "version-hint.text").write_text(Path(table.metadata_location).name)


def write_input(case, files, root):
    """A table's log is added to existing files, because a writer's random file names would vary the held-out rows."""
    data_directory = root / "data" if case["format"] == "iceberg" else root
    for file in files:
        table = build_table(case, file.rows)
        if case["format"] in PARTITIONED_FORMATS:
            table = table.select([name for name in table.column_names if name != "country"])
        if case["format"] == "iceberg":
            table = table.append_column("hour", pa.repeat(file.hour, len(table)))
            table = table.append_column("country", pa.array(file.rows["country"]))
        write_file(case, table, data_directory / get_snapshot_name(case, file.hour) / file.path)
    if case["format"] == "delta":
        keys = Schema([Field("hour", "long"), Field("country", "string")])
        convert_to_deltalake(root, partition_by=keys, partition_strategy="hive")
    elif case["format"] == "iceberg":
        # Writers log absolute paths, with which the held-out rows would depend on the temporary directory.
        prefix = "" if case["holdout_fraction"] else f"file://{root}/"
        create_iceberg_table(root, table.schema, [prefix + get_listed_path(case, file) for file in files])
    for hour in {file.hour for file in files}:
        snapshot_directory = data_directory / get_snapshot_name(case, hour)
        if case["format"] not in ("file", *TABLE_FORMATS):
            (snapshot_directory / "_SUCCESS").touch()
        if case["label_marker"] and hour != UNMARKED_HOUR:
            (snapshot_directory / case["label_marker"]).touch()
