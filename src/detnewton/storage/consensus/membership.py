"""Which replicas form the cluster. The configuration gives the first set, and the store every later one."""

import hashlib
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig, compute_majority
from detnewton.files import write_atomically
from detnewton.storage.consensus.directory import MEMBERSHIP_FILE_NAME

logger = logging.getLogger(__name__)

MEMBERSHIP_KEY = "consensus/membership"
FIRST_GENERATION = 1


class Membership(msgspec.Struct, frozen=True):
    replicas: tuple[ReplicaConfig, ...]
    generation: int = 0
    """0 for a configuration that no quorum has confirmed. Each change adds or removes one replica and increments it."""
    removed_replica: ReplicaConfig | None = None
    """By the last change."""
    base_cluster_id: str = ""
    """Of the history of the replica that first reported it, if known. A restore changes it, and resets `generation`."""

    def list_names(self) -> list[str]:
        return [replica.name for replica in self.replicas]


class MembershipTracker:
    """The newest membership that this replica has read from its disk, a peer's report or the store."""

    def __init__(self, config: ConsensusConfig, directory: Path) -> None:
        self._path = directory / MEMBERSHIP_FILE_NAME
        self.current = self._read_file() or Membership(config.replicas)
        self.stored_generation = self.current.generation
        self.listeners: list[Callable[[], None]] = []
        self.has_read_store = False
        self.get_base_cluster_id: Callable[[], str] = lambda: ""
        """Of this replica's history, or "" if that has no commit."""
        self.outside_generations: dict[str, int] = {}
        """By name: the generation that a replica outside `current` last reported."""
        self._configured = Membership(config.replicas)

    @property
    def replica_count(self) -> int:
        return len(self.current.replicas)

    @property
    def majority(self) -> int:
        return compute_majority(self.replica_count)

    @property
    def may_precede_addition(self) -> bool:
        """Whether a replica that only the configuration names may have been added since the disk's membership.

        Two old disks of five are a majority of a former three. If the added replicas all report no later generation,
        and were added nevertheless, their disks are old or empty too, and those are no minority.
        """
        outside_names = set(self._configured.list_names()) - set(self.current.list_names())
        return not self.has_read_store and any(
            self.outside_generations.get(name, math.inf) > self.current.generation for name in outside_names
        )

    def has_replica(self, name: str) -> bool:
        return name in self.current.list_names()

    def adopt_membership(self, membership: Membership) -> None:
        """Ignore an older one, and that of a replica which has kept running since before a restore."""
        if membership.generation > self.current.generation and not self._is_foreign(membership):
            self._set_current(membership)

    def build_reported_membership(self) -> Membership:
        base_cluster_id = self.current.base_cluster_id or self.get_base_cluster_id()
        return msgspec.structs.replace(self.current, base_cluster_id=base_cluster_id)

    def discard_foreign_membership(self) -> None:
        """Call after a catch-up: an empty disk adopts any membership, and may then copy a history of another id."""
        if self._is_foreign(self.current):
            self._path.unlink(missing_ok=True)
            self.stored_generation = self._configured.generation
            self._set_current(self._configured)

    def _is_foreign(self, membership: Membership) -> bool:
        own_id = self.get_base_cluster_id()
        return bool(own_id) and membership.base_cluster_id not in ("", own_id)

    def _set_current(self, membership: Membership) -> None:
        if membership.list_names() != self.current.list_names():
            logger.info("the replicas are now %s", ", ".join(membership.list_names()))
        self.current = membership
        for notify_listener in self.listeners:
            notify_listener()

    def write_file(self) -> None:
        """Blocks."""
        data = msgspec.json.encode(membership := self.current)
        write_atomically(self._path, hashlib.sha256(data).hexdigest().encode() + b"\n" + data)
        self.stored_generation = membership.generation

    def _read_file(self) -> Membership | None:
        with suppress(OSError):
            digest, _, data = self._path.read_bytes().partition(b"\n")
            if hashlib.sha256(data).hexdigest().encode() == digest:
                return msgspec.json.decode(data, type=Membership)
        return None
