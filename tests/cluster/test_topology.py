import os

from detnewton.cluster.topology import Topology


def test_cores_are_divided_in_proportion_to_shard_size(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(16)))
    workers = Topology().plan_workers({"known": 400}, {"large": 1000, "small": 200, "empty": 0}, None)
    assert {worker.shard: worker.thread_count for worker in workers} == {"large": 10, "small": 2, "empty": 1}


def test_a_standby_is_in_another_site_and_every_name_is_distinct():
    shards = dict.fromkeys(["a", "a+standby1", "a b", "é"], 1)
    workers = Topology(site_count=2, standbys_per_shard=1).plan_workers({}, shards, None)
    assert len({worker.name for worker in workers}) == 8
    assert len({(worker.shard, worker.site) for worker in workers}) == 8
