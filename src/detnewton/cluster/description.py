"""`cluster.json`, which tells other programs how to reach a running local cluster and restart its nodes."""

from pathlib import Path

import msgspec

from detnewton.errors import InputError
from detnewton.files import write_atomically

DESCRIPTION_FILE_NAME = "cluster.json"


class CoordinatorDescription(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    pid: int
    data_directory: str
    command: list[str]


class WorkerDescription(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    site: str
    shard: str | None = None
    """Omitted for a pool's worker."""
    pid: int
    command: list[str]
    """In a pool, each process that runs it is one more worker."""


class RelayDescription(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    pid: int
    command: list[str]


class ClusterDescription(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A shard's primary worker precedes its standby workers."""

    operator_token: str
    reader_token: str
    coordinators: list[CoordinatorDescription]
    workers: list[WorkerDescription]
    relays: list[RelayDescription] = []
    ca_file: str | None = None

    def get_urls(self) -> list[str]:
        return [coordinator.url for coordinator in self.coordinators]


def write_description(state_directory: Path, description: ClusterDescription) -> None:
    content = msgspec.json.format(msgspec.json.encode(description)) + b"\n"
    write_atomically(state_directory / DESCRIPTION_FILE_NAME, content, is_durable=False, mode=0o600)


def read_description(state_directory: Path) -> ClusterDescription:
    path = state_directory / DESCRIPTION_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterDescription)
    except FileNotFoundError as error:
        raise InputError(f"no cluster is running in {state_directory}: {path} does not exist") from error
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
