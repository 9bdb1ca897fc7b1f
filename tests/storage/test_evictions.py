"""The archive's rules for an evicted replica."""

import pytest

from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.replication.recovery import copy_from_peers


@pytest.mark.parametrize("informed_index", [0, 1])
async def test_evicted_replica_completes_no_majority_until_its_readmission(start_replicas, informed_index):
    """The leader need not know of the eviction, if another member of the majority does."""
    leader, _, evicted, *others = replicas = await start_replicas(5)
    for replica in others:
        await replica.stop()
    await replicas[informed_index].history._local.record_evictions({evicted.name: 7})
    with pytest.raises(HistoryUnavailableError, match=f"replica {evicted.name} is evicted"):
        await leader.append_commit()

    await replicas[informed_index].history._local.record_evictions({})
    assert evicted.has_blobs(await leader.append_commit())


@pytest.mark.parametrize(("own_id", "proven_id"), [(None, 7), (6, 7), (7, None)])
async def test_catch_up_omits_a_replica_only_if_a_majority_records_its_current_eviction(
    start_replicas, own_id, proven_id
):
    other, restarted, evicted = await start_replicas()
    await evicted.stop()
    await other.history._local.record_evictions({evicted.name: 7})

    async def catch_up(own_id, proven_id):
        await restarted.history._local.record_evictions({evicted.name: own_id} if own_id else {})
        await restarted.stop()
        await restarted.serve_routes()
        proven_ids = {evicted.name: proven_id} if proven_id else {}
        await copy_from_peers(restarted.history._archive, lambda: None, proven_ids, is_forced=False)

    with pytest.raises(HistoryUnavailableError, match="waiting to copy the archive"):
        await catch_up(own_id, proven_id)
    await catch_up(7, 7)
