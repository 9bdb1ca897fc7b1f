"""A writer that knows which rows are final, its shards' disks, and a simulated cluster with the real control state."""

import itertools
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control import commands
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.errors import LowerCoverageError
from detnewton.control.order import parse_snapshot
from detnewton.control.planning import Observations, apply_plan
from detnewton.control.shard_seals import build_content_command, build_seal, find_previous_seal
from detnewton.control.state import ClusterState, FileSet, TrainingRequest
from detnewton.control.transitions import apply_command
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.shard_listings import has_new_files
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.training.retrain.instructions import CloseRound
from tests.control.world import CONFIG, ROUND
from tests.training.simulated_worker import compute_fingerprint
from tests.training.simulation import Faults, Rows, Simulation, build_dataset, compute_model_gap

SHARDS = [f"shard-{index:02}" for index in range(14)]
STANDBY_SHARDS = SHARDS[:4]
FILE_ROW_COUNT, MAX_SHARD_ROW_COUNT = 100, 220
LISTING_SECONDS = 5
_CONFIG = replace(CONFIG, schedule=ScheduleSettings(enabled=True))
_FILES = FileSet(snapshot_key="names", digest="names", is_unidentified=True)


class Writer(Faults):
    """`final_files` are the rows that a model must have. `disks` are by worker, and may lag or lack files."""

    def __init__(self, seed):
        self.final_files, self.disks = {}, defaultdict(dict)
        self.unmarked_workers, self.dead_workers = set(), set()
        self.rows_by_key = {}
        """By version and by fingerprint."""
        self.round_events, self.timed_events = defaultdict(list), []
        """By the count of closed rounds, and as (time, action). Both refer to the next retrain."""
        self.is_failover_due = False
        self._generator, self._versions = np.random.default_rng(seed), itertools.count()

    def create_files(self, shard, row_count=FILE_ROW_COUNT, indices=(0, 1)):
        for index in indices:
            features = self._generator.normal(size=(row_count, 2)).astype(np.float32)
            labels = self._generator.random(row_count) < 1 / (1 + np.exp(-features @ [1.0, -0.5]))
            self.final_files[f"{shard}/{index}"] = Rows(features, labels.astype(np.float32))

    def deliver_files(self, shard, has_standby=True):
        """Give the shard's disks exactly the final files, and the marker. A file that is in place keeps its version."""
        for worker in [shard, f"{shard}-standby"][: 1 + has_standby]:
            self.unmarked_workers.discard(worker)
            for path, rows in self.final_files.items():
                old = self.disks[worker].get(path)
                if path.startswith(shard) and not (old and self.rows_by_key[old.version] is rows):
                    entry = FileEntry(0, shard, path, rows.features.nbytes, False, str(next(self._versions)))
                    self.disks[worker][path] = entry
                    self.rows_by_key[entry.version] = self.rows_by_key[compute_fingerprint(entry, rows)] = rows

    def run_timed_events(self, now):
        for event in [event for event in self.timed_events if event[0] <= now]:
            self.timed_events.remove(event)
            event[1]()

    def is_alive(self, worker, now):
        return worker not in self.dead_workers

    def finds_marker(self, worker):
        return worker not in self.unmarked_workers

    def should_fail_over(self, now):
        is_due, self.is_failover_due = self.is_failover_due, False
        return is_due


class DiskCluster(Simulation):
    """It passes the machine's results to the control state, as `RetrainRunner` does, and checks each publication.

    If the designated workers have new files at a publication, the look after it starts a follow-up.
    """

    has_changing_disks = True

    def __init__(self, writer, **settings):
        super().__init__(should_verify=False)
        self._settings = settings | {"gate": False}
        self.writer, self.state, self.request = writer, ClusterState(cluster_id="cluster"), None
        self.publication_count = 0

    @property
    def retrain(self):
        return self.state.retrains[self.request.compute_id()]

    def fire_schedule(self, hour):
        self.request = TrainingRequest(
            snapshot=parse_snapshot("hour-%N", f"hour-{hour}"), settings=TrainingSettings(), pattern="hour-%N"
        )
        self.execute_command(commands.FireSchedule(self.request, _FILES, float(hour)))

    def submit_retrain(self):
        self.execute_command(commands.SubmitRetrain(self.request, _FILES, revision=self.state.revision))

    def execute_command(self, command):
        state = apply_plan(apply_command(self.state, command, _CONFIG, 0.0), Observations(), _CONFIG, 0.0)
        self.state = StateDecoder().decode_state(encode_changes(None, state))

    def run_attempt(self, timeout=200):
        """Run the current attempt, if there is one, until it ends or for `timeout` virtual seconds."""
        while not self.retrain.is_finished:
            self._round_count, self._listing_time = 0, LISTING_SECONDS
            self._attempt = self.retrain.id, self.retrain.attempt.number
            sizes = dict.fromkeys(SHARDS, SplitSize(MAX_SHARD_ROW_COUNT, MAX_SHARD_ROW_COUNT))
            options = {"sizes": sizes, "is_upper_bound": True, "is_listed": False, "timeout": timeout} | self._settings
            self.run_retrain(self.writer.final_files, faults=self.writer, standby_shards=STANDBY_SHARDS, **options)
            self.writer.round_events.clear()
            if self.retrain.attempt.state != "published" or not self.has_unsealed_files():
                break
            self.execute_command(commands.StartFollowUp(self.retrain.id))
        self.writer.round_events.clear()

    def list_disks(self):
        for process in self._processes.values():
            if process.has_session(self._machine.assignment):
                process.list_disk()

    def list_files(self, spec, age):
        return sorted(self.writer.disks[spec.name].values()), False

    def get_rows(self, spec, age, file):
        """A real worker's load fails unless it reads the bytes of the expected fingerprint."""
        return self.writer.rows_by_key[file.fingerprint or file.version]

    def _name_snapshot(self, files):
        return self.request.snapshot.name

    def _is_finished(self):
        return self.retrain.is_finished

    def has_unsealed_files(self):
        [catalog] = self._catalogs
        return has_new_files(self._seal.listings[catalog.digest], self._list_shards()[catalog.snapshot])

    def _seal_shards(self, is_first=False):
        stored = find_previous_seal(self.state, self.retrain.id, self._catalogs[0])
        self._save_seal(build_seal(self.retrain, self._catalogs, stored, self._list_shards()))

    def _save_seal(self, seal):
        self._seal = seal
        self.execute_command(build_content_command(self.retrain.id, self._catalogs, seal))

    def _build_catalog(self, age, sizes, is_upper_bound):
        return replace(super()._build_catalog(age, sizes, is_upper_bound), digest=self.request.snapshot.name)

    def _process_due_events(self):
        self.writer.run_timed_events(self.now)
        if self.now >= self._listing_time:
            self._listing_time = self.now + LISTING_SECONDS
            self.list_disks()
        super()._process_due_events()

    def _execute_instruction(self, instruction):
        if isinstance(instruction, CloseRound):
            self._round_count += 1
            for action in () if self.retrain.is_finished else self.writer.round_events.pop(self._round_count, ()):
                action()
            if self.retrain.request_revision > self._seal.request_revision and self.reseal_shards():
                return
        if not self.retrain.is_finished:
            super()._execute_instruction(instruction)

    def _save_commit(self):
        model, outcome = self._draft.record.model, self._draft.record.outcome
        if outcome is not None:
            assert outcome.state == "published", outcome.reason
            overview = replace(ROUND, version=model.version)
            try:
                self.execute_command(commands.CommitRound(*self._attempt, overview, outcome, model.coverage))
            except LowerCoverageError as error:
                self.execute_command(commands.AbandonAttempt(*self._attempt, str(error)))
                return
            self.publication_count += 1
            if not self.has_unsealed_files():
                self.check_model(model)
        total_row_count = sum(len(rows.labels) for rows in self.writer.final_files.values())
        assert model.row_count >= 0.9 * total_row_count or outcome is None, "a model has under 90% of the final rows"
        super()._save_commit()

    def check_model(self, model):
        """The model is the optimum of the final rows that it claims, and overstates no coverage."""
        files = self.writer.final_files
        assert model.row_count == len(build_dataset(files, model.missing_shards).labels)
        assert compute_model_gap(model, files) <= 1e-7
        assert model.coverage <= model.row_count / len(build_dataset(files).labels) + 1e-12
