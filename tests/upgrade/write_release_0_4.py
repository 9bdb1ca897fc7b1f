"""Write the archives in `release_0_4/`. They are committed, and must only ever be written by commit 1497da8:

    git worktree add ../release 1497da8
    PYTHONPATH=../release/src:../release python tests/upgrade/write_release_0_4.py

That commit precedes release 0.4.0, and is the first that stores format version 4.
The keys and tokens in the archives belong to no real deployment.
"""

import tempfile
from pathlib import Path

from named_model_fixtures import write_data, write_fixtures
from write_release_0_3 import OPTIONS, extend_columns, write_other_models

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        write_data(root / "data", extend_columns)
        write_fixtures(root, Path(__file__).parent / "release_0_4", (9640, 9642, 9644), OPTIONS, write_other_models)
