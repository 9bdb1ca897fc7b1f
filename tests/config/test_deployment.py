import re
import stat
from pathlib import Path

import msgspec
import pytest

from detnewton.config.deployment import DeploymentConfig, load_config, reserve_columns, write_config
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.loading.split_reader import read_feature_names

REFERENCE = (Path(__file__).parents[2] / "docs" / "reference.md").read_text()
MINIMAL = """
[[coordinators]]
name = "one"
url = "https://127.0.0.1:7400"
data_directory = "state"

[security]
directory = "credentials"
"""


def load_text(directory, text):
    path = directory / "detnewton.toml"
    path.write_text(text)
    return load_config(path)


def test_relative_paths_start_at_the_file(tmp_path):
    config = load_text(tmp_path, MINIMAL + '[snapshots]\nroot = "data"')
    assert config.get_coordinator("one").data_directory == tmp_path / "state"
    assert config.security.directory == str(tmp_path / "credentials")
    assert config.snapshots.root == str(tmp_path / "data")


def test_byte_order_mark_is_accepted(tmp_path):
    assert load_text(tmp_path, "\ufeff" + MINIMAL) == load_text(tmp_path, MINIMAL)


def test_documented_example_survives_writing(tmp_path):
    config = load_text(tmp_path, re.search(r"```toml\n(.*?)```", REFERENCE, re.DOTALL)[1])
    assert config.snapshots.root.startswith("s3://")
    write_config(config, tmp_path / "copy.toml")
    assert load_config(tmp_path / "copy.toml") == config
    assert stat.S_IMODE((tmp_path / "copy.toml").stat().st_mode) == 0o600


def test_every_key_is_documented():
    for section in msgspec.inspect.type_info(DeploymentConfig).fields:
        section_type = getattr(section.type, "item_type", section.type)
        for field in getattr(section_type, "fields", [section]):
            assert f"`{field.name}`" in REFERENCE, f"{section.name}.{field.name}"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (MINIMAL + "[trainning]", "unknown field `trainning`"),
        (MINIMAL + "[training]\nl3 = 1", r"unknown field `l3` - at `\$.training`"),
        (MINIMAL + "[training]\nminimum_coverage = 0.5", r">= 0.9 - at `\$.training.minimum_coverage`"),
        (MINIMAL + "[training]\nl2 = inf", "l2 must be finite"),
        (MINIMAL + "[schedule]\ninterval_seconds = inf", "interval_seconds must be at most"),
        (MINIMAL + "[schedule]\nenabled = true", "needs snapshots.root"),
        (MINIMAL + '[schedule]\nsnapshot_pattern = "../%Y"', "invalid snapshot name"),
        (MINIMAL + "[models.small.training]\nl3 = 1", "models.small: .*unknown field `l3`"),
        (MINIMAL + "[models.default]", "models.default is not allowed"),
        (MINIMAL + '[snapshots]\nshards = ["a", "a"]', "'a' is repeated"),
        (MINIMAL + "tls = false", "must use http://"),
        (MINIMAL + "= 1", "line 9"),
        ("format_version = 2" + MINIMAL, "format_version is 2"),
        (MINIMAL.replace(":7400", ""), "must have the form"),
        (MINIMAL.replace(":7400", ":port"), r"coordinators\[0\]"),
        (MINIMAL.replace('"state"', "3"), "Expected a path"),
        (MINIMAL + MINIMAL.partition("[security]")[0], "must be odd"),
        ("", "missing required field `coordinators`"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        load_text(tmp_path, text)


def test_missing_file_and_unknown_name_are_input_errors(tmp_path):
    with pytest.raises(InputError, match="No such file"):
        load_config(tmp_path / "absent.toml")
    with pytest.raises(InputError, match=r"no coordinator is named 'two'; the configuration has \['one'\]"):
        load_text(tmp_path, MINIMAL).get_coordinator("two")


TWO_LABELS = """
[training]
negative_sampling_rate = 0.1
offset = "prior"
[models.conversion.training]
label = "converted"
[models.small.training]
l2 = 1
"""


@pytest.mark.parametrize(
    ("model", "request_fields", "expected"),
    [
        ("default", {}, (["x", "z"], 0.1, "prior")),
        ("small", {"exclude": ["z"]}, (["x"], 0.1, "prior")),
        ("conversion", {"features": ["*"]}, (["x", "z"], 1, None)),
        ("conversion", {"features": ["x", "label"], "negative_sampling_rate": 0.5}, (["x", "label"], 0.5, None)),
        ("unconfigured", {"label": "z"}, (["x"], 1, None)),
    ],
)
def test_model_takes_nothing_of_another_label(tmp_path, model, request_fields, expected):
    config = load_text(tmp_path, MINIMAL + TWO_LABELS)
    settings = config.get_training(model, request_fields)
    settings = reserve_columns(settings, config.list_implied_columns(model, settings.label))
    (tmp_path / "rows.csv").write_text("x,z,prior,label,converted\n1,1,0,1,0\n")
    names, *_ = read_feature_names(*find_files(str(tmp_path / "rows.csv")), settings.get_data_settings())
    assert (names, settings.negative_sampling_rate, settings.offset) == expected


def test_settings_that_exclude_other_labels_are_unchanged(tmp_path):
    config = load_text(tmp_path, MINIMAL + TWO_LABELS.replace("[training]", '[training]\nexclude = ["conv*"]'))
    assert config.get_training("default") == config.training
    assert not {"delimiter", "decimal", "encoding", "reserved_columns"} & set(msgspec.to_builtins(config.training))


def format_relay(number):
    return f'\n[[relays]]\nname = "relay-{number}"\nsite = "north"\nport = {7410 + number}\n'


@pytest.mark.parametrize("relay_count", [0, 1])
def test_relay_table_can_be_appended_to_a_written_file(tmp_path, relay_count):
    write_config(load_text(tmp_path, MINIMAL + format_relay(0) * relay_count), tmp_path / "written.toml")
    config = load_text(tmp_path, (tmp_path / "written.toml").read_text() + format_relay(1))
    assert len(config.get_relay_urls("north")) == relay_count + 1


def test_workers_do_not_connect_to_a_revoked_relay(tmp_path):
    config = load_text(tmp_path, MINIMAL + 'revoked_names = ["relay-0"]\n' + format_relay(0) + format_relay(1))
    assert config.get_relay_urls("north") == ["https://127.0.0.1:7411"]
