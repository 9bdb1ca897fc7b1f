"""The loss, suspension and return of a site under load."""

import contextlib
from functools import partial

from tests.faults.harness import faults
from tests.faults.harness.cluster import RELAYS
from tests.faults.harness.membership import EVICTION_TIMEOUTS, measure_gaps, wait_for_evictions
from tests.faults.harness.snapshots import get_site
from tests.faults.harness.waiting import wait_until

SITE = get_site(1)
"""It has 29% of the rows, so no round commits without it unless it is suspended."""


async def suspend_lost_site(trial):
    """The site has the leader, a relay and four workers. The other two replicas restart during its suspension."""
    cluster, clients, history = trial.cluster, trial.clients, trial.history
    trial.start_retrains()
    await trial.wait_for_retrains(2)
    leader = await clients.find_leader()
    replicas = [name for name in cluster.replicas if name != leader]
    lost_names = [leader, RELAYS[1], *(name for name, worker in cluster.workers.items() if worker.site == SITE)]

    async def fetch_json(path, body=None):
        return await wait_until(partial(clients.fetch_json, replicas[0], path, body), f"{path} is answered", 0.05)

    async with contextlib.AsyncExitStack() as losses:
        async with measure_gaps(trial, "loss and suspension of a site"):
            await losses.enter_async_context(faults.kill_nodes(cluster, lost_names))
            first_version = (await fetch_json("/readyz"))["latest_version"] + 1
            assert await fetch_json("/v1/sites/suspend", {"site": SITE}) == {"suspended_sites": [SITE]}
        assert (await fetch_json("/v1/models/published"))["suspended_sites"] == [SITE]
        await wait_for_evictions(cluster, [leader])
        async with measure_gaps(trial, "restart of the other replicas"), faults.kill_nodes(cluster, replicas):
            pass
        assert (await fetch_json("/v1/models/published"))["suspended_sites"] == [SITE]
        async with measure_gaps(trial, "return and resumption of the site"):
            await losses.aclose()
            await trial.wait_until_healthy()
            path = f"/v1/sites/resume?revision={(await fetch_json('/readyz'))['revision']}"
            assert await fetch_json(path, {"site": SITE}) == {"suspended_sites": []}
            history.suspensions[SITE] = range(first_version, (await fetch_json("/readyz"))["latest_version"] + 1)
    assert "suspended_sites" not in await fetch_json("/v1/models/published")


SCENARIO_OPTIONS = {suspend_lost_site: {"timeouts": EVICTION_TIMEOUTS, "site_partition": "site"}}
