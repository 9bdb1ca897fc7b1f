"""Commands that need no cluster, and refusals of bad usage."""

import argparse
import json
import subprocess
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.cli import COMMANDS, build_parser
from detnewton.cli.output import escape_text
from detnewton.formats.settings import TrainingSettings
from testing.commands import run_command
from testing.shards import write_shards


def test_help_of_every_command_loads_no_heavy_library():
    script = "import sys; from detnewton import cli; list(map(cli.build_parser, cli.COMMANDS)); print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert not {"numpy", "numba", "pyarrow", "scipy", "aiohttp", "cryptography"} & set(modules)


@pytest.mark.parametrize("command", ["coordinator", "audit"])
def test_a_command_that_computes_steps_has_one_blas_thread(command, monkeypatch):
    monkeypatch.delenv("OPENBLAS_NUM_THREADS", raising=False)
    script = (
        "import contextlib, threadpoolctl; from detnewton import cli\n"
        f"with contextlib.suppress(SystemExit): cli.main([{command!r}, '--help'])\n"
        "import numpy; print(max(library['num_threads'] for library in threadpoolctl.threadpool_info()))"
    )
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert output.split()[-1] == "1"


@pytest.mark.parametrize(
    ("node", "unused_modules"), [("coordinator", {"scipy", "llvmlite", "pyarrow.compute"}), ("worker", {"scipy"})]
)
def test_a_node_imports_no_library_that_it_does_not_use(node, unused_modules):
    script = f"import sys, detnewton.nodes.{node}.process; print(*sys.modules)"
    assert unused_modules.isdisjoint(subprocess.check_output([sys.executable, "-c", script], text=True).split())


@pytest.mark.parametrize("command", COMMANDS)
def test_help_is_printed(command, capsys):
    with pytest.raises(SystemExit, match="0"):
        build_parser(command).parse_args([command, "--help"])
    assert f"detnewton {command}" in capsys.readouterr().out


def test_every_training_setting_is_an_option():
    arguments = build_parser("retrain").parse_args(["retrain", "hour-0"], argparse.Namespace())
    assert set(TrainingSettings.__struct_fields__) <= set(vars(arguments))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("train absent", "absent does not exist"),
        ("train empty", "has no .parquet"),
        ("train data --output absent/model.json", "not a writable directory"),
        ("train data --output empty", "not a regular file"),
        ("train data --l2 -1", "invalid --l2 -1"),
        ("train data --l2 inf", "l2 must be finite"),
        ("train data --memory-limit much", "expected a memory limit"),
        ("train data --window 0", "invalid --window 0"),
        ("cluster up data --workers 2 --standbys 1", "--standbys cannot be combined with --workers"),
        ("train data --warm-start absent.json", "cannot read model absent.json"),
        ("train data --replicas 2", "invalid choice"),
        ("train data --replicas 3", "etcd"),
        ("train empty --state-directory data/shard-0.parquet", "cannot use"),
        ("train empty --state-directory empty/state", "is inside the data directory"),
        ("cluster up empty --replicas 1 --state-directory empty", "is inside the data directory"),
        ("manifest absent", "cannot list"),
        ("audit --state-directory absent", "absent does not exist"),
        ("cluster up absent", "absent does not exist"),
        ("cluster up empty --replicas 1 --set timing.unknown=1", "unknown"),
        ("status", "no cluster is named"),
        ("status --state-directory empty", "no cluster is running"),
        ("status --url http://127.0.0.1:7400", "no token is given"),
        ("status --url http://127.0.0.1:7400 --token secret", "unrecognized arguments"),
        ("generate empty --click-rate 2", "click_rate"),
        ("worker --config absent.toml --name a", "cannot read the configuration"),
        ("init empty --replica a --replica b", "must be odd"),
        ("init empty --replica a:7400 --replica a:7401 --replica b", "2 nodes would listen"),
        ("init empty --replica https://a", "expected HOST or HOST:PORT"),
    ],
)
def test_bad_usage_exits_2_with_the_cause(tmp_path, arguments, message):
    write_shards(tmp_path / "data", shard_count=1, row_count=10)
    (tmp_path / "empty").mkdir()
    environment = {"DETNEWTON_ETCD": "absent", "DETNEWTON_URLS": "", "DETNEWTON_TOKEN": ""}
    result = run_command(*arguments.split(), cwd=tmp_path, env=environment)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr
    assert not list((tmp_path / "empty").iterdir())


def test_generate_manifest_and_predict(tmp_path):
    options = ["--shards", 3, "--rows-per-shard", 200, "--features", 2, "--json"]
    files = json.loads(run_command("generate", tmp_path / "data", *options).stdout)["files"]
    manifest = json.loads(run_command("manifest", tmp_path / "data", "--write", "--json").stdout)
    assert [entry["row_count"] for entry in manifest] == [200, 200, 200]
    assert (tmp_path / "data/_manifest.json").exists()

    Model(
        version=1,
        snapshot="data",
        feature_names=["x001", "x000"],
        coefficients=[0.5, -0.25],
        intercept=-1.0,
        l2=0.0,
        converged=True,
        coverage=1.0,
        missing_shards=[],
        round_count=1,
        pooled_round_count=0,
    ).save(tmp_path / "model.json")
    _, *probabilities = run_command("predict", tmp_path / "model.json", files[0]).stdout.splitlines()
    table = pq.read_table(files[0]).to_pandas().astype(float)
    np.testing.assert_allclose(np.array(probabilities, float), expit(0.5 * table.x001 - 0.25 * table.x000 - 1))


def test_control_characters_are_escaped():
    assert escape_text("région\x1b[2J\r\n") == "région\\x1b[2J\\r\n"
