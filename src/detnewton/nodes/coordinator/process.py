"""The replica process."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from detnewton.config.deployment import DeploymentConfig, load_config
from detnewton.nodes.coordinator.http.application import create_application
from detnewton.nodes.coordinator.http.listener import serve_http
from detnewton.nodes.coordinator.leadership.leader import Leader
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.replica_set import (
    follow_replica_set,
)
from detnewton.nodes.transport.heap import HeapRetention
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.observability.logs import LogFormat, configure_logging
from detnewton.observability.metrics import CoordinatorMetrics
from detnewton.security.certificates import read_expiry_time
from detnewton.security.credentials import load_replica_credentials
from detnewton.security.http import create_peer_session
from detnewton.security.tls import create_server_context
from detnewton.storage.backup.operations import check_restore_finished
from detnewton.storage.consensus.bootstrap import SqliteBootstrapper
from detnewton.storage.consensus.service import open_consensus
from detnewton.storage.log.replica_list import ReplicaList
from detnewton.storage.log.service import History

logger = logging.getLogger(__name__)


def run_coordinator(
    config: DeploymentConfig, name: str, *, force_recovery: bool = False, config_path: Path | None = None
) -> None:
    """Run the replica `name` until SIGINT or SIGTERM.

    `force_recovery` lets it proceed without proof that the disks present are current, which can lose saved versions.
    `config_path` is the file from which the replica's next start will read `config`.
    """
    configure_logging(name, config.logging.level, LogFormat(config.logging.format))
    raise_descriptor_limit()
    run_until_signal(_run_replica(config, name, force_recovery, config_path, HeapRetention()))
    logger.info("stopped")


async def _run_replica(
    config: DeploymentConfig, name: str, force_recovery: bool, config_path: Path | None, heap: HeapRetention
) -> None:
    async with open_replica(config, name, config_path) as replica:
        replica.leader.hub.on_id_rounds = heap.set_needed
        if force_recovery:
            replica.consensus.force_recovery()
        # With several replicas, consensus does the same before its member votes.
        if isinstance(replica.consensus.bootstrapper, SqliteBootstrapper):
            await replica.consensus.bootstrapper.wait_for_history()
            await replica.history.catch_up(force=force_recovery)
        await replica.run()


@asynccontextmanager
async def open_replica(config: DeploymentConfig, name: str, config_path: Path | None = None) -> AsyncIterator[Replica]:
    """Open the replica's files and serve HTTP. It recovers and takes part in the cluster during `Replica.run`."""
    identity = config.get_coordinator(name)
    check_restore_finished(identity.data_directory)
    host, port = identity.get_listen_address()
    credentials = load_replica_credentials(config.security, name)
    ssl_context = create_server_context(credentials.tls, host)

    def read_configured_names() -> list[str]:
        return [item.name for item in (load_config(config_path) if config_path else config).coordinators]

    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(create_peer_session(credentials, config.get_replica_urls()))
        # Consensus locks the data directory, so the history is opened second, and its first use waits for that.
        opened_history: asyncio.Future[History] = asyncio.get_running_loop().create_future()

        async def catch_up_history(force: bool) -> None:
            await (await asyncio.shield(opened_history)).catch_up(force=force)

        consensus = await stack.enter_async_context(
            open_consensus(
                config.get_consensus_config(),
                name,
                identity.data_directory,
                session=session,
                certificates=credentials.etcd_tls,
                before_voting=catch_up_history,
                read_configured_names=read_configured_names,
                read_archive_state=lambda: history.read_archive_state(),
            )
        )
        history = History(identity.data_directory, consensus.peer_urls, session, config.history, consensus.evictions)
        if consensus.reconfiguration:  # No wait precedes this, so no peer's report has been read yet.
            consensus.reconfiguration.membership.get_base_cluster_id = history.get_base_cluster_id
        ca_certificate = credentials.tls.ca_certificate_path.read_text() if credentials.tls else None

        async def store_replica_list() -> None:
            urls = dict(sorted({**consensus.peer_urls, name: identity.url}.items()))
            await history.store_replica_list(ReplicaList(urls=urls, ca_certificate=ca_certificate, own_name=name))

        await store_replica_list()
        opened_history.set_result(history)
        metrics = CoordinatorMetrics()
        expiry_time = read_expiry_time(credentials.etcd_tls)
        metrics.record_certificate_expiry(expiry_time)
        replica = Replica(
            config=config,
            identity=identity,
            consensus=consensus,
            history=history,
            leader=Leader(config, consensus, history, credentials.verifier, metrics),
            metrics=metrics,
            peer_session=session,
            certificate_expiry_time=expiry_time if credentials.tls else math.inf,
        )
        follow_replica_set(replica, store_replica_list)

        await stack.enter_async_context(serve_http(create_application(replica, credentials), host, port, ssl_context))
        logger.info("listening", extra={"url": identity.url})
        yield replica
