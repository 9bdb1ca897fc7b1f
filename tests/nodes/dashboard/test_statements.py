"""What the dashboard, `status` and the metrics state about omitted data, id models and an operator's own actions."""

import itertools
import json
from contextlib import suppress

import numpy as np
from playwright.sync_api import expect

from detnewton.errors import DetnewtonError
from testing.commands import run_command
from testing.http import send_request
from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until


def open_dashboard(page, cluster, fragment=""):
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}{fragment}")


def suspend_known_site(client, site):
    """The request is refused until the leader has stored a worker of `site` and one of another site."""
    with suppress(DetnewtonError):
        return client.suspend_site(site)


def start_with_snapshot(start_cluster, tmp_path, *options):
    columns = build_columns(4000) | {"ad": np.arange(4000) % 20, "converted": np.arange(4000) % 7 == 0}
    write_columns(tmp_path / "data/hour-1/part.parquet", columns)
    return start_cluster(tmp_path / "data", "--workers=1", *options, replica_count=1)


def read_output(cluster, *arguments):
    return run_command(*arguments, "--state-directory", cluster.state_directory).stdout


def read_metrics(cluster):
    return send_request(f"{cluster.urls[0]}/metrics", cluster.reader_token)[2].decode()


def get_retrain_cell(page, model_name="default"):
    return page.locator(f'#models tr[data-key="{model_name}"] td').nth(1)


def test_model_without_a_suspended_site_is_not_shown_as_complete(start_cluster, tmp_path, page):
    for seed, site in enumerate(["site-0", "site-1"]):
        write_columns(tmp_path / f"data/hour-1/region={site}/part.parquet", build_columns(4000, seed=seed))
    options = "--workers=2", "--sites=2", "--set=snapshots.site_partition=region"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    client, gauge = cluster.client, 'detnewton_model_published_suspended_sites{model="default"}'
    wait_until(lambda: suspend_known_site(client, "site-1"))
    publish_retrain(client, "hour-1")
    assert client.get_model().suspended_sites == ["site-1"]
    open_dashboard(page, cluster)
    expect(page.locator('#sites tr[data-key="site-1"] .badge')).to_have_text("suspended")

    client.resume_site("site-1")
    expect(page.locator('#sites tr[data-key="site-1"] .badge')).to_have_text("ready")
    expect(page.locator("#problems")).to_contain_text("is in service, and lacks the rows of site-1")
    expect(page.locator("#summary")).to_contain_text("Model coverage100% without site-1")
    expect(page.locator("#retrain")).to_contain_text("It omits the rows of site-1")
    expect(page.locator("#models")).to_contain_text("without site-1")
    for panel in ("#versions", "#rounds"):
        expect(page.locator(panel)).to_contain_text("100% without site-1")
    assert "of hour-1 without site-1" in read_output(cluster, "status")
    assert "hour-1 without site-1" in read_output(cluster, "model", "list", "--all")
    assert "100.0% without site-1" in read_output(cluster, "model", "list")
    assert f"{gauge} 1.0" in read_metrics(cluster)

    publish_retrain(client, "hour-1")
    expect(page.locator("#problems")).to_have_text("No problems.")
    expect(page.locator("#summary")).to_contain_text("nothing is missing")
    assert f"{gauge} 0.0" in read_metrics(cluster)


def test_retrain_and_backtest_commands_name_a_suspended_site(start_cluster, tmp_path):
    for hour, site in itertools.product((1, 2), (0, 1)):
        path = tmp_path / f"data/hour-{hour}/region=site-{site}/part.parquet"
        write_columns(path, build_columns(4000, seed=(hour, site)))
        (path.parents[1] / "_SUCCESS").touch()
    options = "--workers=2", "--sites=2", "--set=snapshots.site_partition=region"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    wait_until(lambda: suspend_known_site(cluster.client, "site-1"))
    result = run_command("retrain", "hour-1", "--wait", "--state-directory", cluster.state_directory)
    assert "its coverage omit the suspended sites site-1" in result.stderr
    assert read_output(cluster, "backtest", "--first=hour-1", "--last=hour-2").count("100.0% without site-1") == 2


def test_workers_panel_shows_the_progress_of_the_selected_model(start_cluster, tmp_path, page):
    for hour in (1, 2):
        write_shards(tmp_path / f"data/hour-{hour}", shard_count=2, seed=hour)
    cluster = start_cluster(tmp_path / "data", "--set=models.idle.priority=0", replica_count=1)
    cluster.kill_node("shard-1")
    cluster.client.submit_retrain("hour-1")
    cluster.client.submit_retrain("hour-2", model="other")
    open_dashboard(page, cluster, "&model=other")
    for subject in ("hour-1", "hour-2 for model other"):
        expect(page.locator("#problems")).to_contain_text(f"The retrain of {subject} is stuck.")
    expect(page.locator("#workers")).to_contain_text("The progress is that of hour-2 for other")
    page.get_by_label("Model").select_option("idle")
    expect(page.locator("#workers")).not_to_contain_text("The progress is")


def test_id_model_has_its_own_tolerance_and_one_version(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    status = publish_retrain(cluster.client, "hour-1", ids=["ad"])
    open_dashboard(page, cluster)
    expected_cells = [str(status.version), *["checkpoint"] * (status.round_count - 1)]
    expect(page.locator("#rounds tbody td:last-child")).to_have_text(expected_cells[:8])
    expect(page.locator("#convergence")).to_contain_text("tolerance 1e-6")
    expect(page.locator("#coefficients")).to_contain_text("The coefficients of 20 ids are not listed.")

    dense = publish_retrain(cluster.client, "hour-1", model="dense")
    page.get_by_label("Model").select_option("dense")
    expected_cells = [str(item.version) for item in reversed(dense.rounds)]
    expect(page.locator("#rounds tbody td:last-child")).to_have_text(expected_cells[:8])
    expect(page.locator("#convergence")).to_contain_text("tolerance 1e-8")


def test_expired_retrain_has_no_duration(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    client = cluster.client
    expired = run_retrain(client, "hour-1", publish=False)
    assert not expired.is_expired
    for index in range(100):
        client.cancel_retrain(client.submit_retrain(f"absent-{index}", publish=False))
    assert client.get_retrain(expired.id).is_expired
    open_dashboard(page, cluster, f"&retrain={expired.id}")
    expect(page.locator("#retrain")).to_contain_text("Its details have expired")
    expect(page.locator("#retrain")).not_to_contain_text("deadline")


def test_advice_for_a_stale_model_names_its_pause(start_cluster, tmp_path):
    options = "--set=schedule={enabled=true, interval_seconds=1}", "--set=timing.deadline_seconds=2"
    client = start_with_snapshot(start_cluster, tmp_path, *options).client
    client.pause_schedule()
    publish_retrain(client, "hour-1")
    wait_until(lambda: client.get_status().models[0].is_stale)
    [problem] = client.get_status().problems
    assert [action.command for action in problem.actions] == ["detnewton model resume default"]


def test_later_retrain_without_a_result_hides_no_rejection(start_cluster, tmp_path, page):
    columns = build_columns(4000, seed=2)
    write_columns(
        tmp_path / "data/hour-2/part.parquet", columns | {"label": columns["label"] * (np.arange(4000) < 200)}
    )
    write_columns(tmp_path / "data/hour-1/part.parquet", build_columns(4000))
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    client = cluster.client
    publish_retrain(client, "hour-1")
    rejected = run_retrain(client, "hour-2")
    pending_id = client.submit_retrain("hour-3")
    open_dashboard(page, cluster)
    expect(get_retrain_cell(page)).to_have_text("rejected then pending")
    assert "rejected, then pending" in read_output(cluster, "model", "list", "--all")
    client.cancel_retrain(pending_id)
    expect(get_retrain_cell(page)).to_have_text("rejected then cancelled")
    assert [problem.retrain_id for problem in client.get_status().problems] == [rejected.id]
    assert 'detnewton_last_retrain_state{state="rejected"} 1.0' in read_metrics(cluster)

    cluster.kill_node("worker-0")
    write_columns(tmp_path / "data/hour-2/part.parquet", columns)
    assert client.cancel_retrain(client.submit_retrain("hour-2")).id == rejected.id
    (problem,) = [problem for problem in client.get_status().problems if problem.retrain_id == rejected.id]
    assert "was rejected" in problem.message and "override" not in str(problem.actions)
    assert 'detnewton_last_retrain_state{state="rejected"} 1.0' in read_metrics(cluster)
    assert "rejected, then cancelled" in read_output(cluster, "model", "list", "--all")
    open_dashboard(page, cluster)
    expect(get_retrain_cell(page)).to_have_text("rejected then cancelled")


def test_cancellation_and_pause_have_one_state_and_are_no_problem(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    client = cluster.client

    def check_cancelled(retrain_id):
        expect(page.locator("#retrain")).to_contain_text(retrain_id)
        expect(get_retrain_cell(page).locator("a")).to_have_attribute("href", f"#model=default&retrain={retrain_id}")
        for state in (
            get_retrain_cell(page),
            *(page.locator(f"{key} .badge").first for key in ("#retrain", "#retrains")),
        ):
            expect(state).to_have_text("cancelled")
        assert not [problem for problem in client.get_status().problems if problem.model]
        assert 'state="failed"} 1.0' not in "".join(
            line for line in read_metrics(cluster).splitlines() if "last" in line
        )

    publish_retrain(client, "hour-1")
    open_dashboard(page, cluster)
    check_cancelled(client.cancel_retrain(client.submit_retrain("hour-2")).id)

    write_columns(tmp_path / "data/hour-3/part.parquet", build_columns(4000)).with_name("_SUCCESS").touch()
    cluster.kill_node("worker-0")
    wait_until(lambda: client.get_status().disconnected_workers)
    client.set_schedule(enabled=True)
    scheduled = wait_until(lambda: client.get_status().retrain)
    client.pause_schedule()
    wait_until(lambda: client.get_retrain(scheduled.id).finished_at)
    check_cancelled(scheduled.id)


def test_deleted_model_is_shown_as_deleted_until_it_is_retrained(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path, "--set=models.other.priority=0")
    publish_retrain(cluster.client, "hour-1", model="other")
    cluster.client.delete_model("other")
    open_dashboard(page, cluster, "&model=other")
    for panel in ('#models tr[data-key="other"]', "#summary", "#retrain", "#retrains", "#versions"):
        expect(page.locator(panel)).to_contain_text("deleted")
    assert [model.is_deleted for model in cluster.client.get_status().models] == [False, True]
    assert "deleted" in read_output(cluster, "model", "list", "--all")
    publish_retrain(cluster.client, "hour-1", model="other")
    expect(page.locator("main")).not_to_contain_text("deleted")


def test_promotion_is_not_recommended_for_a_candidate_with_another_label(start_cluster, tmp_path, page):
    cluster = start_with_snapshot(start_cluster, tmp_path)
    publish_retrain(cluster.client, "hour-1")
    candidate = run_retrain(cluster.client, "hour-1", label="converted", publish=False)
    open_dashboard(page, cluster, f"&retrain={candidate.id}")
    expect(page.locator("#retrain")).to_contain_text("It cannot be promoted, because it predicts converted")
    expect(page.locator("#retrain code")).to_have_text("--allow-label-change")


def test_share_of_a_snapshot_with_dangling_links_is_unknown(start_cluster, tmp_path, page):
    write_shards(snapshot := tmp_path / "data/hour-1", shard_count=6)
    for index in (6, 7):
        (snapshot / f"shard-{index}.parquet").symlink_to(tmp_path / f"absent-{index}.parquet")
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    retrain_id = cluster.client.submit_retrain("hour-1")
    open_dashboard(page, cluster)
    expect(page.locator("#problems")).to_contain_text("coverage is unknown")
    expect(page.locator("#retrain")).to_contain_text("The share of the data that has reported is unknown")
    assert "detnewton_retrain_coverage_ratio" not in read_metrics(cluster)
    errors = wait_until(lambda: cluster.client.get_retrain(retrain_id).progress.shard_errors)
    assert all("symbolic link" in error for error in errors.values()), errors


def test_hidden_problems_are_counted_and_a_link_shows_its_model(start_cluster, tmp_path, page):
    options = [f"--set=models.model-{index}.priority=0" for index in range(20)]
    cluster = start_with_snapshot(start_cluster, tmp_path, *options)
    problem = {"severity": "critical", "cause": "", "actions": [], "retrain_id": None}
    problems = [problem | {"message": f"Problem {index}.", "model": f"model-{index}"} for index in range(11)]
    status = json.loads(send_request(f"{cluster.urls[0]}/v1/status", cluster.reader_token)[2]) | {"problems": problems}
    page.route("**/v1/status", lambda route: route.fulfill(response=route.fetch(), json=status))
    page.set_viewport_size({"width": 1280, "height": 800})
    open_dashboard(page, cluster)
    expect(page.locator("#problems button")).to_have_text("Show more (3 further problems, 3 critical)")
    for _ in range(2):  # The second click does not change the address.
        page.evaluate("scrollTo(0, 0)")
        expect(page.locator("#summary")).not_to_be_in_viewport()
        page.get_by_role("link", name="Show the model").first.click()
        expect(page.locator("#summary h2")).to_have_text("Model model-0")
        expect(page.locator("#summary .tile").first).to_be_in_viewport(ratio=0.9)
    page.unroute_all(behavior="ignoreErrors")
