"""A scikit-learn classifier that trains in the calling process. It needs the `export` extra."""

import math
import time
import warnings
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse
from sklearn.base import BaseEstimator, ClassifierMixin
from sklearn.exceptions import ConvergenceWarning
from sklearn.utils.multiclass import check_classification_targets
from sklearn.utils.validation import check_array, check_is_fitted, validate_data

from detnewton.api import RoundOverview
from detnewton.errors import InputError
from detnewton.formats.settings import MAX_FEATURE_COUNT, TrainingSettings
from detnewton.model import Model
from detnewton.model.scoring import compute_probabilities
from detnewton.numerics.blas_threads import limit_blas_threads
from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import SplitRows, build_split_rows
from detnewton.optimizer.in_memory import InMemorySplit, InMemoryWorkers
from detnewton.optimizer.model_builder import build_model, convert_scalar
from detnewton.optimizer.start import create_state
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.update import Update, apply_round

_CHUNK_ROW_COUNT = 32_768


def _validate_weights(sample_weight: ArrayLike, labels: np.ndarray) -> np.ndarray:
    weights: np.ndarray = check_array(
        sample_weight, ensure_2d=False, dtype=np.float64, ensure_non_negative=True, input_name="sample_weight"
    )
    if weights.shape != labels.shape:
        raise ValueError(f"sample_weight must have shape {labels.shape}, got {weights.shape}")
    if weights.max() > MAX_MAGNITUDE:
        raise ValueError(f"sample_weight must be at most {MAX_MAGNITUDE}, got {weights.max()}")
    if not np.bincount(labels, weights).all():
        raise ValueError("sample_weight is zero for every row of a class")
    return weights


def _build_splits(
    features: Any, labels: np.ndarray, weights: np.ndarray, split_count: int, thread_count: int
) -> list[InMemorySplit]:
    """Assign the rows round-robin, so that sorted input still gives splits with one distribution."""
    step = split_count * math.ceil(len(labels) / split_count / math.ceil(len(labels) / split_count / _CHUNK_ROW_COUNT))
    starts = range(0, len(labels), step)
    selections = [slice(start + index, start + step, split_count) for start in starts for index in range(split_count)]

    def build_chunk(rows: slice) -> SplitRows:
        values = features[rows].toarray(order="F") if sparse.issparse(features) else features[rows]
        return build_split_rows(values, labels[rows], weights[rows])

    chunks = list(map_in_threads(build_chunk, selections, min(thread_count, len(starts))))
    return [InMemorySplit("default", chunks[index::split_count]) for index in range(split_count)]


def _run_rounds(state: OptimizerState, workers: InMemoryWorkers) -> tuple[Update, list[RoundOverview]]:
    reference = None
    rounds: list[RoundOverview] = []
    while True:
        started_at = time.monotonic()
        inputs = workers.collect_inputs(state, reference)
        gathered_at = time.monotonic()
        update, gather_seconds = apply_round(state, reference, inputs), gathered_at - started_at
        overview = RoundOverview(
            version=len(rounds) + 1,
            round_number=len(rounds) + 1,
            kind=state.plan.kind,
            uses_reference=reference is not None,
            shard_count=len(inputs.responses),
            absent_shard_count=0,
            coverage=1.0,
            loss=convert_scalar(update.loss),
            gap_estimate=convert_scalar(update.gap_estimate),
            weights=update.weights,
            rejections={},
            contribution_bytes=0,
            timings={"quorum": gather_seconds, "gather": gather_seconds, "combine": time.monotonic() - gathered_at},
            committed_at=time.time(),
        )
        rounds.append(overview)
        if update.gap_bound is not None or update.failure is not None:
            return update, rounds
        state, reference = update.state, update.reference


class LogisticRegression(ClassifierMixin, BaseEstimator):  # type: ignore[misc]
    """Binary logistic regression that minimizes the weighted mean log-loss + `l2` / 2 * |w|^2 + `l1` * |w|_1.

    With `standardize`, the penalties apply to the coefficients of standardized columns.
    scikit-learn's `C` corresponds to `l2 = 1 / (C * sum(sample_weight))`. `worker_count` divides the rows among
    that many workers (default: 1), whose steps are averaged. With `warm_start`, `fit` starts from the previous result.
    After `fit`, `model_` is the `detnewton.Model` and `rounds_` holds each round's summary.
    """

    def __init__(
        self,
        l2: float = 1e-6,
        *,
        l1: float = 0.0,
        standardize: bool = False,
        worker_count: int | None = None,
        curvature: str = "auto",
        max_rounds: int = 50,
        warm_start: bool = False,
        standard_errors: bool = False,
    ) -> None:
        self.l2 = l2
        self.l1 = l1
        self.standardize = standardize
        self.worker_count = worker_count
        self.curvature = curvature
        self.max_rounds = max_rounds
        self.warm_start = warm_start
        self.standard_errors = standard_errors

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.classifier_tags.multi_class = False
        tags.input_tags.sparse = True
        return tags

    def fit(self, X: ArrayLike, y: ArrayLike, sample_weight: ArrayLike | None = None) -> Self:
        """Train on dense or sparse rows, with as many threads as BLAS has. Invalid input raises `ValueError`."""
        attributes = vars(self).copy()
        try:
            return self._fit_model(X, y, sample_weight)
        except BaseException:
            # `validate_data` has stored the new column names, which the previous coefficients do not match.
            self.__dict__ = attributes
            raise

    def _fit_model(self, X: ArrayLike, y: ArrayLike, sample_weight: ArrayLike | None) -> Self:
        settings = self._build_settings()
        features, targets = validate_data(self, X, y, accept_sparse="csr", dtype=[np.float64, np.float32])
        if self.n_features_in_ > MAX_FEATURE_COUNT:
            raise ValueError(
                f"X has {self.n_features_in_} features, and the limit is {MAX_FEATURE_COUNT}: "
                "the estimator has no id fields, so use `detnewton train --ids`"
            )
        check_classification_targets(targets)
        classes, labels = np.unique(targets, return_inverse=True)
        if len(classes) != 2:
            raise ValueError(f"Only binary classification is supported. y has {len(classes)} class(es)")
        weights = np.ones(len(labels)) if sample_weight is None else _validate_weights(sample_weight, labels)
        names = list(getattr(self, "feature_names_in_", (f"x{index}" for index in range(self.n_features_in_))))
        initial_model = getattr(self, "model_", None) if self.warm_start else None
        state = create_state(settings, names, initial_model=initial_model, published_model=None, previous=None)
        with limit_blas_threads() as thread_count:
            splits = _build_splits(features, labels, weights, self._choose_worker_count(len(labels)), thread_count)
            try:
                update, rounds = _run_rounds(state, InMemoryWorkers(splits, thread_count))
            except InputError as error:
                raise ValueError(str(error)) from error
        self.classes_ = classes
        self.model_: Model = build_model(
            update, names, version=len(rounds), snapshot="", coverage=1.0, missing_shards=[], row_count=len(labels)
        )
        self.coef_ = np.array([self.model_.coefficients])
        self.intercept_ = np.array([self.model_.intercept])
        self.n_iter_ = np.array([self.model_.round_count])
        self.rounds_ = rounds
        if update.failure is not None:
            warnings.warn(update.failure, ConvergenceWarning, stacklevel=3)
        return self

    def _build_settings(self) -> TrainingSettings:
        names = ("l2", "l1", "standardize", "curvature", "max_rounds", "standard_errors")
        fields = {name: getattr(self, name) for name in names}
        # A parameter grid holds NumPy scalars.
        fields = {name: value.item() if isinstance(value, np.generic) else value for name, value in fields.items()}
        try:
            return msgspec.convert(fields | {"gate": False}, TrainingSettings)
        except msgspec.ValidationError as error:
            raise ValueError(f"invalid parameter: {error}") from error

    def _choose_worker_count(self, row_count: int) -> int:
        if self.worker_count is None:
            return 1
        if self.worker_count < 1:
            raise ValueError(f"worker_count must be at least 1, got {self.worker_count}")
        return min(self.worker_count, row_count)

    def decision_function(self, X: ArrayLike) -> np.ndarray:
        """Return the log-odds of `classes_[1]`, of shape (row_count,)."""
        check_is_fitted(self, "model_")
        features = validate_data(self, X, accept_sparse=("csr", "csc"), reset=False)
        # As in scikit-learn, an assignment to `coef_` or `intercept_` changes the scores.
        coefficients, intercept = np.ravel(self.coef_).astype(float), np.asarray(self.intercept_, float).item()
        if sparse.issparse(features):
            return np.asarray(features @ coefficients + intercept)
        model = msgspec.structs.replace(self.model_, coefficients=coefficients.tolist(), intercept=intercept)
        return model.compute_margins(features)

    def predict_proba(self, X: ArrayLike) -> np.ndarray:
        """Return the probabilities of `classes_`, of shape (row_count, 2)."""
        margins = self.decision_function(X)
        return np.column_stack([compute_probabilities(-margins), compute_probabilities(margins)])

    def predict(self, X: ArrayLike) -> np.ndarray:
        class_indices = (self.decision_function(X) > 0).astype(int)
        predictions: np.ndarray = self.classes_[class_indices]
        return predictions
