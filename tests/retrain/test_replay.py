"""The audit of one record, and the admission rule, against altered inputs."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.data.synthetic_spec import Layout
from detnewton.errors import AuditError, DetnewtonError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.retrain.collector import Collector
from detnewton.retrain.messages import RejectionReason, Submission
from detnewton.retrain.records import RoundRecord
from detnewton.retrain.replay import verify_record
from detnewton.retrain.task import RoundTask
from tests.retrain.datasets import generate_hour
from tests.retrain.simulation import Simulation

ROWS_PER_SHARD = 1000


@pytest.fixture(scope="module")
def history():
    """Return the blobs, and the records of a retrain that has pooled rounds first and determinantal rounds last."""
    simulation = Simulation()
    result = simulation.run_retrain(generate_hour(layout=Layout.REGIONAL, rows_per_shard=ROWS_PER_SHARD))
    records = [decode_value(commit.blobs[commit.record_digest], RoundRecord) for commit in result.commits]
    assert [records[0].summary.kind, records[-1].summary.kind] == ["pooled", "determinantal"]
    return simulation.blobs, records


def replace_submissions(record, submissions):
    return replace(record, inputs=replace(record.inputs, submissions=submissions))


def replace_first(record, **changes):
    first, *others = record.inputs.submissions
    return replace_submissions(record, [replace(first, **changes), *others])


def drop_three_shards(record):
    short = replace_submissions(record, record.inputs.submissions[3:])
    return replace(short, summary=replace(record.summary, shards=record.summary.shards[3:], coverage=0.85))


def scale_first_gradient(record):
    (item,) = record.inputs.submissions[0].contributions
    return replace_first(record, contributions=[replace(item, gradients=item.gradients * (1 + 1e-6))])


ALTERATIONS = [
    ("P1", lambda record: replace_submissions(record, record.inputs.submissions + record.inputs.submissions[:1])),
    ("P1", lambda record: replace_first(record, tag=replace(record.inputs.request.tag, round_number=1))),
    ("P3", drop_three_shards),
    ("P5", scale_first_gradient),
    ("P5", lambda record: replace(record, step=record.step * (1 + 1e-8))),
    ("P5", lambda record: replace(record, model=replace(record.model, converged=True))),
    ("P5", lambda record: replace(record, model=replace(record.model, intercept=record.model.intercept + 1e-6))),
]


@pytest.mark.parametrize(("promise", "alter"), ALTERATIONS)
def test_an_altered_record_with_a_valid_checksum_fails(history, promise, alter):
    blobs, records = history
    blob = encode_value(alter(records[1]))
    with pytest.raises(AuditError, match=promise):
        verify_record(compute_digest(blob), (blobs | {compute_digest(blob): blob}).__getitem__)


def test_an_unknown_format_version_is_refused(history):
    blob = encode_value(replace(history[1][0], format_version=2))
    with pytest.raises(DetnewtonError, match="format version 2"):
        verify_record(compute_digest(blob), lambda _: blob)


def create_collector(record):
    return Collector(record.inputs.request, decode_value(record.inputs.request.task, RoundTask), [])


def add_submission(collector, submission):
    rejections = collector.add_submission(submission, [ROWS_PER_SHARD] * len(submission.contributions))
    return [rejection.reason for rejection in rejections]


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"retrain_id": "last-hour"}, RejectionReason.WRONG_RETRAIN),
        ({"round_number": 0}, RejectionReason.WRONG_ROUND),
        ({"epoch": 0}, RejectionReason.WRONG_EPOCH),
        ({"request_digest": "other"}, RejectionReason.WRONG_REQUEST),
    ],
)
def test_each_part_of_the_tag_must_match(history, changes, reason):
    record = history[1][-1]
    collector, submission = create_collector(record), record.inputs.submissions[0]
    assert add_submission(collector, replace(submission, tag=replace(submission.tag, **changes))) == [reason]
    assert add_submission(collector, submission) == []


def test_invalid_contributions_do_not_count(history):
    record = history[1][-1]
    collector, submission = create_collector(record), record.inputs.submissions[0]
    (item,) = submission.contributions
    for changes, reason in [
        ({"gradients": item.gradients * np.nan}, RejectionReason.NON_FINITE),
        ({"gradients": np.full_like(item.gradients, 1e308)}, RejectionReason.NON_FINITE),
        ({"steps": item.steps[1:]}, RejectionReason.MALFORMED),
        ({"scalars": item.scalars * 2}, RejectionReason.MALFORMED),
    ]:
        assert add_submission(collector, replace(submission, contributions=[replace(item, **changes)])) == [reason]
    assert add_submission(collector, submission) == []
    other_shard = replace(submission, contributions=[replace(item, shard="shard-0019")])
    assert add_submission(collector, other_shard) == [RejectionReason.DUPLICATE_WORKER]


def test_a_hessian_sum_that_overlaps_is_rejected_whole(history):
    record = history[1][0]
    collector, (first, second, *_) = create_collector(record), record.inputs.submissions
    batch = Submission(
        tag=first.tag, contributions=second.contributions + first.contributions, hessian=first.hessian + second.hessian
    )
    assert add_submission(collector, first) == []
    assert add_submission(collector, batch) == [RejectionReason.DUPLICATE_SHARD, RejectionReason.OVERLAPPING_SUM]
    assert add_submission(collector, second) == []
    assert len(collector.submissions) == 2
