# `train --window` skipped marked snapshots whose manifests had another weight

**Found by** a model that wrote none of the code, testing connectors. `train --window 3 --weight w` used 5,000 of 15,000 rows, with a message and exit status 0,
if the snapshots had `_SUCCESS` and manifests that were written without that column.

**Cause.** Only the listing of the named snapshot ignored the weight sums of another column. Marked older snapshots are inspected as a cluster does, which refuses them.

**Fix.** With `trust_listing`, both ways omit those sums.

**Test.** `test_train_window_accepts_marked_snapshots_with_manifests_for_another_weight` in `tests/nodes/coordinator/test_listing_completeness.py`.

**Cost.** `train` decodes each older manifest's header once more (not measured).
