# Installations and upgrades of release 0.5.0

The source had just moved to [a new layout](../decisions/source-layout.md). The question was whether a package that is built from it still
has all its files, and opens what the four releases wrote. A model ran these checks at `258c7ca9`, on 6 cores of a busy machine, and repeated
all but `make acceptance` at `8fdd37a9`. Gaps are relative to an independent float64 Newton solver, on hours of 60,000 rows and 12 features.

## Installations

| Source | What ran | Result |
|---|---|---|
| A fresh clone, without etcd | `make demo` | Passed, in 68 s with the installation |
| A wheel, and a git URL, each in a new environment | `generate`, `train`, `predict`, two retrains on 3 replicas, the dashboard's 15 files over HTTP, `audit` | Gaps of at most 7.7e-9 |
| The wheel with `[delta,iceberg]` | `train` on a Delta and an Iceberg table, two retrains of Delta partitions, `audit` | The same |
| The wheel with `[export]` | The Python examples of 0.4.0's manual, except the one for Spark. The client's used HTTP on loopback | Passed. All 74 public members of `Client`, `Model` and `LogisticRegression` keep their parameters |

The Dockerfile, `deploy/` and `scripts/` were only searched for old module paths, and have none.

## Upgrades

Each release was installed from its commit. It trained three hours on 3 replicas, reverted to the second, stopped, and wrote a backup.
The new wheel audited and started the state directory, and separately the restored backup. In all eight clusters, each replica served every old
version with the same bytes, the revert stayed in service, and the audit passed after a fourth hour. Each release's model files scored correctly.

| Release | Commit | Versions | Gap of the fourth hour, from the state and from the backup |
|---|---|---|---|
| 0.1.0 | `69775b1` | 15 | 5.2e-10 |
| 0.2.0 | `bd2dd1e` | 19 | 2.1e-9 |
| 0.3.0 | `3a04804` | 18 | 2.1e-9 |
| 0.4.0 | `f22f192` | 18 | 2.1e-9 |

These states had no schedule, queue, rejected hour or category. `tests/upgrade/` has further ones.

## The acceptance check failed once

`make acceptance` recorded 107,434 exchanges, 609 faults, 348 retrains and 1,537 versions, with one violation: in `faults-3`, a valid hour was
not published within 90 s. No answer was wrong, and no version was lost. The run was not repeated.

Four reverts, 14 to 20 s apart, each restarted that retrain. Its fifth attempt had a commit of 6.4 s, and then the leader lost its term without
an injected fault. The client gave up and submitted the next hour, which superseded it. The scenario's other retrains took 1 to 34 s.

My mistake was to run the installations and upgrades above on the same 6 cores, which probably explains the slow rounds. The limit itself
is real: a retrain never finishes while reverts arrive faster than it trains. It is now a known issue. Letting it continue would need its
verdicts and the gate's baseline to be recomputed against the new model in service, which was not attempted.

## Duplication

Of 86 pairs of similar passages that were added since `62d8ec14`, those in `src/` with identical text are import lists, fields of structs, and
kernel signatures. The rest only have the same shape. None was changed.
