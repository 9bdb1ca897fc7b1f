"""Replaces tokens, the signing key and the certificate authority. Nodes of consecutive phases accept each other.

Each phase stores its result in `authority.json` and derives the other files from that, so it can be repeated.
"""

import enum
import secrets
from collections.abc import Callable, Set
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.security.authority import AuthoritySecrets, CredentialRotation, encode_secrets, write_credential_files
from detnewton.security.certificates import create_ca
from detnewton.security.credentials import (
    FORMAT_VERSION,
    OVERLAP_FORMAT_VERSION,
    CredentialLayout,
    WorkerSecrets,
    compute_token_digest,
    read_secrets,
)
from detnewton.security.tokens import Role, sign_claims

CERTIFICATES = "certificates"
SIGNING_KEY = "signing-key"
ROTATION_TARGETS = (*map(str, Role), SIGNING_KEY, CERTIFICATES)
_CLIENT_ROLES = (Role.OPERATOR, Role.READER)


class RotationPhase(enum.StrEnum):
    PREPARE = "prepare"
    """Nodes accept the old and the new credentials, and present the old ones."""
    ACTIVATE = "activate"
    """They accept both, and present the new ones."""
    FINISH = "finish"
    """They accept only the new ones."""


def rotate_authority(directory: str, phase: RotationPhase, targets: Set[str]) -> set[str]:
    """Enter `phase`, and return the rotation's targets, which are `targets` only for `PREPARE`.

    The replicas' and relays' credentials must then be issued again.
    """
    layout = CredentialLayout(directory)
    authority = read_secrets(layout.authority_path, AuthoritySecrets)
    previous_rotation = authority.rotation
    if phase is RotationPhase.PREPARE:
        authority = _prepare_rotation(authority, targets)
    else:
        targets = _get_targets(previous_rotation) if previous_rotation else set()
        authority = _activate_rotation(authority) if phase is RotationPhase.ACTIVATE else _finish_rotation(authority)
    rotation = authority.rotation
    other_certificate = rotation.other_ca.certificate if rotation and rotation.other_ca else ""
    # These precede `authority.json`, so that no interruption lets `finish` drop a worker's key or a token's only copy.
    files = _sign_worker_files(layout, authority) if rotation and rotation.is_active and rotation.signing_key else {}
    if previous_rotation and phase is not RotationPhase.PREPARE:
        files |= _build_token_files(previous_rotation, layout.get_token_path)
    files[layout.authority_path] = encode_secrets(authority)
    # `read_expiry_time` takes the first certificate.
    files[layout.ca_certificate_path] = authority.ca.certificate + other_certificate
    if rotation and phase is RotationPhase.PREPARE:
        files |= _build_token_files(rotation, layout.get_next_token_path)
    write_credential_files(files, is_durable=True)
    if phase is RotationPhase.FINISH:
        for role in _CLIENT_ROLES:
            layout.get_next_token_path(role).unlink(missing_ok=True)
    return set(targets)


def _build_token_files(rotation: CredentialRotation, get_path: Callable[[Role], Path]) -> dict[Path, str]:
    return {get_path(role): f"{token}\n" for role, token in rotation.tokens.items() if role in _CLIENT_ROLES}


def _get_targets(rotation: CredentialRotation) -> set[str]:
    keys = {SIGNING_KEY: rotation.signing_key, CERTIFICATES: rotation.other_ca}
    return {*map(str, rotation.tokens), *(name for name, key in keys.items() if key)}


def _sign_worker_files(layout: CredentialLayout, authority: AuthoritySecrets) -> dict[Path, str]:
    """Return each worker's and pool's credential with the same claims, signed by `authority.signing_key`."""
    verifier = authority.replica.create_verifier(revoked_names=set())
    signing_key = Ed25519PrivateKey.from_private_bytes(authority.signing_key)

    def sign_token(token: str, path: Path) -> str:
        if (claims := verifier.verify_token(token)) is None:
            raise InputError(f"credential file {path} has an invalid token: issue it again, or delete it")
        return sign_claims(claims, signing_key)

    files = {}
    for path in layout.list_worker_paths():
        stored = read_secrets(path, WorkerSecrets)
        tokens = [replace(item, token=sign_token(item.token, path)) for item in stored.tokens]
        pool = stored.pool and replace(stored.pool, token=sign_token(stored.pool.token, path))
        files[path] = encode_secrets(replace(stored, tokens=tokens, pool=pool))
    return files


def _prepare_rotation(authority: AuthoritySecrets, targets: Set[str]) -> AuthoritySecrets:
    if rotation := authority.rotation:
        current_targets = _get_targets(rotation)
        if rotation.is_active or current_targets != targets:
            next_phase = RotationPhase.FINISH if rotation.is_active else RotationPhase.ACTIVATE
            raise InputError(
                f"a rotation of {sorted(current_targets)} is in progress: its next phase is `{next_phase}`"
            )
        return authority
    tokens = {role: secrets.token_hex(32) for role in Role if role in targets}
    digests = {role: compute_token_digest(token) for role, token in tokens.items()}
    replica = replace(authority.replica, overlap_digests=digests)
    rotation = CredentialRotation(tokens, create_ca() if CERTIFICATES in targets else None)
    if SIGNING_KEY in targets:
        signing_key = Ed25519PrivateKey.generate()
        public_key = signing_key.public_key().public_bytes_raw()
        replica = replace(replica, format_version=OVERLAP_FORMAT_VERSION, overlap_public_key=public_key)
        rotation = replace(rotation, signing_key=signing_key.private_bytes_raw())
    return replace(authority, format_version=replica.format_version, replica=replica, rotation=rotation)


def _activate_rotation(authority: AuthoritySecrets) -> AuthoritySecrets:
    rotation, replica = authority.rotation, authority.replica
    if rotation is None:
        raise InputError("no rotation is in progress: its first phase is `prepare`")
    if rotation.is_active:
        return authority
    return replace(
        authority,
        ca=rotation.other_ca or authority.ca,
        signing_key=rotation.signing_key or authority.signing_key,
        replica=replace(replica, peer_token=rotation.tokens.get(Role.PEER, replica.peer_token)),
        rotation=replace(rotation, other_ca=authority.ca if rotation.other_ca else None, is_active=True),
    )


def _finish_rotation(authority: AuthoritySecrets) -> AuthoritySecrets:
    if authority.rotation and not authority.rotation.is_active:
        raise InputError("the nodes still present the old credentials: the next phase is `activate`")
    replica = authority.replica
    replica = replace(
        replica,
        format_version=FORMAT_VERSION,
        token_digests=replica.token_digests | replica.overlap_digests,
        overlap_digests={},
        public_key=replica.overlap_public_key or replica.public_key,
        overlap_public_key=None,
    )
    return replace(authority, format_version=FORMAT_VERSION, replica=replica, rotation=None)
