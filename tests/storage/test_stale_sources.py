"""A backup of a replica that is behind its deployment fails, on replica processes."""

import asyncio
import json
import shutil
import subprocess
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from detnewton.security.certificates import create_ca
from detnewton.storage.backup.operations import create_backup
from detnewton.storage.consensus.directory import DATABASE_NAME
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log import offline
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.replica_list import ReplicaList
from testing.commands import run_command
from testing.http import send_request
from testing.retrains import publish_snapshot
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until, wait_until_async
from tests.storage.clusters import get_data_directory, send_health_request
from tests.storage.replicas import FENCE, PUBLISHED, publish_versions


@pytest.mark.parametrize("options", [[], ["--tls"]])
def test_backup_of_a_stopped_replica_names_what_it_lacks(start_cluster, tmp_path, monkeypatch, options):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 2), *options)
    version = publish_snapshot(cluster, "hour-0").version
    source = get_data_directory(cluster, "replica-2")
    wait_until(lambda: VersionIndex(source).read_state().complete_version > version)  # The renewal is the last version.
    assert create_backup(source, tmp_path / "running").omissions == []
    assert VersionIndex(source).read_replica_list().own_name == "replica-2"
    cluster.kill_node("replica-2")
    assert create_backup(source, tmp_path / "current").omissions == []

    monkeypatch.setattr(offline, "ARRIVAL_TIMEOUT_SECONDS", 0.1)
    with monkeypatch.context() as patch:
        patch.setenv("SSL_CERT_FILE", cluster.ca_file or "")
        url = f"{cluster.urls[0]}/v1/schedule"
        wait_until(lambda: send_request(url, cluster.operator_token, "PUT", {"enabled": False})[0] == 200)
    with pytest.raises(HistoryUnavailableError, match="lacks a change of the control state"):
        create_backup(source, tmp_path / "refused")
    publish_snapshot(cluster, "hour-1")
    with pytest.raises(HistoryUnavailableError, match=f"lacks versions {version + 2} to"):
        create_backup(source, tmp_path / "refused")
    assert not any((tmp_path / "refused").iterdir())
    assert "lacks versions" in create_backup(source, tmp_path / "forced", skips_damaged=True).omissions[0]
    if options:
        index = VersionIndex(source)
        index.write_replica_list(replace(index.read_replica_list(), ca_certificate=create_ca().certificate))
        with pytest.raises(HistoryUnavailableError, match="replica-0 is running, but its certificate"):
            create_backup(source, tmp_path / "refused")


def test_disk_of_another_history_with_as_many_commits_is_no_source(start_cluster, tmp_path):
    """Both continue one copy of a disk, as two restores by release 0.5.0 do."""
    cluster = start_cluster(write_snapshots(tmp_path / "data", 2), replica_count=1)
    directory, abandoned = get_data_directory(cluster, "replica-0"), tmp_path / "abandoned"

    def read_commit_count(path):
        return VersionIndex(path).read_state().head.sequence_number

    def change_schedule():
        body = {"enabled": False, "interval_seconds": 3600 + read_commit_count(directory)}
        wait_until(
            lambda: send_request(f"{cluster.urls[0]}/v1/schedule", cluster.operator_token, "PUT", body)[0] == 200
        )

    publish_snapshot(cluster, "hour-0")
    cluster.kill_node("replica-0")
    shutil.copytree(directory, tmp_path / "copy")
    cluster.restart_node("replica-0")
    publish_snapshot(cluster, "hour-1")
    for _ in range(10):
        change_schedule()
    cluster.kill_node("replica-0")
    directory.rename(abandoned)
    (tmp_path / "copy").rename(directory)
    cluster.restart_node("replica-0")
    wait_until(lambda: send_health_request(cluster.urls[0]) == 200)
    while read_commit_count(directory) < read_commit_count(abandoned):
        change_schedule()

    with pytest.raises(HistoryUnavailableError, match="replica-0"):
        create_backup(abandoned, tmp_path / "refused")
    assert create_backup(directory, tmp_path / "backup").omissions == []


def test_replica_without_a_quorum_is_a_source_only_with_the_other_disks_or_on_request(start_cluster, tmp_path):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 1))
    version = publish_snapshot(cluster, "hour-0").version
    source = get_data_directory(cluster, "replica-2")
    wait_until(lambda: VersionIndex(source).read_state().complete_version > version)
    for name in ("replica-0", "replica-1"):
        cluster.kill_node(name)
    arguments = ["backup", "--state-directory", source, "--output", tmp_path / "backup", "--json"]
    result = run_command(*arguments)
    assert result.returncode == 1 and "versions that replica-0 or replica-1 has saved" in result.stderr
    cluster.kill_node("replica-2")
    result = run_command(*arguments)
    assert result.returncode == 1 and "--allow-stale" in result.stderr
    result = run_command(*arguments, "--allow-stale")
    assert result.returncode == 0 and "no replica answers" in json.loads(result.stdout)["omissions"][0]
    assert create_backup(cluster.state_directory, tmp_path / "whole").omissions == []


async def test_replica_without_a_replica_list_is_a_source_only_if_it_is_the_only_one(start_replicas, tmp_path):
    """A backup has no list either, and needs none."""
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 1)
    replica.index.store_path.mkdir()
    with pytest.raises(HistoryUnavailableError, match="history/replicas is missing"):
        create_backup(replica.data_directory, tmp_path / "backup")
    (replica.index.store_path / DATABASE_NAME).touch()
    assert create_backup(replica.data_directory, tmp_path / "backup").omissions == []
    assert create_backup(tmp_path / "backup", tmp_path / "copy").omissions == []


@pytest.mark.parametrize("has_unknown_commit", [False, True])
async def test_majority_of_stopped_disks_is_a_source_unless_a_commit_may_follow(
    start_replicas, tmp_path, has_unknown_commit
):
    leader, *others = replicas = await start_replicas()
    await publish_versions(leader, 1)
    for replica in others:
        await replica.wait_until_complete(1)
        replica.index.write_replica_list(
            ReplicaList(urls={item.name: item.url for item in replicas}, ca_certificate=None)
        )
        await replica.stop()
        await replica.serve_routes()
    if has_unknown_commit:
        await leader.log.save_documents({"schedule": b"paused"}, FENCE)
    for replica in replicas:
        await replica.stop()
    shutil.rmtree(leader.data_directory)
    with pytest.raises(HistoryUnavailableError, match="--allow-stale") if has_unknown_commit else nullcontext():
        assert (await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")).omissions == []


async def stop_with_replica_lists(replicas):
    for replica in replicas:
        await replica.stop()
        replica.index.write_replica_list(
            ReplicaList(urls={item.name: item.url for item in replicas}, ca_certificate=None)
        )


@pytest.mark.parametrize("replica_count", [1, 3, 5])
@pytest.mark.parametrize("omission", ["version 3", "a change of the control state"])
async def test_all_disks_are_no_source_after_a_crash_between_a_commit_and_its_indexing(
    start_replicas, tmp_path, replica_count, omission
):
    leader, *_ = replicas = await start_replicas(replica_count)
    await publish_versions(leader, 2)
    for replica in replicas:
        await replica.wait_until_complete(2)
    states = [replica.index.state_path.read_bytes() for replica in replicas]
    if omission == "version 3":
        await leader.append_commit(state=PUBLISHED)
    else:
        await leader.log.save_documents({"schedule": b"paused"}, FENCE)
    await stop_with_replica_lists(replicas)
    assert (await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "complete")).omissions == []

    for replica, state in zip(replicas, states, strict=True):
        replica.index.state_path.write_bytes(state)
    with pytest.raises(HistoryUnavailableError, match=f"may lack {omission}"):
        await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "refused")
    report = await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "stale", allows_stale=True)
    assert report.version == 2 and omission in report.omissions[0]


async def test_revert_and_deletion_are_indexed_before_they_are_acknowledged(start_replicas):
    leader, *_ = await start_replicas()
    await publish_versions(leader, 2)
    await leader.log.republish_version(1, FENCE)
    assert leader.index.read_state().version == 3
    await leader.log.remove_model("default", FENCE)
    assert leader.index.read_state().version == 4


async def test_list_of_the_newest_disk_decides_whether_all_disks_are_present(start_replicas, tmp_path):
    """The deployment has grown from one replica to five since the first disk stopped."""
    old, leader, other = replicas = await start_replicas()
    await publish_versions(leader, 1)
    await old.wait_until_complete(1)
    await stop_with_replica_lists([old])
    await publish_versions(leader, 1)
    await stop_with_replica_lists(replicas[1:])
    urls = {f"replica-{index}": other.url for index in range(5)}
    leader.index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None))
    shutil.rmtree(other.data_directory)
    with pytest.raises(HistoryUnavailableError, match="no replica answers"):
        await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")


@pytest.mark.parametrize(
    ("disks", "is_accepted"),
    [
        ({"first": ("a", "abc"), "second": ("b", "abc")}, True),
        ({"a": (None, "abc"), "b": (None, "abc")}, True),
        ({"a": ("a", "abc"), "c": ("c", "cde"), "d": ("d", "cde")}, True),
        ({"a": ("a", "abc"), "copy": ("a", "abc"), "second-copy": ("a", "abc")}, False),
        ({"a": (None, "abc"), "a.old": (None, "abc")}, False),
        ({"a": ("a", "abc"), "b": ("b", "abc"), "c": ("c", "cde")}, False),
    ],
)
async def test_each_current_replica_counts_once(start_replicas, tmp_path, disks, is_accepted):
    """`disks` has, by directory, its replica's name and the names in its list."""
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 1)
    await replica.stop()
    for directory_name, (own_name, names) in disks.items():
        index = VersionIndex(shutil.copytree(replica.data_directory, tmp_path / "disks" / directory_name))
        urls = dict.fromkeys(names, replica.url)
        index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None, own_name=own_name))
    with nullcontext() if is_accepted else pytest.raises(HistoryUnavailableError, match="no replica answers"):
        assert (await asyncio.to_thread(create_backup, tmp_path / "disks", tmp_path / "backup")).omissions == []


@pytest.mark.parametrize(("replica_count", "is_leader_emptied"), [(1, False), (3, False), (3, True)])
async def test_stop_during_a_commit_leaves_a_source_unless_a_disk_is_empty(
    start_replicas, tmp_path, replica_count, is_leader_emptied
):
    async def block_transaction(_send_request):
        is_uploaded.set()
        await asyncio.Event().wait()

    leader, *_ = replicas = await start_replicas(replica_count)
    await publish_versions(leader, 1)
    for replica in replicas:
        await replica.wait_until_complete(1)
    leader.store.on_transaction, is_uploaded = block_transaction, asyncio.Event()
    commit = asyncio.create_task(leader.append_commit())
    await is_uploaded.wait()
    commit.cancel()
    for replica in replicas:
        await replica.stop()
    if is_leader_emptied:
        shutil.rmtree(leader.data_directory)
        leader.index.open_for_writing()
    urls = {replica.name: replica.url for replica in replicas}
    for replica in replicas:
        replica.index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None, own_name=replica.name))
    with pytest.raises(HistoryUnavailableError, match="may lack version 2") if is_leader_emptied else nullcontext():
        report = await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")
        assert (report.version, report.omissions) == (1, [])


async def test_start_without_a_confirmation_does_not_prove_disks_of_release_0_5_current(start_replicas, tmp_path):
    """That release may have acknowledged the commit that the disks hold without having indexed it."""

    async def block_request(_send_request):
        is_blocked.set()
        await asyncio.Event().wait()

    async def start_with_replica_list(replica):
        await replica.serve_routes()
        await replica.history.store_replica_list(ReplicaList(urls=urls, ca_certificate=None, own_name=replica.name))

    leader, *_ = replicas = await start_replicas()
    urls = {replica.name: replica.url for replica in replicas}
    await publish_versions(leader, 1)
    for replica in replicas:
        await replica.wait_until_complete(1)
    leader.store.on_transaction, is_blocked = block_request, asyncio.Event()
    commit = asyncio.create_task(leader.append_commit())
    await is_blocked.wait()
    commit.cancel()
    for replica in replicas:
        await replica.stop()
    for replica in replicas:
        replica.index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None))
        await start_with_replica_list(replica)
        await replica.stop()
    with pytest.raises(HistoryUnavailableError, match="may lack version 2"):
        await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")

    for replica in replicas:
        await start_with_replica_list(replica)
        await replica.open_log()
    await wait_until_async(lambda: all(replica.index.read_replica_list().own_name for replica in replicas))
    for replica in replicas:
        await replica.stop()
        await start_with_replica_list(replica)
        await replica.stop()
    assert (await asyncio.to_thread(create_backup, tmp_path / "cluster", tmp_path / "backup")).omissions == []


@pytest.mark.parametrize(("moved_names", "is_accepted"), [("a", True), ("ab", False)])
async def test_former_disks_of_moved_replicas_prove_nothing(start_replicas, tmp_path, moved_names, is_accepted):
    """Only the disks of the replicas that have stayed have the new addresses."""
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 1)
    await replica.stop()
    for name in "abc":
        index = VersionIndex(shutil.copytree(replica.data_directory, tmp_path / "disks" / name))
        urls = {other: replica.url + "/moved" * (name not in moved_names and other in moved_names) for other in "abc"}
        index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None, own_name=name))
    with nullcontext() if is_accepted else pytest.raises(HistoryUnavailableError, match="no replica answers"):
        assert (await asyncio.to_thread(create_backup, tmp_path / "disks", tmp_path / "backup")).omissions == []


def test_former_disks_of_all_replicas_are_no_source_while_their_successors_run(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 2))
    directories = {name: get_data_directory(cluster, name) for name in ("replica-0", "replica-1", "replica-2")}
    version = publish_snapshot(cluster, "hour-0").version
    for directory in directories.values():  # The renewal is the last version.
        wait_until(lambda directory=directory: VersionIndex(directory).read_state().complete_version > version)
    for name in directories:
        cluster.kill_node(name)
    (former := tmp_path / "former").mkdir()
    subprocess.run(["cp", "--archive", "--sparse=always", *directories.values(), former], check=True)
    assert create_backup(former, tmp_path / "current").omissions == []
    for name in directories:
        cluster.restart_node(name)
    publish_snapshot(cluster, "hour-1")
    monkeypatch.setattr(offline, "ARRIVAL_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(HistoryUnavailableError, match="the source lacks versions"):
        create_backup(former, tmp_path / "stale")
