"""Eight penalties against one retrain, on a running cluster and locally, and their effect on the default model.

Run from the repository root: taskset -c 0-3 python -m benchmarks.penalty_sweep
Each repetition has three new hours. Times are those of the whole commands, or from submission to publication.
Unknown options are passed to `detnewton sweep`.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.training_runs import generate_shards, time_command
from testing.cluster import RunningCluster
from testing.commands import COMMAND
from testing.waiting import wait_until


def compare_times(cluster, snapshot, sweep_options):
    client, connection = cluster.client, ["--state-directory", cluster.state_directory]
    retrain_seconds = time_command("retrain", snapshot, "--wait", *connection)
    published = client.get_model()
    loaded_seconds = time_command("retrain", snapshot, "--wait", "--no-publish", "--cold-start", *connection)
    start_time = time.perf_counter()
    command = [*COMMAND, "sweep", "--snapshot", snapshot, "--json", *sweep_options, *connection]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    seconds = time.perf_counter() - start_time
    assert client.get_model() == client.get_model("latest") == published
    assert all(candidate["converged"] for candidate in report["candidates"])
    print(
        f"sweep {seconds:.2f} s = {seconds / retrain_seconds:.1f} x the new hour's retrain ({retrain_seconds:.2f} s) "
        f"= {seconds / loaded_seconds:.1f} x a cold retrain of the loaded hour ({loaded_seconds:.2f} s)"
    )
    for candidate in report["candidates"]:
        status = client.get_retrain(candidate["retrain_id"])
        rounds = " ".join(f"{item.kind[0]}:{item.timings['gather']:.2f}" for item in status.rounds)
        print(f"  l2 {candidate['l2']:g}: {status.age_seconds:.2f} s, rounds {rounds}")
    return client.get_retrain(published.retrain_id)


def compare_local_times(location, output_path, sweep_options):
    train_seconds = time_command("train", location, "--holdout-fraction=0.1", "--output", output_path)
    seconds = time_command("sweep", location, *sweep_options)
    print(f"local sweep {seconds:.2f} s = {seconds / train_seconds:.1f} x train ({train_seconds:.2f} s)")


def measure_interference(cluster, title, arguments, snapshot):
    """Retrain the default model on `snapshot` while the command with `arguments` trains something else."""
    client, command = cluster.client, [*COMMAND, *arguments, "--state-directory", cluster.state_directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        wait_until(
            lambda: (
                process.poll() is not None
                or ((status := client.get_status().retrain) and status.round_count and not status.finished_at)
            )
        )
        status = client.wait_for_retrain(client.submit_retrain(snapshot))
    assert (process.returncode, client.get_model().retrain_id) == (0, status.id)
    print_retrain(title, status)


def print_retrain(title, status):
    seconds = [overview.timings["gather"] for overview in status.rounds]
    rounds = " ".join(f"{value:.2f}" for value in seconds)
    outside_seconds = status.age_seconds - sum(seconds)
    print(f"  default model {title}: {status.age_seconds:.2f} s, rounds {rounds}, {outside_seconds:.2f} s outside them")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=100)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, sweep_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory, "data")
        hours = [f"hour-{hour}" for hour in range(1 + 3 * arguments.repeats)]
        for hour, name in enumerate(hours):
            generate_shards(root / name, 16, arguments.rows, arguments.features, f"--hour={hour}", "--sizes=zipf")
        options = f"--workers={arguments.workers}", "--holdout-fraction=0.1"
        running_cluster = RunningCluster(root, root.with_name("state"), *options, replica_count=3)
        try:
            running_cluster.wait_until_ready()
            running_cluster.client.wait_for_retrain(running_cluster.client.submit_retrain(hours[0]))
            for first, second, third in zip(hours[1::3], hours[2::3], hours[3::3], strict=True):
                print_retrain("alone", compare_times(running_cluster, first, sweep_options))
                sweep_arguments = "sweep", "--snapshot", first, "--standardize", *sweep_options
                measure_interference(running_cluster, "during a sweep", sweep_arguments, second)
                retrain_arguments = "retrain", second, "--model=other", "--cold-start", "--wait"
                measure_interference(running_cluster, "during another model's retrain", retrain_arguments, third)
        finally:
            running_cluster.stop()
        for hour in hours[: arguments.repeats]:
            compare_local_times(root / hour, root.with_name("model.json"), sweep_options)
