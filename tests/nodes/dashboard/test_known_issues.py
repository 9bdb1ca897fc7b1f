"""Open bugs: statements of the dashboard that are false."""

from contextlib import suppress

import numpy as np
from playwright.sync_api import expect

from detnewton.client.errors import NotFoundError
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until


def open_dashboard(page, cluster):
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")


def suspend_known_site(client, site):
    with suppress(NotFoundError):
        return client.suspend_site(site)


def start_with_snapshot(start_cluster, tmp_path, *options):
    columns = build_columns(4000) | {"ad": np.arange(4000) % 20, "converted": np.arange(4000) % 7 == 0}
    write_columns(tmp_path / "data/hour-1/part.parquet", columns)
    return start_cluster(tmp_path / "data", "--workers=1", *options, replica_count=1)


@expect_known_issue("the page does not read `suspended_sites`")
def test_model_without_a_suspended_site_is_not_shown_as_complete(start_cluster, tmp_path, page):
    for seed, site in enumerate(["site-0", "site-1"]):
        write_columns(tmp_path / f"data/hour-1/region={site}/part.parquet", build_columns(4000, seed=seed))
    options = "--workers=2", "--sites=2", "--set=snapshots.site_partition=region"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    wait_until(lambda: suspend_known_site(cluster.client, "site-1"))
    publish_retrain(cluster.client, "hour-1")
    assert cluster.client.get_model().suspended_sites == ["site-1"]
    open_dashboard(page, cluster)
    expect(page.locator("#summary")).to_contain_text("Model coverage")
    text = page.locator("#summary").inner_text()
    check_expectation("nothing is missing" not in text, text)


@expect_known_issue("the page takes every round for a version")
def test_checkpoints_of_an_id_model_are_not_shown_as_versions(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    status = publish_retrain(cluster.client, "hour-1", ids=["ad"])
    open_dashboard(page, cluster)
    expect(page.locator("#rounds tbody tr")).to_have_count(len(status.rounds))
    text = page.locator("#rounds tbody tr").last.locator("td").last.inner_text()
    check_expectation(text != str(status.rounds[0].version), text)


@expect_known_issue("the advice does not depend on the candidate's label")
def test_promotion_is_not_recommended_for_a_candidate_with_another_label(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    publish_retrain(cluster.client, "hour-1")
    assert run_retrain(cluster.client, "hour-1", label="converted", publish=False).state == "candidate"
    open_dashboard(page, cluster)
    page.locator("#retrains").get_by_role("link", name="hour-1").first.click()
    expect(page.locator("#retrain .badge").first).to_have_text("candidate")
    text = page.locator("#retrain").inner_text()
    check_expectation("model promote" not in text or "label-change" in text, text)


@expect_known_issue("a configured model that was deleted equals one that was never trained")
def test_deleted_model_is_not_shown_as_never_published(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path, "--set=models.other.priority=0")
    publish_retrain(cluster.client, "hour-1", model="other")
    cluster.client.delete_model("other")
    open_dashboard(page, cluster)
    page.locator("#models").get_by_role("link", name="other", exact=True).click()
    page.reload()
    expect(page.locator("#summary")).to_contain_text("Model in service")
    text = page.locator("main").inner_text()
    check_expectation("deleted" in text, text)


@expect_known_issue("the advice for a stale model does not depend on its schedule")
def test_advice_for_a_stale_model_names_its_pause(start_cluster, tmp_path):
    options = "--set=schedule={enabled=true, interval_seconds=1}", "--set=timing.deadline_seconds=2"
    client = start_with_snapshot(start_cluster, tmp_path, *options).client
    client.pause_schedule()
    publish_retrain(client, "hour-1")
    wait_until(lambda: client.get_status().models[0].is_stale)
    problems = client.get_status().problems
    assert problems
    check_expectation(any("pause" in str(problem) for problem in problems), problems)
