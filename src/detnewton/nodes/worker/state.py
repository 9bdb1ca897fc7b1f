"""Storage for the evaluator's state that outlives snapshots. Losing it is safe."""

import logging
from pathlib import Path

from detnewton.files import write_atomically
from detnewton.formats.codec import compute_digest, encode_value

logger = logging.getLogger(__name__)


class StateStore:
    """One value in memory, copied to a file if `directory` is set. The evaluator checks its format and checksum."""

    def __init__(self, directory: str | None, shard: str, worker: str) -> None:
        file_name = f"{compute_digest(encode_value((shard, worker)))[:32]}.state"
        self._path = None if directory is None else Path(directory) / file_name
        self._data: bytes | None = None

    def read(self) -> bytes | None:
        if self._data is None and self._path is not None:
            try:
                self._data = self._path.read_bytes()
            except FileNotFoundError:
                pass
            except OSError as error:
                logger.warning("cannot read worker state %s: %s", self._path, error)
        return self._data

    def write(self, data: bytes) -> None:
        self._data = data
        if self._path is not None:
            try:
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_atomically(self._path, data, is_durable=False, mode=0o600)
            except OSError as error:
                logger.warning("cannot write worker state %s: %s", self._path, error)
