"""Resigning in favour of a replica that reaches more of the data roots or of the workers. See
journal/decisions/lost-site.md.

A leader that is cut off from those, but not from its peers, would otherwise keep its lease, and delay the retrain or
omit their rows.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

import msgspec

from detnewton.formats.reports import RetrainState, WorkerState
from detnewton.nodes.coordinator.leadership.leader import Leader
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.storage.consensus.election import Election

PROBE_INTERVAL_SECONDS = 1.0
REQUIRED_PROBE_COUNT = 3
"""Workers that restart reach the replicas at different moments, so one probe proves nothing."""
PREVENTIVE_PROBE_COUNT = 30
"""While no rows are missing. By then, the peers' connections to a worker that has failed have timed out too."""
_SILENCE_GAP_PROBE_COUNT = 15
"""A reconnection interrupts a worker's silence for fewer probes."""
STALE_PROBE_COUNT = 15
"""It exceeds the age of every view that `MountProbe` returns, so the leader has measured its own after the peer."""


class Reachability(msgspec.Struct, frozen=True):
    """What a replica could train on if it led."""

    workers: frozenset[int]
    """`Leader.list_reachable_workers`"""
    roots: list[bool | None] = []
    """`RootProbe.probe_roots`, if the roots were probed."""
    mount_views: dict[str, str] = {}
    """`MountProbe.probe_views`"""
    has_wrong_clock: bool = False
    """`PeerClocks.has_wrong_clock`. Such a replica is no successor, because it would resign at once."""


ReachabilityFetcher = Callable[[bool], Awaitable[Mapping[str, Reachability]]]
"""Returns that of this replica and of each ready peer, by name. Its argument says whether to probe the roots."""


class _Successor(NamedTuple):
    name: str
    cause: str
    is_urgent: bool = True


class _SilentWorkers:
    """Finds workers that stay silent for longer than the connections of a stopped process stay open.

    Their path to this replica carries handshakes and heartbeats but not their work, as a path MTU black hole does.
    """

    def __init__(self) -> None:
        self._probe_number = 0
        self._silences: dict[str, tuple[int, int]] = {}
        """By worker: the numbers of the first and the last probe at which a delayed retrain found it silent."""

    def record_probe(self, leader: Leader) -> None:
        number = self._probe_number = self._probe_number + 1
        self._silences = {
            name: span for name, span in self._silences.items() if number <= span[1] + _SILENCE_GAP_PROBE_COUNT
        }
        live = leader.get_live_state(includes_workers=False)
        for progress in live.running.values() if live else ():
            for item in progress.workers if progress and progress.state is RetrainState.DELAYED else ():
                if item.state is WorkerState.SILENT:
                    self._silences[item.worker] = self._silences.get(item.worker, (number,))[0], number

    def has_lasting_silence(self) -> bool:
        return any(last - first >= PREVENTIVE_PROBE_COUNT for first, last in self._silences.values())


class _StaleMount:
    """Finds that a majority of the replicas has long shown other awaited files, while this one's have not changed.

    Either of two different mounts can be the stale one, so fewer than a majority prove nothing.
    """

    def __init__(self, replica_count: int) -> None:
        self._replica_count = replica_count
        self._lags: dict[str, tuple[str, int]] = {}
        """By key: this replica's view, and the count of consecutive probes at which a majority had other files."""

    def record_probe(self, own_name: str, replicas: Mapping[str, Reachability]) -> _Successor | None:
        previous_lags, self._lags, majority_views = self._lags, {}, {}
        own = replicas[own_name]
        for key, own_view in own.mount_views.items():
            counts = Counter(view for replica in replicas.values() if (view := replica.mount_views.get(key)))
            for view, count in counts.items():
                if 2 * count > self._replica_count:
                    majority_views[key] = view
            # While files arrive, the peers measure at different moments, and agree only at some probes.
            if 2 * (counts.total() - counts[own_view]) > self._replica_count:
                previous_view, probe_count = previous_lags.get(key, (own_view, 0))
                self._lags[key] = own_view, probe_count + 1 if own_view == previous_view else 1
        stale_keys = (key for key, (_, count) in self._lags.items() if count >= STALE_PROBE_COUNT)
        if (stale_key := next(filter(majority_views.__contains__, stale_keys), None)) is None:
            return None
        for name, replica in replicas.items():
            # A successor that differs from the majority for another key would hand over again.
            is_current = majority_views.items() <= replica.mount_views.items()
            if is_current and not replica.has_wrong_clock and replica.roots.count(True) >= own.roots.count(True):
                return _Successor(name, f"this replica's data root is stale: a majority has other files of {stale_key}")
        return None


async def resign_when_isolated(
    name: str, leader: Leader, election: Election, fetch_reachability: ReachabilityFetcher
) -> None:
    """Runs until it is cancelled. `name` is this replica's. While a handover does not help, the terms grow longer."""
    probe_count, required_count, stable_count = 0, REQUIRED_PROBE_COUNT, 0
    silent_workers, stale_mount = _SilentWorkers(), _StaleMount(leader.peer_count + 1)
    while True:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        successor = None
        silent_workers.record_probe(leader)
        if term := leader.term:
            replicas = await fetch_reachability(
                probe_count > 0 or term.lister.is_failing or bool(term.searching_models)
            )
            successor = stale_mount.record_probe(name, replicas) or _find_successor(
                name, leader, term, replicas, silent_workers.has_lasting_silence()
            )
        else:
            stale_mount = _StaleMount(leader.peer_count + 1)
        probe_count = probe_count + 1 if successor else 0
        stable_count = 0 if successor else stable_count + 1
        # Each of the other replicas may lead for as long before this one's next term.
        if stable_count > leader.peer_count * required_count + PREVENTIVE_PROBE_COUNT:
            required_count = REQUIRED_PROBE_COUNT
        if (
            term
            and successor
            and probe_count >= max(required_count, 0 if successor.is_urgent else PREVENTIVE_PROBE_COUNT)
        ):
            election.successor = successor.name
            term.end(successor.cause)
            probe_count, required_count = 0, 2 * required_count


def _find_successor(
    own_name: str,
    leader: Leader,
    term: LeaderTerm,
    replicas: Mapping[str, Reachability],
    has_silent_worker: bool = False,
) -> _Successor | None:
    own = replicas[own_name]
    # In this cyclic order, consecutive handovers skip no candidate.
    names = sorted(replicas.keys() - {own_name}, key=lambda name: (name < own_name, name))
    names = [name for name in names if not replicas[name].has_wrong_clock]
    for name in names:
        if (root_count := replicas[name].roots.count(True)) > len(own.roots) - own.roots.count(False):
            return _Successor(name, f"this replica lists {own.roots.count(True)} data roots, and {name} {root_count}")
    peers = {
        name: replicas[name].workers for name in names if replicas[name].roots.count(True) >= own.roots.count(True)
    }
    live = leader.get_live_state(includes_workers=False)
    running = {key: item for key, item in live.running.items() if key in term.state.retrains} if live else {}
    delayed = {key: item for key, item in running.items() if item and item.state is RetrainState.DELAYED}
    if len(delayed) < len(running):  # An advancing retrain may depend on a worker that the peer lacks.
        peers = {name: workers for name, workers in peers.items() if workers > own.workers}
    for key, progress in delayed.items():
        if progress.coverage < term.state.retrains[key].request.settings.minimum_coverage:
            # Only a leader learns a worker's rows. A replica with enough of them has a worker that this one lacks.
            candidates = (
                name
                for name, workers in peers.items()
                if workers - own.workers or (has_silent_worker and workers == own.workers)
            )
            cause = f"this replica reaches {progress.coverage:.1%} of the rows, and not every worker of "
            return next((_Successor(name, cause + name) for name in candidates), None)
    name = max(peers, key=lambda name: len(peers[name]), default="")
    if not name or len(peers[name]) <= len(own.workers):
        return None
    cause = f"this replica reaches {len(own.workers)} workers, and {name} reaches {len(peers[name])}"
    return _Successor(name, cause, bool(delayed) or _has_partial_model(term))


def _has_partial_model(term: LeaderTerm) -> bool:
    """The next leader repeats the retrain of such a model, if it reaches the missing rows."""
    return any(model.publication and model.publication.coverage < 1 for model in term.state.models.values())
