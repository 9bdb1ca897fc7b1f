# The second independent check

The checker wrote none of the code. It took the promises from the requirements and the manual, and built for each the sequence
that should break it. Deployments came from `init`, with real processes and TLS, and were driven through the command line,
the client and the HTTP API. Each converged model was compared with a float64 proximal Newton solution on the files that
it declares: gap at most 1e-8, equal `row_count`, and no overstated `coverage`. Runs with a holdout were not compared,
because the held-out rows are not public. The data was small: 6 to 35 features and at most 450,000 rows.

## Findings

| | Finding | Fix |
|---|---|---|
| 1 | Two sites with one root: 2 of 4 healthy hours were rejected. A site's click rate was that of the files which its workers happened to get | Sites are not compared if their pools list the same file |
| 2 | With `window=3`, an hour without clicks was published, and so was one without rows | The click checks use the newest snapshot. One without training rows fails |
| 3 | An empty, truncated or badly described older snapshot failed every later window, and a bad hour was trained on by them | Windows skip invalid and refused snapshots. The model lists `older_snapshots` |
| 4 | Files replaced during a retrain failed it as corrupt, and nothing kept a model from mixing both versions | The files are listed again after the loads, during the next round, and before a failure |
| 5 | A pool worker's stale copy failed the retrain despite the manifest's fingerprints, although another worker had the right one | A worker reports a split only after its shard's fingerprint, and the leader ignores a copy that lacks it |
| 6 | `model promote` replaced a model by a candidate of another label | Refused |
| 7 | After work stealing was added, retrains with `missing` or `categorical` failed with `IndexError` | Profile allocations have a byte count |
| 8 | After a restore, a retrain of another label replaced the model. The first fix of 6 also refused candidates whose records were gone | Labels are read from the stored models |

For 3, the first fix keyed a refusal by the data settings. A failure caused by `l2=0` would then have removed a good hour
from later windows, so the key has all settings. Rejecting every window that holds a bad hour would stop publication for a
whole window. For 4, listing before the final commit would put a listing on the critical path.

## Open

- Without fingerprints, a stale copy of the same size that only one worker loads is trained on (gap 8e-3). Fingerprints
  are not checked for a window's older snapshots.
- A damaged older snapshot that the model has not tried with the same settings fails the window, with an error that names
  the file. A rejected one is used under other settings.
- The entropy check covers the whole window. It caught shuffled labels at `window=3`; a longer window dilutes them.
- Files that change after the loads do not restart the retrain. Its model is that of the submitted files.
- `train FILE.csv` holds out other rows for another `--workers` (16,058 against 15,971 training rows).
- With `allow_label_change`, the gate still compares with the old label's click rate, so the change may need an override.

## Sequences

A number in parentheses is a finding. Every other sequence gave the right model, or the documented refusal or delay.

| Area | Count | Sequences |
|---|---|---|
| Windows | 10 | Fewer snapshots than the window; moved, with `l1`, `standardize` and `half_life`; an incomplete older one and changed columns; an older one with a stray file (3), truncated (3), empty (3) or with nulls; the newest without clicks (2) or rows (2); the hour after a bad one (3) |
| Site partitions | 9 | Unlike sites; a site only in the older, only in the newest or in no snapshot; a small and a large site without workers; a site with other columns; the null partition; a site frozen during profiling |
| Site roots | 7 | Both; one only; a window over that hour; one site loses clicks; the next hour; the oldest snapshot deleted and a file deleted during a retrain |
| Gate | 3 | Five healthy hours on a shared root (1); a holdout with two workers and with one |
| Encoding, at 1 MB for each worker | 10 | Weights and offsets; a window; a named model with sampling; a new categorical column; a bad label; null-typed columns; CSV and empty files; back to numeric; a holdout; files of zero weight |
| Memory of 1 or 2 MB | 9 | Four files; one Parquet file and one CSV file for four workers; three rows; streamed files replaced at the same (4) and another size (4), deleted, added and truncated |
| Workers with different disks | 9 | Overlapping; a file nowhere; late files; the marker copied first; extra and half-copied files; zero-filled copies; stale copies without and with fingerprints (5); a window across disks |
| Changes during a retrain | 7 | Same size, alone and with a worker (4) or the leader killed; another size; added; deleted; the directory rewritten |
| Manifests | 11 | Intact; a file truncated, replaced or deleted; a window over those; nulls without and with `missing` (7); a short directory; a half-written manifest; a window over it (3) and over a Delta table (3) |
| One worker for each shard | 7 | `standardize` with an unusual shard present, lost after round 1, lost from a window, late and frozen; a late shard with a new category; an older snapshot without a shard |
| Models and candidates | 12 | Default; named; another label promoted (6); reverts to a model, a named model, a renewal and a candidate; promotion; repeated promotion and candidate; a new model's candidate; six hours of four submissions racing two reverts, with leader and worker kills, under two recording readers |
| Queue | 7 | Unordered submissions during a sweep; cancel against resubmit; racing promotions; an older hour completed late; override after a repair; resubmission after that; a label change |
| Restore | 6 | Both models return; another label (8); an older snapshot; promotion (8); the next hour of each model |
| Upgrade from 0.1.0, with 1 and 3 replicas | 16 | A running retrain; stored versions and the schedule; override; revert; the old gate baseline; a window with encoding; a pending retrain; an older snapshot |
| Schedule | 1 | Nine hours of two models, with missing clicks, a truncated file and shuffled labels |
| Churn | 1 | Fourteen hours of two models with windows and encoding, while workers are frozen and killed and replicas are killed (7) |
| `train` and `predict` | 9 | A window; one CSV file on five workers; unseen categories; unseen missing cells; holdouts; state inside the data; only rare categories; an all-missing column; categories named `other` and `missing` |

That is 134 sequences. Object stores, relays, exports, mixed releases and full disks were not tried.
