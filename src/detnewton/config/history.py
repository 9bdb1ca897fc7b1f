"""The `[history]` section: retention and repair of the archive."""

from typing import Annotated

import msgspec
from msgspec import Meta


class HistoryConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Models and round summaries are kept indefinitely. The retention limits apply to round records."""

    record_retention_hours: Annotated[float, Meta(ge=0)] = 7 * 24
    max_record_bytes: Annotated[int, Meta(ge=0)] = 20 * 2**30
    """The oldest records expire early while the retained ones exceed this size on a replica."""
    max_vector_bytes: Annotated[int, Meta(ge=0)] = 16 * 2**30
    """For the long vectors of the newest id rounds, which replay and resume them. With 0, the leader stores none."""
    min_free_bytes: Annotated[int, Meta(ge=0)] = 64 * 2**20
    """A replica refuses blobs that would leave less free space, so that the store and retention can still write."""
    maintenance_interval_seconds: Annotated[float, Meta(gt=0)] = 30.0
    """Time between retention passes. Each pass also looks for missing blobs."""
    orphan_timeout_seconds: Annotated[float, Meta(ge=0)] = 900.0
    """Time after which the blobs of an unfinished commit are deleted, unless a later version is saved sooner."""
    scrub_interval_hours: Annotated[float, Meta(gt=0)] = 24.0
    """Time between checksum passes over every file. The first pass runs at start."""
    transfer_timeout_seconds: Annotated[float, Meta(gt=0)] = 10.0
    """Timeout of a request to a peer. One second is added for each MiB transferred."""
