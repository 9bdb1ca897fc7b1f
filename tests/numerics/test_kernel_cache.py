"""The cache of the kernels' machine code."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from detnewton.numerics import native
from detnewton.numerics.jit import compilation

PROGRAM = """
import sys, numpy as np
from detnewton.numerics.split_rows import build_split_rows
commands = []
sys.addaudithook(lambda event, arguments: event == "subprocess.Popen" and commands.append(arguments[1]))
(rows,) = build_split_rows(np.ones((100, 1)), np.ones(100)).slices
print(rows.evaluate_points([np.zeros(2)])[0].residual, "numba" in sys.modules, bool(commands))
"""
COMPILED, CACHED = "-50.0 False True\n", "-50.0 False False\n"


def run_programs(*cache_directories):
    """Run one process for each directory, concurrently, and return their outputs."""
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", PROGRAM],
            env=os.environ | {"XDG_CACHE_HOME": str(directory)},
            stdout=subprocess.PIPE,
            text=True,
        )
        for directory in cache_directories
    ]
    return [process.communicate()[0] for process in processes]


def test_only_an_intact_private_cache_file_replaces_compilation(tmp_path):
    outputs = run_programs(tmp_path / "intact", tmp_path / "intact")
    assert COMPILED in outputs
    assert set(outputs) <= {COMPILED, CACHED}
    (path,) = (tmp_path / "intact" / "detnewton").iterdir()
    for name, content, mode in ("truncated", path.read_bytes()[:-100], 0o600), ("shared", path.read_bytes(), 0o666):
        copy = tmp_path / name / "detnewton" / path.name
        copy.parent.mkdir(parents=True)
        copy.write_bytes(content)
        copy.chmod(mode)
    (tmp_path / "not-a-directory").touch()

    directories = [tmp_path / name for name in ("intact", "truncated", "shared", "not-a-directory")]
    assert run_programs(*directories) == [CACHED, COMPILED, COMPILED, COMPILED]
    assert run_programs(*directories[:3]) == [CACHED] * 3


def test_process_with_another_list_of_kernels_has_another_cache_file(monkeypatch):
    path = native._get_cache_path("target", "ids")
    monkeypatch.setitem(native.LIBRARIES, "ids", native.LIBRARIES["ids"][:-1])
    assert native._get_cache_path("target", "ids") != path


def test_file_in_the_package_replaces_compilation(tmp_path, monkeypatch):
    native.load_kernels()
    path = native._get_cache_path(f"{compilation.create_target_machine().triple} {compilation.describe_processor()}")
    package = shutil.copytree(Path(native.__file__).parents[1], tmp_path / "detnewton")
    shutil.copyfile(path, package / "numerics" / path.name).chmod(0o666)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    assert run_programs(tmp_path / "cache") == [CACHED]
