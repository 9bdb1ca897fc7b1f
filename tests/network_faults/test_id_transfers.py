"""Id rounds over overloaded links. The transfers take several times as long as any timeout of the scheduler."""

import uvloop

from benchmarks.id_transfers import Workload, measure_rounds
from detnewton.nodes.transport.transfers import STANDING_CREDIT_BYTES


def test_each_worker_sends_one_answer_in_a_round(tmp_path):
    workload = Workload(
        sites=2,
        site_workers=6,
        rounds=1,
        scale=0.08,
        compute_seconds=0.0,
        pause_seconds=0.0,
        leader_bytes_per_second=50e6,
        relay_bytes_per_second=60e6,
        suspicion_factor=4.0,
    )
    assert workload.build_sums().count_bytes() > STANDING_CREDIT_BYTES

    [measurement] = uvloop.run(measure_rounds(tmp_path, workload))

    assert measurement.part_count == workload.worker_count
    assert 0.9 < measurement.mean_answer_count <= measurement.max_answer_count <= 1.2
