# First-use review

A model that wrote none of the product followed the README and the manual from a fresh clone, then tried inputs that the
tests did not have. Every model was compared with a separate float64 Newton solver. The machine had 32 cores and a load
average of about 50, so the times show only the order of magnitude.

## Defects

| Symptom | Cause | Fix |
|---|---|---|
| With one of four shards a dangling symbolic link, `train` exited 0 with `coverage: 1.0` and a gap of 2.4e-4 | Arrow's directory listing omits such links | A local listing is completed from `os.listdir`. The shard is unavailable: `train` exits 2, and a cluster counts it as missing |
| `s2.txt` (gap 7e-5) and `_a.parquet` (gap 2.6e-4) were left out without a word | They are not named like data | `train` warns. Exiting 2 was rejected, because data directories also hold a README or the last `model.json` |
| `train in.parquet --output in.parquet` replaced the data with JSON | Only `predict` checked for that | Exit 2 |
| A named pandas index, `row_id`, became a feature; a time index was an error | Only unnamed indexes were skipped. pandas stores a range index as metadata, so the feature appeared only after a shuffle | The file's pandas metadata names the index. Listing it in `features` still selects it |
| `train hour-1` after `train hour-5` in one state directory exited 1 and recommended `--allow-older`, which `train` does not have | The queue's protection against a scheduler's late retry | `train` always allows it |
| A replica's `command` from `cluster.json` exited 2 in a shell without `DETNEWTON_ETCD` | The command depended on the environment of `cluster up` | It passes `--etcd PATH` |
| After `init --weight`, one late shard would keep a retrain `pending` (found by reading) | `snapshots.max_shard_weight` had no option | `--max-shard-weight`, and a warning when a bound is missing |
| The guide never put `detnewton` on `PATH`, and named neither `python3-venv` nor who may read a replica's directory | | Added |
| The data page said to correct a snapshot under a new name; the runbook, in place | | In place, which works |

Not fixed in this review: `--warm-start` with coefficients of 1e40 or more did not finish within 15 s (70 s for 1e300), and
the retrain stayed `delayed`. 1e20 converges. The likely cause is an overflow in the workers' replies.

## What worked

| Workload | Rounds (pooled) | Gap |
|---|---|---|
| a9a shuffled over 8 files, `l2` = 1e-4, also against scikit-learn | 10 (0) | 2.5e-10 |
| The same, sorted by label | 7 (5) | 3.4e-10 |
| Sorted by label, `--curvature determinantal` | 26 (0) | 2.0e-10 |
| Open Bandit sample, numeric columns, from the `.csv.gz` on 4 workers, `l2` = 1e-6 | 9 (6) | 4.8e-11 |
| Separable data; one click; 40 shards of one row | 15 (0); 5 (0); 6 (4) | 6.2e-11 or less |
| Millisecond timestamps, 2^63 and 1e-12 as column scales | 5 (4) | 5.5e-12 |

- `make demo` passed in 75 s from a fresh clone without etcd, and an install from a git URL trained a9a.
- The deployment guide's commands passed on loopback with three replicas, each node holding only its own files. The systemd
  units and the `sudo` steps were not run.
- Spark and Hive directories, boolean and -1/+1 labels, float16, nullable and categorical columns, and names with spaces,
  quotes, newlines and glob characters all reached a gap below 1e-8.
- So did later runs in one state directory, and later snapshots of a running cluster, with changed rows, features and shard
  counts, or with files replaced under the same name.

One wrong guess: the run with extreme column scales first showed a gap of -0.47. The review's solver had failed on the
1e-12 column; without that column, whose penalty makes it irrelevant, the two agree.

## Altered files

| Reader | Variants | Expected result | The others |
|---|---|---|---|
| CSV data | 46 | 20 | 23 refused with the cause; 3 had their values changed on purpose |
| Model JSON | 23 | 13 | Refused: not JSON, or a wrong type |
| Manifest | 23 | 13 | The same |
| Configuration | 29 | 16 | 4 refused; 9 had the label's name changed or normalized |
| Token file | 10 | 9 | Empty |

None was misread. CSV rows of only spaces or delimiters, title rows and decimal commas stay errors: training files are
written by programs, and skipping rows that look empty could hide a broken export.

## Kept as it is

- Overriding a rejected hour makes it the gate's baseline, so after an hour with missing clicks the next ordinary one is
  rejected as inflated and needs an override too. This has since been fixed (release-gate.md).
- An entry of `exclude` that matches nothing is not an error, so that one configuration outlives a removed column.
