import re
import shlex

from playwright.sync_api import expect

from testing.shards import build_columns, write_columns

SHARD = "<img src=x onerror=alert(1)>"
FEATURE = "<script>alert(2)</script>"
SNAPSHOT = "<b>hour&amp;\"1'`$x`"


def write_snapshot(directory, seed):
    for index, shard in enumerate([SHARD, "plain-1", "plain-2"]):
        columns = build_columns(seed=(seed, index))
        write_columns(directory / f"{shard}.parquet", {FEATURE: columns.pop("x0")} | columns)


def test_dashboard_follows_retrains_and_shows_names_as_text(tmp_path, start_cluster, page):
    write_snapshot(tmp_path / "data" / SNAPSHOT, seed=0)
    write_snapshot(tmp_path / "data" / "hour-2", seed=1)
    cluster = start_cluster(tmp_path / "data", "--sites", 2, replica_count=1)
    requests = []
    page.on("request", lambda request: requests.append(request))
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(page.locator("#retrain")).to_have_text("No retrain has been submitted.")

    first = cluster.client.wait_for_retrain(cluster.client.submit_retrain(SNAPSHOT))
    expect(page.locator("#retrain .badge").first).to_have_text("published")
    expect(page.locator("#summary .tile").first).to_have_text(f"Model in servicev{first.version}{SNAPSHOT}")
    expect(page.locator("#rounds tbody tr")).to_have_count(first.round_count)
    expect(page.locator("#rounds tbody tr").first).to_contain_text(f"{first.rounds[-1].loss:.9f}")
    expect(page.locator("#convergence circle")).to_have_count(sum(r.gap_estimate is not None for r in first.rounds))
    expect(page.locator("#gate")).to_contain_text(f"{first.gate.overall.candidate.log_loss:.5f}")
    expect(page.locator("#workers")).to_contain_text(SHARD)
    expect(page.locator("#coefficients")).to_contain_text(FEATURE)

    cluster.kill_node(SHARD)
    retrain_id = cluster.client.submit_retrain("hour-2", allow_older=True)
    expect(page.locator("#retrain .badge").first).to_have_text("delayed")
    expect(page.locator("#retrain")).to_contain_text(SHARD)
    page.locator("#retrains").get_by_role("link", name=SNAPSHOT).click()
    expect(page.locator("#retrain strong")).to_have_text(SNAPSHOT)
    expect(page.locator("#problems")).to_contain_text("The retrain of hour-2 is stuck.")
    expect(page.locator("#problems")).to_contain_text(SHARD)

    cluster.client.cancel_retrain(retrain_id)
    cluster.restart_node(SHARD)
    assert cluster.client.wait_for_retrain(cluster.client.submit_retrain(SNAPSHOT, weight="absent")).state == "failed"
    expect(page.locator("#problems code").first).to_have_text(
        shlex.join(["detnewton", "retrain", "--weight=absent", SNAPSHOT])
    )

    assert page.locator("main img, main script, main b").count() == 0
    assert cluster.reader_token not in page.url
    assert cluster.reader_token not in "".join(path.read_text() for path in cluster.state_directory.rglob("*.log"))
    for request in requests:
        assert request.method == "GET"
        assert request.url.startswith(f"{cluster.urls[0]}/")
        assert cluster.reader_token not in request.url.partition("#")[0]


def test_sign_in_and_replica_failures(tmp_path, start_cluster, page):
    write_snapshot(tmp_path / "data" / "hour-1", seed=0)
    cluster = start_cluster(tmp_path / "data")
    response = page.goto(cluster.urls[0])
    assert "default-src 'none'; script-src 'self';" in response.headers["content-security-policy"]
    page.get_by_label("Reader token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#error")).to_have_text("The token was refused.")
    expect(page.locator("main")).to_be_hidden()

    page.get_by_label("Reader token").fill(cluster.reader_token)
    page.keyboard.press("Enter")
    expect(page.locator("#summary")).to_contain_text("Ready replicas3 / 3")
    page.reload()
    cluster.kill_node("plain-1")
    # After 3 s, every replica has read the saved workers.
    expect(page.locator("#workers")).to_contain_text(re.compile(r"disconnected for ([3-9]|\d\d) s"))
    cluster.kill_node("replica-2")
    expect(page.locator("#summary")).to_contain_text("Ready replicas2 / 3")
    expect(page.locator("#replicas tbody tr").last).to_contain_text("unreachable")
    expect(page.locator("#problems")).to_contain_text("2 of 3 replicas are ready. The cluster can lose no more.")

    cluster.kill_node("replica-0")
    expect(page.locator("#error")).to_contain_text("Replica replica-0 cannot be reached. This page is out of date")
    expect(page.locator("#error a")).to_have_text(["replica-1"])
    page.locator("#error a").click()
    page.wait_for_url(f"{cluster.urls[1]}/")
    page.get_by_label("Reader token").fill(cluster.reader_token)
    page.keyboard.press("Enter")
    expect(page.locator("#error")).to_contain_text("Replica replica-1 is not ready")
    expect(page.locator("#problems")).to_contain_text("replica-1 reaches no ready majority")
    expect(page.locator("#sites")).to_contain_text("degraded2 / 3")

    page.route("**/v1/status", lambda route: route.fulfill(status=502, content_type="text/html", body="<h1>Bad</h1>"))
    expect(page.locator("#error")).to_contain_text("is behind a server that answered with status 502")

    page.get_by_role("button", name="Sign out").click()
    assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
