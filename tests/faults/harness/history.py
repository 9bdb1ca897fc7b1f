"""What the clients and the workers sent and received during one run."""

import enum
import pickle
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

ANSWERED_ROLE, SPECULATIVE_ROLE, RECALLED_ROLE, PRELOAD_ROLE = 2, 3, 5, 6
ACCEPTED = "accepted"
DEFAULT_MODEL = "default"
TRAFFIC_FILE_NAME = "traffic.pickle"


class Task(NamedTuple):
    split_index: int
    attempt: int
    role: int
    age: int
    key: int
    split: list | None
    fingerprint_digest: int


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
    model: str = DEFAULT_MODEL
    """Whose channel was read."""


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    bodies: dict[int, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    """Every distinct model that was received for a version."""
    unexpected_responses: list[str] = field(default_factory=list)
    retrains: dict[str, dict] = field(default_factory=dict)
    """The final status of each retrain, by id."""
    requested_settings: dict[tuple, dict] = field(default_factory=dict)
    """The body of each submitted retrain, by (model, is_candidate, snapshot)."""
    request_counts: Counter = field(default_factory=Counter)
    """How often each of `requested_settings` was sent."""
    probed_attempts: dict[str, set[int]] = field(default_factory=lambda: defaultdict(set))
    """By retrain id: its highest attempt number at each assignment of a probe for its missing data."""
    highest_attempts: Counter = field(default_factory=Counter)
    """By retrain id, of the assignments so far."""
    cancellations: dict[str, int] = field(default_factory=dict)
    """By retrain id: `highest_version` when its cancellation was sent."""
    submissions: dict[tuple, list[dict]] = field(default_factory=lambda: defaultdict(list))
    """By (sending node, tag), as sent: before any message fault. A worker's has its allocated `tasks`."""
    requests: dict[tuple, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    """The tasks received, by (receiving node, tag)."""
    request_attempts: dict[tuple, set[int]] = field(default_factory=lambda: defaultdict(set))
    """The attempt numbers of each request's assignments, by tag. A probe for missing data has attempt 0."""
    layout_ids: dict[tuple, tuple] = field(default_factory=dict)
    """The slot and the layout id, by tag."""
    allocations: dict[tuple, list[dict]] = field(default_factory=lambda: defaultdict(list))
    """In the order of arrival, by (receiving worker, item of `layout_ids`)."""
    replies: dict[tuple, list[str]] = field(default_factory=lambda: defaultdict(list))
    """`ACCEPTED` or the reason of a rejection, by (receiving worker, tag, part number)."""
    rejection_counts: Counter = field(default_factory=Counter)
    disturbance_counts: Counter = field(default_factory=Counter)
    """How many submissions each message fault affected, and how many chunks each transfer fault."""
    long_submission_count: int = 0
    """Of the submissions that were sent as payloads."""
    suspensions: dict[str, range] = field(default_factory=dict)
    """By site: the versions that can have been saved between the request to suspend it and its resumption."""
    highest_version: int = 0
    download_count: int = 0
    """Of coefficient files."""

    def save_traffic(self, directory, final_models):
        """Write `(self, final_models)`, which `pickle.load` reads from the repository's root."""
        with (directory / TRAFFIC_FILE_NAME).open("wb") as file:
            pickle.dump((self, final_models), file)

    def record_operation(self, operation, body=None):
        self.operations.append(operation)
        if operation.is_found:
            self.highest_version = max(self.highest_version, operation.version)
        if body is not None:
            self.bodies[operation.version].add(body)

    def record_submission(self, node_name, message):
        tag = tuple(message["tag"])
        self.submissions[node_name, tag].append(message | {"tasks": self.list_tasks(node_name, tag)})

    def list_tasks(self, worker, tag):
        """Return the tasks that `worker` has received for the request of `tag`, and its earlier primaries."""
        # A layout outlives a failover, after which the former leader's allocation may arrive last.
        allocations = [item for item in self.allocations[worker, self.layout_ids.get(tag)] if item["epoch"] == tag[2]]
        current = [Task(*task) for item in allocations if item["request_digest"] == tag[3] for task in item["tasks"]]
        previous = next((item["tasks"] for item in reversed(allocations) if item["request_digest"] != tag[3]), [])
        tasks = current + [task for task in map(Task._make, previous) if task.role != SPECULATIVE_ROLE]
        return [task for task in tasks if task.role != PRELOAD_ROLE]

    def count_splits(self, role):
        """Count each split once for every request in which a worker has received it with `role`."""
        allocations = [item for items in self.allocations.values() for item in items]
        tasks = ((item["request_digest"], Task(*task)) for item in allocations for task in item["tasks"])
        return len({(digest, task.split_index) for digest, task in tasks if task.role == role})

    def count_sums_with_repeated_workers(self):
        """Count the relays' id sums that include several parts of one worker."""
        sums = (item["contributions"] for items in self.submissions.values() for item in items if item["id_sums"])
        return sum(len({worker for worker, *_ in parts}) < len(parts) for parts in sums)

    def list_submissions(self, node_name, retrain_id):
        groups = (items for (node, tag), items in self.submissions.items() if (node, tag[0]) == (node_name, retrain_id))
        return [message for messages in groups for message in messages]

    def get_replies(self, submission):
        [(worker, part_number, *_)] = submission["contributions"]
        return self.replies[worker, tuple(submission["tag"]), part_number]

    def record_received(self, node_name, message, assignment):
        """`assignment` is the last one of the message's slot on its connection."""
        layout = message.get("slot"), message.get("layout_id")
        if message["type"] == "RoundRequest":
            self.request_attempts[tuple(message["tag"])].add(assignment.get("attempt", 1))
            self.requests[node_name, tuple(message["tag"])].add(message["task"])
            self.layout_ids[tuple(message["tag"])] = layout
        elif message["type"] == "Assignment":
            retrain_id, attempt = message["retrain_id"], message.get("attempt", 1)
            self.highest_attempts[retrain_id] = max(self.highest_attempts[retrain_id], attempt)
            if attempt == 0:
                self.probed_attempts[retrain_id].add(self.highest_attempts[retrain_id])
        elif message["type"] == "Allocation" and message["worker"] == node_name:
            self.allocations[node_name, layout].append(message | {"epoch": assignment.get("epoch")})
        elif message["type"] == "Rejection":
            self.rejection_counts[message["reason"]] += 1
        if message["type"] in ("Acknowledgement", "Rejection") and message["worker"] == node_name and message["tag"]:
            key = node_name, tuple(message["tag"]), message["part_number"]
            self.replies[key].append(message.get("reason", ACCEPTED))
