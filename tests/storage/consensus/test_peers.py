import asyncio

import pytest

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.security.http import create_session
from detnewton.storage.consensus.membership import MembershipTracker
from detnewton.storage.consensus.recovery.messages import Report
from detnewton.storage.consensus.recovery.peers import PeerError, Peers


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
