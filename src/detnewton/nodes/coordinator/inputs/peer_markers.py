"""Compares the markers on the leader's mount with those on the other replicas' mounts."""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from detnewton.concurrency.tasks import start_task
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError
from detnewton.training.retrain.messages import ListingRequest

VoteFetcher = Callable[[str, ListingRequest], Awaitable[dict[str, bool] | None]]
"""Returns the `ListingReport.marker_votes` of the named peer, or None if it does not answer."""


class PeerMarkerCheck:
    def __init__(self, list_peers: Callable[[], Collection[str]], fetch_votes: VoteFetcher) -> None:
        self._list_peers = list_peers
        self._fetch_votes = fetch_votes
        self._objectors: dict[tuple[str | None, str, str], set[str]] = {}
        """By site, snapshot and marker: the peers that lacked it in their last votes, if they were the majority."""

    async def check_markers(self, request: ListingRequest) -> None:
        """Raise `IncompleteSnapshotError` if a majority of the replicas has a snapshot's files without its marker.

        Either of two different mounts can be the stale one, so fewer than a majority prove nothing.
        """
        query, peers = request.marker_query, set(self._list_peers())
        assert query is not None
        majority_count = (len(peers) + 1) // 2 + 1
        votes = await self._poll_peers(request, query.sampled_paths, peers, majority_count)
        for snapshot in query.sampled_paths:
            earlier = self._objectors.pop(key := (request.site, snapshot, query.marker), set())
            objectors = (earlier & peers) - votes.keys() | {
                peer for peer in votes if votes[peer].get(snapshot) is False
            }
            if len(objectors) >= majority_count:
                self._objectors[key] = objectors
                raise IncompleteSnapshotError(
                    f"snapshot {snapshot!r} has its {query.marker} file on the leading replica, but not on "
                    f"{len(objectors)} of the {len(peers) + 1} replicas (first: {min(objectors)!r}), "
                    "so a mount is stale"
                )

    async def _poll_peers(
        self, request: ListingRequest, snapshots: Collection[str], peers: set[str], majority_count: int
    ) -> dict[str, dict[str, bool]]:
        """Return the votes by peer, as soon as too few peers remain to form a majority against any snapshot."""
        votes: dict[str, dict[str, bool]] = {}

        async def fetch_votes(peer: str) -> None:
            if (answer := await self._fetch_votes(peer, request)) is not None:
                votes[peer] = answer

        def may_be_refused(snapshot: str) -> bool:
            return len(peers) - sum(item.get(snapshot, False) for item in votes.values()) >= majority_count

        pending = {start_task(fetch_votes(peer)) for peer in peers}
        while pending and any(map(may_be_refused, snapshots)):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return votes
