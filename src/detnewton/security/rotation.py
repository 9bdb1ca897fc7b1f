"""Replaces tokens and the certificate authority in three phases. Nodes of consecutive phases accept each other.

Each phase first stores its result in `authority.json` and derives the other files from that, so it can be repeated.
"""

import enum
import secrets
from collections.abc import Set

from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.security.authority import AuthoritySecrets, CredentialRotation, encode_secrets, write_credential_files
from detnewton.security.certificates import create_ca
from detnewton.security.credentials import CredentialLayout, compute_token_digest, read_secrets
from detnewton.security.tokens import Role

CERTIFICATES = "certificates"
ROTATION_TARGETS = (*map(str, Role), CERTIFICATES)


class RotationPhase(enum.StrEnum):
    PREPARE = "prepare"
    """Nodes accept the old and the new credentials, and present the old ones."""
    ACTIVATE = "activate"
    """They accept both, and present the new ones."""
    FINISH = "finish"
    """They accept only the new ones."""


def rotate_authority(directory: str, phase: RotationPhase, targets: Set[str]) -> None:
    """Enter `phase`. Only `PREPARE` uses `targets`. The replicas' and relays' credentials must then be issued again."""
    layout = CredentialLayout(directory)
    authority = read_secrets(layout.authority_path, AuthoritySecrets)
    if phase is RotationPhase.PREPARE:
        authority = _prepare_rotation(authority, targets)
    else:
        authority = _activate_rotation(authority) if phase is RotationPhase.ACTIVATE else _finish_rotation(authority)
    rotation = authority.rotation
    other_certificate = rotation.other_ca.certificate if rotation and rotation.other_ca else ""
    files = {
        layout.authority_path: encode_secrets(authority),
        layout.ca_certificate_path: authority.ca.certificate + other_certificate,  # `read_expiry_time` takes the first.
    }
    for role in (Role.OPERATOR, Role.READER):
        if rotation is None:
            layout.get_next_token_path(role).unlink(missing_ok=True)
        elif role in rotation.tokens:
            path = layout.get_token_path(role) if rotation.is_active else layout.get_next_token_path(role)
            files[path] = f"{rotation.tokens[role]}\n"
    write_credential_files(files, is_durable=True)


def _prepare_rotation(authority: AuthoritySecrets, targets: Set[str]) -> AuthoritySecrets:
    if rotation := authority.rotation:
        current_targets = {*map(str, rotation.tokens), *([CERTIFICATES] if rotation.other_ca else [])}
        if rotation.is_active or current_targets != targets:
            next_phase = RotationPhase.FINISH if rotation.is_active else RotationPhase.ACTIVATE
            raise InputError(
                f"a rotation of {sorted(current_targets)} is in progress: its next phase is `{next_phase}`"
            )
        return authority
    tokens = {role: secrets.token_hex(32) for role in Role if role in targets}
    digests = {role: compute_token_digest(token) for role, token in tokens.items()}
    return replace(
        authority,
        replica=replace(authority.replica, overlap_digests=digests),
        rotation=CredentialRotation(tokens, create_ca() if CERTIFICATES in targets else None),
    )


def _activate_rotation(authority: AuthoritySecrets) -> AuthoritySecrets:
    rotation, replica = authority.rotation, authority.replica
    if rotation is None:
        raise InputError("no rotation is in progress: its first phase is `prepare`")
    if rotation.is_active:
        return authority
    return replace(
        authority,
        ca=rotation.other_ca or authority.ca,
        replica=replace(replica, peer_token=rotation.tokens.get(Role.PEER, replica.peer_token)),
        rotation=replace(rotation, other_ca=authority.ca if rotation.other_ca else None, is_active=True),
    )


def _finish_rotation(authority: AuthoritySecrets) -> AuthoritySecrets:
    if authority.rotation and not authority.rotation.is_active:
        raise InputError("the nodes still present the old credentials: the next phase is `activate`")
    replica = authority.replica
    replica = replace(replica, token_digests=replica.token_digests | replica.overlap_digests, overlap_digests={})
    return replace(authority, replica=replica, rotation=None)
