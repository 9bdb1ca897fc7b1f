"""A simulated file: real rows, whose size on the disk is modelled."""

import hashlib
from dataclasses import dataclass, replace

import numpy as np

from detnewton.formats.splits import SplitSize, SplitSummary
from detnewton.model.encoder import compute_feature
from detnewton.numerics.split_rows import build_split_rows
from detnewton.objective.profile import SplitProfile


@dataclass
class Rows:
    """One file."""

    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None
    site: str = "default"
    feature_names: list | None = None
    is_held_out: np.ndarray | None = None
    byte_count: int | None = None
    """The size that sets its times; by default, that of its features in float32."""

    def get_feature_names(self):
        return self.feature_names or [f"x{index}" for index in range(self.features.shape[1])]

    def measure_split(self, split):
        rows = self._select_rows(split)
        row_count = rows.stop - rows.start
        return SplitSize(row_count, float(row_count if self.weights is None else self.weights[rows].sum(dtype=float)))

    def profile_split(self, split):
        has_missing = np.isnan(self.features[self._select_rows(split)]).any(axis=0)
        names = [name for name, flag in zip(self.get_feature_names(), has_missing, strict=True) if flag]
        return SplitProfile(size=self.measure_split(split), category_counts={}, missing_columns=names)

    def encode_columns(self, encoding):
        """Return the rows with the features of `encoding`, which has only numeric columns."""
        columns = dict(zip(self.get_feature_names(), self.features.T, strict=True))
        features = [compute_feature(feature, columns[feature.column.name]) for feature in encoding.list_features()]
        return replace(self, features=np.column_stack(features), feature_names=encoding.list_feature_names())

    def load_split(self, split, feature_names):
        selected, own_names = self._select_rows(split), self.get_feature_names()
        features = self.features[selected][:, [own_names.index(name) for name in feature_names]]
        columns = [
            None if item is None else item[selected]
            for item in (self.labels, self.weights, self.offsets, self.is_held_out)
        ]
        rows = build_split_rows(features, *columns)
        content = b"".join(array.tobytes() for array in (features, *columns) if array is not None)
        return rows, SplitSummary(
            content_hash=hashlib.sha1(content).hexdigest(),
            row_count=rows.row_count,
            weight_sum=rows.moments.weight_sum + rows.held_out_weight_sum,
            training_row_count=rows.training_row_count,
            training_weight_sum=rows.moments.weight_sum,
            squared_weight_sum=rows.squared_weight_sum,
            click_weight_sum=rows.moments.click_weight_sum,
        )

    def _select_rows(self, split):
        return slice(*(len(self.labels) * part // split.part_count for part in (split.part, split.part + 1)))
