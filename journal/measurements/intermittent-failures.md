# Intermittent test failures

One run of the suite on 32 idle cores failed three tests that usually pass. Repeating the suite on 10 cores found two more,
and reading the tests found a sixth. A seventh came with a change to the scheduler. Three causes were in the product, and four in tests.

## A descriptor that was closed twice

A replica of the seeded fault test logged `OSError(9, 'Bad file descriptor')` from an executor thread, in a future that nobody awaited.

- **Wrong guess:** an `fsync` of the archive that outlives its cancelled caller. Every archive write opens and closes its own file
  in one thread, and would have left Python frames in the traceback.
- The only built-in function that a replica runs in an executor without awaiting it is `file.close`, in aiohttp's `FileResponse`.
  So something else had closed that file's descriptor.
- **Wrong guess:** uvloop's cancelled `create_connection` ([library assumptions](library-assumptions.md)). About 3,100 cancelled
  requests among 11,433 closed no descriptor twice.
- A preloaded library that records each `close` with `EBADF` found two in one *passing* run of the test. When a pipe transport closes,
  uvloop 0.24 closes the descriptor, then closes the file object too and ignores `EBADF` (`handles/handle.pyx`). The second call
  releases the GIL. A replica read etcd's log through `connect_read_pipe`, so this happened at every exit of its member.

The victim can be any file or socket, an archive file that is being written included. We served a file to 16 clients while child
processes exited, for 25 s. In 3 of 3 runs, a response read from a pipe that had taken its descriptor, and at least one run aborted. The run
that finished had one such error in 183 exits. We did not reproduce the identical log line.

A thread now reads the log and owns the pipe. The same load had no error in 1,570 exits, and the recorder found no `EBADF` in any
later run. It was the only pipe transport. The regression test opens a descriptor between the two calls.

## A part that was sent after its split was withdrawn

The worker's test with random allocations timed out. An allocation is only recorded, and the next `advance` stops the parts that
it outdates. But a finished part's callback could run first, and sent the part. A leader rejects it as stale, so the cost was one
round trip; the test's scripted leader does not. `finish_part` now compares the part with the newest allocation. Under load, 10 of 307
runs failed before, and none of 251 after (with the new test, which forces the order).

## Rounds that waited for a lost part

A slow reader is awaited until the retrain's age has doubled, for 10 s at most. A worker that had finished, but whose part never
arrived, counted as one. Each wait added to the age, so the rounds took 1.9, 4.5, 9.0 and then 11.2 s each. The test with a different
straggler in each round went from 25 s to about its limit of 120 s, and failed in one of two runs. The wait now requires a slow worker
with unfinished work.

## Tests that were wrong

| Test | Broken assumption | Replacement |
|---|---|---|
| 24 hours: 25 retrains | It wrote the late shard and the next hour's marker together. If the leader saw the shard first, it queued a follow-up, which the next hour superseded 37 ms later. That is the documented behaviour | Each order has its own hour. A shard that arrives while its partial model is in service gives exactly one follow-up, with the optimum of all rows. One that arrives after the next publication gives none |
| Short acceptance run | It altered the last version of the partial hour. If the follow-up had saved a round, that version rightly counted every shard | The scenario always waits for the follow-up, which made the old test fail, and requires its publication. The test alters the partial retrain's round |
| Stale copy under a manifest | Two directories have different modification times. Both were written within one 4 ms clock tick, so the worker's counted as the leader's storage, and the retrain failed with the worker's name | The stale copy has an older time |
| A delayed retrain resumes | `latest_version` follows every retrain. It ignores candidates and other models, so a second attempt paused the worker before round 1 | It waits for the retrain's own first round |

We considered delaying follow-ups so that the next hour always wins. That only moves the race, and keeps a partial model in service longer.

A worker's own directory still counts as the leader's storage if all names, sizes and modification times are equal, as after `cp -a`.
Treating it as a copy would make every worker that mounts shared storage under another path fingerprint every file.

## Review of earlier changes to fault tests

A model that wrote none of them read the diffs.

| Change | Verdict |
|---|---|
| Records omit `snapshot_sums` | As strict. Every earlier field is still compared exactly, and the record's new field must be empty |
| P5: a fifth retrain withholds one shard's parts | The first four retrains are unchanged. But the fifth also counted towards the required number of arrival orders, so it is now left out of that count |
| Fencing ignores a probe's request for round 1 | Slightly weaker: it would miss a stale leader's round 1 if that leader had already requested the last round of a partial model |

## Ways to find them

| Method | Result |
|---|---|
| Random delays of up to 0.5 s before each request and signal of a test, so that the cluster wins every race, as on a fast machine | Reproduced the delayed retrain's failure in 2 of 12 runs. Nothing else in 847 tests |
| Modification times rounded to 50 ms | Nothing else in 297 tests. A first version rounded only Python's `stat` and not Arrow's, and failed for that reason |
| The fault, recovery and restart tests twice each, with 16 processes on 10 cores | No failure in 238 tests. Two earlier events under load did not recur and remain unexplained: a restarted replica that needed over 60 s, and a worker that did not reconnect |

## The count of coalesced reads on two cores

20 batches of 1,000 reads took 113 log entries, against a limit of 100. The first guess was that slow reads were repeated,
but that takes 2.5 s each. The log also holds the three replicas' own periodic entries, so the count grew with the test's duration.
The limit now applies to the requests that the test's store sends.

## A worker that missed only 19 rounds

The test paused a worker for 22 versions, and expected it to miss 20 rounds. Three of those versions were reverts. It now pauses
the worker until 20 consecutive rounds lack it.

## A worker that regained its name twice

`test_later_process_holds_the_name_until_it_stops` failed in 7 of 240 runs on two loaded cores, with 0.3.0's source and with the
present one. It waited for exactly five connection events, and there were seven: after the later process had stopped, the earlier one
connected, disconnected and connected again. The inferred cause is a refusal that was still in flight through its relay. The test
now requires the first five events exactly, and that the earlier process ends up with its route. It passed 400 runs.
