"""Creates a deployment's credentials, and issues more later. No node reads `authority.json`."""

import secrets
from collections.abc import Mapping, Sequence, Set
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from detnewton.errors import InputError
from detnewton.files import write_atomically
from detnewton.formats.shard_listings import derive_worker_name
from detnewton.security.certificates import KeyPair, create_ca, create_node_certificate
from detnewton.security.credentials import (
    SECRETS_FILE_NAME,
    CredentialLayout,
    PoolToken,
    RelaySecrets,
    ReplicaSecrets,
    Secrets,
    WorkerSecrets,
    WorkerToken,
    compute_token_digest,
    read_secrets,
)
from detnewton.security.tokens import (
    MAX_TOKEN_LENGTH,
    PoolClaims,
    RelayClaims,
    Role,
    WorkerClaims,
    sign_claims,
    validate_label,
)

NamedLists = Mapping[str, Sequence[str]]
_LOOPBACK_HOSTS = ("127.0.0.1", "localhost")


class CredentialRotation(msgspec.Struct, frozen=True):
    tokens: dict[Role, str]
    """The new ones."""
    other_ca: KeyPair | None
    """Trusted beside the one that signs: the new one until the rotation is active, and then the old one."""
    is_active: bool = False
    signing_key: bytes | None = None
    """The new one."""


class AuthoritySecrets(Secrets, frozen=True, kw_only=True):
    ca: KeyPair
    signing_key: bytes
    replica: ReplicaSecrets
    rotation: CredentialRotation | None = None


def has_credentials(directory: str | Path) -> bool:
    return CredentialLayout(directory).authority_path.exists()


def create_credentials(
    directory: str | Path,
    *,
    replicas: NamedLists,
    relays: NamedLists | None = None,
    workers: NamedLists | None = None,
    pools: Mapping[str, str] | None = None,
) -> None:
    """Create a certificate authority and every role's credentials. The arguments are those of `issue_credentials`."""
    layout = CredentialLayout(directory)
    if layout.authority_path.exists() or layout.ca_certificate_path.exists():
        raise InputError(f"{directory} already holds a deployment's credentials; they were not changed")
    tokens = {role: secrets.token_hex(32) for role in Role}
    signing_key = Ed25519PrivateKey.generate()
    replica = ReplicaSecrets(
        peer_token=tokens[Role.PEER],
        token_digests={role: compute_token_digest(token) for role, token in tokens.items()},
        public_key=signing_key.public_key().public_bytes_raw(),
    )
    authority = AuthoritySecrets(ca=create_ca(), signing_key=signing_key.private_bytes_raw(), replica=replica)
    files = {layout.get_token_path(role): f"{tokens[role]}\n" for role in (Role.OPERATOR, Role.READER)}
    files[layout.authority_path] = encode_secrets(authority)
    files[layout.ca_certificate_path] = authority.ca.certificate
    issued_files = _build_files(layout, authority, replicas, relays or {}, workers or {}, pools or {})
    write_credential_files(files, is_durable=True)
    write_credential_files(issued_files, is_durable=False)


def issue_credentials(
    directory: str | Path,
    *,
    replicas: NamedLists | None = None,
    relays: NamedLists | None = None,
    workers: NamedLists | None = None,
    pools: Mapping[str, str] | None = None,
) -> None:
    """Add credentials to a deployment, replacing the files of the same names.

    `replicas` and `relays` map a name to its host names and addresses. `workers` maps a name to its shards. The
    worker id is the name or, if it has several shards, `<name>/<shard>`. `pools` maps a name to its site.
    """
    layout = CredentialLayout(directory)
    authority = read_secrets(layout.authority_path, AuthoritySecrets)
    write_credential_files(
        _build_files(layout, authority, replicas or {}, relays or {}, workers or {}, pools or {}), is_durable=False
    )


def issue_worker_credential(
    directory: str | Path, name: str, shards: Sequence[str], revoked_names: Set[str], is_designated: bool | None
) -> list[str]:
    """Issue one credential, and return the shards whose designated worker it is.

    If `is_designated` is None, those are the shards that have no other credential, or whose designation it replaces.
    """
    layout = CredentialLayout(directory)
    authority, path = read_secrets(layout.authority_path, AuthoritySecrets), layout.get_worker_path(name)
    designated_shards = {shard for shard in shards if is_designated or name == derive_worker_name(shard)}
    if designated_shards and is_designated is False:
        raise InputError(f"a credential with its shard's name is always designated: choose another name than {name!r}")
    if is_designated is None and len(designated_shards) < len(shards):
        verifier = authority.replica.create_verifier(revoked_names)
        tokens = (item for other in layout.list_worker_paths() for item in read_secrets(other, WorkerSecrets).tokens)
        results = (verifier.verify_token(item.token) for item in tokens if item.shard in shards)
        issued = [claims for claims in results if isinstance(claims, WorkerClaims)]
        designated_shards |= set(shards) - {claims.shard for claims in issued if claims.name != name}
        designated_shards |= {claims.shard for claims in issued if claims.name == name and claims.has_designation}
    signing_key = Ed25519PrivateKey.from_private_bytes(authority.signing_key)
    content = encode_secrets(_sign_worker_tokens(name, shards, signing_key, designated_shards))
    write_credential_files({path: content}, is_durable=False)
    return sorted(designated_shards)


def _build_files(
    layout: CredentialLayout,
    authority: AuthoritySecrets,
    replicas: NamedLists,
    relays: NamedLists,
    workers: NamedLists,
    pools: Mapping[str, str],
) -> dict[Path, str]:
    signing_key = Ed25519PrivateKey.from_private_bytes(authority.signing_key)
    files: dict[Path, str] = {}

    def add_node(directory: Path, key_pair: KeyPair, node_secrets: Secrets) -> None:
        tls = layout.get_tls_files(directory)
        files[tls.certificate_path] = key_pair.certificate
        files[tls.key_path] = key_pair.key
        files[directory / SECRETS_FILE_NAME] = encode_secrets(node_secrets)

    for name, hosts in replicas.items():
        directory = layout.get_replica_directory(name)
        key_pair = create_node_certificate(authority.ca, name, [*hosts, *_LOOPBACK_HOSTS], is_client=True)
        add_node(directory, key_pair, authority.replica)
    for name, hosts in relays.items():
        directory = layout.get_relay_directory(name)
        key_pair = create_node_certificate(authority.ca, name, hosts, is_client=False)
        relay_secrets = RelaySecrets(
            format_version=authority.replica.format_version,
            public_key=authority.replica.public_key,
            overlap_public_key=authority.replica.overlap_public_key,
            token=sign_claims(RelayClaims(name), signing_key),
        )
        add_node(directory, key_pair, relay_secrets)
    for name, shards in workers.items():
        files[layout.get_worker_path(name)] = encode_secrets(_sign_worker_tokens(name, shards, signing_key))
    for name, site in pools.items():
        validate_label("site", site)
        if name in workers:
            raise InputError(f"credential name {name!r} is given to both a pool and a shard's worker")
        pool = PoolToken(site, sign_claims(PoolClaims(name, site), signing_key))
        files[layout.get_worker_path(name)] = encode_secrets(WorkerSecrets(tokens=[], pool=pool))
    return files


def _sign_worker_tokens(
    name: str, shards: Sequence[str], signing_key: Ed25519PrivateKey, designated_shards: Set[str] = frozenset()
) -> WorkerSecrets:
    if not shards or len(set(shards)) != len(shards):
        raise InputError(f"worker credential {name!r} needs one or more distinct shards, got {list(shards)}")
    tokens = []
    for shard in shards:
        worker = name if len(shards) == 1 else f"{name}/{shard}"
        token = sign_claims(WorkerClaims(name, shard, worker, shard in designated_shards), signing_key)
        if len(token) > MAX_TOKEN_LENGTH:
            raise InputError(f"shard name {shard!r} is too long for a token of {MAX_TOKEN_LENGTH} characters")
        tokens.append(WorkerToken(shard, worker, token))
    return WorkerSecrets(tokens=tokens)


def encode_secrets(value: Secrets) -> str:
    return msgspec.json.encode(value).decode() + "\n"


def write_credential_files(files: Mapping[Path, str], *, is_durable: bool) -> None:
    """Replace each file atomically, with mode 0600. Files that can be issued again need not be durable."""
    for path, content in files.items():
        try:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_atomically(path, content.encode(), is_durable=is_durable, mode=0o600)
        except OSError as error:
            raise InputError(f"cannot write credential file {path}: {error.strerror}") from error
