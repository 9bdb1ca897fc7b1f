"""A designated worker's listing reaches the leader before any assignment."""

import pytest

from detnewton.training.retrain.messages import ListingReport, ListingRequest
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until_async


@pytest.mark.parametrize("has_relay", [False, True])
async def test_listing_is_answered_without_an_assignment(network, tmp_path, has_relay):
    write_snapshot(tmp_path / "disk", {"part/0.parquet": build_columns()})
    replica = await network.start_replica()
    relay_urls = [network.start_relay("relay", [replica.url])[0]] if has_relay else []
    network.start_worker("part", tmp_path / "disk", [] if has_relay else [replica.url], relay_urls)
    await wait_until_async(replica.hub.get_workers)
    replica.hub.send_listing_request(ListingRequest("part", "id", ["hour", "absent"]))
    [report] = await wait_until_async(lambda: replica.get_messages(ListingReport))
    assert {name: [file.path for file in files] for name, files in report.files.items()} == {"hour": ["part/0.parquet"]}
