"""Real hubs, relays and workers in one event loop, on loopback sockets with TLS."""

import asyncio
import contextlib

import numpy as np
import pytest
from aiohttp import web
from msgspec.json import encode

from detnewton.api import Health
from detnewton.cluster.ports import PortReservations
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.formats.codec import compute_digest
from detnewton.formats.settings import DataSettings
from detnewton.nodes.relay.process import serve_relay
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.uplink import Uplink
from detnewton.nodes.worker.service import Worker
from detnewton.nodes.worker.shard_host import ShardHost
from detnewton.nodes.worker.state import StateStore
from detnewton.retrain.messages import (
    Announcement,
    Assignment,
    Contribution,
    RoundRequest,
    RoundTag,
    ShardSummary,
    Submission,
)
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import load_replica_credentials, load_worker_credentials
from detnewton.security.http import create_session
from detnewton.security.tls import create_server_context
from tests.support.waiting import wait_until_async


def build_assignment(epoch=1, snapshot="hour-0", **settings):
    return Assignment(retrain_id="retrain", epoch=epoch, snapshot=snapshot, data_settings=DataSettings(**settings))


def build_request(round_number=1, *, epoch=1, dimension=3, is_pooled=False, reference_blob=None, task=b"task"):
    return RoundRequest(
        tag=RoundTag("retrain", round_number, epoch, "digest"),
        is_pooled=is_pooled,
        dimension=dimension,
        reference_digest=reference_blob and compute_digest(reference_blob),
        task=task,
    )


def build_contribution(shard, worker, value_count=3):
    return Contribution(shard, worker, np.ones(1), np.ones(value_count), np.ones(1), np.ones(1))


class RecordingReplica:
    """A hub whose listener records its events. `handle` decides each message's rejections."""

    def __init__(self, verifier, **hub_options):
        self.hub = Hub(verifier, self, **hub_options)
        self.events = []
        self.messages = []
        self.handle = lambda message: []

    def handle_connect(self, worker):
        self.events.append(("connect", worker.worker))

    def handle_disconnect(self, worker):
        self.events.append(("disconnect", worker.worker))

    def handle_message(self, message):
        self.messages.append(message)
        return self.handle(message)

    def get_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def get_routes(self):
        return {worker.worker: worker.relay for worker in self.hub.get_workers()}


class ScriptedWorker:
    """Announces itself on every assignment, and submits only when told to."""

    def __init__(self, shard, worker, **uplink_options):
        self.shard, self.worker = shard, worker
        self.uplink = Uplink(self, **uplink_options)
        self.assignment = self.request = self.reference_blob = self.preload = None
        self.assignments, self.rejections = [], []
        self.opened_link_count = 0

    def handle_link_opened(self, link):
        self.opened_link_count += 1

    def handle_link_closed(self):
        pass

    def handle_assignment(self, assignment):
        self.assignment, self.request = assignment, None
        self.assignments.append(assignment)
        if assignment:
            summary = ShardSummary(
                fingerprint="",
                feature_names=[],
                **dict.fromkeys(["row_count", "training_row_count"], 1),
                **dict.fromkeys(["weight_sum", "training_weight_sum", "click_weight_sum", "offset_mean"], 1.0),
                **dict.fromkeys(["means", "variances", "click_means", "minima", "maxima"], np.zeros(0)),
            )
            self.uplink.send_message(
                Announcement(retrain_id="retrain", shard=self.shard, worker=self.worker, site="", summary=summary)
            )

    def handle_request(self, request, reference_blob):
        self.request, self.reference_blob = request, reference_blob

    def handle_preload(self, preload):
        self.preload = preload

    def handle_rejection(self, rejection):
        self.rejections.append(rejection)

    def submit(self, hessian=None, tag=None):
        contributions = [build_contribution(self.shard, self.worker)]
        self.uplink.send_message(Submission(tag=tag or self.request.tag, contributions=contributions, hessian=hessian))

    async def wait_for_request(self, request):
        await wait_until_async(lambda: self.request and self.request.tag == request.tag)


class Network(contextlib.AsyncExitStack):
    """Starts nodes with credentials of one deployment, and stops them on exit. Each node has a `stop` coroutine."""

    def __init__(self, directory):
        super().__init__()
        self.security = SecurityConfig(directory=str(directory / "credentials"))
        create_credentials(self.security.directory, replicas={"replica": ["127.0.0.1"]})
        self.replica_credentials = load_replica_credentials(self.security, "replica")
        self._ports = self.enter_context(PortReservations())

    async def start_replica(self, replica_type=RecordingReplica, **hub_options):
        replica = replica_type(self.replica_credentials.verifier, **hub_options)
        application = web.Application()
        replica.hub.add_routes(application)
        replica.health = {"is_leader": False, "has_live_leader": False}
        replica.probe_count = 0

        async def report_health(_request):
            replica.probe_count += 1
            return web.Response(
                body=encode(Health(replica="", is_ready=True, reason="", latest_version=None, **replica.health))
            )

        application.router.add_get("/healthz", report_health)
        runner = web.AppRunner(application)
        await runner.setup()
        self.push_async_callback(runner.cleanup)
        context = create_server_context(self.replica_credentials.tls, "127.0.0.1")
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
        replica.url, replica.stop = f"https://127.0.0.1:{runner.addresses[0][1]}", runner.cleanup
        return replica

    def start_relay(self, name, replica_urls):
        """Return the relay's URL and its `stop` coroutine function."""
        issue_credentials(self.security.directory, relays={name: ["127.0.0.1"]})
        config = RelayConfig(name=name, site="site", port=self._ports.reserve_free_port())
        return config.get_url(tls=True), self.start_task(serve_relay(config, self.security, replica_urls))

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)

        async def stop_task():
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

        self.push_async_callback(stop_task)
        return stop_task

    def issue_worker_token(self, name, shard):
        issue_credentials(self.security.directory, workers={name: [shard]})
        return load_worker_credentials(self.security, name).token

    def open_session(self, token):
        session = create_session(token, self.replica_credentials.tls.ca_certificate_path, [])
        self.push_async_callback(session.close)
        return session

    def start_scripted_worker(self, name, replica_urls, relay_urls=(), shard=None, **uplink_options):
        worker = ScriptedWorker(shard or name, name, **uplink_options)
        worker.stop = self._connect_uplink(worker.uplink, name, worker.shard, replica_urls, relay_urls)
        return worker

    def start_worker(self, shard, data_directory, replica_urls, relay_urls=(), name=None, preload=None):
        name = name or shard
        host = ShardHost(shard, name, str(data_directory), StateStore(None, shard, name), thread_count=1)
        worker = Worker(host, "site", preload)
        self.start_task(worker.run())
        worker.stop = self._connect_uplink(worker.uplink, name, shard, replica_urls, relay_urls)
        return worker

    def _connect_uplink(self, uplink, name, shard, replica_urls, relay_urls):
        dialer = Dialer(self.open_session(self.issue_worker_token(name, shard)), uplink, "site")
        if relay_urls:
            return self.start_task(dialer.connect_relays(relay_urls, replica_urls))
        return self.start_task(dialer.connect_replicas(replica_urls))


@pytest.fixture
async def network(tmp_path):
    async with Network(tmp_path) as network:
        yield network
