"""The etcd process, its sockets and the reader of its log."""

import asyncio
import contextlib
import fcntl
import io
import os
import ssl
import stat
import subprocess
import urllib.request

import pytest

from detnewton.config.consensus import ConsensusTimeouts, ReplicaConfig
from detnewton.errors import InputError
from detnewton.security.credentials import CredentialLayout
from detnewton.storage.consensus.binary import find_etcd
from detnewton.storage.consensus.etcd.member import MemberProcess
from detnewton.storage.consensus.etcd.store import open_etcd_store
from detnewton.storage.consensus.etcd.wal import LogReader, read_log_state
from detnewton.storage.consensus.store import Put
from testing.waiting import wait_until

TIMEOUTS = ConsensusTimeouts(raft_election=5, read=30, write=30, unresponsive_member=50)


def test_missing_etcd_is_reported_with_installation_advice(monkeypatch, tmp_path):
    monkeypatch.delenv("DETNEWTON_ETCD", raising=False)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InputError, match=r"not on PATH.*apt install"):
        find_etcd()


@pytest.mark.parametrize("url", ["http://127.0.0.1:2380", "https://host", "https://host:1/path", "host:1"])
def test_peer_url_without_tls_or_port_is_refused(url):
    with pytest.raises(ValueError, match="https://HOST:PORT"):
        ReplicaConfig("a", "", url)


async def test_closing_the_log_pipe_closes_no_other_file(tmp_path):
    other_descriptors = []

    class InterleavedPipe(io.BufferedReader):
        def close(self):
            """First take the lowest free descriptor from this one on, as `open` in another thread can."""
            if not self.closed:
                other_descriptors.append(fcntl.fcntl(other_file, fcntl.F_DUPFD_CLOEXEC, self.fileno()))
            super().close()

    process = subprocess.Popen(["sh", "-c", "echo panic >&2; exit 2"], stderr=subprocess.PIPE, bufsize=0)
    process.stderr = InterleavedPipe(process.stderr)
    member = MemberProcess(process)
    with (tmp_path / "other").open("wb") as other_file:
        await member.forward_log()

    assert process.stderr.closed
    assert member.has_failed and member.describe_exit() == "etcd exited with status 2: panic"
    [other_descriptor] = other_descriptors
    assert os.path.samestat(os.fstat(other_descriptor), (tmp_path / "other").stat())
    os.close(other_descriptor)


def test_member_accepts_only_its_coordinator_and_certified_peers(start_replica_set):
    replicas = start_replica_set()
    [member] = replicas.get_members("a")
    peer_url = replicas.replicas["a"].etcd_peer_url
    listening = [connection.laddr for connection in member.net_connections() if connection.status == "LISTEN"]
    assert [f"https://{address.ip}:{address.port}" for address in listening] == [peer_url]
    assert stat.S_IMODE((replicas.directory / "a" / "consensus").stat().st_mode) == 0o700

    layout = CredentialLayout(replicas.directory / "credentials")
    tls = layout.get_tls_files(layout.get_replica_directory("b"))
    context = ssl.create_default_context(cafile=tls.ca_certificate_path)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with pytest.raises(OSError):
        opener.open(f"{peer_url}/version").close()
    context.load_cert_chain(tls.certificate_path, tls.key_path)
    with opener.open(f"{peer_url}/version") as response:
        assert b"etcdserver" in response.read()


async def test_log_state_matches_etcd_after_a_snapshot_and_a_new_segment(start_replica_set):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    directory = replicas.get_member_directory("a")
    async with open_etcd_store(directory.parent, TIMEOUTS) as store:
        for _ in range(52):
            await asyncio.gather(*(store.transact([], [Put("key", b"")]) for _ in range(100)))
        for _ in range(66):
            await store.transact([], [Put("key", bytes(1_000_000))])
        status = await store.gateway.get_status()
        members = await store.gateway.call_method("cluster/member/list", {}, dict)
    replicas.kill_replicas("abc")
    assert list(directory.glob("member/snap/*.snap")) and len(list(directory.glob("member/wal/*.wal"))) == 2

    log = read_log_state(directory)

    assert (log.cluster_id, log.member_id) == (int(members["header"]["cluster_id"]), status.header.member_id)
    assert log.voter_ids == {int(member["ID"]) for member in members["members"]}
    assert log.last_term == int(members["header"]["raft_term"])
    assert status.raft_index <= log.last_index < status.raft_index + 100
    assert status.raft_index - 100 < log.commit_index <= log.last_index


@pytest.mark.parametrize("has_snapshot", [False, True])
async def test_rejected_membership_change_adds_no_voter(start_replica_set, has_snapshot):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    directory, peer_url = replicas.get_member_directory("a"), replicas.replicas["b"].etcd_peer_url
    async with open_etcd_store(directory.parent, TIMEOUTS) as store:
        while has_snapshot and not any(directory.glob("member/snap/*.snap")):
            await asyncio.gather(*(store.transact([], [Put("key", b"")]) for _ in range(100)))

        async def is_rejected_after_commit():
            with pytest.raises(Exception, match=r"Peer URLs already exists|unhealthy cluster") as error:
                await store.gateway.call_method("cluster/member/add", {"peerURLs": [peer_url]}, dict)
            return "Peer URLs" in str(error.value)

        async with asyncio.timeout(60):
            while not await is_rejected_after_commit():
                await asyncio.sleep(0.2)
        for _ in range(2):  # Later entries make the commit index durable.
            await store.transact([], [Put("key", b"")])
        members = await store.gateway.list_members()
    replicas.kill_replicas("abc")
    assert read_log_state(directory).voter_ids == {member.member_id for member in members}


async def test_learner_catches_up_from_a_snapshot(start_replica_set):
    replicas = start_replica_set()
    async with open_etcd_store(replicas.directory / "a" / "consensus", TIMEOUTS) as store:
        while not all(any(replicas.get_member_directory(name).glob("member/snap/*.snap")) for name in "abc"):
            await asyncio.gather(*(store.transact([], []) for _ in range(100)), return_exceptions=True)
    replicas.write_version("a", 2)
    replicas.kill_replicas("b")
    replicas.start_replicas("b")
    assert replicas.read_version("b") == 2
    replicas.kill_replicas("abc")
    logs = [read_log_state(replicas.get_member_directory(name)) for name in "abc"]
    assert logs[1].voter_ids == {log.member_id for log in logs}
    assert logs[1].last_index > 5000


def test_repeated_read_of_a_log_decodes_only_the_appended_records(start_replica_set, monkeypatch):
    replicas = start_replica_set(timeouts=TIMEOUTS)
    directory = replicas.get_member_directory("a")
    reader = LogReader(directory)

    def try_read():
        with contextlib.suppress(ValueError):  # The member may be in the middle of a write.
            return reader.read_state()

    first = wait_until(try_read)
    replicas.write_version("a", 2)
    replicas.kill_replicas("abc")
    expected = read_log_state(directory)

    monkeypatch.delattr("detnewton.storage.consensus.etcd.wal._read_whole_state")
    for state in reader.read_state(), reader.read_state():
        assert (state.position, state.commit_index) == (expected.position, expected.commit_index)
    assert expected.position > first.position


def test_interrupted_write_ends_the_log_but_other_damage_is_reported(start_replica_set):
    replicas = start_replica_set()
    assert replicas.retry_call("a", "write_value", key="key", value="x" * 5000)
    replicas.kill_replicas("abc")
    directory = replicas.get_member_directory("a")
    [path] = directory.glob("member/wal/*.wal")
    complete = read_log_state(directory)
    offset = path.read_bytes().index(b"x" * 5000) + 2000

    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"y", offset)
        with pytest.raises(ValueError, match="does not match its checksum"):
            read_log_state(directory)
        os.pwrite(file.fileno(), bytes(1024), offset)
        torn = read_log_state(directory)
        file.truncate(offset)
    assert read_log_state(directory) == torn
    assert torn.last_index < complete.last_index
