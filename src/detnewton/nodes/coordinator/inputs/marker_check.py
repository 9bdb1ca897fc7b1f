"""Compares the markers on the leader's mount with those on the other nodes' mounts, because any mount can be stale."""

import asyncio
import math
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field

from detnewton.concurrency.tasks import wait_for_event
from detnewton.datasets.listing import DataLocation
from detnewton.datasets.manifest import MANIFEST_FILE_NAME
from detnewton.formats.codec import compute_digest
from detnewton.formats.splits import FileEntry
from detnewton.nodes.coordinator.inputs.peer_markers import PeerMarkerCheck
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError, Snapshot
from detnewton.nodes.transport.hub import Hub
from detnewton.readers.errors import DataUnavailableError
from detnewton.training.retrain.messages import ListingReport, ListingRequest, MarkerQuery

MAX_VOTER_COUNT = 15
"""The sample of each root, chosen by name. All workers are asked unless it confirms each marker unanimously."""
MAX_SAMPLED_FILE_COUNT = 9
ANSWER_TIMEOUT_SECONDS = 3.0
STRAGGLER_TIMEOUT_SECONDS = 0.25
"""The wait for the other voters once half of those that have not abstained have voted."""


@dataclass
class _Poll:
    snapshots: list[str]
    voter_count: int = 0
    votes: dict[str, dict[str, bool]] = field(default_factory=dict)
    """`ListingReport.marker_votes`, by worker."""
    has_half: asyncio.Event = field(default_factory=asyncio.Event)
    is_decided: asyncio.Event = field(default_factory=asyncio.Event)

    def list_workers(self, snapshot: str, vote: bool) -> set[str]:
        return {worker for worker, votes in self.votes.items() if votes.get(snapshot) is vote}

    def is_confirmed(self) -> bool:
        return all(self.list_workers(name, True) and not self.list_workers(name, False) for name in self.snapshots)

    def is_refused(self) -> bool:
        return any(self._compute_margin(name) < 0 for name in self.snapshots)

    def add_voters(self, count: int) -> None:
        self.voter_count += count
        self.has_half.clear()
        self.is_decided.clear()

    def add_report(self, report: ListingReport) -> None:
        self.votes[report.worker] = report.marker_votes
        awaited_count = self.voter_count - len(self.votes)
        if awaited_count <= sum(map(bool, self.votes.values())):
            self.has_half.set()
        if not awaited_count or min(map(self._compute_margin, self.snapshots)) >= awaited_count:
            self.is_decided.set()

    def _compute_margin(self, snapshot: str) -> int:
        return len(self.list_workers(snapshot, True)) - len(self.list_workers(snapshot, False))


class MarkerCheck:
    def __init__(self, hub: Hub) -> None:
        self.peers: PeerMarkerCheck | None = None
        """Set once the replica runs."""
        self._hub = hub
        self._polls: dict[str, _Poll] = {}
        """By `ListingRequest.check_id`."""
        self._objectors: dict[tuple[str | None, str, str], set[str]] = {}
        """By site, snapshot and marker: the workers that lacked it in their last answers, if they were the majority."""

    def add_report(self, report: ListingReport) -> None:
        if poll := self._polls.get(report.check_id):
            poll.add_report(report)

    async def check_markers(self, location: DataLocation, marker: str, snapshots: Sequence[Snapshot]) -> None:
        """Raise `IncompleteSnapshotError` if most workers that have a marked snapshot's files lack its `marker`.

        The other replicas decide on a snapshot on which no worker votes.
        Raise `DataUnavailableError` if all workers can vote, and none answers. They answer only under an assignment.
        """
        marked = [item for item in snapshots if item.is_marked and not item.catalog.has_declared_files]
        if not (marked and location.is_local):  # An object store shows every node the same files.
            return
        sites: list[str | None] = [*location.site_roots] or [None]
        polls = await asyncio.gather(*(self._poll_workers(location, marker, marked, site) for site in sites))
        for site, poll in zip(sites, polls, strict=True):
            for name in poll.snapshots:
                self._check_votes(poll, site, name, marker)
        is_unanswered = any(poll.voter_count for poll in polls) and not any(poll.votes for poll in polls)
        if is_unanswered:
            raise DataUnavailableError(f"no worker has checked its {marker} file within {ANSWER_TIMEOUT_SECONDS:.0f} s")
        await asyncio.gather(
            *(self._check_peers(location, marker, marked, *pair) for pair in zip(sites, polls, strict=True))
        )

    async def _check_peers(
        self, location: DataLocation, marker: str, snapshots: list[Snapshot], site: str | None, poll: _Poll
    ) -> None:
        """The replicas' root may have only a snapshot's manifest and marker."""
        voted_names = set[str]().union(*poll.votes.values())
        samples = {
            item.catalog.snapshot: _sample_paths(item.files.entries, site) or [MANIFEST_FILE_NAME]
            for item in snapshots
            if item.catalog.snapshot not in voted_names
        }
        if self.peers and samples:
            query = MarkerQuery(marker, location.completion, samples)
            await self.peers.check_markers(ListingRequest("", "", [], site, location.markers, query))

    def _check_votes(self, poll: _Poll, site: str | None, snapshot: str, marker: str) -> None:
        """A worker's objection stands until it answers again, or has left while others remain."""
        objectors = self._objectors.pop((site, snapshot, marker), set()) - poll.votes.keys()
        if objectors and (workers := self._hub.get_workers()):
            objectors &= {worker.identity.name for worker in workers}
        objectors |= poll.list_workers(snapshot, False)
        if len(objectors) > (marked_count := len(poll.list_workers(snapshot, True))):
            self._objectors[site, snapshot, marker] = objectors
            raise IncompleteSnapshotError(
                f"snapshot {snapshot!r} has its {marker} file on the leading replica, but not on {len(objectors)} of "
                f"the {len(objectors) + marked_count} checked workers that have its files (first: {min(objectors)!r}), "
                "so a mount is stale; a worker with its own copies needs that file or --data-directory"
            )

    async def _poll_workers(
        self, location: DataLocation, marker: str, snapshots: list[Snapshot], site: str | None
    ) -> _Poll:
        samples = {item.catalog.snapshot: _sample_paths(item.files.entries, site) for item in snapshots}
        query = MarkerQuery(marker, location.completion, {name: paths for name, paths in samples.items() if paths})
        voters = self._rank_voters(location, site) if query.sampled_paths else []
        has_objector = any((site, name, marker) in self._objectors for name in query.sampled_paths)
        sample_count = len(voters) if has_objector else MAX_VOTER_COUNT
        poll = self._polls[check_id := uuid.uuid4().hex] = _Poll(list(query.sampled_paths))
        try:
            for group in filter(None, (voters[:sample_count], voters[sample_count:])):
                poll.add_voters(len(group))
                for worker in group:
                    self._hub.send_listing_request(ListingRequest(worker, check_id, [], site, location.markers, query))
                if await wait_for_event(poll.has_half, ANSWER_TIMEOUT_SECONDS):
                    await wait_for_event(poll.is_decided, STRAGGLER_TIMEOUT_SECONDS)
                if poll.is_confirmed():
                    break
            if poll.is_refused():  # A stale mount can answer from its cache, and so before the current ones.
                await wait_for_event(poll.is_decided, ANSWER_TIMEOUT_SECONDS)
        finally:
            del self._polls[check_id]
        return poll

    def _rank_voters(self, location: DataLocation, site: str | None) -> list[str]:
        identities = (worker.identity for worker in self._hub.get_workers())
        names = (x.name for x in identities if site in (None, x.site) and x.site not in location.suspended_sites)
        names = (name for name in names if not self._hub.is_silent(name))
        return sorted(names, key=lambda name: compute_digest(name.encode()))


def _sample_paths(entries: Sequence[FileEntry], site: str | None) -> list[str]:
    entries = entries if site is None else [entry for entry in entries if entry.site == site]
    return [entry.path for entry in entries[:: math.ceil(len(entries) / MAX_SAMPLED_FILE_COUNT) or 1]]
