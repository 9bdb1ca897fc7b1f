"""Time `detnewton predict` alternately with a pandas script, and check that their scores agree.

Run from the repository root: python -m benchmarks.predict --rows 2000000 --features 400
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

from detnewton.datasets.synthetic.rows import compute_true_model
from detnewton.datasets.synthetic.spec import SyntheticSpec
from testing.commands import COMMAND
from testing.models import build_model

PANDAS_SCRIPT = """
import json, sys, numpy as np, pandas as pd
model = json.load(open(sys.argv[1]))
margins = pd.read_parquet(sys.argv[2], columns=model["feature_names"]).to_numpy() @ model["coefficients"]
pd.DataFrame({"probability": 1 / (1 + np.exp(-margins - model["intercept"]))}).to_parquet(sys.argv[4])
"""


def time_command(name, command):
    start = time.perf_counter()
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    print(f"{name}: {time.perf_counter() - start:.2f} s, peak at most {usage.ru_maxrss / 1024:.0f} MiB")


def run_benchmark(directory, spec):
    options = ["--shards=1", f"--rows-per-shard={spec.rows_per_shard}", f"--features={spec.feature_count}"]
    # A child's reported peak memory is at least its parent's, so another process generates the data.
    subprocess.run([*COMMAND, "generate", directory / "rows", *options], check=True)
    coefficients, intercept = compute_true_model(spec)
    model = build_model(feature_names=spec.get_feature_names(), coefficients=coefficients.tolist(), intercept=intercept)
    model.save(directory / "model.json")
    inputs = [directory / "model.json", directory / "rows" / "shard-0000.parquet", "--output"]
    commands = {"detnewton": [*COMMAND, "predict"], "pandas": [sys.executable, "-c", PANDAS_SCRIPT]}
    for _ in range(3):
        for name, command in commands.items():
            time_command(name, [*command, *inputs, directory / f"{name}.parquet"])
    np.testing.assert_allclose(*(pd.read_parquet(directory / f"{name}.parquet") for name in commands), rtol=1e-12)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        spec = SyntheticSpec(shard_count=1, rows_per_shard=arguments.rows, feature_count=arguments.features)
        run_benchmark(Path(temporary_directory), spec)
