"""Open bugs of the archive."""

import shutil

from detnewton.formats.reports import RetrainState
from detnewton.storage.backup import history_copy
from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.errors import HistoryUnavailableError
from testing.known_issues import check_expectation, expect_known_issue
from tests.storage.replicas import FENCE, flip_byte, publish_versions, read_documents


@expect_known_issue("release 0.5.0 gave both restores one final cluster_id")
async def test_empty_replica_copies_nothing_from_another_restore_by_release_0_5(start_replicas, tmp_path, monkeypatch):
    monkeypatch.setattr(history_copy, "PROVISIONAL_SUFFIX", "")  # As in that release.
    [original] = await start_replicas(1)
    await original.append_commit(state=RetrainState.PUBLISHED)
    await original.log.save_documents({"queue": b"original"}, FENCE)
    create_backup(original.data_directory, tmp_path / "backup")
    for directory in "first/replica-0", *(f"second/replica-{index}" for index in range(5)):
        restore_backup(tmp_path / "backup", tmp_path / directory, 0)
    [abandoned] = await start_replicas(1, name="first")
    for seed in range(3):
        await abandoned.append_commit(state=RetrainState.PUBLISHED, seed=seed)
    old, emptied, current, *_ = await start_replicas(5, name="second")
    await current.log.save_documents({"queue": b"second"}, FENCE)
    for replica in abandoned, old, emptied:
        await replica.stop()
    for replica in old, emptied:
        shutil.rmtree(replica.data_directory)
    shutil.copytree(abandoned.data_directory, old.data_directory)

    await old.serve_routes()
    await emptied.serve_routes()
    await emptied.history.catch_up()

    version = emptied.index.read_state().version
    check_expectation(version == 1, version)


@expect_known_issue("a document has one copy on each replica")
async def test_single_replica_starts_with_a_corrupt_document(start_replicas):
    [replica] = await start_replicas(1)
    await replica.append_commit(state=RetrainState.PUBLISHED)
    await replica.log.save_documents({"workers": b"names", "queue": b"retrain"}, FENCE)
    await replica.stop()
    root = replica.index.read_root(replica.index.read_state().head)
    flip_byte(replica.index.blobs.get_path(root.documents["workers"]))

    await replica.start()
    try:
        documents = await read_documents(replica)
    except HistoryUnavailableError as error:
        documents = {"error": str(error)}
    check_expectation(documents.get("queue") == b"retrain", documents)


@expect_known_issue("the catch-up copies every entry")
async def test_work_before_an_emptied_replica_is_ready_does_not_grow_with_the_history(start_replicas):
    leader, other, emptied = await start_replicas()
    copied_counts = {}
    for version_count in (5, 50):
        await publish_versions(leader, version_count - leader.history.get_statistics().version)
        for replica in (other, emptied):
            await replica.wait_until_complete(version_count)
        await emptied.stop()
        shutil.rmtree(emptied.data_directory)
        await emptied.serve_routes()
        await emptied.history.catch_up()
        copied_counts[version_count] = len(list(emptied.index.versions_path.iterdir()))
        await emptied.open_log()
    check_expectation(copied_counts[50] <= 2 * copied_counts[5], copied_counts)
