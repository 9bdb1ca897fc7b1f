"""Deliberately broken builds. Each function patches the product inside one node's process, before the node starts."""

from detnewton.retrain.optimizer import update
from msgspec.structs import replace

from detnewton.retrain.collector import Collector
from detnewton.retrain.waiting import WaitPolicy
from detnewton.storage.archive import appender
from detnewton.storage.archive.log import VersionLog


def remove_fence():
    """A commit still requires the previous version, but no longer that its sender leads."""
    transact = appender.Appender._transact_with_retries

    def transact_without_fence(self, _fence, head, *arguments):
        return transact(self, head.build_condition(), head, *arguments)

    appender.Appender._transact_with_retries = transact_without_fence


def remove_duplicate_check():
    add_submission = Collector.add_submission

    def add_submission_again(self, *arguments):
        self._shards.clear()
        self._workers.clear()
        return add_submission(self, *arguments)

    Collector.add_submission = add_submission_again


def remove_tag_check():
    """A submission of any round is accepted, and recorded under the open round's tag."""
    add_submission = Collector.add_submission

    def add_retagged_submission(self, submission, *arguments):
        rejections = add_submission(self, replace(submission, tag=self.request.tag), *arguments)
        return [replace(rejection, tag=submission.tag) for rejection in rejections]

    Collector.add_submission = add_retagged_submission


def commit_at_89_percent():
    WaitPolicy.has_coverage = lambda self, mask: self._roster.compute_coverage(mask) >= 0.89


def acknowledge_before_majority():
    """The leader commits after its own write. The uploads to its peers continue in the background."""

    async def replicate_in_background(blobs, local, peers):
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
    compute_step = update.compute_step

    def compute_rounded_step(*arguments):
        step, *others = compute_step(*arguments)
        return step.astype("float32").astype("float64"), *others

    update.compute_step = compute_rounded_step
