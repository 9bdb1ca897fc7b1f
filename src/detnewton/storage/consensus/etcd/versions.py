"""Which etcd releases can share a cluster. A version here is the minor number N of a release 3.N.x.

A cluster's version is the lowest of its members' releases, and never decreases. etcd supports members of that version
and of the next, but does not check the upper limit: a 3.6 member writes a log entry on which 3.4 members crash.

3.6 reads the membership from a table that 3.5 keeps correct only since 3.5.26. With the table of an earlier release, it
takes promoted members for learners, and the cluster loses its quorum.
"""

import functools
import re
import subprocess
from pathlib import Path

from detnewton.errors import InputError

EtcdRelease = tuple[int, int, int]

_OLDEST_RELEASE = (3, 4, 23)
_OLDEST_RELEASE_BEFORE_3_6 = (3, 5, 26)
_COMMAND_TIMEOUT_SECONDS = 30


def read_etcd_release(executable: Path) -> EtcdRelease:
    """Raises `InputError` for an unsupported release, and `OSError` if `executable` cannot be run."""
    status = executable.stat()
    return _run_version_command(executable, (status.st_ino, status.st_ctime_ns))


@functools.cache
def _run_version_command(executable: Path, _file_identity: tuple[int, int]) -> EtcdRelease:
    """`_file_identity` invalidates the cache when a package upgrade replaces the file under a running replica."""
    command = [str(executable), "--version"]
    output = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_TIMEOUT_SECONDS).stdout
    match = re.match(r"etcd Version: (3)\.(\d+)\.(\d+)", output)
    if match is None or tuple(map(int, match.groups())) < _OLDEST_RELEASE:
        first_line = output.partition("\n")[0]
        raise InputError(f"etcd 3.4.23 or a later 3.x is required, but `{executable} --version` prints {first_line!r}")
    return int(match[1]), int(match[2]), int(match[3])


def parse_cluster_version(text: str) -> int | None:
    """Return None for "not_decided" and "3.0.0", which etcd reports until it has reached every member."""
    match = re.match(r"3\.([1-9]\d*)\.", text)
    return int(match[1]) if match else None


def find_upgrade_conflict(etcd_version: int, source_release: EtcdRelease | None, source: str) -> str | None:
    """Return why `etcd_version` must not use the 3.5 data of `source`. `source_release` is None if it is unknown."""
    if etcd_version < 6 or (source_release is not None and source_release >= _OLDEST_RELEASE_BEFORE_3_6):
        return None
    release = "etcd " + ".".join(map(str, source_release)) if source_release else "an unrecorded release of etcd 3.5"
    return (
        f"etcd 3.{etcd_version} cannot use the data of {source}, written by {release}: "
        "first run every replica on etcd 3.5.26 or a later 3.5 until it is ready"
    )


def find_cluster_conflict(etcd_version: int, cluster_version: int | None) -> str | None:
    """Return why a member of `etcd_version` must not run in a cluster of `cluster_version`."""
    if cluster_version is None or cluster_version <= etcd_version <= cluster_version + 1:
        return None
    return (
        f"etcd 3.{etcd_version} cannot run in a cluster of version 3.{cluster_version}: install etcd "
        f"3.{cluster_version} or 3.{cluster_version + 1}, and upgrade all replicas by one minor release at a time"
    )
