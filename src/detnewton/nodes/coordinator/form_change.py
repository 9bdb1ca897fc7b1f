"""When a schedule without a pattern follows its snapshots to a new form of name.

A backfill or a copy also has another form. What shows a renamed pipeline is that the followed form has stopped, and
that the other one has begun only then and keeps delivering.
"""

from collections.abc import Sequence

from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.discovery import OtherForm
from detnewton.nodes.coordinator.snapshot_order import get_form, is_older

REQUIRED_ARRIVAL_COUNT = 3
"""The number of due times at which the other form must have had a newer snapshot than before."""


class FormChange:
    """The evidence since `last_snapshot` was submitted. A new leader collects it again."""

    def __init__(self, last_snapshot: str) -> None:
        self.last_snapshot = last_snapshot
        self.examined_due_at: float | None = None
        self._other_forms: Sequence[OtherForm] = ()
        self._arrivals: dict[tuple[str, ...], tuple[str, int]] = {}
        """By form: its newest snapshot so far, and how often that has changed."""

    def add_observation(self, due_at: float, other_forms: Sequence[OtherForm]) -> None:
        self.examined_due_at, self._other_forms = due_at, other_forms
        for name, _ in other_forms:
            newest, count = self._arrivals.get(get_form(name), (name, 1))
            self._arrivals[get_form(name)] = (name, count + 1) if is_older(newest, name) else (newest, count)

    def choose_snapshot(self) -> str | None:
        """Return the snapshot of the new form, or None if no other form keeps delivering. Raise if one is ignored."""
        counts = {item: self._arrivals[get_form(item.newest_snapshot)][1] for item in self._other_forms}
        if not (active := [item for item, count in counts.items() if count > 1]):
            return None
        successors = [item for item in active if item.is_successor]
        if len(successors) == 1 and counts[successors[0]] >= REQUIRED_ARRIVAL_COUNT:
            return successors[0].newest_snapshot
        remedy = "to follow that form, set snapshot_pattern for one due time"
        if len(successors) == 1:
            remedy = "the schedule follows that form once it has another snapshot"
        raise DetnewtonError(
            f"no complete snapshot follows {self.last_snapshot!r}, and "
            f"{(successors or active)[0].newest_snapshot!r} has another form of name; {remedy}"
        )
