"""A leader without storage: the real retrain state machine on a real hub. The machine runs in a thread."""

import asyncio
import time

from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests, list_snapshot_files
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import ShardExpectation
from detnewton.training.retrain.instructions import Allocate, Broadcast, CloseRound, Measure, Reply
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import Rejection
from detnewton.training.scheduler.planning import Planner
from tests.network_faults.harness import RecordingReplica

_TIMEOUT_SECONDS = 900


class InMemoryLeader(RecordingReplica):
    def __init__(self, verifier, **hub_options):
        super().__init__(verifier, **hub_options)
        self.timing = TimingSettings()
        self._machine_events = []
        """Functions of the machine's members and the time."""
        self.hub.on_transfer = lambda names: self._machine_events.append(
            lambda members, now: members.record_blocked_workers(names, now)
        )
        self.hub.on_transfer_status = lambda status: self._machine_events.append(
            lambda members, now: members.handle_transfer_status(status, now)
        )

    def handle_connect(self, worker):
        super().handle_connect(worker)
        self._machine_events.append(lambda members, now: members.connect_worker(worker.identity, now))

    def handle_disconnect(self, worker):
        super().handle_disconnect(worker)
        self._machine_events.append(lambda members, _now: members.disconnect_worker(worker.identity.name))

    def handle_message(self, message):
        self._machine_events.append(lambda members, now: members.handle_message(message, now))
        return []

    async def _poll_machine(self, machine):
        def apply_events(events, now):
            for event in events:
                event(machine.members, now)
            return machine.poll(now)

        async with asyncio.timeout(_TIMEOUT_SECONDS):
            while True:
                events, self._machine_events = self._machine_events, []
                if instruction := await asyncio.to_thread(apply_events, events, time.monotonic()):
                    return instruction
                await asyncio.sleep(0.005)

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
        machine = RetrainMachine(start, self.timing, Planner(), len(files), time.monotonic())
        self.hub.set_assignment(machine.assignment)
        commits = []
        while not (commits and commits[-1].outcome):
            instruction = await self._poll_machine(machine)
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
                commits.append((await asyncio.to_thread(machine.build_commit, len(commits) + 1)).encode_record())
                machine.confirm_commit()
        self.hub.set_assignment(None)
        return commits
