import asyncio
from contextlib import asynccontextmanager
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.security.http import create_session
from detnewton.storage.consensus.membership import Membership, MembershipTracker
from detnewton.storage.consensus.recovery.messages import Phase, Report
from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX, PeerError, Peers
from detnewton.storage.consensus.recovery.routes import build_routes


async def test_error_after_an_invalid_response_does_not_contain_the_token(tmp_path):
    """The message becomes the replica's `reason`, which /healthz returns without authentication."""

    async def send_invalid_response(reader, writer):
        await reader.readuntil(b"}")
        writer.write(b"not HTTP\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(send_invalid_response, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        replicas = tuple(ReplicaConfig(name, url, f"https://127.0.0.1:{port}") for port, name in enumerate("abc", 1))
        async with create_session("secret-token", None, [url]) as session:
            peers = Peers(config := ConsensusConfig(replicas), "a", session, MembershipTracker(config, tmp_path))
            with pytest.raises(PeerError, match="b did not answer report") as raised:
                await peers.call_peer("b", "report", peers.caller, Report, 30)
    assert "secret-token" not in str(raised.value)


@asynccontextmanager
async def serve_reports(names, build_report):
    """Yield a session, and replicas with `names` that all answer with `build_report()`."""

    async def send_report(_):
        return web.json_response(body=msgspec.json.encode(build_report()))

    application = web.Application()
    application.add_routes([web.post(f"{ROUTE_PREFIX}report", send_report)])
    async with TestServer(application) as server, aiohttp.ClientSession() as session:
        url = str(server.make_url(""))
        replicas = tuple(ReplicaConfig(name, url, f"https://127.0.0.1:{port}") for port, name in enumerate(names, 1))
        yield session, replicas


@pytest.mark.parametrize(("has_read_store", "expected_names"), [(False, "abd"), (True, "abc")])
async def test_outside_replica_does_not_replace_the_membership_of_the_store(tmp_path, has_read_store, expected_names):
    """It may have kept running since before a restore, which resets the generation."""

    def build_report():
        return Report("d", "", Phase.VOTING, membership=Membership((*replicas[:2], replicas[3]), generation=3))

    async with serve_reports("abcd", build_report) as (session, replicas):
        membership = MembershipTracker(config := ConsensusConfig(replicas[:3]), tmp_path)
        membership.has_read_store = has_read_store
        assert await Peers(config, "a", session, membership).fetch_outside_report(replicas[3])
    assert membership.current.list_names() == list(expected_names)


@pytest.mark.parametrize(("own_id", "expected_names"), [("initial", "abc"), ("restored-", "abcde"), ("", "abcde")])
async def test_restored_replica_keeps_no_membership_of_an_earlier_history(tmp_path, own_id, expected_names):
    """`c` has run since five replicas became three. The empty disk copies a restored history after its report."""

    def build_report():
        return Report("c", "", Phase.VOTING, membership=survivor.build_reported_membership())

    async with serve_reports("abcde", build_report) as (session, replicas):
        survivor = MembershipTracker(config := ConsensusConfig(replicas), tmp_path / "c")
        survivor.get_base_cluster_id = lambda: "initial"
        survivor.adopt_membership(Membership(replicas[:3], generation=3))
        membership = MembershipTracker(config, tmp_path)
        membership.get_base_cluster_id = lambda: own_id
        assert await Peers(config, "a", session, membership).fetch_report("c")
    membership.write_file()
    if not own_id:
        membership.get_base_cluster_id = lambda: "restored-"
        membership.discard_foreign_membership()
    assert membership.current.list_names() == list(expected_names)
    assert MembershipTracker(config, tmp_path).current.list_names() == list(expected_names)


@pytest.mark.parametrize(("own_id", "expected_names"), [("", "abc"), ("initial", "abc"), ("restored-", "cde")])
async def test_sent_membership_is_adopted_only_within_its_history(tmp_path, own_id, expected_names):
    """The leader `a` sends its set to `c`, whose configuration names two other replicas."""

    async def read_report():
        return Report("c", "", Phase.WAITING)

    async with serve_reports("abcde", None) as (session, replicas):
        receiver = MembershipTracker(config := ConsensusConfig(replicas[2:]), tmp_path / "c")
        receiver.get_base_cluster_id = lambda: own_id
        application = web.Application()
        application.add_routes(
            build_routes(read_report, list, Mock(), Mock(), Mock(), Peers(config, "c", session, receiver), 30)
        )
        sender = MembershipTracker(config := ConsensusConfig(replicas[:3]), tmp_path / "a")
        sender.get_base_cluster_id = lambda: "initial"
        sender.adopt_membership(Membership(replicas[:3], generation=1))
        async with TestServer(application) as server:
            target = msgspec.structs.replace(replicas[2], url=str(server.make_url("")))
            assert await Peers(config, "a", session, sender).fetch_outside_report(target, sends_membership=True)
    assert receiver.current.list_names() == list(expected_names)
