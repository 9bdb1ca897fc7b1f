"""Bad credentials and bad frames get a typed refusal, and never reach the listener."""

import aiohttp
import numpy as np
import pytest
from aiohttp import web

from detnewton.formats.codec import decode_value, encode_value
from detnewton.nodes.transport.channel import MessageOffered
from detnewton.nodes.transport.frames import (
    CONNECTION_ID_HEADER,
    AnswerOffered,
    WorkerJoined,
    WorkerLeft,
    compute_upstream_limit,
)
from detnewton.nodes.transport.negotiation import CONNECT_PATH
from detnewton.nodes.transport.transfers import PayloadOffer
from detnewton.security.authority import issue_credentials
from detnewton.security.credentials import load_relay_credentials, read_token
from detnewton.security.tls import create_server_context
from detnewton.security.tokens import Role
from detnewton.training.retrain.messages import (
    AnnouncedPart,
    Part,
    Rejection,
    RejectionReason,
    Submission,
    TransferStatus,
    WorkerIdentity,
)
from detnewton.training.scheduler.messages import WorkerProgress
from detnewton.transfer.payloads import PayloadId
from testing.servers import serve_application
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_assignment, build_contribution, build_request

TAG = build_request().tag
SHORT_OFFER = PayloadOffer(PayloadId("0" * 32, 1))
OVERSIZED_OFFER = PayloadOffer(PayloadId("0" * 32, compute_upstream_limit(0, 1) + 1))


def encode_offer(*workers, offer=SHORT_OFFER):
    parts = [AnnouncedPart(worker, 1, [0], False) for worker in workers]
    return encode_value(AnswerOffered(TAG, parts, True, offer, False))


async def open_websocket(network, replica, token):
    return await network.open_session(token).ws_connect(replica.url + CONNECT_PATH)


async def open_relay_websocket(network, replica):
    issue_credentials(network.security.directory, relays={"relay": ["127.0.0.1"]})
    return await open_websocket(network, replica, load_relay_credentials(network.security, "relay").token)


async def receive_rejections(websocket):
    payload = decode_value(await websocket.receive_bytes(), Rejection | list[Rejection])
    return [(entry.worker, entry.reason) for entry in (payload if isinstance(payload, list) else [payload])]


def encode_submission(*workers, hessian=None):
    contributions = [build_contribution(worker) for worker in workers]
    return encode_value(
        Submission(tag=TAG, contributions=contributions, parts=[Part([0])] * len(workers), hessian=hessian)
    )


async def test_other_tokens_cannot_connect(network, caplog):
    replica = await network.start_replica()
    tokens = ["", "wrong", network.replica_credentials.token]
    tokens += [read_token(network.security.directory, role) for role in (Role.OPERATOR, Role.READER)]
    for token in tokens:
        response = await network.open_session(token).get(replica.url + CONNECT_PATH)
        assert (response.status, (await response.json())["error"]) == (401, "unauthenticated")
    assert replica.hub.refusal_counts == {RejectionReason.UNAUTHORIZED: len(tokens)}
    assert replica.events == []
    assert "the token sent from 127.0.0.1 is missing, invalid, revoked" in caplog.text
    assert not any(token in caplog.text for token in tokens[2:])


@pytest.mark.parametrize(
    ("frames", "reason"),
    [
        pytest.param([b"\xc1"], RejectionReason.MALFORMED, id="invalid_messagepack"),
        pytest.param([b""], RejectionReason.MALFORMED, id="empty"),
        pytest.param([b"\x81\xa1x" + b"\x91" * 100_000], RejectionReason.MALFORMED, id="deep_nesting"),
        pytest.param([b"\xdd\xff\xff\xff\xff"], RejectionReason.MALFORMED, id="false_array_length"),
        pytest.param([b"\x81\xa4type\xa2\xff\xff"], RejectionReason.MALFORMED, id="invalid_utf8"),
        pytest.param([encode_value(build_assignment())], RejectionReason.MALFORMED, id="wrong_direction"),
        pytest.param(["text"], RejectionReason.MALFORMED, id="text_frame"),
        pytest.param([encode_submission()], RejectionReason.MALFORMED, id="no_contribution"),
        pytest.param([encode_submission("w", "w")], RejectionReason.MALFORMED, id="batch"),
        pytest.param([encode_value(MessageOffered(OVERSIZED_OFFER))], RejectionReason.OVERSIZED, id="long_message"),
        pytest.param([encode_offer("w", offer=OVERSIZED_OFFER)], RejectionReason.OVERSIZED, id="long_answer"),
        pytest.param([encode_offer()], RejectionReason.MALFORMED, id="offer_without_part"),
        pytest.param([encode_offer("w", "w")], RejectionReason.MALFORMED, id="offer_of_batch"),
        pytest.param([encode_value(TransferStatus(TAG, [], []))], RejectionReason.UNAUTHORIZED, id="relay_status"),
        pytest.param([encode_value(WorkerLeft("w"))], RejectionReason.UNAUTHORIZED, id="relay_message"),
    ],
)
async def test_bad_frame_is_refused_and_closes_only_its_connection(network, frames, reason):
    replica = await network.start_replica()
    network.start_scripted_worker("healthy", [replica.url])
    await wait_until_async(lambda: replica.events)
    websocket = await open_websocket(network, replica, network.issue_worker_token("w", "s"))
    for frame in frames:
        await (websocket.send_str if isinstance(frame, str) else websocket.send_bytes)(frame)

    assert await receive_rejections(websocket) == [("w", reason)]
    assert (await websocket.receive()).type is aiohttp.WSMsgType.CLOSE
    await wait_until_async(lambda: replica.get_routes() == {"healthy": None})
    assert replica.hub.refusal_counts == {reason: 1}
    assert replica.messages == []


async def test_oversized_frame_closes_the_connection(network):
    replica = await network.start_replica()
    websocket = await open_websocket(network, replica, network.issue_worker_token("w", "s"))
    await websocket.send_bytes(bytes(200_000))

    await wait_until_async(lambda: ("disconnect", "w") in replica.events)
    assert replica.hub.refusal_counts == {RejectionReason.OVERSIZED: 1}


async def test_worker_cannot_name_another_worker(network):
    replica = await network.start_replica()
    websocket = await open_websocket(network, replica, network.issue_worker_token("w", "s"))
    progress = WorkerProgress(retrain_id="retrain", request_digest="digest", worker="other")
    for data in (encode_submission("other"), encode_offer("other"), encode_value(progress)):
        await websocket.send_bytes(data)
        assert [reason for _, reason in await receive_rejections(websocket)] == [RejectionReason.UNAUTHORIZED]
    assert replica.messages == []


async def test_relay_speaks_only_for_workers_whose_tokens_it_presented(network):
    replica = await network.start_replica()
    websocket = await open_relay_websocket(network, replica)
    tokens = {"w": network.issue_worker_token("w", "s"), "x": network.issue_worker_token("pool:x")}
    joins = [WorkerJoined(token, name, "site", "1", 0.0) for name, token in [*tokens.items(), ("x", "invalid")]]
    await websocket.send_bytes(encode_value(joins))

    await websocket.send_bytes(encode_submission("w", "x", hessian=np.ones(6)))
    assert await receive_rejections(websocket) == [("x", "unauthorized"), ("w", "overlapping_sum")]
    assert replica.messages == []

    await websocket.send_bytes(encode_submission("w", "x"))
    assert await receive_rejections(websocket) == [("x", "unauthorized")]
    assert [entry.worker for entry in replica.messages[0].contributions] == ["w"]
    assert replica.get_routes() == {"w": "relay"}


async def test_relay_cannot_disconnect_a_direct_worker(network):
    replica = await network.start_replica()
    network.start_scripted_worker("w", [replica.url], shard="s")
    await wait_until_async(lambda: replica.events)
    websocket = await open_relay_websocket(network, replica)

    await websocket.send_bytes(encode_value(WorkerLeft("w")))
    await websocket.send_bytes(encode_submission("w"))

    assert await receive_rejections(websocket) == [("w", "unauthorized")]
    assert replica.events == [("connect", "w")]


@pytest.mark.parametrize("name", ["", "w", "west:a", "eastern:a", "east:" + "a" * 201, "east:a\n"])
async def test_pool_token_permits_no_name_outside_its_pool(network, name):
    replica = await network.start_replica()
    session = network.open_session(network.issue_worker_token("east:a"))
    response = await session.get(replica.url + CONNECT_PATH, params={"worker": name})
    assert (response.status, replica.events) == (401, [])


async def test_site_of_a_pool_worker_comes_from_its_token(network):
    replica = await network.start_replica()
    session = network.open_session(network.issue_worker_credentials("pool:a", site="east").token)
    async with session.ws_connect(replica.url + CONNECT_PATH, params={"worker": "pool:b", "site": "west"}):
        [worker] = await wait_until_async(replica.hub.get_workers)
    assert worker.identity == WorkerIdentity("pool:b", "east")


@pytest.mark.parametrize("version", [1, 9, 12])
async def test_worker_of_another_protocol_version_is_told_the_cause(network, caplog, version):
    replica = await network.start_replica()
    replica.hub.set_assignment(build_assignment())
    websocket = await network.open_session(network.issue_worker_token("w")).ws_connect(
        f"{replica.url}/v{version}/connect"
    )

    rejection = decode_value(await websocket.receive_bytes(), dict)

    assert f"'w' runs another release: it uses protocol version {version}" in rejection["detail"]
    assert (await websocket.receive()).type is aiohttp.WSMsgType.CLOSE
    assert rejection["detail"] in caplog.text
    assert replica.events == []


async def test_worker_names_the_cause_if_the_hub_lacks_its_protocol_version(network, caplog):
    context = create_server_context(network.replica_credentials.tls, "127.0.0.1")
    runner = await serve_application(network, web.Application(), ssl_context=context)

    network.start_scripted_worker("w", [f"https://127.0.0.1:{runner.addresses[0][1]}"])

    await wait_until_async(lambda: "it runs another release" in caplog.text)


async def test_data_connection_needs_the_id_and_the_token_of_its_control_connection(network):
    replica, token = await network.start_replica(), network.issue_worker_token("w")
    control = await open_websocket(network, replica, token)
    query = {"control": control._response.headers[CONNECTION_ID_HEADER], "generation": "0"}
    cases = [
        (network.issue_worker_token("other"), query, 401),
        (token, query | {"control": "unknown"}, 410),
        (token, query | {"generation": "first"}, 410),
    ]
    for case_token, parameters, expected_status in cases:
        response = await network.open_session(case_token).get(replica.url + CONNECT_PATH, params=parameters)
        assert response.status == expected_status

    data = await network.open_session(token).ws_connect(replica.url + CONNECT_PATH, params=query)
    await data.send_bytes(b"no chunk")
    assert decode_value(await control.receive_bytes(), dict) == {"type": "GenerationStarted", "generation": 1}
    assert replica.events == [("connect", "w")]


async def test_worker_with_the_token_of_a_relay_is_refused(network):
    replica = await network.start_replica()
    issue_credentials(network.security.directory, relays={"relay": ["127.0.0.1"]})
    session = network.open_session(load_relay_credentials(network.security, "relay").token)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
        await session.ws_connect(replica.url + CONNECT_PATH, params={"worker": "a", "site": "east", "process": "1"})
    assert replica.hub.refusal_counts == {RejectionReason.UNAUTHORIZED: 1}
