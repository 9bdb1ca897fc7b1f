import pytest
from playwright.sync_api import expect

from tests.support.browser import CHROMIUM_PATH, open_page
from tests.support.shards import build_columns, write_columns

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")

SHARD = "<img src=x onerror=alert(1)>"
FEATURE = "<script>alert(2)</script>"
SNAPSHOT = "<b>hour&amp;\"1'"

expect.set_options(timeout=60_000)


def write_snapshot(directory, seed):
    for index, shard in enumerate([SHARD, "plain-1", "plain-2"]):
        columns = build_columns(seed=(seed, index))
        write_columns(directory / f"{shard}.parquet", {FEATURE: columns.pop("x0")} | columns)


@pytest.fixture
def page():
    """A page that fails the test on a script error, a dialog or a violation of the content security policy."""
    problems = []
    with open_page() as page:
        page.on("pageerror", problems.append)
        page.on("dialog", problems.append)
        page.on("console", lambda item: "Failed to load resource" in item.text or problems.append(item.text))
        yield page
    assert problems == []


def test_dashboard_follows_retrains_and_shows_names_as_text(tmp_path, start_cluster, page):
    write_snapshot(tmp_path / "data" / SNAPSHOT, seed=0)
    write_snapshot(tmp_path / "data" / "hour-2", seed=1)
    cluster = start_cluster(tmp_path / "data", "--sites", 2, replica_count=1)
    requests = []
    page.on("request", lambda request: requests.append(request))
    page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
    expect(page.locator("#retrain")).to_have_text("No retrain has been submitted.")

    first = cluster.client.wait_for_retrain(cluster.client.submit_retrain(SNAPSHOT))
    expect(page.locator("#retrain .badge")).to_have_text("published")
    expect(page.locator("#summary .tile").first).to_have_text(f"Published modelv{first.version}{SNAPSHOT}")
    expect(page.locator("#rounds tbody tr")).to_have_count(first.round_count)
    expect(page.locator("#rounds tbody tr").last).to_contain_text(f"{first.rounds[-1].loss:.9f}")
    expect(page.locator("#convergence circle")).to_have_count(sum(r.gap_estimate is not None for r in first.rounds))
    expect(page.locator("#gate")).to_contain_text(f"{first.gate.overall.candidate.log_loss:.5f}")
    expect(page.locator("#sites tbody tr").first).to_contain_text(SHARD)
    expect(page.locator("#coefficients")).to_contain_text(FEATURE)

    cluster.kill_node(SHARD)
    cluster.client.submit_retrain("hour-2")
    expect(page.locator("#retrain .badge")).to_have_text("delayed")
    expect(page.locator("#retrain")).to_contain_text(SHARD)
    page.get_by_role("link", name=SNAPSHOT).click()
    expect(page.locator("#retrain strong")).to_have_text(SNAPSHOT)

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
    expect(page.locator("#problem")).to_have_text("The token was refused.")
    expect(page.locator("main")).to_be_hidden()

    page.get_by_label("Reader token").fill(cluster.reader_token)
    page.keyboard.press("Enter")
    expect(page.locator("#summary")).to_contain_text("Ready replicas3 / 3")
    page.reload()
    cluster.kill_node("replica-2")
    expect(page.locator("#summary")).to_contain_text("Ready replicas2 / 3")
    expect(page.locator("#replicas tbody tr").last).to_contain_text("unreachable")
    cluster.kill_node("replica-1")
    expect(page.locator("#problem")).to_contain_text("replica-0 is not ready")
    cluster.kill_node("replica-0")
    expect(page.locator("#problem")).to_contain_text("out of date")

    page.get_by_role("button", name="Sign out").click()
    assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
