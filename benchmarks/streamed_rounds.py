"""Warm rounds of full-size workers on one machine. Every pass generates its rows again, so they need no memory.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.streamed_rounds --workers 24 --seeds 1 2
"""

import argparse
import os
from dataclasses import replace

import numpy as np

from benchmarks.rounds import REGIONAL
from detnewton.datasets.synthetic.rows import generate_blocks
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.formats.codec import encode_value
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Response, RoundInputs
from detnewton.optimizer.update import apply_round
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from tests.optimizer.driver import Driver, RoundLog, describe_rounds, generate_shards


class StreamingDriver(Driver):
    def run_hour(self, spec):
        self._spec = spec
        self._steps = [WorkerStep(f"worker-{i:04}", spec.get_site_name(i), 1) for i in range(spec.shard_count)]
        return self.run_retrain(generate_shards(replace(spec, shard_count=1, rows_per_shard=1)), gate=False)

    def _run_round(self, state, reference, absent):
        spec, task, blob = self._spec, build_task(state), reference and encode_value(reference)

        def evaluate_shard(index):
            blocks = generate_blocks(spec, index)
            rows = (WeightedRows(index, build_split_rows(block.features, block.labels), 1.0) for block in blocks)
            return self._steps[index].evaluate(task, blob, 0, spec.rows_per_shard, rows)

        responses, sums = [], {}
        answers = map_in_threads(evaluate_shard, range(spec.shard_count), len(os.sched_getaffinity(0)))
        for index, (contribution, hessian) in enumerate(answers):
            site = spec.get_site_name(index)
            responses.append(Response(site, [index], contribution))
            if hessian is not None:
                sums[site] = sums.get(site, 0) + hessian.astype(np.float64)
        inputs = RoundInputs(responses, sums, [], {}, spec.shard_count * spec.rows_per_shard)
        return RoundLog(state, reference, inputs, apply_round(state, reference, inputs))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--rows", type=int, default=2_500_000, help="of each worker")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--warm-hours", type=int, default=2)
    arguments = parser.parse_args()
    sizes = {"shard_count": arguments.workers, "rows_per_shard": arguments.rows, "feature_count": arguments.features}
    for seed in arguments.seeds:
        driver, spec = StreamingDriver(), SyntheticSpec(seed=seed, **sizes, **REGIONAL)
        # A tenth of the rows gives a reference that is as accurate as a sample of all of them.
        driver.run_hour(replace(spec, rows_per_shard=arguments.rows // 10))
        for hour in range(1, 1 + arguments.warm_hours):
            result = driver.run_hour(replace(spec, hour=hour))
            print(f"seed {seed}, hour {hour}: {describe_rounds(result)}", flush=True)


if __name__ == "__main__":
    main()
