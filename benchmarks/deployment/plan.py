"""A benchmark deployment's plan: the nodes on each machine, and which machines hold each file."""

import contextlib
import json
import time
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from detnewton import Client
from detnewton.cluster.bootstrap import BootstrapCommand, HistoryExistsError
from detnewton.config.deployment import load_config
from detnewton.datasets.synthetic.spec import FileLayout, Layout, ShardSizes, SyntheticSpec
from detnewton.security.credentials import read_token
from detnewton.security.tokens import Role

PLAN_NAME = "plan.json"
CONFIG_NAME = "deployment.toml"


class Machine(msgspec.Struct):
    site: str
    replica: str | None = None
    relay: str | None = None
    worker_count: int = 0


class Series(msgspec.Struct, forbid_unknown_fields=True):
    """The hourly snapshots of one named model."""

    rows: int = 2_500_000
    """For each worker machine, in a whole window."""
    files: int = 25
    """For each worker machine in one hour, without the second copies."""
    copies: Literal[1, 2] = 2
    window: int = 1
    cases: list[str] = []
    """The label of each retrain. Its words, joined by "+", may name faults."""
    generated_hours: int = 3
    """The hours alternate between this many distinct ones, through hard links: 0, 1, 2, 1, 0, 1, ...

    With 0, every hour is distinct, and is generated in place of the previous one.
    """
    unusual_share: float = 0.0
    """Of the worker machines: their rows come from a further region, with its own features and click rate."""
    sizes: ShardSizes = ShardSizes.EVEN
    file_layout: FileLayout = FileLayout.PLAIN
    """A layout with nulls is trained with the setting `missing = "indicator"`."""
    id_columns: int = 0
    id_values: int = 4_200_000
    """Of the largest id column. 26 columns then have 16.1 million ids."""
    racks: int = 0
    """The worker machines are assigned to this many racks in turn, or with 0 each to its own. Copies share no rack."""

    @property
    def hours(self):
        return self.window - 1 + len(self.cases)

    def get_generated_hour(self, hour):
        if not self.generated_hours:
            return hour
        period = max(1, 2 * (self.generated_hours - 1))
        return min(hour % period, period - hour % period)


class PlannedFile(NamedTuple):
    shard_index: int
    """Its index in the series' `SyntheticSpec`."""
    site: str
    hosts: tuple[str, ...]
    """The machine that checks it, then the machine with its second copy, if it has one."""


class Plan(msgspec.Struct):
    feature_count: int
    seed: int
    series: dict[str, Series]
    """By model name."""
    data_directory: str
    log_directory: str
    machines: dict[str, Machine]
    """By host name."""

    def group_worker_hosts(self):
        hosts = {}
        for host, machine in self.machines.items():
            if machine.worker_count:
                hosts.setdefault(machine.site, []).append(host)
        return hosts

    def assign_racks(self, name):
        """Return the rack index of each worker machine."""
        hosts = [host for group in self.group_worker_hosts().values() for host in group]
        return {host: index % (self.series[name].racks or len(hosts)) for index, host in enumerate(hosts)}

    def get_case(self, snapshot):
        name, hour = parse_snapshot_name(snapshot)
        return self.series[name].cases[hour + 1 - self.series[name].window]

    def list_unusual_hosts(self, name):
        """Return the last worker machines, of each site in turn."""
        groups = self.group_worker_hosts().values()
        ranked = sorted((rank, host) for hosts in groups for rank, host in enumerate(reversed(hosts)))
        return [host for _, host in ranked[: round(self.series[name].unusual_share * len(ranked))]]

    def build_spec(self, name, generated_hour=0):
        """Each file's number has one shard in every region, and `list_files` chooses one of them."""
        series, groups = self.series[name], self.group_worker_hosts().values()
        region_count = len(groups) + bool(series.unusual_share)
        return SyntheticSpec(
            shard_count=region_count * series.files * sum(map(len, groups)),
            rows_per_shard=series.rows // (series.files * series.window),
            feature_count=self.feature_count,
            layout=Layout.REGIONAL,
            file_layout=series.file_layout,
            sizes=series.sizes,
            site_count=region_count,
            hour=generated_hour,
            seed=self.seed,
            id_column_count=series.id_columns,
            id_value_count=series.id_values,
        )

    def list_files(self, name, generated_hour):
        """Return one hour's files. The second copies of a machine's files are spread over the rest of its site."""
        file_count, region_count = self.series[name].files, self.build_spec(name).site_count
        unusual_hosts, racks, files = set(self.list_unusual_hosts(name)), self.assign_racks(name), []
        for site_index, (site, hosts) in enumerate(self.group_worker_hosts().items()):
            for host_index, host in enumerate(hosts):
                peers = [peer for peer in hosts[host_index:] + hosts[:host_index] if racks[peer] != racks[host]] or [
                    host
                ]
                stride = max(1, len(peers) // file_count)
                region = region_count - 1 if host in unusual_hosts else site_index
                for number in range(generated_hour * file_count, (generated_hour + 1) * file_count):
                    peer = peers[number * stride % len(peers)]
                    holders = (host, peer)[: self.series[name].copies]
                    files.append(PlannedFile(len(files) * region_count + region, site, holders))
        return files

    def list_window_hours(self, snapshot):
        """Return the generated hour of each snapshot in the window that ends with `snapshot`."""
        name, hour = parse_snapshot_name(snapshot)
        series = self.series[name]
        return [series.get_generated_hour(older) for older in range(hour, max(hour - series.window, -1), -1)]

    def get_directory(self, host, kind):
        """`kind` is "generated" or "snapshots", which is the workers' root."""
        return Path(self.data_directory, host, kind)

    def get_generated_path(self, host, name, generated_hour, shard_index):
        file_name = f"{SyntheticSpec().get_shard_name(shard_index)}.parquet"
        return self.get_directory(host, "generated") / name / str(generated_hour) / file_name

    def get_manifest_root(self):
        return Path(self.data_directory, "manifests")

    def get_log_directory(self, host):
        return Path(self.log_directory, host)


def get_snapshot_name(name, hour):
    return f"{name}/hour={hour:03d}"


def get_shard_name(shard_index, hour):
    return f"part-{shard_index:06d}-{hour}"


def parse_snapshot_name(snapshot):
    name, _, hour = snapshot.partition("/hour=")
    return name, int(hour)


def load_plan(directory):
    return msgspec.json.decode((directory / PLAN_NAME).read_bytes(), type=Plan)


def create_client(directory, urls=None, **options):
    """Return an operator's client of the replicas at `urls`, by default all."""
    credential_directory = directory / "credentials"
    return Client(
        urls or load_config(directory / CONFIG_NAME).get_replica_urls(),
        read_token(credential_directory, Role.OPERATOR),
        ca_file=credential_directory / "ca.crt",
        **options,
    )


def create_history(directory, timeout_seconds):
    """Do what `detnewton bootstrap --allow-existing` does."""
    credential_directory = directory / "credentials"
    command = BootstrapCommand(
        load_config(directory / CONFIG_NAME).get_replica_urls(),
        read_token(credential_directory, Role.OPERATOR),
        str(credential_directory / "ca.crt"),
        timeout_seconds=timeout_seconds,
        interval_seconds=0.1,
        report_wait=lambda _reason: None,
    )
    with suppress(HistoryExistsError):
        command.create_history(command.inspect_replicas())


def print_event(event, **fields):
    """Print one JSON line with the Unix time."""
    print(json.dumps({"event": event, "time": round(time.time(), 3)} | fields) + "\n", end="", flush=True)


def append_event(path, event, **fields):
    with path.open("a") as file, contextlib.redirect_stdout(file):
        print_event(event, **fields)
