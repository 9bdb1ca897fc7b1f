"""Records the WebSocket messages of workers and relays, and duplicates, delays, reorders and replays submissions.

A long submission is reassembled from its chunks. The faults then apply to its offers.
"""

import asyncio
import contextlib
import enum
import random
from collections import defaultdict
from functools import partial

import msgspec

from detnewton.nodes.transport.negotiation import CONNECT_PATH
from tests.faults.harness.data_links import DataLink, PayloadAssembler
from tests.faults.harness.decoding import decode_plain
from tests.faults.harness.websocket_frames import BINARY_FRAME, PONG_FRAME, FrameParser, UpgradeResponse, encode_frame

UPGRADE_PREFIX = f"GET {CONNECT_PATH}".encode()
_MAX_DELAY_SECONDS = 1.0


class MessageFault(enum.StrEnum):
    DUPLICATE = enum.auto()
    DELAY = enum.auto()
    REORDER = enum.auto()
    """A submission is held until the sender's next one, which may belong to another round, retrain or leader."""
    REPLAY = enum.auto()
    """Earlier submissions of the sender precede the current one."""


class WorkerLinks:
    def __init__(self, history, seed):
        self.probabilities = {}
        """By `MessageFault`."""
        self.transfer_probabilities = {}
        """By `TransferFault`."""
        self._transfer_random = random.Random(f"transfers {seed}")
        self._assembler = PayloadAssembler()
        self._long_submissions = {}
        self._waiting_offers = defaultdict(list)
        """Both are by node name and payload id. An offer waits while its pushed chunks are incomplete."""
        self._history = history
        self._random = random.Random(seed)
        self._sent = defaultdict(list)
        self._held = defaultdict(list)
        self._assignments = defaultdict(dict)
        """The current ones, by node name and slot."""
        self._hold_predicates = []
        self._withheld = []
        """(node name, message, function that delivers it), in the order of sending."""

    def open_link(self, source, write_upstream, write_downstream):
        control_link = _Link(self, self._history, source, write_upstream, write_downstream)
        return _ConnectionLinks(control_link, DataLink(self, source, write_upstream, write_downstream))

    def draw_transfer_faults(self):
        probabilities = self.transfer_probabilities.items()
        faults = {fault for fault, probability in probabilities if self._transfer_random.random() < probability}
        self._history.disturbance_counts.update(faults)
        return faults

    def record_chunk(self, source, payload_id, index, data):
        key = source, payload_id
        if key in self._long_submissions or not (payload := self._assembler.add_chunk(*key, index, data)):
            return
        if (message := decode_plain(payload))["type"] == "Submission":
            self._long_submissions[key] = message
            self.record_submission(source, message, link=None)
            self._history.long_submission_count += 1
            for link, encoded, offer in self._waiting_offers.pop(key, ()):
                self.forward_offer(link, encoded, offer)

    def record_submission(self, source, message, link):
        message["link"] = link
        (message["id_sums"] or {}).pop("sample", None)  # It is large, and no check reads it.
        self._history.record_submission(source, message)

    def forward_offer(self, link, encoded, offer):
        """`hold_messages` sees an offer as its submission or, if no chunk flows without the offer, as a summary."""
        payload_id, push_generation = offer["offer"]
        key = link.source, tuple(payload_id)
        deliver = partial(self.deliver_submission, link, encoded, offer["tag"])
        if key in self._long_submissions:
            self.deliver_message(link.source, self._long_submissions[key] | {"link": link}, deliver)
        elif push_generation is not None and self._hold_predicates:
            self._waiting_offers[key].append((link, encoded, offer))
        else:
            self.deliver_message(link.source, _summarize_submission(offer, link), deliver)

    @contextlib.contextmanager
    def hold_messages(self, predicate):
        """Withhold the submissions and the leader's messages for which `predicate(node_name, message)` holds."""
        self._hold_predicates.append(predicate)
        try:
            yield
        finally:
            self._hold_predicates.remove(predicate)
            self.release_messages(lambda *item: not self.is_withheld(*item))

    def record_assignment(self, node_name, message):
        """Return whether `message` changes the node's assignment. A standby connection repeats the current one."""
        previous = dict(assignments := self._assignments[node_name])
        if message["type"] == "Assignment":
            assignments[message["slot"]] = message
        elif message["type"] == "AssignmentCleared":
            for slot in previous.keys() - set(message.get("remaining_slots", ())):
                del assignments[slot]
        return assignments != previous

    def is_withheld(self, node_name, message):
        return any(predicate(node_name, message) for predicate in self._hold_predicates)

    def deliver_message(self, node_name, message, deliver):
        if self.is_withheld(node_name, message):
            self._history.disturbance_counts[f"withheld {message['type'].lower()}"] += 1
            self._withheld.append((node_name, message, deliver))
        else:
            deliver()

    def release_messages(self, predicate):
        withheld, self._withheld = self._withheld, []
        for node_name, message, deliver in withheld:
            if predicate(node_name, message):
                deliver()
            else:
                self._withheld.append((node_name, message, deliver))

    def clear_fault(self, fault):
        del self.probabilities[fault]
        if fault is MessageFault.REORDER:
            for source in list(self._held):
                for link, data in self._held.pop(source):
                    link.send_upstream(data)

    def deliver_submission(self, link, data, tag):
        faults = {fault for fault, probability in self.probabilities.items() if self._random.random() < probability}
        self._history.disturbance_counts.update(faults)
        messages = [data] * (1 + (MessageFault.DUPLICATE in faults))
        if MessageFault.REPLAY in faults:
            messages[:0] = self._choose_earlier_submissions(link.source, tag)
        self._sent[link.source].append((tag, data))
        if MessageFault.REORDER in faults:
            self._held[link.source] += [(link, message) for message in messages]
            return
        messages += [message for _, message in self._held.pop(link.source, [])]
        if MessageFault.DELAY in faults:
            delay_seconds = self._random.uniform(0, _MAX_DELAY_SECONDS)
            asyncio.get_running_loop().call_later(delay_seconds, link.send_upstream, *messages)
        else:
            link.send_upstream(*messages)

    def _choose_earlier_submissions(self, source, tag):
        """Return the previous one, the last with the same round number, the last of another epoch, and any one."""
        sent = self._sent[source]
        if not sent:
            return []
        same_round = next((item for item in reversed(sent) if item[0][1] == tag[1]), sent[-1])
        other_epoch = next((item for item in reversed(sent) if item[0][2] != tag[2]), sent[-1])
        return [data for _, data in (sent[-1], same_round, other_epoch, self._random.choice(sent))]


class _ConnectionLinks:
    """A connection whose upgrade was refused is reused, so only its last request says which kind it is."""

    def __init__(self, control_link, data_link):
        self._control_link, self._data_link = control_link, data_link
        self._link = control_link

    def close(self):
        self._control_link.close()

    def forward_upstream(self, data):
        if data.startswith(UPGRADE_PREFIX):
            self._link = self._data_link if b"control=" in data.partition(b"\r\n")[0] else self._control_link
        self._link.forward_upstream(data)

    def forward_downstream(self, data):
        self._link.forward_downstream(data)


class _Link:
    def __init__(self, links, history, source, write_upstream, write_downstream):
        self.source = source
        self._links = links
        self._history = history
        self._write_upstream = write_upstream
        self._write_downstream = write_downstream
        self._upstream, self._downstream = FrameParser(), FrameParser()
        self.is_open = True
        self._assignments = defaultdict(dict)
        """By slot."""
        self._sent_byte_count = self._forwarded_byte_count = 0
        """They differ after a fault, so the byte counts in the hub's receipts are translated."""
        self._response = UpgradeResponse()

    def __reduce__(self):
        """A submission names its link. Saved traffic keeps the link's identity, without its sockets."""
        return str, (f"{self.source}/{id(self):x}",)

    def close(self):
        self.is_open = False

    def send_upstream(self, *messages):
        self._forwarded_byte_count += sum(map(len, messages))
        with contextlib.suppress(RuntimeError):
            if self.is_open:
                self._write_upstream(b"".join(map(encode_frame, messages)))

    def forward_upstream(self, data):
        if not self._response.is_complete:
            self._write_upstream(data)
            return
        for frame in self._upstream.parse_frames(data):
            if frame.kind != BINARY_FRAME:
                self._write_upstream(frame.raw_bytes)
                continue
            self._sent_byte_count += len(frame.payload)
            for encoded in _split_batch(frame.payload):
                message = decode_plain(encoded)
                if message["type"] == "Submission":
                    self._links.record_submission(self.source, message, self)
                    deliver = partial(self._links.deliver_submission, self, encoded, message["tag"])
                    self._links.deliver_message(self.source, message, deliver)
                elif message["type"] == "AnswerOffered":
                    self._links.forward_offer(self, encoded, message)
                else:
                    self.send_upstream(encoded)

    def forward_downstream(self, data):
        response, frames = self._response.split_data(data)
        self._write_downstream(response)
        for frame in self._downstream.parse_frames(frames):
            self._forward_frame(frame.raw_bytes, _split_batch(frame.payload) if frame.kind == BINARY_FRAME else [])

    def _forward_frame(self, raw_bytes, encoded_messages):
        if raw_bytes[0] == PONG_FRAME:
            byte_count = int.from_bytes(raw_bytes[2:]) + self._sent_byte_count - self._forwarded_byte_count
            raw_bytes = raw_bytes[:2] + max(byte_count, 0).to_bytes(8)
        messages = list(map(decode_plain, encoded_messages))
        if [message for message in messages if self._links.record_assignment(self.source, message)]:
            # The leader's messages stay in order across assignments, as they do on any connection.
            self._links.release_messages(lambda node, message: node == self.source and "contributions" not in message)
        if not any(self._links.is_withheld(self.source, message) for message in messages):
            self._send_downstream(messages, raw_bytes)
            return
        for message, encoded in zip(messages, encoded_messages, strict=True):
            deliver = partial(self._send_downstream, [message], encode_frame(encoded, is_masked=False))
            self._links.deliver_message(self.source, message, deliver)

    def _send_downstream(self, messages, frame):
        with contextlib.suppress(RuntimeError):
            if self.is_open:
                for message in messages:
                    if message["type"] == "Assignment":
                        self._assignments[message["slot"]] = message
                    self._history.record_received(self.source, message, self._assignments[message.get("slot")])
                self._write_downstream(frame)


def _summarize_submission(offer, link):
    """Return the fields of the offered submission that the offer states."""
    return {
        "type": "Submission",
        "tag": offer["tag"],
        "contributions": [[worker, part_number] for worker, part_number, _, _ in offer["parts"]],
        "parts": [[splits, is_speculative] for _, _, splits, is_speculative in offer["parts"]],
        "link": link,
    }


def _split_batch(payload):
    is_array = payload[0] >> 4 == 0x9 or payload[0] == 0xDC
    return list(map(bytes, msgspec.msgpack.decode(payload, type=list[msgspec.Raw]))) if is_array else [payload]
