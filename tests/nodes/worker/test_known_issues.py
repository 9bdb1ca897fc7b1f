"""Open bugs of a worker's reads."""

import os
import subprocess
import sys
from contextlib import suppress

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from detnewton.cache import pipeline as pipeline_module
from detnewton.cache.pipeline import SplitPipeline
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns
from testing.split_sources import COLUMNS, build_source

PROBING_PROGRAM = """
import sys, threading, types
from detnewton.readers.stores import process_probes
process_probes.PROBE_TIMEOUT_SECONDS, has_started = 600, threading.Event()
files = [(types.SimpleNamespace(path=sys.argv[1]), [(0, 1)])]
threading.Thread(target=process_probes.probe_in_process, args=(files, has_started.set), daemon=True).start()
print(has_started.wait(60), flush=True)
sys.stdin.read()
"""


@expect_known_issue("open files must fit in the limit's reserve, even if the rest of the limit is free")
def test_each_thread_loads_small_wide_files_if_memory_is_free(tmp_path, monkeypatch):
    """The open files of 16 loads take 680 MB of a limit of 4 GB."""
    monkeypatch.setattr(SplitPipeline, "_run_load", lambda *_: None)
    monkeypatch.setattr(pipeline_module, "_STALL_TIMEOUT_SECONDS", 1000)
    pq.write_table(pa.table(build_columns(10, 2)), path := tmp_path / "a.parquet")
    source, columns = build_source(path), COLUMNS._replace(feature_names=tuple(map(str, range(400))))
    splits = [replace(source.split, part=index, part_count=40) for index in range(40)]
    sources = [source._replace(split=split, files=source.files * 25) for split in splits]
    pipeline = SplitPipeline(4 * 10**9, 16, lambda: None)
    pipeline.allocate_splits(dict(enumerate(sources)), columns, ["hour"])
    assert pipeline._loads
    check_expectation(len(pipeline._loads) >= 16, len(pipeline._loads))


@expect_known_issue("only a daemon thread kills the child")
def test_hung_probe_process_ends_with_its_parent(tmp_path):
    os.mkfifo(path := tmp_path / "hung.csv")
    command = [sys.executable, "-c", PROBING_PROGRAM, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        assert parent.stdout.readline() == "True\n"
        (child,) = psutil.Process(parent.pid).children()
    with suppress(psutil.NoSuchProcess):
        psutil.wait_procs([child], timeout=2)
        status = child.status()
        child.kill()
        check_expectation(status == psutil.STATUS_ZOMBIE, status)
