"""Regenerate docs/dashboard.png from a real local cluster. Run from the repository root, with Chromium and etcd:

python -m docs.capture_dashboard
"""

import tempfile
from dataclasses import replace
from pathlib import Path

from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import Layout, ShardSizes, SyntheticSpec
from testing.browser import open_page
from testing.cluster import RunningCluster
from testing.waiting import wait_until

HOUR_COUNT = 8
WORKER_COUNT = 8
SPEC = SyntheticSpec(
    shard_count=24, rows_per_shard=40_000, feature_count=40, site_count=4, layout=Layout.REGIONAL, sizes=ShardSizes.ZIPF
)
# The last hour has lost most of its clicks, so the release gate rejects it.
SNAPSHOTS = {
    f"clicks-{hour:02d}h": replace(SPEC, hour=hour, click_rate=0.002 if hour == HOUR_COUNT - 1 else SPEC.click_rate)
    for hour in range(HOUR_COUNT)
}


def capture_dashboard(directory: Path, output_path: Path) -> None:
    for snapshot, spec in SNAPSHOTS.items():
        write_snapshot(spec, directory / "data" / snapshot)
    options = ["--workers", WORKER_COUNT, "--sites", SPEC.site_count, "--holdout-fraction", 0.05]
    cluster = RunningCluster(directory / "data", directory / "state", *options, replica_count=5)
    try:
        cluster.wait_until_ready()
        *earlier_snapshots, last_snapshot = SNAPSHOTS
        for snapshot in earlier_snapshots:
            status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(snapshot))
            assert status.state == "published", status.reason
        retrain_id = cluster.client.submit_retrain(last_snapshot)
        wait_until(lambda: cluster.client.get_retrain(retrain_id).round_count > 0)
        cluster.kill_node("worker-1")
        status = cluster.client.wait_for_retrain(retrain_id)
        assert status.state == "rejected", status.reason
        with open_page(viewport={"width": 1440, "height": 900}) as page:
            page.goto(f"{cluster.urls[0]}/#token={cluster.reader_token}")
            page.wait_for_selector("#rounds table")
            page.screenshot(path=output_path, full_page=True)
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        capture_dashboard(Path(temporary_directory), Path(__file__).with_name("dashboard.png"))
