"""What the clients and the workers sent and received during one run."""

import enum
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field


class Kind(enum.StrEnum):
    LATEST = enum.auto()
    PUBLISHED = enum.auto()
    VERSION = enum.auto()
    """A read of one numbered version."""
    ACKNOWLEDGEMENT = enum.auto()
    """An operator was told that a version is published."""


@dataclass(frozen=True, slots=True)
class Operation:
    """An answered request. Times are the harness's monotonic seconds."""

    kind: Kind
    replica: str
    start_time: float
    end_time: float
    version: int
    """The version received. If the answer was that none exists above some number, that number."""
    is_found: bool


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    bodies: dict[int, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    """Every distinct model that was received for a version."""
    unexpected_responses: list[str] = field(default_factory=list)
    retrains: dict[str, dict] = field(default_factory=dict)
    """The final status of each retrain, by id."""
    requested_settings: dict[str, dict] = field(default_factory=dict)
    """The body of each submitted retrain, by snapshot."""
    submissions: dict[tuple, list[dict]] = field(default_factory=lambda: defaultdict(list))
    """By (sending node, tag), as sent: before any message fault. A worker's has its allocation as `splits`."""
    requests: dict[tuple, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    """The tasks received, by (receiving node, tag)."""
    allocations: dict[tuple, dict] = field(default_factory=dict)
    """The splits last received, by (receiving worker, retrain id, epoch, allocation number)."""
    rejection_counts: Counter = field(default_factory=Counter)
    disturbance_counts: Counter = field(default_factory=Counter)
    """How many submissions each message fault affected."""
    highest_version: int = 0

    def record_operation(self, operation, body=None):
        self.operations.append(operation)
        if operation.is_found:
            self.highest_version = max(self.highest_version, operation.version)
        if body is not None:
            self.bodies[operation.version].add(body)

    def record_submission(self, node_name, message):
        retrain_id, _, epoch, _ = tag = tuple(message["tag"])
        splits = self.allocations.get((node_name, retrain_id, epoch, message["contributions"][0][1]), {})
        self.submissions[node_name, tag].append(message | {"splits": splits})

    def find_overlapping_answers(self):
        """Return (tag, worker, worker) for each pair of answers to one request whose allocations share a split."""
        answers = defaultdict(dict)
        for (node_name, tag), messages in self.submissions.items():
            answers[tag][node_name] = {index for message in messages for index in message["splits"]}
        return [
            (tag, first, second)
            for tag, splits in answers.items()
            for first, second in itertools.permutations(splits, 2)
            if splits[first] & splits[second]
        ]

    def record_received(self, node_name, message):
        if message["type"] == "RoundRequest":
            self.requests[node_name, tuple(message["tag"])].add(message["task"])
        elif message["type"] == "Allocation" and message["worker"] == node_name:
            key = (node_name, message["retrain_id"], message["epoch"], message["number"])
            self.allocations[key] = message["splits"]
        elif message["type"] == "Rejection":
            self.rejection_counts[message["reason"]] += 1
