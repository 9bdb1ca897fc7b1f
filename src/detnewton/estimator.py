"""A scikit-learn classifier that trains on a local cluster. It needs the `export` extra."""

import os
import tempfile
import warnings
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike
from sklearn.base import BaseEstimator, ClassifierMixin
from sklearn.exceptions import ConvergenceWarning
from sklearn.utils.multiclass import check_classification_targets
from sklearn.utils.validation import check_array, check_is_fitted, validate_data

from detnewton.cluster.training import train_model
from detnewton.errors import InputError
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model
from detnewton.scoring import compute_probabilities

_MINIMUM_ROWS_PER_WORKER = 50_000


def _list_positional_names(feature_count: int) -> list[str]:
    """Return the names under which features are trained. Unlike a user's, they cannot collide with `label`."""
    return [f"x{index}" for index in range(feature_count)]


def _validate_weights(sample_weight: ArrayLike, labels: np.ndarray) -> np.ndarray:
    weights: np.ndarray = check_array(
        sample_weight, ensure_2d=False, dtype=np.float64, ensure_non_negative=True, input_name="sample_weight"
    )
    if weights.shape != labels.shape:
        raise ValueError(f"sample_weight must have shape {labels.shape}, got {weights.shape}")
    if not np.bincount(labels, weights).all():
        raise ValueError("sample_weight is zero for every row of a class")
    return weights


def _write_shards(columns: dict[str, np.ndarray], shard_count: int, output_directory: Path) -> None:
    """Assign the rows round-robin, so that sorted input still gives shards with one distribution."""
    for index in range(shard_count):
        table = pa.table({name: np.ascontiguousarray(values[index::shard_count]) for name, values in columns.items()})
        with pa.ipc.new_file(output_directory / f"part-{index:05d}.arrow", table.schema) as writer:
            writer.write_table(table)


class LogisticRegression(ClassifierMixin, BaseEstimator):  # type: ignore[misc]
    """Binary logistic regression that minimizes the weighted mean log-loss + `l2` / 2 * |w|^2 + `l1` * |w|_1.

    With `standardize`, the penalties apply to the coefficients of standardized columns.
    scikit-learn's `C` corresponds to `l2 = 1 / (C * sum(sample_weight))`. `worker_count` defaults to one worker for
    each 50,000 rows, up to the CPU count. With `warm_start`, `fit` starts from the previous `fit`'s result.
    After `fit`, `model_` is the `detnewton.Model` and `rounds_` holds each round's summary.
    """

    def __init__(
        self,
        l2: float = 1e-6,
        *,
        l1: float = 0.0,
        standardize: bool = False,
        worker_count: int | None = None,
        memory_limit: int | str | None = None,
        curvature: str = "auto",
        max_rounds: int = 50,
        warm_start: bool = False,
        standard_errors: bool = False,
    ) -> None:
        self.l2 = l2
        self.l1 = l1
        self.standardize = standardize
        self.worker_count = worker_count
        self.memory_limit = memory_limit
        self.curvature = curvature
        self.max_rounds = max_rounds
        self.warm_start = warm_start
        self.standard_errors = standard_errors

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.classifier_tags.multi_class = False
        return tags

    def fit(self, X: ArrayLike, y: ArrayLike, sample_weight: ArrayLike | None = None) -> Self:
        """Train on dense rows. No process or file remains afterwards. Invalid input raises `ValueError`."""
        settings = self._build_settings(has_weights=sample_weight is not None)
        features, targets = validate_data(self, X, y, dtype=[np.float64, np.float32])
        check_classification_targets(targets)
        classes, labels = np.unique(targets, return_inverse=True)
        if len(classes) != 2:
            raise ValueError(f"Only binary classification is supported. y has {len(classes)} class(es)")
        positional_names = _list_positional_names(self.n_features_in_)
        feature_names = list(getattr(self, "feature_names_in_", positional_names))
        columns = dict(zip(positional_names, features.T, strict=True)) | {"label": labels.astype(np.int8)}
        if sample_weight is not None:
            columns["weight"] = _validate_weights(sample_weight, labels)
        with tempfile.TemporaryDirectory(prefix="detnewton-") as directory:
            worker_count = self._choose_worker_count(len(labels))
            _write_shards(columns, worker_count, Path(directory))
            try:
                result = train_model(
                    Path(directory),
                    settings,
                    worker_count=worker_count,
                    memory_limit=self.memory_limit,
                    initial_model=self._get_initial_model(feature_names),
                )
            except InputError as error:
                raise ValueError(str(error)) from error
        self.classes_ = classes
        self.model_: Model = msgspec.structs.replace(result.model, feature_names=feature_names, snapshot="")
        self.coef_ = np.array([self.model_.coefficients])
        self.intercept_ = np.array([self.model_.intercept])
        self.n_iter_ = np.array([self.model_.round_count])
        self.rounds_ = result.rounds
        if not self.model_.converged:
            warnings.warn(result.reason, ConvergenceWarning, stacklevel=2)
        return self

    def _build_settings(self, *, has_weights: bool) -> TrainingSettings:
        names = ("l2", "l1", "standardize", "curvature", "max_rounds", "standard_errors")
        fields = {name: getattr(self, name) for name in names}
        # A parameter grid holds NumPy scalars.
        fields = {name: value.item() if isinstance(value, np.generic) else value for name, value in fields.items()}
        try:
            return msgspec.convert(fields | {"weight": "weight" if has_weights else None}, TrainingSettings)
        except msgspec.ValidationError as error:
            raise ValueError(f"invalid parameter: {error}") from error

    def _choose_worker_count(self, row_count: int) -> int:
        if self.worker_count is None:
            return max(1, min(os.cpu_count() or 1, row_count // _MINIMUM_ROWS_PER_WORKER))
        if self.worker_count < 1:
            raise ValueError(f"worker_count must be at least 1, got {self.worker_count}")
        return min(self.worker_count, row_count)

    def _get_initial_model(self, feature_names: list[str]) -> Model | None:
        if not (self.warm_start and hasattr(self, "model_")):
            return None
        coefficients = dict(self.model_.list_terms())
        return msgspec.structs.replace(
            self.model_,
            feature_names=_list_positional_names(len(feature_names)),
            coefficients=[coefficients.get(name, 0.0) for name in feature_names],
            standard_errors=None,
        )

    def decision_function(self, X: ArrayLike) -> np.ndarray:
        """Return the log-odds of `classes_[1]`, of shape (row_count,)."""
        check_is_fitted(self, "model_")
        return self.model_.compute_margins(validate_data(self, X, reset=False))

    def predict_proba(self, X: ArrayLike) -> np.ndarray:
        """Return the probabilities of `classes_`, of shape (row_count, 2)."""
        margins = self.decision_function(X)
        return np.column_stack([compute_probabilities(-margins), compute_probabilities(margins)])

    def predict(self, X: ArrayLike) -> np.ndarray:
        class_indices = (self.decision_function(X) > 0).astype(int)
        predictions: np.ndarray = self.classes_[class_indices]
        return predictions
