"""An upgrade of one node at a time, under load, with faults while the releases are mixed."""

import json

from detnewton.nodes.transport.negotiation import PROTOCOL_VERSION
from detnewton.storage.consensus.compatibility import CLUSTER_VERSION
from tests.faults.harness import faults
from tests.faults.harness.cluster import RELAYS, WORKERS
from tests.faults.harness.network import PROXY_HOST
from tests.faults.harness.next_release import LINK_MESSAGE, NEXT_RELEASE_COMMAND, install_next_release
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until


async def restart_nodes(trial, names, install_patch):
    for name in names:
        node = trial.cluster.nodes[name]
        await node.kill()
        node.install_patch = install_patch
        await node.start()
        await trial.wait_until_healthy()
    await trial.wait_for_retrains()


async def read_cluster_versions(trial, names):
    reports = [await wait_until(lambda n=name: trial.clients.fetch_json(n, "/readyz"), "readiness") for name in names]
    return {report["cluster_version"] for report in reports}


def read_link_versions(cluster, client):
    """Return, by replica, the protocol version of the last link that `client` has opened to it."""
    lines = (cluster.directory / "nodes.log").read_text().split("\n")[:-1]
    records = [json.loads(line) for line in lines if LINK_MESSAGE in line]
    versions = {record["url"]: record["protocol_version"] for record in records if record["node"] == client}
    return {name: versions.get(cluster.get_url(name, PROXY_HOST)) for name in cluster.replicas}


def test_rolling_upgrade_violates_no_promise_and_raises_the_cluster_version_last(tmp_path, monkeypatch):
    async def upgrade_cluster(trial):
        cluster = trial.cluster
        trial.start_retrains()
        old = await trial.clients.find_leader()
        upgraded = [name for name in cluster.replicas if name != old]
        await restart_nodes(trial, [RELAYS[0], *WORKERS[1:3], *upgraded], install_next_release)
        expected = {name: PROTOCOL_VERSION + (name != old) for name in cluster.replicas}
        await wait_until(lambda: read_link_versions(cluster, RELAYS[0]) == expected, f"the links have {expected}")

        async with faults.partition_node(cluster, old, upgraded):
            await trial.clients.find_leader(upgraded)
            await trial.wait_for_retrains(2)
        await trial.wait_until_healthy()
        await cluster.nodes[old].kill()
        await trial.wait_for_retrains(3)
        assert await read_cluster_versions(trial, upgraded) == {CLUSTER_VERSION}
        await restart_nodes(trial, [old, upgraded[0]], None)
        assert await read_cluster_versions(trial, cluster.replicas) == {CLUSTER_VERSION}

        async def is_version_raised():
            return await read_cluster_versions(trial, cluster.replicas) == {CLUSTER_VERSION + 1}

        await restart_nodes(trial, [upgraded[0], old], install_next_release)
        await wait_until(is_version_raised, "every replica has the next cluster_version")
        await restart_nodes(trial, [await trial.clients.find_leader()], install_next_release)

    monkeypatch.setattr("testing.commands.COMMAND", NEXT_RELEASE_COMMAND)  # For the audit.
    run_passing_trial(tmp_path, upgrade_cluster)
