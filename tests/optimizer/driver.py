"""The optimizer and the workers' steps, wired in memory with no state machine and no clock."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.datasets.synthetic.rows import generate_shard
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.reports import RoundKind
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model
from detnewton.numerics.split_rows import build_split_rows, limit_blas_threads
from detnewton.optimizer.in_memory import InMemorySplit, InMemoryWorkers
from detnewton.optimizer.model_builder import build_model
from detnewton.optimizer.replay import verify_step
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.start import create_state, plan_renewal
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import ContributionLayout, is_bounded
from detnewton.optimizer.update import apply_round
from tests.optimizer.summarizing_workers import SummarizingWorkers


@dataclass
class Shard:
    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray | None = None
    offsets: np.ndarray | None = None
    site: str = "default"


def generate_shards(spec):
    rows = (generate_shard(spec, index) for index in range(spec.shard_count))
    return [Shard(r.features, r.labels, r.weights, r.offsets, spec.get_site_name(i)) for i, r in enumerate(rows)]


@dataclass
class RoundLog:
    state: OptimizerState
    reference: object
    inputs: RoundInputs
    update: object


@dataclass
class Result:
    rounds: list = field(default_factory=list)
    delay_count: int = 0
    """The rounds that waited for a worker which would have been absent."""
    model: Model | None = None
    renewal: RoundLog | None = None
    read_count: int = 1

    @property
    def updates(self):
        return [entry.update for entry in self.rounds]

    @property
    def kinds(self):
        return [entry.state.plan.kind for entry in self.rounds]


class Driver:
    """Runs consecutive hours, with one worker and one split for each shard."""

    def __init__(self, *, thread_count=1, should_verify=True, memory_share=None, seed=0, snapshot_query=UNSET):
        """With `memory_share`, each worker holds only that share of its rows, and summarizes all of them."""
        self._memory_share, self._seed, self._snapshot_query = memory_share, seed, snapshot_query
        limit_blas_threads()
        self.published = None
        self._state = self._reference = None
        self._thread_count = thread_count
        self._should_verify = should_verify

    def run_retrain(self, shards, *, find_absent=lambda round_number: (), initial_model=None, **settings):
        """`find_absent(round_number)` returns the indices of the shards that miss a round unless it is awaited."""
        self._sites = [str(shard.site) for shard in shards]
        self._splits = self._map_items(lambda s: build_split_rows(s.features, s.labels, s.weights, s.offsets), shards)
        splits = [InMemorySplit(site, [rows]) for site, rows in zip(self._sites, self._splits, strict=True)]
        self._workers = InMemoryWorkers(splits, self._thread_count)
        names = [f"x{index:04}" for index in range(shards[0].features.shape[1])]
        has_offsets = any(shard.offsets is not None and shard.offsets.any() for shard in shards)
        state = create_state(
            TrainingSettings(offset="offset" if has_offsets else None, **settings),
            names,
            initial_model=initial_model or self.published,
            published_model=self.published,
            previous=self._state,
        )
        state = replace(state, snapshot_query=self._snapshot_query)
        reference, result = self._reference if state.reference_digest else None, Result()
        if self._memory_share:
            self._workers = SummarizingWorkers(splits, self._thread_count, shards, self._memory_share, self._seed)
            state, reference = self._workers.run_pilot(state, reference)
        while not result.rounds or not (result.updates[-1].failure or result.updates[-1].gap_bound is not None):
            absent = set(find_absent(state.round_count + 1))
            result.delay_count += bool(absent) and state.plan.is_awaited
            result.rounds.append(self._run_round(state, reference, set() if state.plan.is_awaited else absent))
            update = result.updates[-1]
            state, reference = decode_value(encode_value(update.state), OptimizerState), update.reference
        model = build_model(update, names, version=1, snapshot="hour", coverage=1.0, missing_shards=[])
        result.model = Model.decode_json(model.encode_json())
        if result.model.converged:
            if renewal := plan_renewal(state):
                result.renewal = self._run_round(renewal, reference, set(find_absent(state.round_count + 1)))
                update = result.renewal.update
            self.published, self._state, self._reference = result.model, update.state, update.reference
        if self._memory_share:
            result.read_count = max(self._workers.read_counts)
        return result

    def _run_round(self, state, reference, absent):
        inputs, layout = self._workers.collect_inputs(state, reference, absent), ContributionLayout(build_task(state))
        for response in inputs.responses:
            weight_sum = self._splits[response.splits[0]].moments.weight_sum
            assert layout.is_well_formed(response.contribution, response.splits, weight_sum)
            assert all(map(is_bounded, response.contribution.get_arrays()))
        update = apply_round(state, reference, inputs)
        if self._should_verify:
            verify_step(state, reference, inputs, update.step, update.coefficients, update.intercept, update.reference)
        return RoundLog(state, reference, inputs, update)

    def _map_items(self, function, items):
        if self._thread_count == 1:
            return list(map(function, items))
        with ThreadPoolExecutor(self._thread_count) as executor:
            return list(executor.map(function, items))


def describe_rounds(result):
    """Return one letter for each round's kind, upper case if its Hessians are new, with the estimated gap after it."""
    letters = {RoundKind.DETERMINANTAL: "d", RoundKind.POOLED: "p", RoundKind.GRADIENT: "g"}
    parts = []
    for entry in result.rounds:
        letter = letters[entry.state.plan.kind]
        prefix = entry.state.summary_phase.source[0] + "-" if entry.state.summary_phase else ""
        letter = letter.upper() if entry.state.plan.is_hessian_new else letter
        parts.append(f"{prefix}{letter}:{entry.update.gap_estimate or 0:.0e}")
    return " ".join(parts)
