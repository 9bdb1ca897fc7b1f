"""The faults. Each is an asynchronous context manager: entering it injects the fault, and leaving it heals it."""

import asyncio
import resource
import signal
from contextlib import asynccontextmanager

from acceptance import disks
from tests.faults.harness.network import Partition
from tests.faults.harness.waiting import wait_until

_CLOCK_OFFSETS_SECONDS = (-172_800, -3600, -30, 30, 3600, 172_800)
_MONOTONIC_JUMP_SECONDS = 30


@asynccontextmanager
async def kill_node(cluster, name):
    await cluster.nodes[name].kill()
    yield
    await cluster.nodes[name].start()


@asynccontextmanager
async def terminate_node(cluster, name):
    """The worker gets SIGTERM, and must exit by itself with status 0."""
    cluster.nodes[name].terminate()
    yield
    await wait_until(lambda: cluster.nodes[name].exit_code == 0, f"{name} exits with status 0")
    async with kill_node(cluster, name):
        pass


@asynccontextmanager
async def pause_node(cluster, name):
    """A replica's etcd member keeps running."""
    cluster.nodes[name].pause()
    yield
    cluster.nodes[name].resume()


@asynccontextmanager
async def kill_member(cluster, name):
    """The replica restarts its etcd member by itself."""
    cluster.nodes[name].signal_member(signal.SIGKILL)
    yield


@asynccontextmanager
async def pause_member(cluster, name):
    cluster.nodes[name].signal_member(signal.SIGSTOP)
    yield
    cluster.nodes[name].signal_member(signal.SIGCONT)


@asynccontextmanager
async def pause_machine(cluster, name):
    async with pause_node(cluster, name), pause_member(cluster, name):
        yield


@asynccontextmanager
async def partition_node(cluster, name, others, *, direction="both", services=("http", "etcd"), is_lossy=False):
    """`direction` is "both", "outbound" or "inbound", as seen from `name`."""
    sides = [frozenset([name]), frozenset(others) - {name}]
    senders, receivers = reversed(sides) if direction == "inbound" else sides
    partition = Partition(senders, receivers, direction == "both", frozenset(services))
    with cluster.network.apply_partition(partition, drops_connections=is_lossy):
        yield


@asynccontextmanager
async def empty_disk(cluster, name):
    async with kill_node(cluster, name):
        disks.erase_directory(cluster.get_data_directory(name))
        yield


@asynccontextmanager
async def restore_old_disk(cluster, name):
    """The node returns with the copy of its disk that `save_disk` made."""
    async with kill_node(cluster, name):
        await asyncio.to_thread(disks.copy_directory, _get_old_disk(cluster, name), cluster.get_data_directory(name))
        yield


async def save_disk(cluster, name):
    async with pause_machine(cluster, name):
        await asyncio.to_thread(disks.copy_directory, cluster.get_data_directory(name), _get_old_disk(cluster, name))


def _get_old_disk(cluster, name):
    return cluster.directory / "old-disks" / name


@asynccontextmanager
async def corrupt_disk(cluster, name, generator):
    async with kill_node(cluster, name):
        damaged_contents = disks.corrupt_directory(cluster.get_data_directory(name), generator)
        cluster.log_event(f"corrupted, among others, {', '.join(map(str, damaged_contents))}")
        yield
    await wait_until(lambda: disks.is_archive_repaired(damaged_contents), f"{name} repairs its archive", 0.05)


@asynccontextmanager
async def fill_disk(cluster, name):
    """Every file write of the replica and of its etcd member fails in the kernel."""
    cluster.nodes[name].limit_file_size(0)
    yield
    cluster.nodes[name].limit_file_size(resource.RLIM_INFINITY)


@asynccontextmanager
async def skew_clock(cluster, name, generator):
    """The wall clock steps by up to two days, and back at the end. The monotonic clock jumps forward permanently."""
    control = cluster.nodes[name].control
    control.wall_clock_offset = generator.choice(_CLOCK_OFFSETS_SECONDS)
    control.monotonic_clock_offset += generator.uniform(0, _MONOTONIC_JUMP_SECONDS)
    yield
    control.wall_clock_offset = 0


@asynccontextmanager
async def kill_and_interrupt_recovery(cluster, name, generator):
    """The replica returns with an empty disk, and is killed again during its recovery."""
    async with empty_disk(cluster, name):
        yield
    await asyncio.sleep(generator.uniform(0.05, 1.0))
    async with kill_node(cluster, name):
        pass


@asynccontextmanager
async def kill_nodes(cluster, names):
    """The nodes die at the same moment, and return in the order of `names`."""
    await asyncio.gather(*(cluster.nodes[name].kill() for name in names))
    yield
    for name in names:
        await cluster.nodes[name].start()


@asynccontextmanager
async def disturb_submissions(cluster, fault, probability):
    cluster.worker_links.probabilities[fault] = probability
    yield
    cluster.worker_links.clear_fault(fault)


@asynccontextmanager
async def withhold_submissions(cluster, name):
    """The worker lists, loads and reports its progress, but its answers do not arrive.

    In a pool, it gets speculative tasks.
    """
    with cluster.worker_links.hold_messages(lambda node, message: node == name and message["type"] == "Submission"):
        yield


@asynccontextmanager
async def withhold_allocations(cluster, name):
    """The worker receives its first allocation and every request, but no later allocation of the same assignment."""

    def is_later_allocation(node, message):
        return node == name and message["type"] == "Allocation" and message["number"] > 1

    with cluster.worker_links.hold_messages(is_later_allocation):
        yield
