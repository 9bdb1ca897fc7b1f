"""A full-size worker's computing in a warm retrain of new rows, after the round that loads them.

Run from the repository root: python -m benchmarks.warm_worker
"""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks.training_runs import L2, generate_shards
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.formats.reports import RetrainState


def measure_retrains(directory, arguments):
    for hour in range(2):
        generate_shards(directory / "data" / f"hour-{hour}", 25, arguments.rows, arguments.features, f"--hour={hour}")
    topology = Topology(pool_size=1, overrides={"worker": {"thread_count": arguments.threads}})
    with open_local_cluster(topology, directory / "state") as cluster:
        cluster.start_servers(str(directory / "data"))
        cluster.start_workers(topology.plan_pool(1, 1))
        cluster.wait_until_ready()
        client = Client(cluster.config.get_replica_urls(), cluster.publish_description().operator_token)
        for hour in range(2):
            status = client.wait_for_retrain(client.submit_retrain(f"hour-{hour}", l2=L2))
            assert status.state is RetrainState.PUBLISHED, status.reason
    records = [json.loads(line) for line in cluster.state.log_path.read_text().splitlines() if '"round saved"' in line]
    warm_rounds = (record for record in records if record["retrain"] == status.id and record["kind"] != "renewal")
    first, *later = (record["seconds"]["gather"] for record in warm_rounds)
    times = " ".join(f"{seconds:.2f}" for seconds in later)
    print(f"loading round {first:.2f} s; later rounds {times} s, {sum(later):.2f} s in all")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_500_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--threads", type=int, default=2)
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_retrains(Path(temporary_directory), parser.parse_args())
