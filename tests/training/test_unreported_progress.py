"""A worker that hashes its files, or whose reports wait behind a transfer, is awaited like a slow one."""

import pytest

from detnewton.training.retrain.availability import SplitStatus
from detnewton.training.scheduler.messages import WorkerProgress
from tests.training.private_disks import CURRENT, TIMING, PrivateDiskRetrain


def send_report(retrain, name, **fields):
    if (supervisor := retrain.members.supervisor) and supervisor.collector:
        digest = supervisor.collector.request.tag.request_digest
        report = WorkerProgress(retrain_id="id", worker=name, request_digest=digest, **fields)
        retrain.members.handle_message(report, retrain.now)


def measure_exclusion_time(retrain, simulate_step, max_seconds=400):
    """Return when the 1% shard `s` is excluded, or None. `large` reports steady progress."""
    while retrain.now < max_seconds:
        supervisor = retrain.advance_time(0.5)
        if supervisor and supervisor.exclusion.lost_splits:
            return retrain.now
        send_report(retrain, "large", completed_byte_count=20 * retrain.now)
        simulate_step()
    return None


@pytest.mark.parametrize(
    ("reading_seconds", "reporting_seconds", "expected_seconds"),
    [
        (200, 200, None),
        (160, 160, 160 + TIMING.minor_timeout_seconds),
        (0, 400, TIMING.straggler_timeout_seconds + TIMING.minor_timeout_seconds),
    ],
    ids=["reads", "stops_reporting", "never_reads"],
)
def test_designated_worker_is_not_silent_while_it_hashes(reading_seconds, reporting_seconds, expected_seconds):
    """The plan first waits for the fingerprints for the straggler timeout."""
    retrain = PrivateDiskRetrain(file_fingerprints=CURRENT)
    retrain.set_files("s", CURRENT, reported={}, has_schema=True)

    def report_reads():
        if retrain.now < reporting_seconds:
            send_report(retrain, "s", read_byte_count=int(min(retrain.now, reading_seconds)))

    seconds = measure_exclusion_time(retrain, report_reads, max_seconds=200)
    assert seconds == (expected_seconds and pytest.approx(expected_seconds + 5, abs=6))


def test_hashing_worker_is_overdue_once_it_has_read_nothing_for_the_straggler_timeout():
    retrain, statuses = PrivateDiskRetrain(file_fingerprints=CURRENT), {}
    retrain.set_files("s", CURRENT, reported={}, has_schema=True)

    def report_reads():
        send_report(retrain, "s", read_byte_count=int(min(retrain.now, 130)))
        if supervisor := retrain.members.supervisor:
            statuses[round(retrain.now)] = supervisor.assess_request(retrain.now).statuses[-1]

    measure_exclusion_time(retrain, report_reads, max_seconds=260)
    assert (statuses[245], statuses[255]) == (SplitStatus.SLOW, SplitStatus.OVERDUE)


@pytest.mark.parametrize("transfer_seconds", [0, 30, 200])
def test_worker_is_not_silent_while_its_transfer_advances(transfer_seconds):
    retrain = PrivateDiskRetrain()
    retrain.set_files("s", CURRENT)

    def record_transfer():
        if retrain.now < transfer_seconds:
            retrain.members.workers["s"].record_transfer(retrain.now)
            assert not retrain.members.workers["s"].is_stalled

    seconds = measure_exclusion_time(retrain, record_transfer)
    assert seconds == pytest.approx(transfer_seconds + TIMING.straggler_timeout_seconds, abs=3)
