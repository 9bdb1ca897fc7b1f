"""Compiles the kernels in parallel processes. See journal/decisions/kernel-compilation.md."""

import json
import os
import subprocess
import sys
from typing import Any

from llvmlite import binding

from detnewton.concurrency.resources import count_cores
from detnewton.numerics.jit.libraries import LIBRARIES
from detnewton.numerics.parallel import map_in_threads

# Numba would optimise each helper again inside each of its callers. `entry_points.py` optimises a whole kernel once.
_COMPILER_ENVIRONMENT = {"NUMBA_OPT": "0", "OPENBLAS_NUM_THREADS": "1"}


def describe_processor() -> dict[str, str]:
    """Numba's variables can name an older processor than the host's, to run the kernels of that one."""
    if cpu_name := os.environ.get("NUMBA_CPU_NAME"):
        return {"cpu": cpu_name, "features": os.environ.get("NUMBA_CPU_FEATURES", "")}
    return {"cpu": binding.get_host_cpu_name(), "features": binding.get_host_cpu_features().flatten()}


def create_target_machine() -> Any:
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    target = binding.Target.from_triple(binding.get_process_triple())
    return target.create_target_machine(jit=True, opt=3, **describe_processor())


def compile_kernels(library: str) -> tuple[list[bytes], bool]:
    """Return an object file for each entry of `LIBRARIES[library]`, and whether they need no symbol of Numba."""
    process_count = min(count_cores(), len(LIBRARIES[library]))

    def run_compiler(first_index: int) -> Any:
        indexes = range(first_index, len(LIBRARIES[library]), process_count)
        command = [sys.executable, "-P", "-m", "detnewton.numerics.jit.entry_points", library, *map(str, indexes)]
        return json.loads(subprocess.check_output(command, env=os.environ | _COMPILER_ENVIRONMENT).splitlines()[-1])

    results = [result for part in map_in_threads(run_compiler, range(process_count), process_count) for result in part]
    return [bytes.fromhex(code) for code, _ in results], all(is_self_contained for _, is_self_contained in results)
