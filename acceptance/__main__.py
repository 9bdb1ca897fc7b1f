"""Run the scenarios on real clusters, and check their records. Exits with status 1 after any violation."""

import argparse
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from threadpoolctl import threadpool_limits

from acceptance.record import Record
from acceptance.rules import Report, check_record
from acceptance.rules.history import History
from acceptance.scenarios import SCENARIOS
from acceptance.session import Session

RECORD_FILE_NAME = "record.json.gz"


def run_scenario(name: str, seed: int, cycle_count: int, output_directory: Path) -> tuple[Counter[str], Report]:
    """Run and check one scenario. Its data and state are deleted if it passes; its record is always kept."""
    threadpool_limits(2)
    directory = output_directory / f"{name}-seed-{seed}"
    directory.mkdir(parents=True)
    record = Record(name, seed)
    try:
        SCENARIOS[name](Session(record, directory, cycle_count))
    except Exception:
        record.add_observation("scenario", error=traceback.format_exc()[-280:]).expect("scenario_completes", error=None)
        traceback.print_exc()
    record.save(directory / RECORD_FILE_NAME)
    totals, report = check_and_print(record)
    if not report.violations:
        for path in directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
    return totals, report


def check_and_print(record: Record) -> tuple[Counter[str], Report]:
    report, history = check_record(record), History(record)
    totals = Counter(
        exchanges=len(record.exchanges),
        faults=len(record.faults),
        retrains=len(history.retrains) + len(history.trained_models),
        versions=len(history.entries),
        violations=sum(map(len, report.violations.values())),
    )
    lines = [f"{record.scenario}, seed {record.seed}: {format_totals(totals)}"]
    for rule, messages in report.violations.items():
        lines += [f"  {rule}: {message}" for message in messages[:3]]
    print("\n".join(lines), flush=True)
    return totals, report


def format_totals(totals: Counter[str]) -> str:
    return ", ".join(f"{totals[key]} {key}" for key in ("exchanges", "faults", "retrains", "versions", "violations"))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m acceptance", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--cycles", type=int, default=1, help="repetitions of each scenario's list of faults")
    parser.add_argument("--jobs", type=int, default=4, help="clusters that run at the same time")
    parser.add_argument("--output-directory", type=Path, help="default: a new temporary directory")
    parser.add_argument("--recheck", type=Path, nargs="+", metavar=RECORD_FILE_NAME, help="check saved records only")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.recheck:
        results = [check_and_print(Record.load(path)) for path in arguments.recheck]
    else:
        output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="acceptance-"))).resolve()
        print(f"Records are written to {output_directory}", flush=True)
        with ProcessPoolExecutor(arguments.jobs) as executor:
            futures = [
                executor.submit(run_scenario, name, seed, arguments.cycles, output_directory)
                for seed in arguments.seeds
                for name in arguments.scenarios
            ]
        results = [future.result() for future in futures]
    comparison_counts = sum((report.comparison_counts for _, report in results), Counter())
    print(f"\n{'rule':<28}{'comparisons':>12}{'violations':>12}")
    for rule, count in sorted(comparison_counts.items()):
        print(f"{rule:<28}{count:>12}{sum(len(report.violations.get(rule, [])) for _, report in results):>12}")
    totals = sum((totals for totals, _ in results), Counter())
    print(f"\nTotal: {format_totals(totals)}")
    return 1 if totals["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
