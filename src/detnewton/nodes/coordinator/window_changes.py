"""How the older snapshots of a request's window differ from those of an earlier retrain of the same request."""

from enum import Enum, auto

from detnewton.nodes.coordinator.records import RetrainRecord
from detnewton.nodes.coordinator.snapshot_order import is_older


class WindowChange(Enum):
    NONE = auto()
    """The files are the same, although verdicts may select others of them."""
    AMBIGUOUS = auto()
    """Retention or a late snapshot explains it, and so does an operator's correction."""
    GAP = auto()
    """A snapshot has been deleted before an older one: as a bad hour, or by retention that exempts the older one."""
    DELIBERATE = auto()
    """Older snapshots have been backfilled."""


def classify_window_change(record: RetrainRecord, earlier: RetrainRecord, window_size: int) -> WindowChange:
    """Compare the names in `window_keys`, which include the snapshots that a verdict skips."""
    names, earlier_names = record.window_keys.keys(), earlier.window_keys.keys()
    if names == earlier_names or not earlier.request_id:  # A record of format version 3 or below has no keys.
        return WindowChange.NONE
    deleted_names = earlier_names - names - record.skipped_snapshots.keys()  # An unreadable one may return.
    if any(is_older(name, deleted) for name in names for deleted in deleted_names):
        return WindowChange.GAP
    added_names = names - earlier_names
    late_names = {added for added in added_names if any(is_older(name, added) for name in earlier_names)}
    if len(earlier_names) < window_size - 1:
        backfilled_names = added_names - late_names - earlier.skipped_snapshots.keys() if earlier_names else set()
        return WindowChange.DELIBERATE if backfilled_names else WindowChange.AMBIGUOUS
    has_other_verdicts = names & record.skipped_snapshots.keys() != earlier_names & earlier.skipped_snapshots.keys()
    is_full = len(names) >= window_size - 1
    return WindowChange.NONE if has_other_verdicts and is_full and not late_names else WindowChange.AMBIGUOUS
