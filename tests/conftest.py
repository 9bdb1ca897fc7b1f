"""Fixtures available to every test."""

import contextlib
import gc
import os
from pathlib import Path

import pytest
import uvloop
from hypothesis.internal.conjecture import providers

UNPACKED_ETCD = Path(__file__).parent.parent / ".tools" / "bin" / "etcd"

# A failed assertion in a helper module reports its operands, as one in a test module does.
pytest.register_assert_rewrite(
    "testing", *(f"tests.{path.name}" for path in Path(__file__).parent.iterdir() if path.is_dir())
)

if UNPACKED_ETCD.exists():
    os.environ.setdefault("DETNEWTON_ETCD", str(UNPACKED_ETCD))

# The tests run in parallel, so a BLAS thread pool in each test process would oversubscribe the cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture(autouse=True, scope="session")
def exclude_source_constants():
    """Hypothesis draws literals from every imported source module, even with `derandomize`, and has no setting for it.

    The examples would change with any edit, and with the tests that ran earlier in the same process.
    """
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(providers, "is_local_module_file", lambda path: False)
        yield


@pytest.fixture
def start_cluster(tmp_path):
    """Return a function that runs `cluster up` and returns the ready `RunningCluster`."""
    from testing.cluster import run_cluster

    with contextlib.ExitStack() as stack:

        def start_cluster(data_directory, *options, replica_count=3, state_directory=tmp_path / "state"):
            return stack.enter_context(
                run_cluster(data_directory, state_directory, *options, replica_count=replica_count)
            )

        yield start_cluster


def pytest_collection_finish():
    """A full garbage collection of all test modules and items would pause a test's threads for about 0.4 s."""
    gc.collect()
    gc.freeze()


def pytest_asyncio_loop_factories():
    """Run asynchronous tests on the event loop that the nodes use."""
    return {"uvloop": uvloop.new_event_loop}
