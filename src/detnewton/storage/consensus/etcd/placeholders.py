"""The peer URLs of members that never start. Each names a socket that does not exist."""

import re
import secrets

PLACEHOLDER_URL_PREFIX = "unixs://placeholder-"
_EVICTION_URL_PREFIX = f"{PLACEHOLDER_URL_PREFIX}evicted-"
_BARRIER_URL_PATTERN = re.compile(f"{PLACEHOLDER_URL_PREFIX}barrier-[0-9a-f]+-([0-9a-f]+):0")


def build_placeholder_url(index: int) -> str:
    return f"{PLACEHOLDER_URL_PREFIX}{index}:0"


def build_barrier_url(target_id: int) -> str:
    """Return the URL of a barrier that lasts until the voter `target_id` is removed. No member has the id 0.

    etcd derives a member's id from its URL and the current second, and refuses an id that it has removed.
    """
    return f"{PLACEHOLDER_URL_PREFIX}barrier-{secrets.token_hex(4)}-{target_id:x}:0"


def parse_barrier_target(peer_url: str) -> int:
    """Return the `target_id` of a barrier's URL, or 0 for any other URL."""
    match = _BARRIER_URL_PATTERN.fullmatch(peer_url)
    return int(match[1], 16) if match else 0


def build_eviction_url(replica_name: str) -> str:
    """Return the URL of the placeholder that records the eviction of `replica_name`."""
    return f"{_EVICTION_URL_PREFIX}{replica_name.encode().hex()}:0"


def parse_evicted_name(peer_url: str) -> str | None:
    if not peer_url.startswith(_EVICTION_URL_PREFIX):
        return None
    return bytes.fromhex(peer_url.removeprefix(_EVICTION_URL_PREFIX).removesuffix(":0")).decode()
