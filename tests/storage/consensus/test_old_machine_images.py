"""Replicas that return with the disks and the configuration from before a growth, with real etcd members."""

import shutil
import subprocess
import time

from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.storage.consensus.etcd.placeholders import parse_evicted_name
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until
from tests.storage.consensus.members import list_voters
from tests.storage.consensus.replica_set import ReplicaSet

START_TIMEOUT_SECONDS = 60
"""For which a correct pair keeps waiting."""


def save_images(replicas, names):
    for name in names:
        paths = replicas.directory / name, replicas.directory / f"{name}.image"
        subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)


def restore_images(replicas, names):
    for name in names:
        shutil.rmtree(replicas.directory / name)
        (replicas.directory / f"{name}.image").rename(replicas.directory / name)


@expect_known_issue("the images equal a healthy cluster of three that restarts without its evicted replica")
def test_two_old_machine_images_serve_no_old_version_after_growth_to_five(tmp_path):
    with ReplicaSet(tmp_path, 5, replace(LOCAL_TIMEOUTS, eviction=2)) as replicas:
        all_replicas = replicas.replicas
        former_replicas = replicas.replicas = {name: all_replicas[name] for name in "abc"}
        for name in "abde":
            replicas.exempt_from_eviction(name)
        replicas.start_replicas("abc")
        replicas.wait_until_ready("abc")
        replicas.kill_replicas("c")
        wait_until(lambda: "c" in (parse_evicted_name(voter["peerURLs"][0]) for voter in list_voters(replicas, "a")))
        replicas.write_version("a", 1)
        assert replicas.read_version("b") == 1
        replicas.kill_replicas("ab")
        save_images(replicas, "ab")

        replicas.replicas = all_replicas
        replicas.exempt_from_eviction("c")
        replicas.start_replicas("abcde")
        wait_until(lambda: any(replicas.retry_call(name, "apply_configured_replicas") for name in "abc"))
        replicas.wait_until_ready("abcde")
        replicas.write_version("a", 2)

        replicas.kill_replicas("abcde")
        restore_images(replicas, "ab")
        replicas.replicas = former_replicas
        replicas.start_replicas("ab")
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        wait_until(lambda: replicas.get_problem("a") is None or time.monotonic() > deadline, 2 * START_TIMEOUT_SECONDS)
        if time.monotonic() < deadline:
            version = replicas.read_version("a")
            check_expectation(version == 2, version)
