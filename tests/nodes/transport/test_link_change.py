"""Which request survives a change of the link in use."""

from types import SimpleNamespace

import pytest

from detnewton.nodes.transport.uplink import _discard_older_state
from tests.network_faults.harness import build_request


def build_link(round_number, allocation_number):
    allocations = {"worker": SimpleNamespace(number=allocation_number)}
    return SimpleNamespace(request=build_request(round_number=round_number), allocations=allocations)


@pytest.mark.parametrize(("allocation_number", "is_kept"), [(4, False), (5, False), (6, True)])
def test_lower_round_number_is_kept_only_after_a_newer_allocation(allocation_number, is_kept):
    _discard_older_state(link := build_link(0, allocation_number), build_link(3, 5))
    assert (link.request is not None) == is_kept
