"""Replicas in one event loop, with real sockets and directories, around one shared store."""

from contextlib import AsyncExitStack, suppress

import aiohttp
import numpy as np
from aiohttp import web
from msgspec.structs import replace

from detnewton.cluster.ports import PortReservations
from detnewton.config.history import HistoryConfig
from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import Outcome, RetrainState, RoundKind, RoundSummary
from detnewton.model import Model
from detnewton.storage.consensus.store import Put, Store, ValueEquals
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.service import History
from detnewton.training.retrain.instructions import Commit
from testing.servers import serve_application
from testing.waiting import wait_until_async

FENCE = ValueEquals("leader", b"1")
PUBLISHED = RetrainState.PUBLISHED
EXPIRING = {"record_retention_hours": 0, "maintenance_interval_seconds": 0.1}


def build_commit(version, *, state=None, retrain_id="retrain", record_bytes=1000, reference=None, seed=0):
    """Return a commit whose blobs are random bytes."""
    generator = np.random.default_rng([version, seed])
    record, checkpoint = generator.bytes(record_bytes), generator.bytes(100)
    blobs = {compute_digest(data): data for data in (record, checkpoint, reference) if data is not None}
    model = Model(
        version=version,
        snapshot="snapshot",
        feature_names=["a", "b"],
        coefficients=[generator.random(), generator.random()],
        intercept=-1.0,
        l2=1e-6,
        converged=state is not None,
        coverage=1.0,
        missing_shards=[],
        round_count=1,
        pooled_round_count=0,
        retrain_id=retrain_id,
    )
    summary = RoundSummary(
        version=version,
        retrain_id=retrain_id,
        round_number=1,
        epoch=1,
        kind=RoundKind.DETERMINANTAL,
        uses_reference=False,
        reason="",
        shards=["shard"],
        absent_shards=[],
        coverage=1.0,
        loss=0.5,
        gap_estimate=None,
        weights=None,
        rejections={},
        contribution_bytes=record_bytes,
        timings={},
        slowest_shards={},
    )
    return Commit(
        model=model,
        summary=summary,
        outcome=None if state is None else Outcome(state=state, reason=""),
        blobs=blobs,
        record_digest=compute_digest(record),
        checkpoint_digest=compute_digest(checkpoint),
        reference_digest=None if reference is None else compute_digest(reference),
        dependency_digests=list(blobs),
    )


def flip_byte(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


class InterceptedStore(Store):
    """Forwards to a real store. `on_read` and `on_transaction` receive a function that makes the request."""

    def __init__(self, store):
        self.store = store
        self.on_read = self.on_transaction = None

    async def get_many(self, keys, *, allow_stale=False):
        def send_request():
            return self.store.get_many(keys, allow_stale=allow_stale)

        return await (self.on_read(send_request) if self.on_read else send_request())

    async def get_range(self, prefix, **options):
        return await self.store.get_range(prefix, **options)

    async def _apply_transaction(self, conditions, operations):
        def send_request():
            return self.store.transact(conditions, operations)

        return await (self.on_transaction(send_request) if self.on_transaction else send_request())

    def watch_prefix(self, prefix):
        return self.store.watch_prefix(prefix)


class Replica:
    """`on_request`, if set, is awaited before each request from a peer is handled."""

    def __init__(self, name, data_directory, store, config):
        self.name = name
        self.data_directory = data_directory
        self.store = InterceptedStore(store)
        self.config = config
        self.index = VersionIndex(data_directory)
        self.peer_urls = {}
        self.on_request = None
        self.history = self.log = None
        self._stack = AsyncExitStack()
        self._ports = PortReservations()
        self.port = self._ports.reserve_free_port()
        self.url = f"http://127.0.0.1:{self.port}"

    async def serve_routes(self):
        @web.middleware
        async def intercept_request(request, handler):
            if self.on_request:
                await self.on_request(request)
            return await handler(request)

        session = await self._stack.enter_async_context(aiohttp.ClientSession())
        self.history = History(self.data_directory, self.peer_urls, session, self.config)
        application = web.Application(middlewares=[intercept_request])
        application.add_routes(self.history.get_routes())
        await serve_application(self._stack, application, self.port, shutdown_timeout=0.05, access_log=None)

    async def open_log(self):
        self.log = await self._stack.enter_async_context(self.history.open_log(self.store))

    async def start(self):
        await self.serve_routes()
        await self.history.catch_up()
        await self.open_log()

    async def stop(self):
        await self._stack.aclose()

    async def close(self):
        await self.stop()
        self._ports.close()

    async def append_commit(self, **options):
        commit = build_commit(await self.log.get_next_version(), **options)
        await self.log.append_commit(commit, FENCE)
        return commit

    def has_blobs(self, commit):
        return all(map(self.index.blobs.has_blob, commit.blobs))

    def list_other_digests(self):
        """Return the blobs on disk, except the root and the documents of the head."""
        with suppress(CorruptFileError):  # The head has advanced since the state was read.
            return self.index.blobs.list_digests() - self.index.read_document_digests(self.index.read_state().head)
        return self.index.blobs.list_digests()

    async def wait_until_complete(self, version):
        await wait_until_async(lambda: self.history.get_statistics().complete_version >= version)


async def create_replicas(directory, store, replica_count, **config):
    await store.transact([], [Put(FENCE.key, FENCE.value)])
    names = [f"replica-{index}" for index in range(replica_count)]
    replicas = [Replica(name, directory / name, store, HistoryConfig(**config)) for name in names]
    for replica in replicas:
        replica.peer_urls.update({peer.name: peer.url for peer in replicas if peer is not replica})
    return replicas


async def append_id_model(replica, content, model_name="default", state=PUBLISHED):
    commit, digest = build_commit(await replica.log.get_next_version(), state=state), compute_digest(content)
    blobs = commit.blobs | {digest: content}
    commit = replace(commit, blobs=blobs, dependency_digests=list(blobs), coefficient_digest=digest)
    await replica.log.append_commit(commit, FENCE, model_name=model_name)
    await replica.log.get_next_version()
    return commit


async def publish_versions(replica, count):
    commits = [await replica.append_commit(state=PUBLISHED, retrain_id=str(number)) for number in range(count)]
    await replica.log.confirm_head()
    return commits


async def read_documents(replica):
    await replica.log.confirm_head()
    return replica.log.get_documents()
