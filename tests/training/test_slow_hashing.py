"""A pool on the virtual clock, in which every worker has a copy of each file and one hashes its copies slowly."""

from dataclasses import replace
from functools import partial

import pytest

from detnewton.formats.splits import SplitSize
from detnewton.training.scheduler.messages import FingerprintReport
from tests.training.limits import check_limit
from tests.training.simulation import Simulation
from tests.training.sized_files import assert_complete, create_files, create_workers

HASH_SECONDS = 60
FILES = create_files([10**8] * 12)
WORKERS = [replace(worker, paths=frozenset(FILES)) for worker in create_workers(FILES, 3)]


class SlowHashSimulation(Simulation):
    """The first worker reports its fingerprints after `HASH_SECONDS`."""

    def send_to_leader(self, process, message, is_repeat):
        send_message = partial(super().send_to_leader, process, message, is_repeat)
        if process.spec == WORKERS[0] and isinstance(message, FingerprintReport) and self.now < HASH_SECONDS:
            self.schedule_event(HASH_SECONDS - self.now, send_message)
        else:
            send_message()


@pytest.mark.parametrize("is_listed", [True, False])
def test_retrain_does_not_wait_for_the_hashes_of_a_dispensable_worker(is_listed):
    sizes = {path: SplitSize(len(rows.labels), len(rows.labels)) for path, rows in FILES.items()}
    result = SlowHashSimulation(should_verify=False).run_retrain(
        FILES, workers=WORKERS, is_listed=is_listed, sizes=sizes
    )
    assert_complete(result, FILES)
    check_limit(result.seconds, HASH_SECONDS / 2)
