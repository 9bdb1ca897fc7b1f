"""A sequential model of the acknowledged writes, derived from the manual. It imports nothing of the product.

Each write assigns values to keys, such as the settings of one snapshot or whether a schedule is paused. The model
applies the acknowledged writes in order, and `check_observation` compares what a client then reads with those values.
"""

from dataclasses import dataclass, replace

DECISIONS = ("revert", "promote", "override")
EVENTS = ("publication", "due_time")
"""The cluster's own changes, which the model records like writes."""


class OrderViolation(AssertionError):
    pass


@dataclass(frozen=True)
class Write:
    """`sent_at` is the `WriteModel.clock` at which the client read its revision. All copies of a write are equal."""

    kind: str
    sent_at: int
    snapshot: str | None = None
    settings: object = None
    allow_older: bool = False
    has_revision: bool = True
    is_redundant: bool = False
    """Its values were in place at some time after it was sent, so it counts as applied at that time."""


@dataclass(frozen=True)
class Observation:
    """What a client reads of one model. `in_service` is a snapshot with its settings."""

    version: int
    in_service: tuple | None
    is_paused: bool
    is_idle: bool
    suspended_sites: frozenset = frozenset()


def list_assignments(write):
    content = (write.snapshot, write.settings)
    match write.kind:
        case "request":
            assignments = {
                ("settings", write.snapshot): write.settings,
                ("cancelled", content): False,
                "deleted": False,
            }
            return assignments | ({"decision": content} if write.allow_older else {})
        case "cancel":
            return {("cancelled", content): True}
        case "revert" | "promote" | "override":
            return {"decision": content, ("settings", write.snapshot): write.settings, "deleted": False}
        case "pause" | "resume" | "disable":
            return {"paused": write.kind != "resume"}
        case "set_schedule":
            return {"schedule": write.settings}
        case "suspend_site" | "resume_site":
            return {("suspended", write.settings): write.kind == "suspend_site"}
        case "delete":
            return {"deleted": True}
        case "reset_watermark":
            return {"watermark": write.sent_at}
        case "publication" | "due_time":
            return {}
    raise ValueError(write.kind)


def is_undone_by(later, earlier):
    """Whether applying `earlier` after `later` would undo `later` (reference.md, "Repeating a write")."""
    if later.kind in EVENTS:
        return False
    if later.kind == "delete":
        return earlier.kind != "delete"
    if earlier.kind == "delete":
        return True
    if earlier.kind in DECISIONS and later.kind == "request" and later.snapshot == earlier.snapshot:
        return later.settings != earlier.settings
    assignments = list_assignments(later)
    return any(assignments.get(key, value) != value for key, value in list_assignments(earlier).items())


def is_decision(write):
    return write.kind in (*DECISIONS, "reset_watermark") or write.allow_older


def may_refuse(later, earlier):
    """Whether the manual lets `later` be the reason for a 409 to `earlier`."""
    is_service_change = is_decision(later) or later.kind in ("request", *EVENTS)
    if is_undone_by(later, earlier) or later.kind == "delete" or (is_decision(earlier) and is_service_change):
        return True
    if earlier.kind == "request":  # "A newer snapshot is still accepted after an ordinary retrain of an older one."
        return is_decision(later) or (is_service_change and later.snapshot >= earlier.snapshot)
    if earlier.kind == "cancel":
        return later.kind == "due_time"
    return {earlier.kind, later.kind} in ({"disable", "set_schedule"}, {"resume", "set_schedule"})


@dataclass
class WriteModel:
    """The writes of one model, in the order of their acknowledgement. A shallow copy is independent."""

    writes: tuple = ()
    history: tuple = ({},)
    """The values at each `clock`."""
    observation: Observation | None = None

    @property
    def clock(self):
        return len(self.writes)

    @property
    def values(self):
        return self.history[-1]

    def record_event(self, kind, snapshot):
        self._append_write(Write(kind, self.clock, snapshot), self.values)

    def _append_write(self, write, values):
        self.writes, self.history = (*self.writes, write), (*self.history, values)

    def record_acknowledgement(self, write, observation):
        """A write that would undo a later one may succeed only without an effect."""
        assignments = list_assignments(write)
        undone = [item for item in self.writes[write.sent_at :] if not item.is_redundant and is_undone_by(item, write)]
        history = self.history[write.sent_at + (not undone) :]
        if any(assignments.items() <= values.items() for values in history):
            self._append_write(replace(write, is_redundant=True), self.values)
            return
        if undone:
            raise OrderViolation(f"{write} was acknowledged after {undone[0]}, which it undoes")
        values = {key: value for key, value in self.values.items() if write.kind != "delete" or key[0] == "suspended"}
        self._append_write(write, values | assignments)
        if write.kind in DECISIONS and observation.in_service != (write.snapshot, write.settings):
            raise OrderViolation(f"{write} was acknowledged, but {observation.in_service} is in service")

    def record_stale_refusal(self, write):
        if write.has_revision and not any(may_refuse(later, write) for later in self.writes[write.sent_at :]):
            raise OrderViolation(f"{write} was refused as outdated, although no conflicting write has followed it")

    def check_observation(self, observation):
        previous, self.observation = self.observation, observation
        if observation.is_paused != self.values.get("paused", False):
            raise OrderViolation(f"is_paused is {observation.is_paused} after {self.writes}")
        for key, value in self.values.items():
            if key[0] == "suspended" and value != (key[1] in observation.suspended_sites):
                raise OrderViolation(f"the suspended sites are {observation.suspended_sites} after {self.writes}")
        if observation.in_service is None:
            return
        if self.values.get("deleted"):
            raise OrderViolation(f"{observation.in_service} is in service after the deletion")
        snapshot, settings = observation.in_service
        is_new = previous is None or previous.version != observation.version
        is_decided = self.values.get("decision") == observation.in_service
        if is_new and not is_decided and self.values.get(("cancelled", observation.in_service)):
            raise OrderViolation(f"{observation.in_service} was published after its cancellation")
        # A request that was not cancelled stays in service, or replaces the earlier one of its snapshot.
        expected = self.values.get(("settings", snapshot), settings)
        if expected != settings and observation.is_idle and not self.values.get(("cancelled", (snapshot, expected))):
            raise OrderViolation(f"{observation.in_service} is in service, but the last request had {expected}")
