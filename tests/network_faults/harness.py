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
from detnewton.datasets.listing import DataLocation
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.nodes.relay.process import serve_relay
from detnewton.nodes.transport.dialer import Dialer, HandshakeRequest
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.uplink import Uplink
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.service import WorkerService
from detnewton.optimizer.task import Contribution, RoundTask
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import load_replica_credentials, load_worker_credentials
from detnewton.security.http import create_session
from detnewton.security.tls import create_server_context
from detnewton.training.retrain.messages import Assignment, Part, RoundRequest, RoundTag, Submission
from detnewton.training.scheduler.messages import Allocation, FileInventory, Inventory, Task, TaskRole, WorkerProgress
from testing.servers import serve_application
from testing.waiting import wait_until_async


def build_assignment(epoch=1, snapshot="hour-0", **settings):
    return Assignment(retrain_id="retrain", epoch=epoch, snapshots=[snapshot], data_settings=DataSettings(**settings))


def build_allocation(worker, split_indices, number=1, epoch=1):
    splits = {
        index: Split(
            FileEntry(0, f"region=east/{index}", f"region=east/part-{index:05}-{'0' * 36}.c000.snappy.parquet", 1, True)
        )
        for index in split_indices
    }
    tasks = [Task(index, number, TaskRole.PRIMARY, 0, index, split) for index, split in splits.items()]
    return Allocation(worker=worker, number=number, layout_id=f"layout-{epoch}", request_digest="digest", tasks=tasks)


def build_inventory(worker, files=None, **fields):
    return Inventory(
        retrain_id="retrain",
        assignment_number=0,
        worker=worker,
        file_inventories=[FileInventory() if files is None else FileInventory.pack_files(files, False, "digest")],
        **fields,
    )


def build_request(
    round_number=1,
    *,
    epoch=1,
    dimension=3,
    is_pooled=False,
    is_start=False,
    reference_blob=None,
    hessian_senders=(),
    digest="digest",
):
    point = np.zeros(dimension)
    task = RoundTask(
        kind=RoundKind.POOLED if is_pooled else RoundKind.DETERMINANTAL,
        candidates=[point],
        base=None if is_start else point,
        hessian_senders=list(hessian_senders),
    )
    return RoundRequest(
        tag=RoundTag("retrain", round_number, epoch, digest),
        dimension=dimension,
        reference_digest=reference_blob and compute_digest(reference_blob),
        task=encode_value(task),
    )


def build_contribution(worker, part_number=1, value_count=3):
    return Contribution(worker, part_number, np.ones(value_count), *[np.ones(1)] * 4)


class RecordingReplica:
    """A hub whose listener records its events. `handle` decides each message's rejections."""

    def __init__(self, verifier, **hub_options):
        self.hub = Hub(verifier, self, **hub_options)
        self.events = []
        self.messages = []
        self.handle = lambda message: []

    def handle_connect(self, worker):
        self.events.append(("connect", worker.identity.name))

    def handle_disconnect(self, worker):
        self.events.append(("disconnect", worker.identity.name))

    def handle_message(self, message):
        self.messages.append(message)
        return self.handle(message)

    def get_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]

    def get_routes(self):
        return {worker.identity.name: worker.relay for worker in self.hub.get_workers()}


class ScriptedWorker:
    """Sends its inventory on every assignment, and submits only when told to."""

    def __init__(self, worker, **uplink_options):
        self.worker = worker
        self.uplink = Uplink(self, **uplink_options)
        self.assignment = self.allocation = self.request = self.reference_blob = self.preload = None
        self.assignments, self.rejections, self.acknowledgements = [], [], []
        self.opened_link_count = 0

    def handle_link_opened(self, link):
        self.opened_link_count += 1

    def handle_link_closed(self):
        pass

    def handle_assignment(self, assignment, slot=""):
        self.assignment, self.allocation, self.request = assignment, None, None
        self.assignments.append(assignment)
        if assignment:
            self.uplink.send_message(build_inventory(self.worker))

    def handle_allocation(self, allocation):
        self.allocation = allocation

    def handle_request(self, request, reference_blob, slot=""):
        self.request, self.reference_blob = request, reference_blob

    def handle_preload(self, preload):
        self.preload = preload

    def handle_rejection(self, rejection):
        self.rejections.append(rejection)

    def handle_acknowledgement(self, acknowledgement):
        self.acknowledgements.append(acknowledgement)

    def report_progress(self, **fields):
        self.uplink.send_message(
            WorkerProgress(retrain_id="retrain", request_digest="digest", worker=self.worker, **fields)
        )

    def submit(self, hessian=None, tag=None, is_repeat=False):
        part = Part([task.index for task in self.allocation.tasks] if self.allocation else [])
        contributions = [build_contribution(self.worker, self.allocation.number if self.allocation else 0)]
        self.uplink.send_message(
            Submission(tag=tag or self.request.tag, contributions=contributions, parts=[part], hessian=hessian),
            is_repeat,
        )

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
        context = create_server_context(self.replica_credentials.tls, "127.0.0.1")
        runner = await serve_application(self, application, ssl_context=context)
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

    def issue_worker_credentials(self, name, shard=None, site="site"):
        """Return a shard's credentials or, for a `name` of the form POOL:WORKER, those of a pool's worker."""
        name, _, worker_name = name.partition(":")
        options = {"pools": {name: site}} if worker_name else {"workers": {name: [shard or name]}}
        issue_credentials(self.security.directory, **options)
        return load_worker_credentials(self.security, name, worker_name=worker_name or None, site=site)

    def issue_worker_token(self, name, shard=None):
        return self.issue_worker_credentials(name, shard).token

    def open_session(self, token):
        session = create_session(token, self.replica_credentials.tls.ca_certificate_path, [], HandshakeRequest)
        self.push_async_callback(session.close)
        return session

    def start_scripted_worker(self, name, replica_urls, relay_urls=(), shard=None, site="site", **uplink_options):
        worker, credentials = ScriptedWorker(name, **uplink_options), self.issue_worker_credentials(name, shard, site)
        worker.stop = self.connect_uplink(worker.uplink, credentials, replica_urls, relay_urls)
        return worker

    def start_worker(self, name, data_directory, replica_urls, relay_urls=(), shard=None):
        credentials = self.issue_worker_credentials(name, shard)
        worker = WorkerService(Storage(DataLocation(str(data_directory)), credentials.identity, "_SUCCESS"), 10**9, 1)
        self.start_task(worker.run())
        worker.stop = self.connect_uplink(worker.uplink, credentials, replica_urls, relay_urls)
        return worker

    def connect_uplink(self, uplink, credentials, replica_urls, relay_urls=()):
        """Return the `stop` coroutine function."""
        dialer = Dialer(self.open_session(credentials.token), uplink, credentials.identity)
        if relay_urls:
            return self.start_task(dialer.connect_relays(relay_urls, replica_urls))
        return self.start_task(dialer.connect_replicas(replica_urls))


@pytest.fixture
async def network(tmp_path):
    async with Network(tmp_path) as network:
        yield network
