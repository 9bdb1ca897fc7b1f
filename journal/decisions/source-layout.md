# The source layout, and one meaning for each term

## The problem

`data/` had over 60 flat modules: readers, object stores, listings and the worker's cache. `storage/archive/`, `optimizer/`,
`numerics/` and `nodes/coordinator/` each had over 30. Scoring was spread over several top-level modules and `objective/`, which took six
exceptions to the import layers. "Backup" meant a second attempt at a split and a copy of the archive. "Verdict" meant the
result of validating a snapshot and that of verifying a shard's copies. The journal was one directory of about 700 files.

## The moves

| Before | After |
|---|---|
| `data/` | `datasets/`, `readers/`, `loading/` and `cache/` |
| `numerics/parquet/` | `readers/parquet/kernels/` |
| The dense kernels and the compilation in `numerics/` | `numerics/jit/` |
| `model.py`, the scoring modules, `ids/`, and the encoding in `objective/` | `model/` |
| `export/` | `model/export/` and `evaluation/` |
| `verdicts/` | `validation/` |
| `retrain/`, `scheduler/` | `training/retrain/`, `training/scheduler/` |
| `storage/archive/` | `storage/blobs/`, `log/`, `replication/`, `backup/` and `audit/` |
| `api.py`, `api_routes.py`, `openapi.py` | `api/` |
| Flat modules of `nodes/coordinator/` and `optimizer/` | Four and two further subpackages |

The test directories took the same names, and the shared helpers moved to `testing/`. One script made all changes, because several
branches were open: it could be run again on the merged tree, whereas a merge of 1,300 moved files would have conflicted with each.

## The renames

Older entries use the terms on the left.

| Before | After |
|---|---|
| Backup of a split, `TaskRole.BACKUP`, `is_backup` | Speculative task, `TaskRole.SPECULATIVE`, `is_speculative` |
| Verdict on a shard's copies, `ShardVerdict` | Verification, `ShardVerification` |
| `Verdict`, `judge_round` | `ValidationResult`, `validate_round`. The manual still calls the result a verdict |
| `Traffic` | `SnapshotStatistics` |
| `Holding` | `FileInventory` |
| Authority of a file | Its expected fingerprint, and the fingerprint source that states it |
| `bound_worth` | `bound_omitted_feature_loss` |
| `find_owed_points` | `find_pending_points` |
| `founders`, `sponsors` | `initial_members`, `voting_peers` |

Five renamed fields are encoded by name, and keep their old name through `msgspec.field(name=...)`. The tags, encoded field names and
values of all structs and enums were compared before and after the move, and are equal.

## Options that were rejected

- **`RoundKind.POOLED` as `FULL_HESSIAN`.** A fitted estimator holds the kinds of its rounds. Python 3.11.7 pickles an enum member by
  value, but 3.11.2, which Debian 12 has, pickles it by name, so the rename would have broken those pickles. `pooled` is also an
  option's value and an HTTP field's, so the term could not have left the manual.
- **`Model` in `model/schema.py`, and the bodies in `api/bodies.py`.** A pickled estimator names `detnewton.model.Model` and
  `detnewton.api.RoundOverview`. Both modules became their package's `__init__.py`, which needs no alias. An estimator that release
  0.4.0 had pickled loads, gives the same probabilities and can be fitted again.
- **All of `export/` in `model/`.** `predict` and `evaluate` use the readers, which use the model's scoring, so the packages would
  have imported each other. Only the exporters moved there.
- **The cache in `nodes/worker/`.** As a layer of its own it cannot import the nodes, and no reader can import it.
- **`tests/unit/` and `tests/integration/`.** Most directories mix tests in memory and on processes, with shared fixtures.

## The import contracts

The direct imports that the contracts forbid were enumerated for all pairs of modules, before and after. `storage/`, `cache/` and
`loading/` gained layers. Two things became allowed. A model, its terms and its ids may import the encoding, which replaces the six
exceptions. `numerics/jit/entry_points.py` has one exception, for the Parquet kernels that it compiles, and those may import only
`numerics`, as before.
