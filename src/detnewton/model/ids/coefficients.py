"""What a model's JSON states about its id coefficients, and their binary file. NumPy is imported on first use."""

from __future__ import annotations

import hashlib
import mmap
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec

from detnewton.errors import InputError
from detnewton.model.encoding import IdField

if TYPE_CHECKING:
    import numpy as np

    from detnewton.model.ids.table import IdTable

_MAX_JSON_BYTES = 2**25


class IdCoefficients(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    sha256: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    byte_count: int
    """These two describe the binary file."""
    id_counts: list[Annotated[int, msgspec.Meta(ge=0, lt=2**32)]]
    """For each of `Encoding.id_fields`."""
    l2: float
    dropped_id_count: int = 0
    dropped_row_count: int = 0
    """The training rows with an id that `max_ids` has dropped."""
    leading_zero_columns: list[str] = []
    """They had ids such as 007, which differs from 7, so their cells must be text."""

    @classmethod
    def from_arrays(
        cls, fields: Sequence[IdField], arrays: Mapping[str, tuple[np.ndarray, np.ndarray]], **values: Any
    ) -> IdCoefficients:
        """`arrays` has the ascending keys and the coefficients of each field, by name. `values` are attributes."""
        from detnewton.model.ids.keys import LEADING_ZERO_BIT
        from detnewton.model.ids.table import IdTable, encode_table

        content = encode_table([arrays[field.name] for field in fields])
        names = {
            column.name
            for field in fields
            for index, column in enumerate(field.columns)
            if (arrays[field.name][0] & (LEADING_ZERO_BIT << index)).any()
        }
        result = cls(
            sha256=hashlib.sha256(content).hexdigest(),
            byte_count=len(content),
            id_counts=[len(arrays[field.name][0]) for field in fields],
            leading_zero_columns=sorted(names),
            **values,
        )
        result.__dict__["_table"] = IdTable(content, result.id_counts)
        return result

    @property
    def file_name(self) -> str:
        return f"ids-{self.sha256[:16]}.bin"

    @property
    def has_content(self) -> bool:
        return "_table" in self.__dict__

    def get_table(self) -> IdTable:
        if not self.has_content:
            raise InputError(
                f"the model's id coefficients are in the file {self.file_name}, which is not loaded: use Model.load, "
                "or pass its bytes to model.ids.attach_content"
            )
        table: IdTable = self.__dict__["_table"]
        return table

    def attach_content(self, content: Any, source: str = "the content") -> None:
        """Verify and keep the binary file's `content`, which has the buffer protocol. `source` names it in errors."""
        from detnewton.model.ids.table import IdTable

        try:
            if len(content) != self.byte_count:
                raise ValueError(f"it has {len(content)} bytes, expected {self.byte_count}")
            if (digest := hashlib.sha256(content).hexdigest()) != self.sha256:
                raise ValueError(f"its SHA-256 is {digest}, expected {self.sha256}")
            self.__dict__["_table"] = IdTable(content, self.id_counts)
        except ValueError as error:
            raise InputError(
                f"{source} is damaged or belongs to another model: {error}; copy or export the model again"
            ) from None

    def map_file(self, json_path: Path) -> None:
        """Attach the file beside `json_path`, or beside its target if it is a symbolic link."""
        path = json_path.with_name(self.file_name)
        path = path if path.exists() else json_path.resolve().with_name(self.file_name)
        try:
            with path.open("rb") as file:
                content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if file.read(1) else b""
        except OSError as error:
            raise InputError(
                f"cannot read the model's id coefficients {path}: {error.strerror}; keep that file beside the JSON"
            ) from error
        self.attach_content(content, str(path))

    def remove_unused_file(self, directory: Path) -> None:
        """Keep the file if a JSON object in `directory` names it, or if that cannot be determined."""
        with suppress(OSError):
            for path in filter(Path.is_file, directory.iterdir()):
                with path.open("rb") as file:
                    if b"{" in (start := file.read(4)) and self.sha256.encode() in start + file.read(_MAX_JSON_BYTES):
                        return
            (directory / self.file_name).unlink()

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickled or copied model keeps its coefficients."""
        content = bytes(self.get_table().content) if self.has_content else None
        return _restore_coefficients, (msgspec.structs.asdict(self), content)


def _restore_coefficients(values: dict[str, Any], content: bytes | None) -> IdCoefficients:
    result = IdCoefficients(**values)
    if content is not None:
        result.attach_content(content)
    return result
