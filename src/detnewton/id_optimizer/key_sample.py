"""A uniform sample of the training rows, from which the leader detects how fields and columns depend on each other."""

from collections.abc import Sequence

import msgspec
import numpy as np

NULL_KEY = 0
"""In a sample, the key of a null cell and of every list."""
_SAMPLE_CELL_COUNT = 2**19
_MIN_ROW_COUNT, _MAX_ROW_COUNT = 512, 16_384


class KeySample(msgspec.Struct, frozen=True, eq=False, array_like=True):
    priorities: np.ndarray
    """Each row has a uniform random number, and the sample is the rows with the smallest."""
    keys: bytes
    """uint64, (row_count, field_count)."""
    features: np.ndarray
    """(row_count, feature_count), flattened."""
    field_count: int
    feature_count: int

    def get_keys(self) -> np.ndarray:
        return np.frombuffer(self.keys, np.uint64).reshape(len(self.priorities), self.field_count)

    def get_features(self) -> np.ndarray:
        return self.features.reshape(len(self.priorities), self.feature_count)

    def is_well_formed(self, field_count: int, feature_count: int) -> bool:
        row_count = len(self.priorities)
        return (
            (self.field_count, self.feature_count) == (field_count, feature_count)
            and (len(self.keys), len(self.features)) == (8 * row_count * field_count, row_count * feature_count)
            and bool(np.isfinite(self.features).all())
        )


def choose_sample_size(field_count: int, feature_count: int) -> int:
    return min(max(_SAMPLE_CELL_COUNT // (field_count + feature_count), _MIN_ROW_COUNT), _MAX_ROW_COUNT)


def merge_key_samples(parts: Sequence[KeySample]) -> KeySample:
    shape = parts[0].field_count, parts[0].feature_count
    priorities = np.concatenate([part.priorities for part in parts])
    rows = np.argsort(priorities, kind="stable")[: choose_sample_size(*shape)]
    keys, features = np.vstack([part.get_keys() for part in parts]), np.vstack([part.get_features() for part in parts])
    return KeySample(priorities[rows], keys[rows].tobytes(), features[rows].ravel(), *shape)
