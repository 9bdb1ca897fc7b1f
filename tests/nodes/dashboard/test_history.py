"""The dashboard of one cluster with many hours, a rejected one, and a named model."""

import numpy as np
import pytest
from playwright.sync_api import expect

from detnewton import Client
from testing.cluster import run_cluster
from testing.commands import run_command
from testing.retrains import run_retrain
from testing.shards import build_columns, write_columns, write_shards

HOUR_COUNT = 10
SNAPSHOTS = [f"dt=2027-03-01/hour={hour:02d}" for hour in range(HOUR_COUNT + 1)]
FIND_BROKEN_CELLS = """() => [...document.querySelectorAll("td, th")].filter((cell) => {
    const texts = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT), range = document.createRange();
    while (texts.nextNode()) {
        range.selectNodeContents(texts.currentNode);
        if (range.getClientRects().length > 1) return true;
    }
}).map((cell) => cell.textContent)"""


def wait_for_refresh(page):
    """The page shows the replica's time with each refresh."""
    connection = page.locator("#connection")
    expect(connection).not_to_have_text(connection.inner_text())


@pytest.fixture
def cluster(tmp_path, start_cluster):
    for hour, snapshot in enumerate(SNAPSHOTS[:-1]):
        write_shards(tmp_path / "data" / snapshot, seed=hour)
    columns = build_columns(8000, seed=HOUR_COUNT)
    columns["label"] *= np.arange(8000) % 20 == 0
    write_columns(tmp_path / "data" / SNAPSHOTS[-1] / "shard-0.parquet", columns)
    (tmp_path / "data" / SNAPSHOTS[-1] / "_SUCCESS").touch()
    return start_cluster(tmp_path / "data", "--workers", 2, replica_count=1)


def test_rejection_revert_override_and_staleness(cluster, page):
    client = cluster.client
    first, second, rejected = (run_retrain(client, snapshot) for snapshot in (*SNAPSHOTS[:2], SNAPSHOTS[-1]))
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    problems, model_tile, age_tile = page.locator("#problems"), *(page.locator(".tile").nth(i) for i in range(2))
    message = f"was rejected by the release gate. Version {second.version} of {SNAPSHOTS[1]} stays in service."
    expect(problems).to_contain_text(message)
    expect(problems.locator("code").last).to_have_text(f"detnewton model override {rejected.id}")
    check = next(check for check in rejected.gate.failed_checks if check.measure == "click_rate")
    assert check.value == pytest.approx(check.baseline / 20, rel=0.3)
    expect(page.locator("#gate")).to_contain_text(f"Click rate{check.value:#.4g}{check.baseline:#.4g}")
    assert message in run_command("status", "--state-directory", cluster.state_directory).stdout

    override = client.override_gate(rejected.id)
    expect(model_tile).to_contain_text(f"gate override of v{rejected.version}")
    expect(problems).to_have_text("No problems.")
    revert = client.revert_model(first.version)
    expect(model_tile).to_have_text(f"Model in servicev{revert.version}{SNAPSHOTS[0]} revert to v{first.version}")
    expect(page.locator("#retrain")).to_contain_text(f"It was replaced: v{revert.version} of {SNAPSHOTS[0]}")
    client.revert_model(override.version)
    versions = client.list_versions(published_only=True)
    assert [version.origin for version in versions] == ["revert", "revert", "override", "retrain", "retrain"]
    assert versions[1].trained_at == versions[4].committed_at < versions[0].trained_at == versions[2].trained_at
    expect(age_tile).to_contain_text("copied")
    expect(age_tile).not_to_contain_text("stale")

    cluster.stop()
    options = ["--workers", 2, "--set", "timing.deadline_seconds=0.5", "--set", "schedule.interval_seconds=0.5"]
    with run_cluster(cluster.data_directory, cluster.state_directory, *options, replica_count=1) as restarted:
        restarted.client.revert_model(second.version)
        assert restarted.client.get_status().models[0].is_stale
        assert ", stale" in run_command("status", "--state-directory", cluster.state_directory).stdout
        page.goto(f"{restarted.urls[0]}/#token={restarted.reader_token}")
        expect(age_tile.locator(".badge")).to_have_text("stale")
        expect(problems).to_contain_text(f"of {SNAPSHOTS[1]} is in service, and is stale.")


def test_revert_to_a_promoted_candidate_is_no_promotion(cluster, page):
    client = cluster.client
    candidate = run_retrain(client, SNAPSHOTS[0], publish=False)
    client.promote_candidate(candidate.version)
    run_retrain(client, SNAPSHOTS[1])
    client.revert_model(candidate.version)
    assert [version.origin for version in client.list_versions(published_only=True)] == [
        "revert",
        "retrain",
        "promotion",
    ]
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(page.locator(".tile").first).to_contain_text(f"revert to v{candidate.version}")


def test_link_of_a_version_whose_id_ran_again_names_the_earlier_attempt(cluster, page):
    client = cluster.client
    first, _ = (run_retrain(client, snapshot) for snapshot in SNAPSHOTS[:2])
    for name in ("worker-0", "worker-1"):
        cluster.kill_node(name)
    assert client.submit_retrain(SNAPSHOTS[0], allow_older=True) == first.id
    client.cancel_retrain(first.id)
    revert = client.revert_model(first.version)
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    page.locator("#versions").get_by_role("link", name=SNAPSHOTS[0]).first.click()
    expect(page.locator("#retrain")).to_contain_text(
        f"earlier attempt under this id was published as v{revert.version}"
    )


def test_advised_command_keeps_a_tab_delimiter_when_it_is_copied(cluster, page):
    assert run_retrain(cluster.client, SNAPSHOTS[0], delimiter="\t", label="absent").state == "failed"
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    page.locator("#problems code").evaluate("(code) => getSelection().selectAllChildren(code)")
    expected_command = rf"detnewton retrain '--delimiter=\t' --label=absent {SNAPSHOTS[0]}"
    assert page.evaluate("getSelection().toString()") == expected_command


def test_skipped_snapshot_is_listed_with_its_cause(cluster, page):
    for path in (cluster.data_directory / SNAPSHOTS[1]).iterdir():
        path.write_bytes(path.read_bytes()[:1000])
    retrain = run_retrain(cluster.client, SNAPSHOTS[2], window=2)
    assert (retrain.state, list(retrain.skipped_snapshots)) == ("published", [SNAPSHOTS[1]])
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(page.locator("#retrain tbody tr")).to_have_text([SNAPSHOTS[1] + retrain.skipped_snapshots[SNAPSHOTS[1]]])
    run_retrain(cluster.client, SNAPSHOTS[3], window=2)
    expect(page.locator("#retrain")).not_to_contain_text("Skipped snapshot")


def test_candidate_that_failed_the_gate_is_red_and_has_no_advice_to_promote_it(cluster, page):
    run_retrain(cluster.client, SNAPSHOTS[0])
    assert run_retrain(cluster.client, SNAPSHOTS[1], l2=100, publish=False).state == "candidate"
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    for panel in ("#retrain", "#retrains"):
        expect(page.locator(f"{panel} .badge.bad").first).to_have_text("failed the gate")
    expect(page.locator("#retrain")).not_to_contain_text("promote")


def test_lists_links_models_refreshes_and_narrow_screens(cluster, page):
    client = cluster.client
    retrains = [run_retrain(client, snapshot) for snapshot in SNAPSHOTS[:-2]]
    named_client = Client(cluster.urls, cluster.operator_token, model="other")
    candidate = run_retrain(named_client, SNAPSHOTS[0], publish=False)
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}&retrain={retrains[0].id}")
    expect(page.locator("#retrain strong")).to_have_text(SNAPSHOTS[0])
    expect(page.locator("#quality circle")).to_have_count(len(retrains))
    for panel in (page.locator("#retrains"), page.locator("#versions")):
        expect(panel.locator("tbody tr")).to_have_count(8)
        panel.get_by_role("button", name="Show more").click()
        expect(panel.locator("tbody tr")).to_have_count(len(retrains))

    link = page.locator("#retrains").get_by_role("link", name=SNAPSHOTS[3])
    link.focus()
    link.evaluate("(link) => getSelection().selectAllChildren(link)")
    run_retrain(client, SNAPSHOTS[-2])
    expect(page.locator("#retrains tbody tr a")).to_have_text(SNAPSHOTS[-2::-1])
    wait_for_refresh(page)
    expect(link).to_be_focused()
    assert page.evaluate("getSelection().toString()") == SNAPSHOTS[3]

    for width in (390, 1024, 1440):
        page.set_viewport_size({"width": width, "height": 900})
        assert page.evaluate(FIND_BROKEN_CELLS) == []
        assert page.evaluate("document.documentElement.scrollWidth") <= width

    page.get_by_label("Model").select_option("other")
    expect(page.locator("#retrain")).to_contain_text(f"detnewton model promote {candidate.version}")
    expect(page.locator("#retrains tbody tr")).to_have_count(1)
    named_client.promote_candidate(candidate.version)
    expect(page.locator(".tile").first).to_contain_text(f"promotion of v{candidate.version}")

    for fragment, text in [
        ("retrain=0123abc", "Retrain 0123abc does not exist."),
        ("retrain=..", "Retrain .. does not exist."),
        ("model=<b>", "Model <b> does not exist."),
    ]:
        page.goto(f"{cluster.urls[0]}/#{fragment}")
        expect(page.locator("#retrain")).to_contain_text(text)
        expect(page.locator("#rounds tbody tr")).to_have_count(0)
    page.goto(f"{cluster.urls[0]}/#retrain={candidate.id}")
    expect(page.get_by_label("Model")).to_have_value("other")
