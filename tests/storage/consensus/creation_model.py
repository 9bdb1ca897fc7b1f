"""Extends `membership_model` to the creation of a store, with the product's rule and a model of everything else.

The search visits every order of these events: restarts with any configuration, with or without the disk; disks that are
emptied under a running process; copies of the archive and the membership; inspections by `detnewton bootstrap`, with
any replica silent; deliveries of its request, at any later time and repeatedly; and starts, elections and commits.

A state is a violation if two stores have committed, if one commits that no command or restore has asked for, or if an
inspection passes although a replica of its set has a history. An operator who inspects emptied replicas after a commit,
or two different sets, asks for a second history. The search omits those inspections.

Usage: python -m tests.storage.consensus.creation_model
"""

import functools
import sys
from collections import deque
from typing import NamedTuple

from detnewton.config.consensus import ReplicaConfig
from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.membership import Membership
from detnewton.storage.consensus.recovery.creation import find_bootstrap_problem
from detnewton.storage.consensus.recovery.messages import ArchiveState, Disk, Phase, Report
from detnewton.storage.consensus.recovery.planning import Bootstrap, plan_start

MAX_STORE_COUNT = 2


class Scenario(NamedTuple):
    configurations: tuple[str, ...]
    """Sets of replicas. Each machine starts with the first that names it."""
    groups: tuple[str, ...]
    """The machines of a group restart, or lose their disks, together."""
    max_fault_count: int
    restored_names: str = ""
    command_count: int = 1


SCENARIOS = {
    "new": Scenario(("abc",), ("a", "b", "c", "abc"), 3, command_count=2),
    "shrinking": Scenario(("abcde", "cde"), ("ab", "cde", "c"), 3),
    "replacing": Scenario(("abc", "cde"), ("ab", "c", "de"), 3),
    "restored": Scenario(("abc", "cde"), ("a", "b", "c", "de"), 3, "abc"),
    "restored and shrinking": Scenario(("abcde", "cde"), ("ab", "c", "de"), 3, "abcde", 0),
}


class Data(NamedTuple):
    """What a process has in memory. A disk has the same fields."""

    names: str
    """The set of replicas. It is empty on a disk without a membership file."""
    generation: int = 0
    archive: ArchiveState = ArchiveState.EMPTY


class Machine(NamedTuple):
    memory: Data
    disk: Data
    log_store: int | None = None
    """The index of the store whose log is on the disk."""
    has_entries: bool = False
    """Whether that log has an entry from a leader."""
    is_running: bool = False
    """Whether the etcd member runs."""
    offered_stores: frozenset[int] = frozenset()
    """The stores that name the current incarnation as an initial member."""
    inspections: frozenset[int] = frozenset()
    """The indexes of the commands that have inspected the current process."""
    request: int | None = None
    """The index of the command whose request the process has accepted."""


class State(NamedTuple):
    machines: tuple[Machine, ...]
    stores: tuple[str, ...] = ()
    """The initial members of each."""
    joined_counts: tuple[int, ...] = ()
    """For each store, how many of its initial members have started. Each follows its predecessor."""
    commands: tuple[str, ...] = ()
    """The replicas that each has inspected."""
    committed_store: int | None = None
    fault_count: int = 0


class ViolationError(Exception):
    pass


class CreationModel:
    def __init__(
        self,
        scenario,
        binds_processes=True,
        remembers_history=True,
        stores_restored_set=True,
        checks_restored_files=True,
    ):
        """Each option is a precaution of the product outside the rule.

        `binds_processes`: a replica's process id changes when it restarts.
        `remembers_history`: a process keeps its membership and its archive's head when its disk is emptied.
        `stores_restored_set`: a restored disk stores the first set of replicas with which it starts.
        `checks_restored_files`: a process reports a restored archive only while its disk has that archive.
        """
        self.scenario = scenario
        self.names = "".join(sorted(set("".join(scenario.configurations))))
        self.binds_processes = binds_processes
        self.remembers_history = remembers_history
        self.stores_restored_set = stores_restored_set
        self.checks_restored_files = checks_restored_files
        self.build_report = functools.cache(self.build_report)

    def start_process(self, previous, configuration):
        disk = previous.disk
        if disk.archive is ArchiveState.RESTORED and self.stores_restored_set:
            disk = disk._replace(names=disk.names or configuration)
        machine = Machine(disk._replace(names=disk.names or configuration), disk, *previous[2:4])
        return machine if self.binds_processes else machine._replace(inspections=previous.inspections)

    def build_initial_state(self):
        machines = []
        for name in self.names:
            disk = Data("", 0, ArchiveState.RESTORED if name in self.scenario.restored_names else ArchiveState.EMPTY)
            configuration = next(names for names in self.scenario.configurations if name in names)
            machines.append(self.start_process(Machine(disk, disk), configuration))
        return State(tuple(machines))

    def get_machine(self, state, name):
        return state.machines[self.names.index(name)]

    def update_machines(self, state, names, update):
        pairs = zip(self.names, state.machines, strict=True)
        return state._replace(machines=tuple(update(machine) if name in names else machine for name, machine in pairs))

    def build_report(self, name, machine, requested_ids):
        log = None
        if machine.log_store is not None:
            log = LogState(machine.log_store + 1, ord(name), 1 + machine.has_entries, 3, 3, frozenset([ord(name)]))
        replicas = tuple(ReplicaConfig(other, other) for other in machine.memory.names)
        return Report(
            name,
            name,
            Phase.STARTING if machine.is_running else Phase.WAITING,
            Disk(log),
            membership=Membership(replicas, machine.memory.generation),
            process_id="current",
            archive=machine.memory.archive,
            bootstrap_process_ids=dict(requested_ids),
        )

    def list_process_ids(self, state, command):
        """Return the ids in a command's request. Only their equality with the running processes' ids matters."""
        if command is None:
            return ()
        is_current = {name: command in self.get_machine(state, name).inspections for name in state.commands[command]}
        return tuple((name, "current" if is_current[name] else "former") for name in is_current)

    def iterate_views(self, state, name):
        """Yield the reports that replica `name` can collect: all of its set, or all but one."""
        reports = {}
        for other in self.get_machine(state, name).memory.names:
            machine = self.get_machine(state, other)
            reports[other] = self.build_report(other, machine, self.list_process_ids(state, machine.request))
        for silent_name in reports:
            yield {other: report for other, report in reports.items() if other != silent_name or other == name}

    def iterate_faults(self, state):
        def erase_disk(machine):
            memory = machine.memory if self.remembers_history else Data(machine.memory.names)
            if memory.archive is ArchiveState.RESTORED and self.checks_restored_files:
                memory = memory._replace(archive=ArchiveState.COMMITTED)
            return Machine(memory, Data(""), inspections=machine.inspections, request=machine.request)

        state = state._replace(fault_count=state.fault_count + 1)
        for group in self.scenario.groups:
            erased = self.update_machines(state, group, erase_disk)
            yield f"empty {group} while running", erased
            for configuration in self.scenario.configurations:
                if set(group) <= set(configuration):
                    restart = functools.partial(self.start_process, configuration=configuration)
                    yield f"restart {group} as {configuration}", self.update_machines(state, group, restart)
                    yield f"restart {group} empty as {configuration}", self.update_machines(erased, group, restart)

    def iterate_commands(self, state, name):
        names = self.get_machine(state, name).memory.names
        command = len(state.commands)
        for reports in self.iterate_views(state, name):
            if find_bootstrap_problem(names, reports):
                continue
            members = [self.get_machine(state, other) for other in names]
            if any(item.has_entries or item.disk.archive is not ArchiveState.EMPTY for item in members):
                raise ViolationError(f"{name} finds no history on {sorted(reports)}")
            is_first_set = set(state.commands) <= {names} and not self.scenario.restored_names
            if command < self.scenario.command_count and state.committed_store is None and is_first_set:
                inspected = self.update_machines(
                    state, reports, lambda item: item._replace(inspections=item.inspections | {command})
                )
                yield f"inspect through {name}", inspected._replace(commands=(*state.commands, names))
            # Every report has the request, and every restart voids it, so one recipient stands for all.
            for index in range(command if name == names[-1] else 0):
                if dict(self.list_process_ids(state, index)) == dict.fromkeys(reports, "current"):
                    accept = functools.partial(Machine._replace, request=index)
                    yield f"deliver request {index} to {name}", self.update_machines(state, name, accept)

    def iterate_starts(self, state, name):
        machine, new_store = self.get_machine(state, name), len(state.stores)
        names = machine.memory.names

        def start_member(source, store):
            changes = {"log_store": store, "has_entries": False, "is_running": True, "offered_stores": frozenset()}
            counts = tuple(count + (index == store) for index, count in enumerate(source.joined_counts))
            return self.update_machines(
                source._replace(joined_counts=counts), name, lambda item: item._replace(**changes)
            )

        for store in machine.offered_stores:  # The report with the offer may have been in transit for any time.
            if state.stores[store].index(name) == state.joined_counts[store]:
                yield f"{name} joins store {store}", start_member(state, store)
        plans = (plan_start(name, names, reports) for reports in self.iterate_views(state, name))
        if name == names[0] and new_store < MAX_STORE_COUNT and any(isinstance(plan, Bootstrap) for plan in plans):
            offered = self.update_machines(
                state, names, lambda item: item._replace(offered_stores=item.offered_stores | {new_store})
            )
            yield (
                f"{name} creates store {new_store}",
                start_member(
                    offered._replace(stores=(*state.stores, names), joined_counts=(*state.joined_counts, 0)), new_store
                ),
            )

    def iterate_copies(self, state):
        """A group copies the archive together, through the configuration of its first replica."""
        for group in self.scenario.groups:
            sources = [self.get_machine(state, name).memory for name in self.get_machine(state, group[0]).memory.names]
            empty_names = [name for name in group if self.get_machine(state, name).memory.archive is ArchiveState.EMPTY]
            if empty_names and any(source.archive is not ArchiveState.EMPTY for source in sources):
                yield f"{group} copies the archive", self.store_data(state, empty_names, archive=ArchiveState.COMMITTED)

    def iterate_progress(self, state, name):
        machine = self.get_machine(state, name)
        if (store := machine.log_store) is None or store == state.committed_store:
            return
        holders = {
            other: item for other, item in zip(self.names, state.machines, strict=True) if item.log_store == store
        }
        if not machine.is_running:
            if any(item.has_entries for item in holders.values()):
                resume = functools.partial(Machine._replace, is_running=True, offered_stores=frozenset())
                yield f"{name} resumes store {store}", self.update_machines(state, name, resume)
            return
        names = state.stores[store]
        voters = [other for other, item in holders.items() if item.is_running]
        if len(voters) <= len(names) // 2:
            return
        store_entries = functools.partial(Machine._replace, has_entries=True)
        yield f"store {store} elects {name}", self.update_machines(state, name, store_entries)
        if state.committed_store is not None:
            raise ViolationError(f"store {store} commits after store {state.committed_store}")
        if not (state.commands or self.scenario.restored_names):
            raise ViolationError(f"store {store} commits without a command")
        committed = self.store_data(
            self.update_machines(state, voters, store_entries),
            name,
            names=names,
            generation=1,
            archive=ArchiveState.COMMITTED,
        )
        yield f"{name} commits to store {store}", committed._replace(committed_store=store)

    def store_data(self, state, recipients, **changes):
        def update(item):
            return item._replace(memory=item.memory._replace(**changes), disk=item.disk._replace(**changes))

        return self.update_machines(state, recipients, update)

    def iterate_successors(self, state):
        if state.fault_count < self.scenario.max_fault_count:
            yield from self.iterate_faults(state)
        yield from self.iterate_copies(state)
        for name in self.names:
            yield from self.iterate_commands(state, name)
            yield from self.iterate_starts(state, name)
            yield from self.iterate_progress(state, name)


class SearchResult(NamedTuple):
    state_count: int
    has_commit: bool
    violation: list[str]
    """The shortest sequence of events that ends in a violation, or none."""


def search_scenario(scenario, **options):
    model = CreationModel(scenario, **options)
    parents = {model.build_initial_state(): None}
    pending = deque(parents)
    while pending:
        state = pending.popleft()
        try:
            for event, successor in model.iterate_successors(state):
                if successor not in parents:
                    parents[successor] = event, state
                    pending.append(successor)
        except ViolationError as error:
            events = [str(error)]
            while parents[state]:
                event, state = parents[state]
                events.append(event)
            return SearchResult(len(parents), True, events[::-1])
    return SearchResult(len(parents), any(state.committed_store is not None for state in parents), [])


if __name__ == "__main__":
    results = []
    for label in sys.argv[1:] or SCENARIOS:
        results.append(search_scenario(SCENARIOS[label]))
        print(label, results[-1], flush=True)
    sys.exit(any(result.violation for result in results))
