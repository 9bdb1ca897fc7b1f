"""Failures that users of similar systems have reported. Every trial is also checked against all promises."""

import asyncio
import contextlib
import json
import time

import pytest
from msgspec.structs import replace

from detnewton import Client
from detnewton.nodes.worker.host import SplitHost
from tests.faults.harness import faults, scenarios
from tests.faults.harness.archive import Archive
from tests.faults.harness.cluster import CLIENT, RELAYS, WORKERS
from tests.faults.harness.network import PROXY_HOST
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import Stage
from tests.faults.harness.trial import run_passing_trial, run_trial
from tests.faults.harness.waiting import wait_until
from tests.faults.harness.worker_links import MessageFault


def create_client(cluster, first_replica):
    """Return the product's client. It connects through the proxies, and tries `first_replica` first."""
    names = sorted(cluster.replicas, key=lambda name: name != first_replica)
    return Client([cluster.get_url(name, PROXY_HOST) for name in names], cluster.operator_token)


async def wait_until_unready(trial, replica):
    """Return the reason that the replica's readiness check gives."""

    async def read_reason():
        status, body = await trial.clients.send_request(replica, "/readyz")
        return status == 503 and json.loads(body)["reason"]

    return await wait_until(read_reason, f"{replica} fails its readiness check", 0.05)


def test_round_in_which_every_worker_fails_is_delayed_and_saves_nothing(tmp_path):
    async def kill_every_worker(trial):
        async with (
            contextlib.AsyncExitStack() as stack,
            faults.disturb_submissions(trial.cluster, MessageFault.REORDER, 1.0),
        ):
            retrain_id = await trial.clients.submit_retrain()
            await wait_until(lambda: len(trial.history.submissions) >= len(WORKERS), "the submissions are held")
            await stack.enter_async_context(faults.kill_nodes(trial.cluster, WORKERS))
            status = await trial.wait_for_status(retrain_id, lambda status: "12 shards have no" in status["reason"])
            assert (status["state"], status["round_count"], trial.history.highest_version) == ("delayed", 0, 0)
            progress = status["progress"]
            assert (progress["round_number"], progress["coverage"], progress["awaited_shards"]) == (1, 0, SHARDS)
            # Readers lag behind a commit, and the straggler timeout has not expired yet.
            await scenarios.wait_for_new_version(trial)
            status = await trial.wait_for_status(retrain_id, bool)
            assert (status["state"], status["round_count"], trial.history.highest_version) == ("delayed", 0, 0)
        await trial.clients.wait_for_retrain(retrain_id)

    run_passing_trial(tmp_path, kill_every_worker)


def test_worker_that_misses_20_rounds_rejoins_without_a_restart(tmp_path):
    async def pause_small_worker(trial):
        trial.start_retrains()
        await trial.wait_for_retrains()
        async with faults.pause_node(trial.cluster, SHARDS[-1]):
            leader, absences = await trial.clients.find_leader(), []
            latest = await wait_until(lambda: trial.clients.fetch_json(leader, "/v1/models/latest"), "a read succeeds")
            version = latest["version"]
            while len(absences) < 22:  # A revert takes a version too, and has no round summary.
                version += 1
                assert version <= latest["version"] + 60, f"only {len(absences)} rounds up to version={version}"
                await trial.wait_for_versions(version - trial.history.highest_version)
                if summary := await trial.clients.fetch_json(leader, f"/v1/rounds/{version}"):
                    absences.append(SHARDS[-1] in summary["absent_shards"])
            # At the pause, one round may have been committing and another open.
            assert all(absences[2:]), absences
        await trial.wait_for_retrains(3)

    run_passing_trial(tmp_path, pause_small_worker)
    summaries = [stored.record["summary"] for stored in Archive(tmp_path).read_rounds()]
    assert sum(SHARDS[-1] in summary["absent_shards"] for summary in summaries) >= 20
    assert any(SHARDS[-1] in summary["shards"] for summary in summaries[-3:])


def test_leader_that_reaches_only_its_workers_saves_nothing_and_is_unready(tmp_path):
    async def isolate_leader(trial):
        trial.start_retrains()
        async with contextlib.AsyncExitStack() as stack:
            async with trial.stop_leader_at(Stage.REQUEST_SENT) as leader:
                await stack.enter_async_context(faults.partition_node(trial.cluster, leader, trial.cluster.replicas))
            await wait_until_unready(trial, leader)
            await trial.wait_for_retrains(2)
            assert (await trial.clients.read_model(leader, "latest"))[0] == 503
            stored_count = len(list(trial.cluster.get_data_directory(leader).glob("history/versions/*")))
            assert stored_count <= 1 < trial.history.highest_version

    run_passing_trial(tmp_path, isolate_leader)


def test_reader_gets_no_older_version_from_a_replica_that_is_catching_up(tmp_path):
    reads = []

    async def read_during_recovery(trial):
        trial.start_retrains()
        follower = scenarios.list_others(trial, await trial.clients.find_leader())[0]
        for restart in (faults.restore_old_disk, faults.empty_disk):
            await faults.save_disk(trial.cluster, follower)
            await trial.wait_for_versions(5)
            async with restart(trial.cluster, follower):
                seen_version = trial.history.highest_version

            async def read_version():
                status, body = await trial.clients.read_model(follower, "latest")
                return status == 200 and json.loads(body)["version"]

            reads.append((seen_version, await wait_until(read_version, f"{follower} serves a model")))

    run_passing_trial(tmp_path, read_during_recovery)
    entries = Archive(tmp_path).read_entries()
    assert len(reads) == 2
    for seen_version, served_version in reads:
        # A renewal takes the version after a publication, and `latest` stays at that publication.
        assert served_version >= seen_version - entries[seen_version][0]["is_renewal"]


def test_leader_frozen_before_its_commit_cannot_reuse_a_version(tmp_path):
    async def freeze_leader(trial):
        trial.start_retrains()
        async with contextlib.AsyncExitStack() as stack:
            async with trial.stop_leader_at(Stage.BLOBS_STORED) as leader:
                await stack.enter_async_context(faults.pause_machine(trial.cluster, leader))
            await trial.wait_for_versions(2)
        await trial.wait_until_healthy()
        await trial.wait_for_retrains()

    run_passing_trial(tmp_path, freeze_leader)


def test_replica_with_a_full_disk_acknowledges_nothing_and_says_why(tmp_path):
    async def fill_disk_of_needed_follower(trial):
        cluster = trial.cluster
        await trial.clients.run_retrain()
        full, stopped = scenarios.list_others(trial, await trial.clients.find_leader())
        saved_version = trial.history.highest_version
        async with faults.fill_disk(cluster, full):
            await wait_until_unready(trial, full)
            async with faults.kill_node(cluster, stopped):
                trial.start_retrains()
                await scenarios.wait_for_new_version(trial)
                assert trial.history.highest_version == saved_version
                assert "full" in await wait_until_unready(trial, full)
        await trial.wait_for_retrains()

    run_passing_trial(tmp_path, fill_disk_of_needed_follower)


def test_waiting_reader_whose_packets_are_dropped_fails_over_and_knows_its_model_age(tmp_path, monkeypatch):
    # The poll must start at the partitioned replica, instead of a random one.
    monkeypatch.setattr("detnewton.client.failover._RANDOM.sample", lambda endpoints, count: list(endpoints))

    async def drop_reader_packets(trial):
        await trial.clients.run_retrain()
        replica = trial.cluster.replicas[0]
        client = create_client(trial.cluster, replica)
        model = await asyncio.to_thread(client.get_model)
        reading = asyncio.create_task(asyncio.to_thread(client.wait_for_model, model.version, timeout_seconds=60))
        start_age_seconds, start_time = client.get_model_age_seconds(), time.monotonic()
        async with faults.partition_node(trial.cluster, replica, [CLIENT]):
            # After the publication, the reader may already have the new model, whose age is lower.
            with trial.cluster.worker_links.hold_messages(lambda _, message: message["type"] == "Submission"):
                retrain_id = await trial.clients.submit_retrain()
                await scenarios.wait_for_first_part(trial, SHARDS[-1], retrain_id)
                assert time.monotonic() - start_time <= client.get_model_age_seconds() - start_age_seconds
                assert start_age_seconds >= 0
            status = await trial.clients.wait_for_retrain(retrain_id)
            assert (await reading).version == status["version"]

    run_passing_trial(tmp_path, drop_reader_packets)


def test_leader_that_loses_its_workers_resigns(tmp_path):
    async def cut_leader_off_from_workers(trial):
        trial.start_retrains()
        await trial.wait_for_retrains()
        async with faults.partition_node(trial.cluster, await trial.clients.find_leader(), WORKERS + RELAYS):
            await trial.wait_for_retrains(2)

    run_passing_trial(tmp_path, cut_leader_off_from_workers)


def corrupt_first_request():
    start_part, is_first = SplitHost.start_part, iter([True])

    def start_corrupt_part(host, number, request, *arguments):
        is_corrupt = bool(request.task) and next(is_first, False)
        start_part(host, number, replace(request, task=b"\xc1") if is_corrupt else request, *arguments)

    SplitHost.start_part = start_corrupt_part


@pytest.mark.parametrize("has_pool", [False, True])
def test_leader_offers_splits_again_after_every_worker_has_failed_to_decode_a_request(tmp_path, has_pool):
    async def run_retrain(trial):
        await trial.clients.run_retrain(minimum_coverage=1.0)

    findings = run_trial(tmp_path, run_retrain, has_pool=has_pool, install_defect=corrupt_first_request).findings
    assert all("DecodeError" in message or "cannot evaluate" in message for message in findings.violations.pop("log"))
    assert not findings.violations and findings.counts["published models"] == 1
