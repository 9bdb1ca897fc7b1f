"""The estimator against scikit-learn's `LogisticRegression`, alternately: a small grid search, and large fits.

Run from the repository root: taskset -c 0-3 python -m benchmarks.estimator
"""

import argparse
import time

import numpy as np
from scipy import sparse
from sklearn import linear_model
from sklearn.model_selection import GridSearchCV

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton.estimator import LogisticRegression
from testing.shards import build_columns

L2 = 1e-6
L2_VALUES = np.logspace(-6, -1, 6)


def generate_rows(row_count, feature_count):
    *columns, labels = build_columns(row_count, feature_count).values()
    return np.column_stack(columns), labels


def compare_fits(title, estimators, features, labels, repeat_count):
    durations = {name: [] for name in estimators}
    for _ in range(repeat_count):
        for name, estimator in estimators.items():
            start_time = time.perf_counter()
            estimator.fit(features, labels)
            durations[name].append(f"{time.perf_counter() - start_time:.2f}")
    print(f"{title}: " + "; ".join(f"{name} {' '.join(times)} s" for name, times in durations.items()))


def compare_large_fits(title, features, labels, repeat_count):
    own = LogisticRegression(L2)
    peer = linear_model.LogisticRegression(C=1 / (L2 * len(labels)), solver="newton-cholesky", tol=1e-5)
    compare_fits(title, {"detnewton": own, "scikit-learn": peer}, features, labels, repeat_count)
    point, dense = np.append(own.coef_, own.intercept_), features.toarray() if sparse.issparse(features) else features
    assert estimate_gap(point, L2, [sum_derivatives(dense, labels, point)]) <= 1e-8


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000, help="of the large fits")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    searches = {
        "detnewton": GridSearchCV(LogisticRegression(), {"l2": L2_VALUES}),
        "scikit-learn": GridSearchCV(linear_model.LogisticRegression(), {"C": 1 / (1280 * L2_VALUES)}),
    }
    compare_fits("grid search of 31 fits, 1,600 x 30", searches, *generate_rows(1600, 30), arguments.repeats)
    large_features, large_labels = generate_rows(arguments.rows, 100)
    for description, matrix in {
        "float32": large_features,
        "float64": large_features.astype(np.float64),
        "7% nonzero": sparse.csr_array(large_features * (large_features > 1.5)),
    }.items():
        compare_large_fits(f"{arguments.rows:,} x 100, {description}", matrix, large_labels, arguments.repeats)
