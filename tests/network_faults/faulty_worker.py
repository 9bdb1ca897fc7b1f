"""Delays, drops, duplicates or records the replies of real workers, by wrapping their one send method.

In a script, call `install_reply_filter` before `run_worker`, or before forking the workers. Or run a worker's own
command through this module:

    python -m tests.network_faults.faulty_worker --delay-probability 0.02 --delay-seconds 60 -- worker --config ...
"""

import argparse
import asyncio
import dataclasses
import json
import random
import runpy
import sys
import time

import msgspec

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.nodes.transport.uplink import Uplink
from detnewton.training.retrain.messages import Submission


def install_reply_filter(get_delays):
    """Send each later `Submission` of this process once for every delay in `get_delays(submission)`, in seconds.

    `[0]` changes nothing, `[]` drops, `[60]` delays and `[0, 5]` duplicates. A delayed copy goes to whichever leader
    the worker follows by then, and does not delay the worker's other replies.
    """
    send_message = Uplink.send_message

    def send_filtered(uplink, message, is_repeat=False):
        for delay in get_delays(message) if isinstance(message, Submission) else [0]:
            if delay:
                asyncio.get_running_loop().call_later(delay, send_message, uplink, message, is_repeat)
            else:
                send_message(uplink, message, is_repeat)

    Uplink.send_message = send_filtered


@dataclasses.dataclass
class ReplyFaults:
    """A filter whose draws depend only on `seed`, the worker, the retrain and the round."""

    delay_probability: float = 0.0
    drop_probability: float = 0.0
    duplicate_probability: float = 0.0
    delay_seconds: float = 1.0
    """A duplicate follows the original by a uniform share of this."""
    seed: int = 0
    record_path: str = ""
    """Receives one JSON line for each reply. Workers may share the file."""

    def __call__(self, submission):
        [contribution], tag = submission.contributions, submission.tag
        generator = random.Random(f"{self.seed} {contribution.worker} {tag.retrain_id} {tag.round_number}")
        delays = [self.delay_seconds if generator.random() < self.delay_probability else 0]
        if generator.random() < self.duplicate_probability:
            delays.append(delays[0] + generator.uniform(0, self.delay_seconds))
        if generator.random() < self.drop_probability:
            delays = []
        if self.record_path:
            record = msgspec.structs.asdict(tag) | {
                "time": time.time(),
                "part_number": contribution.part_number,
                "worker": contribution.worker,
                "contribution_digest": compute_digest(encode_value(contribution)),
                "delays": delays,
            }
            with open(self.record_path, "a") as file:
                file.write(json.dumps(record) + "\n")
        return delays


def wrap_command(command, **faults):
    """Return a worker's `command` from cluster.json, changed to run with these `ReplyFaults` fields."""
    options = [f"--{name.replace('_', '-')}={value}" for name, value in faults.items()]
    return [sys.executable, __file__, *options, "--", *command[command.index("worker") :]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for field in dataclasses.fields(ReplyFaults):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=field.type, default=field.default)
    parser.add_argument("command", nargs="+")
    options = vars(parser.parse_args())
    sys.argv[1:] = options.pop("command")
    install_reply_filter(ReplyFaults(**options))
    runpy.run_module("detnewton", run_name="__main__")


if __name__ == "__main__":
    main()
