"""Handshakes between releases with different ranges of protocol versions."""

import pytest

from detnewton.formats.codec import decode_value
from detnewton.nodes.transport import negotiation


@pytest.mark.parametrize(
    ("hub_range", "client_range", "expected"),
    [
        ((8, 8), (8, 9), "8"),
        ((8, 9), (8, 8), "8"),
        ((8, 9), (7, 10), "9"),
        ((9, 10), (8, 9), "9"),
        ((8, 9), (8, "x"), "8"),
        ((8, 8), (9, 10), None),
        ((11, 12), (9, 10), None),
    ],
)
async def test_hub_selects_the_highest_common_version(network, monkeypatch, hub_range, client_range, expected):
    monkeypatch.setattr(negotiation, "MIN_PROTOCOL_VERSION", hub_range[0])
    monkeypatch.setattr(negotiation, "PROTOCOL_VERSION", hub_range[1])
    replica = await network.start_replica()
    query = {"worker": "w", "site": "east", "process": "1", "max_version": client_range[1]}
    session = network.open_session(network.issue_worker_token("w"))

    async with session.ws_connect(f"{replica.url}/v{client_range[0]}/connect", params=query) as websocket:
        assert websocket._response.headers.get(negotiation.VERSION_HEADER) == expected
        if expected is None:
            assert "it uses protocol versions 9 to 10" in decode_value(await websocket.receive_bytes(), dict)["detail"]
            assert replica.events == []
