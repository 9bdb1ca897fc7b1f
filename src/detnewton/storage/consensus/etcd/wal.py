"""Reads the position and the membership of an etcd member from its write-ahead log.

etcd reports neither without joining elections. A segment is a sequence of frames: an 8-byte header with the record's
size and padding, then a `walpb.Record`, whose CRC-32C continues that of the previous record. Only the records since
the last snapshot are decoded. The integers passed to `Message` are the field numbers of raft.proto and record.proto.
"""

import math
import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path

import google_crc32c
import msgspec
from msgspec.structs import replace

from detnewton.files import create_directory, sync_path, write_atomically
from detnewton.storage.consensus.etcd.membership import replay_membership
from detnewton.storage.consensus.etcd.placeholders import PLACEHOLDER_URL_PREFIX, parse_evicted_name
from detnewton.storage.consensus.etcd.protobuf import Message, encode_message

_FRAME_HEADER = struct.Struct("<Q")
_SECTOR_SIZE = 512
_UNSYNCED_RECORD_LIMIT = 1000
"""A power loss can drop any sector of the last batch of records, not only its last ones."""
_CONFIGURATION_ENTRY = 1
_READ_BYTES = 2**20


class _RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    HARD_STATE = 3
    CHECKSUM = 4
    SNAPSHOT = 5


class LogState(msgspec.Struct, frozen=True):
    cluster_id: int
    member_id: int
    last_term: int
    last_index: int
    commit_index: int
    voter_ids: frozenset[int]
    """The voting members as of `commit_index`."""
    snapshot_index: int = 0
    """As the leader, the member sends its database instead of its log to a member that is behind this index."""
    voter_urls: dict[int, str] = {}
    """The peer URLs, by id, of the voters as of `commit_index` or of `last_index`, except placeholders."""
    eviction_ids: dict[str, int] = {}
    """The placeholders' ids by replica name, for committed evictions that no later entry ends, committed or not."""
    membership_position: tuple[int, int] = (0, 0)
    """A log at or beyond this position has every membership change up to `commit_index`."""

    @property
    def position(self) -> tuple[int, int]:
        """Raft's order of logs: the greatest of a quorum contains every committed entry."""
        return self.last_term, self.last_index


class _LogSegment:
    def __init__(self, path: Path, start_offset: int = 0) -> None:
        """The frame at `start_offset` becomes record 0."""
        self._path = path
        self._spans: list[tuple[int, int]] = []
        data, offset = bytearray(), start_offset % _SECTOR_SIZE
        with path.open("rb") as file:
            self._base_offset = file.seek(start_offset - offset)
            while True:
                # Most of a new segment is preallocated, and is not read.
                while len(data) < offset + 8 and (block := file.read(_READ_BYTES)):
                    data += block
                if len(data) < offset + 8 or not (header := _FRAME_HEADER.unpack_from(data, offset)[0]):
                    break
                size = header & (2**56 - 1)
                self._spans.append((offset + 8, offset + 8 + size))
                offset += 8 + size + (header >> 56 & 7)
        self._data = bytes(data)

    @property
    def last_frame_offset(self) -> int:
        return self._base_offset + self._spans[-1][0] - _FRAME_HEADER.size

    def get_record_bytes(self, index: int) -> bytes:
        """Return no bytes if the segment has no records."""
        return self._data[slice(*self._spans[index])] if self._spans else b""

    def drop_torn_tail(self) -> None:
        """Like etcd, end the log at a record that an interrupted write left incomplete. It was never acknowledged."""
        for index in range(len(self._spans))[-_UNSYNCED_RECORD_LIMIT:]:
            try:
                self.read_record(index)
            except ValueError:
                if not self._is_torn(*self._spans[index]):
                    raise
                del self._spans[index:]
                return

    def read_backwards(self) -> Iterator[tuple[int, Message]]:
        return map(self.read_record, reversed(range(1, len(self._spans))))

    def read_record(self, index: int) -> tuple[int, Message]:
        """Return the type and the content of a record, after verifying its checksum."""
        if index >= len(self._spans):
            raise ValueError(f"{self._path.name} has only {len(self._spans)} records")
        record = self._parse_frame(index)
        if index > 0:
            previous_checksum = self._parse_frame(index - 1).get_integer(2)
            if google_crc32c.extend(previous_checksum, record.get_bytes(3)) != record.get_integer(2):
                raise ValueError(f"record {index} of {self._path.name} does not match its checksum")
        return record.get_integer(1), record.get_message(3)

    def _parse_frame(self, index: int) -> Message:
        start, end = self._spans[index]
        return Message(self._data[start:end])

    def _is_torn(self, start: int, end: int) -> bool:
        if end > len(self._data):
            return True
        sectors = range(start - start % _SECTOR_SIZE, end, _SECTOR_SIZE)
        return any(not any(self._data[max(start, sector) : min(end, sector + _SECTOR_SIZE)]) for sector in sectors)


def read_log_state(data_directory: Path) -> LogState | None:
    """Return None if `data_directory` holds no log. Raises `ValueError` or `OSError` if the log is unreadable."""
    return LogReader(data_directory).read_state()


class LogReader:
    """Reads a log repeatedly, decoding only the appended records. The membership is that of the last whole read."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._known: tuple[LogState, Path, int, bytes] | None = None
        """With the newest segment, and the offset and bytes of its last record, whose checksum identifies the log."""

    def read_state(self) -> LogState | None:
        """As `read_log_state`."""
        if not (paths := sorted(self._data_directory.glob("member/wal/*.wal"))):
            return None
        state, known = None, self._known
        if known and known[1] == paths[-1]:
            newest = _LogSegment(paths[-1], known[2])
            if newest.get_record_bytes(0) == known[3]:  # `create_empty_log` reuses the first segment's name.
                newest.drop_torn_tail()
                state = _apply_appended_records(known[0], newest)
        if state is None:
            newest = _LogSegment(paths[-1])
            newest.drop_torn_tail()
            state = _read_whole_state(self._data_directory, paths, newest)
        if state.last_term > 1:  # A log without a leader's entry may be replaced by that of a new cluster.
            self._known = state, paths[-1], newest.last_frame_offset, newest.get_record_bytes(-1)
        return state


def _apply_appended_records(state: LogState, appended: _LogSegment) -> LogState | None:
    """Return None if a record is a membership change, or neither an entry nor a hard state."""
    for record_type, content in reversed(list(appended.read_backwards())):
        if record_type == _RecordType.ENTRY and content.get_integer(1) != _CONFIGURATION_ENTRY:
            state = replace(state, last_term=content.get_integer(2), last_index=content.get_integer(3))
        elif record_type == _RecordType.HARD_STATE:
            state = replace(state, commit_index=max(state.commit_index, content.get_integer(3)))
        else:
            return None
    return state


def _read_whole_state(data_directory: Path, paths: list[Path], newest: _LogSegment) -> LogState:
    record_type, metadata = newest.read_record(1)
    if record_type != _RecordType.METADATA:
        raise ValueError(f"{paths[-1].name} does not start with a metadata record")
    commit_index, snapshot, entries = _read_since_snapshot(_read_backwards(newest, paths[:-1]))
    snapshot_position = (snapshot.get_integer(2), snapshot.get_integer(1))
    last_term, last_index = (entries[-1].get_integer(2), entries[-1].get_integer(3)) if entries else snapshot_position
    changes = [entry for entry in entries if entry.get_integer(1) == _CONFIGURATION_ENTRY]
    committed = [entry for entry in changes if entry.get_integer(3) <= commit_index]
    voters, last_voters = (_read_voters(data_directory, snapshot, items) for items in (committed, changes))
    return LogState(
        metadata.get_integer(2),
        metadata.get_integer(1),
        last_term,
        last_index,
        commit_index,
        frozenset(voters),
        snapshot_position[1],
        *split_voters(voters, last_voters),
        (committed[-1].get_integer(2), committed[-1].get_integer(3)) if committed else snapshot_position,
    )


def split_voters(committed: dict[int, str], last: dict[int, str]) -> tuple[dict[int, str], dict[str, int]]:
    """Return `voter_urls` and `eviction_ids` from the voters' URLs as of the commit index and of the last index."""
    return (
        {key: url for key, url in (committed | last).items() if not url.startswith(PLACEHOLDER_URL_PREFIX)},
        {name: key for key, url in committed.items() if key in last and (name := parse_evicted_name(url))},
    )


def _read_backwards(newest: _LogSegment, older_paths: list[Path]) -> Iterator[tuple[int, Message]]:
    yield from newest.read_backwards()
    for path in reversed(older_paths):
        yield from _LogSegment(path).read_backwards()


def _read_since_snapshot(records: Iterator[tuple[int, Message]]) -> tuple[int, Message, list[Message]]:
    """Return the commit index, the last committed snapshot and the entries after it. `records` is newest first."""
    commit_index = 0
    lowest_index = math.inf
    snapshots: list[Message] = []
    snapshot: Message | None = None
    entries: list[Message] = []
    for record_type, content in records:
        if record_type == _RecordType.HARD_STATE:
            commit_index = max(commit_index, content.get_integer(3))
        elif record_type == _RecordType.SNAPSHOT:
            snapshots.append(content)
        elif record_type == _RecordType.ENTRY and content.get_integer(3) < lowest_index:
            # An entry that was written later replaces those at its own and higher indexes.
            lowest_index = content.get_integer(3)
            entries.append(content)
        # A snapshot from the leader is recorded before the hard state that commits it, and is void without that.
        snapshot = next((item for item in snapshots if item.get_integer(1) <= commit_index), None)
        if snapshot and lowest_index <= snapshot.get_integer(1):
            break
    if snapshot is None:
        raise ValueError("the log contains no snapshot record")
    snapshot_index = snapshot.get_integer(1)
    return commit_index, snapshot, [entry for entry in reversed(entries) if entry.get_integer(3) > snapshot_index]


def _read_voters(data_directory: Path, snapshot: Message, entries: list[Message]) -> dict[int, str]:
    """The log's snapshot record has no peer URLs, and has the `ConfState` only since etcd 3.5. Its file has both."""
    changes = [entry.get_message(4) for entry in entries]
    index, term = snapshot.get_integer(1), snapshot.get_integer(2)
    voter_ids, store_json = snapshot.get_message(3).get_integers(1), b""
    if index > 0:
        try:
            content = _read_snapshot_file(data_directory / "member" / "snap" / f"{term:016x}-{index:016x}.snap")
            voter_ids, store_json = content.get_message(2).get_message(1).get_integers(1), content.get_bytes(1)
        except (OSError, ValueError):
            if changes or not voter_ids:
                raise
    return replay_membership(voter_ids, store_json, changes)


def _read_snapshot_file(path: Path) -> Message:
    envelope = Message(path.read_bytes())
    if google_crc32c.value(envelope.get_bytes(2)) != envelope.get_integer(1):
        raise ValueError(f"{path.name} does not match its checksum")
    return envelope.get_message(2)


def create_empty_log(data_directory: Path, cluster_id: int, member_id: int) -> None:
    """Write the log that etcd itself creates for a joining member, before that has received an entry."""
    records = {
        _RecordType.CHECKSUM: b"",
        _RecordType.METADATA: encode_message(member_id, cluster_id),
        _RecordType.SNAPSHOT: encode_message(0, 0),
    }
    segment, checksum = b"", 0
    for record_type, content in records.items():
        checksum = google_crc32c.extend(checksum, content)
        record = encode_message(record_type, checksum, content)
        padding = -len(record) % 8
        segment += _FRAME_HEADER.pack(len(record) | ((0x80 | padding) << 56 if padding else 0))
        segment += record + bytes(padding)
    temporary_directory = data_directory / "member" / "wal.tmp"
    create_directory(temporary_directory)
    write_atomically(temporary_directory / f"{0:016x}-{0:016x}.wal", segment, mode=0o600)
    sync_path(temporary_directory.rename(temporary_directory.with_suffix("")).parent)
