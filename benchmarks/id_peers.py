"""The whole `train --ids` command against load + fit of other libraries, at a gap of 1e-6, on the same cores and files.

    python -m venv ~/peers && ~/peers/bin/pip install numba pandas pyarrow scikit-learn pyspark vowpalwabbit \\
        liblinear-official && ~/peers/bin/pip install --no-deps --target ~/peers/multicore liblinear-multicore
    taskset -c 0-15 python -m benchmarks.id_peers --peer-python ~/peers/bin/python

Each peer first gets the loosest of its settings that reaches the gap. The fastest peers then alternate with `train`.
Gaps are relative to the lowest objective of any run. The peers' times exclude the interpreter's start.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from detnewton import Model
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import SyntheticSpec

MAX_GAP = 1e-6
# Tolerances, or iteration counts.
PEER_SETTINGS = {
    "liblinear-multicore": [1e-2, 3e-3, 1e-3, 3e-4, 1e-4, 3e-5, 1e-5, 3e-6, 1e-6, 1e-7],
    "scipy": [0],
    "liblinear": [3e-3, 1e-3, 3e-4, 1e-4, 3e-5, 1e-5, 3e-6, 1e-6, 1e-7],
    "scikit-learn-newton-cg": [1e-5, 1e-6, 1e-7, 1e-8],
    "scikit-learn-lbfgs": [1e-5, 1e-6, 1e-7],
    "vowpal-wabbit": [50, 200],
    "spark": [100, 400],
}
REPEATED_PEER_COUNT = 2


def time_training(directory, l2):
    """Return the seconds, and the objective as a reader of the model computes it."""
    path, start_time = directory.parent / "model.json", time.perf_counter()
    options = ["--ids", "id*", "--l2", str(l2), "--id-l2", str(l2), "--output", path]
    subprocess.run([sys.executable, "-m", "detnewton", "train", directory, *options], check=True, capture_output=True)
    seconds, model, table = time.perf_counter() - start_time, Model.load(path), pq.read_table(directory)
    margins = np.concatenate(list(map(model.compute_margins, table.to_batches(2**13))))
    coefficients = np.concatenate([model.coefficients, *(values for _, values in model.get_id_arrays().values())])
    loss = np.mean(np.logaddexp(0, margins) - table["label"].to_numpy() * margins)
    print(f"detnewton: {seconds:.1f} s, {sum(model.ids.id_counts)} ids, {model.round_count} rounds", flush=True)
    return seconds, float(loss + l2 / 2 * coefficients @ coefficients)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer-python", required=True)
    parser.add_argument("--peers", nargs="*", default=list(PEER_SETTINGS), choices=PEER_SETTINGS)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=300, help="seconds for one fit")
    arguments = parser.parse_args()
    l2 = 30 / arguments.rows

    def time_peer(name, setting):
        """Return the seconds and the objective, or None after a timeout."""
        command = [arguments.peer_python, Path(__file__).with_name("id_peer_fits.py"), directory]
        command += map(str, [l2, target, name, setting])
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True) as process:
            try:
                seconds, objective = json.loads(process.communicate(timeout=arguments.timeout)[0].splitlines()[-1])
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                print(f"{name} {setting:g}: no result within {arguments.timeout:g} s", flush=True)
                return None
        print(f"{name} {setting:g}: {seconds:.1f} s, {objective / own_objective - 1:+.1e} from detnewton", flush=True)
        return seconds, objective

    with tempfile.TemporaryDirectory() as temporary_directory:
        os.environ["TMPDIR"] = os.environ["SPARK_LOCAL_DIRS"] = temporary_directory
        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        spec = SyntheticSpec(shard_count=16, rows_per_shard=arguments.rows // 16, feature_count=13, id_column_count=26)
        write_snapshot(spec, directory := Path(temporary_directory, "rows"))
        runs, settings = {"detnewton": [time_training(directory, l2)]}, {}
        target = (own_objective := runs["detnewton"][0][1]) * (1 + MAX_GAP)
        for name in arguments.peers:
            for setting in PEER_SETTINGS[name]:
                if (run := time_peer(name, setting)) is None:
                    break
                if run[1] <= target:
                    runs[name], settings[name] = [run], setting
                    break
        fastest_names = sorted(settings, key=runs.get)[:REPEATED_PEER_COUNT]
        for _ in range(arguments.repeats - 1):
            runs["detnewton"].append(time_training(directory, l2))
            for name in fastest_names:
                runs[name] += filter(None, [time_peer(name, settings[name])])
    optimum = min(objective for items in runs.values() for _, objective in items)
    for name, items in runs.items():
        seconds, objectives = np.array(items).T
        ratio = np.median(seconds) / np.median([item[0] for item in runs["detnewton"]])
        print(f"{name}: {seconds.round(1)} s, {ratio:.1f} times detnewton's, gap {objectives.max() / optimum - 1:.1e}")


if __name__ == "__main__":
    main()
