"""Open bugs of a worker's loads."""

from contextlib import suppress

import pytest

from detnewton.data import pipeline as pipeline_module
from tests.data.test_pipeline import start_pipeline, write_sources
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("hung_count", "timeout_seconds"),
    [(32, 60), pytest.param(48, 5, marks=expect_known_issue("at most 32 stalled loads run beside the others"))],
)
def test_many_hung_files_do_not_block_the_other_loads(tmp_path, monkeypatch, reads, hung_count, timeout_seconds):
    def list_loaded_splits():
        return [index for index, state in pipeline.get_states().items() if state.summary]

    def count_started_files():
        return sum(bool(reads.counts[f"part-{index:03}"]) for index in range(hung_count))

    monkeypatch.setattr(pipeline_module, "_STALL_TIMEOUT_SECONDS", 0.05)
    gates = [reads.stall_file(f"part-{index:03}") for index in range(hung_count)]
    pipeline = start_pipeline(write_sources(tmp_path, [100] * (hung_count + 1)))
    wait_until(lambda: list_loaded_splits() or count_started_files() > 32)  # `get_states` starts further loads.
    with suppress(AssertionError):
        wait_until(list_loaded_splits, timeout_seconds)
    loaded_splits = list_loaded_splits()

    for gate in gates:
        gate.set()
    wait_until(lambda: len(list_loaded_splits()) == hung_count + 1)
    check_expectation(loaded_splits == [hung_count], loaded_splits)
