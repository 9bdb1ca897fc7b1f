"""The audit of one record, and the admission rule, against altered inputs."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.errors import AuditError, DetnewtonError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.reports import RoundKind
from detnewton.optimizer.task import RoundTask, Term, count_hessian_values
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.messages import Part, RejectionReason, Submission
from detnewton.training.retrain.records import RoundRecord
from detnewton.training.retrain.replay import verify_record
from tests.training.datasets import create_pool, generate_large_hour
from tests.training.simulation import Simulation


@pytest.fixture(scope="module")
def history():
    """Return the blobs, and the records of a pool's retrain and of its renewal."""
    simulation, files = Simulation(), generate_large_hour(worker_count=12)
    result = simulation.run_retrain(files, workers=create_pool(files))
    commits = [*result.commits, result.renewal]
    return simulation.blobs, [decode_value(commit.blobs[commit.record_digest], RoundRecord) for commit in commits]


def replace_responses(record, responses, absent_splits=()):
    inputs = replace(record.inputs, responses=responses, absent_splits=sorted(absent_splits))
    return replace(record, inputs=inputs, response_tags=[record.request.tag] * len(responses))


def replace_first(record, **changes):
    first, *others = record.inputs.responses
    return replace_responses(record, [replace(first, **changes), *others])


def count_worker_twice(record):
    first, second, *_ = record.inputs.responses
    return replace_first(record, contribution=replace(first.contribution, worker=second.contribution.worker))


def count_split_twice(record):
    first, second, *_ = record.inputs.responses
    return replace_first(record, splits=[*first.splits[1:], second.splits[0]])


def hide_two_responses(record):
    first, second, *others = record.inputs.responses
    return replace_responses(record, others, first.splits + second.splits)


def claim_foreign_splits(record):
    first, second, *others = record.inputs.responses
    return replace_responses(record, [replace(first, splits=first.splits + second.splits), *others])


def scale_first_step(record):
    item = record.inputs.responses[0].contribution
    return replace_first(record, contribution=replace(item, steps=item.steps * (1 + 1e-6)))


def replace_model(**changes):
    return lambda record: replace(record, model=replace(record.model, **changes))


ALTERATIONS = [
    ("P1: a worker is counted twice", count_worker_twice),
    ("P1: a split is counted twice", count_split_twice),
    ("P1: .* is not of its splits", claim_foreign_splits),
    ("P1: the covered and the absent", lambda record: replace_responses(record, record.inputs.responses[1:])),
    ("P1: .* another tag", lambda r: replace(r, response_tags=[replace(r.request.tag, epoch=0), *r.response_tags[1:]])),
    ("P3: coverage 0.83", hide_two_responses),
    ("P3: the model misstates", replace_model(coverage=0.95)),
    ("P5", scale_first_step),
    ("P5", lambda record: replace(record, step=replace(record.step, step=record.step.step * (1 + 1e-8)))),
    ("P5", replace_model(converged=True, gap_bound=1e-9)),
    ("P5", lambda record: replace_model(intercept=record.model.intercept + 1e-6)(record)),
]


def verify_altered(blobs, record):
    blob = encode_value(record)
    return verify_record(compute_digest(blob), (blobs | {compute_digest(blob): blob}).__getitem__)


@pytest.mark.parametrize(("message", "alter"), ALTERATIONS)
def test_an_altered_record_with_a_valid_checksum_fails(history, message, alter):
    blobs, records = history
    record = next(record for record in records if record.summary.kind is RoundKind.DETERMINANTAL)
    assert verify_altered(blobs, record).model == record.model
    with pytest.raises(AuditError, match=message):
        verify_altered(blobs, alter(record))


def test_a_renewal_with_an_altered_hessian_sum_fails(history):
    blobs, (*_, record) = history
    sums = {site: values * 1.001 for site, values in record.inputs.hessian_sums.items()}
    with pytest.raises(AuditError, match="P5: the reference"):
        verify_altered(blobs, replace(record, inputs=replace(record.inputs, hessian_sums=sums)))


def test_an_unknown_format_version_is_refused(history):
    with pytest.raises(DetnewtonError, match="format version 6"):
        verify_altered({}, replace(history[1][0], format_version=6))


class Admission:
    """A collector for a recorded request, in which each worker has its recorded splits."""

    def __init__(self, record):
        split_count = sum(len(response.splits) for response in record.inputs.responses)
        self.collector = Collector(record.request, decode_value(record.request.task, RoundTask), split_count)
        self.contributions = [response.contribution for response in record.inputs.responses]
        self.responses = {response.contribution.worker: response for response in record.inputs.responses}

    def submit(self, *contributions, hessian=None, part=None, **tag_changes):
        tag = replace(self.collector.request.tag, **tag_changes)
        parts = [part or Part(self.responses[item.worker].splits) for item in contributions]
        submission = Submission(tag=tag, contributions=list(contributions), parts=parts, hessian=hessian)
        return list(filter(None, self.collector.add_submission(submission, self._find_claim)))

    def _find_claim(self, worker, _part):
        return self.responses[worker].site, self.responses[worker].contribution.terms[Term.WEIGHT]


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
    admission = Admission(history[1][0])
    assert admission.submit(admission.contributions[0], **changes) == [reason]
    assert admission.submit(admission.contributions[0]) == []


def test_invalid_and_repeated_contributions_do_not_count(history):
    admission = Admission(history[1][0])
    item, other, *_ = admission.contributions
    for changes, reason in [
        ({"terms": item.terms * np.nan}, RejectionReason.NON_FINITE),
        ({"moments": np.full_like(item.moments, 1e308)}, RejectionReason.NON_FINITE),
        ({"moments": item.moments[1:]}, RejectionReason.MALFORMED),
        ({"terms": item.terms * 2}, RejectionReason.MALFORMED),
    ]:
        assert admission.submit(replace(item, **changes)) == [reason]
    hessian = np.zeros(count_hessian_values(admission.collector.request.dimension))
    assert admission.submit(item, hessian=hessian) == [RejectionReason.MALFORMED]
    assert admission.submit(item, item) == [RejectionReason.DUPLICATE_WORKER]
    counted_splits, other_splits = (admission.responses[entry.worker].splits for entry in (item, other))
    assert admission.submit(other, part=Part(other_splits + counted_splits[:1])) == [RejectionReason.STALE_ALLOCATION]
    second_step = replace(item, part_number=item.part_number + 1)
    assert admission.submit(second_step, part=Part(other_splits)) == [RejectionReason.STALE_ALLOCATION]
    speculative_task = Part(counted_splits[:1], is_speculative=True)
    assert admission.submit(other, part=speculative_task) == [RejectionReason.MALFORMED]
    assert admission.submit(replace(other, is_supplement=True), part=speculative_task) == [
        RejectionReason.DUPLICATE_SHARD
    ]
    assert [response.splits for response in admission.collector.select_parts()[0]] == [counted_splits]
    assert admission.submit(other) == [RejectionReason.ROUND_CLOSED]


def test_a_hessian_sum_is_counted_whole_and_for_one_site(history):
    admission = Admission(history[1][-1])
    first, second, *_, foreign = admission.contributions
    hessian = np.ones(count_hessian_values(admission.collector.request.dimension), np.float32)
    assert admission.submit(first) == [RejectionReason.NOT_LEADER]
    assert admission.submit(first, foreign, hessian=2 * hessian) == [RejectionReason.OVERLAPPING_SUM] * 2
    assert admission.submit(first, hessian=hessian) == []
    reasons = admission.submit(second, first, hessian=2 * hessian)
    assert reasons == [RejectionReason.OVERLAPPING_SUM, RejectionReason.DUPLICATE_WORKER]
    assert admission.submit(second, hessian=hessian) == []
    (total,) = admission.collector.select_parts()[1].values()
    assert (total.dtype, set(total)) == (np.float64, {2.0})
