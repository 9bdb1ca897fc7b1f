"""The layout of a credential directory, and what each role reads from it."""

import hashlib
import hmac
import os
import re
import socket
from collections.abc import Set
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from detnewton.config.security import SecurityConfig
from detnewton.config.worker import DEFAULT_SITE
from detnewton.errors import InputError
from detnewton.security.tls import TlsFiles
from detnewton.security.tokens import (
    PoolClaims,
    Role,
    TokenVerifier,
    WorkerClaims,
    decode_unverified_claims,
    validate_label,
)
from detnewton.training.retrain.messages import WorkerIdentity

FORMAT_VERSION = 1
OVERLAP_FORMAT_VERSION = 2
"""Of a file with two public keys, so that a release which would ignore one of them refuses it."""
SECRETS_FILE_NAME = "secrets.json"
_NAME_PATTERN = re.compile(r"\w[\w.=@+-]{0,199}", re.ASCII)
_Token = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]+\Z")]
"""Valid in a header: printable ASCII without white space."""


class Secrets(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION


class VerifierSecrets(Secrets, frozen=True, kw_only=True):
    public_key: bytes
    overlap_public_key: bytes | None = None
    """Of the new signing key during a rotation."""

    def create_verifier(self, revoked_names: Set[str]) -> TokenVerifier:
        return TokenVerifier([self.public_key, *filter(None, [self.overlap_public_key])], revoked_names)


class ReplicaSecrets(VerifierSecrets, frozen=True, kw_only=True):
    peer_token: _Token
    token_digests: dict[Role, bytes]
    overlap_digests: dict[Role, bytes] = msgspec.field(default_factory=dict)
    """Of the new tokens during a rotation."""


class RelaySecrets(VerifierSecrets, frozen=True, kw_only=True):
    token: _Token


class WorkerToken(msgspec.Struct, frozen=True):
    shard: str
    worker: str
    token: _Token


class PoolToken(msgspec.Struct, frozen=True):
    site: str
    token: _Token


class WorkerSecrets(Secrets, frozen=True, kw_only=True):
    tokens: list[WorkerToken]
    """One for each shard; empty in a pool's credential."""
    pool: PoolToken | None = None


SecretsT = TypeVar("SecretsT", bound=Secrets)


class CredentialLayout:
    """Paths inside a credential directory."""

    def __init__(self, directory: str | Path) -> None:
        self.directory = Path(directory)
        self.ca_certificate_path = self.directory / "ca.crt"
        self.authority_path = self.directory / "authority.json"

    def get_token_path(self, role: Role) -> Path:
        return self.directory / f"{role}.token"

    def get_next_token_path(self, role: Role) -> Path:
        return self.directory / f"{role}.next.token"

    def get_replica_directory(self, name: str) -> Path:
        return self.directory / "replicas" / _validate_name(name)

    def get_relay_directory(self, name: str) -> Path:
        return self.directory / "relays" / _validate_name(name)

    def list_worker_paths(self) -> list[Path]:
        """Hidden files, such as those that macOS adds to an archive, are no credentials."""
        return sorted(self.directory.glob("workers/[!.]*.json"))

    def get_worker_path(self, name: str) -> Path:
        return self.directory / "workers" / f"{_validate_name(name)}.json"

    def get_tls_files(self, node_directory: Path) -> TlsFiles:
        return TlsFiles(self.ca_certificate_path, node_directory / "tls.crt", node_directory / "tls.key")


class NodeCredentials(msgspec.Struct, frozen=True, kw_only=True):
    """The credentials of a node that listens: a replica or a relay."""

    token: str
    """Sent to replicas."""
    verifier: TokenVerifier
    tls: TlsFiles | None
    """None if TLS is off."""


class ReplicaCredentials(NodeCredentials, frozen=True, kw_only=True):
    token_digests: list[tuple[Role, bytes]]
    etcd_tls: TlsFiles
    """etcd members use TLS even if HTTP does not."""

    def identify_role(self, token: str) -> Role | None:
        """Return the role of an operator, reader or peer token, comparing in constant time."""
        digest = compute_token_digest(token)
        roles = [role for role, expected in self.token_digests if hmac.compare_digest(digest, expected)]
        return roles[0] if roles else None


class WorkerCredentials(msgspec.Struct, frozen=True, kw_only=True):
    identity: WorkerIdentity
    token: str
    ca_certificate_path: Path | None
    """None if TLS is off."""


def compute_token_digest(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="replace")).digest()


def read_secrets(path: Path, expected_type: type[SecretsT]) -> SecretsT:
    content = _read_file(path)
    try:
        version = msgspec.json.decode(content, type=Secrets).format_version
        if version not in (FORMAT_VERSION, OVERLAP_FORMAT_VERSION):
            raise InputError(
                f"credential file {path} has format version {version}, "
                f"expected {FORMAT_VERSION} or {OVERLAP_FORMAT_VERSION}"
            )
        return msgspec.json.decode(content, type=expected_type)
    except msgspec.DecodeError as error:
        raise InputError(f"credential file {path} is invalid: {error}") from error


def read_token(directory: str | Path, role: Role) -> str:
    """Return the operator's or the reader's token."""
    return _read_file(CredentialLayout(directory).get_token_path(role)).decode().strip()


def load_replica_credentials(config: SecurityConfig, name: str) -> ReplicaCredentials:
    layout = CredentialLayout(config.directory)
    directory = layout.get_replica_directory(name)
    secrets = read_secrets(directory / SECRETS_FILE_NAME, ReplicaSecrets)
    return ReplicaCredentials(
        token=secrets.peer_token,
        token_digests=[*secrets.token_digests.items(), *secrets.overlap_digests.items()],
        etcd_tls=layout.get_tls_files(directory),
        verifier=secrets.create_verifier(config.revoked_names),
        tls=layout.get_tls_files(directory) if config.tls else None,
    )


def load_relay_credentials(config: SecurityConfig, name: str) -> NodeCredentials:
    layout = CredentialLayout(config.directory)
    directory = layout.get_relay_directory(name)
    secrets = read_secrets(directory / SECRETS_FILE_NAME, RelaySecrets)
    return NodeCredentials(
        token=secrets.token,
        verifier=secrets.create_verifier(config.revoked_names),
        tls=layout.get_tls_files(directory) if config.tls else None,
    )


def load_worker_credentials(
    config: SecurityConfig,
    name: str,
    shard: str | None = None,
    *,
    worker_name: str | None = None,
    site: str | None = None,
) -> WorkerCredentials:
    """Load the credential `name`.

    A shard credential needs `shard` if it lists several, and its worker declares its `site`. A pool credential fixes
    the site, and each process adds its own `worker_name`, by default its host name and process id.
    """
    layout = CredentialLayout(config.directory)
    secrets = read_secrets(layout.get_worker_path(name), WorkerSecrets)
    if (pool := secrets.pool) is not None:
        if shard is not None or site not in (None, pool.site):
            requested = f"site {site!r}" if shard is None else f"shard {shard!r}"
            raise InputError(f"credential {name!r} is for the pool of site {pool.site!r}, not for {requested}")
        worker_name = f"{socket.gethostname()}-{os.getpid()}" if worker_name is None else worker_name
        validate_label("worker name", worker_name)
        identity, token = WorkerIdentity(PoolClaims(name, pool.site).worker_prefix + worker_name, pool.site), pool.token
    else:
        if worker_name is not None:
            raise InputError(f"credential {name!r} is for a shard; only a pool's worker takes a worker name")
        entry = _select_shard_token(name, secrets.tokens, shard)
        identity = WorkerIdentity(entry.worker, site or DEFAULT_SITE, entry.shard, _has_designation(entry.token))
        token = entry.token
        validate_label("site", identity.site)
    ca_certificate_path = layout.ca_certificate_path if config.tls else None
    return WorkerCredentials(identity=identity, token=token, ca_certificate_path=ca_certificate_path)


def _has_designation(token: str) -> bool:
    try:
        claims = decode_unverified_claims(token)
    except ValueError:
        return False  # The replicas refuse a malformed token, and the worker then reports their answer.
    return isinstance(claims, WorkerClaims) and claims.has_designation


def _select_shard_token(name: str, tokens: list[WorkerToken], shard: str | None) -> WorkerToken:
    matches = [entry for entry in tokens if shard in (None, entry.shard)]
    if len(matches) != 1:
        problem = "no shard was selected" if shard is None else f"not for shard {shard!r}"
        raise InputError(f"worker credential {name!r} is valid for {[entry.shard for entry in tokens]}; {problem}")
    return matches[0]


def _validate_name(name: str) -> str:
    if not _NAME_PATTERN.fullmatch(name):
        raise InputError(
            f"invalid credential name {name!r}: expected at most 200 ASCII letters, digits or characters of '_.=@+-', "
            "starting with a letter, a digit or '_'"
        )
    return name


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read credential file {path}: {error.strerror}") from error
