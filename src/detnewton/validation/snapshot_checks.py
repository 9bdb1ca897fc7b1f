"""Judges a window's snapshots after each round.

Columns, sites and click rates are judged as soon as every split has reported, and information at convergence. Each
stage reports all its unfit snapshots together.
"""

import dataclasses
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple, NoReturn

import numpy as np
from msgspec.structs import replace

from detnewton.errors import MissingClassError
from detnewton.formats.gate_baseline import remove_sampling
from detnewton.formats.reports import FailedCheck, GateMeasure, GateReport, ServedEvaluation
from detnewton.formats.settings import compute_decay
from detnewton.id_optimizer.result import FieldFits
from detnewton.numerics.moments import find_two_valued_columns
from detnewton.optimizer.request import compute_score_center
from detnewton.optimizer.responses import Response
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.statistics.loss_sums import LossField
from detnewton.optimizer.statistics.snapshot_sums import ScoreSums, combine_scores
from detnewton.optimizer.update import Update
from detnewton.validation.accepted_ranges import accept_ranges, check_rows_in_range, check_shifted_columns
from detnewton.validation.baseline import ServedFit, TrainedSnapshot, append_statistics, has_same_rows
from detnewton.validation.column_statistics import ColumnStatistics, measure_columns
from detnewton.validation.contradictions import (
    check_against_peers,
    find_displaced_columns,
    vote_on_labels,
)
from detnewton.validation.culprits import find_dominant_snapshots, find_harmful_changes
from detnewton.validation.default_values import (
    ColumnProfiles,
    accept_profiles,
    build_id_profiles,
    build_profiles,
    check_default_values,
    get_accepted_means,
    ignore_later_columns,
)
from detnewton.validation.gate import build_report, check_loss
from detnewton.validation.id_information import accept_fields, check_fields, measure_fields
from detnewton.validation.information import estimate_information
from detnewton.validation.ledger import UnfitSnapshotsError, ValidationResult, compute_settings_digest, get_snapshot_key
from detnewton.validation.loss_check import LossComparison
from detnewton.validation.named_table import NamedTable
from detnewton.validation.offsets import OffsetFit, measure_offset
from detnewton.validation.overfitting import compute_losses
from detnewton.validation.predicted_rates import predict_click_rates
from detnewton.validation.replaced_rows import has_trained_rows, summarize_means
from detnewton.validation.review import ColumnDecision, Review
from detnewton.validation.segments import (
    accept_segments,
    check_excess_clicks,
    check_missing_clicks,
    check_segments,
    measure_segments,
)
from detnewton.validation.served_evaluation import evaluate_served_model
from detnewton.validation.snapshot_statistics import (
    RECENT_SNAPSHOT_COUNT,
    Observation,
    SnapshotStatistics,
    build_median_statistics,
    find_replication,
    predict_rates_from_offsets,
)
from detnewton.validation.totals import SnapshotTotals, Totals, sum_window
from detnewton.validation.units import ColumnScales, DeviationChange, build_scale_history, find_medoid, measure_scales

_MEDIAN_CLICK_RATIO = 0.7
"""Stands in for the lowest accepted click rate in a model's first window, as a share of the median."""


class WindowValidation(NamedTuple):
    review: Review
    """For the round's checkpoint."""
    violations: list[str]
    """Why the converged model must not be published."""
    report: GateReport | None = None
    served_evaluation: ServedEvaluation | None = None
    """Only in a retrain's last round."""


def validate_round(
    review: Review,
    state: OptimizerState,
    responses: list[Response],
    update: Update,
    sum_totals: Callable[[], dict[int, SnapshotTotals]],
    field_fits: FieldFits | None = None,
) -> WindowValidation:
    """`update` follows from `state` and `responses`. Raise `UnfitSnapshotsError` if an older snapshot is unfit.

    `sum_totals` is called only once every included split is loaded. `field_fits` is for a converged id model.
    """
    if state.frame is None:  # A starting round asks every split for its column sums again.
        review = review.discard_sums()
    review = review.add_responses(responses, update.state.round_count).add_losses(responses, update)
    if field_fits:
        dense_count, id_count = (
            update.parameter_count - update.id_parameter_count,
            float(field_fits.grouped_counts.sum()),
        )
        update = replace(update, parameter_count=dense_count + id_count, id_parameter_count=id_count)
    if update.gap_bound is not None:
        return _WindowValidator(review, update, sum_totals()).validate_optimum(field_fits)
    query = review.build_query(state.settings)
    has_older = len(query.score_ages) > 1 or bool(query.column_ages)
    if update.failure is not None:
        is_in_sample = review.keys[0] in review.baseline.served.keys
        if update.state.accepted is not None and (has_older or review.snapshots[0] in review.baseline.served.snapshots):
            validator = _WindowValidator(review, update, sum_totals())
            if has_older:
                validator.validate_failure(update.failure)
            is_in_sample = validator.has_served_rows()
        return WindowValidation(review, [], served_evaluation=evaluate_served_model(review, is_in_sample))
    # An older snapshot's click rate is compared with the prediction of the model in service, which round 1 lacks.
    awaits_scores = len(query.score_ages) > 1 and state.frame is None
    if has_older and review.column_decision is None and update.state.accepted is not None and not awaits_scores:
        review = _WindowValidator(review, update, sum_totals()).validate_loaded_rows()
    return WindowValidation(review, [])


class _WindowValidator:
    def __init__(self, review: Review, update: Update, totals: dict[int, SnapshotTotals]) -> None:
        if 0 not in totals:
            cause = f"has no training row with a positive weight{update.state.settings.describe_selection()}"
            raise MissingClassError(f"snapshot {review.snapshots[0]!r} {cause}")
        self._review, self._update, self._totals = review, update, totals
        self._baseline, self._settings = review.baseline, update.state.settings
        self._window = sum_window(totals, self._settings.half_life, review.snapshot_ages)
        self._verdicts: dict[str, ValidationResult] = {}
        self._comparison = self._compare_losses()
        self._columns = review.column_decision or self._add_means(self._validate_values(self._validate_columns()))

    def has_served_rows(self) -> bool:
        """Return whether the model in service was trained on the rows of the newest snapshot, or on nearly all."""
        review, served = self._review, self._baseline.served
        if review.keys[0] in served.keys:
            return True
        if 0 not in review.find_shared_ages() | review.find_ambiguous_ages():
            return False
        trained, totals = served.snapshots[review.snapshots[0]], self._totals[0].overall
        # Other files hold out other rows. That moves the training rows' means, but no total of all rows.
        weights, served_weights = self._sum_total_weights(), served.total_weights
        has_same_totals = weights and served_weights and all(map(math.isclose, weights, served_weights))
        redrawn_fraction = self._settings.holdout_fraction if has_same_totals else 0.0
        return has_trained_rows(trained, self._columns.newest_means, totals, redrawn_fraction)

    def _sum_total_weights(self) -> tuple[float, float] | None:
        """Return `ServedFit.total_weights`."""
        if self._comparison is None:
            return None
        non_clicks, clicks = self._comparison.sums.held_out[: LossField.NON_CLICK_SQUARED_WEIGHT].tolist()
        return self._window.weight_sum + non_clicks + clicks, self._window.click_weight_sum + clicks

    def validate_loaded_rows(self) -> Review:
        self._validate_older_snapshots()
        return replace(self._review, columns={}, modes={}, column_decision=self._columns)

    def validate_failure(self, failure: str) -> None:
        """Raise `UnfitSnapshotsError` if the window may converge without some of its older snapshots."""
        self._validate_older_snapshots()
        if self._update.state.current_point is not None:
            self._skip_unaccepted_snapshots(self._list_unaccepted_ages(), f"its window has {failure}")

    def validate_optimum(self, field_fits: FieldFits | None) -> WindowValidation:
        """The new baseline accepts the newest snapshot even if it fails: only an override can then publish it."""
        review, baseline, settings, state = self._review, self._baseline, self._settings, self._update.state
        assert state.moments is not None
        id_checks, id_profiles = self._validate_id_fields(field_fits) if field_fits else ([], baseline.id_profiles)
        information_checks, id_gains = self._validate_id_information(field_fits) if field_fits else ([], None)
        observations, peers, traffic = self._validate_older_snapshots()
        checks = self._list_failed_checks(observations, 0, peers, traffic)
        newest = observations[0].summarize_statistics()
        if peers and peers[0].offset and not checks:  # The snapshots of a first window have confirmed their median.
            newest = replace(newest, offset=peers[0].offset)
        if not settings.gate:  # Its rows are scored only for `ServedFit`. No check has confirmed these levels.
            newest = replace(newest, information=None, offset=None)
        checks += filter(None, [self._columns.failed_check or review.failed_check, *self._columns.value_checks])
        checks = checks + id_checks or information_checks
        if self._update.state.current_point is not None and settings.gate:
            checks += self._validate_deviation_changes()
        comparison = self._comparison
        has_current = self._update.state.current_point is not None
        if has_current and (loss_check := check_loss(comparison, settings.gate_max_loss_increase)):
            if comparison and not checks:
                self._validate_loss_increase(comparison, loss_check)
            checks.insert(0, loss_check)
        elif has_current and settings.gate and all(check.measure is not GateMeasure.COLUMN_SCALE for check in checks):
            checks += self._validate_ranges(is_rejected=bool(checks))
        report = build_report(self._update, settings, comparison, checks)
        absent_sites = {check.site for check in checks if check.measure is GateMeasure.SITE_SHARE}
        baseline = replace(baseline, traffic=traffic).retire_sites(absent_sites)
        click_count = self._window.effective_click_count
        compatible_keys = [] if self._columns.changes_units else baseline.compatible_keys
        has_new_values = any(check.measure is GateMeasure.COLUMN_SCALE for check in checks)
        uncapped_columns = list(comparison.sums.outlier_weights) if comparison and has_new_values else []
        segments = baseline.segments
        for age in self._list_fit_ages(observations):
            if measured := observations[age].segments:
                segments = accept_segments(measured, segments)
        baseline = replace(
            baseline,
            segments=segments if settings.gate else None,
            profiles=self._columns.profiles,
            ranges=accept_ranges(
                baseline.ranges, state.moments, state.feature_names, len(self._totals), uncapped_columns
            ),
            id_profiles=id_profiles if settings.gate else baseline.id_profiles,
            id_gains=id_gains if settings.gate else baseline.id_gains,
            traffic=append_statistics(baseline.traffic, newest),
            accepted_keys=self._add_keys(baseline.accepted_keys, set(observations)),
            effective_click_counts=[*baseline.effective_click_counts, click_count][-RECENT_SNAPSHOT_COUNT:],
            scales=self._columns.scales,
            provisional_columns=self._columns.provisional_columns,
            are_scales_stale=settings.window == 1 and bool(baseline.scales),
            is_lost=False,
            served=self._summarize_fit(),
            compatible_keys=self._add_keys(compatible_keys, {*review.build_query(settings).column_ages}),
        )
        violations = [check.message for check in checks]
        return WindowValidation(
            replace(review.discard_sums(), baseline=baseline),
            violations if settings.gate else [],
            report,
            evaluate_served_model(review, self.has_served_rows()),
        )

    def _validate_deviation_changes(self) -> list[FailedCheck]:
        """Return the newest snapshot's check if its change is harmful, or raise for those of older snapshots."""
        if not (self._comparison and self._columns.deviation_changes):
            return []
        harmful = find_harmful_changes(
            self._columns.deviation_changes, self._comparison, self._update, self._settings.gate_max_loss_increase
        )
        checks = {age: change.build_check(self._update.state.feature_names) for age, change in harmful.items()}
        if 0 in checks:  # If the older ones share its change, the model that an override publishes needs them.
            return [checks[0]]
        for age, check in checks.items():
            self._add_verdict(age, check.message, depends_on_columns=True)
        if self._verdicts:
            raise UnfitSnapshotsError(self._verdicts, self._are_unfit_snapshots_complete())
        return []

    def _validate_ranges(self, is_rejected: bool) -> list[FailedCheck]:
        """Return the check if the newest snapshot's values outside the accepted ranges do harm, or raise for others'.

        With `is_rejected`, the newest snapshot has failed another check, so no older one is blamed.
        """
        baseline, comparison = self._baseline, self._comparison
        if baseline.ranges is None or comparison is None:
            return []
        if violation := check_rows_in_range(baseline, comparison, self._update):
            if 0 in violation.culprit_ages:
                return [violation.check]
            if is_rejected:
                return []
            for age in sorted(set(violation.culprit_ages).intersection(self._list_unaccepted_ages())):
                self._add_verdict(age, f"in its window, {violation.check.message}", depends_on_columns=True)
            if self._verdicts:
                raise UnfitSnapshotsError(self._verdicts, self._are_unfit_snapshots_complete())
        check = check_shifted_columns(baseline, comparison, self._update)
        return [check] if check else []

    def _are_unfit_snapshots_complete(self) -> bool:
        """A verdict on a part of a snapshot's rows may not hold once the others can be read."""
        snapshots = self._review.snapshots
        return all(totals.is_complete for age, totals in self._totals.items() if snapshots[age] in self._verdicts)

    def _validate_loss_increase(self, comparison: LossComparison, check: FailedCheck) -> None:
        """Other settings are no older snapshot's fault. Nor is a lack of rows, unless its weights cause it."""
        if comparison.input_change.changes_penalties or comparison.input_change.omitted_columns:
            return
        ages = self._list_unaccepted_ages()
        is_measured = comparison.estimate_change().lower_bound > self._settings.gate_max_loss_increase
        culprits = find_dominant_snapshots(comparison, ages) or (ages if is_measured else [])
        self._skip_unaccepted_snapshots(culprits, f"its window was rejected: {check.message}")

    def _list_unaccepted_ages(self) -> list[int]:
        """Return the older snapshots that no published model has vouched for."""
        return [age for age in self._review.build_query(self._settings).score_ages if age > 0]

    def _skip_unaccepted_snapshots(self, ages: list[int], cause: str) -> None:
        """The cause may lie in the newest snapshot or in the settings, so the next window tries these again."""
        for age in ages:
            self._add_verdict(age, cause, depends_on_columns=True)
        if self._verdicts:
            raise UnfitSnapshotsError(self._verdicts, is_permanent=False)

    def _summarize_fit(self) -> ServedFit:
        moments = self._update.state.moments
        assert moments is not None
        return replace(
            self._comparison.summarize_fit() if self._comparison else ServedFit(),
            keys=self._review.keys,
            newest_content=self._review.newest_content,
            total_weights=self._sum_total_weights(),
            row_count=round(self._window.row_count),
            snapshots={
                name: TrainedSnapshot(
                    self._review.logical_times.get(age),
                    self._get_class_weights(age),
                    self._columns.newest_means if age == 0 else None,
                )
                for age, name in enumerate(self._review.snapshots)
            },
            mean_terms=self._update.coefficients * moments.means,
            mean_offset=moments.offset_mean + math.log(self._settings.negative_sampling_rate),
        )

    def _get_class_weights(self, age: int) -> tuple[float, float]:
        totals = self._totals[age].overall if age in self._totals else Totals()
        return totals.weight_sum, totals.click_weight_sum

    def _has_served_training_rows(self, age: int) -> bool:
        """Return whether the snapshot holds out the rows that it did for the model in service."""
        weights = self._baseline.served.snapshots.get(self._review.snapshots[age], TrainedSnapshot()).class_weights
        return weights is not None and all(map(math.isclose, weights, self._get_class_weights(age)))

    def _compare_losses(self) -> LossComparison | None:
        """Return None unless the model has converged, and its scored rows have both labels."""
        update, state, served = self._update, self._update.state, self._baseline.served
        if update.gap_bound is None:
            return None
        assert state.accepted is not None and state.moments is not None
        # A starting round scores nothing. If its point is the optimum, the last round's is within a step of it.
        sums = self._review.losses.get(state.accepted.round_number) or self._review.losses.get(state.round_count)
        if sums is None or (window := compute_losses(np.sum(list(sums.snapshots.values()), axis=0))) is None:
            return None
        click_count = self._window.effective_click_count
        shared_ages, ambiguous_ages = self._review.find_shared_ages(), self._review.find_ambiguous_ages()
        row_ratio = served.row_count / self._window.row_count if served.row_count else 1.0
        served_click_count = (self._baseline.effective_click_counts or [row_ratio * click_count])[-1]
        return LossComparison(
            sums=sums,
            window=window,
            score_center=compute_score_center(state.moments),
            parameter_count=update.parameter_count,
            id_parameter_count=update.id_parameter_count,
            served=served,
            shared_ages=shared_ages,
            ambiguous_ages=ambiguous_ages,
            changed_holdout_ages={
                age for age in shared_ages | ambiguous_ages if not self._has_served_training_rows(age)
            },
            volume_ratio=click_count / served_click_count if served_click_count else 1.0,
            input_change=self._review.input_change,
            row_count=self._window.row_count,
            continuous_feature_count=int(np.count_nonzero(~find_two_valued_columns(state.moments))),
        )

    def _add_keys(self, old_keys: list[str], ages: set[int]) -> list[str]:
        """Keep the keys of this window, and some others for the case that a later window reaches further back.

        A snapshot with excluded splits gets no key, so that their rows are judged in the window that first has them.
        """
        keys, totals = self._review.get_content_keys(), self._totals
        known_keys = {*old_keys, *(keys[age] for age in ages if age in totals and totals[age].is_complete)}
        ordered_keys = dict.fromkeys(key for key in (*keys, *old_keys) if key in known_keys)
        return list(ordered_keys)[: self._settings.window + 2 * RECENT_SNAPSHOT_COUNT]

    def _add_verdict(self, age: int, cause: str, depends_on_columns: bool) -> None:
        settings_digest = compute_settings_digest(self._settings) if depends_on_columns else ""
        verdict = ValidationResult(get_snapshot_key(self._review.keys[age]), cause, settings_digest=settings_digest)
        self._verdicts.setdefault(self._review.snapshots[age], verdict)

    def _validate_columns(self) -> ColumnDecision:
        names, snapshots = self._baseline.feature_names, {}
        for age, sums in sorted(self._review.columns.items()):
            if age > 0 and sums.absent_column is not None:
                cause = f"it lacks the feature {names[sums.absent_column]!r}; set missing = 'indicator' to train on it"
                self._add_verdict(age, cause, depends_on_columns=True)
            elif age in self._totals:
                snapshots[age] = measure_scales(sums, self._totals[age].overall.effective_size)
        if 0 not in snapshots:
            return ColumnDecision(scales=self._baseline.scales, provisional_columns=self._baseline.provisional_columns)
        current, *replaced = self._select_units(snapshots)
        current = self._revise_provisional_units(current, snapshots)
        usual, deviation_changes, accepted = current, dict[int, list[DeviationChange]](), {}
        for age, scales in reversed(snapshots.items()):
            change, changes = current.find_change(scales, names), usual.list_deviation_changes(scales, len(snapshots))
            if outlier := next((item for item in changes if item.has_outlier and age > 0), None):
                change = change or outlier.build_check(names)
            if change is None:
                current, accepted[age] = current.add_snapshot(scales), scales
                deviation_changes |= {age: changes} if changes else {}
            elif age > 0:
                self._add_verdict(age, change.message, depends_on_columns=True)
            else:
                return self._change_units(snapshots, current, replaced, change)
        provisional_columns = self._list_provisional_columns(current, self._baseline.scales[:1], accepted)
        return ColumnDecision(
            scales=[current, *replaced], provisional_columns=provisional_columns, deviation_changes=deviation_changes
        )

    def _revise_provisional_units(self, current: ColumnScales, snapshots: dict[int, ColumnScales]) -> ColumnScales:
        """Measure again, with the rows that have returned, the units that were learned from a part of the rows."""
        baseline, names = self._baseline, self._baseline.feature_names
        if not baseline.provisional_columns:
            return current
        is_provisional = np.isin(names, baseline.provisional_columns)
        limits = current.remove_peak_limits(is_provisional)
        served_ages = {age for age in snapshots if self._review.keys[age] in baseline.served.keys}
        # The newest snapshot does not revise the units that judge it, unless it has a site that the last one lacked.
        sites, known_sites = self._totals[0].sites.keys(), baseline.traffic[-1].site_shares if baseline.traffic else {}
        voting_ages = served_ages | {0} if len(sites) > 1 and sites - known_sites.keys() else served_ages
        plausible_ages = {age for age in voting_ages if not limits.find_change(snapshots[age], names)}
        complete_ages = {age for age in served_ages | plausible_ages if self._totals[age].is_complete}
        ages = sorted(complete_ages or served_ages & plausible_ages, reverse=True)
        return current.revise_columns(is_provisional, [snapshots[age] for age in ages]) if ages else current

    def _list_provisional_columns(
        self, current: ColumnScales, inherited: list[ColumnScales], accepted: dict[int, ColumnScales]
    ) -> list[str]:
        """`current` are the units that follow from those of `inherited`, if any, and from the `accepted` snapshots."""
        names = self._baseline.feature_names
        is_provisional = current.find_varying_columns()
        for scales in inherited:
            is_provisional &= ~scales.find_varying_columns() | np.isin(names, self._baseline.provisional_columns)
        for scales in (scales for age, scales in accepted.items() if self._totals[age].is_complete):
            is_provisional &= ~scales.find_varying_columns()
        return [names[column] for column in np.flatnonzero(is_provisional)]

    def _select_units(self, snapshots: dict[int, ColumnScales]) -> list[ColumnScales]:
        """Return the units in use, then those that they replaced."""
        baseline, names = self._baseline, self._baseline.feature_names
        if not baseline.scales:
            return [find_medoid(list(snapshots.values()), names)]
        if not baseline.are_scales_stale:
            return baseline.scales
        served = [scales for age, scales in snapshots.items() if self._review.keys[age] in baseline.served.keys]
        unchanged = [scales for scales in snapshots.values() if not baseline.scales[0].find_change(scales, names)]
        current = find_medoid(served or unchanged or list(snapshots.values()), names)
        if baseline.scales[0].find_change(current, names):
            return build_scale_history(current, baseline.scales, names)
        return baseline.scales

    def _add_means(self, decision: ColumnDecision) -> ColumnDecision:
        review, state = self._review, self._update.state
        if len(review.keys) == 1 and state.moments:
            moments = state.moments
        elif 0 in review.columns:
            moments = review.columns[0].decode_values()[0]
        else:
            return decision
        effective_size = self._totals[0].overall.effective_size
        return replace(decision, newest_means=summarize_means(moments, state.feature_names, effective_size))

    def _validate_values(self, decision: ColumnDecision) -> ColumnDecision:
        """Add the checks of default values and of contradictions, for the snapshots whose units are fit."""
        review, state, table = self._review, self._update.state, self._baseline.profiles
        moments = {age: sums.decode_values()[0] for age, sums in review.columns.items() if age in review.modes}
        if len(review.keys) == 1 and state.moments and review.modes:
            moments = {0: state.moments}
        if not self._settings.gate or 0 not in moments:
            return decision
        statistics = {
            age: measure_columns(moments[age], self._totals[age].overall.effective_size)
            for age in self._list_fit_ages(moments)
        }
        checks = [] if self._baseline.traffic else self._validate_labels(statistics)
        names = state.feature_names
        profiles = {age: build_profiles(item, review.modes[age], names) for age, item in statistics.items()}
        default_checks = self._validate_default_values(profiles, table, state.current_point)
        if not (decision.changes_units or review.failed_check):
            checks += default_checks
        if not checks:
            self._validate_displacements({age: statistics[age] for age in self._list_fit_ages(statistics)})
        for age in self._list_fit_ages(profiles.keys() - {0}):
            table = accept_profiles(profiles[age], table)
        return replace(decision, profiles=accept_profiles(profiles[0], table), value_checks=checks)

    def _validate_default_values(
        self, profiles: dict[int, ColumnProfiles], table: NamedTable | None, served_point: np.ndarray | None
    ) -> list[FailedCheck]:
        """Add the verdicts of the older snapshots, and return the failed check of the newest, if any."""
        max_increase, checks, profiles = self._settings.gate_max_loss_increase, [], ignore_later_columns(profiles)
        check_profiles = partial(
            check_default_values,
            served_point=served_point,
            max_increase=max_increase,
            has_ranges=self._baseline.ranges is not None,
        )
        peer_checks = {} if table else check_against_peers(profiles, accept_profiles, check_profiles)
        for age, item in profiles.items():
            check = check_profiles(item, table) if table else peer_checks.get(age)
            if check and age > 0:
                self._add_verdict(age, check.message, depends_on_columns=True)
            elif check:
                checks.append(check)
        return checks

    def _validate_id_fields(self, fits: FieldFits) -> tuple[list[FailedCheck], NamedTable | None]:
        """Return the newest snapshot's default values, and the next `Baseline.id_profiles`."""
        table, moments = self._baseline.id_profiles, self._update.state.moments
        assert moments is not None
        click_rate = moments.click_weight_sum / moments.weight_sum
        profiles = {
            age: build_id_profiles(fits.sums[age], dict(zip(fits.names, fits.penalties, strict=True)), click_rate)
            for age in self._list_fit_ages(fits.sums)
        }
        checks = self._validate_default_values(profiles, table, None)
        for age in self._list_fit_ages(profiles):
            table = accept_profiles(profiles[age], table)
        return checks, table

    def _validate_id_information(self, fits: FieldFits) -> tuple[list[FailedCheck], NamedTable | None]:
        """Add the verdicts of the older snapshots. Return the newest one's check, and the next `Baseline.id_gains`."""
        table, checks = self._baseline.id_gains, list[FailedCheck]()
        if self._comparison is None:
            return checks, table
        for age in self._list_fit_ages(fits.sums):
            fields = measure_fields(fits.sums[age], fits, self._comparison.window)
            check = check_fields(fields, self._baseline.id_gains, self._settings.gate_max_loss_increase)
            if age == 0:
                table, checks = accept_fields(fields), [check] if check else []
            elif check:
                self._add_verdict(age, check.message, depends_on_columns=True)
        return checks, table

    def _list_fit_ages(self, ages: Iterable[int]) -> list[int]:
        """Return those of `ages` that have rows and no verdict, oldest first."""
        names = self._review.snapshots
        return sorted((age for age in ages if age in self._totals and names[age] not in self._verdicts), reverse=True)

    def _validate_labels(self, statistics: dict[int, ColumnStatistics]) -> list[FailedCheck]:
        """In a first window, the majority decides between snapshots whose labels are opposite."""
        (ages, margin), names = vote_on_labels(statistics), self._review.snapshots
        if margin == 0:
            self._reject_tie(ages, f"its labels are inverted, compared with those of {names[0]!r}")
        if margin < 0:
            message = f"its labels are inverted, compared with those of {len(ages)} older snapshots"
            sampling_rate = self._settings.negative_sampling_rate
            value, baseline = (remove_sampling(statistics[age].click_rate, sampling_rate) for age in (0, ages[0]))
            return [FailedCheck(measure=GateMeasure.CLICK_RATE, value=value, baseline=baseline, message=message)]
        for age in ages:
            self._add_verdict(age, "its labels are inverted, compared with those of most snapshots", False)
        return []

    def _reject_tie(self, ages: list[int], cause: str) -> NoReturn:
        """Train without `ages`, so that an override publishes the newest snapshot's side. Neither gets a verdict."""
        names = self._review.snapshots
        message = (
            f"snapshots {names[0]!r} and {names[ages[0]]!r} contradict each other, and neither a majority nor an "
            f"accepted snapshot shows which is right ({names[ages[0]]}: {cause}); delete the wrong one, or train on "
            "the right one with a window of 1"
        )
        self._verdicts.clear()
        for age in ages:
            self._add_verdict(age, cause, depends_on_columns=False)
        check = FailedCheck(measure=GateMeasure.BASELINE, value=0.0, baseline=0.0, message=message)
        raise UnfitSnapshotsError(self._verdicts, is_permanent=False, failed_check=check)

    def _validate_displacements(self, statistics: dict[int, ColumnStatistics]) -> None:
        if len(statistics) == 1:
            return
        review, settings, names = self._review, self._settings, self._update.state.feature_names
        magnitudes, shares = {}, {}
        for age in statistics:
            totals, decay = self._totals[age].overall, compute_decay(age, settings.half_life, review.snapshot_ages)
            magnitudes[age] = measure_scales(review.columns[age], totals.effective_size).get_log_magnitudes()
            shares[age] = decay * totals.weight_sum / self._window.weight_sum
        means = get_accepted_means(self._baseline.profiles, names)
        columns = find_displaced_columns(statistics, magnitudes, shares, means, settings.gate_max_loss_increase)
        for age, column in columns.items():
            own, newest = (
                f"{moments.means[column]:.3g} and {math.sqrt(moments.variances[column]):.3g}"
                for moments in (statistics[age].moments, statistics[0].moments)
            )
            cause = (
                f"column {names[column]!r} has other units: its mean and standard deviation are {own}, against "
                f"{newest} in {review.snapshots[0]!r}"
            )
            self._add_verdict(age, cause, depends_on_columns=True)

    def _change_units(
        self,
        snapshots: dict[int, ColumnScales],
        current: ColumnScales,
        replaced: list[ColumnScales],
        change: FailedCheck,
    ) -> ColumnDecision:
        """Train without the snapshots of the units in use, so that the model that an override publishes mixes none."""
        names, newest = self._baseline.feature_names, snapshots[0]
        restored = current.restore_columns(replaced, newest)
        failed_check = restored.find_change(newest, names)
        scales = newest if failed_check else restored.add_snapshot(newest)
        self._verdicts.clear()
        for age in range(1, len(self._review.keys)):
            if age not in snapshots or scales.find_change(snapshots[age], names):
                cause = f"in snapshot {self._review.snapshots[0]!r}, {change.message}"
                self._add_verdict(age, cause, depends_on_columns=True)
        if self._verdicts:
            raise UnfitSnapshotsError(self._verdicts, is_permanent=False, failed_check=failed_check)
        history = build_scale_history(scales, [current, *replaced], names)
        provisional_columns = self._list_provisional_columns(scales, [] if failed_check else [restored], snapshots)
        return ColumnDecision(
            scales=history, provisional_columns=provisional_columns, changes_units=True, failed_check=failed_check
        )

    def _validate_older_snapshots(
        self,
    ) -> tuple[dict[int, Observation], list[SnapshotStatistics], list[SnapshotStatistics]]:
        """Return the observations, the baseline of a first window, and the accepted traffic with the older ones'."""
        ages = self._review.build_query(self._settings).score_ages or [0]
        observations = {
            age: self._observe_snapshot(age)
            for age in ages
            if age in self._totals and self._review.snapshots[age] not in self._verdicts
        }
        traffic = self._baseline.traffic
        if self._settings.offset is not None and self._update.state.current_point is None and not traffic:
            observations = predict_rates_from_offsets(observations)
        observations = self._add_segment_checks(observations)
        # Inverted labels in one segment raise a snapshot's information above that of the healthy ones.
        fit_observations = [item for item in observations.values() if not item.segment_check]
        summaries = [item.summarize_statistics() for item in fit_observations or observations.values()]
        peers = older_peers = [] if traffic else [build_median_statistics(summaries)]
        # `train` never omits the newest snapshot, so that one breaks the median's ties if it has both labels.
        if self._review.is_independent and len(summaries) % 2 == 0 and self._totals[0].overall.effective_click_count:
            older_peers = [build_median_statistics([*summaries, observations[0].summarize_statistics()])]
        for age in sorted(observations.keys() - {0}, reverse=True):
            checks = self._list_failed_checks(observations, age, older_peers, traffic)
            if not checks:
                added = self._remove_closed_sites(observations[age].summarize_statistics(), age)
                # Only a published model's newest snapshot adds an offset level. This one may have been rejected.
                offset = next((item.offset for item in traffic if has_same_rows(item, added)), None)
                traffic = append_statistics(traffic, replace(added, offset=offset))
            else:
                depends_on_columns = any(check.measure is GateMeasure.COLUMN_SCALE for check in checks)
                self._add_verdict(age, "; ".join(check.message for check in checks), depends_on_columns)
        unfit_ages = sorted(observations.keys() - set(self._list_fit_ages(observations)))
        if peers and 2 * len(unfit_ages) >= len(observations):
            self._validate_tie(observations, unfit_ages)
        if self._verdicts:
            # The next newest snapshot may lack an absent column too, and a verdict's key does not cover its columns.
            is_permanent = all(sums.absent_column is None for age, sums in self._review.columns.items() if age > 0)
            is_permanent &= not self._columns.provisional_columns
            raise UnfitSnapshotsError(self._verdicts, is_permanent and self._are_unfit_snapshots_complete())
        return observations, peers, traffic

    def _add_segment_checks(self, observations: dict[int, Observation]) -> dict[int, Observation]:
        """In a first window, the candidate predicts the clicks, and the other snapshots are the baseline."""
        snapshots = {age: item.segments for age, item in observations.items() if item.segments}
        accepted, checks = self._baseline.segments, dict[int, FailedCheck | None]()
        if accepted and self._update.state.current_point is not None:
            checks = {age: check_segments(item, accepted, self._settings) for age, item in snapshots.items()}
        elif len(snapshots) > 1 and self._update.gap_bound is not None:
            snapshots = {age: item._replace(predicted_clicks=item.fitted_clicks) for age, item in snapshots.items()}
            checks |= check_against_peers(snapshots, accept_segments, check_excess_clicks)
            # With an inflated snapshot as their baseline, the healthy ones would lack clicks.
            snapshots = {age: item for age, item in snapshots.items() if age not in checks}
            check_snapshot = partial(check_missing_clicks, settings=self._settings)
            checks |= check_against_peers(snapshots, accept_segments, check_snapshot)
        return {age: dataclasses.replace(item, segment_check=checks.get(age)) for age, item in observations.items()}

    def _validate_tie(self, observations: dict[int, Observation], unfit_ages: list[int]) -> None:
        """Half of a first window is unfit by the other half's click rates. Reject it if the reverse holds too."""
        if not all(self._totals[age].overall.effective_click_count for age in unfit_ages):
            return
        peers = [build_median_statistics([observations[age].summarize_statistics() for age in unfit_ages])]
        checks = self._list_failed_checks({0: dataclasses.replace(observations[0], segment_check=None)}, 0, peers, [])
        if any(check.measure is GateMeasure.CLICK_RATE and check.site is None for check in checks):
            self._reject_tie(unfit_ages, self._verdicts[self._review.snapshots[unfit_ages[0]]].cause)

    def _remove_closed_sites(self, added: SnapshotStatistics, age: int) -> SnapshotStatistics:
        """A late snapshot requires no site that the newest accepted one lacks, which may have retired it."""
        accepted = {item.snapshot: item for item in self._baseline.traffic}
        newest = next((accepted[name] for name in self._review.snapshots[:age] if name in accepted), None)
        if newest is None:
            return added
        earlier = accepted.get(added.snapshot, newest)
        return added.retire_sites(added.site_shares.keys() - newest.site_shares.keys() - earlier.site_shares.keys())

    def _list_failed_checks(
        self,
        observations: dict[int, Observation],
        age: int,
        peers: list[SnapshotStatistics],
        traffic: list[SnapshotStatistics],
    ) -> list[FailedCheck]:
        if self._baseline.is_lost and observations[age].predicted_rates:
            losses = self._comparison
            peers = [observations[age].predict_statistics(losses.served_optimism / losses.entropy if losses else 1.0)]
        min_click_ratio = self._settings.gate_min_click_ratio * (_MEDIAN_CLICK_RATIO if peers else 1.0)
        if self._settings.offset is None and (accepted := self._baseline.traffic):
            traffic = observations[age].predict_end_of_sampling(accepted[-1], min_click_ratio) + traffic
        newest_level = offset.level if age > 0 and (offset := observations[0].offset) else None
        newer_snapshots = set(self._review.snapshots[:age])
        # An older snapshot may date from the suspension, in which the site wrote no rows.
        resumed_shares = self._baseline.get_resumed_shares() if age == 0 else {}
        return observations[age].list_failed_checks(
            peers + traffic, newer_snapshots, min_click_ratio, newest_level, resumed_shares
        )

    def _observe_snapshot(self, age: int) -> Observation:
        update, state, sampling_rate = self._update, self._update.state, self._settings.negative_sampling_rate
        assert state.accepted is not None and state.moments is not None
        # Every split has been evaluated since the optimum's round, and each base since then is within a step of it.
        is_converged = update.gap_bound is not None
        site_scores = self._review.select_scores(age, state.accepted.round_number if is_converged else 0)
        scores: dict[str | None, ScoreSums] = {None: combine_scores(list(site_scores.values()))} if site_scores else {}
        scores.update(site_scores.items())
        information = offset = None
        if scores and is_converged:
            center = compute_score_center(state.moments)
            click_count = (self._comparison.window if self._comparison else self._window).effective_click_count
            information = estimate_information(scores[None], center, update.parameter_count, click_count, sampling_rate)
            offset = self._measure_offset(scores[None], center)
        segment_sums = scores[None].segments if scores else None
        has_predictions = state.current_point is not None
        return Observation(
            segments=measure_segments(segment_sums, state.feature_names, sampling_rate) if segment_sums else None,
            snapshot=self._review.snapshots[age],
            key=self._review.keys[age],
            totals=self._totals[age],
            sampling_rate=sampling_rate,
            predicted_rates=predict_click_rates(scores, self._review, self._settings) if has_predictions else {},
            offset_means={site: item.offset_moments[0] for site, item in scores.items() if item.offset_moments},
            information=information,
            offset=offset,
            size_ratio=self._compute_size_ratio(age),
            replication=find_replication(self._baseline.traffic),
        )

    def _measure_offset(self, scores: ScoreSums, score_center: float) -> OffsetFit | None:
        """The candidate stands in for a model in service that has another offset column, or none."""
        column, comparison = self._settings.offset, self._comparison
        if column is None or comparison is None:
            return None
        uses_served_model = comparison.window.current is not None and not self._review.input_change.adds_offset
        optimism = comparison.optimism + (comparison.served_optimism if uses_served_model else 0.0)
        sampling_rate = self._settings.negative_sampling_rate
        return measure_offset(column, scores, score_center, sampling_rate, optimism, uses_served_model)

    def _compute_size_ratio(self, age: int) -> float:
        for sums in reversed(self._review.losses.values()):
            if (fields := sums.snapshots.get(age)) is not None and (losses := compute_losses(fields)):
                weight_sum, squared_weight_sum = fields[: LossField.LOSS].reshape(2, 2).sum(axis=1).tolist()
                totals = Totals(weight_sum=weight_sum, squared_weight_sum=squared_weight_sum)
                return losses.effective_size / totals.effective_size
        return 1.0
