"""The archive's copy of the stored state that decides the next retrains, for backups, which cannot read the store.

A replica updates the copy before it indexes a version, so the copy has every change that precedes its newest version.
"""

from typing import Any, Protocol

import msgspec

from detnewton.storage.archive.files import Document
from detnewton.verdicts.ledger import Verdict


class Firing(msgspec.Struct, frozen=True):
    """A schedule's last submission, which has finished, and which the history may not show."""

    due_time: float
    snapshot: str | None
    published_version: int = 0
    """The model's, when the submission had finished. A history that ends before it may lack the submission's model."""


class StatedRates(msgspec.Struct, frozen=True):
    """A model's `negative_sampling_rate` by snapshot, and the label, weight and offset columns that they refer to."""

    rates: dict[str, float] = {}
    columns: tuple[str | None, ...] = ()


class ScheduleCopy(Document, frozen=True, kw_only=True):
    revision: int = 0
    """Increases with each change of `overrides`."""
    overrides: dict[str, dict[str, Any]] = {}  # noqa: RUF012
    """The settings that replace the configured ones, by model name."""
    firings: dict[str, Firing] = {}  # noqa: RUF012
    verdicts: dict[str, dict[str, Verdict]] = {}  # noqa: RUF012
    """By model name and snapshot."""
    failures: dict[str, dict[str, Any]] = {}  # noqa: RUF012
    """By model name: its last retrain, if that was rejected or failed."""
    rates: dict[str, StatedRates] = {}  # noqa: RUF012
    """By model name."""
    last_failure_time: float = 0.0
    """The Unix time at which the last of `failures` finished. A failure may save no version."""
    stated_intervals: dict[str, float] = {}  # noqa: RUF012
    """By model name: the `interval_seconds` that applies during a pause."""
    name_cycles: dict[str, dict[str, Any]] = {}  # noqa: RUF012
    """By model name: what orders its snapshots, if their names wrap around."""
    save_count: int = 0
    """Increases with each change of the stored state. It is 0 if that was last saved without a count."""

    def drop_firings_after(self, version: int) -> "ScheduleCopy":
        """Return the copy for a history that ends at `version`."""
        firings = {name: firing for name, firing in self.firings.items() if firing.published_version <= version}
        return msgspec.structs.replace(self, firings=firings)

    def is_newer_than(self, other: "ScheduleCopy") -> bool:
        """Both must be of one history. Without counts it is an estimate, as failures and firings are also removed."""
        return self._get_order_key() > other._get_order_key()

    def _get_order_key(self) -> tuple[float, ...]:
        """An override that release 0.1.0 stored has revision 0, like an empty store."""
        due_time_sum = sum(firing.due_time for firing in self.firings.values())
        has_model_state = bool(self.verdicts or self.failures or self.rates)
        content_key = due_time_sum, has_model_state, self.last_failure_time
        return self.revision, bool(self.overrides), self.save_count, *content_key


class ScheduleCodec(Protocol):
    """Converts the value of the store key `key`, which is None while the key does not exist."""

    key: str

    def extract_schedules(self, value: bytes | None) -> ScheduleCopy: ...

    def insert_schedules(self, value: bytes | None, schedules: ScheduleCopy) -> bytes: ...
