# Two delayed retrains reset each other's timeouts

Found by a model that wrote none of the code, testing known faults. While one worker's disk hung, the retrains of two
named models yielded to each other every 18 s, and neither ever omitted its file.

**Cause.** Each turn has a new state machine, in which `straggler_timeout_seconds` started again.

**Fix.** The leader's term keeps, for a retrain that yields, the time since which each file's readers have been silent.
In a later turn, a file is omitted once that time is older than the timeout and its readers have again been silent for
10 s, so a worker that has recovered loses nothing. Longer turns were rejected, because they would delay the model
`default`.

**Test.** `tests/training/test_turns.py`.

**Cost.** The timeout can be exceeded by the other retrains' turns. A new leader starts it again.
