"""A shard that neither the root nor a manifest lists has the files that its designated worker registers. In memory."""

import random

import pytest

from detnewton.training.scheduler.messages import ShardFingerprints
from tests.training.private_disks import CURRENT, FIRST, LARGE, STALE, TIMING, PrivateDiskRetrain

COMPACTED = LARGE | {"large/compacted": "paged:190:f"}
CORRECTED = CURRENT | {"s/new-1": "paged:100:corrected"}
UNHASHED = ShardFingerprints({})
BEYOND_TIMEOUTS = 3 * TIMING.straggler_timeout_seconds


def register_shard(**options):
    retrain = PrivateDiskRetrain(**options)
    for name in ("s", "standby"):
        retrain.set_files(name, CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby") and not retrain.list_awaited_names()
    return retrain


def build_readers(*names):
    return {path: list(names) for path in CURRENT}


@pytest.mark.parametrize("is_upper_bound", [False, True])
@pytest.mark.parametrize("is_designated_connected", [False, True])
def test_standby_never_defines_a_shard(is_designated_connected, is_upper_bound):
    retrain = PrivateDiskRetrain(is_upper_bound=is_upper_bound)
    if is_designated_connected:
        retrain.connect_worker("s")
    retrain.set_files("standby", STALE)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "designated worker" in retrain.get_error()


@pytest.mark.parametrize(
    "options", [{"is_marked": False}, {"is_repeated": True}, {"report": ShardFingerprints(FIRST)}], ids=str
)
def test_only_a_current_marked_and_hashed_listing_registers(options):
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", CURRENT, **options)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and not retrain.list_awaited_names()
    assert list(retrain.stored["hour"].shards) == ["large"]
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby")


@pytest.mark.parametrize("files", [STALE, FIRST, CORRECTED, CURRENT | STALE, {}])
def test_standby_supplies_only_the_files_that_match(files):
    retrain = register_shard()
    retrain.set_files("standby", files)
    assert all("s" in names for names in retrain.get_readers().values())
    retrain.members.disconnect_worker("s")
    expected = {path: ["standby"] * (files.get(path) == CURRENT[path]) for path in CURRENT}
    assert retrain.get_readers() == expected and not retrain.machine.is_finished


def test_credential_with_a_designation_registers_under_any_name_unless_there_are_two():
    retrain = PrivateDiskRetrain()
    retrain.connect_worker("machine", has_designation=True)
    retrain.set_files("machine", CURRENT)
    retrain.set_files("standby", {})
    assert retrain.get_readers() == build_readers("machine")
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers(30) == build_readers() and "both designated" in retrain.get_error()


@pytest.mark.parametrize(("catalog_digest", "expected"), [("catalog", build_readers("standby")), ("other", {})])
def test_stored_registration_lets_a_standby_replace_a_dead_worker(catalog_digest, expected):
    retrain = PrivateDiskRetrain(register_shard().stored, catalog_digest=catalog_digest)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == expected and not retrain.list_awaited_names()


def test_stored_registration_does_not_hide_a_correction_that_is_listed_or_hashed_slowly():
    retrain = PrivateDiskRetrain(register_shard().stored)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == build_readers()
    retrain.set_files("s", CORRECTED, report=UNHASHED)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "s" not in retrain.stored["hour"].shards
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]}


def test_stored_registration_is_not_used_while_its_worker_may_be_reconnecting():
    retrain = PrivateDiskRetrain(register_shard().stored)
    retrain.set_files("standby", CURRENT)
    assert retrain.advance_time(0.9 * TIMING.disconnect_grace_seconds) is None
    assert retrain.list_awaited_names() == ["s"]
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]} and not retrain.list_awaited_names()


def test_dead_designated_worker_is_awaited_for_the_disconnect_grace_only_if_a_standby_has_copies():
    retrain = PrivateDiskRetrain(register_shard().stored)
    assert retrain.get_readers() == build_readers() and not retrain.list_awaited_names()
    retrain.set_files("standby", CURRENT)
    retrain.advance_time(0.9 * TIMING.disconnect_grace_seconds)
    assert retrain.list_awaited_names() == ["s"]
    assert retrain.get_readers() == build_readers("standby") and not retrain.list_awaited_names()


def test_designated_worker_that_reconnects_without_listing_is_awaited_for_the_straggler_timeout():
    retrain = PrivateDiskRetrain(register_shard().stored)
    retrain.set_files("standby", CURRENT)

    def list_awaited_names_during_reconnection():
        retrain.connect_worker("s")
        retrain.advance_time(8)
        names = retrain.list_awaited_names()
        retrain.members.disconnect_worker("s")
        retrain.advance_time(2)
        return [names, retrain.list_awaited_names()]

    while retrain.now < TIMING.straggler_timeout_seconds - 1:
        assert list_awaited_names_during_reconnection() == [["s"], ["s"]]
    assert list_awaited_names_during_reconnection() == [[], []]
    assert retrain.get_readers() == build_readers("standby")


@pytest.mark.parametrize("is_same_retrain", [False, True])
def test_standby_replaces_a_primary_whose_new_disk_is_empty_unless_it_has_the_marker(is_same_retrain):
    retrain = register_shard() if is_same_retrain else PrivateDiskRetrain(register_shard().stored)
    retrain.set_files("standby", CURRENT)
    retrain.set_files("s", {})
    assert retrain.get_readers() == build_readers()
    assert [
        "delete that marker" in cause for cause in retrain.members.workers["standby"].rejected_copies[0].values()
    ] == [True] * 2
    retrain.set_files("s", {}, is_marked=False)
    assert retrain.get_readers() == build_readers("standby")


def test_file_that_is_lost_during_an_attempt_stays_in_its_list_but_not_in_the_next_ones():
    retrain = register_shard()
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": []}
    retrain = PrivateDiskRetrain(retrain.stored)
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s"]}


def test_loaded_rows_outlast_retention_and_a_failover_before_the_first_round():
    retrain = PrivateDiskRetrain(register_shard().stored)
    retrain.set_files("s", CURRENT, is_repeated=True)
    assert retrain.get_readers() == build_readers("s")


@pytest.mark.parametrize("large_files", [LARGE, None], ids=["changed", "late"])
@pytest.mark.parametrize("fault", ["dead", "paused", "emptied", "unmarked", "repeated"])
def test_unconfirmed_shard_is_missing_once_another_has_new_files(fault, large_files):
    retrain = register_shard(large_files=large_files)
    if fault == "dead":
        retrain.members.disconnect_worker("s")
    elif fault == "paused":
        retrain.paused_workers.add("s")
    else:
        files = {} if fault == "emptied" else CURRENT
        retrain.set_files("s", files, is_marked=fault != "unmarked", is_repeated=fault == "repeated")
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == {} or retrain.list_awaited_names() == ["s"]
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and not retrain.list_awaited_names()

    successor = PrivateDiskRetrain(retrain.stored, COMPACTED)
    successor.set_files("standby", CURRENT)
    assert successor.get_readers() == {}

    retrain.paused_workers.clear()
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby") and not retrain.list_awaited_names()


def test_frozen_standby_is_not_awaited():
    retrain = register_shard()
    retrain.paused_workers.add("standby")
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == build_readers("s", "standby") and not retrain.list_awaited_names()


@pytest.mark.parametrize("first_name", ["s", "large"])
def test_moved_file_is_planned_once_whichever_disk_is_listed_first(first_name):
    retrain, disks = register_shard(), {"s": FIRST, "large": COMPACTED}
    for name, files in disks.items():
        retrain.set_files(name, files, is_listed=name == first_name)
    retrain.advance_time()
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers(prefix="").keys() == (FIRST | COMPACTED).keys()


@pytest.mark.parametrize("seed", range(20))
def test_no_row_counts_twice_under_random_moves_faults_and_failovers(seed):
    """A path names its rows. A move rewrites both shards, and the standbys receive the files at other times."""
    generator, owners = random.Random(seed), dict(zip("abcdef", ["s", "large"] * 3, strict=True))
    retrain, checked_count, move_count = PrivateDiskRetrain(large_files=None), 0, 0

    def build_files(name):
        shard = name.removesuffix("+standby")
        rows = "".join(row for row, owner in owners.items() if owner == shard)
        return {f"{shard}/{path}": f"paged:100:{path}" for path in (rows if seed % 2 else [rows])}

    disks = {name: build_files(name) for name in ("s", "large", "s+standby", "large+standby")}
    for _ in range(150):
        action, name = generator.choice(["move", "kill", "pause", *["list"] * 5]), generator.choice(list(disks))
        if generator.random() < 0.05:
            retrain = PrivateDiskRetrain(retrain.stored, large_files=None)
        elif action == "move":
            owners[generator.choice("cdef")] = generator.choice(["s", "large"])
            move_count += 1
            for other in ("s", "large", name):
                disks[other] = build_files(other)
                retrain.set_files(other, disks[other], is_listed=False, change_time=move_count)
        elif action == "kill":
            retrain.members.disconnect_worker(name)
        elif action == "pause":
            retrain.paused_workers ^= {name}
        elif name not in retrain.paused_workers:
            retrain.set_files(name, disks[name], change_time=move_count)
        supervisor = retrain.advance_time(generator.choice([0.5, 3, 20]))
        if supervisor and not (retrain.members.needs_plan or retrain.list_awaited_names()):
            paths = [path.split("/") for path in supervisor.table.tables[0].file_splits]
            rows = sorted("".join(rows for _, rows in paths))
            if len({shard for shard, _ in paths}) == 2:
                assert rows == list(owners)
                checked_count += 1
    assert checked_count
