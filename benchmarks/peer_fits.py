"""Load and fit directories of Parquet files with another library, and print each result as a line of JSON.

glum starts each fit from the previous one. The other libraries fit only the first directory.

It runs in the peers' own environment; see benchmarks/peers.py. Only loading and fitting are timed: imports, the JVM and
Dask's worker processes start before the timer does. The objective is the mean log-loss plus l2 / 2 * |coefficients|^2.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

CORE_COUNT = len(os.sched_getaffinity(0))
BATCH_ROW_COUNT = 8192
BATCH_COLUMN_COUNT = 4


def get_feature_names(path):
    return [name for name in pq.read_schema(path).names if name != "label"]


def read_file_into(path, features, labels):
    """Decode in batches, so that the transposition to row-major order stays in the cache."""
    start = 0
    for batch in pq.ParquetFile(path).iter_batches(BATCH_ROW_COUNT, use_threads=False):
        rows = slice(start, start := start + batch.num_rows)
        features[rows] = np.asarray(batch.drop_columns("label").to_tensor(row_major=False))
        labels[rows] = batch["label"].to_numpy()


def read_columns_into(path, features, labels):
    """Decode a few columns at a time into a column-major matrix."""
    file, names = pq.ParquetFile(path, pre_buffer=False), get_feature_names(path)
    labels[:] = file.read(["label"], use_threads=False)[0].to_numpy()
    for start in range(0, len(names), BATCH_COLUMN_COUNT):
        table = file.read(names[start : start + BATCH_COLUMN_COUNT], use_threads=False)
        for index, column in enumerate(table.columns, start):
            features[:, index] = column.to_numpy()


def read_files(paths, dtype, order="C"):
    bounds = np.cumsum([pq.read_metadata(path).num_rows for path in paths])
    features = np.empty((bounds[-1], len(get_feature_names(paths[0]))), dtype, order)
    labels, read_file = np.empty(bounds[-1], dtype), read_file_into if order == "C" else read_columns_into
    with ThreadPoolExecutor(CORE_COUNT) as executor:
        list(executor.map(read_file, paths, np.split(features, bounds[:-1]), np.split(labels, bounds[:-1])))
    return features, labels


def fit_scikit_learn(paths, l2, tolerance, dtype):
    from sklearn.linear_model import LogisticRegression

    start_time = time.perf_counter()
    features, labels = read_files(paths, dtype)
    model = LogisticRegression(C=1 / (l2 * len(labels)), solver="newton-cholesky", tol=tolerance).fit(features, labels)
    return time.perf_counter() - start_time, np.append(model.coef_, model.intercept_), int(model.n_iter_[0])


def fit_glum(paths, l2, tolerance, dtype, start_point=None):
    from glum import GeneralizedLinearRegressor

    start_time = time.perf_counter()
    model = GeneralizedLinearRegressor(
        family="binomial",
        alpha=l2,
        l1_ratio=0,
        gradient_tol=tolerance,
        max_iter=20,
        copy_X=False,
        start_params=None if start_point is None else np.roll(start_point, 1),
    ).fit(*read_files(paths, dtype, "F"))
    return time.perf_counter() - start_time, np.append(model.coef_, model.intercept_), int(model.n_iter_)


def read_design_matrix(path, shape, dtype):
    design, labels = np.ones(shape, dtype), np.empty(shape[0], dtype)
    read_file_into(path, design[:, :-1], labels)
    return design, labels


def fit_dask_glm(paths, _l2, tolerance, dtype):
    """`newton` is its fastest solver by far. It has no penalty, which leaves a small gap."""
    import dask
    import dask.array
    from dask_glm.algorithms import newton
    from distributed import Client, LocalCluster

    options = {"host": "127.0.0.1", "dashboard_address": None, "scheduler_kwargs": {"dashboard_address": "127.0.0.1:0"}}
    with (
        LocalCluster(n_workers=CORE_COUNT, threads_per_worker=1, memory_limit=0, **options) as cluster,
        Client(cluster),
    ):
        start_time = time.perf_counter()
        designs, labels = [], []
        for path in paths:
            shape = pq.read_metadata(path).num_rows, len(get_feature_names(path)) + 1
            design_part, label_part = dask.delayed(read_design_matrix, nout=2)(path, shape, dtype)
            designs.append(dask.array.from_delayed(design_part, shape, dtype))
            labels.append(dask.array.from_delayed(label_part, shape[:1], dtype))
        arrays = dask.persist(dask.array.concatenate(designs), dask.array.concatenate(labels))
        point = newton(*arrays, tol=tolerance, max_iter=20, normalize=False)
        return time.perf_counter() - start_time, point, None


def fit_spark(paths, l2, tolerance, _dtype):
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost", PYSPARK_PYTHON=sys.executable)
    from pyspark.ml.classification import LogisticRegression
    from pyspark.ml.feature import VectorAssembler
    from pyspark.sql import SparkSession

    with tempfile.TemporaryDirectory() as directory:
        options = {
            "spark.master": f"local[{CORE_COUNT}]",
            "spark.driver.memory": "48g",
            "spark.driver.host": "127.0.0.1",
            "spark.ui.enabled": "false",
            "spark.local.dir": directory,
            "spark.sql.files.maxPartitionBytes": "256m",
        }
        with SparkSession.builder.config(map=options).getOrCreate() as session:
            start_time = time.perf_counter()
            assembler = VectorAssembler(inputCols=get_feature_names(paths[0]), outputCol="features")
            # The fit caches its own blocks, so caching the frame too would only add a copy.
            frame = assembler.transform(session.read.parquet(*map(str, paths))).select("features", "label")
            # With standardization=False the penalty applies to the raw coefficients, as in the other libraries.
            model = LogisticRegression(regParam=l2, standardization=False, maxIter=1000, tol=tolerance).fit(frame)
            seconds = time.perf_counter() - start_time
            return seconds, np.append(model.coefficients.toArray(), model.intercept), model.summary.totalIterations


FITS = {"scikit-learn": fit_scikit_learn, "glum": fit_glum, "dask-glm": fit_dask_glm, "spark": fit_spark}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("l2", type=float)
    parser.add_argument("library", choices=FITS)
    parser.add_argument("dtype", type=np.dtype)
    parser.add_argument("tolerance", type=float)
    parser.add_argument("directories", nargs="+", type=Path)
    arguments, warm_start = parser.parse_args(), []
    for directory in arguments.directories if arguments.library == "glum" else arguments.directories[:1]:
        seconds, point, iteration_count = FITS[arguments.library](
            sorted(directory.glob("*.parquet")), arguments.l2, arguments.tolerance, arguments.dtype, *warm_start
        )
        warm_start = [point]
        print(json.dumps({"seconds": seconds, "point": point.tolist(), "iteration_count": iteration_count}))
