"""Writes a known value to etcd, and corrupts it in a member's database file."""

import asyncio
import os
import re

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.etcd.encoding import encode_value
from detnewton.storage.consensus.etcd.store import open_etcd_store
from testing.waiting import wait_until

CURRENT_VALUE, OTHER_VALUE = "the confirmed value", "a different value!!"
STORED_VALUE = encode_value("setting", CURRENT_VALUE.encode())


def get_database_path(replicas, name):
    return replicas.get_member_directory(name) / "member" / "snap" / "db"


def write_setting(replicas, names):
    """etcd moves writes to its database file later. After the padding, it leaves the setting's page alone."""
    assert replicas.retry_call(names[0], "write_value", key="setting", value=CURRENT_VALUE)
    for index in range(8):
        assert replicas.retry_call(names[0], "write_value", key="padding", value=f"padding {index}" * 500)
    wait_until(lambda: all(b"padding 7" in get_database_path(replicas, name).read_bytes() for name in names))


def damage_database(replicas, name, damage):
    """Change every copy of a record in place. The file also holds copies in pages that are no longer used."""
    pattern, replacement = {
        "other_value": (re.escape(STORED_VALUE), encode_value("setting", OTHER_VALUE.encode())),
        "invalid_value": (re.escape(CURRENT_VALUE.encode()), OTHER_VALUE.encode()),
        "other_key": (rb"(?<=\n\x07)setting", b"Setting"),
        "revision": (rb"\x00(?=.._\x00{8}\n\x07setting)", b"\x01"),
        "applied_index": (rb"(?<=consistent_index\x00{4})\x00", b"\x01"),
    }[damage]
    with get_database_path(replicas, name).open("r+b") as file:
        matches = list(re.finditer(pattern, file.read(), re.DOTALL))
        assert matches
        for match in matches:
            os.pwrite(file.fileno(), replacement, match.start())


async def write_until_snapshot(replicas, names):
    timeouts = ConsensusTimeouts(raft_election=5, read=30, write=30)
    async with open_etcd_store(replicas.directory / names[0] / "consensus", timeouts) as store:
        while not all(any(replicas.get_member_directory(name).glob("member/snap/*.snap")) for name in names):
            await asyncio.gather(*(store.transact([], []) for _ in range(100)), return_exceptions=True)


def check_setting(replicas, names):
    assert [replicas.retry_call(name, "read_value", key="setting") for name in names] == [CURRENT_VALUE] * len(names)
