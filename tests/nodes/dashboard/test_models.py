"""The table of all models, and the two kinds of click rate."""

import re

import numpy as np
from playwright.sync_api import expect

from detnewton import Client
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until

DASH = "\N{EN DASH}"


def write_hour(root, hour, columns=None):
    path = write_columns(root / f"hour-{hour}/part.parquet", columns or build_columns(8000, seed=hour))
    path.with_name("_SUCCESS").touch()


def run_retrain(client, hour, **settings):
    return client.wait_for_retrain(client.submit_retrain(f"hour-{hour}", **settings))


def expect_cells(page, name, *cells):
    expect(page.locator(f'#models tr[data-key="{name}"] td')).to_have_text([name, *cells])


def test_table_of_models_follows_a_revert_a_pause_and_a_failover(tmp_path, start_cluster, page):
    for hour in (1, 2):
        write_hour(root := tmp_path / "data", hour)
    idle_models = [f"--set=models.idle-{index}.priority=-1" for index in range(9)]
    schedule = "--set=models.de.schedule={enabled=true, interval_seconds=0.2}"
    cluster = start_cluster(root, "--workers=1", schedule, *idle_models)
    client, de_client = cluster.client, Client(cluster.urls, cluster.operator_token, model="de")
    first, _ = (run_retrain(client, hour) for hour in (1, 2))
    revert, de_model, age = client.revert_model(first.version), de_client.wait_for_model(), re.compile(r"^\d+ (s|min)$")
    de_client.pause_schedule()
    leader = cluster.get_leader()
    follower = next(replica for replica in client.get_status().replicas if replica.name != leader)

    page.goto(f"{follower.url}/#token={cluster.reader_token}")
    expect(page.locator("main section h2").first).to_have_text("Models")
    expect(page.locator("#models tbody tr")).to_have_count(11)
    default_cells = "published", f"v{revert.version} revert to v{first.version}", "hour-1", age, "on request", "1"
    expect_cells(page, "default", *default_cells)
    expect_cells(page, "idle-8", DASH, "none", DASH, DASH, "on request", "-1")
    retrain_id = de_client.submit_retrain("hour-3")
    expect_cells(page, "de", "pending", f"v{de_model.version}", "hour-2", age, "paused", "0")

    cluster.kill_node(leader)
    new_leader = wait_until(lambda: (name := client.get_status().leader) != leader and name)
    expect(page.locator("#summary")).to_contain_text(f"Ready replicas2 / 3led by {new_leader}")
    write_hour(root, 3)
    version = de_client.wait_for_retrain(retrain_id).version
    expect_cells(page, "de", "published", f"v{version}", "hour-3", age, "paused", "0")
    expect_cells(page, "default", *default_cells)
    expect(page.locator("#error")).to_be_empty()
    expect(page.locator(".outdated")).to_have_count(0)

    page.locator("#models").get_by_role("link", name="de", exact=True).click()
    expect(page.locator("#retrain")).to_contain_text(retrain_id)


def test_sampled_and_corrected_click_rates_have_their_own_labels(tmp_path, start_cluster, page):
    write_hour(root := tmp_path / "data", 1)
    columns = build_columns(8000, seed=2)
    write_hour(root, 2, columns | {"label": columns["label"] * (np.arange(8000) % 5 == 0)})
    cluster = start_cluster(root, "--workers=1", "--negative-sampling-rate=0.1", replica_count=1)
    gate = [run_retrain(cluster.client, hour) for hour in (1, 2)][-1].gate
    check = next(check for check in gate.failed_checks if check.measure == "click_rate")
    sampled_rate = gate.overall.click_rate
    corrected_rate = sampled_rate / (sampled_rate + 10 * (1 - sampled_rate))
    assert 0.8 < check.value / corrected_rate < 1.25

    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(page.locator('#gate [data-key="checks"]')).to_contain_text(f"Corrected click rate{check.value:#.4g}")
    table = page.locator('#gate [data-key="gate"]')
    expect(table).to_contain_text("SiteSampled click rateCorrected click rate")
    expect(table).to_contain_text(f"All{sampled_rate:#.3g}{corrected_rate:#.3g}")
