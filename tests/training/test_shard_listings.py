"""A shard that neither the root nor a manifest lists has the files that its designated worker lists. In memory."""

import random

import pytest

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
BEYOND_TIMEOUTS = 3 * TIMING.straggler_timeout_seconds


def seal_shard(**options):
    retrain = PrivateDiskRetrain(**options)
    for name in ("s", "standby"):
        retrain.set_files(name, CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby")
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


def test_pool_never_defines_a_shard():
    retrain = PrivateDiskRetrain(is_upper_bound=False)
    retrain.set_files("pool", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "manifest --write" in retrain.get_error()


def test_only_a_marked_listing_is_sealed():
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", CURRENT, is_marked=False)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "no _SUCCESS marker" in retrain.get_error()
    assert list(retrain.stored.listings["catalog"]) == ["large"]
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers() == build_readers("s", "standby")


def test_source_needs_no_hash_and_a_standby_supplies_only_hashed_files():
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", CURRENT, reported={})
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers() == build_readers("s")
    retrain.set_files("s", CURRENT, reported=FIRST)
    retrain.advance_time()
    retrain.disconnect_worker("s")
    assert retrain.get_readers(30) == {"s/new-0": ["standby"], "s/new-1": []}
    assert "has not reported its files' hashes" in retrain.get_error()


def test_hash_of_a_replaced_file_does_not_verify_a_copy_of_the_sealed_one():
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", CURRENT, reported={})
    retrain.advance_time()
    for name in ("s", "standby"):
        retrain.set_files(name, CORRECTED, is_marked=False)
    assert retrain.get_readers(30) == {"s/new-0": ["s", "standby"], "s/new-1": []}


@pytest.mark.parametrize("files", [STALE, FIRST, CORRECTED, CURRENT | STALE, {}])
def test_standby_supplies_only_the_files_that_match(files):
    retrain = seal_shard()
    retrain.set_files("standby", files)
    assert all("s" in names for names in retrain.get_readers().values())
    retrain.disconnect_worker("s")
    expected = {path: ["standby"] * (files.get(path) == CURRENT[path]) for path in CURRENT}
    assert retrain.get_readers() == expected and not retrain.machine.is_finished


def test_credential_with_a_designation_lists_under_any_name_unless_there_are_two():
    retrain = PrivateDiskRetrain()
    retrain.connect_worker("machine", has_designation=True)
    retrain.set_files("machine", CURRENT)
    retrain.set_files("standby", {})
    assert retrain.get_readers() == build_readers("machine")
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers(30) == build_readers() and "both designated" in retrain.get_error()
    retrain.disconnect_worker("machine")
    assert retrain.get_readers(30) == build_readers("s")


@pytest.mark.parametrize(("catalog_digest", "expected"), [("catalog", build_readers("standby")), ("other", {})])
def test_stored_seal_lets_a_standby_replace_a_dead_worker(catalog_digest, expected):
    retrain = PrivateDiskRetrain(seal_shard().stored, catalog_digest=catalog_digest)
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == expected


@pytest.mark.parametrize("context", [LATER_REQUEST, LATER_DUE_TIME])
@pytest.mark.parametrize("is_connected", [False, True], ids=["dead", "slow"])
def test_listing_from_before_the_request_verifies_no_copy(context, is_connected):
    retrain = PrivateDiskRetrain(seal_shard().stored, context=context)
    if is_connected:
        retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {} and "manifest --write" in retrain.get_error()
    retrain.set_files("s", CORRECTED, reported={})
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]}
    retrain.set_files("s", CORRECTED)
    assert retrain.get_readers() == {"s/new-0": ["s", "standby"], "s/new-1": ["s"]}


def test_hung_designated_worker_does_not_block_a_seal_since_the_request():
    retrain = PrivateDiskRetrain(seal_shard().stored)
    retrain.connect_worker("s")
    retrain.set_files("standby", CURRENT)
    assert retrain.get_readers(6) == build_readers("standby")


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("is_same_machine", [False, True])
def test_standby_replaces_a_primary_whose_new_disk_is_empty(is_same_machine, is_marked):
    retrain = seal_shard() if is_same_machine else PrivateDiskRetrain(seal_shard().stored)
    retrain.set_files("standby", CURRENT)
    retrain.set_files("s", {}, is_marked=is_marked)
    assert retrain.get_readers() == build_readers("standby")


@pytest.mark.parametrize("context", [REQUEST, LATER_DUE_TIME, LATER_REQUEST])
def test_deleted_file_stays_in_its_shard_until_an_operators_next_request(context):
    retrain = seal_shard()
    retrain.set_files("s", FIRST)
    assert retrain.get_readers()["s/new-1"] == ["standby"]
    retrain.disconnect_worker("standby")
    assert retrain.get_readers(30) == {"s/new-0": ["s"], "s/new-1": []}
    retrain = PrivateDiskRetrain(retrain.stored, context=context, disks={"s": FIRST})
    assert retrain.get_readers() == {"s/new-0": ["s"]} | ({} if context is LATER_REQUEST else {"s/new-1": []})


def test_disk_in_the_middle_of_a_refill_does_not_define_a_shorter_shard():
    retrain = seal_shard()
    retrain.set_files("s", FIRST, change_time=1)
    assert retrain.get_readers(30) == {"s/new-0": ["s", "standby"], "s/new-1": []}
    assert "s/new-1 was deleted" in retrain.get_error()
    retrain.set_files("s", CURRENT, change_time=1)
    assert retrain.get_readers() == build_readers("s", "standby")


@pytest.mark.parametrize("repair", [("s", CURRENT), ("standby", FIRST)], ids=["restored", "deleted"])
def test_request_does_not_accept_a_shorter_shard_while_a_standby_has_the_absent_file(repair):
    retrain = PrivateDiskRetrain(seal_shard().stored, context=LATER_REQUEST, disks={"s": FIRST, "standby": CURRENT})
    assert retrain.get_readers(30) == {"s/new-0": []} and "delete that copy too" in retrain.get_error()
    retrain.set_files(*repair)
    assert retrain.get_readers() == {path: ["s", "standby"] for path in repair[1]}


def test_file_that_keeps_its_name_size_and_time_in_another_shard_has_moved():
    retrain, large_files = seal_shard(), LARGE | {"large/new-1": CURRENT["s/new-1"]}
    retrain.set_files("s", FIRST)
    retrain.set_files("large", large_files)
    assert retrain.get_readers(4, prefix="") == {path: ["large"] for path in large_files} | {
        "s/new-0": ["s", "standby"]
    }


def test_deleted_file_has_no_reader_once_a_late_shard_is_sealed():
    """Its rows may have moved to that shard."""
    retrain = seal_shard(large_files=None, is_large_exact=False)
    retrain.set_files("s", FIRST)
    retrain.advance_time()
    retrain.set_files("large", LARGE)
    assert retrain.get_readers(BEYOND_TIMEOUTS) == {"s/new-0": ["s", "standby"], "s/new-1": []}


@pytest.mark.parametrize("large_files", [LARGE, None], ids=["changed", "late"])
@pytest.mark.parametrize("fault", ["dead", "paused", "emptied", "unmarked"])
def test_shard_that_is_not_listed_again_is_missing_once_another_has_new_files(fault, large_files):
    retrain = seal_shard(large_files=large_files)
    if fault == "dead":
        retrain.disconnect_worker("s")
    elif fault == "paused":
        retrain.paused_workers.add("s")
    else:
        retrain.set_files("s", {} if fault == "emptied" else CURRENT, is_marked=fault != "unmarked")
    retrain.set_files("large", COMPACTED)
    expected = build_readers() if fault == "emptied" else {}
    assert retrain.get_readers(BEYOND_TIMEOUTS) == expected

    successor = PrivateDiskRetrain(retrain.stored, COMPACTED)
    successor.set_files("standby", CURRENT)
    assert successor.get_readers() == expected

    retrain.paused_workers.clear()
    retrain.set_files("s", CURRENT)
    assert retrain.get_readers(10) == build_readers("s", "standby")


def test_exact_sizes_let_a_standby_keep_a_shard_while_another_is_sealed():
    retrain = seal_shard(large_files=None, is_upper_bound=False)
    retrain.disconnect_worker("s")
    retrain.set_files("large", LARGE)
    assert retrain.get_readers(10, prefix="") == build_readers("standby") | {"large/0": ["large"]}


def test_frozen_standby_is_not_awaited():
    retrain = seal_shard()
    retrain.paused_workers.add("standby")
    retrain.set_files("large", COMPACTED)
    assert retrain.get_readers() == build_readers("s", "standby")


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("first_name", ["s", "large"])
def test_moved_file_is_read_once_whichever_disk_is_listed_first(first_name, is_rewritten):
    """Under its old path, the file is missing data, which no standby may supply."""
    large_files = COMPACTED if is_rewritten else LARGE | {"large/moved": CURRENT["s/new-1"]}
    retrain, disks = seal_shard(), {"s": FIRST, "large": large_files}
    for name, files in disks.items():
        retrain.set_files(name, files, is_listed=name == first_name)
    retrain.advance_time()
    retrain.set_files("large", large_files)
    expected = {path: ["large"] for path in large_files} | {"s/new-0": ["s", "standby"], "s/new-1": []}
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
            retrain.disconnect_worker(name)
        elif action == "pause":
            retrain.paused_workers ^= {name}
        elif name not in retrain.paused_workers:
            retrain.set_files(name, disks[name], change_time=move_count)
        if supervisor := retrain.advance_time(generator.choice([0.5, 3, 20])):
            files = supervisor.table.tables[0].list_files()
            lost_paths = {file.path for file in files if not file.version}
            assert not any(retrain.get_readers(0, prefix="")[path] for path in lost_paths)
            paths = [file.path.split("/") for file in files if file.version]
            if len({shard for shard, _ in paths}) == 2:
                assert sorted("".join(rows for _, rows in paths)) == list(owners)
                checked_count += 1
    assert checked_count
