"""Roles, and the signed tokens of workers and relays.

A signed token is `<claims>.<Ed25519 signature>`. Replicas and relays hold only the public key, so they can verify
a token but cannot issue one.
"""

import base64
import enum
from collections.abc import Sequence, Set
from contextlib import suppress
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from detnewton.errors import InputError

MAX_TOKEN_LENGTH = 4096
MAX_NAME_LENGTH = 200
"""Of a site, and of a pool worker's own name."""
_CACHED_SIGNATURE_COUNT = 10_000
"""Of valid signatures. A token is presented again at each change of path, and a pool's workers share one."""


class Role(enum.StrEnum):
    OPERATOR = "operator"
    READER = "reader"
    PEER = "peer"


class WorkerClaims(msgspec.Struct, frozen=True, omit_defaults=True, tag="worker"):
    """Permits the worker id `worker` to serve `shard`. `name` is the credential's name."""

    name: str
    shard: str
    worker: str
    has_designation: bool = False
    """It is the shard's designated worker, whatever `name` is."""


class PoolClaims(msgspec.Struct, frozen=True, tag="pool"):
    """Permits any number of workers at `site`, whose names start with `worker_prefix`."""

    name: str
    site: str

    @property
    def worker_prefix(self) -> str:
        """Credential names contain neither ":" nor "/", so no other credential's worker has this prefix."""
        return f"{self.name}:"


class RelayClaims(msgspec.Struct, frozen=True, tag="relay"):
    name: str


Claims = WorkerClaims | PoolClaims | RelayClaims
_CLAIMS_DECODER: msgspec.json.Decoder[Claims] = msgspec.json.Decoder(Claims)


def validate_label(description: str, value: str) -> None:
    """Raise `InputError` unless `value` can be a site, or a pool worker's own name."""
    if not (0 < len(value) <= MAX_NAME_LENGTH and value.isprintable()):
        raise InputError(
            f"invalid {description} {value[:MAX_NAME_LENGTH]!r}: expected 1 to {MAX_NAME_LENGTH} printable characters"
        )


def sign_claims(claims: Claims, signing_key: Ed25519PrivateKey) -> str:
    payload = msgspec.json.encode(claims)
    return ".".join(base64.urlsafe_b64encode(part).decode() for part in (payload, signing_key.sign(payload)))


def decode_unverified_claims(token: str) -> Claims:
    """Return the claims of the caller's own token. Raise `ValueError` if it is malformed."""
    return _CLAIMS_DECODER.decode(base64.urlsafe_b64decode(token.partition(".")[0]))


class TokenVerifier:
    def __init__(self, public_keys: Sequence[bytes], revoked_names: Set[str]) -> None:
        self._public_keys = [Ed25519PublicKey.from_public_bytes(key) for key in public_keys]
        self._verify_signature = lru_cache(_CACHED_SIGNATURE_COUNT)(self._verify_with_any_key)
        self._revoked_names = revoked_names

    def _verify_with_any_key(self, signature: bytes, payload: bytes) -> None:
        for key in self._public_keys:
            with suppress(InvalidSignature):
                return key.verify(signature, payload)
        raise InvalidSignature

    def verify_token(self, token: str) -> Claims | None:
        """Return the token's claims, or None if it is malformed, forged or revoked."""
        if len(token) > MAX_TOKEN_LENGTH:
            return None
        try:
            payload, signature = (base64.urlsafe_b64decode(part) for part in token.split("."))
            self._verify_signature(signature, payload)
            claims = _CLAIMS_DECODER.decode(payload)
        except (ValueError, InvalidSignature):
            return None
        return None if claims.name in self._revoked_names else claims
