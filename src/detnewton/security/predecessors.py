"""The replicas that a deployment had when a certificate was issued. Empty disks cannot show them."""

from pathlib import Path

import msgspec

from detnewton.errors import InputError
from detnewton.security.authority import write_credential_files
from detnewton.security.credentials import CredentialLayout

_FILE_NAME = "predecessors.json"
_REPLACED_FILE_NAME = "replaced.json"


def record_predecessors(directory: str | Path, name: str) -> None:
    """Store, among the credentials of replica `name`, the names of all replicas that have credentials."""
    replica_directory = CredentialLayout(directory).get_replica_directory(name)
    names = sorted(path.name for path in replica_directory.parent.glob("*/"))
    write_credential_files({replica_directory / _FILE_NAME: msgspec.json.encode(names).decode()}, is_durable=True)


def record_replacement(directory: str | Path, name: str) -> None:
    """Store, among the credentials of replica `name`, the names of all replicas that have had a former machine."""
    replica_directory = CredentialLayout(directory).get_replica_directory(name)
    names = sorted({name, *(path.parent.name for path in replica_directory.parent.glob(f"*/{_REPLACED_FILE_NAME}"))})
    path = replica_directory / _REPLACED_FILE_NAME
    write_credential_files({path: msgspec.json.encode(names).decode()}, is_durable=True)


def read_predecessors(directory: str | Path, name: str) -> set[str]:
    """Return no names if the credentials of replica `name` were issued with those of the deployment."""
    return _read_names(CredentialLayout(directory).get_replica_directory(name) / _FILE_NAME)


def read_replaced_names(directory: str | Path, name: str) -> set[str]:
    """Return the names as of the last `record_replacement` for replica `name`, or none."""
    return _read_names(CredentialLayout(directory).get_replica_directory(name) / _REPLACED_FILE_NAME)


def _read_names(path: Path) -> set[str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=set[str])
    except FileNotFoundError:
        return set()
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read credential file {path}: {error}") from error
