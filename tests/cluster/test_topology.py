import os

import psutil

from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology


def test_cores_are_divided_in_proportion_to_shard_size(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(16)))
    workers = Topology().plan_shard_workers({"known": 400}, {"large": 1000, "small": 200, "empty": 0})
    assert {worker.shard: worker.thread_count for worker in workers} == {"large": 10, "small": 2, "empty": 1}


def test_a_standby_is_in_another_site_and_every_name_is_distinct():
    shards = dict.fromkeys(["a", "a+standby1", "a b", "é"], 1)
    workers = Topology(site_count=2, standbys_per_shard=1).plan_shard_workers({}, shards)
    assert len({worker.name for worker in workers}) == 8
    assert len({(worker.shard, worker.site) for worker in workers}) == 8


def test_pool_alternates_sites_and_gives_the_cores_to_the_workers_with_data(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(16)))
    workers = Topology(site_count=2, site_names=["eu", "us"]).plan_pool(3, busy_count=2)
    assert [(worker.name, worker.worker_name, worker.thread_count) for worker in workers] == [
        ("pool-eu", "worker-0", 8),
        ("pool-us", "worker-1", 8),
        ("pool-eu", "worker-2", 8),
    ]


def test_many_workers_for_each_core_get_a_lower_priority_and_longer_timeouts(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0})
    monkeypatch.setattr("detnewton.cluster.topology._PUNCTUAL_WORKERS_PER_CORE", 2)
    with open_local_cluster(topology := Topology(pool_size=3), None) as cluster:
        cluster.start_servers(str(tmp_path))
        cluster.start_workers(topology.plan_pool(3, 3))
        cluster.wait_until_ready()
        description = cluster.publish_description()
        assert cluster.config.timing.suspicion_factor == 1.5
        assert psutil.Process(description.coordinators[0].pid).nice() == os.nice(0)
        assert {psutil.Process(worker.pid).nice() for worker in description.workers} == {min(os.nice(0) + 5, 19)}
