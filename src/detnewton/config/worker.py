"""The `[worker]` section."""

from typing import Annotated

import msgspec
from msgspec import Meta

DEFAULT_SITE = "default"


class WorkerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    state_directory: str | None = None
    """Keeps each worker's part of the reference Hessian across restarts. Losing it can cost rounds, not accuracy."""
    thread_count: Annotated[int, Meta(ge=1)] | None = None
    """Threads for loading and computing. The default is every core that the process may use."""
    direct_fallback: bool = True
    """Connect to the replicas while none of the site's relays is available."""
