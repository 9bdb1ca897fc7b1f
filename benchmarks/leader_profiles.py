"""Samples the stacks of a process that hold the GIL, with the py-spy that the variable `PY_SPY` names."""

import contextlib
import os
import re
import signal
import subprocess
import time
from collections import Counter

_SAMPLES_PER_SECOND = 100
_ATTACH_SECONDS = 0.5
_FRAME_COUNT = 40
_OMITTED_FRAMES = re.compile(r"threading\.py|runners\.py|leader_\w+\.py|multiprocessing/|futures/|runpy|uvloop")


@contextlib.contextmanager
def record_profile(pid, path):
    """Write the raw stacks of the block to `path`."""
    command = [os.environ.get("PY_SPY", "py-spy"), "record", "--gil", "--nonblocking", "--format=raw"]
    command += [f"--rate={_SAMPLES_PER_SECOND}", f"--output={path}", f"--pid={pid}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        time.sleep(_ATTACH_SECONDS)
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)


def print_profile(path):
    """Print the functions with the most samples, including those of their callees."""
    inclusive_seconds, own_seconds = Counter(), Counter()
    for line in path.read_text().splitlines():
        stack, _, sample_count = line.rpartition(" ")
        frames = re.sub(r":\d+\)", ")", stack).split(";")
        seconds = int(sample_count) / _SAMPLES_PER_SECOND
        own_seconds[frames[-1]] += seconds
        inclusive_seconds.update(dict.fromkeys(frames, seconds))
    ranked = [item for item in inclusive_seconds.most_common() if not _OMITTED_FRAMES.search(item[0])]
    for frame, seconds in ranked[:_FRAME_COUNT]:
        print(f"{seconds:6.2f} s (own {own_seconds[frame]:5.2f})  {frame}")
    print(f"{own_seconds.total():.2f} s with the GIL")
