"""Runs `detnewton` with breakpoints in the commit of a cancellation: `breakpoint_replica.py DIRECTORY ARGUMENT...`

The process stops itself with SIGSTOP at a stage if DIRECTORY has a file of that name, which it deletes.
"""

import signal
import sys
import zlib
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path

from detnewton.cli import main
from detnewton.storage.log.appender import Appender

CANCELLATION_REASON = "cancelled by an operator"


def has_cancellation(writes):
    """A document is a version byte and compressed MessagePack."""
    return any(data and CANCELLATION_REASON.encode() in zlib.decompress(data[1:]) for data in writes.values())


def install_breakpoints(directory):
    save_documents, transact = Appender.save_documents, Appender._transact_with_retries
    is_cancellation = ContextVar("is_cancellation", default=False)

    def stop_at(stage):
        with suppress(FileNotFoundError):
            (directory / stage).unlink()
            signal.raise_signal(signal.SIGSTOP)

    async def save_and_classify(appender, writes, fence):
        """The leader also saves its list of workers, at any time."""
        token = is_cancellation.set(has_cancellation(writes))
        try:
            await save_documents(appender, writes, fence)
        finally:
            is_cancellation.reset(token)

    async def transact_with_breakpoints(appender, fence, head, new_head, subject):
        if not is_cancellation.get() or new_head.sequence_number == head.sequence_number:
            return await transact(appender, fence, head, new_head, subject)
        stop_at("blobs_stored")
        if is_applied := await transact(appender, fence, head, new_head, subject):
            stop_at("transaction_applied")
        return is_applied

    Appender.save_documents, Appender._transact_with_retries = save_and_classify, transact_with_breakpoints


if __name__ == "__main__":
    install_breakpoints(Path(sys.argv.pop(1)))
    sys.exit(main())
