"""Live progress of a retrain, one line for each round."""

import time

from detnewton.api import RetrainStatus, RoundOverview
from detnewton.cli.output import escape_line, print_progress
from detnewton.formats.reports import RetrainState
from detnewton.model import Model

QUIET_SECONDS = 2.0
_LISTED_COLUMN_COUNT = 5
ROW_FORMAT = "{:>5}  {:<13}  {:>14}  {:>7}  {:>8}  {:>17}  {:>8}  {:>7}"
HEADER = ROW_FORMAT.format("round", "kind", "loss", "gap", "coverage", "effective workers", "exponent", "seconds")


class ProgressPrinter:
    """Prints each round once, and the reason for a delay if nothing has been printed for `QUIET_SECONDS`."""

    def __init__(self) -> None:
        self._printed_version = 0
        self._printed_reason = ""
        self._printed_snapshots: set[str] = set()
        self._printed_sites: list[str] = []
        self._printed_at = time.monotonic()

    def print_skipped_snapshots(self, status: RetrainStatus) -> None:
        for snapshot, cause in status.skipped_snapshots.items():
            if snapshot not in self._printed_snapshots:
                print_progress(f"the window skips {snapshot}: {cause}")
                self._printed_snapshots.add(snapshot)

    def print_changes(self, status: RetrainStatus) -> None:
        self.print_skipped_snapshots(status)
        if status.suspended_sites and status.suspended_sites != self._printed_sites:
            print_progress(f"the retrain and its coverage omit the suspended sites {', '.join(status.suspended_sites)}")
        self._printed_sites = status.suspended_sites
        for overview in status.rounds:
            if overview.version > self._printed_version:
                if not self._printed_version:
                    print_progress(HEADER)
                print_progress(_format_round(overview, status.submitted_at))
                self._printed_version, self._printed_at = overview.version, time.monotonic()
        self.print_delay(status)

    def print_delay(self, status: RetrainStatus) -> None:
        is_waiting = status.state in (RetrainState.PENDING, RetrainState.DELAYED)
        if is_waiting and status.reason != self._printed_reason and time.monotonic() - self._printed_at > QUIET_SECONDS:
            print_progress(f"{status.state}: {status.reason}")
            self._printed_reason, self._printed_at = status.reason, time.monotonic()


def _format_round(overview: RoundOverview, submitted_at: float) -> str:
    weights = overview.weights
    return ROW_FORMAT.format(
        overview.round_number,
        overview.kind,
        "-" if overview.loss is None else f"{overview.loss:.12f}",
        "-" if overview.gap_estimate is None else f"{overview.gap_estimate:.1e}",
        f"{overview.coverage:.1%}",
        f"{weights.effective_sample_size:.1f}" if weights else "-",
        f"{weights.exponent:.2f}" if weights else "-",
        f"{overview.committed_at - submitted_at:.2f}",
    )


def describe_replacement(status: RetrainStatus) -> str:
    successor = f"version {status.replaced_by} is" if status.replaced_by else f"model {status.model!r} has none"
    return (
        f"the model of retrain {status.id}, version {status.version}, is no longer in service: "
        f"{successor}; `detnewton model revert {status.version}` returns to it"
    )


def print_omitted_values(model: Model) -> None:
    """Report the categories and the ids that have no coefficient of their own."""
    if shares := sorted((model.other_shares or {}).items(), key=lambda item: -item[1]):
        listed = ", ".join(f"{100 * share:.3g}% in {name!r}" for name, share in shares[:_LISTED_COLUMN_COUNT])
        suffix = f" and less in {len(shares) - _LISTED_COLUMN_COUNT} more columns" * (
            len(shares) > _LISTED_COLUMN_COUNT
        )
        print_progress(
            f"rows whose rare category --categorical has folded into `other`: {listed}{suffix}; "
            "--ids gives every value a coefficient"
        )
    if model.ids and model.ids.dropped_id_count:
        print_progress(
            f"--max-ids has dropped the {model.ids.dropped_id_count} rarest ids, "
            f"which occur in {model.ids.dropped_row_count} rows"
        )


def describe_model(model: Model) -> str:
    missing = f", missing shards: {', '.join(model.missing_shards)}" if model.missing_shards else ""
    missing += f", suspended sites: {', '.join(model.suspended_sites)}" if model.suspended_sites else ""
    ids = f"{sum(model.ids.id_counts)} ids in {len(model.id_fields)} fields, " if model.ids else ""
    return (
        f"version {model.version}: {len(model.feature_names)} features, {ids}"
        f"{'converged' if model.converged else 'not converged'} after {model.round_count} rounds "
        f"({model.pooled_round_count} pooled), coverage {model.coverage:.1%}{escape_line(missing)}"
    )
