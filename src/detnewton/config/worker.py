"""The `[worker]` section."""

import re
from typing import Annotated

import msgspec
from msgspec import Meta

DEFAULT_SITE = "default"

_MIN_MEMORY_LIMIT = 10**6
_SIZE = re.compile(r"(\d{1,18}(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", re.IGNORECASE)


def parse_byte_count(size: str | int) -> int:
    """Return the bytes of a memory limit such as 400MB or 2GiB; raise `ValueError` if it is invalid."""
    if not (match := _SIZE.fullmatch(str(size).strip())):
        raise ValueError(f"expected a memory limit such as 400MB or 2GiB, got {size!r}")
    exponent = "kmgt".index(match[2].lower()) + 1 if match[2] else 0
    byte_count = int(float(match[1]) * (1024 if match[3] else 1000) ** exponent)
    if byte_count < _MIN_MEMORY_LIMIT:
        raise ValueError(f"expected a memory limit of at least 1MB, such as 400MB, got {size!r}")
    return byte_count


class WorkerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    state_directory: str | None = None
    """Ignored: a worker keeps no state on disk."""
    thread_count: Annotated[int, Meta(ge=1)] | None = None
    """Threads for loading and computing. The default is every core that the process may use."""
    memory_limit: str | int | None = None
    """For the rows in memory, such as "400MB". The default follows the memory of the machine, or of the cgroup."""
    direct_fallback: bool = True
    """Connect to the replicas while none of the site's relays is available."""
    notice_seconds: Annotated[float, Meta(ge=0, le=86_400)] = 10.0
    """After SIGTERM, a worker answers for at most this long. It exits sooner if the retrain ends."""

    def __post_init__(self) -> None:
        if self.memory_limit is not None:
            parse_byte_count(self.memory_limit)
