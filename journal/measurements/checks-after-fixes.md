# The long checks after the bug fixes

All ran on one machine with 32 cores, which other tests shared.

| Check | Commit | Result |
|---|---|---|
| `make faults`, seed 41, 8 jobs on 14 cores | `5eeca016` | 3,570 faults, no violation |
| `--ids`, `--summaries` and `--models`, seed 42, each on two pools with 3 replicas | `67a7ee3c` | 262 faults each, no violation |
| `--models --ids`, likewise | `67a7ee3c` | Both clusters fail with `drift rejection`: [the gate rejects better models](../bugs/validation/smaller-hour-of-drifting-ids-is-rejected.md) |
| `make acceptance` | `7ac07743` | 340 faults, no violation |
| An independent record of clients' requests, three runs each on 3 and 5 replicas | `7ac07743` | 164 faults, and every audit passed. Four runs reported that a follower served a pruned file, for at most 0.051 s of the documented 0.1 s |
| The 129 reproductions of bugs that release 0.5.0 had fixed | `7ac07743` | All pass |
| The 162 reproductions of bugs of release 0.5.0 | `62c03bc2` | 158 pass. Those of [moved replicas](../bugs/consensus/moved-replicas-never-form-quorum.md), [a corrupt database](../bugs/consensus/corrupt-database-beside-evicted-replica.md) and [frequent reverts](../bugs/control/frequent-reverts-starve-retrain.md) fail, and [one of a slow store](../bugs/workers/hashing-worker-is-excluded-as-silent.md) fails intermittently |
| The same | `270c764a` | 158 pass. The first three fail again. In one that flips bits in followers' databases ten times, the replicas were not ready within 60 s; that was not traced, and five repetitions passed |
| Their 136 controls, without those of hangs and memory, which [passed earlier](hangs-and-memory-recheck.md) | `7ac07743` | All pass |
| 36 earlier cases of inputs, order, rows, snapshots and scoring | `7ac07743` | 35 pass. A window across the repeated hour of daylight saving time is [refused without a zone](../bugs/readers/window-omits-the-repeated-hour.md); release 0.5.0 omitted that hour |
| The scripted scenarios, seed 43, once here and once in release 0.5.0 | `05a6bd76` | The longest gaps were 3.4 s in reads and 5.6 s in publications, against 2.7 s and 3.0 s. Those of a restart were the longest, and evictions had at most 0.2 s and 2.7 s, against 1.0 s and 2.5 s. One scenario [failed](../bugs/validation/resumed-site-counts-as-default-value.md) |
| `make faults`, seed 44, 8 jobs on 14 cores | `25d3e964` | 3,610 faults, no violation |
| `make acceptance` | `25d3e964` | 342 faults, no violation |
| The 162 and the 129 reproductions | `25d3e964` | 159 and 129 pass. Those of moved replicas, a corrupt database and frequent reverts fail |
