"""The peer URLs of members that never start. Each names a socket that does not exist."""

import secrets

PLACEHOLDER_URL_PREFIX = "unixs://placeholder-"
_EVICTION_URL_PREFIX = f"{PLACEHOLDER_URL_PREFIX}evicted-"


def build_placeholder_url(index: int) -> str:
    return f"{PLACEHOLDER_URL_PREFIX}{index}:0"


def build_barrier_url() -> str:
    """etcd derives a member's id from its URL and the current second, and refuses an id that it has removed."""
    return f"{PLACEHOLDER_URL_PREFIX}barrier-{secrets.token_hex(4)}:0"


def build_eviction_url(replica_name: str) -> str:
    """Return the URL of the placeholder that records the eviction of `replica_name`."""
    return f"{_EVICTION_URL_PREFIX}{replica_name.encode().hex()}:0"


def parse_evicted_name(peer_url: str) -> str | None:
    if not peer_url.startswith(_EVICTION_URL_PREFIX):
        return None
    return bytes.fromhex(peer_url.removeprefix(_EVICTION_URL_PREFIX).removesuffix(":0")).decode()
