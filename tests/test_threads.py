"""An exception of any class in a thread reaches whoever waits for the thread."""

import asyncio
import concurrent.futures

import pytest

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.downloads import ReadAhead


class NativePanic(BaseException):
    pass


@pytest.mark.parametrize("error_type", [NativePanic, SystemExit, StopIteration, concurrent.futures.CancelledError])
async def test_special_exception_of_a_daemon_thread_becomes_an_ordinary_one(error_type):
    def raise_error():
        raise error_type

    with pytest.raises(RuntimeError, match=error_type.__name__):
        await asyncio.wait_for(run_in_daemon_thread(raise_error), 20)


async def test_panic_in_a_download_reaches_its_reader():
    class PanickingFile:
        size = 10

        def read_blocks(self, start, stop):
            raise NativePanic("injected panic")

    with pytest.raises(DataUnavailableError, match="injected panic"):
        await asyncio.wait_for(run_in_daemon_thread(ReadAhead(PanickingFile(), [(0, 10)]).read_prefix, 0, 10), 20)
