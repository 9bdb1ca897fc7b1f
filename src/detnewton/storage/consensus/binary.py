"""Lookup of the etcd executable."""

import os
import shutil
from pathlib import Path

from detnewton.errors import InputError
from detnewton.storage.consensus.etcd.versions import read_etcd_release

ENVIRONMENT_VARIABLE = "DETNEWTON_ETCD"


def find_etcd() -> Path:
    """Return the executable that `DETNEWTON_ETCD` names, or else `etcd` on `PATH`, if its release is supported."""
    configured = os.environ.get(ENVIRONMENT_VARIABLE)
    if path := shutil.which(configured or "etcd"):
        executable = Path(path).absolute()
        read_etcd_release(executable)
        return executable
    cause = f"{ENVIRONMENT_VARIABLE}={configured} is not an executable" if configured else "etcd is not on PATH"
    raise InputError(
        f"{cause}. More than one replica needs etcd 3.4.23 or later: install it (Debian: `apt install etcd-server`; "
        f"others: https://github.com/etcd-io/etcd/releases), and put it on PATH or set {ENVIRONMENT_VARIABLE}"
    )
