"""What the replicas' supervisors tell each other."""

from enum import StrEnum

import msgspec

from detnewton.storage.consensus.etcd.versions import EtcdRelease
from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.membership import Membership


class Phase(StrEnum):
    PREPARING = "preparing"
    """The member is stopped, and the replica inspects its disk and repairs its other data."""
    WAITING = "waiting"
    """The member is stopped, and `Report.disk` describes its disk."""
    STARTING = "starting"
    """The member may be running, in a new cluster or from its own disk, and its database is not yet verified."""
    LEARNING = "learning"
    """The member catches up as a learner, which does not vote."""
    VOTING = "voting"


class Disk(msgspec.Struct, frozen=True):
    log: LogState | None
    """None if the disk is empty or the log is unreadable."""
    defect: str | None = None
    """Why the data is unusable."""
    start_problem: str | None = None
    """Why the member cannot start although its data may be intact, such as a full disk."""
    is_continuous: bool = False
    """Whether the supervisor has run since the member last voted, so that the disk cannot be an old copy."""
    has_copied_database: bool = False
    """Whether the database came from another member, and has not been confirmed since."""
    peer_url: str | None = None
    """At which the replica's member runs. It identifies that member if the disk does not."""
    may_precede_growth: bool = False
    """Whether nothing but the disk shows that no replica was added since: see `BootRecord`."""

    @property
    def is_blank(self) -> bool:
        """Whether the disk has never stored an entry from a leader. Term 1 holds only the initial membership."""
        return not self.defect and not self.start_problem and (self.log is None or self.log.last_term <= 1)


class Report(msgspec.Struct, frozen=True):
    name: str
    incarnation: str
    """Random, and replaced whenever the member stops. An incarnation starts its member at most once."""
    phase: Phase
    disk: Disk | None = None
    """Set in the phases WAITING and STARTING, as read after the request arrived. In PREPARING, if it has no log."""
    has_quorum: bool = False
    is_unconfirmed: bool = False
    """The member has a quorum, but too few of the running members have its database, so more members must start."""
    is_forced: bool = False
    etcd_version: int | None = None
    """The minor version of the replica's etcd executable, once it is known."""
    initial_members: dict[str, str] = msgspec.field(default_factory=dict, name="founders")
    """The incarnations, by name, that form the new cluster which this member has started."""
    etcd_release: EtcdRelease | None = None
    quorum_round_trip_seconds: float | None = None
    """To the farthest replica of its nearest majority, or None if it reaches no majority."""
    silent_seconds: dict[str, float] = {}
    """For how long each replica that did not answer the last request has answered none."""
    membership: Membership | None = None
    stored_generation: int = 0
    """Of the membership on the replica's disk."""

    @property
    def is_stopped(self) -> bool:
        return self.phase in (Phase.PREPARING, Phase.WAITING)


class LogReport(msgspec.Struct, frozen=True):
    name: str
    disk: Disk
    """As read after the request arrived, in any phase."""


class Caller(msgspec.Struct, frozen=True):
    name: str
    url: str
    move_count: int = 0
    membership: Membership | None = None
    """Set by a leader that is about to add the recipient, whose configuration may name no current replica."""


class AdmissionRequest(msgspec.Struct, frozen=True):
    caller: Caller
    peer_url: str
    etcd_version: int
    incarnation: str = ""
    """The caller's, which it replaces for every request."""


class LearnerAdmission(msgspec.Struct, frozen=True):
    voting_peer: str = msgspec.field(name="sponsor")
    member_id: int
    peer_urls: dict[str, str]
    """Of all members, the new learner included, by name."""


class PromotionRequest(msgspec.Struct, frozen=True):
    member_id: int
