"""Reads and changes the etcd membership of a `ReplicaSet`."""

import json

from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX
from testing.http import OPENER
from testing.waiting import wait_until


def list_voters(replicas, name):
    members = replicas.call_member(name, "cluster/member/list")["members"]
    return [member for member in members if not member.get("isLearner")]


def leave_as_learner(replicas, name, voting_peer):
    """Send the admission request of the stopped replica `name`, as if it had crashed right afterwards."""
    replica = replicas.replicas[name]
    etcd_version = int(replicas.call_member(voting_peer, "maintenance/status")["version"].split(".")[1])
    body = {"caller": {"name": name, "url": replica.url}, "peer_url": replica.etcd_peer_url}
    url = f"{replicas.replicas[voting_peer].url}{ROUTE_PREFIX}admission"

    def try_admission():
        try:
            OPENER.open(url, json.dumps(body | {"etcd_version": etcd_version}).encode(), 30).close()
        except OSError:
            return False
        return True

    wait_until(try_admission)
