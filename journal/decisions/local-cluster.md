# How a local cluster starts and stops its processes

## Problem

`train` and `cluster up` run up to thousands of real processes. None may survive the command, even after SIGKILL. `train`
is also called from notebooks, whose process has threads, and many clusters start at once in the test suite.

## Who forks

| Option | Result |
|---|---|
| One interpreter for each worker | Not built. The worker's imports and kernel compilation take 0.7 s of CPU, so 1,000 workers would need 700 s |
| The command forks its workers | Not built. Unsafe in a notebook, and `PR_SET_PDEATHSIG` fires when the forking *thread* ends, not the process |
| Launcher processes that import once and fork on request | Chosen. One path serves the command and the library, and the launchers import while the command lists files and issues credentials |

A launcher reads requests from a pipe. The end of that pipe is its signal to stop every node, so a killed parent needs no
special case. Each node leads a process group, which includes its etcd member, and has `PR_SET_PDEATHSIG` in case the
launcher itself is killed. The launcher is a subreaper, so no zombie is left in a container whose init reaps nothing.
Launchers and nodes inherit the state directory's lock, so a new run cannot start while an old node is still writing.

## Ports

Binding port 0, closing it and passing the number on is a race, and etcd cannot inherit a socket. The command instead keeps
each port bound, without listening, for the cluster's whole life. It binds without `SO_REUSEADDR`, which fails if another
cluster holds the port, and sets the option afterwards, which lets the node bind beside it. A restarted node therefore gets
its port back. Ports come from below the ephemeral range, because a kept state directory must reuse its etcd peer ports.

## What went wrong

- The first error message for a dead launcher quoted the last line of the shared log. That was another node's
  "shard loaded". Fatal errors are now log records that the parent looks up by node name.
- Every `train` printed "delayed: coverage is 37.5%" while its workers were starting. A delay is now printed only after two
  seconds without a round.
- Found by reading, not by a failure: Ctrl-C in `make demo` sends the cluster SIGINT from the terminal and then SIGTERM from
  the script, and the second signal could interrupt the cleanup. SIGTERM is now ignored once the cleanup has begun.
- Found by reading: a state directory inside the data directory could be taken for a shard. It is refused.
- The test that kills the leader and runs its `command` found that etcd refuses to start on the Unix socket file of its
  killed predecessor. The supervisor now removes that file.
