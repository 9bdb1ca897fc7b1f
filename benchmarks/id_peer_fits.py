"""One load + fit of a peer for `benchmarks.id_peers`: DIRECTORY L2 TARGET_OBJECTIVE LIBRARY SETTING.

It prints the seconds and the objective as JSON, and runs in the peers' environment. Dense columns are centred, which
leaves the optimal objective unchanged and helps every peer.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from scipy import optimize, sparse, special

CORE_COUNT = len(os.sched_getaffinity(0))
VW_CONSTANT_INDEX = 11650396


def load_matrix(directory):
    """Return the one-hot CSR matrix, the labels and the dense column count."""
    table = pq.read_table(directory)
    dense_names, id_names = ([name for name in table.column_names if name.startswith(item)] for item in ("x", "id"))
    with ThreadPoolExecutor(CORE_COUNT) as executor:
        columns = list(executor.map(lambda name: table[name].combine_chunks().dictionary_encode(), id_names))
        starts = np.cumsum([len(dense_names), *(len(column.dictionary) for column in columns)]).tolist()
        codes = [column.indices.to_numpy() + start for column, start in zip(columns, starts, strict=False)]
        dense = [(values := table[name].to_numpy()) - values.mean(dtype=float) for name in dense_names]
        shape = len(table), len(dense) + len(codes)
        indices, values = np.empty(shape, np.int32), np.empty(shape)

        def fill_rows(start):
            rows, count = slice(start, start + 4096), len(dense)
            indices[rows, :count], values[rows, count:] = np.arange(count), 1
            indices[rows, count:] = np.array([column[rows] for column in codes]).T
            values[rows, :count] = np.array([column[rows] for column in dense]).T

        list(executor.map(fill_rows, range(0, len(table), 4096)))
    offsets = np.arange(0, indices.size + 1, shape[1], dtype=np.int32)
    matrix = sparse.csr_matrix((values.ravel(), indices.ravel(), offsets), (len(table), starts[-1]))
    matrix.has_canonical_format = True
    return matrix, table["label"].to_numpy().astype(float), len(dense)


def compute_objective(margins, labels, coefficients, l2):
    return float(np.mean(np.logaddexp(0, margins) - labels * margins) + l2 / 2 * coefficients @ coefficients)


def fit_liblinear(matrix, labels, l2, tolerance, options):
    from liblinear.liblinearutil import train

    model = train(labels, matrix, f"-s 0 -B 1 -R -q -c {1 / l2 / len(labels)} -e {tolerance} {options}")
    point = np.ctypeslib.as_array(model.w, (matrix.shape[1] + 1,)) * (1 if model.get_labels()[0] == 1 else -1)
    return point[:-1], point[-1]


def fit_scikit_learn(matrix, labels, l2, tolerance, solver):
    from sklearn.linear_model import LogisticRegression

    model = LogisticRegression(C=1 / l2 / len(labels), solver=solver, tol=tolerance, max_iter=10**5).fit(matrix, labels)
    return model.coef_[0], model.intercept_[0]


def fit_scipy(matrix, labels, l2, target):
    """Newton-CG with Jacobi scaling and threaded products. It stops as soon as it has reached `target`."""
    row_count, rate, executor = len(labels), labels.mean(), ThreadPoolExecutor(CORE_COUNT)
    bounds = np.linspace(0, row_count, CORE_COUNT + 1).astype(int)
    blocks = list(executor.map(lambda start, stop: matrix[start:stop], bounds[:-1], bounds[1:]))
    squares = sum(executor.map(lambda block: np.bincount(block.indices, block.data**2, matrix.shape[1]), blocks))
    penalties = np.append(np.full(len(squares), l2), 0)
    scales, state = (rate * (1 - rate) * np.append(squares / row_count, 1) + penalties) ** -0.5, {}

    def multiply_rows(point):
        return np.concatenate(list(executor.map(lambda block: block @ point[:-1], blocks))) + point[-1]

    def multiply_columns(values, point):
        products = sum(executor.map(lambda block, part: block.T @ part, blocks, np.split(values, bounds[1:-1])))
        return scales * (np.append(products, values.sum()) / row_count + penalties * point)

    def evaluate_point(scaled):
        probabilities = special.expit(margins := multiply_rows(point := scales * scaled))
        state["curvatures"] = probabilities * (1 - probabilities)
        return compute_objective(margins, labels, point[:-1], l2), multiply_columns(probabilities - labels, point)

    def multiply_hessian(_scaled, vector):
        return multiply_columns(state["curvatures"] * multiply_rows(scales * vector), scales * vector)

    def check_target(intermediate_result):
        if intermediate_result.fun <= target:
            raise StopIteration

    start = np.append(np.zeros(len(squares)), special.logit(rate)) / scales
    options = {"method": "Newton-CG", "jac": True, "hessp": multiply_hessian, "options": {"xtol": 1e-14}}
    point = scales * optimize.minimize(evaluate_point, start, callback=check_target, **options).x
    return point[:-1], point[-1]


def write_vw_text(matrix, labels, dense_count, path):
    """Integer feature names are not hashed, so no ids collide."""
    indices, values = (array.reshape(len(labels), -1) for array in (matrix.indices, matrix.data))
    indices = np.where(indices == VW_CONSTANT_INDEX % 2 ** matrix.shape[1].bit_length(), matrix.shape[1], indices)
    columns = [np.where(labels > 0, "1", "-1"), np.full(len(labels), "|")]
    for index in range(dense_count):
        texts = pa.array(values[:, index].astype(np.float32)).cast(pa.string())
        columns.append(pc.binary_join_element_wise(str(index), texts, ":"))
    table = pa.table({str(index): column for index, column in enumerate([*columns, *indices.T[dense_count:]])})
    options = pyarrow.csv.WriteOptions(include_header=False, delimiter=" ", quoting_style="none")
    pyarrow.csv.write_csv(table, path, options)


def fit_vowpal_wabbit(directory, shape, l2, pass_count):
    options = (
        f"--bfgs --mem 10 --passes {pass_count:.0f} --termination 1e-9 --l2 {l2 * shape[0]} --no_bias_regularization"
    )
    options += f" -d rows.txt -c -b {shape[1].bit_length()}"
    options += " --predict_only_model --holdout_off --loss_function logistic --readable_model model.txt --quiet"
    subprocess.run([sys.executable, "-m", "vowpalwabbit", *options.split()], cwd=directory, check=True)
    weights = np.zeros(2 ** shape[1].bit_length())
    for index, value in re.findall(r"^(\d+):(\S+)", (directory / "model.txt").read_text(), re.MULTILINE):
        weights[int(index)] = float(value)
    constant_index = VW_CONSTANT_INDEX % len(weights)
    intercept, weights[constant_index] = weights[constant_index], weights[shape[1]]
    return weights[: shape[1]], intercept


def run_spark(directory, l2, iteration_count):
    """Return the seconds and the objective. Only reading ready-made vectors and the fit are timed."""
    from pyspark.ml.classification import LogisticRegression
    from pyspark.ml.linalg import VectorUDT
    from pyspark.sql import SparkSession, types

    matrix, labels, _ = load_matrix(directory)
    with tempfile.TemporaryDirectory() as vector_directory:
        for index, rows in enumerate(np.array_split(np.arange(len(labels)), CORE_COUNT)):
            block = matrix[rows[0] : rows[-1] + 1]
            fields = [np.zeros(len(rows), np.int8), np.full(len(rows), matrix.shape[1], np.int32)]
            fields += [pa.ListArray.from_arrays(block.indptr, array) for array in (block.indices, block.data)]
            vectors = pa.StructArray.from_arrays(fields, ["type", "size", "indices", "values"])
            pq.write_table(
                pa.table({"label": labels[rows], "features": vectors}), f"{vector_directory}/{index}.parquet"
            )
        start_time, builder = time.perf_counter(), SparkSession.builder.master(f"local[{CORE_COUNT}]")
        options = {
            "ui.enabled": "false",
            "driver.host": "127.0.0.1",
            "driver.memory": "24g",
            "driver.maxResultSize": "0",
        }
        session = builder.config(map={f"spark.{name}": value for name, value in options.items()}).getOrCreate()
        schema = types.StructType().add("label", types.DoubleType()).add("features", VectorUDT())
        frame = session.read.schema(schema).parquet(vector_directory)
        model = LogisticRegression(regParam=l2, standardization=False, tol=0, maxIter=int(iteration_count)).fit(frame)
        seconds, coefficients = time.perf_counter() - start_time, model.coefficients.toArray()
    return seconds, compute_objective(matrix @ coefficients + model.intercept, labels, coefficients, l2)


def run_peer(directory, l2, target, library, setting):
    if library == "spark":
        return run_spark(directory, l2, setting)
    start_time = time.perf_counter()
    matrix, labels, dense_count = load_matrix(directory)
    if library == "vowpal-wabbit":
        with tempfile.TemporaryDirectory() as text_directory:
            write_vw_text(matrix, labels, dense_count, f"{text_directory}/rows.txt")
            start_time = time.perf_counter()
            coefficients, intercept = fit_vowpal_wabbit(Path(text_directory), matrix.shape, l2, setting)
    elif library == "liblinear-multicore":
        sys.path.insert(0, f"{sys.prefix}/multicore")
        coefficients, intercept = fit_liblinear(matrix, labels, l2, setting, f"-m {CORE_COUNT}")
    elif library == "liblinear":
        coefficients, intercept = fit_liblinear(matrix, labels, l2, setting, "")
    elif library == "scipy":
        coefficients, intercept = fit_scipy(matrix, labels, l2, target)
    else:
        coefficients, intercept = fit_scikit_learn(matrix, labels, l2, setting, library.removeprefix("scikit-learn-"))
    seconds = time.perf_counter() - start_time
    return seconds, compute_objective(matrix @ coefficients + intercept, labels, coefficients, l2)


if __name__ == "__main__":
    print(json.dumps(run_peer(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]), sys.argv[4], float(sys.argv[5]))))
