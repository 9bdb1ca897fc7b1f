# After a restore, another model's mistaken sampling rate overrode the model's own

**Found by** a model that wrote none of the code, testing [the rates between a model's own snapshots](rate-between-own-snapshots-is-ignored.md), which caused it.

**Symptom.** A lengthened window mixed two rates, and its model predicted 74% of the clicks.

**Cause.** A checkpoint keeps only the ends of a run of one rate. For a snapshot inside the run, the other model's statement looked like the only one.

**Fix.** Inside a run, another model's rate can exclude a snapshot, but not admit one. Where the two disagree, the snapshot is thus always skipped.

**Test.** `test_another_model_does_not_admit_a_snapshot_inside_a_run_of_another_own_rate` in `tests/nodes/coordinator/test_sampling_rates.py`.

**Cost.** A window can skip a healthy snapshot on which two models seem to disagree.
