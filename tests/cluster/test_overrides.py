"""The settings that `cluster up --set` applies."""

import argparse
import itertools

import pytest

from detnewton.cli.commands import cluster
from detnewton.cluster.ports import PortReservations
from detnewton.cluster.state import StateDirectory
from detnewton.cluster.topology import Topology, build_config
from detnewton.errors import InputError

SECTIONS = {"schedule": {"enabled": True}, "snapshots": {"site_roots": {"site-0": "/data"}}}


@pytest.mark.parametrize("names", list(itertools.permutations(SECTIONS)))
def test_order_of_the_sections_does_not_matter(tmp_path, names):
    topology = Topology(overrides={name: SECTIONS[name] for name in names})
    with PortReservations() as ports:
        config = build_config(topology, StateDirectory(tmp_path, False, -1), ports, "/unused")
    assert config.schedule.enabled and config.snapshots.site_roots == {"site-0": "/data"}


@pytest.fixture
def configure_cluster(tmp_path, monkeypatch):
    """Return a function that returns the configuration which `cluster up` builds from its `--set` values."""
    configs = []

    def record_config(topology, _state_directory):
        with PortReservations() as ports:
            configs.append(build_config(topology, StateDirectory(tmp_path, False, -1), ports, "/unused"))
        raise KeyboardInterrupt

    def configure_cluster(*lines):
        cluster.configure_parser(parser := argparse.ArgumentParser())
        cluster.run_cluster(parser.parse_args(["up", str(tmp_path), *(f"--set={line}" for line in lines)]))
        return configs.pop()

    monkeypatch.setattr(cluster, "open_local_cluster", record_config)
    return configure_cluster


def test_keys_of_any_depth_are_merged(configure_cluster):
    config = configure_cluster(
        "models.de.training.l2=0.5",
        "models.de.training.where=country = 'dé'",
        'models.de={priority=7, training={features=["x"]}}',
        "models.de.training.l2=0.25",
        "models.fr.schedule.enabled=true",
        'snapshots.site_roots."eu.1"=/data',
        "priority=3",
    )
    assert config.models["de"].training == {"l2": 0.25, "where": "country = 'dé'", "features": ["x"]}
    assert (config.priority, config.models["de"].priority, config.get_schedule("fr").enabled) == (3, 7, True)
    assert config.snapshots.site_roots == {"eu.1": "/data"}


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("models.de.training.unknown=1", "models.de: .*unknown"),
        ("models.de.l2=1", "unknown field `l2`"),
        ("models.de=1", "Expected `object`"),
        ("models.default.priority=1", "models.default is not allowed"),
        ("worker=1", "expected SECTION.KEY=VALUE"),
        ("security.tls=false", "cannot be set"),
    ],
)
def test_invalid_setting_is_refused(configure_cluster, line, message):
    with pytest.raises(InputError, match=message):
        configure_cluster(line)
