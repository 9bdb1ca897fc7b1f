"""A leader without storage: the real retrain state machine on a real hub."""

import time

from detnewton.config.coordinator import SnapshotSettings
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.nodes.coordinator.runner import convert_listing
from detnewton.nodes.coordinator.window import list_window
from detnewton.retrain.instructions import Allocate, Broadcast, CloseRound
from detnewton.retrain.machine import RetrainMachine
from tests.network_faults.harness import RecordingReplica
from tests.support.waiting import wait_until_async


class InMemoryLeader(RecordingReplica):
    machine = None

    def handle_connect(self, worker):
        super().handle_connect(worker)
        if self.machine:
            self.machine.connect_worker(worker.identity, time.monotonic())

    def handle_disconnect(self, worker):
        super().handle_disconnect(worker)
        if self.machine:
            self.machine.disconnect_worker(worker.identity.name, time.monotonic())

    async def run_retrain(self, snapshot_directory, after_broadcast=None, **settings):
        """Return the commits of a retrain in which every round needs every split."""
        settings = TrainingSettings(l2=1e-3, gate=False, minimum_coverage=1.0, **settings)
        spec = RetrainSpec(snapshot=snapshot_directory.name, manifest=[], settings=settings)
        listing = list_window(SnapshotSettings(root=str(snapshot_directory.parent), trust_listing=True), spec)
        machine = self.machine = RetrainMachine(
            listing.spec,
            TimingSettings(),
            retrain_id="retrain",
            **convert_listing(listing),
            epoch=1,
            now=time.monotonic(),
        )
        self.handle = lambda message: machine.handle_message(message, time.monotonic())
        for worker in self.hub.get_workers():
            machine.connect_worker(worker.identity, time.monotonic())
        self.hub.set_assignment(machine.assignment)
        commits = []
        while not (commits and commits[-1].outcome):
            instruction = await wait_until_async(lambda: machine.poll(time.monotonic()))
            if isinstance(instruction, Allocate):
                for allocation in instruction.allocations:
                    self.hub.send_allocation(allocation)
            elif isinstance(instruction, Broadcast):
                self.hub.set_request(instruction.request, instruction.reference_blob)
                if after_broadcast:
                    await after_broadcast(instruction.request)
            else:
                assert isinstance(instruction, CloseRound), instruction
                commits.append(machine.build_commit(len(commits) + 1).encode_record())
                machine.confirm_commit(time.monotonic())
        self.hub.set_assignment(None)
        return commits
