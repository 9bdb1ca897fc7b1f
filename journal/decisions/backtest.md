# Backtests

`train` and `evaluate` in a loop read each hour twice, and with a window of 24 they read it 25 times. A retrain already scores the model in
service on its new rows, so a backtest only has to put the previous hour's model in that role.

| Option | Result |
|---|---|
| The client scores each hour | A second read, on one machine. Not built |
| A temporary named model that publishes | Not built. Its label and sampling rates affect other models' features and windows, and `model delete` gives 409 to their writes |
| Candidates with `initial_model` | That is no part of the retrain id, so a repetition would return the scores of another predecessor |
| Candidates with `baseline_version` | Chosen. It is part of the id, and passes on the reference Hessian, the gate's baseline and the id coefficients |

`python -m benchmarks.backtest`, 48 hours of 200,000 x 40 (1,291 MB) on loopback S3, 2 cores, one run each:

| Window | Seconds | Bytes served / size | Last hour against `train` and `evaluate`: log-loss, AUC |
|---|---|---|---|
| 1 | 15.7 | 1.002 | 5e-9, 4e-6 |
| 6 | 28.8 | 1.002 | 2e-7, 6e-6 |
| 24 | 61.1 | 1.002 | 2e-3, 2e-2 |

The last row looked like a scoring error. But `train --window` runs the gate: on the same hours in other shards, it skipped two drifted ones. Two workers
on hours of one row group counted 2.0 reads. Footers were a wrong guess: files of 140 kB and of 3 MB gave the same ratio. The last hour is trained only in order to score it.
