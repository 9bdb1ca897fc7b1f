"""What a worker's session needs from whatever reads and evaluates the splits."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

import numpy as np

from detnewton.formats.splits import Split, SplitSummary
from detnewton.id_optimizer.sums import IdSums
from detnewton.objective.profile import SplitProfile
from detnewton.optimizer.task import Contribution
from detnewton.training.retrain.messages import RoundRequest
from detnewton.training.scheduler.messages import SplitFailure


class AllocatedSplit(NamedTuple):
    split: Split
    age: int
    is_speculative: bool
    fingerprint_digest: int = 0
    """As in `Task`."""


class SplitProgress(NamedTuple):
    completed_share: float = 0.0
    summary: SplitSummary | None = None
    failure: SplitFailure | None = None
    """It stays until the split has been removed and set again."""
    is_resident: bool = False
    needs_memory: bool = False
    """It does not fit, and waits because the request `holds_rows`."""
    is_queued: bool = False
    is_throttled: bool = False
    """Both are as in `WorkerProgress`."""


class PartResult(NamedTuple):
    splits: list[int]
    """Those that it was started with or extended by, less those that failed or were removed."""
    contribution: Contribution
    hessian: np.ndarray | None = None
    profiles: Mapping[int, SplitProfile] = {}
    id_sums: IdSums | None = None


class Engine(Protocol):
    """No method blocks. The result of each part that is not stopped goes to `Session.finish_part`."""

    def set_request(self, request: RoundRequest, reference_blob: bytes | None) -> None:
        """Adopt what the request says about rows that do not fit in memory."""

    def set_splits(self, request: RoundRequest, splits: dict[int, AllocatedSplit], expected_byte_count: float) -> None:
        """Replace the splits to load, which are in the order of loading. The last argument is the `Allocation`'s."""

    def start_part(
        self, number: int, request: RoundRequest, reference_blob: bytes | None, splits: list[int], is_supplement: bool
    ) -> None: ...

    def extend_part(self, number: int, splits: list[int]) -> bool:
        """Return False if it is too late."""

    def shrink_part(self, number: int, index: int) -> bool:
        """Return False if the part already has rows of the split."""

    def stop_part(self, number: int) -> None: ...

    def get_progress(self) -> dict[int, SplitProgress]: ...

    def get_usage(self) -> tuple[int, int]:
        """Return the bytes read from storage so far, and the file bytes that fit in memory."""
