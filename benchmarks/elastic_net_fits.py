"""Write a table with PySpark, or fit an elastic net with MLlib, glum or scikit-learn; print JSON.

It runs in the peers' own environment; see benchmarks/elastic_net.py. Imports and the JVM's start are not timed.
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from peer_fits import CORE_COUNT, get_feature_names, read_files


@contextlib.contextmanager
def open_spark_session():
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost", PYSPARK_PYTHON=sys.executable)
    from pyspark.sql import SparkSession

    with tempfile.TemporaryDirectory() as directory:
        options = {
            "spark.master": f"local[{CORE_COUNT}]",
            "spark.driver.memory": "16g",
            "spark.driver.host": "127.0.0.1",
            "spark.ui.enabled": "false",
            "spark.local.dir": directory,
        }
        with SparkSession.builder.config(map=options).getOrCreate() as session:
            yield session


def write_vectors(paths, arguments):
    """VectorAssembler stores each row as a dense or a sparse vector, whichever is smaller."""
    from pyspark.ml.feature import VectorAssembler

    with open_spark_session() as session:
        assembler = VectorAssembler(inputCols=get_feature_names(paths[0]), outputCol="features")
        frame = assembler.transform(session.read.parquet(*map(str, paths))).select("features", "label")
        frame.repartition(2 * CORE_COUNT).write.parquet(str(arguments.output_directory))


def fit_spark(paths, arguments):
    """Use MLlib's defaults, unless `--tolerance` is given."""
    from pyspark.ml.classification import LogisticRegression

    penalty = arguments.l1 + arguments.l2
    limits = {"tol": arguments.tolerance, "maxIter": 1000} if arguments.tolerance else {}
    with open_spark_session() as session:
        start_time = time.perf_counter()
        estimator = LogisticRegression(regParam=penalty, elasticNetParam=arguments.l1 / penalty, **limits)
        model = estimator.fit(session.read.parquet(*map(str, paths)))
        seconds = time.perf_counter() - start_time
        return seconds, [*model.coefficients.toArray(), model.intercept], model.summary.totalIterations


def fit_glum(paths, arguments):
    from glum import GeneralizedLinearRegressor

    penalty, start_time = arguments.l1 + arguments.l2, time.perf_counter()
    model = GeneralizedLinearRegressor(
        family="binomial", alpha=penalty, l1_ratio=arguments.l1 / penalty, gradient_tol=arguments.tolerance, max_iter=50
    ).fit(*read_files(paths, np.float64))
    return time.perf_counter() - start_time, [*model.coef_, model.intercept_], int(model.n_iter_)


def fit_scikit_learn(paths, arguments):
    from sklearn.linear_model import LogisticRegression

    penalty, start_time = arguments.l1 + arguments.l2, time.perf_counter()
    features, labels = read_files(paths, np.float64)
    options = {"solver": "saga", "tol": arguments.tolerance, "max_iter": 1000, "random_state": 0}
    model = LogisticRegression(C=1 / (penalty * len(labels)), l1_ratio=arguments.l1 / penalty, **options)
    model.fit(features, labels)
    return time.perf_counter() - start_time, [*model.coef_[0], *model.intercept_], int(model.n_iter_[0])


ACTIONS = {"scikit-learn": fit_scikit_learn, "write": write_vectors, "spark": fit_spark, "glum": fit_glum}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=ACTIONS)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--output-directory", type=Path)
    for option in "--l2", "--l1", "--tolerance":
        parser.add_argument(option, type=float, default=0.0)
    arguments = parser.parse_args()
    print(json.dumps(ACTIONS[arguments.action](sorted(arguments.directory.glob("*.parquet")), arguments)))
