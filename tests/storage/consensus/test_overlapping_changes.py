"""The membership changes of several replicas, interleaved at every request to a model of etcd."""

import asyncio
import contextlib
import itertools
import random
from types import SimpleNamespace

import pytest

from detnewton.errors import DetnewtonError
from detnewton.storage.consensus.etcd.gateway import GatewayError, Member, MemberList
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.recovery.messages import AdmissionRequest, Caller, Phase, Report

NAMES = "abcde"
SILENT_NAME, REJOINING_NAME = "e", "d"
SCHEDULE_COUNT = 400


class EtcdModel:
    """Validates a change as etcd does. A request takes effect only when the schedule releases it."""

    def __init__(self):
        self.members = [Member(index, [name], name) for index, name in enumerate(NAMES, 1)]
        self.pending = {}
        self.unguarded_names = []
        """The replicas whose running member was removed while reads and writes were being confirmed."""
        self._ids = itertools.count(len(NAMES) + 1)

    async def call_method(self, caller, method, body):
        self.pending[caller] = asyncio.get_running_loop().create_future()
        await self.pending[caller]
        if method.endswith("add"):
            is_learner = body.get("isLearner", False)
            if any(item.peer_urls == body["peerURLs"] or (is_learner and item.is_learner) for item in self.members):
                raise GatewayError("the URL exists, or there are too many learners")
            self.members = [*self.members, Member(next(self._ids), body["peerURLs"], is_learner=is_learner)]
        elif method.endswith("remove"):
            if (member := next((item for item in self.members if str(item.member_id) == body["ID"]), None)) is None:
                raise GatewayError("member not found")
            if member.name == SILENT_NAME and not any(item.is_barrier for item in self.members):
                self.unguarded_names.append(member.name)
            self.members = [item for item in self.members if item is not member]
        return MemberList(self.members)


def create_admissions(etcd, name):
    def answer_with(value):
        return lambda *_: asyncio.sleep(0, value)

    async def list_members():
        return etcd.members

    gateway = SimpleNamespace(
        call_method=lambda method, body, _: etcd.call_method(name, method, body),
        get_cluster_version=answer_with("3.4.0"),
        get_status=answer_with(SimpleNamespace(leader=1)),
    )
    store = SimpleNamespace(
        gateway=gateway, confirm_quorum=answer_with(None), submit_proposal=lambda call: call, list_members=list_members
    )
    reports = {other: Report(other, "", Phase.VOTING) for other in "abc"}
    reports[REJOINING_NAME] = Report(REJOINING_NAME, "", Phase.WAITING)
    peers = SimpleNamespace(
        membership=SimpleNamespace(majority=3, replica_count=5, current=SimpleNamespace(list_names=lambda: NAMES)),
        caller=Caller(name, name),
        follow_move=answer_with(True),
        collect_reports=answer_with(reports),
        fetch_report=answer_with(reports[REJOINING_NAME]),
    )
    return Admissions(store, peers, SimpleNamespace(compare_databases=answer_with(SimpleNamespace(is_confirmed=True))))


ACTIONS = {
    "evict": lambda admissions: admissions.evict_replica(SILENT_NAME),
    "admit": lambda admissions: admissions.admit_learner(
        AdmissionRequest(Caller(REJOINING_NAME, REJOINING_NAME), REJOINING_NAME, 4)
    ),
    "restore": lambda admissions: admissions.restore_voter_count(lambda: asyncio.sleep(0)),
}


async def run_schedule(actions, seed):
    """Each replica repeats its action three times. One that is not chosen is paused, or its request is delayed."""
    etcd, generator = EtcdModel(), random.Random(seed)

    async def repeat_action(name, action):
        admissions = create_admissions(etcd, name)
        for _ in range(3):
            await etcd.call_method(name, "list", {})
            with contextlib.suppress(DetnewtonError):
                await ACTIONS[action](admissions)

    tasks = [asyncio.create_task(repeat_action(*item)) for item in zip("abc", actions, strict=True)]
    caller = None
    while running_count := sum(not task.done() for task in tasks):
        if len(etcd.pending) == running_count:
            if caller not in etcd.pending or generator.random() < 0.3:
                caller = generator.choice(sorted(etcd.pending))
            etcd.pending.pop(caller).set_result(None)
        await asyncio.sleep(0)
    await asyncio.gather(*tasks)
    return etcd


@pytest.mark.parametrize(
    "actions", [("evict", "admit", "admit"), ("evict", "evict", "admit"), ("evict", "restore", "admit")], ids="-".join
)
async def test_running_member_is_removed_only_behind_a_barrier(actions):
    results = {seed: await run_schedule(actions, seed) for seed in range(SCHEDULE_COUNT)}
    assert [seed for seed, etcd in results.items() if etcd.unguarded_names] == []
    removal_count = sum(all(item.name != SILENT_NAME for item in etcd.members) for etcd in results.values())
    assert removal_count > SCHEDULE_COUNT / 2
