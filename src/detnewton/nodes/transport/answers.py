"""The long answers that are offered to one hub: which of them it pulls, and when their memory is free again."""

import asyncio
import enum
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from detnewton.concurrency.tasks import start_task
from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import FrameError, decode_message
from detnewton.nodes.transport.frames import AnswerOffered, PathSlow
from detnewton.nodes.transport.puller import ObservedPull, Puller, process_bytes
from detnewton.nodes.transport.registry import Connection
from detnewton.training.retrain.messages import (
    PATH_REASONS,
    Acknowledgement,
    AnnouncedPart,
    PartKey,
    Rejection,
    RejectionReason,
    RoundTag,
    Submission,
)
from detnewton.transfer.payloads import Payload, PayloadId
from detnewton.transfer.receiver import BudgetGroup, PullState

Reply = Acknowledgement | Rejection

_GRACE_SHARE = 0.3
_MAX_GRACE_SECONDS = 7.0


class DeliveryPolicy(Protocol):
    """What differs between the hub of a replica and that of a relay."""

    def may_pull_repeat(self, connection: Connection, message: AnswerOffered) -> bool:
        """Return whether to pull a worker's answer that another path may be delivering."""

    def handle_started_pull(self, message: AnswerOffered) -> None: ...

    def handle_unknown_tag(self, connection: Connection, message: AnswerOffered) -> None: ...


class _OfferState(enum.Enum):
    IDLE = enum.auto()
    """The answer is not pulled: another path may be delivering it, or its consumer has finished with it."""
    PULLING = enum.auto()
    FAILED = enum.auto()
    """The pull has ended without the answer, which is pulled again when it is offered again."""
    DELIVERED = enum.auto()
    """The hub's listener has it, and it still holds its budget."""


@dataclass(eq=False)
class _Offer:
    message: AnswerOffered
    connection: Connection
    state: _OfferState = _OfferState.IDLE
    pull: ObservedPull | None = None
    """None in the states IDLE and FAILED."""
    open_parts: set[PartKey] = field(default_factory=set)
    """The parts of `pull` to which the leader has not replied."""


@dataclass
class _RoundOffers:
    slot: str
    start_time: float = field(default_factory=time.monotonic)
    offers: dict[tuple[str, PayloadId], _Offer] = field(default_factory=dict)
    """By client and payload."""
    offers_by_part: dict[PartKey, list[_Offer]] = field(default_factory=lambda: defaultdict(list))
    final_replies: dict[PartKey, Reply] = field(default_factory=dict)


class PulledPart(NamedTuple):
    part: AnnouncedPart
    connection: Connection
    is_stalled: bool


class AnswerIntake:
    def __init__(
        self,
        puller: Puller,
        get_site: Callable[[Connection], str],
        deliver_submission: Callable[[Connection, Submission], None],
    ) -> None:
        self._puller = puller
        self._get_site = get_site
        self._deliver_submission = deliver_submission
        self._rounds: dict[RoundTag, _RoundOffers] = {}

    def list_tags(self) -> list[RoundTag]:
        return list(self._rounds)

    def set_round(self, slot: str, tag: RoundTag | None) -> None:
        """Cancel the answers to any other request of `slot`."""
        for old_tag in [key for key, item in self._rounds.items() if item.slot == slot and key != tag]:
            for offer in self._rounds.pop(old_tag).offers.values():
                self._release_offer(offer)
        if tag is not None:
            self._rounds.setdefault(tag, _RoundOffers(slot))

    def compute_grace_seconds(self, tag: RoundTag) -> float:
        """Return how much longer a path of the round `tag` may pause before another path delivers its parts.

        A part that takes two paths voids the sum that arrives second, and a longer round has costlier sums.
        """
        return min(_GRACE_SHARE * (time.monotonic() - self._rounds[tag].start_time), _MAX_GRACE_SECONDS)

    def get_final_reply(self, tag: RoundTag, key: PartKey) -> Reply | None:
        return self._rounds[tag].final_replies.get(key) if tag in self._rounds else None

    def iterate_pulled_parts(self, tag: RoundTag) -> Iterator[PulledPart]:
        """Yield the parts that wait for credit, arrive, or have not been consumed yet."""
        for offer in self._rounds[tag].offers.values() if tag in self._rounds else ():
            if offer.pull is not None:
                is_stalled = offer.pull.state is PullState.STALLED
                for part in offer.message.parts:
                    if part.key in offer.open_parts:
                        yield PulledPart(part, offer.connection, is_stalled)

    def list_failed_parts(self, tag: RoundTag) -> list[PartKey]:
        """Return the unanswered parts whose last pull has failed."""
        state = self._rounds.get(tag, _RoundOffers(""))
        offers = (offer for offer in state.offers.values() if offer.state is _OfferState.FAILED)
        return [key for offer in offers for key in offer.open_parts - state.final_replies.keys()]

    def add_offer(self, connection: Connection, message: AnswerOffered, policy: DeliveryPolicy) -> None:
        """An offer that is repeated during its pull changes nothing, unless it comes over a better connection."""
        if (state := self._rounds.get(message.tag)) is None:
            policy.handle_unknown_tag(connection, message)
        elif not self._refuse_if_answered(state, connection, message):
            key = connection.client, message.offer.id
            is_repeat = message.is_repeat or key in state.offers
            if key not in state.offers:
                state.offers[key] = _Offer(message, connection)
                for part in message.parts:
                    state.offers_by_part[part.key].append(state.offers[key])
            offer = state.offers[key]
            if offer.pull is None:
                offer.message, offer.connection = message, connection
                if connection.is_relay or not is_repeat or policy.may_pull_repeat(connection, message):
                    self._start_pull(offer, message.offer.push_generation)
                    policy.handle_started_pull(message)
            elif offer.pull.state is not PullState.COMPLETE and _is_better_connection(connection, offer):
                offer.connection = connection
                self._puller.move_pull(offer.pull, connection.channel.transfers)
        connection.channel.transfers.decline_offer(message.offer)

    def pull_part(self, tag: RoundTag, key: PartKey) -> bool:
        """Pull a part that a worker has offered, or pull it again. Return False if there is no such offer."""
        offers = self._find_offers(tag, key)
        for offer in offers[-1:]:
            if offer.state is not _OfferState.PULLING:
                self._release_offer(offer)
                self._start_pull(offer, None)
        return bool(offers)

    def release_part(self, tag: RoundTag, key: PartKey) -> None:
        """The listener has finished with a worker's part, before the leader's reply."""
        for offer in self._find_offers(tag, key):
            if offer.state is _OfferState.DELIVERED:
                self._release_offer(offer)

    def cancel_direct_pull(self, tag: RoundTag, key: PartKey) -> None:
        """Stop pulling a part from its worker, because a relay will deliver it in a sum."""
        for offer in self._find_offers(tag, key):
            if offer.pull and offer.pull.state is not PullState.COMPLETE and not offer.connection.is_relay:
                self._release_offer(offer)

    def record_reply(self, reply: Reply) -> None:
        if reply.tag not in self._rounds or reply.part_number is None:
            return
        assert reply.tag is not None
        state, key = self._rounds[reply.tag], (reply.worker, reply.part_number)
        is_final = isinstance(reply, Acknowledgement) or reply.reason not in PATH_REASONS
        if is_final:
            state.final_replies.setdefault(key, reply)
        for offer in state.offers_by_part.get(key, ()):
            if offer.state is _OfferState.DELIVERED or (is_final and offer.state is _OfferState.PULLING):
                offer.open_parts.discard(key)
                if not offer.open_parts:
                    self._release_offer(offer)
                elif offer.state is _OfferState.PULLING:  # The replies to its other parts may follow in this turn.
                    asyncio.get_running_loop().call_soon(self._cancel_if_answered, state, offer)

    def _find_offers(self, tag: RoundTag, key: PartKey) -> list[_Offer]:
        return self._rounds[tag].offers_by_part.get(key, []) if tag in self._rounds else []

    def _refuse_if_answered(self, state: _RoundOffers, connection: Connection, message: AnswerOffered) -> bool:
        """Send a reply for every part, if the earlier replies show that the leader would admit none of them."""
        replies = [state.final_replies.get(part.key) for part in message.parts]
        if not (any(replies) if message.is_atomic else all(replies)):
            return False
        reason = RejectionReason.OVERLAPPING_SUM
        for part, reply in zip(message.parts, replies, strict=True):
            connection.send_reply(reply or part.build_rejection(message.tag, reason))
        return True

    def _cancel_if_answered(self, state: _RoundOffers, offer: _Offer) -> None:
        if offer.state is _OfferState.PULLING and self._refuse_if_answered(state, offer.connection, offer.message):
            self._release_offer(offer)

    def _start_pull(self, offer: _Offer, push_generation: int | None) -> None:
        def start_delivery() -> None:
            start_task(self._deliver_offer(offer, pull))

        def record_failure() -> None:
            self._release_offer(offer)
            offer.state = _OfferState.FAILED

        def report_slow_path() -> None:
            if pull.is_slow:
                offer.connection.channel.send(encode_value(PathSlow()), PathSlow)

        message, connection = offer.message, offer.connection
        size_class = message.offer.id.byte_count.bit_length() // 3  # The sizes of a class differ by less than 8 times.
        pull = ObservedPull(
            Payload(message.offer.id),
            connection.channel.transfers,
            BudgetGroup(self._get_site(connection), (size_class, message.parts[0].is_speculative)),
            connection.client,
            self.compute_grace_seconds(message.tag),
            puller=self._puller,
            on_verified=start_delivery,
            on_failure=record_failure,
            on_stall=report_slow_path,
            push_generation=push_generation,
        )
        offer.state, offer.pull = _OfferState.PULLING, pull
        offer.open_parts = {part.key for part in message.parts}
        self._puller.start_pull(pull)

    async def _deliver_offer(self, offer: _Offer, pull: ObservedPull) -> None:
        payload, message = pull.payload, offer.message
        try:
            submission = await process_bytes(payload.id.byte_count, decode_message, payload.data, Submission)
            payload.discard_chunks()
            if (submission.tag, submission.list_part_keys()) != (message.tag, [part.key for part in message.parts]):
                raise FrameError(RejectionReason.MALFORMED, "an answer has another tag or other parts than its offer")
            if offer.pull is pull:
                offer.state = _OfferState.DELIVERED
                self._deliver_submission(offer.connection, submission)
        except FrameError as error:
            self._release_offer(offer)
            offer.connection.channel.close_with_error(error)

    def _release_offer(self, offer: _Offer) -> None:
        pull, offer.pull = offer.pull, None
        offer.state = _OfferState.IDLE
        if pull is not None:
            self._puller.remove_pull(pull)


def _is_better_connection(connection: Connection, offer: _Offer) -> bool:
    """Return whether `connection` should replace that of an incomplete pull."""
    assert offer.pull is not None
    old_channel = offer.connection.channel
    has_failed = not old_channel.transfers.is_open or (offer.pull.state is PullState.STALLED and not offer.pull.is_slow)
    return connection is not offer.connection and has_failed and not connection.channel.is_stalled
