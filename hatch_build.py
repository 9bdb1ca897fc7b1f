"""Adds the kernels' machine code for the building machine's processor to a wheel.

See journal/decisions/kernel-compilation.md.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class KernelBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, dict[str, str]]) -> None:
        if version == "editable" or sys.platform != "linux":
            return
        self._cache_directory = tempfile.TemporaryDirectory()
        search_path = os.pathsep.join([f"{self.root}/src", *sys.path])
        program = "from detnewton.numerics.native import load_kernels; load_kernels(); load_kernels('ids')"
        subprocess.run(
            [sys.executable, "-B", "-c", program],
            env=os.environ | {"PYTHONPATH": search_path, "XDG_CACHE_HOME": self._cache_directory.name},
            check=True,
        )
        for path in Path(self._cache_directory.name).glob("detnewton/kernels-*.bin"):
            path.chmod(0o644)
            build_data["force_include"][str(path)] = f"detnewton/numerics/{path.name}"
