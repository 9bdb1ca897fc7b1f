"""Every program in `benchmarks/` runs at its smallest size. Each checks its own results; no time is compared."""

import contextlib
import importlib.util
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from detnewton.cluster.ports import PortReservations
from testing.programs import require_program
from testing.shards import write_columns
from testing.waiting import wait_until

ROOT = Path(__file__).parent.parent
ARGUMENTS = {
    "backtest": "--hours 2 --rows 4000 --windows 1",
    "catalog_listing": "--files 5 --window 2",
    "combine": "--workers 8 --features 5 --rows 2000",
    "commands": "--workers 1 --repeats 1",
    "common_jobs": "--directory {directory}/data --rows 8000 --features 3 --workers 2 --repeats 1",
    "consecutive_hours": "--workers 4 --hours 1",
    "consensus_failover": "--trials 1 --fault kill --role leader",
    "consensus_growth": "--seconds 1",
    "consensus_soak": "--seconds 0.1",
    "corrupt_parquet": "--trials 1",
    "differential": "--count 1 --first-seed 1 --schedule none",
    "elastic_net": "scikit-learn --peer-python {python} --rows 8000 --features 3 --workers 1 --penalty 1e-2 1e-3",
    "estimator": "--rows 3000 --repeats 1",
    "file_count_growth": "--rows 4000 --files 4 --repeats 1",
    "file_layouts": "--layouts zstd-nulls list --rows 8000 --features 3 --repeats 1",
    "frame_scoring": "--columns 3 --calls 1",
    "gate_changes": "--settings 1 --hours 1 --processes 1 --cells 100000 --first-seed 3 --changes 'dropped column'",
    "gate_click_rates": "--settings 1 --hours 2 --processes 1",
    "gate_conflicts": "--weeks 1 --hours 1",
    "gate_errors": "--settings 1 --hours 2 --processes 1 --first-seed 1 --cells 400000",
    "gate_week": "--hours 4 --campaigns 5 --rows 30000",
    "generate": "--rows 2000 --features 3",
    "history_commit": "--record-mib 0.1 --commits 2",
    "history_month": "--hours 2",
    "id_cluster": "--ids 20000 --hours 1",
    "id_encodings": "--rows 4000",
    "id_peers": "--peer-python {python} --peers scikit-learn-newton-cg --rows 4000 --repeats 1",
    "id_transfers": "--sites 1 --site-workers 2 --scale 0.01 --rounds 1 --compute-seconds 0",
    "id_scoring": "{directory} --ids 2600 --rows 10 --calls 5",
    "interval_coverage": "--rows 300 --samples 5 --population 2000",
    "leader_failover": "--trials 1 --faults kill --etcd-roles follower",
    "leader_load": "--layout file-shards --workers 4 --sites 2 --files 8 --features 5 --retrains 1 --timeline "
    "--worker-processes 1 --load-seconds 0.1 --round-seconds 0.1 --round-trip-ms 10 --faults kill-relay:1:0",
    "leader_load:scripted": "--scripted --replicas 1 --workers 4 --sites 2 --files 8 --features 5 --window 2 "
    "--retrains 1 --load-seconds 0.1 --round-seconds 0.1 --pollers dashboards:2:leader",
    "leader_real_load": "--replicas 1 --sites 1 --workers 2 --rows 4000 --features 3 --files 4 --hours 2 --pause 0 "
    "--designated",
    "leader_real_load:models": "--replicas 1 --sites 1 --workers 1 --rows 4000 --features 3 --files 2 --models 2 "
    "--pause 0",
    "many_readers": "--readers 20 --repeats 1 --retrains 1 --features 3",
    "replica_catch_up": "--hours 2 --features 3 --repeats 1",
    "month_of_retrains": "--retrains 2 --replicas 1 --manifest-shards 10",
    "object_store": "--server moto --cases small --files 2 --workers 1 --repeats 1",
    "peers": "--peer-python {python} --peers scikit-learn:float32:1e-5 --rows 8000 --features 3 --repeats 1",
    "penalty_sweep": "--rows 8000 --features 3 --workers 1 --repeats 1 --l2 0.01",
    "pool_capacity": "--cases stream --rows 40000 --repeats 1",
    "predict": "--rows 8000 --features 3",
    "retrain_phases": "--workers 2 --rows 20000 --features 3 --pause-seconds 0",
    "rivals": "--plot {directory}/plot.png --cases regional --curvatures auto --shards 1",
    "rounds": "small --shards 10 --seeds 1 --warm-hours 1 --processes 1",
    "routine_changes": "--events freeze_follower",
    "row_filter": "--rows 4000 --features 3 --workers 1 --selectivities 0.5 --orders sorted --repeats 1",
    "many_models": "--models 3 --rows 20000 --features 5 --files 2 --workers 1 --hours 1 --requests",
    "scaling": "8000x3 --shards 1 --repeats 1",
    "scheduler_simulation": "--seeds 1 --workers 4 --processes 1",
    "scoring": "--rows 100 --repeats 1 --formats onnx",
    "single_read": "--cases --workers 1 --rows 50000 --files 2 --memory-ratio 0.01 --read-seconds 1 --idle-seconds 0.2",
    "step_error": "--plot {directory}/plot.png --workers 10 30",
    "stragglers": "--scenarios undisturbed --workers 2",
    "streamed_rounds": "--workers 2 --rows 5000 --features 3 --warm-hours 1",
    "summary_reads": "--rows 100000 --features 3 --workers 2 --threads 1",
    "tables": "--rows 4000 --features 3 --shards 2 --repeats 1 --warmups 0 --hours 3 --files-per-hour 2 --window 2",
    "warm_worker": "--rows 20000 --features 3 --warm-hours 1 --pause-seconds 0",
    "warm_worker:s3": "--file-layout vector --s3 --rows 20000 --features 9 --warm-hours 1 --pause-seconds 0",
    "wide_area_faults": "--trials 1 --node relay",
    "worker_roofline": "--files 2 --rows 30000 --features 8 --repeats 1 --layouts plain",
}
"""By module. Text after a colon distinguishes further runs."""
CHILD_PROGRAMS = {"id_peer_fits": "id_peers", "peer_fits": "peers", "elastic_net_fits": "elastic_net"}
"""With the benchmark that starts each."""
DEPLOYMENT_PROGRAMS = [
    "faults",
    "gradients",
    "hashes",
    "id_gaps",
    "machine",
    "nodes",
    "prepare",
    "report",
    "retrains",
    "versions",
]
SPARK_PROGRAMS = ["spark_job", "spark_output"]


@contextlib.contextmanager
def start_benchmark(module, *arguments, output=subprocess.PIPE):
    command = [sys.executable, "-m", f"benchmarks.{module}", *map(str, arguments)]
    options = {"stdout": output, "stderr": subprocess.STDOUT, "text": True, "start_new_session": True}
    with subprocess.Popen(command, cwd=ROOT, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def run_benchmark(module, *arguments):
    with start_benchmark(module, *arguments) as process:
        output, _ = process.communicate()
    assert process.returncode == 0, output
    return output


def test_every_benchmark_has_a_run():
    paths = (path for path in (ROOT / "benchmarks").rglob("*.py") if '"__main__"' in path.read_text())
    modules = {".".join(path.relative_to(ROOT / "benchmarks").with_suffix("").parts) for path in paths}
    tested = {name.partition(":")[0] for name in ARGUMENTS} | {f"deployment.{name}" for name in DEPLOYMENT_PROGRAMS}
    assert tested >= set(CHILD_PROGRAMS.values())
    assert modules == tested.union(CHILD_PROGRAMS, SPARK_PROGRAMS)


@pytest.mark.parametrize("name", ARGUMENTS)
def test_benchmark_runs(name, tmp_path):
    arguments = (word.format(python=sys.executable, directory=tmp_path) for word in shlex.split(ARGUMENTS[name]))
    assert run_benchmark(name.partition(":")[0], *arguments)


def test_spark_job_runs(tmp_path, monkeypatch):
    require_program("PySpark", importlib.util.find_spec("pyspark"))
    require_program("Java", shutil.which("java"))
    monkeypatch.setenv("SPARK_LOCAL_IP", "127.0.0.1")
    run_benchmark("spark_job", tmp_path)
    assert list(tmp_path.glob("types/*/*.parquet"))


def test_spark_output_runs_on_files_in_the_layout_of_spark(tmp_path):
    generator = np.random.default_rng(0)
    for name in "types/snappy-v1", *(f"clicks/dt=2027-03-01/hour=00/region={site}" for site in ("east", "west")):
        values = generator.normal(size=(2000, 9))
        columns = {
            "x": values[:, 0],
            "null_x": generator.normal(size=len(values)),
            "list": values[:, 1:3].tolist(),
            "vector": [{"type": 0, "size": 6, "indices": [*range(6)], "values": row} for row in values[:, 3:].tolist()],
            "label": (values[:, 0] > generator.logistic(size=len(values))).astype(np.int32),
        }
        write_columns(tmp_path / name / "part-0.parquet", columns)
    (tmp_path / "clicks/dt=2027-03-01/hour=00/_SUCCESS").touch()
    output = run_benchmark("spark_output", tmp_path, "--server=moto")
    assert "cells are equal" in output and "hour=00, 2 files" in output


@pytest.mark.parametrize(("id_column_count", "file_layout"), [(0, "plain"), (0, "spark-nulls"), (3, "plain")])
def test_deployment_benchmark_runs(tmp_path, id_column_count, file_layout):
    plan, hosts, reads_path = tmp_path / "plan", ["127.0.7.1", "127.0.7.2"], tmp_path / "reads.log"

    def run_on_hosts(module, *arguments):
        for host in hosts:
            run_benchmark(f"deployment.{module}", plan, host, *arguments)

    def run_concurrently(module):
        with start_benchmark(f"deployment.{module}", plan, hosts[1], "default", output=subprocess.DEVNULL):
            run_benchmark(f"deployment.{module}", plan, hosts[0], "default")

    with contextlib.ExitStack() as stack:
        options = [f"--{name}-directory={tmp_path / name}" for name in ("data", "state", "log")]
        options += ["--features=5", f"--port={stack.enter_context(PortReservations()).reserve_free_port()}"]
        options += [f"--replicas=east={hosts[0]}", f"--relays=east={hosts[0]}"]
        options += ["--workers", *(f"east={host}" for host in hosts)]
        series = f"default,rows=20000,files=2,cases=cold,file_layout={file_layout}"
        options += [f"--series={series},id_columns={id_column_count},id_values=1000"]
        run_benchmark("deployment.prepare", plan, *options)
        run_on_hosts("machine", "generate", "default")
        run_concurrently("hashes")
        stack.callback(run_on_hosts, "machine", "kill")
        run_on_hosts("machine", "start")
        run_benchmark("deployment.retrains", plan, hosts[0], "default", "--pause-seconds=0")
        if id_column_count:
            run_concurrently("id_gaps")
        else:
            with reads_path.open("w") as output, start_benchmark("deployment.versions", plan, output=output):
                wait_until(lambda: reads_path.read_text().count("\n") > 1)
            run_benchmark("deployment.versions", plan, "--check", reads_path)
            run_on_hosts("gradients", "default")
        run_on_hosts("machine", "collect", tmp_path / "collected")
    run_benchmark("deployment.report", plan, tmp_path / "collected")
