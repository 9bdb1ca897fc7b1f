"""Runs `detnewton` with breakpoints in the commits without a version: `breakpoint_replica.py DIRECTORY ARGUMENT...`

The process stops itself with SIGSTOP at a stage if DIRECTORY has a file of that name, which it deletes.
"""

import signal
import sys
from contextlib import suppress
from pathlib import Path

from detnewton.cli import main
from detnewton.storage.log.appender import Appender


def install_breakpoints(directory):
    transact = Appender._transact_with_retries

    def stop_at(stage):
        with suppress(FileNotFoundError):
            (directory / stage).unlink()
            signal.raise_signal(signal.SIGSTOP)

    async def transact_with_breakpoints(appender, fence, head, new_head, subject):
        if new_head.version > head.version or new_head.sequence_number == head.sequence_number:
            return await transact(appender, fence, head, new_head, subject)
        stop_at("blobs_stored")
        if is_applied := await transact(appender, fence, head, new_head, subject):
            stop_at("transaction_applied")
        return is_applied

    Appender._transact_with_retries = transact_with_breakpoints


if __name__ == "__main__":
    install_breakpoints(Path(sys.argv.pop(1)))
    sys.exit(main())
