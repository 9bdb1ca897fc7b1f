"""The `detnewton` command. Only the module of the requested subcommand is imported."""

import argparse
import gc
import os
import signal
import sys
from collections.abc import Sequence
from importlib import import_module

from detnewton.errors import DetnewtonError, InputError

COMMANDS = {
    "train": "Train one model on a temporary local cluster",
    "sweep": "Compare penalties on held-out rows",
    "evaluate": "Measure a model on labelled data",
    "backtest": "Train on each snapshot of a range and score the next",
    "predict": "Score a file with a model",
    "generate": "Write seeded synthetic click data",
    "cluster": "Run a local cluster in the foreground",
    "retrain": "Trigger, follow or cancel a retrain",
    "status": "Show the replicas, the workers and the current retrain",
    "forget": "Stop expecting workers that were removed",
    "site": "Suspend or resume training on a site's files",
    "model": "Get, list, export, revert or override models",
    "init": "Create a deployment's configuration, certificates and tokens",
    "credential": "Issue a credential for a worker or a relay",
    "coordinator": "Run one coordinator replica",
    "bootstrap": "Create the empty history of a new deployment, whose replicas wait for it",
    "worker": "Run one worker",
    "relay": "Run one relay",
    "manifest": "Describe a snapshot's shards",
    "audit": "Recheck every stored round, offline",
    "backup": "Copy the saved versions and their records",
    "restore": "Load a backup into a new replica's data directory",
    "replica": "Add, remove or replace replicas",
}

# BLAS threads busy-wait for each other, so on contended cores they make a step's many small products far slower.
MULTI_THREADED_BLAS_COMMANDS = ("generate",)


def build_parser(selected_command: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="detnewton",
        description="Distributed logistic regression by determinantal averaging of Newton steps.",
        epilog="Exit status: 0 done, 1 failed or not converged, 2 bad usage or input.",
        allow_abbrev=False,
    )
    if selected_command not in COMMANDS:
        from importlib.metadata import version

        parser.add_argument("--version", action="version", version=f"detnewton {version('detnewton')}")
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary, allow_abbrev=False)
        if name == selected_command:
            import_module(f"detnewton.cli.commands.{name}").configure_parser(subparser)
    return parser


def _raise_interrupt(_signal_number: int, _frame: object) -> None:
    """Start the cleanup. A supervisor that got the same Ctrl-C also sends SIGTERM, which must not cut it short."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    raise KeyboardInterrupt


def main(argv: Sequence[str] | None = None) -> int:
    """Run a command and return its exit status. A command reports failure by raising `DetnewtonError`."""
    argv = sys.argv[1:] if argv is None else argv
    command = argv[0] if argv else None
    if command not in MULTI_THREADED_BLAS_COMMANDS:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # A shell starts background jobs with SIGINT ignored, so its handler is installed explicitly too.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, _raise_interrupt)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is inherited as ignored, children leave no exit status.
    try:
        arguments = build_parser(command).parse_args(argv)
        arguments.run(arguments)
        sys.stdout.flush()
    except BrokenPipeError:
        # The reader closed the pipe, as `head` does. Otherwise the interpreter's final flush would fail again.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 1
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
        return 1
    except (DetnewtonError, OSError) as error:
        from detnewton.cli.output import print_progress

        print_progress(f"error: {error}")
        return 2 if isinstance(error, InputError) else 1
    gc.freeze()  # Spares the interpreter's exit a collection of every imported module.
    return 0
