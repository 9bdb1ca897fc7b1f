"""The replica set and the timeouts of consensus."""

import ipaddress
from urllib.parse import urlsplit

import msgspec


class ReplicaConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    url: str
    """The coordinator's base URL, as the other replicas reach it."""
    etcd_peer_url: str | None = None
    """`https://HOST:PORT` at which the other replicas reach this etcd member. Not needed with one replica."""
    etcd_listen_url: str | None = None
    """`https://IP:PORT` that the member binds. The default is `etcd_peer_url`, or all interfaces for a DNS name."""
    move_count: int = 0
    """How often its address has changed."""

    def __post_init__(self) -> None:
        for field, url in (("etcd_peer_url", self.etcd_peer_url), ("etcd_listen_url", self.etcd_listen_url)):
            if url is None:
                continue
            parts = urlsplit(url)
            if parts.scheme != "https" or not parts.hostname or not parts.port or url != f"https://{parts.netloc}":
                raise ValueError(f"{field} of replica {self.name!r} must have the form https://HOST:PORT, not {url!r}")
        if not self.name or set(self.name) & set(",="):
            raise ValueError(f"replica name {self.name!r} must be non-empty and must not contain ',' or '='")


class ConsensusTimeouts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """All values are in seconds. The defaults suit round trips of up to 200 ms between replicas."""

    raft_election: float = 0.6
    """etcd's election timeout. Its heartbeat interval is one tenth of this."""
    leader_lease: float = 1.5
    """How long the leader may go without renewing its lease before a follower replaces it."""
    read: float = 1.8
    """How long a read may wait for confirmation."""
    write: float = 5.0
    """How long a write may take before its outcome is reported as unknown."""
    unresponsive_member: float = 10.0
    """How long the etcd member may ignore requests, or wait for a quorum after a restart, before it is stopped."""
    eviction: float = 20.0
    """How long a replica may answer no other before it is evicted, so that a restart does not wait for it."""

    def __post_init__(self) -> None:
        for field, value in msgspec.structs.asdict(self).items():
            if not 0.05 <= value <= 50:
                raise ValueError(f"timeout {field} must be between 0.05 and 50 seconds, not {value}")


LOCAL_TIMEOUTS = ConsensusTimeouts(raft_election=0.5, leader_lease=2.0)
"""For replicas on one machine, whose cores they share with the workers."""


class ConsensusConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The same on every replica. One replica uses SQLite; three or more use etcd."""

    replicas: tuple[ReplicaConfig, ...]
    timeouts: ConsensusTimeouts = ConsensusTimeouts()

    def __post_init__(self) -> None:
        names = [replica.name for replica in self.replicas]
        if len(names) % 2 == 0:
            raise ValueError(f"the number of replicas must be odd, not {len(names)}")
        if len(set(names)) < len(names):
            raise ValueError(f"replica names must be distinct: {names}")
        peer_urls = [replica.etcd_peer_url for replica in self.replicas]
        if len(names) > 1 and (None in peer_urls or len(set(peer_urls)) < len(names)):
            raise ValueError(f"every replica needs a distinct etcd_peer_url: {peer_urls}")

    def get_replica(self, name: str) -> ReplicaConfig:
        """Raises `KeyError` if no replica has `name`."""
        return {replica.name: replica for replica in self.replicas}[name]


def compute_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def get_default_listen_url(peer_url: str) -> str:
    """etcd binds only IP addresses and localhost."""
    address = urlsplit(peer_url)
    if address.hostname == "localhost":
        return peer_url
    try:
        ipaddress.ip_address(str(address.hostname))
    except ValueError:
        return f"https://0.0.0.0:{address.port}"
    return peer_url
