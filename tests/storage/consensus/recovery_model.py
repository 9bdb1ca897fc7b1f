"""A model of a restart without a quorum. It knows Raft's election rule and the fault model, and nothing of the plan.

A majority acknowledged the write at `WRITE_POSITION`. Since then, a minority of the disks has been damaged.

Usage: python -m tests.storage.consensus.recovery_model REPLICA_COUNT
"""

import itertools
import sys
from dataclasses import dataclass

from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Resume, plan_start

WRITE_POSITION = (3, 100)


@dataclass(frozen=True)
class DiskState:
    label: str
    position: tuple[int, int] | None
    is_intact: bool = False
    is_continuous: bool = False
    defect: str | None = None
    is_member: bool = True
    cluster_id: int = 1

    def __repr__(self):
        return self.label

    @property
    def has_write(self):
        return self.is_intact and self.position >= WRITE_POSITION

    @property
    def can_vote(self):
        return self.position is not None and not self.defect and self.is_member and self.cluster_id == 1


INTACT_STATES = [
    DiskState(f"{label}{suffix}", position, is_intact=True, is_continuous=bool(suffix))
    for label, position in [("ahead", (3, 101)), ("current", WRITE_POSITION), ("lagging", (2, 150))]
    for suffix in ("", " and continuous")
]
DAMAGED_STATES = [
    DiskState("old", (3, 99)),
    DiskState("very old", (2, 10)),
    DiskState("empty", None),
    DiskState("corrupt", (3, 102), defect="checksum mismatch"),
    DiskState("of a former member", (2, 160), is_member=False),
    DiskState("of another cluster", (9, 999), cluster_id=2),
]


def generate_disk_states(replica_count, states):
    """Yield every multiset of `states` in the fault model. Any damaged disk may have acknowledged the write."""
    intact_states = [state for state in states if state.is_intact]
    damaged_states = [state for state in states if not state.is_intact]
    majority = replica_count // 2 + 1
    for damaged_count in range(majority):
        for intact in itertools.combinations_with_replacement(intact_states, replica_count - damaged_count):
            if sum(state.has_write for state in intact) + damaged_count >= majority:
                for damaged in itertools.combinations_with_replacement(damaged_states, damaged_count):
                    yield intact + damaged


class RestartModel:
    """A replica is an index into `states`, and `running` is the set of those whose members have started."""

    def __init__(self, states, is_unconfirmed=False):
        """With `is_unconfirmed`, every starting member asks for further members, as when their databases differ."""
        self.states = states
        self.is_unconfirmed = is_unconfirmed
        self.replicas = range(len(states))
        self.names = [str(index) for index in self.replicas]
        self.majority = len(states) // 2 + 1
        self.reports = {
            (index, is_starting, is_blocked): self.build_report(index, is_starting, is_blocked)
            for index in self.replicas
            for is_starting, is_blocked in [(False, False), (False, True), (True, False)]
        }

    def build_report(self, index, is_starting, is_blocked):
        """No log shows that the write was committed, which is the worst case."""
        state, voter_ids = self.states[index], frozenset(self.replicas)
        member_id = index if state.is_member else 100 + index
        log = state.position and LogState(state.cluster_id, member_id, *state.position, 5, voter_ids)
        disk = Disk(log, state.defect, "the disk is full" if is_blocked else None, state.is_continuous)
        phase = Phase.STARTING if is_starting else Phase.WAITING
        return Report(self.names[index], "", phase, disk, is_unconfirmed=is_starting and self.is_unconfirmed)

    def decides_to_resume(self, index, visible, starting, blocked=()):
        reports = {self.names[i]: self.reports[i, i in starting, i in blocked] for i in (index, *visible)}
        return isinstance(plan_start(self.names[index], self.names, reports), Resume)

    def group_interchangeable(self, indexes, running):
        groups = {}
        for index in indexes:
            groups.setdefault((self.states[index], index in running), []).append(index)
        return list(groups.values())

    def can_start(self, index, running, includes_blocked):
        """Whether the replica's second plan starts its member in any view. The first may have been anything.

        A view can lack any replicas, so this covers every start order and every partition. With `includes_blocked`,
        any stopped replicas in it can also be unable to start at that moment.
        """
        groups = self.group_interchangeable(set(self.replicas) - {index}, running)
        for visible in generate_selections(groups):
            stopped_groups = self.group_interchangeable(set(visible) - running, running) if includes_blocked else []
            for blocked in generate_selections(stopped_groups):
                if self.decides_to_resume(index, visible, running | {index}, blocked):
                    return True
        return False

    def find_reachable_sets(self, includes_blocked):
        reachable, pending = {frozenset()}, [frozenset()]
        while pending:
            running = pending.pop()
            for index, *_ in self.group_interchangeable(sorted(set(self.replicas) - running), running):
                successor = running | {index}
                if successor not in reachable and self.can_start(index, running, includes_blocked):
                    reachable.add(successor)
                    pending.append(successor)
        return reachable

    def list_electable(self, running):
        """A candidate needs the votes of a majority, and gets those of the members whose logs are no greater."""
        voters = [self.states[index] for index in running if self.states[index].can_vote]
        return [state for state in voters if sum(v.position <= state.position for v in voters) >= self.majority]

    def makes_progress(self, running):
        """Whether a stopped replica that can vote passes both of its plans, once all replicas have reported."""
        return any(
            self.decides_to_resume(index, self.replicas, running)
            and self.decides_to_resume(index, self.replicas, running | {index})
            for index in set(self.replicas) - running
            if self.states[index].can_vote
        )

    def find_violation(self, includes_blocked):
        for running in self.find_reachable_sets(includes_blocked):
            electable = self.list_electable(running)
            if not all(state.has_write for state in electable):
                return f"the members {sorted(running)} of {self.states} can elect a leader without the write"
            if not electable and not self.makes_progress(running):
                return f"no member joins {sorted(running)} of {self.states}, although all replicas have reported"
        return None


def generate_selections(groups):
    """Yield one subset for each combination of counts from `groups`, the largest first."""
    for counts in itertools.product(*(range(len(group), -1, -1) for group in groups)):
        yield [index for group, count in zip(groups, counts, strict=True) for index in group[:count]]


def find_violations(replica_count, states, includes_blocked, is_unconfirmed=False):
    models = (RestartModel(disks, is_unconfirmed) for disks in generate_disk_states(replica_count, states))
    return [violation for model in models if (violation := model.find_violation(includes_blocked))]


if __name__ == "__main__":
    count = int(sys.argv[1])
    violations = find_violations(count, INTACT_STATES + DAMAGED_STATES, includes_blocked=count < 7)
    print(*violations, f"{len(violations)} violations", sep="\n")
    sys.exit(bool(violations))
