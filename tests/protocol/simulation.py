"""The real state machine and evaluators, wired in memory with a virtual clock and a programmable network."""

import heapq
import itertools
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np

from detnewton.data.loading import summarize_shard
from detnewton.data.synthetic import generate_shard
from detnewton.errors import InputError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.formats.settings import ManifestEntry, RetrainSpec, TimingSettings, TrainingSettings
from detnewton.numerics.dense_shard import build_dense_shard
from detnewton.retrain.evaluation import Evaluator
from detnewton.retrain.instructions import Broadcast, CloseRound, Finish
from detnewton.retrain.machine import RetrainMachine
from detnewton.retrain.messages import Announcement, Submission
from detnewton.retrain.replay import verify_record
from tests.support.reference import Dataset, compute_gap

ROUND_SECONDS = 3.0
POLL_SECONDS = 0.25


class MemoryState:
    data = None

    def read(self):
        return self.data

    def write(self, data):
        self.data = data


@dataclass
class Rows:
    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None
    site: str = "default"
    feature_names: list | None = None
    is_held_out: np.ndarray | None = None


def generate_shards(spec):
    shards = {}
    for index in range(spec.shard_count):
        rows = generate_shard(spec, index)
        name, site = spec.get_shard_name(index), spec.get_site_name(index)
        shards[name] = Rows(rows.features, rows.labels, rows.weights, rows.offsets, site)
    return shards


def split_rows(features, labels, shard_count, weights=None):
    parts = np.array_split(np.arange(len(labels)), shard_count)
    return {
        f"shard-{index:04}": Rows(features[part], labels[part], None if weights is None else weights[part])
        for index, part in enumerate(parts)
    }


def build_dataset(shards, missing_shards=()):
    included = [rows for name, rows in shards.items() if name not in missing_shards]
    columns = [[getattr(rows, name) for rows in included] for name in ("features", "labels", "weights", "offsets")]
    return Dataset(*(None if parts[0] is None else np.concatenate(parts).astype(np.float64) for parts in columns))


def compute_model_gap(model, shards):
    """Return the gap on the shards that `model` declares, against the independent solver."""
    return compute_gap(build_dataset(shards, model.missing_shards), model.l2, model.coefficients, model.intercept)


class Network:
    """Replies arrive once, after ROUND_SECONDS. Subclasses add faults."""

    def get_delays(self, worker, round_number):
        """Return one delay for each copy of the reply that is delivered."""
        return [ROUND_SECONDS]

    def is_alive(self, worker, now):
        return True

    def should_fail_over(self, now):
        return False


@dataclass
class Result:
    commits: list = field(default_factory=list)
    rejections: list = field(default_factory=list)
    states: set = field(default_factory=set)
    outcome: object = None
    seconds: float = 0.0

    @property
    def model(self):
        return self.commits[-1].model

    @property
    def summaries(self):
        return [commit.summary for commit in self.commits]


class Simulation:
    """A cluster that outlives retrains: saved blobs, the published model and the workers' local state."""

    def __init__(self, *, timing=None, thread_count=1, should_verify=True):
        self.timing = timing or TimingSettings()
        self.blobs = {}
        self.worker_states = {}
        self.published = None
        self.version = 0
        self._epoch = 0
        self._thread_count = thread_count
        self._should_verify = should_verify

    def run_retrain(self, shards, *, network=None, standby_shards=(), initial_model=None, timeout=3600, **settings):
        """Return when the retrain ends, or with no outcome after `timeout` virtual seconds."""
        self._network, self._initial_model = network or Network(), initial_model
        self._shard_by_worker = {name: name for name in shards} | {f"{name}-standby": name for name in standby_shards}
        self._sites = {name: rows.site for name, rows in shards.items()}
        self._loaded = dict(zip(shards, self._map_items(_load_rows, shards.values()), strict=True))
        manifest = [
            ManifestEntry(shard=name, row_count=summary.row_count, weight_sum=summary.weight_sum)
            for name, (_, summary) in self._loaded.items()
        ]
        self._spec = RetrainSpec(
            snapshot=f"hour-{self.version}", manifest=manifest, settings=TrainingSettings(**settings)
        )
        self._result, self._now, self._queue, self._sequence = Result(), 0.0, [], itertools.count()
        self._evaluators = {}
        self._elect_leader()
        while self._result.outcome is None and self._now < timeout:
            self._process_due_events()
        self._result.seconds = self._now
        return self._result

    def _elect_leader(self):
        self._epoch += 1
        resumed = self._result.commits[-1] if self._result.commits else None
        source = resumed or self.published
        self._machine = RetrainMachine(
            self._spec,
            self.timing,
            epoch=self._epoch,
            now=self._now,
            age_seconds=self._now,
            published_model=self.published and self.published.model,
            initial_model=self._initial_model,
            checkpoint=resumed and self.blobs[resumed.checkpoint_digest],
            previous_checkpoint=self.published and self.blobs[self.published.checkpoint_digest],
            reference_blob=source and self.blobs.get(source.reference_digest),
        )
        self._connected, self._broadcast = set(), None

    def _process_due_events(self):
        if self._network.should_fail_over(self._now):
            self._elect_leader()
        self._update_connections()
        while self._queue and self._queue[0][0] <= self._now:
            _, _, worker, frame = heapq.heappop(self._queue)
            if worker in self._connected:
                self._result.rejections += self._machine.handle_message(decode_value(frame, Submission), self._now)
        match self._machine.poll(self._now):
            case Broadcast() as broadcast:
                self._broadcast = broadcast
                self._evaluate_request(sorted(self._connected))
            case CloseRound():
                self._save_commit()
            case Finish(outcome):
                self._result.outcome = outcome
            case None:
                self._result.states.add(self._machine.get_progress(self._now).state)
                self._now = min(self._now + POLL_SECONDS, self._queue[0][0] if self._queue else np.inf)

    def _update_connections(self):
        for worker, shard in self._shard_by_worker.items():
            is_alive = self._network.is_alive(worker, self._now)
            if is_alive and worker not in self._connected:
                self._start_worker(worker, shard)
            elif not is_alive and worker in self._connected:
                self._connected.remove(worker)
                del self._evaluators[worker]
                self._machine.disconnect_worker(shard, worker, self._now)

    def _start_worker(self, worker, shard):
        data, summary = self._loaded[shard]
        if worker not in self._evaluators:
            state = self.worker_states.setdefault(worker, MemoryState())
            sizes = summary.training_row_count, summary.training_weight_sum
            self._evaluators[worker] = Evaluator(shard, worker, data, summary.feature_names, *sizes, state)
        self._connected.add(worker)
        self._machine.connect_worker(shard, worker, self._now)
        retrain_id, site = self._machine.assignment.retrain_id, self._sites[shard]
        announcement = Announcement(retrain_id=retrain_id, shard=shard, worker=worker, site=site, summary=summary)
        self._machine.handle_message(announcement, self._now)
        if self._broadcast:
            self._evaluate_request([worker])

    def _evaluate_request(self, workers):
        request, blob = self._broadcast.request, self._broadcast.reference_blob
        refused_shards = self._machine.get_progress(self._now).shard_errors
        workers = [worker for worker in workers if self._shard_by_worker[worker] not in refused_shards]
        frames = self._map_items(lambda worker: encode_value(self._evaluators[worker].evaluate(request, blob)), workers)
        for worker, frame in zip(workers, frames, strict=True):
            for delay in self._network.get_delays(worker, request.tag.round_number):
                heapq.heappush(self._queue, (self._now + delay, next(self._sequence), worker, frame))

    def _save_commit(self):
        self.version += 1
        try:
            commit = self._machine.build_commit(self.version)
        except InputError as error:
            self._result.outcome = Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True)
            return
        self.blobs.update(commit.blobs)
        if self._should_verify:
            dependencies = {digest: self.blobs[digest] for digest in commit.dependency_digests}
            verify_record(commit.record_digest, dependencies.__getitem__)
        self._machine.confirm_commit(self._now)
        self._result.commits.append(commit)
        self._result.outcome = commit.outcome
        if commit.outcome and commit.outcome.state is RetrainState.PUBLISHED:
            self.published = commit

    def _map_items(self, function, items):
        if self._thread_count == 1:
            return list(map(function, items))
        with ThreadPoolExecutor(self._thread_count) as executor:
            return list(executor.map(function, items))


def _load_rows(rows):
    data = build_dense_shard(rows.features, rows.labels, rows.weights, rows.offsets, rows.is_held_out)
    feature_names = rows.feature_names or [f"x{index}" for index in range(rows.features.shape[1])]
    return data, summarize_shard(data, feature_names, "fingerprint")
