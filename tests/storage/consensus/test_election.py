"""Leader failures among real replica processes."""

import time

import pytest

from detnewton.config.consensus import ConsensusTimeouts
from testing.processes import suspend_process
from testing.waiting import wait_until
from tests.storage.consensus.replica_set import RequestError


@pytest.mark.parametrize("fault", ["kill", "terminate", "pause", "pause_member", "resign"])
def test_successor_has_a_higher_epoch_and_the_former_fence_is_refused(start_replica_set, fault):
    replicas = start_replica_set()
    former, former_state = replicas.wait_for_leader("abc")
    others = replicas.names.replace(former, "")
    process, [member] = replicas.get_process(former), replicas.get_members(former)
    {
        "kill": lambda: replicas.kill_replicas(former),
        "terminate": process.terminate,
        "pause": lambda: suspend_process(process),
        "pause_member": lambda: suspend_process(member),
        "resign": lambda: replicas.call_replica(former, "resign_leadership"),
    }[fault]()

    successor, state = replicas.wait_for_leader(others)

    assert state["epoch"] > former_state["epoch"]
    assert not replicas.retry_call(successor, "write_value", key="version", value="2", fence=former_state["fence"])
    assert replicas.read_version(successor) == 1
    if fault == "terminate":
        assert replicas.processes[former].wait() == 0
        assert not member.is_running()
    if fault == "pause":
        process.resume()
    if fault.startswith("pause"):
        wait_until(lambda: replicas.retry_call(former, "get_state")["epoch"] != former_state["epoch"])


def test_leader_with_a_busy_event_loop_keeps_its_lease(start_replica_set):
    replicas = start_replica_set(timeouts=ConsensusTimeouts(leader_lease=4, unresponsive_member=50))
    leader, state = replicas.wait_for_leader("abc")
    replicas.call_replica(leader, "block_event_loop", seconds=7)
    assert replicas.retry_call(leader, "write_value", key="version", value="2", fence=state["fence"])


def test_leader_without_a_quorum_steps_down_and_answers_nothing(start_replica_set):
    replicas = start_replica_set()
    leader, state = replicas.wait_for_leader("abc")
    others = replicas.names.replace(leader, "")
    processes = [process for name in others for process in (replicas.get_process(name), *replicas.get_members(name))]
    for process in processes:
        suspend_process(process)

    with pytest.raises(RequestError, match="UnknownOutcomeError"):
        replicas.call_replica(leader, "write_value", key="other", value="", fence=state["fence"])
    replicas.wait_for_problem(leader, "no quorum")
    for method, arguments in [("read_value", {}), ("write_value", {"value": "2"})]:
        with pytest.raises(RequestError, match="StoreUnavailableError: no quorum"):
            replicas.call_replica(leader, method, key="version", **arguments)
    wait_until(lambda: replicas.call_replica(leader, "get_state")["epoch"] == 0)

    for process in processes:
        process.resume()
    assert replicas.wait_for_leader("abc")[1]["epoch"] > state["epoch"]
    assert replicas.read_version(leader) == 1


def test_leader_moves_the_raft_leadership_to_another_replica_and_keeps_its_fence(start_replica_set):
    replicas = start_replica_set(timeouts=ConsensusTimeouts(raft_election=2, leader_lease=5, read=10))
    leader, state = replicas.wait_for_leader("abc")
    replicas.move_raft_leader(leader)

    replicas.call_replica(leader, "separate_leaders")

    replicas.wait_for_raft_leader(replicas.names.replace(leader, ""))
    assert replicas.retry_call(leader, "write_value", key="version", value="2", fence=state["fence"])


@pytest.mark.parametrize("is_successor_dead", [False, True])
def test_named_successor_precedes_the_other_replicas(start_replica_set, is_successor_dead):
    replicas = start_replica_set(5, timeouts=ConsensusTimeouts(raft_election=2, leader_lease=5, read=10))
    former, state = replicas.wait_for_leader(replicas.names)
    *others, successor = replicas.names.replace(former, "")
    if is_successor_dead:
        replicas.kill_replicas(successor)
        replicas.call_replica(former, "resign_leadership", successor=successor)
        wait_until(
            lambda: any(replicas.retry_call(name, "get_state")["epoch"] > state["epoch"] for name in [former, *others])
        )
        return
    process = replicas.get_process(successor)
    suspend_process(process)
    replicas.call_replica(former, "resign_leadership", successor=successor)
    time.sleep(0.5)  # The successor is the slowest candidate.
    process.resume()
    assert replicas.wait_for_leader([*others, successor])[0] == successor
