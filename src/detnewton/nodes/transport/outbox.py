"""A client's long answers. Each is encoded once, and served until the leader has replied or its round has ended."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from detnewton.concurrency.tasks import start_task
from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import MAX_INLINE_BYTES, MessageChannel
from detnewton.nodes.transport.frames import AnswerOffered
from detnewton.nodes.transport.puller import MAX_LOOP_BYTES, process_bytes
from detnewton.training.retrain.messages import AnnouncedPart, PartKey, RoundTag, Submission
from detnewton.transfer.payloads import Payload

MAX_INLINE_ANSWER_BYTES = MAX_INLINE_BYTES

Channel = MessageChannel[Any]


@dataclass(eq=False)
class _Upload:
    tag: RoundTag
    parts: list[AnnouncedPart]
    is_atomic: bool
    open_parts: set[PartKey]
    """The answer's parts that have no reply yet."""
    payload: Payload | None = None
    """None while it is being encoded."""
    channels: set[Channel] = field(default_factory=set)
    """The channels on which the answer has been offered."""


class Outbox:
    def __init__(self, get_active_channel: Callable[[], Channel | None], is_relay: Callable[[], bool]) -> None:
        self._get_active_channel = get_active_channel
        self._is_relay = is_relay
        self._uploads: dict[tuple[RoundTag, tuple[PartKey, ...]], _Upload] = {}
        self._current_tags: dict[str, RoundTag] = {}
        """By retrain id."""

    def send_submission(self, submission: Submission, channel: Channel) -> None:
        """Send a short submission on `channel`. Offer a long one there, and on the active channel."""
        key = submission.tag, tuple(submission.list_part_keys())
        if upload := self._uploads.get(key):
            self._offer_upload(upload, {channel, self._get_active_channel() or channel})
            return
        data = encode_value(submission) if submission.count_sum_bytes() <= MAX_LOOP_BYTES else None
        if data is not None and len(data) <= MAX_INLINE_ANSWER_BYTES:
            channel.send(data, key, keeps_position=True)
        elif self._current_tags.get(submission.tag.retrain_id, submission.tag) == submission.tag:
            upload = self._uploads[key] = _Upload(
                submission.tag, submission.announce_parts(), submission.is_atomic, set(key[1])
            )
            if data is None:
                start_task(self._encode_upload(upload, submission))
            else:
                upload.payload = Payload.from_message(data)
                self._offer_upload(upload, {channel})

    def repeat_offers(self) -> None:
        if channel := self._get_active_channel():
            for upload in self._uploads.values():
                self._offer_upload(upload, {channel})

    def list_parts(self, tag: RoundTag) -> list[AnnouncedPart]:
        """Return the parts of the long answers to `tag` that have no reply."""
        uploads = (upload for upload in self._uploads.values() if upload.tag == tag)
        return [part for upload in uploads for part in upload.parts if part.key in upload.open_parts]

    def has_part(self, tag: RoundTag, key: PartKey) -> bool:
        return any(key in upload.open_parts and upload.tag == tag for upload in self._uploads.values())

    def is_sending(self, channel: Channel) -> bool:
        """Return whether the hub of `channel` is pulling an answer."""
        payloads = (upload.payload for upload in self._uploads.values())
        return any(payload and payload.id in channel.transfers.request_times for payload in payloads)

    def settle_part(self, tag: RoundTag, key: PartKey) -> None:
        """The leader will not pull this part any more."""
        for upload in self._uploads.values():
            if key in upload.open_parts and upload.tag == tag:
                upload.open_parts.remove(key)
        self._release_uploads(lambda upload: not upload.open_parts)

    def set_round(self, retrain_id: str, tag: RoundTag | None) -> None:
        """Release the answers to any other request of the retrain."""
        if tag is None:
            self._current_tags.pop(retrain_id, None)
        else:
            self._current_tags[retrain_id] = tag
        self._release_uploads(lambda upload: upload.tag.retrain_id == retrain_id and upload.tag != tag)

    def _release_uploads(self, is_finished: Callable[[_Upload], bool]) -> None:
        for key in [key for key, upload in self._uploads.items() if is_finished(upload)]:
            upload = self._uploads.pop(key)
            for channel in upload.channels:
                assert upload.payload is not None
                channel.transfers.withdraw_payload(upload.payload.id)

    async def _encode_upload(self, upload: _Upload, submission: Submission) -> None:
        byte_count = submission.count_sum_bytes()
        upload.payload = await process_bytes(byte_count, lambda: Payload.from_message(encode_value(submission)))
        if upload in self._uploads.values() and (channel := self._get_active_channel()):
            self._offer_upload(upload, {channel})

    def _offer_upload(self, upload: _Upload, channels: set[Channel]) -> None:
        """A relay's offers omit the splits, which its `TransferStatus` states once."""
        if upload.payload is None:
            return
        parts = [replace(part, splits=[]) for part in upload.parts] if self._is_relay() else upload.parts
        for channel in channels:
            is_repeat = bool(upload.channels)
            upload.channels.add(channel)
            offer = channel.transfers.offer_payload(upload.payload, may_push=not is_repeat)
            message = AnswerOffered(upload.tag, parts, upload.is_atomic, offer, is_repeat)
            channel.send(encode_value(message), (AnswerOffered, offer), keeps_position=True)
