"""A process that runs only consensus, with an HTTP interface for tests.

Usage: replica_process.py CONFIG_JSON NAME DATA_DIRECTORY CREDENTIAL_DIRECTORY
"""

import asyncio
import logging
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from detnewton.concurrency.tasks import run_in_background
from detnewton.config.consensus import ConsensusConfig
from detnewton.security.credentials import CredentialLayout
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.recovery.creation import collect_process_ids, find_bootstrap_problem, has_history
from detnewton.storage.consensus.recovery.peers import Peers
from detnewton.storage.consensus.recovery.reconfiguration import ChangeDelayedError
from detnewton.storage.consensus.service import open_consensus
from detnewton.storage.consensus.store import Put, StoreError, ValueEquals


class Replica:
    def __init__(self, consensus, config):
        self.consensus, self.config = consensus, config
        self.leadership = self.separation = None
        self.resignation = asyncio.Event()

    async def campaign_forever(self):
        while True:
            async with self.consensus.election.acquire_leadership() as self.leadership:
                self.resignation = asyncio.Event()
                waiters = [asyncio.ensure_future(event.wait()) for event in (self.leadership.lost, self.resignation)]
                await asyncio.wait(waiters, return_when=asyncio.FIRST_COMPLETED)
                self.leadership = None
                if self.separation:
                    self.separation.cancel()

    async def get_state(self):
        epoch, fence = (self.leadership.epoch, self.leadership.fence.value.decode()) if self.leadership else (0, "")
        return {"problem": self.consensus.problem, "epoch": epoch, "fence": fence, "urls": self.consensus.peer_urls}

    async def read_value(self, key):
        entry = await self.consensus.store.get(key)
        return entry and entry.value.decode()

    async def list_keys(self, prefix):
        return [entry.key for entry in await self.consensus.store.get_range(prefix)]

    async def write_value(self, key, value, fence=None):
        conditions = [ValueEquals("consensus/leader", fence.encode())] if fence else []
        return await self.consensus.store.transact(conditions, [Put(key, value.encode())]) is not None

    async def resign_leadership(self, successor=""):
        self.consensus.election.successor = successor
        self.resignation.set()

    async def separate_leaders(self):
        if self.separation:
            self.separation.cancel()
        self.separation = asyncio.create_task(self.consensus.separate_leaders(asyncio.Lock))

    async def bootstrap(self):
        """Make one attempt of `detnewton bootstrap`. Return whether a replica has a history, or will create one."""
        names, reports = await self.consensus.bootstrapper.collect_reports()
        if find_bootstrap_problem(names, reports):
            return any(map(has_history, reports.values()))
        await self.consensus.bootstrapper.create_history(collect_process_ids(reports))
        return True

    async def force_recovery(self):
        self.consensus.force_recovery()

    async def apply_configured_replicas(self):
        """Make one step of `replica apply` if this replica leads. Return whether the configured set is in effect."""
        reconfiguration = self.consensus.reconfiguration
        with suppress(ChangeDelayedError):
            if leadership := self.leadership:
                if (membership := await reconfiguration.plan_change(self.config.replicas, ())) is None:
                    return True
                await reconfiguration.confirm_voters()
                await reconfiguration.commit_change(membership, leadership.fence)
        return False

    async def block_event_loop(self, seconds):
        time.sleep(seconds)

    async def handle_request(self, request):
        try:
            return web.json_response(await getattr(self, request.match_info["method"])(**await request.json()))
        except StoreError as error:
            return web.Response(status=503, text=f"{type(error).__name__}: {error}")


def install_eviction_exemptions(directory):
    """Never evict a replica for which `directory` has the file NAME.exempt."""
    list_silent_names = Peers.list_silent_names
    Peers.list_silent_names = lambda peers: [
        name for name in list_silent_names(peers) if not (directory / f"{name}.exempt").exists()
    ]


def install_readiness_delay(data_directory):
    """While the file NAME.delayed exists, keep a verified member from becoming ready, and create NAME.verified."""
    record_data_release = EtcdMember.record_data_release

    def record_after_delay(member):
        while data_directory.with_suffix(".delayed").exists():
            data_directory.with_suffix(".verified").touch()
            time.sleep(0.02)
        record_data_release(member)

    EtcdMember.record_data_release = record_after_delay


async def run_replica(config, name, data_directory, layout):
    async def repair_archive(is_forced):
        """A test delays the repair by creating a file."""
        while data_directory.with_suffix(".repairing").exists() and not is_forced:
            await asyncio.sleep(0.02)

    stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    certificates = layout.get_tls_files(layout.get_replica_directory(name))
    async with (
        aiohttp.ClientSession() as session,
        open_consensus(
            config,
            name,
            data_directory,
            session=session,
            certificates=certificates,
            before_voting=repair_archive,
            read_configured_names=lambda: [replica.name for replica in config.replicas],
        ) as consensus,
    ):
        replica = Replica(consensus, config)
        application = web.Application()
        application.add_routes([*consensus.routes, web.post("/test/{method}", replica.handle_request)])
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", urlsplit(config.get_replica(name).url).port).start()
        async with run_in_background(replica.campaign_forever()):
            await stopped.wait()


if __name__ == "__main__":
    config_json, name, data_directory, credential_directory = sys.argv[1:]
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(message)s")
    config = msgspec.json.decode(config_json, type=ConsensusConfig)
    install_eviction_exemptions(Path(data_directory).parent)
    install_readiness_delay(Path(data_directory))
    uvloop.run(run_replica(config, name, Path(data_directory), CredentialLayout(credential_directory)))
