"""Successive retrains of one model in this process: the real worker step, optimizer and judge, with no scheduler."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import RetrainSpec, TrainingSettings, compute_decay
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import SplitSummary
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.model_builder import build_model
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Response, RoundInputs
from detnewton.optimizer.start import create_state
from detnewton.optimizer.update import apply_round
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.validation.baseline import Baseline
from detnewton.validation.ledger import UnfitSnapshotsError
from detnewton.validation.review import Review, ReviewContext, start_review
from detnewton.validation.snapshot_checks import validate_round
from detnewton.validation.totals import SplitReport, sum_snapshots

ROLES = "label", "weight", "offset", "is_held_out"


@dataclass
class Hour:
    number: int
    sites: dict
    """Each site's columns by name, with `label` and optionally other `ROLES`. A site has one split and one worker."""

    @property
    def feature_names(self):
        return sorted(next(iter(self.sites.values())).keys() - set(ROLES))

    @cached_property
    def splits(self):
        return {
            site: build_split_rows(np.column_stack([columns[n] for n in self.feature_names]), *map(columns.get, ROLES))
            for site, columns in self.sites.items()
        }


@dataclass
class Result:
    violations: list = field(default_factory=list)
    skipped: dict = field(default_factory=dict)
    """The cause for each snapshot that this submission has found unfit."""
    round_counts: list = field(default_factory=list)
    """Of each attempt."""
    query: object = None
    model: object = None
    review: Review | None = None
    served_evaluation: object = None


class Trainer:
    def __init__(self, **settings):
        self.settings = TrainingSettings(**settings)
        self.configured_sites = []
        self.context = ReviewContext()
        self.down_sites = set()
        """Their splits are excluded."""
        self.baseline, self.model = Baseline(), None
        self._unfit_snapshots = set()

    def run_retrain(self, hours, is_absent=lambda round_number, hour, site: False):
        """Retrain on the window that ends with the last of `hours`, and publish the model unless it is rejected."""
        result, context = (
            Result(),
            replace(self.context, baseline=self.baseline, configured_sites=self.configured_sites),
        )
        newest, *older = hours[: -self.settings.window - 1 : -1]
        while result.model is None:
            skipped_snapshots = self._unfit_snapshots.union(result.skipped)
            window = [newest, *(hour for hour in older if f"hour-{hour.number}" not in skipped_snapshots)]
            try:
                self._run_attempt(window, context, is_absent, result)
            except UnfitSnapshotsError as error:
                result.skipped |= {snapshot: verdict.cause for snapshot, verdict in error.verdicts.items()}
                self._unfit_snapshots.update(error.verdicts if error.is_permanent else ())
                context = replace(context, failed_check=context.failed_check or error.failed_check)
        if not result.violations:
            self.publish_result(result)
        return result

    def publish_result(self, result):
        self.model, self.baseline = result.model, Baseline.decode_blob(result.review.baseline.encode_blob())

    def create_review(self, window, context):
        settings, names = self.settings, window[0].feature_names
        catalogs = [
            SnapshotManifest.from_shards(snapshot=f"hour-{hour.number}", shards=[], digest=str(id(hour)))
            for hour in window
        ]
        spec = RetrainSpec(snapshot=catalogs[0].snapshot, manifest=[], settings=settings, logical_time=window[0].number)
        return start_review(catalogs, spec, names, None, context)

    def _run_attempt(self, window, context, is_absent, result):
        settings, names, reference, update = self.settings, window[0].feature_names, None, None
        review = self.create_review(window, context)
        state = create_state(settings, names, initial_model=self.model, published_model=self.model, previous=None)
        state = replace(
            state, snapshot_query=review.build_query(settings), accepted_ranges=review.build_accepted_ranges(state)
        )
        sources = [(age, site, rows) for age, hour in enumerate(window) for site, rows in hour.splits.items()]
        splits = [
            (site, WeightedRows(index, rows, compute_decay(age, settings.half_life), age))
            for index, (age, site, rows) in enumerate(sources)
            if site not in self.down_sites
        ]
        reports = [
            SplitReport(
                age, frozenset([site]), rows.row_count, None if site in self.down_sites else summarize_rows(rows)
            )
            for age, site, rows in sources
        ]
        result.round_counts.append(0)
        while update is None or update.gap_bound is None:
            result.round_counts[-1] += 1
            absent = [item.index for site, item in splits if is_absent(result.round_counts[-1], window[item.age], site)]
            inputs = _collect_inputs(state, reference, splits, [] if state.plan.is_awaited else absent)
            update = apply_round(state, reference, inputs)
            judgement = validate_round(
                review, state, inputs.responses, update, lambda: sum_snapshots(reports, frozenset())
            )
            assert update.failure is None, update.failure
            review, state, reference = (
                decode_value(encode_value(judgement.review), Review),
                update.state,
                update.reference,
            )
        result.violations, result.review, result.query = judgement.violations, review, state.snapshot_query
        result.served_evaluation = judgement.served_evaluation
        snapshot, *older = review.snapshots
        result.model = build_model(
            update, names, version=1, snapshot=snapshot, older_snapshots=older, coverage=1.0, missing_shards=[]
        )


def summarize_rows(rows):
    size = rows.row_count, rows.moments.weight_sum
    sums = rows.squared_weight_sum, rows.moments.click_weight_sum
    return SplitSummary("", *size, *size, *sums, has_impression_counts=rows.has_impression_counts)


def _collect_inputs(state, reference, splits, absent_splits):
    task, responses, hessian_sums, absent_weights = build_task(state), [], {}, {}
    for site in sorted({site for site, _ in splits}):
        site_splits = [item for other_site, item in splits if other_site == site]
        absent_weights[site] = sum(s.decay * s.rows.moments.weight_sum for s in site_splits if s.index in absent_splits)
        if present := [item for item in site_splits if item.index not in absent_splits]:
            row_count, blob = sum(item.rows.row_count for item in present), reference and encode_value(reference)
            contribution, hessian = WorkerStep(site, site, 1).evaluate(task, blob, 0, row_count, present)
            responses.append(Response(site, [item.index for item in present], contribution))
            if hessian is not None:
                hessian_sums[site] = hessian.astype(np.float64)
    row_count = sum(item.rows.row_count for _, item in splits)
    return RoundInputs(responses, hessian_sums, absent_splits, absent_weights, row_count)


def override_hour(trainer, hours, cause):
    rejected = trainer.run_retrain(hours)
    assert cause in "; ".join(rejected.violations)
    trainer.publish_result(rejected)


def compute_log_loss(model, hour):
    columns = hour.sites["site"]
    margins = model.compute_margins(columns)
    return np.mean(np.logaddexp(0, margins) - columns["label"] * margins)


def change_column(hour, name, transform):
    for columns in hour.sites.values():
        columns[name] = transform(columns.get(name))
    return hour


def judge_hours(trainer, hours, down_sites=()):
    trainer.down_sites = set(down_sites)
    result = trainer.run_retrain(hours)
    return result.violations, list(result.skipped)
