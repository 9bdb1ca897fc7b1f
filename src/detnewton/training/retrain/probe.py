"""Watches for the return of data that a published retrain left out."""

import math

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.retrain.machine import RetrainMachine
from detnewton.training.retrain.round import Round
from detnewton.training.retrain.supervisor import Assessment, Supervisor

RETURNED = Outcome(state=RetrainState.PENDING, reason="missing data has returned")


class ReturnProbe(RetrainMachine):
    """The retrain's first round again, which excludes only invalid data and never closes.

    It finishes with `RETURNED` once it covers data that the published model lacks, and no more seems to follow.
    """

    _gain_time = math.inf

    def _check_round(self, supervisor: Supervisor, current: Round, assessment: Assessment, now: float) -> None:
        assert self._start.published_model is not None
        is_lacking = (assessment.statuses != SplitStatus.COVERED) | ~supervisor.exclusion.find_included()
        if assessment.has_status(SplitStatus.EXPECTED, SplitStatus.SLOW):
            return
        names, missing_names = supervisor.table.group_by_name(is_lacking), self._start.published_model.missing_shards
        has_gain = assessment.share > self._start.published_model.coverage and not names.keys() >= set(missing_names)
        self._gain_time = min(self._gain_time, now) if has_gain else math.inf
        if now >= self._gain_time + self._timing.disconnect_grace_seconds * bool(names):
            self._finish_retrain(RETURNED)
