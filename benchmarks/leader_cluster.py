"""Real replicas, etcd and relays on loopback with TLS, traced and optionally behind a wide-area delay."""

import contextlib
import json
import multiprocessing
import os
import signal
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.leader_delay_proxy import run_delay_proxy
from benchmarks.leader_profiles import print_profile, record_profile
from benchmarks.leader_tracing import FLUSH_SECONDS, Tracer, print_timeline, read_events
from detnewton import Client
from detnewton.cluster.nodes import CoordinatorNode, RelayNode
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.cluster.state import open_state_directory
from detnewton.cluster.topology import Topology, build_config
from detnewton.config.consensus import ConsensusTimeouts
from detnewton.errors import DetnewtonError
from detnewton.nodes.transport.runtime import raise_descriptor_limit
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import CredentialLayout, read_token
from detnewton.security.tokens import Role
from testing.deployment import create_bootstrap_command

DIRECT_HOST = "127.0.0.2"
"""With a delay, the replicas listen here, and the proxy at their configured addresses. Only clients bypass it."""
JOIN_TIMEOUT_SECONDS = 120


def add_cluster_options(parser):
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--relays-per-site", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="to every replica, from relays and replicas")
    parser.add_argument("--timeline", action="store_true", help="print the leader's steps in the last retrain")
    parser.add_argument("--profile", type=Path, help="for py-spy's stacks of the leader in the last retrain")
    parser.add_argument("--timeout", type=float, default=90, help="seconds for each retrain")
    parser.add_argument("--curvature", default="auto")


@dataclass
class Measurement:
    """`LoadCluster.measure_block` sets the fields after `start_time` when its block ends."""

    start_time: float
    seconds: float = 0.0
    cpu_seconds: dict = field(default_factory=dict)
    """By the name of the process."""
    events: list = field(default_factory=list)

    def list_cpu_seconds(self, prefix):
        return [seconds for name, seconds in self.cpu_seconds.items() if name.startswith(prefix)] or [0.0]

    def list_start_times(self, name, needs_detail=False):
        events = (event for event in self.events if event.name == name and (event.detail or not needs_detail))
        return [round(event.start_time, 2) for event in events]


class RetrainResult(NamedTuple):
    measurement: Measurement
    status: object
    model: object
    """None unless the retrain was published."""

    @property
    def is_complete(self):
        return self.model is not None and self.model.coverage == 1


class LoadCluster:
    def __init__(self, stack, arguments, overrides=None):
        """`stack` ends every process and removes the directory, also after SIGTERM."""
        raise_descriptor_limit()
        threadpool_limits(1)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        self.arguments = arguments
        self.processes = {}
        self.leader = None
        """The name of the replica that led at the last `wait_for_workers`."""
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.data_directory = self.directory / "data"
        self.data_directory.mkdir()
        self.site_names = [f"site-{index}" for index in range(arguments.sites)]
        topology = Topology(
            replica_count=arguments.replicas,
            site_count=arguments.sites,
            site_names=self.site_names,
            relays_per_site=arguments.relays_per_site,
            tls=True,
            overrides=overrides or {},
        )
        state = stack.enter_context(open_state_directory(self.directory / "state"))
        ports = stack.enter_context(PortReservations())
        config = build_config(topology, state, ports, str(self.data_directory))
        self._routes = {}
        self.urls = {item.name: item.url for item in config.coordinators}
        """The replicas' URLs without the delay."""
        if arguments.round_trip_ms:
            config = replace(config, coordinators=tuple(self._add_routes(item, ports) for item in config.coordinators))
        self.config = replace(config, consensus=ConsensusTimeouts())
        self.credential_directory = state.credential_directory
        create_credentials(
            self.credential_directory,
            replicas={item.name: [HOST, DIRECT_HOST] for item in config.coordinators},
            relays={item.name: [HOST] for item in config.relays},
        )
        issue_credentials(self.credential_directory, pools={site: site for site in self.site_names})
        self.ca_file = str(CredentialLayout(self.credential_directory).ca_certificate_path)
        self.token = read_token(self.credential_directory, Role.OPERATOR)
        stack.callback(self._kill_processes)

    def _add_routes(self, coordinator, ports):
        """Return `coordinator` with listening addresses behind the proxy."""
        port, etcd_port = urlsplit(coordinator.url).port, ports.reserve_free_port()
        self._routes[HOST, port] = DIRECT_HOST, port
        self._routes[HOST, urlsplit(coordinator.etcd_peer_url).port] = HOST, etcd_port
        self.urls[coordinator.name] = coordinator.url.replace(HOST, DIRECT_HOST)
        return replace(coordinator, listen_host=DIRECT_HOST, etcd_listen_url=f"https://{HOST}:{etcd_port}")

    def start_process(self, name, target, *arguments, niceness=0):
        def run_target():
            os.nice(niceness)
            os.dup2(os.open(self.directory / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), 2)
            target(*arguments)

        self.processes[name] = multiprocessing.get_context("fork").Process(target=run_target)
        self.processes[name].start()

    def start_replica(self, name):
        def run_replica():
            Tracer(self.directory / f"{name}.trace")
            CoordinatorNode(name).run(self.config)

        self.start_process(name, run_replica)

    def start_relay(self, name):
        self.start_process(name, RelayNode(name).run, self.config)

    def start_servers(self, has_relays=True):
        if self._routes:
            self.start_process("proxy", run_delay_proxy, self._routes, self.arguments.round_trip_ms / 1000)
        for coordinator in self.config.coordinators:
            self.start_replica(coordinator.name)
        for relay in self.config.relays if has_relays else ():
            self.start_relay(relay.name)
        command = create_bootstrap_command(self.config)
        command.create_history(command.inspect_replicas())
        self.wait_for_workers(0)

    def send_signal(self, name, number):
        """Send the signal to the process and its children, such as a replica's etcd member."""
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.processes[name].pid)
            for target in [process, *process.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    target.send_signal(number)
        if number == signal.SIGKILL:
            self.processes.pop(name).join()

    def _kill_processes(self):
        for name in list(self.processes):
            self.send_signal(name, signal.SIGKILL)

    def create_client(self, **options):
        """The client tries the leader first, as one in the leader's site would."""
        names = sorted(self.urls, key=lambda name: name != self.leader)
        return Client([self.urls[name] for name in names], self.token, ca_file=self.ca_file, **options)

    def wait_for_workers(self, count):
        """Wait until every replica is ready, and the leader has `count` workers."""
        client, deadline = self.create_client(timeout_seconds=5), time.monotonic() + JOIN_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(DetnewtonError):
                status = client.get_status()
                if status.leader and all(item.is_ready for item in status.replicas) and len(status.workers) >= count:
                    self.leader = status.leader
                    return
            time.sleep(0.3)
        raise TimeoutError(f"no leader with {count} workers after {JOIN_TIMEOUT_SECONDS} s; {self.describe_warnings()}")

    def read_cpu_seconds(self):
        cpu_seconds = {}
        for name, process in self.processes.copy().items():
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_seconds[name] = sum(psutil.Process(process.pid).cpu_times()[:2])
        return cpu_seconds

    def read_peak_megabytes(self, prefix):
        """Return the largest peak resident size among the running processes whose names start with `prefix`."""
        lines = []
        for name, process in self.processes.copy().items():
            with contextlib.suppress(OSError):  # A fault may end the process.
                lines += Path(f"/proc/{process.pid}/status").read_text().splitlines() if name.startswith(prefix) else []
        return max((1024 * int(line.split()[1]) / 1e6 for line in lines if line.startswith("VmHWM:")), default=0)

    def describe_warnings(self):
        """Return the nodes' most frequent warnings, and the last lines of their other output."""
        warnings, other_lines = Counter(), []
        for line in (self.directory / "log").read_text().splitlines():
            if not (line.startswith("{") and line.endswith("}")):
                other_lines.append(line[:200])
                continue
            record = json.loads(line)
            if record["level"] != "info" and not record["message"].startswith("cannot connect"):
                warnings[f"{record['message'][:200]} {str(record.get('reason', ''))[:200]}"] += 1
        return f"warnings: {warnings.most_common(8)} {other_lines[-4:]}"

    @contextlib.contextmanager
    def measure_block(self, pause_seconds, is_last=False):
        """Yield a `Measurement` of the block. `pause_seconds` then lets the leader finish its background work."""
        profile_path = is_last and self.arguments.profile
        with contextlib.ExitStack() as stack:
            if profile_path:
                stack.enter_context(record_profile(self.processes[self.leader].pid, profile_path))
            start_cpu_seconds = self.read_cpu_seconds()
            measurement = Measurement(time.monotonic())
            yield measurement
            end_time = time.monotonic()
            measurement.seconds = end_time - measurement.start_time
            for name, seconds in self.read_cpu_seconds().items():  # A restarted process counts from 0 again.
                measurement.cpu_seconds[name] = max(seconds - start_cpu_seconds.get(name, 0.0), 0.0)
        time.sleep(max(pause_seconds, FLUSH_SECONDS))
        measurement.events = read_events(self.directory, measurement.start_time, end_time)
        if is_last and self.arguments.timeline:
            print_timeline(measurement.events)
        if profile_path:
            print_profile(profile_path)

    def run_retrain(self, snapshot, pause_seconds, is_last=False, on_submit=None, **settings):
        """Measure from the request until the client has read the model. `on_submit` receives the start time."""
        client = self.create_client()
        with self.measure_block(pause_seconds, is_last) as measurement:
            if on_submit:
                on_submit(measurement.start_time)
            retrain_id = client.submit_retrain(snapshot, curvature=self.arguments.curvature, **settings)
            status = client.wait_for_retrain(retrain_id, timeout_seconds=self.arguments.timeout)
            model = client.get_model() if status.state == "published" else None
        return RetrainResult(measurement, status, model)

    def describe_retrain(self, result):
        measurement, status, model = result
        problem = "" if result.is_complete else f" (coverage {model and model.coverage}: {status.reason[:200]})"
        replica_seconds = measurement.list_cpu_seconds("replica")
        stall_seconds = max((event.seconds for event in measurement.events if event.name == "stall"), default=0)
        return (
            f"{status.snapshot}: {status.state} {measurement.seconds:.2f} s, {status.round_count} rounds{problem}; "
            f"assignment {measurement.list_start_times('Hub.set_assignment', needs_detail=True)}, "
            f"requests {measurement.list_start_times('Hub.set_request', needs_detail=True)}, "
            f"closes {measurement.list_start_times('RetrainMachine._close_round')}; "
            f"{sum(event.is_commit for event in measurement.events)} commits; "
            f"CPU s: leader {max(replica_seconds):.2f}, follower {min(replica_seconds):.2f}, "
            f"relay {max(measurement.list_cpu_seconds('relay')):.2f}, "
            f"workers {sum(measurement.list_cpu_seconds('worker')):.1f}; stall {stall_seconds:.2f} s; "
            f"peak MB: replica {self.read_peak_megabytes('replica'):.0f}, relay {self.read_peak_megabytes('relay'):.0f}"
        )
