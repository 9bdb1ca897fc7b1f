"""Everything that a scenario did and observed. The rules read nothing else."""

import gzip
import json
import math
import time
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from acceptance.data import Snapshot

_CLOCK_OFFSET = time.time() - time.monotonic()
FINAL_CLIENT = "final"


def read_clock() -> float:
    """Return a Unix time that never decreases."""
    return _CLOCK_OFFSET + time.monotonic()


@dataclass
class Expectation:
    """What the docs say that one exchange must return. `rule` names the promise."""

    rule: str
    status: int = 200
    fields: dict[str, Any] = field(default_factory=dict)
    substrings: list[str] = field(default_factory=list)


@dataclass
class Exchange:
    """An HTTP request, a command (`method` is `RUN`) or an observation of the machine (`OBSERVE`), with its result.

    `status` is the HTTP or exit status, and None after a timeout or a connection error.
    """

    client: str
    replica: str
    method: str
    path: str
    query: dict[str, Any]
    body: Any
    start: float
    end: float
    status: int | None
    text: str
    expectation: Expectation | None = None

    @cached_property
    def answer(self) -> dict[str, Any]:
        """The JSON object in `text`, or an empty one."""
        try:
            value = json.loads(self.text)
        except ValueError:
            return {}
        return value if isinstance(value, dict) else {}

    def expect(self, rule: str, status: int = 200, substrings: list[str] | None = None, **fields: Any) -> "Exchange":
        """Record the result that `rule` requires of this exchange. It is checked after the run."""
        self.expectation = Expectation(rule, status, fields, substrings or [])
        return self

    def __repr__(self) -> str:
        request = f"{self.client} {self.replica} {self.method} {self.path} {self.query or ''}"
        return f"{request} at {self.start:.3f}..{self.end:.3f} -> {self.status} {self.text[:300]!r}"


@dataclass
class Fault:
    """`node` could not act between `start` and `end`. `target` is its replica name, shard or relay name."""

    kind: str
    role: str
    node: str
    target: str
    start: float
    end: float = math.inf


@dataclass
class ScheduleWindow:
    """An interval in which the schedule's state was known. `due_times` maps snapshot names to their due times."""

    is_enabled: bool
    interval_seconds: float
    start: float
    end: float
    due_times: dict[str, float]


@dataclass
class Record:
    scenario: str
    seed: int
    replicas: list[str] = field(default_factory=list)
    # The number of workers that serve each shard; 0 in a pool, whose workers all read every file.
    copy_count: int = 1
    snapshots: dict[str, Snapshot] = field(default_factory=dict)
    # For each snapshot, the shards whose files were late or invalid.
    unusable_shards: dict[str, list[str]] = field(default_factory=dict)
    # Pairs of snapshots with equal data and settings, whose contributions arrived in different orders.
    repeated_snapshots: list[tuple[str, str]] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    schedule_windows: list[ScheduleWindow] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(msgspec.to_builtins(self)).encode(), compresslevel=1))

    @staticmethod
    def load(path: Path) -> "Record":
        return msgspec.convert(json.loads(gzip.decompress(path.read_bytes())), Record)

    def add_observation(self, name: str, start: float | None = None, **values: Any) -> Exchange:
        end = read_clock()
        exchange = Exchange("operator", "", "OBSERVE", name, {}, None, start or end, end, 200, json.dumps(values))
        self.exchanges.append(exchange)
        return exchange
