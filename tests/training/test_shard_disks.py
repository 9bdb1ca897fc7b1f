"""Without a root, only a writer's final rows are published, whatever happens to the shards' disks. In memory.

`DiskCluster.check_model` compares every publication with an independent solver on the writer's rows.
"""

import random
from functools import partial

import pytest
from msgspec.structs import replace

from detnewton.control import commands
from tests.training.shard_disks import SHARDS, STANDBY_SHARDS, DiskCluster, Writer


def deliver_late(writer, shard, generator):
    writer.timed_events.append((generator.choice([0.3, 3, 30]), partial(writer.deliver_files, shard)))


def lose_file(writer, shard, generator):
    writer.round_events[generator.randint(1, 2)].append(partial(writer.disks[shard].pop, f"{shard}/1"))


def refill_disk(writer, shard, generator):
    def start_refill():
        writer.disks[shard].clear()
        writer.deliver_files(shard)
        del writer.disks[shard][f"{shard}/0"]
        writer.unmarked_workers |= {shard} if generator.random() < 0.3 else set()

    writer.round_events[generator.randint(1, 2)].append(start_refill)


def correct_file(writer, shard, generator):
    def replace_file():
        writer.create_files(shard, generator.choice([100, 120]), indices=[0])
        writer.deliver_files(shard, has_standby=False)

    writer.round_events[generator.randint(1, 4)].append(replace_file)


def kill_worker(writer, shard, generator):
    writer.round_events[generator.randint(1, 3)].append(partial(writer.dead_workers.add, shard))


def fail_over(writer, shard, generator):
    action = partial(setattr, writer, "is_failover_due", True)
    if generator.random() < 0.5:
        writer.round_events[generator.randint(1, 2)].append(action)
    else:
        writer.timed_events.append((generator.uniform(0.2, 12), action))


FAULTS = [deliver_late, lose_file, refill_disk, correct_file, kill_worker, fail_over]


def start_hour(cluster, hour, faults, generator):
    """`faults` are by shard."""
    writer = cluster.writer
    writer.disks.clear()
    for shard in SHARDS:
        writer.create_files(shard)
        if faults.get(shard) is not deliver_late:
            writer.deliver_files(shard)
        if shard in faults:
            faults[shard](writer, shard, generator)
    cluster.fire_schedule(hour)


def repair_disks(writer):
    writer.dead_workers.clear()
    for shard in SHARDS:
        writer.deliver_files(shard)


def run_follow_up(cluster):
    if cluster.published.model.coverage < 1 or cluster.has_unsealed_files():
        cluster.execute_command(commands.StartFollowUp(cluster.retrain.id))
        cluster.run_attempt()


def assert_complete(cluster):
    assert cluster.retrain.attempt.state == "published" and cluster.published.model.coverage == 1
    assert cluster.state.get_model("default").publication.snapshot == cluster.request.snapshot
    cluster.check_model(cluster.published.model)


def publish_first_hour():
    cluster = DiskCluster(Writer(0))
    start_hour(cluster, 1, {}, None)
    cluster.run_attempt()
    assert_complete(cluster)
    return cluster


def schedule_repair(writer):
    writer.timed_events = [*writer.timed_events, (60, partial(repair_disks, writer))]


@pytest.mark.parametrize("seed", range(24))
def test_every_hour_is_published_with_only_its_final_rows(seed):
    generator, cluster = random.Random(seed), DiskCluster(writer := Writer(seed))
    for hour in range(1, 4):
        shards = generator.sample(SHARDS[:7], generator.randint(0, 4))
        start_hour(cluster, hour, {shard: generator.choice(FAULTS) for shard in shards}, generator)
        schedule_repair(writer)
        cluster.run_attempt()
        assert cluster.retrain.attempt.state == "published", cluster.retrain.attempt.reason
        writer.timed_events, writer.is_failover_due = [], False
        if generator.random() < 0.5:  # The faults persist.
            schedule_repair(writer)
            run_follow_up(cluster)
        writer.timed_events = []
        repair_disks(writer)
        run_follow_up(cluster)
        assert_complete(cluster)

        publication_count, shard = cluster.publication_count, generator.choice(STANDBY_SHARDS)
        if is_corrected := generator.random() < 0.5:
            writer.create_files(shard, indices=[1])
            writer.deliver_files(shard, has_standby=False)
            writer.dead_workers |= {shard} if generator.random() < 0.5 else set()
        cluster.submit_retrain()
        cluster.run_attempt()
        if writer.dead_workers:
            assert cluster.retrain.attempt.interruption == "lower_coverage"
            repair_disks(writer)
            cluster.submit_retrain()
            cluster.run_attempt()
        assert_complete(cluster)
        assert cluster.publication_count == publication_count + is_corrected


def test_follow_up_does_not_declare_lost_rows_complete():
    cluster = publish_first_hour()
    start_hour(cluster, 2, {SHARDS[5]: lose_file}, random.Random(1))
    for round_count in (1, 2):
        cluster.writer.round_events[round_count].append(cluster.list_disks)
    cluster.run_attempt()
    run_follow_up(cluster)
    assert cluster.published.model.coverage < 1


@pytest.mark.parametrize("round_count", range(1, 5))
def test_correction_at_the_close_of_any_round_is_published(round_count):
    cluster = DiskCluster(writer := Writer(0))
    start_hour(cluster, 1, {}, None)
    writer.round_events[round_count] += (
        partial(writer.create_files, SHARDS[5]),
        partial(writer.deliver_files, SHARDS[5]),
    )
    cluster.run_attempt()
    assert_complete(cluster)


def test_request_during_a_retrain_withdraws_the_standbys_copies_of_a_dead_worker():
    cluster, shard = DiskCluster(writer := Writer(0)), STANDBY_SHARDS[0]

    def request_correction():
        writer.dead_workers.add(shard)
        writer.create_files(shard)
        writer.deliver_files(shard, has_standby=False)
        cluster.submit_retrain()

    start_hour(cluster, 1, {}, None)
    writer.round_events[1].append(request_correction)
    cluster.run_attempt()
    assert cluster.published.model.missing_shards == [shard]


def test_repeated_request_does_not_confirm_listings_that_precede_a_later_one():
    cluster = publish_first_hour()
    cluster.submit_retrain()
    retrain, revision = cluster.retrain, cluster.retrain.request_revision
    cluster.submit_retrain()
    content = retrain.id, retrain.attempt.number, retrain.result.content_digest
    cluster.execute_command(commands.RecordContent(*content, revision))
    assert not cluster.retrain.is_finished
    cluster.execute_command(commands.RecordContent(*content, cluster.retrain.request_revision))
    assert cluster.retrain.attempt.version == retrain.result.version and cluster.retrain.is_finished


def start_retrain_with_lost_files(shards):
    cluster = DiskCluster(writer := Writer(0))
    start_hour(cluster, 1, {}, None)
    writer.round_events[1] += (partial(writer.disks[shard].pop, f"{shard}/1") for shard in shards)
    writer.round_events[1].append(cluster.list_disks)
    cluster.run_attempt(timeout=60)
    return cluster


def test_only_a_repeated_request_gives_up_lost_files():
    cluster = start_retrain_with_lost_files(shards := SHARDS[5:9])
    cluster.run_attempt(timeout=60)
    assert not cluster.retrain.is_finished
    for shard in shards:
        del cluster.writer.final_files[f"{shard}/1"]
    cluster.submit_retrain()
    cluster.run_attempt()
    assert_complete(cluster)


@pytest.mark.parametrize("target", [{"model": "other"}, {"publish": False}], ids=["model", "candidate"])
@pytest.mark.parametrize("lost_count", [1, 4])
def test_lost_files_stay_lost_for_the_retrains_before_the_request_that_gives_them_up(lost_count, target):
    cluster = start_retrain_with_lost_files(shards := SHARDS[5 : 5 + lost_count])
    request, writer = cluster.request, cluster.writer
    assert cluster.retrain.is_finished == (lost_count == 1)
    lost_files = {f"{shard}/1": writer.final_files.pop(f"{shard}/1") for shard in shards}
    cluster.request = replace(request, **target)
    cluster.submit_retrain()
    cluster.run_attempt()
    assert cluster.retrain.attempt.state == ("published" if cluster.request.publish else "candidate")
    assert not cluster.retrain.attempt.shard_errors
    assert not cluster.request.publish or cluster.published.model.coverage == 1
    cluster.request = request
    writer.final_files |= lost_files
    if lost_count == 1:
        cluster.execute_command(commands.StartFollowUp(cluster.retrain.id))
    cluster.run_attempt(timeout=60)
    assert cluster.retrain.attempt.shard_errors if lost_count == 1 else not cluster.retrain.is_finished
    [listings] = cluster.state.shard_seals[cluster.retrain.id].listings.values()
    assert all(len(listings[shard].files) == 2 for shard in shards)


def test_late_shards_do_not_use_up_max_rounds():
    cluster = DiskCluster(writer := Writer(0), max_rounds=6)
    start_hour(cluster, 1, {}, None)
    for index in range(2, 12):
        writer.round_events[index] += (
            partial(writer.create_files, SHARDS[index], index, indices=[2]),
            partial(writer.deliver_files, SHARDS[index]),
            cluster.list_disks,
        )
    cluster.run_attempt()
    assert_complete(cluster)


@pytest.mark.parametrize("is_corrected", [False, True])
def test_request_after_a_restore_lowers_the_coverage_only_if_a_shard_was_corrected(is_corrected):
    cluster = DiskCluster(writer := Writer(0))
    for shard in SHARDS:
        writer.create_files(shard)
        writer.deliver_files(shard)
    cluster.fire_schedule(1)
    cluster.run_attempt()
    cluster.state = replace(cluster.state, shard_seals={})  # As after a restore, or an expiry.
    writer.dead_workers.add(SHARDS[-1])
    if is_corrected:
        writer.create_files(SHARDS[0], indices=[0])
        writer.deliver_files(SHARDS[0])
    cluster.submit_retrain()
    cluster.run_attempt()
    assert cluster.retrain.attempt.state == ("published" if is_corrected else "failed")
    assert cluster.publication_count == 1 + is_corrected
