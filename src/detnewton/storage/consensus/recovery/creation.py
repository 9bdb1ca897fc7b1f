"""The rule for creating a store, as pure functions of the replicas' reports.

Empty disks and a configuration cannot show that a deployment is new, so a store is created only for a command:

- `detnewton bootstrap` creates an empty history. Its request names the process of every replica, so it has no effect
  once one of them has restarted. A process that has led a commit reports a history for the rest of its life, even if
  its disk is emptied, so a delayed request cannot replace that commit either.
- `detnewton restore` has filled a majority of the disks. A restored disk stores its set of replicas before it reports
  `ArchiveState.RESTORED`, and loses that state once a store has its head. So the minority that the first store did not
  need is no majority of any later set.
- `--force-recovery` declares the history of its replica current. It never creates an empty one.
"""

from collections.abc import Collection, Mapping, Sequence

from detnewton.config.consensus import compute_majority
from detnewton.storage.consensus.membership import FIRST_GENERATION
from detnewton.storage.consensus.recovery.messages import ArchiveState, Phase, Report


def has_history(report: Report) -> bool:
    """Whether the replica holds a part of a history, or knows that one has been created."""
    if report.archive is not ArchiveState.EMPTY or report.phase in (Phase.LEARNING, Phase.VOTING):
        return True
    return _has_confirmed_membership(report) or (report.disk is not None and report.disk.has_data)


def find_bootstrap_problem(names: Sequence[str], reports: Mapping[str, Report]) -> str | None:
    """Return why the replicas `names` must not create an empty history now, or None if they may."""
    if history_names := [name for name, report in reports.items() if has_history(report)]:
        return f"a history exists on {format_names(history_names)}"
    return _find_member_problem(names, reports) or _find_outside_problem(reports)


def find_creation_problem(names: Sequence[str], reports: Mapping[str, Report]) -> str | None:
    """Return why the replicas `names`, none of which has a store, must not create one, or None if they may."""
    if problem := _find_member_problem(names, reports):
        return problem
    restored_names = [name for name, report in reports.items() if _is_restored(report)]
    if len(restored_names) >= compute_majority(len(names)):
        return None
    committed_names = [name for name, report in reports.items() if report.archive in _COMMITTED_STATES]
    if any(reports[name].is_forced for name in committed_names):
        return _find_outside_problem(reports)
    if restored_names:
        return (
            f"the backup was restored only on {format_names(restored_names)}: empty the other data directories, "
            "and restore it into each"
        )
    if committed_names:
        return (
            f"the archive of {format_names(committed_names)} has a history, but none of {format_names(names)} has "
            "etcd's data. If the deployment has other replicas, start them and run `detnewton replica apply`. Only if "
            "all their disks are lost, start one replica with --force-recovery"
        )
    if any(map(has_history, reports.values())):
        return (
            f"a history was created, but none of {format_names(names)} has its data: restore a backup, or empty every "
            "data directory, restart the replicas and run `detnewton bootstrap`"
        )
    process_ids = collect_process_ids(reports)
    if all(report.bootstrap_process_ids != process_ids for report in reports.values()):
        return "every replica is empty"
    return find_bootstrap_problem(names, reports)


def collect_process_ids(reports: Mapping[str, Report]) -> dict[str, str]:
    return {name: report.process_id for name, report in reports.items()}


def format_names(names: Collection[str]) -> str:
    return ", ".join(sorted(names))


_COMMITTED_STATES = (ArchiveState.COMMITTED, ArchiveState.RESTORED)


def _has_confirmed_membership(report: Report) -> bool:
    """A leader reads the membership from the store before its first commit."""
    return report.membership is not None and report.membership.generation >= FIRST_GENERATION


def _is_restored(report: Report) -> bool:
    return report.archive is ArchiveState.RESTORED and not _has_confirmed_membership(report)


def _find_member_problem(names: Sequence[str], reports: Mapping[str, Report]) -> str | None:
    """Every replica must be an initial member, because one that was not inspected may have a store."""
    if absent_names := set(names) - reports.keys():
        return f"waiting for {format_names(absent_names)} to answer"
    for name in names:
        report = reports[name]
        if report.membership and report.membership.list_names() != list(names):
            return (
                f"{name} has the replicas {', '.join(report.membership.list_names())}, not {', '.join(names)}: "
                "give every replica the same configuration"
            )
        if report.disk and report.disk.start_problem:
            return f"{name} cannot start ({report.disk.start_problem})"
        if report.phase is not Phase.WAITING or report.disk is None or not report.disk.is_blank:
            return f"waiting for {name}, which is {report.phase}"
    return None


def _find_outside_problem(reports: Mapping[str, Report]) -> str | None:
    for name, report in reports.items():
        if report.outside_urls:
            return (
                f"{name} gets requests from a replica at {format_names(report.outside_urls)}, which the configuration "
                "omits and which may have a history: run `detnewton replica apply` with that URL, or stop that replica"
            )
    return None
