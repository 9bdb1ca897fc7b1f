"""The archive's copy of the schedules that were set through the API, for backups, which cannot read the store.

A replica updates the copy before it indexes a version, so the copy has every change that precedes its newest version.
"""

from typing import Any, Protocol

from detnewton.storage.archive.files import Document


class ScheduleCopy(Document, frozen=True, kw_only=True):
    revision: int = 0
    """Increases with each change."""
    overrides: dict[str, dict[str, Any]] = {}  # noqa: RUF012
    """The settings that replace the configured ones, by model name."""

    def is_newer_than(self, other: "ScheduleCopy") -> bool:
        """An override that release 0.1.0 stored has revision 0, like an empty store."""
        return (self.revision, bool(self.overrides)) > (other.revision, bool(other.overrides))


class ScheduleCodec(Protocol):
    """Converts the value of the store key `key`, which is None while the key does not exist."""

    key: str

    def extract_schedules(self, value: bytes | None) -> ScheduleCopy: ...

    def insert_schedules(self, value: bytes | None, schedules: ScheduleCopy) -> bytes: ...
