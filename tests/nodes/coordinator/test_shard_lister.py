"""Which designated workers the leader asks for listings, and which of their answers it seals."""

import asyncio

import pytest

from detnewton.formats.settings import TimingSettings
from detnewton.formats.shard_listings import ShardListing, ShardSeal
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.nodes.coordinator.inputs.shard_listings import ShardLister
from detnewton.training.retrain.messages import ListingReport, WorkerIdentity

CATALOG = SnapshotManifest.from_shards("hour", [ShardExpectation(age=0, shard=name) for name in "ab"], digest="digest")


def build_files(shard, *names):
    return [FileEntry(0, shard, f"{shard}/{name}", 1, False, "1") for name in names]


class Workers:
    """`answers` has each worker's successive listings, of which the last repeats. None stands for a lost request."""

    def __init__(self, **answers):
        self.answers, self.requests = answers, []
        self.identities = [WorkerIdentity(name, "site", name[0]) for name in answers]
        self.lister = ShardLister(lambda: self.identities, self._answer_request, TimingSettings())

    async def list_shards(self, seal=None):
        return (await self.lister.list_shards([CATALOG], (), seal, self.answers.keys()))["hour"]

    def _answer_request(self, request):
        self.requests.append(request.worker)
        answers = self.answers[request.worker]
        if (files := answers.pop(0) if len(answers) > 1 else answers[0]) is not None:
            report = ListingReport(request.worker, request.listing_id, {"hour": files})
            asyncio.get_running_loop().call_soon(self.lister.handle_report, report)


async def test_row_that_moves_between_two_answers_is_not_sealed_twice():
    workers = Workers(a=[build_files("a", "0", "moved"), build_files("a", "0")], b=[build_files("b", "0", "moved")])
    assert await workers.list_shards() == {"b": ShardListing("b", build_files("b", "0", "moved"))}


async def test_unchanged_shards_are_listed_once_and_standbys_never():
    workers = Workers(a=[build_files("a", "0")], b=[build_files("b", "0")], a_standby=[build_files("a", "1")])
    listings = await workers.list_shards()
    assert listings.keys() == {"a", "b"} and sorted(workers.requests) == ["a", "a", "b", "b"]
    workers.requests.clear()
    seal = ShardSeal(attempt_number=1, request_revision=1, listings={"digest": listings})
    assert await workers.list_shards(seal) == listings and sorted(workers.requests) == ["a", "b"]


async def test_lost_request_is_repeated():
    assert await Workers(a=[None, build_files("a", "0")]).list_shards() == {
        "a": ShardListing("a", build_files("a", "0"))
    }


async def test_worker_that_disconnects_is_no_longer_awaited():
    workers = Workers(a=[build_files("a", "0")], b=[None])
    asyncio.get_running_loop().call_soon(workers.identities.pop)
    assert (await workers.list_shards()).keys() == {"a"}


@pytest.mark.parametrize("file", [*build_files("b", "0"), FileEntry(0, "a", "a/1", 1, False, "1", fingerprint="1:a")])
async def test_worker_states_neither_another_shards_file_nor_a_producers_hash(file):
    listings = await Workers(a=[[*build_files("a", "0"), file]]).list_shards()
    assert listings == {"a": ShardListing("a", build_files("a", "0"))}
