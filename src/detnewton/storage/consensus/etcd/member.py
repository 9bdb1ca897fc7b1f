"""The process and the data directory of this replica's etcd member."""

import asyncio
import errno
import logging
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from detnewton.concurrency.tasks import run_in_background, run_in_daemon_thread, wait_for_event, wait_for_first
from detnewton.config.consensus import ConsensusTimeouts, ReplicaConfig, get_default_listen_url
from detnewton.security.tls import TlsFiles
from detnewton.storage.consensus.binary import find_etcd
from detnewton.storage.consensus.boot_record import BootRecord
from detnewton.storage.consensus.directory import MEMBER_DIRECTORY_NAME
from detnewton.storage.consensus.etcd.gateway import SOCKET_NAME, GatewayError, open_gateway
from detnewton.storage.consensus.etcd.origin import DatabaseOrigin
from detnewton.storage.consensus.etcd.versions import EtcdRelease, read_etcd_release

logger = logging.getLogger(__name__)

_LAUNCHER_PATH = Path(__file__).with_name("launcher.py")
_RELEASE_FILE_NAME = "release.json"
_TRIAL_DIRECTORY_NAME = "trial"
_TRIAL_POLL_INTERVAL = 0.02
_REQUIRED_BYTES = 140_000_000
"""etcd preallocates two log segments of 64 MB."""


@dataclass(frozen=True, slots=True)
class InitialCluster:
    """What a member with an empty data directory needs to know."""

    peer_urls: Mapping[str, str]
    """By member name."""
    token: str | None = None
    """Determines the identifier of a new cluster. None to join an existing cluster."""


class _LogLine(msgspec.Struct):
    level: str
    msg: str
    error: str = ""


class MemberProcess:
    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        self._process = process
        self._fatal_message = ""
        self.exited = asyncio.Event()

    @property
    def has_failed(self) -> bool:
        """Whether the process ended by its own decision. A signal says nothing about its data."""
        return self.exited.is_set() and self._process.returncode >= 0

    def describe_exit(self) -> str:
        return f"etcd exited with status {self._process.returncode}: {self._fatal_message or 'no message'}"

    async def stop_gracefully(self, timeout_seconds: float) -> None:
        """On SIGTERM, a Raft leader transfers its leadership, which spares the others an election timeout."""
        self._process.terminate()
        await wait_for_event(self.exited, timeout_seconds)

    async def forward_log(self) -> None:
        """Pass etcd's output to `logger` until the process exits."""
        await run_in_daemon_thread(self._read_log_until_exit)
        self.exited.set()

    def _read_log_until_exit(self) -> None:
        # Not `connect_read_pipe`: uvloop closes that descriptor twice, and another thread may reuse it in between.
        assert self._process.stderr is not None
        with self._process.stderr as pipe:
            for line in pipe:
                self._handle_log_line(line.decode(errors="replace").rstrip())
        self._process.wait()

    def _handle_log_line(self, text: str) -> None:
        logger.debug("etcd: %s", text)
        try:
            line = msgspec.json.decode(text, type=_LogLine)
        except msgspec.DecodeError:
            # The first line of a Go panic, or a usage error. Lines that start with a date are informational.
            if not self._fatal_message and not text[:4].isdigit():
                self._fatal_message = text
            return
        if line.level in ("fatal", "panic") or line.msg == "server error":
            self._fatal_message = f"{line.msg} {line.error}".rstrip()


class EtcdMember:
    def __init__(self, replica: ReplicaConfig, timeouts: ConsensusTimeouts, directory: Path, tls: TlsFiles) -> None:
        assert replica.etcd_peer_url is not None
        self.peer_url = replica.etcd_peer_url
        self.data_directory = directory / MEMBER_DIRECTORY_NAME
        self.database_origin = DatabaseOrigin(self.data_directory)
        self.boot_record = BootRecord(replica.name)
        self.listen_url = replica.etcd_listen_url or get_default_listen_url(self.peer_url)
        self._replica = replica
        self._name = replica.name
        self._timeouts = timeouts
        self._directory = directory
        self._tls = tls
        self._executable = find_etcd()
        self._running_release: EtcdRelease | None = None

    async def read_release(self) -> EtcdRelease:
        """Return the release of the executable, which a package upgrade can replace at any time."""
        return await asyncio.to_thread(read_etcd_release, self._executable)

    def read_data_release(self) -> EtcdRelease | None:
        """Return the release that last reached a quorum with this data. etcd itself stores no patch number."""
        try:
            return msgspec.json.decode((self.data_directory / _RELEASE_FILE_NAME).read_bytes(), type=EtcdRelease)
        except (OSError, msgspec.DecodeError):
            return None

    def record_data_release(self) -> None:
        if self._running_release != self.read_data_release():
            (self.data_directory / _RELEASE_FILE_NAME).write_bytes(msgspec.json.encode(self._running_release))

    def find_start_problem(self) -> str | None:
        """Return why etcd would fail to start on this machine, whatever its data."""
        used_bytes = sum(path.stat().st_size for path in self.data_directory.glob("member/wal/*"))
        if shutil.disk_usage(self._directory).free + used_bytes < _REQUIRED_BYTES:
            return f"the disk of {self._directory} is full: etcd needs {_REQUIRED_BYTES // 10**6} MB"
        address = urlsplit(self.listen_url)
        family = socket.AF_INET6 if ":" in str(address.hostname) else socket.AF_INET
        try:
            socket.create_server((address.hostname, address.port), family=family).close()
        except OSError as error:
            return f"etcd cannot listen on {self.listen_url}: {error.strerror}"
        return None

    async def run_trial(self, start_failure: str) -> str | None:
        """Run etcd alone on an empty directory. Return why that fails, which is no fault of the data.

        It runs on this disk if that has room for a second log. The member itself needs at most one more segment.
        """
        failure = await self._run_trial_in(self._directory / _TRIAL_DIRECTORY_NAME)
        if failure and lacks_space(failure):
            if lacks_space(start_failure):
                return None if shutil.disk_usage(self._directory).free >= _REQUIRED_BYTES / 2 else start_failure
            with tempfile.TemporaryDirectory() as parent:
                return await self._run_trial_in(Path(parent) / _TRIAL_DIRECTORY_NAME) and start_failure
        return failure

    async def _run_trial_in(self, directory: Path) -> str | None:
        trial = EtcdMember(self._replica, self._timeouts, directory, self._tls)

        async def wait_for_exit(process: MemberProcess) -> str | None:
            await wait_for_event(process.exited, self._timeouts.unresponsive_member)
            return process.describe_exit() if process.exited.is_set() else "etcd does not answer"

        try:
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            async with trial.run_process(InitialCluster({self._name: self.peer_url}, secrets.token_hex())) as process:
                return await wait_for_first(wait_for_exit(process), trial._wait_for_answer())
        except OSError as error:
            return str(error)
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    async def _wait_for_answer(self) -> str | None:
        async with open_gateway(self._directory) as gateway:
            while True:
                with suppress(GatewayError):
                    await gateway.get_status()
                    return None
                await asyncio.sleep(_TRIAL_POLL_INTERVAL)

    def has_log(self) -> bool:
        return (self.data_directory / "member" / "wal").exists()

    def has_snapshot(self) -> bool:
        return any(self.data_directory.glob("member/snap/*.snap"))

    def delete_data(self) -> None:
        """The rename comes first, so that a crash cannot leave a part of the data behind."""
        deleted = self.data_directory.with_suffix(".deleted")
        shutil.rmtree(deleted, ignore_errors=True)
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory.rename(deleted))

    @asynccontextmanager
    async def run_process(self, initial_cluster: InitialCluster | None) -> AsyncIterator[MemberProcess]:
        """Run the member during the block. Without `initial_cluster`, it resumes from its data directory."""
        (self._directory / SOCKET_NAME).unlink(missing_ok=True)
        self._running_release = await self.read_release()
        flags = self._build_flags(self._running_release[1]) | self._build_cluster_flags(initial_cluster)
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        # etcd refuses to start if a variable and a flag set the same option.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
        process = subprocess.Popen(
            [sys.executable, "-I", "-S", _LAUNCHER_PATH, str(os.getpid()), self._executable, *arguments],
            cwd=self._directory,
            env=environment | {"NO_PROXY": "*"},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            process_group=0,  # Ctrl-C must reach only the coordinator, which needs the member in order to resign.
        )
        member_process = MemberProcess(process)
        try:
            async with run_in_background(member_process.forward_log()):
                yield member_process
        finally:
            process.kill()
            await asyncio.to_thread(process.wait)

    def _build_cluster_flags(self, cluster: InitialCluster | None) -> dict[str, object]:
        # With state "existing" and no peers, etcd fails if its log has vanished, instead of creating a cluster.
        cluster = cluster or InitialCluster({self._name: self.peer_url})
        return {
            "initial-cluster": ",".join(f"{name}={url}" for name, url in cluster.peer_urls.items()),
            "initial-cluster-state": "new" if cluster.token else "existing",
            "initial-cluster-token": cluster.token or "unused",
        }

    def _build_flags(self, etcd_version: int) -> dict[str, object]:
        experimental_prefix = "experimental-" if etcd_version < 6 else ""
        heartbeat_milliseconds = round(self._timeouts.raft_election * 100)
        return {
            "name": self._name,
            "data-dir": MEMBER_DIRECTORY_NAME,
            "listen-client-urls": f"unix://{SOCKET_NAME}",
            "advertise-client-urls": f"unix://{SOCKET_NAME}",
            "listen-peer-urls": self.listen_url,
            "initial-advertise-peer-urls": self.peer_url,
            "peer-cert-file": self._tls.certificate_path.absolute(),
            "peer-key-file": self._tls.key_path.absolute(),
            "peer-trusted-ca-file": self._tls.ca_certificate_path.absolute(),
            "peer-client-cert-auth": "true",
            # A peer's certificate is verified, but not matched with its source address, which NAT and proxies change.
            f"{experimental_prefix}peer-skip-client-san-verification": "true",
            "heartbeat-interval": heartbeat_milliseconds,
            "election-timeout": 10 * heartbeat_milliseconds,
            "pre-vote": "true",
            # The check refuses every membership change for 5 s after a start, and while any member is down.
            # `Admissions` keeps the quorum at a majority of the configured replicas.
            "strict-reconfig-check": "false",
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "1m",
            # etcd keeps all log entries since the last snapshot in memory.
            "snapshot-count": 5000,
            "max-wals": 2,
            "logger": "zap",
            "log-level": "warn",
            "log-outputs": "stderr",
        }


def lacks_space(failure: str) -> bool:
    return os.strerror(errno.ENOSPC).lower() in failure.lower() or "quota exceeded" in failure
