"""The dashboard while workers are stopped or dead."""

import re
import time

import pytest
from playwright.sync_api import expect

from testing.commands import run_command
from testing.shards import write_shards
from testing.waiting import wait_until

STUCK_SECONDS = 10
"""The heartbeats of a stopped worker time out after 20 s at the earliest."""


def get_row(page, panel, key):
    return page.locator(f"#{panel} tr[data-key$='{key}']")


def test_stopped_worker_and_dead_site_show_in_a_new_tab(tmp_path, start_cluster, page):
    write_shards(tmp_path / "data" / "hour-1", shard_count=6)
    cluster = start_cluster(tmp_path / "data", "--sites", 3, replica_count=1)
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(get_row(page, "sites", "site-0")).to_contain_text("ready2 / 2")
    cluster.pause_node("shard-0")
    try:
        retrain_id = cluster.client.submit_retrain("hour-1")
        status = wait_until(lambda: (s := cluster.client.get_retrain(retrain_id)).state == "delayed" and s)
        assert status.age_seconds < STUCK_SECONDS and "shard-0" in status.reason
        for shard in ("shard-1", "shard-4"):
            cluster.kill_node(shard)
        page.reload()
        expect(get_row(page, "sites", "site-0")).to_contain_text("degraded1 / 2")
        expect(get_row(page, "sites", "site-1")).to_contain_text("down0 / 2")
        expect(page.locator("#problems .problem").first).to_contain_text(re.compile("hour-1 is stuck.*shard-0"))
        expect(page.locator("#workers tbody tr").first).to_contain_text("shard-0unresponsive")
        expect(get_row(page, "workers", "shard-2")).to_contain_text("answered100%")
    finally:
        cluster.resume_node("shard-0")
    expect(get_row(page, "sites", "site-0")).to_contain_text("ready2 / 2")


def test_wait_for_a_frozen_worker_is_no_work_and_names_the_worker(tmp_path, start_cluster, page):
    write_shards(tmp_path / "data" / "hour-1", shard_count=5)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    cluster.pause_node("shard-3")
    try:
        retrain_id = cluster.client.submit_retrain("hour-1")
        wait_until(lambda: (progress := cluster.client.get_retrain(retrain_id).progress) and progress.coverage > 0.7)
        start_time = time.monotonic()
        expect(page.locator("#retrain .badge").first).to_have_text("delayed")
        frozen_seconds = time.monotonic() - start_time
    finally:
        cluster.resume_node("shard-3")
    retrain = cluster.client.wait_for_retrain(retrain_id)
    assert retrain.slowest_worker.worker == retrain.rounds[0].slowest_worker == "shard-3"
    assert retrain.slowest_worker.lag_seconds >= frozen_seconds
    output = run_command("retrain", "--id", retrain_id, "--state-directory", cluster.state_directory).stdout
    assert "slowest worker: shard-3" in output

    expect(page.locator("#retrain .badge").first).to_have_text("published")
    expect(page.locator("#stages")).to_contain_text("Slowest worker: shard-3")
    percent = page.get_by_title("waiting for the last workers").evaluate("(bar) => parseFloat(bar.style.width)")
    assert percent / 100 * retrain.age_seconds >= frozen_seconds


def test_wait_before_a_repeated_request_is_no_work_and_names_the_worker(tmp_path, start_cluster, page):
    """The other workers hold over 90% of the data, so only the last round waits, and it reopens without shard-3."""
    write_shards(tmp_path / "data" / "hour-1", shard_count=12, row_count=24_000, seed=1)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    cluster.pause_node("shard-3")
    try:
        retrain = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1"))
        longest = max(retrain.rounds, key=lambda item: item.timings["gather"])
        assert cluster.client.get_round(longest.version).reopen_count > 0
        assert retrain.slowest_worker.worker == longest.slowest_worker == "shard-3"
        page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}&retrain={retrain.id}")
        expect(page.locator("#stages")).to_contain_text("Slowest worker: shard-3")
        percent = page.get_by_title("waiting for the last workers").evaluate("(bar) => parseFloat(bar.style.width)")
        assert percent / 100 * retrain.age_seconds > longest.timings["gather"] / 2
    finally:
        cluster.resume_node("shard-3")  # Its follow-up replaces the attempt that the dashboard shows.


def test_speculative_tasks_and_stages_remain_after_the_retrain(tmp_path, start_cluster, page):
    write_shards(tmp_path / "data" / "hour-1" / "region=east", shard_count=8)
    write_shards(tmp_path / "data" / "hour-1" / "region=west", shard_count=2, seed=1)
    options = ["--workers", 3, "--sites", "east,west", "--set", "snapshots.site_partition=region"]
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    survivors = ["worker-0", "worker-1", "worker-2"]
    cluster.pause_node("worker-1")  # Round 1 cannot close without the only worker of west.
    try:
        retrain_id = cluster.client.submit_retrain("hour-1")
        wait_until(lambda: (progress := cluster.client.get_retrain(retrain_id).progress) and progress.coverage > 0.79)
        cluster.pause_node("worker-0")
        cluster.pause_node("worker-2")  # Round 2 cannot close without the workers of east.
        cluster.resume_node("worker-1")
        progress = wait_until(lambda: (p := cluster.client.get_retrain(retrain_id).progress).round_number == 2 and p)
        # On a busy machine, round 1 may have moved any number of splits away from a slow worker.
        east_workers = [activity for activity in progress.workers if activity.site == "east"]
        killed_worker = max(east_workers, key=lambda activity: activity.split_count).worker
        cluster.kill_node(killed_worker.removeprefix("pool-east:"))
        survivors.remove(killed_worker.removeprefix("pool-east:"))
        wait_until(lambda: sum(worker.state == "connected" for worker in cluster.client.get_status().workers) == 2)
    finally:
        for name in survivors:
            cluster.resume_node(name)
    retrain = cluster.client.wait_for_retrain(retrain_id)
    moves = [move for item in retrain.rounds for move in cluster.client.get_round(item.version).moves]
    (move,) = (move for move in moves if (move.worker, move.round_number) == (killed_worker, 2))
    assert (retrain.state, move.cause, move.recipient_count) == ("published", "disconnected", 1)

    page.reload()
    expect(page.locator("#moves")).to_contain_text(f"{killed_worker}it disconnected{move.split_count} (")
    expect(page.locator("#stages")).to_contain_text(re.compile("loading .*computing .*combining"))
    widths = page.locator(".stages > div").evaluate_all("(bars) => bars.map((bar) => parseFloat(bar.style.width))")
    assert sum(widths) == pytest.approx(100, abs=1)
