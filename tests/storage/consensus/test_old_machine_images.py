"""Replicas that return with the disks and the configuration from before a growth, with real etcd members."""

import shutil
import subprocess
import time

import pytest
from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.storage.consensus.boot_record import BootRecord
from detnewton.storage.consensus.etcd.placeholders import parse_evicted_name
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until
from tests.storage.consensus.members import list_voters
from tests.storage.consensus.replica_set import ReplicaSet

TIMEOUTS = replace(LOCAL_TIMEOUTS, eviction=2)
REFUSAL = "cannot prove that they are current: c has not reported its disk"
REFUSAL_SECONDS = 60
"""For which a correct pair keeps waiting, so that no timeout ends its refusal."""


def save_images(replicas, names):
    for name in names:
        paths = replicas.directory / name, replicas.directory / f"{name}.image"
        subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)


def restore_images(replicas, names):
    for name in names:
        shutil.rmtree(replicas.directory / name)
        (replicas.directory / f"{name}.image").rename(replicas.directory / name)


def simulate_reboot(replicas, names, cluster_id):
    for name in names:
        BootRecord(name)._get_path(cluster_id).unlink()


def get_cluster_id(replicas):
    return int(replicas.call_member("a", "maintenance/status")["header"]["cluster_id"])


def evict_third_replica(replicas):
    replicas.kill_replicas("c")
    wait_until(lambda: "c" in (parse_evicted_name(voter["peerURLs"][0]) for voter in list_voters(replicas, "a")))
    replicas.write_version("a", 1)
    assert replicas.read_version("b") == 1


def wait_for_refusal(replicas, names):
    """Both have planned with each other's report, and have not started."""
    for name in names:
        replicas.wait_for_problem(name, REFUSAL)


@pytest.mark.parametrize("rebooted_names", ["a", "b", "ab"])
def test_pair_restarts_without_the_evicted_replica_unless_both_machines_have_rebooted(
    start_replica_set, rebooted_names
):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    evict_third_replica(replicas)
    cluster_id = get_cluster_id(replicas)
    replicas.kill_replicas("ab")
    simulate_reboot(replicas, rebooted_names, cluster_id)
    replicas.start_replicas("ab")
    if rebooted_names == "ab":
        wait_for_refusal(replicas, "ab")
        shutil.rmtree(replicas.directory / "c")
        replicas.start_replicas("c")
    replicas.wait_until_ready("ab")
    assert replicas.read_version("a") == 1


@expect_known_issue("without a boot record, the pair equals two images from before a growth")
def test_rebooted_pair_restarts_without_the_evicted_replica(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    evict_third_replica(replicas)
    cluster_id = get_cluster_id(replicas)
    replicas.kill_replicas("ab")
    simulate_reboot(replicas, "ab", cluster_id)
    replicas.start_replicas("ab")

    def read_decisions():
        problems = [replicas.get_problem(name) or "" for name in "ab"]
        return (not any(problems) or all(REFUSAL in problem for problem in problems)) and problems

    problems = wait_until(read_decisions)
    check_expectation(not any(problems), problems)


@pytest.mark.parametrize(
    ("rebooted_names", "moved_names"),
    [("", ""), ("ab", ""), pytest.param("", "ab", marks=expect_known_issue("the former machines have seen no growth"))],
)
def test_two_old_machine_images_serve_no_old_version_after_growth_to_five(tmp_path, rebooted_names, moved_names):
    """The replicas `moved_names` grow on other machines, so the boot records of their former ones do not change."""
    with ReplicaSet(tmp_path, 5, TIMEOUTS) as replicas:
        all_replicas = replicas.replicas
        former_replicas = replicas.replicas = {name: all_replicas[name] for name in "abc"}
        for name in "abde":
            replicas.exempt_from_eviction(name)
        replicas.start_new_cluster("abc")
        replicas.wait_until_ready("abc")
        evict_third_replica(replicas)
        cluster_id = get_cluster_id(replicas)
        replicas.kill_replicas("ab")
        save_images(replicas, "ab")
        former_records = {(path := BootRecord(name)._get_path(cluster_id)): path.read_bytes() for name in moved_names}

        replicas.replicas = all_replicas
        replicas.exempt_from_eviction("c")
        replicas.start_replicas("abcde")
        wait_until(lambda: any(replicas.retry_call(name, "apply_configured_replicas") for name in "abc"))
        replicas.wait_until_ready("abcde")
        replicas.write_version("a", 2)

        replicas.kill_replicas("abcde")
        restore_images(replicas, "ab")
        replicas.replicas = former_replicas
        simulate_reboot(replicas, rebooted_names, cluster_id)
        for path, content in former_records.items():
            path.write_bytes(content)
        replicas.start_replicas("ab")
        wait_until(lambda: all(not problem or REFUSAL in problem for problem in map(replicas.get_problem, "ab")))
        deadline = time.monotonic() + REFUSAL_SECONDS
        while time.monotonic() < deadline:
            for name in "ab":
                if not replicas.get_problem(name):
                    check_expectation(False, f"{name} serves version {replicas.read_version(name)}")
            time.sleep(0.2)

        replicas.replicas = all_replicas
        replicas.start_replicas("cde")
        replicas.wait_until_ready("abcde")
        assert replicas.read_version("a") == 2
