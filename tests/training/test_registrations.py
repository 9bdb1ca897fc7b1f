"""A shard that neither the root nor a manifest lists has the files that its designated worker registers. In memory."""

import random

import pytest
from msgspec.structs import replace

from detnewton.training.scheduler.messages import ShardFingerprints
from tests.training.private_disks import (
    CURRENT,
    FIRST,
    LARGE,
    LATER_DUE_TIME,
    LATER_REQUEST,
    REQUEST,
    STALE,
    TIMING,
    PrivateDiskRetrain,
)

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
    retrain = PrivateDiskRetrain(register_shard().stored, context=LATER_REQUEST)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {}
    retrain.set_files("s", CORRECTED, report=UNHASHED)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "s" not in retrain.stored["hour"].shards
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]}


@pytest.mark.parametrize("context", [LATER_REQUEST, LATER_DUE_TIME])
def test_registration_from_before_the_request_verifies_no_copy(context):
    retrain = PrivateDiskRetrain(register_shard().stored, context=context)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and not retrain.list_awaited_names()
    assert "worker 's'" in retrain.get_error() and "manifest --write" in retrain.get_error()
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]} and not retrain.list_awaited_names()


def test_hung_designated_worker_does_not_block_a_registration_since_the_request():
    retrain = PrivateDiskRetrain(register_shard().stored)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(6) == build_readers("standby") and not retrain.list_awaited_names()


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


@pytest.mark.parametrize("context", [REQUEST, LATER_DUE_TIME, LATER_REQUEST])
def test_lost_file_stays_in_its_list_until_an_operators_next_request(context):
    retrain = register_shard()
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": []}
    retrain = PrivateDiskRetrain(retrain.stored, context=context)
    retrain.set_files("s", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s"]} | ({} if context is LATER_REQUEST else {"s/new-1": []})


def test_lost_file_stays_in_its_list_when_a_late_shard_registers():
    retrain = register_shard(large_files=None, is_large_exact=False)
    retrain.set_files("s", FIRST)
    retrain.advance_time()
    retrain.set_files("large", LARGE)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {"s/new-0": ["s", "standby"], "s/new-1": []}


@pytest.mark.parametrize("is_standby_slow", [False, True])
def test_refilled_disk_defines_a_shorter_shard_than_its_standby_has_only_after_a_cancellation(is_standby_slow):
    retrain = PrivateDiskRetrain(register_shard().stored, context=LATER_REQUEST)
    retrain.connect_worker("standby")
    retrain.set_files("s", FIRST)
    retrain.advance_time(10 * is_standby_slow)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(30) == {"s/new-0": ["s", "standby"], "s/new-1": []}
    assert "delete that marker" in retrain.get_error() and "cancel the retrain" in retrain.get_error()
    for cancelled_revision, lost_files in ((0, {"s/new-1": []}), (6, {})):
        context = replace(LATER_REQUEST, request_revision=7, cancelled_revision=cancelled_revision)
        successor = PrivateDiskRetrain(retrain.stored, context=context)
        successor.set_files("standby", CURRENT)
        successor.set_files("s", FIRST)
        assert successor.get_readers() == {"s/new-0": ["s", "standby"]} | lost_files


def test_request_gives_up_a_lost_file_once_a_slow_standby_turns_out_to_lack_it():
    retrain = PrivateDiskRetrain(register_shard().stored, context=LATER_REQUEST)
    retrain.connect_worker("standby")
    retrain.set_files("s", FIRST)
    assert retrain.get_readers(6) == {"s/new-0": ["s"], "s/new-1": []}
    retrain.set_files("standby", FIRST)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"]}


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
    expected = build_readers() if fault == "emptied" else {}  # An emptied disk confirms a loss.
    assert retrain.get_readers() == expected or retrain.list_awaited_names() == ["s"]
    assert retrain.get_readers(BEYOND_TIMEOUTS) == expected and not retrain.list_awaited_names()

    successor = PrivateDiskRetrain(retrain.stored, COMPACTED)
    successor.set_files("standby", CURRENT)
    assert successor.get_readers() == expected

    retrain.paused_workers.clear()
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby") and not retrain.list_awaited_names()


def test_frozen_standby_is_not_awaited():
    retrain = register_shard()
    retrain.paused_workers.add("standby")
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == build_readers("s", "standby") and not retrain.list_awaited_names()


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("first_name", ["s", "large"])
def test_moved_file_is_read_once_whichever_disk_is_listed_first(first_name, is_rewritten):
    """Only an equal fingerprint proves a move. Otherwise the file is missing data, which no standby may supply."""
    large_files = COMPACTED if is_rewritten else LARGE | {"large/moved": CURRENT["s/new-1"]}
    retrain, disks = register_shard(), {"s": FIRST, "large": large_files}
    for name, files in disks.items():
        retrain.set_files(name, files, is_listed=name == first_name)
    retrain.advance_time()
    retrain.set_files("large", large_files)
    expected = {path: ["large"] for path in large_files} | {"s/new-0": ["s", "standby"]}
    expected |= {"s/new-1": []} if is_rewritten else {}
    assert retrain.get_readers(4, prefix="") == expected
    retrain.set_files("s", FIRST, is_marked=False)
    assert retrain.get_readers(prefix="") == expected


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


@pytest.mark.parametrize("is_registered", [False, True])
def test_listing_that_is_repeated_to_a_new_leader_does_not_answer_a_joined_request(is_registered):
    stored = register_shard().stored if is_registered else None
    retrain = PrivateDiskRetrain(stored, context=replace(LATER_REQUEST, queue_position=REQUEST.request_revision))
    retrain.paused_workers.add("s")
    for name in ("s", "standby"):
        retrain.set_files(name, CURRENT)
    retrain.advance_time()
    assert retrain.list_awaited_names() == ["s"]
    retrain.members.disconnect_worker("s")
    assert not any(retrain.get_readers(BEYOND_TIMEOUTS).values()) and "s" not in retrain.stored["hour"].shards
    retrain.paused_workers.clear()
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]} and not retrain.list_awaited_names()
