import asyncio
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
from scipy import sparse
from sklearn import linear_model
from sklearn.base import clone
from sklearn.exceptions import ConvergenceWarning, NotFittedError
from sklearn.model_selection import cross_val_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.utils.estimator_checks import check_estimator
from threadpoolctl import threadpool_info, threadpool_limits

from detnewton.estimator import LogisticRegression
from testing.reference import Dataset, compute_gap
from testing.shards import build_columns

FRAME = pd.DataFrame(build_columns(row_count=6000))
LABELS = FRAME.pop("label").map({0: "no", 1: "yes"})
FRAME.columns = ["label", "weight", "x1", "x*", "x0"]
WEIGHTS = np.random.default_rng(0).gamma(2, size=len(FRAME))


async def test_fit_inside_an_event_loop_matches_scikit_learn():
    other_thread = asyncio.create_task(asyncio.to_thread(LogisticRegression(1.0).fit, FRAME, LABELS))
    await asyncio.sleep(0)
    estimator = LogisticRegression(1e-3, worker_count=3).fit(FRAME, LABELS, WEIGHTS)
    expected = linear_model.LogisticRegression(C=1e3 / WEIGHTS.sum(), solver="newton-cholesky", tol=1e-12)
    expected.fit(FRAME.astype(float), LABELS, WEIGHTS)
    np.testing.assert_allclose(estimator.coef_, expected.coef_, atol=3e-4)
    np.testing.assert_allclose(estimator.predict_proba(FRAME), expected.predict_proba(FRAME), atol=3e-4)
    assert np.mean(estimator.predict(FRAME) == expected.predict(FRAME)) > 0.999
    np.testing.assert_allclose(
        estimator.model_.predict_proba(FRAME.iloc[:, ::-1]), estimator.predict_proba(FRAME)[:, 1]
    )
    assert estimator.rounds_[0].shard_count == 3
    assert np.abs((await other_thread).coef_).sum() < np.abs(estimator.coef_).sum() / 2


def test_warm_start_matches_features_by_name():
    estimator = LogisticRegression(warm_start=True).fit(FRAME, LABELS)
    coefficients, cold_round_count = estimator.coef_, estimator.n_iter_[0]
    estimator.fit(FRAME.iloc[:, ::-1], LABELS)
    assert estimator.n_iter_[0] < cold_round_count
    np.testing.assert_allclose(estimator.coef_[:, ::-1], coefficients, atol=3e-4)


def test_cross_validation_of_a_pipeline():
    pipeline = make_pipeline(StandardScaler(), LogisticRegression(np.float64(1e-4)))
    assert cross_val_score(pipeline, FRAME.to_numpy(), LABELS, cv=2, scoring="roc_auc").min() > 0.7


@pytest.mark.parametrize("convert", [sparse.csr_matrix, sparse.csc_array, sparse.coo_array])
def test_sparse_rows_give_the_model_of_dense_rows(convert):
    features = FRAME.to_numpy() * (FRAME.to_numpy() > 1)
    expected = LogisticRegression(l1=1e-3, worker_count=2).fit(features, LABELS, WEIGHTS)
    estimator = clone(expected).fit(convert(features), LABELS, WEIGHTS)
    assert estimator.model_ == expected.model_
    np.testing.assert_allclose(estimator.predict_proba(convert(features)), expected.predict_proba(features))


def test_sparse_rows_above_the_feature_limit_are_refused():
    with pytest.raises(ValueError, match="1000000 features"):
        LogisticRegression().fit(sparse.csr_array((len(LABELS), 10**6)), LABELS)


@pytest.mark.parametrize("worker_count", [None, 3])
def test_fits_do_not_depend_on_threads_and_restore_the_blas_limit(worker_count):
    *columns, labels = build_columns(100_003).values()
    features = np.column_stack(columns)

    def fit_model(_=None):
        return LogisticRegression(worker_count=worker_count).fit(features, labels).model_

    with threadpool_limits(1, "blas"):
        model = fit_model()
    assert compute_gap(Dataset(features, labels), model.l2, model.coefficients, model.intercept) <= 1e-8
    with threadpool_limits(3, "blas"), ThreadPoolExecutor(4) as executor:
        assert list(executor.map(fit_model, range(4))) == [model] * 4
        assert {library["num_threads"] for library in threadpool_info() if library["user_api"] == "blas"} == {3}


def test_estimator_passes_the_checks_of_scikit_learn():
    check_estimator(LogisticRegression(1e-2), on_skip=None)


def test_standardized_elastic_net_matches_scikit_learn_on_scaled_columns():
    features = FRAME.astype(float) * [1, 10, 100, 0.1, 1]
    estimator = LogisticRegression(0.02, l1=0.06, standardize=True).fit(features, LABELS)
    expected = linear_model.LogisticRegression(C=1 / (0.08 * len(FRAME)), l1_ratio=0.75, solver="saga", tol=1e-10)
    expected.set_params(random_state=0).fit(features / features.std() - (features / features.std()).mean(), LABELS)
    np.testing.assert_allclose(estimator.coef_ * features.std().to_numpy(), expected.coef_, atol=3e-4)
    assert 0 < np.count_nonzero(estimator.coef_) == np.count_nonzero(expected.coef_) < 5


def test_round_limit_warns():
    with pytest.warns(ConvergenceWarning):
        assert not LogisticRegression(max_rounds=1).fit(FRAME, LABELS).model_.converged


@pytest.mark.parametrize(
    ("parameters", "labels", "weights", "message"),
    [
        ({"l2": -1}, LABELS, None, "l2"),
        ({"worker_count": 0}, LABELS, None, "worker_count"),
        ({}, np.arange(6000) % 3, None, "Only binary"),
        ({}, LABELS, WEIGHTS[:5], r"shape \(6000,\), got \(5,\)"),
        ({}, LABELS, LABELS == "no", "zero for every row of a class"),
        ({}, LABELS, -WEIGHTS, "Negative values"),
    ],
)
def test_invalid_input_raises_value_error(parameters, labels, weights, message):
    estimator = clone(LogisticRegression(**parameters))
    with pytest.raises(ValueError, match=message):
        estimator.fit(FRAME, labels, weights)
    with pytest.raises(NotFittedError):
        estimator.predict(FRAME)


@pytest.mark.parametrize("convert_rows", [np.asarray, sparse.csr_array])
def test_assigned_coefficients_and_intercept_are_used(convert_rows):
    rows = np.random.default_rng(0).normal(size=(50, 2))
    estimator = LogisticRegression().fit(rows, np.arange(50) % 2)
    estimator.decision_function(rows)

    estimator.coef_[0] = 1, 2
    estimator.intercept_ = np.array([-3.0])

    np.testing.assert_allclose(estimator.decision_function(convert_rows(rows)), rows @ [1, 2] - 3)


def test_failed_fit_keeps_the_column_order_of_the_previous_model():
    frame = pd.DataFrame(np.random.default_rng(0).normal(size=(50, 2)), columns=["a", "b"])
    estimator = LogisticRegression().fit(frame, np.arange(50) % 2)
    expected = estimator.decision_function(frame)

    with pytest.raises(ValueError, match="1 class"):
        estimator.fit(frame[["b", "a"]], np.zeros(50))

    np.testing.assert_array_equal(estimator.decision_function(frame), expected)
