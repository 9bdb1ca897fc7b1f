"""Replays the membership changes in an etcd log.

etcd commits a change before it validates it, so the log also has rejected changes. The conditions here are those of
its `ValidateConfigurationChange`. The integers passed to `Message` are the field numbers of raft.proto.
"""

import json
from collections.abc import Iterable
from enum import IntEnum
from typing import Any

from detnewton.storage.consensus.etcd.protobuf import Message


class _ChangeType(IntEnum):
    ADD_VOTER = 0
    REMOVE = 1
    UPDATE = 2
    ADD_LEARNER = 3


def replay_membership(
    initial_voter_ids: Iterable[int], store_json: bytes, changes: Iterable[Message]
) -> dict[int, str]:
    """Return the peer URLs of the voters, by id, after the `ConfChange` messages.

    `store_json` is the snapshot's version 2 store. If it is empty, so are the URLs of `initial_voter_ids`.
    """
    voter_ids = set(initial_voter_ids)
    peer_urls, removed_ids = _decode_members(store_json)
    for change in changes:
        change_type, member_id = change.get_integer(2), change.get_integer(3)
        context = json.loads(change.get_bytes(4) or "{}")
        urls, is_promotion = set(context.get("peerURLs") or ()), context.get("isPromote", False)
        is_addition = not is_promotion and change_type not in (_ChangeType.REMOVE, _ChangeType.UPDATE)
        if member_id in removed_ids or (member_id in peer_urls) == is_addition:
            continue
        if change_type == _ChangeType.REMOVE:
            del peer_urls[member_id]
            removed_ids.add(member_id)
        elif is_promotion:
            voter_ids.add(member_id)
        elif change_type == _ChangeType.ADD_LEARNER and peer_urls.keys() - voter_ids:
            continue  # etcd allows one learner.
        elif all(map(urls.isdisjoint, peer_urls.values())):
            peer_urls[member_id] = urls
            if change_type == _ChangeType.ADD_VOTER:
                voter_ids.add(member_id)
    return {member_id: min(peer_urls.get(member_id, ()), default="") for member_id in voter_ids - removed_ids}


def _decode_members(store_json: bytes) -> tuple[dict[int, set[str]], set[int]]:
    """Return the peer URLs of each member, and the ids of the removed members."""
    cluster = _get_children(_get_children(json.loads(store_json or "{}").get("Root")).get("0"))
    peer_urls = {
        int(name, 16): set(json.loads(_get_children(member)["raftAttributes"]["Value"])["peerURLs"])
        for name, member in _get_children(cluster.get("members")).items()
        if "raftAttributes" in _get_children(member)
    }
    return peer_urls, {int(name, 16) for name in _get_children(cluster.get("removed_members"))}


def _get_children(node: dict[str, Any] | None) -> dict[str, Any]:
    return (node or {}).get("Children") or {}
