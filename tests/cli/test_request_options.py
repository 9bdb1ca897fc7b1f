"""The commands that submit retrains to a running cluster, with a stub for its client."""

import json
from unittest.mock import Mock

import pytest

from detnewton.cli import build_parser
from detnewton.cluster.training import TrainingResult
from detnewton.errors import InputError
from detnewton.formats.reports import Evaluation
from testing.models import build_model

COMMANDS = pytest.mark.parametrize(
    "command", ["retrain hour-1", "sweep --snapshot hour-1", "backtest --snapshots hour-1,hour-2"]
)


class RequestSubmittedError(Exception):
    """The stub has received a request with the fields in `args[0]`."""


def raise_submitted(_snapshot, **fields):
    raise RequestSubmittedError(fields)


def run_with_client(monkeypatch, client, command_line):
    client.get_model.return_value = None
    name, *_ = words = command_line.split()
    monkeypatch.setattr(f"detnewton.cli.commands.{name}.create_client", lambda *_: client)
    arguments = build_parser(name).parse_args(words)
    arguments.run(arguments)


@COMMANDS
def test_a_column_named_label_can_be_crossed_because_the_cluster_may_have_another_label(monkeypatch, command):
    with pytest.raises(RequestSubmittedError) as raised:
        run_with_client(monkeypatch, Mock(submit_retrain=raise_submitted), f"{command} --cross label:country")
    [fields] = raised.value.args
    assert list(fields["cross"]) == ["label:country"] and "label" not in fields


@COMMANDS
def test_a_cross_of_the_given_label_is_refused_before_the_request(monkeypatch, command):
    with pytest.raises(InputError, match="must not use the label"):
        run_with_client(monkeypatch, Mock(submit_retrain=raise_submitted), f"{command} --label y --cross y:country")


@pytest.mark.parametrize("suspended_sites", [[], ["east"]])
def test_sweep_names_the_suspended_sites_that_its_candidates_lack(monkeypatch, capsys, suspended_sites):
    model = build_model(**{"suspended_sites": suspended_sites} if suspended_sites else {})
    held_out = Evaluation(log_loss=0.4, normalized_entropy=0.9, calibration=1.0, auc=0.7, row_count=90, click_rate=0.2)
    result = TrainingResult(model, "converged", held_out)
    monkeypatch.setattr("detnewton.cli.commands.sweep._run_on_cluster", lambda *_, **_fields: result)
    command_line = "sweep --snapshot hour-1 --l2 1e-6"
    run_with_client(monkeypatch, Mock(), command_line)
    report, progress = capsys.readouterr()
    assert ("suspended sites east" in report, "without east" in progress) == (bool(suspended_sites),) * 2
    run_with_client(monkeypatch, Mock(), f"{command_line} --json")
    assert json.loads(capsys.readouterr().out)["best"]["suspended_sites"] == suspended_sites
