"""One retrain's state in judging its snapshots: what it asks of the workers, and the sums that have arrived."""

from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.content_digests import has_changed_shard
from detnewton.formats.reports import FailedCheck
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.snapshot_pattern import find_last_period, is_wrapping
from detnewton.model.encoding import Encoding, group_feature_names
from detnewton.optimizer.responses import Response, get_part_key
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.statistics.column_modes import ColumnModes, combine_modes
from detnewton.optimizer.statistics.loss_sums import LossSums, combine_losses
from detnewton.optimizer.statistics.served_sums import ServedSums, combine_served_sums
from detnewton.optimizer.statistics.snapshot_sums import (
    ColumnSums,
    ScoreSums,
    SnapshotQuery,
    combine_columns,
    combine_scores,
)
from detnewton.optimizer.update import Update
from detnewton.validation.accepted_ranges import build_range_bounds
from detnewton.validation.baseline import Baseline
from detnewton.validation.ledger import compute_snapshot_key, get_snapshot_key
from detnewton.validation.named_table import NamedTable
from detnewton.validation.served_model import InputChange
from detnewton.validation.units import ColumnScales, DeviationChange


class ReviewContext(msgspec.Struct, frozen=True, kw_only=True):
    """What only the coordinator knows."""

    baseline: Baseline = Baseline()
    """That of the model in service."""
    configured_sites: list[str] = []
    suspended_sites: tuple[str, ...] = ()
    failed_check: FailedCheck | None = None
    """The newest snapshot has failed it in an earlier attempt, against snapshots that the window now skips."""
    is_independent: bool = False
    """`snapshots.independent_windows`"""


class RoundScores(msgspec.Struct, frozen=True, eq=False, array_like=True):
    round_number: int
    sites: dict[str, ScoreSums]

    @property
    def weight_sum(self) -> float:
        return sum(scores.weight_sum for scores in self.sites.values())


class ColumnDecision(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    scales: list[ColumnScales]
    """The next `Baseline.scales`."""
    provisional_columns: list[str] = []
    """The next `Baseline.provisional_columns`."""
    changes_units: bool = False
    failed_check: FailedCheck | None = None
    deviation_changes: dict[int, list[DeviationChange]] = {}
    """By age, for the snapshots that have any."""
    profiles: NamedTable | None = None
    """The next `Baseline.profiles`."""
    value_checks: list[FailedCheck] = []
    """The newest snapshot's default values, and its contradiction of a majority."""
    newest_means: NamedTable | None = None
    """The newest snapshot's `TrainedSnapshot.means`."""


class Review(msgspec.Struct, frozen=True, kw_only=True, eq=False, omit_defaults=True):
    """It is stored in each checkpoint. Lists and mappings are by age."""

    baseline: Baseline
    """That of the model in service. Once the retrain has converged, the one that its publication establishes."""
    snapshots: list[str]
    keys: list[str]
    """Each is a `compute_snapshot_key`, which `update_content` may extend."""
    content_keys: list[str] = []
    """See `compute_content_key`. Each round updates them, because a reseal may have added the files of workers."""
    newest_content: str = ""
    """`compute_content_digest` of the newest snapshot."""
    logical_times: dict[int, int] = {}
    """The newest snapshot's, if it has one, and those of the older ones if their names recur."""
    snapshot_ages: tuple[int, ...] = ()
    """`RetrainSpec.snapshot_ages`"""
    failed_check: FailedCheck | None = None
    is_independent: bool = False
    """For `failed_check` and `is_independent`, see `ReviewContext`."""
    input_change: InputChange = InputChange()
    scores: dict[int, list[RoundScores]] = {}
    """Oldest first. Each covers more of the snapshot than all later ones."""
    columns: dict[int, ColumnSums] = {}
    """Until `column_decision` replaces them."""
    modes: dict[int, ColumnModes] = {}
    """Likewise."""
    column_decision: ColumnDecision | None = None
    losses: dict[int, LossSums] = {}
    """By the round of each point that the optimizer may still verify, and by the last round."""
    served_version: int | None = None
    """Of the model in service, unless that has another label."""
    served_sums: ServedSums | None = None
    """From the round that covered the most rows of the newest snapshot."""

    def build_query(self, settings: TrainingSettings) -> SnapshotQuery:
        """Ask for the newest snapshot, and for the older ones that have no verdict."""
        ungated_ages = [] if self.served_version is None else [0]
        return SnapshotQuery(
            len(self.keys),
            self._list_ages(set(self.baseline.accepted_keys)) if settings.gate else ungated_ages,
            self._list_ages(set(self.baseline.compatible_keys)) if settings.window > 1 else [],
        )

    def build_accepted_ranges(self, state: OptimizerState) -> np.ndarray | msgspec.UnsetType:
        """Return `OptimizerState.accepted_ranges`."""
        if self.baseline.ranges is None or state.current_point is None or not state.settings.gate:
            return msgspec.UNSET
        return build_range_bounds(self.baseline, state.feature_names)

    def get_content_keys(self) -> list[str]:
        return self.content_keys or self.keys

    def update_content(self, content_keys: list[str], newest_content: str) -> "Review":
        """A snapshot keeps its key in the model in service, unless workers state other files under the newest name.

        A correction for the same logical time keeps it, and so does a retrain that knows further shards.
        """
        served = self.baseline.served
        served_keys = {get_snapshot_key(key): key for key in served.keys}
        keys = [served_keys.get(key, key) for key in map(get_snapshot_key, self.keys)]
        is_correction = self._match_names().get(0, False)
        if (
            keys[:1] == served.keys[:1]
            and not is_correction
            and has_changed_shard(served.newest_content, newest_content)
        ):
            keys[0] = content_keys[0]
        return replace(self, keys=keys, content_keys=content_keys, newest_content=newest_content)

    def needs_further_sums(self, content_keys: list[str], settings: TrainingSettings) -> bool:
        """Return whether `content_keys` withdraw the acceptance of a snapshot, whose sums no round has asked for."""
        old, new = self.build_query(settings), replace(self, content_keys=content_keys).build_query(settings)
        return not (set(new.score_ages) <= set(old.score_ages) and set(new.column_ages) <= set(old.column_ages))

    def find_shared_ages(self) -> set[int]:
        """Return the snapshots that the model in service was trained on, even if their files have been replaced."""
        same_file_ages = {age for age, key in enumerate(self.keys) if key in self.baseline.served.keys}
        return same_file_ages | {age for age, has_times in self._match_names().items() if has_times or age > 0}

    def find_ambiguous_ages(self) -> set[int]:
        """Return those whose files may be a correction or new traffic, because no logical time distinguishes them."""
        return self._match_names().keys() - self.find_shared_ages()

    def _match_names(self) -> dict[int, bool]:
        """By the age of each of `ServedFit.snapshots` whose logical time does not differ: whether both are known."""
        served, matches = self.baseline.served.snapshots, {}
        for age, name in enumerate(self.snapshots):
            if name in served:
                time, served_time = self.logical_times.get(age), served[name].logical_time
                if not (has_times := None not in (time, served_time)) or time == served_time:
                    matches[age] = has_times
        return matches

    def _list_ages(self, judged_keys: set[str]) -> list[int]:
        return [age for age, key in enumerate(self.get_content_keys()) if age == 0 or key not in judged_keys]

    def discard_sums(self) -> "Review":
        return replace(self, scores={}, columns={}, modes={}, column_decision=None, losses={}, served_sums=None)

    def add_responses(self, responses: list[Response], round_number: int) -> "Review":
        column_parts = defaultdict(list, {age: [sums] for age, sums in self.columns.items()})
        mode_parts = defaultdict(list, {age: [modes] for age, modes in self.modes.items()})
        score_parts: dict[int, dict[str, list[ScoreSums]]] = defaultdict(lambda: defaultdict(list))
        served_parts: list[ServedSums] = []
        zero_weight_row_count = 0
        for response in sorted(responses, key=get_part_key):
            if sums := response.contribution.snapshot_sums:
                served_parts += [sums.served] if sums.served else []
                zero_weight_row_count += sums.zero_weight_row_count
                for age, column_sums in sums.columns.items():
                    column_parts[age].append(column_sums)
                for age, modes in sums.modes.items():
                    mode_parts[age].append(modes)
                for age, score_sums in sums.scores.items():
                    score_parts[age][response.site].append(score_sums)
        scores = dict(self.scores)
        for age, sites in score_parts.items():
            added = RoundScores(round_number, {site: combine_scores(parts) for site, parts in sites.items()})
            # The samples' weight sums vary slightly with the allocation.
            scores[age] = [*(item for item in scores.get(age, ()) if item.weight_sum > 1.02 * added.weight_sum), added]
        round_sums = combine_served_sums(served_parts, zero_weight_row_count) if served_parts else None
        served = filter(None, [round_sums, self.served_sums])
        return replace(
            self,
            served_sums=max(served, key=lambda sums: (sums.row_count, not sums.is_estimate), default=None),
            scores=scores,
            columns={age: combine_columns(item) for age, item in column_parts.items()},
            modes={age: combine_modes(item) for age, item in mode_parts.items()},
        )

    def add_losses(self, responses: list[Response], update: Update) -> "Review":
        state, losses, index = update.state, dict(self.losses), update.step.decision.candidate
        all_sums = (response.contribution.snapshot_sums for response in sorted(responses, key=get_part_key))
        if parts := [sums.losses for sums in all_sums if sums and sums.losses]:
            losses[state.round_count] = combine_losses(parts).select_candidate(index or 0)
        round_numbers = {state.round_count, *(point.round_number for point in (state.accepted, *state.points) if point)}
        return replace(self, losses={number: sums for number, sums in losses.items() if number in round_numbers})

    def select_scores(self, age: int, first_round_number: int) -> dict[str, ScoreSums]:
        """Return the scores of the round, from `first_round_number` on, that covered most of the snapshot."""
        return next((item.sites for item in self.scores.get(age, ()) if item.round_number >= first_round_number), {})


def _find_logical_times(names: list[str], spec: RetrainSpec) -> dict[int, int]:
    if spec.logical_time is None:
        return {}
    times, time = {0: spec.logical_time}, spec.logical_time
    if spec.snapshot_pattern and is_wrapping(spec.snapshot_pattern):
        for age, name in enumerate(names[1:], 1):
            if (period_start := find_last_period(spec.snapshot_pattern, name, time)) is not None:
                times[age] = time = period_start
    return times


def start_review(
    catalogs: list[SnapshotManifest],
    spec: RetrainSpec,
    feature_names: list[str],
    encoding: Encoding | None,
    context: ReviewContext,
    input_change: InputChange | None = None,
    served_version: int | None = None,
    content_keys: Sequence[str] = (),
) -> Review:
    """`feature_names` are in the optimizer's order. `content_keys` are needed if workers have stated any content."""
    baseline, settings, names = context.baseline, spec.settings, [catalog.snapshot for catalog in catalogs]
    if context.is_independent or baseline.label not in (None, settings.label):
        baseline, input_change, served_version = Baseline(), None, None
    removed_sites = set(baseline.configured_sites).difference(context.configured_sites)
    baseline = baseline.retire_sites(removed_sites).apply_suspensions(context.suspended_sites)
    input_columns = sorted(group_feature_names(feature_names, encoding)), settings.missing, settings.categorical
    column_digest = compute_digest(encode_value(input_columns))[:16] if settings.window > 1 else ""

    def select_columns(scales: list[ColumnScales]) -> list[ColumnScales]:
        return [item.select_columns(baseline.feature_names, feature_names) for item in scales]

    return Review(
        baseline=replace(
            baseline,
            label=settings.label,
            configured_sites=context.configured_sites,
            feature_names=feature_names if settings.window > 1 or baseline.scales else [],
            scales=select_columns(baseline.scales),
            column_digest=column_digest,
            compatible_keys=baseline.compatible_keys if column_digest == baseline.column_digest else [],
        ),
        snapshots=names,
        keys=[compute_snapshot_key(catalog, settings) for catalog in catalogs],
        content_keys=list(content_keys),
        logical_times=_find_logical_times(names, spec),
        snapshot_ages=spec.snapshot_ages,
        failed_check=context.failed_check,
        is_independent=context.is_independent,
        input_change=input_change or InputChange(),
        served_version=served_version,
    )
