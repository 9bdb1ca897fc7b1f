"""Two hourly retrains on a local cluster of 3 replicas and a pool of 8 workers, through the real commands."""

import contextlib
import json
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from detnewton import Client

COMMAND = [sys.executable, "-m", "detnewton"]
SNAPSHOTS = ["hour-0", "hour-1"]


def print_command(arguments):
    print(f"\n$ detnewton {shlex.join(arguments)}", flush=True)


def run_command(directory, *arguments):
    print_command(arguments)
    subprocess.run([*COMMAND, *arguments], cwd=directory, check=True)


@contextlib.contextmanager
def run_cluster(directory):
    """Yield the content of cluster.json while `cluster up` runs."""
    arguments = ["cluster", "up", "data", "--workers", "8", "--replicas", "3", "--state-directory", "state"]
    print_command(arguments)
    description_path = directory / "state" / "cluster.json"
    with subprocess.Popen([*COMMAND, *arguments], cwd=directory) as process:
        try:
            while not description_path.exists():
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, process.args)
                time.sleep(0.05)
            yield json.loads(description_path.read_text())
        finally:
            process.terminate()
            process.wait()


def read_published_model(description):
    urls = [coordinator["url"] for coordinator in description["coordinators"]]
    print(f"\nGET {urls[0]}/v1/models/published")
    model = Client(urls, description["reader_token"]).get_model()
    print(f"version {model.version} of {model.snapshot}: converged={model.converged}, intercept={model.intercept:.4f}")
    return model


def run_demo(directory):
    for hour, snapshot in enumerate(SNAPSHOTS):
        options = ["--shards", "8", "--rows-per-shard", "50000", "--features", "100", "--hour", str(hour)]
        run_command(directory, "generate", f"data/{snapshot}", *options)
    with run_cluster(directory) as description:
        for snapshot in SNAPSHOTS:
            run_command(directory, "retrain", snapshot, "--wait", "--state-directory", "state")
        run_command(directory, "status", "--state-directory", "state")
        if not read_published_model(description).converged:
            sys.exit("demo failed: the published model has not converged")
    run_command(directory, "audit", "--state-directory", "state")


def main():
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory(prefix="detnewton-demo-") as directory:
            run_demo(Path(directory))
    except subprocess.CalledProcessError as error:
        sys.exit(f"demo failed: the command above exited with status {error.returncode}")
    except KeyboardInterrupt:
        sys.exit("demo interrupted")


if __name__ == "__main__":
    main()
