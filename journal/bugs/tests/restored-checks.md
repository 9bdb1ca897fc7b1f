# Twenty checks had been weakened

**Found by** a model that wrote none of the code, reading the history of the tests up to release 0.5.0. Workloads had shrunk, seeds were dropped, and checkers accepted the product's stated reasons.

| Check | Now |
|---|---|
| A leader's clock that was ahead; a renamed series | The passing tests are back. Following a renamed series is an expected failure again |
| Acceptance: a second publication of a retrain | It needs a round 1 of its own and a counted attempt. Equal coverage needs a resubmission or a fault of a worker or relay |
| Acceptance: round 1 after a partial model | It needs a higher attempt, unless that follow-up has ended without a publication |
| Fault checker: equal coverage | It needs a probe in the traffic, or a repeated request |
| Fault checker: a stale commit during a follow-up | The rule for the sequence of rounds reports it, which a test now shows |
| Fault checker: rejections and skipped snapshots | [Scored on fresh rows](checker-scores-rejections-on-other-hours.md), and [never excused](checker-misreads-restarted-attempts.md) |
| A stored point on summaries | It must match one copy: the exact one after a change of the rows' source, and otherwise the replayed one |
| Ids with designated shards; readmission and removal of the leader; 300 documents; 600,000 x 2 in one read; 3% of the sample's size; 24 seeds of the shards' disks | Restored, and passing |
| A full queue | It has 100 candidates, and refuses the next |
| An undecodable request | A worker reports the splits as failed, and answers for them only when they are offered again. A cluster test shows that the leader does that |
| Conflicting copies | The workload is back. The designated worker now defines the shard, so the first hour must be its optimum instead of failing |
| Lasso seed 7 | A strict expected failure over 32 close penalties. 4 of the first 12 do not converge here |
| Every rare row is kept | Required with equal weights. With unequal ones, at least 14 of 16 are in every sample |
| A copied database with an eviction; a restart that races with a takeover | New cases |
| Lifts of -2 in a first window; a standby beside a disk with only the marker; exported spellings | Strict expected failures |
| Lost files | The registration's `lost_paths` and the candidate's case are checked again |

A test whose program is missing fails in CI. A trial that misses a deadline writes every node's stacks to its log.
`test_load_that_has_given_up_its_buffers_probes_its_file` forces the order behind the parser buffers' hang, and fails without that fix.

**Cost.** About 6 more minutes of test time on a loaded machine, which the suite's processes share. CI also installs PySpark, which took 100 s there.
