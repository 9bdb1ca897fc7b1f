"""The vectors and references that a client pulls. They are named by SHA-256, so a pull can continue at any hub."""

from collections.abc import Callable, Set

from detnewton.nodes.transport.puller import ObservedPull, Puller
from detnewton.nodes.transport.references import ReferenceCache
from detnewton.nodes.transport.transfers import PayloadOffer, Transfers
from detnewton.transfer.payloads import Payload, PayloadId
from detnewton.transfer.receiver import Peer, PullState


class Downloads:
    def __init__(
        self,
        puller: Puller,
        on_reference: Callable[[str, bytes], None],
        on_end: Callable[[bool], None],
        on_stall: Callable[[Peer], None],
    ) -> None:
        """`on_end` is called after each pull, with whether it has succeeded."""
        self.references = ReferenceCache()
        self.vectors: dict[str, Payload] = {}
        """By digest, complete or not."""
        self._puller = puller
        self._on_reference = on_reference
        self._on_end = on_end
        self._on_stall = on_stall
        self._pulls: dict[str, ObservedPull] = {}

    def find_payload(self, payload_id: PayloadId) -> Payload | None:
        """Return the payload, even if it is incomplete: a relay's workers get its chunks as they arrive."""
        digest = payload_id.digest
        if digest in self.references:
            return Payload.from_blob(digest, self.references[digest])
        return self._pulls[digest].payload if digest in self._pulls else self.vectors.get(digest)

    def get_vector(self, digest: str) -> bytes | None:
        payload = self.vectors.get(digest)
        return payload.data if payload and payload.is_verified and isinstance(payload.data, bytes) else None

    def is_advancing(self, digests: Set[str]) -> bool:
        """Return whether one of `digests` is being pulled, and none of those pulls has stalled."""
        states = [self._pulls[digest].state for digest in self._pulls.keys() & digests]
        return bool(states) and PullState.STALLED not in states

    def fetch_vector(self, payload_id: PayloadId, transfers: Transfers) -> None:
        if payload_id.digest not in self.vectors:
            self.vectors[payload_id.digest] = Payload(payload_id)
        if not self.vectors[payload_id.digest].is_verified:
            self._pull_payload(self.vectors[payload_id.digest], transfers, None)

    def fetch_reference(self, offer: PayloadOffer, transfers: Transfers) -> None:
        if offer.id.digest not in self.references:
            self._pull_payload(Payload(offer.id), transfers, offer.push_generation)
        transfers.decline_offer(offer)

    def retain_vectors(self, digests: Set[str]) -> None:
        """Drop all other vectors."""
        for digest in self.vectors.keys() - digests:
            del self.vectors[digest]
            if pull := self._pulls.pop(digest, None):
                self._puller.remove_pull(pull)

    def cancel_pulls(self, transfers: Transfers) -> None:
        """`transfers` has closed. The chunks of vectors stay, so that their pulls resume on another connection."""
        for digest in [digest for digest, pull in self._pulls.items() if pull.peer is transfers]:
            if self._pulls[digest].state is not PullState.COMPLETE:
                self._puller.remove_pull(self._pulls.pop(digest))

    def _pull_payload(self, payload: Payload, transfers: Transfers, push_generation: int | None) -> None:
        digest = payload.id.digest
        if known := self._pulls.get(digest):
            if known.peer is not transfers and known.state is not PullState.COMPLETE:
                self._puller.move_pull(known, transfers)
            return
        pull: ObservedPull = ObservedPull(
            payload,
            transfers,
            puller=self._puller,
            on_verified=lambda: self._end_pull(digest),
            on_failure=lambda: self._end_pull(digest),
            on_stall=lambda: self._on_stall(pull.peer),
            push_generation=push_generation,
        )
        self._pulls[digest] = pull
        self._puller.start_pull(pull)

    def _end_pull(self, digest: str) -> None:
        pull = self._pulls.pop(digest)
        self._puller.remove_pull(pull)
        if pull.payload.is_verified and digest not in self.vectors:
            assert isinstance(pull.payload.data, bytes)
            self.references.add_blob(digest, pull.payload.data)
            self._on_reference(digest, pull.payload.data)
        self._on_end(pull.payload.is_verified)
