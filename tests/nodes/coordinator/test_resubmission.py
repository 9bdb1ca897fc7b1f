"""The advice to submit a retrain again."""

import argparse
import shlex

import msgspec
import pytest
from msgspec.structs import replace

from detnewton.cli.commands.retrain import configure_parser
from detnewton.cli.options import get_given_options
from detnewton.control.commands import SubmitRetrain
from detnewton.formats.settings import Curvature, ManifestEntry, TrainingSettings
from detnewton.nodes.coordinator.reporting.problems import describe_resubmission
from testing.commands import run_command
from testing.shards import build_columns, write_columns
from tests.control.world import CONFIG, World

CONFIGURED = TrainingSettings(weight="w", exclude=("id",))


def build_command(manifest=(), allows_older=False, configured=CONFIGURED, **changes):
    world, fields = World(), {"manifest": list(manifest), "option_names": tuple(changes)}
    request = replace(world.build_request("-hour 1"), settings=replace(CONFIGURED, **changes), **fields)
    world.apply(SubmitRetrain(request, "no marker", allows_older))
    return get_command(world, replace(CONFIG, training=configured))


def get_command(world, config=CONFIG):
    [retrain] = world.state.retrains.values()
    return describe_resubmission(config, world.state.get_model("default"), retrain).command


@pytest.mark.parametrize(
    ("name", "pattern", "time", "expected"),
    [
        ("hour-05", None, None, []),
        ("08-01-2027", "%d-%m-%Y", None, ["--snapshot-pattern=%d-%m-%Y"]),
        ("latest", None, 0, ["--logical-time=0"]),
        ("hour-05", None, 18000, ["--logical-time=18000"]),
        ("hour-05", "hour-%H", 18000, ["--snapshot-pattern=hour-%H", "--logical-time=18000"]),
    ],
)
def test_command_reproduces_the_declared_order(name, pattern, time, expected):
    world = World()
    world.submit(name, pattern=pattern, time=time)
    assert shlex.split(get_command(world))[2:] == [*expected, name]


def test_command_reproduces_the_settings():
    changes = {"label": "-y", "offset": "a b", "features": ("x*", "it's"), "missing": "indicator", "l2": 1 / 3e7}
    changes |= {"curvature": Curvature.POOLED, "half_life": 1.5, "window": 3}
    changes |= {name: not value for name, value in msgspec.structs.asdict(CONFIGURED).items() if type(value) is bool}
    command = build_command(allows_older=True, **changes)
    configure_parser(parser := argparse.ArgumentParser())
    arguments = parser.parse_args(shlex.split(command)[2:])
    fields = msgspec.to_builtins(CONFIGURED) | get_given_options(arguments, TrainingSettings)
    assert msgspec.convert(fields, TrainingSettings) == replace(CONFIGURED, **changes)
    assert (arguments.snapshot, arguments.allow_older) == ("-hour 1", True)
    for name in set(TrainingSettings.__struct_fields__) - {"warm_start"}:
        assert f"--{name.replace('_', '-')}" in parser.format_help()


@pytest.mark.parametrize(
    "changes",
    [
        {"weight": None},
        {"exclude": ()},
        {"exclude": ("a,b",)},
        {"manifest": [ManifestEntry(shard="a", row_count=1, weight_sum=1.0)]},
    ],
)
def test_request_that_no_command_reproduces_gets_none(changes):
    assert build_command(**changes) == ""


def test_command_does_not_undo_a_change_of_the_configuration():
    command = build_command(l2=0.5, configured=replace(CONFIGURED, exclude=("id", "leak")))
    assert command == "detnewton retrain --l2=0.5 -- '-hour 1'"


def test_advised_command_publishes_with_options_too_large_for_the_record(tmp_path, start_cluster):
    columns, path = build_columns(), tmp_path / "data/hour-1/part.parquet"
    write_columns(path, columns | {"label": columns["label"] + 2})
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client, features = cluster.client, [f"x[{index}{'_' * 2000}]" for index in range(3)]
    failed = client.wait_for_retrain(client.submit_retrain("hour-1", model="other", features=features, l2=0.25))
    assert (failed.state, failed.settings) == ("failed", None)
    write_columns(path, columns)
    [problem] = client.get_status().problems
    arguments = shlex.split(problem.actions[0].command)[1:]
    result = run_command(*arguments, "--wait", "--state-directory", cluster.state_directory)
    assert result.returncode == 0, result.stderr
    model = client.get_model(client.list_retrains()[0].version)
    assert (model.feature_names, model.l2) == (["x0", "x1", "x2"], 0.25)
