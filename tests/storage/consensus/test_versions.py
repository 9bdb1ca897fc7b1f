"""Replicas with different releases of etcd or of detnewton."""

import asyncio
import json
import sys

import aiohttp
import pytest
from aiohttp import web

from detnewton.config.history import HistoryConfig
from detnewton.errors import InputError
from detnewton.storage.consensus.binary import ENVIRONMENT_VARIABLE, find_etcd
from detnewton.storage.consensus.etcd.database import read_cluster_version
from detnewton.storage.consensus.etcd.versions import read_etcd_release
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX
from detnewton.storage.consensus.recovery.planning import Rejoin, Wait, plan_start
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.replication.peer import PeerArchive
from testing.waiting import wait_until
from tests.storage.consensus.replica_set import ReplicaSet

UPGRADE_STEP = "runs an incompatible release of detnewton: stop all replicas, then start all on the new release"


def write_etcd_stub(path, release):
    """The stub reports `release`. Started as a member, it only writes its arguments and environment to `path`.json."""
    path.write_text(
        f"#!{sys.executable} -IS\n"
        "import json, os, sys\n"
        "if sys.argv[1:] == ['--version']:\n"
        f"    print('etcd Version: {release}')\n"
        "else:\n"
        "    with open(sys.argv[0] + '.partial', 'w') as file:\n"
        "        json.dump([*sys.argv, *os.environ], file)\n"
        "    os.rename(file.name, sys.argv[0] + '.json')\n"
    )
    path.chmod(0o755)
    return path


def list_member_ids(replicas):
    return sorted(member["ID"] for member in replicas.call_member("a", "cluster/member/list")["members"])


def wait_for_cluster_version(replicas):
    version = read_etcd_release(find_etcd())[1]
    directories = [replicas.get_member_directory(name) for name in replicas.names]
    wait_until(lambda: all(read_cluster_version(directory) == version for directory in directories))
    return version


@pytest.mark.parametrize("release", ["3.3.25", "3.4.22", "4.0.0", "unknown"])
def test_unsupported_etcd_is_refused_by_name(monkeypatch, tmp_path, release):
    monkeypatch.setenv(ENVIRONMENT_VARIABLE, str(write_etcd_stub(tmp_path / "etcd", release)))
    with pytest.raises(InputError, match=rf"3\.4\.23 or a later 3\.x is required.*{release}"):
        find_etcd()


def test_version_is_read_again_after_the_executable_is_replaced(tmp_path):
    path = write_etcd_stub(tmp_path / "etcd", "3.4.23")
    assert read_etcd_release(path) == (3, 4, 23)
    write_etcd_stub(tmp_path / "upgrade", "3.6.4").rename(path)
    assert read_etcd_release(path) == (3, 6, 4)


@pytest.mark.parametrize(
    ("release", "prefix"), [("3.4.23", "experimental-"), ("3.5.30", "experimental-"), ("3.6.4", ""), ("3.7.0", "")]
)
def test_each_release_gets_its_own_name_of_the_peer_address_option(monkeypatch, tmp_path, release, prefix):
    monkeypatch.setenv(ENVIRONMENT_VARIABLE, str(write_etcd_stub(tmp_path / "etcd", release)))
    with ReplicaSet(tmp_path) as replicas:
        replicas.start_new_cluster("abc")
        wait_until((tmp_path / "etcd.json").exists)
    options = [item for item in json.loads((tmp_path / "etcd.json").read_text()) if "verification" in item.lower()]
    assert options == [f"--{prefix}peer-skip-client-san-verification=true"]


def test_etcd_that_skips_a_minor_release_is_refused_before_it_joins(start_replica_set, monkeypatch, tmp_path):
    replicas = start_replica_set()
    version, member_ids = wait_for_cluster_version(replicas), list_member_ids(replicas)
    stub = write_etcd_stub(tmp_path / "etcd", f"3.{version + 2}.0")

    replicas.kill_replicas("c")
    with monkeypatch.context() as patch:
        patch.setenv(ENVIRONMENT_VARIABLE, str(stub))
        replicas.start_replicas("c")
        replicas.wait_for_problem("c", f"etcd 3.{version + 2} cannot run with etcd 3.{version} of replica")
        request = {"caller": {"name": "c", "url": replicas.replicas["c"].url}, "peer_url": "https://127.0.0.1:1"}
        for etcd_version in (version - 1, version + 2):
            answer = replicas.fetch_refusal("a", f"{ROUTE_PREFIX}admission", request | {"etcd_version": etcd_version})
            assert f"etcd 3.{etcd_version} cannot run in a cluster of version 3.{version}" in answer
        assert list_member_ids(replicas) == member_ids
        replicas.write_version("a", 2)

        replicas.kill_replicas("abc")
        replicas.start_replicas("abc")
        for name in "abc":
            replicas.wait_for_problem(name, f"install etcd 3.{version} or 3.{version + 1}")
        replicas.kill_replicas("abc")
    assert not stub.with_suffix(".json").exists()
    replicas.start_replicas("abc")
    assert [replicas.read_version(name) for name in "abc"] == [2, 2, 2]


def test_restart_on_3_6_requires_data_from_3_5_26(start_replica_set, monkeypatch, tmp_path):
    replicas = start_replica_set()
    version = wait_for_cluster_version(replicas)
    replicas.kill_replicas("abc")
    release_paths = [replicas.get_member_directory(name) / "release.json" for name in "abc"]
    for path in release_paths:
        assert tuple(json.loads(path.read_text())) == read_etcd_release(find_etcd())
        database = path.parent / "member" / "snap" / "db"
        database.write_bytes(database.read_bytes().replace(b"clusterVersion3.%d" % version, b"clusterVersion3.5"))
        path.write_text("[3, 5, 16]")
    release_paths[2].unlink()
    stub = write_etcd_stub(tmp_path / "etcd", "3.6.4")
    monkeypatch.setenv(ENVIRONMENT_VARIABLE, str(stub))

    replicas.start_replicas("abc")
    for name, release in zip("abc", ["etcd 3.5.16", "etcd 3.5.16", "an unrecorded release of etcd 3.5"], strict=True):
        replicas.wait_for_problem(name, f"written by {release}: first run every replica on etcd 3.5.26")
    replicas.kill_replicas("abc")
    assert not stub.with_suffix(".json").exists()

    for path in release_paths:
        path.write_text("[3, 5, 26]")
    replicas.start_replicas("abc")
    wait_until(stub.with_suffix(".json").exists)


@pytest.mark.parametrize(("release", "plan_type"), [((3, 5, 25), Wait), (None, Wait), ((3, 5, 26), Rejoin)])
def test_3_6_joins_only_members_of_3_5_26_or_later(release, plan_type):
    reports = {
        name: Report(name, name, Phase.VOTING, has_quorum=True, etcd_version=5, etcd_release=own_release)
        for name, own_release in [("a", (3, 5, 30)), ("b", release)]
    }
    reports["c"] = Report("c", "c", Phase.WAITING, Disk(None), etcd_version=6)
    assert isinstance(plan_start("c", "abc", reports), plan_type)


async def test_replica_does_not_start_beside_release_0_1_0(start_replica_set):
    """The stand-in has the peer routes of 0.1.0, and like it answers 404 on any other path."""
    replicas = start_replica_set()
    replicas.kill_replicas("abc")
    executed_paths = []

    async def execute_request(request):
        executed_paths.append(request.path)
        return web.json_response({"name": "c", "incarnation": "0", "phase": "voting", "has_quorum": True})

    application = web.Application()
    application.router.add_route("*", "/peer/v1/{path:.*}", execute_request)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.05)
    await runner.setup()
    urls = {"c": replicas.replicas["c"].url}
    await web.TCPSite(runner, "127.0.0.1", int(urls["c"].rpartition(":")[2])).start()
    try:
        replicas.start_replicas("ab")
        for name in "ab":
            await asyncio.to_thread(replicas.wait_for_problem, name, f"replica c {UPGRADE_STEP}")
            assert replicas.get_members(name) == []
        async with aiohttp.ClientSession() as session:
            with pytest.raises(HistoryUnavailableError, match=f"replica c {UPGRADE_STEP}"):
                await PeerArchive(
                    "c", urls, session, HistoryConfig(), VersionIndex(replicas.directory)
                ).fetch_inventory("0" * 32)
        for path in ("/peer/v1/consensus/report", f"/peer/v1/history/inventory/{'0' * 32}"):
            assert replicas.fetch_refusal("a", path, {"name": "c", "url": urls["c"]}) == f"replica a {UPGRADE_STEP}"
    finally:
        await runner.cleanup()
    assert executed_paths == []
    replicas.start_replicas("c")
    assert [replicas.read_version(name) for name in "abc"] == [1, 1, 1]
