"""The leader's CPU time to combine each round of a warm regional retrain. A few workers' answers stand for all.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.combine --workers 200 1000 4000
"""

import argparse
import time
import timeit
from functools import partial

from msgspec.structs import replace

from benchmarks.rounds import REGIONAL
from detnewton.formats.codec import decode_value, encode_value
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.update import apply_round
from tests.optimizer.datasets import generate_hour
from tests.optimizer.driver import Driver


def record_rounds(row_count, feature_count):
    driver, sizes = Driver(), {"shard_count": 4, "rows_per_shard": row_count, "feature_count": feature_count}
    return [driver.run_retrain(generate_hour(hour, click_rate=0.3, **sizes, **REGIONAL)) for hour in (0, 1)][1].rounds


def repeat_responses(inputs, worker_count):
    responses = [
        replace(response, contribution=replace(response.contribution, worker=f"worker-{index:04}"))
        for index, response in enumerate(inputs.responses * (worker_count // len(inputs.responses)))
    ]
    return decode_value(encode_value(replace(inputs, responses=responses)), RoundInputs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[200, 1000, 4000])
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--rows", type=int, default=150_000, help="of each worker")
    arguments = parser.parse_args()
    rounds = record_rounds(arguments.rows, arguments.features)
    for count in arguments.workers:
        calls = (partial(apply_round, r.state, r.reference, repeat_responses(r.inputs, count)) for r in rounds)
        medians = (sorted(timeit.repeat(call, timer=time.process_time, number=1, repeat=5))[2] for call in calls)
        print(f"{count} workers, ms for each round:", *(round(1000 * seconds) for seconds in medians))


if __name__ == "__main__":
    main()
