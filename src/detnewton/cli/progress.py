"""Live progress of a retrain, one line for each round."""

import time

from detnewton.api import RetrainStatus, RoundOverview
from detnewton.cli.output import escape_line, print_progress
from detnewton.formats.reports import RetrainState
from detnewton.model import Model

QUIET_SECONDS = 2.0
ROW_FORMAT = "{:>5}  {:<13}  {:>14}  {:>7}  {:>8}  {:>17}  {:>8}  {:>7}"
HEADER = ROW_FORMAT.format("round", "kind", "loss", "gap", "coverage", "effective workers", "exponent", "seconds")


class ProgressPrinter:
    """Prints each round once, and the reason for a delay if nothing has been printed for `QUIET_SECONDS`."""

    def __init__(self) -> None:
        self._printed_version = 0
        self._printed_reason = ""
        self._printed_snapshots: set[str] = set()
        self._printed_at = time.monotonic()

    def print_skipped_snapshots(self, status: RetrainStatus) -> None:
        for snapshot, cause in status.skipped_snapshots.items():
            if snapshot not in self._printed_snapshots:
                print_progress(f"the window skips {snapshot}: {cause}")
                self._printed_snapshots.add(snapshot)

    def print_changes(self, status: RetrainStatus) -> None:
        self.print_skipped_snapshots(status)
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
    return (
        f"the model of retrain {status.id}, version {status.version}, is no longer in service: version "
        f"{status.replaced_by} is; `detnewton model revert {status.version}` returns to it"
    )


def describe_model(model: Model) -> str:
    missing = f", missing shards: {', '.join(model.missing_shards)}" if model.missing_shards else ""
    missing += f", suspended sites: {', '.join(model.suspended_sites)}" if model.suspended_sites else ""
    return (
        f"version {model.version}: {len(model.feature_names)} features, "
        f"{'converged' if model.converged else 'not converged'} after {model.round_count} rounds "
        f"({model.pooled_round_count} pooled), coverage {model.coverage:.1%}{escape_line(missing)}"
    )
