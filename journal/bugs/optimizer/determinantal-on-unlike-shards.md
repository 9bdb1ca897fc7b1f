# Forced `determinantal` does not converge on unlike shards (open)

**Found by** the fault tests, and reproduced by a model that wrote none of the optimizer.

**Symptom.** With `curvature = "determinantal"`, 20 shards of 2,000 rows end unconverged after 50 rounds if their layout is `time-ordered`
or `skewed`, with 10 or 60 features and 1 or 4 sites. `shuffled`, `regional` and `sorted-by-label` converge in 4 to 16 rounds. The failure
says to use `auto`, and nothing is published.

**Cause.** The reference comes from a few workers, and describes the others so badly that it predicts a negative objective. No step is
accepted. `auto` pools the Hessians at that point, which this setting forbids.

**Why it is not fixed.** Better steps would not be enough. Started at `auto`'s optimum and with its pooled reference, the time-ordered
retrain reached an estimated gap of 1e-14 and was still not verified. The check takes each worker's weakest direction separately, and these
proved at most 6e-4 of the curvature. Only the sum of the Hessians shows that other workers cover those directions. Sending it would turn
the setting into `auto`, and break its one guarantee, that no round is pooled.

**Test.** `test_determinantal_only_converges_on_time_ordered_shards` is the expected failure.
