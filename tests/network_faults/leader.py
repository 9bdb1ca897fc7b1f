"""A leader without storage: the real retrain state machine on a real hub."""

import time

from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests, list_snapshot_files
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import ShardExpectation
from detnewton.training.retrain.instructions import Allocate, Broadcast, CloseRound, Measure, Reply
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import Rejection
from detnewton.training.scheduler.planning import Planner
from testing.waiting import wait_until_async
from tests.network_faults.harness import RecordingReplica


class InMemoryLeader(RecordingReplica):
    machine = None

    def handle_connect(self, worker):
        super().handle_connect(worker)
        if self.machine:
            self.machine.members.connect_worker(worker.identity, time.monotonic())

    def handle_disconnect(self, worker):
        super().handle_disconnect(worker)
        if self.machine:
            self.machine.members.disconnect_worker(worker.identity.name)

    async def run_retrain(self, snapshot_directory, after_broadcast=None, **settings):
        """Return the commits of a retrain in which every round needs every split."""
        settings = TrainingSettings(l2=1e-3, gate=False, minimum_coverage=1.0, **settings)
        spec = RetrainSpec(snapshot=snapshot_directory.name, manifest=[], settings=settings)
        files = list_snapshot_files(DataLocation(str(snapshot_directory.parent)), spec.snapshot)
        shards = [ShardExpectation(age=0, shard=entry.shard, files=[entry]) for entry in files]
        digests = compute_site_digests(files, compute_change_digest)
        catalog = SnapshotManifest.from_shards(
            snapshot=spec.snapshot, shards=shards, digest="digest", change_digests=digests
        )
        start = RetrainStart(
            retrain_id="retrain", spec=spec, window=Window(catalogs=[catalog], feature_names=None), epoch=1
        )
        machine = self.machine = RetrainMachine(start, TimingSettings(), Planner(), len(files), time.monotonic())
        self.handle = lambda message: machine.members.handle_message(message, time.monotonic()) or []
        for worker in self.hub.get_workers():
            machine.members.connect_worker(worker.identity, time.monotonic())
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
            elif isinstance(instruction, Reply):
                for reply in instruction.replies:
                    (self.hub.send_rejection if isinstance(reply, Rejection) else self.hub.send_acknowledgement)(reply)
            elif not isinstance(instruction, Measure):
                assert isinstance(instruction, CloseRound), instruction
                commits.append(machine.build_commit(len(commits) + 1).encode_record())
                machine.confirm_commit()
        self.hub.set_assignment(None)
        return commits
