"""Deliberately broken builds. Each function patches the product inside one node's process, before the node starts."""

from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from detnewton.id_optimizer.step import IdStep
from detnewton.storage.log import appender
from detnewton.storage.log.version_log import VersionLog
from detnewton.training.retrain import collector, optimizers
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.retrain.messages import RejectionReason
from detnewton.training.scheduler.scheduler import Scheduler


def remove_fence():
    """A commit still requires the previous version, but no longer that its sender leads."""
    transact = appender.Appender._transact_with_retries

    def transact_without_fence(self, _fence, head, *arguments):
        return transact(self, head.build_condition(), head, *arguments)

    appender.Appender._transact_with_retries = transact_without_fence


def remove_duplicate_check():
    """Each submission is checked as if it were the round's first."""
    check_part = Collector._check_part

    def check_part_alone(self, *arguments):
        mask = self.is_covered & False
        with patch.multiple(self, tags={}, is_covered=mask, _is_in_primary_part=mask, _stepping_workers=set()):
            return check_part(self, *arguments)

    def is_allocated(_self, worker, splits, is_speculative):
        return set(splits) <= set(worker.attempted_speculative_tasks if is_speculative else worker.primaries)

    Collector._check_part, Scheduler.is_allocated = check_part_alone, is_allocated


def count_redundant_speculative_tasks():
    """Each part still counts once, but a speculative task counts beside the primary part that has its split."""
    select_parts = Collector.select_parts

    def select_all_parts(self):
        with patch.object(self, "_is_in_primary_part", self.is_covered & False):
            return select_parts(self)

    Collector.select_parts = select_all_parts


def remove_tag_check():
    """A submission of any round is accepted, and recorded under the open round's tag."""
    add_submission = Collector.add_submission

    def add_retagged_submission(self, submission, *arguments):
        reasons = add_submission(self, replace(submission, tag=self.request.tag), *arguments)
        if submission.tag == self.request.tag:
            return reasons
        # Another round's layout may differ, and a worker is dropped after a malformed contribution.
        return [reason and RejectionReason.WRONG_ROUND for reason in reasons]

    Collector.add_submission = add_retagged_submission


def commit_at_89_percent():
    def round_up(compute_share):
        return lambda *arguments: max(share, 0.9) if (share := compute_share(*arguments)) >= 0.89 else share

    Coverage.compute_share = round_up(Coverage.compute_share)
    Coverage.compute_attainable_share = round_up(Coverage.compute_attainable_share)


def overstate_coverage():
    """The only shard that no worker has loaded is left out of the denominator."""
    initialize = Coverage.__init__

    def initialize_without_unloaded_shard(self, table):
        initialize(self, table)
        if (is_unloaded := table.find_shards(np.isnan(table.training_weights))).sum() == 1:
            self._totals[:, is_unloaded] = 0.0

    Coverage.__init__ = initialize_without_unloaded_shard


def acknowledge_before_majority():
    """The leader commits after its own write. The uploads to its peers continue in the background."""

    async def replicate_in_background(blobs, local, peers, **_options):
        for peer in peers:
            peer.start_upload(blobs)
        await local.store_blobs(blobs)

    appender.replicate_blobs = replicate_in_background


def serve_stale_reads():
    """A replica answers from its own view of a channel, without confirming it."""

    async def read_unconfirmed_channel(self, channel, *_arguments, **_keywords):
        return self._follower.get_channel(channel)

    VersionLog.wait_for_channel = read_unconfirmed_channel


def round_step_to_float32():
    _alter_updates(lambda update: replace(update, step=replace(update.step, step=_round_to_float32(update.step.step))))


def round_model_to_float32():
    _alter_updates(lambda update: replace(update, coefficients=_round_to_float32(update.coefficients)))


def lengthen_id_step():
    """The step is longer than the recorded decision says, by a relative 1e-7."""
    move_point = IdStep._move_point
    IdStep._move_point = lambda self, origin, step, decision: move_point(
        self, origin, step, replace(decision, length=decision.length * (1 + 1e-7))
    )


def count_id_sums_twice():
    """The leader adds the first part's id sums again, in the round that counts the keys."""

    class RepeatingAccumulator(collector.IdSumAccumulator):
        def add_part(self, key, sums):
            if sums.key_counts and not self._pending_parts:
                super().add_part(("", 0), sums)
            super().add_part(key, sums)

    collector.IdSumAccumulator = RepeatingAccumulator


def _alter_updates(alter_update):
    apply_round = optimizers.apply_round
    optimizers.apply_round = lambda *arguments: alter_update(apply_round(*arguments))


def _round_to_float32(values):
    return values.astype(np.float32).astype(np.float64)


def count_unselected_rows():
    """The coverage is that of all rows, as if `where` selected the same share of each file."""
    initialize = Coverage.__init__

    def initialize_without_filter(self, table):
        with patch.object(table, "selected_sizes", table.sizes):
            initialize(self, table)

    Coverage.__init__ = initialize_without_filter
