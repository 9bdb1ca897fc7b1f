"""A leader refuses a write only while its term is current."""

from types import SimpleNamespace

import pytest

from detnewton.api import ErrorCode
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.http.forwarding import _run_handler
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS
from detnewton.storage.consensus.store import ValueEquals
from tests.nodes.coordinator.idle_leader import run_replica


async def test_deposed_leader_is_unavailable_instead_of_refusing(deployment):
    async def refuse_write(_call, _term):
        raise ApiError(ErrorCode.CONFLICT, "the revision is unknown")

    async with run_replica(deployment.config) as replica:
        term = replica.leader.term
        with pytest.raises(ApiError, match="the revision is unknown"):
            await _run_handler(SimpleNamespace(), refuse_write, term)
        term._fence = ValueEquals(term.fence.key, b"the record of an earlier epoch")
        with pytest.raises(UNAVAILABLE_ERRORS):
            await _run_handler(SimpleNamespace(), refuse_write, term)
