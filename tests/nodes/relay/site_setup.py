"""A replica, a relay and scripted workers that have a request."""

from detnewton.training.retrain.messages import Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import build_allocation, build_assignment


async def start_site(network, request, worker_names="abc", reference_blob=None):
    replica = await network.start_replica()
    relay_url, _ = network.start_relay("relay", [replica.url])
    workers = [network.start_scripted_worker(name, [], [relay_url]) for name in worker_names]
    replica.hub.set_assignment(build_assignment())
    await wait_until_async(lambda: {item.worker for item in replica.get_messages(Inventory)} == set(worker_names))
    for index, name in enumerate(worker_names):
        replica.hub.send_allocation(build_allocation(name, [index]))
    replica.hub.set_request(request, reference_blob)
    for worker in workers:
        await worker.wait_for_request(request)
    return replica, workers


def get_sums(replica):
    return [
        ("".join(entry.worker for entry in submission.contributions), submission.hessian[0])
        for submission in replica.get_messages(Submission)
    ]
