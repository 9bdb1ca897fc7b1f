import asyncio
import shutil

import pytest
from msgspec.structs import replace

from detnewton.config.history import HistoryConfig
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS
from detnewton.storage.consensus.store import ValueEquals
from detnewton.storage.errors import CommitRejectedError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.retention import RetainedVersion, find_expired_version
from testing.waiting import wait_until_async
from tests.storage.replicas import FENCE, build_commit, flip_byte

FREQUENT_MAINTENANCE = {"maintenance_interval_seconds": 0.1}


@pytest.mark.parametrize(
    ("ages_in_hours", "expected_version"),
    [([1, 1, 1], 0), ([30, 25, 1], 2), ([30, 30, 30], 2), ([30, 1, 9000, 1], 1)],
)
def test_age_expires_a_prefix_and_never_the_newest_version(tmp_path, ages_in_hours, expected_version):
    versions = [RetainedVersion(index + 1, -age * 3600, set(), "") for index, age in enumerate(ages_in_hours)]
    config = HistoryConfig(record_retention_hours=24)
    assert find_expired_version(versions, VersionIndex(tmp_path).blobs, config, 0) == expected_version


async def test_expiry_keeps_models_and_what_the_newest_version_needs(start_replicas):
    replicas = await start_replicas(record_retention_hours=0, **FREQUENT_MAINTENANCE)
    first = await replicas[0].append_commit(state=RetrainState.PUBLISHED, reference=b"first")
    published = await replicas[0].append_commit(state=RetrainState.PUBLISHED, reference=b"published")
    await replicas[0].append_commit(reference=b"third")
    newest = await replicas[0].append_commit()
    expected_digests = {published.checkpoint_digest, published.reference_digest, *newest.blobs}
    await wait_until_async(lambda: all(replica.list_other_digests() == expected_digests for replica in replicas))
    assert (await replicas[1].log.read_version(1)).decode_summary() == first.summary
    entry = await replicas[0].log.republish_version(1, FENCE)
    assert entry.decode_model().coefficients == first.model.coefficients
    assert (await replicas[2].log.load_resume_state("next")).reference_blob == b"published"


async def append_dependent_commit(replica, input_blob, *, is_stored):
    """Append a candidate's round that depends on `input_blob`, as every round does on its retrain's spec."""
    commit, digest = build_commit(await replica.log.get_next_version()), compute_digest(input_blob)
    blobs = commit.blobs | ({} if is_stored else {digest: input_blob})
    commit = replace(commit, blobs=blobs, dependency_digests=[*commit.dependency_digests, digest])
    await replica.log.append_commit(commit, FENCE, is_candidate=True)
    return commit


async def test_preempted_retrain_resumes_after_its_record_has_expired(start_replicas):
    (replica,) = await start_replicas(1, record_retention_hours=0, **FREQUENT_MAINTENANCE)
    commit = await append_dependent_commit(replica, b"spec", is_stored=False)
    await replica.append_commit(state=RetrainState.PUBLISHED, retrain_id="other")
    await wait_until_async(lambda: not replica.index.blobs.has_blob(commit.record_digest))
    resume = await replica.log.load_resume_state("retrain", is_candidate=True)
    assert resume.checkpoint == commit.blobs[commit.checkpoint_digest]
    assert replica.index.blobs.read_blob(compute_digest(b"spec")) == b"spec"
    await append_dependent_commit(replica, b"spec", is_stored=True)


async def test_retrain_with_a_lost_input_restarts(start_replicas):
    (replica,) = await start_replicas(1)
    await append_dependent_commit(replica, b"spec", is_stored=False)
    replica.index.blobs.get_path(compute_digest(b"spec")).unlink()
    assert (await replica.log.load_resume_state("retrain", is_candidate=True)).checkpoint is None


@pytest.mark.parametrize("cause", ["depends on a blob", "the limit is"])
async def test_commit_that_no_leader_can_save_does_not_end_the_term(start_replicas, monkeypatch, cause):
    (replica,) = await start_replicas(1)
    monkeypatch.setattr("detnewton.storage.replication.majority.MAX_BLOB_BYTES", 5000)
    with pytest.raises(DetnewtonError, match=cause) as error:
        await append_dependent_commit(replica, bytes(5001), is_stored=cause == "depends on a blob")
    assert not isinstance(error.value, UNAVAILABLE_ERRORS)


async def test_size_limit_expires_the_oldest_records_and_a_rebuilt_replica_agrees(start_replicas):
    replicas = await start_replicas(max_record_bytes=35_000, **FREQUENT_MAINTENANCE)
    commits = [await replicas[0].append_commit(record_bytes=10_000) for _ in range(8)]
    expected_digests = {digest for commit in commits[5:] for digest in commit.blobs}
    await wait_until_async(lambda: all(replica.list_other_digests() == expected_digests for replica in replicas))
    await replicas[2].stop()
    shutil.rmtree(replicas[2].data_directory)
    await replicas[2].start()
    await replicas[2].wait_until_complete(8)
    assert replicas[2].history.get_statistics().expired_version == 5
    assert replicas[2].list_other_digests() == expected_digests


async def test_returning_replica_deletes_expired_records_before_it_fetches_others(start_replicas):
    leader, other, returning = await start_replicas(max_record_bytes=35_000, **FREQUENT_MAINTENANCE)
    old_commits = [await leader.append_commit(record_bytes=10_000) for _ in range(3)]
    await returning.wait_until_complete(3)
    await returning.stop()
    for _ in range(4):
        await leader.append_commit(record_bytes=10_000)
    for replica in (leader, other):
        await wait_until_async(lambda replica=replica: replica.history.get_statistics().expired_version == 4)
    held_counts, root_digest = [], leader.index.read_state().head.root_digest

    async def count_old_records(request):
        if request.method == "GET" and "/blobs/" in request.path and not request.path.endswith(root_digest):
            held_counts.append(sum(returning.index.blobs.has_blob(commit.record_digest) for commit in old_commits))

    for replica in (leader, other):
        await wait_until_async(lambda replica=replica: len(replica.list_other_digests()) == 6)
        replica.on_request = count_old_records
    returning.config = replace(returning.config, maintenance_interval_seconds=3600)
    await returning.start()
    await returning.wait_until_complete(7)
    assert set(held_counts) == {0}


async def test_upload_that_ends_after_its_version_is_indexed_or_expired_is_collected(start_replicas):
    (replica,) = await start_replicas(1, record_retention_hours=0, **FREQUENT_MAINTENANCE)
    expired = await replica.append_commit()
    replica.index.blobs.get_path(expired.record_digest).unlink()
    newest = await replica.append_commit()
    await wait_until_async(lambda: replica.list_other_digests() == set(newest.blobs))
    late_blobs = {encoded.digest: [encoded.data] for encoded in map(replica.index.read_entry, (1, 2))}
    replica.index.blobs.write_blobs(late_blobs | {expired.record_digest: [expired.blobs[expired.record_digest]]})
    await wait_until_async(lambda: replica.list_other_digests() == set(newest.blobs))


async def test_blobs_of_a_rejected_commit_are_collected_after_the_timeout(start_replicas):
    replicas = await start_replicas(orphan_timeout_seconds=2, **FREQUENT_MAINTENANCE)
    saved = await replicas[0].append_commit()
    with pytest.raises(CommitRejectedError):
        await replicas[0].log.append_commit(build_commit(2), ValueEquals(FENCE.key, b"superseded"))
    await wait_until_async(lambda: all(replica.list_other_digests() == set(saved.blobs) for replica in replicas))


async def test_commit_whose_blobs_were_collected_in_flight_sends_them_again(start_replicas):
    replicas = await start_replicas(orphan_timeout_seconds=2, **FREQUENT_MAINTENANCE)
    commit = build_commit(1)
    is_paused, may_resume = asyncio.Event(), asyncio.Event()

    async def pause_transaction(send_request):
        replicas[0].store.on_transaction = None
        is_paused.set()
        await may_resume.wait()
        return await send_request()

    replicas[0].store.on_transaction = pause_transaction
    append = asyncio.create_task(replicas[0].log.append_commit(commit, FENCE))
    await is_paused.wait()
    await wait_until_async(lambda: not any(replica.list_other_digests() for replica in replicas))
    may_resume.set()
    await append
    assert sum(replica.has_blobs(commit) for replica in replicas) >= 2


async def test_commit_that_outlasts_many_passes_is_not_collected(start_replicas):
    replicas = await start_replicas(**FREQUENT_MAINTENANCE)
    results = []

    async def delay_transaction(send_request):
        replicas[0].store.on_transaction = None
        await asyncio.sleep(10 * FREQUENT_MAINTENANCE["maintenance_interval_seconds"])
        results.append(await send_request())
        return results[0]

    replicas[0].store.on_transaction = delay_transaction
    await replicas[0].append_commit()
    assert results[0] is not None


async def test_blobs_of_a_rejected_commit_are_collected_once_a_later_version_is_saved(start_replicas):
    (replica,) = await start_replicas(1, **FREQUENT_MAINTENANCE)
    rejected = build_commit(1, seed=1)
    with pytest.raises(CommitRejectedError):
        await replica.log.append_commit(rejected, ValueEquals(FENCE.key, b"superseded"))
    assert replica.has_blobs(rejected)
    saved = []
    async with asyncio.timeout(60):
        while replica.index.blobs.has_blob(rejected.record_digest):
            saved.append(await replica.append_commit())
    assert all(map(replica.has_blobs, saved))


@pytest.mark.parametrize(
    ("content", "lost_race_count"), [(b"detnewton-document 1\nsuperseded" * 2, 0), (b"orphan", 0), (b"orphan", 7)]
)
async def test_corrupt_unneeded_blob_is_deleted_after_the_scrub(start_replicas, content, lost_race_count):
    """No peer has it. Commits precede the collector's first `lost_race_count` transactions."""
    leader, damaged, _ = await start_replicas(maintenance_interval_seconds=3600)
    commits, digest = [await leader.append_commit()], compute_digest(content)
    await damaged.wait_until_complete(1)
    await damaged.stop()
    damaged.index.blobs.write_blobs({digest: [content]})
    flip_byte(damaged.index.blobs.get_path(digest))

    async def commit_first(send_request):
        if len(commits) <= lost_race_count:
            commits.append(await leader.append_commit())
        return await send_request()

    damaged.store.on_transaction = commit_first
    await damaged.start()
    await wait_until_async(lambda: not damaged.index.blobs.has_blob(digest))
    await wait_until_async(lambda: all(map(damaged.has_blobs, commits)))
    assert len(commits) == 1 + lost_race_count
