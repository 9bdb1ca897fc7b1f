"""The rule for starting a stopped member, as a pure function of the replicas' reports.

A disk cannot show that it is an old copy, and a member that votes from one can elect a leader that lacks acknowledged
writes. So while a quorum runs, a returning replica discards its disk and joins as a learner.

Without a quorum, only the smallest quorum with the greatest logs starts. It contains an up-to-date log, and every vote
is needed, so that log wins. The replicas need no agreement: the order of logs is the same in every view, so the
members that lack a write can never all start.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from detnewton.config.consensus import compute_majority
from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report


@dataclass(frozen=True, slots=True)
class Found:
    """Start a member of a new cluster."""

    founders: dict[str, str]


@dataclass(frozen=True, slots=True)
class Resume:
    """Start the member from its own disk."""


@dataclass(frozen=True, slots=True)
class Rejoin:
    """Replace the member by a learner, through one of the replicas `sponsors`."""

    sponsors: list[str]


@dataclass(frozen=True, slots=True)
class Wait:
    reason: str


Plan = Found | Resume | Rejoin | Wait


def plan_start(name: str, names: Sequence[str], reports: Mapping[str, Report], has_waited_for_absent: bool) -> Plan:
    """Decide for the replica `name`, whose phase is WAITING.

    `names` lists all replicas in the configured order, and `reports` has those that answered, `name` included.
    `has_waited_for_absent` says that the others have had time to start.
    """
    disks = {other: report.disk for other, report in reports.items() if report.disk is not None}
    if founding_plan := _get_founding_plan(name, names, reports):
        return founding_plan
    if sponsors := [other for other in names if other in reports and reports[other].has_quorum]:
        # This disk may still be needed, until the starting members have verified theirs.
        starting = [other for other, report in reports.items() if report.phase is Phase.STARTING]
        return Wait(f"waiting for {_format_names(starting)} to finish starting") if starting else Rejoin(sponsors)
    if all(disk.is_blank for disk in disks.values()):
        if absent := _format_names([other for other in names if other not in disks]):
            return Wait(f"no data found; a new cluster starts only if all replicas are empty: waiting for {absent}")
        return Wait("starting a new cluster")
    is_forced = any(report.is_forced for report in reports.values())
    return _plan_restart(name, names, disks, has_waited_for_absent, is_forced)


def _get_founding_plan(name: str, names: Sequence[str], reports: Mapping[str, Report]) -> Found | None:
    """The first replica names the founders, and each of the others follows its predecessor.

    Members that start at the same moment block each other for a second, because each asks the others for the
    member list before it serves its own.
    """
    index = names.index(name)
    if index > 0:
        predecessor = reports.get(names[index - 1])
        if predecessor and predecessor.founders.get(name) == reports[name].incarnation:
            return Found(predecessor.founders)
        return None
    founders = {
        other: report.incarnation
        for other, report in reports.items()
        if report.phase is Phase.WAITING and report.disk and report.disk.is_blank
    }
    return Found(founders) if len(founders) == len(names) else None


def _plan_restart(
    name: str, names: Sequence[str], disks: Mapping[str, Disk], has_waited_for_absent: bool, is_forced: bool
) -> Resume | Wait:
    logs = _get_cluster_logs(disks)
    newest = max(logs.values(), key=lambda log: (log.position, log.commit_index), default=None)
    voter_ids = newest.voter_ids if newest else frozenset()
    usable = {other: log for other, log in logs.items() if log.member_id in voter_ids and not disks[other].defect}
    quorum_size = compute_majority(len(voter_ids or names))
    summary = "; ".join(_describe_disk(other, disks.get(other)) for other in names if other not in usable)
    if len(usable) < quorum_size:
        return Wait(f"no quorum: {quorum_size} replicas with data are needed, but {summary}")
    ranking = sorted(usable, key=lambda other: (usable[other].position, other), reverse=True)
    best = usable[ranking[0]]
    is_behind = best.last_index < max(log.commit_index for log in logs.values())
    if not is_forced and (is_behind or not _is_proven(len(names), disks, ranking, has_waited_for_absent)):
        return Wait(
            f"no quorum, and the disks of {_format_names(ranking)} cannot prove that they are current: {summary}"
        )
    if name in ranking[:quorum_size] or (name in usable and usable[name].position == best.position):
        return Resume()
    return Wait(f"waiting for {_format_names(ranking[:quorum_size])}, whose logs are newer, to form a quorum")


def _get_cluster_logs(disks: Mapping[str, Disk]) -> dict[str, LogState]:
    """Return the logs of the cluster that most disks belong to. Another one's log dates from before a restore."""
    logs = {name: disk.log for name, disk in sorted(disks.items()) if disk.log}
    disk_counts = Counter(log.cluster_id for log in logs.values())
    return {name: log for name, log in logs.items() if log.cluster_id == disk_counts.most_common(1)[0][0]}


def _is_proven(replica_count: int, disks: Mapping[str, Disk], usable: list[str], has_waited_for_absent: bool) -> bool:
    """Whether some usable disk holds each acknowledged write, given that a write is on a majority of the disks."""
    spare_count = len(usable) - compute_majority(replica_count)
    if spare_count < 0:
        return False
    if len(disks) == replica_count or all(disks[name].is_continuous for name in usable):
        return True
    # One of the disks present may be an old copy.
    return spare_count >= 1 and has_waited_for_absent


def _describe_disk(name: str, disk: Disk | None) -> str:
    if disk is None:
        return f"{name} has not reported its disk"
    if disk.defect:
        return f"{name} cannot start ({disk.defect})"
    return f"{name} is empty" if disk.log is None else f"{name} holds the data of a former member"


def _format_names(names: Sequence[str]) -> str:
    return ", ".join(sorted(names))


def must_stop_for_restart(own_report: Report, peer_reports: Sequence[Report], majority: int) -> bool:
    """Whether a member without a quorum must stop, so that its log can be ranked with those of waiting replicas."""
    reports = [own_report, *peer_reports]
    running_count = sum(report.phase in (Phase.VOTING, Phase.STARTING) for report in reports)
    return (
        own_report.phase is not Phase.STARTING
        and running_count < majority <= len(reports)
        and any(report.phase is Phase.WAITING for report in reports)
        and not any(report.has_quorum for report in reports)
    )
