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


class ArchiveState(StrEnum):
    EMPTY = "empty"
    PARTIAL = "partial"
    """The archive has files of a history, but no commit that this process has loaded."""
    COMMITTED = "committed"
    RESTORED = "restored"
    """A restore or a forced recovery has declared the archive's head current, and no store has that head yet."""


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
    def has_data(self) -> bool:
        """Whether the disk may have stored an entry from a leader. Term 1 holds only the initial membership."""
        return bool(self.defect) or (self.log is not None and self.log.last_term > 1)

    @property
    def is_blank(self) -> bool:
        """Whether the disk can become that of an initial member."""
        return not self.has_data and not self.start_problem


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
    initial_members: dict[str, str] = {}
    """The incarnations, by name, that form the new cluster which this member has started."""
    etcd_release: EtcdRelease | None = None
    quorum_round_trip_seconds: float | None = None
    """To the farthest replica of its nearest majority, or None if it reaches no majority."""
    silent_seconds: dict[str, float] = {}
    """For how long each replica that did not answer the last request has answered none."""
    membership: Membership | None = None
    stored_generation: int = 0
    """Of the membership on the replica's disk."""
    process_id: str = ""
    """Random, and constant for the life of the replica's process."""
    archive: ArchiveState = ArchiveState.EMPTY
    bootstrap_process_ids: dict[str, str] = {}
    """The `process_id` of every replica, by name, if `detnewton bootstrap` has sent them to this replica."""
    outside_urls: list[str] = []
    """Of the replicas that have recently asked this one for a report, and that are not among its peers."""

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
    voting_peer: str
    member_id: int
    peer_urls: dict[str, str]
    """Of all members, the new learner included, by name."""


class PromotionRequest(msgspec.Struct, frozen=True):
    member_id: int
