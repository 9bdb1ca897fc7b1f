"""`train` outlasts a short outage of its storage, and ends with status 1 after a long one."""

from types import SimpleNamespace

import pytest

from detnewton.cluster.stalls import StallDetector
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import RetrainState

THROTTLED = {"a": "file a.parquet: 503 SlowDown"}


def build_status(reason="", shard_errors=None, coverage=0.5):
    progress = SimpleNamespace(reason=reason, shard_errors=shard_errors or {}, round_number=1, coverage=coverage)
    progress.state, progress.workers = RetrainState.DELAYED, []
    return SimpleNamespace(id="retrain", reason="", progress=progress)


@pytest.mark.parametrize(
    ("status", "cause"),
    [
        (build_status(shard_errors=THROTTLED), "SlowDown"),
        (build_status("waiting for the snapshot: it has 1 of the 4 files"), "1 of the 4 files"),
        (SimpleNamespace(id="retrain", reason="waiting for the snapshot: cannot list", progress=None), "cannot list"),
    ],
)
def test_lasting_outage_is_an_error_but_not_of_the_input(status, cause):
    detector = StallDetector([])
    for now in range(30):
        detector.check_status(status, now)
    with pytest.raises(DetnewtonError, match=cause) as raised:
        detector.check_status(status, 30)
    assert not isinstance(raised.value, InputError)


def test_progress_or_a_long_recovery_restarts_the_timeout():
    detector = StallDetector([])
    for now in range(100):
        detector.check_status(build_status(shard_errors=THROTTLED, coverage=now // 20 / 10), now)
    for now in range(100, 200):
        detector.check_status(build_status("waiting for 1 shard to load", coverage=0.4), now)
    detector.check_status(status := build_status(shard_errors=THROTTLED, coverage=0.4), 200)
    with pytest.raises(DetnewtonError, match="unavailable for 30 s"):
        detector.check_status(status, 230)


def test_loading_is_progress_before_any_part_is_sent_but_repeated_loading_is_not():
    detector, status = StallDetector([]), build_status(shard_errors=THROTTLED)

    def check_share(completed_share, now):
        status.progress.workers = [SimpleNamespace(error="", byte_count=1000, completed_share=completed_share)]
        detector.check_status(status, now)

    for now in range(100):
        check_share(now / 200, now)
    for now in range(100, 129):
        check_share(0.2 * (now % 3), now)
    with pytest.raises(DetnewtonError, match="unavailable for 30 s"):
        check_share(0.4, 129)


def test_dangling_link_is_bad_input_at_once(tmp_path):
    (path := tmp_path / "a.parquet").symlink_to(tmp_path / "absent")
    with pytest.raises(InputError, match="No such file"):
        StallDetector([str(path)]).check_status(build_status(shard_errors={"a": "No such file"}), 0)
