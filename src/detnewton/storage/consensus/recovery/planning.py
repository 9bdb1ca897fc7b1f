"""The rule for starting a stopped member, as a pure function of the replicas' reports.

A disk cannot show that it is an old copy, and a member that votes from one can elect a leader that lacks acknowledged
writes. So while a quorum runs, a returning replica discards its disk and joins as a learner.

Without a quorum, an acknowledged write may be left on one disk: a majority stored it, and any minority of the disks
may be old or empty. There are two proofs that the next leader has it.

1. A majority of the disks is continuous, so not old. Those members start, as in any Raft cluster.
2. Every replica has reported, so the greatest log has the write. The members with that log start, and so do just enough
   members with older logs to complete a quorum. These never form a quorum among themselves, so the greatest log wins.

The greatest log must be a voter's. Raft counts a removed member until its leader has applied the removal, so that
member's log can be the only one left with an acknowledged write.

Rule 2 needs no report from a replica that the greatest log shows as evicted, if a majority of the disks has that entry.
Every later entry, a readmission included, was then stored by a majority without that replica. Its member may still run
from a log that precedes the eviction, but too few disks are old enough to vote for it. A bare majority is a minority
of the next larger set, though, so all its disks may precede a growth. One of its machines must show that they do not:
the set grows by two only after every replica has stored the first addition.

An evicted replica has no vote, so a lost disk can leave too few voters. That voter then starts from an empty log under
its former id, which rule 2 treats like any other old disk.

Replicas plan from different views. A replica therefore reports the phase STARTING, and then plans again before it
starts its member: of any members that could form a quorum of older logs, the last to report sees all the others. A
starting member may acknowledge writes, so its log is read again for every report.

If the started members have different databases, every member that may start by rule 2 does, so that a majority decides.
That excludes a member that would receive a copy of one of those databases, because it would only repeat that vote. If
such a member is continuous, it gives that up, as a restart of its replica would, so that the others need not count it.

A copied database confirms nothing, unless the reports show that too few disks remain for a majority of witnesses. The
faulty minority is then among the other disks, so the remaining ones are intact if they agree.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from detnewton.config.consensus import compute_majority
from detnewton.storage.consensus.compatibility import describe_incompatibility
from detnewton.storage.consensus.etcd.versions import find_upgrade_conflict
from detnewton.storage.consensus.etcd.wal import LogState
from detnewton.storage.consensus.recovery.creation import find_creation_problem, format_names
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report


@dataclass(frozen=True, slots=True)
class Bootstrap:
    """Start a member of a new cluster. `creation` says when one may be created."""

    initial_members: dict[str, str]


@dataclass(frozen=True, slots=True)
class Resume:
    """Start the member from its own disk."""

    accepts_copy: bool = False
    """Whether a database that it has received, or will receive, counts as its own."""
    witness_names: frozenset[str] = field(default=frozenset(), compare=False)
    """The replicas that can follow the log with their own databases, so that this start sends them no copy."""
    empty_log: LogState | None = None
    """If set, it first replaces the data on disk."""


@dataclass(frozen=True, slots=True)
class Rejoin:
    """Replace the member by a learner, through one of the replicas `voting_peers`."""

    voting_peers: list[str]


@dataclass(frozen=True, slots=True)
class Wait:
    reason: str
    ends_continuity: bool = False


Plan = Bootstrap | Resume | Rejoin | Wait


def plan_start(
    name: str,
    names: Sequence[str],
    reports: Mapping[str, Report],
    incompatible_names: Collection[str] = (),
    has_removed_member: bool = True,
) -> Plan:
    """Decide for the replica `name`, whose member is stopped.

    `names` lists all replicas in the configured order, and `reports` has those that answered, `name` included.
    `incompatible_names` are those that answered as another release of detnewton. `has_removed_member` says whether the
    last change of `names` removed a replica whose member may still run.
    """
    disks = {other: report.disk for other, report in reports.items() if report.disk is not None}
    is_new_cluster = all(disk.is_blank for disk in disks.values())
    if conflict := _find_etcd_conflict(name, reports, is_new_cluster):
        return Wait(conflict)
    if bootstrap_plan := _get_bootstrap_plan(name, names, reports):
        return bootstrap_plan
    if voting_peers := [other for other in names if other in reports and reports[other].has_quorum]:
        # This disk may still be needed, until the starting members have verified theirs.
        starting = [other for other, report in reports.items() if report.phase is Phase.STARTING]
        return Wait(f"waiting for {format_names(starting)} to finish starting") if starting else Rejoin(voting_peers)
    if incompatible_names:
        # Their members may be running, so this also precedes a forced recovery.
        return Wait("; ".join(map(describe_incompatibility, sorted(incompatible_names))))
    if is_new_cluster:
        return Wait(find_creation_problem(names, reports) or "starting a new cluster")
    if start_problem := disks[name].start_problem:
        return Wait(start_problem)
    return _plan_restart(name, names, reports, disks, has_removed_member)


def _find_etcd_conflict(name: str, reports: Mapping[str, Report], is_new_cluster: bool) -> str | None:
    """Compare with the running members, or with all initial members. The cluster's own version may be undecided."""
    own_version = reports[name].etcd_version
    for other, report in reports.items():
        is_relevant = is_new_cluster or report.phase not in (Phase.PREPARING, Phase.WAITING)
        if is_relevant and own_version and report.etcd_version and abs(report.etcd_version - own_version) > 1:
            return (
                f"etcd 3.{own_version} cannot run with etcd 3.{report.etcd_version} of replica {other}: "
                "install releases that differ by at most one minor version"
            )
        if (
            report.phase is Phase.VOTING
            and own_version
            and report.etcd_version == 5
            and (conflict := find_upgrade_conflict(own_version, report.etcd_release, f"replica {other}"))
        ):
            return conflict
    return None


def _get_bootstrap_plan(name: str, names: Sequence[str], reports: Mapping[str, Report]) -> Bootstrap | None:
    """The first replica names the initial members, and each of the others follows its predecessor.

    Members that start at the same moment block each other for a second, because each asks the others for the
    member list before it serves its own.
    """
    index = names.index(name)
    if index > 0:
        predecessor = reports.get(names[index - 1])
        if predecessor and predecessor.initial_members.get(name) == reports[name].incarnation:
            return Bootstrap(predecessor.initial_members)
        return None
    if find_creation_problem(names, reports):
        return None
    return Bootstrap({other: reports[other].incarnation for other in names})


def _plan_restart(
    name: str, names: Sequence[str], reports: Mapping[str, Report], disks: Mapping[str, Disk], has_removed_member: bool
) -> Resume | Wait:
    logs = _get_cluster_logs(disks)
    newest = _find_newest_log(logs)
    voter_ids = newest.voter_ids if newest else frozenset()
    voters = {other: log for other, log in logs.items() if log.member_id in voter_ids and not disks[other].defect}
    majority, quorum_size = compute_majority(len(names)), compute_majority(len(voter_ids or names))
    required_count = max(majority, quorum_size)  # etcd's voters follow a change of `names` with a delay.
    # A member that was evicted while it started may still run, like one that has not reported.
    former = {other for other, log in logs.items() if log.member_id not in voter_ids}
    empty_logs = _build_empty_logs(newest, disks, voters) if newest and len(voters) < required_count else {}
    running = {other for other in former - empty_logs.keys() if reports[other].phase is Phase.STARTING}
    known_disks = {other: disk for other, disk in disks.items() if other not in running}
    has_all_reports = known_disks.keys() | find_proven_evictions(names, known_disks).keys() >= set(names)
    summary = "; ".join(
        _describe_disk(other, disks.get(other)) for other in names if other not in voters or disks[other].start_problem
    )
    voters |= empty_logs
    disks = {**disks, **{other: Disk(log, None, disks[other].start_problem) for other, log in empty_logs.items()}}
    usable = [other for other in voters if not disks[other].start_problem]
    if len(usable) < quorum_size:
        return Wait(f"no quorum: {quorum_size} replicas with data are needed, but {summary}")
    continuous = {other for other in voters if disks[other].is_continuous}
    needs_all = any(report.is_unconfirmed for report in reports.values())
    snapshot_index = max(voters[other].snapshot_index for other in usable)
    lagging = {other for other, log in voters.items() if log.last_index < snapshot_index}
    copies = {other for other in voters if disks[other].has_copied_database}
    witness_names = frozenset(other for other in voters.keys() - copies if voters[other].commit_index >= snapshot_index)
    if len(usable_continuous := continuous.intersection(usable) - lagging) >= required_count:
        if name in usable_continuous:
            return Resume(witness_names=witness_names)
        if not needs_all:
            return _wait_for_quorum(usable_continuous)

    ranking = sorted(usable, key=lambda other: (voters[other].position, other), reverse=True)
    best = voters[ranking[0]]
    is_proven = (
        has_all_reports
        and len(voters) >= majority
        and all(log.position <= best.position for log in [*voters.values(), *(logs[other] for other in former)])
        and all(log.commit_index <= best.last_index for log in logs.values())
    )
    is_forced = any(report.is_forced for report in reports.values())
    if not is_proven and not is_forced:
        return Wait(
            f"no quorum, and the disks of {format_names(ranking)} cannot prove that they are current: {summary}"
        )

    if name in continuous and voters[name].commit_index < snapshot_index:
        return Wait("this disk is too far behind to confirm another replica's database", ends_continuity=True)
    older = {other for other, log in voters.items() if log.position < best.position}
    # A removed replica's member may still run. Only a log that has its removal refuses it a vote.
    is_removal_committed = best.voter_urls.keys() == _match_voters(best, disks).keys()
    exposed = {
        other for other in older if not is_removal_committed or voters[other].position < best.membership_position
    }

    def can_elect_older(members: set[str]) -> bool:
        if has_removed_member and not is_forced and len(exposed & members) + 1 >= compute_majority(len(names) + 1):
            return True
        return _has_quorum([voters[member] for member in older & members])

    # A continuous member counts even if it cannot start now, because it may start later without seeing this replica.
    selected = continuous | {other for other in ranking if other not in older or reports[other].phase is Phase.STARTING}
    witnesses = {other for other in usable if needs_all and (is_forced or voters[other].commit_index >= snapshot_index)}
    for other in ranking:
        is_needed = other in witnesses or len(selected.intersection(usable)) < quorum_size
        if is_needed and not can_elect_older(selected | {other}):
            selected.add(other)
    if needs_all and name in usable and name not in selected | witnesses:
        return Wait(
            f"the databases of {format_names(selected)} are unconfirmed, and this disk is too far behind to decide"
        )
    is_safe = name not in older - continuous or not can_elect_older(selected)
    if name not in selected or not is_safe:
        return _wait_for_quorum(selected - {name}, summary)
    # An intact disk can fall behind once a copy completes the quorum, but it has every entry up to that copy.
    copy_index = min((voters[other].snapshot_index for other in copies), default=snapshot_index)
    originals = [other for other in usable if other not in copies and voters[other].last_index >= copy_index]
    accepts_copy = name in copies | lagging and (is_forced or len(originals) < majority)
    return Resume(accepts_copy, witness_names, empty_logs.get(name))


def find_proven_evictions(names: Collection[str], disks: Mapping[str, Disk]) -> Mapping[str, int]:
    """Return the `eviction_ids` of the greatest log, if `disks` prove that it has every committed entry."""
    logs = _get_cluster_logs(disks)
    newest = _find_newest_log(logs)
    if newest is None or set(names) - disks.keys() - newest.eviction_ids.keys():
        return {}
    if len(logs) <= compute_majority(len(names)) and all(disks[name].may_precede_growth for name in logs):
        return {}
    holder_count = sum(log.position >= newest.membership_position for log in logs.values())
    # etcd has no conditional membership change, so a delayed eviction can name a replica that votes again.
    has_all_voters = len(_match_voters(newest, disks)) == len(newest.voter_urls)
    return newest.eviction_ids if has_all_voters and holder_count >= compute_majority(len(names)) else {}


def _find_newest_log(logs: Mapping[str, LogState]) -> LogState | None:
    return max(logs.values(), key=lambda log: (log.position, log.commit_index), default=None)


def _match_voters(newest: LogState, disks: Mapping[str, Disk]) -> dict[int, str]:
    """Return the replicas' names by voter id. A disk that is no voter's is matched by its peer URL."""
    names = {disk.log.member_id: name for name, disk in disks.items() if disk.log}
    names = {member_id: name for member_id, name in names.items() if member_id in newest.voter_urls}
    unmatched = {disk.peer_url: name for name, disk in disks.items() if name not in names.values()}
    return {member_id: unmatched[url] for member_id, url in newest.voter_urls.items() if url in unmatched} | names


def _build_empty_logs(
    newest: LogState, disks: Mapping[str, Disk], voters: Mapping[str, LogState]
) -> dict[str, LogState]:
    """Return a log for each voter that has lost its own, unless those could have committed an entry by themselves."""
    lost_ids = newest.voter_urls.keys() - {log.member_id for log in voters.values() if log.last_index}
    if len(lost_ids) >= compute_majority(len(newest.voter_ids)):
        return {}
    return {
        name: LogState(newest.cluster_id, member_id, 0, 0, 0, frozenset())
        for member_id, name in _match_voters(newest, disks).items()
        if name not in voters and member_id in newest.voter_ids
    }


def _has_quorum(logs: Collection[LogState]) -> bool:
    """Whether the members with `logs` can elect one of themselves. Each counts votes by the membership in its log."""
    member_ids = {log.member_id for log in logs}
    return any(
        log.member_id in log.voter_ids and len(member_ids & log.voter_ids) >= compute_majority(len(log.voter_ids))
        for log in logs
    )


def _wait_for_quorum(names: Collection[str], summary: str = "") -> Wait:
    return Wait(f"waiting for {format_names(names)} to form a quorum; {summary}".removesuffix("; "))


def _get_cluster_logs(disks: Mapping[str, Disk]) -> dict[str, LogState]:
    """Return the logs of the cluster that most disks belong to. Another one's log dates from before a restore."""
    logs = {name: disk.log for name, disk in sorted(disks.items()) if disk.log}
    disk_counts = Counter(log.cluster_id for log in logs.values())
    return {name: log for name, log in logs.items() if log.cluster_id == disk_counts.most_common(1)[0][0]}


def _describe_disk(name: str, disk: Disk | None) -> str:
    if disk is None:
        return f"{name} has not reported its disk"
    if problem := disk.start_problem or disk.defect:
        return f"{name} cannot start ({problem})"
    return f"{name} is empty" if disk.log is None else f"{name} holds the data of a former member"


def must_stop_for_restart(own_report: Report, peer_reports: Sequence[Report], quorum_size: int) -> bool:
    """Whether a member without a quorum must stop, so that its log can be ranked with those of waiting replicas."""
    reports = [own_report, *peer_reports]
    running_count = sum(report.phase in (Phase.VOTING, Phase.STARTING) for report in reports)
    return (
        own_report.phase is not Phase.STARTING
        and running_count < quorum_size <= len(reports)
        and any(report.phase is Phase.WAITING for report in reports)
        and not any(report.has_quorum for report in reports)
    )
