"""Extends `recovery_model` to logs with evictions, readmissions and changes of the replica set.

A scenario is one log. A disk holds any prefix of it that the replica's member could have received, or nothing. Every
combination of such disks is tried in which a quorum acknowledged each committed entry, and a minority is old or empty.
Any intact member may also have kept running behind a partition, so that it votes but sends no report.

A case is "unsafe" if a leader without a confirmed entry can be elected, and "stuck" if no quorum forms although every
replica has reported, or every one that is not evicted and has a current disk. It is "interrupted" if it is stuck in the
middle of a membership change, which needs an operator but loses nothing.
It is "delayed" if it is stuck only until a member that started from a partial view has timed out.

`creation_model` covers what precedes the first entry: the creation of the log.

Usage: python -m tests.storage.consensus.membership_model [PROCESS_COUNT [SCENARIO ...]]
"""

import functools
import itertools
import multiprocessing
import sys
from collections import Counter
from typing import NamedTuple

from detnewton.storage.consensus.etcd.placeholders import build_eviction_url, build_placeholder_url
from detnewton.storage.consensus.etcd.wal import LogState, split_voters
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Resume, plan_start

SCENARIOS = [
    "abc: evict c, admit c, evict c, admit c",
    "abc: admit b, evict c, admit c, evict a",
    "abc: evict c, admit c, add d, add e",
    "abc: add d, add e",
    "abcde: evict e, evict d, admit e",
    "abcde: evict e, admit e, evict e",
    "abcde: evict e, admit d",
    "abcde: drop e, drop d",
    "abcd: drop d, evict c",
    "abcde: evict e, drop e",
    "abc: evict c, drop c, add d",
    "abc: add d, evict c",
    "abc: add d, admit c",
]


class Entry(NamedTuple):
    """With the state after it."""

    kind: str
    """One of "voters", "replicas", "write", and "deferred write", which is confirmed only with the next entry."""
    names: str
    voter_urls: dict[int, str]
    """A replica's URL is its name."""


class DiskState(NamedTuple):
    member_id: int | None = None
    last_index: int = -1
    commit_index: int = -1


def build_log(scenario):
    """Return the entries, and each member's replica name and first index by id. The steps are those of `Admissions`."""
    names, events = scenario.split(": ")
    ids = itertools.count(1)
    voters = {next(ids): name for name in names}
    entries, members = [Entry("voters", names, voters)], {key: (name, 0) for key, name in voters.items()}

    def append_entry(kind, added=None, removed=()):
        voters = {key: url for key, url in entries[-1].voter_urls.items() if url not in removed}
        entries.append(Entry(kind, names, voters | ({next(ids): added} if added else {})))

    for action, name in map(str.split, events.split(", ")):
        if action in ("add", "drop", "unlist"):
            if action == "add":
                append_entry("voters")  # The barrier. It precedes a removal too, where the model does not need it.
            names = names + name if action == "add" else names.replace(name, "")
            append_entry("replicas")
        if action == "unlist":  # The first step of "drop": the replica's member remains a voter.
            continue
        if action != "add":
            if len(entries[-1].voter_urls) < len(names) | 1:
                append_entry("voters", build_placeholder_url(len(entries)))
            append_entry("voters", removed=(name, build_eviction_url(name)))
        if action in ("evict", "drop"):
            append_entry("deferred write")
            append_entry("voters", build_eviction_url(name) if action == "evict" else None)
        else:
            append_entry("voters")  # Adds the learner.
            append_entry("voters", name)
            members[max(entries[-1].voter_urls)] = (name, len(entries) - 2)
        if len(entries[-1].voter_urls) > len(names):
            append_entry("voters", removed=list(map(build_placeholder_url, range(len(entries)))))
        append_entry("write")
    return entries, members


def has_quorum(member_ids, voter_urls):
    return len(voter_urls.keys() & member_ids) > len(voter_urls) // 2


def generate_subsets(items, max_size=None):
    sizes = range(len(items) + 1 if max_size is None else max_size + 1)
    return itertools.chain.from_iterable(itertools.combinations(sorted(items), size) for size in sizes)


class MembershipModel:
    def __init__(
        self,
        scenario,
        checks_configuration=True,
        defers_writes=True,
        awaits_retirement=True,
        counts_removed_member=True,
    ):
        """Each option is a precaution of the product outside the plan.

        `checks_configuration`: a replica reports no eviction if its configuration names a replica that its disk lacks.
        `defers_writes`: no write is confirmed between the removal of an evicted member and the next membership change.
        `awaits_retirement`: a removed replica's member has stopped before the next replica is removed.
        `counts_removed_member`: the plan counts a removed replica's member until that replica reports it as stopped.
        """
        self.entries, self.members = build_log(scenario)
        self.names = sorted({name for name, _ in self.members.values()})
        self.awaits_retirement = awaits_retirement
        self.counts_removed_member = counts_removed_member
        self.checks_configuration = checks_configuration
        self.decide_start = functools.lru_cache(2**18)(self.decide_start)
        self.list_quorum_voters = functools.cache(self.list_quorum_voters)
        self.is_acknowledged = functools.cache(self.is_acknowledged)
        self.required_voters = list(map(self.list_required_voters, range(len(self.entries))))
        self.confirmed_kinds = {"write", "replicas"} if defers_writes else {"write", "replicas", "deferred write"}
        self.symmetric_names = [name for name in self.names if name not in scenario.replace(",", "").split()]
        self.list_starts = functools.lru_cache(256)(self.list_starts)
        self.build_report = functools.cache(self.build_report)

    def find_last_change(self, index):
        return max(other for other in range(index + 1) if self.entries[other].kind == "voters")

    def list_quorum_voters(self, index):
        """Raft applies a membership change after it commits, at the latest before it accepts the next one."""
        former_index = index - 1 if self.entries[index].kind == "voters" else max(self.find_last_change(index) - 1, 0)
        return [self.entries[index - 1].voter_urls, self.entries[former_index].voter_urls]

    def list_disks(self, name):
        return [DiskState()] + [
            DiskState(member_id, index)
            for member_id, (owner, first_index) in self.members.items()
            for index in range(first_index, len(self.entries))
            if owner == name and (index == first_index or any(member_id in v for v in self.list_quorum_voters(index)))
        ]

    def is_acknowledged(self, index, holder_names):
        holders = {member_id for member_id, (name, _) in self.members.items() if name in holder_names}
        return any(has_quorum(holders, voters) for voters in self.list_quorum_voters(index))

    def list_required_voters(self, index):
        """A promotion needs a current learner, and a change of the replica set needs every remaining voter."""
        entry, former_ids = self.entries[index], self.entries[index - 1].voter_urls
        voters = [(member_id, url) for member_id, url in entry.voter_urls.items() if url in set(entry.names)]
        return [voter for voter in voters if entry.kind == "replicas" or voter[0] not in former_ids]

    def find_commit_index(self, disks, damaged):
        """Return the last entry that can be committed, or -1. A damaged disk may have acknowledged any."""
        for index in range(1, len(self.entries)):
            required = [(key, disks[name]) for key, name in self.required_voters[index] if name not in damaged]
            if any(disk.last_index < index - 1 or disk.member_id < key for key, disk in required):
                return index - 1 if all(disk.last_index < index for disk in disks.values()) else -1
            holder_names = tuple(name for name, disk in disks.items() if name in damaged or disk.last_index >= index)
            if not self.is_acknowledged(index, holder_names):
                return index - 1
        return len(self.entries) - 1

    def generate_cases(self, first_disk):
        """Yield the disks, and the commit index for each damaged minority that explains them."""
        for states in itertools.product([first_disk], *map(self.list_disks, self.names[1:])):
            disks = dict(zip(self.names, states, strict=True))
            if any(disks[low][1] > disks[high][1] for low, high in itertools.pairwise(self.symmetric_names)):
                continue
            last_index, commit_indexes = max(disk.last_index for disk in states), {}
            for damaged in generate_subsets(self.names, len(self.names) // 2):
                index = self.find_commit_index(disks, damaged)
                if index >= max(last_index - 1, 0) and len(damaged) <= (len(self.entries[index].names) - 1) // 2:
                    voting_names = set(self.entries[index].voter_urls.values()) & set(self.names)
                    are_admitted = all(self.members[disk.member_id][1] <= index for disk in states if disk.member_id)
                    if are_admitted and all(disks[name].member_id for name in voting_names - set(damaged)):
                        commit_indexes[damaged] = index
            # A log shows that its last entry is committed, or only that the previous one is.
            for known_index, lag in {(last_index, 1), *((min(i, last_index), 0) for i in commit_indexes.values())}:
                if indexes := {key: index for key, index in commit_indexes.items() if index >= known_index - lag}:
                    known = {name: min(known_index, max(disk.last_index - lag, 0)) for name, disk in disks.items()}
                    yield {name: disk._replace(commit_index=known[name]) for name, disk in disks.items()}, indexes

    def build_report(self, name, disk, is_starting, configured_names):
        log = disk.member_id and LogState(1, disk.member_id, 0, 0, 0, frozenset())
        if disk.last_index >= 0:
            committed = self.entries[disk.commit_index]
            voter_urls, eviction_ids = split_voters(committed.voter_urls, self.entries[disk.last_index].voter_urls)
            if self.checks_configuration and set(configured_names) - set(committed.names):
                eviction_ids = {}
            indexes = disk.last_index + 1, disk.commit_index + 1
            membership = voter_urls, eviction_ids, (2, self.find_last_change(disk.commit_index) + 1)
            log = LogState(1, disk.member_id, 2, *indexes, frozenset(committed.voter_urls), 0, *membership)
        return Report(name, "", Phase.STARTING if is_starting else Phase.WAITING, Disk(log, peer_url=name))

    def decide_start(self, name, view, configured_names):
        """Return the disk from which the member starts, if it does. It plans with the newest replica set in `view`."""
        index = max(0, *(disk.commit_index for _, disk, _ in view))
        names = self.entries[index].names
        former_names = next((entry.names for entry in reversed(self.entries[:index]) if entry.names != names), names)
        stopped_names = {other for other, _, is_starting in view if not is_starting}
        has_removed_member = self.counts_removed_member and bool(set(former_names) - set(names) - stopped_names)
        reports = {item[0]: self.build_report(*item, configured_names) for item in view if item[0] in names}
        if name not in names or not isinstance(
            plan := plan_start(name, names, reports, (), has_removed_member), Resume
        ):
            return None
        return DiskState(plan.empty_log.member_id) if plan.empty_log else next(i[1] for i in view if i[0] == name)

    def try_start(self, name, disks, started, visible, configured_names, is_second_plan=True):
        starting = {*started, name} if is_second_plan else started
        view = tuple((other, started.get(other, disks[other]), other in starting) for other in sorted({name, *visible}))
        return self.decide_start(name, view, configured_names)

    def list_starts(self, disk_items, started_items, configured_names):
        """Return each replica that can start next, with the view in which it does and its disk."""
        disks, started = dict(disk_items), dict(started_items)
        return [
            (name, {name, *visible}, disk)
            for name in disks.keys() - started.keys()
            for visible in generate_subsets(disks.keys() - {name})
            if visible and (disk := self.try_start(name, disks, started, visible, configured_names))
        ]

    def find_reachable_sets(self, disks, reporting, configured_names):
        reachable, pending = [{}], [{}]
        while pending:
            started = pending.pop()
            for name, view, disk in self.list_starts(
                tuple(disks.items()), frozenset(started.items()), configured_names
            ):
                if view <= reporting and (successor := started | {name: disk}) not in reachable:
                    reachable.append(successor)
                    pending.append(successor)
        return reachable

    def list_electable(self, running):
        """A candidate counts votes by the membership that it has applied."""
        return [
            disk
            for disk in running.values()
            if disk.last_index >= 0
            and disk.member_id in (voters := self.entries[disk.commit_index].voter_urls)
            and has_quorum({item.member_id for item in running.values() if item.last_index <= disk.last_index}, voters)
        ]

    def find_violation(self, disks, commit_indexes):
        worst_indexes, stall = {}, None
        for damaged, index in commit_indexes.items():
            intact = {name for name in self.names if disks[name].member_id and name not in damaged}
            if self.awaits_retirement:
                last_index = max(index, *(disk.last_index for disk in disks.values()))
                sets = [self.entries[i - 1].names for i in range(last_index + 1) if self.entries[i].kind == "replicas"]
                intact -= set(sets[0]) - set(sets[-1]) if sets else set()
            for silent in generate_subsets(intact, len(self.names) - 2):
                key = silent, self.entries[index].names
                worst_indexes[key] = max(index, worst_indexes.get(key, 0))
        for (silent, names), index in worst_indexes.items():
            reporting = set(self.names) - set(silent)
            newest = self.entries[index]
            evicted = {name for name in self.names if build_eviction_url(name) in newest.voter_urls.values()}
            must_start = not silent or (
                set(silent) <= evicted and all(disks[name][1:] == (index, index) for name in set(names) - evicted)
            )
            confirmed = max((i for i in range(index + 1) if self.entries[i].kind in self.confirmed_kinds), default=0)
            for started in self.find_reachable_sets(disks, reporting, names):
                electable = self.list_electable(started | {name: disks[name] for name in silent})
                if any(disk.last_index < confirmed for disk in electable):
                    return f"unsafe: {sorted(started)} start beside {silent} and can lose entry {confirmed}: {disks}"
                if must_start and not electable and not self.makes_progress(disks, started, reporting, names):
                    is_settled = newest.kind == "write" and all(disk.last_index <= index for disk in disks.values())
                    label = "stuck" if is_settled or index == 0 else "interrupted"
                    label = "delayed" if self.recovers_alone(disks, reporting, names) else label
                    stall = f"{label}: no member joins {sorted(started)} after {sorted(reporting)} report: {disks}"
        return stall

    def recovers_alone(self, disks, reporting, names, started=None):
        """Whether every order of starts reaches a quorum, if each replica always sees all that report."""
        started = started or {}
        if self.list_electable(started):
            return True
        starts = [
            started | {name: disk}
            for name in reporting - started.keys()
            if self.try_start(name, disks, started, reporting, names, is_second_plan=False)
            and (disk := self.try_start(name, disks, started, reporting, names))
        ]
        return bool(starts) and all(self.recovers_alone(disks, reporting, names, item) for item in starts)

    def makes_progress(self, disks, started, reporting, names):
        return any(
            all(self.try_start(name, disks, started, reporting, names, is_second) for is_second in (False, True))
            for name in reporting - started.keys()
        )


def check_partition(scenario, options, first_disk):
    model = MembershipModel(scenario, **options)
    return [model.find_violation(*case) for case in model.generate_cases(first_disk)]


def check_scenario(scenario, map_function=map, **options):
    """Return the number of cases and their violations."""
    check = functools.partial(check_partition, scenario, options)
    results = list(itertools.chain.from_iterable(map_function(check, MembershipModel(scenario).list_disks("a"))))
    return len(results), list(filter(None, results))


if __name__ == "__main__":
    violation_count = 0
    with multiprocessing.Pool(int(sys.argv[1]) if sys.argv[1:] else None) as pool:
        for scenario in sys.argv[2:] or SCENARIOS:
            case_count, violations = check_scenario(scenario, pool.imap_unordered)
            failures = [violation for violation in violations if not violation.startswith(("interrupted", "delayed"))]
            counts = Counter(violation.partition(":")[0] for violation in violations)
            print(f"{scenario}: {case_count} cases, {dict(counts)}", *sorted(failures)[-3:], sep="\n", flush=True)
            violation_count += len(failures)
    sys.exit(bool(violation_count))
