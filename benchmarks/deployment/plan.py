"""A benchmark deployment's plan: the data, and the nodes on each machine. Every script reads it."""

import dataclasses
import json
import time
from pathlib import Path

import msgspec

from detnewton import Client
from detnewton.config.deployment import load_config
from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.security.credentials import read_token
from detnewton.security.tokens import Role

PLAN_NAME = "plan.json"
CONFIG_NAME = "deployment.toml"


class Machine(msgspec.Struct):
    site: str
    replica: str | None = None
    relay: str | None = None
    shard_indices: list[int] = []


class Plan(msgspec.Struct):
    spec: SyntheticSpec
    hour_count: int
    straggler_hours: list[int]
    data_directory: str
    log_directory: str
    machines: dict[str, Machine]
    """By host name."""

    def get_spec(self, hour):
        return dataclasses.replace(self.spec, hour=hour)

    def get_shard_path(self, hour, shard_index):
        return Path(self.data_directory, get_snapshot_name(hour), f"{self.spec.get_shard_name(shard_index)}.parquet")

    def get_log_directory(self, host):
        return Path(self.log_directory, host)


def get_snapshot_name(hour):
    return f"hour-{hour}"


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


def print_event(event, **fields):
    """Print one JSON line with the Unix time."""
    print(json.dumps({"event": event, "time": round(time.time(), 3)} | fields) + "\n", end="", flush=True)
