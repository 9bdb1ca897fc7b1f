"""Seeded fault schedules. An episode is a few overlapping faults, followed by healing and a liveness check."""

import asyncio
import contextlib
import itertools
import random
from dataclasses import dataclass, replace
from functools import partial

from tests.faults.harness import faults
from tests.faults.harness.cluster import POOL, RELAYS, STANDBY, WORKERS
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import SpeculationStage, Stage
from tests.faults.harness.worker_links import MessageFault

PROCESS_FAULTS = {"kill": faults.kill_node, "pause": faults.pause_node}
MEMBER_FAULTS = {"kill etcd": faults.kill_member, "pause etcd": faults.pause_member}
PARTITIONS = {"partition": "both", "partition outbound": "outbound", "partition inbound": "inbound"}
DISK_FAULTS = {"empty disk": faults.empty_disk, "old disk": faults.restore_old_disk}
LINK_FAULTS = {"withhold submissions": faults.withhold_submissions, "withhold allocations": faults.withhold_allocations}
_PLAIN_FAULTS = (
    PROCESS_FAULTS
    | MEMBER_FAULTS
    | DISK_FAULTS
    | {"pause machine": faults.pause_machine, "full disk": faults.fill_disk}
)
_WORKER_FAULTS = LINK_FAULTS | {"terminate": faults.terminate_node}
_RANDOMIZED_FAULTS = {
    "corrupt disk": faults.corrupt_disk,
    "clock skew": faults.skew_clock,
    "interrupted recovery": faults.kill_and_interrupt_recovery,
}
REPLICA_FAULTS = [*_PLAIN_FAULTS, *_RANDOMIZED_FAULTS, *PARTITIONS]
STAGED_FAULTS = [
    *itertools.product(PROCESS_FAULTS, ("leader", "follower", "worker", "relay")),
    *itertools.product(MEMBER_FAULTS, ("leader", "follower")),
]
"""A long run injects each of these at each stage."""
_DURATIONS_SECONDS = (0.05, 0.3, 1.0, 2.0, 3.0, 4.0)
_LONG_DURATIONS_SECONDS = (12.0, 27.0)
"""They exceed the timeouts for a silent etcd member and for a silent connection."""
_MAX_START_SECONDS = 1.0


@dataclass(frozen=True)
class Fault:
    kind: str
    role: str
    """One of leader, follower, replicas (all of them), worker, second worker, old owner, relay and submissions."""
    start_seconds: float
    duration_seconds: float
    seed: int


@dataclass(frozen=True)
class Episode:
    stage: Stage | SpeculationStage
    """The first fault is injected while the leader is stopped at this stage."""
    faults: list[Fault]


def draw_episodes(seed, replica_count, part_index=0, part_count=1):
    """Yield an episode for each staged fault at each stage, and others between them. The parts divide the former."""
    generator = random.Random(f"{seed}/{replica_count}/{part_index}")
    staged = list(itertools.product(Stage, STAGED_FAULTS))
    random.Random(seed).shuffle(staged)
    replica_faults = _cycle_shuffled(generator, list(itertools.product(REPLICA_FAULTS, ("leader", "follower"))))
    restarts = _cycle_shuffled(generator, ["restart", *(f"restart with {kind}" for kind in DISK_FAULTS)])
    for index, (stage, first_fault) in enumerate(staged[part_index::part_count]):
        yield _draw_episode(generator, replica_count, stage, first_fault, replica_faults)
        if index % 2 == 0:
            first_fault = (next(restarts), "replicas") if index % 8 == 0 else next(replica_faults)
            yield _draw_episode(generator, replica_count, generator.choice(list(Stage)), first_fault, replica_faults)


def add_speculative_tasks(episodes, seed):
    """Adapt `episodes` to a pool: a second worker fails in each, and every third starts at the start of a speculative
    task.
    """
    generator = random.Random(f"moves/{seed}")

    def draw_fault(kind, role):
        start_seconds, duration_seconds = generator.uniform(0, _MAX_START_SECONDS), generator.choice(_DURATIONS_SECONDS)
        return Fault(kind, role, start_seconds, duration_seconds, generator.getrandbits(32))

    for index, episode in enumerate(episodes):
        added = [draw_fault(generator.choice([*PROCESS_FAULTS, *PARTITIONS, "withhold submissions"]), "second worker")]
        if generator.random() < 0.5:
            added.append(draw_fault("withhold allocations", "old owner"))
        yield Episode(episode.stage, episode.faults[:-1] + added + episode.faults[-1:])
        if index % 2:
            first_fault = replace(
                draw_fault(generator.choice([*PROCESS_FAULTS, *PARTITIONS]), "leader"), start_seconds=0
            )
            yield Episode(generator.choice(list(SpeculationStage)), [first_fault, *added, episode.faults[-1]])


def add_terminations(episodes):
    """Repeat each episode that kills a worker, with SIGTERM in place of SIGKILL."""
    for episode in episodes:
        is_kill = [fault.kind == "kill" and fault.role.endswith("worker") for fault in episode.faults]
        yield episode
        if any(is_kill):
            pairs = zip(episode.faults, is_kill, strict=True)
            yield Episode(episode.stage, [replace(fault, kind="terminate") if flag else fault for fault, flag in pairs])


def prolong_faults(episodes, seed):
    """Give a long duration to one fault in about every fifth episode."""
    generator = random.Random(seed)
    for episode in episodes:
        if generator.random() < 0.2:
            index = generator.randrange(len(episode.faults) - 1)
            duration_seconds = generator.choice(_LONG_DURATIONS_SECONDS)
            episode.faults[index] = replace(episode.faults[index], duration_seconds=duration_seconds)
        yield episode


def _cycle_shuffled(generator, items):
    while True:
        yield from generator.sample(items, len(items))


def _draw_episode(generator, replica_count, stage, first_fault, replica_faults):
    """Faults affect as many replicas as the cluster tolerates, one worker or relay, and the submissions."""
    chosen = [first_fault]
    while first_fault[1] != "replicas" and _count_roles(chosen, "leader", "follower") < replica_count // 2:
        kind, role = next(replica_faults)
        chosen.append((kind, "follower" if _count_roles(chosen, "leader") else role))
    if not _count_roles(chosen, "worker", "relay"):
        chosen.append(
            (generator.choice([*PROCESS_FAULTS, *PARTITIONS]), generator.choice(["worker", "worker", "relay"]))
        )
    chosen.append((generator.choice(list(MessageFault)), "submissions"))
    start_times = [0.0, *(generator.uniform(0, _MAX_START_SECONDS) for _ in chosen[1:])]
    return Episode(
        stage,
        [
            Fault(kind, role, start_seconds, generator.choice(_DURATIONS_SECONDS), generator.getrandbits(32))
            for (kind, role), start_seconds in zip(chosen, start_times, strict=True)
        ],
    )


def _count_roles(chosen, *roles):
    return sum(role in roles for _, role in chosen)


async def run_episode(trial, episode):
    """Inject and heal the episode's faults. Roles are resolved at its start."""
    cluster = trial.cluster
    async with contextlib.AsyncExitStack() as breakpoint_stack, asyncio.TaskGroup() as tasks:
        if isinstance(episode.stage, SpeculationStage):
            old_owner = random.Random(episode.faults[0].seed).choice(POOL[2:])
            await breakpoint_stack.enter_async_context(faults.withhold_submissions(cluster, old_owner))
        leader = await breakpoint_stack.enter_async_context(trial.stop_leader_at(episode.stage))
        followers = [name for name in cluster.replicas if name != leader]
        random.Random(episode.faults[0].seed).shuffle(followers)
        cluster.log_event(f"{leader} has stopped at the stage {episode.stage.name}")

        async def run_fault(fault, name):
            generator = random.Random(fault.seed)
            await asyncio.sleep(fault.start_seconds)
            if fault is not episode.faults[0]:
                await is_released.wait()
            cluster.log_event(f"injecting: {fault.kind} of {fault.role} {name}")
            async with _create_fault(cluster, fault, name, generator):
                trial.injected.append((fault.kind, fault.role, None if is_released.is_set() else episode.stage))
                await breakpoint_stack.aclose()
                is_released.set()
                await asyncio.sleep(fault.duration_seconds)
                cluster.log_event(f"healing: {fault.kind} of {fault.role} {name}")

        is_released = asyncio.Event()
        targets = {}
        for fault in episode.faults:
            targets[fault.role] = _choose_target(cluster, fault, leader, followers, targets)
            tasks.create_task(run_fault(fault, targets[fault.role]))


def _choose_target(cluster, fault, leader, followers, targets):
    """`targets` holds the earlier choices of the episode, by role."""
    if fault.role == "follower":
        return followers.pop()
    names = {
        "leader": [leader],
        # The three largest shards each hold over 10%, so a fault of their worker can delay rounds.
        "worker": POOL if cluster.has_pool else [*WORKERS, STANDBY, SHARDS[0]],
        "second worker": [name for name in POOL if name != targets.get("worker")],
        "old owner": [targets.get("second worker")],
        "relay": RELAYS,
    }
    return random.Random(fault.seed).choice(names.get(fault.role, [""]))


def _create_fault(cluster, fault, name, generator):
    if fault.role == "submissions":
        return faults.disturb_submissions(cluster, fault.kind, generator.choice([0.03, 0.2, 0.9]))
    if fault.role == "replicas":
        return _restart_replicas(cluster, fault.kind.removeprefix("restart with "), generator)
    if fault.kind in PARTITIONS:
        return _create_partition(cluster, name, PARTITIONS[fault.kind], generator)
    if fault.kind in _RANDOMIZED_FAULTS:
        return _RANDOMIZED_FAULTS[fault.kind](cluster, name, generator)
    return (_PLAIN_FAULTS | _WORKER_FAULTS)[fault.kind](cluster, name)


def _create_partition(cluster, name, direction, generator):
    """A replica loses all nodes, all replicas, one replica or all workers, on one or both of its services."""
    partition = partial(faults.partition_node, cluster, name, direction=direction, is_lossy=generator.random() < 0.5)
    if name not in cluster.replicas:
        return partition(cluster.nodes)
    peers = [other for other in cluster.replicas if other != name]
    others = generator.choice([cluster.nodes, peers, peers, [generator.choice(peers)], [*cluster.workers, *RELAYS]])
    return partition(others, services=generator.choice([("http", "etcd"), ("http", "etcd"), ("http",), ("etcd",)]))


@contextlib.asynccontextmanager
async def _restart_replicas(cluster, disk_fault, generator):
    """Kill every replica. As many as the cluster tolerates suffer `disk_fault`, if it names one."""
    names = generator.sample(cluster.replicas, len(cluster.replicas))
    damaged_count = len(names) // 2 if disk_fault in DISK_FAULTS else 0
    async with contextlib.AsyncExitStack() as stack:
        await asyncio.gather(*(cluster.nodes[name].kill() for name in names))
        await stack.enter_async_context(faults.kill_nodes(cluster, names[damaged_count:]))
        for name in names[:damaged_count]:
            await stack.enter_async_context(DISK_FAULTS[disk_fault](cluster, name))
        yield
