"""Lets PyIceberg read a table's metadata through the store of its data files, with its endpoint and its timeouts."""

from typing import Any, NoReturn

import pyarrow as pa
from pyiceberg.io import FileIO, InputFile

from detnewton.datasets.table_logs.base import resolve_logged_path
from detnewton.readers.stores.data_file import DataFile


class StoreFileIO(FileIO):
    def __init__(self, root: str) -> None:
        super().__init__()
        self._root = root

    def new_input(self, location: str) -> InputFile:
        store, path = resolve_logged_path(self._root, location)
        if (file := store.find_file(path)) is None:
            raise FileNotFoundError(f"{path} does not exist")
        return _StoreInputFile(location, file)

    def new_output(self, location: str) -> NoReturn:
        raise PermissionError(f"cannot write {location}: tables are only read")

    def delete(self, location: object) -> NoReturn:
        raise PermissionError(f"cannot delete {location}: tables are only read")


class _StoreInputFile(InputFile):
    def __init__(self, location: str, file: DataFile) -> None:
        super().__init__(location)
        self._file = file

    def __len__(self) -> int:
        return self._file.size

    def exists(self) -> bool:
        return True

    def open(self, seekable: bool = True) -> Any:
        with self._file.open_input() as source:
            return pa.BufferReader(source.read())
