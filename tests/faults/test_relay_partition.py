from tests.faults.harness import faults
from tests.faults.harness.cluster import RELAYS
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until


def test_workers_bypass_a_relay_that_reaches_only_followers(tmp_path):
    async def cut_relay_off_from_leader(trial):
        async def is_relay_unavailable():
            return (await trial.clients.send_request(RELAYS[1], "/readyz"))[0] == 503

        await trial.clients.run_retrain(minimum_coverage=1.0)
        async with faults.partition_node(trial.cluster, await trial.clients.find_leader(), [RELAYS[1]]):
            await wait_until(is_relay_unavailable, "the relay reports that it is unavailable")
            assert (await trial.clients.run_retrain(minimum_coverage=1.0))["state"] == "published"

    run_passing_trial(tmp_path, cut_relay_off_from_leader)
