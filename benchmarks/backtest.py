"""Count the bytes that a backtest reads, at an S3 endpoint on loopback, and compare it with `train` and `evaluate`.

Run from the repository root: python -m benchmarks.backtest
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.throttled_store import build_environment, run_store
from detnewton.datasets.snapshots import get_snapshot_uri
from testing.commands import COMMAND


def run_json_command(*arguments):
    command = [*COMMAND, *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True, env=build_environment("backtest"))
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def run_benchmark(directory, arguments):
    root, names = directory / "clicks", [f"hour-{hour}" for hour in range(arguments.hours)]
    sizes = "--rows-per-shard", arguments.rows // 2, "--features", 40, "--id-columns", arguments.id_columns
    for hour, name in enumerate(names):
        run_json_command("generate", root / name, "--hour", hour, "--shards", 2, *sizes)
    byte_count = sum(path.stat().st_size for path in root.rglob("*.parquet"))
    for window in arguments.windows:
        options = ["--window", window, *["--ids", "id*"] * bool(arguments.id_columns)]
        with run_store(root, 1e12) as store:
            start_time = time.perf_counter()
            reported = run_json_command("backtest", store.uri, *options)["steps"][-1]["evaluation"]
            seconds, ratio = time.perf_counter() - start_time, store.get_served_byte_count() / byte_count
            run_json_command("train", get_snapshot_uri(store.uri, names[-2]), *options, "--output", directory / "m")
        expected = run_json_command("evaluate", directory / "m", root / names[-1])
        errors = ", ".join(f"{name} {abs(reported[name] - expected[name]):.0e}" for name in ("log_loss", "auc"))
        print(f"window {window}: {seconds:.1f} s, {ratio:.3f} reads of {byte_count / 1e6:.0f} MB; errors: {errors}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=48)
    parser.add_argument("--rows", type=int, default=200_000, help="of each hour")
    parser.add_argument("--id-columns", type=int, default=0)
    parser.add_argument("--windows", type=int, nargs="+", default=[1, 6, 24])
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args())
