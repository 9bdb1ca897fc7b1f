"""A replay on workers' disks, whose shard is replaced by a directory that was staged before the request. In memory."""

import pytest
from msgspec.structs import replace

from detnewton.formats.catalog import Catalog
from detnewton.formats.registrations import RegistrationContext, RequestedCycle, ShardRegistration, SnapshotRegistration
from detnewton.formats.splits import FileEntry
from detnewton.training.scheduler.registry import ShardRegistry
from testing.known_issues import check_expectation, expect_known_issue

MIDNIGHT = 20_000 * 86400
CATALOG = Catalog(snapshot="hour-00", shards=[], digest="catalog")


def compute_time_ns(hour):
    return (MIDNIGHT + 3600 * hour) * 10**9


def build_context(request_hour, request_revision=1):
    cycle = RequestedCycle("hour-00", "hour-%H", MIDNIGHT, MIDNIGHT + 3600 * request_hour)
    return RegistrationContext(request_revision=request_revision, queue_position=1, requested_cycle=cycle)


def build_files(hour):
    """A rename of their directory keeps both of their times."""
    return [FileEntry(0, "s", "s/0", 100, True, str(compute_time_ns(hour)), change_time_ns=compute_time_ns(hour))]


def register_first_hour(context):
    registry = ShardRegistry(CATALOG, None, context)
    listing = ShardRegistration("s", "listing", {"s/0": "paged:100:a"}, write_time_ns=compute_time_ns(1))
    registry.record_listing("s", build_files(1), listing, lambda paths: False)
    return registry


def is_blocked(registry, hour):
    return registry.is_next_cycle("s", compute_time_ns(hour), build_files(hour))


@pytest.mark.parametrize(("hour", "expected"), [(1, False), (2, False), (25, True), (100, True)])
def test_shard_that_was_registered_after_the_request_takes_only_files_of_its_own_cycle(hour, expected):
    assert is_blocked(register_first_hour(build_context(200)), hour) == expected


def test_repeated_request_declares_the_renamed_directory_a_correction():
    registry = register_first_hour(build_context(200))
    registry.context = replace(registry.context, requested_cycle=build_context(201).requested_cycle)
    assert not is_blocked(registry, 25)


def test_listing_that_may_precede_a_joined_request_does_not_block_its_correction():
    assert not is_blocked(register_first_hour(build_context(201, request_revision=2)), 25)


def test_request_declares_a_correction_of_a_stored_registration():
    stored = SnapshotRegistration("hour-00", "catalog", register_first_hour(build_context(2)).registrations)
    assert not is_blocked(ShardRegistry(CATALOG, stored, build_context(200)), 25)


@expect_known_issue("a stored registration does not show whether its listing followed the request")
def test_new_leader_leaves_a_directory_that_is_renamed_after_the_request():
    context = build_context(200)
    stored = SnapshotRegistration("hour-00", "catalog", register_first_hour(context).registrations)
    check_expectation(is_blocked(ShardRegistry(CATALOG, stored, context), 25), "the shard counts as a correction")
