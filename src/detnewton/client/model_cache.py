"""The newest published model on a local disk, from which a serving process can start during an outage."""

import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path

from detnewton.errors import InputError
from detnewton.files import sync_path
from detnewton.model import Model

logger = logging.getLogger(__name__)

_MODEL_FILE_NAME = "model.json"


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
                return Model.load(path), path.stat().st_mtime
            except (InputError, OSError) as error:
                logger.warning("skipping version %d in cache_directory: %s", version, error)
                failed_versions.add(version)
                shutil.rmtree(path.parent, ignore_errors=True)
        return None

    def save_model(self, model: Model, trained_at: float) -> None:
        """Save `model` and delete the lower versions. A failure is logged, because serving can continue without it."""
        if model.version <= max(self._list_versions(), default=0):
            return
        temporary_directory = self.directory / f"{model.version}.{os.urandom(6).hex()}"
        try:
            temporary_directory.mkdir(parents=True)
            model.save(temporary_directory / _MODEL_FILE_NAME)
            os.utime(temporary_directory / _MODEL_FILE_NAME, (trained_at, trained_at))
            temporary_directory.rename(self.directory / str(model.version))
            sync_path(self.directory)
            for path in self.directory.iterdir():
                if path.stem.isdecimal() and int(path.stem) < model.version:
                    shutil.rmtree(path, ignore_errors=True)
        except (InputError, OSError) as error:
            shutil.rmtree(temporary_directory, ignore_errors=True)
            if model.version > max(self._list_versions(), default=0):  # Otherwise another process has saved it.
                logger.warning("cannot save version %d in cache_directory: %s", model.version, error)

    def _list_versions(self) -> set[int]:
        with suppress(OSError):
            return {int(path.name) for path in self.directory.iterdir() if path.name.isdecimal()}
        return set()
