# Format version 3

## The problem

The formats of 0.3.0 gained fields with defaults and kept their version numbers. The upgrade tests passed, because they only
check that new code reads old content. Running 0.2.0 on new content showed two faults:

- Its audit reported a checkpoint as malformed, for the missing `gate_baseline`, which suggests corruption.
- Its `Model` ignored `fill_values`, and scored a row with a null as 1e-44 instead of 0.265, without an error.

## Models

| Option | Result |
|---|---|
| Version 3 for every model | Every reader must be upgraded, even for plain numeric models |
| Version 3 for every encoded model | Also refuses a model whose columns all have indicators, which 0.2.0 scores identically |
| Version 3 if a fill value is not 0, or a categorical column matches by value (chosen) | Refuses only models with other scores |

`aliases` cannot be the criterion: a model that met only `7` in training has none, and still scores `07` differently from 0.2.0.
`weight_column` and `negative_sampling_rate` change no score. The choice has a cost: one model's version can go from 2 to 3 in an
hour in which a column has no missing cell. The upgrade steps therefore still put the readers first.

`Model.__post_init__` raises the version, because `fill_values` is set by a `replace` after construction, and `change_encoding`
builds models too. Refusing a version that is too low would need the rule in each of those callers.

## State directories and backups

Neither has a version of its own. A new version for only the records and checkpoints is not enough, as the code of 0.2.0 shows:

- Its leader skips a checkpoint that it cannot decode, and trains on. It would rewrite the queue without the unknown `verdicts`.
  The coordinator's stored values are therefore version 3.
- Its `restore` copies blobs without decoding them, and an entry whose outcome has a new `GateMeasure` counts as corrupt.
  Entries are therefore version 3.
- It refuses a manifest's `files` as an unknown field. Written manifests are now version 2.

Reference Hessians did not change. A round's checkpoint is a `replace` of its parent, so changing the constant alone would have
left every checkpoint of a resumed 0.2.0 retrain at version 2. The upgrade test now checks the version of every entry, record and
checkpoint.

## What 0.2.0 does with the result

| Input | Result |
|---|---|
| A plain model, and one with only indicator columns | Equal probabilities, from `Model.load` and from `Client` |
| A model with a fill value, and one with categories | "it has format_version 3; this release reads 1 and 2", from both |
| `audit` of a state directory, `restore` of a backup | Exit status 1, with the entry's path and version |
| `cluster up` on a new state directory | Exit status 2, for an unknown key in the generated configuration |
| The same with 0.2.0's configuration and one replica | Not ready within 15 s, and logs the version. 0.3.0 then audits it and retrains |
| A written manifest | "format_version is 2, and this release reads only 1" |
