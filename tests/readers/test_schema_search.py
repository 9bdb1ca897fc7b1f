"""A search of every file's schema ends early, and states whether it was complete."""

import itertools
import math
import threading

import pytest

from detnewton.datasets.listing import DataLocation
from detnewton.formats.settings import DataSettings
from detnewton.loading import schema_search
from detnewton.loading.schema_search import search_schemas
from detnewton.nodes.worker import inventory
from detnewton.readers.tables import open_table
from detnewton.training.retrain.messages import Assignment, WorkerIdentity
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import write_columns


def test_absent_name_is_looked_for_in_every_file():
    assert search_schemas(range(500), lambda index: [str(index)], {"0", "499", "500"}, 60) == ({"0", "499"}, True)


def test_search_ends_once_every_name_is_found():
    assert search_schemas(itertools.count(), lambda index: [str(index)], {"3", "70"}, 60) == ({"3", "70"}, True)


def test_unreadable_file_makes_the_search_incomplete():
    assert search_schemas(range(99), lambda index: [str(60 // index)], {"1", "absent"}, 60) == ({"1"}, False)


@pytest.mark.parametrize(("timeout_seconds", "stall_timeout_seconds"), [(0.01, math.inf), (math.inf, 0.01)])
def test_hung_file_ends_the_search_at_either_timeout(monkeypatch, timeout_seconds, stall_timeout_seconds):
    monkeypatch.setattr(schema_search, "_STALL_TIMEOUT_SECONDS", stall_timeout_seconds)
    is_released = threading.Event()
    try:
        assert search_schemas([0], lambda _: [is_released.wait()], {"absent"}, timeout_seconds) == (set(), False)
    finally:
        is_released.set()


@expect_known_issue("a worker's inventory cannot wait for a slow search")
def test_worker_reports_a_column_that_its_search_reaches_after_the_timeout(tmp_path, monkeypatch):
    for index in range(5):
        columns = {"x": range(10 if index == 3 else 1000)} | ({"size": range(10)} if index == 3 else {})
        write_columns(tmp_path / f"hour-1/east/{index}.parquet", columns | {"label": [1] * len(columns["x"])})
    (tmp_path / "hour-1/_SUCCESS").touch()
    storage = inventory.Storage(DataLocation(root=str(tmp_path)), WorkerIdentity("east", "site", "east"), "_SUCCESS")
    settings = DataSettings(features=("x",))
    assignment = Assignment(
        retrain_id="",
        epoch=0,
        snapshots=["hour-1"],
        data_settings=settings,
        needs_feature_names=True,
        searched_names=["size"],
    )

    def list_names(timeout_seconds):
        monkeypatch.setattr(inventory, "_SEARCH_TIMEOUT_SECONDS", timeout_seconds)
        return storage.list_window(assignment, inventory.Listing(storage.location)).unselected_names

    assert "size" in list_names(60)
    is_released = threading.Event()
    monkeypatch.setattr(schema_search, "open_table", lambda *arguments: is_released.wait() and open_table(*arguments))
    names = list_names(0.01)
    is_released.set()
    check_expectation("size" in names, names)
