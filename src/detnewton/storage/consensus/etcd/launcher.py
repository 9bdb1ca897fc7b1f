"""Script that replaces itself with a command that the kernel kills when its parent exits, even by SIGKILL.

Usage: launcher.py PARENT_PID COMMAND...

A separate script is needed because `preexec_fn` is unsafe in a process that has threads.
"""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) != 0:
        sys.exit("prctl(PR_SET_PDEATHSIG) failed")
    if os.getppid() != int(sys.argv[1]):
        sys.exit("the parent process has already exited")
    os.execv(sys.argv[2], sys.argv[2:])
