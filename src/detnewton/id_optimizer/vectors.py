"""Long vectors, which states and tasks name by the SHA-256 of their bytes."""

import hashlib
import io
import operator
from collections.abc import Mapping

import numpy as np

from detnewton.numerics.parallel import map_in_threads

_MIN_THREADED_BYTES = 2**20

Vectors = Mapping[str, bytes]
"""By digest. Arrays are views of these bytes, so reading one copies nothing."""


class VectorStore:
    """The vectors of a parent state, and those that one round adds."""

    def __init__(self, vectors: Vectors) -> None:
        self._vectors = vectors
        self.added: dict[str, bytes] = {}

    def get_bytes(self, digest: str) -> bytes:
        return self.added[digest] if digest in self.added else self._vectors[digest]

    def get_array(self, digest: str, dtype: type = np.float32) -> np.ndarray:
        return np.frombuffer(self.get_bytes(digest), dtype)

    def add_arrays(self, *arrays: np.ndarray) -> str:
        """Store the concatenated bytes of contiguous `arrays`, and return their digest."""
        parts, hasher = [array.reshape(-1).view(np.uint8) for array in arrays], hashlib.sha256()
        stream = io.BytesIO(bytes(byte_count := sum(map(len, parts))))

        def copy_parts() -> None:
            # Unlike `bytes.join`, this releases the GIL. `getvalue` then returns the buffer without a copy.
            np.concatenate(parts, out=np.frombuffer(stream.getbuffer(), np.uint8))

        def hash_parts() -> None:
            for part in parts:
                hasher.update(part.data)

        list(map_in_threads(operator.call, (hash_parts, copy_parts), 1 if byte_count < _MIN_THREADED_BYTES else 2))
        self.added[digest := hasher.hexdigest()] = stream.getvalue()
        return digest
