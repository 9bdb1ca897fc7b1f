"""The newest published model on a local disk, from which a serving process can start during an outage."""

import hashlib
import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path

from detnewton.errors import InputError
from detnewton.files import sync_path, write_atomically
from detnewton.model import Model

logger = logging.getLogger(__name__)

_MODEL_FILE_NAME = "model.json"
_CHECKSUM_FILE_NAME = "model.json.sha256"
"""Release 0.5.0 wrote none."""


class ModelCache:
    """Each version is a directory that appears by one rename, so processes can share the cache without a lock."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        try:
            directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InputError(f"cannot create {directory} in cache_directory: {error.strerror}") from error

    def load_model(self, after: int) -> tuple[Model, float] | None:
        """Return the newest intact model above version `after`, and the Unix time of its training."""
        failed_versions: set[int] = set()
        while (version := max(self._list_versions() - failed_versions, default=0)) > after:
            path = self.directory / str(version) / _MODEL_FILE_NAME
            try:
                _verify_checksum(path)
                return Model.load(path), path.stat().st_mtime
            except (InputError, OSError) as error:
                logger.warning("skipping version %d in cache_directory: %s", version, error)
                failed_versions.add(version)
                cause = error.__cause__ or error  # After another I/O error, the files may be intact.
                if isinstance(cause, FileNotFoundError) or not isinstance(cause, OSError):
                    shutil.rmtree(path.parent, ignore_errors=True)
        return None

    def save_model(self, model: Model, trained_at: float) -> None:
        """Save `model` and delete the lower versions. A failure is logged, because serving can continue without it."""
        if self._has_model(model):
            return
        version_directory = self.directory / str(model.version)
        temporary_directory = self.directory / f"{model.version}.{os.urandom(6).hex()}"
        try:
            temporary_directory.mkdir(parents=True)
            model.save(temporary_directory / _MODEL_FILE_NAME)
            os.utime(temporary_directory / _MODEL_FILE_NAME, (trained_at, trained_at))
            write_atomically(temporary_directory / _CHECKSUM_FILE_NAME, _compute_checksum(model.encode_json()))
            if version_directory.exists() and not self._has_model(model):
                version_directory.rename(replaced_directory := temporary_directory.with_suffix(".replaced"))
                shutil.rmtree(replaced_directory, ignore_errors=True)
            temporary_directory.rename(version_directory)
            sync_path(self.directory)
            for path in self.directory.iterdir():
                if path.stem.isdecimal() and int(path.stem) < model.version:
                    shutil.rmtree(path, ignore_errors=True)
        except (InputError, OSError) as error:
            shutil.rmtree(temporary_directory, ignore_errors=True)
            if not self._has_model(model):  # Otherwise another process has saved it.
                logger.warning("cannot save version %d in cache_directory: %s", model.version, error)

    def _has_model(self, model: Model) -> bool:
        """Return whether the cache has an intact copy of `model` with a checksum, or an intact higher version."""
        if (cached := self.load_model(model.version - 1)) is None:
            return False
        has_checksum = os.path.exists(self.directory / str(model.version) / _CHECKSUM_FILE_NAME)
        return cached[0].version > model.version or (cached[0] == model and has_checksum)

    def _list_versions(self) -> set[int]:
        with suppress(OSError):
            return {int(path.name) for path in self.directory.iterdir() if path.name.isdecimal()}
        return set()


def _compute_checksum(content: bytes) -> bytes:
    return hashlib.sha256(content).hexdigest().encode()


def _verify_checksum(path: Path) -> None:
    with suppress(FileNotFoundError):
        if path.with_name(_CHECKSUM_FILE_NAME).read_bytes() != _compute_checksum(path.read_bytes()):
            raise InputError(f"{path} is damaged: its SHA-256 differs from {_CHECKSUM_FILE_NAME}")
