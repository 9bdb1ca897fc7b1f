"""Long vectors, which states and tasks name by the SHA-256 of their bytes."""

from collections.abc import Mapping

import numpy as np

from detnewton.formats.codec import compute_digest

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
        content = b"".join(array.data for array in arrays)
        digest = compute_digest(content)
        self.added[digest] = content
        return digest
