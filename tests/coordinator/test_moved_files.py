"""A file that moves between two workers' disks during a retrain, without a root or a manifest. On real processes."""

import subprocess
import sys
from contextlib import ExitStack

import pytest

from tests.coordinator.test_authority import write_snapshot
from tests.coordinator.test_shard_files import CURRENT, Retrain
from tests.support.deployment import run_deployment, run_node
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns
from tests.support.waiting import wait_until

RARELY_LISTING_WORKER = """
import runpy
from detnewton.nodes.worker import service
service._COMPLETE_LISTING_SECONDS = 3600
runpy.run_module("detnewton", run_name="__main__")
"""


@pytest.mark.parametrize(("source", "target"), [("early", "late"), ("late", "early")])
def test_file_that_moves_between_two_listings_counts_once(tmp_path, source, target):
    paths = {
        name: write_snapshot(tmp_path / name, {f"{name}/{seed}.parquet": build_columns(seed=seed) for seed in seeds})
        for name, seeds in {"early": (0, 1), "late": (2, 3)}.items()
    }
    config = "--config", tmp_path / "deployment.toml"
    options = {name: [*config, "--name", name, "--data-directory", tmp_path / name] for name in paths}
    init_options = ["--shard", "early", "--shard", "late", "--max-shard-rows", 10_000]
    with run_deployment(tmp_path, init_options, []) as client, ExitStack() as stack:
        command = [sys.executable, "-c", RARELY_LISTING_WORKER, "worker", *map(str, options["early"])]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour")
        wait_until(lambda: (progress := client.get_retrain(retrain_id).progress) and progress.coverage > 0)

        moved = paths[source].pop()
        paths[target].append(moved.rename(paths[target][0].with_name(moved.name)))
        stack.enter_context(run_node("worker", *options["late"]))

        assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "published"
        model = client.get_model()
    assert (model.row_count, model.coverage) == (4 * len(build_columns()["label"]), 1)
    assert compute_model_gap(model, paths["early"] + paths["late"]) <= 1e-8


def test_rewritten_file_requests_a_new_listing_of_the_other_disks():
    retrain = Retrain()
    retrain.set_files("s", CURRENT)
    retrain.advance_time()
    retrain.members.confirm_files(retrain.now)
    now = retrain.now + 60
    assert retrain.members.confirm_files(now)
    retrain.set_files("large", {"large/0": "10000:merged"})
    retrain.members.update_verdicts(now)
    assert not retrain.members.confirm_files(now)


def answer_listing_request(names):
    """The shard has the workers `s` and `standby`, of which `names` list their disks again."""
    retrain = Retrain()
    for name in ("s", "standby"):
        retrain.set_files(name, CURRENT)
    retrain.advance_time()
    assert not retrain.members.confirm_files(retrain.now)
    (request,) = {reply.detail for reply in retrain.members.take_replies()}
    retrain.set_files("large", {"large/0": "9900:e"}, listing_request=request)
    assert not retrain.members.confirm_files(retrain.now)
    for name in names:
        retrain.set_files(name, CURRENT, listing_request=request)
    return retrain


@pytest.mark.parametrize(("names", "is_confirmed"), [(["s", "standby"], True), (["standby"], False)])
def test_standby_does_not_answer_for_its_primary(names, is_confirmed):
    retrain = answer_listing_request(names)
    assert retrain.members.confirm_files(retrain.now) == is_confirmed


def test_standby_is_awaited_if_its_primary_fails_before_it_answers():
    retrain = answer_listing_request([])
    retrain.members.disconnect_worker("s")
    assert not retrain.members.confirm_files(retrain.now)


@expect_known_issue("every connected holder is awaited")
def test_frozen_standby_is_not_awaited_once_its_primary_has_listed_again():
    retrain = answer_listing_request(["s"])
    check_expectation(retrain.members.confirm_files(retrain.now), "the standby is awaited")


@expect_known_issue("an unconfirmed listing stands after `minor_timeout_seconds`")
def test_listing_of_a_paused_primary_is_awaited_as_long_as_a_silent_worker():
    retrain = answer_listing_request(["standby"])
    check_expectation(not retrain.members.confirm_files(retrain.now + 60), "the round may close")
