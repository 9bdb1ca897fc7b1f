"""The compiled equivalents of `hash_texts` and `hash_integers` of `model/ids/keys.py`."""

from typing import Any

import numpy as np

from detnewton.model.ids.cells import KeyHasher
from detnewton.numerics.native import call_kernel


def _hash_texts(content: Any, starts: np.ndarray, stops: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    keys, is_irregular = np.empty(len(starts), "L"), np.empty(len(starts), bool)
    call_kernel("hash_texts", np.frombuffer(content, np.uint8), starts, stops, keys, is_irregular)
    return keys, is_irregular


def _hash_integers(values: np.ndarray) -> np.ndarray:
    call_kernel("hash_integers", values.view("L"), int(values.dtype.kind == "i"), keys := np.empty(len(values), "L"))
    return keys


COMPILED_HASHER = KeyHasher(_hash_texts, _hash_integers)
