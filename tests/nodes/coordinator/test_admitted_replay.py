"""A replay of a recurring name that a leader of release 0.5.0 has admitted, with a leader in the test's process."""

import asyncio
import os
from contextlib import suppress
from unittest.mock import Mock

from msgspec.structs import replace

from detnewton.control.commands import RecordListing, SubmitRetrain
from detnewton.control.order import resolve_snapshot
from detnewton.control.state import TrainingRequest
from detnewton.formats.settings import DEFAULT_MODEL, TimingSettings, TrainingSettings
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.inputs.snapshot_watch import observe_listing
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.nodes.coordinator.retrains.drivers import Drivers
from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.schedule_world import compute_unix_time
from tests.nodes.coordinator.idle_leader import run_idle_leader


class RunnerStoppedError(Exception):
    """Ends the runner's loop."""


@expect_known_issue("a runner reports only changed listings, so nothing records the admitted files")
async def test_new_leader_leaves_a_rewrite_that_is_dated_before_the_request(deployment, monkeypatch, tmp_path):
    def write_files(hour):
        deployment.write_snapshot("hour-05")
        for path in (tmp_path / "data/hour-05").iterdir():
            os.utime(path, (compute_unix_time(hour),) * 2)

    def stop_after_listing(runner):
        if runner._files.listing:
            raise RunnerStoppedError

    monkeypatch.setattr(MachineDriver, "run", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(RetrainRunner, "_update_cycles", stop_after_listing)
    write_files(6)
    async with run_idle_leader(deployment.config) as term:
        model = term.state.get_model(DEFAULT_MODEL)
        snapshot, pattern = resolve_snapshot(model, "hour-05", (), "hour-%H", compute_unix_time(5))
        request = TrainingRequest(snapshot=snapshot, settings=TrainingSettings(), pattern=pattern)
        listing = replace(await observe_listing(term, request), file_summaries={})  # Release 0.5.0 has none.
        await term.execute_command(SubmitRetrain(request, listing, revision=term.state.revision))
        await term.execute_plan()
        [retrain], drivers = term.state.list_running(), Drivers(Mock(), TimingSettings(), Mock())
        with drivers.open_driver(DEFAULT_MODEL) as driver, suppress(RunnerStoppedError):
            await RetrainRunner(term, retrain, driver, Mock(), drivers.admission).run()
        assert term.is_running(retrain)

        write_files(30)
        listing = await term.lister.list_files(term.state, request, trusts_cache=False)
        await term.execute_command(RecordListing(retrain.id, retrain.attempt.number, identify_files(listing)))
        reason = term.state.retrains[retrain.id].attempt.reason
    check_expectation("after its name's next period began" in reason, reason)
