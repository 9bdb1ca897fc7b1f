"""What the status reports about a pool under faults, on the virtual clock."""

import pytest

from detnewton.formats.reports import MoveCause
from detnewton.retrain.instructions import CloseRound
from tests.retrain.faults import UnreachableWorkers
from tests.retrain.simulated_worker import FULL_SHARE_BYTES
from tests.retrain.simulation import Faults
from tests.retrain.test_pool import NAMES, VICTIM, assert_complete, run_warm


class DeathAfterFirstRound(Faults):
    has_closed_round = False

    def observe_instruction(self, instruction, now):
        self.has_closed_round |= isinstance(instruction, CloseRound)

    def is_alive(self, worker, now):
        return worker != VICTIM or not self.has_closed_round


def test_takeover_between_rounds_is_listed_once_in_the_next_round():
    result = run_warm(DeathAfterFirstRound())
    assert_complete(result)
    (move,) = (move for summary in result.summaries for move in summary.moves)
    assert (move.worker, move.cause, move.round_number) == (VICTIM, MoveCause.DISCONNECTED, 2)
    assert move.byte_count == pytest.approx(FULL_SHARE_BYTES)
    assert result.summaries[1].moved_split_count == move.split_count
    assert result.moves == {move}


def test_frozen_site_delays_the_retrain_within_seconds_of_the_last_advance():
    load_seconds = run_warm().summaries[0].timings["gather"]
    delay_time, reason = run_warm(UnreachableWorkers(NAMES[:8], start=0.5), timeout=15).delays[0]
    assert delay_time < load_seconds + 4
    assert "below 90%" in reason and "8 shards have only silent workers" in reason


def test_one_awaited_shard_is_named_in_the_singular():
    _, reason = run_warm(UnreachableWorkers(NAMES[3:5], round_number=2), reader_count=2).delays[0]
    assert "1 shard to report" in reason and "1 shard has only silent workers" in reason
