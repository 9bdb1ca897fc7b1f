# Background tasks that end unnoticed

## Problem

The archive's loops caught only `DetnewtonError` and `OSError`. Any other exception ended repair, the scrub or garbage
collection for good, while the replica stayed ready. Injecting one exception into each task showed the same in the
watches of the head, of the leader key and of etcd. A leader whose renewal task raised never noticed that it had lost.

## Options

| Option | Outcome |
|---|---|
| End the process | Not built. The replicas hold the same files, so a defect in garbage collection would stop all of them, and reads with them |
| Report the replica as not ready | Not built, for the same reason: an unready leader resigns |
| Log the traceback and run the task again | **Chosen:** `run_periodically`. A leader that cannot renew steps down |

A defect that raises in every run still stops that one task. It is logged as an error, once for each distinct exception.

The other tasks needed no change. Those in `Replica.run` end the process, those of a term end the term, and the etcd
supervisor already restarts its member after any exception.
